//! Alternates between voting to abort and retrying a request that has ended a process of this replica.
//!
//! A vote expires, so no replica is left with a promise that the others have not made: either a
//! block aborts the request for all, or all retry it. `abort_vote.rs` has the argument.
//!
//! # Timeouts and retries
//!
//! An execution times out after 10 s of CPU time, or after 20 s in all. The machine may only have
//! stalled, so a vote expires after 5 s of block time, and the replica then tries again. Each retry
//! doubles both limits, and the vote's duration up to 80 s. A stall that ends therefore needs no
//! operator. An endless loop that gets only a fifth of a core is aborted after four attempts, or
//! about 6 minutes, while a replica is down.
//!
//! A failure is reproducible once the service itself has ended two executions on the replica. With
//! an embedded worker, a crash in the request's first execution suffices. After any other first
//! crash, a replica retries at once, unless it can vote that the request is unanswered. A retry
//! counts only once its execution starts.
//!
//! | Counts as the service's own failure | Does not count |
//! |---|---|
//! | A fatal signal, `exit` or `_exit` on the execution thread | A signal from another process, including a kill by the kernel for lack of memory |
//! | The same on another thread, while only this request runs. A retry after a crash runs alone | SIGBUS from a device, or a failed allocation while the process cannot get 1 GiB |
//! | A timeout after at least 10 s of CPU time | A timeout after less |
//!
//! A crash on another thread while several requests run is attributed to none of them. The worker
//! executes each again, alone, and its replica votes only on one that then ends a process too.
//!
//! A killed process records nothing. But a worker notes in `running-requests` what it executes
//! again after a restart, and reports a request in which two further processes have ended.
//!
//! While enough replicas announce their votes, or its own failure is reproducible, a replica renews
//! its vote for as long as its next retry may take. So the votes of replicas that time out at
//! different times overlap, and a false announcement only delays a retry.

use std::collections::BTreeMap;

use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{
    AbortEvidence, AbortVote, Attempt, AttemptHistory, AttemptRecord, LocalTime, NoResultCause,
    Sequence, TaskMode, Timestamp, WorkerCommand, WorkerId,
};

use super::RequestTracker;
use super::aborts::{VOTE_TTL, compute_vote_deadline, interrupt_executions};
use super::log::{Execution, Purpose};
use crate::coordinator::monitor::MAX_LISTED_COUNT;
use crate::coordinator::{Context, Outbox};

pub(super) struct Interruption {
    histories: BTreeMap<WorkerId, AttemptHistory>,
    phase: Phase,
    /// This process has begun a retry, so `histories` may be outdated until the next vote.
    has_retried: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// No execution starts, and a running one is interrupted.
    Stopping,
    /// No execution starts before a block after `deadline`.
    Voting {
        started_at: LocalTime,
        deadline: Timestamp,
    },
    Retrying,
}

impl Interruption {
    fn count_retries(&self) -> u32 {
        self.histories.values().map(|history| history.retry_count).sum()
    }

    /// Returns whether the only record is one crash.
    fn has_crashed_once(&self) -> bool {
        let records = self.histories.values().filter_map(|history| history.latest_record);
        self.count_retries() == 0 && records.eq([AttemptRecord::Crashed])
    }

    fn is_reproducible(&self) -> bool {
        let failure_count: u32 =
            self.histories.values().map(AttemptHistory::get_failure_count).sum();
        failure_count >= AttemptHistory::REPRODUCIBLE_FAILURE_COUNT
    }
}

impl RequestTracker {
    /// Returns the oldest requests that have ended a process of this replica and have no outcome.
    pub fn list_interrupted_requests(&self) -> Vec<Sequence> {
        let stored = self.interruptions.keys().filter_map(|&sequence| self.log.get(sequence));
        let undecided = stored.filter(|stored| stored.tally.get_trusted().is_none());
        undecided.map(|stored| stored.sequence).take(MAX_LISTED_COUNT).collect()
    }

    /// Returns those of [`Self::list_interrupted_requests`] that this replica has never answered.
    pub fn list_unanswered_requests(&self) -> Vec<Sequence> {
        let mut sequences = self.list_interrupted_requests();
        sequences.retain(|&sequence| self.is_unanswered(sequence));
        sequences
    }

