//! Verified requests that wait to be ordered, apart from the arrivals.
//!
//! No operation takes longer with more pooled requests, apart from lookups in trees. A request enters
//! those trees only in a backlog, or when a proposal leaves it waiting.

use std::collections::BTreeSet;
use std::ops::Bound;

use selex_types::{
    BatchOffset, Digest, LocalTime, Now, ObjectId, Plan, Request, RequestId, RequestNumber,
    Timestamp, prefetch,
};
use slab::Slab;

use super::SharedRequest;
use super::backlog::subtract_from_entry;
use super::fairness::{Class, Demand, FairQueue, Load, Tag};
use super::hash_index::HashIndex;
use super::index_set::IndexSet;
use super::lanes::{Lane, Lanes};
use super::timers::Timers;
use crate::RandomHashMap;
use crate::coordinator::prefetching::Group;
use crate::coordinator::subscribers::Subscribers;

/// One call ranks, moves or expires at most this many requests. Further ones are ranked on arrival.
pub(super) const MAX_STEP_COUNT: usize = 16_384;
/// How many requests ahead of its visit a proposer prefetches a plan.
const PREFETCH_DISTANCE: usize = 4;

pub(super) struct PooledRequest {
    /// The latest attempt.
    pub request: SharedRequest,
    pub subscribers: Subscribers,
    pub arrived_at: LocalTime,
    pub demand: Demand,
    tag: Tag,
    /// Where an entry replica's batch has the attempt.
    source: Option<BatchOffset>,
    /// When the request becomes urgent, and then when it expires.
    timer: Timestamp,
    state: State,
    /// One of its attempts arrived before the block clock passed its deadline.
    is_timely: bool,
    /// Its size in a batch if this replica has forwarded it, or 0.
    forwarded_bytes: u32,
}

impl PooledRequest {
    /// Returns whether one of its attempts has reached the last third of its time.
    pub fn is_urgent(&self) -> bool {
        self.tag.is_urgent
    }

    pub fn get_source(&self) -> Option<BatchOffset> {
        self.source
    }

    fn get_lane(&self, awaited_object: Option<ObjectId>) -> Lane {
        (self.demand.client, self.demand.class, awaited_object)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unranked,
    /// It is in the lane for this awaited object.
    Ranked(Option<ObjectId>),
    /// See [`Visit::Withdraw`].
    Withdrawn,
}

/// A proposer's decision on one pooled request.
#[derive(Clone, Copy)]
pub(super) enum Visit {
    /// It joins the block, and is withdrawn.
    Take,
    /// It is in an unapplied block, has expired or needs a checkpoint. It is not visited again until
    /// it is restored.
    Withdraw,
    /// It waits for this object, and its client's other requests pass it.
    WaitFor(ObjectId),
    SkipLane,
    Stop,
}

#[derive(Default)]
pub(super) struct Pool {
    pub queue: FairQueue,
    requests: Slab<PooledRequest>,
    by_digest: HashIndex<Digest>,
    by_source: HashIndex<BatchOffset>,
    /// Of each class's unranked and ranked requests.
    waiting_loads: [Load; 3],
    unranked: IndexSet,
    timely_count: usize,
    forwarded_bytes: usize,
    timely_normal_time_ns: u64,
    lanes: Lanes,
    timers: Timers,
    /// The cost of each object's pooled writes by backlogged clients.
    write_costs_us: RandomHashMap<ObjectId, u64>,
    /// The requests of backlogged clients that [`Self::take_later_requests`] has not returned.
    backlogged_requests: BTreeSet<(RequestId, Digest)>,
}

impl Pool {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    /// Returns the count of requests that arrived in time for a new block. The others only wait until
    /// a final block proves their expiry.
    pub fn get_timely_count(&self) -> usize {
        self.timely_count
    }

    /// Returns the sum of [`Demand::get_normal_time_ns`] over the requests that arrived in time.
    pub fn get_timely_normal_time_ns(&self) -> u64 {
        self.timely_normal_time_ns
    }

    pub fn get_forwarded_bytes(&self) -> usize {
        self.forwarded_bytes
    }

