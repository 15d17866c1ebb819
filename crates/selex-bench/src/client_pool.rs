//! The connections over which the workload's clients send, and the threads that drive them.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use anyhow::bail;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use selex_client::{Client, ClientOptions};
use selex_types::ClientId;
use selex_types::timing::{OPERATION_TIMEOUT, POLL_INTERVAL};
use tokio::runtime::{Handle, Runtime};

use crate::cluster::Cluster;
use crate::connection::{Connection, QUERY_TIMEOUT, create_runtime};
use crate::cores::list_cores;
use crate::share::Share;

/// File descriptors for everything but the clients' connections.
const RESERVED_FILE_COUNT: usize = 256;
/// A listener limits the connections of each host, so on loopback each address has only this many clients.
const CLIENTS_PER_ADDRESS: usize = 250;
const MAX_THREAD_COUNT: usize = 8;
/// Clients connect at this interval, which also spreads their periodic messages.
const CONNECT_INTERVAL: Duration = Duration::from_micros(1700);
/// It is below the number of handshakes that a listener runs at once.
const MAX_CONNECTING_COUNT: usize = 48;

/// Sets of connections, each with one connection to every replica.
#[derive(Clone)]
pub struct ClientPool {
    /// Client `i` runs on thread `i % threads.len()`.
    clients: Vec<Client>,
    threads: Vec<Handle>,
    /// The index in `clients` of each client. The default is 0.
    indexes: HashMap<ClientId, usize>,
}

impl ClientPool {
    /// All clients use `connection`, which has proved the administrator's key.
    pub fn share_connection(connection: &Connection) -> Self {
        Self {
            clients: vec![connection.client.clone()],
            threads: vec![connection.runtime.handle().clone()],
            indexes: HashMap::new(),
        }
    }

    /// Connects each client of `share` anonymously, as far as the limit on open files allows. The
    /// connections last as long as the returned runtimes.
    pub fn connect_separately(
        cluster: &Cluster,
        connection: &Connection,
        share: Share,
    ) -> anyhow::Result<(Self, Vec<Runtime>)> {
        let ids = cluster.generator.list_clients().into_iter().map(|client| client.id);
        let ids = Vec::from_iter(ids.filter(|&id| share.contains(id)));
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let file_count = (maximum.unwrap_or(u64::MAX) as usize).saturating_sub(RESERVED_FILE_COUNT);
        let client_count = ids.len().min(file_count / cluster.quorums().replica_count).max(1);
        if client_count < ids.len() {
            tracing::warn!(
                "the limit on open files allows connections for only {client_count} of {} clients, \
                 so some share them; raise it, or divide the clients with --generator",
                ids.len()
            );
        }
        let cores = &cluster.cores.generator;
        let core_count = if cores.is_empty() { list_cores()?.len() } else { cores.len() };
        let runtimes = (0..core_count.min(MAX_THREAD_COUNT)).map(|_| create_runtime(cores));
        let runtimes = runtimes.collect::<Result<Vec<_>, _>>()?;
        let threads = Vec::from_iter(runtimes.iter().map(|runtime| runtime.handle().clone()));
        let membership = connection.client.watch_membership().borrow().clone();
        let (is_on_loopback, started_at) = (cluster.is_on_loopback(), Instant::now());
        let connect_client = async |index: usize| {
            tokio::time::sleep_until((started_at + CONNECT_INTERVAL * index as u32).into()).await;
            let local_address = is_on_loopback.then(|| select_loopback_address(share, index));
            let options = ClientOptions { local_address, ..ClientOptions::default() };
            let client = {
                let _guard = threads[index % threads.len()].enter();
                Client::with_options(cluster.config.id, membership.clone(), options)
            };
            wait_until_connected(&client, index).await.map(|()| client)
        };
        let clients = stream::iter(0..client_count).map(connect_client);
        let clients = connection.block_on(clients.buffered(MAX_CONNECTING_COUNT).try_collect())?;
        let indexes = HashMap::from_iter(ids.into_iter().zip((0..client_count).cycle()));
        Ok((Self { clients, threads, indexes }, runtimes))
    }

    pub fn list_clients(&self) -> &[Client] {
        &self.clients
    }

    pub fn list_threads(&self) -> &[Handle] {
        &self.threads
    }

    pub fn get_client(&self, id: ClientId) -> &Client {
        &self.clients[self.get_client_index(id)]
    }

    pub fn get_thread_index(&self, id: ClientId) -> usize {
        self.get_client_index(id) % self.threads.len()
    }

    fn get_client_index(&self, id: ClientId) -> usize {
        self.indexes.get(&id).copied().unwrap_or(0)
    }
}

/// Returns an address from 127.1.0.1 on. No two generators have the same one.
fn select_loopback_address(share: Share, client_index: usize) -> IpAddr {
    let offset = (client_index / CLIENTS_PER_ADDRESS) as u32 * share.count + share.index;
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + offset).into()
}

/// Waits until `client` has the cluster's time, which takes connections to 2f + 1 replicas.
async fn wait_until_connected(client: &Client, index: usize) -> anyhow::Result<()> {
    let started_at = Instant::now();
    while client.get_cluster_time().is_none() {
        if started_at.elapsed() > OPERATION_TIMEOUT {
            let reports = client.get_cluster_status(QUERY_TIMEOUT).await.replicas;
            let cause = reports.into_iter().find_map(|report| report.error).unwrap_or_default();
            bail!(
                "client {index} is not connected after {OPERATION_TIMEOUT:?}: {cause}; use fewer \
                 clients, more generator machines or --shared-connections"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
