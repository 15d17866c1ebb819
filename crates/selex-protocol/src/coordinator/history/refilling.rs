//! Completes the history from the peers, and tells whether it is complete.

use selex_types::{
    CheckpointHeader, HistoryChunk, HistoryInventory, HistoryItem, HistoryPosition, LocalTime,
    PeerMessage, ReplicaId, Sequence,
};

use super::backfill::MAX_RESPONSE_BYTES;
use super::certificates::FetchedCheckpoint;
use super::index::Gap;
use super::proving::measure_checkpoint_distance;
use super::sources::INVENTORY_INTERVAL;
use super::{CHECKPOINT_INTERVAL_BYTES, FetchedHistory, History, count_bytes};
use crate::PeerError;
use crate::coordinator::Outbox;

/// No more is requested while this much waits for a write. Checkpoint votes wait for that write too.
const MAX_QUEUED_FETCHED_BYTES: usize = 2 * MAX_RESPONSE_BYTES;

impl History {
    /// Returns whether the disk has every record and every epoch's certificate that the cluster
    /// retains, up to the latest certified checkpoint or [`Self::get_synced_sequence`], and whether
    /// it has learned the archiver's position.
    pub fn is_complete(&self) -> bool {
        let Some(certified) = &self.certified else { return false };
        self.find_gap().is_none_or(|gap| gap.end.sequence <= self.backfill.get_absent_sequence())
            && self.certificates.is_complete(&self.index, certified.membership().epoch)
            && self.replacer.is_complete()
            && self.inventories.has_reached_quorum()
            && (self.has_known_attachment || !self.may_have_unnamed_archiver())
    }

    /// Returns whether 2f peers lack the former version `number` of a dataset.
    pub fn is_dataset_absent(&self, number: u32) -> bool {
        self.inventories.is_dataset_absent(number)
    }

    pub fn handle_inventory(
        &mut self,
        sender: ReplicaId,
        inventory: HistoryInventory,
        now: LocalTime,
    ) {
        self.inventories.insert(sender, inventory, now);
        self.adopt_archived_sequence(now);
        self.has_known_attachment |= !self.is_attachment_unknown();
    }

    /// Takes a peer's response to a request for the records through a sequence number.
    pub fn handle_response(
        &mut self,
        outbox: &mut Outbox,
        sender: ReplicaId,
        response: (Sequence, Vec<HistoryChunk>),
    ) {
        self.backfill.handle_response(outbox, sender, response, self.find_fetchable_gap());
    }

    pub fn handle_fetched(&mut self, outbox: &mut Outbox, fetched: FetchedHistory, now: LocalTime) {
        let chunks = self.backfill.handle_fetched(outbox, fetched, now);
        self.queued_fetched_bytes += count_bytes(&chunks);
        self.fetched_bytes_since_checkpoint += measure_checkpoint_distance(&chunks);
        self.next_write.fetched_items.extend(chunks.into_iter().map(HistoryItem::Chunk));
        self.start_write(outbox);
        self.request_chunks(outbox, now);
    }

    /// Takes a checkpoint that a peer has sent on request, or along with the records that it covers.
    pub fn handle_checkpoint(
        &mut self,
        outbox: &mut Outbox,
        sender: ReplicaId,
        header: Box<CheckpointHeader>,
    ) {
        let Some(latest) = &self.certified else { return };
        let is_due = self.is_fetched_checkpoint_due() || self.replacer.is_nearer(&header);
        self.certificates.handle_checkpoint(
            outbox,
            (&self.index, latest),
            (sender, header),
            is_due,
        );
    }

    pub(super) fn store_fetched_checkpoint(
        &mut self,
        outbox: &mut Outbox,
        fetched: FetchedCheckpoint,
        is_trusted: bool,
        now: LocalTime,
    ) {
        if !self.certificates.finish_verification(&fetched, is_trusted, now) {
            outbox.reject_input(fetched.sender, PeerError::InvalidCertificate);
        } else if fetched.is_for_epoch {
            self.queue_epoch_checkpoint(fetched.header);
        } else if self.replacer.is_nearer(&fetched.header) {
            self.replacer.set_candidate(fetched.header);
        } else if self.is_fetched_checkpoint_due() {
            self.fetched_bytes_since_checkpoint = 0;
            self.next_write.fetched_items.push(HistoryItem::Checkpoint(fetched.header));
        }
    }