    /// Handles a worker's refusal of a task because of `history`.
    pub fn handle_refusal(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        sequence: Sequence,
        history: AttemptHistory,
    ) {
        let Some(stored) = self.log.get(sequence) else { return };
        self.interruptions.entry(sequence).or_insert_with(|| {
            let client = stored.caller.client;
            let record = history.latest_record.map(tracing::field::debug);
            tracing::error!(%sequence, %client, record, "a request crashed or hung the service");
            outbox.counters.crashed_request_count += 1;
            Interruption { histories: BTreeMap::new(), phase: Phase::Stopping, has_retried: false }
        });
        if matches!(stored.execution, Execution::Running(running, _) if running == worker) {
            self.end_execution(context, outbox, sequence, Execution::NotStarted);
            self.stop_retry(sequence);
        }
        self.end_backup(sequence, worker);
        self.record_attempts(worker, sequence, history);
    }

    pub fn record_attempts(
        &mut self,
        worker: WorkerId,
        sequence: Sequence,
        history: AttemptHistory,
    ) {
        if let Some(interruption) = self.interruptions.get_mut(&sequence) {
            interruption.histories.insert(worker, history);
        }
    }

    /// Makes the request's next step a vote, if it is being retried.
    pub(super) fn stop_retry(&mut self, sequence: Sequence) {
        if let Some(Interruption { phase: phase @ Phase::Retrying, .. }) =
            self.interruptions.get_mut(&sequence)
            && self.log[sequence].tally.get_trusted().is_none()
        {
            *phase = Phase::Stopping;
        }
    }

    /// Returns how a worker is to treat the request now, or `None` if it must not get it.
    pub(super) fn select_task_mode(
        &self,
        context: &Context,
        sequence: Sequence,
    ) -> Option<TaskMode> {
        if let Some(mode) = self.find_rebuild_mode(sequence) {
            return Some(mode);
        }
        let stored = &self.log[sequence];
        let decoded = stored.tally.decode_trusted();
        let trusted = decoded.as_ref();
        let imposed_mode = match trusted.map(|outcome| &outcome.result) {
            // Under an idempotency key, an abort yields to the key's earlier outcome.
            Some(Err(failure))
                if failure.is_imposed()
                    || self.aborts.is_ordered(sequence)
                    || stored.exceptions.get().rejection_mode.is_some() =>
            {
                trusted.map(|outcome| TaskMode::RebuildFailure(Box::new(outcome.clone())))
            }
            Some(Ok(_))
                if let Some(outcome) = trusted.filter(|outcome| outcome.has_lost_output()) =>
            {
                Some(TaskMode::RebuildSuccess(Box::new(outcome.clone())))
            }
            None if let Some(decision) = self.aborts.find_decision(sequence) => {
                Some(decision.get_task_mode())
            }
            _ if self.vote_state.has_valid_vote(sequence) => return None,
            Some(_) => None,
            // A block that this process has not applied yet may have aborted the request.
            None if !self.is_start_ordered() => return None,
            None if let Some(mode) = &stored.exceptions.get().rejection_mode => {
                return (!self.is_blocked_by_loss(sequence)).then(|| TaskMode::clone(mode));
            }
            None if stored.is_suspended(context) => return None,
            None => None,
        };
        if imposed_mode.is_some() {
            return imposed_mode;
        }
        match self.interruptions.get(&sequence) {
            _ if self.lost_inputs.contains_key(&sequence) => {
                trusted.map(|outcome| TaskMode::RebuildUnchanged(Box::new(outcome.clone())))
            }
            Some(interruption) if interruption.phase != Phase::Retrying => None,
            Some(_) => Some(TaskMode::Retry),
            None if trusted.is_some()
                || stored.exceptions.get().has_lost_worker
                || !self.is_new(sequence) =>
            {
                Some(TaskMode::Repeat)
            }
            None => Some(TaskMode::Execute),
        }
    }

