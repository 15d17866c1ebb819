//! How many requests one source may have unanswered.
//!
//! The size of a response is unknown until it arrives, and a sent request cannot be withdrawn. A request
//! that waits for the window costs nothing if another source delivers first, or if its version is no
//! longer needed. Each source has its own window, so a faulty one delays only requests to itself.
//!
//! Requests for copies always use the window. Those for deltas and patches do from the first late one
//! that is large, or that arrives while the worker is behind.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use selex_types::timing::{GRACE_PERIOD, POLL_INTERVAL, REFRESH_INTERVAL, STALL_TIMEOUT};
use selex_types::{LocalTime, RoundTripEstimator, Window};

use super::sent_requests::{MIN_OVERDUE_AGE, RequestKind};

const INITIAL_LIMIT: u64 = 2;
/// A response that takes over [`GRACE_PERIOD`] halves the limit, if that many of its size exceed this.
const MIN_WINDOW_BYTES: u64 = 1 << 20;

/// The worker's own link, which all sources share.
#[derive(Default)]
pub struct SharedLink {
    /// It has the samples of all sources, since those of one may only show a queue on this link.
    round_trip: RoundTripEstimator,
    /// When a stable checkpoint last superseded a version that was being acquired.
    pub superseded_at: Option<LocalTime>,
}

impl SharedLink {
    /// Returns whether checkpoints become stable without this worker. A queue then makes responses
    /// obsolete, and a small window delays no checkpoint.
    pub fn is_behind(&self, now: LocalTime) -> bool {
        self.superseded_at.is_some_and(|time| now < time + STALL_TIMEOUT)
    }

    fn get_round_trip(&self) -> Duration {
        match self.round_trip.get_estimate() {
            Duration::ZERO => self.round_trip.get_tentative_estimate(),
            estimate => estimate,
        }
    }

    fn is_timely(&self, latency: Duration) -> bool {
        latency < self.get_round_trip() + MIN_OVERDUE_AGE
    }
}

pub struct WaitingRequest {
    pub fetch_id: u64,
    /// It has moved to the end of the queue once, because its object was in transit.
    pub is_requeued: bool,
}

pub struct SourceWindow {
    /// In requests.
    window: Window,
    max_response_bytes: u64,
    /// When each unanswered request was sent, by its identifier.
    send_times: BTreeMap<u64, LocalTime>,
    next_marker_at: LocalTime,
    pub limits_deltas: bool,
    /// A response was late while the worker was behind, and the worker has been behind since.
    pub is_congested: bool,
    pub waiting: VecDeque<WaitingRequest>,
}

impl Default for SourceWindow {
    fn default() -> Self {
        Self {
            window: Window::new(INITIAL_LIMIT, 1),
            max_response_bytes: 0,
            send_times: BTreeMap::new(),
            next_marker_at: LocalTime(0),
            limits_deltas: false,
            is_congested: false,
            waiting: VecDeque::new(),
        }
    }
}

impl SourceWindow {
    pub fn has_capacity(&self) -> bool {
        !self.window.is_full(self.send_times.len() as u64)
    }

    /// Returns `kind` if the window has capacity. Otherwise the request waits, or at intervals becomes
    /// a marker, whose response shows that the unanswered requests were lost.
    pub fn admit_request(
        &mut self,
        fetch_id: u64,
        kind: RequestKind,
        now: LocalTime,
    ) -> RequestKind {
        if !self.has_capacity() && now < self.next_marker_at {
            self.waiting.push_back(WaitingRequest { fetch_id, is_requeued: false });
            return RequestKind::Unsent;
        }
        self.next_marker_at = now + MIN_OVERDUE_AGE;
        if !self.has_capacity() {
            return RequestKind::Marker;
        }
        self.send_times.insert(fetch_id, now);
        kind
    }

    /// Records `byte_count` bytes of pages that arrived `latency` after their request, which may have
    /// bypassed the window.
    pub fn record_pages(
        &mut self,
        byte_count: usize,
        latency: Duration,
        link: &SharedLink,
        now: LocalTime,
    ) {
        let is_behind = link.is_behind(now);
        let is_large = (INITIAL_LIMIT + 1) * byte_count as u64 > MIN_WINDOW_BYTES;
        self.is_congested &= is_behind;
        let is_late = match is_large {
            true => latency > GRACE_PERIOD,
            false => latency > link.round_trip.get_timeout(GRACE_PERIOD),
        };
        if is_late && is_behind && !std::mem::replace(&mut self.is_congested, true) {
            self.window.shrink_to(INITIAL_LIMIT);
        }
        self.limits_deltas = self.is_congested
            || (is_late && is_large)
            || (self.limits_deltas && !link.is_timely(latency));
    }

