//! Keeps the ordered requests with their outcomes on disk, for archivers, firms and lagging peers.
//!
//! A replica votes for a checkpoint only once the records that it added are synced. So each certified
//! record is on the disks of f + 1 correct replicas, also after a power loss on all of them. A replica
//! that skipped records or lost its disk fetches them in the background.
//!
//! Nothing on the disk is served until the running hash links it to a certified checkpoint, so a
//! stale or wrong chunk from before a restart is replaced, never passed on.

mod backfill;
mod feed;
mod index;
mod reading;
mod serving;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selex_service::Service;
use selex_types::{
    CheckpointHeader, Command, HistoryChunk, HistoryEntry, HistoryItem, HistoryPosition,
    HistoryStatus, HistorySummary, HistoryWrite, HistoryWritten, LocalTime, OutcomeFingerprint,
    PeerMessage, Refusal, ReplicaId, ReplicaSet, Sequence, ServerMessage,
};

use super::job::Output;
use super::{Action, ConnectionId, Job, Outbox, VerifiedRequest};
use crate::PeerError;
use backfill::{Backfill, verify_chunks};
use feed::ChangeFeed;
pub(super) use feed::ChangeQuery;
use index::HistoryIndex;
pub use reading::{HistoryRead, HistoryReadOutput};
use serving::ReadLimits;
use shares::ClientShares;

/// By default the history takes one part in this many of the space that it could use. Any number of
/// replicas can then share a disk: ten take at most 5/7 of its free space together.
const DEFAULT_SPACE_DIVISOR: u64 = 5;
const MIN_DEFAULT_MAX_BYTES: u64 = 64 << 20;
/// Space is freed in about this many steps.
const SEGMENT_COUNT: u64 = 64;
const MIN_SEGMENT_BYTES: u64 = 64 << 10;
const MAX_SEGMENT_BYTES: u64 = 256 << 20;
/// A checkpoint is stored after this many bytes of records. A manifest has up to 1.3 MB, so storing
/// each would take more space than the records of a quiet cluster.
const CHECKPOINT_INTERVAL_BYTES: usize = 32 << 20;
/// An administrator that is over its share can still send commands of this size, to revoke a client.
const MAX_EXEMPT_COMMAND_BYTES: usize = 2048;
/// How long a fingerprint waits for a write.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// If the disk lags by more, records that peers have synced are fetched later instead of queued.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// How much history a replica keeps. Whichever limit is reached first applies.
#[derive(Clone, Copy, Debug)]
pub struct HistoryRetention {
    pub max_age: Duration,
    /// `None` derives the limit from the disk's free space.
    pub max_bytes: Option<u64>,
}

impl Default for HistoryRetention {
    fn default() -> Self {
        Self { max_age: Duration::from_secs(24 * 3600), max_bytes: None }
    }
}

/// Chunks from a peer, after the check of their running hash.
#[derive(Debug)]
pub(super) struct FetchedHistory {
    sender: ReplicaId,
    /// `None` if they were wrong.
    chunks: Option<Vec<HistoryChunk>>,
}

pub(super) struct History {
    retention: HistoryRetention,
    free_bytes: u64,
    index: HistoryIndex,
    certified: Option<Box<CheckpointHeader>>,
    /// The requests after this one are executed again after a restart.
    restart_sequence: Sequence,

    /// This replica's own chunks that wait for a write, oldest first.
    queued_chunks: VecDeque<HistoryChunk>,
    /// The rest of the next write.
    next_write: HistoryWrite,
    is_writing: bool,
    /// The sequence number before the first own chunk of the running write.
    writing_base: Option<Sequence>,
    bytes_since_checkpoint: usize,

    backfill: Backfill,
    backfill_step: BackfillStep,
    read_limits: ReadLimits,
    feed: ChangeFeed,
    next_tick_at: LocalTime,
    shares: ClientShares,
}

/// One response at a time is verified and written, which bounds the memory.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BackfillStep {
    Fetching,
    Verifying,
    Queued,
    Writing,
}

