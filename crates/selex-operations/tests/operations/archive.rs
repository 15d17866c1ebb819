use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use selex_operations::{
    Archive, Archiver, AttachMode, Backup, LostObjectPolicy, OperationError, RecoveredState,
    Registration, ReplayOptions,
};
use selex_service::{
    Context, ServiceFactory, add_key_tables, insert_unresolved_key, plan_request, resolve_tables,
};
use selex_types::{
    Command, Digest, Failure, HistoryRecord, IdempotencyKey, IndexChange, Object, ObjectId,
    RequestBody, RequestOptions, RequestTerms, Revision, SecretKey, Sequence,
};
use tempfile::{TempDir, tempdir};

use crate::backup::{restore_genesis, restore_state, run_backup};
use crate::flip_bit;
use crate::ledger::AppendService;
use crate::mock_cluster::{Behavior, FAULTY_BEHAVIORS, MockCluster};

/// Starts an archiver, executes `request_count` requests, and archives them.
async fn archive_requests(cluster: &MockCluster, directory: &Path, request_count: usize) {
    let mut archiver = Archiver::open(&cluster.connect(), directory).await.unwrap();
    cluster.execute_requests(request_count);
    archiver.archive_records().await.unwrap();
}

fn get_file_path(directory: &TempDir, sequence: u64) -> PathBuf {
    directory.path().join(format!("{sequence:020}.history"))
}

fn get_audited_range(directory: &TempDir) -> Result<(u64, u64), OperationError> {
    let summary = Archive::open(directory.path(), None)?.audit_files(|_, _| ())?;
    Ok((summary.base_sequence.0, summary.last_sequence.0))
}

#[tokio::test]
async fn archive_is_complete_across_a_restart_while_three_replicas_misbehave() {
    let run_scenario = |behavior| async move {
        let (cluster, directory) =
            (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
        // A new archiver asks these replicas first.
        cluster.lock_state().behaviors[..3].fill(behavior);
        archive_requests(&cluster, directory.path(), 100).await;
        cluster.execute_requests(30);
        archive_requests(&cluster, directory.path(), 100).await;
        assert_eq!(get_audited_range(&directory).unwrap(), (50, 280), "{behavior:?}");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 4);
    };
    futures::future::join_all(FAULTY_BEHAVIORS.map(run_scenario)).await;
}

#[tokio::test]
async fn archive_and_audit_follow_the_replacement_of_every_replica() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let first_config = cluster.get_config();
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    for index in 0..10 {
        cluster.replace_replica(index).await;
        cluster.execute_requests(5);
        archiver.archive_records().await.unwrap();
    }
    let archive = Archive::open(directory.path(), Some(&first_config)).unwrap();
    let summary = archive.audit_files(|_, _| ()).unwrap();
    assert_eq!((summary.last_sequence, summary.last_epoch), (Sequence(100), 10));
    let mut sequences = Vec::new();
    let result = archive.read_records(Sequence(93), Sequence(97), |_, record| {
        sequences.push(record.sequence.0);
        Ok::<_, OperationError>(())
    });
    assert_eq!((result.unwrap(), sequences), ((), vec![94, 95, 96, 97]));
}

#[tokio::test]
async fn archiver_enters_an_epoch_at_its_earliest_offered_checkpoint() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    // The archiver then has exactly seven offers, of which one is earlier than the median.
    cluster.lock_state().behaviors[7..].fill(Behavior::Silent);
    cluster.lock_state().earlier_offer_count = 1;
    cluster.replace_replica(6).await;
    for expected_sequence in [55, 70] {
        cluster.execute_requests(5);
        cluster.execute_requests(5);
        archiver.archive_records().await.unwrap();
        assert_eq!(archiver.sequence(), Sequence(expected_sequence));
    }
}

#[tokio::test]
async fn archiver_writes_no_file_that_its_last_file_does_not_verify() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    archive_requests(&cluster, directory.path(), 10).await;
    for index in 0..4 {
        cluster.replace_replica(index).await;
    }
    cluster.execute_requests(5);
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    let result = archiver.archive_records().await;
    assert_eq!(get_audited_range(&directory).unwrap(), (50, 60));
    let message = result.unwrap_err().to_string();
    assert!(message.contains("after request 60 that the members of epoch 0"), "{message}");
}

