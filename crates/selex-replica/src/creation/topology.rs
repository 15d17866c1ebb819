//! The processes of a new cluster, with their addresses and settings.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use selex_config::{
    AuthorizedWorker, ClusterDirectory, EMBEDDED_WORKER, InitialWorker, ProcessId, ReplicaSettings,
    WorkerSettings, check_host, read_toml,
};
use selex_types::limits::MAX_BUCKET_COUNT;
use selex_types::limits::MAX_WORKER_COUNT;
use selex_types::{
    Height, Member, Membership, Parameters, PublicKey, ReplicaId, SecretKey, WorkerId,
    check_replica_count,
};
use serde::Deserialize;

use super::allocate_ports;

/// The ports of one process: peer, client, fetch and metrics, from its first port on.
const PORT_COUNT_PER_PROCESS: u16 = 4;
/// A replica stores 70% of the buckets, so each worker gets over 20 of them.
const MIN_BUCKETS_PER_WORKER: usize = 32;
const DEFAULT_FIRST_PORT: u16 = 7400;

#[derive(Clone, Debug)]
pub struct Topology {
    pub replicas: Vec<ReplicaTopology>,
    /// All data directories are on this machine.
    pub is_local: bool,
    /// The replicas that store outdated copies of each object. `None` is f, the limit.
    pub standby_count: Option<u8>,
    /// Replaces the bucket count that [`Self::adjust_parameters`] chooses.
    pub bucket_count: Option<u16>,
}

impl Topology {
    /// Gives a new state enough buckets to be divided evenly among the workers, however small it is.
    pub fn adjust_parameters(&self, parameters: Parameters) -> Parameters {
        let worker_counts =
            self.replicas.iter().map(|replica| replica.list_initial_workers().len());
        let min_count =
            (worker_counts.max().unwrap_or(1) * MIN_BUCKETS_PER_WORKER).next_power_of_two();
        let default_count =
            parameters.bucket_count.max(min_count.min(MAX_BUCKET_COUNT.into()) as u16);
        Parameters { bucket_count: self.bucket_count.unwrap_or(default_count), ..parameters }
    }
}

#[derive(Clone, Debug)]
pub struct ReplicaTopology {
    pub peer_address: String,
    pub client_address: String,
    /// The public key of a private key that the machine already has. `None` generates a key.
    pub key: Option<PublicKey>,
    /// `settings.workers` is derived from `workers`.
    pub settings: ReplicaSettings,
    /// The separate worker processes, with identifiers from 1.
    pub workers: Vec<WorkerTopology>,
}

#[derive(Clone, Debug)]
pub struct WorkerTopology {
    /// As in [`ReplicaTopology::key`].
    pub key: Option<PublicKey>,
    pub settings: WorkerSettings,
}

/// A host list file.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct HostList {
    /// The defaults of every host.
    #[serde(default)]
    defaults: HostDefaults,
    replicas: Vec<ReplicaHosts>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct HostDefaults {
    first_port: Option<u16>,
    /// Listen on this address instead of the one that the host's name resolves to.
    listen_host: Option<String>,
    /// Serve the monitoring endpoints on this address instead of on loopback.
    metrics_listen_host: Option<String>,
    /// Each process stores its data in a subdirectory of this one.
    data_directory: Option<PathBuf>,
    cache_bytes: Option<u64>,
}

impl HostDefaults {
    fn create_worker_settings(
        &self,
        process: ProcessId,
        address: String,
        metrics_address: Option<String>,
    ) -> WorkerSettings {
        let (defaults, parent) = (WorkerSettings::default(), self.data_directory.as_ref());
        WorkerSettings {
            listen_address: replace_host(&address, &self.listen_host),
            metrics_listen_address: (metrics_address.as_ref())
                .and_then(|address| replace_host(address, &self.metrics_listen_host)),
            data_directory: parent
                .map_or(defaults.data_directory.clone(), |path| path.join(process.to_string())),
            cache_bytes: self.cache_bytes.unwrap_or(defaults.cache_bytes),
            address,
            metrics_address,
            ..defaults
        }
    }
}

/// Returns `host` with the port of `address`.
fn replace_host(address: &str, host: &Option<String>) -> Option<String> {
    Some(format!("{}:{}", host.as_ref()?, address.rsplit_once(':')?.1))
}

