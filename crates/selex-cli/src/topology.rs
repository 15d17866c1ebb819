//! Where the processes of a new cluster run.

use std::path::PathBuf;

use selex_config::ClusterDirectory;
use selex_replica::Topology;

#[derive(clap::Args)]
pub struct TopologyArguments {
    /// Replicas on this machine: 3f + 1, to tolerate f faulty ones [default: 10, or for `restore`,
    /// as many as the backup's cluster had]
    #[arg(long, value_name = "N")]
    replicas: Option<usize>,
    /// Separate worker processes per replica; with 0, each replica is one process
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    workers: usize,
    /// Use consecutive ports from this one on [default: any that are free]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
    /// Place the processes on the machines of this host list; each then runs `selex load`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["replicas", "workers", "first_port"])]
    hosts: Option<PathBuf>,
    /// Replicas that store an outdated copy of each object, from 0 to f; fewer use less disk space,
    /// and more bandwidth when replicas fail [default: f]
    #[arg(long, value_name = "COUNT")]
    standbys: Option<u8>,
}

impl TopologyArguments {
    pub fn create_topology(&self, default_replica_count: usize) -> anyhow::Result<Topology> {
        let replica_count = self.replicas.unwrap_or(default_replica_count);
        let topology = match &self.hosts {
            Some(path) => Topology::load_host_list(path),
            None => Topology::create_local(replica_count, self.workers, self.first_port),
        };
        Ok(Topology { standby_count: self.standbys, ..topology? })
    }
}

/// Says how to start the new cluster. Each remote machine first runs `load_command`.
pub fn print_next_steps(
    program: &str,
    directory: &ClusterDirectory,
    topology: &Topology,
    load_command: &str,
) {
    let path = directory.path().display();
    if topology.is_local {
        println!("Run it with: {program} up --cluster {path}");
    } else {
        println!("Copy {path}/*.toml and its own replica-* directory to each machine.");
        println!(
            "There, run `{program} {load_command}` and then `{program} replica` or `{program} worker`."
        );
    }
}
