use std::fs;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use selex_types::{
    Certificate, ControlState, Digest, ExecutionMode, Height, Membership, ObjectEntry, ObjectId,
    Parameters, Position, Sequence, Snapshot, StableCheckpoint,
};
use tempfile::{TempDir, tempdir};

use super::disk;
use crate::{CheckpointStore, StoreError};

const OBJECT_COUNT: u64 = 2000;
const TABLE_BYTES: u64 = OBJECT_COUNT * ObjectEntry::BYTE_COUNT as u64;

fn create_entry(object: u64, version: u64) -> ObjectEntry {
    let digest = Digest::of_value("test", &(object, version));
    ObjectEntry::from_digest(ObjectId(object), Sequence(version), digest)
}

pub fn create_genesis(object_count: u64) -> StableCheckpoint {
    let parameters = Parameters::new(ExecutionMode::Selective, 0, Default::default());
    let membership = Membership { epoch: 0, first_height: Height(1), members: Vec::new() };
    let control = ControlState::new(parameters, membership);
    let objects = (0..object_count).map(|object| create_entry(object, 0));
    StableCheckpoint::from_genesis(Snapshot::create_genesis(control, Sequence(0), [], objects))
}

/// Returns the next checkpoint, in which `objects` and one client partition have changed.
pub fn create_successor(previous: &StableCheckpoint, objects: &[u64]) -> StableCheckpoint {
    let snapshot = &previous.snapshot;
    let height = snapshot.position().height.next();
    let snapshot = snapshot.create_successor(
        Position { height, ..snapshot.position() },
        Digest::ZERO,
        snapshot.control().clone(),
        objects.iter().map(|&object| create_entry(object, height.0)),
        [(36, height.to_string().into())],
    );
    let certificate = Certificate { height, root: snapshot.root(), votes: Vec::new() };
    StableCheckpoint { snapshot: Arc::new(snapshot), certificate: Arc::new(certificate) }
}

fn open_and_load(directory: &TempDir) -> (CheckpointStore, Option<Digest>) {
    let store = CheckpointStore::open(directory.path()).unwrap();
    let root = store.load().unwrap().map(|checkpoint| checkpoint.snapshot.root());
    (store, root)
}

/// Saves genesis and one successor. Returns both, and the journal's length after the first.
fn save_two_checkpoints(directory: &TempDir) -> ([StableCheckpoint; 2], u64) {
    let (store, root) = open_and_load(directory);
    assert_eq!(root, None);
    let genesis = create_genesis(OBJECT_COUNT);
    store.save(&genesis).unwrap();
    let first_length = store.get_written_bytes();
    let successor = create_successor(&genesis, &[1, 2, 5000]);
    store.save(&successor).unwrap();
    ([genesis, successor], first_length)
}

#[test]
fn saves_write_deltas_without_bursts_and_the_journal_levels_off() {
    let directory = tempdir().unwrap();
    let ([_, mut checkpoint], _) = save_two_checkpoints(&directory);
    let (store, _) = open_and_load(&directory);
    for round in 0..300 {
        let objects: Vec<u64> = (0..50).map(|index| (round * 31 + index) % OBJECT_COUNT).collect();
        checkpoint = create_successor(&checkpoint, &objects);
        let written_bytes = store.get_written_bytes();
        store.save(&checkpoint).unwrap();
        assert!(store.get_written_bytes() - written_bytes < TABLE_BYTES / 8);
        assert!(disk::sum_lengths(directory.path(), "journal") < 4 * TABLE_BYTES);
    }
    drop(store);
    assert_eq!(open_and_load(&directory).1, Some(checkpoint.snapshot.root()));
}

#[test]
fn torn_save_at_any_offset_yields_the_previous_checkpoint() {
    let directory = tempdir().unwrap();
    let ([genesis, successor], first_length) = save_two_checkpoints(&directory);
    let path = &disk::list_files(directory.path(), "journal")[0];
    for length in (first_length + 1..disk::get_length(path)).rev() {
        disk::truncate_file(path, length);
        assert_eq!(open_and_load(&directory).1, Some(genesis.snapshot.root()));
    }
    open_and_load(&directory).0.save(&successor).unwrap();
    assert_eq!(open_and_load(&directory).1, Some(successor.snapshot.root()));
}

