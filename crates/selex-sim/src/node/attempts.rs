//! Stalled executions, and the workers' crash logs and watchdogs.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::{
    Attempt, AttemptHistory, AttemptProgress, AttemptRecord, ReplicaId, Sequence, Task, TaskMode,
    Timestamp, WorkerCommand, WorkerEvent, WorkerId, list_timeouts,
};

use super::NodeId;
use crate::{Cluster, DataLoss};

/// A task on a worker. The block time distinguishes the speculations at one sequence.
type TaskKey = (WorkerId, Sequence, Timestamp);

#[derive(Default)]
pub(crate) struct Attempts {
    histories: BTreeMap<TaskKey, AttemptHistory>,
    is_stalling: bool,
    /// The share of a core that each stalled execution uses.
    cpu_percent: u32,
    /// The executions that have started and do not return.
    stalled: Vec<TaskKey>,
}

impl Attempts {
    /// Returns the driver's answer to a command that must not reach the worker.
    pub fn check_command(&self, worker: WorkerId, command: &WorkerCommand) -> Option<WorkerEvent> {
        match *command {
            WorkerCommand::Execute(ref task) => {
                let (sequence, history) = (task.sequence, self.get_history(worker, task));
                history.is_refused(&task.mode).then_some(WorkerEvent::Refused { sequence, history })
            }
            WorkerCommand::QueryAttempts(ref task) => {
                let history = self.get_history(worker, task);
                Some(WorkerEvent::Attempts { sequence: task.sequence, history })
            }
            WorkerCommand::Speculate { id, ref task } => {
                let has_crashed = self.histories.keys().any(|key| key.0 == worker);
                has_crashed.then_some(WorkerEvent::Declined { id, sequence: task.sequence })
            }
            _ => None,
        }
    }

    /// Returns whether the execution of `task` is going to return.
    pub fn begin_attempt(&mut self, worker: WorkerId, task: &Task) -> bool {
        let key = (worker, task.sequence, task.time);
        if task.mode == TaskMode::Retry {
            self.histories.entry(key).or_default().add_record(AttemptRecord::Retried);
        }
        let is_stalled = self.is_stalling && !task.mode.is_imposed();
        self.stalled.extend(is_stalled.then_some(key));
        !is_stalled
    }

    pub fn is_stalled(&self, worker: WorkerId, sequence: Sequence) -> bool {
        self.find_stalled(worker, sequence).is_some()
    }

    pub fn has_stalled_execution(&self) -> bool {
        !self.stalled.is_empty()
    }

    /// Forgets the executions of an ended process of `worker`.
    pub fn end_executions(&mut self, worker: WorkerId) {
        self.stalled.retain(|key| key.0 != worker);
    }

    pub fn erase_records(&mut self, worker: WorkerId) {
        self.histories.retain(|key, _| key.0 != worker);
    }

    fn find_stalled(&self, worker: WorkerId, sequence: Sequence) -> Option<TaskKey> {
        self.stalled.iter().copied().find(|key| (key.0, key.1) == (worker, sequence))
    }

    /// Returns what a watchdog sees of the stalled execution `key` after `elapsed_time`.
    fn get_progress(&self, key: TaskKey, elapsed_time: Duration) -> AttemptProgress {
        let attempt = Attempt { retry_count: self.get_retry_count(key), ..Attempt::default() };
        let cpu_time = elapsed_time.saturating_mul(self.cpu_percent) / 100;
        AttemptProgress { attempt, cpu_time, elapsed_time }
    }

    fn get_retry_count(&self, key: TaskKey) -> u32 {
        self.histories.get(&key).map_or(0, |history| history.retry_count)
    }

    fn get_history(&self, worker: WorkerId, task: &Task) -> AttemptHistory {
        self.histories.get(&(worker, task.sequence, task.time)).copied().unwrap_or_default()
    }
}

impl Cluster {
    /// Sets whether the calls of the service that `replica` starts from now on never return.
    pub fn set_stalling(&mut self, replica: ReplicaId, is_stalling: bool) {
        self.get_node_mut(replica).attempts.is_stalling = is_stalling;
    }

    /// Lets the oldest stalled execution exceed its limit on elapsed time, and restarts `replica`.
    pub fn expire_watchdog(&mut self, replica: ReplicaId) {
        self.record_oldest_timeout(replica);
        self.crash_replica(replica, DataLoss::None);
        self.resume_replica(replica);
    }

    /// Does what [`Self::expire_watchdog`] does, but restarts only that execution's worker.
    pub fn expire_worker_watchdog(&mut self, replica: ReplicaId) {
        let worker = self.record_oldest_timeout(replica);
        self.crash_worker(replica, worker);
        self.resume_replica(replica);
    }

