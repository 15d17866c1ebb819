//! The settings of one process. Relative paths start at the directory of the settings file.

use std::collections::BTreeSet;
use std::path::PathBuf;

use selex_types::check_address;
use selex_types::limits::MAX_WORKER_COUNT;
use selex_types::{PublicKey, WorkerId};
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::file::{ConfigFile, check_range};

/// The worker that runs inside its coordinator's process, under the replica's key.
pub const EMBEDDED_WORKER: WorkerId = WorkerId(0);

const MAX_THREAD_COUNT: u16 = 1024;

/// The contents of `replica.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicaSettings {
    pub data_directory: PathBuf,
    /// Holds the agreement log, ideally on a device of its own. Defaults to where the log is.
    pub agreement_directory: Option<PathBuf>,
    /// Defaults to the member's `peer_address`.
    pub peer_listen_address: Option<String>,
    /// Defaults to the member's `client_address`.
    pub client_listen_address: Option<String>,
    /// Serves `/metrics`, `/livez` and `/readyz`.
    pub metrics_address: Option<String>,
    /// Defaults to loopback, with the port of `metrics_address`.
    pub metrics_listen_address: Option<String>,
    /// Threads for agreement, networking and signature checks. Defaults to 1 per 16 cores with an
    /// embedded worker, and to the core count without one.
    pub protocol_thread_count: Option<u16>,
    /// The shortest wait between a request's first receipt and a substitute for a missing one.
    pub receipt_timeout_ms: u32,
    /// A separate worker that is silent for this long has left.
    pub worker_timeout_ms: u32,
    /// How long the replica keeps ordered requests and their outcomes on disk.
    pub history_retention_s: u32,
    /// The most disk space for that. Defaults to a fifth of the space that the history could use.
    pub history_max_bytes: Option<u64>,
    /// The most memory for the requests that no stable checkpoint covers. Defaults to 5 GiB.
    pub stored_request_bytes: Option<u64>,
    /// Absent on a dedicated coordinator.
    pub embedded_worker: Option<WorkerSettings>,
    /// The separate worker processes that may connect. A running coordinator rereads this list.
    pub workers: Vec<AuthorizedWorker>,
}

impl Default for ReplicaSettings {
    fn default() -> Self {
        Self {
            data_directory: "data".into(),
            agreement_directory: None,
            peer_listen_address: None,
            client_listen_address: None,
            metrics_address: None,
            metrics_listen_address: None,
            protocol_thread_count: None,
            receipt_timeout_ms: 80,
            worker_timeout_ms: 300,
            history_retention_s: 24 * 3600,
            history_max_bytes: None,
            stored_request_bytes: None,
            embedded_worker: None,
            workers: Vec::new(),
        }
    }
}

impl ReplicaSettings {
    /// Checks the settings after flags have changed them.
    pub fn check_overrides(&self) -> Result<(), ConfigError> {
        self.validate().map_err(ConfigError::InvalidOverride)
    }

