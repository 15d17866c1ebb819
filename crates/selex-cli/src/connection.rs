//! What the commands that call a running cluster have in common.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use selex_client::{Client, ClientOptions, ClusterStatus, Identity};
use selex_config::{ADMINISTRATOR_NAME, ClientKey, ClusterConfig, ClusterDirectory};
use selex_operations::RemoteCluster;
/// The timeout of a command without `--timeout`.
pub use selex_types::timing::STALL_TIMEOUT as DEFAULT_TIMEOUT;
use selex_types::{PROGRESS_TIMEOUT, Query, Sequence};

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
    #[arg(long, global = true, default_value_t = DEFAULT_TIMEOUT.as_secs() as u32, value_name = "SECONDS")]
    timeout: u32,
}

impl CallerArguments {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    /// Returns the chosen key, or that of `default_name`.
    pub(crate) fn load_key(
        &self,
        directory: &ClusterDirectory,
        default_name: &str,
    ) -> anyhow::Result<ClientKey> {
        Ok(match (&self.name, &self.key_file) {
            (None, Some(path)) => ClientKey::load(path)?,
            (Some(name), _) => directory.load_client_key(name)?,
            (None, None) => directory.load_client_key(default_name).with_context(|| {
                format!("without --as or --key-file, this command calls as `{default_name}`")
            })?,
        })
    }

    /// Connects, and returns the chosen identity, or the one with `default_name`.
    pub fn connect(
        &self,
        directory: ClusterDirectory,
        default_name: &str,
    ) -> anyhow::Result<(Connection, Identity)> {
        let connection = Connection::open(directory, self.get_timeout())?;
        let key = self.load_key(&connection.directory, default_name)?;
        Ok(attach_identity(connection, key))
    }

    /// Like [`Self::connect`], with connections that may also send an administrator's queries.
    pub(crate) fn connect_as_administrator(
        &self,
        directory: ClusterDirectory,
    ) -> anyhow::Result<(Connection, Identity)> {
        let cluster = directory.load_cluster_for_client()?;
        let (key, timeout) = (self.load_key(&directory, ADMINISTRATOR_NAME)?, self.get_timeout());
        let administrator_key = Some(key.key.clone());
        let options = ClientOptions { timeout, administrator_key, ..ClientOptions::default() };
        let client = Client::open(directory.path(), options)?;
        Ok(attach_identity(Connection { client, directory, cluster, timeout }, key))
    }
}

fn attach_identity(connection: Connection, key: ClientKey) -> (Connection, Identity) {
    let identity = Identity::new(connection.cluster.id, key.client, key.key);
    // Ctrl-C must not leave a request queued for the rest of the timeout.
    identity.shorten_attempts();
    (connection, identity)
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
    /// Returns a sequence above that of every request accepted so far, by ordering a barrier.
    /// Replicas' reports give no such bound, since f + 1 of them can be outdated.
    pub async fn get_latest_sequence(&self) -> anyhow::Result<Sequence> {
        let (connection, identity) = self.connect_as_caller()?;
        let result = connection.client.order_barrier(&identity, self.get_timeout()).await;
        result.context("the cluster did not confirm its latest request")
    }

    pub fn connect_as_caller(&self) -> anyhow::Result<(Connection, Identity)> {
        let connection = Connection::open(self.cluster.get_directory(), self.get_timeout())?;
        let ClientKey { client, key } = self.load_key()?;
        let identity = Identity::new(connection.cluster.id, client, key);
        Ok((connection, identity))
    }

    pub fn connect(&self) -> anyhow::Result<RemoteCluster> {
        let config = self.cluster.get_directory().load_cluster_for_client()?;
        let cluster = RemoteCluster::connect(&config, &self.load_key()?.key);
        // The client learns each new membership while the runtime lasts, and stores it for the next command.
        let client = Client::open(self.cluster.get_directory().path(), ClientOptions::default())?;
        let follower = cluster.clone();
        tokio::spawn(async move {
            let mut membership = client.watch_membership();
            loop {
                follower.adopt_membership(&membership.borrow_and_update());
                let Ok(()) = membership.changed().await else { return };
            }
        });
        Ok(cluster.with_timeout(self.get_timeout()))
    }

    /// Returns a client whose connections may send an administrator's queries.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        let options = ClientOptions {
            administrator_key: Some(self.load_key()?.key),
            ..ClientOptions::default()
        };
        Ok(Client::open(self.cluster.get_directory().path(), options)?)
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    fn load_key(&self) -> anyhow::Result<ClientKey> {
        match &self.key_file {
            Some(path) => Ok(ClientKey::load(path)?),
            None => (self.cluster.get_directory().load_client_key(ADMINISTRATOR_NAME)).context(
                "this command needs an administrator's key; run it on the administrator's machine, \
                 or pass --key-file",
            ),
        }
    }
}

