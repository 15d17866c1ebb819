//! Keeps concurrent commands from exceeding the tolerated faults together.
//!
//! A command first drains the replicas that it is going to stop, and only then reads the status that
//! decides. A drain lasts until the stop, which status shows as a fault. So of any two commands, at
//! least one counts the other's replicas.

use std::time::{Duration, Instant};

use futures::future::join_all;
use selex_client::{Client, ClusterStatus, Stop, StopRefusal};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{Query, ReplicaId, ReplicaSet, Sequence};

/// An older coordinator gets a [`Query::Drain`] in place of a [`Query::ReserveStop`].
const RESERVATION_WIRE_VERSION: u8 = 7;

/// The drains that one command needs. They outlast it, unless it releases them.
pub(crate) struct StopReservation<'a> {
    client: &'a Client,
    replicas: ReplicaSet,
    command_id: u64,
    /// Those of `replicas` that an earlier command has drained, and that cannot tell commands apart.
    earlier_drains: ReplicaSet,
    query_timeout: Duration,
}

impl<'a> StopReservation<'a> {
    pub fn new(client: &'a Client, replicas: ReplicaSet, query_timeout: Duration) -> Self {
        let command_id = rand::random();
        Self { client, replicas, command_id, earlier_drains: ReplicaSet::EMPTY, query_timeout }
    }

    /// Drains the replicas if the cluster tolerates their stop. A refusal leaves no new drain.
    pub async fn acquire_tolerance(&mut self) -> Result<(), StopRefusal> {
        self.prepare_drains().await?;
        self.start_drains().await;
        self.confirm_tolerance().await.map(drop)
    }

    /// Fails if the stop is refused already, so that a concurrent command is not disturbed in vain.
    pub async fn prepare_drains(&mut self) -> Result<(), StopRefusal> {
        let status = self.client.get_cluster_status(self.query_timeout).await;
        let is_draining = |replica: &ReplicaId| {
            let own = status.replicas[replica.index()].status.as_ref();
            own.is_some_and(|own| {
                own.is_draining && own.versions.coordinator.client.max < RESERVATION_WIRE_VERSION
            })
        };
        self.earlier_drains = self.replicas.iter().filter(is_draining).collect();
        status.check_stop(Stop::Replicas(self.replicas))
    }

    /// A replica that does not answer counts as faulty without a drain.
    pub async fn start_drains(&self) {
        self.send_queries(self.replicas, true).await;
    }

    /// Returns a status that tolerates the stop, or releases the drains. Two commands may each see the
    /// other's drain, so the one for the lowest replica waits for the other to release it.
    pub async fn confirm_tolerance(&self) -> Result<ClusterStatus, StopRefusal> {
        let deadline = Instant::now() + 2 * self.query_timeout;
        loop {
            let status = self.client.get_cluster_status(self.query_timeout).await;
            match status.check_stop(Stop::Replicas(self.replicas)) {
                Ok(()) => return Ok(status),
                Err(StopRefusal::NoTolerance { draining, .. })
                    if draining.iter().max() > self.replicas.iter().min()
                        && Instant::now() < deadline =>
                {
                    tokio::time::sleep(POLL_INTERVAL).await
                }
                Err(refusal) => {
                    self.release_drains().await;
                    return Err(refusal);
                }
            }
        }
    }

    /// Repeats the drains until `operation` ends, since a replica that was down may return.
    pub async fn renew_during<T>(&self, operation: impl Future<Output = T>) -> T {
        let renewal = async {
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                self.start_drains().await;
            }
        };
        tokio::select! {
            biased;
            output = operation => output,
            output = renewal => output,
        }
    }

    /// Releases the drains once no replica has yet to apply `sequence`, which stops it. Its coordinator
    /// may keep running, if only a worker stops.
    pub async fn release_after(&self, sequence: Sequence) {
        let wait_for_replica = async |replica| {
            loop {
                let status = self.client.get_replica_status(replica, self.query_timeout).await;
                // The workers learn of the block with the coordinator's next heartbeat.
                tokio::time::sleep(POLL_INTERVAL).await;
                if status.ok().is_none_or(|status| status.applied_sequence >= sequence) {
                    return;
                }
            }
        };
        let waits = join_all(self.replicas.iter().map(wait_for_replica));
        if tokio::time::timeout(self.query_timeout, waits).await.is_ok() {
            self.release_drains().await;
        }
    }

    /// Ends the drains that this command has started.
    pub async fn release_drains(&self) {
        self.send_queries(self.replicas.difference(self.earlier_drains), false).await;
    }

    pub fn create_query(&self, is_reserved: bool) -> Query {
        Query::ReserveStop { command_id: self.command_id, is_reserved }
    }

    async fn send_queries(&self, replicas: ReplicaSet, is_reserved: bool) {
        let send = |replica| {
            self.client.query_replica(replica, self.create_query(is_reserved), self.query_timeout)
        };
        join_all(replicas.iter().map(send)).await;
    }
}
