//! How many requests for copies one source may have unanswered.
//!
//! The size of a copy is unknown until it arrives, and a sent request cannot be withdrawn. A request
//! that waits for the window costs nothing if another source delivers first, or if its version is no
//! longer needed. Each source has its own window, so a faulty one delays only requests to itself.
//!
//! While a source's deltas are large and slow, its requests for deltas use the window too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use selex_types::LocalTime;
use selex_types::timing::{GRACE_PERIOD, POLL_INTERVAL};

use super::sent_requests::{MIN_OVERDUE_AGE, RequestKind};

const INITIAL_LIMIT: usize = 2;
/// A copy that takes over [`GRACE_PERIOD`] halves the limit, if that many copies of its size exceed this.
const MIN_WINDOW_BYTES: usize = 1 << 20;

pub struct WaitingRequest {
    pub fetch_id: u64,
    /// It has moved to the end of the queue once, because its object was in transit.
    pub is_requeued: bool,
}

pub struct CopyWindow {
    limit: usize,
    max_copy_bytes: usize,
    /// When each unanswered request was sent, by its identifier.
    send_times: BTreeMap<u64, LocalTime>,
    next_marker_at: LocalTime,
    /// Deltas count as copies while they are large and slow.
    pub limits_deltas: bool,
    pub waiting: VecDeque<WaitingRequest>,
}

impl Default for CopyWindow {
    fn default() -> Self {
        Self {
            limit: INITIAL_LIMIT,
            max_copy_bytes: 0,
            send_times: BTreeMap::new(),
            next_marker_at: LocalTime(0),
            limits_deltas: false,
            waiting: VecDeque::new(),
        }
    }
}

impl CopyWindow {
    pub fn has_capacity(&self) -> bool {
        self.send_times.len() < self.limit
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

    /// Records a delta with `byte_count` bytes of pages that arrived `latency` after its request.
    pub fn record_delta(&mut self, byte_count: usize, latency: Duration) {
        if latency > GRACE_PERIOD && (INITIAL_LIMIT + 1) * byte_count > MIN_WINDOW_BYTES {
            self.limits_deltas = true;
        } else if latency < MIN_OVERDUE_AGE {
            self.limits_deltas = false;
        }
    }

    /// Returns the identifier of the newest unanswered request.
    pub fn get_last_fetch_id(&self) -> Option<u64> {
        self.send_times.keys().next_back().copied()
    }

    /// Records the response to a request of any kind, with `byte_count` bytes of pages. `min_latency` is
    /// that of the copies of all sources, since each one's may only show a queue on their common link.
    pub fn record_response(
        &mut self,
        fetch_id: u64,
        byte_count: usize,
        min_latency: &mut Duration,
        now: LocalTime,
    ) {
        let is_lost = |_: &u64, sent_at: &mut LocalTime| now >= *sent_at + MIN_OVERDUE_AGE;
        self.send_times.extract_if(..fetch_id, is_lost).for_each(drop);
        let Some(sent_at) = self.send_times.remove(&fetch_id) else { return };
        *min_latency = now.duration_since(sent_at).min(*min_latency);
        self.max_copy_bytes = self.max_copy_bytes.max(byte_count);
        if now > sent_at + GRACE_PERIOD && (self.limit + 1) * byte_count > MIN_WINDOW_BYTES {
            self.limit = self.limit.div_ceil(2);
        } else if !self.waiting.is_empty() {
            // While all copies are small, the limit rises by one more for each interval in a round trip.
            let interval_count = min_latency.div_duration_f64(POLL_INTERVAL) as usize;
            let copy_count = MIN_WINDOW_BYTES.checked_div(self.max_copy_bytes).unwrap_or(0);
            self.limit += 1 + interval_count.min(copy_count.saturating_sub(self.limit));
        }
    }
}

#[cfg(test)]
mod tests {
    use selex_types::Digest;

    use super::*;

    #[test]
    fn limit_grows_faster_only_for_small_copies_on_a_long_link() {
        for (latency_ms, byte_count, expected_limit) in
            [(1600, 1000, 19), (1600, 1 << 20, 3), (1600, 0, 3), (1, 1000, 3)]
        {
            let mut window = CopyWindow::default();
            for fetch_id in 1..=3 {
                window.admit_request(fetch_id, RequestKind::Copy(Digest::ZERO), LocalTime(0));
            }
            let mut min_latency = Duration::MAX;
            window.record_response(
                1,
                byte_count,
                &mut min_latency,
                LocalTime(0) + Duration::from_millis(latency_ms),
            );
            assert_eq!(window.limit, expected_limit);
        }
    }

    #[test]
    fn deltas_are_limited_from_a_slow_and_large_one_until_a_fast_one() {
        let mut window = CopyWindow::default();
        for (latency_ms, byte_count, is_limited) in [
            (3000, 1000, false),
            (1000, 1 << 20, false),
            (3000, 1 << 20, true),
            (1000, 1000, true),
            (10, 1000, false),
        ] {
            window.record_delta(byte_count, Duration::from_millis(latency_ms));
            assert_eq!(window.limits_deltas, is_limited);
        }
    }

    #[test]
    fn only_a_slow_and_large_copy_halves_the_limit() {
        for (latency_s, byte_count, expected_limit) in
            [(3, 1 << 20, 8), (1, 1 << 20, 16), (3, 1000, 16)]
        {
            let mut window = CopyWindow { limit: 16, ..CopyWindow::default() };
            window.admit_request(1, RequestKind::Copy(Digest::ZERO), LocalTime(0));
            let mut min_latency = Duration::MAX;
            window.record_response(
                1,
                byte_count,
                &mut min_latency,
                LocalTime(0) + Duration::from_secs(latency_s),
            );
            assert_eq!(window.limit, expected_limit);
        }
    }
}
