//! A window on the large replies that are on their way to the client (journal/reply-window.md).
//!
//! A reply that waits in a replica's send queue delays all later ones, and looks like silence. So calls that
//! declare a large reply wait in the client instead, and none polls while the downlink has a *backlog*.
//! The echo of a [marker](super::link) waits behind the replies, so it tells a slow link from a slow cluster.

use std::collections::BTreeMap;
use std::time::Instant;

use selex_types::limits::{MAX_KEYED_REPLY_BYTES, MAX_REPLY_BYTES, MAX_UNSENT_CLIENT_BYTES};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{PROGRESS_TIMEOUT, Window};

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
    /// Whether the present burst has had a backlog.
    has_filled_link: bool,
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
            has_filled_link: false,
            queue: BTreeMap::new(),
            arrival_count: 0,
            loaded_at: now,
            progress_at: now,
        }
    }

    fn is_loaded(&self) -> bool {
        self.open_bytes > MAX_REPLY_BYTES as u64
    }

    /// Returns whether a late echo may be due to a window that can still shrink.
    pub fn may_delay_echoes(&self) -> bool {
        self.is_loaded() && !self.window.is_minimal()
    }

    pub fn must_defer(&self, request: &PreparedRequest) -> bool {
        self.window.is_full(self.open_bytes)
            && get_large_reply_bytes(request).is_some()
            && !request.was_sent()
    }

    pub fn push_call(&mut self, request: PreparedRequest, waiter: Waiter<S>, order_by: Instant) {
        self.arrival_count += 1;
        self.queue.insert((order_by, self.arrival_count), (request, waiter));
    }

    pub fn has_ready_call(&self) -> bool {
        !self.queue.is_empty() && !self.window.is_full(self.open_bytes)
    }

    /// Returns when the first queued call ends.
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.queue.keys().next().map(|&(order_by, _)| order_by)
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
    /// Returns whether large replies are arriving, and a marker's echo has waited behind them for over
    /// [`POLL_INTERVAL`]. The f slowest replicas do not count, so they cannot delay polls.
    fn has_reply_backlog(&self, now: Instant) -> bool {
        let Downlink { loaded_at, progress_at, .. } = self.downlink;
        self.downlink.is_loaded() && now < progress_at + PROGRESS_TIMEOUT && {
            let drained_at = self.link.get_drain_time(self.connected).max(loaded_at);
            now > drained_at + self.link.round_trip.get_timeout(2 * POLL_INTERVAL)
        }
    }

    /// Closes a request that has ended, with an accepted reply of `reply_bytes` or without one. The window
    /// halves per latency during a backlog. While calls wait for it, it grows fourfold per latency until the
    /// first backlog, and then by a quarter.
    pub(super) fn end_large_request(
        &mut self,
        pending: &mut Pending<S>,
        reply_bytes: Option<usize>,
        now: Instant,
    ) {
        let Some(declared_bytes) = get_large_reply_bytes(&pending.request) else { return };
        let (has_backlog, downlink) = (self.has_reply_backlog(now), &mut self.downlink);
        let window = &mut downlink.window;
        if has_backlog {
            window.shrink_to(window.get_limit().saturating_sub(declared_bytes / 2));
            downlink.has_filled_link = true;
        } else if reply_bytes.is_some() && !downlink.queue.is_empty() {
            window.grow_by(match downlink.has_filled_link {
                true => declared_bytes / 4,
                false => 3 * declared_bytes,
            });
        }
        window.shrink_to(
            MAX_WINDOW_BYTES * declared_bytes / reply_bytes.unwrap_or_default().max(1) as u64,
        );
        downlink.close_request(pending);
        // An earlier window says nothing about the next burst.
        if downlink.open_bytes == 0 && downlink.queue.is_empty() {
            (downlink.window, downlink.has_filled_link) = (INITIAL_WINDOW, false);
        }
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

    /// Ends a batch of the queued calls whose time has run out.
    pub(super) fn end_deferred_calls(&mut self, now: Instant) {
        for _ in 0..BATCH_SIZE {
            match self.downlink.queue.first_entry().filter(|entry| entry.key().0 <= now) {
                Some(entry) => refuse_call(entry.remove().1),
                None => break,
            }
        }
    }

    /// Returns the first queued call to its flow, if the window has capacity.
    pub(super) fn resume_deferred_call(&mut self, now: Instant) {
        if self.downlink.has_ready_call()
            && let Some((_, (request, waiter))) = self.downlink.queue.pop_first()
        {
            let flow = request.get_flow(waiter.timeout).expect("only a call of a flow is deferred");
            self.flows.push_message(flow, Queued::Call(request, waiter), now);
        }
    }
}
