//! The paths within a cluster directory, and loading and saving its files.

use std::fmt;
use std::path::{Path, PathBuf};

use selex_types::{ClusterId, Membership, ReplicaId, SecretKey, WorkerId};

use crate::cluster::StoredMembership;
use crate::file::{ConfigFile, Durability};
use crate::{
    ClientKey, ClusterConfig, ConfigError, GenesisConfig, ReplicaSettings, WorkerSettings,
    load_secret_key, save_secret_key,
};

const MEMBERSHIP_FILE_NAME: &str = "membership.toml";

/// One operating-system process of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId {
    pub replica: ReplicaId,
    /// `None` for the coordinator's process.
    pub worker: Option<WorkerId>,
}

impl ProcessId {
    pub fn coordinator(replica: ReplicaId) -> Self {
        Self { replica, worker: None }
    }

    pub fn worker(replica: ReplicaId, worker: WorkerId) -> Self {
        Self { replica, worker: Some(worker) }
    }
}

/// Formats the name of the process's directory.
impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "replica-{}", self.replica)?;
        self.worker.map_or(Ok(()), |worker| write!(formatter, "-worker-{worker}"))
    }
}

/// A cluster directory, which may hold only some of the cluster's files.
#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn get_cluster_path(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    pub fn get_process_path(&self, process: ProcessId) -> PathBuf {
        self.0.join(process.to_string())
    }

    pub fn get_settings_path(&self, process: ProcessId) -> PathBuf {
        let file_name = if process.worker.is_some() { "worker.toml" } else { "replica.toml" };
        self.get_process_path(process).join(file_name)
    }

    pub fn get_key_path(&self, process: ProcessId) -> PathBuf {
        self.get_process_path(process).join("private.key")
    }

    pub fn get_client_key_directory(&self) -> PathBuf {
        self.0.join("clients")
    }

    pub fn get_client_key_path(&self, name: &str) -> PathBuf {
        self.get_client_key_directory().join(format!("{name}.key"))
    }

    fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.toml")
    }

    fn get_client_membership_path(&self) -> PathBuf {
        self.0.join(MEMBERSHIP_FILE_NAME)
    }

    fn get_membership_path(&self, replica: ReplicaId) -> PathBuf {
        self.get_process_path(ProcessId::coordinator(replica)).join(MEMBERSHIP_FILE_NAME)
    }

    /// Resolves a path from the settings of `process`.
    pub fn resolve_path(&self, process: ProcessId, path: &Path) -> PathBuf {
        self.get_process_path(process).join(path)
    }

    pub fn load_cluster(&self) -> Result<ClusterConfig, ConfigError> {
        let path = self.get_cluster_path();
        if matches!(path.try_exists(), Ok(false)) {
            return Err(ConfigError::NotACluster(self.0.clone()));
        }
        ClusterConfig::read_file(&path)
    }

    pub fn save_cluster(&self, cluster: &ClusterConfig) -> Result<(), ConfigError> {
        cluster.write_file(&self.get_cluster_path(), Durability::Synced)
    }

    pub fn load_genesis(&self) -> Result<GenesisConfig, ConfigError> {
        GenesisConfig::read_file(&self.get_genesis_path())
    }

    pub fn save_genesis(&self, genesis: &GenesisConfig) -> Result<(), ConfigError> {
        genesis.write_file(&self.get_genesis_path(), Durability::Synced)
    }

    /// Loads the cluster file, with the membership that `replica` stored if that is newer.
    pub fn load_cluster_for_replica(
        &self,
        replica: ReplicaId,
    ) -> Result<ClusterConfig, ConfigError> {
        self.load_cluster_with_membership(&self.get_membership_path(replica))
    }

    /// Loads the cluster file, with the membership that a client stored if that is newer.
    pub fn load_cluster_for_client(&self) -> Result<ClusterConfig, ConfigError> {
        self.load_cluster_with_membership(&self.get_client_membership_path())
    }

    pub fn save_client_membership(
        &self,
        cluster: ClusterId,
        membership: &Membership,
    ) -> Result<(), ConfigError> {
        store_membership(&self.get_client_membership_path(), cluster, membership)
    }

    fn load_cluster_with_membership(&self, path: &Path) -> Result<ClusterConfig, ConfigError> {
        let mut cluster = self.load_cluster()?;
        adopt_membership(path, &mut cluster)?;
        Ok(cluster)
    }

    /// Stores the copy that `selex up` and workers read, and that outlasts an emptied data directory.
    pub fn save_membership_copy(
        &self,
        replica: ReplicaId,
        cluster: ClusterId,
        membership: &Membership,
    ) -> Result<(), ConfigError> {
        store_membership(&self.get_membership_path(replica), cluster, membership)
    }

    pub fn load_replica(&self, replica: ReplicaId) -> Result<ReplicaSettings, ConfigError> {
        ReplicaSettings::read_file(&self.get_settings_path(ProcessId::coordinator(replica)))
    }

    pub fn save_replica(
        &self,
        replica: ReplicaId,
        settings: &ReplicaSettings,
    ) -> Result<(), ConfigError> {
        let path = self.get_settings_path(ProcessId::coordinator(replica));
        settings.write_file(&path, Durability::Synced)
    }

    pub fn load_worker(
        &self,
        replica: ReplicaId,
        worker: WorkerId,
    ) -> Result<WorkerSettings, ConfigError> {
        WorkerSettings::read_file(&self.get_settings_path(ProcessId::worker(replica, worker)))
    }

    pub fn save_worker(
        &self,
        replica: ReplicaId,
        worker: WorkerId,
        settings: &WorkerSettings,
    ) -> Result<(), ConfigError> {
        let path = self.get_settings_path(ProcessId::worker(replica, worker));
        settings.write_file(&path, Durability::Synced)
    }

    /// Lists the coordinator and the separate workers of `replica`.
    pub fn list_processes(&self, replica: ReplicaId) -> Result<Vec<ProcessId>, ConfigError> {
        let workers = self.load_replica(replica)?.workers.into_iter();
        let workers = workers.map(|worker| ProcessId::worker(replica, worker.id));
        Ok([ProcessId::coordinator(replica)].into_iter().chain(workers).collect())
    }

    pub fn load_metrics_address(&self, process: ProcessId) -> Result<Option<String>, ConfigError> {
        Ok(match process.worker {
            Some(worker) => self.load_worker(process.replica, worker)?.metrics_address,
            None => self.load_replica(process.replica)?.metrics_address,
        })
    }

    /// Returns where the machine of `process` itself reaches its monitoring endpoints.
    pub fn load_metrics_listen_address(
        &self,
        process: ProcessId,
    ) -> Result<Option<String>, ConfigError> {
        let listen_address = match process.worker {
            Some(worker) => self.load_worker(process.replica, worker)?.metrics_listen_address,
            None => self.load_replica(process.replica)?.metrics_listen_address,
        };
        Ok(crate::select_metrics_listen_address(
            &listen_address,
            &self.load_metrics_address(process)?,
        ))
    }

    /// Lists the distinct data directories of `process`.
    pub fn list_data_directories(&self, process: ProcessId) -> Result<Vec<PathBuf>, ConfigError> {
        let mut paths = match process.worker {
            Some(worker) => vec![self.load_worker(process.replica, worker)?.data_directory],
            None => {
                let settings = self.load_replica(process.replica)?;
                let embedded = settings.embedded_worker.map(|worker| worker.data_directory);
                [settings.data_directory].into_iter().chain(embedded).collect()
            }
        };
        paths.dedup();
        Ok(paths.iter().map(|path| self.resolve_path(process, path)).collect())
    }

    pub fn load_process_key(&self, process: ProcessId) -> Result<SecretKey, ConfigError> {
        load_secret_key(&self.get_key_path(process))
    }

    pub fn save_process_key(&self, process: ProcessId, key: &SecretKey) -> Result<(), ConfigError> {
        save_secret_key(&self.get_key_path(process), key)
    }

    /// Returns the identifier in the key file of the client `name`, if this directory has one.
    pub fn find_client_id(&self, name: &str) -> Result<Option<selex_types::ClientId>, String> {
        let is_absent = |error: std::io::Error| error.kind() == std::io::ErrorKind::NotFound;
        let has_file = check_client_name(name).is_ok()
            && !self.get_client_key_path(name).symlink_metadata().is_err_and(is_absent);
        let key = has_file.then(|| self.load_client_key(name)).transpose();
        Ok(key.map_err(|error| error.to_string())?.map(|key| key.client))
    }

    /// Loads the key of the client whose profile has this `name`.
    pub fn load_client_key(&self, name: &str) -> Result<ClientKey, ConfigError> {
        ClientKey::load(&self.get_client_key_path(name))
    }

    /// Writes one key file per name. The files are durable after the next file system sync.
    pub fn write_client_keys<'a>(
        &self,
        keys: impl IntoIterator<Item = (&'a str, &'a ClientKey)>,
    ) -> Result<(), ConfigError> {
        keys.into_iter().try_for_each(|(name, key)| {
            check_client_name(name).map_err(|cause| ConfigError::invalid(&self.0, cause))?;
            key.write_file(&self.get_client_key_path(name), Durability::Deferred)
        })
    }
}

