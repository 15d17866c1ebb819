//! Checks the signatures of requests in batches, which are several times cheaper per signature. It also
//! decodes the forwarded ones, so that the ordering half first sees them when they are verified.
//!
//! A coordinator with threads to spare starts a batch whenever none is running, so batches grow with
//! the rate and no request waits for a timer. One that shares its cores with execution collects the
//! requests until a batch is long, or until the next proposal, vote or forwarded batch.
//! The pool of threads is apart from the runtime, so that
//! agreement and the links never queue behind signature checks.

use std::mem::take;
use std::sync::Arc;

use futures::StreamExt;
use futures::executor::ThreadPool;
use futures::stream::FuturesOrdered;
use selex_protocol::coordinator::{
    BatchContext, ConnectionId, InvalidRequest, PlannedBatch, UnverifiedRequest,
    are_requests_signed, decode_batch, verify_requests,
};
use selex_service::Service;
use selex_types::{ClusterId, RequestBatch};
use tokio::sync::oneshot;

use super::client_shard::ClientPermit;
use super::forwarding::BatchPermit;
use crate::threads;

/// A larger batch is hardly cheaper per signature.
pub(super) const BATCH_LENGTH: usize = 256;
/// A shorter batch waits for a running one, or for the next block.
const MIN_PARALLEL_BATCH_LENGTH: usize = 64;
/// A block's unpooled requests are checked without a wake-up of the pool, up to this many.
const MAX_INLINE_BATCH_LENGTH: usize = 24;
/// How long requests wait for a proposal or a vote.
const MAX_WAITING_TICK_COUNT: u32 = 4;
/// Bounds how long a vote waits behind clients' requests.
const MAX_PENDING_BATCHES_PER_THREAD: usize = 3;

pub(super) struct Verifier {
    checker: SignatureChecker,
    service: Arc<dyn Service>,
    /// The ordering half's, as of the current round.
    pub context: BatchContext,
    is_continuous: bool,
    /// The ticks since the last batch.
    waiting_tick_count: u32,
    waiting: UnverifiedBatch,
    /// The batches that the driver has not yet taken.
    pub pending: FuturesOrdered<oneshot::Receiver<VerifiedBatch>>,
    started_count: usize,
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

#[derive(Default)]
pub(super) struct VerifiedBatch {
    /// With one origin per request.
    pub submitted: Option<(PlannedBatch, Vec<Origin>)>,
    pub invalid: Vec<(Origin, InvalidRequest)>,
    pub forwarded: Vec<(BatchPermit, PlannedBatch)>,
}

impl UnverifiedBatch {
    /// Bans the entry replicas of malformed batches and of wrong signatures.
    fn verify_requests(
        self,
        cluster: ClusterId,
        service: &dyn Service,
        context: &BatchContext,
    ) -> VerifiedBatch {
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
        let (_, thread_count) = threads::divide_threads(protocol_thread_count);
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
            is_continuous: protocol_thread_count > 1,
            waiting_tick_count: 0,
            waiting: UnverifiedBatch::default(),
            pending: FuturesOrdered::new(),
            started_count: 0,
        })
    }

    pub fn get_checker(&self) -> SignatureChecker {
        self.checker.clone()
    }

    /// Returns how many batches have been started, and how many of them the driver has taken.
    pub fn count_batches(&self) -> (usize, usize) {
        (self.started_count, self.started_count - self.pending.len())
    }

    /// Returns whether requests wait for [`Self::verify_waiting_requests`].
    pub fn is_waiting_for_block(&self) -> bool {
        !self.is_continuous && self.waiting.request_count > 0
    }

    /// Returns whether the driver should leave further requests in their queue.
    pub fn is_saturated(&self) -> bool {
        self.pending.len() >= MAX_PENDING_BATCHES_PER_THREAD * self.checker.thread_count
    }

    pub fn add_request(&mut self, request: UnverifiedRequest, origin: Origin) {
        self.waiting.submitted.push(request);
        self.waiting.origins.push(origin);
        self.count_waiting_requests(1);
    }

    /// Returns how many requests the batch counts as.
    pub fn add_forwarded_batch(&mut self, batch: RequestBatch, permit: BatchPermit) -> usize {
        let request_count = batch.get_request_count().clamp(1, BATCH_LENGTH);
        self.waiting.forwarded.push((batch, permit));
        self.count_waiting_requests(request_count);
        request_count
    }

    fn count_waiting_requests(&mut self, added_count: usize) {
        self.waiting.request_count += added_count;
        if self.waiting.request_count >= BATCH_LENGTH {
            self.start_batch();
        }
    }

    pub fn start_batch_if_due(&mut self) {
        let has_idle_thread = self.pending.len() < self.checker.thread_count;
        if (has_idle_thread && self.waiting.request_count >= MIN_PARALLEL_BATCH_LENGTH)
            || (self.is_continuous && self.pending.is_empty())
        {
            self.start_batch();
        }
    }

    pub fn handle_tick(&mut self) {
        self.waiting_tick_count += 1;
        if self.waiting_tick_count >= MAX_WAITING_TICK_COUNT {
            self.start_batch();
        }
    }

    /// Checks the waiting requests on the calling thread, or starts their batch on a spare one.
    pub fn verify_waiting_requests(&mut self) -> VerifiedBatch {
        if self.is_continuous {
            self.start_batch();
            VerifiedBatch::default()
        } else {
            self.take_batch().map_or_else(VerifiedBatch::default, |check| check())
        }
    }

    fn start_batch(&mut self) {
        let Some(check) = self.take_batch() else { return };
        self.started_count += 1;
        self.pending.push_back(self.checker.spawn_check(check));
    }

    /// Returns the check of the waiting requests, if there are any.
    fn take_batch(&mut self) -> Option<impl FnOnce() -> VerifiedBatch + use<>> {
        self.waiting_tick_count = 0;
        let (cluster, service) = (self.checker.cluster, self.service.clone());
        let batch = Some(take(&mut self.waiting)).filter(|batch| batch.request_count > 0)?;
        let context = self.context.clone();
        Some(move || batch.verify_requests(cluster, service.as_ref(), &context))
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
            .chunks(length.clamp(MIN_PARALLEL_BATCH_LENGTH, BATCH_LENGTH));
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