#[tokio::test]
async fn archive_continues_from_a_replacement_that_its_last_file_has_ordered() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    let (first_membership, first_keys) =
        (cluster.get_config().membership, cluster.lock_state().ledger.keys.clone());
    cluster.replace_replica(0).await;
    let next_keys = {
        let ledger = &mut cluster.lock_state().ledger;
        let next_membership = std::mem::replace(&mut ledger.control.membership, first_membership);
        ledger.control.next_membership = Some(next_membership);
        std::mem::replace(&mut ledger.keys, first_keys)
    };
    cluster.execute_requests(1);
    assert!(archiver.archive_records().await.unwrap());
    drop(archiver);

    {
        let ledger = &mut cluster.lock_state().ledger;
        ledger.control.membership = ledger.control.next_membership.take().unwrap();
        ledger.keys = next_keys;
    }
    for index in 1..4 {
        cluster.replace_replica(index).await;
    }
    archive_requests(&cluster, directory.path(), 3).await;
    assert_eq!(get_audited_range(&directory).unwrap(), (50, 54));
}

#[tokio::test]
async fn archiver_does_not_resume_after_a_damaged_file() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    archive_requests(&cluster, directory.path(), 10).await;
    flip_bit(&get_file_path(&directory, 60), 20);
    let result = Archiver::open(&cluster.connect(), directory.path()).await;
    assert!(matches!(result, Err(OperationError::InvalidFile { .. })));
}

#[tokio::test]
async fn archiver_reports_a_gap_a_second_archiver_and_another_cluster() {
    let (cluster, directory) = (MockCluster::start(Behavior::Corrupting).await, tempdir().unwrap());
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    cluster.execute_requests(10);
    cluster.lock_state().oldest_retained = Sequence(52);
    let result = archiver.archive_records().await;
    assert!(matches!(
        result,
        Err(OperationError::HistoryDiscarded { first_missing: Sequence(51) })
    ));

    let result = Archiver::open(&cluster.connect(), directory.path()).await;
    assert!(matches!(result, Err(OperationError::ArchiveLocked { .. })));
    drop(archiver);
    let other = MockCluster::start(Behavior::Correct).await;
    let result = Archiver::open(&other.connect(), directory.path()).await;
    assert!(matches!(result, Err(OperationError::ForeignArchive { .. })));
}

#[tokio::test]
async fn audit_detects_a_changed_truncated_extended_or_missing_file() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    for _ in 0..3 {
        archive_requests(&cluster, directory.path(), 10).await;
    }
    let path = get_file_path(&directory, 70);
    let original = fs::read(&path).unwrap();
    for offset in (0..original.len()).step_by(97) {
        flip_bit(&path, offset);
        assert!(get_audited_range(&directory).is_err(), "flipped a bit at -{offset}");
        fs::write(&path, &original[..offset]).unwrap();
        assert!(get_audited_range(&directory).is_err(), "truncated to {offset} bytes");
        fs::write(&path, &original).unwrap();
    }
    fs::write(&path, [&original[..], &[0]].concat()).unwrap();
    assert!(get_audited_range(&directory).is_err(), "appended a byte");
    fs::write(&path, &original).unwrap();
    fs::rename(&path, get_file_path(&directory, 71)).unwrap();
    assert!(get_audited_range(&directory).is_err(), "renamed the file");
    fs::remove_file(get_file_path(&directory, 71)).unwrap();
    let message = get_audited_range(&directory).unwrap_err().to_string();
    assert!(message.contains("requests 61 to 70 are missing"), "{message}");

    [50, 60].iter().for_each(|&old| fs::remove_file(get_file_path(&directory, old)).unwrap());
    assert_eq!(get_audited_range(&directory).unwrap(), (70, 80));
}

