//! The archivers for which the replicas keep records and former versions of datasets (docs/backup.md).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ARCHIVER_COUNT, MAX_TEXT_BYTES};
use crate::{ArchiverId, DatasetTable, Sequence};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ArchiverEntry {
    pub id: ArchiverId,
    /// The archive's host and directory, for operators.
    pub location: String,
    /// The archive's last record.
    pub archived_sequence: Sequence,
    /// The later records up to this one are all acknowledgements. They are no lag, and need no
    /// acknowledgement themselves, so an idle cluster stays idle.
    pub current_sequence: Sequence,
}

/// See [`crate::AdminCommand::AcknowledgeArchive`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ArchiveAcknowledgement {
    pub archiver: ArchiverId,
    pub location: String,
    pub archived_sequence: Sequence,
    /// Without this, the command fails unless the archiver is attached.
    pub may_attach: bool,
    /// 2f + 1 replicas have confirmed that this archive continues the [`UnnamedArchiver`].
    pub replaces_unnamed: bool,
    /// The highest position that this copy of the archive may have acknowledged. An entry beyond it is
    /// that of another copy.
    pub previous_sequence: Sequence,
    /// This is a run's first acknowledgement, so at the entry's location an older copy may replace the archive.
    pub may_rewind: bool,
    /// [`DatasetTable::get_first_pending_number`] at `archived_sequence`.
    pub first_pending_dataset: u32,
}

impl ArchiveAcknowledgement {
    /// The end of the error if the archive must first catch up.
    pub const UNPROTECTED_DATASET: &str =
        "the replicas may have deleted a dataset that the later requests activate";
    /// The end of the error if the archive needs an identifier of its own.
    pub const SHARED_IDENTIFIER: &str = "another copy of the archive has advanced that identifier";
}

/// Before [`crate::Revision::R5`], the replicas exchange one position for all archivers, outside the order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum UnnamedArchiver {
    /// The cluster was created or restored under that revision, or has not activated it.
    #[default]
    Absent,
    /// The replicated state does not know that position, so the replicas go on exchanging it.
    Unknown,
    /// The acknowledgement with this sequence number has carried it over.
    Replaced(Sequence),
}

/// The archivers in the replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiverTable {
    pub entries: Vec<ArchiverEntry>,
    pub unnamed: UnnamedArchiver,
    /// The latest consecutive acknowledgements: the request before them, and the last one.
    latest_run: (Sequence, Sequence),
}

impl ArchiverTable {
    pub const EMPTY: Self = Self {
        entries: Vec::new(),
        unnamed: UnnamedArchiver::Absent,
        latest_run: (Sequence(0), Sequence(0)),
    };

    pub fn find_entry(&self, id: ArchiverId) -> Option<&ArchiverEntry> {
        self.entries.iter().find(|entry| entry.id == id)
    }

    /// Returns the archiver with the lowest position.
    pub fn find_slowest(&self) -> Option<&ArchiverEntry> {
        self.entries.iter().min_by_key(|entry| entry.archived_sequence)
    }

    /// Applies `acknowledgement`, which is the request `sequence`.
    pub fn apply_acknowledgement(
        &mut self,
        acknowledgement: &ArchiveAcknowledgement,
        sequence: Sequence,
        datasets: &DatasetTable,
    ) -> Result<(), String> {
        let ArchiveAcknowledgement { archiver: id, archived_sequence, .. } = *acknowledgement;
        let location = acknowledgement.location.clone();
        if location.len() > MAX_TEXT_BYTES || location.contains(char::is_control) {
            return Err(format!(
                "the location must have at most {MAX_TEXT_BYTES} bytes, and no control character"
            ));
        }
        if archived_sequence >= sequence {
            return Err(format!(
                "archived_sequence {archived_sequence} is not before this request, {sequence}"
            ));
        }
        self.check_single_copy(acknowledgement)?;
        self.check_datasets(acknowledgement, datasets)?;
        let entry =
            ArchiverEntry { id, location, archived_sequence, current_sequence: archived_sequence };
        match self.find_index(id) {
            // The position may also fall, since an archive can be restored from an older copy.
            Ok(index) => self.entries[index] = entry,
            Err(error) if !acknowledgement.may_attach => return Err(error),
            Err(_) if self.entries.len() >= MAX_ARCHIVER_COUNT => {
                return Err(format!(
                    "{MAX_ARCHIVER_COUNT} archivers are attached, the limit; detach one"
                ));
            }
            Err(_) => self.entries.push(entry),
        }
        if acknowledgement.replaces_unnamed && self.unnamed == UnnamedArchiver::Unknown {
            self.unnamed = UnnamedArchiver::Replaced(sequence);
        }
        let (base, last) = self.latest_run;
        let base = if last.next() == sequence { base } else { Sequence(sequence.0 - 1) };
        self.latest_run = (base, sequence);
        for entry in self.entries.iter_mut().filter(|entry| entry.archived_sequence >= base) {
            entry.current_sequence = sequence;
        }
        Ok(())
    }

