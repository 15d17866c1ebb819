use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use selex_types::limits::PAGE_BYTES;
use selex_types::{
    BucketId, DiskSpace, Object, ObjectEntry, ObjectId, ObjectPatch, ObjectVersion, Sequence,
    get_bucket,
};
use tempfile::{TempDir, tempdir};

use super::disk;
use crate::{BulkLoader, CheckpointStore, JournalScrub, Loaded, ObjectStore, StoreError};

pub const BUCKET_COUNT: u16 = 4;
const PAGE: u64 = PAGE_BYTES as u64;

pub fn create_key(object: u64, version: u64) -> ObjectVersion {
    ObjectVersion { object: ObjectId(object), version: Sequence(version) }
}

/// Returns an object with one page per value, whose random bytes that value determines.
pub fn create_object(page_values: &[u8]) -> Object {
    let create_page = |&value: &u8| {
        let mut page = [0; PAGE_BYTES];
        StdRng::seed_from_u64(value.into()).fill(&mut page);
        page
    };
    let pages: Vec<_> = page_values.iter().map(create_page).collect();
    Object::from_bytes(pages.concat().into()).unwrap()
}

pub fn open_store(directory: &TempDir) -> ObjectStore {
    ObjectStore::open(directory.path(), BUCKET_COUNT).unwrap()
}

/// Returns a store with versions 1 to 3 of object 7. Versions 1 and 2 share the file's first page.
fn create_three_versions() -> (TempDir, ObjectStore) {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    for (version, pages) in [(1, [1, 2]), (2, [1, 3]), (3, [4, 3])] {
        store.write_version(create_key(7, version), &create_object(&pages)).unwrap();
        store.sync().unwrap();
    }
    (directory, store)
}

fn list_versions(store: &ObjectStore) -> Vec<u64> {
    (0..9).filter(|&version| store.get_digests(&[create_key(7, version)])[0].is_some()).collect()
}

#[test]
fn load_returns_the_newest_version_at_or_below_the_key() {
    let (_directory, store) = create_three_versions();
    store.write_version(create_key(7, 9), &create_object(&[5])).unwrap();
    let expected = Loaded::Found { version: Sequence(3), object: create_object(&[4, 3]) };
    assert_eq!(store.load_version(create_key(7, 8)).unwrap(), expected);
    assert_eq!(store.load_version(create_key(7, 0)).unwrap(), Loaded::Absent);
    assert_eq!(store.load_version(create_key(8, 100)).unwrap(), Loaded::Absent);
}

#[test]
fn write_stores_only_new_pages_and_is_idempotent() {
    let (directory, store) = create_three_versions();
    assert_eq!(disk::sum_lengths(directory.path(), "pages"), 4 * PAGE);
    let statistics = store.get_statistics();
    store.write_version(create_key(7, 2), &create_object(&[1, 3])).unwrap();
    store.sync().unwrap();
    assert_eq!(store.get_statistics(), statistics);
}

#[test]
fn damaged_page_removes_each_version_that_shares_it_until_it_is_written_again() {
    let (directory, store) = create_three_versions();
    disk::flip_bit(&disk::list_files(directory.path(), "pages")[0], 100);
    assert_eq!(store.load_version(create_key(7, 2)).unwrap(), Loaded::Damaged);
    drop(store);
    let store = open_store(&directory);
    assert_eq!(list_versions(&store), [3]);
    store.write_version(create_key(7, 2), &create_object(&[1, 3])).unwrap();
    assert!(matches!(store.load_version(create_key(7, 2)).unwrap(), Loaded::Found { .. }));
}

#[test]
fn verifying_write_replaces_only_the_damaged_pages_that_it_would_share() {
    for version in [2, 4] {
        let (directory, store) = create_three_versions();
        disk::flip_bit(&disk::list_files(directory.path(), "pages")[0], 100);
        let (key, object) = (create_key(7, version), create_object(&[1, 3]));
        store.write_versions([(key, &object, true)]).unwrap();
        assert_eq!(disk::sum_lengths(directory.path(), "pages"), 5 * PAGE);
        assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), [key.object]);
        assert_eq!(
            store.load_version(key).unwrap(),
            Loaded::Found { version: key.version, object }
        );
    }
}