#[tokio::test]
async fn reexecution_from_a_backup_repeats_every_outcome_or_names_a_difference() {
    let cluster = MockCluster::start(Behavior::Correct).await;
    let [archive, early_backup, backup] = [(); 3].map(|()| tempdir().unwrap());
    run_backup(&cluster.connect(), early_backup.path()).await.unwrap();
    cluster.execute_requests(10);
    archive_requests(&cluster, archive.path(), 40).await;
    cluster.execute_requests(20);
    run_backup(&cluster.connect(), backup.path()).await.unwrap();
    archive_requests(&cluster, archive.path(), 1500).await;

    let (archive, scratch) = (&Archive::open(archive.path(), None).unwrap(), tempdir().unwrap());
    let reexecute = |backup: &TempDir, create_service: ServiceFactory, until_sequence| {
        let scratch_directory = scratch.path();
        let options = ReplayOptions { archive, until_sequence, create_service, scratch_directory };
        RecoveredState::replay_archive(Backup::open(backup.path(), None)?, &options, |_, _| ())
    };
    let same_service: ServiceFactory = |_| Ok(Arc::new(AppendService { divergence: u64::MAX }));
    let history = cluster.lock_state().ledger.history.split_off(120);
    let results = history.iter().map(|record| &record.outcome.result);
    let expected_count =
        results.filter(|result| !matches!(result, Err(Failure::UnknownObject(_)))).count();
    assert!(expected_count < 1500);
    assert_eq!(
        reexecute(&backup, same_service, None).unwrap().get_executed_count(),
        expected_count as u64
    );

    let state = reexecute(&backup, same_service, Some(Sequence(1000))).unwrap();
    let genesis = restore_genesis(&state, &scratch.path().join("new"), LostObjectPolicy::Refuse);
    let versions = cluster.lock_state().ledger.versions.clone().into_iter();
    let expected: BTreeMap<_, _> = (versions.filter(|(key, _)| key.version <= Sequence(1000)))
        .map(|(key, object)| (key.object, (key.version, object.digest())))
        .collect();
    let actual = genesis.iter_objects().map(|entry| (entry.object, (entry.version, entry.digest)));
    assert_eq!((genesis.position().sequence, actual.collect()), (Sequence(1000), expected));
    for until in [119, 1621].map(Sequence) {
        let error = reexecute(&backup, same_service, Some(until)).err();
        assert!(matches!(error, Some(OperationError::UnreachableSequence { .. })), "{error:?}");
    }

    let result = reexecute(&early_backup, same_service, None).map(drop);
    assert!(matches!(result, Err(OperationError::BackupOutsideArchive { .. })), "{result:?}");
    let result = reexecute(&backup, |_| Ok(Arc::new(AppendService { divergence: 1300 })), None);
    assert!(
        matches!(result, Err(OperationError::OutcomeMismatch { sequence, .. }) if sequence.0 >= 1300)
    );
}

#[tokio::test]
async fn reexecution_refuses_a_request_whose_key_its_client_lacked() {
    let cluster = MockCluster::start(Behavior::Correct).await;
    let [archive, backup, scratch] = [(); 3].map(|()| tempdir().unwrap());
    let mut archiver = Archiver::open(&cluster.connect(), archive.path()).await.unwrap();
    run_backup(&cluster.connect(), backup.path()).await.unwrap();
    {
        let ledger = &mut cluster.lock_state().ledger;
        ledger.execute_request();
        let (key, record) = (SecretKey::generate(), ledger.history.last_mut().unwrap());
        let body = RequestBody { key: key.public_key(), ..record.request.body.clone() };
        record.request = key.sign(ledger.cluster, body);
    }
    cluster.execute_requests(10);
    archiver.archive_records().await.unwrap();
    let options = ReplayOptions {
        archive: &Archive::open(archive.path(), None).unwrap(),
        until_sequence: None,
        create_service: |_| Ok(Arc::new(AppendService { divergence: u64::MAX })),
        scratch_directory: scratch.path(),
    };
    let backup = Backup::open(backup.path(), None).unwrap();
    let error = RecoveredState::replay_archive(backup, &options, |_, _| ()).err().unwrap();
    assert!(error.to_string().contains("is not valid for client 1"), "{error}");
}

#[tokio::test]
async fn lost_outcome_is_listed_by_an_audit_and_rebuilt_by_a_restore() {
    check_restore_of_lost_outcome(None, None).await;
}

#[tokio::test]
async fn restore_lists_the_key_of_a_lost_outcome_as_the_cluster_did() {
    check_restore_of_lost_outcome(Some(IdempotencyKey::from_text("key")), None).await;
}

