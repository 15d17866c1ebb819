//! Obtains one verifiable value from any of several replicas, without waiting for a slow one.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use selex_types::ReplicaId;
use selex_types::limits::MAX_REPLICA_COUNT;
use tokio::time::{Instant, sleep};

const FAILURE_PENALTY: Duration = Duration::from_millis(5);
const MAX_LATENCY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct SourceStatistics {
    /// A moving average, raised by each failure.
    latency: Duration,
    attempt_count: u32,
}

/// Ranks replicas by their expected delay, so that requests avoid faulty and slow ones.
pub(crate) struct Hedger {
    hedge_delay: Duration,
    sources: Mutex<[SourceStatistics; MAX_REPLICA_COUNT]>,
}

impl Hedger {
    pub fn new(hedge_delay: Duration) -> Self {
        let source = SourceStatistics { latency: Duration::from_millis(1), attempt_count: 0 };
        Self { hedge_delay, sources: Mutex::new([source; MAX_REPLICA_COUNT]) }
    }

    /// Returns `replicas`, the one with the least expected delay first.
    pub fn rank_replicas(&self, replicas: impl Iterator<Item = ReplicaId>) -> Vec<ReplicaId> {
        let sources = self.sources.lock();
        let mut replicas: Vec<_> = replicas.collect();
        replicas.sort_by_key(|replica| {
            let source = sources[replica.index()];
            source.latency * (source.attempt_count + 1)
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
        hedger.sources.lock()[replica.index()].attempt_count += 1;
        Self { hedger, replica, start: Instant::now(), has_succeeded: false }
    }

    fn record_success(&mut self) {
        self.has_succeeded = true;
    }
}

impl Drop for AttemptTimer<'_> {
    fn drop(&mut self) {
        let source = &mut self.hedger.sources.lock()[self.replica.index()];
        source.attempt_count -= 1;
        source.latency = if self.has_succeeded {
            (source.latency * 3 + self.start.elapsed()) / 4
        } else {
            (self.start.elapsed().max(source.latency * 2) + FAILURE_PENALTY).min(MAX_LATENCY)
        };
    }
}
