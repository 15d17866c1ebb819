//! A set of distinct replicas: the one way that votes are counted.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ReplicaId;

/// A bit set of replicas. An identifier past the largest possible slot is never a member.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(from = "Vec<ReplicaId>", into = "Vec<ReplicaId>")]
pub struct ReplicaSet(u64);

impl ReplicaSet {
    pub const EMPTY: Self = Self(0);

    /// Returns the replicas from 0 to `replica_count - 1`.
    pub fn all(replica_count: usize) -> Self {
        Self(((1u128 << replica_count.min(64)) - 1) as u64)
    }

    pub fn single(replica: ReplicaId) -> Self {
        Self(1u64.checked_shl(replica.0.into()).unwrap_or(0))
    }

    /// Adds `replica`, and returns whether it was absent.
    pub fn insert(&mut self, replica: ReplicaId) -> bool {
        let previous = *self;
        *self = self.union(Self::single(replica));
        *self != previous
    }

    pub fn remove(&mut self, replica: ReplicaId) {
        *self = self.without(replica);
    }

    pub fn without(self, replica: ReplicaId) -> Self {
        self.difference(Self::single(replica))
    }

    pub fn contains(self, replica: ReplicaId) -> bool {
        self.0 & Self::single(replica).0 != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ReplicaId> + Clone {
        let mut remaining = self.0;
        std::iter::from_fn(move || {
            let replica = (remaining != 0).then(|| ReplicaId(remaining.trailing_zeros() as u8))?;
            remaining &= remaining - 1;
            Some(replica)
        })
    }
}

impl FromIterator<ReplicaId> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(replicas: I) -> Self {
        replicas.into_iter().map(Self::single).fold(Self::EMPTY, Self::union)
    }
}

impl From<Vec<ReplicaId>> for ReplicaSet {
    fn from(replicas: Vec<ReplicaId>) -> Self {
        replicas.into_iter().collect()
    }
}

impl From<ReplicaSet> for Vec<ReplicaId> {
    fn from(replicas: ReplicaSet) -> Self {
        replicas.iter().collect()
    }
}

impl std::fmt::Debug for ReplicaSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter().map(|replica| replica.0)).finish()
    }
}
