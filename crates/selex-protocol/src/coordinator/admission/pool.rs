//! Verified requests that wait to be ordered, in weighted fair order across clients.
//!
//! Each request gets a start-time fair queueing tag. A client's requests for one object form a
//! lane, and only lane heads are ranked, so a blocked object costs a proposer one step. Requests
//! are ranked only when a proposer visits them, so other replicas spend nothing on the order.
//!
//! A short backlog is served in arrival order. Strict fair order would make the busiest client wait
//! until the whole backlog has drained, which takes many times as long as the stall that caused it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use selex_types::{ClientId, Digest, LocalTime, ObjectId, prefetch};
use slab::Slab;
use smallvec::SmallVec;

use super::prefetching::Group;
use super::{ConnectionId, PlannedRequest};
use crate::RandomHashMap;

/// Beyond this, only clients that hold less than an equal share are admitted.
const POOL_BYTES: usize = 128 << 20;
const CLIENT_BYTES_PER_WEIGHT: usize = 8 << 20;
const MAX_SUBSCRIBER_COUNT: usize = 4;
/// Requests are ranked after this many arrivals even without a proposal.
const MAX_UNRANKED_COUNT: usize = 16_384;
/// Keeps the integer division of a cost by a weight precise.
const TAG_SCALE: u64 = 1024;
/// A request does not advance its client's tags while the client's pooled cost and the whole pool's
/// cost are below these limits.
const CLIENT_BURST_COST_US: u64 = 64_000;
const POOL_BURST_COST_US: u64 = 1_500_000;

/// The connections that wait for one request's reply, each with whether it has polled.
#[derive(Default)]
pub(crate) struct Subscribers(pub SmallVec<[(ConnectionId, bool); 1]>);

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
    pub arrived_at: LocalTime,
    tag: Tag,
    /// The request's cost divided by its client's weight.
    virtual_duration: u64,
    /// A copy, so that a lookup need not read `request`.
    digest: Digest,
    /// `None` until the request is ranked.
    lane: Option<Lane>,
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
    /// Indexes of `requests`, by the hash of their digests.
    indexes: HashTable<u32>,
    hasher: RandomState,
    /// Has the index of every request that is not ranked, and those of some that were removed.
    unranked: Vec<usize>,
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
        Some(&self.requests[self.find_index(digest)?])
    }

    pub fn get_mut(&mut self, digest: Digest) -> Option<&mut PooledRequest> {
        let index = self.find_index(digest)?;
        Some(&mut self.requests[index])
    }

    pub fn contains(&self, digest: Digest) -> bool {
        self.find_index(digest).is_some()
    }

    /// Prefetches the entries that probably have `digests`.
    pub fn prefetch_entries(&self, digests: impl Iterator<Item = Digest>) {
        let find_bucket = |digest| self.indexes.iter_hash(self.hasher.hash_one(digest)).next();
        let buckets: Group<_> = digests.filter_map(find_bucket).collect();
        buckets.into_iter().for_each(|&index| prefetch(&self.requests[index as usize]));
    }

    pub fn prefetch_usage(&self, client: ClientId) {
        self.clients.get(&client).inspect(|&usage| prefetch(usage));
    }

    pub fn iter(&self) -> impl Iterator<Item = &PooledRequest> {
        self.requests.iter().map(|(_, pooled)| pooled)
    }

    /// Adds a request that is not in the pool, unless its client's quota or the pool is full.
    pub fn insert(
        &mut self,
        request: Arc<PlannedRequest>,
        weight: u16,
        client_count: usize,
        now: LocalTime,
    ) -> Option<&mut PooledRequest> {
        let (client, digest) = (request.request.body.id.client, request.digest);
        let usage = self.clients.entry(client).or_default();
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
        if self.unranked.len() == MAX_UNRANKED_COUNT {
            self.rank_requests();
        }
        let index = self.requests.insert(PooledRequest {
            request,
            subscribers: Subscribers::default(),
            arrived_at: now,
            tag,
            virtual_duration,
            digest,
            lane: None,
            previous: None,
            next: None,
        });
        let hash_index = |&index: &u32| self.hasher.hash_one(self.requests[index as usize].digest);
        self.indexes.insert_unique(self.hasher.hash_one(digest), index as u32, hash_index);
        self.unranked.push(index);
        Some(&mut self.requests[index])
    }

    pub fn remove(&mut self, digest: Digest) -> Option<PooledRequest> {
        let is_match = |&index: &u32| self.requests[index as usize].digest == digest;
        let (index, _) =
            self.indexes.find_entry(self.hasher.hash_one(digest), is_match).ok()?.remove();
        let pooled = self.requests.remove(index as usize);
        self.unlink_request(&pooled);
        // A request that passes its client's blocked lane has a late tag. A jump to that tag would
        // put other clients' next requests behind the whole lane.
        self.virtual_time =
            pooled.tag.0.clamp(self.virtual_time, self.virtual_time + pooled.virtual_duration);
        self.byte_count -= pooled.request.get_charged_bytes();
        self.cost_us -= pooled.request.get_charged_cost_us();
        let usage = self.clients.entry(pooled.request.request.body.id.client).or_default();
        usage.byte_count -= pooled.request.get_charged_bytes();
        usage.cost_us -= pooled.request.get_charged_cost_us();
        Some(pooled)
    }

    /// Offers requests to `visit` in fair order.
    pub fn visit_requests(&mut self, mut visit: impl FnMut(&PooledRequest) -> Visit) {
        self.rank_requests();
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

    fn find_index(&self, digest: Digest) -> Option<usize> {
        let is_match = |&index: &u32| self.requests[index as usize].digest == digest;
        self.indexes.find(self.hasher.hash_one(digest), is_match).map(|&index| index as usize)
    }

    /// Appends each request that is not ranked to its lane.
    fn rank_requests(&mut self) {
        let pooled =
            self.unranked.drain(..).filter_map(|index| Some((self.requests.get(index)?, index)));
        let unranked = pooled.filter(|(pooled, _)| pooled.lane.is_none());
        let mut unranked: Vec<_> = unranked.map(|(pooled, index)| (pooled.tag, index)).collect();
        unranked.sort_unstable();
        unranked.dedup();
        // A client's tags increase, so each request is last in its lane.
        for (tag, index) in unranked {
            let pooled = &mut self.requests[index];
            let lane = *pooled.lane.insert(get_lane(&pooled.request));
            pooled.previous = self.tails.insert(lane, index);
            match pooled.previous {
                Some(previous) => self.requests[previous].next = Some(index),
                None => drop(self.heads.insert(tag, index)),
            }
        }
    }

    /// Closes the gap that `removed` has left in its lane.
    fn unlink_request(&mut self, removed: &PooledRequest) {
        let Some(lane) = removed.lane else { return };
        match removed.previous {
            Some(previous) => self.requests[previous].next = removed.next,
            None => {
                self.heads.remove(&removed.tag);
                self.heads.extend(self.find_next(removed));
            }
        }
        match (removed.previous, removed.next) {
            (previous, Some(next)) => self.requests[next].previous = previous,
            (Some(previous), None) => drop(self.tails.insert(lane, previous)),
            (None, None) => drop(self.tails.remove(&lane)),
        }
    }
}

