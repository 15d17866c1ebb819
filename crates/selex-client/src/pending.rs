//! One outstanding request: who waits for it, and what each replica has said.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{Answer, CallProgress, Digest, Failure, Quorums, Refusal, ReplicaId, ReplicaSet};

use crate::delays::MIN_RETRY_DELAY;
use crate::identity::{Attempt, MAX_ATTEMPT_LIFETIME, ReuseGuard};
use crate::tracker::{FlowId, Forwarding};
use crate::{
    Accepted, CallError, CallResult, PreparedRequest, Rejection, ResultSender, Uncertainty, Waiter,
};

pub(crate) struct Pending<S> {
    pub request: PreparedRequest,
    /// `None` without an idempotency key.
    pub reuse_guard: Option<Arc<ReuseGuard>>,
    /// The attempt that was last sent, and when the cluster's time passes its deadline.
    pub attempt: Attempt,
    pub expires_at: Instant,
    /// When to sign the next attempt without a proof that this one has expired.
    pub renewal_due_at: Option<Instant>,
    /// The replicas that have answered `Expired` for that attempt.
    pub expired: ReplicaSet,
    pub expiry_polled_at: Option<Instant>,
    /// A replica has answered that attempt in the second half of its lifetime, or later.
    pub has_late_response: bool,
    /// That of the last attempt after such an answer, including its transfer.
    pub round_trip: Duration,
    /// `None` once the request was sent to all replicas.
    pub forwarding: Option<Forwarding>,
    pub waiters: Vec<Waiter<S>>,
    /// The latest timeout of the request's calls.
    pub last_timeout_at: Instant,
    pub submitted_at: Instant,
    /// The latest time at which the request was known not to be ordered.
    pub unordered_at: Option<Instant>,
    /// The link's offset at `submitted_at`. No frame for the request precedes it.
    pub link_offset: u64,
    /// The replies that replicas retained for its client when it was last sent.
    pub retained_count: u64,
    /// The bytes that it holds of the downlink's window.
    pub window_bytes: u64,
    /// The flows in which the request, and its last repeat, are still open.
    pub flow: Option<FlowId>,
    pub repeat_flow: Option<FlowId>,
    /// The replicas whose queue for that flow was too long.
    pub congested: ReplicaSet,
    /// The digest of each distinct answer, with its senders. A replica is in at most one entry.
    answers: Vec<(Digest, ReplicaSet)>,
    pub first_answer_at: Option<Instant>,
    /// The replicas for which the entry replica has relayed no valid authenticator.
    pub unverified: ReplicaSet,
    /// Replicas that must be sent the request again.
    pub refusing: ReplicaSet,
    /// Those of them that are overloaded.
    pub overloaded: ReplicaSet,
    /// Replicas that have asked for a newer acknowledgement since the last retry.
    pub over_quota: ReplicaSet,
    /// Replicas that have refused because of overload, the quota or catch-up, at any time.
    pub busy: ReplicaSet,
    /// Those of them that were overloaded, or throttled it.
    pub shedding: ReplicaSet,
    /// Whether its entry replica has refused it since the last retry, so that no replica has it.
    pub is_unpooled: bool,
    /// More than f replicas have not refused the current attempt, so a leader will probably order it.
    pub is_partly_pooled: bool,
    unauthorized: ReplicaSet,
    /// Replicas that have said that the request needs a newer version of the logic.
    unsupported: ReplicaSet,
    /// Replicas that have refused it with [`Refusal::ArchiverBehind`].
    awaiting_archiver: ReplicaSet,
    /// Replicas that have refused it with [`Refusal::HistoryShareExceeded`].
    over_history_share: ReplicaSet,
    /// Replicas that have refused it with [`Refusal::NoHolder`].
    lacking_holder: ReplicaSet,
    /// Replicas that were sent the request again since the last retry, after `UnknownRequest`.
    resubmitted: ReplicaSet,
    /// When the first poll after an answer left.
    pub polled_at: Option<Instant>,
    /// The recipients of that poll, until the next one.
    pub first_polled: ReplicaSet,
    /// The recipients of the polls before any answer, apart from probes.
    pub silence_polled: ReplicaSet,
    /// The time of the latest poll of any kind, or else of the submission.
    pub last_polled_at: Instant,
    /// `None` while the poll is queued, or the request for the reply credit.
    pub poll_due_at: Option<Instant>,
    pub retry_due_at: Option<Instant>,
    /// Whether a retry is queued.
    pub is_retry_queued: bool,
    pub retried_at: Option<Instant>,
    /// This request's key in the tracker's timers.
    pub timer: Option<Instant>,
}

