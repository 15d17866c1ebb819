//! The public cluster file.

use selex_types::limits::MAX_BUCKET_COUNT;
use selex_types::{ClusterId, ExecutionMode, Member, Membership, Parameters, ReplicaId, Sequence};
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::file::{ConfigFile, check_range};

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub id: ClusterId,
    #[serde(with = "ParametersTable")]
    pub parameters: Parameters,
    /// A trusted starting point. Clients and replicas learn later memberships from the cluster.
    pub membership: Membership,
    /// The clusters from which this one was restored, directly or not, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restored_from: Vec<SourceCluster>,
}

/// A cluster from which another was restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceCluster {
    pub id: ClusterId,
    /// The last of its requests that the restore kept.
    pub sequence: Sequence,
}

impl ClusterConfig {
    pub fn get_member(&self, replica: ReplicaId) -> Result<&Member, ConfigError> {
        let replica_count = self.membership.members.len();
        let error = ConfigError::UnknownReplica { replica, replica_count };
        self.membership.get_member(replica).ok_or(error)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Parameters", deny_unknown_fields)]
struct ParametersTable {
    execution: ExecutionMode,
    bucket_count: u16,
    checkpoint_interval_ms: u32,
    #[serde(serialize_with = "hex::serialize", deserialize_with = "deserialize_hex")]
    service: bytes::Bytes,
}

fn deserialize_hex<'de, D: serde::Deserializer<'de>>(input: D) -> Result<bytes::Bytes, D::Error> {
    hex::deserialize::<_, Vec<u8>>(input).map(Into::into)
}

impl ConfigFile for ClusterConfig {
    fn validate(&self) -> Result<(), String> {
        let Parameters { bucket_count, checkpoint_interval_ms, .. } = self.parameters;
        check_range("bucket_count", bucket_count, 2, MAX_BUCKET_COUNT)?;
        check_range("checkpoint_interval_ms", checkpoint_interval_ms, 10, 60_000)?;
        self.membership.validate()
    }
}

/// The contents of `membership.toml`: a later membership that a client or a replica has learned.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMembership {
    /// Release 0.1 did not store it.
    pub cluster: Option<ClusterId>,
    #[serde(flatten)]
    pub membership: Membership,
}

impl StoredMembership {
    /// Returns whether this is a later membership of `cluster`. After a restore, the file may be
    /// left from the old cluster, whose keys must not be trusted anymore.
    pub fn supersedes(&self, cluster: &ClusterConfig) -> bool {
        // A restored cluster has only new keys.
        let has_common_member =
            || !self.membership.find_common_replicas(&cluster.membership).is_empty();
        self.membership.epoch > cluster.membership.epoch
            && self.cluster.map_or_else(has_common_member, |id| id == cluster.id)
    }
}

impl ConfigFile for StoredMembership {
    fn validate(&self) -> Result<(), String> {
        self.membership.validate()
    }
}
