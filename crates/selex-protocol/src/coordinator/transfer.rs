//! Downloads the partitions of one certified checkpoint from all peers at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{
    Certificate, ChunkId, Height, Manifest, PartitionInfo, PeerMessage, ReplicaId, ReplicaSet,
    SyncRequest, Timestamp,
};

use super::outbox::Outbox;

const MAX_DOWNLOADS_PER_PEER: usize = 32;
const MAX_BYTES_IN_FLIGHT_PER_PEER: u64 = 2 << 20;
/// A peer's timeout doubles each time that it expires, for slow networks.
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const WRONG_BYTES_DELAY: Duration = Duration::from_secs(10);

/// A manifest that matches a verified certificate.
pub(super) struct Target {
    pub certificate: Certificate,
    pub manifest: Manifest,
}

impl Target {
    pub fn height(&self) -> Height {
        self.certificate.height
    }
}

/// One partition comes from one peer, so that a mismatch identifies the liar.
struct Download {
    bytes: Vec<u8>,
    requested_at: Timestamp,
}

struct Source {
    downloads: BTreeMap<usize, Download>,
    timeout: Duration,
    retry_at: Timestamp,
}

pub(super) struct Transfer {
    pub target: Target,
    partitions: Vec<Option<Bytes>>,
    queue: VecDeque<usize>,
    sources: BTreeMap<ReplicaId, Source>,
    /// Peers whose last response was that they do not have the checkpoint.
    pub lacking: ReplicaSet,
    pub progressed_at: Timestamp,
}

/// The peer sent bytes that do not match the certified manifest.
pub(super) struct WrongChunk;

impl Transfer {
    /// `find_local` returns a partition that the replica already has.
    pub fn new(
        target: Target,
        peers: ReplicaSet,
        now: Timestamp,
        find_local: impl Fn(usize, PartitionInfo) -> Option<Bytes>,
    ) -> Self {
        let infos = target.manifest.partitions.iter().enumerate();
        let partitions: Vec<_> = infos.map(|(index, &info)| find_local(index, info)).collect();
        let queue = (0..partitions.len()).filter(|&index| partitions[index].is_none()).collect();
        let create_source =
            || Source { downloads: BTreeMap::new(), timeout: FIRST_TIMEOUT, retry_at: now };
        let sources = peers.iter().map(|peer| (peer, create_source())).collect();
        Self { target, partitions, queue, sources, lacking: ReplicaSet::EMPTY, progressed_at: now }
    }

    pub fn find_partition(&self, index: usize, info: PartitionInfo) -> Option<Bytes> {
        let is_same = self.target.manifest.partitions.get(index) == Some(&info);
        is_same.then(|| self.partitions[index].clone())?
    }

    pub fn is_complete(&self) -> bool {
        self.queue.is_empty() && self.sources.values().all(|source| source.downloads.is_empty())
    }

    pub fn into_parts(self) -> (Target, Vec<Bytes>) {
        (self.target, self.partitions.into_iter().flatten().collect())
    }

    /// Takes back the downloads that timed out, and gives every usable peer its fill of new ones.
    pub fn request_chunks(&mut self, now: Timestamp, outbox: &mut Outbox) {
        for source in self.sources.values_mut() {
            if source
                .downloads
                .values()
                .any(|download| now > download.requested_at + source.timeout)
            {
                self.queue.extend(std::mem::take(&mut source.downloads).into_keys());
                source.timeout = (2 * source.timeout).min(MAX_TIMEOUT);
                source.retry_at = now + source.timeout;
            }
        }
        let infos = &self.target.manifest.partitions;
        for (&peer, source) in self.sources.iter_mut().filter(|(_, source)| source.retry_at <= now)
        {
            let mut byte_count: u64 =
                source.downloads.keys().map(|&index| infos[index].byte_count).sum();
            while source.downloads.len() < MAX_DOWNLOADS_PER_PEER
                && byte_count < MAX_BYTES_IN_FLIGHT_PER_PEER
                && let Some(index) = self.queue.pop_front()
            {
                byte_count += infos[index].byte_count;
                source.downloads.insert(index, Download { bytes: Vec::new(), requested_at: now });
                request_chunk(outbox, peer, self.target.height(), index, 0);
            }
        }
    }

    pub fn handle_chunk(
        &mut self,
        sender: ReplicaId,
        id: ChunkId,
        chunk: Option<Bytes>,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), WrongChunk> {
        let index = id.partition as usize;
        let Some(source) = self.sources.get_mut(&sender) else { return Ok(()) };
        let download = source.downloads.get_mut(&index);
        let is_requested = |download: &&mut Download| {
            id.height == self.target.height() && id.offset == download.bytes.len() as u64
        };
        let Some(download) = download.filter(is_requested) else { return Ok(()) };
        let info = self.target.manifest.partitions[index];
        let remaining = (info.byte_count - id.offset) as usize;
        let (result, delay) = match chunk {
            Some(chunk) if chunk.len() == remaining.min(SYNC_CHUNK_BYTES) => {
                download.bytes.extend_from_slice(&chunk);
                (download.requested_at, self.progressed_at) = (now, now);
                self.lacking.remove(sender);
                if chunk.len() < remaining {
                    request_chunk(outbox, sender, id.height, index, download.bytes.len() as u64);
                    return Ok(());
                }
                if PartitionInfo::compute(&download.bytes) == info {
                    self.partitions[index] =
                        source.downloads.remove(&index).map(|done| done.bytes.into());
                    return Ok(());
                }
                (Err(WrongChunk), WRONG_BYTES_DELAY)
            }
            Some(_) => (Err(WrongChunk), WRONG_BYTES_DELAY),
            None => {
                self.lacking.insert(sender);
                (Ok(()), RETRY_DELAY)
            }
        };
        source.retry_at = now + delay;
        self.queue.extend(std::mem::take(&mut source.downloads).into_keys());
        result
    }
}

fn request_chunk(outbox: &mut Outbox, peer: ReplicaId, height: Height, index: usize, offset: u64) {
    let id = ChunkId { height, partition: index as u32, offset };
    outbox.send_to_peer(peer, PeerMessage::SyncRequest(SyncRequest::Chunk(id)));
}
