//! A newtype for each identifier and counter.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! define_identifiers {
    ($($(#[$documentation:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    )*};
}
pub(crate) use define_identifiers;

define_identifiers! {
    /// A replica's slot in the membership, from 0 to n - 1.
    ReplicaId(u8);
    /// A worker within one replica.
    WorkerId(u16);
    /// A registered client.
    ClientId(u32);
    /// A client's session: [`crate::limits::SESSION_ID_OFFSET`] plus the block time of its creation,
    /// made unique by the client.
    SessionId(u64);
    /// The position of a request within its session, from 0.
    RequestNumber(u64);
    /// An object. Identifiers below 2^63 are the service's to choose; see [`ObjectId::shared`] and
    /// [`ObjectId::companion`] for the others.
    ObjectId(u64);
    /// A group of objects that have the same maintainers.
    BucketId(u16);
    /// The position of a request in the total order, from 1. Initial objects have version 0.
    Sequence(u64);
    /// The position of a block in the order, from 1. The initial state has height 0.
    Height(u64);
    /// A version of a service's logic. The version in force is replicated state.
    LogicVersion(u32);
}

impl ReplicaId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl BucketId {
    /// The bucket of all shared objects. Every replica maintains it.
    pub const SHARED: Self = Self(0);

    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl LogicVersion {
    /// In force for the requests that release 0.1 ordered, and for no others.
    pub const UNVERSIONED: Self = Self(0);
    /// In force in a new cluster, and from the first request after an upgrade from release 0.1.
    pub const INITIAL: Self = Self(1);

    /// Returns why a build that implements versions up to `max_version` cannot run under this one.
    pub fn check_implemented(self, max_version: Self) -> Result<(), String> {
        if self > max_version {
            return Err(format!(
                "logic version {self} is in force, and this build of the service implements only \
                 versions up to {max_version}; install a newer build"
            ));
        }
        Ok(())
    }
}

impl Sequence {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Height {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// One immutable version of an object: `version` is the last request that declared a write to it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ObjectVersion {
    pub object: ObjectId,
    pub version: Sequence,
}

/// One worker of one replica.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct WorkerAddress {
    pub replica: ReplicaId,
    pub worker: WorkerId,
}