    /// Returns the identifier of the oldest unanswered request.
    pub fn get_first_fetch_id(&self) -> Option<u64> {
        self.send_times.keys().next().copied()
    }

    /// Returns the identifier of the newest unanswered request.
    pub fn get_last_fetch_id(&self) -> Option<u64> {
        self.send_times.keys().next_back().copied()
    }

    /// Records the response to a request of any kind, with `byte_count` bytes of pages.
    pub fn record_response(
        &mut self,
        fetch_id: u64,
        byte_count: usize,
        link: &mut SharedLink,
        now: LocalTime,
    ) {
        let is_lost = |_: &u64, sent_at: &mut LocalTime| now >= *sent_at + MIN_OVERDUE_AGE;
        self.send_times.extract_if(..fetch_id, is_lost).for_each(drop);
        let Some(sent_at) = self.send_times.remove(&fetch_id) else { return };
        let (latency, limit) = (now.duration_since(sent_at), self.window.get_limit());
        let is_large = (limit + 1) * byte_count as u64 > MIN_WINDOW_BYTES;
        link.round_trip.record_loaded_sample(
            sent_at,
            latency,
            self.window.is_minimal() && !is_large,
        );
        self.max_response_bytes = self.max_response_bytes.max(byte_count as u64);
        let is_queued =
            self.is_congested && latency > link.round_trip.get_timeout(REFRESH_INTERVAL);
        if is_queued || (is_large && latency > GRACE_PERIOD) {
            self.window.shrink_to(limit.div_ceil(2));
        } else if self.is_congested {
            self.window.grow_by(u64::from(!self.waiting.is_empty() && link.is_timely(latency)));
        } else if !self.waiting.is_empty() {
            // While all responses are small, the limit rises by one more for each interval in a round trip.
            let interval_count = link.get_round_trip().div_duration_f64(POLL_INTERVAL) as u64;
            let small_count = MIN_WINDOW_BYTES.checked_div(self.max_response_bytes).unwrap_or(0);
            self.window.grow_by(1 + interval_count.min(small_count.saturating_sub(limit)));
        }
    }
}

#[cfg(test)]
mod tests {
    use selex_types::Digest;

    use super::*;

    /// Fills `window` and its queue, answers the first request, and returns the new limit.
    fn measure_limit(mut window: SourceWindow, latency_ms: u64, byte_count: usize) -> u64 {
        for fetch_id in 0..=window.window.get_limit() {
            window.admit_request(fetch_id, RequestKind::Copy(Digest::ZERO), LocalTime(0));
        }
        let mut link = SharedLink::default();
        window.record_response(0, byte_count, &mut link, LocalTime(1000 * latency_ms));
        window.window.get_limit()
    }

    #[test]
    fn limit_grows_faster_only_for_small_copies_on_a_long_link() {
        for (latency_ms, byte_count, expected_limit) in
            [(1600, 1000, 19), (1600, 1 << 20, 3), (1600, 0, 3), (1, 1000, 3)]
        {
            let limit = measure_limit(SourceWindow::default(), latency_ms, byte_count);
            assert_eq!(limit, expected_limit);
        }
    }

    #[test]
    fn deltas_are_limited_from_a_slow_and_large_one_until_a_fast_one() {
        let (mut window, link) = (SourceWindow::default(), SharedLink::default());
        for (latency_ms, byte_count, is_limited) in [
            (3000, 1000, false),
            (1000, 1 << 20, false),
            (3000, 1 << 20, true),
            (1000, 1000, true),
            (10, 1000, false),
        ] {
            window.record_pages(byte_count, Duration::from_millis(latency_ms), &link, LocalTime(0));
            assert_eq!(window.limits_deltas, is_limited);
        }
    }

    #[test]
    fn source_is_congested_from_a_late_response_until_the_worker_is_no_longer_behind() {
        let mut window = SourceWindow::default();
        let link = SharedLink { superseded_at: Some(LocalTime(0)), ..SharedLink::default() };
        for (now_s, latency_ms, is_congested) in
            [(1, 1000, false), (3, 3000, true), (4, 10, true), (10, 10, false), (20, 3000, false)]
        {
            let now = LocalTime(0) + Duration::from_secs(now_s);
            window.record_pages(1000, Duration::from_millis(latency_ms), &link, now);
            assert_eq!([window.is_congested, window.limits_deltas], [is_congested; 2]);
        }
    }

    #[test]
    fn only_a_slow_and_large_copy_halves_the_limit() {
        for (latency_ms, byte_count, expected_limit) in
            [(3000, 1 << 20, 8), (1000, 1 << 20, 17), (3000, 1000, 47)]
        {
            let window = SourceWindow { window: Window::new(16, 1), ..SourceWindow::default() };
            let limit = measure_limit(window, latency_ms, byte_count);
            assert_eq!(limit, expected_limit);
        }
    }
}
