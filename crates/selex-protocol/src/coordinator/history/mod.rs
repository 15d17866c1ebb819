//! Keeps the ordered requests with their outcomes on disk, for archivers, firms and lagging peers.
//!
//! A replica votes for a checkpoint only once the records that it added are synced. So each certified
//! record is on the disks of f + 1 correct replicas, also after a power loss on all of them. A replica
//! that skipped records or lost its disk fetches them in the background, and is not complete until
//! it has all that the cluster retains.
//!
//! Nothing on the disk is served until the running hash links it to a certified checkpoint, so a
//! stale or wrong chunk from before a restart is replaced, never passed on.

mod archiving;
mod backfill;
mod certificates;
mod feed;
mod index;
mod inventories;
mod limiting;
mod metadata;
mod proof_access;
mod proving;
mod reading;
mod refilling;
mod releasing;
mod replacing;
mod retrying;
mod serving;
mod shares;
mod sources;
#[cfg(test)]
mod tests;
mod unnamed_archiver;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selex_service::Service;
use selex_types::{
    CheckpointHeader, HistoryChunk, HistoryEntry, HistoryItem, HistoryMetadata, HistoryPosition,
    HistoryStatus, HistorySummary, HistoryWrite, HistoryWritten, LocalTime, OutcomeFingerprint,
    Position, Sequence,
};

use super::{Action, CoordinatorConfig, Outbox};
use backfill::Backfill;
pub(super) use backfill::FetchedHistory;
use certificates::CertificateFetcher;
use feed::ChangeFeed;
pub(super) use feed::ChangeQuery;
use index::HistoryIndex;
use inventories::PeerInventories;
pub(super) use limiting::HistoryLimits;
use limiting::Limiter;
pub(super) use proving::ProofQuery;
use proving::{ProofQueue, measure_checkpoint_distance};
pub(super) use reading::RecordedOutcome;
pub use reading::{HistoryRead, HistoryReadOutput};
use releasing::Releases;
use replacing::CheckpointReplacer;
use retrying::ReadRetries;
use serving::ReadLimits;
use shares::ClientShares;
use unnamed_archiver::Confirmations;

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
/// How long a fingerprint waits for a write.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// If the disk lags by more, records that peers have synced are fetched later instead of queued.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// How much history a replica keeps. Whichever limit is reached first applies, but records that an
/// archiver lacks are kept beyond both.
#[derive(Clone, Copy, Debug)]
pub struct HistoryRetention {
    /// In running time, so that neither a stop nor a clock uses it up.
    pub max_age: Duration,
    /// `None` derives the limit from the disk's free space.
    pub max_bytes: Option<u64>,
}

impl Default for HistoryRetention {
    fn default() -> Self {
        Self { max_age: Duration::from_secs(24 * 3600), max_bytes: None }
    }
}

pub(super) struct History {
    retention: HistoryRetention,
    free_bytes: u64,
    /// The next write is due even if it is empty.
    needs_free_bytes: bool,
    index: HistoryIndex,
    releases: Releases,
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
    /// The size of its own chunks.
    writing_bytes: u64,
    bytes_since_checkpoint: usize,

    appended_sequence: Sequence,
    /// The last record that this replica has passed without writing it.
    skipped_sequence: Sequence,

    inventories: PeerInventories,
    next_inventory_at: LocalTime,
    backfill: Backfill,
    queued_fetched_bytes: usize,
    fetched_bytes_since_checkpoint: usize,
    certificates: CertificateFetcher,
    replacer: CheckpointReplacer,
    has_unwritten_epoch: bool,
    metadata: HistoryMetadata,
    /// The last metadata that was read from the store or queued for it.
    queued_metadata: HistoryMetadata,
    /// See [`selex_types::HistoryInventory::archived_sequence`]. It is also stored.
    reported_sequence: Option<Sequence>,
    /// The latest acknowledgement since this replica started has set the archiver's position.
    has_archiver_reported: bool,
    /// Until then, that acknowledgement overrides the peers' inventories. The next inventory sets it.
    acknowledgement_expires_at: Option<LocalTime>,
    /// This process has known the unnamed archiver's position, or that there is none.
    has_known_attachment: bool,
    confirmations: Confirmations,
    /// See [`selex_types::HistoryInventory::missing_datasets`].
    pub missing_datasets: Vec<u32>,

