//! Checks the signatures of requests in batches, which halves their cost.
//!
//! Requests wait until a batch is full, the next tick, or the next proposal or vote, so batching
//! needs no timer of its own and delays no block.

use std::mem::take;
use std::sync::Arc;

use futures::StreamExt;
use rayon::{ThreadPool, ThreadPoolBuilder};
use selex_protocol::coordinator::{
    InvalidRequest, VerifiedRequest, are_requests_signed, verify_requests,
};
use selex_service::Service;
use selex_types::{ClusterId, Request};

use super::clients::ClientPermit;
use super::events::{ControlEvent, EventSender};

/// A larger batch is hardly cheaper per signature, and would delay other tasks by over 1 ms.
const BATCH_LENGTH: usize = 64;

pub(super) struct Verifier {
    checker: SignatureChecker,
    service: Arc<dyn Service>,
    /// Absent with one protocol thread. It is apart from the runtime, so that agreement and the
    /// links never queue behind signature checks.
    pool: Option<ThreadPool>,
    events: EventSender,
    requests: Vec<Request>,
    /// One per request.
    permits: Vec<Arc<ClientPermit>>,
}

pub(super) type VerifiedBatch = Vec<(Arc<ClientPermit>, Result<VerifiedRequest, InvalidRequest>)>;

impl Verifier {
    pub fn new(
        cluster: ClusterId,
        service: Arc<dyn Service>,
        protocol_thread_count: u16,
        events: EventSender,
    ) -> anyhow::Result<Self> {
        let thread_count = usize::from(protocol_thread_count.div_ceil(2));
        let builder = ThreadPoolBuilder::new().thread_name(|index| format!("verify-{index}"));
        let pool = (protocol_thread_count > 1).then(|| builder.num_threads(thread_count).build());
        let checker = SignatureChecker { cluster, thread_count };
        let (requests, permits) = Default::default();
        Ok(Self { checker, service, pool: pool.transpose()?, events, requests, permits })
    }

    pub fn get_checker(&self) -> SignatureChecker {
        self.checker
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.requests.len() >= BATCH_LENGTH
    }

    pub fn add_request(&mut self, request: Request, permit: Arc<ClientPermit>) {
        self.requests.push(request);
        self.permits.push(permit);
    }

    /// Checks the waiting requests. With a pool, the results come as a later event instead.
    pub fn verify_requests(&mut self) -> VerifiedBatch {
        if self.is_empty() {
            return Vec::new();
        }
        let (cluster, service) = (self.checker.cluster, self.service.clone());
        let (requests, permits) = (take(&mut self.requests), take(&mut self.permits));
        let verify_batch = move || {
            permits.into_iter().zip(verify_requests(cluster, service.as_ref(), requests)).collect()
        };
        let Some(pool) = &self.pool else { return verify_batch() };
        let events = self.events.clone();
        pool.spawn(move || events.send_control_event(ControlEvent::Verified(verify_batch())));
        Vec::new()
    }
}

/// Checks the requests of a proposed block that this replica had not received.
#[derive(Clone, Copy)]
pub(super) struct SignatureChecker {
    cluster: ClusterId,
    thread_count: usize,
}

impl SignatureChecker {
    pub async fn are_requests_signed(self, requests: Vec<Request>) -> bool {
        if requests.len() <= BATCH_LENGTH {
            return are_requests_signed(self.cluster, &requests);
        }
        let check_batch = move |batch: Vec<Request>| {
            tokio::spawn(async move {
                // Lets the runtime poll its sockets between batches.
                tokio::task::yield_now().await;
                are_requests_signed(self.cluster, &batch)
            })
        };
        let batches = futures::stream::iter(requests).chunks(BATCH_LENGTH);
        let results = batches.map(check_batch).buffer_unordered(self.thread_count);
        results.all(|result| std::future::ready(result.unwrap_or(false))).await
    }
}
