//! Stalled executions, and the workers' crash logs and watchdogs.

use std::collections::BTreeMap;

use selex_types::{
    Attempt, AttemptHistory, AttemptRecord, ReplicaId, Sequence, Task, TaskMode, WorkerCommand,
    WorkerEvent, WorkerId,
};

use crate::{Cluster, DataLoss};

#[derive(Default)]
pub(crate) struct Attempts {
    histories: BTreeMap<(WorkerId, Sequence), AttemptHistory>,
    is_stalling: bool,
    is_spinning: bool,
    /// The executions that have started and do not return.
    stalled: Vec<(WorkerId, Sequence, Attempt)>,
}

impl Attempts {
    /// Returns the driver's answer to a command that must not reach the worker.
    pub fn check_command(
        &mut self,
        worker: WorkerId,
        command: &WorkerCommand,
    ) -> Option<WorkerEvent> {
        match *command {
            WorkerCommand::Execute(ref task) => {
                let record = self.find_refusal(worker, task)?;
                Some(WorkerEvent::Refused { sequence: task.sequence, record })
            }
            WorkerCommand::Speculate { id, ref task } => {
                let has_crashed = self.histories.keys().any(|&(recorded, _)| recorded == worker);
                has_crashed.then_some(WorkerEvent::Declined { id, sequence: task.sequence })
            }
            _ => None,
        }
    }

    fn find_refusal(&mut self, worker: WorkerId, task: &Task) -> Option<AttemptRecord> {
        if task.mode == TaskMode::Abandon {
            self.add_record(worker, task.sequence, AttemptRecord::Abandoned);
        }
        self.histories.get(&(worker, task.sequence))?.find_refusal(&task.mode)
    }

    /// Returns whether the execution of `task` is going to return.
    pub fn begin_attempt(&mut self, worker: WorkerId, task: &Task) -> bool {
        let history = self.histories.get(&(worker, task.sequence)).copied().unwrap_or_default();
        if task.mode == TaskMode::Retry {
            self.add_record(worker, task.sequence, AttemptRecord::Retried);
        }
        let is_stalled = self.is_stalling && !matches!(task.mode, TaskMode::Fail(_));
        self.stalled
            .extend(is_stalled.then(|| (worker, task.sequence, history.plan_attempt(&task.mode))));
        !is_stalled
    }

    pub fn is_stalled(&self, sequence: Sequence) -> bool {
        self.stalled.iter().any(|&(_, stalled, _)| stalled == sequence)
    }

    fn add_record(&mut self, worker: WorkerId, sequence: Sequence, record: AttemptRecord) {
        self.histories.entry((worker, sequence)).or_default().add_record(record);
    }
}

impl Cluster {
    /// Sets whether the calls of the service that `replica` starts from now on never return.
    pub fn set_stalling(&mut self, replica: ReplicaId, is_stalling: bool) {
        self.get_node_mut(replica).attempts.is_stalling = is_stalling;
    }

    /// Lets the oldest stalled execution exceed its limit on elapsed time, and restarts `replica`.
    pub fn expire_watchdog(&mut self, replica: ReplicaId) {
        self.record_timeout(replica);
        self.crash_replica(replica, DataLoss::None);
        self.resume_replica(replica);
    }

    /// Does what [`Self::expire_watchdog`] does, but restarts only that execution's worker.
    pub fn expire_worker_watchdog(&mut self, replica: ReplicaId) {
        let worker = self.record_timeout(replica);
        self.crash_worker(replica, worker);
        self.resume_replica(replica);
    }

    /// Makes the stalled executions of `replica` exceed their limit on CPU time instead.
    pub fn set_spinning(&mut self, replica: ReplicaId) {
        self.get_node_mut(replica).attempts.is_spinning = true;
    }

    /// Returns the worker of the oldest stalled execution.
    fn record_timeout(&mut self, replica: ReplicaId) -> WorkerId {
        let attempts = &mut self.get_node_mut(replica).attempts;
        let stalled = std::mem::take(&mut attempts.stalled);
        let &(worker, sequence, attempt) = stalled.first().expect("an execution is stalled");
        let record = if attempts.is_spinning {
            AttemptRecord::ExceededCpuLimit
        } else {
            attempt.timeout_record
        };
        attempts.add_record(worker, sequence, record);
        self.oracle.record_timeout(sequence);
        worker
    }
}