    /// A block-level copy has its original's identifier, and the slower of the two would get a gap.
    fn check_single_copy(&self, acknowledgement: &ArchiveAcknowledgement) -> Result<(), String> {
        let Some(entry) = self.find_entry(acknowledgement.archiver) else { return Ok(()) };
        let is_replaced = acknowledgement.may_rewind && entry.location == acknowledgement.location;
        if entry.archived_sequence > acknowledgement.previous_sequence && !is_replaced {
            let cause = ArchiveAcknowledgement::SHARED_IDENTIFIER;
            return Err(format!("archiver {} is at {}, and {cause}", entry.id, entry.location));
        }
        Ok(())
    }

    /// An archive that needs a deleted dataset would never advance, and so fill the history.
    fn check_datasets(
        &self,
        acknowledgement: &ArchiveAcknowledgement,
        datasets: &DatasetTable,
    ) -> Result<(), String> {
        let archived_sequence = acknowledgement.archived_sequence;
        // The replicas keep each version that an archiver at an earlier position needs.
        let is_protected = self.entries.iter().any(|it| it.archived_sequence <= archived_sequence);
        let mut versions = datasets.iter_unarchived_versions(Some(archived_sequence));
        if !is_protected
            && versions.any(|(version, _)| version.number >= acknowledgement.first_pending_dataset)
        {
            let cause = ArchiveAcknowledgement::UNPROTECTED_DATASET;
            return Err(format!("the archive ends at request {archived_sequence}, and {cause}"));
        }
        Ok(())
    }

    /// See [`crate::AdminCommand::DetachArchiver`].
    pub fn detach_archiver(&mut self, id: ArchiverId) -> Result<(), String> {
        self.entries.remove(self.find_index(id)?);
        Ok(())
    }

