//! Streams the objects of one stable checkpoint from the workers that hold them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use selex_transport::Purpose;
use selex_types::limits::MAX_WORKER_COUNT;
use selex_types::{
    BucketId, FetchMessage, Object, ObjectDelta, ObjectEntry, Placement, Query, QueryResponse,
    ReplicaId, ReplicaSet, Sequence, StableCheckpoint, WorkerInfo, decode, encode,
    find_bucket_owner,
};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::channel::Channel;
use super::hedging::Hedger;
use super::lease::Lease;
use super::{HEDGE_DELAY, RETRY_DELAY, RemoteCluster};
use crate::error::{OperationError, Result};

/// Objects that are being fetched or await their turn. It bounds the reader's memory.
const WINDOW_OBJECT_COUNT: usize = 64;
const LOSS_TIMEOUT: Duration = Duration::from_secs(2);
const WORKER_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// One verified checkpoint, whose object versions the replicas retain until this is dropped.
pub struct CheckpointReader {
    checkpoint: StableCheckpoint,
    fetcher: Arc<ObjectFetcher>,
    _lease: Lease,
    _worker_trackers: JoinSet<()>,
}

struct ObjectFetcher {
    placement: Placement,
    demoted: ReplicaSet,
    /// The workers of each replica, once it has announced them.
    workers: Vec<watch::Receiver<Workers>>,
    hedger: Hedger,
    timeout: Duration,
    has_lost_object: AtomicBool,
}

#[derive(PartialEq)]
enum FetchError {
    Silent,
    /// The replica answered without the version.
    Absent,
}

#[derive(Default)]
struct Workers {
    infos: Vec<WorkerInfo>,
    channels: Vec<Arc<Channel<Option<ObjectDelta>>>>,
}

impl CheckpointReader {
    /// Leases a recent stable checkpoint that covers `min_sequence`, and downloads its tables.
    pub async fn open(cluster: &RemoteCluster, min_sequence: Sequence) -> Result<Self> {
        let (lease, checkpoint) = cluster
            .use_checkpoint(min_sequence, |header, response_count| async move {
                let lease =
                    Lease::acquire(cluster, header.manifest.position.height, response_count);
                tokio::try_join!(lease, cluster.fetch_tables(header))
            })
            .await?;
        let control = checkpoint.snapshot.control();
        let mut trackers = JoinSet::new();
        let start_tracker = |replica| {
            let (sender, receiver) = watch::channel(Workers::default());
            trackers.spawn(track_workers(cluster.clone(), replica, sender));
            receiver
        };
        let fetcher = Arc::new(ObjectFetcher {
            placement: control.create_placement(),
            demoted: control.get_demoted(),
            workers: control.membership.quorums().all().iter().map(start_tracker).collect(),
            hedger: Hedger::new(HEDGE_DELAY),
            timeout: cluster.timeout,
            has_lost_object: AtomicBool::new(false),
        });
        Ok(Self { checkpoint, fetcher, _lease: lease, _worker_trackers: trackers })
    }

    pub fn checkpoint(&self) -> &StableCheckpoint {
        &self.checkpoint
    }

    /// Yields the verified contents of `entries`, which are from [`Self::checkpoint`], in order.
    /// The stream goes on after [`OperationError::ObjectLost`].
    ///
    /// Fetches run ahead in their own tasks, so on a multi-threaded runtime the consumer may block.
    pub fn read_objects<'a>(
        &'a self,
        entries: impl Iterator<Item = ObjectEntry> + 'a,
    ) -> impl Stream<Item = Result<(ObjectEntry, Object)>> + 'a {
        let start_fetch = |entry| {
            let task =
                AbortOnDropHandle::new(tokio::spawn(self.fetcher.clone().fetch_object(entry)));
            async move { Ok((entry, task.await.expect("a fetch does not panic")?)) }
        };
        stream::iter(entries).map(start_fetch).buffered(WINDOW_OBJECT_COUNT)
    }
}

