//! What a worker durably records about a task that did not return, and what it does with that task
//! afterwards. docs/poison-requests.md has the protocol.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Failure;

/// What a worker does with a task.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TaskMode {
    /// Call the service, unless the task has an [`AttemptRecord`].
    #[default]
    Execute,
    /// Like `Execute`, for a request whose result this replica may have had before.
    Repeat,
    /// Call the service, unless the task has a final record.
    Retry,
    /// Record [`AttemptRecord::Abandoned`], and execute nothing.
    Abandon,
    /// Produce this outcome without a call of the service.
    Fail(Box<Failure>),
}

/// One event in the attempts to execute a task. The discriminants are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AttemptRecord {
    /// The service raised a fatal signal or called `exit`.
    Crashed,
    /// The execution exceeded its limit on elapsed time, and no earlier one on this worker returned.
    Hung,
    /// The execution exceeded its limit on elapsed time, but an earlier one may have returned.
    Stalled,
    /// A further execution started, and may have returned.
    Retried,
    /// The worker has promised never to call the service for the task again.
    Abandoned,
    /// The execution exceeded its limit on CPU time.
    ExceededCpuLimit,
}

impl AttemptRecord {
    pub const ALL: [Self; 6] = [
        Self::Crashed,
        Self::Hung,
        Self::Stalled,
        Self::Retried,
        Self::Abandoned,
        Self::ExceededCpuLimit,
    ];

    /// Returns whether the service is never called for the task again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Crashed | Self::Abandoned)
    }
}

/// The summary of one task's records.
#[derive(Clone, Copy, Debug, Default)]
pub struct AttemptHistory {
    /// The first final record, or else the latest record.
    state: Option<AttemptRecord>,
    retry_count: u32,
}

/// How to supervise one execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// How often the time limits are doubled.
    pub retry_count: u32,
    /// What to record if the execution exceeds its limit on elapsed time.
    pub timeout_record: AttemptRecord,
}

impl AttemptHistory {
    pub fn add_record(&mut self, record: AttemptRecord) {
        self.retry_count += u32::from(record == AttemptRecord::Retried);
        self.state = self.state.filter(|state| state.is_final()).or(Some(record));
    }

    /// Returns the record with which the worker refuses a task in `mode`, if it does. For
    /// [`TaskMode::Abandon`], [`AttemptRecord::Abandoned`] must have been made durable and added.
    pub fn find_refusal(&self, mode: &TaskMode) -> Option<AttemptRecord> {
        match mode {
            TaskMode::Execute | TaskMode::Repeat | TaskMode::Abandon => self.state,
            TaskMode::Retry => self.state.filter(|state| state.is_final()),
            TaskMode::Fail(_) => None,
        }
    }

    /// Returns how to supervise the next execution. For [`TaskMode::Retry`],
    /// [`AttemptRecord::Retried`] must then be made durable before the execution starts.
    pub fn plan_attempt(&self, mode: &TaskMode) -> Attempt {
        let has_never_returned = match self.state {
            None => *mode == TaskMode::Execute,
            Some(state) => matches!(state, AttemptRecord::Hung | AttemptRecord::ExceededCpuLimit),
        };
        Attempt {
            retry_count: self.retry_count + u32::from(*mode == TaskMode::Retry),
            timeout_record: if has_never_returned {
                AttemptRecord::Hung
            } else {
                AttemptRecord::Stalled
            },
        }
    }
}

/// A replica's statement of why it has no result for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NoResultCause {
    /// See [`AttemptRecord::Crashed`].
    Crashed,
    /// The execution timed out. The sender goes on retrying, so this alone decides nothing.
    Hung,
    /// Each of the sender's workers has recorded [`AttemptRecord::Abandoned`].
    Abandoned,
    /// An input is lost, and the sender never had a result.
    InputLost,
    /// An input is lost, and the sender may have had a result before its restart.
    ResultLost,
    /// An input is lost, and the sender had certified [`Failure::ObjectLost`] before its restart.
    LossCertified,
}

impl NoResultCause {
    pub const ALL: [Self; 6] = [
        Self::Crashed,
        Self::Hung,
        Self::Abandoned,
        Self::InputLost,
        Self::ResultLost,
        Self::LossCertified,
    ];
}
