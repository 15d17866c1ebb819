//! One caller that waits for a request, and the part of its timeout in which it may be ordered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use selex_types::timing::GRACE_PERIOD;
pub(crate) use selex_types::timing::MAX_TIMEOUT;
use tokio::sync::oneshot;

use crate::clock::is_short_timeout;
use crate::identity::{CallGuard, SHORT_ATTEMPT_LIFETIME};
use crate::{Accepted, CallError};

/// An attempt expires this long before its call's timeout, or a quarter of a short timeout before
/// it. That leaves time to execute the request, or to learn that it has expired.
const ANSWER_MARGIN: Duration = Duration::from_millis(500);

/// The result of one call.
pub type CallResult = Result<Accepted, CallError>;

/// Where a [`Tracker`](crate::Tracker) delivers the result of one call.
pub trait ResultSender {
    /// Returns whether the caller has gone, which ends the call's retries.
    fn is_closed(&self) -> bool;

    /// Delivers the call's only result.
    fn send_result(self, result: CallResult);
}

impl ResultSender for oneshot::Sender<CallResult> {
    fn is_closed(&self) -> bool {
        self.is_closed()
    }

    fn send_result(self, result: CallResult) {
        // A caller that is gone needs no result.
        let _ = self.send(result);
    }
}

/// When a call starts and ends, for a caller in another thread or process.
#[derive(Clone)]
pub struct CallContext {
    /// When the caller made the call. `timeout` counts from here.
    pub started_at: Instant,
    /// When the call became ready to be sent, if that was after `started_at`. Only the wait from
    /// then on shows that the client cannot keep up with its callers.
    pub ready_at: Option<Instant>,
    /// [`Duration::MAX`] never passes.
    pub timeout: Duration,
    /// Checked before each signature. Once it returns true, no attempt is signed that expires later
    /// than 1 s after `started_at`. The call still waits for its outcome.
    pub is_cancelled: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl CallContext {
    /// Returns the context of a call that starts now.
    pub fn new(timeout: Duration) -> Self {
        Self { started_at: Instant::now(), ready_at: None, timeout, is_cancelled: None }
    }

    /// Returns the same context for a call that is ready to be sent only now.
    pub fn mark_ready(self) -> Self {
        Self { ready_at: Some(Instant::now()), ..self }
    }

    /// Returns the part of `timeout` that has not passed.
    pub fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.started_at.elapsed())
    }

    /// Returns the context of a call that starts now, lasts at most `timeout`, and ends with this one.
    pub(crate) fn start_step(&self, timeout: Duration) -> Self {
        let is_cancelled = self.is_cancelled.clone();
        Self { is_cancelled, ..Self::new(timeout.min(self.get_remaining_time())) }
    }
}

/// A call's timeout, and the destination of its result.
pub struct Waiter<S> {
    pub(crate) sender: S,
    pub(crate) timeout: Duration,
    pub(crate) ends_at: Instant,
    /// No attempt that is signed for this call expires later. `None` if it signs none.
    pub(crate) order_by: Option<Instant>,
    /// When the call became ready, or its request was numbered again.
    queued_at: Instant,
    is_cancelled: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    pub(crate) guard: Option<CallGuard>,
    /// Whether it uses its margin. An attempt that was signed before that wait is too short.
    pub(crate) is_extended: bool,
}

impl<S> Waiter<S> {
    /// Returns a waiter for [`Client::send_request`](crate::Client::send_request).
    pub fn for_sending(sender: S, timeout: Duration, now: Instant) -> Self {
        let order_by = Some(now + get_ordering_timeout(timeout));
        Self { order_by, ..Self::for_resolving(sender, timeout, now) }
    }

    /// Returns a waiter for [`Client::resolve_request`](crate::Client::resolve_request).
    pub fn for_resolving(sender: S, timeout: Duration, now: Instant) -> Self {
        let ends_at = now + timeout.min(MAX_TIMEOUT);
        Self {
            sender,
            timeout,
            ends_at,
            order_by: None,
            queued_at: now,
            is_cancelled: None,
            guard: None,
            is_extended: false,
        }
    }

    pub(crate) fn from_context(sender: S, context: CallContext) -> Self {
        let CallContext { started_at, ready_at, timeout, is_cancelled } = context;
        let queued_at = ready_at.unwrap_or(started_at);
        Self { queued_at, is_cancelled, ..Self::for_sending(sender, timeout, started_at) }
    }

    /// Limits `order_by` if the caller has gone. Read the clock before it, and sign after it.
    pub(crate) fn check_caller(&mut self)
    where
        S: ResultSender,
    {
        if self.sender.is_closed() {
            self.order_by = None;
        } else if self.has_caller_gone() {
            self.order_by = self.order_by.min(Some(self.get_start_time() + SHORT_ATTEMPT_LIFETIME));
        }
    }

    pub(crate) fn has_caller_gone(&self) -> bool
    where
        S: ResultSender,
    {
        self.sender.is_closed()
            || self.is_cancelled.as_ref().is_some_and(|is_cancelled| is_cancelled())
    }

    pub(crate) fn get_start_time(&self) -> Instant {
        self.ends_at - self.timeout.min(MAX_TIMEOUT)
    }

    /// Lets a short call that has waited until `now` for the cluster's time use its margin. Its attempt needs
    /// as long again to reach the replicas, and gets twice that.
    pub(crate) fn extend_ordering_time(&mut self, now: Instant) {
        let wait = now.saturating_duration_since(self.get_start_time());
        if is_short_timeout(self.timeout) && now + wait < self.ends_at {
            self.order_by = self.order_by.map(|time| time.max(now + 2 * wait).min(self.ends_at));
            self.is_extended = true;
        }
    }

    /// Returns whether a call has waited for the driver for over an eighth of its timeout.
    pub(crate) fn has_queued_too_long(&self, now: Instant) -> bool {
        self.order_by.is_some() && now - self.queued_at > self.timeout / 8
    }

    /// Returns whether a refusal for overload ends the call.
    pub(crate) fn has_no_time_to_retry(&self, now: Instant) -> bool {
        self.order_by.is_some_and(|end| end <= now + GRACE_PERIOD)
    }

    /// Returns how long from `now` an attempt for this call may last.
    pub fn get_lifetime(&self, now: Instant) -> Option<Duration> {
        self.order_by.map(|order_by| order_by.saturating_duration_since(now))
    }
}

/// Returns the part of `timeout` in which the request may be ordered.
pub(crate) fn get_ordering_timeout(timeout: Duration) -> Duration {
    timeout.min(MAX_TIMEOUT) - get_answer_margin(timeout)
}

/// Returns how long before `timeout` the last attempt expires.
pub(crate) fn get_answer_margin(timeout: Duration) -> Duration {
    ANSWER_MARGIN.min(timeout / 4)
}
