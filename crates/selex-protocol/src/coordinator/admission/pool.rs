//! Verified requests that wait to be ordered, in weighted fair order across clients.
//!
//! Within its class, each request gets a start-time fair queueing tag. A client's requests for one object form a
//! lane, and only lane heads are ranked, so a blocked object costs a proposer one step. Requests
//! are ranked only when a proposer visits them, so other replicas spend nothing on the order.
//!
//! A short backlog is served in arrival order. Strict fair order would make the busiest client wait
//! until the whole backlog has drained, which takes many times as long as the stall that caused it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use selex_types::{ClientId, Digest, LocalTime, ObjectId, Request, Timestamp, prefetch};
use slab::Slab;
use smallvec::SmallVec;

use super::PlannedRequest;
use super::prefetching::Group;
use crate::RandomHashMap;
use crate::coordinator::ConnectionId;

/// Beyond this, only clients that hold less than an equal share are admitted.
const POOL_BYTES: usize = 128 << 20;
const CLIENT_BYTES_PER_WEIGHT: usize = 8 << 20;
const MAX_SUBSCRIBER_COUNT: usize = 8;
/// Requests are ranked after this many arrivals even without a proposal.
const MAX_UNRANKED_COUNT: usize = 16_384;
/// A request does not advance its client's tags while the time for the client's pooled requests,
/// and for all of its class, is below these limits.
const CLIENT_BURST_NS: u64 = 8_000_000;
const CLASS_BURST_NS: u64 = 200_000_000;
/// A request is expected to wait for at most this many times the backlog that it finds.
const MAX_PASSING_FACTOR: u64 = 16;

/// The connections that wait for one request's reply, each with whether it has polled.
#[derive(Default)]
pub(crate) struct Subscribers(pub SmallVec<[(ConnectionId, bool); 1]>);

impl Subscribers {
    /// Never displaces a subscriber. A connection beyond the limit gets the reply by a later poll.
    pub fn add(&mut self, connection: ConnectionId, has_polled: bool) {
        if let Some(known) = self.0.iter_mut().find(|(known, _)| *known == connection) {
            known.1 |= has_polled;
        } else if self.0.len() < MAX_SUBSCRIBER_COUNT {
            self.0.push((connection, has_polled));
        }
    }
}

/// Each class is served before the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Class {
    /// An administrator's command.
    Administration,
    Normal,
    Low,
}

/// How a request is queued.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub client: ClientId,
    pub class: Class,
    pub weight: u16,
    /// The cluster's time for the request.
    pub time_ns: u64,
}

/// The class, the virtual start time, and the arrival number.
type Tag = (Class, u64, u64);
type Lane = (ClientId, Class, Option<ObjectId>);

pub(super) struct PooledRequest {
    /// The latest attempt.
    pub request: Arc<PlannedRequest>,
    pub subscribers: Subscribers,
    pub arrived_at: LocalTime,
    pub demand: Demand,
    /// [`Pool::estimate_wait`] on its arrival.
    pub estimated_wait: Duration,
    tag: Tag,
    /// Copies, so that lookups and scans need not read `request`.
    digest: Digest,
    deadline: Timestamp,
    /// `None` until the request is ranked.
    lane: Option<Lane>,
    /// The indexes of its neighbors in its lane.
    previous: Option<usize>,
    next: Option<usize>,
}

/// What one client has in one class.
#[derive(Default)]
struct ClientUsage {
    byte_count: usize,
    time_ns: u64,
    /// What the client adds to [`ClassUsage::weight`].
    weight: u64,
    next_start: u64,
}

#[derive(Default)]
struct ClassUsage {
    byte_count: usize,
    time_ns: u64,
    /// The sum of the weights of the clients that have a request here.
    weight: u64,
    virtual_time: u64,
}

impl PooledRequest {
    /// Replaces the attempt by `request` if that is newer, and keeps its position.
    pub fn update_attempt(&mut self, request: Arc<PlannedRequest>) {
        if request.supersedes(&self.request) {
            self.deadline = request.get_deadline();
            self.request = request;
        }
    }
}

/// A proposer's decision on one pooled request.
pub(super) enum Visit {
    /// The request is in this block or an ancestor, or has expired, so its lane goes on.
    Continue,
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
    clients: RandomHashMap<(ClientId, Class), ClientUsage>,
    classes: [ClassUsage; 3],
    /// No request has an earlier deadline.
    earliest_deadline: Timestamp,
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

    /// Returns the pooled request if it is the attempt `request`, whose signature is then checked.
    pub fn find_attempt(&self, digest: Digest, request: &Request) -> Option<&Arc<PlannedRequest>> {
        let pooled = &self.get(digest)?.request;
        pooled.is_same_attempt(request).then_some(pooled)
    }

