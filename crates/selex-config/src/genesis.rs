//! The public file from which each machine loads its own share of the initial state.

use selex_types::{
    AdditionalKey, ClientId, ClientProfile, ClientRecord, Digest, Sequence, WorkerId,
};
use serde::{Deserialize, Serialize};

use crate::file::ConfigFile;

/// The contents of `genesis.toml`: all of the initial state except its objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisConfig {
    /// The last request that the state includes. It is 0 unless the cluster is restored.
    #[serde(default)]
    pub sequence: Sequence,
    /// Identifies the imported or restored state, so that no machine loads another. Files of
    /// releases up to 0.3 lack it.
    pub state_digest: Option<Digest>,
    /// The standbys of each bucket. Without it there are f.
    pub standby_count: Option<u8>,
    /// The initial workers of each replica, among which its buckets are divided.
    pub workers: Vec<Vec<InitialWorker>>,
    pub clients: Vec<InitialClient>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitialWorker {
    pub id: WorkerId,
    /// Only its ratio to that of the replica's other workers matters.
    pub thread_count: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitialClient {
    pub id: ClientId,
    #[serde(default)]
    pub is_revoked: bool,
    /// The objects that already count against the client's quota.
    #[serde(default)]
    pub created_object_count: u64,
    pub profile: ClientProfile,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub additional_keys: Vec<AdditionalKey>,
}

impl InitialClient {
    /// Leaves out the sessions of `record`.
    pub fn from_record(id: ClientId, record: &ClientRecord) -> Self {
        let ClientRecord { is_revoked, created_object_count, .. } = *record;
        let (profile, additional_keys) = (record.profile.clone(), record.additional_keys.clone());
        Self { id, is_revoked, created_object_count, profile, additional_keys }
    }

    pub fn into_record(self) -> ClientRecord {
        let Self { id: _, is_revoked, created_object_count, profile, additional_keys } = self;
        ClientRecord {
            is_revoked,
            created_object_count,
            additional_keys,
            ..ClientRecord::new(profile)
        }
    }
}

impl ConfigFile for GenesisConfig {}
