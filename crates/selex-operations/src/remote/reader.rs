//! Streams the objects of one stable checkpoint from the workers that hold them.

use std::sync::{Arc, OnceLock};

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use selex_transport::Purpose;
use selex_types::limits::MAX_WORKER_COUNT;
use selex_types::timing::{POLL_INTERVAL, REFRESH_INTERVAL};
use selex_types::{
    BasePage, BucketId, Digest, FetchMessage, FetchResource, Object, ObjectDelta, ObjectEntry,
    ObjectPatch, ObjectVersion, Placement, Query, QueryResponse, ReplicaId, ReplicaSet, Sequence,
    SizeClass, Snapshot, StableCheckpoint, WorkerInfo, decode, encode, find_bucket_owner,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::channel::{Channel, run_with_idle_timeout};
use super::hedging::Hedger;
use super::lease::Lease;
use super::window::{MAX_DOWNLOAD_COUNT, Window};
use super::{HEDGE_DELAY, RemoteCluster};
use crate::error::{OperationError, Result};

/// The estimated bytes of the objects that are being fetched or await their consumer.
const WINDOW_BYTES: u32 = 256 << 20;
/// The estimate for an object of unknown size.
const DEFAULT_OBJECT_BYTES: u32 = 1 << 20;
/// An object with a base is estimated at its size divided by this.
const CHANGED_BYTES_DIVISOR: u32 = 4;

/// One verified checkpoint, whose object versions the replicas retain until this is dropped.
pub struct CheckpointReader {
    checkpoint: StableCheckpoint,
    fetcher: Arc<ObjectFetcher>,
    window_bytes: Arc<Semaphore>,
    pub(crate) lease: Lease,
    _worker_trackers: JoinSet<()>,
}

/// The verified difference of a version from its base. It counts against the window until it is dropped.
pub(crate) struct FetchedPatch {
    pub entry: ObjectEntry,
    pub patch: ObjectPatch,
    _permit: OwnedSemaphorePermit,
}

struct ObjectFetcher {
    cluster: RemoteCluster,
    placement: Placement,
    demoted: ReplicaSet,
    /// The workers of each replica, once it has announced them.
    workers: Vec<watch::Receiver<Workers>>,
    hedger: Hedger,
    /// The 2f + 1 or more replicas that answered without the first object that timed out. An object
    /// that they all lack too does not wait for the others again.
    responsive_replicas: OnceLock<ReplicaSet>,
    window: Window,
}

#[derive(Default)]
struct Workers {
    infos: Vec<WorkerInfo>,
    channels: Vec<Arc<Channel<FetchResult>>>,
}

impl CheckpointReader {
    /// Leases a recent stable checkpoint that covers `min_sequence`, and downloads its tables.
    pub async fn open(cluster: &RemoteCluster, min_sequence: Sequence) -> Result<Self> {
        Self::open_with_base(cluster, min_sequence, None).await
    }

    /// Like [`Self::open`], but downloads only the tables that differ from those of `base`.
    pub(crate) async fn open_with_base(
        cluster: &RemoteCluster,
        min_sequence: Sequence,
        base: Option<&Snapshot>,
    ) -> Result<Self> {
        let last_refused_height = &Mutex::new(None);
        let (lease, checkpoint) = cluster
            .use_checkpoint(min_sequence, |header, response_count| async move {
                let height = header.manifest.position.height;
                let lease =
                    Lease::acquire_offered(cluster, height, response_count, last_refused_height);
                tokio::try_join!(lease, cluster.fetch_tables(header, base))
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
            cluster: cluster.clone(),
            placement: control.create_placement(),
            demoted: control.get_demoted(),
            workers: control.membership.quorums().all().iter().map(start_tracker).collect(),
            responsive_replicas: OnceLock::new(),
            hedger: Hedger::new(HEDGE_DELAY),
            window: Window::default(),
        });
        let window_bytes = Arc::new(Semaphore::new(WINDOW_BYTES as usize));
        Ok(Self { checkpoint, fetcher, window_bytes, lease, _worker_trackers: trackers })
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
        self.read_patches(entries.map(|entry| (entry, Vec::new()))).map_ok(|fetched| {
            let object = fetched.patch.apply_to(&Object::default());
            (fetched.entry, object.expect("a patch without a base has all pages"))
        })
    }

    /// Like [`Self::read_objects`], for each entry with the page digests of a base. Concurrent streams
    /// share one window.
    pub(crate) fn read_patches<'a>(
        &'a self,
        requests: impl Iterator<Item = (ObjectEntry, Vec<Digest>)> + 'a,
    ) -> impl Stream<Item = Result<FetchedPatch>> + 'a {
        let acquire_permit = move |(entry, base): (ObjectEntry, Vec<Digest>)| async move {
            let byte_count = estimate_patch_bytes(entry.size_class, !base.is_empty());
            let permit = self.window_bytes.clone().acquire_many_owned(byte_count).await;
            (entry, base, permit.expect("the semaphore is never closed"))
        };
        let start_fetch = |(entry, base, _permit): (_, Vec<_>, _)| {
            let fetcher = self.fetcher.clone();
            let fetch =
                async move { fetcher.window.run_download(fetcher.fetch_patch(entry, &base)).await };
            let task = AbortOnDropHandle::new(tokio::spawn(fetch));
            async move {
                Ok(FetchedPatch {
                    entry,
                    patch: task.await.expect("a fetch does not panic")?,
                    _permit,
                })
            }
        };
        stream::iter(requests).then(acquire_permit).map(start_fetch).buffered(MAX_DOWNLOAD_COUNT)
    }
}