    read_limits: ReadLimits,
    read_retries: ReadRetries,
    feed: ChangeFeed,
    proofs: ProofQueue,
    next_tick_at: LocalTime,
    shares: ClientShares,
    limiter: Limiter,
}

impl History {
    /// `entries` are those of the store, oldest segment first.
    pub fn new(
        service: Arc<dyn Service>,
        config: &CoordinatorConfig,
        entries: Vec<HistoryEntry>,
        free_bytes: u64,
    ) -> Self {
        let (mut index, mut archived) = (HistoryIndex::default(), None);
        let mut metadata = HistoryMetadata::default();
        for entry in entries {
            index.insert_entry(entry);
            match entry.summary {
                HistorySummary::Archived(sequence) => archived = sequence,
                HistorySummary::Metadata(stored) => metadata = stored,
                _ => {}
            }
        }
        index.set_archived_sequence(archived);
        let quorums = config.membership.quorums();
        let peers = quorums.all().without(config.replica);
        Self {
            retention: config.history_retention,
            free_bytes,
            needs_free_bytes: false,
            index,
            releases: Releases::default(),
            certified: None,
            restart_sequence: Sequence(0),
            queued_chunks: VecDeque::new(),
            next_write: HistoryWrite::default(),
            is_writing: false,
            writing_base: None,
            writing_bytes: 0,
            bytes_since_checkpoint: 0,
            appended_sequence: Sequence(0),
            skipped_sequence: Sequence(0),
            inventories: PeerInventories::new(quorums),
            next_inventory_at: LocalTime::default(),
            backfill: Backfill::new(quorums, peers, config.tuning.history_repair_bytes_per_second),
            queued_fetched_bytes: 0,
            fetched_bytes_since_checkpoint: 0,
            certificates: CertificateFetcher::new(config, quorums, peers),
            replacer: CheckpointReplacer::default(),
            has_unwritten_epoch: false,
            metadata,
            queued_metadata: metadata,
            reported_sequence: archived,
            has_archiver_reported: false,
            acknowledgement_expires_at: None,
            has_known_attachment: false,
            missing_datasets: Vec::new(),
            confirmations: Confirmations::default(),
            read_limits: ReadLimits::default(),
            read_retries: ReadRetries::default(),
            feed: ChangeFeed::new(service.clone()),
            proofs: ProofQueue::new(config.cluster, service),
            next_tick_at: LocalTime::default(),
            shares: ClientShares::default(),
            limiter: Limiter::default(),
        }
    }

