//! Compares the object store with a map, across random operations, full disks and power losses.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use selex_types::{BucketId, Object, ObjectVersion, Sequence, get_bucket};
use tempfile::{TempDir, tempdir};

use super::disk;
use super::objects::{BUCKET_COUNT, create_key, create_object, open_store};
use crate::{Loaded, ObjectStore, StoreError};

const OBJECT_COUNT: u64 = 12;
const VERSION_COUNT: u64 = 8;

type Model = BTreeMap<ObjectVersion, Object>;

#[derive(Clone, Debug)]
enum Operation {
    Write { key: ObjectVersion, page_values: Vec<u8>, trimmed_bytes: usize },
    Prune(ObjectVersion),
    Release(BucketId, Sequence),
    Sync,
    LimitDisk { free_bytes: usize, sync_count: usize },
    PowerLoss { surviving_bytes: u64 },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let key = (0..OBJECT_COUNT, 0..VERSION_COUNT).prop_map(|(id, version)| create_key(id, version));
    prop_oneof![
        30 => (key.clone(), vec(0..3u8, 0..6), prop_oneof![Just(0), 0..8192usize]).prop_map(
            |(key, page_values, trimmed_bytes)| Operation::Write { key, page_values, trimmed_bytes }
        ),
        20 => key.prop_map(Operation::Prune),
        3 => (0..BUCKET_COUNT, 0..VERSION_COUNT)
            .prop_map(|(bucket, version)| Operation::Release(BucketId(bucket), Sequence(version))),
        12 => Just(Operation::Sync),
        1 => (0..200_000usize, 0..8usize)
            .prop_map(|(free_bytes, sync_count)| Operation::LimitDisk { free_bytes, sync_count }),
        1 => (0..2000u64).prop_map(|surviving_bytes| Operation::PowerLoss { surviving_bytes }),
    ]
}

/// Loads every version, and checks that presence agrees.
fn read_contents(store: &ObjectStore) -> Model {
    let mut contents = Model::new();
    for index in 0..OBJECT_COUNT * VERSION_COUNT {
        let key = create_key(index / VERSION_COUNT, index % VERSION_COUNT);
        match store.load_version(key).unwrap() {
            Loaded::Found { version, object } => {
                contents.insert(ObjectVersion { version, ..key }, object)
            }
            Loaded::Absent => None,
            Loaded::Damaged => panic!("{key:?} is damaged"),
        };
        assert_eq!(store.get_digests(&[key]), [contents.get(&key).map(Object::digest)]);
    }
    contents
}

fn apply_operation(
    store: &ObjectStore,
    current: &mut Model,
    operation: &Operation,
) -> Result<(), StoreError> {
    match *operation {
        Operation::Write { key, ref page_values, trimmed_bytes } => {
            let mut bytes = create_object(page_values).to_vec();
            bytes.truncate(bytes.len().saturating_sub(trimmed_bytes));
            // Some versions then differ in few bytes of a page, and are stored as diffs.
            bytes.iter_mut().step_by(3000).for_each(|byte| *byte = key.version.0 as u8 % 3);
            current.insert(key, Object::from_bytes(bytes.into()).unwrap());
            store.write_version(key, &current[&key])
        }
        Operation::Prune(key) => {
            current.retain(|other, _| other.object != key.object || other.version >= key.version);
            store.prune_older_versions(&[key])
        }
        Operation::Release(bucket, sequence) => {
            current.retain(|key, _| {
                get_bucket(key.object, BUCKET_COUNT) != bucket || key.version > sequence
            });
            store.release_bucket(bucket, sequence)
        }
        Operation::Sync => store.sync(),
        Operation::LimitDisk { free_bytes, sync_count } => {
            disk::set_limits(free_bytes, sync_count);
            Ok(())
        }
        Operation::PowerLoss { .. } => Ok(()),
    }
}

fn run_operations(directory: &TempDir, operations: &[Operation]) {
    let mut store = open_store(directory);
    let (mut current, mut synced) = (Model::new(), Model::new());
    for operation in operations {
        let surviving_bytes = match (apply_operation(&store, &mut current, operation), operation) {
            (Ok(()), &Operation::PowerLoss { surviving_bytes }) => surviving_bytes,
            (Err(StoreError::DiskFull { .. }), _) => 500,
            (Err(error), _) => panic!("{operation:?} failed: {error}"),
            (Ok(()), Operation::Sync) => {
                synced = current.clone();
                continue;
            }
            (Ok(()), _) => continue,
        };
        drop(store);
        disk::simulate_power_loss(directory.path(), surviving_bytes);
        store = open_store(directory);
        let recovered = read_contents(&store);
        assert!(recovered == synced || recovered == current, "{recovered:?} is not {synced:?}");
        (current, synced) = (recovered.clone(), recovered);
    }
    assert_eq!(read_contents(&store), current);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, ..selex_testing::create_config() })]

    #[test]
    fn store_matches_the_model_and_retains_what_was_synced(
        operations in vec(generate_operation(), 200..500),
    ) {
        disk::clear_limits();
        run_operations(&tempdir().unwrap(), &operations);
    }
}