    /// Lists the embedded worker, if any, and the separate ones.
    pub fn list_worker_ids(&self) -> Vec<WorkerId> {
        let embedded = self.embedded_worker.as_ref().map(|_| EMBEDDED_WORKER);
        embedded.into_iter().chain(self.workers.iter().map(|worker| worker.id)).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthorizedWorker {
    pub id: WorkerId,
    pub key: PublicKey,
}

/// The contents of `worker.toml`, and of the `embedded_worker` table of `replica.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerSettings {
    /// `host:port` at which other workers fetch objects from this one.
    pub address: String,
    /// Defaults to `address`.
    pub listen_address: Option<String>,
    /// Serves `/metrics`, `/livez` and `/readyz`. An embedded worker uses its coordinator's.
    pub metrics_address: Option<String>,
    /// Defaults to loopback, with the port of `metrics_address`.
    pub metrics_listen_address: Option<String>,
    pub data_directory: PathBuf,
    /// Defaults to the number of cores that the process may use.
    pub execution_thread_count: Option<u16>,
    /// Memory for object versions that are also on disk.
    pub cache_bytes: u64,
    /// The highest rate at which the worker fetches missing objects in the background.
    pub repair_bytes_per_second: u64,
    /// Runs execution threads at a lower priority, so that protocol threads preempt them.
    // `selex init` of release 0.1 stored the alias in every settings file.
    #[serde(alias = "use_idle_priority")]
    pub use_low_priority: bool,
}

impl Default for WorkerSettings {
    fn default() -> Self {
        Self {
            address: String::new(),
            listen_address: None,
            metrics_address: None,
            metrics_listen_address: None,
            data_directory: "data".into(),
            execution_thread_count: None,
            cache_bytes: 384 << 20,
            repair_bytes_per_second: 200_000_000,
            use_low_priority: true,
        }
    }
}

impl WorkerSettings {
    /// Checks the settings after flags have changed them.
    pub fn check_overrides(&self) -> Result<(), ConfigError> {
        self.validate().map_err(ConfigError::InvalidOverride)
    }
}

/// Returns where a process serves its monitoring endpoints. They have no authentication and show each
/// client's request rate, so only an explicit `listen_address` opens them to other machines.
pub fn select_metrics_listen_address(
    listen_address: &Option<String>,
    address: &Option<String>,
) -> Option<String> {
    listen_address.clone().or_else(|| {
        let address = address.as_ref()?;
        if address.parse().is_ok_and(|address: std::net::SocketAddr| address.ip().is_loopback()) {
            return Some(address.clone());
        }
        Some(format!("127.0.0.1:{}", address.rsplit_once(':')?.1))
    })
}

fn check_optional_address(key: &str, address: &Option<String>) -> Result<(), String> {
    address.as_ref().map_or(Ok(()), |address| check_address(key, address))
}

fn check_thread_count(key: &str, thread_count: Option<u16>) -> Result<(), String> {
    thread_count.map_or(Ok(()), |count| check_range(key, count, 1, MAX_THREAD_COUNT))
}

impl ConfigFile for ReplicaSettings {
    fn validate(&self) -> Result<(), String> {
        check_optional_address("peer_listen_address", &self.peer_listen_address)?;
        check_optional_address("client_listen_address", &self.client_listen_address)?;
        check_optional_address("metrics_address", &self.metrics_address)?;
        check_optional_address("metrics_listen_address", &self.metrics_listen_address)?;
        check_thread_count("protocol_thread_count", self.protocol_thread_count)?;
        check_range("receipt_timeout_ms", self.receipt_timeout_ms, 10, 60_000)?;
        check_range("worker_timeout_ms", self.worker_timeout_ms, 100, 60_000)?;
        check_range("history_retention_s", self.history_retention_s, 10, u32::MAX)?;
        check_range(
            "history_max_bytes",
            self.history_max_bytes.unwrap_or(1 << 20),
            1 << 20,
            1 << 50,
        )?;
        self.stored_request_bytes
            .map_or(Ok(()), |bytes| check_range("stored_request_bytes", bytes, 1 << 28, 1 << 50))?;
        let worker_count = self.list_worker_ids().len();
        check_range("the count of embedded_worker and workers", worker_count, 1, MAX_WORKER_COUNT)?;
        let (mut ids, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for AuthorizedWorker { id, key } in &self.workers {
            check_range("workers.id", usize::from(id.0), 1, MAX_WORKER_COUNT - 1)?;
            if !ids.insert(id) || !keys.insert(key) {
                return Err(format!("worker {id} repeats the id or key of another worker"));
            }
        }
        self.embedded_worker.as_ref().map_or(Ok(()), ConfigFile::validate)
    }
}

impl ConfigFile for WorkerSettings {
    fn validate(&self) -> Result<(), String> {
        check_address("address", &self.address)?;
        check_optional_address("listen_address", &self.listen_address)?;
        check_optional_address("metrics_address", &self.metrics_address)?;
        check_optional_address("metrics_listen_address", &self.metrics_listen_address)?;
        check_thread_count("execution_thread_count", self.execution_thread_count)?;
        check_range("repair_bytes_per_second", self.repair_bytes_per_second, 1 << 10, 1 << 40)?;
        check_range("cache_bytes", self.cache_bytes, 1 << 20, 1 << 50)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metrics_address_alone_opens_only_loopback() {
        for (address, expected) in [
            ("replica-a.example.com:7403", "127.0.0.1:7403"),
            ("0.0.0.0:7403", "127.0.0.1:7403"),
            ("[2001:db8::1]:7403", "127.0.0.1:7403"),
            ("127.0.0.2:7403", "127.0.0.2:7403"),
            ("[::1]:7403", "[::1]:7403"),
        ] {
            let actual = select_metrics_listen_address(&None, &Some(address.into()));
            assert_eq!(actual.as_deref(), Some(expected));
        }
    }
}
