//! Accepts client connections, and assigns them to [shards](super::client_shard).
//!
//! Handshakes have a thread of their own, so that thousands of them delay neither agreement nor the
//! connected clients.

use std::sync::Arc;

use selex_service::Service;
use selex_transport::{Endpoint, Listener, Purpose};
use tokio::runtime::Handle;

use super::client_shard::{ClientShard, ShardConfig, ShardHandle};
use super::events::{ControlEvent, EventSender};
use crate::coalescing::delay_next_wake;
use crate::process::{CriticalTasks, spawn_event_loop};
use crate::threads;

/// More shards would have smaller batches, and four serve more than the ordering half does.
const MAX_SHARD_COUNT: usize = 4;

pub(super) type Shards = Arc<[Arc<ShardHandle>]>;

/// With one protocol thread, the first shard runs there. The second runs beside the handshakes, and
/// has the connections that prove a key, which are those of feeds and administrators.
pub(super) fn start_shards(
    listener: Listener,
    endpoint: &Endpoint,
    service: Arc<dyn Service>,
    events: &EventSender,
    thread_count: u16,
    tasks: &mut CriticalTasks<ControlEvent>,
) -> anyhow::Result<Shards> {
    let acceptor = spawn_event_loop(threads::ACCEPTOR, threads::JOB, || {})?;
    let spawn_thread = |index| {
        let core_name = threads::name_connection_thread(index);
        spawn_event_loop(&threads::name_shard_thread(index), &core_name, delay_next_wake)
    };
    let runtimes = match thread_count {
        1 => vec![Handle::current(), acceptor.clone()],
        _ => {
            let shard_count = threads::count_connection_threads(thread_count).min(MAX_SHARD_COUNT);
            (0..shard_count).map(spawn_thread).collect::<Result<_, _>>()?
        }
    };
    let (endpoint, events, shard_count) = (endpoint.clone(), events.clone(), runtimes.len());
    let config = ShardConfig { endpoint, service, events, shard_count };
    let shards: Shards = runtimes.iter().map(|_| Arc::default()).collect();
    for (index, runtime) in runtimes.iter().enumerate() {
        tasks.spawn_on(ClientShard::run(index, config.clone(), shards[index].clone()), runtime);
    }
    tasks.spawn_on(accept_connections(listener, shards.clone(), thread_count == 1), &acceptor);
    Ok(shards)
}

async fn accept_connections(
    mut listener: Listener,
    shards: Shards,
    is_divided_by_key: bool,
) -> anyhow::Result<ControlEvent> {
    let mut index = 0;
    loop {
        let connection = listener.accept().await;
        if connection.purpose() != Purpose::Client {
            connection.refuse("this is a client_address, which serves only clients");
            continue;
        }
        index = match is_divided_by_key {
            true => usize::from(connection.peer_key().is_some()),
            false => (index + 1) % shards.len(),
        };
        shards[index].add_connection(connection);
    }
}

#[cfg(test)]
mod tests;
