//! Checks the signatures of requests in batches, which are several times cheaper per signature.
//!
//! A coordinator with threads to spare starts a batch whenever none is running, so batches grow with
//! the rate and no request waits for a timer. One that shares its cores with execution collects the
//! requests until a batch is long, or until the next proposal or vote.
//! The pool of threads is apart from the runtime, so that
//! agreement and the links never queue behind signature checks.

use std::mem::take;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use rayon::{ThreadPool, ThreadPoolBuilder};
use selex_protocol::coordinator::{
    InvalidRequest, UnverifiedRequest, VerifiedRequest, are_requests_signed, verify_requests,
};
use selex_types::ClusterId;
use tokio::sync::oneshot;

use super::clients::ClientPermit;
use crate::threads;

/// A larger batch is hardly cheaper per signature.
const BATCH_LENGTH: usize = 256;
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
    is_continuous: bool,
    /// The ticks since the last batch.
    waiting_tick_count: u32,
    requests: Vec<UnverifiedRequest>,
    /// One per request.
    permits: Vec<Arc<ClientPermit>>,
    /// The batches that the driver has not yet taken.
    pub pending: FuturesOrdered<oneshot::Receiver<VerifiedBatch>>,
}

pub(super) type VerifiedBatch = Vec<(Arc<ClientPermit>, Result<VerifiedRequest, InvalidRequest>)>;

impl Verifier {
    pub fn new(cluster: ClusterId, protocol_thread_count: u16) -> anyhow::Result<Self> {
        let pool = ThreadPoolBuilder::new()
            .thread_name(threads::name_verifier_thread)
            .start_handler(|_| threads::pin_thread())
            .num_threads(threads::divide_threads(protocol_thread_count).1)
            .build()?;
        let checker = SignatureChecker { cluster, pool: Arc::new(pool) };
        let (requests, permits, pending) = Default::default();
        Ok(Self {
            checker,
            is_continuous: protocol_thread_count > 1,
            waiting_tick_count: 0,
            requests,
            permits,
            pending,
        })
    }

    pub fn get_checker(&self) -> SignatureChecker {
        self.checker.clone()
    }

    /// Returns whether requests wait for [`Self::verify_before_block`].
    pub fn is_waiting_for_block(&self) -> bool {
        !self.is_continuous && !self.requests.is_empty()
    }

    /// Returns whether the driver should leave further requests in their queue.
    pub fn is_saturated(&self) -> bool {
        self.pending.len()
            >= MAX_PENDING_BATCHES_PER_THREAD * self.checker.pool.current_num_threads()
    }

    pub fn add_request(&mut self, request: UnverifiedRequest, permit: Arc<ClientPermit>) {
        self.requests.push(request);
        self.permits.push(permit);
        if self.requests.len() >= BATCH_LENGTH {
            self.start_batch();
        }
    }

    pub fn start_batch_if_due(&mut self) {
        if self.requests.len() >= MIN_PARALLEL_BATCH_LENGTH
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

    /// Checks the requests that wait for a proposal or a vote, on the calling thread.
    pub fn verify_before_block(&mut self) -> VerifiedBatch {
        if self.is_continuous {
            Vec::new()
        } else {
            self.take_batch().map_or_else(Vec::new, |check| check())
        }
    }

    fn start_batch(&mut self) {
        if let Some(check) = self.take_batch() {
            self.pending.push_back(self.checker.spawn_check(check));
        }
    }

    /// Returns the check of the waiting requests, if there are any.
    fn take_batch(&mut self) -> Option<impl FnOnce() -> VerifiedBatch + use<>> {
        self.waiting_tick_count = 0;
        let cluster = self.checker.cluster;
        let (requests, permits) = (take(&mut self.requests), take(&mut self.permits));
        (!requests.is_empty()).then_some(move || {
            permits.into_iter().zip(verify_requests(cluster, requests)).collect()
        })
    }
}

#[derive(Clone)]
pub(super) struct SignatureChecker {
    cluster: ClusterId,
    pool: Arc<ThreadPool>,
}

impl SignatureChecker {
    /// Checks the requests of a proposed block that this replica had not received.
    pub async fn are_requests_signed(self, requests: Vec<UnverifiedRequest>) -> bool {
        let cluster = self.cluster;
        if requests.len() <= MAX_INLINE_BATCH_LENGTH {
            return are_requests_signed(cluster, &requests);
        }
        let check_batch = |batch: Vec<UnverifiedRequest>| {
            self.spawn_check(move || are_requests_signed(cluster, &batch))
        };
        let batches = futures::stream::iter(requests).chunks(MIN_PARALLEL_BATCH_LENGTH);
        let results =
            batches.map(check_batch).buffer_unordered(2 * self.pool.current_num_threads());
        results.all(|result| std::future::ready(result.unwrap_or(false))).await
    }

    fn spawn_check<T: Send + 'static>(
        &self,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.pool.spawn(move || drop(sender.send(check())));
        receiver
    }
}
