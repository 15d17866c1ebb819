//! One caller that waits for a request, and the part of its timeout in which it may be ordered.

use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use crate::{Accepted, CallError};

/// An attempt expires this long before its call's timeout, or a quarter of a short timeout before
/// it. That leaves time to execute the request, or to learn that it has expired.
const ANSWER_MARGIN: Duration = Duration::from_millis(500);
/// Stands for a timeout that never passes, which an `Instant` cannot represent.
const MAX_TIMEOUT: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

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

/// A call's timeout, and the destination of its result.
pub struct Waiter<S> {
    pub(crate) sender: S,
    pub(crate) timeout: Duration,
    pub(crate) ends_at: Instant,
    /// No attempt that is signed for this call expires later. `None` if it signs none.
    pub(crate) order_by: Option<Instant>,
}

impl<S> Waiter<S> {
    /// Returns a waiter for [`Client::send_request`](crate::Client::send_request).
    pub fn for_sending(sender: S, timeout: Duration, now: Instant) -> Self {
        let order_by = Some(now + get_ordering_timeout(timeout));
        Self { order_by, ..Self::for_resolving(sender, timeout, now) }
    }

    /// Returns a waiter for [`Client::resolve_request`](crate::Client::resolve_request).
    pub fn for_resolving(sender: S, timeout: Duration, now: Instant) -> Self {
        Self { sender, timeout, ends_at: now + timeout.min(MAX_TIMEOUT), order_by: None }
    }

    /// Returns whether a call that has not started has used over an eighth of its timeout.
    pub(crate) fn has_queued_too_long(&self, now: Instant) -> bool {
        self.order_by.is_some() && self.ends_at - now < self.timeout.min(MAX_TIMEOUT) / 8 * 7
    }

    /// Returns how long from `now` an attempt for this call may last.
    pub fn get_lifetime(&self, now: Instant) -> Option<Duration> {
        self.order_by.map(|order_by| order_by.saturating_duration_since(now))
    }
}

/// Returns the part of `timeout` in which the request may be ordered.
pub(crate) fn get_ordering_timeout(timeout: Duration) -> Duration {
    timeout.min(MAX_TIMEOUT) - ANSWER_MARGIN.min(timeout / 4)
}