    /// Counts a pooled request as forwarded by this replica, with `byte_count` bytes.
    pub fn mark_forwarded(&mut self, digest: Digest, byte_count: usize) {
        self.get_mut(digest).expect("a forwarded request is pooled").forwarded_bytes =
            byte_count as u32;
        self.forwarded_bytes += byte_count;
    }

    pub fn get(&self, digest: Digest) -> Option<&PooledRequest> {
        Some(&self.requests[self.find_index(digest)?])
    }

    pub fn get_mut(&mut self, digest: Digest) -> Option<&mut PooledRequest> {
        let index = self.find_index(digest)?;
        Some(&mut self.requests[index])
    }

    /// Returns the pooled request if it is the attempt `request`, whose signature is then checked.
    pub fn find_attempt(&self, digest: Digest, request: &Request) -> Option<&SharedRequest> {
        let pooled = &self.get(digest)?.request;
        pooled.is_same_attempt(request).then_some(pooled)
    }

    /// Returns a request that is probably at `source`. An entry replica can forge a batch's identifier.
    pub fn find_by_source(&self, source: BatchOffset) -> Option<&PooledRequest> {
        Some(&self.requests[self.by_source.find_index(&source, |_| true)?])
    }

    /// Records where a batch has the request, if it is pooled.
    pub fn set_source(&mut self, digest: Digest, source: BatchOffset) {
        self.find_index(digest).inspect(|&index| self.replace_source(index, Some(source)));
    }

    /// Prefetches the entries that probably have `digests`.
    pub fn prefetch_entries(&self, digests: impl Iterator<Item = Digest>) {
        let indexes: Group<_> =
            digests.filter_map(|digest| self.by_digest.find_index(&digest, |_| true)).collect();
        indexes.into_iter().for_each(|index| prefetch(&self.requests[index]));
    }

    pub fn iter(&self) -> impl Iterator<Item = &PooledRequest> {
        self.requests.iter().map(|(_, pooled)| pooled)
    }

    pub fn get_write_cost_us(&self, object: ObjectId) -> u64 {
        self.write_costs_us.get(&object).copied().unwrap_or(0)
    }

    /// Returns the unshared object of `plan` with the most pooled writes, if they cost over `min_cost_us`.
    pub fn find_hot_object(&self, plan: &Plan, min_cost_us: u64) -> Option<ObjectId> {
        let objects =
            plan.accesses.iter().map(|access| access.object).filter(|object| !object.is_shared());
        let (cost_us, object) =
            objects.map(|object| (self.get_write_cost_us(object), object)).max()?;
        (cost_us > min_cost_us).then_some(object)
    }

    /// Handles a batch of the timers before `time`, and returns the requests that have expired. The
    /// caller must remove them.
    pub fn handle_timers(&mut self, time: Timestamp) -> Vec<Digest> {
        self.by_digest.shrink_if_sparse();
        self.queue.shrink_if_sparse();
        let get_timer = |index: usize| self.requests[index].timer;
        let indexes: Vec<_> =
            self.timers.drain_expired(time, get_timer).take(MAX_STEP_COUNT).collect();
        let mut expired = Vec::new();
        for index in indexes {
            let pooled = &self.requests[index];
            if pooled.request.get_deadline() < time {
                expired.push(pooled.request.digest);
            } else {
                self.promote_request(index);
            }
        }
        expired
    }

    /// Returns a batch of the requests that follow `id` in its session, and that arrived while its
    /// client was backlogged. They stay pooled, but are returned only once.
    pub fn take_later_requests(&mut self, id: RequestId) -> Vec<Digest> {
        let get_last_key = |number| (RequestId { number, ..id }, Digest([u8::MAX; 32]));
        let [start, end] = [id.number, RequestNumber(u64::MAX)].map(get_last_key);
        let range = (Bound::Excluded(start), Bound::Included(end));
        let entries = self.backlogged_requests.extract_if(range, |_| true);
        entries.take(MAX_STEP_COUNT).map(|(_, digest)| digest).collect()
    }

