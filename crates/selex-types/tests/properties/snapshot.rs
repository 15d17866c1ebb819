use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use selex_types::limits::STATE_VERSION;
use selex_types::{
    BucketId, ControlState, Digest, ExecutionMode, LogicVersion, Manifest, ObjectEntry, ObjectId,
    Parameters, Rules, Sequence, SizeClass, Snapshot, create_object_table, decode, encode,
    extend_history_digest, get_bucket, get_bucket_partitions, iter_object_table,
    merge_object_tables,
};

use crate::{create_config, create_membership};

fn generate_entries() -> impl Strategy<Value = Vec<ObjectEntry>> {
    let object = prop_oneof![(0..400u64).prop_map(ObjectId), (0..3u32).prop_map(ObjectId::shared)];
    btree_map(object, (0..1u64 << 56, any::<u8>()), 0..60).prop_map(|entries| {
        let create_entry = |(object, (version, fill))| ObjectEntry {
            size_class: SizeClass(fill),
            object,
            version: Sequence(version),
            digest: Digest([fill; 32]),
        };
        entries.into_iter().map(create_entry).collect()
    })
}

pub fn create_snapshot(entries: impl IntoIterator<Item = ObjectEntry>) -> Snapshot {
    let parameters = Parameters::new(ExecutionMode::Selective, 0, Bytes::new());
    let control = ControlState::new(parameters, create_membership(4));
    Snapshot::create_genesis(control, Sequence(0), [], entries)
}

/// Returns the next snapshot, in which consecutive requests have written `objects`, and the writes.
fn write_objects(
    snapshot: &Snapshot,
    objects: impl IntoIterator<Item = u64>,
) -> (Snapshot, Vec<ObjectEntry>) {
    let mut position = snapshot.position();
    let create_entry = |object| {
        position.sequence = position.sequence.next();
        let digest = Digest::of_value("test", &position.sequence);
        ObjectEntry::from_digest(ObjectId(object), position.sequence, digest)
    };
    let writes: Vec<_> = objects.into_iter().map(create_entry).collect();
    let control = snapshot.control().clone();
    (snapshot.create_successor(position, Digest::ZERO, control, writes.clone(), []), writes)
}

fn create_populated_snapshot(object_count: u64) -> Snapshot {
    let create_entry = |object| ObjectEntry::from_digest(object, Sequence(0), Digest::ZERO);
    create_snapshot((0..object_count).map(ObjectId).map(create_entry))
}

fn iter_buckets(snapshot: &Snapshot) -> impl Iterator<Item = BucketId> + use<> {
    (0..snapshot.bucket_count()).map(BucketId)
}

#[test]
fn sizes_follow_writes_and_become_known_by_reads() {
    let [read, written, failed] = [1, 2, 3].map(ObjectId);
    let create_entry = |object, version, class| ObjectEntry {
        size_class: SizeClass(class),
        ..ObjectEntry::from_digest(object, Sequence(version), Digest::ZERO)
    };
    let snapshot = create_snapshot([
        create_entry(read, 0, 0),
        create_entry(written, 0, 10),
        create_entry(failed, 0, 20),
    ]);
    let writes =
        vec![create_entry(written, 1, 0), create_entry(written, 2, 0), create_entry(failed, 3, 0)];
    let sizes = vec![(written, SizeClass(11)), (written, SizeClass(12)), (read, SizeClass(30))];
    let rows = snapshot.add_size_classes(writes, sizes);
    let successor = snapshot.create_successor(
        snapshot.position(),
        Digest::ZERO,
        snapshot.control().clone(),
        rows,
        [],
    );
    for expected in
        [create_entry(read, 0, 30), create_entry(written, 2, 12), create_entry(failed, 3, 20)]
    {
        assert_eq!(successor.find_object(expected.object), Some(expected));
    }
}

#[test]
fn every_checkpoint_rewrites_a_small_part_of_the_tables() {
    const OBJECT_COUNT: u64 = 32_000;
    let mut snapshot = create_populated_snapshot(OBJECT_COUNT);
    let genesis = snapshot.clone();
    for round in 0..200 {
        let objects = (0..150).map(|index| (150 * round + index) * 7919 % OBJECT_COUNT);
        let (successor, _) = write_objects(&snapshot, objects);
        let pairs = successor.partitions().iter().zip(snapshot.partitions());
        let rewritten_bytes: usize =
            pairs.filter(|(new, old)| new != old).map(|(new, _)| new.len()).sum();
        assert!(rewritten_bytes < OBJECT_COUNT as usize * ObjectEntry::BYTE_COUNT / 6);
        snapshot = successor;
    }
    for bucket in iter_buckets(&snapshot).filter(|&bucket| bucket != BucketId::SHARED) {
        let [base, _] = get_bucket_partitions(bucket);
        assert_ne!(snapshot.partitions()[base], genesis.partitions()[base]);
    }
}

