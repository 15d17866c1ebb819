//! Datasets: large immutable files that the replicated state names by digest (docs/datasets.md).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_DATASET_BYTES, MAX_DATASET_COUNT, MAX_DATASET_NAME_BYTES, MAX_FORMER_DATASET_COUNT,
};
use crate::{
    ClusterId, Digest, Membership, ObjectId, Plan, ReplicaId, ReplicaSet, SecretKey, Sequence,
    Signable, Signed,
};

/// Identifies the bytes of a dataset.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct DatasetContent {
    /// The BLAKE3 hash of the bytes, as `b3sum` prints it.
    pub digest: Digest,
    pub byte_count: u64,
}

impl DatasetContent {
    pub fn check_size(byte_count: u64) -> Result<(), String> {
        if !(1..=MAX_DATASET_BYTES).contains(&byte_count) {
            return Err(format!(
                "the dataset has {byte_count} bytes; expected 1 to {MAX_DATASET_BYTES}"
            ));
        }
        Ok(())
    }
}

/// One upload of a dataset.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct DatasetVersion {
    /// Counts the cluster's uploads under all names, from 1.
    pub number: u32,
    #[serde(flatten)]
    pub content: DatasetContent,
}

/// The verified bytes of a version. They start at a multiple of [`crate::limits::DATASET_ALIGNMENT`].
pub struct Dataset {
    pub version: DatasetVersion,
    pub bytes: Bytes,
}

impl std::fmt::Debug for Dataset {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.version.fmt(formatter)
    }
}

/// Returns the input for an access to `object`, which starts empty unless it is a version of a
/// dataset. Returns `None` if `datasets` lacks that version.
pub fn create_absent_input(object: ObjectId, datasets: &[Arc<Dataset>]) -> Option<crate::Object> {
    let Some(number) = object.get_dataset_number() else { return Some(Default::default()) };
    let dataset = datasets.iter().find(|dataset| dataset.version.number == number)?;
    Some(crate::Object::from_dataset(dataset.clone()))
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DatasetEntry {
    pub name: String,
    /// The version that requests read.
    pub active: Option<DatasetVersion>,
    /// The version that is being uploaded.
    pub staged: Option<DatasetVersion>,
}

impl DatasetEntry {
    pub fn iter_versions(&self) -> impl Iterator<Item = DatasetVersion> + use<> {
        self.active.into_iter().chain(self.staged)
    }
}

/// The datasets in the replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DatasetTable {
    pub entries: Vec<DatasetEntry>,
    /// The highest [`DatasetVersion::number`] so far.
    pub last_number: u32,
    /// The latest versions that were active, oldest first, each with the request that removed it.
    pub former_versions: Vec<(DatasetVersion, Sequence)>,
}

impl DatasetTable {
    pub const EMPTY: Self =
        Self { entries: Vec::new(), last_number: 0, former_versions: Vec::new() };

