//! Records a cluster's state in the history, before and after the traffic.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use selex_checker::{
    Action, FinalState, HistoryWriter, LateRequest, Record, RequestRecord, RequestTimes, TimeSource,
};
use selex_config::ADMINISTRATOR_NAME;
use selex_operations::{CheckpointReader, RemoteCluster};
use selex_types::timing::OPERATION_TIMEOUT;
use selex_types::{Command, Failure, HistoryRecord, ObjectEntry, ObjectId, RequestId, Sequence};

use crate::Generator;
use crate::cluster::Cluster;
use crate::recording::Recording;
use crate::sender::RequestSender;

/// The most changed objects that are copied into a history, by their estimated size.
const MAX_INITIAL_BYTES: u64 = 8 << 30;
/// How many of the last written objects are read back, and how many random ones.
const READ_BACK_COUNT: usize = 16;

/// The reads that [`record_final_state`] has made.
#[derive(Default)]
pub struct ReadBacks {
    count: u64,
    /// Those with a large reply. No session retains it, so a late repeat is ordered again.
    repeatable_ids: HashSet<RequestId>,
}

impl ReadBacks {
    /// Returns whether `record` may have a sequence number that no caller has accepted.
    fn may_be_repeat(&self, record: &HistoryRecord) -> bool {
        record.outcome.write_digests.is_empty()
            && self.repeatable_ids.contains(&record.request.body.id)
    }
}

fn connect_administrator(cluster: &Cluster) -> anyhow::Result<RemoteCluster> {
    let key = cluster.directory.load_client_key(ADMINISTRATOR_NAME)?.key;
    Ok(RemoteCluster::connect(&cluster.config, &key))
}

/// Records each object that has changed since the cluster was created, as of `sequence`.
pub async fn record_initial_state(
    cluster: &Cluster,
    sequence: Sequence,
    history: &mut HistoryWriter,
) -> anyhow::Result<()> {
    let reader = CheckpointReader::open(&connect_administrator(cluster)?, sequence).await?;
    let snapshot = &reader.checkpoint().snapshot;
    ensure!(
        snapshot.position().sequence == sequence,
        "the cluster has ordered requests after number {sequence}; stop its other clients"
    );
    let generated_ids = HashSet::<_>::from_iter(cluster.generator.list_object_ids());
    let is_changed = |entry: &ObjectEntry| {
        entry.version != Sequence(0) || !generated_ids.contains(&entry.object)
    };
    let changed = Vec::from_iter(snapshot.iter_objects().filter(is_changed));
    ensure!(
        changed
            .iter()
            .map(|entry| cluster.generator.estimate_object_bytes(entry.object))
            .sum::<u64>()
            <= MAX_INITIAL_BYTES,
        "{} objects have changed since the cluster was created, which is too many to record; \
         pass the histories of all earlier runs with --earlier-history",
        changed.len()
    );
    let mut objects = std::pin::pin!(reader.read_objects(changed.into_iter()));
    while let Some((entry, object)) = objects.try_next().await? {
        let bytes = object.to_vec().into();
        history.write_record(&Record::InitialObject { object: entry.object, bytes })?;
    }
    Ok(())
}

/// Records the digest of every object in a stable checkpoint that covers `min_sequence`, and reads
/// a sample of objects in full. Returns the last sequence number that the history now has, and
/// those reads.
pub async fn record_final_state(
    cluster: &Cluster,
    min_sequence: Sequence,
    sender: &RequestSender,
    history: &mut HistoryWriter,
) -> anyhow::Result<(Sequence, ReadBacks)> {
    let snapshot = connect_administrator(cluster)?.fetch_checkpoint(min_sequence).await?.snapshot;
    let digests = snapshot.iter_objects().map(|entry| (entry.object, entry.digest)).collect();
    let sequence = snapshot.position().sequence;
    history.write_record(&Record::FinalState(FinalState { sequence, digests }))?;
    history.write_record(&Record::RevisionUntil(sequence, snapshot.control().rules.revision))?;

    let mut objects = Vec::from_iter(
        snapshot.iter_objects().filter(|e| e.object.0 < cluster.generator.get_object_count()),
    );
    objects.sort_unstable_by_key(|entry| Reverse(entry.version));
    let (last_written, others) = objects.split_at(READ_BACK_COUNT.min(objects.len()));
    let sample =
        last_written.iter().chain(others.choose_multiple(&mut rand::rng(), READ_BACK_COUNT));
    let reads = sample.map(|entry| read_object(sender, &*cluster.generator, entry.object));
    let (mut last_sequence, mut read_backs) = (sequence, ReadBacks::default());
    for (record, repeatable_id) in try_join_all(reads).await?.into_iter().flatten() {
        last_sequence = record.acceptance.iter().map(|a| a.sequence).fold(last_sequence, Ord::max);
        read_backs.count += 1;
        read_backs.repeatable_ids.extend(repeatable_id);
        history.write_record(&Record::Request(record))?;
    }
    Ok((last_sequence, read_backs))
}

