//! A window on the large replies that are on their way to the client (journal/reply-window.md).
//!
//! A reply that waits in a replica's send queue delays all later ones, and looks like silence. So calls that
//! declare a large reply wait in the client instead, and none polls while the downlink has a *backlog*.
//! The echo of a [marker](super::link) waits behind the replies, so it tells a slow link from a slow cluster.
//! A call that has no time to wait exceeds the window, unless replies have filled the link.
//!
//! A reply loads the link whether or not a call still waits for it, so late replies count like accepted ones.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use selex_types::limits::{MAX_KEYED_REPLY_BYTES, MAX_REPLY_BYTES, MAX_UNSENT_CLIENT_BYTES};
use selex_types::timing::{POLL_INTERVAL, REFRESH_INTERVAL};
use selex_types::{PROGRESS_TIMEOUT, RequestResult, Window};

use super::Tracker;
use super::flows::Queued;
use super::scheduling::refuse_call;
use crate::driver::BATCH_SIZE;
use crate::pending::Pending;
use crate::{PreparedRequest, ResultSender, Waiter};

const MIN_WINDOW_BYTES: u64 = 2 * MAX_REPLY_BYTES as u64;
const INITIAL_WINDOW: Window = Window::new(2 * MIN_WINDOW_BYTES, MIN_WINDOW_BYTES);
/// One connection may carry all replies. The other half of its limit is for those that polls fetch.
const MAX_WINDOW_BYTES: u64 = MAX_UNSENT_CLIENT_BYTES as u64 / 2;

/// Returns the bytes that `request` takes of the window. A smaller reply costs about as much as its request.
fn get_large_reply_bytes(request: &PreparedRequest) -> Option<u64> {
    Some(request.get_max_reply_bytes().into()).filter(|&count| count > MAX_KEYED_REPLY_BYTES as u64)
}

pub(super) struct Downlink<S> {
    /// In declared bytes, for one copy of each reply.
    window: Window,
    open_bytes: u64,
    /// The part of `open_bytes` whose requests have ended without a reply, by the time of that end.
    abandoned: VecDeque<(Instant, u64)>,
    /// Set once a large reply arrives during a backlog, and renewed by each call that leaves `queue`.
    filled_at: Option<Instant>,
    /// The size of the latest accepted reply that was declared as large.
    latest_reply_bytes: Option<u64>,
    /// The calls that wait for the window, by the time at which sending is useless, and by arrival.
    queue: BTreeMap<(Instant, u64), (PreparedRequest, Waiter<S>)>,
    arrival_count: u64,
    /// When `open_bytes` last rose above one reply.
    loaded_at: Instant,
    /// When a request last took bytes of the window, or a large reply arrived.
    progress_at: Instant,
}

impl<S> Downlink<S> {
    pub fn new(now: Instant) -> Self {
        Self {
            window: INITIAL_WINDOW,
            open_bytes: 0,
            abandoned: VecDeque::new(),
            filled_at: None,
            latest_reply_bytes: None,
            queue: BTreeMap::new(),
            arrival_count: 0,
            loaded_at: now,
            progress_at: now,
        }
    }

    fn is_loaded(&self) -> bool {
        self.open_bytes > MAX_REPLY_BYTES as u64
    }

    /// Returns whether a late echo may be due to a window that can still shrink, or to replies beyond it.
    pub fn may_delay_echoes(&self) -> bool {
        let is_exceeded = self.open_bytes >= self.window.get_limit() + MAX_REPLY_BYTES as u64;
        self.is_loaded() && (!self.window.is_minimal() || self.filled_at.is_some() && is_exceeded)
    }

    /// Returns whether the replies are too small to cause a backlog, whatever was declared.
    fn has_small_replies(&self) -> bool {
        self.latest_reply_bytes.is_some_and(|count| count <= MAX_KEYED_REPLY_BYTES as u64)
    }

    /// Returns [`MAX_WINDOW_BYTES`] in declared bytes, for requests that declare `declared_bytes`.
    fn get_max_window(&self, declared_bytes: u64) -> u64 {
        MAX_WINDOW_BYTES * declared_bytes / self.latest_reply_bytes.unwrap_or(declared_bytes).max(1)
    }

    pub fn push_call(&mut self, request: PreparedRequest, waiter: Waiter<S>, order_by: Instant) {
        self.arrival_count += 1;
        self.queue.insert((order_by, self.arrival_count), (request, waiter));
    }

    fn pop_call(&mut self, now: Instant) -> (PreparedRequest, Waiter<S>) {
        self.filled_at = self.filled_at.and(Some(now));
        self.queue.pop_first().expect("a call is queued").1
    }

    pub fn has_ready_call(&self) -> bool {
        !self.queue.is_empty() && !self.window.is_full(self.open_bytes)
    }