/// Lengthens an attempt's usual `lifetime` if the client's link needs a longer
/// `delay`. The result stays below the call's `age`, so that a caller can bound it.
pub(crate) fn scale_lifetime(lifetime: Duration, delay: Duration, age: Duration) -> Duration {
    match delay > lifetime {
        // Replicas hold back an attempt whose deadline is a minute ahead.
        true => (2 * delay).min(age).min(5 * MAX_ATTEMPT_LIFETIME).max(lifetime),
        false => lifetime,
    }
}

impl<S: ResultSender> Pending<S> {
    pub fn new(
        request: PreparedRequest,
        attempt: Attempt,
        expires_at: Instant,
        now: Instant,
        last_timeout_at: Instant,
    ) -> Self {
        Self {
            flow: None,
            repeat_flow: None,
            unordered_at: (!request.was_sent()).then_some(now),
            reuse_guard: request.allow_reuse(),
            congested: ReplicaSet::EMPTY,
            request,
            attempt,
            expires_at,
            renewal_due_at: None,
            expired: ReplicaSet::EMPTY,
            expiry_polled_at: None,
            has_late_response: false,
            round_trip: Duration::ZERO,
            forwarding: None,
            waiters: Vec::with_capacity(1),
            last_timeout_at,
            submitted_at: now,
            link_offset: 0,
            retained_count: 0,
            window_bytes: 0,
            answers: Vec::new(),
            first_answer_at: None,
            unverified: ReplicaSet::EMPTY,
            first_polled: ReplicaSet::EMPTY,
            silence_polled: ReplicaSet::EMPTY,
            refusing: ReplicaSet::EMPTY,
            overloaded: ReplicaSet::EMPTY,
            over_quota: ReplicaSet::EMPTY,
            busy: ReplicaSet::EMPTY,
            shedding: ReplicaSet::EMPTY,
            is_unpooled: false,
            is_partly_pooled: false,
            unauthorized: ReplicaSet::EMPTY,
            unsupported: ReplicaSet::EMPTY,
            awaiting_archiver: ReplicaSet::EMPTY,
            over_history_share: ReplicaSet::EMPTY,
            lacking_holder: ReplicaSet::EMPTY,
            resubmitted: ReplicaSet::EMPTY,
            polled_at: None,
            last_polled_at: now,
            poll_due_at: None,
            retry_due_at: None,
            is_retry_queued: false,
            retried_at: None,
            timer: None,
        }
    }

    pub fn encode_submission(&self, now: Instant) -> Bytes {
        self.attempt.encode_submission(self.request.record_submission(now, self.last_timeout_at))
    }

    /// Encodes the submission for a replica that this client has not sent the request. It is a retry if
    /// an entry replica may have forwarded it there.
    pub fn encode_routed_submission(
        &self,
        needs_forwarding: bool,
        is_retry: bool,
        now: Instant,
    ) -> Bytes {
        let progress = self.request.record_submission(now, self.last_timeout_at);
        self.attempt.encode_submission(CallProgress { needs_forwarding, is_retry, ..progress })
    }

    /// Switches to `attempt` if it is newer, and returns whether its deadline is later.
    pub fn adopt_attempt(&mut self, attempt: Attempt, expires_at: Instant) -> bool {
        let is_extended = attempt.deadline > self.attempt.deadline;
        if is_extended {
            self.expired = ReplicaSet::EMPTY;
            self.unauthorized = ReplicaSet::EMPTY;
            self.expires_at = expires_at;
            self.forwarding = None;
            self.is_partly_pooled = false;
        }
        if attempt.deadline >= self.attempt.deadline {
            self.attempt = attempt;
        }
        is_extended
    }

    /// Returns the latest time at which a new attempt may expire. A refused key gets no new attempt,
    /// so that the refusal becomes final. Neither does a request that must leave its session.
    pub fn get_order_by(&self, quorums: Quorums) -> Option<Instant> {
        let is_renewable = self.request.is_renewable() && !self.is_unauthorized(quorums);
        self.waiters.iter().filter_map(|waiter| waiter.order_by).max().filter(|_| is_renewable)
    }

    /// Returns the lifetime that the request's own round trip needs.
    pub fn get_max_lifetime(&self) -> Duration {
        self.request.get_max_lifetime().max(2 * self.round_trip)
    }