/// Returns the settings of a further worker, with the defaults of the host list at `host_list_path`.
pub fn create_worker_settings(
    host_list_path: Option<&Path>,
    process: ProcessId,
    address: String,
    metrics_address: Option<String>,
) -> anyhow::Result<WorkerSettings> {
    let host_list: Option<HostList> = host_list_path.map(read_toml).transpose()?;
    let defaults = host_list.map(|list| list.defaults).unwrap_or_default();
    Ok(defaults.create_worker_settings(process, address, metrics_address))
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReplicaHosts {
    coordinator: String,
    /// Without workers, the coordinator's process embeds one.
    #[serde(default)]
    workers: Vec<String>,
    /// Public keys from `selex keygen`: the coordinator's, then each worker's.
    #[serde(default)]
    keys: Vec<PublicKey>,
}

impl Topology {
    /// Places all processes on loopback, from `first_port` on or on newly allocated ports.
    /// With `worker_count` 0, each replica is one process that embeds its worker.
    pub fn create_local(
        replica_count: usize,
        worker_count: usize,
        first_port: Option<u16>,
    ) -> anyhow::Result<Self> {
        check_counts(replica_count, worker_count)?;
        let port_count = replica_count * (1 + worker_count) * usize::from(PORT_COUNT_PER_PROCESS);
        let first_port = first_port.map_or_else(|| allocate_ports(port_count), Ok)?;
        let host = Ipv4Addr::LOCALHOST.to_string();
        let create_hosts = |_| ReplicaHosts {
            coordinator: host.clone(),
            workers: vec![host.clone(); worker_count],
            keys: Vec::new(),
        };
        let topology = Self::from_host_list(HostList {
            defaults: HostDefaults { first_port: Some(first_port), ..HostDefaults::default() },
            replicas: (0..replica_count).map(create_hosts).collect(),
        })?;
        Ok(Self { is_local: true, ..topology })
    }

    /// Reads a host list. Processes on the same host get consecutive ports.
    pub fn load_host_list(path: &Path) -> anyhow::Result<Self> {
        Self::from_host_list(read_toml(path)?)
            .with_context(|| format!("{} is invalid", path.display()))
    }

    fn from_host_list(HostList { defaults, replicas }: HostList) -> anyhow::Result<Self> {
        let worker_count = replicas.iter().map(|hosts| hosts.workers.len()).max();
        check_counts(replicas.len(), worker_count.unwrap_or(0))?;
        let mut allocator = AddressAllocator { defaults, next_ports: BTreeMap::new() };
        let replicas = replicas.iter().enumerate();
        let replicas =
            replicas.map(|(index, hosts)| allocator.create_replica(ReplicaId(index as u8), hosts));
        Ok(Self {
            replicas: replicas.collect::<anyhow::Result<_>>()?,
            is_local: false,
            standby_count: None,
            bucket_count: None,
        })
    }

    /// Iterates over the settings of all embedded and separate workers.
    pub fn iter_worker_settings(&mut self) -> impl Iterator<Item = &mut WorkerSettings> {
        self.replicas.iter_mut().flat_map(|replica| {
            let separate = replica.workers.iter_mut().map(|worker| &mut worker.settings);
            replica.settings.embedded_worker.iter_mut().chain(separate)
        })
    }

    /// Writes every process's settings and key, and returns the first membership.
    pub(super) fn write_processes(
        &self,
        directory: &ClusterDirectory,
    ) -> anyhow::Result<Membership> {
        let replicas = self.replicas.iter().enumerate();
        let members =
            replicas.map(|(index, replica)| replica.save(directory, ReplicaId(index as u8)));
        let members = members.collect::<anyhow::Result<_>>()?;
        Ok(Membership { epoch: 0, first_height: Height(1), members })
    }
}

impl ReplicaTopology {
    pub(super) fn list_initial_workers(&self) -> Vec<InitialWorker> {
        let embedded = self.settings.embedded_worker.iter().map(|worker| (EMBEDDED_WORKER, worker));
        let separate = (1..).map(WorkerId).zip(self.workers.iter().map(|worker| &worker.settings));
        let create_worker = |(id, settings): (_, &WorkerSettings)| InitialWorker {
            id,
            thread_count: settings.execution_thread_count.unwrap_or(1),
        };
        embedded.chain(separate).map(create_worker).collect()
    }

    /// Returns whether `member` and its workers in `directory` have these addresses and given keys.
    pub fn is_saved_as(
        &self,
        directory: &ClusterDirectory,
        replica: ReplicaId,
        member: &Member,
    ) -> anyhow::Result<bool> {
        let workers = directory.load_replica(replica)?.workers;
        let mut is_same = (&self.peer_address, &self.client_address)
            == (&member.peer_address, &member.client_address)
            && self.key.is_none_or(|key| key == member.key)
            && self.workers.len() == workers.len();
        for (expected, actual) in self.workers.iter().zip(workers) {
            is_same &= expected.key.is_none_or(|key| key == actual.key)
                && expected.settings.address == directory.load_worker(replica, actual.id)?.address;
        }
        Ok(is_same)
    }

    /// Writes the settings and keys of the replica's processes, and returns it as a member.
    pub fn save(&self, directory: &ClusterDirectory, replica: ReplicaId) -> anyhow::Result<Member> {
        let mut settings = ReplicaSettings { workers: Vec::new(), ..self.settings.clone() };
        for (id, worker) in (1..).map(WorkerId).zip(&self.workers) {
            let key = provide_process_key(directory, ProcessId::worker(replica, id), worker.key)?;
            directory.save_worker(replica, id, &worker.settings)?;
            settings.workers.push(AuthorizedWorker { id, key });
        }
        directory.save_replica(replica, &settings)?;
        Ok(Member {
            key: provide_process_key(directory, ProcessId::coordinator(replica), self.key)?,
            peer_address: self.peer_address.clone(),
            client_address: self.client_address.clone(),
        })
    }
}

/// Returns `existing_key`, or generates and saves a key for `process` and returns its public key.
pub fn provide_process_key(
    directory: &ClusterDirectory,
    process: ProcessId,
    existing_key: Option<PublicKey>,
) -> anyhow::Result<PublicKey> {
    if let Some(key) = existing_key {
        key.validate().map_err(anyhow::Error::msg)?;
        return Ok(key);
    }
    let key = SecretKey::generate();
    directory.save_process_key(process, &key)?;
    Ok(key.public_key())
}

fn check_counts(replica_count: usize, worker_count: usize) -> anyhow::Result<()> {
    check_replica_count(replica_count).map_err(anyhow::Error::msg)?;
    let limit = MAX_WORKER_COUNT - 1;
    ensure!(worker_count <= limit, "a replica has {worker_count} workers; the limit is {limit}");
    Ok(())
}

struct AddressAllocator {
    defaults: HostDefaults,
    next_ports: BTreeMap<String, u16>,
}

impl AddressAllocator {
    fn allocate_addresses(
        &mut self,
        host: &str,
    ) -> anyhow::Result<[String; PORT_COUNT_PER_PROCESS as usize]> {
        check_host(host).map_err(anyhow::Error::msg)?;
        let first_port = self.defaults.first_port.unwrap_or(DEFAULT_FIRST_PORT);
        let next_port = self.next_ports.entry(host.into()).or_insert(first_port);
        let port = *next_port;
        *next_port = (port.checked_add(PORT_COUNT_PER_PROCESS))
            .with_context(|| format!("the ports of {host} from {first_port} on exceed 65535"))?;
        Ok(std::array::from_fn(|offset| format!("{host}:{}", port + offset as u16)))
    }

    fn create_replica(
        &mut self,
        replica: ReplicaId,
        hosts: &ReplicaHosts,
    ) -> anyhow::Result<ReplicaTopology> {
        let (key_count, process_count) = (hosts.keys.len(), 1 + hosts.workers.len());
        ensure!(
            key_count == 0 || key_count == process_count,
            "replica {replica} has {key_count} keys; expected none or {process_count}"
        );
        let [peer_address, client_address, fetch, metrics] =
            self.allocate_addresses(&hosts.coordinator)?;
        let embedded_worker =
            self.defaults.create_worker_settings(ProcessId::coordinator(replica), fetch, None);
        let settings = ReplicaSettings {
            data_directory: embedded_worker.data_directory.clone(),
            peer_listen_address: replace_host(&peer_address, &self.defaults.listen_host),
            client_listen_address: replace_host(&client_address, &self.defaults.listen_host),
            metrics_listen_address: replace_host(&metrics, &self.defaults.metrics_listen_host),
            metrics_address: Some(metrics),
            embedded_worker: hosts.workers.is_empty().then_some(embedded_worker),
            ..ReplicaSettings::default()
        };
        let mut workers = Vec::new();
        for (id, host) in (1..).map(WorkerId).zip(&hosts.workers) {
            let [_, _, fetch, metrics] = self.allocate_addresses(host)?;
            let process = ProcessId::worker(replica, id);
            let settings = self.defaults.create_worker_settings(process, fetch, Some(metrics));
            let key = hosts.keys.get(usize::from(id.0)).copied();
            workers.push(WorkerTopology { key, settings });
        }
        let key = hosts.keys.first().copied();
        Ok(ReplicaTopology { peer_address, client_address, key, settings, workers })
    }
}
