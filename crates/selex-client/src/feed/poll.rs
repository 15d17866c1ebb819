//! Asks all replicas repeatedly for the changes after one position.
//!
//! Each replica has at most one outstanding query, which is kept for as long as its response takes.
//! So a slow link or a distant replica costs time, but every response counts.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use selex_types::timing::{IDLE_TIMEOUT, STALL_TIMEOUT};
use selex_types::{
    Change, ChangeBatch, ClientId, FeedPosition, Query, QueryResponse, Quorums, ReplicaId, Sequence,
};
use tokio::time::{Instant, sleep_until};

use super::WatchError;
use crate::delays::MIN_SILENCE_DELAY;
use crate::{Client, QueryError};

type Response = Result<QueryResponse, QueryError>;

struct Source {
    /// The latest one.
    response: Option<Response>,
    /// `None` while a query is outstanding.
    query_due_at: Option<Instant>,
    /// It doubles each time it passes.
    timeout: Duration,
}

pub(super) struct ChangePoll {
    connections: Client,
    client: ClientId,
    after: Sequence,
    is_cluster_known: bool,
    quorums: Quorums,
    epoch: u64,
    sources: Vec<Source>,
    queries: FuturesUnordered<BoxFuture<'static, (ReplicaId, Response)>>,
    started_at: Instant,
    polled_at: Instant,
}

impl ChangePoll {
    pub fn new(
        connections: Client,
        client: ClientId,
        after: Sequence,
        is_cluster_known: bool,
    ) -> Self {
        let (membership, now) = (connections.watch_membership().borrow().clone(), Instant::now());
        let create_source =
            |_| Source { response: None, query_due_at: Some(now), timeout: IDLE_TIMEOUT };
        Self {
            connections,
            client,
            after,
            is_cluster_known,
            quorums: membership.quorums(),
            epoch: membership.epoch,
            sources: membership.members.iter().map(create_source).collect(),
            queries: FuturesUnordered::new(),
            started_at: now,
            polled_at: now,
        }
    }

    /// Returns whether a call for the position `after` may continue this poll.
    pub fn is_resumable(&self, after: Sequence, is_cluster_known: bool) -> bool {
        (self.after, self.is_cluster_known) == (after, is_cluster_known)
            && self.polled_at.elapsed() < IDLE_TIMEOUT
    }

    /// Keeps the outstanding queries, and the responses that cannot be outdated.
    pub fn resume(mut self) -> Self {
        for source in &mut self.sources {
            source.response.take_if(|response| match response {
                Ok(QueryResponse::Changes(batch)) => batch.through <= self.after,
                response => response.is_err(),
            });
        }
        self
    }

    /// Runs rounds until `is_done`, or until the replicas refuse the queries.
    pub async fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<(), WatchError> {
        while !is_done(self) {
            self.run_round(Instant::now() + MIN_SILENCE_DELAY, &is_done).await?;
        }
        Ok(())
    }

    /// Sends the due queries, and collects responses for one interval, or until `is_done`.
    pub async fn run_round(
        &mut self,
        deadline: Instant,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), WatchError> {
        if self.connections.watch_membership().borrow().epoch != self.epoch {
            *self =
                Self::new(self.connections.clone(), self.client, self.after, self.is_cluster_known);
        }
        self.polled_at = Instant::now();
        self.send_due_queries();
        let end = deadline.min(self.polled_at + MIN_SILENCE_DELAY);
        while !is_done(self) {
            tokio::select! {
                biased;
                Some((replica, response)) = self.queries.next() => {
                    self.record_response(replica, response)?;
                }
                () = sleep_until(end) => break,
            }
        }
        Ok(())
    }

    fn send_due_queries(&mut self) {
        for (replica, source) in self.quorums.all().iter().zip(&mut self.sources) {
            if source.query_due_at.take_if(|due_at| *due_at <= self.polled_at).is_some() {
                let query = Query::Changes {
                    client: self.client,
                    after: self.after,
                    is_cluster_known: self.is_cluster_known,
                };
                let (connections, timeout) = (self.connections.clone(), source.timeout);
                let response = async move {
                    (replica, connections.query_replica(replica, query, timeout).await)
                };
                self.queries.push(response.boxed());
            }
        }
    }

    fn record_response(
        &mut self,
        replica: ReplicaId,
        response: Response,
    ) -> Result<(), WatchError> {
        let source = &mut self.sources[replica.index()];
        if matches!(response, Err(QueryError::Timeout { .. })) {
            source.timeout *= 2;
        }
        // Another transfer of the same changes would delay those of the other replicas.
        let has_changes =
            matches!(&response, Ok(QueryResponse::Changes(batch)) if !batch.changes.is_empty());
        // A replica may queue a query for older changes behind those of other clients.
        let delay = if has_changes { STALL_TIMEOUT } else { Duration::ZERO };
        source.query_due_at = Some(Instant::now() + delay);
        source.response = Some(response);
        let is_refusal =
            |response: &Response| matches!(response, Err(QueryError::Unauthorized { .. }));
        if self.count_responses(is_refusal) >= self.quorums.strong() {
            return Err(WatchError::Unauthorized(self.client));
        }
        // A correct replica also refuses until it has learned the cluster's origin from its peers.
        let is_ambiguous = |response: &Response| *response == Ok(QueryResponse::ChangesAmbiguous);
        if self.count_responses(is_ambiguous) >= self.quorums.strong() {
            let position = FeedPosition::new(self.connections.cluster_id(), self.after);
            return Err(WatchError::AmbiguousSequence { position });
        }
        if self.is_discarded() {
            return Err(WatchError::Discarded {
                first_missing: Sequence(self.after.0.saturating_add(1)),
            });
        }
        Ok(())
    }

