//! Checks the signatures of requests in batches, which are several times cheaper per signature.
//!
//! Requests wait until a batch is full, the next proposal or vote, or a few ticks, so batching
//! needs no timer of its own. Short batches, which is all of them at low rates, are checked on the
//! calling thread and cost no wake-up. Longer ones go to a pool of threads, which is apart from the
//! runtime, so that agreement and the links never queue behind signature checks.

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

/// A larger batch is hardly cheaper per signature.
const BATCH_LENGTH: usize = 256;
const MAX_INLINE_BATCH_LENGTH: usize = 24;
/// Bounds how long a vote waits behind clients' requests.
const MAX_PENDING_BATCHES_PER_THREAD: usize = 3;

pub(super) struct Verifier {
    checker: SignatureChecker,
    requests: Vec<UnverifiedRequest>,
    /// One per request.
    permits: Vec<Arc<ClientPermit>>,
    /// The batches that the driver has not yet taken, in the order of their arrival.
    pub pending: FuturesOrdered<oneshot::Receiver<VerifiedBatch>>,
}

pub(super) type VerifiedBatch = Vec<(Arc<ClientPermit>, Result<VerifiedRequest, InvalidRequest>)>;

impl Verifier {
    pub fn new(cluster: ClusterId, protocol_thread_count: u16) -> anyhow::Result<Self> {
        let pool = ThreadPoolBuilder::new()
            .thread_name(|index| format!("verify-{index}"))
            .num_threads(protocol_thread_count.div_ceil(2).into())
            .build()?;
        let checker = SignatureChecker { cluster, pool: Arc::new(pool) };
        let (requests, permits, pending) = Default::default();
        Ok(Self { checker, requests, permits, pending })
    }

    pub fn get_checker(&self) -> SignatureChecker {
        self.checker.clone()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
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

    /// Moves the waiting requests to `pending`.
    pub fn start_batch(&mut self) {
        if self.is_empty() {
            return;
        }
        let cluster = self.checker.cluster;
        let (requests, permits) = (take(&mut self.requests), take(&mut self.permits));
        self.pending.push_back(self.checker.run_check(requests.len(), move || {
            permits.into_iter().zip(verify_requests(cluster, requests)).collect()
        }));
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
        let check_batch = |batch: Vec<UnverifiedRequest>| {
            self.run_check(batch.len(), move || are_requests_signed(cluster, &batch))
        };
        let batches = futures::stream::iter(requests).chunks(BATCH_LENGTH);
        let results =
            batches.map(check_batch).buffer_unordered(2 * self.pool.current_num_threads());
        results.all(|result| std::future::ready(result.unwrap_or(false))).await
    }

    fn run_check<T: Send + 'static>(
        &self,
        request_count: usize,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let run_and_send = move || drop(sender.send(check()));
        if request_count <= MAX_INLINE_BATCH_LENGTH {
            run_and_send();
        } else {
            self.pool.spawn(run_and_send);
        }
        receiver
    }
}
