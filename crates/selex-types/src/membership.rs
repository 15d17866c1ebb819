//! The replicas of a cluster.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Height, PublicKey, ReplicaId, ReplicaSet};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub key: PublicKey,
    /// `host:port` for other replicas' coordinators and for this replica's workers.
    pub peer_address: String,
    /// `host:port` for clients.
    pub client_address: String,
}

/// The n = 3f + 1 members, indexed by [`ReplicaId`], that order blocks from `first_height` on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    pub epoch: u64,
    pub first_height: Height,
    pub members: Vec<Member>,
}

impl Membership {
    pub fn get_member(&self, replica: ReplicaId) -> Option<&Member> {
        self.members.get(replica.index())
    }

    pub fn find_replica(&self, key: PublicKey) -> Option<ReplicaId> {
        let index = self.members.iter().position(|member| member.key == key)?;
        Some(ReplicaId(index as u8))
    }

    /// Returns the slots that have the same key in `other`.
    pub fn find_common_replicas(&self, other: &Self) -> ReplicaSet {
        let pairs = self.quorums().all().iter().zip(self.members.iter().zip(&other.members));
        pairs.filter(|(_, (own, other))| own.key == other.key).map(|(replica, _)| replica).collect()
    }

    pub fn quorums(&self) -> Quorums {
        Quorums { replica_count: self.members.len() }
    }
}

/// The thresholds of a cluster of n = 3f + 1 replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    pub replica_count: usize,
}

impl Quorums {
    /// f.
    pub fn max_faults(self) -> usize {
        self.replica_count.saturating_sub(1) / 3
    }

    /// f + 1: any set of this size includes a correct replica.
    pub fn weak(self) -> usize {
        self.max_faults() + 1
    }

    /// 2f + 1: any two sets of this size share a correct replica.
    pub fn strong(self) -> usize {
        self.replica_count - self.max_faults()
    }

    pub fn all(self) -> ReplicaSet {
        ReplicaSet::all(self.replica_count)
    }
}
