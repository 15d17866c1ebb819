//! Follows the changes of one client's objects.
//!
//! Replicas answer from their own histories, which end at different requests. A batch is confirmed
//! up to the last request through which f + 1 of them report the same changes. One of those is
//! correct, so the batch has no false change and omits none.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use selex_types::{Change, ChangeBatch, ClientId, Query, QueryResponse, Sequence};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Client, ClientOptions, Identity, QueryError};

/// Replicas certify new requests about once a second.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A replica may queue a query for older changes behind those of other clients.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a round without progress waits for the replicas beyond the first 2f + 1.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);

/// Why no changes were confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WatchError {
    /// The replicas refuse the client's key.
    #[error("client {0} is unauthorized: it is unregistered or revoked, or has another key")]
    Unauthorized(ClientId),
    /// The position is older than the history that the replicas retain.
    #[error(
        "the replicas no longer retain request {first_missing}; watch from the present, then read \
         the state again"
    )]
    Discarded {
        /// The first request whose changes were asked for and are not available.
        first_missing: Sequence,
    },
    /// Too few replicas sent matching responses within this timeout.
    #[error("fewer than f + 1 replicas confirmed any changes in {0:?}")]
    Timeout(Duration),
}

/// Connections to all replicas that are authenticated with one client's key. Cloning is cheap.
#[derive(Clone)]
pub struct ChangeFeed {
    connections: Client,
    client: ClientId,
}

impl ChangeFeed {
    /// Connects to the cluster of `client` as `identity`. Must be called within a Tokio runtime.
    pub fn connect(client: &Client, identity: &Identity) -> Self {
        let membership = client.watch_membership().borrow().clone();
        let options =
            ClientOptions { administrator_key: Some(identity.get_key()), ..Default::default() };
        let connections = Client::with_options(client.cluster_id(), membership, options);
        Self { connections, client: identity.client_id() }
    }

    /// Returns a position that no later request precedes, from which to follow new changes.
    pub async fn fetch_position(&self, timeout: Duration) -> Result<Sequence, WatchError> {
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            let batches = self.collect_batches(Sequence(u64::MAX), deadline).await?;
            let mut positions: Vec<_> = batches.iter().map(|batch| batch.through).collect();
            positions.sort_unstable();
            if positions.len() >= self.get_quorums().strong() {
                return Ok(positions[positions.len() / 2]);
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(WatchError::Timeout(timeout))
    }

    /// Returns the next changes after the request `after`, as soon as there are any. After `timeout`
    /// the batch is empty, unless the cluster is unreachable. Pass its `through` to the next call.
    pub async fn fetch_changes(
        &self,
        mut after: Sequence,
        timeout: Duration,
    ) -> Result<ChangeBatch, WatchError> {
        let (deadline, mut is_reachable) = (Instant::now() + timeout, false);
        while Instant::now() < deadline {
            let batches = self.collect_batches(after, deadline).await?;
            is_reachable |= batches.len() >= self.get_quorums().weak();
            match confirm_batch(&batches, after, self.get_quorums().weak()) {
                Some(batch) if !batch.changes.is_empty() => return Ok(batch),
                Some(batch) => after = batch.through,
                None => drop(timeout_at(deadline, sleep(POLL_INTERVAL)).await),
            }
        }
        let batch = ChangeBatch { changes: Vec::new(), through: after };
        if is_reachable { Ok(batch) } else { Err(WatchError::Timeout(timeout)) }
    }

    /// Does what [`Self::fetch_changes`] does, from the request `first` on. Without `first`, it
    /// returns an empty batch that ends at the present.
    pub async fn fetch_changes_from(
        &self,
        first: Option<Sequence>,
        timeout: Duration,
    ) -> Result<ChangeBatch, WatchError> {
        match first {
            Some(first) => self.fetch_changes(Sequence(first.0.saturating_sub(1)), timeout).await,
            None => Ok(ChangeBatch {
                changes: Vec::new(),
                through: self.fetch_position(timeout).await?,
            }),
        }
    }

    fn get_quorums(&self) -> selex_types::Quorums {
        self.connections.watch_membership().borrow().quorums()
    }

    /// Asks all replicas. It waits for 2f + 1, so that faulty ones cannot keep the batches short.
    async fn collect_batches(
        &self,
        after: Sequence,
        mut deadline: Instant,
    ) -> Result<Vec<ChangeBatch>, WatchError> {
        let (quorums, query) = (self.get_quorums(), Query::Changes { client: self.client, after });
        let send_query =
            |replica| self.connections.query_replica(replica, query.clone(), QUERY_TIMEOUT);
        let mut responses: FuturesUnordered<_> = quorums.all().iter().map(send_query).collect();
        let (mut batches, mut refusal_count, mut discarded_count) = (Vec::new(), 0, 0);
        while let Ok(Some(response)) = timeout_at(deadline, responses.next()).await {
            match response {
                Ok(QueryResponse::Changes(batch)) => batches.push(batch),
                Ok(QueryResponse::ChangesDiscarded) => discarded_count += 1,
                Err(QueryError::Unauthorized { .. }) => refusal_count += 1,
                _ => continue,
            }
            if refusal_count == quorums.strong() {
                return Err(WatchError::Unauthorized(self.client));
            }
            if discarded_count == quorums.strong() {
                return Err(WatchError::Discarded { first_missing: after.next() });
            }
            if batches.len() + refusal_count + discarded_count >= quorums.strong() {
                let is_idle = batches.len() >= quorums.strong()
                    && batches.iter().all(|batch| batch.through <= after);
                if is_idle || confirm_batch(&batches, after, quorums.weak()).is_some() {
                    break;
                }
                deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        Ok(batches)
    }
}

/// Returns the longest batch beyond `after` on which `quorum` of `batches` agree.
fn confirm_batch(batches: &[ChangeBatch], after: Sequence, quorum: usize) -> Option<ChangeBatch> {
    let is_confirmed = |batch: &&ChangeBatch| {
        let agrees = |other: &&ChangeBatch| {
            let is_covered = |change: &&Change| change.sequence <= batch.through;
            other.through >= batch.through
                && other.changes.iter().take_while(is_covered).eq(&batch.changes)
        };
        batch.through > after && batches.iter().filter(agrees).count() >= quorum
    };
    batches.iter().filter(is_confirmed).max_by_key(|batch| batch.through).cloned()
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
        assert_eq!(confirm_batch(&batches, Sequence(2), 2), Some(shorter));
        assert_eq!(confirm_batch(&batches, Sequence(2), 3), None);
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
            let batch = confirm_batch(&[wrong.clone(), correct.clone()], Sequence(0), 2);
            assert!(batch.is_none_or(|batch| batch == correct), "{wrong:?}");
            let batches = [wrong, correct.clone(), correct.clone()];
            assert_eq!(confirm_batch(&batches, Sequence(0), 2).as_ref(), Some(&correct));
        }
    }
}