/// Replaces the membership of `cluster` with that in a coordinator's `data_directory`, if that is newer.
pub fn adopt_stored_membership(
    data_directory: &Path,
    cluster: &mut ClusterConfig,
) -> Result<(), ConfigError> {
    adopt_membership(&data_directory.join(MEMBERSHIP_FILE_NAME), cluster)
}

/// Stores `membership` in a coordinator's `data_directory`.
pub fn save_membership(
    data_directory: &Path,
    cluster: ClusterId,
    membership: &Membership,
) -> Result<(), ConfigError> {
    store_membership(&data_directory.join(MEMBERSHIP_FILE_NAME), cluster, membership)
}

fn adopt_membership(path: &Path, cluster: &mut ClusterConfig) -> Result<(), ConfigError> {
    if path.exists() {
        let stored = StoredMembership::read_file(path)?;
        if stored.supersedes(cluster) {
            cluster.membership = stored.membership;
        }
    }
    Ok(())
}

fn store_membership(
    path: &Path,
    cluster: ClusterId,
    membership: &Membership,
) -> Result<(), ConfigError> {
    let stored = StoredMembership { cluster: Some(cluster), membership: membership.clone() };
    stored.write_file(path, Durability::Synced)
}

/// Checks that `name` is usable as the name of a key file.
pub fn check_client_name(name: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    if (1..=128).contains(&name.len()) && name.bytes().all(is_allowed) {
        return Ok(());
    }
    Err(format!("the client name is {name:?}; expected 1 to 128 letters, digits, `-` or `_`"))
}
