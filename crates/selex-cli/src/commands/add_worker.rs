//! `selex add-worker`: creates a worker's directory, and authorizes its key in `replica.toml`.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use selex_config::{AuthorizedWorker, ClusterDirectory, ProcessId, ReplicaSettings, check_host};
use selex_replica::{allocate_ports, create_worker_settings, provide_process_key};
use selex_types::{PublicKey, ReplicaId, WorkerId};

use crate::connection::ClusterArgument;

/// Run it in the coordinator's cluster directory. The coordinator needs no restart.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// The replica's slot, from 0
    #[arg(long, value_name = "ID")]
    replica: ReplicaId,
    /// Where other workers reach the new one [default: a free port of this machine's loopback]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where the worker's /metrics, /livez and /readyz are reached. It listens on loopback unless it
    /// is started with --metrics-listen-address
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// The cluster's host list, whose [defaults] then apply to the new worker
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// The public key from `selex keygen` on the worker's machine [default: generate a key]
    #[arg(long, value_name = "HEX")]
    public_key: Option<PublicKey>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { cluster, replica, address, metrics_address, hosts, public_key } = arguments;
    let directory = cluster.get_directory();
    let _lock = lock_settings(&directory, replica)?;
    let mut replica_settings = directory.load_replica(replica)?;
    let used_ids = replica_settings.list_worker_ids();
    let is_unused = |&id: &WorkerId| {
        !used_ids.contains(&id)
            && !directory.get_process_path(ProcessId::worker(replica, id)).exists()
    };
    let id = (1..u16::MAX).map(WorkerId).find(is_unused).context("no worker identifier is free")?;
    let (address, metrics_address) = match address {
        Some(address) => (address, metrics_address),
        None => {
            let port = allocate_ports(2)?;
            (
                format!("127.0.0.1:{port}"),
                metrics_address.or(Some(format!("127.0.0.1:{}", port + 1))),
            )
        }
    };
    check_host(address.rsplit_once(':').map_or(&address, |(host, _port)| host))
        .map_err(anyhow::Error::msg)?;
    check_address_unused(&directory, replica, &replica_settings, &address)?;
    let process = ProcessId::worker(replica, id);
    let settings = create_worker_settings(hosts.as_deref(), process, address, metrics_address)?;
    directory.save_worker(replica, id, &settings)?;
    let authorization = provide_process_key(&directory, process, public_key).and_then(|key| {
        replica_settings.workers.push(AuthorizedWorker { id, key });
        Ok(directory.save_replica(replica, &replica_settings)?)
    });
    if let Err(error) = authorization {
        std::fs::remove_dir_all(directory.get_process_path(process))?;
        return Err(error);
    }
    let path = directory.path().display();
    println!(
        "Created {}. Move it, with a copy of cluster.toml, to its machine.\n\
         Its worker.toml has data_directory = {:?} and cache_bytes = {}.",
        directory.get_process_path(process).display(),
        settings.data_directory,
        settings.cache_bytes
    );
    println!("Start it with: selex worker --cluster {path} --replica {replica} --worker {id}");
    Ok(())
}

/// Waits for other commands that change the workers of `replica`. It locks the coordinator's directory,
/// because a save replaces `replica.toml`.
pub(super) fn lock_settings(
    directory: &ClusterDirectory,
    replica: ReplicaId,
) -> anyhow::Result<File> {
    let path = directory.get_process_path(ProcessId::coordinator(replica));
    let lock = File::open(&path).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock {}", path.display()))
}

/// Checks the embedded worker, and the authorized ones whose directories have not been moved.
fn check_address_unused(
    directory: &ClusterDirectory,
    replica: ReplicaId,
    settings: &ReplicaSettings,
    address: &str,
) -> anyhow::Result<()> {
    ensure!(
        settings.embedded_worker.as_ref().is_none_or(|worker| worker.address != address),
        "the embedded worker of replica {replica} already has the address {address}"
    );
    for &AuthorizedWorker { id, .. } in &settings.workers {
        ensure!(
            !directory.load_worker(replica, id).is_ok_and(|worker| worker.address == address),
            "worker {id} already has the address {address}, so nothing was changed; start it from \
             {}, or first delete its entry from `workers` in replica.toml",
            directory.get_process_path(ProcessId::worker(replica, id)).display()
        );
    }
    Ok(())
}
