//! Retries or aborts a request whose execution has ended a process of this replica.
//!
//! An abort must not contradict a result that a client has accepted, or may yet accept.
//!
//! - A crash aborts once 2f + 1 replicas state it. They include f + 1 correct ones, so the crash is
//!   the service's deterministic behavior.
//! - A timeout proves nothing, so the request is retried. Once all n replicas state a hang, each
//!   durably abandons the request. Once all n state that, no correct replica has or gets a result.
//! - An administrator can order the abandonment, and 2f + 1 statements then suffice.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_types::NoResultCause::{Abandoned, Crashed, Hung};
use selex_types::{AttemptRecord, Failure, LocalTime, Sequence, TaskMode, WorkerCommand, WorkerId};

use super::RequestTracker;
use super::log::Execution;
use super::statements::REPEAT_INTERVAL;
use crate::coordinator::monitor::MAX_LISTED_COUNT;
use crate::coordinator::{Context, Outbox};

/// Lets the peers restart and state their own hangs before a retry occupies a thread again.
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) enum Interruption {
    Retrying {
        retry_at: LocalTime,
    },
    /// Waits until each worker has recorded [`AttemptRecord::Abandoned`].
    Abandoning {
        confirmed_workers: BTreeSet<WorkerId>,
    },
    /// This replica never calls the service for the request again.
    Final,
}

impl RequestTracker {
    /// Returns the oldest requests that have ended a process of this replica and have no outcome.
    pub fn list_interrupted_requests(&self) -> Vec<Sequence> {
        self.iter_interrupted_requests().take(MAX_LISTED_COUNT).collect()
    }

