//! The public file from which each machine loads its own share of the initial state.

use selex_types::{ClientId, ClientProfile, WorkerId};
use serde::{Deserialize, Serialize};

use crate::file::ConfigFile;

/// The contents of `genesis.toml`: all of the initial state except its objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisConfig {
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
    pub profile: ClientProfile,
}

impl ConfigFile for GenesisConfig {}