    /// Prefetches the entries that probably have `digests`.
    pub fn prefetch_entries(&self, digests: impl Iterator<Item = Digest>) {
        let find_bucket = |digest| self.indexes.iter_hash(self.hasher.hash_one(digest)).next();
        let buckets: Group<_> = digests.filter_map(find_bucket).collect();
        buckets.into_iter().for_each(|&index| prefetch(&self.requests[index as usize]));
    }

    pub fn prefetch_usage(&self, client: ClientId) {
        self.clients.get(&(client, Class::Normal)).inspect(|&usage| prefetch(usage));
    }

    pub fn iter(&self) -> impl Iterator<Item = &PooledRequest> {
        self.requests.iter().map(|(_, pooled)| pooled)
    }

    /// Returns the cluster's time for the pooled requests that would be served
    /// before a new one.
    pub fn estimate_wait(&self, demand: Demand) -> Duration {
        let (earlier, own) = self.classes.split_at(demand.class as usize);
        let own_wait_ns = match self.clients.get(&(demand.client, demand.class)) {
            // While its client's queue drains, every other client gets at most its share.
            Some(usage) if usage.weight > 0 => {
                usage.time_ns.saturating_mul(own[0].weight) / usage.weight
            }
            _ => demand.time_ns.saturating_mul(own[0].weight) / u64::from(demand.weight),
        };
        let earlier_ns: u64 = earlier.iter().map(|class| class.time_ns).sum();
        // A client that has had more than its share is passed by later arrivals too, until the
        // virtual time reaches its tag. That lasts only while the class has a backlog.
        let next_start =
            self.clients.get(&(demand.client, demand.class)).map_or(0, |usage| usage.next_start);
        let lead_ns = next_start.saturating_sub(own[0].virtual_time).saturating_mul(own[0].weight);
        let wait_ns =
            own_wait_ns.min(own[0].time_ns).max(lead_ns.min(MAX_PASSING_FACTOR * own[0].time_ns));
        Duration::from_nanos(earlier_ns + wait_ns)
    }

    /// Returns whether the client's and its class's limits on memory allow another request.
    pub fn has_space(&self, demand: Demand, client_count: usize) -> bool {
        let limit = if self.classes[demand.class as usize].byte_count < POOL_BYTES {
            CLIENT_BYTES_PER_WEIGHT * usize::from(demand.weight)
        } else {
            POOL_BYTES / client_count.max(1)
        };
        let usage = self.clients.get(&(demand.client, demand.class));
        usage.is_none_or(|usage| usage.byte_count < limit)
    }

    /// Returns the requests whose deadlines precede `time`. The caller must remove them.
    pub fn list_expired(&mut self, time: Timestamp) -> Vec<Digest> {
        let mut expired = Vec::new();
        if self.earliest_deadline < time {
            self.earliest_deadline = Timestamp(u64::MAX);
            for (_, pooled) in &self.requests {
                if pooled.deadline < time {
                    expired.push(pooled.digest);
                } else {
                    self.earliest_deadline = self.earliest_deadline.min(pooled.deadline);
                }
            }
        }
        expired
    }

    /// Adds a request that is not in the pool.
    pub fn insert(
        &mut self,
        request: Arc<PlannedRequest>,
        demand: Demand,
        now: LocalTime,
    ) -> &mut PooledRequest {
        let (digest, deadline) = (request.digest, request.get_deadline());
        let estimated_wait = self.estimate_wait(demand);
        let usage = self.clients.entry((demand.client, demand.class)).or_default();
        let class = &mut self.classes[demand.class as usize];
        if usage.weight == 0 {
            usage.weight = demand.weight.into();
            class.weight += usage.weight;
        }
        usage.byte_count += request.get_pooled_bytes();
        class.byte_count += request.get_pooled_bytes();
        usage.time_ns += demand.time_ns;
        class.time_ns += demand.time_ns;
        let is_burst = usage.time_ns <= CLIENT_BURST_NS && class.time_ns <= CLASS_BURST_NS;
        let start = usage.next_start.max(class.virtual_time);
        usage.next_start = if is_burst { start } else { start + get_virtual_duration(demand) };
        self.earliest_deadline = self.earliest_deadline.min(deadline);
        self.arrival_count += 1;
        let tag = (demand.class, start, self.arrival_count);
        if self.unranked.len() == MAX_UNRANKED_COUNT {
            self.rank_requests();
        }
        let index = self.requests.insert(PooledRequest {
            request,
            subscribers: Subscribers::default(),
            arrived_at: now,
            tag,
            demand,
            estimated_wait,
            digest,
            deadline,
            lane: None,
            previous: None,
            next: None,
        });
        let hash_index = |&index: &u32| self.hasher.hash_one(self.requests[index as usize].digest);
        self.indexes.insert_unique(self.hasher.hash_one(digest), index as u32, hash_index);
        self.unranked.push(index);
        &mut self.requests[index]
    }