    /// Adds a request that is not in the pool, and that arrived at `now`.
    pub fn insert(
        &mut self,
        mut request: SharedRequest,
        demand: Demand,
        now: Now,
    ) -> &mut PooledRequest {
        // It may outlive the other requests of its batch by far.
        request.detach_from_batch();
        let (digest, source) = (request.digest, request.route.map(|route| route.source));
        if demand.is_client_backlogged {
            for object in request.get_declared_plan().iter_writes() {
                *self.write_costs_us.entry(object).or_default() += demand.cost_us;
            }
            self.backlogged_requests.insert((request.request.body.id, digest));
        }
        let timer = compute_urgency_time(now.block, request.get_deadline());
        let index = self.requests.insert(PooledRequest {
            request,
            subscribers: Subscribers::default(),
            arrived_at: now.local,
            tag: self.queue.add_request(demand),
            demand,
            source: None,
            timer,
            state: State::Withdrawn,
            is_timely: false,
            forwarded_bytes: 0,
        });
        self.by_digest.insert(&digest, index);
        self.replace_source(index, source);
        self.record_timeliness(index, now.block);
        self.timers.insert(timer, index);
        if self.unranked.len() < MAX_STEP_COUNT {
            self.requests[index].state = State::Unranked;
            self.waiting_loads[demand.class as usize] += demand.get_load();
            self.unranked.insert(index);
        } else {
            self.rank_request(index, demand.hot_object);
        }
        &mut self.requests[index]
    }

    /// Returns the load of the requests of `class` that a proposer would visit.
    pub fn get_waiting_load(&self, class: Class) -> Load {
        self.waiting_loads[class as usize]
    }

    /// Replaces the pooled attempt by `request` if that is newer, and keeps its position.
    pub fn update_attempt(
        &mut self,
        request: &SharedRequest,
        time: Timestamp,
    ) -> Option<&mut PooledRequest> {
        let index = self.find_index(request.digest)?;
        if request.supersedes(&self.requests[index].request) {
            self.requests[index].request = request.clone();
            self.requests[index].request.detach_from_batch();
            self.replace_source(index, request.route.map(|route| route.source));
            self.record_timeliness(index, time);
            self.set_timer(index, compute_urgency_time(time, request.get_deadline()));
            self.restore_request(request.digest);
        }
        Some(&mut self.requests[index])
    }

    /// Lets proposers visit the request again, if it is pooled and was withdrawn.
    pub fn restore_request(&mut self, digest: Digest) {
        if let Some(index) = self.find_index(digest)
            && self.requests[index].state == State::Withdrawn
        {
            self.rank_request(index, self.requests[index].demand.hot_object);
        }
    }

    /// Removes a request that a block has ordered.
    pub fn remove(&mut self, digest: Digest) -> Option<PooledRequest> {
        self.remove_request(digest, true)
    }

    /// Removes a request that will not be ordered. The last one of its lane gets its position, or a client
    /// whose oldest requests expire would never have its turn.
    pub fn discard(&mut self, digest: Digest) -> Option<PooledRequest> {
        let pooled = self.remove_request(digest, false)?;
        let lane = pooled.get_lane(pooled.demand.hot_object);
        if let Some(index) = self.lanes.find_tail(lane) {
            self.replace_tag(index, self.requests[index].tag.move_to(pooled.tag, pooled.demand));
        }
        Some(pooled)
    }

    fn remove_request(&mut self, digest: Digest, is_served: bool) -> Option<PooledRequest> {
        let index = self
            .by_digest
            .remove(&digest, |index| self.requests[index].request.digest == digest)?;
        self.replace_source(index, None);
        self.withdraw_request(index);
        let pooled = self.requests.remove(index);
        self.forwarded_bytes -= pooled.forwarded_bytes as usize;
        if pooled.is_timely {
            self.timely_count -= 1;
            self.timely_normal_time_ns -= pooled.demand.get_normal_time_ns();
        }
        self.timers.remove(pooled.timer, index);
        self.queue.remove_request(pooled.demand, pooled.tag, is_served);
        if pooled.demand.is_client_backlogged {
            for object in pooled.request.get_declared_plan().iter_writes() {
                subtract_from_entry(&mut self.write_costs_us, object, pooled.demand.cost_us);
            }
            self.backlogged_requests.remove(&(pooled.request.request.body.id, digest));
        }
        Some(pooled)
    }

