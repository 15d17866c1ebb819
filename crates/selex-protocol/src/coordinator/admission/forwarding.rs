//! Forwards the requests for which this replica is the entry replica, and pools those of the others.
//!
//! A faulty entry replica can alter an attempt without changing its digest. So a forwarded request is
//! refused only after its signature check, and is never answered as invalid.

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::sync::Arc;

use selex_service::Service;
use selex_types::{
    BatchOffset, BlockPayload, DecodeError, Digest, ForwardedRequest, ProposedPayload, PublicKey,
    ReplyAddress, ReplySubscription, Request, RequestBatch, ServerMessage, decode, encode,
    get_encoded_length,
};

use super::requests::find_new_request_client;
use super::stored_inputs::look_up_inputs;
use super::{Admission, PlannedBlock, PlannedRequest, UnverifiedRequest, VerifiedRequest};
use crate::RandomHashMap;
use crate::coordinator::ConnectionId;
use crate::coordinator::ordering::{Context, OrderingAction, Outbox};
use crate::coordinator::prefetching::handle_in_groups;
use crate::coordinator::state::session::Disposition;

/// The encoded length of a vector without its elements.
const VECTOR_HEADER_BYTES: usize = size_of::<u32>();

/// How a forwarded request reached this replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub source: BatchOffset,
    pub reply_address: ReplyAddress,
}

/// The forwarded requests whose replies a connection has asked for.
struct ReplyFilter {
    address: ReplyAddress,
    keys: Vec<PublicKey>,
}

#[derive(Default)]
pub(super) struct Forwarder {
    connections: RandomHashMap<ReplyAddress, ConnectionId>,
    filters: RandomHashMap<ConnectionId, ReplyFilter>,
    /// The contents of `filters`, so that a request needs one lookup.
    subscribers: RandomHashMap<(ReplyAddress, PublicKey), ConnectionId>,
    /// The pooled requests for the next batch.
    queue: Vec<(Digest, ReplyAddress)>,
    queued_bytes: usize,
}

impl Forwarder {
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(ReplyFilter { address, keys }) = self.filters.remove(&connection) {
            self.connections.remove(&address);
            keys.into_iter().for_each(|key| _ = self.subscribers.remove(&(address, key)));
        }
    }

    /// Moves `address` to `connection`. If the connection already has it, its keys are retained.
    fn assign_address(&mut self, connection: ConnectionId, address: ReplyAddress) {
        if self.connections.get(&address) == Some(&connection) {
            return;
        }
        self.remove_connection(connection);
        if let Some(&earlier) = self.connections.get(&address) {
            self.remove_connection(earlier);
        }
        self.connections.insert(address, connection);
        self.filters.insert(connection, ReplyFilter { address, keys: Vec::new() });
    }

    fn find_connection(&self, request: &PlannedRequest) -> Option<ConnectionId> {
        self.subscribers.get(&(request.route?.reply_address, request.request.body.key)).copied()
    }
}

/// Decodes, hashes and plans a batch. It skips the requests that this build of the service cannot plan.
pub fn decode_batch(
    service: &dyn Service,
    batch: &RequestBatch,
) -> Result<Vec<UnverifiedRequest>, DecodeError> {
    let forwarded: Vec<ForwardedRequest> = decode(batch.get_bytes())?;
    let routes = list_routes(batch, &forwarded);
    let plan_request = |(forwarded, route): (ForwardedRequest, _)| {
        let ForwardedRequest { call_progress, request, .. } = forwarded;
        let planned = PlannedRequest::new(service, request).ok()?;
        let route = Some(route);
        Some(UnverifiedRequest(Arc::new(PlannedRequest { call_progress, route, ..planned })))
    };
    Ok(forwarded.into_iter().zip(routes).filter_map(plan_request).collect())
}

/// `forwarded` are the contents of `batch`.
fn list_routes<R: Borrow<Request>>(
    batch: &RequestBatch,
    forwarded: &[ForwardedRequest<R>],
) -> Vec<Route> {
    let mut end = VECTOR_HEADER_BYTES;
    let create_route =
        |&ForwardedRequest { reply_address, call_progress, ref request }: &ForwardedRequest<R>| {
            let offset = end + get_encoded_length(&(reply_address, call_progress));
            end = offset + get_encoded_length::<Request>(request.borrow());
            Route {
                source: BatchOffset { batch: batch.get_id(), offset: offset as u32 },
                reply_address,
            }
        };
    forwarded.iter().map(create_route).collect()
}

impl PlannedBlock {
    /// Returns the payload, with the location in a batch of each request that has one.
    pub fn to_proposed_payload(&self) -> ProposedPayload {
        let mut end = BlockPayload::compute_request_offset(&self.reports);
        let copies = self.requests.iter().filter_map(|request| {
            end += request.byte_count;
            Some((end - request.byte_count..end, request.route?.source))
        });
        ProposedPayload { bytes: self.payload.clone(), copies: copies.collect() }
    }
}

