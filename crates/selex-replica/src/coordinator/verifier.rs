//! Checks the signatures of requests in batches, which are several times cheaper per signature.
//!
//! A coordinator with threads to spare starts a batch whenever none is running, so batches grow with
//! the rate and no request waits for a timer. One that shares its cores with execution collects the
//! requests until a batch is long, or until the next proposal, vote or forwarded batch.
//! The pool of threads is apart from the runtime, so that
//! agreement and the links never queue behind signature checks.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::{Arc, OnceLock};

use futures::StreamExt;
use futures::executor::ThreadPool;
use futures::stream::FuturesOrdered;
use selex_protocol::coordinator::{
    ConnectionId, InvalidRequest, UnverifiedRequest, VerifiedRequest, are_requests_signed,
    verify_requests,
};
use selex_types::{ClusterId, Request};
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
    is_continuous: bool,
    /// The ticks since the last batch.
    waiting_tick_count: u32,
    requests: Vec<UnverifiedRequest>,
    /// One per request.
    permits: Vec<Origin>,
    /// The batches that the driver has not yet taken.
    pub pending: FuturesOrdered<oneshot::Receiver<VerifiedBatch>>,
    /// One for each of the latest batches, newest first.
    recent_results: VecDeque<SignedRequests>,
}

/// The correctly signed requests of a batch, once its check has finished.
type SignedRequests = Arc<OnceLock<Vec<Request>>>;

/// Where a request came from, with the permit for its bytes.
pub(super) enum Origin {
    Client { connection: ConnectionId, _permit: Arc<ClientPermit> },
    Entry(Arc<BatchPermit>),
}

pub(super) type VerifiedBatch = Vec<(Origin, Result<VerifiedRequest, InvalidRequest>)>;

impl Verifier {
    pub fn new(cluster: ClusterId, protocol_thread_count: u16) -> anyhow::Result<Self> {
        let (_, thread_count) = threads::divide_threads(protocol_thread_count);
        // Idle threads of `rayon` yield before they sleep, and then queue behind execution threads.
        let pool = ThreadPool::builder()
            .name_prefix(threads::VERIFIER_PREFIX)
            .after_start(|_| threads::pin_thread())
            .pool_size(thread_count)
            .create()?;
        let checker = SignatureChecker { cluster, pool, thread_count, earlier_results: Vec::new() };
        let (requests, permits, pending) = Default::default();
        Ok(Self {
            checker,
            is_continuous: protocol_thread_count > 1,
            waiting_tick_count: 0,
            requests,
            permits,
            pending,
            recent_results: VecDeque::new(),
        })
    }

    /// Returns the checker for a block whose requests have just been looked up in the pool.
    pub fn get_checker(&self) -> SignatureChecker {
        let earlier_results =
            self.recent_results.iter().take(self.pending.len()).cloned().collect();
        SignatureChecker { earlier_results, ..self.checker.clone() }
    }

    /// Returns whether requests wait for [`Self::verify_waiting_requests`].
    pub fn is_waiting_for_block(&self) -> bool {
        !self.is_continuous && !self.requests.is_empty()
    }

    /// Returns whether the driver should leave further requests in their queue.
    pub fn is_saturated(&self) -> bool {
        self.pending.len() >= MAX_PENDING_BATCHES_PER_THREAD * self.checker.thread_count
    }

    pub fn add_request(&mut self, request: UnverifiedRequest, permit: Origin) {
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

    /// Checks the waiting requests on the calling thread, or starts their batch on a spare one.
    pub fn verify_waiting_requests(&mut self) -> VerifiedBatch {
        if self.is_continuous {
            self.start_batch();
            Vec::new()
        } else {
            self.take_batch().map_or_else(Vec::new, |check| check())
        }
    }

    fn start_batch(&mut self) {
        let Some(check) = self.take_batch() else { return };
        let signed_requests = SignedRequests::default();
        self.recent_results.truncate(self.pending.len());
        self.recent_results.push_front(signed_requests.clone());
        self.pending.push_back(self.checker.spawn_check(move || {
            let batch = check();
            let verified = batch.iter().filter_map(|(_, result)| result.as_ref().ok());
            signed_requests
                .get_or_init(|| verified.map(VerifiedRequest::request).cloned().collect());
            batch
        }));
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
    pool: ThreadPool,
    thread_count: usize,
    /// Those of the batches that are ahead of the block in the threads' queue.
    earlier_results: Vec<SignedRequests>,
}

impl SignatureChecker {
    /// Checks the requests of a proposed block that were not in this replica's pool.
    pub async fn are_requests_signed(self, requests: Vec<UnverifiedRequest>) -> bool {
        let cluster = self.cluster;
        if requests.len() <= MAX_INLINE_BATCH_LENGTH {
            return are_requests_signed(cluster, &requests);
        }
        // Threads that lag would otherwise check most requests twice, and so lag further.
        let check_batch = |mut batch: Vec<UnverifiedRequest>| {
            let earlier_results = self.earlier_results.clone();
            self.spawn_check(move || {
                batch.retain(|unverified| !is_verified(&earlier_results, unverified.request()));
                are_requests_signed(cluster, &batch)
            })
        };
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

fn is_verified(results: &[SignedRequests], request: &Request) -> bool {
    let mut verified = results.iter().filter_map(|requests| requests.get()).flatten();
    verified
        .any(|verified| verified.signature == request.signature && verified.body == request.body)
}

#[cfg(test)]
mod tests {
    use selex_testing::IncrementService;
    use selex_types::{
        ClientId, Command, RequestBody, RequestId, RequestNumber, SecretKey, SessionId,
    };

    use super::*;

    fn create_request(cluster: ClusterId, number: u64) -> Request {
        let (key, number) = (SecretKey::from_seed([1; 32]), RequestNumber(number));
        let id = RequestId { client: ClientId(0), session: SessionId(1), number };
        let (terms, command) = (None, Command::Acknowledge);
        key.sign(
            cluster,
            RequestBody { id, key: key.public_key(), acknowledged: number, terms, command },
        )
    }

    #[tokio::test]
    async fn block_check_skips_only_requests_that_equal_a_verified_one() {
        let cluster = ClusterId([1; 16]);
        // A check of `recorded` would fail, which shows whether it is skipped.
        let (valid, recorded) = (create_request(cluster, 0), create_request(ClusterId([2; 16]), 1));
        let mut checker = Verifier::new(cluster, 1).unwrap().get_checker();
        checker.earlier_results.push(Arc::new(vec![valid.clone(), recorded.clone()].into()));
        for (request, expected) in [
            (recorded.clone(), true),
            (create_request(cluster, 2), true),
            (Request { signature: valid.signature, ..recorded }, false),
        ] {
            let requests =
                std::iter::repeat_n(valid.clone(), MAX_INLINE_BATCH_LENGTH).chain([request]);
            let service = IncrementService { object_bytes: 1 };
            let requests =
                requests.map(|request| UnverifiedRequest::new(&service, request).unwrap());
            assert_eq!(checker.clone().are_requests_signed(requests.collect()).await, expected);
        }
    }
}