    pub fn remove(&mut self, digest: Digest) -> Option<PooledRequest> {
        let is_match = |&index: &u32| self.requests[index as usize].digest == digest;
        let (index, _) =
            self.indexes.find_entry(self.hasher.hash_one(digest), is_match).ok()?.remove();
        let pooled = self.requests.remove(index as usize);
        self.unlink_request(&pooled);
        // A request that passes its client's blocked lane has a late tag. A jump to that tag would
        // put other clients' next requests behind the whole lane.
        let demand = pooled.demand;
        let class = &mut self.classes[demand.class as usize];
        let latest = class.virtual_time + get_virtual_duration(demand);
        class.virtual_time = pooled.tag.1.clamp(class.virtual_time, latest);
        let usage = self.clients.entry((demand.client, demand.class)).or_default();
        usage.byte_count -= pooled.request.get_pooled_bytes();
        class.byte_count -= pooled.request.get_pooled_bytes();
        usage.time_ns -= demand.time_ns;
        class.time_ns -= demand.time_ns;
        if usage.byte_count == 0 {
            class.weight -= std::mem::take(&mut usage.weight);
        }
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
                Visit::Continue => successors.extend(self.find_next(pooled).map(Reverse)),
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
            let lane = *pooled.lane.insert(get_lane(pooled));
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

fn get_lane(pooled: &PooledRequest) -> Lane {
    let mut objects = pooled.request.plan.accesses.iter().map(|access| access.object);
    (pooled.demand.client, pooled.demand.class, objects.find(|object| !object.is_shared()))
}

fn get_virtual_duration(demand: Demand) -> u64 {
    demand.time_ns / u64::from(demand.weight)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use selex_types::RequestNumber;

    use super::*;
    use crate::coordinator::testing::create_planned_request;

    const REQUEST_TIME: Duration = Duration::from_millis(3);

    fn create_demand(client: u32, class: Class) -> Demand {
        let time_ns = REQUEST_TIME.as_nanos() as u64;
        Demand { client: ClientId(client), class, weight: 1, time_ns }
    }

    fn insert_request(pool: &mut Pool, demand: Demand, object: u64) -> &mut PooledRequest {
        let number = RequestNumber(pool.arrival_count);
        let planned = create_planned_request(demand.client, number, ObjectId(object));
        pool.insert(Arc::new(planned), demand, LocalTime(0))
    }

    #[test]
    fn requests_are_visited_by_tag_and_a_skipped_lane_only_once() {
        let (mut random, mut pool) = (StdRng::seed_from_u64(1), Pool::default());
        let mut expected: BTreeMap<Tag, (Digest, Lane)> = BTreeMap::new();
        for _ in 0..3000 {
            let class = [Class::Normal, Class::Low][random.random_range(0..2)];
            let demand = create_demand(random.random_range(0..3), class);
            let pooled = insert_request(&mut pool, demand, random.random_range(0..3));
            let skipped = get_lane(pooled);
            expected.insert(pooled.tag, (pooled.digest, skipped));
            while let Some(&tag) = expected.keys().nth(random.random_range(0..200)) {
                pool.remove(expected.remove(&tag).unwrap().0).unwrap();
            }
            if random.random_ratio(1, 10) {
                let mut visited = Vec::new();
                pool.visit_requests(|pooled| {
                    visited.push(pooled.digest);
                    if pooled.lane == Some(skipped) { Visit::SkipLane } else { Visit::Continue }
                });
                let mut is_first = true;
                let reachable = (expected.values())
                    .filter(|(_, lane)| *lane != skipped || std::mem::take(&mut is_first));
                assert_eq!(visited, reachable.map(|(digest, _)| *digest).collect::<Vec<_>>());
            }
        }
    }

    #[test]
    fn backlog_adds_to_the_wait_of_its_own_client_and_of_later_classes() {
        let mut pool = Pool::default();
        (0..100).for_each(|_| _ = insert_request(&mut pool, create_demand(1, Class::Normal), 0));
        let get_wait = |client, class| pool.estimate_wait(create_demand(client, class));
        assert_eq!(get_wait(1, Class::Normal), 100 * REQUEST_TIME);
        assert_eq!(get_wait(2, Class::Normal), REQUEST_TIME);
        assert_eq!(get_wait(2, Class::Low), 100 * REQUEST_TIME);
        assert_eq!(get_wait(1, Class::Administration), Duration::ZERO);
    }

    #[test]
    fn polls_do_not_displace_a_subscriber() {
        let mut subscribers = Subscribers::default();
        subscribers.add(ConnectionId(0), false);
        (1..100).for_each(|connection| subscribers.add(ConnectionId(connection), true));
        assert_eq!(subscribers.0.len(), MAX_SUBSCRIBER_COUNT);
        assert_eq!(subscribers.0[0], (ConnectionId(0), false));
    }
}
