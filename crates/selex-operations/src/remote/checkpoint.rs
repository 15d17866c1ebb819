//! Selects a recent stable checkpoint and downloads its tables.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use selex_types::timing::{POLL_INTERVAL, REFRESH_INTERVAL};
use selex_types::{
    CheckpointHeader, ChunkId, Height, PartitionInfo, Query, QueryResponse, ReplicaId, ReplicaSet,
    Sequence, Snapshot, StableCheckpoint, SyncRequest, SyncResponse,
};
use tokio::time::{Instant, sleep, timeout};

use super::cluster::Offers;
use super::hedging::Hedger;
use super::window::Window;
use super::{HEDGE_DELAY, RemoteCluster};
use crate::error::{OperationError, Result};

const CONCURRENT_PARTITION_COUNT: usize = 256;

impl RemoteCluster {
    /// Returns the verified tables of a recent stable checkpoint that covers `min_sequence`,
    /// waiting for one if need be.
    pub async fn fetch_checkpoint(&self, min_sequence: Sequence) -> Result<StableCheckpoint> {
        self.use_checkpoint(min_sequence, |header, _| self.fetch_tables(header, None)).await
    }

    /// Calls `attempt` with the offered checkpoints, latest first, and the number of replicas that
    /// responded, until it succeeds or the timeout expires. That does not interrupt an attempt.
    pub(crate) async fn use_checkpoint<T, Attempt: Future<Output = Result<T, String>>>(
        &self,
        min_sequence: Sequence,
        attempt: impl Fn(CheckpointHeader, usize) -> Attempt,
    ) -> Result<T> {
        let (mut cause, started_at) = (String::from("too few replicas responded"), Instant::now());
        while let Some(remaining) = self.timeout.checked_sub(started_at.elapsed())
            && let Ok(offers) = timeout(remaining, self.collect_offers()).await
        {
            let Offers { headers, response_count } = offers?;
            cause = match headers.first() {
                Some(header) => format!("the latest ends at request {}", header.sequence()),
                None => format!("{response_count} replicas responded, without a trusted result"),
            };
            for header in headers.into_iter().filter(|header| header.sequence() >= min_sequence) {
                match attempt(header, response_count).await {
                    Ok(value) => return Ok(value),
                    Err(error) => cause = error,
                }
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(OperationError::CheckpointUnavailable { min_sequence, timeout: self.timeout, cause })
    }

    /// Takes the unchanged partitions from `base`.
    pub(super) async fn fetch_tables(
        &self,
        header: CheckpointHeader,
        base: Option<&Snapshot>,
    ) -> Result<StableCheckpoint, String> {
        let (hedger, window) = (&Hedger::new(HEDGE_DELAY), &Window::default());
        let height = header.manifest.position.height;
        let fetch = |(index, info)| async move {
            let replicas = hedger.rank_replicas(self.get_quorums().all().iter());
            let get_received_bytes = |replica| self.get_received_bytes(replica);
            let attempt = |replica| self.fetch_partition(replica, height, index, info);
            let result = hedger.run_attempts(replicas, get_received_bytes, attempt).await;
            result.map_err(|_| format!("no replica delivered partition {index} at height {height}"))
        };
        let fetch_unless_known = |(index, info): (u32, PartitionInfo)| async move {
            match base.filter(|it| it.manifest().partitions.get(index as usize) == Some(&info)) {
                Some(base) => Ok(base.partitions()[index as usize].clone()),
                None if info.byte_count == 0 => Ok(Bytes::new()),
                None => window.run_download(fetch((index, info))).await,
            }
        };
        let infos = header.manifest.partitions.clone();
        let offset = infos.first().map_or(0, |info| info.byte_count);
        let fetches = stream::iter((0..).zip(infos)).map(fetch_unless_known);
        let partitions = tokio::select! {
            partitions = fetches.buffered(CONCURRENT_PARTITION_COUNT).try_collect() => partitions?,
            () = self.renew_table_leases(ChunkId { height, partition: 0, offset }) => {
                return Err(format!("most replicas do not have the checkpoint at height {height}"));
            }
        };
        header.into_checkpoint(partitions).map_err(|error| error.to_string())
    }

    /// Requests `empty_chunk` from every replica periodically, which keeps its checkpoint's tables
    /// there. Returns once 2f + 1 replicas lack them, since all the others may be faulty.
    async fn renew_table_leases(&self, empty_chunk: ChunkId) {
        let renew_lease = |replica, delay| async move {
            sleep(delay).await;
            (replica, self.send_query(replica, Query::Sync(SyncRequest::Chunk(empty_chunk))).await)
        };
        let (quorums, mut lacking) = (self.get_quorums(), ReplicaSet::EMPTY);
        let mut renewals: FuturesUnordered<_> =
            quorums.all().iter().map(|replica| renew_lease(replica, Duration::ZERO)).collect();
        while lacking.len() < quorums.strong()
            && let Some((replica, response)) = renewals.next().await
        {
            match response {
                Some(QueryResponse::Sync(SyncResponse::Chunk { bytes: Some(_), .. })) => {
                    lacking.remove(replica)
                }
                _ => _ = lacking.insert(replica),
            }
            renewals.push(renew_lease(replica, REFRESH_INTERVAL));
        }
    }

    async fn fetch_partition(
        &self,
        replica: ReplicaId,
        height: Height,
        partition: u32,
        expected: PartitionInfo,
    ) -> Result<Bytes, ()> {
        let mut bytes = Vec::with_capacity(expected.byte_count as usize);
        while (bytes.len() as u64) < expected.byte_count {
            let id = ChunkId { height, partition, offset: bytes.len() as u64 };
            match self.send_transfer_query(replica, Query::Sync(SyncRequest::Chunk(id))).await {
                Some(QueryResponse::Sync(SyncResponse::Chunk { bytes: Some(chunk), .. }))
                    if !chunk.is_empty() =>
                {
                    bytes.extend_from_slice(&chunk);
                }
                _ => return Err(()),
            }
        }
        if PartitionInfo::compute(&bytes) == expected { Ok(bytes.into()) } else { Err(()) }
    }
}
