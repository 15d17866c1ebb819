//! Downloads the partitions of one certified checkpoint from all peers at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{
    Backoff, Certificate, ChunkId, Height, LocalTime, Manifest, PartitionInfo, PeerMessage,
    ReplicaId, ReplicaSet, SyncRequest,
};

use crate::coordinator::Outbox;

const MAX_DOWNLOADS_PER_PEER: usize = 32;
const MAX_BYTES_IN_FLIGHT_PER_PEER: u64 = 2 << 20;
/// A peer's timeout doubles each time that it expires, for slow networks. A peer without the checkpoint
/// gets no request for the first delay, and one that sent wrong bytes for the longest.
const TIMEOUT: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));

/// A manifest that matches a verified certificate.
#[derive(Clone)]
pub(crate) struct Target {
    pub certificate: Certificate,
    pub manifest: Manifest,
}

impl Target {
    pub fn height(&self) -> Height {
        self.certificate.height
    }
}

struct Source {
    /// The received part of each partition. It all comes from this peer, so that a mismatch
    /// identifies its sender. A download that has timed out goes on, since the link may just be slow.
    downloads: BTreeMap<usize, Vec<u8>>,
    /// The downloads that have not timed out, each with the time of its latest request.
    requested_at: BTreeMap<usize, LocalTime>,
    timeout: Backoff,
    retry_at: LocalTime,
}

impl Source {
    fn has_capacity(&self, infos: &[PartitionInfo], now: LocalTime) -> bool {
        let byte_counts = self.requested_at.keys().map(|&index| infos[index].byte_count);
        self.retry_at <= now
            && self.requested_at.len() < MAX_DOWNLOADS_PER_PEER
            && byte_counts.sum::<u64>() < MAX_BYTES_IN_FLIGHT_PER_PEER
    }
}

pub(super) struct Transfer {
    pub target: Target,
    partitions: Vec<Option<Bytes>>,
    missing_count: usize,
    queue: VecDeque<usize>,
    sources: BTreeMap<ReplicaId, Source>,
    /// Peers whose last response was that they do not have the checkpoint.
    pub lacking: ReplicaSet,
    pub progressed_at: LocalTime,
}

/// The peer sent bytes that do not match the certified manifest.
pub(super) struct WrongChunk;

impl Transfer {
    /// `find_local` returns a partition that the replica already has.
    pub fn new(
        target: Target,
        peers: ReplicaSet,
        now: LocalTime,
        find_local: impl Fn(usize, PartitionInfo) -> Option<Bytes>,
    ) -> Self {
        let infos = target.manifest.partitions.iter().enumerate();
        let partitions: Vec<_> = infos.map(|(index, &info)| find_local(index, info)).collect();
        let queue: VecDeque<_> =
            (0..partitions.len()).filter(|&index| partitions[index].is_none()).collect();
        let create_source = || Source {
            downloads: BTreeMap::new(),
            requested_at: BTreeMap::new(),
            timeout: TIMEOUT,
            retry_at: now,
        };
        let sources = peers.iter().map(|peer| (peer, create_source())).collect();
        let (missing_count, lacking) = (queue.len(), ReplicaSet::EMPTY);
        Self { target, partitions, missing_count, queue, sources, lacking, progressed_at: now }
    }

    pub fn find_partition(&self, index: usize, info: PartitionInfo) -> Option<Bytes> {
        let is_same = self.target.manifest.partitions.get(index) == Some(&info);
        is_same.then(|| self.partitions[index].clone())?
    }

    pub fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    pub fn into_parts(self) -> (Target, Vec<Bytes>) {
        (self.target, self.partitions.into_iter().flatten().collect())
    }

    /// Queues the downloads that timed out again, and spreads the queue over the usable peers.
    pub fn request_chunks(&mut self, now: LocalTime, outbox: &mut Outbox) {
        for source in self.sources.values_mut() {
            if source.requested_at.values().any(|&time| now > time + source.timeout.get_delay()) {
                self.queue.extend(std::mem::take(&mut source.requested_at).into_keys());
                source.timeout.record_failure();
                source.retry_at = now + source.timeout.get_delay();
            }
        }
        let infos = &self.target.manifest.partitions;
        while let Some(&index) = self.queue.front() {
            if self.partitions[index].is_none() {
                // Peers that have timed out come last, so that silent ones cannot take turns.
                let usable =
                    self.sources.iter_mut().filter(|(_, source)| source.has_capacity(infos, now));
                let best = usable.min_by_key(|(_, source)| {
                    (source.timeout.get_delay(), source.requested_at.len())
                });
                let Some((&peer, source)) = best else { return };
                source.requested_at.insert(index, now);
                let offset = source.downloads.entry(index).or_default().len() as u64;
                request_chunk(outbox, peer, self.target.certificate.height, index, offset);
            }
            self.queue.pop_front();
        }
    }

    pub fn handle_chunk(
        &mut self,
        sender: ReplicaId,
        id: ChunkId,
        chunk: Option<Bytes>,
        now: LocalTime,
        outbox: &mut Outbox,
    ) -> Result<(), WrongChunk> {
        let index = id.partition as usize;
        let Some(source) = self.sources.get_mut(&sender) else { return Ok(()) };
        let is_requested = |bytes: &&mut Vec<u8>| {
            id.height == self.target.height() && id.offset == bytes.len() as u64
        };
        let Some(bytes) = source.downloads.get_mut(&index).filter(is_requested) else {
            return Ok(());
        };
        let info = self.target.manifest.partitions[index];
        let remaining = (info.byte_count - id.offset) as usize;
        let (result, delay) = match chunk {
            Some(chunk) if chunk.len() == remaining.min(SYNC_CHUNK_BYTES) => {
                bytes.extend_from_slice(&chunk);
                source.requested_at.entry(index).and_modify(|time| *time = now);
                self.progressed_at = now;
                self.lacking.remove(sender);
                if chunk.len() < remaining {
                    request_chunk(outbox, sender, id.height, index, bytes.len() as u64);
                    return Ok(());
                }
                if PartitionInfo::compute(bytes) == info {
                    let partition = std::mem::take(bytes).into();
                    self.finish_partition(index, partition);
                    return Ok(());
                }
                (Err(WrongChunk), TIMEOUT.get_maximum())
            }
            Some(_) => (Err(WrongChunk), TIMEOUT.get_maximum()),
            None => {
                self.lacking.insert(sender);
                (Ok(()), TIMEOUT.get_delay())
            }
        };
        source.retry_at = now + delay;
        source.downloads.clear();
        self.queue.extend(std::mem::take(&mut source.requested_at).into_keys());
        result
    }

    fn finish_partition(&mut self, index: usize, partition: Bytes) {
        self.partitions[index] = Some(partition);
        self.missing_count -= 1;
        for source in self.sources.values_mut() {
            source.downloads.remove(&index);
            source.requested_at.remove(&index);
        }
    }
}

fn request_chunk(outbox: &mut Outbox, peer: ReplicaId, height: Height, index: usize, offset: u64) {
    let id = ChunkId { height, partition: index as u32, offset };
    outbox.send_to_peer(peer, PeerMessage::SyncRequest(SyncRequest::Chunk(id)));
}
