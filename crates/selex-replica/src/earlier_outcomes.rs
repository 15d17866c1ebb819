//! Refuses data in which an earlier release has ended a request by rules that this one lacks, and no
//! stable checkpoint covers it. A start would execute that request again, and change its outcome.
//!
//! Releases 0.2 and 0.3 aborted requests outside the order, so only their crash logs show an abort.
//! Release 0.3 rejected a request with a lost input without votes, so only its fingerprint shows that.
//! Release 0.4 had other rules for the votes on a lost input.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use selex_agreement::read_longest_chains;
use selex_config::{ClusterDirectory, ProcessId};
use selex_protocol::coordinator::list_block_tasks;
use selex_service::ServiceFactory;
use selex_store::{CheckpointStore, HistoryStore, StoreError};
use selex_types::{Block, BlockPayload, NoResultCause, Quorums, ReplicaSet, Sequence};

use crate::coordinator::has_votes_of_release_0_4;
use crate::creation::find_data_directories;
use crate::layout::{
    ABORT_VOTES_FILE, AGREEMENT_DIRECTORY, CHECKPOINT_DIRECTORY, CRASH_LOG_FILE, HISTORY_DIRECTORY,
    RUNNING_TASKS_FILE,
};
use crate::worker::{is_aborted_by_earlier_release, read_crash_entries};

/// Release 0.3 gave it to the fingerprint of every rejection for a lost object.
const OBJECT_LOST_CHECKSUM: u32 = u32::from_le_bytes(*b"lost");
const DRAIN_ADVICE: &str = "start all replicas with the earlier release and without clients, wait until \
    `selex status` shows that a stable checkpoint covers every request, and stop them";