    /// Removes the queued calls whose waiters satisfy `is_gone`.
    pub fn remove_calls(&mut self, is_gone: impl Fn(&Waiter<S>) -> bool) {
        self.queue.retain(|_, (_, waiter)| !is_gone(waiter));
    }

    /// Returns when to send the marker after the one at `marked_at`. Without progress, no reply is on its way.
    pub fn get_marker_time(&self, marked_at: Instant) -> Option<Instant> {
        Some(marked_at.max(self.loaded_at) + POLL_INTERVAL)
            .filter(|&time| self.is_loaded() && time < self.progress_at + PROGRESS_TIMEOUT)
    }

    pub fn open_request(&mut self, pending: &mut Pending<S>, now: Instant) {
        let Some(byte_count) = get_large_reply_bytes(&pending.request) else { return };
        self.close_request(pending);
        if !self.is_loaded() {
            self.loaded_at = now;
        }
        (pending.window_bytes, self.progress_at) = (byte_count, now);
        self.open_bytes += byte_count;
    }

    /// Returns the bytes of a request whose reply has arrived, or is not expected soon.
    pub fn close_request(&mut self, pending: &mut Pending<S>) {
        self.open_bytes -= std::mem::take(&mut pending.window_bytes);
    }

    /// Returns whether repeated polls of all `replica_count` replicas for `request` could form a backlog.
    pub fn is_costly_to_poll(&self, request: &PreparedRequest, replica_count: usize) -> bool {
        get_large_reply_bytes(request).is_some_and(|byte_count| {
            self.is_loaded() || byte_count * replica_count as u64 > MAX_REPLY_BYTES as u64
        })
    }

    /// Records the first answer of a replica to `pending`.
    pub fn record_answer(&mut self, pending: &Pending<S>, now: Instant) {
        if pending.window_bytes > 0 {
            self.progress_at = now;
        }
    }
}

impl<S: ResultSender> Tracker<S> {
    /// Returns whether large replies are arriving, and the echoes of over f replicas have waited behind
    /// them. So faulty replicas cannot delay polls.
    fn has_reply_backlog(&self, now: Instant) -> bool {
        let Downlink { loaded_at, progress_at, .. } = self.downlink;
        self.downlink.is_loaded() && now < progress_at + PROGRESS_TIMEOUT && {
            let is_late = |&replica: &_| now > self.link.get_echo_deadline(replica, loaded_at);
            self.connected.iter().filter(is_late).count() > self.quorums.max_faults()
        }
    }

    /// Returns the latest sending time at which a call is likely to be ordered by `order_by`. If calls waited
    /// longer, a full queue would give each free byte of the window to one that expires on its way.
    fn get_sending_deadline(&self, order_by: Instant) -> Instant {
        let round_trip = self.link.round_trip.get_tentative_estimate();
        order_by - (2 * round_trip + self.clock.get_ordering_delay() + POLL_INTERVAL)
    }

    /// Returns whether `request` is sent at its sending deadline even if the window is full.
    fn may_exceed_window(&self, request: &PreparedRequest, now: Instant) -> bool {
        let downlink = &self.downlink;
        downlink.filled_at.is_none()
            && downlink.open_bytes < downlink.get_max_window(request.get_max_reply_bytes().into())
            && (downlink.has_small_replies() || !self.has_reply_backlog(now))
    }

    /// Records the `result` in any reply, even if its request has ended.
    pub(super) fn record_reply_size(&mut self, result: &RequestResult, now: Instant) {
        if result.as_ref().is_ok_and(|reply| reply.len() > MAX_KEYED_REPLY_BYTES) {
            if !self.downlink.abandoned.is_empty() {
                self.downlink.progress_at = now;
            }
            if self.has_reply_backlog(now) {
                self.downlink.filled_at = Some(now);
            }
        }
    }

    /// Releases the bytes of ended requests once later markers have been echoed, or no reply is on its way.
    /// The link no longer counts as filled after [`REFRESH_INTERVAL`] without a backlog or a queued call.
    pub(super) fn expire_downlink_state(&mut self, now: Instant) {
        while let Some(&(ended_at, byte_count)) = self.downlink.abandoned.front() {
            let is_behind = |&replica: &_| self.link.get_echoed_time(replica) < ended_at;
            if self.connected.iter().filter(is_behind).count() > self.quorums.max_faults()
                && now < self.downlink.progress_at + PROGRESS_TIMEOUT
            {
                break;
            }
            self.downlink.abandoned.pop_front();
            self.downlink.open_bytes -= byte_count;
        }
        if !self.downlink.queue.is_empty() || self.has_reply_backlog(now) {
            return;
        }
        let downlink = &mut self.downlink;
        downlink.filled_at.take_if(|time| now >= *time + REFRESH_INTERVAL);
        // An earlier window says nothing about the next burst.
        if downlink.open_bytes == 0 && downlink.filled_at.is_none() {
            downlink.window = INITIAL_WINDOW;
        }
    }

