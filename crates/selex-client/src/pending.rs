//! One outstanding request: who waits for it, and what each replica has said.

use std::time::Duration;

use selex_types::{Answer, Digest, Quorums, Refusal, ReplicaId, ReplicaSet};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Accepted, CallError, PreparedRequest, Rejection, Uncertainty};

pub(crate) type CallResult = Result<Accepted, CallError>;

pub(crate) struct Waiter {
    pub result: oneshot::Sender<CallResult>,
    pub timeout: Duration,
    pub deadline: Option<Instant>,
}

pub(crate) struct Pending {
    pub request: PreparedRequest,
    pub waiters: Vec<Waiter>,
    pub submitted_at: Instant,
    /// The digest of each distinct answer, with its senders. A replica is in at most one entry.
    answers: Vec<(Digest, ReplicaSet)>,
    pub first_answer_at: Option<Instant>,
    /// Replicas that must be sent the request again.
    pub refusing: ReplicaSet,
    /// Replicas that have refused because of overload or catch-up, at any time.
    busy: ReplicaSet,
    unauthorized: ReplicaSet,
    /// Replicas that were sent the request again since the last retry, after `UnknownRequest`.
    resubmitted: ReplicaSet,
    pub polled: ReplicaSet,
    /// When the first poll after an answer left.
    pub polled_at: Option<Instant>,
    /// The time of the latest poll of any kind, or else of the submission.
    pub last_polled_at: Instant,
    pub poll_due_at: Instant,
    pub retry_due_at: Option<Instant>,
    pub retried_at: Option<Instant>,
    /// This request's key in the tracker's timers.
    pub timer: Instant,
}

impl Pending {
    pub fn new(request: PreparedRequest, now: Instant, poll_due_at: Instant) -> Self {
        Self {
            request,
            waiters: Vec::with_capacity(1),
            submitted_at: now,
            answers: Vec::new(),
            first_answer_at: None,
            refusing: ReplicaSet::EMPTY,
            busy: ReplicaSet::EMPTY,
            unauthorized: ReplicaSet::EMPTY,
            resubmitted: ReplicaSet::EMPTY,
            polled: ReplicaSet::EMPTY,
            polled_at: None,
            last_polled_at: now,
            poll_due_at,
            retry_due_at: None,
            retried_at: None,
            timer: now,
        }
    }

    pub fn get_answered(&self) -> ReplicaSet {
        self.answers.iter().fold(ReplicaSet::EMPTY, |all, &(_, senders)| all.union(senders))
    }

    pub fn has_mismatch(&self) -> bool {
        self.answers.len() > 1
    }

    /// Makes `answer` the one answer of `replica`, and returns all replicas that have sent it.
    ///
    /// A correct replica's answer can change: from `Ordered` to `SessionExpired`, for example.
    pub fn record_answer(&mut self, replica: ReplicaId, answer: Digest) -> ReplicaSet {
        self.forget_replica(replica);
        let index = self.answers.iter().position(|&(digest, _)| digest == answer);
        let index = index.unwrap_or_else(|| {
            self.answers.push((answer, ReplicaSet::EMPTY));
            self.answers.len() - 1
        });
        self.answers[index].1.insert(replica);
        self.answers[index].1
    }

    pub fn forget_replica(&mut self, replica: ReplicaId) {
        self.answers.retain_mut(|(_, senders)| {
            senders.remove(replica);
            !senders.is_empty()
        });
        self.refusing.remove(replica);
        self.unauthorized.remove(replica);
    }

    /// Returns whether to send the request to `replica` again at once, instead of after a backoff.
    pub fn record_refusal(&mut self, replica: ReplicaId, reason: Refusal) -> bool {
        match reason {
            Refusal::UnknownRequest if self.resubmitted.insert(replica) => return true,
            Refusal::UnknownRequest => {}
            Refusal::Unauthorized => drop(self.unauthorized.insert(replica)),
            Refusal::Overloaded | Refusal::NotReady | Refusal::UnsupportedLogicVersion => {
                self.busy.insert(replica);
            }
        }
        self.refusing.insert(replica);
        false
    }

    /// Returns the replicas to which the request is sent again now.
    pub fn start_retry(&mut self, now: Instant) -> ReplicaSet {
        self.retry_due_at = None;
        self.retried_at = Some(now);
        self.resubmitted = ReplicaSet::EMPTY;
        std::mem::take(&mut self.refusing)
    }

    pub fn is_unauthorized(&self, quorums: Quorums) -> bool {
        self.unauthorized.len() >= quorums.strong()
    }

    /// At least one correct replica was too busy for the request.
    pub fn was_refused(&self, quorums: Quorums) -> bool {
        self.busy.len() >= quorums.weak()
    }

    pub fn get_next_deadline(&self) -> Instant {
        let deadlines = self.waiters.iter().filter_map(|waiter| waiter.deadline);
        deadlines.chain(self.retry_due_at).fold(self.poll_due_at, Instant::min)
    }

    /// Interprets an answer that f + 1 replicas have sent.
    pub fn convert_answer(&self, answer: Answer, quorums: Quorums) -> CallResult {
        match answer {
            Answer::Ordered { sequence, result: Ok(reply) } => {
                Ok(Accepted { sequence, reply, was_refused: self.was_refused(quorums) })
            }
            Answer::Ordered { sequence, result: Err(failure) } => {
                Err(Rejection::Failed { sequence, failure }.into())
            }
            Answer::Invalid(cause) => Err(Rejection::Invalid(cause).into()),
            Answer::NumberReused => {
                self.request.expire_session();
                Err(Rejection::NumberReused.into())
            }
            Answer::Acknowledged | Answer::SessionExpired => {
                self.request.expire_session();
                Err(Uncertainty::SessionExpired.into())
            }
        }
    }

    pub fn notify_waiters(self, result: CallResult) {
        // Release the number first, so that the caller's next request acknowledges it.
        drop(self.request);
        for waiter in self.waiters {
            // A caller that is gone needs no result.
            let _ = waiter.result.send(result.clone());
        }
    }
}