/// Checks the data of the stopped `processes`, and changes nothing unless all pass. It then removes the
/// crash logs that the start of a separate worker would refuse. `data_directory` overrides a setting.
pub fn check_stopped_processes(
    directory: &ClusterDirectory,
    processes: &[ProcessId],
    data_directory: Option<&Path>,
    factory: ServiceFactory,
) -> anyhow::Result<()> {
    let mut checked_logs = Vec::new();
    for &process in processes {
        let coordinator = ProcessId::coordinator(process.replica);
        let [mut coordinator_path, worker_path] =
            find_data_directories(directory, process, data_directory)?;
        if process != coordinator {
            if !worker_path.as_deref().is_some_and(has_earlier_crash_log) {
                continue;
            }
            checked_logs.extend(worker_path.iter().map(|path| path.join(CRASH_LOG_FILE)));
            if directory.get_settings_path(coordinator).exists() {
                [coordinator_path, _] = find_data_directories(directory, coordinator, None)?;
            }
        }
        check_data(directory, coordinator, coordinator_path.as_deref(), worker_path, factory)
            .with_context(|| format!("cannot upgrade {process}"))?;
    }
    for path in checked_logs {
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

/// Checks the data of a `coordinator` in `path`, of its worker in `worker_path`, and of its other workers
/// on this machine. It changes nothing.
pub(crate) fn check_data(
    directory: &ClusterDirectory,
    coordinator: ProcessId,
    path: Option<&Path>,
    worker_path: Option<PathBuf>,
    factory: ServiceFactory,
) -> anyhow::Result<()> {
    let mut entries = HashSet::new();
    if let Some(path) = worker_path.as_ref().map(|path| path.join(CRASH_LOG_FILE)) {
        let read = read_crash_entries(&path);
        entries.extend(read.with_context(|| format!("cannot read {}", path.display()))?);
    }
    // The files of another process may be absent or unreadable. Its own start then checks them.
    let processes = directory.list_processes(coordinator.replica).unwrap_or_default();
    let workers = processes.into_iter().filter(|&process| process != coordinator);
    let other_paths = workers.flat_map(|worker| directory.list_data_directories(worker)).flatten();
    entries.extend(
        other_paths.flat_map(|path| read_crash_entries(&path.join(CRASH_LOG_FILE))).flatten(),
    );
    let has_votes = path.map(has_votes_of_release_0_4).transpose()? == Some(true);
    // Each start of release 0.4 or later writes the vote file.
    let earlier_path = path.filter(|path| has_votes || !path.join(ABORT_VOTES_FILE).exists());
    let last_rejection = earlier_path.map_or(Ok(None), find_last_rejection)?;
    if entries.is_empty() && !has_votes && last_rejection.is_none() {
        return Ok(());
    }
    let store_path = path.map(|path| path.join(CHECKPOINT_DIRECTORY)).filter(|path| path.exists());
    let checkpoint = match store_path.map(|path| CheckpointStore::open(&path)?.load()) {
        None | Some(Err(StoreError::DamagedCheckpoint { .. })) => None,
        Some(result) => result?,
    };
    let Some((path, snapshot)) = path.zip(checkpoint.map(|checkpoint| checkpoint.snapshot)) else {
        return worker_path.map_or(Ok(()), |path| check_separate_worker(&path));
    };
    let position = snapshot.position();
    if let Some(sequence) = last_rejection.filter(|&sequence| sequence > position.sequence) {
        bail!(
            "release 0.3 has rejected request {sequence} for a lost object, and the stable checkpoint \
             ends at request {}; {DRAIN_ADVICE}",
            position.sequence
        );
    }
    let may_have_aborts =
        !entries.is_empty() && !snapshot.control().rules.revision.has_ordered_failures();
    let log_path = path.join(AGREEMENT_DIRECTORY);
    if !(may_have_aborts || has_votes) || !log_path.exists() {
        return Ok(());
    }
    let cluster = directory.load_cluster()?;
    let key = directory.load_process_key(coordinator)?.public_key();
    let service = factory(&cluster.parameters.service).map_err(anyhow::Error::msg)?;
    for blocks in read_longest_chains(&log_path, cluster.id, coordinator.replica, key, position)? {
        let quorums = cluster.membership.quorums();
        if has_votes && let Some(sequence) = find_lost_input(quorums, position.sequence, &blocks) {
            bail!(
                "release 0.4 has voted that request {sequence} lacks a lost object, and the stable \
                 checkpoint ends at request {}; {DRAIN_ADVICE}",
                position.sequence
            );
        }
        if !may_have_aborts {
            continue;
        }
        let tasks = list_block_tasks(&*service, snapshot.clone(), &blocks);
        let tasks = tasks.map_err(anyhow::Error::msg).context("cannot read the stored blocks")?;
        if let Some(task) = tasks.iter().find(|task| is_aborted_by_earlier_release(&entries, task))
        {
            bail!(
                "an earlier release may have aborted request {}, and the stable checkpoint ends at \
                 request {}; {DRAIN_ADVICE}",
                task.sequence,
                position.sequence
            );
        }
    }
    Ok(())
}

/// Refuses a crash log of release 0.2 or 0.3 in the worker's data directory `path`. Only a coordinator's
/// data shows which requests its entries name.
pub(crate) fn check_separate_worker(path: &Path) -> anyhow::Result<()> {
    if has_earlier_crash_log(path) {
        bail!(
            "an earlier release may have aborted a request in {}. If this machine has the data of the \
             replica's coordinator, run `selex migrate`. Otherwise {DRAIN_ADVICE}; then remove that file",
            path.join(CRASH_LOG_FILE).display()
        );
    }
    Ok(())
}

/// Later releases create [`RUNNING_TASKS_FILE`] when they open the crash log.
fn has_earlier_crash_log(path: &Path) -> bool {
    path.join(CRASH_LOG_FILE).metadata().is_ok_and(|metadata| metadata.len() > 0)
        && !path.join(RUNNING_TASKS_FILE).exists()
}

/// Returns the last request that release 0.3 has rejected for a lost object in the data directory `path`.
fn find_last_rejection(path: &Path) -> Result<Option<Sequence>, StoreError> {
    let path = path.join(HISTORY_DIRECTORY);
    if !path.exists() {
        return Ok(None);
    }
    let rejections = (HistoryStore::read_fingerprints(&path)?.into_iter())
        .filter(|entry| entry.checksum == OBJECT_LOST_CHECKSUM && entry.is_success.is_none());
    Ok(rejections.map(|entry| entry.sequence).max())
}

/// Returns a request after `stable_sequence` for which `blocks` have f + 1 votes on a lost input.
fn find_lost_input(
    quorums: Quorums,
    stable_sequence: Sequence,
    blocks: &[Block],
) -> Option<Sequence> {
    let mut voters = BTreeMap::<_, ReplicaSet>::new();
    let payloads = blocks.iter().flat_map(|block| BlockPayload::decode(&block.payload));
    for vote in payloads.flat_map(|payload| payload.abort_votes) {
        for &(sequence, cause) in &vote.body.statements {
            if sequence > stable_sequence
                && matches!(cause, NoResultCause::InputLost(..))
                && vote.body.voter.index() < quorums.replica_count
            {
                voters.entry(sequence).or_default().insert(vote.body.voter);
            }
        }
    }
    voters.into_iter().find(|(_, voters)| voters.len() >= quorums.weak()).map(|entry| entry.0)
}

#[cfg(test)]
mod tests {
    use selex_types::{
        AbortVote, ClusterId, Digest, Height, LossEvidence, ObjectId, ReplicaId, SecretKey,
        Timestamp,
    };

    use super::*;

    #[test]
    fn lost_input_needs_f_plus_1_voters_and_a_request_after_the_checkpoint() {
        let create_vote = |&voter: &u8| {
            let cause = NoResultCause::InputLost(ObjectId(1), LossEvidence::Unanswered);
            let vote = AbortVote::new(ReplicaId(voter), vec![(Sequence(5), cause)], Timestamp(0));
            SecretKey::generate().sign(ClusterId([0; _]), vote)
        };
        for (voters, stable_sequence, expected) in [
            ([0, 1], 4, Some(Sequence(5))),
            ([0, 1], 5, None),
            ([0, 0], 4, None),
            ([0, 200], 4, None),
        ] {
            let abort_votes = voters.iter().map(create_vote).collect();
            let payload: BlockPayload = BlockPayload { abort_votes, ..BlockPayload::default() };
            let block = Block {
                height: Height(1),
                time: Timestamp(0),
                digest: Digest::ZERO,
                payload: payload.encode(),
            };
            let quorums = Quorums { replica_count: 4 };
            assert_eq!(find_lost_input(quorums, Sequence(stable_sequence), &[block]), expected);
        }
    }
}
