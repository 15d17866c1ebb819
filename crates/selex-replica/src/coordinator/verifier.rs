//! Checks the signatures of requests in batches, which halves their cost.
//!
//! Requests wait until a batch is full, the next tick, or the next proposal or vote, so batching
//! needs no timer of its own and delays no block.

use std::sync::Arc;

use futures::StreamExt;
use selex_protocol::coordinator::{
    InvalidRequest, VerifiedRequest, are_requests_signed, verify_requests,
};
use selex_service::Service;
use selex_types::{ClusterId, Request};

use super::clients::ClientPermit;

/// A larger batch is hardly cheaper per signature, and would delay other tasks by over 1 ms.
const BATCH_LENGTH: usize = 64;

pub(super) struct Verifier {
    checker: SignatureChecker,
    service: Arc<dyn Service>,
    requests: Vec<Request>,
    /// One per request.
    permits: Vec<Arc<ClientPermit>>,
}

pub(super) struct UnverifiedBatch {
    cluster: ClusterId,
    service: Arc<dyn Service>,
    requests: Vec<Request>,
    permits: Vec<Arc<ClientPermit>>,
}

pub(super) type VerifiedBatch = Vec<(Arc<ClientPermit>, Result<VerifiedRequest, InvalidRequest>)>;

impl Verifier {
    pub fn new(cluster: ClusterId, service: Arc<dyn Service>, thread_count: u16) -> Self {
        let checker = SignatureChecker { cluster, thread_count: thread_count.into() };
        Self { checker, service, requests: Vec::new(), permits: Vec::new() }
    }

    pub fn get_checker(&self) -> SignatureChecker {
        self.checker
    }

    /// Returns whether batches should run on other threads than the driver's.
    pub fn is_parallel(&self) -> bool {
        self.checker.thread_count > 1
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

    pub fn take_batch(&mut self) -> Option<UnverifiedBatch> {
        (!self.is_empty()).then(|| UnverifiedBatch {
            cluster: self.checker.cluster,
            service: self.service.clone(),
            requests: std::mem::take(&mut self.requests),
            permits: std::mem::take(&mut self.permits),
        })
    }
}

impl UnverifiedBatch {
    pub fn verify(self) -> VerifiedBatch {
        let results = verify_requests(self.cluster, self.service.as_ref(), self.requests);
        self.permits.into_iter().zip(results).collect()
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
