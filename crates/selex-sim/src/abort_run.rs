//! A random run in which executions stall, and requests are aborted.
//!
//! Any number of replicas stall, crash, change their workers or are cut off. A fixed set of at most f
//! also votes falsely, loses its disks and is excluded by the administrator.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use selex_types::{AdminCommand, ReplicaId, ReplicaSet, Sequence};

use crate::byzantine::{FalseAbortVotes, Traffic, Withhold};
use crate::{ADMINISTRATOR, AgreementKind, Cluster, DataLoss, Options, RunSummary};

const STEP_COUNT: usize = 24;
const MAX_STEP_DURATION: Duration = Duration::from_secs(6);
/// A false vote delays a retry by as long as that retry may take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(1500);

/// Runs `seed` on a cluster with f = 1 or 2, and panics on any violation.
pub fn run_abort_seed(seed: u64, agreement: AgreementKind) -> RunSummary {
    let options = Options::new(1 + usize::from(seed % 4 == 3));
    let (max_faults, worker_count) = (options.max_faults, 1 + (seed % 3) as u16);
    let options = Options { seed, agreement, worker_count, keyed_share: 0.2, ..options };
    let mut cluster = Cluster::start(options);
    cluster.oracle.allows_discarded_results = true;
    let (start, replicas) = (cluster.now(), cluster.get_replicas());
    let faulty_count = cluster.random.random_range(0..=max_faults);
    let faulty = replicas.iter().choose_multiple(&mut cluster.random, faulty_count);
    let faulty: ReplicaSet = faulty.into_iter().collect();
    for replica in faulty.iter() {
        cluster.add_behavior(replica, Withhold::drop_all(Traffic::Receipts));
        cluster.allow_overruling(replica);
    }

    let mut attacked = BTreeSet::new();
    for _ in 0..STEP_COUNT {
        cluster.inject_abort_fault(faulty);
        cluster.run_workload(Duration::from_millis(100), 10);
        // Some faults follow a reply or a vote at once.
        let divisor = if cluster.random.random_bool(0.3) { 100 } else { 1 };
        let duration = cluster.draw_delay(MAX_STEP_DURATION / divisor);
        cluster.run_for(duration);
        for sequence in cluster.list_interrupted_requests() {
            if cluster.random.random() && attacked.insert(sequence) {
                faulty
                    .iter()
                    .for_each(|liar| cluster.add_behavior(liar, FalseAbortVotes(sequence)));
            } else if cluster.random.random_bool(0.3) {
                let command = AdminCommand::ExcludeFromAbort { sequence, replicas: faulty };
                cluster.submit_admin(ADMINISTRATOR, command);
            }
        }
        cluster.restart_processes(0.8);
    }

    cluster.restore_links();
    for replica in replicas.iter() {
        cluster.set_stalling(replica, false);
    }
    let height = cluster.agreement.get_height();
    cluster.run_until(RECOVERY_TIMEOUT, |cluster| {
        let is_stalled = cluster.restart_processes(1.0);
        let is_stable = cluster.get_stable_snapshot().position().height > height;
        (is_stable && !is_stalled).then_some(()).ok_or(format!("no checkpoint after {height}"))
    });
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    RunSummary {
        request_count: cluster.get_submissions().len(),
        duration: cluster.now().duration_since(start),
        final_root: cluster.get_stable_snapshot().root(),
    }
}

impl Cluster {
    /// Accepts that an abort which excludes `replica` contradicts its results, and ends its process.
    pub fn allow_overruling(&mut self, replica: ReplicaId) {
        self.oracle.allows_discarded_results = true;
        self.get_node_mut(replica).may_be_overruled = true;
    }

    fn inject_abort_fault(&mut self, faulty: ReplicaSet) {
        let replicas = self.get_replicas();
        let probability = if self.random.random() { 1.0 } else { 0.5 };
        let selected = replicas.iter().filter(|_| self.random.random_bool(probability));
        let selected: ReplicaSet = selected.collect();
        let kind = self.random.random_range(0..12);
        tracing::info!(kind, ?selected, "injecting a fault");
        match kind {
            0 | 1 => selected.iter().for_each(|replica| self.set_stalling(replica, true)),
            2 => replicas
                .iter()
                .for_each(|replica| self.set_stalling(replica, !faulty.contains(replica))),
            3 | 4 => selected.iter().for_each(|replica| self.set_stalling(replica, false)),
            5 | 6 => {
                for replica in selected.iter() {
                    self.crash_replica(replica, DataLoss::UnsyncedWrites);
                    self.set_stalling(replica, kind == 5);
                    self.resume_replica(replica);
                }
            }
            7 => selected.iter().for_each(|replica| self.change_workers(replica, faulty)),
            8 => {
                let loss = if self.random.random() { DataLoss::Wipe } else { DataLoss::None };
                faulty.iter().for_each(|replica| self.crash_replica(replica, loss))
            }
            9 => self.partition_network(selected),
            _ => self.restore_links(),
        }
    }

    fn change_workers(&mut self, replica: ReplicaId, faulty: ReplicaSet) {
        let workers = self.get_workers(replica);
        match self.random.random_range(0..3) {
            0 if workers.len() < 4 => self.add_worker(replica),
            1 if workers.len() > 1 && faulty.contains(replica) => {
                self.destroy_worker(replica, workers[0])
            }
            // It is replaced by a worker that has its objects, but not its crash log.
            _ => {
                self.crash_worker(replica, workers[0]);
                self.get_node_mut(replica).attempts.erase_records(workers[0]);
            }
        }
    }

    fn list_interrupted_requests(&self) -> BTreeSet<Sequence> {
        let statuses = self.nodes.iter().filter_map(|node| node.get_status());
        statuses.flat_map(|status| status.interrupted_requests).collect()
    }

    /// With `probability`, each replica's stalled execution times out, and its stopped processes
    /// start. Returns whether an execution was stalled.
    fn restart_processes(&mut self, probability: f64) -> bool {
        let mut is_stalled = false;
        for replica in self.get_replicas().iter() {
            if !self.random.random_bool(probability) {
                continue;
            }
            self.resume_replica(replica);
            if self.get_node(replica).attempts.has_stalled_execution() {
                is_stalled = true;
                match self.get_workers(replica).len() {
                    1 => {
                        self.save_final_abort_votes(replica);
                        self.expire_watchdog(replica)
                    }
                    _ => self.expire_worker_watchdog(replica),
                }
            }
        }
        is_stalled
    }
}