    /// Returns the lifetime that `waiter` allows an attempt that is signed at `now`. See [`scale_lifetime`].
    pub fn compute_lifetime(&self, waiter: &Waiter<S>, delay: Duration, now: Instant) -> Duration {
        let lifetime = scale_lifetime(
            self.request.get_max_lifetime(),
            delay.max(2 * self.round_trip),
            now - self.submitted_at,
        )
        .min(waiter.get_lifetime(now).unwrap_or_default());
        // Each caller knows only the age of its own call.
        let age = now.saturating_duration_since(waiter.get_start_time());
        lifetime.min(age.max(self.request.get_max_lifetime()))
    }

    /// Returns whether a call that is still present needs a further attempt after the current one.
    pub fn awaits_renewal(&mut self, quorums: Quorums, now: Instant) -> bool {
        self.waiters.iter_mut().for_each(Waiter::check_caller);
        self.get_order_by(quorums) > Some(self.expires_at.max(now) + MIN_RETRY_DELAY)
    }

    /// If `delay` exceeds an attempt's lifetime, the proof of its expiry comes late. So the next attempt
    /// does not wait for it.
    pub fn schedule_renewal(&mut self, delay: Duration, now: Instant) {
        let is_due = now < self.expires_at && delay > self.get_max_lifetime();
        self.renewal_due_at = is_due.then_some(self.expires_at);
    }

    /// Returns whether a response at `now` is in the second half of the attempt's lifetime, or later.
    pub fn is_response_late(&self, now: Instant) -> bool {
        let half_lifetime = self.get_max_lifetime() / 2;
        now + half_lifetime > self.expires_at && now > self.submitted_at + half_lifetime
    }

    /// Returns whether the attempt that a replica refuses at `now` had lost over half its lifetime when
    /// it was read, and a later one is possible. If `round_trip` alone takes that long, the refusal
    /// may be for an earlier attempt, until the request is old enough for attempts of two round trips.
    pub fn has_aged_on_link(&self, round_trip: Duration, quorums: Quorums, now: Instant) -> bool {
        let is_too_short = 2 * round_trip > self.request.get_max_lifetime()
            && now < self.submitted_at + 4 * round_trip;
        let next_expiry = self.expires_at.max(now) + MIN_RETRY_DELAY;
        (is_too_short || self.is_response_late(now))
            && self.get_order_by(quorums) > Some(next_expiry)
    }

    /// Returns when to ask whether the last attempt has expired.
    pub fn get_expiry_poll_time(&self, quorums: Quorums) -> Instant {
        let first =
            self.get_order_by(quorums).map_or(self.expires_at, |time| time.max(self.expires_at));
        self.expiry_polled_at.map_or(first, |polled_at| {
            let delay = ((polled_at - first) / 2).clamp(MIN_RETRY_DELAY, REFRESH_INTERVAL);
            first.max(polled_at + delay)
        })
    }

    /// Returns the time of the latest submission, retry or poll. A probe does not count.
    pub fn get_contact_time(&self) -> Instant {
        self.last_polled_at.max(self.retried_at.unwrap_or(self.submitted_at))
    }

    pub fn get_answered(&self) -> ReplicaSet {
        self.answers.iter().fold(ReplicaSet::EMPTY, |all, &(_, senders)| all.union(senders))
    }

    /// Returns the most replicas outside `excluded` that have sent one answer.
    pub fn count_matching_answers(&self, excluded: ReplicaSet) -> usize {
        self.answers
            .iter()
            .map(|(_, senders)| senders.difference(excluded).len())
            .max()
            .unwrap_or(0)
    }

    /// Returns the senders of the most frequent answer.
    pub fn get_plurality(&self) -> ReplicaSet {
        let groups = self.answers.iter().map(|&(_, senders)| senders);
        groups.max_by_key(|senders| senders.len()).unwrap_or_default()
    }

    /// Makes `answer` the one answer of each of `senders`, and returns all replicas that have sent it.
    ///
    /// A correct replica's answer can change: from `Ordered` to `SessionExpired`, for example.
    pub fn record_answer(&mut self, senders: ReplicaSet, answer: Digest) -> ReplicaSet {
        senders.iter().for_each(|replica| self.remove_replica(replica));
        let index = self.answers.iter().position(|&(digest, _)| digest == answer);
        let index = index.unwrap_or_else(|| {
            self.answers.push((answer, ReplicaSet::EMPTY));
            self.answers.len() - 1
        });
        self.answers[index].1 = self.answers[index].1.union(senders);
        self.answers[index].1
    }