    pub fn check_name(name: &str) -> Result<(), String> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
        if !(1..=MAX_DATASET_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(format!(
                "a dataset's name must have 1 to {MAX_DATASET_NAME_BYTES} of the characters a-z, \
                 0-9, _ and -"
            ));
        }
        Ok(())
    }

    pub fn iter_versions(&self) -> impl Iterator<Item = DatasetVersion> {
        self.entries.iter().flat_map(DatasetEntry::iter_versions)
    }

    pub fn iter_active_versions(&self) -> impl Iterator<Item = DatasetVersion> {
        self.entries.iter().filter_map(|entry| entry.active)
    }

    /// Returns the lowest number of a version that a later request can activate.
    pub fn get_first_pending_number(&self) -> u32 {
        let staged = self.entries.iter().filter_map(|entry| Some(entry.staged?.number));
        staged.min().unwrap_or(self.last_number.saturating_add(1))
    }

    /// Returns the `former_versions` that an archiver at `archived_sequence` may need.
    pub fn iter_unarchived_versions(
        &self,
        archived_sequence: Option<Sequence>,
    ) -> impl Iterator<Item = (DatasetVersion, Sequence)> {
        let former = self.former_versions.iter().copied();
        former
            .filter(move |&(_, removed_at)| archived_sequence.is_some_and(|last| removed_at > last))
    }

    /// Replaces each dataset in `plan` by its active version, if it has one.
    pub fn resolve_plan(&self, plan: &mut Plan) {
        plan.accesses
            .iter_mut()
            .for_each(|access| access.object = self.resolve_object(access.object));
    }

    /// Does that for one object.
    pub fn resolve_object(&self, object: ObjectId) -> ObjectId {
        if !object.is_dataset() {
            return object;
        }
        let active = self.find_entry(object).and_then(|entry| entry.active);
        object.with_dataset_number(active.map(|active| active.number))
    }

    fn find_entry(&self, object: ObjectId) -> Option<&DatasetEntry> {
        let object = object.with_dataset_number(None);
        self.entries.iter().find(|entry| ObjectId::dataset(&entry.name) == object)
    }

    fn find_index(&self, name: &str) -> Result<usize, String> {
        Self::check_name(name)?;
        let index = self.entries.iter().position(|entry| entry.name == name);
        index.ok_or_else(|| format!("there is no dataset {name}"))
    }

    /// See [`crate::AdminCommand::StageDataset`].
    pub fn stage_version(&mut self, name: &str, content: DatasetContent) -> Result<(), String> {
        Self::check_name(name)?;
        DatasetContent::check_size(content.byte_count)?;
        let number = self.last_number.checked_add(1).ok_or("no version number is left")?;
        let index = self.find_index(name).or_else(|_| self.add_entry(name))?;
        let entry = &mut self.entries[index];
        entry.staged.take_if(|staged| staged.content != content);
        if entry.iter_versions().all(|version| version.content != content) {
            entry.staged = Some(DatasetVersion { number, content });
            self.last_number = number;
        }
        Ok(())
    }

    fn add_entry(&mut self, name: &str) -> Result<usize, String> {
        if self.entries.len() >= MAX_DATASET_COUNT {
            return Err(format!("there are {MAX_DATASET_COUNT} datasets, the limit; remove one"));
        }
        if let Some(DatasetEntry { name: other, .. }) = self.find_entry(ObjectId::dataset(name)) {
            return Err(format!("the names {name} and {other} have one hash; choose another name"));
        }
        self.entries.push(DatasetEntry { name: name.into(), active: None, staged: None });
        Ok(self.entries.len() - 1)
    }

    /// See [`crate::AdminCommand::ActivateDataset`].
    pub fn activate_version(
        &mut self,
        name: &str,
        version: DatasetVersion,
        sequence: Sequence,
    ) -> Result<(), String> {
        let index = self.find_index(name)?;
        let entry = &mut self.entries[index];
        if entry.staged != Some(version) {
            return Err(format!(
                "version {} of dataset {name} is not staged; another upload has replaced or activated it",
                version.number
            ));
        }
        let former = std::mem::replace(&mut entry.active, entry.staged.take());
        self.record_removal(former, sequence);
        Ok(())
    }

    /// See [`crate::AdminCommand::RemoveDataset`].
    pub fn remove_dataset(&mut self, name: &str, sequence: Sequence) -> Result<(), String> {
        let entry = self.entries.remove(self.find_index(name)?);
        self.record_removal(entry.active, sequence);
        Ok(())
    }

    /// Returns the entry that leaves `former_versions` if the active version of `name` is removed.
    pub fn find_displaced_version(&self, name: &str) -> Option<(DatasetVersion, Sequence)> {
        self.entries[self.find_index(name).ok()?].active?;
        let is_full = self.former_versions.len() >= MAX_FORMER_DATASET_COUNT;
        is_full.then(|| self.former_versions[0])
    }

    fn record_removal(&mut self, version: Option<DatasetVersion>, sequence: Sequence) {
        self.former_versions.extend(version.map(|version| (version, sequence)));
        if self.former_versions.len() > MAX_FORMER_DATASET_COUNT {
            self.former_versions.remove(0);
        }
    }
}

/// The versions that a worker must have.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DatasetAssignment {
    /// Tasks may read these, so they are also kept in memory.
    pub loaded: Vec<DatasetVersion>,
    /// Those of `loaded` that the service must check, with their names.
    pub staged: Vec<(String, DatasetVersion)>,
    /// Only a backup or an archiver may need these.
    pub retained: Vec<DatasetVersion>,
    /// Other versions up to this number are deleted. A later one may have been staged by a block that
    /// the coordinator has yet to apply again after a restart.
    pub last_deletable_number: u32,
}

/// How much of a version a worker has, or each worker of a replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DatasetProgress {
    pub version: DatasetVersion,
    pub received_bytes: u64,
    /// It is synced to the disk, and was read from there and verified.
    pub is_stored: bool,
    /// Why the service's check has failed, which precedes `is_stored` for a staged version.
    pub rejection: Option<String>,
}

impl DatasetProgress {
    /// Returns the progress of a worker that has none of `version`.
    pub fn new(version: DatasetVersion) -> Self {
        Self { version, received_bytes: 0, is_stored: false, rejection: None }
    }
}

