//! The state machine of all outstanding requests, without I/O or a clock.
//!
//! | Event | Response |
//! |---|---|
//! | a new request | submit to the entry replica, once the link's window and the identity's congestion window allow it |
//! | the same with a large reply | wait for the window of the [downlink] too, and do not poll during its backlog |
//! | a refusal from the entry replica | change the entry replica, and submit to the new one: at once, or with backoff after f + 1 [refusals] |
//! | the same for the key or the reply quota, or `NotForwarded` | submit to all others at once, and change the entry replica |
//! | no answer for twice the typical latency | probe one other replica, for the newest such request |
//! | `UnknownRequest` for a probe, or a closed connection | change the entry replica, and submit its requests to the new one |
//! | a new connection | subscribe, and submit all pending requests |
//! | f + 1 matching answers | accept |
//! | a relayed reply | count its answer for the relay, and for each valid authenticator |
//! | too few matching answers | after as long again as the first answer took, poll as many replicas as are missing, then f more, then all |
//! | a wrong answer or authenticator | name its replica as [distrusted](replies), and change the entry replica if it cost a poll |
//! | a timeout | change the entry replica, and suspect the replicas whose answers or authenticators differ |
//! | no answer for several typical latencies | poll, with backoff, unless the request is probably queued |
//! | `UnknownRequest` | submit to that replica at once, the first time |
//! | `Overloaded` from f + 1 | halve the identity's congestion window, or pause it |
//! | `Overloaded` from the entry replica, within 2 s of that | the same, and end the calls with little time left |
//! | `Overloaded` or `Throttled` from f + 1 entry replicas, or from 2f + 1 and every shedding replica | end the calls with little time left, and back off |
//! | `ReplyQuotaExceeded` from f + 1 | lower the reply credit, and move the session's requests if a kept request blocks it |
//! | any other refusal | submit to that replica again, with backoff |
//! | `TableNodeFull` from f + 1 | number the command again, once the request is 1 s old |
//! | `IdempotencyKeyReserved` from f + 1 | number the command again, and state the reservation |
//! | `Expired` from f + 1 replicas | sign a new attempt if a call has time left, else end it |
//! | the last call of a keyed request ends without an outcome | retain the request for a repeat, unless 2f + 1 replicas refuse it |
//!
//! Calls, polls after silence, and all retries but a request's first wait in the queues of [`flows`].

mod abandoned;
mod attempts;
mod downlink;
mod entry;
mod flows;
mod link;
mod polls;
mod quota;
mod refusals;
mod replies;
mod scheduling;
mod silence;
mod timeouts;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::Rng;
use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{
    Answer, Digest, Failure, Quorums, Refusal, ReplicaId, ReplicaSet, RequestId, ServerMessage,
    Timestamp, update_average,
};

use self::abandoned::AbandonedRequests;
use self::downlink::Downlink;
use self::entry::EntrySelector;
pub(crate) use self::entry::Forwarding;
pub(crate) use self::flows::FlowId;
use self::flows::Flows;
use self::link::Link;
use self::quota::ReplyCredits;
use self::replies::Distrust;
use self::silence::Silence;
use crate::clock::{ClusterClock, MAX_REFRESH_INTERVAL, TimeSample};
use crate::delays::{MAX_RETRY_DELAY, MIN_HEDGE_DELAY, MIN_SILENCE_DELAY, add_jitter};
use crate::pending::{Pending, scale_lifetime};
use crate::random::create_generator;
use crate::{CallResult, PreparedRequest, ResultSender, Waiter};

/// Totals since a client was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Requests that got f + 1 matching answers.
    pub answered_count: u64,
    /// Those of them that polled.
    pub polled_count: u64,
    /// Rounds of submissions after refusals.
    pub retry_count: u64,
    /// Answers that contradicted the accepted one before it was accepted.
    pub wrong_answer_count: u64,
}

/// The client's state machine. [`Client`](crate::Client) drives it with connections and a clock,
/// and a simulation with its own.
pub struct Tracker<S> {
    quorums: Quorums,
    clock: ClusterClock,
    /// The calls that wait for the cluster's time, by their end and their arrival number.
    unsigned: BTreeMap<(Instant, u64), (PreparedRequest, Waiter<S>)>,
    arrival_count: u64,
    pending: HashMap<Digest, Box<Pending<S>>, foldhash::fast::RandomState>,
    timers: BTreeSet<(Instant, Digest)>,
    abandoned: AbandonedRequests,
    /// A moving average of the time to acceptance.
    typical_latency: Duration,
    /// Its latest sample. At a few calls per second, the average takes long to follow a growing queue.
    latest_latency: Duration,
    last_accepted_at: Option<Instant>,
    flows: Flows<S>,
    credits: ReplyCredits,
    connected: ReplicaSet,
    entries: EntrySelector,
    distrust: Distrust,
    silence: Silence,
    /// When each replica last refused a request as overloaded.
    overloaded_at: Vec<Option<Instant>>,
    /// Describes the latest failure of a connection.
    connection_error: String,
    statistics: Statistics,
    link: Link,
    downlink: Downlink<S>,
}