impl History {
    /// `entries` are those of the store, oldest segment first.
    pub fn new(
        service: Arc<dyn Service>,
        retention: HistoryRetention,
        entries: Vec<HistoryEntry>,
        free_bytes: u64,
    ) -> Self {
        let (mut index, mut archived) = (HistoryIndex::default(), None);
        for entry in entries {
            index.insert_entry(entry);
            if let HistorySummary::Archived(sequence) = entry.summary {
                archived = sequence;
            }
        }
        index.set_archived_sequence(archived);
        Self {
            retention,
            free_bytes,
            index,
            certified: None,
            restart_sequence: Sequence(0),
            queued_chunks: VecDeque::new(),
            next_write: HistoryWrite::default(),
            is_writing: false,
            writing_base: None,
            bytes_since_checkpoint: 0,
            backfill: Backfill::default(),
            backfill_step: BackfillStep::Fetching,
            read_limits: ReadLimits::default(),
            feed: ChangeFeed::new(service),
            next_tick_at: LocalTime::default(),
            shares: ClientShares::default(),
        }
    }

    /// Writes the records up to a checkpoint that this replica has built.
    pub fn append_chunks(&mut self, outbox: &mut Outbox, chunks: Vec<HistoryChunk>) {
        self.bytes_since_checkpoint += count_bytes(&chunks);
        if self.index.get_archived_sequence().is_some() {
            let unarchived_bytes = self.get_unarchived_bytes() + count_bytes(&chunks) as u64;
            self.shares.add_chunks(&chunks, unarchived_bytes, self.get_max_bytes());
        }
        self.queued_chunks.extend(chunks);
        self.start_write(outbox);
    }

    /// Returns the last sequence number that this replica may vote for: all records that it has
    /// appended up to there are synced, or already certified.
    pub fn get_synced_sequence(&self) -> Sequence {
        self.get_unsynced_base().unwrap_or(Sequence(u64::MAX))
    }

    /// Trusts the running hash of a certified checkpoint, unless a later one is known.
    pub fn set_certified(&mut self, header: CheckpointHeader) {
        let previous = self.certified.as_deref();
        if previous.is_some_and(|previous| previous.certificate.height >= header.certificate.height)
        {
            return;
        }
        // An archiver trusts a checkpoint only within f replacements of its previous one.
        let is_new_epoch = previous
            .is_some_and(|previous| previous.membership().epoch < header.membership().epoch);
        let header = Box::new(header);
        if is_new_epoch || self.bytes_since_checkpoint >= CHECKPOINT_INTERVAL_BYTES {
            self.bytes_since_checkpoint = 0;
            self.next_write.items.push(HistoryItem::Checkpoint(header.clone()));
        }
        let position = HistoryPosition::from_manifest(&header.manifest);
        self.certified = Some(header);
        self.index.add_certified_position(position);
        self.index.extend_verified_ranges();
        while count_bytes(&self.queued_chunks) > MAX_QUEUED_BYTES
            && self.queued_chunks[0].range.end.sequence <= position.sequence
        {
            self.queued_chunks.pop_front();
        }
        self.release_expired_chunks();
    }

    /// Records that the replica restarts from a checkpoint at `sequence` from now on.
    pub fn set_restart_sequence(&mut self, sequence: Sequence) {
        self.restart_sequence = sequence;
        self.next_write.fingerprints.retain(|fingerprint| fingerprint.sequence > sequence);
    }

    /// Queues the fingerprints of newly certified outcomes for the next write.
    pub fn append_fingerprints(&mut self, mut fingerprints: Vec<OutcomeFingerprint>) {
        self.next_write.fingerprints.append(&mut fingerprints);
    }

    pub fn handle_tick(&mut self, outbox: &mut Outbox, peers: ReplicaSet, now: LocalTime) {
        if now < self.next_tick_at {
            return;
        }
        self.next_tick_at = now + WRITE_INTERVAL;
        if let Some(header) = &self.certified {
            self.feed.handle_tick(outbox, &self.index, header.manifest.position, now);
        }
        self.start_write(outbox);
        if let Some((_, end)) = self.find_gap()
            && let Some(peer) = self.backfill.select_peer(peers, now)
        {
            outbox.send_to_peer(peer, PeerMessage::HistoryRequest { last: end.sequence });
        }
    }

