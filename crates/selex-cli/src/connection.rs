//! What the commands that call a running cluster have in common.

use std::path::PathBuf;
use std::time::Duration;

use selex_client::{Client, ClientOptions, Identity};
use selex_config::{ADMINISTRATOR_NAME, ClientKey, ClusterConfig, ClusterDirectory};
use selex_operations::RemoteCluster;
use selex_types::Sequence;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct ClusterArgument {
    /// The cluster directory
    #[arg(long, env = "SELEX_CLUSTER", value_name = "DIR")]
    cluster: PathBuf,
}

impl ClusterArgument {
    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(&self.cluster)
    }
}

#[derive(clap::Args)]
pub struct CallerArguments {
    /// Sign with the key of this client, from the cluster directory
    #[arg(long = "as", global = true, value_name = "NAME")]
    name: Option<String>,
    /// Sign with this client key file
    #[arg(long, global = true, env = "SELEX_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Give up after this many seconds
    #[arg(long, global = true, default_value_t = 10, value_name = "SECONDS")]
    timeout: u32,
}

impl CallerArguments {
    /// Connects, and returns the chosen identity, or the one with `default_name`.
    pub fn connect(
        &self,
        directory: ClusterDirectory,
        default_name: &str,
    ) -> anyhow::Result<(Connection, Identity)> {
        let connection = Connection::open(directory, Duration::from_secs(self.timeout.into()))?;
        let ClientKey { client, key } = match (&self.name, &self.key_file) {
            (None, Some(path)) => ClientKey::load(path)?,
            (name, _) => {
                connection.directory.load_client_key(name.as_deref().unwrap_or(default_name))?
            }
        };
        let identity = Identity::new(connection.cluster.id, client, key);
        Ok((connection, identity))
    }
}

/// For commands that read a cluster's state or history.
#[derive(clap::Args)]
pub struct AdministratorArguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    /// An administrator's key file [default: clients/administrator.key in the cluster directory]
    #[arg(long, env = "SELEX_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// How long to try for a checkpoint, and for each object
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    timeout: u32,
}

impl AdministratorArguments {
    pub fn connect(&self) -> anyhow::Result<RemoteCluster> {
        let directory = self.cluster.get_directory();
        let config = directory.load_cluster_for_client()?;
        let default_path = directory.get_client_key_path(ADMINISTRATOR_NAME);
        let key = ClientKey::load(self.key_file.as_ref().unwrap_or(&default_path))?.key;
        Ok(RemoteCluster::connect(&config, &key)
            .with_timeout(Duration::from_secs(self.timeout.into())))
    }

    /// Returns `min_sequence`, or by default the highest sequence that f + 1 replicas report.
    pub async fn resolve_min_sequence(
        &self,
        min_sequence: Option<Sequence>,
    ) -> anyhow::Result<Sequence> {
        const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
        if let Some(sequence) = min_sequence {
            return Ok(sequence);
        }
        let connection = Connection::open(self.cluster.get_directory(), STATUS_TIMEOUT)?;
        Ok(connection.client.get_cluster_status(STATUS_TIMEOUT).await.applied_sequence)
    }
}

/// A client of the cluster in a directory. On drop, it stores a newer membership there.
pub struct Connection {
    pub client: Client,
    pub directory: ClusterDirectory,
    /// As it was loaded.
    pub cluster: ClusterConfig,
}

impl Connection {
    pub fn open(directory: ClusterDirectory, timeout: Duration) -> anyhow::Result<Self> {
        let cluster = directory.load_cluster_for_client()?;
        let options = ClientOptions { timeout, ..ClientOptions::default() };
        let client = Client::with_options(cluster.id, cluster.membership.clone(), options);
        Ok(Self { client, directory, cluster })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let membership = self.client.watch_membership().borrow().clone();
        if membership.epoch > self.cluster.membership.epoch
            && let Err(error) = self.directory.save_client_membership(&membership)
        {
            eprintln!(
                "warning: the membership of epoch {} is not stored: {error}",
                membership.epoch
            );
        }
    }
}

/// Runs an asynchronous command on the calling thread.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// Runs a command that may block the calling thread, with other threads for its tasks. On SIGINT or
/// SIGTERM it drops the command, so that its temporary files are removed, and returns `None`.
pub fn block_on_until_signal<T>(
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = command => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    })
}
