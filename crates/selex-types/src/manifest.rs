//! The summary of a checkpoint that its root covers, and its encoding in each state version.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::STATE_VERSION;
use crate::{ControlState, Digest, Height, Membership, Revision, Rules, Sequence, Timestamp};

/// A checkpoint's position in the order: the end of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub height: Height,
    pub block_digest: Digest,
    pub time: Timestamp,
    /// The last request that the checkpoint covers.
    pub sequence: Sequence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartitionInfo {
    pub digest: Digest,
    pub byte_count: u64,
}

impl PartitionInfo {
    pub fn compute(partition: &[u8]) -> Self {
        Self { digest: Digest::compute_sha256(&[partition]), byte_count: partition.len() as u64 }
    }
}

/// What a proof needs of a manifest. From [`Revision::R4`] on, its digest is the checkpoint's root, so
/// a proof does not show the sizes of other clients' tables.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestSummary {
    pub history: crate::HistoryPosition,
    pub membership: Membership,
    pub next_membership: Option<Membership>,
    manifest_digest: Digest,
}

impl ManifestSummary {
    pub fn compute_root(&self) -> Digest {
        Digest::of_value("selex checkpoint summary", self)
    }
}

/// All that a checkpoint's root covers directly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub position: Position,
    /// The running hash of every [`crate::HistoryRecord`] up to `position`.
    pub history_digest: Digest,
    pub control: ControlState,
    pub partitions: Vec<PartitionInfo>,
}

impl Manifest {
    /// Returns the version of the manifest's encoding. A state keeps that of its release until it
    /// applies a newer request, so its root and the signatures on it stay valid.
    pub fn get_state_version(&self) -> u16 {
        self.control.rules.revision.get_state_version()
    }

    pub fn compute_root(&self) -> Digest {
        self.summarize().map_or_else(|| self.compute_digest(), |summary| summary.compute_root())
    }

    /// Returns `None` for a state of a release before 0.5.
    pub fn summarize(&self) -> Option<ManifestSummary> {
        self.control.rules.revision.has_manifest_summary().then(|| ManifestSummary {
            history: crate::HistoryPosition::from_manifest(self),
            membership: self.control.membership.clone(),
            next_membership: self.control.next_membership.clone(),
            manifest_digest: self.compute_digest(),
        })
    }

    fn compute_digest(&self) -> Digest {
        Digest::of_value("selex checkpoint", self)
    }

    /// Returns how many partitions are object tables. They precede the client tables.
    pub fn count_object_tables(&self) -> usize {
        2 * usize::from(self.control.parameters.bucket_count)
    }
}

impl BorshSerialize for Manifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let ControlState {
            parameters,
            membership,
            next_membership,
            replicas,
            rules,
            ordered_losses,
            retired_keys,
        } = &self.control;
        let version = self.get_state_version();
        (version, self.position, self.history_digest).serialize(writer)?;
        (parameters, membership, next_membership, replicas).serialize(writer)?;
        rules.write_fields(writer)?;
        if rules.revision.has_retired_keys() {
            (ordered_losses, retired_keys).serialize(writer)?;
        }
        self.partitions.serialize(writer)
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let version = u16::deserialize_reader(reader)?;
        let has_version = |revision: &Revision| revision.get_state_version() == version;
        let Some(revision) = Revision::ALL.into_iter().find(has_version) else {
            let oldest_version = Revision::R0.get_state_version();
            return Err(io::Error::other(format!(
                "the state has format version {version}; this release reads versions \
                 {oldest_version} to {STATE_VERSION}"
            )));
        };
        let (position, history_digest, parameters, membership, next_membership) =
            BorshDeserialize::deserialize_reader(reader)?;
        let replicas = crate::deserialize_list::<{ crate::limits::MAX_REPLICA_COUNT }, _>(reader)?;
        let rules = Rules::read_fields(revision, reader)?;
        let (ordered_losses, retired_keys) = match revision.has_retired_keys() {
            true => BorshDeserialize::deserialize_reader(reader)?,
            false => Default::default(),
        };
        let control = ControlState {
            parameters,
            membership,
            next_membership,
            replicas,
            rules,
            ordered_losses,
            retired_keys,
        };
        let partitions = Vec::deserialize_reader(reader)?;
        Ok(Self { position, history_digest, control, partitions })
    }
}