    pub fn remove_replica(&mut self, replica: ReplicaId) {
        self.answers.retain_mut(|(_, senders)| {
            senders.remove(replica);
            !senders.is_empty()
        });
        self.refusing.remove(replica);
        self.overloaded.remove(replica);
        self.expired.remove(replica);
        self.unauthorized.remove(replica);
    }

    /// Returns whether to send the request to `replica` again at once, instead of after a backoff.
    pub fn record_refusal(&mut self, replica: ReplicaId, reason: Refusal) -> bool {
        match reason {
            Refusal::UnknownRequest if !self.is_unpooled && self.resubmitted.insert(replica) => {
                return true;
            }
            Refusal::UnknownRequest => {}
            Refusal::Unauthorized => drop(self.unauthorized.insert(replica)),
            Refusal::Overloaded => {
                self.overloaded.insert(replica);
                self.congested.insert(replica);
            }
            Refusal::Throttled => drop(self.overloaded.insert(replica)),
            Refusal::ReplyQuotaExceeded => drop(self.over_quota.insert(replica)),
            Refusal::UnsupportedLogicVersion => drop(self.unsupported.insert(replica)),
            Refusal::ArchiverBehind => drop(self.awaiting_archiver.insert(replica)),
            Refusal::HistoryShareExceeded => drop(self.over_history_share.insert(replica)),
            Refusal::NoHolder => drop(self.lacking_holder.insert(replica)),
            Refusal::NotReady => {}
        }
        if !matches!(reason, Refusal::UnknownRequest | Refusal::Unauthorized) {
            self.busy.insert(replica);
        }
        self.shedding = self.shedding.union(self.overloaded);
        self.refusing.insert(replica);
        false
    }

    /// Returns whether the next retry is likely to be refused too, and so asks only an entry replica.
    pub fn needs_entry(&self, quorums: Quorums) -> bool {
        let restricted = [
            self.unsupported,
            self.awaiting_archiver,
            self.over_history_share,
            self.lacking_holder,
        ];
        let declining = restricted.into_iter().fold(self.overloaded, ReplicaSet::union);
        (self.is_unpooled || declining.intersection(self.refusing).len() >= quorums.weak())
            && self.first_answer_at.is_none()
    }

    /// Returns the replicas to which the request is sent again now.
    pub fn start_retry(&mut self, now: Instant) -> ReplicaSet {
        self.retry_due_at = None;
        self.is_retry_queued = false;
        self.is_unpooled = false;
        self.retried_at = Some(now);
        self.resubmitted = ReplicaSet::EMPTY;
        self.overloaded = ReplicaSet::EMPTY;
        self.over_quota = ReplicaSet::EMPTY;
        std::mem::take(&mut self.refusing)
    }

    /// At least one correct replica has refused the key for the current attempt.
    pub fn is_unauthorized(&self, quorums: Quorums) -> bool {
        self.unauthorized.len() >= quorums.weak()
    }

    /// At least one correct replica was too busy for the request.
    pub fn was_refused(&self, quorums: Quorums) -> bool {
        self.busy.len() >= quorums.weak()
    }

