//! Checks the signatures of requests in batches, which are several times cheaper per signature. It also
//! decodes the forwarded ones, so that the ordering half first sees them when they are verified.
//!
//! A signature costs a third less in a batch of 256 than in one of 32. So requests wait for a third of the
//! block interval, or until a vote needs them. Two kinds do not: the leader's, and those that this replica
//! has yet to forward. The pool of threads is apart from the runtime, so that agreement and the links never
//! queue behind signature checks.

use std::mem::take;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::executor::ThreadPool;
use futures::stream::FuturesOrdered;
use selex_protocol::coordinator::{
    BatchContext, ConnectionId, InvalidRequest, PlannedBatch, TICK_INTERVAL, UnverifiedRequest,
    are_requests_signed, decode_batch, verify_requests,
};
use selex_service::Service;
use selex_types::{ClusterId, RequestBatch};
use tokio::sync::oneshot;

use super::client_shard::ClientPermit;
use super::forwarding::BatchPermit;
use crate::threads;

/// A longer batch is hardly cheaper per signature.
const MAX_BATCH_LENGTH: usize = 1024;
/// A shorter batch is not worth a hand-off, unless a thread is idle and someone waits for the result.
const MIN_BATCH_LENGTH: usize = 64;
/// A block's unpooled requests are checked without a wake-up of the pool, up to this many.
const MAX_INLINE_BATCH_LENGTH: usize = 24;
/// How long a shorter batch waits for a proposal or a vote.
const MAX_WAITING_TICK_COUNT: u32 = 4;
/// Bounds how long a vote waits behind clients' requests.
const MAX_PENDING_BATCHES_PER_THREAD: usize = 2;
/// They check over 500,000 signatures per second. Each has its own cache of keys.
const MAX_THREAD_COUNT: usize = 8;

type PendingBatches = FuturesOrdered<oneshot::Receiver<VerifiedBatch>>;

pub(super) struct Verifier {
    checker: SignatureChecker,
    service: Arc<dyn Service>,
    /// The ordering half's, as of the current round.
    pub context: BatchContext,
    /// A shorter batch runs on the calling thread. It is 1 if the pool has cores of its own.
    min_spawned_length: usize,
    waiting: UnverifiedBatch,
    /// When the first of `waiting` arrived.
    waiting_since: Option<Instant>,
    /// The batches that the driver has not yet taken, and the count of all that were started.
    pending: PendingBatches,
    started_count: usize,
    /// Those with this replica's next requests to forward, which no block has yet.
    pending_entries: PendingBatches,
}

/// Where a client's request came from, with the permit for its bytes.
pub(super) struct Origin {
    pub connection: ConnectionId,
    pub _permit: Arc<ClientPermit>,
}

#[derive(Default)]
struct UnverifiedBatch {
    submitted: Vec<UnverifiedRequest>,
    /// One per submitted request.
    origins: Vec<Origin>,
    forwarded: Vec<(RequestBatch, BatchPermit)>,
    /// A forwarded batch counts as at least one.
    request_count: usize,
}

pub(super) struct VerifiedBatch {
    /// With one origin per request.
    pub submitted: Option<(PlannedBatch, Vec<Origin>)>,
    pub invalid: Vec<(Origin, InvalidRequest)>,
    pub forwarded: Vec<(BatchPermit, PlannedBatch)>,
    /// Includes the batches that are ignored or malformed.
    pub forwarded_count: usize,
}

impl UnverifiedBatch {
    /// Bans the entry replicas of malformed batches and of wrong signatures.
    fn verify_requests(
        self,
        cluster: ClusterId,
        service: &dyn Service,
        context: &BatchContext,
    ) -> VerifiedBatch {
        let forwarded_count = self.forwarded.len();
        let (mut requests, mut lengths) = (self.submitted, Vec::new());
        for (batch, permit) in
            self.forwarded.into_iter().filter(|(_, permit)| !permit.entry.is_banned())
        {
            match decode_batch(service, &batch) {
                Ok(decoded) => {
                    lengths.push((batch, permit, decoded.len()));
                    requests.extend(decoded);
                }
                Err(error) => permit.entry.start_ban(&error),
            }
        }
        let mut results = verify_requests(cluster, requests).into_iter();
        let (mut valid, mut origins, mut invalid) = (Vec::new(), Vec::new(), Vec::new());
        for (origin, result) in self.origins.into_iter().zip(&mut results) {
            match result {
                Ok(request) => {
                    valid.push(request);
                    origins.push(origin);
                }
                Err(error) => invalid.push((origin, error)),
            }
        }
        let submitted =
            (!valid.is_empty()).then(|| (PlannedBatch::new(context, valid, None), origins));
        let take_results = |(source, permit, length): (RequestBatch, BatchPermit, usize)| {
            let results = results.by_ref().take(length);
            let verified = results.filter_map(|result| {
                result.inspect_err(|error| permit.entry.start_ban(error)).ok()
            });
            let batch = PlannedBatch::new(context, verified.collect(), Some(&source));
            (permit, batch)
        };
        VerifiedBatch {
            submitted,
            invalid,
            forwarded: lengths.into_iter().map(take_results).collect(),
            forwarded_count,
        }
    }
}

impl Verifier {
    pub fn new(
        cluster: ClusterId,
        service: Arc<dyn Service>,
        context: BatchContext,
        protocol_thread_count: u16,
    ) -> anyhow::Result<Self> {
        let thread_count = threads::count_shared_cores(protocol_thread_count).min(MAX_THREAD_COUNT);
        // Idle threads of `rayon` yield before they sleep, and then queue behind execution threads.
        let pool = ThreadPool::builder()
            .name_prefix(threads::VERIFIER_PREFIX)
            .after_start(|_| threads::pin_thread())
            .pool_size(thread_count)
            .create()?;
        Ok(Self {
            checker: SignatureChecker { cluster, pool, thread_count },
            service,
            context,
            min_spawned_length: if protocol_thread_count > 1 { 1 } else { MIN_BATCH_LENGTH },
            waiting: UnverifiedBatch::default(),
            waiting_since: None,
            pending: FuturesOrdered::new(),
            started_count: 0,
            pending_entries: FuturesOrdered::new(),
        })
    }

