//! Obtains one verifiable value from any of several replicas, without waiting for a slow one.
//!
//! A replica that sends nothing is hedged soon. One that sends slowly may be faulty, or may fill the
//! link, which a hedge would only share. So it is hedged later, and each further time later still.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use selex_types::limits::MAX_REPLICA_COUNT;
use selex_types::{LocalTime, PeerRanking, ReplicaId};
use tokio::time::{Instant, timeout};

use super::channel::RESPONSE_TIMEOUT;

/// It is short, so that a replica without a response yet ranks as a fast one and gets tried.
const MIN_TIMEOUT: Duration = Duration::from_millis(4);
/// The hedge delays until the first hedge of an attempt that receives bytes. It then doubles.
const FIRST_RECEIVING_DELAY_COUNT: u32 = 4;
/// A link that delivers this much in one hedge delay can afford a hedge, which limits false bytes.
const FAST_LINK_BYTES: u64 = 16 << 20;

struct Sources {
    ranking: PeerRanking<ReplicaId>,
    attempt_counts: [u32; MAX_REPLICA_COUNT],
}

/// Ranks replicas by their expected delay, so that requests avoid faulty and slow ones.
pub(crate) struct Hedger {
    min_hedge_delay: Duration,
    sources: Mutex<Sources>,
}

impl Hedger {
    pub fn new(min_hedge_delay: Duration) -> Self {
        let ranking = PeerRanking::new(MIN_TIMEOUT, RESPONSE_TIMEOUT);
        Self { min_hedge_delay, sources: Mutex::new(Sources { ranking, attempt_counts: [0; _] }) }
    }

    /// Returns `replicas`, the one with the least expected delay first.
    pub fn rank_replicas(&self, replicas: impl Iterator<Item = ReplicaId>) -> Vec<ReplicaId> {
        let (sources, now) = (self.sources.lock(), LocalTime::now());
        let mut replicas: Vec<_> = replicas.collect();
        replicas.sort_by_key(|replica| {
            sources.ranking.get_rank(*replica, sources.attempt_counts[replica.index()], now)
        });
        replicas
    }

    /// Tries `replicas` in order, starting the next whenever an attempt fails or is late. While one
    /// is late, those that failed are tried again. Returns the first success, or each replica's last
    /// failure. `get_received_bytes` returns the counter of the channel that a replica's attempt uses.
    pub async fn run_attempts<T, E, Attempt: Future<Output = Result<T, E>>>(
        &self,
        replicas: Vec<ReplicaId>,
        get_received_bytes: impl Fn(ReplicaId) -> u64,
        create_attempt: impl Fn(ReplicaId) -> Attempt,
    ) -> Result<T, Vec<E>> {
        let (mut queue, mut attempts) = (VecDeque::from(replicas), FuturesUnordered::new());
        let (mut start_times, mut errors) = (BTreeMap::new(), BTreeMap::new());
        let (mut delay_count, mut max_delay_count) = (0, FIRST_RECEIVING_DELAY_COUNT);
        let mut is_attempt_due = true;
        loop {
            if is_attempt_due && let Some(replica) = queue.pop_front() {
                let (mut timer, attempt) =
                    (AttemptTimer::start(self, replica), create_attempt(replica));
                errors.remove(&replica);
                start_times.insert(replica, timer.start);
                attempts.push(async move {
                    (replica, attempt.await.inspect(|_| timer.record_success()))
                });
            }
            let sum_bytes = || start_times.keys().copied().map(&get_received_bytes).sum::<u64>();
            let earlier_bytes = sum_bytes();
            let delay = self.sources.lock().ranking.get_timeout().max(self.min_hedge_delay);
            is_attempt_due = true;
            match timeout(delay, attempts.next()).await {
                Ok(Some((replica, Ok(value)))) => {
                    self.penalize_overtaken(&start_times, replica);
                    return Ok(value);
                }
                Ok(Some((replica, Err(error)))) => {
                    start_times.remove(&replica);
                    errors.insert(replica, error);
                }
                Ok(None) => return Err(errors.into_values().collect()),
                Err(_) => {
                    if (1..FAST_LINK_BYTES).contains(&sum_bytes().saturating_sub(earlier_bytes)) {
                        delay_count += 1;
                        is_attempt_due = delay_count == max_delay_count;
                        if is_attempt_due {
                            delay_count = 0;
                            max_delay_count *= 2;
                        }
                    }
                    if queue.is_empty() {
                        queue.extend(errors.keys());
                    }
                }
            }
        }
    }

    /// Ranks the replicas last whose attempts started before that of `winner`.
    fn penalize_overtaken(&self, start_times: &BTreeMap<ReplicaId, Instant>, winner: ReplicaId) {
        let ranking = &mut self.sources.lock().ranking;
        for (&replica, start) in
            start_times.iter().filter(|(_, start)| **start < start_times[&winner])
        {
            ranking.record_response(replica, start.elapsed());
            ranking.record_invalid_response(replica, LocalTime::now());
        }
    }
}

/// Updates a replica's statistics when its attempt ends. A cancelled attempt counts as failed.
struct AttemptTimer<'a> {
    hedger: &'a Hedger,
    replica: ReplicaId,
    start: Instant,
    has_succeeded: bool,
}

impl<'a> AttemptTimer<'a> {
    fn start(hedger: &'a Hedger, replica: ReplicaId) -> Self {
        hedger.sources.lock().attempt_counts[replica.index()] += 1;
        Self { hedger, replica, start: Instant::now(), has_succeeded: false }
    }

    fn record_success(&mut self) {
        self.has_succeeded = true;
    }
}

impl Drop for AttemptTimer<'_> {
    fn drop(&mut self) {
        let mut sources = self.hedger.sources.lock();
        sources.attempt_counts[self.replica.index()] -= 1;
        if self.has_succeeded {
            sources.ranking.record_response(self.replica, self.start.elapsed());
        } else {
            sources.ranking.record_failure(self.replica, LocalTime::now());
        }
    }
}
