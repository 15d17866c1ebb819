//! Where a new cluster's initial objects are stored.

use std::path::Path;

use bytes::Bytes;
use selex_config::ProcessId;
use selex_replica::{ClusterBuilder, StateLoader, Topology};
use selex_store::{CheckpointStore, ObjectStore};
use selex_types::{
    ExecutionMode, Object, ObjectId, Parameters, PublicKey, ReplicaId, ReplicaSet, Sequence,
    WorkerId, WorkerInfo, find_bucket_owner,
};

const OBJECT_COUNT: u64 = 200;

fn create_builder(path: &Path, standby_count: Option<u8>) -> anyhow::Result<ClusterBuilder> {
    let parameters = Parameters::new(ExecutionMode::Selective, OBJECT_COUNT, Bytes::new());
    let topology = Topology { standby_count, ..Topology::create_local(4, 2, None)? };
    let builder = ClusterBuilder::create(path, &topology, parameters)?;
    let generate_object = |id: ObjectId| Ok(Object::from_bytes(id.to_string().into())?);
    builder.loader().generate_objects((0..OBJECT_COUNT).map(ObjectId), generate_object).unwrap();
    Ok(builder)
}

#[test]
fn each_object_is_stored_by_exactly_the_owning_workers_of_its_maintainers_and_standbys() {
    check_stored_objects(None, 3);
    check_stored_objects(Some(0), 2);
}

#[test]
fn more_than_f_standbys_are_refused() {
    let parent = tempfile::tempdir().unwrap();
    let error = create_builder(&parent.path().join("cluster"), Some(2)).err().unwrap();
    assert_eq!(error.to_string(), "the standby count is 2; the limit for 4 replicas is 1");
}

fn check_stored_objects(standby_count: Option<u8>, expected_copy_count: usize) {
    let parent = tempfile::tempdir().unwrap();
    let directory = create_builder(&parent.path().join("cluster"), standby_count)
        .unwrap()
        .finish(Sequence(0))
        .unwrap();
    let checkpoints = CheckpointStore::open(&directory.path().join("replica-0/data/checkpoints"));
    let snapshot = checkpoints.unwrap().load().unwrap().unwrap().snapshot;
    assert_eq!(snapshot.iter_objects().count() as u64, OBJECT_COUNT);
    let placement = snapshot.control().create_placement();
    let workers = [1, 2].map(WorkerId).map(|id| WorkerInfo {
        id,
        key: PublicKey([1; 32]),
        address: String::new(),
        thread_count: 8,
        proof: selex_types::Signature([0; 64]),
        max_logic_version: selex_types::LogicVersion::INITIAL,
        is_draining: false,
    });
    for replica in placement.quorums().all().iter() {
        for worker in &workers {
            let path = directory.get_process_path(ProcessId::worker(replica, worker.id));
            let store =
                ObjectStore::open(&path.join("data/objects"), placement.bucket_count()).unwrap();
            for entry in snapshot.iter_objects() {
                let bucket = placement.get_bucket(entry.object);
                let is_owner = placement
                    .rank_replicas(bucket, ReplicaSet::EMPTY)
                    .take(expected_copy_count)
                    .any(|other| other == replica)
                    && find_bucket_owner(replica, bucket, &workers) == Some(worker.id);
                assert_eq!(store.get_digests(&[entry.key()]), [is_owner.then_some(entry.digest)]);
            }
        }
    }
}

#[test]
fn failed_creation_leaves_nothing() {
    let parent = tempfile::tempdir().unwrap();
    let builder = create_builder(&parent.path().join("cluster"), None).unwrap();
    builder.add_object(ObjectId(7), Sequence(0), &Object::default()).unwrap();
    let error = builder.finish(Sequence(0)).unwrap_err();
    assert_eq!(error.to_string(), "the initial state has object 7 twice");
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}

#[test]
fn load_that_failed_to_write_its_checkpoint_can_be_repeated() {
    let parent = tempfile::tempdir().unwrap();
    let parameters = Parameters::new(ExecutionMode::Selective, OBJECT_COUNT, Bytes::new());
    let topology = Topology { is_local: false, ..Topology::create_local(4, 0, None).unwrap() };
    let builder = ClusterBuilder::create(&parent.path().join("cluster"), &topology, parameters);
    let directory = builder.unwrap().finish(Sequence(0)).unwrap();
    let workers = directory.load_genesis().unwrap().workers;
    let processes = [ProcessId::coordinator(ReplicaId(0))];
    let open_loader = || {
        let loader = StateLoader::open(&directory, &workers, None, &processes, None)?;
        let generate_object = |id: ObjectId| Ok(Object::from_bytes(id.to_string().into())?);
        loader.generate_objects((0..OBJECT_COUNT).map(ObjectId), generate_object).map(|()| loader)
    };
    let loader = open_loader().unwrap();
    let journal_path = directory.path().join("replica-0/data/checkpoints/0000000000.journal");
    std::fs::write(journal_path, "torn").unwrap();
    loader.finish(Sequence(0), []).unwrap_err();
    open_loader().unwrap().finish(Sequence(0), []).unwrap();
    let error = open_loader().err().unwrap().to_string();
    assert!(error.contains("already has a checkpoint"), "{error}");
}
