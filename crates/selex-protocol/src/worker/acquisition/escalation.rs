//! When an acquisition may ask all workers, or report its version as unavailable, which starts a replay
//! or a search for losses. Both add load, and are useless if the sources are only overloaded.

use std::time::Duration;

use selex_types::timing::{GRACE_PERIOD, POLL_INTERVAL};
use selex_types::{Backoff, LocalTime};

/// How long busy or slow sources defer escalation. It bounds the delay that faulty ones can cause.
pub(in crate::worker) const MAX_DEFERRAL: Duration = Duration::from_secs(1);

pub(super) struct Escalation {
    /// A source that is not avoided has refused a request of this round.
    pub has_busy_source: bool,
    /// [`MAX_DEFERRAL`] after the first deferral.
    deferred_until: Option<LocalTime>,
    next_broadcast_at: LocalTime,
    broadcast_backoff: Backoff,
}

impl Escalation {
    pub fn new() -> Self {
        Self {
            has_busy_source: false,
            deferred_until: None,
            next_broadcast_at: LocalTime(0),
            broadcast_backoff: Backoff::new(POLL_INTERVAL, GRACE_PERIOD),
        }
    }

    /// Returns whether the version may be reported as unavailable.
    pub fn admit_report(&mut self, now: LocalTime) -> bool {
        !(self.has_busy_source && self.try_defer(now))
    }

    /// Returns whether to ask all workers now. `has_slow_source` is whether a source that is not
    /// avoided has yet to answer.
    pub fn admit_broadcast(&mut self, now: LocalTime, has_slow_source: bool) -> bool {
        if now < self.next_broadcast_at
            || ((self.has_busy_source || has_slow_source) && self.try_defer(now))
        {
            return false;
        }
        self.next_broadcast_at = now + self.broadcast_backoff.record_failure();
        true
    }

    fn try_defer(&mut self, now: LocalTime) -> bool {
        now < *self.deferred_until.get_or_insert(now + MAX_DEFERRAL)
    }
}
