//! Follows the changes of one client's objects.
//!
//! Replicas answer from their own histories, which end at different requests. A batch is confirmed
//! up to the last request through which f + 1 of them report the same changes. One of those is
//! correct, so the batch has no false change and omits none.

mod poll;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use selex_types::timing::STALL_TIMEOUT;
use selex_types::{ChangeBatch, ClientId, ClusterId, FeedPosition, Query, QueryResponse, Sequence};
use tokio::time::{Instant, sleep, timeout_at};

use self::poll::ChangePoll;
use crate::delays::MIN_SILENCE_DELAY;
use crate::waiter::MAX_TIMEOUT;
use crate::{CallError, Client, Identity, QueryError};

/// One per caller that follows the feed from its own position.
const MAX_SUSPENDED_POLL_COUNT: usize = 16;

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
    /// The position names no cluster, and one from which this cluster was restored may have numbered
    /// the request before it.
    #[error(
        "this cluster was restored, or cannot rule that out, so a sequence number may denote \
         several requests; if yours is from this cluster, resume at position {position}; otherwise \
         undo the changes after the position that the next restore printed, and resume there"
    )]
    AmbiguousSequence {
        /// The requested position, if it is from this cluster.
        position: FeedPosition,
    },
    /// The position is older than the history that the replicas retain.
    #[error(
        "the replicas no longer retain request {first_missing}; watch from the present, then read \
         the state again"
    )]
    Discarded {
        /// The first request whose changes were asked for and are not available.
        first_missing: Sequence,
    },
    /// The cluster did not order the barrier that opens a feed within the timeout.
    #[error("the cluster did not open the feed: {0}")]
    NotOpened(CallError),
    /// Too few replicas sent matching responses within this timeout.
    #[error("fewer than f + 1 replicas confirmed any changes or a position in {0:?}")]
    Timeout(Duration),
}

/// Connections to all replicas that are authenticated with one client's key. Cloning is cheap.
#[derive(Clone)]
pub struct ChangeFeed {
    /// They carry the queries.
    connections: Client,
    /// It carries the barriers, since replicas serve calls apart from authenticated connections.
    client: Client,
    identity: Identity,
    /// Replicas cannot tell a restore that kept no request from a new cluster.
    is_restored: bool,
    state: Arc<Mutex<FeedState>>,
}

#[derive(Default)]
struct FeedState {
    /// The polls of calls that have reached their timeouts, oldest first.
    suspended_polls: VecDeque<ChangePoll>,
    /// The `through` of the last batch that was returned.
    last_position: Option<Sequence>,
}

impl ChangeFeed {
    /// Connects to the cluster of `client` as `identity`. Must be called within a Tokio runtime.
    pub fn connect(client: &Client, identity: &Identity) -> Self {
        let connections = client.connect_as(identity);
        let is_restored = !client.get_source_clusters().is_empty();
        Self {
            connections,
            client: client.clone(),
            identity: identity.clone(),
            is_restored,
            state: Arc::default(),
        }
    }

    /// Returns the cluster to name in the [`FeedPosition`] of a change or a batch.
    pub fn cluster_id(&self) -> ClusterId {
        self.connections.cluster_id()
    }

    /// Opens a feed by [ordering a barrier](Client::order_barrier), and returns its position. The feed
    /// has every change that is requested after this call returns, and none that was accepted before
    /// it began. So read the state after this call.
    pub async fn fetch_position(&self, timeout: Duration) -> Result<Sequence, WatchError> {
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
        // No change follows this position, so the responses show only whether the client may watch.
        let mut poll = self.create_poll(Sequence(u64::MAX), true);
        let is_authorized =
            |poll: &ChangePoll| poll.iter_batches().count() >= self.get_quorums().weak();
        let position = tokio::select! {
            result = self.order_barrier(deadline, timeout) => result.map_err(WatchError::NotOpened)?,
            Err(refusal) = poll.run_until(|_| false) => return Err(refusal),
        };
        let authorization = timeout_at(deadline, poll.run_until(is_authorized)).await;
        authorization.unwrap_or(Err(WatchError::Timeout(timeout)))?;
        Ok(*self.state.lock().last_position.insert(position))
    }