    /// Lets the service crash in the oldest stalled execution, and restarts `replica`.
    pub fn crash_execution(&mut self, replica: ReplicaId) {
        let key =
            *self.get_node(replica).attempts.stalled.first().expect("an execution is stalled");
        self.record_timeout(replica, key, AttemptRecord::Crashed);
        self.crash_replica(replica, DataLoss::None);
        self.resume_replica(replica);
    }

    /// Kills each replica's process as soon as an execution stalls in it, and restarts it, for `duration`.
    /// That models a lack of memory with embedded workers. The task is blamed at the first kill.
    pub fn run_with_kills(&mut self, duration: Duration) {
        let end = self.now() + duration;
        while self.now() < end {
            self.run_for(Duration::from_millis(50));
            for replica in self.get_replicas().iter() {
                let attempts = &self.get_node(replica).attempts;
                let Some(&key) = attempts.stalled.first() else { continue };
                // One record each for the exclusive execution and the one before it.
                (0..2).for_each(|_| self.record_timeout(replica, key, AttemptRecord::Ended));
                self.crash_replica(replica, DataLoss::None);
                self.resume_replica(replica);
            }
        }
    }

    /// Makes the stalled executions of `replica` exceed their limit on CPU time instead.
    pub fn set_spinning(&mut self, replica: ReplicaId) {
        self.set_stalled_cpu_percent(replica, 100);
    }

    /// Makes each stalled execution of `replica` an endless loop that gets `cpu_percent` of a core.
    pub fn set_stalled_cpu_percent(&mut self, replica: ReplicaId, cpu_percent: u32) {
        self.get_node_mut(replica).attempts.cpu_percent = cpu_percent;
    }

    /// Restarts `worker` if it is stalled in the request. A replica's only worker is embedded.
    pub(super) fn interrupt_execution(
        &mut self,
        node: NodeId,
        worker: WorkerId,
        sequence: Sequence,
    ) {
        let Some(key) = self.nodes[node].attempts.find_stalled(worker, sequence) else { return };
        self.restart_after_timeouts(self.nodes[node].replica, &[(key, AttemptRecord::Hung)]);
    }

    /// Runs until no call is open, or for `timeout`. Meanwhile, a stalled execution ends its
    /// process at its time limit.
    pub fn run_with_watchdogs(&mut self, timeout: Duration) {
        let (end, mut start_times) = (self.now() + timeout, BTreeMap::new());
        while self.now() < end && !self.clients.pending.is_empty() {
            self.run_for(Duration::from_millis(50));
            start_times.retain(|&(replica, key, retry_count), _| {
                let attempts = &self.get_node(replica).attempts;
                attempts.stalled.contains(&key) && attempts.get_retry_count(key) == retry_count
            });
            for replica in self.get_replicas().iter() {
                for worker in self.get_workers(replica) {
                    let (now, attempts) = (self.now(), &self.get_node(replica).attempts);
                    let running =
                        attempts.stalled.iter().filter(|key| key.0 == worker).map(|&key| {
                            let entry =
                                start_times.entry((replica, key, attempts.get_retry_count(key)));
                            (
                                key,
                                attempts
                                    .get_progress(key, now.duration_since(*entry.or_insert(now))),
                            )
                        });
                    self.restart_after_timeouts(replica, &list_timeouts(running));
                }
            }
        }
    }

    /// Restarts the worker of the executions in `timeouts`, if there is one.
    fn restart_after_timeouts(
        &mut self,
        replica: ReplicaId,
        timeouts: &[(TaskKey, AttemptRecord)],
    ) {
        let Some(&((worker, ..), _)) = timeouts.first() else { return };
        timeouts.iter().for_each(|&(key, record)| self.record_timeout(replica, key, record));
        match self.get_workers(replica).len() {
            1 => self.crash_replica(replica, DataLoss::None),
            _ => self.crash_worker(replica, worker),
        }
        self.resume_replica(replica);
    }

    /// Returns the worker of the oldest stalled execution.
    fn record_oldest_timeout(&mut self, replica: ReplicaId) -> WorkerId {
        let attempts = &self.get_node(replica).attempts;
        let key = *attempts.stalled.first().expect("an execution is stalled");
        let record = attempts.get_progress(key, Duration::MAX).classify_timeout();
        self.record_timeout(replica, key, record.expect("no limit exceeds `Duration::MAX`"));
        key.0
    }

    fn record_timeout(&mut self, replica: ReplicaId, key: TaskKey, record: AttemptRecord) {
        self.get_node_mut(replica).attempts.histories.entry(key).or_default().add_record(record);
        self.oracle.record_timeout(key.1);
    }
}
