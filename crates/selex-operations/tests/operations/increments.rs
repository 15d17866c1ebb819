//! Updates of an existing backup.

use std::fs;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use selex_operations::{Backup, BackupWriter, CreatedBackup, OperationError, create_backup};
use selex_types::limits::PAGE_BYTES;
use selex_types::{Height, Object, ObjectId, ObjectVersion, Sequence};
use tempfile::tempdir;

use crate::backup::{assert_backup_state, list_object_files};
use crate::flip_bit;
use crate::mock_cluster::{Behavior, MockCluster};
use crate::slow_link::SlowLink;

const OBJECT_COUNT: u64 = 40;
const PAGE_COUNT: usize = 25;

/// Gives the first `object_count` large objects a version in which only the first page depends on
/// `round`, and cuts a checkpoint.
fn change_objects(cluster: &MockCluster, object_count: u64, round: u8) {
    let mut bytes = vec![255; PAGE_COUNT * PAGE_BYTES];
    bytes[0] = round;
    let object = Object::from_bytes(bytes.into()).unwrap();
    for id in (1000..1000 + object_count).map(ObjectId) {
        cluster.lock_state().ledger.insert_version(id, Sequence(round.into()), object.clone());
    }
    cluster.execute_requests(0);
}

async fn update_backup(
    cluster: &MockCluster,
    path: &Path,
    verifies_objects: bool,
) -> Result<CreatedBackup, OperationError> {
    let remote = cluster.connect().with_timeout(Duration::from_secs(3));
    BackupWriter::open(&remote, path)?.update_backup(Sequence(0), verifies_objects, |_, _| {}).await
}

fn assert_latest_state(cluster: &MockCluster, path: &Path) {
    let index = cluster.lock_state().ledger.checkpoints.len() - 1;
    assert_backup_state(cluster, path, index);
}

fn sum_file_bytes(path: &Path) -> u64 {
    list_object_files(path).iter().map(|path| path.metadata().unwrap().len()).sum()
}

#[tokio::test]
async fn update_among_lying_replicas_fetches_and_writes_only_the_changed_pages() {
    let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
    let cluster = MockCluster::start_with_link(Behavior::Corrupting, Some(link.clone())).await;
    change_objects(&cluster, OBJECT_COUNT, 0);
    update_backup(&cluster, directory.path(), false).await.unwrap();
    let earlier_bytes = sum_file_bytes(directory.path());
    change_objects(&cluster, 20, 1);
    link.lock().unwrap().sent_bytes = 0;
    assert_eq!(update_backup(&cluster, directory.path(), false).await.unwrap().fetched_count, 20);
    let (written_bytes, sent_bytes) =
        (sum_file_bytes(directory.path()) - earlier_bytes, link.lock().unwrap().sent_bytes);
    assert!(written_bytes < 21 * PAGE_BYTES as u64, "{written_bytes} bytes were written");
    assert!(sent_bytes < 20 * PAGE_COUNT * PAGE_BYTES / 4, "{sent_bytes} bytes were sent");
    assert_latest_state(&cluster, directory.path());
}

#[tokio::test]
async fn merges_bound_the_space_and_remove_no_file_of_a_reader() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    change_objects(&cluster, OBJECT_COUNT, 0);
    let mut writer = BackupWriter::open(&cluster.connect(), directory.path()).unwrap();
    let live_bytes =
        writer.update_backup(Sequence(0), false, |_, _| {}).await.unwrap().written_bytes;
    let mut reader = Some(Backup::open(directory.path(), None).unwrap());
    let first_files = list_object_files(directory.path());
    for round in 1..=60 {
        change_objects(&cluster, OBJECT_COUNT, round);
        writer.update_backup(Sequence(0), false, |_, _| {}).await.unwrap();
        if round == 30 {
            assert!(list_object_files(directory.path()).len() > first_files.len());
            reader.take().unwrap().read_objects(|_, _| Ok(())).unwrap();
        } else if round > 30 {
            assert!(sum_file_bytes(directory.path()) < 2 * live_bytes);
        }
        assert_latest_state(&cluster, directory.path());
    }
}

