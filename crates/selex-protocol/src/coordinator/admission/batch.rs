//! Verified requests in one immutable array, which all later stages share (journal/ordering-fast-path.md).
//!
//! The thread that checks the signatures builds it, and does there what needs no current state. The
//! ordering half then reads consecutive memory, and neither allocates nor writes a request. Whatever
//! the array has precomputed is only used if the state confirms it.

use std::ops::Deref;
use std::sync::Arc;

use selex_service::{Service, call_service};
use selex_types::{Caller, ClientId, Command, LocalTime, RequestBatch, RequestBody, Snapshot};

use super::stored_inputs::look_up_inputs;
use super::{PlannedRequest, VerifiedRequest};
use crate::RandomHashMap;
use crate::coordinator::state::predict_plan;

/// Ordered requests keep their batch in memory only if it is at most this many times as large as they are.
const MAX_RETAINED_FACTOR: usize = 4;

/// What another thread needs of the ordering half to build a [`PlannedBatch`]. It may be outdated.
#[derive(Clone)]
pub struct BatchContext {
    pub(super) service: Arc<dyn Service>,
    pub(super) checkpoint: Arc<Snapshot>,
    pub(super) roles: RecentRoles,
    pub(super) now: LocalTime,
}

/// The roles with which each key's latest request was authorized.
#[derive(Clone, Default)]
pub(super) struct RecentRoles(Arc<RandomHashMap<(ClientId, [u8; 4]), u32>>);

impl RecentRoles {
    pub fn record_roles(&mut self, body: &RequestBody, roles: u32) {
        if self.find_roles(body) != Some(roles) {
            Arc::make_mut(&mut self.0).insert(Self::get_key(body), roles);
        }
    }

    fn find_roles(&self, body: &RequestBody) -> Option<u32> {
        self.0.get(&Self::get_key(body)).copied()
    }

    fn get_key(body: &RequestBody) -> (ClientId, [u8; 4]) {
        (body.id.client, *body.key.0.first_chunk().expect("a key has 32 bytes"))
    }
}

/// Requests whose signatures were checked together.
#[derive(Clone, Debug)]
pub struct PlannedBatch(Arc<Contents>);

#[derive(Clone, Debug)]
struct Contents {
    requests: Vec<PlannedRequest>,
    /// The memory that the batch retains.
    byte_count: usize,
}

impl PlannedBatch {
    /// `source` is the entry replica's batch, if `requests` were decoded from one.
    pub fn new(
        context: &BatchContext,
        requests: Vec<VerifiedRequest>,
        source: Option<&RequestBatch>,
    ) -> Self {
        let complete_request = |VerifiedRequest(mut request): VerifiedRequest| {
            request.received_at.get_or_insert(context.now);
            let body = &request.request.body;
            request.authorized_roles = context.roles.find_roles(body).filter(|&roles| {
                let caller = Caller { client: body.id.client, roles };
                matches!(&body.command, Command::Service(payload)
                    if call_service(|| context.service.authorize(caller, payload)).is_ok())
            });
            *request
        };
        let source_bytes = source.map_or(0, |batch| batch.get_bytes().len());
        Self::from_requests(
            &context.checkpoint,
            requests.into_iter().map(complete_request).collect(),
            source_bytes,
        )
    }

    pub(super) fn from_requests(
        checkpoint: &Snapshot,
        mut requests: Vec<PlannedRequest>,
        source_bytes: usize,
    ) -> Self {
        look_up_inputs(checkpoint, &mut requests);
        requests.iter_mut().for_each(|request| predict_plan(checkpoint, request));
        let byte_count = requests.iter().map(PlannedRequest::get_pooled_bytes).sum::<usize>();
        Self(Arc::new(Contents { requests, byte_count: byte_count + source_bytes }))
    }

    pub(super) fn get_requests(&self) -> &[PlannedRequest] {
        &self.0.requests
    }

    pub(super) fn share_request(&self, index: usize) -> SharedRequest {
        SharedRequest { batch: self.0.clone(), index }
    }
}

/// One request of a [`PlannedBatch`].
#[derive(Clone)]
pub(crate) struct SharedRequest {
    batch: Arc<Contents>,
    index: usize,
}

impl SharedRequest {
    /// Returns false for a request that only a block has brought, whose signature may be unchecked.
    pub fn is_from_verified_batch(&self) -> bool {
        self.received_at.is_some()
    }

    pub fn ptr_eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.batch, &other.batch) && self.index == other.index
    }

    /// Copies the request first, unless it has no other reference.
    pub fn make_mut(&mut self) -> &mut PlannedRequest {
        self.detach_from_batch();
        &mut Arc::make_mut(&mut self.batch).requests[0]
    }

    /// Copies the request, so that it keeps no other request in memory.
    pub(super) fn detach_from_batch(&mut self) {
        if self.batch.requests.len() > 1
            || self.batch.byte_count > MAX_RETAINED_FACTOR * self.get_pooled_bytes()
        {
            let mut request = PlannedRequest::clone(self);
            request.set_encoding(bytes::Bytes::copy_from_slice(&self.encoding));
            *self = request.into();
        }
    }

    /// Detaches each run of `requests` that is a small part of its batch. A faulty entry replica could
    /// otherwise make each ordered request retain a batch of refused ones. Returns whether there was one.
    pub(super) fn detach_short_runs(requests: &mut [Self]) -> bool {
        let mut has_detached = false;
        for run in requests.chunk_by_mut(|left, right| Arc::ptr_eq(&left.batch, &right.batch)) {
            let byte_count: usize = run.iter().map(|request| request.get_pooled_bytes()).sum();
            if run[0].batch.byte_count > MAX_RETAINED_FACTOR * byte_count {
                run.iter_mut().for_each(Self::detach_from_batch);
                has_detached = true;
            }
        }
        has_detached
    }
}

impl From<PlannedRequest> for SharedRequest {
    fn from(request: PlannedRequest) -> Self {
        let byte_count = request.get_pooled_bytes();
        Self { batch: Arc::new(Contents { requests: vec![request], byte_count }), index: 0 }
    }
}

impl Deref for SharedRequest {
    type Target = PlannedRequest;

    fn deref(&self) -> &PlannedRequest {
        &self.batch.requests[self.index]
    }
}