    /// Handles a worker's refusal of a task because of `record`.
    pub fn handle_refusal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        sequence: Sequence,
        record: AttemptRecord,
    ) {
        let Some(stored) = self.log.get(sequence) else { return };
        // A worker does not know what the others returned to an earlier process of the coordinator.
        let may_have_returned =
            self.is_repeated(sequence) && iter_known_workers(context).any(|other| other != worker);
        let is_hang = record == AttemptRecord::ExceededCpuLimit
            || (record == AttemptRecord::Hung && !may_have_returned);
        let interruption = self.interruptions.entry(sequence).or_insert_with(|| {
            let client = stored.caller.client;
            tracing::error!(%sequence, %client, ?record, "a request crashed or hung the service");
            outbox.counters.crashed_request_count += 1;
            Interruption::Retrying { retry_at: context.now + RETRY_DELAY }
        });
        match (record, &mut *interruption) {
            (AttemptRecord::Crashed, _) => {
                *interruption = Interruption::Final;
                self.statements.set_own_cause(context, sequence, Crashed);
            }
            (AttemptRecord::Abandoned, Interruption::Abandoning { confirmed_workers }) => {
                confirmed_workers.insert(worker);
            }
            (AttemptRecord::Abandoned, Interruption::Retrying { .. }) => {
                *interruption = Interruption::Abandoning { confirmed_workers: [worker].into() };
            }
            (_, Interruption::Retrying { .. }) if is_hang => {
                self.statements.set_own_cause(context, sequence, Hung);
            }
            _ => {}
        }
        if matches!(stored.execution, Execution::Running(running, _) if running == worker) {
            self.end_execution(context, outbox, sequence, Execution::NotStarted);
        }
        self.end_backup(sequence, worker);
    }

    pub(super) fn is_aborted(&self, context: &Context, sequence: Sequence) -> bool {
        let count_senders = |causes| self.statements.find_senders(sequence, causes).len();
        let quorums = context.quorums;
        let is_forced = self.log[sequence].is_abort_forced;
        let abandonment_quorum = if is_forced { quorums.strong() } else { quorums.replica_count };
        count_senders(&[Crashed]) >= quorums.strong()
            || count_senders(&[Crashed, Abandoned]) >= abandonment_quorum
    }

    /// Returns how a worker is to treat the request now, or `None` if it must not get it.
    pub(super) fn select_task_mode(
        &self,
        context: &Context,
        sequence: Sequence,
    ) -> Option<TaskMode> {
        let trusted = self.log[sequence].tally.get_trusted();
        let failure = match trusted {
            Some(outcome) => {
                outcome.result.as_ref().err().filter(|failure| failure.is_imposed()).cloned()
            }
            None if self.is_aborted(context, sequence) => Some(Failure::Aborted),
            None => self.find_loss_failure(context, sequence),
        };
        if let Some(failure) = failure {
            return Some(TaskMode::Fail(Box::new(failure)));
        }
        match self.interruptions.get(&sequence) {
            _ if self.lost_inputs.contains_key(&sequence) => None,
            Some(&Interruption::Retrying { retry_at }) => {
                (context.now >= retry_at).then_some(TaskMode::Retry)
            }
            Some(_) => None,
            None if trusted.is_some() || self.is_repeated(sequence) => Some(TaskMode::Repeat),
            None => Some(TaskMode::Execute),
        }
    }

    pub(super) fn advance_interruptions(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.now < self.next_interruption_check_at {
            return;
        }
        self.next_interruption_check_at = context.now + REPEAT_INTERVAL;
        self.interruptions.retain(|&sequence, _| self.log.get(sequence).is_some());
        for sequence in self.iter_interrupted_requests().collect::<Vec<_>>() {
            self.begin_abandonment(context, outbox, sequence);
            self.advance_abandonment(context, outbox, sequence);
        }
    }

    fn iter_interrupted_requests(&self) -> impl Iterator<Item = Sequence> {
        let stored = self.interruptions.keys().filter_map(|&sequence| self.log.get(sequence));
        stored.filter(|stored| stored.tally.get_trusted().is_none()).map(|stored| stored.sequence)
    }

    /// Stops retrying a request that has hung everywhere, or whose abort is forced, unless it was
    /// certified before this start.
    fn begin_abandonment(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        let stored = &self.log[sequence];
        let senders = self.statements.find_senders(sequence, &[Crashed, Hung, Abandoned]);
        if !matches!(self.interruptions[&sequence], Interruption::Retrying { .. })
            || self.fingerprints.is_recorded(sequence)
            || !(stored.is_abort_forced || senders == context.quorums.all())
        {
            return;
        }
        // A running execution may yet return, so it must end before the promise is made.
        let running = match stored.execution {
            Execution::Running(worker, _) => Some(worker),
            _ => self.silent_workers.find_backup(sequence),
        };
        match running {
            Some(worker) if stored.is_abort_forced => {
                outbox.send_to_worker(worker, WorkerCommand::Interrupt(sequence));
            }
            Some(_) => {}
            None => {
                let confirmed_workers = BTreeSet::new();
                self.interruptions.insert(sequence, Interruption::Abandoning { confirmed_workers });
            }
        }
    }

    fn advance_abandonment(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) {
        let Interruption::Abandoning { confirmed_workers } = &self.interruptions[&sequence] else {
            return;
        };
        let Some(task) = self.log[sequence].define_task().create_task(TaskMode::Abandon) else {
            return;
        };
        // After a restart, any worker can get the request.
        let remaining: BTreeSet<_> = iter_known_workers(context)
            .filter(|worker| !confirmed_workers.contains(worker))
            .collect();
        let mut is_complete = true;
        for worker in remaining {
            let is_connected = context.workers.contains(worker);
            is_complete &= !is_connected && self.log[sequence].is_abort_forced;
            if is_connected {
                outbox.send_to_worker(worker, WorkerCommand::Execute(task.clone()));
            }
        }
        if is_complete && !confirmed_workers.is_empty() {
            self.interruptions.insert(sequence, Interruption::Final);
            self.statements.set_own_cause(context, sequence, Abandoned);
        }
    }
}

/// Iterates over the connected and the configured workers, with repetitions.
fn iter_known_workers(context: &Context) -> impl Iterator<Item = WorkerId> {
    context.workers.iter_ids().chain(context.config.expected_workers.iter().copied())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn request_that_a_state_sync_applies_again_may_have_had_a_result() {
        let context = create_context(1);
        let mut tracker = RequestTracker::new(&context, Vec::new());
        tracker.first_new_sequence = Some(Sequence(1));
        assert!(!tracker.is_repeated(Sequence(9)));
        tracker.reset(&context, &mut Outbox::default(), Sequence(5));
        assert!(tracker.is_repeated(Sequence(9)));
    }
}
