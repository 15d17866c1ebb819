//! Obtains one verifiable value from any of several replicas, without waiting for a slow one.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use selex_types::limits::MAX_REPLICA_COUNT;
use selex_types::{LocalTime, PeerRanking, ReplicaId};
use tokio::time::{Instant, sleep};

/// It is short, so that a replica without a response yet ranks as a fast one and gets tried.
const MIN_TIMEOUT: Duration = Duration::from_millis(4);

struct Sources {
    ranking: PeerRanking<ReplicaId>,
    attempt_counts: [u32; MAX_REPLICA_COUNT],
}

/// Ranks replicas by their expected delay, so that requests avoid faulty and slow ones.
pub(crate) struct Hedger {
    hedge_delay: Duration,
    sources: Mutex<Sources>,
}

impl Hedger {
    pub fn new(hedge_delay: Duration) -> Self {
        let ranking = PeerRanking::new(MIN_TIMEOUT, hedge_delay);
        Self { hedge_delay, sources: Mutex::new(Sources { ranking, attempt_counts: [0; _] }) }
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

    /// Tries `replicas` in order, starting the next whenever an attempt fails or is late. Returns
    /// the first success, or every failure.
    pub async fn run_attempts<T, E, Attempt: Future<Output = Result<T, E>>>(
        &self,
        replicas: Vec<ReplicaId>,
        create_attempt: impl Fn(ReplicaId) -> Attempt,
    ) -> Result<T, Vec<E>> {
        let mut replicas = replicas.into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut errors = Vec::new();
        loop {
            if let Some(replica) = replicas.next() {
                let (mut timer, attempt) =
                    (AttemptTimer::start(self, replica), create_attempt(replica));
                attempts.push(async move { attempt.await.inspect(|_| timer.record_success()) });
            }
            tokio::select! {
                result = attempts.next() => match result {
                    Some(Ok(value)) => return Ok(value),
                    Some(Err(error)) => errors.push(error),
                    None => return Err(errors),
                },
                () = sleep(self.hedge_delay), if replicas.len() > 0 => {}
            }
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
