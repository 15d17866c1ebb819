//! Compares the work per request of a cluster whose faults have ended with that of a new one.

use std::time::Duration;

use crate::liveness::create_light_load;
use crate::{Cluster, Direction, Load, Submission};

const PERIOD: Duration = Duration::from_secs(2);
/// The periods within which a healthy cluster must equal a new one.
const MAX_PERIOD_COUNT: usize = 5;
/// Over 376 seeds, the best period of a recovered cluster was at most 1.07 times a new one's.
const MAX_RATIO: f64 = 1.15;

/// The figures of one [`PERIOD`], per request that was accepted in it.
#[derive(Debug)]
struct RequestCost {
    sent_count: f64,
    execution_count: f64,
    replica_message_count: f64,
    /// Those that the clients send. A replica that they distrust causes a further reply for 60 s.
    client_message_count: f64,
}

impl RequestCost {
    fn is_close_to(&self, expected: &Self) -> bool {
        self.sent_count <= MAX_RATIO * expected.sent_count
            && self.execution_count <= MAX_RATIO * expected.execution_count
            && self.replica_message_count <= MAX_RATIO * expected.replica_message_count
            && self.client_message_count <= MAX_RATIO * expected.client_message_count
    }
}

impl Cluster {
    /// Offers a light load until its rate, executions and messages equal those of a new cluster.
    #[track_caller]
    pub(crate) fn wait_until_request_cost_recovers(&mut self) {
        let mut new_cluster = Cluster::start(self.options.clone());
        // The first period opens the sessions.
        new_cluster.measure_request_cost();
        let expected = new_cluster.measure_request_cost();
        let mut costs = Vec::new();
        while !costs.last().is_some_and(|cost: &RequestCost| cost.is_close_to(&expected)) {
            assert!(costs.len() < MAX_PERIOD_COUNT, "{costs:.2?}; expected {expected:.2?}");
            costs.push(self.measure_request_cost());
        }
    }

    fn measure_request_cost(&mut self) -> RequestCost {
        let (first, initial_usage) = (self.get_submissions().len(), self.usage);
        let load = Load { has_periodic_shared_writes: true, ..create_light_load() };
        let request_count = load.requests_per_second * PERIOD.as_secs() as u32;
        self.take_message_counts();
        // Even gaps make the number of batches comparable.
        for _ in 0..request_count {
            self.submit_load_request(&load);
            self.run_for(PERIOD / request_count);
        }
        let client_message_count = self.take_message_counts().get_total(Direction::ToReplica);
        let accepted = self.get_submissions()[first..].iter().filter_map(Submission::get_latency);
        let accepted_count = accepted.count() as f64;
        let divide = |count: u64| count as f64 / accepted_count;
        RequestCost {
            sent_count: divide(request_count.into()),
            execution_count: divide(self.usage.execution_count - initial_usage.execution_count),
            replica_message_count: divide(self.usage.message_count - initial_usage.message_count),
            client_message_count: divide(client_message_count as u64),
        }
    }
}
