//! Tracks the archiver's position, and protects the records that it lacks.

use selex_types::{ClientId, HistoryItem, Sequence};

use super::{History, count_bytes};

impl History {
    /// Protects the records after `archived` for an archiver, or with `None` stops that.
    pub fn acknowledge_archive(&mut self, archived: Option<Sequence>) {
        let Some(certified) = &self.certified else { return };
        self.has_archiver_reported = true;
        // Of several archivers, the most advanced one shows which records are safe.
        let known = self.index.get_archived_sequence().unwrap_or_default();
        self.set_archived_sequence(archived.map(|last| last.min(certified.sequence()).max(known)));
    }

    /// Lists the clients that have used up their share of the records that an archiver lacks.
    pub fn list_over_share_clients(&self) -> Vec<ClientId> {
        self.shares.get_over_share_clients().to_vec()
    }

    /// Takes the archiver's position from the peers, since this replica may have been down or have
    /// lost its disk while the archiver is away.
    pub(super) fn adopt_archived_sequence(&mut self) {
        // Right after a detachment, the peers' inventories still name the archiver.
        if self.has_archiver_reported {
            return;
        }
        let (known, confirmed) =
            (self.index.get_archived_sequence(), self.inventories.get_archived_sequence());
        if confirmed > known || (known.is_some() && self.inventories.is_archiver_detached(known)) {
            self.set_archived_sequence(confirmed);
        }
    }

    /// Returns the last record that may be released for its age.
    pub(super) fn get_last_expirable_sequence(&self) -> Sequence {
        match self.index.get_archived_sequence().or(self.passed_archived_sequence) {
            Some(archived) => archived,
            None if self.inventories.is_archiver_detached(None) => Sequence(u64::MAX),
            None => Sequence(0),
        }
    }

    pub(super) fn get_unarchived_bytes(&self) -> u64 {
        let is_attached = self.index.get_archived_sequence().is_some();
        let queued_bytes = if is_attached { count_bytes(&self.queued_chunks) } else { 0 };
        self.index.get_unarchived_bytes() + queued_bytes as u64
    }

    pub(super) fn set_archived_sequence(&mut self, mut sequence: Option<Sequence>) {
        // An archiver that lacks a released record has a gap, which no share can prevent anymore.
        let released = self.index.get_released_sequence();
        self.passed_archived_sequence = sequence.take_if(|last| *last < released);
        let was_attached = self.index.get_archived_sequence().is_some();
        self.index.set_archived_sequence(sequence);
        self.shares.update_shares(self.get_unarchived_bytes(), self.get_max_bytes());
        if was_attached != sequence.is_some() {
            self.next_write.items.push(HistoryItem::Archived(sequence));
        }
    }
}