    pub fn describe_expiry(&self, quorums: Quorums) -> &'static str {
        if self.unsupported.len() >= quorums.weak() {
            "it needs a newer version of the service's logic than the one in force"
        } else if self.awaiting_archiver.len() >= quorums.weak() {
            "the archiver is behind, and the replicas' history has no space for more unarchived \
             requests of this client; the cluster's operator must start `selex archive`, or else run \
             `selex archive --detach`"
        } else if self.lacking_holder.len() >= quorums.weak() {
            "no running worker holds one of its objects; the cluster's operator must start the \
             workers that are down"
        } else if self.over_history_share.len() >= quorums.weak() {
            "this client exceeds its share of the replicas' history, so its requests would displace \
             those of others; send fewer, or have the cluster's operator raise the client's weight \
             or start `selex archive`"
        } else if self.request.must_move() {
            "the replies after a request that this program keeps have filled its reply quota"
        } else if 2 * self.round_trip > self.request.get_max_lifetime() {
            "the link to the replicas was too slow for it"
        } else if self.was_refused(quorums) {
            "the cluster was overloaded or catching up"
        } else {
            "it was not ordered in time"
        }
    }

    pub fn get_next_timeout(&self, quorums: Quorums) -> Instant {
        let timeouts = self.waiters.iter().map(|waiter| waiter.ends_at).chain(self.retry_due_at);
        let check_at = self.forwarding.and_then(|forwarding| forwarding.check_at);
        let timeouts = timeouts.chain(self.renewal_due_at).chain(check_at);
        timeouts.chain(self.poll_due_at).fold(self.get_expiry_poll_time(quorums), Instant::min)
    }

    /// Interprets an answer other than `Expired` that f + 1 replicas have sent.
    pub fn convert_answer(&self, answer: Answer, quorums: Quorums, now: Instant) -> CallResult {
        if matches!(answer, Answer::Ordered { .. }) {
            self.request.set_key_accepted(true);
            if let Some(time) = self.unordered_at {
                self.request.record_ordering(time);
            }
        }
        match answer {
            Answer::Ordered { sequence, result: Ok(reply) }
            | Answer::Ordered { result: Err(Failure::Repeated { sequence, reply }), .. } => {
                let quorum_wait = now - self.first_answer_at.unwrap_or(now);
                Ok(Accepted {
                    sequence,
                    reply,
                    was_refused: self.was_refused(quorums),
                    quorum_wait,
                })
            }
            Answer::Ordered { result: Err(Failure::ObjectLost(table)), .. }
                if table.is_key_table() && self.request.has_idempotency_key() =>
            {
                Err(Uncertainty::KeyTableLost { table }.into())
            }
            Answer::Ordered {
                result: Err(Failure::IdempotencyKeyUnresolved { sequence }), ..
            } => Err(Uncertainty::KeyUnresolved { sequence }.into()),
            Answer::Ordered {
                sequence,
                result: Err(Failure::OutcomeLost | Failure::InputLost),
            } => Err(Uncertainty::OutcomeLost { sequence }.into()),
            Answer::Ordered { result: Err(Failure::EarlierCallsUnresolved), .. } => {
                // The session would repeat this answer even after the upgrade is finished.
                self.request.renumber_with_unused_key(now);
                Err(Uncertainty::EarlierCallsUnresolved.into())
            }
            Answer::Ordered { result: Err(Failure::IdempotencyKeyReserved), .. } => {
                self.request.renumber_with_reserved_key(now);
                Err(self.create_expiry_error("it has only reserved its idempotency key"))
            }
            Answer::Ordered { result: Err(Failure::TableNodeFull(_)), .. } => {
                self.request.renumber_with_unused_key(now);
                Err(self.create_expiry_error("a table that it writes had no space"))
            }
            Answer::Ordered { sequence, result: Err(failure) } => {
                // Another request may have used the key between this refusal and the latest call's start.
                if failure == Failure::IdempotencyKeyQuotaExceeded && self.request.is_reused() {
                    self.request.renumber_with_unused_key(now);
                }
                Err(Rejection::Failed { sequence, failure }.into())
            }
            Answer::Invalid(cause) => Err(Rejection::Invalid(cause).into()),
            Answer::NumberReused => {
                self.request.renumber_request(now);
                Err(Rejection::NumberReused.into())
            }
            Answer::Acknowledged | Answer::SessionExpired | Answer::SessionClosed
                if self.request.has_idempotency_key() =>
            {
                self.request.limit_to_key_retention();
                self.request.renumber_request(now);
                Err(Uncertainty::SessionExpired.into())
            }
            Answer::Acknowledged | Answer::SessionExpired => {
                self.request.expire_session();
                Err(Uncertainty::SessionExpired.into())
            }
            // The process that signed it may have sent its command again in a new session.
            Answer::SessionClosed if self.request.is_restored() => {
                Err(Uncertainty::SessionExpired.into())
            }
            Answer::SessionClosed => {
                self.request.renumber_request(now);
                Err(self.create_expiry_error("the cluster had evicted its session"))
            }
            Answer::Expired { .. } => unreachable!("expiry is counted apart from other answers"),
        }
    }

    fn create_expiry_error(&self, cause: &str) -> CallError {
        let timeouts = self.waiters.iter().map(|waiter| waiter.timeout);
        CallError::Expired { timeout: timeouts.max().unwrap_or_default(), cause: cause.into() }
    }

    pub fn notify_waiters(self, result: CallResult) {
        // Release the number first, so that the caller's next request acknowledges it.
        drop((self.request, self.reuse_guard));
        for waiter in self.waiters {
            waiter.sender.send_result(result.clone());
        }
    }
}