    pub fn get_checker(&self) -> SignatureChecker {
        self.checker.clone()
    }

    /// Returns how many batches have been started, and how many of them the driver has taken.
    pub fn count_batches(&self) -> (usize, usize) {
        (self.started_count, self.started_count - self.pending.len())
    }

    /// Returns whether a leader's requests wait for [`Self::verify_waiting_requests`].
    pub fn is_waiting_for_block(&self) -> bool {
        (1..self.min_spawned_length).contains(&self.waiting.request_count)
    }

    /// Returns whether the driver should leave further requests in their queue.
    pub fn is_saturated(&self) -> bool {
        self.pending.len() + self.pending_entries.len()
            > MAX_PENDING_BATCHES_PER_THREAD * self.checker.thread_count
    }

    pub fn poll_batch(
        &mut self,
        context: &mut Context,
    ) -> Option<Result<VerifiedBatch, oneshot::error::RecvError>> {
        [&mut self.pending_entries, &mut self.pending].into_iter().find_map(|batches| match batches
            .poll_next_unpin(context)
        {
            Poll::Ready(batch) => batch,
            Poll::Pending => None,
        })
    }

    pub fn add_request(&mut self, request: UnverifiedRequest, origin: Origin) {
        self.waiting.submitted.push(request);
        self.waiting.origins.push(origin);
        self.count_waiting_requests(1);
    }

    /// Returns how many requests the batch counts as.
    pub fn add_forwarded_batch(&mut self, batch: RequestBatch, permit: BatchPermit) -> usize {
        let request_count = batch.get_request_count().clamp(1, MAX_BATCH_LENGTH);
        self.waiting.forwarded.push((batch, permit));
        self.count_waiting_requests(request_count);
        request_count
    }

    fn count_waiting_requests(&mut self, added_count: usize) {
        self.waiting.request_count += added_count;
        self.waiting_since.get_or_insert_with(Instant::now);
        if self.waiting.request_count >= MAX_BATCH_LENGTH {
            self.start_batch();
        }
    }

    /// `interval` is the time between an entry replica's batches.
    pub fn start_batch_if_due(&mut self, interval: Duration, is_leader: impl FnOnce() -> bool) {
        let Some(wait) = self.waiting_since.map(|since| since.elapsed()) else { return };
        let length = self.waiting.request_count;
        let is_due = wait >= interval
            && (length >= MIN_BATCH_LENGTH || wait >= TICK_INTERVAL * MAX_WAITING_TICK_COUNT);
        if (is_due && self.pending.len() < self.checker.thread_count)
            || (self.pending.is_empty() && length >= self.min_spawned_length && is_leader())
        {
            self.start_batch();
        }
    }

    /// Checks the waiting requests on the calling thread, or starts their batch in the pool.
    pub fn verify_waiting_requests(&mut self) -> Option<VerifiedBatch> {
        if self.waiting.request_count >= self.min_spawned_length {
            self.start_batch();
        }
        self.waiting_since.take()?;
        let batch = take(&mut self.waiting);
        Some(self.create_check(batch)())
    }

    /// Does the same for the requests that this replica is to forward.
    pub fn verify_entry_requests(
        &mut self,
        requests: Vec<(UnverifiedRequest, Origin)>,
    ) -> Option<VerifiedBatch> {
        let (request_count, (submitted, origins)) = (requests.len(), requests.into_iter().unzip());
        let check = self.create_check(UnverifiedBatch {
            submitted,
            origins,
            forwarded: Vec::new(),
            request_count,
        });
        if request_count < self.min_spawned_length {
            return Some(check());
        }
        self.pending_entries.push_back(self.checker.spawn_check(check));
        None
    }

    fn start_batch(&mut self) {
        self.waiting_since = None;
        self.started_count += 1;
        let batch = take(&mut self.waiting);
        self.pending.push_back(self.checker.spawn_check(self.create_check(batch)));
    }

    fn create_check(&self, batch: UnverifiedBatch) -> impl FnOnce() -> VerifiedBatch + use<> {
        let (cluster, service, context) =
            (self.checker.cluster, self.service.clone(), self.context.clone());
        move || batch.verify_requests(cluster, service.as_ref(), &context)
    }
}

#[derive(Clone)]
pub(super) struct SignatureChecker {
    cluster: ClusterId,
    pool: ThreadPool,
    thread_count: usize,
}

impl SignatureChecker {
    /// Checks the requests of a proposed block that were not in this replica's pool.
    pub async fn are_requests_signed(self, requests: Vec<UnverifiedRequest>) -> bool {
        let cluster = self.cluster;
        if requests.len() <= MAX_INLINE_BATCH_LENGTH {
            return are_requests_signed(cluster, &requests);
        }
        let check_batch =
            |batch: Vec<_>| self.spawn_check(move || are_requests_signed(cluster, &batch));
        let length = requests.len().div_ceil(self.thread_count);
        let batches = futures::stream::iter(requests)
            .chunks(length.clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH));
        let results = batches.map(check_batch).buffer_unordered(2 * self.thread_count);
        results.all(|result| std::future::ready(result.unwrap_or(false))).await
    }

    fn spawn_check<T: Send + 'static>(
        &self,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.pool.spawn_ok(async move { drop(sender.send(check())) });
        receiver
    }
}