#[test]
fn patch_is_stored_only_if_its_unchanged_pages_are() {
    let (_directory, store) = create_three_versions();
    let (key, object) = (create_key(7, 5), create_object(&[4, 9, 8]));
    let base = store.find_base_digests(key).unwrap();
    let pages = selex_types::BasePage::from_digests(&base);
    let patch = ObjectPatch::verify(&base, object.compute_delta(&pages), object.digest()).unwrap();
    assert_eq!(patch.count_changed_bytes(), 2 * PAGE_BYTES);
    assert_eq!(store.write_patches(&[(key, patch.clone())]).unwrap(), [true]);
    store.prune_superseded_versions(key.version).unwrap();
    assert_eq!(store.load_version(key).unwrap(), Loaded::Found { version: key.version, object });
    store.release_bucket(get_bucket(key.object, BUCKET_COUNT), key.version).unwrap();
    assert_eq!(store.write_patches(&[(key, patch)]).unwrap(), [false]);
    assert_eq!(store.load_version(key).unwrap(), Loaded::Absent);
}

#[test]
fn pruning_keeps_the_newest_version_up_to_the_sequence_and_all_later_ones() {
    let (directory, store) = create_three_versions();
    drop(store);
    let store = open_store(&directory);
    for (sequence, expected) in [(1, vec![1, 2, 3]), (2, vec![2, 3]), (8, vec![3]), (9, vec![3])] {
        store.prune_superseded_versions(Sequence(sequence)).unwrap();
        assert_eq!(list_versions(&store), expected);
    }
}

/// Loads 900 objects of one page, and returns how many of them are not in the optional bucket 1.
fn load_with_optional_bucket(directory: &TempDir) -> u64 {
    let loader = BulkLoader::create(directory.path(), BUCKET_COUNT).unwrap();
    let loader = loader.with_optional_buckets([BucketId(1)]);
    (0..900)
        .for_each(|id| loader.add_version(create_key(id, 0), &create_object(&[id as u8])).unwrap());
    loader.finish().unwrap();
    (0..900).filter(|&id| get_bucket(ObjectId(id), BUCKET_COUNT) != BucketId(1)).count() as u64
}

#[test]
fn space_of_a_released_bucket_returns_to_a_nearly_full_disk() {
    let directory = tempdir().unwrap();
    let required_count = load_with_optional_bucket(&directory);
    let store = open_store(&directory);
    disk::set_capacity(Some(1000 * PAGE));
    assert_eq!(store.get_disk_space().unwrap(), DiskSpace::Critical);
    store.release_bucket(BucketId(1), Sequence(0)).unwrap();
    (0..20).for_each(|_| store.prune_superseded_versions(Sequence(0)).unwrap());
    assert_eq!(store.get_disk_space().unwrap(), DiskSpace::Low);
    assert!(disk::sum_lengths(directory.path(), "pages") < 900 * PAGE);
    assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
    assert_eq!(store.get_statistics().object_count, required_count);
    disk::set_capacity(None);
}

#[test]
fn bulk_load_omits_optional_buckets_that_do_not_fit() {
    let directory = tempdir().unwrap();
    disk::set_capacity(Some(750 * PAGE));
    let required_count = load_with_optional_bucket(&directory);
    disk::set_capacity(None);
    disk::simulate_power_loss(directory.path(), 0);
    assert!(disk::sum_lengths(directory.path(), "pages") < 750 * PAGE);
    let store = open_store(&directory);
    assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
    assert_eq!(store.get_statistics().object_count, required_count);
}

#[test]
fn scrub_finds_damage_incrementally() {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    (0..6).for_each(|object| {
        store.write_version(create_key(object, 0), &create_object(&[1])).unwrap()
    });
    disk::flip_bit(&disk::list_files(directory.path(), "pages")[0], 4 * PAGE);
    let mut cursor = None;
    let damaged: Vec<_> =
        (0..14).flat_map(|_| store.scrub_versions(&mut cursor, PAGE).unwrap()).collect();
    assert_eq!(damaged, [ObjectId(4)]);
    assert_eq!(store.get_statistics().object_count, 5);
}