impl ObjectFetcher {
    async fn fetch_object(self: Arc<Self>, entry: ObjectEntry) -> Result<Object> {
        let bucket = self.placement.get_bucket(entry.object);
        let maintainers = self.placement.get_maintainers(bucket, self.demoted);
        let started_at = Instant::now();
        let mut absent_count = 0;
        let retry = async {
            loop {
                // A substitute or a former maintainer may have the only reachable copy.
                let mut replicas = self.hedger.rank_replicas(self.placement.quorums().all().iter());
                replicas.sort_by_key(|&replica| !maintainers.contains(replica));
                let attempt = |replica| self.fetch_from_replica(replica, bucket, entry);
                match self.hedger.run_attempts(replicas, attempt).await {
                    Ok(object) => return Some(object),
                    Err(errors) => {
                        absent_count = errors.iter().filter(|e| **e == FetchError::Absent).count()
                    }
                }
                // Only the first lost object gets the whole timeout, or many would take hours.
                if self.has_lost_object.load(Ordering::Relaxed)
                    && absent_count >= self.placement.quorums().strong()
                    && started_at.elapsed() > LOSS_TIMEOUT
                {
                    return None;
                }
                sleep(RETRY_DELAY).await;
            }
        };
        let (object, key) = (timeout(self.timeout, retry).await.ok().flatten(), entry.key());
        object.ok_or_else(|| {
            if absent_count < self.placement.quorums().strong() {
                return OperationError::ObjectUnavailable { key, timeout: self.timeout };
            }
            self.has_lost_object.store(true, Ordering::Relaxed);
            OperationError::ObjectLost { key }
        })
    }

    async fn fetch_from_replica(
        &self,
        replica: ReplicaId,
        bucket: BucketId,
        entry: ObjectEntry,
    ) -> Result<Object, FetchError> {
        let channel = self.find_owner(replica, bucket).await.ok_or(FetchError::Silent)?;
        let key = entry.key();
        let request = |fetch_id| encode(&FetchMessage::Request { fetch_id, key, base: Vec::new() });
        let delta = channel.send_request(request).await.ok_or(FetchError::Silent)?;
        let object = delta.and_then(|delta| Object::default().apply_delta(delta).ok());
        object.filter(|object| object.digest() == entry.digest).ok_or(FetchError::Absent)
    }

    async fn find_owner(
        &self,
        replica: ReplicaId,
        bucket: BucketId,
    ) -> Option<Arc<Channel<Option<ObjectDelta>>>> {
        let mut receiver = self.workers[replica.index()].clone();
        let announcement = receiver.wait_for(|workers| !workers.infos.is_empty());
        let workers = timeout(HEDGE_DELAY, announcement).await.ok()?.ok()?;
        let owner = find_bucket_owner(bucket, &workers.infos)?;
        let index = workers.infos.iter().position(|worker| worker.id == owner)?;
        Some(workers.channels[index].clone())
    }
}

/// Keeps connections to the workers that `replica` announces.
async fn track_workers(cluster: RemoteCluster, replica: ReplicaId, sender: watch::Sender<Workers>) {
    let parse_response = |frame: &[u8]| match decode(frame).ok()? {
        FetchMessage::Response { fetch_id, delta } => Some((fetch_id, delta)),
        FetchMessage::Request { .. } => None,
    };
    let dial_worker = |worker: &WorkerInfo| {
        let peer = (worker.address.as_str(), worker.key);
        Arc::new(Channel::dial(&cluster.endpoint, peer, Purpose::Fetch, parse_response))
    };
    loop {
        if let Some(QueryResponse::Workers(infos)) =
            cluster.send_query(replica, Query::Workers).await
            && infos.len() <= MAX_WORKER_COUNT
            && infos != sender.borrow().infos
        {
            sender
                .send_replace(Workers { channels: infos.iter().map(dial_worker).collect(), infos });
        }
        sleep(WORKER_REFRESH_INTERVAL).await;
    }
}
