//! Verified requests that wait to be ordered, in weighted fair order across clients.
//!
//! Each request gets a start-time fair queueing tag. A client's requests for one object form a
//! lane, and only lane heads are ranked, so a blocked object costs a proposer one step.
//!
//! A short backlog is served in arrival order. Strict fair order would make the busiest client wait
//! until the whole backlog has drained, which takes many times as long as the stall that caused it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use selex_types::{ClientId, Digest, ObjectId, Timestamp};
use slab::Slab;
use smallvec::SmallVec;

use super::{ConnectionId, PlannedRequest};
use crate::RandomHashMap;

/// Beyond this, only clients that hold less than an equal share are admitted.
const POOL_BYTES: usize = 128 << 20;
const CLIENT_BYTES_PER_WEIGHT: usize = 8 << 20;
const MAX_SUBSCRIBER_COUNT: usize = 4;
/// Keeps the integer division of a cost by a weight precise.
const TAG_SCALE: u64 = 1024;
/// A request does not advance its client's tags while the client's pooled cost and the whole pool's
/// cost are below these limits.
const CLIENT_BURST_COST_US: u64 = 64_000;
const POOL_BURST_COST_US: u64 = 1_500_000;

/// The connections that wait for one request's reply, each with whether it has polled.
#[derive(Default)]
pub(super) struct Subscribers(pub SmallVec<[(ConnectionId, bool); 1]>);

impl Subscribers {
    pub fn add(&mut self, connection: ConnectionId, has_polled: bool) {
        if let Some(known) = self.0.iter_mut().find(|(known, _)| *known == connection) {
            known.1 |= has_polled;
            return;
        }
        if self.0.len() == MAX_SUBSCRIBER_COUNT {
            self.0.remove(0);
        }
        self.0.push((connection, has_polled));
    }
}

/// The virtual start time, then the arrival number.
type Tag = (u64, u64);
type Lane = (ClientId, Option<ObjectId>);

pub(super) struct PooledRequest {
    pub request: Arc<PlannedRequest>,
    pub subscribers: Subscribers,
    pub arrived_at: Timestamp,
    tag: Tag,
    /// The request's cost divided by its client's weight.
    virtual_duration: u64,
    lane: Lane,
    /// The indexes of its neighbors in its lane.
    previous: Option<usize>,
    next: Option<usize>,
}

#[derive(Default)]
struct ClientUsage {
    byte_count: usize,
    cost_us: u64,
    next_start: u64,
}

/// A proposer's decision on one pooled request.
pub(super) enum Visit {
    /// The request is in this block or an ancestor, so its lane goes on.
    Included,
    SkipLane,
    Stop,
}

#[derive(Default)]
pub(super) struct Pool {
    requests: Slab<PooledRequest>,
    indexes: RandomHashMap<Digest, usize>,
    /// The indexes of the first and the last request of each lane.
    heads: BTreeMap<Tag, usize>,
    tails: RandomHashMap<Lane, usize>,
    clients: RandomHashMap<ClientId, ClientUsage>,
    byte_count: usize,
    cost_us: u64,
    virtual_time: u64,
    arrival_count: u64,
}

impl Pool {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn get(&self, digest: Digest) -> Option<&PooledRequest> {
        Some(&self.requests[*self.indexes.get(&digest)?])
    }

    pub fn get_mut(&mut self, digest: Digest) -> Option<&mut PooledRequest> {
        Some(&mut self.requests[*self.indexes.get(&digest)?])
    }

    pub fn contains(&self, digest: Digest) -> bool {
        self.indexes.contains_key(&digest)
    }

    pub fn iter(&self) -> impl Iterator<Item = &PooledRequest> {
        self.requests.iter().map(|(_, pooled)| pooled)
    }

    /// Returns when the request that is next in fair order arrived.
    pub fn get_next_arrival(&self) -> Option<Timestamp> {
        self.heads.first_key_value().map(|(_, &index)| self.requests[index].arrived_at)
    }