    pub(super) fn must_defer(
        &self,
        request: &PreparedRequest,
        order_by: Instant,
        now: Instant,
    ) -> bool {
        self.downlink.window.is_full(self.downlink.open_bytes)
            && get_large_reply_bytes(request).is_some()
            && !request.was_sent()
            && (now < self.get_sending_deadline(order_by) || !self.may_exceed_window(request, now))
    }

    /// Returns the sending deadline of the first queued call.
    pub(super) fn get_deferral_timeout(&self) -> Option<Instant> {
        self.downlink.queue.keys().next().map(|&(order_by, _)| self.get_sending_deadline(order_by))
    }

    /// Closes a request that has ended, with an accepted reply of `reply_bytes` or without one. The window
    /// halves per latency during a backlog. While it limits calls, it grows fourfold per latency, but only
    /// by a quarter if replies have filled the link and still wait on it.
    pub(super) fn end_large_request(
        &mut self,
        pending: &mut Pending<S>,
        reply_bytes: Option<usize>,
        now: Instant,
    ) {
        let Some(declared_bytes) = get_large_reply_bytes(&pending.request) else { return };
        let max_latency =
            self.link.round_trip.get_estimate() + self.clock.get_ordering_delay() + POLL_INTERVAL;
        let (has_backlog, downlink) = (self.has_reply_backlog(now), &mut self.downlink);
        downlink.latest_reply_bytes =
            reply_bytes.map(|count| count as u64).or(downlink.latest_reply_bytes);
        let max_window = downlink.get_max_window(declared_bytes);
        let window = &mut downlink.window;
        let has_filled_link = downlink.filled_at.is_some();
        let is_limiting =
            has_filled_link || window.is_full(downlink.open_bytes) || !downlink.queue.is_empty();
        if has_backlog {
            window.shrink_to(window.get_limit().saturating_sub(declared_bytes / 2));
        } else if reply_bytes.is_some() && is_limiting {
            window.grow_by(match has_filled_link && now > pending.submitted_at + max_latency {
                true => declared_bytes / 4,
                false => 3 * declared_bytes,
            });
        }
        window.shrink_to(max_window);
        if reply_bytes.is_none() && pending.window_bytes > 0 {
            downlink.abandoned.push_back((now, std::mem::take(&mut pending.window_bytes)));
        }
        downlink.close_request(pending);
        // A burst of small replies has grown the window without testing the link.
        let is_idle = downlink.open_bytes == 0 && downlink.queue.is_empty();
        if is_idle && reply_bytes.is_some() && downlink.has_small_replies() {
            downlink.filled_at = None;
        }
        self.expire_downlink_state(now);
    }

    /// Postpones the probe and the poll of a request whose reply may be in the backlog. Without one, an
    /// overdue request waits in the cluster, and must not hold back the calls for other objects.
    pub(super) fn check_large_reply(&mut self, pending: &mut Pending<S>, now: Instant) {
        if get_large_reply_bytes(&pending.request).is_none() {
            return;
        }
        let is_due = |time: &Option<Instant>| time.is_some_and(|time| time <= now);
        let has_backlog = self.has_reply_backlog(now);
        if is_due(&pending.retry_due_at) || !has_backlog && is_due(&pending.poll_due_at) {
            self.downlink.close_request(pending);
        }
        if has_backlog {
            let check_at = pending.forwarding.as_mut().map(|forwarding| &mut forwarding.check_at);
            for time in check_at.into_iter().chain([&mut pending.poll_due_at]) {
                *time = time.map(|time| time.max(now + POLL_INTERVAL));
            }
        }
    }

    /// Resumes or refuses a batch of the queued calls whose sending deadline has passed.
    pub(super) fn end_deferred_calls(&mut self, now: Instant) {
        for _ in 0..BATCH_SIZE {
            if self.get_deferral_timeout().is_none_or(|time| time > now) {
                break;
            }
            let (request, waiter) = self.downlink.pop_call(now);
            match self.may_exceed_window(&request, now) {
                true => self.resume_call(request, waiter, now),
                false => refuse_call(waiter),
            }
        }
    }

    /// Returns the first queued call to its flow, if the window has capacity.
    pub(super) fn resume_deferred_call(&mut self, now: Instant) {
        if self.downlink.has_ready_call() {
            let (request, waiter) = self.downlink.pop_call(now);
            self.resume_call(request, waiter, now);
        }
    }

    fn resume_call(&mut self, request: PreparedRequest, waiter: Waiter<S>, now: Instant) {
        let flow = request.get_flow(waiter.timeout).expect("only a call of a flow is deferred");
        self.flows.push_message(flow, Queued::Call(request, waiter), now);
    }
}