#[tokio::test]
async fn restore_executes_no_skipped_request_and_marks_its_key_as_the_cluster_did() {
    for change in [IndexChange::Keep, IndexChange::MarkKey, IndexChange::Lose] {
        check_restore_of_lost_outcome(Some(IdempotencyKey::from_text("key")), Some(change)).await;
    }
}

/// Returns the write digests of `record`, which has lost its outcome and has the first `key`.
fn compute_lost_write_digests(
    record: &HistoryRecord,
    key: IdempotencyKey,
    skip: Option<IndexChange>,
) -> Vec<Digest> {
    let Command::Service(payload) = &record.request.body.command else { panic!("{record:?}") };
    let service = AppendService { divergence: u64::MAX };
    let mut plan = plan_request(&service, payload).unwrap();
    add_key_tables(&mut plan, record.caller.client, key, Revision::CURRENT).unwrap();
    resolve_tables(&mut plan, |_| false, |_| false);
    let context = Context::new(record.sequence, record.running_time, record.caller);
    let context = Context { idempotency_key: Some(key.0), ..context };
    let inputs = vec![Object::default(); plan.accesses.len()];
    let (index, node) = insert_unresolved_key(&service, &context, payload, &plan, &inputs).unwrap();
    let (mut digests, empty) = (record.outcome.write_digests.clone(), Object::default().digest());
    digests.resize(plan.iter_writes().count(), if skip.is_some() { empty } else { Digest::LOST });
    digests[index] = match skip {
        Some(IndexChange::Keep) => empty,
        Some(IndexChange::Lose) => Digest::LOST,
        Some(IndexChange::MarkKey) | None => node.digest(),
    };
    digests
}

/// With a key, the request fails when it is executed again, so that its result would be the key's entry.
/// With `skip`, it has [`Failure::InputLost`] and unchanged objects.
async fn check_restore_of_lost_outcome(
    idempotency_key: Option<IdempotencyKey>,
    skip: Option<IndexChange>,
) {
    let failure = if skip.is_some() { Failure::InputLost } else { Failure::OutcomeLost };
    let cluster = MockCluster::start(Behavior::Correct).await;
    let [archive, backup, scratch] = [(); 3].map(|()| tempdir().unwrap());
    run_backup(&cluster.connect(), backup.path()).await.unwrap();
    let mut archiver = Archiver::open(&cluster.connect(), archive.path()).await.unwrap();
    let sequence = loop {
        let ledger = &mut cluster.lock_state().ledger;
        ledger.execute_request();
        let record = ledger.history.last_mut().unwrap();
        if match idempotency_key {
            Some(_) => matches!(record.outcome.result, Err(Failure::Service(_))),
            None => record.outcome.result.is_ok(),
        } {
            record.outcome.result = Err(failure.clone());
            if skip.is_none() {
                record.outcome.write_digests.fill(Digest::LOST);
            }
            if let Some(key) = idempotency_key {
                record.outcome.write_digests = compute_lost_write_digests(record, key, skip);
            }
            // Only records of the current revision store size classes, and a lost outcome has none.
            record.outcome.size_classes = Default::default();
            let options = RequestOptions { idempotency_key, ..RequestOptions::default() };
            let terms = Some(RequestTerms::new(record.time, options));
            let body = RequestBody { terms, ..record.request.body.clone() };
            record.request = ledger.administrator.sign(ledger.cluster, body);
            break record.sequence;
        }
    };
    cluster.execute_requests(0);
    archiver.archive_records().await.unwrap();

    let archive = &Archive::open(archive.path(), None).unwrap();
    let summary = archive.audit_files(|_, _| ()).unwrap();
    assert_eq!(summary.imposed_failures, [(sequence, failure)]);
    let options = ReplayOptions {
        archive,
        until_sequence: None,
        create_service: |_| Ok(Arc::new(AppendService { divergence: u64::MAX })),
        scratch_directory: scratch.path(),
    };
    let backup = Backup::open(backup.path(), None).unwrap();
    let state = RecoveredState::replay_archive(backup, &options, |_, _| ()).unwrap();
    let genesis = restore_genesis(&state, &scratch.path().join("new"), LostObjectPolicy::Refuse);
    let mut entries = genesis.iter_objects().filter(|entry| entry.object.is_ordinary());
    let entry = entries.find(|entry| entry.version == sequence).unwrap();
    assert_eq!(entry.digest, cluster.lock_state().ledger.versions[&entry.key()].digest());
}