    pub(super) fn advance_refill(&mut self, outbox: &mut Outbox, now: LocalTime) {
        self.inventories.remove_expired(now);
        self.review_evictions();
        self.update_metadata();
        let Some((base, last)) = self.find_latest_range() else { return };
        if now >= self.next_inventory_at {
            self.next_inventory_at = now + INVENTORY_INTERVAL;
            let inventory = HistoryInventory {
                first_missing: self.index.find_first_missing(base.sequence),
                first: base.sequence.next(),
                last,
                epochs: self
                    .index
                    .iter_epochs()
                    .rev()
                    .take(HistoryInventory::MAX_EPOCH_COUNT)
                    .collect(),
                archived_sequence: self.reported_sequence,
                denies_archiver: self.reported_sequence.is_none(),
                refusals: self.limiter.own_refusals.clone(),
                is_overflowing: self.is_overflowing(),
                has_kept_certificates: self.has_kept_certificates(),
                origin_sequence: self.metadata.origin_sequence,
                missing_datasets: self.missing_datasets.clone(),
            };
            outbox.broadcast(PeerMessage::HistoryInventory(inventory), false);
        }
        let last_releasable = self.get_last_releasable_sequence();
        self.backfill.review_gap(&self.inventories, self.find_gap(), last_releasable, now);
        self.request_chunks(outbox, now);
        if let Some(latest) = &self.certified
            && let Some(header) = self.replacer.advance_replacement(outbox, latest, now)
        {
            self.next_write.fetched_items.push(HistoryItem::Checkpoint(header));
            self.start_write(outbox);
        }
        if !self.has_unwritten_epoch {
            let has_kept_certificates = self.has_kept_certificates();
            self.certificates.request_checkpoint(
                outbox,
                (&self.index, &self.inventories),
                has_kept_certificates,
                now,
            );
        }
    }

    /// Returns the base and the last record of the latest range without a gap. Checkpoints whose
    /// records this replica is still writing are left out, since no peer is needed for those.
    pub(super) fn find_latest_range(&self) -> Option<(HistoryPosition, Sequence)> {
        self.index.find_range_up_to(self.get_synced_sequence().max(self.skipped_sequence))
    }

    /// Returns the last record that this replica will not get again.
    pub(super) fn get_discarded_sequence(&self) -> Sequence {
        let origin = self.find_latest_range().filter(|(base, _)| base.is_origin());
        let absent = self.backfill.get_absent_sequence();
        let lost =
            self.read_retries.find_recoverable_base().map_or(absent, |base| base.min(absent));
        let discarded = self.index.get_released_sequence().max(lost);
        origin.map_or(discarded, |(base, _)| base.sequence)
    }

    fn is_fetched_checkpoint_due(&self) -> bool {
        // Peers store their checkpoints at different positions, so the full interval would skip many.
        self.fetched_bytes_since_checkpoint >= CHECKPOINT_INTERVAL_BYTES / 2
    }

    fn request_chunks(&mut self, outbox: &mut Outbox, now: LocalTime) {
        if self.queued_fetched_bytes < MAX_QUEUED_FETCHED_BYTES
            && !self.is_overflowing()
            && let Some(gap) = self.find_fetchable_gap()
        {
            self.backfill.request_chunks(outbox, &self.inventories, gap, now);
        }
    }

    fn find_gap(&self) -> Option<Gap> {
        self.index.find_gap_before(self.find_latest_range()?.0)
    }

    /// This replica's own queued records may fill a part of the gap, so they are written first.
    fn find_fetchable_gap(&self) -> Option<Gap> {
        self.find_gap().filter(|gap| gap.end.sequence <= self.get_synced_sequence())
    }
}
