//! Downloads over slow links, and from replicas that are slow on purpose.

use std::time::Duration;

use selex_operations::{Archiver, BackupWriter};
use selex_types::{Member, Object, ObjectId, Sequence, Signature, WorkerId, WorkerInfo};
use tempfile::tempdir;
use tokio::time::{sleep, timeout};

use crate::backup::run_backup;
use crate::mock_cluster::{Behavior, MockCluster};
use crate::slow_link::SlowLink;

const TEST_TIMEOUT: Duration = Duration::from_secs(50);

#[tokio::test]
async fn backup_over_a_limited_link_outlasts_its_timeout_and_fetches_few_objects_twice() {
    const OBJECT_BYTES: usize = 100_000;
    let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
    let cluster = MockCluster::start_with_link(Behavior::Correct, Some(link.clone())).await;
    let object = Object::from_bytes(vec![1; OBJECT_BYTES].into()).unwrap();
    for id in (0..100).map(ObjectId) {
        cluster.lock_state().ledger.insert_version(id, Sequence(50), object.clone());
    }
    cluster.execute_requests(0);
    link.lock().unwrap().bytes_per_second = 1e6;
    let remote = cluster.connect().with_timeout(Duration::from_secs(5));
    run_backup(&remote, directory.path()).await.unwrap();
    let sent_bytes = link.lock().unwrap().sent_bytes;
    assert!(sent_bytes < 150 * OBJECT_BYTES, "the link carried {sent_bytes} bytes");
}

/// A window of four objects would need 500 s.
#[tokio::test]
async fn backup_fills_a_link_with_a_round_trip_of_two_seconds() {
    let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
    let cluster = MockCluster::start_with_link(Behavior::Correct, Some(link.clone())).await;
    let object = Object::from_bytes(vec![1; 100].into()).unwrap();
    let mut writer = BackupWriter::open(&cluster.connect(), directory.path()).unwrap();
    for id in (0..1000).map(ObjectId) {
        cluster.lock_state().ledger.insert_version(id, Sequence(50), object.clone());
    }
    cluster.execute_requests(0);
    // The mock serves tables in tiny chunks, so the delay begins with the first fetch.
    cluster.lock_state().delay_from_first_fetch = Some(Duration::from_secs(2));
    let update = writer.update_backup(Sequence(0), false, |_, _| {});
    let result = timeout(TEST_TIMEOUT, update).await.unwrap();
    assert_eq!(link.lock().unwrap().delay, Duration::from_secs(2));
    assert!(result.unwrap().fetched_count >= 1000);
}

#[tokio::test]
async fn one_object_may_take_longer_than_every_timeout() {
    let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
    let cluster = MockCluster::start_with_link(Behavior::Correct, Some(link.clone())).await;
    let object = Object::from_bytes(vec![1; 900_000].into()).unwrap();
    cluster.lock_state().ledger.insert_version(ObjectId(0), Sequence(50), object);
    cluster.execute_requests(0);
    link.lock().unwrap().bytes_per_second = 250_000.0;
    let remote = cluster.connect().with_timeout(Duration::from_secs(3));
    run_backup(&remote, directory.path()).await.unwrap();
}

#[tokio::test]
async fn archiver_catches_up_over_a_long_or_limited_link() {
    let run_scenario = |(delay_ms, bytes_per_second)| async move {
        let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
        let cluster = MockCluster::start_with_link(Behavior::Correct, Some(link.clone())).await;
        let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
        cluster.execute_requests(2100);
        link.lock().unwrap().delay = Duration::from_millis(delay_ms);
        link.lock().unwrap().bytes_per_second = bytes_per_second;
        archiver.archive_records().await.map(|_| archiver.sequence()).ok()
    };
    let scenarios = [(500, f64::INFINITY), (0, 60_000.0)].map(run_scenario);
    assert_eq!(futures::future::join_all(scenarios).await, [Some(Sequence(2150)); 2]);
}

#[tokio::test]
async fn backup_skips_a_checkpoint_that_only_faulty_replicas_have() {
    let (cluster, directory) = (MockCluster::start(Behavior::Slow).await, tempdir().unwrap());
    cluster.execute_requests(10);
    cluster.lock_state().is_latest_checkpoint_private = true;
    let backup = run_backup(&cluster.connect(), directory.path()).await.unwrap();
    assert_eq!(backup.checkpoint.snapshot.position().sequence, Sequence(50));
}

#[tokio::test]
async fn archiver_asks_the_other_replicas_again_while_one_is_slow() {
    let (cluster, directory) = (MockCluster::start(Behavior::Slow).await, tempdir().unwrap());
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    cluster.execute_requests(1000);
    cluster.lock_state().is_latest_checkpoint_private = true;
    let archive = async {
        while archiver.sequence() < Sequence(1050) {
            drop(archiver.archive_records().await);
        }
    };
    let publish_checkpoint = async {
        sleep(Duration::from_secs(5)).await;
        cluster.lock_state().is_latest_checkpoint_private = false;
    };
    timeout(TEST_TIMEOUT, futures::future::join(archive, publish_checkpoint)).await.unwrap();
}

#[tokio::test]
async fn backup_finds_versions_on_the_former_owners_of_their_buckets() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    // Replica 0 has no objects. As a worker with many threads, it owns nearly all buckets.
    let Member { key, client_address: address, .. } =
        cluster.get_config().membership.members.remove(0);
    let (id, proof) = (WorkerId(1), Signature([0; 64]));
    cluster.lock_state().behaviors[0] = Behavior::Outdated;
    cluster.lock_state().added_worker = Some(WorkerInfo {
        id,
        key,
        address,
        thread_count: 1000,
        proof,
        max_logic_version: selex_types::LogicVersion::INITIAL,
        is_draining: false,
    });
    let remote = cluster.connect().with_timeout(Duration::from_secs(10));
    assert_eq!(run_backup(&remote, directory.path()).await.unwrap().lost_objects, []);
}
