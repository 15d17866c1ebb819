//! What a build can speak and apply. docs/upgrades.md describes how a release adds a version.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Revision;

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
        client: VersionRange { min: 6, max: 6 },
        peer: VersionRange { min: 6, max: 6 },
        worker: VersionRange { min: 6, max: 6 },
    };
}

impl Default for SupportedVersions {
    fn default() -> Self {
        Self::BUILD
    }
}
