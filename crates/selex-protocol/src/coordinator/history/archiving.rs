//! Tracks the archiver's position, and protects the records that it lacks.
//!
//! A replica without a position may have lost its disk or missed the attachment. It releases nothing
//! until its peers have reported the position, or 2f + 1 replicas deny that there is one.

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{
    ArchivedRange, DatasetTable, DatasetVersion, HistoryItem, LocalTime, QueryResponse, Sequence,
};

use super::History;
use crate::coordinator::Requester;

/// Acknowledgements that may wait for one write. A further one gets no response.
const MAX_CONFIRMATION_COUNT: usize = 64;

/// The responses that wait until the archiver's position in them is synced.
#[derive(Default)]
pub(super) struct Confirmations {
    pub after_running_write: Vec<(Requester, QueryResponse)>,
    pub after_next_write: Vec<(Requester, QueryResponse)>,
}

fn is_archive_mark(item: &HistoryItem) -> bool {
    matches!(item, HistoryItem::Archived(_))
}

impl History {
    /// Protects the records after `range` for an archiver, or with `None` stops that.
    pub fn acknowledge_archive(&mut self, range: Option<ArchivedRange>) {
        let Some(certified) = self.certified.as_ref().map(|header| header.sequence()) else {
            return;
        };
        let known = self.index.get_archived_sequence();
        if range.is_some_and(|range| !self.is_acceptable_range(range)) {
            self.has_archiver_reported &= known.is_none();
            return;
        }
        (self.has_archiver_reported, self.acknowledgement_expires_at) = (true, None);
        // Of several archivers, the most advanced one shows which records are safe.
        self.set_archived_sequence(
            range.map(|range| range.last.min(certified).max(known.unwrap_or(range.base))),
        );
    }

    /// An archive that begins after the position does not have the records in between, and one that
    /// lacks a discarded record cannot continue.
    fn is_acceptable_range(&self, range: ArchivedRange) -> bool {
        match self.index.get_archived_sequence() {
            Some(known) => range.base <= known,
            None => {
                range.last >= self.get_discarded_sequence()
                    && self.inventories.is_every_position_from(range.base)
            }
        }
    }

    /// Returns whether this process has heard from an archiver, which has since detached.
    fn has_seen_detachment(&self) -> bool {
        self.has_archiver_reported && self.get_archived_sequence().is_none()
    }

    /// Returns the archiver's last record, even if this replica has released later ones.
    pub fn get_archived_sequence(&self) -> Option<Sequence> {
        self.index.get_archived_sequence()
    }

    /// Returns whether an archiver may be attached although [`Self::get_archived_sequence`] is `None`.
    pub fn is_attachment_unknown(&self) -> bool {
        self.get_archived_sequence().is_none()
            && !self.has_seen_detachment()
            && !self.inventories.is_archiver_detached(None)
    }

    /// Returns the former versions of datasets that an archiver behind the most advanced one may need.
    /// Like its records, they stay for the retention, and up to the size limit.
    pub fn list_retained_datasets(&self, table: &DatasetTable) -> Vec<DatasetVersion> {
        let Some(archived) = self.get_archived_sequence() else { return Vec::new() };
        let (discarded, mut free_bytes) = (self.get_discarded_sequence(), self.get_max_bytes());
        let versions = table.iter_unarchived_versions(Some(discarded));
        let versions = Vec::from_iter(versions.filter(|&(_, removed_at)| removed_at <= archived));
        let fitting = versions.into_iter().rev().map_while(|(version, _)| {
            free_bytes = free_bytes.checked_sub(version.content.byte_count)?;
            Some(version)
        });
        let is_deleted = |number| {
            self.missing_datasets.contains(&number) && self.inventories.is_dataset_absent(number)
        };
        fitting.filter(|version| !is_deleted(version.number)).collect()
    }

    /// Answers with the archiver's position once it is synced. `None` means that the answer follows.
    pub fn confirm_archived_sequence(&mut self, requester: Requester) -> Option<QueryResponse> {
        let response = QueryResponse::ArchiveAcknowledged(self.index.get_archived_sequence());
        let queue = if self.next_write.items.iter().any(is_archive_mark) {
            &mut self.confirmations.after_next_write
        } else if self.is_writing {
            &mut self.confirmations.after_running_write
        } else {
            return Some(response);
        };
        if queue.len() < MAX_CONFIRMATION_COUNT {
            queue.push((requester, response));
        }
        None
    }

    /// Takes the archiver's position from the peers, since this replica may have missed an
    /// acknowledgement or a detachment, or have lost its disk while the archiver is away.
    pub(super) fn adopt_archived_sequence(&mut self, now: LocalTime) {
        // Right after a detachment, the peers' inventories still name the archiver.
        if self.has_archiver_reported
            && now < *self.acknowledgement_expires_at.get_or_insert(now + STALL_TIMEOUT)
        {
            return;
        }
        let (known, confirmed) =
            (self.index.get_archived_sequence(), self.inventories.get_archived_sequence());
        let is_detached = known.is_some() && self.inventories.is_archiver_detached(known);
        // Faulty replicas and those that missed a detachment must not undo it, which would stop all clients.
        if self.has_seen_detachment() && !self.inventories.is_attachment_confirmed() {
            return;
        }
        if confirmed > known || is_detached {
            self.set_archived_sequence(confirmed);
        }
    }

    /// Returns the last record that no archiver needs.
    pub fn get_last_releasable_sequence(&self) -> Sequence {
        match self.get_archived_sequence() {
            Some(archived) => archived,
            None if self.is_attachment_unknown() => Sequence(0),
            None => Sequence(u64::MAX),
        }
    }

    fn set_archived_sequence(&mut self, sequence: Option<Sequence>) {
        let previous = self.index.get_archived_sequence();
        self.index.set_archived_sequence(sequence);
        if previous.is_some() != sequence.is_some() {
            self.shares.clear_charges();
        }
        if previous != sequence {
            self.update_own_refusals(self.measure_space(0));
            self.next_write.items.retain(|item| !is_archive_mark(item));
            self.next_write.items.push(HistoryItem::Archived(sequence));
        }
    }
}