    fn find_index(&self, id: ArchiverId) -> Result<usize, String> {
        let index = self.entries.iter().position(|entry| entry.id == id);
        index.ok_or_else(|| format!("archiver {id} is not attached"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_acknowledgement(number: u8, archived: u64) -> ArchiveAcknowledgement {
        ArchiveAcknowledgement {
            archiver: ArchiverId([number; 8]),
            location: "host:/archive".into(),
            archived_sequence: Sequence(archived),
            may_attach: true,
            replaces_unnamed: false,
            previous_sequence: Sequence(archived),
            may_rewind: false,
            first_pending_dataset: 1,
        }
    }

    const NO_DATASETS: &DatasetTable = &DatasetTable::EMPTY;

    #[test]
    fn entry_that_another_copy_has_advanced_is_replaced_only_by_a_new_run_at_its_location() {
        let mut table = ArchiverTable::default();
        table
            .apply_acknowledgement(&create_acknowledgement(1, 20), Sequence(21), NO_DATASETS)
            .unwrap();
        for (location, previous, may_rewind, is_accepted) in [
            ("other:/archive", 20, true, true),
            ("other:/archive", 19, true, false),
            ("host:/archive", 19, true, true),
            ("host:/archive", 19, false, false),
        ] {
            let acknowledgement = ArchiveAcknowledgement {
                location: location.into(),
                previous_sequence: Sequence(previous),
                may_rewind,
                ..create_acknowledgement(1, 25)
            };
            let result =
                table.clone().apply_acknowledgement(&acknowledgement, Sequence(30), NO_DATASETS);
            assert_eq!(result.is_ok(), is_accepted, "{acknowledgement:?}");
        }
    }

    #[test]
    fn position_is_refused_before_the_activation_of_a_dataset_that_no_archiver_keeps() {
        // The archive at each request, where requests 10, 20 and 30 activate a version.
        let mut datasets = DatasetTable::default();
        let mut acknowledgements = Vec::new();
        for sequence in 0..=30 {
            if sequence % 10 == 5 {
                let content =
                    crate::DatasetContent { digest: Default::default(), byte_count: sequence };
                datasets.stage_version("risk", content).unwrap();
            } else if sequence % 10 == 0 && sequence > 0 {
                let version = datasets.entries[0].staged.unwrap();
                datasets.activate_version("risk", version, Sequence(sequence)).unwrap();
            }
            acknowledgements.push(ArchiveAcknowledgement {
                first_pending_dataset: datasets.get_first_pending_number(),
                ..create_acknowledgement(1, sequence)
            });
        }
        for (other_position, first_accepted) in
            [(None, 20), (Some(30), 20), (Some(15), 15), (Some(0), 0)]
        {
            let mut table = ArchiverTable::default();
            if let Some(position) = other_position {
                let other = create_acknowledgement(2, position);
                table.apply_acknowledgement(&other, Sequence(position + 1), NO_DATASETS).unwrap();
            }
            for (position, acknowledgement) in acknowledgements.iter().enumerate() {
                let result =
                    table.clone().apply_acknowledgement(acknowledgement, Sequence(40), &datasets);
                assert_eq!(
                    result.is_ok(),
                    position >= first_accepted,
                    "{position}, {other_position:?}"
                );
            }
        }
    }

    #[test]
    fn archiver_that_lacks_only_acknowledgements_is_current() {
        let mut table = ArchiverTable::default();
        for (sequence, number, archived, expected) in [
            (11, 1, 10, &[11][..]),
            (12, 2, 9, &[12, 9]),
            (13, 2, 12, &[13, 13]),
            (15, 1, 13, &[13, 13]),
            (16, 1, 14, &[16, 13]),
        ] {
            let acknowledgement = create_acknowledgement(number, archived);
            table.apply_acknowledgement(&acknowledgement, Sequence(sequence), NO_DATASETS).unwrap();
            let actual = Vec::from_iter(table.entries.iter().map(|it| it.current_sequence.0));
            assert_eq!(actual, expected, "request {sequence}");
        }
        assert_eq!(table.find_slowest().unwrap().archived_sequence, Sequence(12));
    }

    #[test]
    fn refused_command_changes_nothing() {
        let mut table = ArchiverTable { unnamed: UnnamedArchiver::Unknown, ..Default::default() };
        for number in 1..=MAX_ARCHIVER_COUNT as u8 {
            table
                .apply_acknowledgement(&create_acknowledgement(number, 0), Sequence(1), NO_DATASETS)
                .unwrap();
        }
        let expected = table.clone();
        let create = |number, archived| ArchiveAcknowledgement {
            replaces_unnamed: true,
            ..create_acknowledgement(number, archived)
        };
        for (acknowledgement, cause) in [
            (create(0, 0), "the limit"),
            (create(1, 2), "not before"),
            (ArchiveAcknowledgement { may_attach: false, ..create(0, 0) }, "not attached"),
            (ArchiveAcknowledgement { location: "\n".into(), ..create(1, 0) }, "location"),
            (ArchiveAcknowledgement { location: "a".repeat(513), ..create(1, 0) }, "location"),
        ] {
            let error = table
                .apply_acknowledgement(&acknowledgement, Sequence(2), NO_DATASETS)
                .unwrap_err();
            assert!(error.contains(cause), "{error}");
        }
        assert!(table.detach_archiver(ArchiverId([0; 8])).is_err());
        assert_eq!(table, expected);
    }
}
