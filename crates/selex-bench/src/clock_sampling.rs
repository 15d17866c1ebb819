//! Reads the replicas' clocks, from which the checker bounds the offsets between generators.

use futures::future::join_all;
use selex_checker::{ClockSample, HistoryWriter, Record};
use selex_client::Client;
use selex_types::{Query, QueryResponse, ReplicaId, ReplicaSet};

use crate::clock::RunClock;
use crate::connection::{Connection, QUERY_TIMEOUT};

/// Queries per replica. The one with the shortest round trip gives the narrowest bound.
const QUERY_COUNT: usize = 16;

/// Records one sample for each of `replicas` that answers.
pub fn record_clock_samples(
    connection: &Connection,
    replicas: ReplicaSet,
    clock: RunClock,
    history: &mut HistoryWriter,
) -> anyhow::Result<()> {
    let samples = replicas.iter().map(|replica| sample_clock(&connection.client, replica, clock));
    for sample in connection.runtime.block_on(join_all(samples)).into_iter().flatten() {
        history.write_record(&Record::ClockSample(sample))?;
    }
    Ok(())
}

async fn sample_clock(client: &Client, replica: ReplicaId, clock: RunClock) -> Option<ClockSample> {
    let mut samples = Vec::new();
    while samples.len() < QUERY_COUNT {
        let sent_at = clock.get_timestamp();
        let response = client.query_replica(replica, Query::Clock, QUERY_TIMEOUT).await;
        let Ok(QueryResponse::Clock(replica_time)) = response else { break };
        let received_at = clock.get_timestamp();
        samples.push(ClockSample { replica, sent_at, replica_time, received_at });
    }
    samples.into_iter().min_by_key(|sample| sample.received_at.duration_since(sample.sent_at))
}