    /// Returns whether a correct replica has discarded the position, and no f + 1 others can agree.
    fn is_discarded(&self) -> bool {
        let discarded_count = self.count_discards();
        discarded_count >= self.quorums.weak() && {
            let batches =
                Vec::from_iter(self.iter_batches().filter(|batch| batch.through > self.after));
            let undecided_count = self.sources.len() - discarded_count - batches.len();
            let matching_count = batches.iter().map(|batch| count_matches(&batches, batch)).max();
            matching_count.unwrap_or(0) + undecided_count < self.quorums.weak()
        }
    }

    /// Returns whether the responses show that there are no changes yet.
    pub fn is_idle(&self) -> bool {
        let empty_count = self.iter_batches().filter(|batch| batch.through <= self.after).count();
        empty_count >= self.quorums.weak() && self.count_discards() < self.quorums.weak()
    }

    /// Returns whether to accept a confirmed batch. It waits for 2f + 1 replicas, so that faulty ones
    /// cannot keep the batches short.
    pub fn has_enough_responses(&self) -> bool {
        self.count_responses(Response::is_ok) >= self.quorums.strong()
            || self.sources.iter().all(|source| source.response.is_some())
            || self.started_at.elapsed() >= STALL_TIMEOUT
    }

    pub fn find_confirmed_batch(&self) -> Option<&ChangeBatch> {
        confirm_batch(&Vec::from_iter(self.iter_batches()), self.after, self.quorums.weak())
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &ChangeBatch> {
        self.sources.iter().filter_map(|source| match &source.response {
            Some(Ok(QueryResponse::Changes(batch))) => Some(batch),
            _ => None,
        })
    }

    fn count_discards(&self) -> usize {
        self.count_responses(|response| matches!(response, Ok(QueryResponse::ChangesDiscarded)))
    }

    fn count_responses(&self, is_counted: impl Fn(&Response) -> bool) -> usize {
        self.sources
            .iter()
            .filter(|source| source.response.as_ref().is_some_and(&is_counted))
            .count()
    }
}

/// Returns how many of `batches` cover `batch`, with the same changes.
fn count_matches(batches: &[&ChangeBatch], batch: &ChangeBatch) -> usize {
    let is_covered = |change: &&Change| change.sequence <= batch.through;
    let is_match = |other: &ChangeBatch| {
        other.through >= batch.through
            && other.changes.iter().take_while(is_covered).eq(&batch.changes)
    };
    batches.iter().filter(|other| is_match(other)).count()
}

/// Returns the longest batch beyond `after` on which `quorum` of `batches` agree.
fn confirm_batch<'a>(
    batches: &[&'a ChangeBatch],
    after: Sequence,
    quorum: usize,
) -> Option<&'a ChangeBatch> {
    let is_confirmed =
        |batch: &&ChangeBatch| batch.through > after && count_matches(batches, batch) >= quorum;
    batches.iter().copied().filter(is_confirmed).max_by_key(|batch| batch.through)
}

#[cfg(test)]
mod tests {
    use selex_types::Timestamp;

    use super::*;

    fn create_batch(changes: &[(u64, &str)], through: u64) -> ChangeBatch {
        let create_change = |&(sequence, json): &(u64, &str)| Change {
            sequence: Sequence(sequence),
            time: Timestamp(0),
            json: json.into(),
        };
        ChangeBatch {
            changes: changes.iter().map(create_change).collect(),
            through: Sequence(through),
        }
    }

    #[test]
    fn batch_ends_where_a_quorum_still_agrees() {
        let shorter = create_batch(&[(3, "a")], 5);
        let batches =
            [create_batch(&[(3, "a"), (7, "b")], 9), shorter.clone(), create_batch(&[], 2)];
        assert_eq!(confirm_batch(&batches.each_ref(), Sequence(2), 2), Some(&shorter));
        assert_eq!(confirm_batch(&batches.each_ref(), Sequence(2), 3), None);
    }

    #[test]
    fn one_replica_cannot_add_alter_omit_or_skip_a_change() {
        let correct = create_batch(&[(3, "a"), (7, "b")], 9);
        for wrong in [
            create_batch(&[(3, "a"), (5, "c"), (7, "b")], 9),
            create_batch(&[(3, "a"), (7, "b"), (12, "c")], 9),
            create_batch(&[(3, "a"), (7, "c")], 9),
            create_batch(&[(7, "b")], 9),
            create_batch(&[(3, "a"), (7, "b")], 99),
        ] {
            let batch = confirm_batch(&[&wrong, &correct], Sequence(0), 2);
            assert!(batch.is_none_or(|batch| *batch == correct), "{wrong:?}");
            let batches = [wrong, correct.clone(), correct.clone()];
            assert_eq!(confirm_batch(&batches.each_ref(), Sequence(0), 2), Some(&correct));
        }
    }
}