    /// Offers requests to `visit` in fair order.
    pub fn visit_requests(&mut self, mut visit: impl FnMut(&PooledRequest) -> Visit) {
        let unranked = self.sort_unranked();
        let mut unranked = unranked.as_slice();
        let (mut start, mut step_count) = (Bound::Unbounded, 0);
        while step_count < MAX_STEP_COUNT
            && let Some(index) = self.find_next_request(start, &mut unranked)
        {
            let pooled = &self.requests[index];
            start = Bound::Excluded(pooled.tag);
            let decision = visit(pooled);
            if !matches!(decision, Visit::Take | Visit::Withdraw) && pooled.state == State::Unranked
            {
                self.move_request(index, pooled.demand.hot_object);
            }
            match (decision, self.requests[index].state) {
                (Visit::Take | Visit::Withdraw, _) => self.withdraw_request(index),
                // A request moves only once, or the requests for two hot objects would move with each block.
                (Visit::WaitFor(object), State::Ranked(None)) => {
                    self.move_request(index, Some(object))
                }
                (Visit::WaitFor(_) | Visit::SkipLane, _) => continue,
                (Visit::Stop, _) => break,
            }
            step_count += 1;
        }
        for &(_, index) in unranked {
            self.move_request(index, self.requests[index].demand.hot_object);
        }
    }

    /// Returns the first head of a lane from `start` on, or the first of `unranked` if that precedes it
    /// and its lane is empty. The earlier ones of `unranked` join their lanes.
    fn find_next_request(
        &mut self,
        start: Bound<Tag>,
        unranked: &mut &[(Tag, usize)],
    ) -> Option<usize> {
        let mut head = self.lanes.find_head(start);
        while let Some((&(tag, index), later)) = unranked.split_first()
            && head.is_none_or(|(head_tag, _)| tag < head_tag)
        {
            *unranked = later;
            self.prefetch_requests(later);
            let pooled = &self.requests[index];
            if !self.lanes.contains(pooled.get_lane(pooled.demand.hot_object)) {
                return Some(index);
            }
            self.move_request(index, pooled.demand.hot_object);
            head = self.lanes.find_head(start);
        }
        head.map(|(_, index)| index)
    }

    /// `upcoming` has the indexes of the next visits.
    fn prefetch_requests(&self, upcoming: &[(Tag, usize)]) {
        let get_pooled = |level| {
            upcoming.get(level * PREFETCH_DISTANCE).map(|&(_, index)| &self.requests[index])
        };
        get_pooled(3).inspect(|&pooled| prefetch(pooled));
        get_pooled(2).inspect(|pooled| prefetch(&*pooled.request));
        get_pooled(1).inspect(|pooled| pooled.request.prefetch_accesses());
    }

    fn find_index(&self, digest: Digest) -> Option<usize> {
        self.by_digest.find_index(&digest, |index| self.requests[index].request.digest == digest)
    }

    fn replace_source(&mut self, index: usize, source: Option<BatchOffset>) {
        if let Some(previous) = std::mem::replace(&mut self.requests[index].source, source) {
            self.by_source.remove(&previous, |other| other == index);
        }
        source.inspect(|source| self.by_source.insert(source, index));
    }

    fn record_timeliness(&mut self, index: usize, time: Timestamp) {
        let pooled = &mut self.requests[index];
        if !pooled.is_timely && time <= pooled.request.get_deadline() {
            pooled.is_timely = true;
            self.timely_count += 1;
            self.timely_normal_time_ns += pooled.demand.get_normal_time_ns();
        }
    }

    /// Replaces the request's timer, if it has one.
    fn set_timer(&mut self, index: usize, time: Timestamp) {
        self.timers.remove(std::mem::replace(&mut self.requests[index].timer, time), index);
        self.timers.insert(time, index);
    }

