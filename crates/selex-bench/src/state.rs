//! Records a cluster's state in the history, before and after the traffic.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use selex_checker::{FinalState, HistoryWriter, Record, RequestRecord};
use selex_config::ADMINISTRATOR_NAME;
use selex_margin::limits::MAX_LISTED_LOT_COUNT;
use selex_margin::{Operation, Reply, ReplyBody, get_clearing_house_client};
use selex_operations::{CheckpointReader, RemoteCluster};
use selex_types::{ObjectEntry, Sequence};

use crate::cluster::Cluster;
use crate::sender::RequestSender;

/// The most changed objects that are copied into a history, by their mean size.
const MAX_INITIAL_BYTES: u64 = 8 << 30;
/// How many of the last written portfolios are read back, and how many random ones.
const READ_BACK_COUNT: usize = 16;
const READ_BACK_TIMEOUT: Duration = Duration::from_secs(30);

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
    let is_changed = |entry: &ObjectEntry| {
        entry.version != Sequence(0) || !cluster.state.contains_object(entry.object)
    };
    let changed = Vec::from_iter(snapshot.iter_objects().filter(is_changed));
    ensure!(
        changed.len() as u64 * cluster.state.description().portfolio_bytes_mean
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
/// a sample of portfolios in full. Returns the number of requests that this took.
pub async fn record_final_state(
    cluster: &Cluster,
    min_sequence: Sequence,
    sender: &RequestSender,
    history: &mut HistoryWriter,
) -> anyhow::Result<u64> {
    let snapshot = connect_administrator(cluster)?.fetch_checkpoint(min_sequence).await?.snapshot;
    let digests = snapshot.iter_objects().map(|entry| (entry.object, entry.digest)).collect();
    let sequence = snapshot.position().sequence;
    history.write_record(&Record::FinalState(FinalState { sequence, digests }))?;

    let mut portfolios = Vec::from_iter(snapshot.iter_objects().filter(|e| !e.object.is_shared()));
    portfolios.sort_unstable_by_key(|entry| Reverse(entry.version));
    let (last_written, others) = portfolios.split_at(READ_BACK_COUNT.min(portfolios.len()));
    let sample =
        last_written.iter().chain(others.choose_multiple(&mut rand::rng(), READ_BACK_COUNT));
    let reads = sample.map(|entry| read_portfolio(sender, entry.object.0));
    let mut request_count = 0;
    for record in try_join_all(reads).await?.into_iter().flatten() {
        history.write_record(&Record::Request(record))?;
        request_count += 1;
    }
    Ok(request_count)
}

/// Lists all lots of `portfolio`. The checker verifies the replies.
async fn read_portfolio(
    sender: &RequestSender,
    portfolio: u64,
) -> anyhow::Result<Vec<RequestRecord>> {
    let mut records = Vec::new();
    loop {
        let (limit, client) = (MAX_LISTED_LOT_COUNT, get_clearing_house_client(portfolio as u32));
        let offset = records.len() as u32 * limit;
        let call = sender
            .prepare_call(client, Operation::GetPositions { portfolio, offset, limit }.encode());
        let completion = sender.send_call(&call, READ_BACK_TIMEOUT).await;
        completion.error.map_or(Ok(()), Err).context("cannot read a portfolio back")?;
        let result = completion.record.acceptance.as_ref().map(|acceptance| &acceptance.result);
        let reply = result.and_then(|result| Reply::decode(result.as_ref().ok()?).ok());
        records.push(completion.record);
        match reply.map(|reply| reply.body) {
            Some(ReplyBody::GetPositions { lot_count, .. }) if offset + limit < lot_count => {}
            _ => return Ok(records),
        }
    }
}