fn get_lane(request: &PlannedRequest) -> Lane {
    let mut objects = request.plan.accesses.iter().map(|access| access.object);
    (request.request.body.id.client, objects.find(|object| !object.is_shared()))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use selex_types::{
        Access, AccessMode, Command, Plan, PublicKey, Request, RequestBody, RequestId,
        RequestNumber, SessionId, Signature,
    };

    use super::*;

    fn create_request(client: ClientId, number: u64, object: ObjectId) -> Arc<PlannedRequest> {
        let body = RequestBody {
            id: RequestId { client, session: SessionId(0), number: RequestNumber(number) },
            key: PublicKey([0; 32]),
            acknowledged: RequestNumber(0),
            terms: None,
            command: Command::Acknowledge,
        };
        let request = Request { body, signature: Signature([0; 64]) };
        let accesses = vec![Access { object, mode: AccessMode::Write }];
        let plan = Plan { accesses, cost_us: 20_000, max_reply_bytes: 0 };
        Arc::new(PlannedRequest {
            digest: request.compute_digest(),
            request,
            plan,
            byte_count: 0,
            required_logic_version: selex_types::LogicVersion::INITIAL,
        })
    }

    #[test]
    fn requests_are_visited_by_tag_and_a_skipped_lane_only_once() {
        let (mut random, mut pool) = (StdRng::seed_from_u64(1), Pool::default());
        let mut expected: BTreeMap<Tag, (Digest, Lane)> = BTreeMap::new();
        for number in 0..3000 {
            let (client, object) = (random.random_range(0..3), random.random_range(0..3));
            let request = create_request(ClientId(client), number, ObjectId(object));
            let pooled = pool.insert(request, 1, 3, LocalTime(0)).unwrap();
            expected.insert(pooled.tag, (pooled.digest, get_lane(&pooled.request)));
            while let Some(&tag) = expected.keys().nth(random.random_range(0..200)) {
                pool.remove(expected.remove(&tag).unwrap().0).unwrap();
            }
            if random.random_ratio(1, 10) {
                let (skipped, mut visited) = ((ClientId(client), Some(ObjectId(object))), vec![]);
                pool.visit_requests(|pooled| {
                    visited.push(pooled.digest);
                    if pooled.lane == Some(skipped) { Visit::SkipLane } else { Visit::Included }
                });
                let mut is_first = true;
                let reachable = (expected.values())
                    .filter(|(_, lane)| *lane != skipped || std::mem::take(&mut is_first));
                assert_eq!(visited, reachable.map(|(digest, _)| *digest).collect::<Vec<_>>());
            }
        }
    }
}
