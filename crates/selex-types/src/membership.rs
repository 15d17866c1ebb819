//! The replicas of a cluster.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_REPLICA_COUNT, MAX_TEXT_BYTES};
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
    #[borsh(
        deserialize_with = "crate::deserialize_list::<{ crate::limits::MAX_REPLICA_COUNT }, _>"
    )]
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

    /// Checks what every configuration file and every ordered membership must satisfy.
    pub fn validate(&self) -> Result<(), String> {
        check_replica_count(self.members.len())?;
        let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for Member { key, peer_address, client_address } in &self.members {
            key.validate()?;
            if !keys.insert(key) {
                return Err(format!("two members have the key {key}"));
            }
            for (field, address) in
                [("peer_address", peer_address), ("client_address", client_address)]
            {
                check_address(field, address)?;
                if !addresses.insert(address) {
                    return Err(format!("the address {address} is used twice"));
                }
            }
        }
        Ok(())
    }

    pub fn quorums(&self) -> Quorums {
        Quorums { replica_count: self.members.len() }
    }
}

/// Checks that `replica_count` is 3f + 1, and within the limit.
pub fn check_replica_count(replica_count: usize) -> Result<(), String> {
    if replica_count % 3 == 1 && (4..=MAX_REPLICA_COUNT).contains(&replica_count) {
        return Ok(());
    }
    Err(format!(
        "the replica count is {replica_count}; expected 3f + 1 with f of at least 1 \
         (4, 7, 10, ... {MAX_REPLICA_COUNT})"
    ))
}

/// Checks that `address`, the value of `key`, has the form `host:port`.
pub fn check_address(key: &str, address: &str) -> Result<(), String> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    if is_valid && address.len() <= MAX_TEXT_BYTES {
        return Ok(());
    }
    Err(format!("{key} is {address:?}; expected host:port with a port from 1 to 65535"))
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