/// A worker's answer: the pages if it has the version, or the resource for which it is too busy.
type FetchResult = Result<Option<ObjectDelta>, FetchResource>;

fn estimate_patch_bytes(size_class: SizeClass, has_base: bool) -> u32 {
    let object_bytes = match size_class {
        SizeClass::UNKNOWN => DEFAULT_OBJECT_BYTES,
        _ => size_class.get_byte_count() as u32,
    };
    let byte_count = if has_base { object_bytes / CHANGED_BYTES_DIVISOR } else { object_bytes };
    byte_count.max(WINDOW_BYTES / MAX_DOWNLOAD_COUNT as u32)
}

impl ObjectFetcher {
    async fn fetch_patch(&self, entry: ObjectEntry, base: &[Digest]) -> Result<ObjectPatch> {
        let bucket = self.placement.get_bucket(entry.object);
        let maintainers = self.placement.get_maintainers(bucket, self.demoted);
        let key = entry.key();
        let get_received_bytes = |replica: ReplicaId| {
            let channel = self.workers[replica.index()].borrow().find_owner(replica, bucket);
            channel.map_or(0, |channel| channel.get_received_bytes())
        };
        let lacking = watch::Sender::new(ReplicaSet::EMPTY);
        let asked = Mutex::new(ReplicaSet::EMPTY);
        let retry = async {
            loop {
                // A substitute or a former maintainer may have the only reachable copy.
                let mut replicas = self.hedger.rank_replicas(self.placement.quorums().all().iter());
                replicas.sort_by_key(|&replica| !maintainers.contains(replica));
                let attempt = |replica| {
                    let is_repeat = !asked.lock().insert(replica);
                    self.fetch_from_replica(replica, bucket, (entry, base), is_repeat, &lacking)
                };
                if let Ok(object) =
                    self.hedger.run_attempts(replicas, get_received_bytes, attempt).await
                {
                    return Ok(object);
                }
                if self.confirm_loss(key).await {
                    return Err(OperationError::ObjectLost { key });
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let (timeout, mut receiver) = (self.cluster.timeout, lacking.subscribe());
        let has_all_responsive = |lacking: &ReplicaSet| {
            let responsive = self.responsive_replicas.get();
            responsive.is_some_and(|responsive| responsive.difference(*lacking).is_empty())
        };
        let result = tokio::select! {
            result = run_with_idle_timeout(timeout, || self.sum_received_bytes(), retry) => result,
            _ = receiver.wait_for(has_all_responsive) => None,
        };
        result.unwrap_or_else(|| {
            let lacking = *lacking.borrow();
            let is_denied = lacking.len() >= self.placement.quorums().strong();
            if is_denied {
                self.responsive_replicas.get_or_init(|| lacking);
            }
            Err(OperationError::ObjectUnavailable { key, timeout, is_denied })
        })
    }

    fn sum_received_bytes(&self) -> u64 {
        let sum_bytes = |workers: &watch::Receiver<Workers>| -> u64 {
            workers.borrow().channels.iter().map(|channel| channel.get_received_bytes()).sum()
        };
        self.workers.iter().map(sum_bytes).sum()
    }

    /// Returns whether f + 1 replicas report that the cluster's search found no copy of `key`.
    /// Failed fetches prove nothing: a holder may be paused or busy, or may have lost the lease.
    async fn confirm_loss(&self, key: ObjectVersion) -> bool {
        let quorums = self.placement.quorums();
        let send_query = |replica| self.cluster.send_query(replica, Query::SearchVersion(key));
        let mut responses: FuturesUnordered<_> = quorums.all().iter().map(send_query).collect();
        let (mut confirmation_count, mut other_count) = (0, 0);
        while confirmation_count < quorums.weak()
            && other_count < quorums.strong()
            && let Some(response) = responses.next().await
        {
            match response {
                Some(QueryResponse::SearchVersion { is_lost: true }) => confirmation_count += 1,
                _ => other_count += 1,
            }
        }
        confirmation_count == quorums.weak()
    }

    /// Adds `replica` to `lacking` if all its workers answer without the object.
    /// A repeat asks all workers of `replica`, since a former owner keeps the leased versions.
    async fn fetch_from_replica(
        &self,
        replica: ReplicaId,
        bucket: BucketId,
        (entry, base): (ObjectEntry, &[Digest]),
        is_repeat: bool,
        lacking: &watch::Sender<ReplicaSet>,
    ) -> Result<ObjectPatch, ()> {
        let owner = self.find_owner(replica, bucket).await.ok_or(())?;
        let channels = self.workers[replica.index()].borrow().channels.clone();
        let (key, mut denial_count) = (entry.key(), 0);
        let request = |fetch_id| {
            encode(&FetchMessage::Request { fetch_id, key, base: BasePage::from_digests(base) })
        };
        let asked = channels.iter().filter(|channel| is_repeat || Arc::ptr_eq(channel, &owner));
        let mut responses: FuturesUnordered<_> =
            asked.map(|channel| channel.send_request(request)).collect();
        while let Some(response) = responses.next().await {
            denial_count += usize::from(matches!(response, Some(Ok(None))));
            let verify_delta = |delta| ObjectPatch::verify(base, delta, entry.digest);
            if let Some(patch) = response.and_then(Result::ok).flatten().and_then(verify_delta) {
                return Ok(patch);
            }
        }
        if denial_count == channels.len().max(1) {
            lacking.send_modify(|lacking| _ = lacking.insert(replica));
        }
        Err(())
    }

    async fn find_owner(
        &self,
        replica: ReplicaId,
        bucket: BucketId,
    ) -> Option<Arc<Channel<FetchResult>>> {
        let mut receiver = self.workers[replica.index()].clone();
        let announcement = receiver.wait_for(|workers| !workers.infos.is_empty());
        timeout(HEDGE_DELAY, announcement).await.ok()?.ok()?.find_owner(replica, bucket)
    }
}

impl Workers {
    fn find_owner(
        &self,
        replica: ReplicaId,
        bucket: BucketId,
    ) -> Option<Arc<Channel<FetchResult>>> {
        let owner = find_bucket_owner(replica, bucket, &self.infos)?;
        let index = self.infos.iter().position(|worker| worker.id == owner)?;
        Some(self.channels[index].clone())
    }
}

/// Keeps connections to the workers that `replica` announces.
async fn track_workers(cluster: RemoteCluster, replica: ReplicaId, sender: watch::Sender<Workers>) {
    let parse_response = |frame: &[u8]| match decode(frame).ok()? {
        FetchMessage::Response { fetch_id, delta } => Some((fetch_id, Ok(delta))),
        FetchMessage::Busy { fetch_id, resource } => Some((fetch_id, Err(resource))),
        FetchMessage::Request { .. } | FetchMessage::RequestWithDigest { .. } => None,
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
        sleep(REFRESH_INTERVAL).await;
    }
}
