//! Tracks the archiver's position, and protects the records that it lacks.

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{ArchivedRange, HistoryItem, LocalTime, QueryResponse, Sequence};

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
        let Some(certified) = &self.certified else { return };
        let known = self.index.get_archived_sequence();
        // An archive that begins after the position does not have the records in between.
        self.has_archiver_reported =
            range.zip(known).is_none_or(|(range, known)| range.base <= known);
        if !self.has_archiver_reported {
            return;
        }
        self.acknowledgement_expires_at = None;
        // Of several archivers, the most advanced one shows which records are safe.
        self.set_archived_sequence(
            range
                .map(|range| range.last.min(certified.sequence()).max(known.unwrap_or(range.base))),
        );
    }

    /// Returns whether this process has heard from an archiver, which has since detached.
    pub(super) fn has_seen_detachment(&self) -> bool {
        self.has_archiver_reported && self.get_archiver_position().is_none()
    }

    /// Returns the last record of an archiver for which the later ones are protected.
    pub fn get_archived_sequence(&self) -> Option<Sequence> {
        self.index.get_archived_sequence()
    }

    /// Returns the archiver's last record, even if this replica has released later ones.
    pub(super) fn get_archiver_position(&self) -> Option<Sequence> {
        self.index.get_archived_sequence().or(self.passed_archived_sequence)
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
        let is_detached = known.is_some_and(|sequence| match self.has_archiver_reported {
            true => self.inventories.is_detachment_confirmed(sequence),
            false => self.inventories.is_archiver_detached(known),
        });
        // Faulty replicas and those that missed a detachment must not undo it, which would stop all clients.
        if self.has_seen_detachment() && !self.inventories.is_attachment_confirmed() {
            return;
        }
        if confirmed > known || is_detached {
            self.set_archived_sequence(confirmed);
        }
    }

    /// Returns the last record that may be released for its age.
    pub(super) fn get_last_expirable_sequence(&self) -> Sequence {
        match self.get_archiver_position() {
            Some(archived) => archived,
            None if self.inventories.is_archiver_detached(None) => Sequence(u64::MAX),
            None => Sequence(0),
        }
    }

    pub(super) fn set_archived_sequence(&mut self, mut sequence: Option<Sequence>) {
        // An archiver that lacks a released record has a gap, which no share can prevent anymore.
        let released = self.index.get_released_sequence();
        self.passed_archived_sequence = sequence.take_if(|last| *last < released);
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