#[test]
fn versions_in_a_truncated_segment_are_absent_after_a_restart() {
    let (directory, store) = create_three_versions();
    drop(store);
    disk::truncate_file(&disk::list_files(directory.path(), "pages")[0], 4 * PAGE - 1);
    assert_eq!(list_versions(&open_store(&directory)), [1, 2]);
}

#[test]
fn journal_with_a_torn_tail_or_a_flipped_bit_at_any_offset_yields_whole_versions() {
    let (directory, store) = create_three_versions();
    drop(store);
    let path = &disk::list_files(directory.path(), "journal")[0];
    let journal = fs::read(path).unwrap();
    let list_whole_versions = || {
        let store = open_store(&directory);
        assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
        list_versions(&store)
    };
    let mut torn_results = Vec::new();
    for offset in 0..journal.len() {
        fs::write(path, &journal[..offset]).unwrap();
        torn_results.push(list_whole_versions());
        fs::write(path, &journal).unwrap();
        disk::flip_bit(path, offset as u64);
        assert!(list_whole_versions().starts_with(&torn_results[offset]));
    }
    torn_results.dedup();
    assert_eq!(torn_results, [vec![], vec![1], vec![1, 2]]);
}

#[test]
fn full_disk_stops_changes_but_not_reads_or_a_restart() {
    let (directory, store) = create_three_versions();
    disk::set_limits(100, usize::MAX);
    let result = store.write_version(create_key(7, 4), &create_object(&[5]));
    assert!(matches!(result, Err(StoreError::DiskFull { .. })), "{result:?}");
    assert!(matches!(store.sync(), Err(StoreError::Failed { .. })));
    assert!(matches!(store.load_version(create_key(7, 4)).unwrap(), Loaded::Found { .. }));
    drop(store);
    assert_eq!(list_versions(&open_store(&directory)), [1, 2, 3]);
    disk::clear_limits();
}

#[test]
fn disk_use_levels_off_while_concurrent_loads_succeed() {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    let mut objects = [[0; 4]; 64];
    (0..64).for_each(|id| store.write_version(create_key(id, 0), &create_object(&[0; 4])).unwrap());
    let mut random = StdRng::seed_from_u64(1);
    let change_objects = || {
        for version in 1..=3000 {
            let key = create_key(random.random_range(0..64), version);
            let pages = &mut objects[key.object.0 as usize];
            pages[random.random_range(0..4)] += 1;
            store.write_version(key, &create_object(pages)).unwrap();
            store.prune_older_versions(&[key]).unwrap();
            if version % 8 == 0 {
                store.sync().unwrap();
                assert!(disk::sum_lengths(directory.path(), "pages") < 256 * PAGE * 17 / 10);
                assert!(disk::sum_lengths(directory.path(), "journal") < 64 * 250 * 5);
            }
        }
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(change_objects);
        for id in (0..64).cycle().take_while(|_| !writer.is_finished()) {
            let loaded = store.load_version(create_key(id, u64::MAX)).unwrap();
            assert!(matches!(loaded, Loaded::Found { .. }), "object {id} is {loaded:?}");
        }
    });
    assert_eq!(store.get_statistics().live_bytes, 256 * PAGE);

    (0..BUCKET_COUNT)
        .for_each(|bucket| store.release_bucket(BucketId(bucket), Sequence(3000)).unwrap());
    store.sync().unwrap();
    assert_eq!(disk::list_files(directory.path(), "pages").len(), 1);
}

#[test]
fn bulk_loader_fills_only_an_empty_store() {
    let directory = tempdir().unwrap();
    let loader = BulkLoader::create(directory.path(), BUCKET_COUNT).unwrap();
    (0..100)
        .for_each(|id| loader.add_version(create_key(id, 0), &create_object(&[id as u8])).unwrap());
    loader.finish().unwrap();
    disk::simulate_power_loss(directory.path(), 0);
    let result = BulkLoader::create(directory.path(), BUCKET_COUNT);
    assert!(matches!(result, Err(StoreError::NotEmpty { .. })));
    let store = open_store(&directory);
    assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
    assert_eq!(store.get_statistics().object_count, 100);
}