#[tokio::test]
async fn archive_and_backup_verify_under_the_first_and_the_last_membership_and_after_pruning() {
    let cluster = MockCluster::start(Behavior::Correct).await;
    let [directory, backup] = [(); 2].map(|()| tempdir().unwrap());
    let first_config = cluster.get_config();
    for index in 0..10 {
        archive_requests(&cluster, directory.path(), 5).await;
        cluster.replace_replica(index).await;
    }
    archive_requests(&cluster, directory.path(), 5).await;
    run_backup(&cluster.connect(), backup.path()).await.unwrap();
    for config in [&first_config, &cluster.get_config()] {
        let archive = Archive::open(directory.path(), Some(config)).unwrap();
        assert_eq!(archive.audit_files(|_, _| ()).unwrap().last_sequence, Sequence(105));
        assert_eq!(read_sequences(&archive, 54, 56).unwrap(), [55, 56]);
        archive.open_backup(backup.path()).unwrap();
    }

    let mut other_config = MockCluster::start(Behavior::Correct).await.get_config();
    other_config.id = first_config.id;
    let archive = Archive::open(directory.path(), Some(&other_config)).unwrap();
    let errors = [
        archive.audit_files(|_, _| ()).err(),
        read_sequences(&archive, 54, 56).err(),
        archive.open_backup(backup.path()).err(),
    ];
    assert!(
        errors.iter().all(|error| matches!(error, Some(OperationError::UntrustedFile { .. }))),
        "{errors:?}"
    );

    (50..100).step_by(5).for_each(|last| fs::remove_file(get_file_path(&directory, last)).unwrap());
    assert_eq!(get_audited_range(&directory).unwrap(), (95, 105));
}

fn read_sequences(archive: &Archive, after: u64, through: u64) -> Result<Vec<u64>, OperationError> {
    let mut sequences = Vec::new();
    archive.read_records(Sequence(after), Sequence(through), |_, record| {
        sequences.push(record.sequence.0);
        Ok::<_, OperationError>(())
    })?;
    Ok(sequences)
}

#[tokio::test]
async fn archive_continues_if_no_replica_has_the_certificates_of_earlier_epochs() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    archive_requests(&cluster, directory.path(), 10).await;
    for index in 0..10 {
        cluster.replace_replica(index).await;
    }
    cluster.execute_requests(5);
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    for _ in 0..30 {
        drop(archiver.archive_records().await);
    }
    assert_eq!(get_audited_range(&directory).unwrap(), (50, 65));
    let archive = Archive::open(directory.path(), Some(&cluster.get_config())).unwrap();
    assert_eq!(read_sequences(&archive, 59, 61).unwrap(), [60, 61]);
}

#[tokio::test]
async fn detachment_reaches_the_members_that_the_cluster_file_lacks() {
    let cluster = MockCluster::start(Behavior::Correct).await;
    let remote = cluster.connect();
    for index in 6..10 {
        cluster.replace_replica(index).await;
    }
    cluster.execute_requests(1);
    assert!(remote.detach_archive().await.unwrap());
}

/// The object was found again after the backup, so the archive has requests that used its bytes.
#[tokio::test]
async fn restore_omits_what_was_computed_from_an_object_that_the_backup_lacks() {
    let cluster = MockCluster::start(Behavior::Correct).await;
    let [archive, backup, scratch] = [(); 3].map(|()| tempdir().unwrap());
    let (lost, versions) = (ObjectId(8), cluster.lock_state().ledger.versions.clone());
    cluster.lock_state().ledger.versions.retain(|key, _| key.object != lost);
    run_backup(&cluster.connect(), backup.path()).await.unwrap();
    cluster.lock_state().ledger.versions = versions;
    archive_requests(&cluster, archive.path(), 200).await;

    let options = ReplayOptions {
        archive: &Archive::open(archive.path(), None).unwrap(),
        until_sequence: None,
        create_service: |_| Ok(Arc::new(AppendService { divergence: u64::MAX })),
        scratch_directory: scratch.path(),
    };
    let (backup, path) = (Backup::open(backup.path(), None).unwrap(), scratch.path().join("new"));
    let state = RecoveredState::replay_archive(backup, &options, |_, _| ()).unwrap();
    assert!(state.iter_unchecked_sequences().count() > 0);
    let result = restore_state(&state, &path, None, LostObjectPolicy::Refuse);
    let Err(OperationError::IncompleteBackup { objects }) = result else { panic!("{result:?}") };
    assert!(objects.contains(&lost) && (2..50).contains(&objects.len()), "{objects:?}");
    let snapshot = cluster.lock_state().ledger.checkpoints.pop().unwrap().snapshot;
    let expected = snapshot.iter_objects().filter(|entry| !objects.contains(&entry.object));
    assert!(restore_genesis(&state, &path, LostObjectPolicy::Omit).iter_objects().eq(expected));
}

