//! Follows the changes of one client's objects.
//!
//! Replicas answer from their own histories, which end at different requests. A batch is confirmed
//! up to the last request through which f + 1 of them report the same changes. One of those is
//! correct, so the batch has no false change and omits none.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use selex_types::{
    Change, ChangeBatch, ClientId, ClusterId, FeedPosition, Query, QueryResponse, Sequence,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Client, ClientOptions, Identity, QueryError};

/// Replicas certify new requests about once a second. A round without progress waits as long for
/// the replicas beyond the first 2f + 1.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A replica may queue a query for older changes behind those of other clients.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Why no changes were confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WatchError {
    /// The replicas refuse the client's key, or the service refuses its roles.
    #[error(
        "client {0} is unauthorized: it is unregistered or revoked, has another key, or has roles \
         that may not follow changes"
    )]
    Unauthorized(ClientId),
    /// The position names another cluster, such as the one from which this one was restored.
    #[error(
        "position {position} is not from this cluster, {cluster}; after a restore, undo the changes \
         that it lost and resume at the position that it printed, or watch from the present and \
         read the state again"
    )]
    ClusterMismatch {
        /// The requested position.
        position: FeedPosition,
        /// The connected cluster.
        cluster: ClusterId,
    },
    /// The position names no cluster, and follows a request that this cluster has not ordered.
    #[error(
        "this cluster has not ordered request {0}, so a feed cannot resume after it; if the cluster \
         was restored, undo the changes that the restore lost and resume at the position that it \
         printed"
    )]
    UnknownSequence(Sequence),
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

    /// Returns the cluster to name in the [`FeedPosition`] of a change or a batch.
    pub fn cluster_id(&self) -> ClusterId {
        self.connections.cluster_id()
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
    /// To resume in another process, store a [`FeedPosition`] for [`Self::fetch_changes_from`].
    pub async fn fetch_changes(
        &self,
        after: Sequence,
        timeout: Duration,
    ) -> Result<ChangeBatch, WatchError> {
        self.fetch_changes_from(Some(FeedPosition { after, cluster: None }), timeout).await
    }

    /// Does what [`Self::fetch_changes`] does, and refuses a `position` of another cluster. Without
    /// `position`, it returns an empty batch that ends at the present.
    pub async fn fetch_changes_from(
        &self,
        position: Option<FeedPosition>,
        timeout: Duration,
    ) -> Result<ChangeBatch, WatchError> {
        let Some(position) = position else {
            let through = self.fetch_position(timeout).await?;
            return Ok(ChangeBatch { changes: Vec::new(), through });
        };
        self.check_cluster(position)?;
        let (mut after, quorum) = (position.after, self.get_quorums().weak());
        let (deadline, mut is_reachable) = (Instant::now() + timeout, false);
        while Instant::now() < deadline {
            let batches = self.collect_batches(after, deadline).await?;
            is_reachable |= batches.len() >= quorum;
            let behind_count =
                batches.iter().filter(|batch| batch.through < position.after).count();
            if position.cluster.is_none() && behind_count >= quorum {
                self.check_sequence(position.after, deadline).await?;
            }
            match confirm_batch(&batches, after, quorum) {
                Some(batch) if !batch.changes.is_empty() => return Ok(batch),
                Some(batch) => after = batch.through,
                None => drop(timeout_at(deadline, sleep(POLL_INTERVAL)).await),
            }
        }
        let batch = ChangeBatch { changes: Vec::new(), through: after };
        if is_reachable { Ok(batch) } else { Err(WatchError::Timeout(timeout)) }
    }

    /// Fails if `position` names another cluster.
    pub fn check_cluster(&self, position: FeedPosition) -> Result<(), WatchError> {
        let cluster = self.cluster_id();
        if position.cluster.is_some_and(|named| named != cluster) {
            return Err(WatchError::ClusterMismatch { position, cluster });
        }
        Ok(())
    }

    /// Fails if 2f + 1 replicas are ready and have not applied the request `sequence`. At least
    /// f + 1 correct replicas have applied each request that this cluster's feed has covered.
    async fn check_sequence(
        &self,
        sequence: Sequence,
        mut deadline: Instant,
    ) -> Result<(), WatchError> {
        let (quorums, mut responses) = (self.get_quorums(), self.query_replicas(Query::Status));
        let (mut behind_count, mut other_count) = (0, 0);
        while other_count < quorums.weak()
            && let Ok(Some(response)) = timeout_at(deadline, responses.next()).await
        {
            match response {
                Ok(QueryResponse::Status(status))
                    if status.is_ready && status.applied_sequence < sequence =>
                {
                    behind_count += 1
                }
                _ => other_count += 1,
            }
            if behind_count == quorums.strong() {
                return Err(WatchError::UnknownSequence(sequence));
            }
            if behind_count + other_count == quorums.strong() {
                deadline = deadline.min(Instant::now() + POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Sends `query` to all replicas, and yields the responses as they arrive.
    fn query_replicas(
        &self,
        query: Query,
    ) -> FuturesUnordered<impl Future<Output = Result<QueryResponse, QueryError>>> {
        let send_query =
            |replica| self.connections.query_replica(replica, query.clone(), QUERY_TIMEOUT);
        self.get_quorums().all().iter().map(send_query).collect()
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
        let quorums = self.get_quorums();
        let mut responses = self.query_replicas(Query::Changes { client: self.client, after });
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
                deadline = deadline.min(Instant::now() + POLL_INTERVAL);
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
