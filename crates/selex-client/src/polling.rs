//! When to poll for a request that has some replies, but not f + 1 matching ones.
//!
//! The missing executor is either slow or withholds its reply. A poll helps only in the second
//! case, where other replicas already trust the outcome and answer at once. The delay grows
//! with each poll and shrinks otherwise, until few requests poll. It stops growing while all polls
//! help, so an executor that withholds cannot raise it beyond the spread of the correct ones.
//!
//! A replica that contradicts an accepted answer or ignores a poll is suspected for a while, and
//! requests do not wait long for it.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use selex_types::{Digest, ReplicaId, ReplicaSet};

const MIN_DELAY: Duration = Duration::from_millis(10);
const MAX_DELAY: Duration = Duration::from_millis(100);
/// The least delay when only suspected replicas may be missing.
const MIN_SUSPECT_DELAY: Duration = Duration::from_millis(4);
/// A poll helped if the request was accepted this soon after it.
const HELPFUL_POLL_LATENCY: Duration = Duration::from_millis(3);
/// The delay grows only for this many requests after a poll that did not help.
const GROWTH_WINDOW: u32 = 100;
const DELAY_GROWTH: f64 = 0.05;
/// The share of requests that poll once the delay has settled.
const TARGET_POLL_SHARE: f64 = 0.025;
/// The share of requests that poll in vain because of a suspect, which may not be their executor.
const TARGET_SUSPECT_POLL_SHARE: f64 = 0.1;

/// How long after a request's acceptance a correct replica may take to answer its poll.
const POLL_TIMEOUT: Duration = Duration::from_millis(250);
const SUSPICION_PERIOD: Duration = Duration::from_secs(5);
const MAX_WATCHED_COUNT: usize = 256;

pub(crate) struct PollPolicy {
    pub delay: Duration,
    /// The delay when only suspected replicas may be missing.
    pub suspect_delay: Duration,
    remaining_growth_window: u32,
    /// The replicas that have not yet answered a poll, for a sample of accepted requests.
    watched: HashMap<Digest, ReplicaSet>,
    watch_deadlines: VecDeque<(Instant, Digest)>,
    suspected_until: HashMap<ReplicaId, Instant>,
}

impl PollPolicy {
    pub fn new() -> Self {
        Self {
            delay: MIN_DELAY,
            suspect_delay: MIN_SUSPECT_DELAY,
            remaining_growth_window: 0,
            watched: HashMap::new(),
            watch_deadlines: VecDeque::new(),
            suspected_until: HashMap::new(),
        }
    }

    /// Adapts the delay to an accepted request that polled `poll_age` ago, if at all.
    pub fn adapt_delay(&mut self, poll_age: Option<Duration>) {
        self.remaining_growth_window = if was_unhelpful(poll_age) {
            GROWTH_WINDOW
        } else {
            self.remaining_growth_window.saturating_sub(1)
        };
        let is_growing = poll_age.is_some() && self.remaining_growth_window > 0;
        let change = if is_growing { DELAY_GROWTH } else { -DELAY_GROWTH * TARGET_POLL_SHARE };
        self.delay = self.delay.mul_f64(1.0 + change).clamp(MIN_DELAY, MAX_DELAY);
    }

    /// Adapts `suspect_delay` to an accepted request that polled early `poll_age` ago, if at all.
    pub fn adapt_suspect_delay(&mut self, poll_age: Option<Duration>) {
        let change = if was_unhelpful(poll_age) {
            DELAY_GROWTH
        } else {
            -DELAY_GROWTH * TARGET_SUSPECT_POLL_SHARE
        };
        self.suspect_delay =
            self.suspect_delay.mul_f64(1.0 + change).clamp(MIN_SUSPECT_DELAY, self.delay);
    }

    /// Suspects those of `polled` that send nothing more about the accepted request.
    pub fn watch_poll(&mut self, digest: Digest, polled: ReplicaSet, now: Instant) {
        if !polled.is_empty() && self.watch_deadlines.len() < MAX_WATCHED_COUNT {
            self.watched.insert(digest, polled);
            self.watch_deadlines.push_back((now + POLL_TIMEOUT, digest));
        }
    }

    pub fn handle_late_message(&mut self, replica: ReplicaId, digest: Digest) {
        if let Some(polled) = self.watched.get_mut(&digest) {
            polled.remove(replica);
        }
    }

    pub fn suspect_replicas(&mut self, replicas: ReplicaSet, now: Instant) {
        self.suspected_until.extend(replicas.iter().map(|id| (id, now + SUSPICION_PERIOD)));
    }

    pub fn get_suspects(&mut self, now: Instant) -> ReplicaSet {
        while let Some((deadline, digest)) =
            self.watch_deadlines.pop_front_if(|(deadline, _)| *deadline <= now)
        {
            let silent = self.watched.remove(&digest).unwrap_or_default();
            self.suspect_replicas(silent, deadline);
        }
        self.suspected_until.retain(|_, until| *until > now);
        self.suspected_until.keys().copied().collect()
    }
}

fn was_unhelpful(poll_age: Option<Duration>) -> bool {
    poll_age.is_some_and(|age| age > HELPFUL_POLL_LATENCY)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn few_requests_poll_when_replies_are_spread_out() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for mean_spread_ms in [2.0, 8.0, 20.0] {
            let mut policy = PollPolicy::new();
            let poll_count = (0..20_000).filter(|_| {
                let spread_s = -random.random::<f64>().ln() * mean_spread_ms / 1e3;
                let poll_age = Duration::from_secs_f64(spread_s).checked_sub(policy.delay);
                policy.adapt_delay(poll_age);
                poll_age.is_some()
            });
            assert!(poll_count.count() < 1000, "mean spread {mean_spread_ms} ms");
        }
    }

    #[test]
    fn polls_that_help_do_not_raise_the_delay() {
        let mut policy = PollPolicy::new();
        (0..1000).for_each(|_| policy.adapt_delay(Some(Duration::from_millis(1))));
        assert_eq!(policy.delay, MIN_DELAY);
    }

    #[test]
    fn suspect_delay_follows_only_the_polls_that_were_in_vain() {
        let mut policy = PollPolicy::new();
        (0..100).for_each(|_| policy.adapt_suspect_delay(Some(Duration::from_millis(20))));
        assert_eq!(policy.suspect_delay, policy.delay);
        (0..1000).for_each(|_| policy.adapt_suspect_delay(Some(Duration::from_millis(1))));
        assert_eq!(policy.suspect_delay, MIN_SUSPECT_DELAY);
    }

    #[test]
    fn replica_that_ignores_a_poll_is_suspected_for_a_while() {
        let (mut policy, now) = (PollPolicy::new(), Instant::now());
        policy.watch_poll(Digest::ZERO, ReplicaSet::all(2), now);
        policy.handle_late_message(ReplicaId(0), Digest::ZERO);
        assert_eq!(policy.get_suspects(now), ReplicaSet::EMPTY);
        assert_eq!(policy.get_suspects(now + POLL_TIMEOUT), ReplicaSet::single(ReplicaId(1)));
        assert_eq!(policy.get_suspects(now + 2 * SUSPICION_PERIOD), ReplicaSet::EMPTY);
    }
}
