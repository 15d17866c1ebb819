//! The cluster of a store, and unfinished loads.

use std::fs;

use selex_types::{ClusterId, ObjectEntry, Sequence};
use tempfile::tempdir;

use super::checkpoints::create_genesis;
use super::disk;
use super::history::create_write;
use super::objects::{BUCKET_COUNT, create_key, create_object, open_store};
use crate::{BulkLoader, CheckpointStore, HistoryStore, StoreError};

const CLUSTERS: [ClusterId; 2] = [ClusterId([1; 16]), ClusterId([2; 16])];

fn check_binding(
    bind_cluster: impl Fn(ClusterId) -> Result<(), StoreError>,
    write_data: impl Fn(),
) {
    bind_cluster(CLUSTERS[1]).unwrap();
    bind_cluster(CLUSTERS[0]).expect("an empty store can change its cluster");
    write_data();
    assert!(matches!(bind_cluster(CLUSTERS[1]), Err(StoreError::ForeignCluster { .. })));
    bind_cluster(CLUSTERS[0]).unwrap();
}

#[test]
fn each_store_refuses_another_cluster_once_it_has_data() {
    let directories = [(); 3].map(|()| tempdir().unwrap());
    check_binding(
        |cluster| open_store(&directories[0]).bind_cluster(cluster),
        || {
            open_store(&directories[0])
                .write_version(create_key(1, 1), &create_object(&[1]))
                .unwrap()
        },
    );
    let open_checkpoints = || CheckpointStore::open(directories[1].path()).unwrap();
    check_binding(
        |cluster| open_checkpoints().bind_cluster(cluster),
        || open_checkpoints().save(&create_genesis(1)).unwrap(),
    );
    let open_history = || HistoryStore::open(directories[2].path()).unwrap().0;
    check_binding(
        |cluster| open_history().bind_cluster(cluster),
        || drop(open_history().write(&create_write(0..1)).unwrap()),
    );
}

#[test]
fn version_from_before_the_binding_supersedes_none_until_its_digest_is_confirmed() {
    let directory = tempdir().unwrap();
    let (older, newer) = (create_key(7, 5), create_key(7, 60));
    let store = open_store(&directory);
    store.write_version(newer, &create_object(&[2])).unwrap();
    store.bind_cluster(CLUSTERS[0]).unwrap();
    store.write_version(older, &create_object(&[1])).unwrap();
    store.sync().unwrap();
    drop(store);
    let store = open_store(&directory);
    store.bind_cluster(CLUSTERS[0]).unwrap();
    for (page_value, is_older_kept) in [(3, true), (2, false)] {
        let object = create_object(&[page_value]);
        store.confirm_versions(&[ObjectEntry::new(newer.object, newer.version, &object)]);
        store.prune_superseded_versions(Sequence(100)).unwrap();
        assert_eq!(store.get_digests(&[older])[0].is_some(), is_older_kept);
    }
}

#[test]
fn load_discards_an_uncommitted_one_unless_a_process_has_used_it() {
    for is_committed in [false, true] {
        let directory = tempdir().unwrap();
        let load_object = |object| {
            let loader = BulkLoader::create(directory.path(), BUCKET_COUNT)?;
            let marker = loader.begin_load(CLUSTERS[0])?;
            loader.add_version(create_key(object, 0), &create_object(&[1]))?;
            loader.finish().map(|()| marker)
        };
        drop(load_object(1).unwrap());
        let marker = load_object(2).unwrap();
        if is_committed {
            marker.commit_load().unwrap();
        } else {
            drop(marker);
            open_store(&directory).bind_cluster(CLUSTERS[0]).unwrap();
        }
        assert!(matches!(load_object(3), Err(StoreError::NotEmpty { .. })));
        assert_eq!(open_store(&directory).get_statistics().object_count, 1);
    }
}

#[test]
fn full_store_of_an_earlier_release_is_usable_and_is_bound_at_a_later_start() {
    // With 3 bytes, only the first of the two markers fits.
    for free_bytes in [0, 3] {
        let directory = tempdir().unwrap();
        let (older, newer, object) = (create_key(7, 5), create_key(7, 60), create_object(&[1]));
        let store = open_store(&directory);
        [older, newer].into_iter().for_each(|key| store.write_version(key, &object).unwrap());
        store.sync().unwrap();
        drop(store);
        disk::set_limits(free_bytes, usize::MAX);
        let store = open_store(&directory);
        store.bind_cluster(CLUSTERS[0]).unwrap();
        assert!(!store.scrub_journal(&mut Default::default(), u64::MAX).unwrap());
        disk::clear_limits();
        for is_older_kept in [true, false] {
            store.prune_superseded_versions(Sequence(100)).unwrap();
            assert_eq!(store.get_digests(&[older])[0].is_some(), is_older_kept);
            store.confirm_versions(&[ObjectEntry::new(newer.object, newer.version, &object)]);
        }
        drop(store);
        open_store(&directory).bind_cluster(CLUSTERS[0]).unwrap();
        let result = open_store(&directory).bind_cluster(CLUSTERS[1]);
        assert!(matches!(result, Err(StoreError::ForeignCluster { .. })));
    }
}

/// Each earlier release opens a store only if its `FORMAT` is exactly that release's.
#[test]
fn bound_store_has_another_format_than_earlier_releases_even_on_a_full_disk() {
    for free_bytes in [0, 1 << 20] {
        let directory = tempdir().unwrap();
        let store = open_store(&directory);
        store.write_version(create_key(7, 5), &create_object(&[1])).unwrap();
        store.sync().unwrap();
        drop(store);
        let path = directory.path().join("FORMAT");
        fs::write(&path, "selex objects 1\n").unwrap();
        disk::set_limits(free_bytes, usize::MAX);
        let store = open_store(&directory);
        assert_eq!(fs::read_to_string(&path).unwrap(), "selex objects 1\n");
        store.bind_cluster(CLUSTERS[0]).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "selex objects 3\n");
        assert!(!store.scrub_journal(&mut Default::default(), u64::MAX).unwrap());
        disk::clear_limits();
    }
}