impl Admission {
    /// Sends the replies for an address and its keys to `connection`, in place of the address's earlier one.
    pub fn handle_subscription(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        subscription: &ReplySubscription,
    ) {
        if let Some(proof) = &subscription.proof {
            let Some(address) = proof.verify_address(context.quorums, context.config.replica)
            else {
                return;
            };
            self.forwarder.assign_address(connection, address);
        }
        let Forwarder { filters, subscribers, .. } = &mut self.forwarder;
        let Some(ReplyFilter { address, keys }) = filters.get_mut(&connection) else {
            return;
        };
        for &key in subscription.keys.iter().take(ReplySubscription::MAX_KEY_COUNT) {
            if keys.len() < ReplySubscription::MAX_KEY_COUNT
                && subscribers.insert((*address, key), connection).is_none()
            {
                keys.push(key);
            }
        }
        let key_count = keys.len() as u32;
        outbox.send_to_client(connection, ServerMessage::Subscribed { key_count });
    }

    pub fn handle_closed_connection(&mut self, connection: ConnectionId) {
        self.forwarder.remove_connection(connection);
    }

    /// Adds a request that was just pooled to the next batch.
    pub(super) fn forward_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        request_digest: Digest,
    ) {
        let has_capacity = !context.conditions.is_draining
            && self.pool.get_forwarded_bytes() < self.byte_window.get_forwarding_bytes(context.now);
        let Some(filter) = self.forwarder.filters.get(&connection).filter(|_| has_capacity) else {
            let message = ServerMessage::NotForwarded { request_digest };
            return outbox.send_to_client(connection, message);
        };
        self.forwarder.queue.push((request_digest, filter.address));
        self.forwarder.queued_bytes += self.pool.mark_forwarded(request_digest);
        if self.forwarder.queued_bytes >= RequestBatch::TARGET_BYTES {
            self.send_batch(context, outbox);
        }
    }

    /// Call it before any queued request can leave the pool.
    pub(super) fn send_batch(&mut self, context: &Context, outbox: &mut Outbox) {
        let Self { forwarder, pool, .. } = self;
        if forwarder.queue.is_empty() {
            return;
        }
        let create_forwarded = |&(digest, reply_address)| {
            let planned = &pool.get(digest).expect("a queued request is pooled").request;
            let (call_progress, request) = (planned.call_progress, &planned.request);
            ForwardedRequest { reply_address, call_progress, request }
        };
        let forwarded: Vec<_> = forwarder.queue.iter().map(create_forwarded).collect();
        let batch = RequestBatch::new(context.config.replica, encode(&forwarded));
        let routes = list_routes(&batch, &forwarded);
        for ((digest, _), route) in forwarder.queue.drain(..).zip(routes) {
            let pooled = pool.get_mut(digest).expect("a queued request is pooled");
            Arc::make_mut(&mut pooled.request).route = Some(route);
        }
        forwarder.queued_bytes = 0;
        outbox.push(OrderingAction::Forward(batch));
    }

    /// Pools the requests of one batch. Returns how many of them needed no signature check.
    ///
    /// An ordered request subscribes only while it has no result, and once per batch. Otherwise a faulty
    /// entry replica could repeat it, and make all replicas flood any client with its reply.
    pub fn handle_forwarded_requests(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        mut requests: Vec<VerifiedRequest>,
    ) -> usize {
        let (mut subscribed, mut redundant_count) = (BTreeSet::new(), 0);
        look_up_inputs(&context.state.base, requests.iter_mut().map(|request| &mut request.0));
        let handle_request = |this: &mut Self, VerifiedRequest(mut request)| {
            Arc::make_mut(&mut request).received_at = Some(context.now);
            let (digest, connection) = (request.digest, this.forwarder.find_connection(&request));
            let client = find_new_request_client(context, &this.recent_reads, &request);
            if let Some(pooled) = this.pool.get_mut(digest) {
                connection.inspect(|&connection| pooled.subscribers.add(connection, false));
                if client.is_ok() && request.supersedes(&pooled.request) {
                    this.pool.update_attempt(&request, context.block_clock);
                    return;
                }
            } else if let Ok(record) = client {
                return this.admit_request(context, outbox, connection, record, request);
            }
            redundant_count += 1;
            if let (Err(ordered @ Disposition::Duplicate(sequence, slot)), Some(connection)) =
                (&client, connection)
                && slot.0.get().is_none()
                && subscribed.insert(*sequence)
            {
                this.answer_connection(outbox, connection, false, digest, ordered);
            }
        };
        let prefetch_group = |this: &Self, group: &[VerifiedRequest]| {
            this.prefetch_clients(context, group.iter().map(|request| &*request.0));
            for VerifiedRequest(request) in group {
                request.prefetch_payload();
                std::hint::black_box(this.forwarder.find_connection(request));
            }
        };
        handle_in_groups(self, requests, prefetch_group, handle_request);
        redundant_count
    }
}
