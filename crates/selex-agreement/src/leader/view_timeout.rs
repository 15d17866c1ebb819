//! The view timeout: the configured one, raised by consecutive timeouts and by slow links or disks.
//!
//! Timeouts alone raise it only to `max_view`, since terms also fail for reasons that no timeout ends.
//! It grows beyond that, without a limit, while a quorum's votes are measured to need it.

use std::time::{Duration, Instant};

use selex_types::timing::REFRESH_INTERVAL;

use crate::Timeouts;
use crate::engine::TERM_LENGTH;

/// The timeout is at least this multiple of the typical duration of a view, and of a round of votes.
const VIEW_DURATION_FACTOR: u32 = 6;
/// A finalization is slow if it takes more than the backoff divided by this.
const SLOW_FINALIZATION_DIVISOR: u32 = 8;
/// It also halves once this many views in a row became final in time, which includes a change of leader.
/// Faulty leaders can delay their own terms, but not those of two consecutive correct leaders.
const DECAY_VIEW_COUNT: u64 = TERM_LENGTH;

pub struct ViewTimeout {
    timeouts: Timeouts,
    backoff: Duration,
    changed_at: Instant,
    finalized_at: Instant,
    /// The latest timeout or slow finalization.
    delayed_at: Instant,
    /// The views that became final after `delayed_at`.
    timely_view_count: u64,
    /// A term timed out, and no view was finalized since.
    is_failing: bool,
    typical_view_duration: Duration,
    /// The latest sample of [`Self::record_vote_delay`] since the backoff last decayed.
    vote_delay: Duration,
}

impl ViewTimeout {
    pub fn new(timeouts: &Timeouts, now: Instant) -> Self {
        Self {
            timeouts: *timeouts,
            backoff: timeouts.view,
            changed_at: now,
            finalized_at: now,
            delayed_at: now,
            timely_view_count: 0,
            is_failing: false,
            typical_view_duration: Duration::ZERO,
            vote_delay: Duration::ZERO,
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.backoff.max(self.get_base_timeout())
    }

    /// Returns the timeout without its backoff.
    pub fn get_base_timeout(&self) -> Duration {
        (self.typical_view_duration * VIEW_DURATION_FACTOR)
            .clamp(self.timeouts.view, self.timeouts.max_view)
    }

    /// One timeout is attributed to the leader. A second in a row doubles the timeout.
    pub fn record_timeout(&mut self, now: Instant) {
        if std::mem::replace(&mut self.is_failing, true) {
            self.backoff = (self.backoff * 2).min(self.timeouts.max_view).max(self.backoff);
            self.changed_at = now;
        }
        (self.delayed_at, self.timely_view_count) = (now, 0);
    }

    /// Records how long the votes took that ended a term. No leader, and no f replicas, can delay them.
    ///
    /// An outage causes one long delay, so only two in a row count, and for at most one doubling.
    pub fn record_vote_delay(&mut self, delay: Duration, now: Instant) {
        let lasting_delay = std::mem::replace(&mut self.vote_delay, delay).min(delay);
        let limit = (self.backoff * 2).max(self.timeouts.max_view);
        let needed = (lasting_delay * VIEW_DURATION_FACTOR).min(limit);
        if needed > self.get_timeout() {
            self.backoff = needed;
            self.changed_at = now;
        }
    }

    /// The backoff does not decay below its multiple of `round`, the duration of a round of votes. Blocks
    /// in a pipeline become final at much shorter intervals than the first block of a term does.
    pub fn record_finalization(&mut self, view_count: u64, round: Duration, now: Instant) {
        self.timely_view_count += view_count;
        self.is_failing = false;
        let interval = now - std::mem::replace(&mut self.finalized_at, now);
        if interval > self.timeouts.idle_block_interval + self.backoff / SLOW_FINALIZATION_DIVISOR {
            (self.delayed_at, self.timely_view_count) = (now, 0);
        } else if now >= self.changed_at + REFRESH_INTERVAL
            && (now >= self.delayed_at + REFRESH_INTERVAL
                || self.timely_view_count >= DECAY_VIEW_COUNT)
        {
            let needed = (round * VIEW_DURATION_FACTOR).min(self.backoff);
            self.backoff = (self.backoff / 2).max(needed).max(self.timeouts.view);
            self.vote_delay = Duration::ZERO;
            self.changed_at = now;
        }
    }

    pub fn get_typical_view_duration(&self) -> Duration {
        self.typical_view_duration
    }

    pub fn set_typical_view_duration(&mut self, duration: Duration) {
        self.typical_view_duration = duration;
    }
}