#[tokio::test]
async fn archive_that_was_listed_before_a_backup_adds_the_files_that_reach_it() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    archive_requests(&cluster, directory.path(), 10).await;
    let mut archive = Archive::open(directory.path(), None).unwrap();
    archive_requests(&cluster, directory.path(), 10).await;
    archive.wait_for_sequence(Sequence(65)).unwrap();
    assert_eq!(archive.audit_files(|_, _| ()).unwrap().last_sequence, Sequence(70));
}

#[tokio::test]
async fn new_archive_starts_at_a_checkpoint_with_the_revision_in_force() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    let (remote, revision) = (cluster.connect(), Revision::NEWEST as u8);
    let with_short_timeout = remote.clone().with_timeout(std::time::Duration::from_millis(500));
    let result = Archiver::open_in_revision(&with_short_timeout, directory.path(), revision).await;
    assert!(matches!(result, Err(OperationError::CheckpointUnavailable { .. })));
    cluster.lock_state().ledger.control.rules.revision = Revision::NEWEST;
    cluster.execute_requests(1);
    let archiver = Archiver::open_in_revision(&remote, directory.path(), revision).await.unwrap();
    assert_eq!(archiver.sequence(), Sequence(51));
}

#[tokio::test]
async fn resumed_archive_is_attached_only_after_it_has_caught_up() {
    let (cluster, directory) = (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
    cluster.lock_state().ledger.control.rules.revision = Revision::NEWEST;
    cluster.execute_requests(1);
    drop(Archiver::open(&cluster.connect(), directory.path()).await.unwrap());
    let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
    let applied_sequence = Sequence(archiver.sequence().0 + 2);
    let registration =
        Registration::open(&archiver, AttachMode::Follow, Some(applied_sequence)).unwrap();
    for is_attached in [false, true] {
        cluster.execute_requests(1);
        assert!(archiver.archive_records().await.unwrap());
        let acknowledgement = registration.prepare_acknowledgement(&archiver);
        assert_eq!(acknowledgement.is_some_and(|it| it.may_attach), is_attached);
    }
}

#[tokio::test]
async fn archive_that_is_resumed_while_the_cluster_is_down_is_attached_only_after_it_has_caught_up()
{
    for applied_sequence in [Some(Sequence(u64::MAX)), None] {
        let (cluster, directory) =
            (MockCluster::start(Behavior::Correct).await, tempdir().unwrap());
        cluster.lock_state().ledger.control.rules.revision = Revision::NEWEST;
        cluster.execute_requests(1);
        drop(Archiver::open(&cluster.connect(), directory.path()).await.unwrap());
        let mut archiver = Archiver::open(&cluster.connect(), directory.path()).await.unwrap();
        let mut registration =
            Registration::open(&archiver, AttachMode::Follow, applied_sequence).unwrap();
        cluster.execute_requests(1);
        assert!(archiver.archive_records().await.unwrap());
        cluster.execute_requests(1);
        let is_attached =
            registration.prepare_acknowledgement(&archiver).is_some_and(|it| it.may_attach);
        assert!(
            !is_attached,
            "the archive is attached before it has caught up, with {applied_sequence:?}"
        );
        registration.delay_attachment(archiver.sequence());
        let is_attached = registration.prepare_acknowledgement(&archiver).is_some();
        assert_eq!(is_attached, applied_sequence.is_none());
    }
}
