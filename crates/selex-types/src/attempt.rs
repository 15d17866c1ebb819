//! What a worker durably records about a task that did not return, and what it does with that task
//! afterwards. docs/poison-requests.md has the protocol.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AbortEvidence, CertifiedResult, Failure, LossEvidence, ObjectId, Outcome};

/// What [`TaskMode::Skip`] does with the node of the key index that the request writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexChange {
    Keep,
    /// List the request's key as unresolved, or else `Lose` if the node is lost by now.
    MarkKey,
    /// Give it [`crate::Digest::LOST`], so that no copy without the key can return.
    Lose,
}

/// What a worker does with a task.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TaskMode {
    /// Call the service, unless the task has an [`AttemptRecord`].
    #[default]
    Execute,
    /// Like `Execute`, for a request that an ended process of this replica may have executed.
    Repeat,
    /// Call the service, whatever records the task has.
    Retry,
    /// Produce this outcome without a call of the service.
    Fail(Box<Failure>),
    /// Like `Fail` with [`Failure::ObjectLost`] for one of these listed inputs. They count as lost even
    /// if the worker has a copy, so that the outcome does not depend on where copies have returned.
    FailWithout(Box<[ObjectId]>),
    /// Produce [`Failure::InputLost`], and change at most the key index.
    Skip(IndexChange),
    /// Of the outputs of this trusted outcome, produce only the key index node and those that have
    /// the digests of their previous versions, without a call of the service.
    RebuildUnchanged(Box<Outcome>),
    /// Of the outputs of this trusted outcome, which is a failure, produce those whose previous
    /// versions exist. Inputs that were lost after the outcome do not change it.
    RebuildFailure(Box<Outcome>),
    /// Like `RebuildFailure`, for a success. It calls the service, which has returned from the same call
    /// on a correct replica, unless another input than the key index is lost.
    RebuildSuccess(Box<Outcome>),
    /// Produce the outputs of this result without the key index, whose written node gets
    /// [`crate::Digest::LOST`]. A success is executed, and loses its outputs if it has another checksum
    /// or lacks another input. A failure becomes [`Failure::OutcomeLost`] with unchanged objects.
    Recover(CertifiedResult),
    /// Like `Fail` with [`Failure::OutcomeLost`], but the written node of the key index gets
    /// [`crate::Digest::LOST`] even if the worker has a copy.
    LoseAllOutputs,
}

impl TaskMode {
    /// Returns whether the outcome comes from the coordinator, so the task can lack lost inputs.
    pub fn is_imposed(&self) -> bool {
        !matches!(self, Self::Execute | Self::Repeat | Self::Retry)
    }

    /// Returns whether the task can run although its input `object` is lost. A rejection depends on the
    /// key tables, unless it names one.
    pub fn may_lack_input(&self, object: ObjectId) -> bool {
        match self {
            Self::FailWithout(omitted) => {
                !object.is_key_table() || omitted.iter().any(|omitted| omitted.is_key_table())
            }
            _ => self.is_imposed(),
        }
    }

    pub fn omits_input(&self, object: ObjectId) -> bool {
        matches!(self, Self::FailWithout(objects) if objects.contains(&object))
    }
}

/// One event in the attempts to execute a task. The discriminants are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AttemptRecord {
    /// A crash under release 0.3, which may have aborted the task outside the order.
    LegacyCrash,
    /// The execution exceeded its limit on elapsed time, or was interrupted.
    Hung,
    /// The process ended during the execution, which may not have been the cause.
    Ended,
    /// A further execution started, and may have returned.
    Retried,
    /// Release 0.3 promised never to call the service for the task again, and may have aborted it.
    Abandoned,
    /// The execution exceeded its limit on CPU time.
    ExceededCpuLimit,
    /// The service raised a fatal signal or exited.
    Crashed,
    /// Like `Crashed`, in the replica's first execution of the task, and the coordinator ended too.
    CrashedFirst,
}

impl AttemptRecord {
    pub const ALL: [Self; 8] = [
        Self::LegacyCrash,
        Self::Hung,
        Self::Ended,
        Self::Retried,
        Self::Abandoned,
        Self::ExceededCpuLimit,
        Self::Crashed,
        Self::CrashedFirst,
    ];
}

/// The summary of one task's records on one worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttemptHistory {
    pub latest_record: Option<AttemptRecord>,
    pub retry_count: u32,
    /// An execution has ended a process in a way that no concurrent task can have caused.
    pub is_attributed: bool,
    failure_count: u32,
}

/// How to supervise one execution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attempt {
    /// How often the time limits are doubled.
    pub retry_count: u32,
    /// No other task may run meanwhile, so that a crash on any thread has one possible cause.
    pub is_exclusive: bool,
}

impl Attempt {
    /// It starts at 100 times the highest cost that a request may declare.
    pub fn get_cpu_time_limit(self) -> Duration {
        Duration::from_secs(10) * 2u32.saturating_pow(self.retry_count)
    }

    /// For an execution that is blocked, which only its duration distinguishes from a stalled one.
    pub fn get_elapsed_time_limit(self) -> Duration {
        2 * self.get_cpu_time_limit()
    }
}

/// What a watchdog sees of one running execution.
#[derive(Clone, Copy, Debug)]
pub struct AttemptProgress {
    pub attempt: Attempt,
    pub cpu_time: Duration,
    pub elapsed_time: Duration,
}