/// A replica's statement that each of its workers has stored a staged version, which the service accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DatasetStatement {
    pub replica: ReplicaId,
    pub version: DatasetVersion,
}

impl Signable for DatasetStatement {
    const DOMAIN: &'static str = "selex dataset statement";
}

impl DatasetStatement {
    /// The replicated state does not have the cluster's identifier. A member's key is in one cluster only.
    const CLUSTER: ClusterId = ClusterId([0; 16]);

    pub fn sign_with(self, key: &SecretKey) -> Signed<Self> {
        key.sign(Self::CLUSTER, self)
    }

    /// Returns the members that have signed one of `statements` for `version`.
    pub fn find_signers(
        statements: &[Signed<Self>],
        version: DatasetVersion,
        membership: &Membership,
    ) -> ReplicaSet {
        let valid = statements.iter().take(membership.members.len()).filter(|signed| {
            let member = membership.get_member(signed.body.replica);
            signed.body.version == version
                && member.is_some_and(|it| signed.is_signed_by(Self::CLUSTER, it.key))
        });
        valid.map(|signed| signed.body.replica).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, AccessMode};

    fn create_content(byte_count: u64) -> DatasetContent {
        DatasetContent { digest: Digest::of_bytes(&byte_count.to_le_bytes()), byte_count }
    }

    fn resolve_number(table: &DatasetTable, name: &str) -> Option<u32> {
        let accesses = vec![Access { object: ObjectId::dataset(name), mode: AccessMode::Read }];
        let mut plan = Plan { accesses, cost_us: 0, max_reply_bytes: 0 };
        table.resolve_plan(&mut plan);
        plan.accesses[0].object.get_dataset_number()
    }

    #[test]
    fn only_the_staged_version_can_be_activated_and_only_the_active_one_is_read() {
        let mut table = DatasetTable::default();
        let [first, second] =
            [1, 2].map(|number| DatasetVersion { number, content: create_content(number.into()) });
        table.stage_version("risk", first.content).unwrap();
        table.stage_version("risk", second.content).unwrap();
        table.stage_version("risk", second.content).unwrap();
        assert_eq!(resolve_number(&table, "risk"), None);
        assert!(
            table.activate_version("risk", first, Sequence(1)).unwrap_err().contains("not staged")
        );
        table.activate_version("risk", second, Sequence(2)).unwrap();
        table.stage_version("risk", first.content).unwrap();
        assert_eq!(resolve_number(&table, "risk"), Some(2));
        assert_eq!(resolve_number(&table, "other"), None);
        table.stage_version("risk", second.content).unwrap();
        assert_eq!(Vec::from_iter(table.iter_versions()), [second]);
        table.remove_dataset("risk", Sequence(3)).unwrap();
        assert_eq!((resolve_number(&table, "risk"), table.last_number), (None, 3));
        assert_eq!(table.former_versions, [(second, Sequence(3))]);
    }

    #[test]
    fn only_the_latest_former_versions_are_listed() {
        let mut table = DatasetTable::default();
        for number in 1..=MAX_FORMER_DATASET_COUNT as u32 + 2 {
            let version = DatasetVersion { number, content: create_content(number.into()) };
            table.stage_version("risk", version.content).unwrap();
            table.activate_version("risk", version, Sequence(number.into())).unwrap();
        }
        let count_versions = |archived| table.iter_unarchived_versions(archived).count();
        assert_eq!(table.former_versions[0].0.number, 2);
        assert_eq!(count_versions(Some(Sequence(0))), MAX_FORMER_DATASET_COUNT);
        assert_eq!(count_versions(Some(Sequence(3))), MAX_FORMER_DATASET_COUNT - 1);
        assert_eq!(count_versions(None), 0);
    }

    #[test]
    fn refused_command_changes_nothing() {
        let mut table = DatasetTable::default();
        for (name, byte_count) in [("", 1), ("../a", 1), ("a", 0), ("a", MAX_DATASET_BYTES + 1)] {
            assert!(table.stage_version(name, create_content(byte_count)).is_err());
        }
        assert!(table.remove_dataset("a", Sequence(1)).is_err());
        assert_eq!(table, DatasetTable::EMPTY);
        for index in 0..MAX_DATASET_COUNT {
            table.stage_version(&index.to_string(), create_content(1)).unwrap();
        }
        let expected = table.clone();
        assert!(table.stage_version("a", create_content(1)).unwrap_err().contains("limit"));
        assert_eq!(table, expected);
    }
}
