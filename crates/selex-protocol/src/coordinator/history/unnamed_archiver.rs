//! Exchanges the position of the [`selex_types::UnnamedArchiver`] with the archivers and the peers.
//!
//! A replica without a position may have lost its disk or missed the attachment. It releases nothing
//! until its peers have reported the position, or 2f + 1 replicas deny that there is one.

use selex_types::timing::STALL_TIMEOUT;
use selex_types::{ArchivedRange, HistoryItem, LocalTime, QueryResponse, Rules, Sequence};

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
        let certified = self.certified.as_ref().filter(|_| self.may_have_unnamed_archiver());
        let Some(certified) = certified.map(|header| header.sequence()) else { return };
        let known = self.reported_sequence;
        if range.is_some_and(|range| !self.is_acceptable_range(range)) {
            self.has_archiver_reported &= known.is_none();
            return;
        }
        (self.has_archiver_reported, self.acknowledgement_expires_at) = (true, None);
        // Of several archivers, the most advanced one shows which records are safe.
        self.set_reported_sequence(
            range.map(|range| range.last.min(certified).max(known.unwrap_or(range.base))),
        );
        self.update_archived_sequence();
    }

    /// An archive that begins after the position does not have the records in between, and one that
    /// lacks a discarded record cannot continue.
    fn is_acceptable_range(&self, range: ArchivedRange) -> bool {
        match self.reported_sequence {
            Some(known) => range.base <= known,
            None => {
                range.last >= self.get_discarded_sequence()
                    && self.inventories.is_every_position_from(range.base)
            }
        }
    }

    /// Returns whether this process has heard from an archiver, which has since detached.
    fn has_seen_detachment(&self) -> bool {
        self.has_archiver_reported && self.reported_sequence.is_none()
    }

    /// Returns whether the replicated state may lack an archiver.
    pub(super) fn may_have_unnamed_archiver(&self) -> bool {
        self.get_rules().is_none_or(Rules::may_have_unnamed_archiver)
    }

    /// Returns whether an archiver may be attached whose position this replica does not know.
    pub fn is_attachment_unknown(&self) -> bool {
        self.may_have_unnamed_archiver()
            && self.reported_sequence.is_none()
            && !self.has_seen_detachment()
            && !self.inventories.is_archiver_detached(None)
    }

    /// Answers with the archiver's position once it is synced. `None` means that the answer follows.
    pub fn confirm_archived_sequence(&mut self, requester: Requester) -> Option<QueryResponse> {
        let response = QueryResponse::ArchiveAcknowledged(self.get_unnamed_sequence());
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
        if !self.may_have_unnamed_archiver() {
            return;
        }
        // Right after a detachment, the peers' inventories still name the archiver.
        if self.has_archiver_reported
            && now < *self.acknowledgement_expires_at.get_or_insert(now + STALL_TIMEOUT)
        {
            return;
        }
        let (known, confirmed) = (self.reported_sequence, self.inventories.get_archived_sequence());
        let is_detached = known.is_some() && self.inventories.is_archiver_detached(known);
        // Faulty replicas and those that missed a detachment must not undo it, which would stop all clients.
        if self.has_seen_detachment() && !self.inventories.is_attachment_confirmed() {
            return;
        }
        if confirmed > known || is_detached {
            self.set_reported_sequence(confirmed);
            self.update_archived_sequence();
        }
    }

    pub(super) fn set_reported_sequence(&mut self, sequence: Option<Sequence>) {
        if std::mem::replace(&mut self.reported_sequence, sequence) != sequence {
            self.next_write.items.retain(|item| !is_archive_mark(item));
            self.next_write.items.push(HistoryItem::Archived(sequence));
        }
    }
}