impl<S: ResultSender> Tracker<S> {
    /// Returns a tracker without connections or requests.
    pub fn new(quorums: Quorums, now: Instant) -> Self {
        Self::with_secret(quorums, Digest(create_generator().random()), now)
    }

    /// Does the same with the `secret` that determines the reply address and the first entry replica.
    pub fn with_secret(quorums: Quorums, secret: Digest, now: Instant) -> Self {
        Self {
            entries: EntrySelector::new(quorums, secret),
            distrust: Distrust::default(),
            silence: Silence::default(),
            quorums,
            clock: ClusterClock::new(quorums, now),
            unsigned: BTreeMap::new(),
            arrival_count: 0,
            pending: HashMap::default(),
            timers: BTreeSet::new(),
            abandoned: AbandonedRequests::default(),
            typical_latency: Duration::ZERO,
            latest_latency: Duration::ZERO,
            last_accepted_at: None,
            flows: Flows::default(),
            credits: ReplyCredits::default(),
            connected: ReplicaSet::EMPTY,
            overloaded_at: vec![None; quorums.replica_count],
            connection_error: String::new(),
            statistics: Statistics::default(),
            link: Link::new(quorums, now),
            downlink: Downlink::new(now),
        }
    }

    /// Returns the replicas to which a connection is open.
    pub fn get_connected(&self) -> ReplicaSet {
        self.connected
    }