/// For commands that write one checkpoint to a directory.
#[derive(clap::Args)]
pub struct CheckpointArguments {
    #[command(flatten)]
    pub administrator: AdministratorArguments,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    pub output: PathBuf,
    /// Wait for a checkpoint that includes the request with this sequence number [default: all
    /// that were accepted before this command]
    #[arg(long, value_name = "SEQUENCE")]
    min_sequence: Option<Sequence>,
}

impl CheckpointArguments {
    /// Returns `min_sequence`, or by default one that follows every accepted request.
    pub async fn resolve_min_sequence(&self) -> anyhow::Result<Sequence> {
        match self.min_sequence {
            Some(sequence) => Ok(sequence),
            None => self.administrator.get_latest_sequence().await.map_err(|error| {
                anyhow::anyhow!(
                    "{error:#}; pass --min-sequence 0 to accept a checkpoint of any age"
                )
            }),
        }
    }
}

/// A client of the cluster in a directory. It stores each newer membership there, at the latest on drop.
pub struct Connection {
    pub client: Client,
    pub directory: ClusterDirectory,
    /// As it was loaded.
    pub cluster: ClusterConfig,
    timeout: Duration,
}

impl Connection {
    pub fn open(directory: ClusterDirectory, timeout: Duration) -> anyhow::Result<Self> {
        let cluster = directory.load_cluster_for_client()?;
        let options = ClientOptions { timeout, ..ClientOptions::default() };
        let client = Client::open(directory.path(), options)?;
        Ok(Self { client, directory, cluster, timeout })
    }

    /// Frees the reply quota after concurrent calls. See [`Client::close_sessions`].
    pub async fn close_sessions(&self, identity: &Identity) {
        self.client.close_sessions(identity, PROGRESS_TIMEOUT).await;
    }

    /// See [`measure_query_timeout`].
    pub(crate) async fn measure_query_timeout(&self) -> Duration {
        measure_query_timeout(&self.client, self.timeout).await
    }

    /// Returns the replicas' reports, with the timeout of [`measure_query_timeout`].
    pub(crate) async fn fetch_status(&self) -> ClusterStatus {
        self.client.get_cluster_status(self.measure_query_timeout().await).await
    }
}

/// Returns the timeout of a command's queries: [`PROGRESS_TIMEOUT`], or more if f + 1 replicas, which
/// include a correct one, are slow to connect and answer. It waits for them up to `max_wait`.
pub(crate) async fn measure_query_timeout(client: &Client, max_wait: Duration) -> Duration {
    let (quorums, started_at) = (client.watch_membership().borrow().quorums(), Instant::now());
    while let Some(timeout) = max_wait.checked_sub(started_at.elapsed()) {
        let sent_at = Instant::now();
        let send_query = |replica| client.query_replica(replica, Query::Membership, timeout);
        let results: FuturesUnordered<_> = quorums.all().iter().map(send_query).collect();
        let responses = results.filter(|result| std::future::ready(result.is_ok()));
        if responses.take(quorums.weak()).count().await == quorums.weak() {
            return PROGRESS_TIMEOUT.max(2 * sent_at.elapsed());
        }
        // A connection that fails this early was refused, and has not timed out.
        if sent_at.elapsed() < PROGRESS_TIMEOUT / 2 {
            break;
        }
    }
    PROGRESS_TIMEOUT
}

impl Drop for Connection {
    fn drop(&mut self) {
        let membership = self.client.watch_membership().borrow().clone();
        if membership.epoch > self.cluster.membership.epoch
            && let Err(error) =
                Client::store_membership(&self.directory, self.cluster.id, &membership)
        {
            eprintln!(
                "warning: the membership of epoch {} is not stored: {error}",
                membership.epoch
            );
        }
    }
}
