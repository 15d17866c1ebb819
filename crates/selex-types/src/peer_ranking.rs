//! Which peer to ask next, and how long to wait for it.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Backoff, LocalTime, update_average};

/// How long a peer is ranked last after consecutive failures.
const PENALTY: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));
/// A sample counts as at most this many timeouts, so that a pause of this process, which looks like
/// a huge latency, does not last in the estimates.
const MAX_SAMPLE_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct PeerRecord {
    /// The smoothed latency and its mean deviation, as in RFC 6298.
    estimate: Option<(Duration, Duration)>,
    penalty: Backoff,
    penalized_until: LocalTime,
}

impl PeerRecord {
    fn get_timeout(&self) -> Option<Duration> {
        self.estimate.map(|(mean, deviation)| mean + 4 * deviation)
    }
}

impl Default for PeerRecord {
    fn default() -> Self {
        Self { estimate: None, penalty: PENALTY, penalized_until: LocalTime(0) }
    }
}

/// Response times and failures of peers that can all serve the same verifiable data.
#[derive(Clone, Debug)]
pub struct PeerRanking<K> {
    records: BTreeMap<K, PeerRecord>,
    /// Whether two adjacent peers belong to one replica, and thus count once for the timeout.
    is_same_group: fn(&K, &K) -> bool,
    min_timeout: Duration,
    max_timeout: Duration,
    timeout: Duration,
    /// `timeout` may include the estimates of peers that were removed.
    has_removed_peers: bool,
}

impl<K: Copy + Ord> PeerRanking<K> {
    /// Creates a ranking whose timeout starts at `min_timeout`, and stays within both limits.
    pub fn new(min_timeout: Duration, max_timeout: Duration) -> Self {
        let (records, timeout) = (BTreeMap::new(), min_timeout);
        Self {
            records,
            is_same_group: K::eq,
            min_timeout,
            max_timeout,
            timeout,
            has_removed_peers: false,
        }
    }

    /// Makes the peers for which `is_same_group` holds count as one. They must be adjacent in the order of `K`.
    pub fn group_peers(self, is_same_group: fn(&K, &K) -> bool) -> Self {
        Self { is_same_group, ..self }
    }

    /// Returns how long to wait for one peer before also asking the next. It is the median over the
    /// groups of peers, so that a minority of slow or faulty ones cannot raise it.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns whether `peer` has failed recently.
    pub fn is_penalized(&self, peer: K, now: LocalTime) -> bool {
        self.records.get(&peer).is_some_and(|record| now < record.penalized_until)
    }

    /// Returns a key that sorts penalized peers last, and otherwise the fastest first. Each of the
    /// peer's `pending_count` unanswered requests counts for one more latency.
    pub fn get_rank(&self, peer: K, pending_count: u32, now: LocalTime) -> (bool, Duration) {
        let estimate = self.records.get(&peer).and_then(|record| record.estimate);
        let latency = estimate.map_or(self.min_timeout / 4, |(latency, _)| latency);
        (self.is_penalized(peer, now), latency.saturating_mul(pending_count.saturating_add(1)))
    }

    /// Records a valid response. Late ones must be recorded too, since they raise the timeout.
    pub fn record_response(&mut self, peer: K, latency: Duration) {
        let record = self.records.entry(peer).or_default();
        if latency <= self.timeout {
            record.penalty.reset();
        }
        let sample = latency.min(self.timeout * MAX_SAMPLE_FACTOR);
        let old_timeout = record.get_timeout();
        if let Some((mean, deviation)) = &mut record.estimate {
            update_average(deviation, mean.abs_diff(sample), 4);
            update_average(mean, sample, 8);
        } else {
            record.estimate = Some((sample, sample / 2));
        }
        // A value that stays on one side of a median does not change it.
        let [old_side, new_side] =
            [old_timeout, record.get_timeout()].map(|it| Some(it?.cmp(&self.timeout)));
        if self.has_removed_peers || old_side != new_side || new_side == Some(Ordering::Equal) {
            self.update_timeout();
        }
    }

    fn update_timeout(&mut self) {
        self.has_removed_peers = false;
        let estimates =
            self.records.iter().filter_map(|(&peer, record)| Some((peer, record.get_timeout()?)));
        let mut timeouts: Vec<_> = estimates.collect();
        let groups = timeouts.chunk_by_mut(|left, right| (self.is_same_group)(&left.0, &right.0));
        let mut medians: Vec<_> = groups.map(select_median).collect();
        self.timeout = select_median(&mut medians).1.clamp(self.min_timeout, self.max_timeout);
    }

    /// Records a timeout or a failed link. Failures during one penalty count once.
    pub fn record_failure(&mut self, peer: K, now: LocalTime) {
        let record = self.records.entry(peer).or_default();
        if record.penalized_until <= now {
            record.penalized_until = now + record.penalty.record_failure();
        }
    }

    /// Records a response that failed verification, which has the longest penalty at once.
    pub fn record_invalid_response(&mut self, peer: K, now: LocalTime) {
        self.records.entry(peer).or_default().penalized_until = now + PENALTY.get_maximum();
    }

    /// Forgets the peers that `is_kept` rejects.
    pub fn retain_peers(&mut self, is_kept: impl Fn(K) -> bool) {
        self.records.retain(|&peer, _| is_kept(peer));
        self.has_removed_peers = true;
    }
}

fn select_median<K: Copy>(timeouts: &mut [(K, Duration)]) -> (K, Duration) {
    *timeouts.select_nth_unstable_by_key((timeouts.len() - 1) / 2, |&(_, timeout)| timeout).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn timeout_follows_the_majority_and_slow_peers_rank_last() {
        let mut ranking = PeerRanking::new(MILLISECOND, 1000 * MILLISECOND);
        for _ in 0..100 {
            for (peer, latency_ms) in [(0, 900), (1, 20), (2, 21)] {
                ranking.record_response(peer, latency_ms * MILLISECOND);
            }
        }
        assert_eq!(ranking.get_timeout().as_millis(), 21);
        let rank_peer = |peer, pending_count| ranking.get_rank(peer, pending_count, LocalTime(0));
        assert!(rank_peer(1, 0) < rank_peer(2, 0) && rank_peer(2, 0) < rank_peer(0, 0));
        assert!(rank_peer(2, 0) < rank_peer(1, 1));
    }

    #[test]
    fn penalty_doubles_until_a_timely_response() {
        let (mut ranking, mut now) = (PeerRanking::new(MILLISECOND, MILLISECOND), LocalTime(0));
        for (has_responded, expected_ms) in [(false, 100), (false, 200), (true, 100)] {
            if has_responded {
                ranking.record_response(0, MILLISECOND);
            }
            (0..3).for_each(|_| ranking.record_failure(0, now));
            now = now + expected_ms * MILLISECOND;
            assert!(ranking.is_penalized(0, now - MILLISECOND) && !ranking.is_penalized(0, now));
        }
    }
}