    /// Returns the totals since this tracker was created.
    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }

    /// Returns the cluster's time, if 2f + 1 connected replicas have reported theirs.
    pub fn get_cluster_time(&self, now: Instant) -> Option<Timestamp> {
        Some(self.get_time_sample()?.get_time(now))
    }

    /// Returns the time from which the attempts of a call with `timeout` count their lifetime.
    pub fn get_signing_time(&self, timeout: Duration, now: Instant) -> Option<Timestamp> {
        Some(self.get_time_sample()?.get_signing_time(timeout, now))
    }

    /// Shortens the `lifetime` of an attempt that counts from `time`, so that it is not ordered after `ends_at`.
    pub fn limit_lifetime(
        &self,
        lifetime: Duration,
        time: Timestamp,
        ends_at: Instant,
    ) -> Duration {
        self.get_time_sample()
            .map_or(lifetime, |sample| sample.limit_lifetime(lifetime, time, ends_at))
    }

    pub(crate) fn get_time_sample(&self) -> Option<TimeSample> {
        self.clock.get_median()
    }

    /// Returns when to call [`Self::handle_timeouts`].
    pub fn get_next_timeout(&self) -> Instant {
        let request_timeout = self.timers.first().map(|&(time, _)| time);
        let unsigned_timeout = self.unsigned.keys().next().map(|&(time, _)| time);
        let timeouts = [
            request_timeout,
            unsigned_timeout,
            self.can_send_queued().then_some(self.link.created_at),
            self.flows.get_next_timeout(),
            self.abandoned.get_release_time(),
            self.get_deferral_timeout(),
            self.get_marker_time(),
        ];
        timeouts.into_iter().flatten().fold(self.clock.get_refresh_time(), Instant::min)
    }

    fn get_marker_time(&self) -> Option<Instant> {
        let downlink_time = self.downlink.get_marker_time(self.link.get_last_marker_time());
        self.link.get_marker_time().into_iter().chain(downlink_time).min()
    }

    /// Returns each encoded [`selex_types::ClientMessage`] to send, with its connected recipients.
    pub fn drain_frames(&mut self) -> impl Iterator<Item = (ReplicaSet, Bytes)> {
        let connected = self.connected;
        let frames = self.link.frames.drain(..);
        frames.map(move |(recipients, frame)| (recipients.intersection(connected), frame))
    }

    fn send_request(&mut self, request: PreparedRequest, mut waiter: Waiter<S>, now: Instant) {
        if waiter.sender.is_closed() {
            return;
        }
        waiter.check_caller();
        if self.needs_time_report(&request, &waiter, now) {
            return self.hold_call(request, waiter);
        }
        self.expire_downlink_state(now);
        if let Some(order_by) = waiter.order_by.filter(|&time| time > now)
            && self.must_defer(&request, order_by, now)
        {
            request.record_call(now);
            return self.downlink.push_call(request, waiter, order_by);
        }
        let time = self.get_signing_time(waiter.timeout, now);
        let proof_delay = self.get_expiry_proof_delay();
        // Such a request only awaits the proof of its expiry, and its successor needs the window.
        let must_move = !request.was_sent() && request.must_move();
        let needs_attempt = !must_move || request.get_encoded_attempt().is_none();
        // An attempt for a new call is short, and would postpone the longer one of an earlier call.
        let awaits_renewal = (request.get_encoded_attempt())
            .and_then(|attempt| self.pending.get_mut(&attempt.digest))
            .is_some_and(|pending| pending.awaits_renewal(self.quorums, now));
        let delay = self.measure_attempt_delay(&request, waiter.get_start_time());
        if let Some((time, remaining)) =
            time.zip(waiter.get_lifetime(now)).filter(|_| needs_attempt && !awaits_renewal)
        {
            let age = now.saturating_duration_since(waiter.get_start_time());
            let lifetime = scale_lifetime(request.get_max_lifetime(), delay, age);
            let lifetime = self.limit_lifetime(lifetime.min(remaining), time, waiter.ends_at);
            match waiter.is_extended && !request.was_sent() {
                true => request.extend_attempt_beyond(Duration::ZERO, time, lifetime),
                false => request.extend_attempt(time, lifetime),
            }
        }
        let Some(attempt) = request.get_encoded_attempt() else {
            return self.defer_request(request, waiter, now);
        };
        let expires_at = attempts::get_expiry_time(&attempt, time, now);
        let digest = attempt.digest;
        if !self.pending.contains_key(&digest) {
            let mut pending =
                Box::new(Pending::new(request, attempt.clone(), expires_at, now, waiter.ends_at));
            pending.flow = pending.request.get_flow(waiter.timeout).filter(|_| !must_move);
            pending.flow.inspect(|&flow| self.flows.open_request(flow));
            self.credits.add_request(attempt.id);
            if pending.request.was_sent() || !self.credits.try_defer_request(&mut pending) {
                self.send_first_submission(&mut pending, now);
            }
            self.pending.insert(digest, pending);
        }
        let pending = self.pending.get_mut(&digest).expect("the request is pending");
        pending.last_timeout_at = pending.last_timeout_at.max(waiter.ends_at);
        let is_extended = pending.adopt_attempt(attempt, expires_at);
        if is_extended && pending.request.was_sent() {
            self.link.push_frame(self.connected, pending.encode_submission(now), now);
        }
        if is_extended || !awaits_renewal {
            pending.schedule_renewal(proof_delay, now);
        }
        pending.waiters.push(waiter);
        update_timer(&mut self.timers, pending, self.quorums);
    }

    /// Asks `replica` for its time, and sends it all pending requests.
    pub fn handle_connected(&mut self, replica: ReplicaId, now: Instant) {
        self.connected.insert(replica);
        let recipient = ReplicaSet::single(replica);
        self.entries.send_subscriptions(recipient, &mut self.link);
        self.link.push_marker(recipient, now);
        let sent = self.pending.values().filter(|pending| !self.credits.is_queued(pending));
        let mut requests = Vec::from_iter(sent);
        requests.sort_unstable_by_key(|pending| (pending.submitted_at, pending.attempt.digest));
        for pending in requests {
            let sent_at = pending.retried_at.unwrap_or(pending.submitted_at);
            self.link.push_without_marker(recipient, pending.encode_submission(sent_at));
            if pending.polled_at.is_some() {
                self.link.push_without_marker(recipient, pending.attempt.encode_poll());
            }
        }
    }

    /// Discards the time that `replica` reported, and keeps `cause` for error messages.
    pub fn handle_disconnected(&mut self, replica: ReplicaId, cause: &str) {
        self.connected.remove(replica);
        self.clock.remove_replica(replica);
        self.entries.remove_replica(replica);
        self.start_fallbacks(replica);
        self.connection_error = format!(" (replica {replica}: {cause})");
    }

    /// Discards what the previous holder of the slot has said.
    pub fn handle_replaced(&mut self, replica: ReplicaId) {
        self.pending.values_mut().for_each(|pending| pending.remove_replica(replica));
        self.entries.replace_secret();
        self.entries.send_subscriptions(self.connected, &mut self.link);
    }

    /// Handles any message but the response to a query.
    pub fn handle_message(&mut self, replica: ReplicaId, message: ServerMessage, now: Instant) {
        self.entries.record_message(replica, now);
        match message {
            ServerMessage::Reply { answer: Answer::Ordered { ref result, .. }, .. } => {
                self.record_reply_size(result, now)
            }
            ServerMessage::RelayedReply(ref reply) => self.record_reply_size(&reply.result, now),
            ServerMessage::Refusal { request_digest, reason }
                if self.try_handle_entry_refusal(replica, request_digest, reason, now) =>
            {
                return;
            }
            ServerMessage::Reply { request_digest, .. }
            | ServerMessage::NotForwarded { request_digest }
            | ServerMessage::Refusal { request_digest, .. } => {
                self.bypass_entry(replica, request_digest, now)
            }
            _ => {}
        }
        match message {
            ServerMessage::Subscribed { key_count } => {
                self.entries.record_subscription(replica, key_count, &mut self.link)
            }
            ServerMessage::NotForwarded { .. } => {}
            ServerMessage::Reply { request_digest, answer: Answer::Expired { deadline } } => {
                self.handle_expiry(replica, request_digest, deadline, now);
            }
            ServerMessage::Reply { request_digest, answer } => {
                self.handle_answer(replica, request_digest, answer, now);
            }
            ServerMessage::RelayedReply(reply) => self.handle_relayed_reply(replica, reply, now),
            ServerMessage::Refusal { request_digest, reason } => {
                tracing::debug!(%replica, ?reason, "a request was refused");
                if reason == Refusal::UnknownRequest {
                    self.handle_unknown_request(replica, request_digest);
                }
                self.handle_refusal(replica, request_digest, reason, now);
            }
            ServerMessage::Time { time, block_clock, ordering_delay_ms, marker, .. } => {
                let delay = Duration::from_millis(ordering_delay_ms.into());
                self.clock.record_ordering_delay(replica, delay);
                self.handle_echo(replica, marker, now);
                let wait = now - self.link.get_sending_time(marker);
                self.handle_time(replica, time, block_clock, wait, now)
            }
            ServerMessage::QueryResponse { .. } => {}
        }
    }

    fn handle_answer(&mut self, replica: ReplicaId, digest: Digest, answer: Answer, now: Instant) {
        let answer_digest = answer.compute_digest();
        self.count_answer(
            replica,
            ReplicaSet::single(replica),
            digest,
            (answer, answer_digest),
            now,
        );
    }

    /// Counts an answer that `replica` has delivered for `senders`.
    fn count_answer(
        &mut self,
        replica: ReplicaId,
        senders: ReplicaSet,
        digest: Digest,
        (answer, answer_digest): (Answer, Digest),
        now: Instant,
    ) {
        // Each such request is ordered, and stays in memory until the call ends. So a faulty leader
        // must not set their rate.
        if matches!(answer, Answer::Ordered { result: Err(Failure::TableNodeFull(_)), .. })
            && self.measure_request_age(digest, now).is_some_and(|age| age < REFRESH_INTERVAL)
        {
            // The retry gets this answer again.
            return self.handle_refusal(replica, digest, Refusal::NotReady, now);
        }
        let Some(pending) = self.pending.get_mut(&digest) else { return };
        if !pending.get_answered().contains(replica) {
            self.downlink.record_answer(pending, now);
        }
        let senders = pending.record_answer(senders, answer_digest);
        if senders.len() >= self.quorums.weak() {
            let result = pending.convert_answer(answer, self.quorums, now);
            return self.accept_result(digest, senders, result, now);
        }
        let first_answer_at = *pending.first_answer_at.get_or_insert(now);
        if pending.polled_at.is_none() {
            pending.poll_due_at =
                Some(first_answer_at + polls::compute_poll_delay(pending, self.typical_latency));
            update_timer(&mut self.timers, pending, self.quorums);
        }
    }

    /// Returns the cluster's time since a pending request's first attempt, unless it was restored.
    /// It is zero while that time is unknown.
    fn measure_request_age(&self, digest: Digest, now: Instant) -> Option<Duration> {
        let signed_at = self.pending.get(&digest)?.request.get_first_signing_time()?;
        Some(self.get_cluster_time(now).unwrap_or(signed_at).duration_since(signed_at))
    }

    fn accept_result(
        &mut self,
        digest: Digest,
        senders: ReplicaSet,
        result: CallResult,
        now: Instant,
    ) {
        let Some(mut pending) = self.remove_request(digest) else { return };
        let reply_bytes = result.as_ref().map_or(0, |accepted| accepted.reply.len());
        self.end_large_request(&mut pending, Some(reply_bytes), now);
        self.credits.end_request(pending.attempt.id, digest);
        self.credits.record_acceptance(&pending);
        let wrong_senders = pending.get_answered().difference(senders);
        // A late answer to an idle client may mean that its link has become longer.
        if self.last_accepted_at.is_none_or(|time| now >= time + MAX_REFRESH_INTERVAL)
            && now > pending.submitted_at + self.link.round_trip.get_timeout(MIN_HEDGE_DELAY)
        {
            self.link.request_marker(REFRESH_INTERVAL);
        }
        // An answer that a poll or a retry has just fetched says nothing about the queue. Counting it would
        // postpone the polls of all other requests whose replies were lost.
        let contacted_at = pending.get_contact_time();
        if contacted_at == pending.submitted_at || now - contacted_at > MIN_SILENCE_DELAY {
            // A client with few calls would otherwise take a slow cluster for a silent one.
            let length = self.statistics.answered_count.min(63) as u32 + 1;
            self.latest_latency = now - pending.submitted_at;
            update_average(&mut self.typical_latency, self.latest_latency, length);
            self.last_accepted_at = Some(now);
        }
        self.link.acknowledge_bytes(pending.link_offset);
        self.link.round_trip.record_upper_bound(now - pending.submitted_at);
        self.record_overtaking(&pending, now);
        self.judge_repliers(&pending, senders, now);
        self.widen_flows(&pending, now);
        self.statistics.answered_count += 1;
        self.statistics.polled_count += u64::from(pending.last_polled_at > pending.submitted_at);
        self.statistics.wrong_answer_count += wrong_senders.len() as u64;
        if pending.reuse_guard.is_some() && pending.waiters.iter().all(Waiter::has_caller_gone) {
            self.abandoned.retain_request(&pending, now);
        }
        let id = pending.attempt.id;
        pending.notify_waiters(result);
        self.send_deferred_requests(id, now);
    }

    fn remove_request(&mut self, digest: Digest) -> Option<Box<Pending<S>>> {
        let mut pending = self.pending.remove(&digest)?;
        if let Some(timer) = pending.timer.take() {
            self.timers.remove(&(timer, digest));
        }
        Some(pending)
    }

    /// Applies `modify` to a request, and keeps the request if a caller still waits for it.
    fn modify_request(
        &mut self,
        digest: Digest,
        now: Instant,
        modify: impl FnOnce(&mut Self, &mut Pending<S>),
    ) {
        if let Some(id) = self.modify_or_remove_request(digest, now, modify) {
            self.send_deferred_requests(id, now);
        }
    }

    /// Applies `modify` to a request, as [`Self::modify_request`] does. Returns its identifier.
    fn modify_or_remove_request(
        &mut self,
        digest: Digest,
        now: Instant,
        modify: impl FnOnce(&mut Self, &mut Pending<S>),
    ) -> Option<RequestId> {
        let mut pending = self.remove_request(digest)?;
        modify(self, &mut pending);
        if pending.waiters.is_empty() {
            // The repeat of a refused or expired request is a new one, to which the congestion window applies.
            if pending.refusing.len() < self.quorums.strong() {
                self.abandoned.retain_request(&pending, now);
            }
            self.credits.end_request(pending.attempt.id, digest);
            self.end_large_request(&mut pending, None, now);
            self.judge_timeout(&pending, now);
            pending
                .flow
                .into_iter()
                .chain(pending.repeat_flow)
                .for_each(|flow| self.flows.close_request(flow));
            return Some(pending.attempt.id);
        }
        update_timer(&mut self.timers, &mut pending, self.quorums);
        let id = pending.attempt.id;
        self.pending.insert(digest, pending);
        Some(id)
    }
}

/// Makes the timer of `pending` expire no later than its next timeout.
fn update_timer<S: ResultSender>(
    timers: &mut BTreeSet<(Instant, Digest)>,
    pending: &mut Pending<S>,
    quorums: Quorums,
) {
    let (digest, timer) = (pending.attempt.digest, pending.get_next_timeout(quorums));
    if pending.timer.is_none_or(|previous| timer < previous) {
        if let Some(previous) = pending.timer.replace(timer) {
            timers.remove(&(previous, digest));
        }
        timers.insert((timer, digest));
    }
}

/// Schedules a retry unless one is due, with a backoff that grows with the request's age.
fn schedule_retry<S>(pending: &mut Pending<S>, min_delay: Duration, now: Instant) {
    let delay = (now - pending.submitted_at).clamp(min_delay, MAX_RETRY_DELAY);
    pending.retry_due_at.get_or_insert(now + add_jitter(delay, pending.attempt.digest));
}

#[cfg(test)]
mod tests;