impl AttemptProgress {
    /// Returns `None` while the execution is within its limits.
    ///
    /// With under half a core, the limit on elapsed time comes first in every retry. So the cause is
    /// judged by the initial limit on CPU time, within which every correct execution ends.
    pub fn classify_timeout(self) -> Option<AttemptRecord> {
        let Self { attempt, cpu_time, elapsed_time } = self;
        if cpu_time < attempt.get_cpu_time_limit()
            && elapsed_time < attempt.get_elapsed_time_limit()
        {
            return None;
        }
        let is_service_failure = cpu_time >= Attempt::default().get_cpu_time_limit();
        Some(if is_service_failure { AttemptRecord::ExceededCpuLimit } else { AttemptRecord::Hung })
    }
}

/// Returns the records with which a process that has the `running` executions must end now, if any.
///
/// It outlasts each retry that is within its limits. One that ended without its own timeout would
/// lose its request's evidence, and still double its limits.
pub fn list_timeouts<K>(
    running: impl Iterator<Item = (K, AttemptProgress)>,
) -> Vec<(K, AttemptRecord)> {
    let (mut timeouts, mut has_pending_retry) = (Vec::new(), false);
    for (key, progress) in running {
        match progress.classify_timeout() {
            Some(record) => timeouts.push((key, record)),
            None => has_pending_retry |= progress.attempt.retry_count > 0,
        }
    }
    if has_pending_retry { Vec::new() } else { timeouts }
}

impl AttemptHistory {
    /// The least [`Self::get_failure_count`] for [`AbortEvidence::is_reproducible`].
    pub const REPRODUCIBLE_FAILURE_COUNT: u32 = 2;

    pub fn add_record(&mut self, record: AttemptRecord) {
        match record {
            // A worker does not start with a record of release 0.3 for a task that it can still get.
            AttemptRecord::LegacyCrash | AttemptRecord::Abandoned => return,
            AttemptRecord::Hung | AttemptRecord::Ended => {}
            AttemptRecord::Retried => {
                self.failure_count = self.get_failure_count();
                self.retry_count += 1;
            }
            AttemptRecord::ExceededCpuLimit | AttemptRecord::Crashed => self.failure_count += 1,
            AttemptRecord::CrashedFirst => self.failure_count += Self::REPRODUCIBLE_FAILURE_COUNT,
        }
        // A first `Ended` goes to all running tasks. The execution after it is exclusive.
        self.is_attributed = record != AttemptRecord::Ended || self.latest_record.is_some();
        self.latest_record = Some(record);
    }

    /// Returns how many executions the service itself has ended since one may have returned.
    pub fn get_failure_count(&self) -> u32 {
        if self.latest_record == Some(AttemptRecord::Retried) { 0 } else { self.failure_count }
    }

    /// Returns whether the worker refuses a task in `mode`. Only a refusal leads to an abort vote.
    pub fn is_refused(&self, mode: &TaskMode) -> bool {
        self.is_attributed && matches!(mode, TaskMode::Execute | TaskMode::Repeat)
    }

    /// Returns how to supervise the next execution. For [`TaskMode::Retry`],
    /// [`AttemptRecord::Retried`] must then be made durable before the execution starts.
    pub fn plan_attempt(&self, mode: &TaskMode) -> Attempt {
        use AttemptRecord::{ExceededCpuLimit, Hung};
        let is_exclusive = match mode {
            TaskMode::Execute | TaskMode::Repeat => self.latest_record.is_some(),
            TaskMode::Retry => !matches!(self.latest_record, Some(Hung | ExceededCpuLimit)),
            _ => false,
        };
        Attempt {
            retry_count: self.retry_count + u32::from(*mode == TaskMode::Retry),
            is_exclusive,
        }
    }
}

/// A replica's statement of why it has no result for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NoResultCause {
    /// The execution did not return, and the sender votes with this evidence between its retries.
    Interrupted(AbortEvidence),
    /// This input is lost. Outside an [`crate::AbortVote`], it is only damaged or unavailable so far.
    InputLost(ObjectId, LossEvidence),
}

impl NoResultCause {
    pub const ALL: [Self; 6] = [
        Self::Interrupted(AbortEvidence { is_unanswered: false, is_reproducible: true }),
        Self::Interrupted(AbortEvidence { is_unanswered: true, is_reproducible: false }),
        Self::Interrupted(AbortEvidence { is_unanswered: true, is_reproducible: true }),
        Self::InputLost(ObjectId(0), LossEvidence::Unanswered),
        Self::InputLost(ObjectId(0), LossEvidence::MaybeAnswered),
        Self::InputLost(ObjectId(0), LossEvidence::Suspended),
    ];
}

#[cfg(test)]
mod tests {
    use super::AttemptRecord::*;
    use super::*;

    #[test]
    fn failures_count_only_since_an_execution_may_have_returned() {
        for (records, expected) in [
            (&[Hung, Retried, Ended][..], 0),
            (&[Crashed], 1),
            (&[Crashed, Retried, ExceededCpuLimit], 2),
            (&[CrashedFirst], 2),
            (&[CrashedFirst, Retried], 0),
            (&[Crashed, Retried, Retried, Crashed], 1),
        ] {
            let mut history = AttemptHistory::default();
            records.iter().for_each(|&record| history.add_record(record));
            assert_eq!(history.get_failure_count(), expected, "{records:?}");
        }
    }
}