    pub fn handle_written(&mut self, outbox: &mut Outbox, written: HistoryWritten) {
        (self.is_writing, self.writing_base, self.free_bytes) = (false, None, written.free_bytes);
        if self.backfill_step == BackfillStep::Writing {
            self.backfill_step = BackfillStep::Fetching;
        }
        if !written.entries.is_empty() {
            written.entries.into_iter().for_each(|entry| self.index.insert_entry(entry));
            self.index.extend_verified_ranges();
            self.release_expired_chunks();
        }
        if !self.queued_chunks.is_empty() {
            self.start_write(outbox);
        }
    }

    /// Starts to verify a peer's response to a request for the records through `last`.
    pub fn handle_response(
        &mut self,
        outbox: &mut Outbox,
        sender: ReplicaId,
        (last, chunks): (Sequence, Vec<HistoryChunk>),
        now: LocalTime,
    ) {
        if self.backfill.accept_response(sender, now)
            && !chunks.is_empty()
            && let Some((first, end)) = self.find_gap().filter(|(_, end)| end.sequence == last)
        {
            self.backfill_step = BackfillStep::Verifying;
            outbox.push(Action::RunJob(Job::new(move || {
                let chunks = verify_chunks(&chunks, end, first);
                Output::HistoryFetched(FetchedHistory { sender, chunks })
            })));
        }
    }

    pub fn handle_fetched(&mut self, outbox: &mut Outbox, fetched: FetchedHistory, now: LocalTime) {
        let Some(chunks) = fetched.chunks else {
            self.backfill_step = BackfillStep::Fetching;
            return outbox.reject_input(fetched.sender, PeerError::WrongBytes);
        };
        outbox.counters.fetched_history_bytes += count_bytes(&chunks) as u64;
        self.backfill.record_progress(fetched.sender, now);
        self.backfill_step = BackfillStep::Queued;
        self.next_write.fetched_items = chunks.into_iter().map(HistoryItem::Chunk).collect();
        self.start_write(outbox);
    }

    /// Protects the records after `archived` for an archiver, or with `None` stops that.
    pub fn acknowledge_archive(&mut self, archived: Option<Sequence>) {
        let Some(certified) = &self.certified else { return };
        // Of several archivers, the most advanced one shows which records are safe.
        let known = self.index.get_archived_sequence().unwrap_or_default();
        self.set_archived_sequence(archived.map(|last| last.min(certified.sequence()).max(known)));
    }

    /// Removes and refuses the requests of clients that have used up their share of the records
    /// that an archiver lacks.
    pub fn refuse_over_share(
        &self,
        outbox: &mut Outbox,
        submissions: &mut Vec<(ConnectionId, VerifiedRequest)>,
    ) {
        let refused = submissions.extract_if(.., |(_, request)| {
            let body = &request.0.request.body;
            self.shares.is_over_share(&body.id.client)
                && (matches!(body.command, Command::Service(_))
                    || request.0.byte_count > MAX_EXEMPT_COMMAND_BYTES)
        });
        for (connection, request) in refused {
            let (request_digest, reason) = (request.0.digest, Refusal::Overloaded);
            outbox.counters.refused_request_count += 1;
            outbox.send_to_client(connection, ServerMessage::Refusal { request_digest, reason });
        }
    }

    /// Returns whether the disk has every retained record and certificate up to the checkpoint of
    /// [`Self::set_restart_sequence`].
    pub fn is_complete(&self) -> bool {
        self.certified.is_some() && self.index.find_gap().is_none()
    }

    pub fn get_status(&self) -> HistoryStatus {
        let Some(certified) = &self.certified else { return HistoryStatus::default() };
        let get_age = |after: Sequence| {
            let chunk = self.index.find_chunk_after(after);
            let now = certified.manifest.position.time;
            chunk.map_or(Duration::ZERO, |chunk| now.duration_since(chunk.range.time))
        };
        let base = self.index.get_verified_base().map_or(Sequence(0), |base| base.sequence);
        let archived_sequence = self.index.get_archived_sequence();
        let max_bytes = self.get_max_bytes();
        let age_ratio = archived_sequence
            .map_or(0.0, |last| get_age(last).div_duration_f64(self.retention.max_age));
        let size_ratio = self.index.get_unarchived_bytes() as f64 / max_bytes as f64;
        HistoryStatus {
            is_complete: self.is_complete(),
            first_sequence: base.next(),
            retained_s: get_age(base).as_secs(),
            byte_count: self.index.get_byte_count(),
            max_bytes,
            archived_sequence,
            archive_lag_percent: (100.0 * age_ratio.max(size_ratio)).min(100.0) as u8,
            over_share_client_count: self.shares.count_over_share_clients() as u32,
        }
    }