    /// Adds a request that is not in the pool, unless its client's quota or the pool is full.
    pub fn insert(
        &mut self,
        request: Arc<PlannedRequest>,
        weight: u16,
        client_count: usize,
        now: Timestamp,
    ) -> Option<&mut PooledRequest> {
        let (lane, digest) = (get_lane(&request), request.digest);
        let usage = self.clients.entry(lane.0).or_default();
        let client_limit = if self.byte_count < POOL_BYTES {
            CLIENT_BYTES_PER_WEIGHT * usize::from(weight)
        } else {
            POOL_BYTES / client_count.max(1)
        };
        if usage.byte_count >= client_limit {
            return None;
        }
        usage.byte_count += request.get_charged_bytes();
        self.byte_count += request.get_charged_bytes();
        usage.cost_us += request.get_charged_cost_us();
        self.cost_us += request.get_charged_cost_us();
        let is_burst = usage.cost_us <= CLIENT_BURST_COST_US && self.cost_us <= POOL_BURST_COST_US;
        let start = usage.next_start.max(self.virtual_time);
        let virtual_duration = request.get_charged_cost_us() * TAG_SCALE / u64::from(weight.max(1));
        usage.next_start = if is_burst { start } else { start + virtual_duration };
        self.arrival_count += 1;
        let tag = (start, self.arrival_count);
        // A client's tags increase, so the request is last in its lane.
        let index = self.requests.vacant_key();
        let previous = self.tails.insert(lane, index);
        match previous {
            Some(previous) => self.requests[previous].next = Some(index),
            None => drop(self.heads.insert(tag, index)),
        }
        self.indexes.insert(digest, index);
        self.requests.insert(PooledRequest {
            request,
            subscribers: Subscribers::default(),
            arrived_at: now,
            tag,
            virtual_duration,
            lane,
            previous,
            next: None,
        });
        Some(&mut self.requests[index])
    }

    pub fn remove(&mut self, digest: Digest) -> Option<PooledRequest> {
        let pooled = self.requests.remove(self.indexes.remove(&digest)?);
        self.unlink_request(&pooled);
        // A request that passes its client's blocked lane has a late tag. A jump to that tag would
        // put other clients' next requests behind the whole lane.
        self.virtual_time =
            pooled.tag.0.clamp(self.virtual_time, self.virtual_time + pooled.virtual_duration);
        self.byte_count -= pooled.request.get_charged_bytes();
        self.cost_us -= pooled.request.get_charged_cost_us();
        let usage = self.clients.entry(pooled.lane.0).or_default();
        usage.byte_count -= pooled.request.get_charged_bytes();
        usage.cost_us -= pooled.request.get_charged_cost_us();
        Some(pooled)
    }

    /// Offers requests to `visit` in fair order.
    pub fn visit_requests(&self, mut visit: impl FnMut(&PooledRequest) -> Visit) {
        let mut heads = self.heads.iter().map(|(&tag, &index)| (tag, index)).peekable();
        let mut successors = BinaryHeap::new();
        loop {
            let is_before_successors =
                |head: &_| successors.peek().is_none_or(|Reverse(successor)| head < successor);
            let next = heads.next_if(is_before_successors).or_else(|| Some(successors.pop()?.0));
            let Some((_, index)) = next else { return };
            let pooled = &self.requests[index];
            match visit(pooled) {
                Visit::Included => successors.extend(self.find_next(pooled).map(Reverse)),
                Visit::SkipLane => {}
                Visit::Stop => return,
            }
        }
    }

    fn find_next(&self, pooled: &PooledRequest) -> Option<(Tag, usize)> {
        pooled.next.map(|next| (self.requests[next].tag, next))
    }

    /// Closes the gap that `removed` has left in its lane.
    fn unlink_request(&mut self, removed: &PooledRequest) {
        match removed.previous {
            Some(previous) => self.requests[previous].next = removed.next,
            None => {
                self.heads.remove(&removed.tag);
                self.heads.extend(self.find_next(removed));
            }
        }
        match (removed.previous, removed.next) {
            (previous, Some(next)) => self.requests[next].previous = previous,
            (Some(previous), None) => drop(self.tails.insert(removed.lane, previous)),
            (None, None) => drop(self.tails.remove(&removed.lane)),
        }
    }
}

fn get_lane(request: &PlannedRequest) -> Lane {
    let mut objects = request.plan.accesses.iter().map(|access| access.object);
    (request.request.body.id.client, objects.find(|object| !object.is_shared()))
}
