//! What the commands that call a running cluster have in common.

use std::path::PathBuf;
use std::time::Duration;

use selex_client::{Client, ClientOptions, Identity};
use selex_config::{ClientKey, ClusterConfig, ClusterDirectory};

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