#[test]
fn bulk_load_that_bypasses_the_page_cache_is_durable() {
    let directory = tempdir().unwrap();
    let loader = BulkLoader::create(directory.path(), BUCKET_COUNT).unwrap();
    loader.bypass_page_cache().unwrap();
    (0..100).for_each(|id| {
        loader.add_version(create_key(id, 0), &create_object(&[id as u8; 4])).unwrap()
    });
    loader.finish().unwrap();
    disk::simulate_power_loss(directory.path(), 0);
    let store = open_store(&directory);
    assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
    assert_eq!(store.get_statistics().object_count, 100);
}

#[test]
fn locked_directory_and_unknown_format_are_refused() {
    let (directory, store) = create_three_versions();
    let open = || ObjectStore::open(directory.path(), BUCKET_COUNT);
    assert!(matches!(open(), Err(StoreError::Locked { .. })));
    drop(store);
    let result = CheckpointStore::open(directory.path());
    assert!(matches!(result, Err(StoreError::UnsupportedFormat { .. })));
    fs::write(directory.path().join("FORMAT"), "selex checkpoints 1\n").unwrap();
    let result = CheckpointStore::open(directory.path());
    assert!(matches!(result, Err(StoreError::UnsupportedFormat { .. })));
    fs::write(directory.path().join("FORMAT"), "selex objects 4\n").unwrap();
    assert!(open().err().unwrap().to_string().contains("\"selex objects 4\""));
}

#[test]
fn load_that_does_not_wait_returns_only_intact_versions_within_its_limit() {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    let (key, object) = (create_key(1, 5), create_object(&[1, 2]));
    store.write_version(key, &object).unwrap();
    for other in [create_key(1, 4), create_key(1, 6)] {
        assert_eq!(store.try_load_version(other, other.version, 0), Some(Loaded::Absent));
    }
    assert_eq!(
        store.try_load_version(key, key.version, object.len()),
        None,
        "the segment is not open"
    );
    let expected = store.load_version(key).unwrap();
    assert_eq!(store.try_load_version(key, key.version, object.len() - 1), None);

    let mut paths = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension() == Some("pages".as_ref())).unwrap();
    // Some file systems, such as tmpfs, lack the flag.
    let (file, flags) = (fs::File::open(&path).unwrap(), rustix::io::ReadWriteFlags::NOWAIT);
    let probe = rustix::io::preadv2(file, &mut [std::io::IoSliceMut::new(&mut [0])], 0, flags);
    assert_eq!(
        store.try_load_version(key, key.version, object.len()),
        probe.ok().map(|_| expected)
    );

    fs::write(&path, vec![9; object.len()]).unwrap();
    assert_eq!(store.try_load_version(key, key.version, object.len()), None);
    assert_eq!(store.load_version(key).unwrap(), Loaded::Damaged);
}

#[test]
fn read_error_is_damage_only_if_it_persists_on_a_working_device() {
    let (_directory, store) = create_three_versions();
    let scrub_with_errors = |suffix, error_count| {
        disk::set_read_errors(suffix, error_count);
        let result = store.scrub_versions(&mut None, u64::MAX);
        disk::set_read_errors("", 0);
        result
    };
    assert_eq!(scrub_with_errors("pages", 2).unwrap(), []);
    assert!(matches!(scrub_with_errors("", usize::MAX), Err(StoreError::Io { .. })));
    assert_eq!(list_versions(&store), [1, 2, 3]);
    assert_eq!(scrub_with_errors("pages", usize::MAX).unwrap(), [ObjectId(7)]);
}