    /// Repeats a barrier until one is accepted, or until `deadline`, which ends `timeout`.
    async fn order_barrier(
        &self,
        deadline: Instant,
        timeout: Duration,
    ) -> Result<Sequence, CallError> {
        loop {
            match self.client.order_barrier(&self.identity, deadline - Instant::now()).await {
                // Only the call that has used up the timeout has seen the replicas' refusals.
                Err(CallError::Expired { cause, .. }) => {
                    return Err(CallError::Expired { timeout, cause });
                }
                Err(_) if Instant::now() + MIN_SILENCE_DELAY < deadline => {
                    sleep(MIN_SILENCE_DELAY).await
                }
                result => return result,
            }
        }
    }

    /// Returns the next changes after the request `after`, as soon as there are any. After `timeout`
    /// the batch is empty, unless the cluster is unreachable. Pass its `through` to the next call.
    /// To resume in another process, store a [`FeedPosition`] for [`Self::fetch_changes_from`].
    pub async fn fetch_changes(
        &self,
        after: Sequence,
        timeout: Duration,
    ) -> Result<ChangeBatch, WatchError> {
        let is_own = self.state.lock().last_position == Some(after);
        let position = FeedPosition { after, cluster: is_own.then(|| self.cluster_id()) };
        self.fetch_changes_from(Some(position), timeout).await
    }

    /// Does what [`Self::fetch_changes`] does, and refuses a `position` of another cluster. Without
    /// `position`, it returns an empty batch that ends at [`Self::fetch_position`].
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
        let batch = self.wait_for_changes(position, timeout).await?;
        self.state.lock().last_position = Some(batch.through);
        Ok(batch)
    }

    async fn wait_for_changes(
        &self,
        position: FeedPosition,
        timeout: Duration,
    ) -> Result<ChangeBatch, WatchError> {
        let (mut after, deadline) = (position.after, Instant::now() + timeout.min(MAX_TIMEOUT));
        let mut poll = self.resume_poll(after, position.cluster.is_some());
        let is_done = |poll: &ChangePoll| {
            poll.has_enough_responses() && poll.find_confirmed_batch().is_some()
        };
        while Instant::now() < deadline {
            poll.run_round(deadline, is_done).await?;
            let behind_count =
                poll.iter_batches().filter(|batch| batch.through < position.after).count();
            if position.cluster.is_none() && behind_count >= self.get_quorums().weak() {
                self.check_sequence(position.after, deadline).await?;
            }
            if (poll.has_enough_responses() || deadline <= Instant::now())
                && let Some(batch) = poll.find_confirmed_batch()
            {
                if !batch.changes.is_empty() {
                    return Ok(batch.clone());
                }
                after = batch.through;
                poll = self.resume_poll(after, true);
            }
        }
        let is_reachable = after > position.after || poll.is_idle();
        let polls = &mut self.state.lock().suspended_polls;
        polls.drain(..polls.len().saturating_sub(MAX_SUSPENDED_POLL_COUNT - 1));
        polls.push_back(poll);
        let batch = ChangeBatch { changes: Vec::new(), through: after };
        if is_reachable { Ok(batch) } else { Err(WatchError::Timeout(timeout)) }
    }

    /// Returns the poll that an earlier call has left at the position `after`, or else a new one.
    fn resume_poll(&self, after: Sequence, is_cluster_known: bool) -> ChangePoll {
        let polls = &mut self.state.lock().suspended_polls;
        let index = polls.iter().position(|poll| poll.is_resumable(after, is_cluster_known));
        let poll = index.and_then(|index| polls.remove(index)).map(ChangePoll::resume);
        poll.unwrap_or_else(|| self.create_poll(after, is_cluster_known))
    }

    fn create_poll(&self, after: Sequence, is_cluster_known: bool) -> ChangePoll {
        ChangePoll::new(
            self.connections.clone(),
            self.identity.client_id(),
            after,
            is_cluster_known,
        )
    }

    /// Fails if `position` is from another cluster, or may be from one that this one was restored from.
    pub fn check_cluster(&self, position: FeedPosition) -> Result<(), WatchError> {
        let cluster = self.cluster_id();
        match position.cluster {
            Some(named) if named != cluster => {
                Err(WatchError::ClusterMismatch { position, cluster })
            }
            None if self.is_restored && position.after > Sequence(0) => {
                let position = FeedPosition::new(cluster, position.after);
                Err(WatchError::AmbiguousSequence { position })
            }
            _ => Ok(()),
        }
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
                deadline = deadline.min(Instant::now() + MIN_SILENCE_DELAY);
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
            |replica| self.connections.query_replica(replica, query.clone(), STALL_TIMEOUT);
        self.get_quorums().all().iter().map(send_query).collect()
    }

    fn get_quorums(&self) -> selex_types::Quorums {
        self.connections.watch_membership().borrow().quorums()
    }
}
