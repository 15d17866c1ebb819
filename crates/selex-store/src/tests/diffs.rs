//! Pages that are stored as diffs. The temporary directory must support reads that do not wait.

use selex_types::limits::PAGE_BYTES;
use selex_types::{Object, Sequence};
use tempfile::{TempDir, tempdir};

use super::disk;
use super::objects::{create_key, create_object, open_store};
use crate::{Loaded, ObjectStore};

const PAGE: u64 = PAGE_BYTES as u64;

/// Returns one page, into which each version has inserted 100 bytes, as into a leaf of a table.
fn create_leaf(version: u64) -> Object {
    let mut bytes = create_object(&[0]).to_vec();
    for number in 1..=version as usize {
        let offset = number * 2711 % 8000;
        bytes.splice(offset..offset, create_object(&[number as u8]).to_vec().drain(..100));
    }
    bytes.truncate(PAGE_BYTES);
    Object::from_bytes(bytes.into()).unwrap()
}

fn write_leaves(directory: &TempDir, last_version: u64) -> ObjectStore {
    let store = open_store(directory);
    for version in 0..=last_version {
        store.write_version(create_key(7, version), &create_leaf(version)).unwrap();
    }
    store.sync().unwrap();
    store
}

fn has_leaf(store: &ObjectStore, version: u64) -> bool {
    let expected = Loaded::Found { version: Sequence(version), object: create_leaf(version) };
    store.load_version(create_key(7, version)).unwrap() == expected
}

#[test]
fn small_insertions_write_a_quarter_of_their_pages_and_survive_the_pruning_of_their_base() {
    let directory = tempdir().unwrap();
    let store = write_leaves(&directory, 99);
    assert!(disk::sum_lengths(directory.path(), "pages") < 100 * PAGE / 4);
    assert!((0..100).all(|version| has_leaf(&store, version)));
    store.prune_superseded_versions(Sequence(99)).unwrap();
    store.sync().unwrap();
    drop(store);
    disk::simulate_power_loss(directory.path(), 0);
    let store = open_store(&directory);
    assert!(has_leaf(&store, 99) && !has_leaf(&store, 98));
    assert!((PAGE..=PAGE * 5 / 4).contains(&store.get_statistics().live_bytes));
}

#[test]
fn damaged_base_removes_the_versions_with_its_diffs_and_a_damaged_diff_only_its_own() {
    for (offset, expected) in [(100, [false; 3]), (PAGE + 50, [true, false, true])] {
        let directory = tempdir().unwrap();
        let store = write_leaves(&directory, 2);
        disk::flip_bit(&disk::list_files(directory.path(), "pages")[0], offset);
        assert_eq!(store.load_version(create_key(7, 1)).unwrap(), Loaded::Damaged);
        let is_present = |version| store.get_digests(&[create_key(7, version)])[0].is_some();
        assert_eq!([0, 1, 2].map(is_present), expected);
        store.write_version(create_key(7, 1), &create_leaf(1)).unwrap();
        assert!(has_leaf(&store, 1));
        assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
    }
}

#[test]
fn journal_grows_by_the_changed_pages_of_a_large_object() {
    let (directory, mut pages) = (tempdir().unwrap(), [0; 128]);
    let store = open_store(&directory);
    for version in 1..20 {
        pages[version as usize] = 1;
        store.write_version(create_key(7, version), &create_object(&pages)).unwrap();
        store.prune_superseded_versions(Sequence(version)).unwrap();
        store.sync().unwrap();
    }
    assert!(disk::sum_lengths(directory.path(), "journal") < 128 * 44 + 19 * 120);
    drop(store);
    let expected = Loaded::Found { version: Sequence(19), object: create_object(&pages) };
    assert_eq!(open_store(&directory).load_version(create_key(7, 19)).unwrap(), expected);
}

#[test]
fn version_survives_although_the_journal_has_a_newer_one_than_its_predecessor() {
    let directory = tempdir().unwrap();
    drop(write_leaves(&directory, 2));
    let path = &disk::list_files(directory.path(), "pages")[0];
    disk::truncate_file(path, disk::get_length(path) - 1);
    let store = open_store(&directory);
    store.write_version(create_key(7, 3), &create_leaf(3)).unwrap();
    store.sync().unwrap();
    drop(store);
    assert!(has_leaf(&open_store(&directory), 3));
}

#[test]
fn verifying_write_depends_on_no_unverified_base() {
    let directory = tempdir().unwrap();
    let store = write_leaves(&directory, 0);
    store.write_versions([(create_key(7, 1), &create_leaf(1), true)]).unwrap();
    disk::flip_bit(&disk::list_files(directory.path(), "pages")[0], 100);
    assert!(has_leaf(&store, 1));
}
