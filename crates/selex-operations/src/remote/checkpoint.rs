//! Selects a recent stable checkpoint and downloads its tables.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use selex_types::{
    CheckpointHeader, ChunkId, Height, PartitionInfo, Query, QueryResponse, ReplicaId, Sequence,
    StableCheckpoint, SyncRequest, SyncResponse,
};
use tokio::time::{sleep, timeout};

use super::cluster::Offers;
use super::hedging::Hedger;
use super::{HEDGE_DELAY, RETRY_DELAY, RemoteCluster};
use crate::error::{OperationError, Result};

const CONCURRENT_PARTITION_COUNT: usize = 32;

impl RemoteCluster {
    /// Returns the verified tables of a recent stable checkpoint that covers `min_sequence`,
    /// waiting for one if need be.
    pub async fn fetch_checkpoint(&self, min_sequence: Sequence) -> Result<StableCheckpoint> {
        self.use_checkpoint(min_sequence, |header, _| self.fetch_tables(header)).await
    }

    /// Calls `attempt` with the latest checkpoint and the number of replicas that responded, until
    /// it succeeds or the timeout expires. Replicas move on, so each attempt selects anew.
    pub(crate) async fn use_checkpoint<T, Attempt: Future<Output = Result<T, String>>>(
        &self,
        min_sequence: Sequence,
        attempt: impl Fn(CheckpointHeader, usize) -> Attempt,
    ) -> Result<T> {
        let mut cause = String::from("too few replicas responded");
        let retry = async {
            loop {
                let Offers { latest, response_count } = self.collect_offers().await?;
                cause = match latest {
                    Some(header) if header.sequence() >= min_sequence => {
                        match attempt(header, response_count).await {
                            Ok(value) => return Ok(value),
                            Err(cause) => cause,
                        }
                    }
                    Some(header) => format!("the latest ends at request {}", header.sequence()),
                    None => {
                        format!("{response_count} replicas responded, without a trusted result")
                    }
                };
                sleep(RETRY_DELAY).await;
            }
        };
        let result = timeout(self.timeout, retry).await;
        let timeout = self.timeout;
        result.unwrap_or(Err(OperationError::CheckpointUnavailable {
            min_sequence,
            timeout,
            cause,
        }))
    }

    pub(super) async fn fetch_tables(
        &self,
        header: CheckpointHeader,
    ) -> Result<StableCheckpoint, String> {
        let (hedger, height) = (&Hedger::new(HEDGE_DELAY), header.manifest.position.height);
        let fetch = |(index, info)| async move {
            let replicas = hedger.rank_replicas(self.get_quorums().all().iter());
            let attempt = |replica| self.fetch_partition(replica, height, index, info);
            let result = hedger.run_attempts(replicas, attempt).await;
            result.map_err(|_| format!("no replica delivered partition {index} at height {height}"))
        };
        let fetches = stream::iter((0..).zip(header.manifest.partitions.clone())).map(fetch);
        let partitions = fetches.buffered(CONCURRENT_PARTITION_COUNT).try_collect().await?;
        header.into_checkpoint(partitions).map_err(|error| error.to_string())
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
            match self.send_query(replica, Query::Sync(SyncRequest::Chunk(id))).await {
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
