//! What a build can speak and apply. docs/upgrades.md describes how a release adds a version.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{LogicVersion, Revision, WorkerId};

/// Consecutive wire versions of one protocol.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct VersionRange {
    pub min: u8,
    pub max: u8,
}

impl VersionRange {
    /// Returns the newest version in both ranges.
    pub fn find_common_version(self, other: Self) -> Option<u8> {
        Some(self.max.min(other.max)).filter(|&version| version >= self.min.max(other.min))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "{}", self.min),
            false => write!(formatter, "{}-{}", self.min, self.max),
        }
    }
}

/// The versions that one process implements. The default is [`Self::BUILD`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct SupportedVersions {
    /// The number of the newest [`Revision`].
    pub max_revision: u8,
    /// Between a client and a coordinator.
    pub client: VersionRange,
    /// Between replicas: their coordinators, and their workers' fetches.
    pub peer: VersionRange,
    /// Between a coordinator and its own workers.
    pub worker: VersionRange,
}

impl SupportedVersions {
    pub const BUILD: Self = Self {
        max_revision: Revision::NEWEST as u8,
        client: VersionRange { min: 6, max: 7 },
        peer: VersionRange { min: 6, max: 7 },
        worker: VersionRange { min: 6, max: 7 },
    };
}

impl Default for SupportedVersions {
    fn default() -> Self {
        Self::BUILD
    }
}

/// The newest versions that a coordinator and all its expected workers are known to implement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommonVersions {
    pub logic: LogicVersion,
    /// The number of a [`Revision`].
    pub revision: u8,
}

/// A replica's part of [`crate::ReplicaStatus`] about versions.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct VersionStatus {
    /// The number of the revision in force.
    pub revision: u8,
    /// See [`CommonVersions`].
    pub common_revision: u8,
    pub coordinator: SupportedVersions,
    /// The connected workers.
    pub workers: Vec<(WorkerId, SupportedVersions)>,
    /// The oldest wire version of a connected client.
    pub oldest_client_version: Option<u8>,
}
