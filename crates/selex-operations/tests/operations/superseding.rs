//! A cluster that certifies archived requests a second time, with other outcomes.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use selex_operations::{
    Archive, Archiver, Backup, LostObjectPolicy, RecoveredState, ReplayOptions,
};
use selex_types::{ArchivedRange, Digest, Failure, HistoryRecord, Sequence};
use tempfile::tempdir;

use crate::backup::{restore_genesis, run_backup};
use crate::ledger::AppendService;
use crate::mock_cluster::{Behavior, FAULTY_BEHAVIORS, MockCluster};

/// Archives the requests 51 to 130 in four files.
async fn start_archiver(cluster: &MockCluster, directory: &Path) -> Archiver {
    let mut archiver = Archiver::open(&cluster.connect(), directory).await.unwrap();
    for _ in 0..4 {
        cluster.execute_requests(20);
        assert!(archiver.archive_records().await.unwrap());
    }
    archiver
}

/// Changes the first successful request after 70, and certifies that history through request 140.
fn replace_record(
    cluster: &MockCluster,
    change_record: impl FnOnce(&mut HistoryRecord),
) -> Sequence {
    let sequence = {
        let history = &mut cluster.lock_state().ledger.history;
        let record = history[70..90].iter_mut().find(|it| it.outcome.result.is_ok()).unwrap();
        change_record(record);
        record.sequence
    };
    cluster.execute_requests(10);
    sequence
}

fn lose_outcome(record: &mut HistoryRecord) {
    record.outcome.result = Err(Failure::OutcomeLost);
    record.outcome.write_digests.fill(Digest::LOST);
    record.outcome.size_classes = Default::default();
}

fn count_superseded_files(directory: &Path) -> usize {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some("superseded".as_ref())).count()
}

#[tokio::test]
async fn archive_continues_and_restores_every_object_after_the_loss_of_an_archived_outcome() {
    let run_scenario = |behavior| async move {
        let cluster = MockCluster::start(Behavior::Correct).await;
        let [directory, backup, scratch] = [(); 3].map(|()| tempdir().unwrap());
        run_backup(&cluster.connect(), backup.path()).await.unwrap();
        let mut archiver = start_archiver(&cluster, directory.path()).await;
        let sequence = replace_record(&cluster, lose_outcome);
        cluster.lock_state().behaviors[..3].fill(behavior);
        assert!(archiver.archive_records().await.unwrap());
        let expected = ArchivedRange { base: Sequence(70), last: Sequence(130) };
        assert_eq!(archiver.take_superseded_range(), Some(expected));
        assert_eq!(count_superseded_files(directory.path()), 3);
        cluster.execute_requests(10);
        assert!(archiver.archive_records().await.unwrap());
        assert_eq!(archiver.take_superseded_range(), None);

        let archive = &Archive::open(directory.path(), Some(&cluster.get_config())).unwrap();
        let summary = archive.audit_files(|_, _| ()).unwrap();
        assert_eq!((summary.base_sequence, summary.last_sequence), (Sequence(50), Sequence(150)));
        assert_eq!(summary.imposed_failures, [(sequence, Failure::OutcomeLost)]);
        let options = ReplayOptions {
            archive,
            until_sequence: None,
            create_service: |_| Ok(Arc::new(AppendService { divergence: u64::MAX })),
            scratch_directory: scratch.path(),
        };
        let backup = Backup::open(backup.path(), None).unwrap();
        let state = RecoveredState::replay_archive(backup, &options, |_, _| ()).unwrap();
        let genesis =
            restore_genesis(&state, &scratch.path().join("new"), LostObjectPolicy::Refuse);
        let latest = cluster.lock_state().ledger.checkpoints.last().unwrap().snapshot.clone();
        for entry in latest.iter_objects() {
            assert_eq!(genesis.find_object(entry.object).unwrap().digest, entry.digest);
        }
    };
    let behaviors = FAULTY_BEHAVIORS.into_iter().chain([Behavior::Correct]);
    futures::future::join_all(behaviors.map(run_scenario)).await;
}

#[tokio::test]
async fn archive_is_unchanged_if_the_other_history_contradicts_an_archived_request() {
    let changes: [fn(&mut HistoryRecord); 5] = [
        |record| record.outcome.result = Ok(vec![9].into()),
        |record| record.outcome.result = Err(Failure::Aborted),
        |record| record.outcome.result = Err(Failure::InputLost),
        |record| {
            let sequence = Sequence(60);
            record.outcome.result = Err(Failure::IdempotencyKeyUnresolved { sequence });
        },
        |record| {
            lose_outcome(record);
            record.caller.roles = 1;
        },
    ];
    for change_record in changes {
        let (cluster, directory) =
            (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
        let mut archiver = start_archiver(&cluster, directory.path()).await;
        let sequence = replace_record(&cluster, change_record);
        let message = archiver.archive_records().await.unwrap_err().to_string();
        let expected = format!("another history up to request {sequence}");
        assert!(message.contains(&expected), "{message}");
        let archive = Archive::open(directory.path(), None).unwrap();
        assert_eq!(archive.audit_files(|_, _| ()).unwrap().last_sequence, Sequence(130));
        assert_eq!(count_superseded_files(directory.path()), 0);
    }
}