    /// Moves an urgent request ahead in the fair order, so that what was admitted is also served.
    fn promote_request(&mut self, index: usize) {
        let pooled = &self.requests[index];
        let deadline = pooled.request.get_deadline();
        self.replace_tag(index, pooled.tag.to_urgent(pooled.demand));
        self.set_timer(index, deadline);
    }

    fn replace_tag(&mut self, index: usize, tag: Tag) {
        let pooled = &mut self.requests[index];
        if let State::Ranked(awaited_object) = pooled.state {
            let lane = pooled.get_lane(awaited_object);
            self.lanes.remove(lane, pooled.tag);
            self.lanes.insert(lane, tag, index);
        }
        pooled.tag = tag;
    }

    /// Returns the tag and the index of each unranked request, in fair order.
    fn sort_unranked(&self) -> Vec<(Tag, usize)> {
        let mut unranked = Vec::with_capacity(self.unranked.len());
        unranked.extend(self.unranked.iter().map(|index| (self.requests[index].tag, index)));
        // The slab reuses indexes in runs, which this sort merges.
        unranked.sort_by_key(|&(tag, _)| tag);
        unranked
    }

    fn move_request(&mut self, index: usize, awaited_object: Option<ObjectId>) {
        self.withdraw_request(index);
        self.rank_request(index, awaited_object);
    }

    fn rank_request(&mut self, index: usize, awaited_object: Option<ObjectId>) {
        let pooled = &mut self.requests[index];
        pooled.state = State::Ranked(awaited_object);
        self.waiting_loads[pooled.demand.class as usize] += pooled.demand.get_load();
        self.lanes.insert(pooled.get_lane(awaited_object), pooled.tag, index);
    }

