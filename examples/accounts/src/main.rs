//! The `accounts` command: creates, runs and calls a cluster that replicates the account service.

mod service;

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Parser;
use selex_client::{Client, ClientOptions};
use selex_config::{ADMINISTRATOR_NAME, ClusterDirectory};
use selex_replica::{
    ClusterBuilder, LocalCluster, LocalClusterOptions, ReplicaArguments, Topology, WorkerArguments,
};
use selex_types::{
    ClientId, ClientProfile, ClientRecord, ExecutionMode, Parameters, SecretKey, Sequence,
};
use service::{Operation, ROLE_BANK, create_service};

const REPLICA_COUNT: usize = 4;
const ACCOUNT_QUOTA: u64 = 1_000;

#[derive(Parser)]
enum Command {
    /// Create a cluster of four replicas, with the clients bank, alice and bob
    Init { cluster: PathBuf },
    /// Run all replicas on this machine, until Ctrl-C
    Up { cluster: PathBuf },
    /// Send one request as `client`, and print the accepted balance
    Call {
        cluster: PathBuf,
        client: String,
        #[command(subcommand)]
        operation: Operation,
    },
    /// Run one replica
    Replica(ReplicaArguments),
    /// Run one separate worker
    Worker(WorkerArguments),
}

fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    match Command::parse() {
        Command::Init { cluster } => create_cluster(&cluster),
        Command::Up { cluster } => run_cluster(&cluster),
        Command::Call { cluster, client, operation } => call_cluster(&cluster, &client, &operation),
        Command::Replica(arguments) => selex_replica::run_replica(arguments, create_service),
        Command::Worker(arguments) => selex_replica::run_worker(arguments, create_service),
    }
}

fn create_cluster(path: &Path) -> anyhow::Result<()> {
    let topology = Topology::create_local(REPLICA_COUNT, 0, None)?;
    let parameters = Parameters::new(ExecutionMode::Selective, 0, Default::default());
    let mut builder = ClusterBuilder::create(path, &topology, parameters)?;
    let clients = [(ADMINISTRATOR_NAME, 0), ("bank", ROLE_BANK), ("alice", 0), ("bob", 0)];
    for (id, (name, roles)) in (0..).map(ClientId).zip(clients) {
        let key = SecretKey::generate();
        let profile = ClientProfile {
            name: name.into(),
            key: key.public_key(),
            roles,
            is_administrator: name == ADMINISTRATOR_NAME,
            weight: 1,
            object_quota: ACCOUNT_QUOTA,
        };
        builder.add_client(id, ClientRecord::new(profile), Some(key));
    }
    builder.finish(Sequence(0))?;
    Ok(())
}

fn run_cluster(path: &Path) -> anyhow::Result<()> {
    let directory = ClusterDirectory::new(path);
    let mut cluster = LocalCluster::start(directory, LocalClusterOptions::default())?;
    cluster.wait_until_ready(Duration::from_secs(30))?;
    println!("The cluster is ready. Ctrl-C stops it.");
    loop {
        std::thread::sleep(Duration::from_secs(1));
        if let Err(error) = cluster.check_processes() {
            eprintln!("warning: {error:#}");
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn call_cluster(path: &Path, name: &str, operation: &Operation) -> anyhow::Result<()> {
    let client = Client::open(path, ClientOptions::default())?;
    let identity = client.load_identity(&ClusterDirectory::new(path).get_client_key_path(name))?;
    let accepted = client.call(&identity, borsh::to_vec(operation)?.into()).await?;
    println!("{}", borsh::from_slice::<u64>(&accepted.reply)?);
    Ok(())
}