/// Stored certificates sign these roots. If this test fails, add a state version instead.
#[test]
fn root_and_history_digest_change_only_with_the_state_version() {
    let (snapshot, _) = write_objects(&create_populated_snapshot(2000), (0..200).map(|id| 7 * id));
    let mut manifest = snapshot.manifest().clone();
    manifest.control.rules = Rules::UNVERSIONED.clone();
    assert_eq!(decode(&encode(&manifest)).as_ref(), Ok(&manifest));
    let digest = extend_history_digest(manifest.compute_root(), b"record");
    let expected = "ca02b620a1f2262c7df31cdab2715966d7dfa454151fc5c7b86d769c4be2a024";
    assert_eq!((manifest.get_state_version(), digest.to_string().as_str()), (2, expected));
}

#[test]
fn manifest_of_an_unknown_version_or_without_a_logic_version_is_refused() {
    let mut manifest = create_snapshot([]).manifest().clone();
    manifest.control.rules.logic_version = LogicVersion(0x7777_7777);
    let bytes = encode(&manifest).to_vec();
    assert_eq!(decode(&bytes), Ok(manifest));
    let offset = bytes.windows(4).position(|window| window == [0x77; 4]).unwrap();
    let unversioned = [&bytes[..offset], &[0; 4], &bytes[offset + 4..]].concat();
    let newer = [&(STATE_VERSION + 1).to_le_bytes(), &bytes[2..]].concat();
    let newer_version = format!("format version {}", STATE_VERSION + 1);
    for (bytes, expected) in [(unversioned, "no logic version"), (newer, &newer_version)] {
        assert!(decode::<Manifest>(&bytes).unwrap_err().cause.contains(expected));
    }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn object_table_matches_a_map(updates in vec(generate_entries(), 1..5)) {
        let (mut table, mut model) = (Bytes::new(), BTreeMap::new());
        for changes in updates {
            table = merge_object_tables(&table, &create_object_table(changes.clone()));
            model.extend(changes.iter().map(|entry| (entry.object, *entry)));
            prop_assert!(iter_object_table(&table).eq(model.values().copied()));
        }
    }

    #[test]
    fn successors_match_a_map(
        object_count in 0..600u64,
        intervals in vec((vec(0..800u64, 0..150), any::<Index>()), 1..8),
    ) {
        let mut snapshot = create_populated_snapshot(object_count);
        let mut model: BTreeMap<_, _> =
            snapshot.iter_objects().map(|entry| (entry.object, entry)).collect();
        for (objects, after) in intervals {
            let writes;
            (snapshot, writes) = write_objects(&snapshot, objects);
            model.extend(writes.into_iter().map(|entry| (entry.object, entry)));
            for object in (0..800).map(ObjectId) {
                prop_assert_eq!(snapshot.find_object(object), model.get(&object).copied());
            }
            let mut expected: Vec<_> = model.values().copied().collect();
            expected.sort_by_key(|entry| get_bucket(entry.object, snapshot.bucket_count()));
            prop_assert!(snapshot.iter_objects().eq(expected.iter().copied()));
            let after = Sequence(after.index(snapshot.position().sequence.0 as usize + 1) as u64);
            let changes =
                iter_buckets(&snapshot).flat_map(|bucket| snapshot.iter_changes(bucket, after));
            prop_assert!(changes.eq(expected.into_iter().filter(|entry| entry.version > after)));
        }
    }

    #[test]
    fn adopted_snapshot_has_the_same_successor(intervals in vec(vec(0..800u64, 0..150), 1..8)) {
        let mut snapshot = create_populated_snapshot(600);
        for objects in intervals {
            let (manifest, partitions) = (snapshot.manifest().clone(), snapshot.partitions());
            let adopted = Snapshot::from_parts(manifest, partitions.to_vec()).unwrap();
            let (successor, writes) = write_objects(&snapshot, objects);
            let (position, control) = (successor.position(), successor.control().clone());
            let rebuilt = adopted.create_successor(position, Digest::ZERO, control, writes, []);
            prop_assert_eq!(rebuilt.root(), successor.root());
            snapshot = successor;
        }
    }

    #[test]
    fn snapshot_finds_exactly_its_objects(entries in generate_entries()) {
        let snapshot = create_snapshot(entries.clone());
        for object in (0..400).map(ObjectId).chain((0..3).map(ObjectId::shared)) {
            let expected = entries.iter().find(|entry| entry.object == object);
            prop_assert_eq!(snapshot.find_object(object), expected.copied());
        }
    }

    #[test]
    fn root_ignores_the_order_of_objects(entries in generate_entries()) {
        let reversed = create_snapshot(entries.iter().rev().copied());
        prop_assert_eq!(create_snapshot(entries).root(), reversed.root());
    }

    #[test]
    fn changed_partition_is_rejected(entries in generate_entries(), index: Index, offset: Index) {
        let snapshot = create_snapshot(entries);
        let mut partitions = snapshot.partitions().to_vec();
        prop_assert!(Snapshot::from_parts(snapshot.manifest().clone(), partitions.clone()).is_ok());
        let partition = index.get_mut(&mut partitions);
        let mut bytes = partition.to_vec();
        if bytes.is_empty() { bytes.push(0) } else { *offset.get_mut(&mut bytes) ^= 1 }
        *partition = bytes.into();
        prop_assert!(Snapshot::from_parts(snapshot.manifest().clone(), partitions).is_err());
    }
}
