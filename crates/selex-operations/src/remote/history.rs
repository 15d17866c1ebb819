//! Downloads the history, from one certified checkpoint to the next.

use std::time::Duration;

use selex_types::limits::{MAX_PAYLOAD_BYTES, MAX_REPLY_BYTES};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    CheckpointHeader, HistoryChunk, HistoryPosition, HistoryRecord, Query, QueryResponse,
    ReplicaId, Sequence, decode, split_records,
};
use tokio::time::{Instant, sleep};

use super::RemoteCluster;
use super::hedging::Hedger;
use crate::error::{OperationError, Result};

const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Bounds what a faulty replica makes the reader store before the running hash exposes it.
const MAX_RECORD_BYTES: usize = 2 * (MAX_PAYLOAD_BYTES + MAX_REPLY_BYTES);

/// Takes the links of one attempt, which are unverified until the attempt succeeds.
pub(crate) trait RecordSink {
    fn add_link(&mut self, link: &[u8]) -> Result<()>;
}

impl RecordSink for Vec<u8> {
    fn add_link(&mut self, link: &[u8]) -> Result<()> {
        self.extend_from_slice(link);
        Ok(())
    }
}

/// Why one replica's history was not downloaded.
enum DownloadError {
    /// The replica says that it does not have the next record anymore.
    Discarded,
    /// The replica is behind, is silent, or sent records that the checkpoint does not certify.
    Unavailable,
    Local(OperationError),
}

/// The checkpoints that the replicas offer after some record.
pub(crate) struct NextCheckpoints {
    /// Unverified, in the order of preference.
    pub headers: Vec<CheckpointHeader>,
    /// Of 2f + 1 replicas, at most f offer one.
    pub is_up_to_date: bool,
}

/// Remembers which replicas deliver.
pub(crate) struct HistoryDownloader {
    cluster: RemoteCluster,
    hedger: Hedger,
}

