//! The replicated state that is neither an object nor a client.

mod archiver;
mod dataset;

use std::collections::{BTreeMap, BTreeSet};

pub use archiver::*;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use dataset::*;
use serde::{Deserialize, Serialize};

use crate::{
    AbortVote, FaultKind, Membership, ObjectStatement, OrderedLosses, Placement, PublicKey,
    ReplicaId, ReplicaSet, Rules, Signed, Timestamp,
};

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ExecutionMode {
    /// Exactly f + 1 replicas execute, and stale inputs are fetched.
    #[default]
    Selective,
    /// Reference mode: every replica maintains and executes everything.
    Full,
    /// Reference mode: all maintainers of every named object execute, and an input that is newer
    /// than the stable checkpoint is rebuilt from stored requests.
    Replay,
}

impl std::str::FromStr for ExecutionMode {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        <Self as Deserialize>::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// Settings that are fixed when the cluster is created.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parameters {
    pub execution: ExecutionMode,
    /// From 2 to [`crate::limits::MAX_BUCKET_COUNT`].
    pub bucket_count: u16,
    pub checkpoint_interval_ms: u32,
    /// The service's own settings.
    pub service: Bytes,
}

impl Parameters {
    /// Returns the defaults for a state of about `object_count` objects.
    pub fn new(execution: ExecutionMode, object_count: u64, service: Bytes) -> Self {
        let bucket_count = (object_count / 256).next_power_of_two().clamp(64, 4096) as u16;
        Self { execution, bucket_count, checkpoint_interval_ms: 1000, service }
    }
}

/// Its encoding depends on the state version, so [`crate::Manifest`] has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ControlState {
    pub parameters: Parameters,
    pub membership: Membership,
    /// An ordered change whose first height has not been reached.
    pub next_membership: Option<Membership>,
    /// One entry per replica.
    pub replicas: Vec<ReplicaRecord>,
    pub rules: Rules,
    /// Empty before [`crate::Revision::R3`].
    pub ordered_losses: OrderedLosses,
    /// The keys of former members. Empty before [`crate::Revision::R3`].
    pub retired_keys: BTreeSet<PublicKey>,
}

/// The replicated view of one replica's health and load.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaRecord {
    pub demotion: Option<FaultKind>,
    /// When the replica was last demoted or restored.
    pub changed_at: Timestamp,
    /// Recent demotions. Each doubles the wait before endorsements count.
    pub demotion_count: u8,
    /// The time of each replica's latest report that would change this record.
    pub reports: BTreeMap<ReplicaId, Timestamp>,
    /// The estimated cost assigned to this replica beyond that of the least loaded one.
    pub excess_load_us: u64,
}

impl ControlState {
    pub fn new(parameters: Parameters, membership: Membership) -> Self {
        let replicas = vec![ReplicaRecord::default(); membership.members.len()];
        Self {
            parameters,
            membership,
            next_membership: None,
            replicas,
            rules: Rules::default(),
            ordered_losses: OrderedLosses::default(),
            retired_keys: BTreeSet::new(),
        }
    }

    pub fn get_demoted(&self) -> ReplicaSet {
        let replicas = self.membership.quorums().all().iter();
        replicas.filter(|replica| self.replicas[replica.index()].demotion.is_some()).collect()
    }

    /// Returns how a block with the valid `votes` changes `ordered_losses`.
    pub fn list_loss_changes<'a>(
        &self,
        votes: impl Iterator<Item = &'a Signed<AbortVote>>,
    ) -> Vec<ObjectStatement> {
        if !self.rules.revision.has_ordered_failures() {
            return Vec::new();
        }
        self.ordered_losses.list_changes(self.membership.quorums(), votes.map(|vote| &vote.body))
    }

    pub fn create_placement(&self) -> Placement {
        Placement::new(&self.parameters, self.membership.quorums())
            .with_standbys(self.rules.max_standby_count)
    }
}
