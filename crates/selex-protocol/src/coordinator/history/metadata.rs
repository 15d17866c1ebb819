//! Keeps what the history shows about its own past, after the items that showed it are gone.

use selex_types::{CertificateCount, HistoryItem, HistoryMetadata, HistoryPosition};

use super::History;

impl History {
    /// Returns whether the disk still has the certificates that it had when they were last complete.
    /// Only then does a missing one suggest that it never existed.
    pub(super) fn has_kept_certificates(&self) -> bool {
        self.metadata.certificates.is_some_and(|expected| {
            self.count_certificates(expected.last_epoch).count >= expected.count
        })
    }

    /// Call it before records are released.
    pub(super) fn update_metadata(&mut self) {
        let Some(certified) = &self.certified else { return };
        let epoch = certified.membership().epoch;
        if self.certificates.is_complete(&self.index, epoch) {
            self.metadata.certificates = Some(self.count_certificates(epoch));
        } else if !certified.manifest.control.rules.revision.has_history_metadata() {
            // An earlier release wrote no metadata.
            self.metadata.certificates.get_or_insert_default();
        }
        let position = HistoryPosition::from_manifest(&certified.manifest);
        self.metadata.origin_sequence = (self.metadata.origin_sequence)
            .or(position.is_origin().then_some(position.sequence))
            .or_else(|| self.index.find_origin_sequence())
            .or_else(|| self.inventories.find_origin_sequence());
        let is_needed = epoch > 0 || self.metadata.origin_sequence.is_some();
        if is_needed && self.queued_metadata != self.metadata {
            self.queued_metadata = self.metadata;
            self.next_write.permanent_items.push(HistoryItem::Metadata(self.metadata));
        }
    }

    /// Makes the next update write the metadata again, since its item is damaged.
    pub(super) fn rewrite_metadata(&mut self) {
        self.queued_metadata = HistoryMetadata::default();
    }

    fn count_certificates(&self, last_epoch: u64) -> CertificateCount {
        let count = self.index.iter_epochs().take_while(|&epoch| epoch <= last_epoch).count();
        CertificateCount { last_epoch, count: count as u64 }
    }
}