impl RemoteCluster {
    /// Passes the verified records after `after` up to `through` to `handle_record`, in order. It
    /// waits for a checkpoint that covers them, and fails after a timeout without progress.
    pub async fn read_history(
        &self,
        mut after: Sequence,
        through: Sequence,
        mut handle_record: impl FnMut(HistoryRecord),
    ) -> Result<()> {
        let downloader = HistoryDownloader::new(self);
        let mut deadline = Instant::now() + self.timeout;
        while after < through {
            let download = async {
                let offers = downloader.collect_next_checkpoints(after).await?;
                // The nearest checkpoints may be more than f replacements older than the members.
                let checkpoint = match self.select_trusted(offers.headers.into_iter()) {
                    None if !offers.is_up_to_date => {
                        self.collect_offers().await?.headers.into_iter().next()
                    }
                    nearest => nearest,
                };
                let checkpoint = checkpoint.filter(|header| header.sequence() > after);
                let checkpoint = checkpoint.ok_or(OperationError::history_unavailable(after, 0))?;
                let end = HistoryPosition::from_manifest(&checkpoint.manifest);
                Ok((downloader.download_records(after, end, || Ok(Vec::new())).await?, end))
            };
            match download.await {
                Ok(((base, links), end)) => {
                    let records = split_records(&links).skip((after.0 - base.sequence.0) as usize);
                    for bytes in records.take((through.0 - after.0) as usize) {
                        handle_record(decode(bytes).map_err(anyhow::Error::from)?);
                    }
                    (after, deadline) = (end.sequence, Instant::now() + self.timeout);
                }
                Err(OperationError::HistoryUnavailable { .. }) if Instant::now() < deadline => {
                    sleep(POLL_INTERVAL).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl HistoryDownloader {
    pub fn new(cluster: &RemoteCluster) -> Self {
        Self { cluster: cluster.clone(), hedger: Hedger::new(HEDGE_DELAY) }
    }

    /// Asks the replicas for checkpoints that cover a record after `after`.
    pub async fn collect_next_checkpoints(&self, after: Sequence) -> Result<NextCheckpoints> {
        let query = Query::HistoryCheckpoint { after };
        let (mut headers, response_count) = self.cluster.collect_headers(query).await?;
        headers.retain(|header| header.sequence() > after);
        let is_up_to_date = response_count >= self.cluster.get_quorums().strong()
            && headers.len() < self.cluster.get_quorums().weak();
        // Starting at the median keeps faulty replicas from making the steps tiny or huge.
        let median_index = headers.len() / 2;
        headers.rotate_left(median_index);
        Ok(NextCheckpoints { headers, is_up_to_date })
    }

    /// Downloads the records after `after` up to the trusted position `end` from any replica, into a
    /// sink from `create_sink`. Returns the position before the first link, and the sink.
    pub async fn download_records<Sink: RecordSink>(
        &self,
        after: Sequence,
        end: HistoryPosition,
        create_sink: impl Fn() -> Result<Sink>,
    ) -> Result<(HistoryPosition, Sink)> {
        let quorums = self.cluster.get_quorums();
        let replicas = self.hedger.rank_replicas(quorums.all().iter());
        let download = async |replica| {
            let mut sink = create_sink().map_err(DownloadError::Local)?;
            Ok((self.download_from(replica, after, end, &mut sink).await?, sink))
        };
        let get_received_bytes = |replica| self.cluster.get_received_bytes(replica);
        let errors = match self.hedger.run_attempts(replicas, get_received_bytes, &download).await {
            Ok(result) => return Ok(result),
            Err(errors) => errors,
        };
        let mut discarded_count = 0;
        for error in errors {
            match error {
                DownloadError::Discarded => discarded_count += 1,
                DownloadError::Unavailable => {}
                DownloadError::Local(error) => return Err(error),
            }
        }
        Err(if discarded_count >= quorums.strong() {
            OperationError::HistoryDiscarded { first_missing: after.next() }
        } else {
            OperationError::history_unavailable(after, discarded_count)
        })
    }

    async fn download_from(
        &self,
        replica: ReplicaId,
        after: Sequence,
        end: HistoryPosition,
        sink: &mut impl RecordSink,
    ) -> Result<HistoryPosition, DownloadError> {
        let (mut first, mut base, mut last_position) = (after.next(), None, None);
        let send_query = async |first| match first <= end.sequence {
            true => self.cluster.send_transfer_query(replica, Query::History { first }).await,
            false => None,
        };
        let mut response = send_query(first).await;
        while first <= end.sequence {
            let Some(QueryResponse::History { oldest_retained, chunks }) = response else {
                return Err(DownloadError::Unavailable);
            };
            if oldest_retained > first {
                return Err(DownloadError::Discarded);
            }
            let last = chunks.last().ok_or(DownloadError::Unavailable)?.range.end.sequence;
            // The first chunk may begin earlier. The chain authenticates its base as well.
            let mut position = last_position.unwrap_or(chunks[0].range.base);
            let add_links = async {
                let mut records = chunks.iter().flat_map(HistoryChunk::iter_encoded);
                if records.any(|(_, record)| record.len() > MAX_RECORD_BYTES) {
                    return Err(DownloadError::Unavailable);
                }
                for link in chunks.iter().flat_map(HistoryChunk::iter_links) {
                    if position.sequence >= end.sequence {
                        break;
                    }
                    let link_end =
                        position.append_records(link).ok_or(DownloadError::Unavailable)?;
                    if link_end.sequence > after {
                        base.get_or_insert(position);
                        sink.add_link(link).map_err(DownloadError::Local)?;
                    }
                    position = link_end;
                }
                Ok(())
            };
            // The replica reads the next chunks while these are hashed. After a false `last`, they
            // do not lead to `end`.
            let fetch_next = async { Ok(send_query(Sequence(last.0.saturating_add(1))).await) };
            (response, ()) = futures::try_join!(fetch_next, add_links)?;
            if !(first..=end.sequence).contains(&position.sequence) {
                return Err(DownloadError::Unavailable);
            }
            (first, last_position) = (position.sequence.next(), Some(position));
        }
        let base = base.filter(|base| base.sequence <= after && last_position == Some(end));
        base.ok_or(DownloadError::Unavailable)
    }
}
