//! Questions that one replica answers by itself.

use selex_types::{PublicKey, Query, QueryResponse, ReplicaStatus, Timestamp};

use super::Coordinator;

impl Coordinator {
    /// Answers a query from a connection that authenticated with `key`, if any.
    pub fn answer_query(
        &mut self,
        now: Timestamp,
        key: Option<PublicKey>,
        query: Query,
    ) -> QueryResponse {
        self.advance_clock(now);
        let administrator_keys = self.state.registry.get_administrator_keys();
        let is_administrator = key.is_some_and(|key| administrator_keys.contains(&key));
        match query {
            Query::Status => QueryResponse::Status(Box::new(self.get_status())),
            Query::Membership => QueryResponse::Membership(self.config.membership.clone()),
            _ if !is_administrator => QueryResponse::Unauthorized,
            Query::Sync(request) => QueryResponse::Sync(self.serve_sync(None, request)),
            Query::LeaseObjects(height) => QueryResponse::LeaseObjects {
                is_granted: self.retention.lease_objects(height, self.clock),
            },
            Query::Clock => QueryResponse::Clock(now),
            Query::Workers => QueryResponse::Workers(self.workers.list_infos()),
            Query::History { first } => {
                let (history, last) =
                    (&self.retention.history, self.state.base.position().sequence);
                let oldest_retained = history.get_oldest_sequence().unwrap_or(last.next());
                QueryResponse::History {
                    oldest_retained,
                    records: history.read_records(first, last),
                }
            }
        }
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let (applied, stable) = (self.state.position, self.state.base.position());
        let demoted = self.quorums.all().iter().filter_map(|replica| {
            Some((replica, self.state.control.standings[replica.index()].demotion?))
        });
        ReplicaStatus {
            replica: self.config.replica,
            started_at: self.started_at,
            epoch: self.config.membership.epoch,
            is_voting: self.is_voting,
            is_ready: self.is_ready(),
            applied_height: applied.height,
            applied_sequence: applied.sequence,
            stable_height: stable.height,
            stable_sequence: stable.sequence,
            stable_root: self.state.base.root(),
            stable_time: stable.time,
            demoted: demoted.collect(),
            suspected: self.health.get_suspected(),
            incomplete_bucket_count: self.count_incomplete_buckets() as u32,
            repairing: self.repairing,
            stored_request_count: self.log.len() as u64,
            uncertified_request_count: self.log.uncertified_count,
            pooled_request_count: self.pool.len() as u64,
            worker_count: self.workers.len() as u16,
            counters: self.counters,
            worker_counters: self.workers.sum_counters(),
        }
    }
}