#[test]
fn sync_fails_once_a_file_that_it_writes_has_been_removed() {
    for extension in ["pages", "journal"] {
        let (directory, store) = create_three_versions();
        fs::remove_file(&disk::list_files(directory.path(), extension)[0]).unwrap();
        store.write_version(create_key(7, 4), &create_object(&[5])).unwrap();
        let error = store.sync().unwrap_err().to_string();
        assert!(error.contains(&format!("{extension}: it was removed")), "{error}");
    }
}

#[test]
fn scrub_restores_a_removed_segment_that_is_open_and_fails_in_an_emptied_directory() {
    let (directory, store) = create_three_versions();
    drop(store);
    let store = open_store(&directory);
    store.load_version(create_key(7, 3)).unwrap();
    fs::remove_file(&disk::list_files(directory.path(), "pages")[0]).unwrap();
    assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), [ObjectId(7)]);
    drop(store);
    let store = open_store(&directory);
    assert_eq!(list_versions(&store), [1, 2, 3]);
    for entry in fs::read_dir(directory.path()).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    store.scrub_versions(&mut None, 0).unwrap_err();
}

#[test]
fn scrub_rewrites_a_journal_with_a_flipped_bit_but_not_one_with_a_torn_tail() {
    let scrub_journal =
        |store: &ObjectStore| store.scrub_journal(&mut JournalScrub::default(), u64::MAX).unwrap();
    // The offsets cover the two intact frames.
    for offset in (0..219).step_by(7) {
        let (directory, store) = create_three_versions();
        drop(store);
        let path = &disk::list_files(directory.path(), "journal")[0];
        disk::truncate_file(path, disk::get_length(path) - 1);
        let store = open_store(&directory);
        assert!(!scrub_journal(&store));
        disk::flip_bit(path, offset);
        assert!(scrub_journal(&store) && !scrub_journal(&store), "offset {offset}");
        drop(store);
        disk::simulate_power_loss(directory.path(), 0);
        assert_eq!(list_versions(&open_store(&directory)), [1, 2]);
    }
}

#[test]
fn store_does_not_open_while_a_short_journal_is_unreadable() {
    let (directory, store) = create_three_versions();
    drop(store);
    for suffix in ["journal", ""] {
        disk::set_read_errors(suffix, usize::MAX);
        let result = ObjectStore::open(directory.path(), BUCKET_COUNT);
        assert!(matches!(result, Err(StoreError::Io { .. })));
    }
    disk::set_read_errors("", 0);
    assert_eq!(list_versions(&open_store(&directory)), [1, 2, 3]);
}

#[test]
fn store_on_a_full_disk_frees_its_superseded_versions() {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    for version in 0..200 {
        store.write_version(create_key(7, version), &create_object(&[version as u8; 2])).unwrap();
        // Every other segment keeps a live page.
        if version % 8 == 0 {
            store.write_version(create_key(100 + version, 0), &create_object(&[1])).unwrap();
        }
    }
    store.sync().unwrap();
    drop(store);
    let capacity_bytes = disk::sum_lengths(directory.path(), "pages");
    disk::set_capacity(Some(capacity_bytes));
    assert_eq!(open_store(&directory).get_disk_space().unwrap(), DiskSpace::Exhausted);
    // The first space must return without any write.
    disk::set_limits(0, usize::MAX);
    _ = open_store(&directory).prune_superseded_versions(Sequence(199));
    disk::clear_limits();
    assert!(disk::sum_lengths(directory.path(), "pages") < capacity_bytes * 3 / 4);
    for _ in 0..3 {
        open_store(&directory).prune_superseded_versions(Sequence(199)).unwrap();
        disk::simulate_power_loss(directory.path(), 0);
    }
    let store = open_store(&directory);
    assert_eq!(store.get_disk_space().unwrap(), DiskSpace::Sufficient);
    assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
    assert_eq!(store.get_statistics().object_count, 26);
    assert!(store.get_digests(&[create_key(7, 199)])[0].is_some());
    disk::set_capacity(None);
}

