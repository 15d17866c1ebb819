use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use selex_types::{
    ControlState, Digest, ExecutionMode, ObjectEntry, ObjectId, Parameters, Sequence, Snapshot,
    iter_object_table, update_object_table,
};

use crate::{create_config, create_membership};

fn generate_entries() -> impl Strategy<Value = Vec<ObjectEntry>> {
    let object = prop_oneof![(0..400u64).prop_map(ObjectId), (0..3u32).prop_map(ObjectId::shared)];
    btree_map(object, any::<(u64, u8)>(), 0..60).prop_map(|entries| {
        let create_entry = |(object, (version, fill))| ObjectEntry {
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

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn object_table_matches_a_map(updates in vec(generate_entries(), 1..5)) {
        let (mut table, mut model) = (Bytes::new(), BTreeMap::new());
        for changes in updates {
            table = update_object_table(&table, &changes);
            model.extend(changes.iter().map(|entry| (entry.object, *entry)));
            prop_assert!(iter_object_table(&table).eq(model.values().copied()));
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