/// Records what only the cluster's history knows about the requests after `start` up to `end`:
/// which failed requests took effect, which requests were retried, the time of each block, and
/// activations of revisions. Reads nothing if none of that is needed.
pub async fn record_order(
    cluster: &Cluster,
    (start, end): (Sequence, Sequence),
    read_backs: &ReadBacks,
    recording: &Recording,
    history: &mut HistoryWriter,
) -> anyhow::Result<()> {
    let needs_times = matches!(cluster.generator.get_time_source(), TimeSource::ClusterHistory);
    let Recording { failed_ids, ordered_count, .. } = recording;
    // A repeat of a key reports its original's sequence number, so only `end` shows the last one used.
    let has_gaps = end.0 > start.0 + ordered_count + read_backs.count;
    if failed_ids.is_empty() && !needs_times && !has_gaps {
        return Ok(());
    }
    let failed_ids = HashSet::<_>::from_iter(failed_ids);
    let (mut late_requests, mut retried, mut block_times) = (Vec::new(), Vec::new(), Vec::new());
    let mut last_sequences = BTreeMap::new();
    let handle_record = |record: HistoryRecord| {
        last_sequences.extend(record.get_revision().map(|revision| (revision, record.sequence)));
        let may_be_repeat = read_backs.may_be_repeat(&record);
        let HistoryRecord { sequence, time, running_time, request, outcome, .. } = record;
        let times = RequestTimes { block: time, running: running_time };
        if block_times.last().is_none_or(|&(_, last_times)| last_times != times) {
            block_times.push((sequence, times));
        }
        let id = request.body.id;
        let is_administrative = matches!(request.body.command, Command::Admin(_));
        let is_node_full = matches!(outcome.result, Err(Failure::TableNodeFull(_)));
        if is_administrative || is_node_full || may_be_repeat {
            retried.push(sequence);
        } else if failed_ids.contains(&id) {
            late_requests.push(LateRequest { id, sequence, time, result: outcome.result });
        }
    };
    connect_administrator(cluster)?.read_history(start, end, handle_record).await?;
    for (revision, sequence) in last_sequences {
        history.write_record(&Record::RevisionUntil(sequence, revision))?;
    }
    history.write_record(&Record::LateRequests(late_requests))?;
    history.write_record(&Record::RetriedSequences(retried))?;
    Ok(history.write_record(&Record::BlockTimes(block_times))?)
}

/// Reads all of `object` through the service. The checker verifies the replies. Each record has the
/// request's identifier if it may be ordered again.
async fn read_object(
    sender: &RequestSender,
    generator: &dyn Generator,
    object: ObjectId,
) -> anyhow::Result<Vec<(RequestRecord, Option<RequestId>)>> {
    let (mut records, mut replies) = (Vec::new(), Vec::new());
    while let Some((client, payload)) = generator.generate_read(object, &replies) {
        let call = sender.prepare_call(client, Action::ReadBack(payload));
        let completion =
            sender.send_call(&call, Some(sender.get_time_after(OPERATION_TIMEOUT))).await;
        completion.error.map_or(Ok(()), Err).context("cannot read an object back")?;
        let acceptance = completion.record.acceptance.clone();
        let acceptance = acceptance.with_context(|| {
            format!("object {object} was not read back within {OPERATION_TIMEOUT:?}")
        })?;
        records.push((completion.record, sender.find_repeatable_id(&call)));
        let Ok(reply) = acceptance.result else { break };
        replies.push(reply);
    }
    Ok(records)
}