    fn get_max_bytes(&self) -> u64 {
        let usable_bytes = self.free_bytes.saturating_add(self.index.get_byte_count());
        let default_bytes = (usable_bytes / DEFAULT_SPACE_DIVISOR).max(MIN_DEFAULT_MAX_BYTES);
        // Even an explicit limit leaves room on the disk, since a full one stops the replica.
        let cap_bytes = default_bytes.max(usable_bytes.saturating_sub(default_bytes));
        self.retention.max_bytes.map_or(default_bytes, |max_bytes| max_bytes.min(cap_bytes))
    }

    fn get_unarchived_bytes(&self) -> u64 {
        let is_attached = self.index.get_archived_sequence().is_some();
        let queued_bytes = if is_attached { count_bytes(&self.queued_chunks) } else { 0 };
        self.index.get_unarchived_bytes() + queued_bytes as u64
    }

    /// Returns the sequence number before this replica's own records that are not yet synced.
    fn get_unsynced_base(&self) -> Option<Sequence> {
        self.writing_base.or_else(|| Some(self.queued_chunks.front()?.range.base.sequence))
    }

    /// Returns the first missing record of the gap to fetch now, and the position after the gap.
    fn find_gap(&self) -> Option<(Sequence, HistoryPosition)> {
        self.index.find_gap().filter(|(_, end)| {
            self.backfill_step == BackfillStep::Fetching
                && end.sequence <= self.get_synced_sequence()
        })
    }

    fn set_archived_sequence(&mut self, sequence: Option<Sequence>) {
        // An archiver that lacks a released record has a gap, which no share can prevent anymore.
        let sequence = sequence.filter(|&last| last >= self.index.get_released_sequence());
        let was_attached = self.index.get_archived_sequence().is_some();
        self.index.set_archived_sequence(sequence);
        self.shares.update_shares(self.get_unarchived_bytes(), self.get_max_bytes());
        if was_attached != sequence.is_some() {
            self.next_write.items.push(HistoryItem::Archived(sequence));
        }
    }

    fn release_expired_chunks(&mut self) {
        let Some(certified) = &self.certified else { return };
        let (position, max_bytes) = (certified.manifest.position, self.get_max_bytes());
        loop {
            let is_too_large = self.index.get_byte_count() > max_bytes;
            let is_released = self.index.release_oldest_chunk(|range| {
                let is_too_old = position.time.duration_since(range.time) > self.retention.max_age;
                range.end.sequence <= position.sequence && (is_too_large || is_too_old)
            });
            if !is_released {
                break;
            }
        }
        let released = self.index.get_released_sequence();
        if let Some(archived) = self.index.get_archived_sequence().filter(|&last| last < released) {
            tracing::error!(%archived, %released, "released records that no archiver has fetched");
            self.set_archived_sequence(None);
        }
    }

    fn start_write(&mut self, outbox: &mut Outbox) {
        if self.is_writing {
            return;
        }
        let mut write = std::mem::take(&mut self.next_write);
        self.writing_base = self.get_unsynced_base();
        write.items.extend(self.queued_chunks.drain(..).map(HistoryItem::Chunk));
        if self.writing_base.is_some() && self.index.has_archive_mark() {
            write.items.push(HistoryItem::Archived(self.index.get_archived_sequence()));
        }
        write.removed_segments = self.index.take_unused_segments();
        if write.is_empty() {
            return;
        }
        let segment_bytes = self.get_max_bytes() / SEGMENT_COUNT;
        write.segment_bytes = segment_bytes.clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES) as u32;
        write.restart_sequence = self.restart_sequence;
        self.is_writing = true;
        if self.backfill_step == BackfillStep::Queued {
            self.backfill_step = BackfillStep::Writing;
        }
        outbox.push(Action::WriteHistory(write));
    }
}

fn count_bytes<'a>(chunks: impl IntoIterator<Item = &'a HistoryChunk>) -> usize {
    chunks.into_iter().map(|chunk| chunk.records.len()).sum()
}