    pub(super) fn advance_interruptions(&mut self, context: &Context, outbox: &mut Outbox) {
        if context.now < self.next_interruption_check_at {
            return;
        }
        self.next_interruption_check_at = context.now + REPEAT_INTERVAL;
        self.interruptions.retain(|&sequence, _| self.log.get(sequence).is_some());
        let listed = self.list_interrupted_requests();
        for sequence in self.interruptions.keys().copied().collect::<Vec<_>>() {
            let evidence = self.find_evidence(sequence).filter(|_| listed.contains(&sequence));
            if let Some(evidence) = evidence {
                let cause = NoResultCause::Interrupted(evidence);
                self.statements.set_own_cause(context, sequence, cause);
            }
            let phase = self.select_phase(context, sequence, evidence);
            self.interruptions.entry(sequence).and_modify(|entry| {
                entry.phase = phase;
                entry.has_retried |= phase == Phase::Retrying;
            });
            let is_idle = self.log[sequence].execution == Execution::NotStarted;
            match (phase, evidence) {
                (Phase::Stopping, _) => interrupt_executions(context, outbox, sequence),
                (Phase::Voting { deadline, .. }, Some(evidence)) => {
                    self.send_vote(context, outbox, sequence, evidence, deadline)
                }
                (Phase::Retrying, _) if is_idle && evidence.is_some() => {
                    self.start_execution(context, outbox, sequence, Purpose::Substitute, None)
                }
                _ => {}
            }
        }
        self.advance_aborts(context, outbox);
        self.list_overdue_requests(context);
        self.vote_state.start_save(outbox);
    }

    /// Returns `None` if this replica does not vote on a request without a trusted outcome.
    fn find_evidence(&self, sequence: Sequence) -> Option<AbortEvidence> {
        let interruption = &self.interruptions[&sequence];
        let is_decided = self.aborts.is_ordered(sequence)
            || self.lost_inputs.contains_key(&sequence)
            || self.fingerprints.is_recorded(sequence);
        (!is_decided).then(|| AbortEvidence {
            is_unanswered: self.is_unanswered(sequence),
            is_reproducible: interruption.is_reproducible(),
        })
    }

    fn select_phase(
        &self,
        context: &Context,
        sequence: Sequence,
        evidence: Option<AbortEvidence>,
    ) -> Phase {
        let (stored, interruption) = (&self.log[sequence], &self.interruptions[&sequence]);
        let (time, retry_count) = (context.state.position.time, interruption.count_retries());
        let started_at = match interruption.phase {
            Phase::Stopping
                if !stored.is_running() && self.silent_workers.find_backup(sequence).is_none() =>
            {
                // No quorum counts a vote without evidence, and a second crash supplies that.
                if evidence
                    .is_some_and(|evidence| !evidence.is_unanswered && !evidence.is_reproducible)
                    && interruption.has_crashed_once()
                    && !interruption.has_retried
                {
                    return Phase::Retrying;
                }
                context.now
            }
            Phase::Voting { started_at, deadline } if time > deadline => {
                // The votes overlap if each replica waits for the retries of the others. The wait is
                // limited, because a faulty peer may never send the vote that it has announced.
                let retry = Attempt { retry_count: retry_count + 1, ..Attempt::default() };
                let timeout = retry.get_elapsed_time_limit() + 2 * VOTE_TTL;
                let announced = (self.statements.iter_evidence(sequence))
                    .filter(|&(sender, _)| !stored.tally.get_senders().contains(sender));
                let is_abort_expected = evidence.is_some_and(|evidence| {
                    evidence.is_reproducible
                        || stored.exceptions.get().abort_rule.has_quorum(context.quorums, announced)
                });
                if !is_abort_expected || context.now > started_at + timeout {
                    return Phase::Retrying;
                }
                started_at
            }
            phase => return phase,
        };
        Phase::Voting { started_at, deadline: compute_vote_deadline(context, retry_count) }
    }

    /// Sends a vote once its promise is on disk, and asks the workers for newer evidence.
    fn send_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
        evidence: AbortEvidence,
        deadline: Timestamp,
    ) {
        interrupt_executions(context, outbox, sequence);
        let task = self.log[sequence].define_task().create_task(TaskMode::Repeat);
        let task = task.expect("an interrupted request is for the service");
        for worker in context.workers.iter_ids() {
            outbox.send_to_worker(worker, WorkerCommand::Cancel(sequence));
            outbox.send_to_worker(worker, WorkerCommand::QueryAttempts(task.clone()));
        }
        if self.vote_state.record_vote(sequence, deadline) {
            let statements = vec![(sequence, NoResultCause::Interrupted(evidence))];
            self.broadcast_vote(
                context,
                outbox,
                AbortVote::new(context.config.replica, statements, deadline),
            );
        }
    }
}