    /// Writes the next records that this replica has encoded.
    pub fn append_chunks(&mut self, outbox: &mut Outbox, chunks: Vec<HistoryChunk>) {
        self.bytes_since_checkpoint += measure_checkpoint_distance(&chunks);
        if let Some(last) = chunks.last() {
            self.appended_sequence = last.range.end.sequence;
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
        let header = Box::new(header);
        let epoch = header.membership().epoch;
        let is_queued = self.has_unwritten_epoch
            && previous.is_some_and(|previous| previous.membership().epoch == epoch);
        if !self.index.has_epoch(epoch)
            && !is_queued
            && self.certificates.is_epoch_checkpoint(&header)
        {
            self.queue_epoch_checkpoint(header.clone());
        }
        if self.bytes_since_checkpoint >= CHECKPOINT_INTERVAL_BYTES {
            self.bytes_since_checkpoint = 0;
            self.next_write.items.push(HistoryItem::Checkpoint(header.clone()));
        }
        let position = HistoryPosition::from_manifest(&header.manifest);
        // An empty disk starts from the initial state of this build, whatever revision is in force.
        self.has_known_attachment &= self.may_have_unnamed_archiver();
        self.certified = Some(header);
        self.update_archived_sequence();
        self.index.add_certified_position(position);
        self.index.extend_verified_ranges();
        while count_bytes(&self.queued_chunks) > MAX_QUEUED_BYTES
            && self.queued_chunks[0].range.end.sequence <= position.sequence
            && let Some(chunk) = self.queued_chunks.pop_front()
        {
            self.skipped_sequence = self.skipped_sequence.max(chunk.range.end.sequence);
        }
        self.release_expired_chunks();
    }

    /// Records that the replica restarts from a checkpoint at `sequence` from now on.
    pub fn set_restart_sequence(&mut self, sequence: Sequence) {
        self.restart_sequence = sequence;
        if sequence > self.appended_sequence {
            self.skipped_sequence = sequence;
            self.shares.unread_sequence = sequence;
        }
        self.next_write.fingerprints.retain(|fingerprint| fingerprint.sequence > sequence);
    }

    /// Queues the fingerprints of newly certified outcomes for the next write.
    pub fn append_fingerprints(&mut self, mut fingerprints: Vec<OutcomeFingerprint>) {
        self.next_write.fingerprints.append(&mut fingerprints);
    }

    pub fn handle_tick(&mut self, outbox: &mut Outbox, now: LocalTime) {
        self.feed.handle_tick(outbox, &self.index, now);
        self.start_proof_read(outbox);
        if now < self.next_tick_at {
            return;
        }
        self.next_tick_at = now + WRITE_INTERVAL;
        self.start_write(outbox);
        self.read_retries.start_read(outbox, &mut self.index, now);
        self.start_call_read(outbox);
        self.update_limits(now);
        self.review_overflow(now);
        self.advance_refill(outbox, now);
    }

    pub fn handle_written(&mut self, outbox: &mut Outbox, written: HistoryWritten) {
        (self.is_writing, self.writing_base, self.free_bytes) = (false, None, written.free_bytes);
        self.writing_bytes = 0;
        for (requester, response) in self.confirmations.after_running_write.drain(..) {
            outbox.respond_to_query(requester, response);
        }
        let mut unwritten = self.next_write.permanent_items.iter();
        self.has_unwritten_epoch =
            unwritten.any(|item| matches!(item, HistoryItem::EpochCheckpoint(_)));
        if self.queued_fetched_bytes == 0 {
            self.backfill.finish_writes();
        }
        if !written.entries.is_empty() {
            written.entries.into_iter().for_each(|entry| self.index.insert_entry(entry));
            self.index.extend_verified_ranges();
            self.release_expired_chunks();
        }
        if !self.queued_chunks.is_empty()
            || self.queued_fetched_bytes > 0
            || !self.next_write.permanent_items.is_empty()
        {
            self.start_write(outbox);
        }
    }

    /// Lists the items that the store must have.
    pub fn list_entries(&self) -> Vec<HistoryEntry> {
        self.index.list_entries()
    }

    /// Removes a damaged or unreadable item from the index until it is fetched, written or read again.
    pub fn remove_damaged_entry(&mut self, outbox: &mut Outbox, entry: HistoryEntry) {
        if !self.index.remove_entry(entry) {
            return;
        }
        tracing::warn!(?entry.location, "a part of the history is damaged; fetching it again");
        outbox.counters.damaged_history_count += 1;
        self.read_retries.add_entry(&mut self.index, entry);
        match entry.summary {
            HistorySummary::Archived(_) => {
                self.next_write.items.push(HistoryItem::Archived(self.reported_sequence))
            }
            HistorySummary::Metadata(_) => self.rewrite_metadata(),
            HistorySummary::Checkpoint(last) => self.replacer.add_damaged(last),
            _ => {}
        }
    }

    pub fn get_status(&self) -> HistoryStatus {
        let Some(position) = self.get_certified_position() else { return HistoryStatus::default() };
        let get_age = |after: Sequence| {
            let chunk = self.index.find_chunk_after(after);
            chunk.map_or(Duration::ZERO, |chunk| position.time.duration_since(chunk.range.time))
        };
        let base = self.find_latest_range().map_or(Sequence(0), |(base, _)| base.sequence);
        let archived_sequence = self.index.get_archived_sequence();
        let max_bytes = self.get_max_bytes();
        let archive_lag = self.find_lag_base().map(get_age);
        let age_ratio = archive_lag.unwrap_or_default().div_duration_f64(self.retention.max_age);
        let size_ratio = self.index.get_unarchived_bytes() as f64 / max_bytes as f64;
        HistoryStatus {
            is_complete: self.is_complete(),
            first_sequence: base.next(),
            retained_s: get_age(base).as_secs(),
            byte_count: self.index.get_byte_count(),
            max_bytes,
            archived_sequence,
            unnamed_archived_sequence: self.get_unnamed_sequence(),
            archive_lag_percent: (100.0 * age_ratio.max(size_ratio)).min(100.0) as u8,
            over_share_client_count: self.get_limits().refused.clients.len() as u32,
            is_full: self.get_limits().refused.is_full,
            time_left_s: self.forecast_time_left(archive_lag).map(|time| time.as_secs()),
        }
    }

    /// Returns the position of the latest certified checkpoint, with the running time as its time.
    fn get_certified_position(&self) -> Option<Position> {
        let manifest = &self.certified.as_ref()?.manifest;
        Some(Position { time: manifest.control.rules.running_time, ..manifest.position })
    }

    fn get_max_bytes(&self) -> u64 {
        let usable_bytes = self.free_bytes.saturating_add(self.index.get_byte_count());
        let default_bytes = (usable_bytes / DEFAULT_SPACE_DIVISOR).max(MIN_DEFAULT_MAX_BYTES);
        // Even an explicit limit leaves room on the disk, since a full one stops the replica.
        let cap_bytes = default_bytes.max(usable_bytes.saturating_sub(default_bytes));
        self.retention.max_bytes.map_or(default_bytes, |max_bytes| max_bytes.min(cap_bytes))
    }

    /// Returns the sequence number before this replica's own records that are not yet synced.
    fn get_unsynced_base(&self) -> Option<Sequence> {
        self.writing_base.or_else(|| Some(self.queued_chunks.front()?.range.base.sequence))
    }

    fn queue_epoch_checkpoint(&mut self, header: Box<CheckpointHeader>) {
        self.has_unwritten_epoch = true;
        self.next_write.permanent_items.push(HistoryItem::EpochCheckpoint(header));
    }

    fn start_write(&mut self, outbox: &mut Outbox) {
        if self.is_writing {
            return;
        }
        let mut write = std::mem::take(&mut self.next_write);
        self.writing_base = self.get_unsynced_base();
        self.writing_bytes = count_bytes(&self.queued_chunks) as u64;
        write.items.extend(self.queued_chunks.drain(..).map(HistoryItem::Chunk));
        if self.writing_base.is_some() && self.index.has_archive_mark() {
            write.items.push(HistoryItem::Archived(self.reported_sequence));
        }
        write.removed_segments = self.index.take_unused_segments();
        if !std::mem::take(&mut self.needs_free_bytes) && write.is_empty() {
            return;
        }
        let segment_bytes = self.get_max_bytes() / SEGMENT_COUNT;
        write.segment_bytes = segment_bytes.clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES) as u32;
        write.restart_sequence = self.restart_sequence;
        self.is_writing = true;
        self.confirmations.after_running_write =
            std::mem::take(&mut self.confirmations.after_next_write);
        self.queued_fetched_bytes = 0;
        outbox.push(Action::WriteHistory(write));
    }
}

fn count_bytes<'a>(chunks: impl IntoIterator<Item = &'a HistoryChunk>) -> usize {
    chunks.into_iter().map(|chunk| chunk.records.len()).sum()
}
