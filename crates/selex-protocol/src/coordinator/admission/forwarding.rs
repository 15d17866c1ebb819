//! Forwards the requests for which this replica is the entry replica, and pools those of the others.
//!
//! A faulty entry replica can alter an attempt without changing its digest. So a forwarded request is
//! refused only after its signature check, and is never answered as invalid.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;

use selex_service::Service;
use selex_types::timing::STALL_TIMEOUT;
use selex_types::{
    BatchOffset, Command, DecodeError, EncodedValue, ForwardedRequest, PublicKey, ReplyAddress,
    ReplyKey, ReplySubscription, Request, RequestBatch, Sequence, ServerMessage, Timestamp,
    append_encoded, decode, decode_prefix, encode,
};

use super::arrivals::ArrivalNumber;
use super::known_sessions::KnownSession;
use super::requests::find_new_request_client;
use super::{Admission, PlannedBatch, PlannedRequest, SharedRequest, UnverifiedRequest};
use crate::RandomHashMap;
use crate::coordinator::ConnectionId;
use crate::coordinator::exchange::{OrderingEvent, ReplyTarget};
use crate::coordinator::ordering::{Context, OrderingAction, Outbox};
use crate::coordinator::state::session::Disposition;
use crate::coordinator::subscribers::{Entry, Subscriber};

/// How a forwarded request reached this replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub source: BatchOffset,
    pub reply_address: ReplyAddress,
}

impl PlannedRequest {
    /// Returns `connection` as the subscriber that has submitted this request, here or at its entry replica.
    pub(super) fn create_subscriber(&self, connection: ConnectionId) -> Subscriber {
        let entry = match self.route {
            Some(route) => Entry::Peer(route.source.batch.entry),
            None if self.needs_forwarding() => Entry::Own,
            None => Entry::None,
        };
        Subscriber::from_submission(connection, entry)
    }
}

/// The forwarded requests whose replies a connection has asked for.
struct ReplyFilter {
    address: ReplyAddress,
    reply_key: ReplyKey,
    /// [`Forwarder::hash_key`] of each key, in ascending order. Any connection can subscribe, so a key
    /// takes only 8 bytes. A collision would only add a reply that the client ignores.
    key_hashes: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Forwarder {
    connections: RandomHashMap<ReplyAddress, ConnectionId>,
    filters: RandomHashMap<ConnectionId, ReplyFilter>,
    /// Counts the changes of `filters`.
    version: u64,
    /// The requests for the next batch, each with its number if it is an arrival.
    queue: Vec<(SharedRequest, ReplyAddress, Option<ArrivalNumber>)>,
    queued_bytes: usize,
    /// The time and the size of each batch that a quorum may not have received, and the sum of those sizes.
    sent_batches: VecDeque<(Timestamp, usize)>,
    sent_bytes: usize,
}

impl Forwarder {
    pub fn count_subscribed_connections(&self) -> usize {
        self.filters.len()
    }

    /// Returns the bytes of the requests that are queued, or may still be on the links.
    fn count_unacknowledged_bytes(&mut self, context: &Context) -> usize {
        let time = context.acknowledged_time.max(context.block_clock - STALL_TIMEOUT);
        while let Some((_, byte_count)) = self.sent_batches.pop_front_if(|sent| sent.0 < time) {
            self.sent_bytes -= byte_count;
        }
        self.queued_bytes + self.sent_bytes
    }

    fn remove_connection(&mut self, outbox: &mut Outbox, connection: ConnectionId) {
        if let Some(ReplyFilter { address, .. }) = self.filters.remove(&connection) {
            self.version += 1;
            self.connections.remove(&address);
            outbox.send_to_tracking(OrderingEvent::ReplyTarget(connection, None));
        }
    }

    /// Moves `address` to `connection`. If the connection already has it, its keys are retained.
    fn assign_address(
        &mut self,
        outbox: &mut Outbox,
        connection: ConnectionId,
        address: ReplyAddress,
        reply_key: ReplyKey,
    ) {
        if self.connections.get(&address) == Some(&connection) {
            return;
        }
        self.remove_connection(outbox, connection);
        if let Some(&earlier) = self.connections.get(&address) {
            self.remove_connection(outbox, earlier);
        }
        self.connections.insert(address, connection);
        self.filters.insert(connection, ReplyFilter { address, reply_key, key_hashes: Vec::new() });
    }

    /// Its seed is random, so nobody can choose a key with the hash of another.
    fn hash_key(&self, key: PublicKey) -> u64 {
        self.filters.hasher().hash_one(key)
    }