    fn withdraw_request(&mut self, index: usize) {
        let pooled = &mut self.requests[index];
        match std::mem::replace(&mut pooled.state, State::Withdrawn) {
            State::Unranked => _ = self.unranked.remove(index),
            State::Ranked(object) => self.lanes.remove(pooled.get_lane(object), pooled.tag),
            State::Withdrawn => return,
        }
        self.waiting_loads[pooled.demand.class as usize] -= pooled.demand.get_load();
    }
}

/// A request is urgent in the last third of its time. Its wait has then exceeded the estimate.
pub(super) fn compute_urgency_time(time: Timestamp, deadline: Timestamp) -> Timestamp {
    Timestamp(time.0 + deadline.0.saturating_sub(time.0).saturating_mul(2) / 3)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use selex_types::{ClientId, RequestNumber, RequestTerms, Revision};

    use super::*;
    use crate::coordinator::admission::PlannedRequest;
    use crate::coordinator::admission::fairness::Timeout;
    use crate::coordinator::testing::create_planned_request;

    fn insert_request(
        pool: &mut Pool,
        number: u64,
        client: u32,
        class: Class,
        object: u64,
    ) -> &PooledRequest {
        let client = ClientId(client);
        let planned = create_planned_request(client, RequestNumber(number), ObjectId(object));
        let demand = Demand {
            client,
            class,
            weight: 1,
            time_ns: 3_000_000,
            cost_us: 1,
            byte_count: 1,
            is_client_backlogged: true,
            hot_object: None,
            timeout: Timeout::MAX,
            is_urgent: false,
        };
        pool.insert(planned.into(), demand, Now { local: LocalTime(0), block: Timestamp(0) })
    }

    #[test]
    fn requests_are_taken_by_tag_except_those_of_a_blocked_object() {
        let (mut random, mut pool) = (StdRng::seed_from_u64(1), Pool::default());
        let mut expected: BTreeMap<Tag, (Digest, u64)> = BTreeMap::new();
        for number in 0..3000 {
            let class = [Class::Normal, Class::Low][random.random_range(0..2)];
            let (client, blocked) = (random.random_range(0..3), random.random_range(0..3));
            let pooled = insert_request(&mut pool, number, client, class, blocked);
            expected.insert(pooled.tag, (pooled.request.digest, blocked));
            while let Some(&tag) = expected.keys().nth(random.random_range(0..200)) {
                pool.remove(expected.remove(&tag).unwrap().0).unwrap();
            }
            if random.random_ratio(1, 10) {
                let mut taken = Vec::new();
                pool.visit_requests(|pooled| {
                    if pooled.request.plan.accesses[0].object == ObjectId(blocked) {
                        return Visit::WaitFor(ObjectId(blocked));
                    }
                    taken.push(pooled.request.digest);
                    Visit::Withdraw
                });
                let unblocked = expected.values().filter(|(_, object)| *object != blocked);
                assert_eq!(taken, unblocked.map(|(digest, _)| *digest).collect::<Vec<_>>());
                taken.into_iter().for_each(|digest| pool.restore_request(digest));
            }
        }
    }

    #[test]
    fn steps_do_not_grow_with_200_000_pooled_requests() {
        const REQUEST_COUNT: u64 = 200_000;
        let mut pool = Pool::default();
        for number in 0..REQUEST_COUNT {
            insert_request(&mut pool, number, number as u32 % 3, Class::Normal, number);
        }
        assert_eq!(pool.unranked.len(), MAX_STEP_COUNT);
        let count_visits = |_| {
            let mut visit_count = 0;
            pool.visit_requests(|pooled| {
                visit_count += 1;
                match pooled.demand.client.0 {
                    0 => Visit::Withdraw,
                    1 => Visit::WaitFor(ObjectId(0)),
                    _ => Visit::SkipLane,
                }
            });
            visit_count
        };
        let visit_counts: Vec<usize> = (0..20).map(count_visits).collect();
        assert_eq!((visit_counts.iter().max(), visit_counts[19]), (Some(&(MAX_STEP_COUNT + 2)), 2));
        while pool.len() > 0 {
            let expired = pool.handle_timers(Timestamp(1_000_000));
            assert_eq!(expired.len(), pool.len().min(MAX_STEP_COUNT));
            expired.into_iter().for_each(|digest| drop(pool.remove(digest)));
        }
    }

    #[test]
    fn request_has_one_timer_however_many_attempts_arrive_without_a_block() {
        let mut pool = Pool::default();
        let mut attempt =
            PlannedRequest::clone(&insert_request(&mut pool, 0, 0, Class::Normal, 0).request);
        for deadline in (1..=1000).map(|number| Timestamp(number * 10_000)) {
            let (revision, options) = (Revision::CURRENT, Default::default());
            attempt.request.body.terms = Some(RequestTerms { revision, deadline, options });
            pool.update_attempt(&attempt.clone().into(), Timestamp(0)).unwrap();
        }
        assert_eq!(pool.timers.len(), 1);
        assert_eq!(pool.handle_timers(Timestamp(9_000_000)), []);
        assert!(pool.get(attempt.digest).unwrap().is_urgent());
        assert_eq!(pool.timers.len(), 1);
        pool.remove(attempt.digest).unwrap();
        assert_eq!(pool.timers.len(), 0);
    }

    /// See journal/bugs/K18-client-at-its-reply-quota.md.
    #[test]
    fn client_keeps_its_share_while_its_oldest_requests_expire() {
        let (mut pool, mut numbers) = (Pool::default(), 0..);
        let mut insert_for_client = |pool: &mut Pool, client: u32| {
            let number = numbers.next().unwrap();
            insert_request(pool, number, client, Class::Normal, client.into()).request.digest
        };
        let mut backlog: Vec<_> = (0..1000).map(|_| insert_for_client(&mut pool, 0)).collect();
        (0..90).for_each(|index| _ = insert_for_client(&mut pool, 1 + index % 9));
        let mut ordered_count = 0;
        for step in 0..1000 {
            // Client 0 replaces an expired request, and each other client an ordered one.
            pool.discard(backlog[step]);
            backlog.push(insert_for_client(&mut pool, 0));
            let mut first = None;
            pool.visit_requests(|pooled| {
                first = Some(pooled.request.digest);
                Visit::Stop
            });
            match pool.remove(first.unwrap()).unwrap().demand.client.0 {
                0 => ordered_count += 1,
                client => _ = insert_for_client(&mut pool, client),
            }
        }
        assert!(ordered_count >= 50, "{ordered_count} of 1000 ordered requests are from client 0");
    }
}