#[tokio::test]
async fn cancelled_updates_keep_the_previous_state() {
    let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
    let cluster = MockCluster::start_with_link(Behavior::Correct, Some(link.clone())).await;
    update_backup(&cluster, directory.path(), false).await.unwrap();
    change_objects(&cluster, OBJECT_COUNT, 0);
    link.lock().unwrap().bytes_per_second = 2e6;
    for _ in 0..3 {
        let earlier_bytes = sum_file_bytes(directory.path());
        let wait_for_write = async {
            while sum_file_bytes(directory.path()) <= earlier_bytes {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            result = update_backup(&cluster, directory.path(), false) => panic!("it ended with {result:?}"),
            () = wait_for_write => assert_backup_state(&cluster, directory.path(), 1),
        }
    }
    link.lock().unwrap().bytes_per_second = f64::INFINITY;
    update_backup(&cluster, directory.path(), false).await.unwrap();
    assert_latest_state(&cluster, directory.path());
}

#[tokio::test]
async fn backup_that_outlasts_the_retention_of_its_versions_moves_to_later_checkpoints() {
    const SMALL_OBJECT_COUNT: u64 = 14_000;
    let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
    let cluster = MockCluster::start_with_link(Behavior::Correct, Some(link.clone())).await;
    let write_objects = |step: usize, round: u8| {
        let object = Object::from_bytes(vec![round; 1000].into()).unwrap();
        for id in (1000..1000 + SMALL_OBJECT_COUNT).step_by(step).map(ObjectId) {
            cluster.lock_state().ledger.insert_version(id, Sequence(round.into()), object.clone());
        }
        cluster.execute_requests(0);
    };
    write_objects(1, 0);
    link.lock().unwrap().bytes_per_second = 1e6;
    // A checkpoint follows every 500 fetches, and the replicas retain the last 22.
    let supersede_versions = async {
        for round in 1..=u8::MAX {
            while cluster.lock_state().fetch_count.get() < 500 * usize::from(round) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            write_objects(100, round);
            let mut state = cluster.lock_state();
            state.min_lasting_height = Height(state.ledger.checkpoints.len() as u64 - 3);
            state.ledger.versions.retain(|key, _| {
                key.object.0 < 1000
                    || key.object.0 % 100 > 0
                    || key.version.0 + 22 > u64::from(round)
            });
        }
    };
    let remote = cluster.connect();
    let backup = tokio::select! {
        result = create_backup(&remote, Sequence(0), directory.path(), |_, _| {}) => result.unwrap(),
        () = supersede_versions => panic!("the backup does not end"),
    };
    assert_eq!(backup.lost_objects, []);
    assert!(backup.fetched_count < SMALL_OBJECT_COUNT + 600, "{}", backup.fetched_count);
    let index = backup.checkpoint.snapshot.position().height.0 as usize - 1;
    assert_backup_state(&cluster, directory.path(), index);
}

#[tokio::test]
async fn update_keeps_the_earlier_version_of_an_object_that_is_lost() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    change_objects(&cluster, 2, 0);
    update_backup(&cluster, directory.path(), false).await.unwrap();
    change_objects(&cluster, 2, 1);
    let versions = cluster.lock_state().ledger.versions.clone();
    cluster.lock_state().ledger.versions.retain(|key, _| key.object != ObjectId(1000));
    let result = update_backup(&cluster, directory.path(), false).await;
    assert!(matches!(result, Err(OperationError::LossAfterBackup { .. })), "{result:?}");
    cluster.lock_state().ledger.versions = versions;
    assert_backup_state(&cluster, directory.path(), 2);
}

#[tokio::test]
async fn verifying_update_repairs_pages_index_blocks_and_missing_files() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    update_backup(&cluster, directory.path(), false).await.unwrap();
    let paths = list_object_files(directory.path());
    flip_bit(&paths[0], 0);
    flip_bit(&paths[1], paths[1].metadata().unwrap().len() as usize - 1);
    fs::remove_file(&paths[2]).unwrap();
    assert_eq!(update_backup(&cluster, directory.path(), true).await.unwrap().repaired_count, 3);
    assert_latest_state(&cluster, directory.path());
}

/// See journal/bugs/record12-4-damaged-checkpoint-of-a-backup.md.
#[tokio::test]
#[should_panic(expected = "the update does not repair checkpoint.bin")]
async fn verifying_update_repairs_the_checkpoint() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    update_backup(&cluster, directory.path(), false).await.unwrap();
    fs::write(directory.path().join("checkpoint.bin"), "").unwrap();
    let result = update_backup(&cluster, directory.path(), true).await;
    assert!(result.is_ok(), "the update does not repair checkpoint.bin");
    assert_latest_state(&cluster, directory.path());
}

#[tokio::test]
async fn every_update_repairs_the_files_that_another_program_has_changed() {
    let changes: [fn(&Path); 5] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
        |path| fs::write(path, "").unwrap(),
        |path| fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap(),
        // An earlier copy, which has its own modification time.
        |path| {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.set_len(10).and_then(|()| file.set_modified(UNIX_EPOCH)).unwrap();
        },
    ];
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let open_writer = || BackupWriter::open(&cluster.connect(), directory.path()).unwrap();
    let mut writer = open_writer();
    for (change_file, is_restarted) in changes.iter().flat_map(|it| [(it, false), (it, true)]) {
        let backup = writer.update_backup(Sequence(0), false, |_, _| {}).await.unwrap();
        assert_eq!(backup.repaired_count, 0);
        // File times have the resolution of the kernel's tick.
        tokio::time::sleep(Duration::from_millis(20)).await;
        change_file(&list_object_files(directory.path())[0]);
        if is_restarted {
            drop(writer);
            writer = open_writer();
        }
        let backup = writer.update_backup(Sequence(0), false, |_, _| {}).await.unwrap();
        assert!(backup.repaired_count > 0);
        assert_latest_state(&cluster, directory.path());
    }
}