    /// Adds `keys` up to the limit, and returns the filter of `connection`, if it has an address.
    fn add_keys(&mut self, connection: ConnectionId, keys: &[PublicKey]) -> Option<&ReplyFilter> {
        let keys = keys.iter().take(ReplySubscription::MAX_KEY_COUNT);
        let added = Vec::from_iter(keys.map(|&key| self.hash_key(key)));
        let filter = self.filters.get_mut(&connection)?;
        let hashes = &mut filter.key_hashes;
        for hash in added {
            if hashes.len() < ReplySubscription::MAX_KEY_COUNT
                && let Err(index) = hashes.binary_search(&hash)
            {
                hashes.insert(index, hash);
                self.version += 1;
            }
        }
        Some(filter)
    }

    /// Returns the subscriber of a forwarded `request`, and remembers it in the request's `session`.
    pub fn find_cached_connection(
        &self,
        request: &PlannedRequest,
        session: &mut KnownSession,
    ) -> Option<ConnectionId> {
        let key = (request.route?.reply_address, self.version);
        session.subscription.take_if(|(cached, _)| *cached != key);
        session.subscription.get_or_insert_with(|| (key, self.find_connection(request))).1
    }

    /// Without a branch on their results, these lookups overlap.
    pub fn prefetch_filters(&self, connections: &[ConnectionId]) {
        connections
            .iter()
            .for_each(|connection| _ = std::hint::black_box(self.filters.get(connection)));
    }

