//! Derives what the archivers still need from their positions in the latest certified checkpoint.

use selex_types::{ArchiverTable, DatasetTable, DatasetVersion, Rules, Sequence, UnnamedArchiver};

use super::History;

impl History {
    /// Returns the last record of the slowest archiver, even if this replica has released later ones.
    pub fn get_archived_sequence(&self) -> Option<Sequence> {
        self.index.get_archived_sequence()
    }

    /// Returns the last record that no archiver needs.
    pub fn get_last_releasable_sequence(&self) -> Sequence {
        match self.is_attachment_unknown() {
            true => Sequence(0),
            false => self.get_archived_sequence().unwrap_or(Sequence(u64::MAX)),
        }
    }

    /// Returns the former versions of datasets that an unnamed archiver behind the most advanced one
    /// may need. Like its records, they stay for the retention, and up to the size limit.
    pub fn list_retained_datasets(&self, table: &DatasetTable) -> Vec<DatasetVersion> {
        let Some(archived) = self.get_archived_sequence() else { return Vec::new() };
        let (discarded, mut free_bytes) = (self.get_discarded_sequence(), self.get_max_bytes());
        let may_be_needed = match self.get_archivers().unnamed {
            UnnamedArchiver::Replaced(sequence) => discarded < sequence,
            _ => self.get_unnamed_sequence().is_some(),
        };
        let versions = table.iter_unarchived_versions(may_be_needed.then_some(discarded));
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

    pub(super) fn get_rules(&self) -> Option<&Rules> {
        Some(&self.certified.as_ref()?.manifest.control.rules)
    }

    pub(super) fn get_archivers(&self) -> &ArchiverTable {
        &self.get_rules().unwrap_or(Rules::UNVERSIONED).archivers
    }

    pub(super) fn get_unnamed_sequence(&self) -> Option<Sequence> {
        self.reported_sequence.filter(|_| self.may_have_unnamed_archiver())
    }

    /// Returns the request after which the slowest archiver lags.
    pub(super) fn find_lag_base(&self) -> Option<Sequence> {
        let sequences = self.get_archivers().entries.iter().map(|entry| entry.current_sequence);
        sequences.chain(self.get_unnamed_sequence()).min()
    }

    /// Call it when a position may have changed.
    pub(super) fn update_archived_sequence(&mut self) {
        let slowest = self.get_archivers().find_slowest().map(|entry| entry.archived_sequence);
        if !self.may_have_unnamed_archiver() {
            // A peer at an earlier checkpoint would take a missing position for a detachment.
            self.set_reported_sequence(slowest);
        }
        let sequence = slowest.into_iter().chain(self.reported_sequence).min();
        let previous = self.index.get_archived_sequence();
        if previous.is_some() != sequence.is_some() {
            self.shares.clear_charges();
        }
        if previous != sequence {
            self.index.set_archived_sequence(sequence);
            self.update_own_refusals(self.measure_space(0));
        }
    }
}