#[tokio::test]
async fn update_fails_if_a_file_is_deleted_while_it_runs() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    update_backup(&cluster, directory.path(), false).await.unwrap();
    change_objects(&cluster, 1, 0);
    let paths = list_object_files(directory.path());
    let delete_files = |_, _| paths.iter().for_each(|path| _ = fs::remove_file(path));
    let mut writer = BackupWriter::open(&cluster.connect(), directory.path()).unwrap();
    let error = writer.update_backup(Sequence(0), false, delete_files).await.unwrap_err();
    assert!(error.to_string().contains("during the update"), "{error}");
    writer.update_backup(Sequence(0), false, |_, _| {}).await.unwrap();
    assert_latest_state(&cluster, directory.path());
}

#[tokio::test]
async fn update_that_adds_only_an_empty_object_merges_the_index_blocks() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let mut writer = BackupWriter::open(&cluster.connect(), directory.path()).unwrap();
    // The large object keeps the garbage too small for a copy of the file.
    change_objects(&cluster, 1, 0);
    let placement = cluster.lock_state().ledger.control.create_placement();
    let is_neighbor =
        |id: &ObjectId| placement.get_bucket(*id) == placement.get_bucket(ObjectId(1000));
    for id in (2000..).map(ObjectId).filter(is_neighbor).take(20) {
        cluster.lock_state().ledger.insert_version(id, Sequence(0), Object::default());
        cluster.execute_requests(0);
        writer.update_backup(Sequence(0), false, |_, _| {}).await.unwrap();
    }
    assert_latest_state(&cluster, directory.path());
}

#[tokio::test]
async fn version_that_is_superseded_and_deleted_during_a_backup_is_no_loss() {
    let (link, directory) = (SlowLink::create_unlimited(), tempdir().unwrap());
    let cluster = MockCluster::start_with_link(Behavior::Correct, Some(link.clone())).await;
    change_objects(&cluster, OBJECT_COUNT, 0);
    // Without this replica's answer, no loss is confirmed.
    cluster.lock_state().behaviors[0] = Behavior::Stalling;
    link.lock().unwrap().bytes_per_second = 2e6;
    let supersede_versions = async {
        while cluster.lock_state().fetch_count.get() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        change_objects(&cluster, OBJECT_COUNT, 1);
        let is_kept = |key: &ObjectVersion| key.object.0 < 1000 || key.version == Sequence(1);
        cluster.lock_state().ledger.versions.retain(|key, _| is_kept(key));
        link.lock().unwrap().bytes_per_second = f64::INFINITY;
    };
    let remote = cluster.connect().with_timeout(Duration::from_secs(3));
    let backup = create_backup(&remote, Sequence(0), directory.path(), |_, _| {});
    assert_eq!(tokio::join!(backup, supersede_versions).0.unwrap().lost_objects, []);
    assert_latest_state(&cluster, directory.path());
}

#[tokio::test]
async fn backup_moves_on_from_an_undeliverable_dataset_only_if_a_later_checkpoint_lacks_it() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let content = selex_types::DatasetContent { digest: Default::default(), byte_count: 1 };
    {
        let datasets = &mut cluster.lock_state().ledger.control.rules.datasets;
        datasets.stage_version("rates", content).unwrap();
        let version = selex_types::DatasetVersion { number: 1, content };
        datasets.activate_version("rates", version, Sequence(1)).unwrap();
    }
    change_objects(&cluster, OBJECT_COUNT, 0);
    let remote = cluster.connect().with_timeout(Duration::from_secs(3));
    let error = create_backup(&remote, Sequence(0), directory.path(), |_, _| {}).await.unwrap_err();
    assert!(error.to_string().contains("no replica delivered the dataset"), "{error}");

    let remove_dataset = |_, _| {
        let result =
            cluster.lock_state().ledger.control.rules.datasets.remove_dataset("rates", Sequence(2));
        result.into_iter().for_each(|()| cluster.execute_requests(1));
    };
    create_backup(&remote, Sequence(0), directory.path(), remove_dataset).await.unwrap();
    assert_latest_state(&cluster, directory.path());
}

#[tokio::test]
async fn update_refuses_a_second_writer_and_another_cluster() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let mut writer = BackupWriter::open(&cluster.connect(), directory.path()).unwrap();
    writer.update_backup(Sequence(0), false, |_, _| {}).await.unwrap();
    let error = update_backup(&cluster, directory.path(), false).await.unwrap_err();
    assert!(error.to_string().contains("another process updates it"), "{error}");
    drop(writer);
    let other = MockCluster::start(Behavior::Correct).await;
    let error = update_backup(&other, directory.path(), false).await.unwrap_err();
    assert!(error.to_string().contains("it is of cluster"), "{error}");
}