    fn find_connection(&self, request: &PlannedRequest) -> Option<ConnectionId> {
        let connection = *self.connections.get(&request.route?.reply_address)?;
        let hash = self.hash_key(request.request.body.key);
        self.filters.get(&connection)?.key_hashes.binary_search(&hash).is_ok().then_some(connection)
    }
}

/// Decodes, hashes and plans a batch. It skips the requests that this build of the service cannot plan.
pub fn decode_batch(
    service: &dyn Service,
    batch: &RequestBatch,
) -> Result<Vec<UnverifiedRequest>, DecodeError> {
    let bytes = batch.get_bytes();
    let (mut remaining, mut requests) = (&bytes[..], Vec::new());
    for _ in 0..decode_prefix::<u32>(&mut remaining)? {
        let ForwardedRequest { reply_address, call_progress, request: () } =
            decode_prefix(&mut remaining)?;
        let offset = bytes.len() - remaining.len();
        let request: Request = decode_prefix(&mut remaining)?;
        let encoding = match request.body.command {
            // A request's length affects the replicated state, so no field of a command may vary it.
            Command::Admin(_) => encode(&request),
            _ => bytes.slice(offset..bytes.len() - remaining.len()),
        };
        let digest = request.compute_digest();
        if let Ok(planned) = PlannedRequest::from_parts(service, request, digest, encoding) {
            let source = BatchOffset { batch: batch.get_id(), offset: offset as u32 };
            let route = Some(Route { source, reply_address });
            requests.push(UnverifiedRequest(Box::new(PlannedRequest {
                call_progress,
                route,
                ..planned
            })));
        }
    }
    decode::<()>(remaining).map(|()| requests)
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
            self.forwarder.assign_address(outbox, connection, address, proof.derive_reply_key());
        }
        let Some(filter) = self.forwarder.add_keys(connection, &subscription.keys) else { return };
        let target = ReplyTarget { key: filter.reply_key, options: subscription.options };
        outbox.send_to_tracking(OrderingEvent::ReplyTarget(connection, Some(target)));
        // A client does not wait for the confirmation of options alone.
        if subscription.proof.is_some() || !subscription.keys.is_empty() {
            let key_count = filter.key_hashes.len() as u32;
            outbox.send_to_client(connection, ServerMessage::Subscribed { key_count });
        }
    }

    pub fn handle_closed_connection(&mut self, outbox: &mut Outbox, connection: ConnectionId) {
        self.forwarder.remove_connection(outbox, connection);
    }

    /// Adds a request that was just admitted to the next batch. It is pooled unless it has a `number`.
    pub(super) fn forward_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        request: SharedRequest,
        number: Option<ArrivalNumber>,
    ) {
        let forwarded_bytes = self.pool.get_forwarded_bytes() + self.arrivals.get_forwarded_bytes();
        let unacknowledged_bytes = self.forwarder.count_unacknowledged_bytes(context);
        let has_capacity = !context.conditions.is_draining
            && self.byte_window.can_forward(forwarded_bytes, unacknowledged_bytes, context.now);
        let Some(filter) = self.forwarder.filters.get(&connection).filter(|_| has_capacity) else {
            let message = ServerMessage::NotForwarded { request_digest: request.digest };
            return outbox.send_to_client(connection, message);
        };
        let byte_count = request.byte_count + size_of::<ForwardedRequest<()>>();
        match number {
            Some(number) => self.arrivals.mark_forwarded(number, byte_count),
            None => self.pool.mark_forwarded(request.digest, byte_count),
        }
        self.forwarder.queue.push((request, filter.address, number));
        self.forwarder.queued_bytes += byte_count;
        if self.forwarder.queued_bytes >= RequestBatch::TARGET_BYTES {
            self.send_batch(context, outbox);
        }
    }

    pub(super) fn send_batch(&mut self, context: &Context, outbox: &mut Outbox) {
        let Forwarder { queue, queued_bytes, sent_batches, sent_bytes, .. } = &mut self.forwarder;
        if queue.is_empty() {
            return;
        }
        sent_batches.push_back((context.block_clock, *queued_bytes));
        *sent_bytes += *queued_bytes;
        let (mut bytes, mut offsets) =
            (Vec::with_capacity(size_of::<u32>() + std::mem::take(queued_bytes)), Vec::new());
        append_encoded(&mut bytes, &(queue.len() as u32));
        for &(ref planned, reply_address, _) in &*queue {
            let (call_progress, request) = (planned.call_progress, EncodedValue(&planned.encoding));
            append_encoded(&mut bytes, &ForwardedRequest { reply_address, call_progress, request });
            offsets.push((bytes.len() - planned.encoding.len()) as u32);
        }
        let (batch, mut arrivals) =
            (RequestBatch::new(context.config.replica, bytes.into()), Vec::new());
        for ((request, _, number), offset) in queue.drain(..).zip(offsets) {
            match number.filter(|&number| self.arrivals.get(number).is_some()) {
                Some(number) => arrivals.push((offset, number)),
                None => self
                    .pool
                    .set_source(request.digest, BatchOffset { batch: batch.get_id(), offset }),
            }
        }
        self.arrivals.add_batch(batch.get_id(), arrivals);
        outbox.push(OrderingAction::Forward(batch));
    }

    /// Admits the requests of one batch. Returns how many of them needed no signature check.
    pub fn handle_forwarded_batch(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        batch: &PlannedBatch,
    ) -> usize {
        let (mut subscribed, mut redundant_count) = (BTreeSet::new(), 0);
        let (requests, mut arrivals) = (batch.get_requests(), Vec::new());
        for (index, request) in requests.iter().enumerate() {
            self.prefetch_batch_group(context, batch, index);
            if let Some(number) = self.try_add_arrival(context, batch, index, None) {
                arrivals.extend(request.route.map(|route| (route.source.offset, number)));
                outbox.notify_work();
            } else if !self.pool_forwarded_request(
                context,
                outbox,
                batch.share_request(index),
                &mut subscribed,
            ) {
                redundant_count += 1;
            }
        }
        if let Some(route) = requests.first().and_then(|request| request.route) {
            self.arrivals.add_batch(route.source.batch, arrivals);
        }
        redundant_count
    }

    /// Returns whether `request` is new, or a later attempt.
    ///
    /// An ordered request subscribes only while it has no result, and if it is not among the `subscribed`
    /// of its batch. Otherwise a faulty entry replica could repeat it, and make all replicas flood any
    /// client with its reply.
    fn pool_forwarded_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        request: SharedRequest,
        subscribed: &mut BTreeSet<Sequence>,
    ) -> bool {
        let (digest, connection) = (request.digest, self.forwarder.find_connection(&request));
        let subscriber = connection.map(|connection| request.create_subscriber(connection));
        if let Some(number) = self.find_repeated_arrival(&request)
            && subscriber.is_none_or(|it| self.arrivals.try_subscribe(number, it))
        {
            return false;
        }
        let client = find_new_request_client(context, &self.recent_reads, &request);
        if !matches!(client, Err(Disposition::Duplicate(..))) {
            self.prepare_pool_lookup(context, request.request.body.id, digest);
        }
        if let Some(pooled) = self.pool.get_mut(digest) {
            subscriber.inspect(|&subscriber| pooled.subscribers.add(subscriber));
            if client.is_ok() && request.supersedes(&pooled.request) {
                self.pool.update_attempt(&request, context.block_clock);
                return true;
            }
        } else if let Ok(record) = client {
            self.admit_request(context, outbox, subscriber, record, request);
            return true;
        }
        if let (Err(ordered @ Disposition::Duplicate(sequence, slot)), Some(subscriber)) =
            (&client, subscriber)
            && slot.0.get().is_none()
            && subscribed.insert(*sequence)
        {
            self.answer_subscriber(outbox, subscriber, digest, ordered);
        }
        false
    }
}