#[test]
fn damage_is_a_typed_error_and_the_next_save_replaces_it() {
    for offset in [3, 1000] {
        let directory = tempdir().unwrap();
        let ([_, successor], _) = save_two_checkpoints(&directory);
        let path = &disk::list_files(directory.path(), "journal")[0];
        disk::flip_bit(path, offset);
        let store = CheckpointStore::open(directory.path()).unwrap();
        assert!(matches!(store.load(), Err(StoreError::DamagedCheckpoint { .. })));
        store.save(&successor).unwrap();
        drop(store);
        assert_eq!(open_and_load(&directory).1, Some(successor.snapshot.root()));
        assert!(!fs::exists(path).unwrap());
    }
}

#[test]
fn checkpoint_with_fewer_objects_replaces_the_stored_one() {
    let directory = tempdir().unwrap();
    save_two_checkpoints(&directory);
    let smaller = create_genesis(OBJECT_COUNT / 2);
    open_and_load(&directory).0.save(&smaller).unwrap();
    assert_eq!(open_and_load(&directory).1, Some(smaller.snapshot.root()));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, ..selex_testing::create_config() })]

    #[test]
    fn every_save_loads_across_merges_rewrites_and_skipped_checkpoints(
        saves in vec(vec(vec(0..700u64, 0..40), 1..3), 80),
    ) {
        let (directory, mut checkpoint) = (tempdir().unwrap(), create_genesis(600));
        let (store, _) = open_and_load(&directory);
        for intervals in saves {
            for objects in intervals {
                checkpoint = create_successor(&checkpoint, &objects);
            }
            store.save(&checkpoint).unwrap();
            let loaded = store.load().unwrap().unwrap();
            prop_assert_eq!(loaded.snapshot.root(), checkpoint.snapshot.root());
        }
    }

    #[test]
    fn power_loss_on_a_full_disk_yields_the_last_successful_save(
        saves in vec((vec(0..3000u64, 0..300), prop::option::weighted(0.1, 0..20_000usize)), 60),
    ) {
        let directory = tempdir().unwrap();
        let ([_, mut checkpoint], _) = save_two_checkpoints(&directory);
        let (mut store, mut saved_root) = open_and_load(&directory);
        for (objects, free_bytes) in saves {
            checkpoint = create_successor(&checkpoint, &objects);
            disk::set_limits(free_bytes.unwrap_or(usize::MAX), usize::MAX);
            match store.save(&checkpoint) {
                Ok(()) => saved_root = Some(checkpoint.snapshot.root()),
                Err(error) => prop_assert!(matches!(error, StoreError::DiskFull { .. }), "{error}"),
            }
            if let Some(free_bytes) = free_bytes {
                drop(store);
                disk::simulate_power_loss(directory.path(), free_bytes as u64 / 2);
                let root;
                (store, root) = open_and_load(&directory);
                prop_assert_eq!(root, saved_root);
            }
        }
    }
}

#[test]
fn removal_of_a_journal_file_leaves_its_hard_link_intact() {
    let directory = tempdir().unwrap();
    let ([genesis, _], _) = save_two_checkpoints(&directory);
    let path = &disk::list_files(directory.path(), "journal")[0];
    let (link_path, expected_length) = (directory.path().join("link"), disk::get_length(path));
    fs::hard_link(path, &link_path).unwrap();
    CheckpointStore::open(directory.path()).unwrap().save(&genesis).unwrap();
    assert!(!path.exists());
    assert_eq!(disk::get_length(&link_path), expected_length);
}

#[test]
fn unreadable_journal_does_not_count_as_a_damaged_checkpoint() {
    let directory = tempfile::tempdir().unwrap();
    CheckpointStore::open(directory.path()).unwrap().save(&create_genesis(1)).unwrap();
    disk::set_read_errors("journal", usize::MAX);
    let result = CheckpointStore::open(directory.path()).unwrap().load();
    disk::set_read_errors("", 0);
    assert!(matches!(result, Err(StoreError::Io { .. })));
}