#[test]
fn store_does_not_open_with_an_unreadable_block_before_the_tail_of_its_journal() {
    let directory = tempdir().unwrap();
    load_with_optional_bucket(&directory);
    disk::set_read_errors("journal", usize::MAX);
    assert!(matches!(
        ObjectStore::open(directory.path(), BUCKET_COUNT),
        Err(StoreError::Io { .. })
    ));
    disk::set_read_errors("", 0);
}

#[test]
fn unreadable_version_is_absent_until_it_is_readable_or_written_again() {
    let recoveries: [fn(&TempDir, ObjectStore) -> ObjectStore; 3] = [
        |_, store| store.retry_unreadable_pages().map(|()| store).unwrap(),
        |directory, store| {
            drop(store);
            open_store(directory)
        },
        |directory, store| {
            store.write_version(create_key(7, 3), &create_object(&[4, 3])).unwrap();
            assert_eq!(disk::sum_lengths(directory.path(), "pages"), 6 * PAGE);
            store
        },
    ];
    for recover_store in recoveries {
        let (directory, store) = create_three_versions();
        disk::set_read_errors("pages", usize::MAX);
        store.scrub_versions(&mut None, u64::MAX).unwrap();
        disk::set_read_errors("", 0);
        assert_eq!(store.take_damaged_objects(), [ObjectId(7)].into());
        assert_eq!(list_versions(&store), [0; 0]);
        let store = recover_store(&directory, store);
        assert!(list_versions(&store).contains(&3));
        assert!(matches!(store.load_version(create_key(7, 3)).unwrap(), Loaded::Found { .. }));
    }
}

#[test]
fn compaction_keeps_and_reports_unreadable_pages() {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    for id in 0..48 {
        store.write_version(create_key(id, 0), &create_object(&[1])).unwrap();
    }
    disk::set_read_errors("pages", usize::MAX);
    (1..BUCKET_COUNT)
        .for_each(|bucket| store.release_bucket(BucketId(bucket), Sequence(0)).unwrap());
    store.sync().unwrap();
    disk::set_read_errors("", 0);
    assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
    assert!(!store.take_damaged_objects().is_empty());
}

#[test]
fn unreadable_copy_exists_until_its_file_is_truncated_or_removed() {
    let (directory, store) = create_three_versions();
    let has_copy = |version, pages: [u8; 2]| {
        let entry = ObjectEntry::new(ObjectId(7), Sequence(version), &create_object(&pages));
        store.has_unreadable_copy(&entry)
    };
    assert!(!has_copy(3, [4, 3]));
    disk::set_read_errors("pages", usize::MAX);
    assert_eq!(store.load_version(create_key(7, 3)).unwrap(), Loaded::Damaged);
    disk::set_read_errors("", 0);
    assert!(has_copy(3, [4, 3]) && has_copy(4, [4, 3]) && !has_copy(4, [5, 3]));
    let path = &disk::list_files(directory.path(), "pages")[0];
    disk::truncate_file(path, 3 * PAGE);
    assert!(!has_copy(3, [4, 3]));
    fs::remove_file(path).unwrap();
    assert!(!has_copy(3, [4, 3]));
}

#[test]
fn exhausted_store_frees_the_garbage_of_its_active_segment() {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    // Object 1 fills whole segments, so the active one has only the versions of object 2.
    store.write_version(create_key(1, 0), &create_object(&Vec::from_iter(0..96))).unwrap();
    for version in 1..=7 {
        store.write_version(create_key(2, version), &create_object(&[version as u8])).unwrap();
    }
    store.sync().unwrap();
    disk::set_capacity(Some(disk::sum_lengths(directory.path(), "pages") + 6 * PAGE));
    assert_eq!(store.get_disk_space().unwrap(), DiskSpace::Exhausted);
    let prune_store = |store: ObjectStore| {
        (0..20).for_each(|_| store.prune_superseded_versions(Sequence(7)).unwrap());
        store.get_disk_space().unwrap()
    };
    let space = prune_store(store);
    let space_after_restart = prune_store(open_store(&directory));
    disk::set_capacity(None);
    assert!(space_after_restart < DiskSpace::Exhausted);
    assert!(space < DiskSpace::Exhausted, "the garbage of the active segment is not freed");
}
