//! The work that is proposed or ordered, and not yet certified.
//!
//! Its sums change with each request, so neither a proposal nor a vote visits the earlier requests.
//! Only a block that leaves the chain unapplied makes it count them again.
//!
//! A write is *linked* once it is in the tables by object, `Chains` and `TableSpace`. While all chains
//! are far shorter than any limit, writes stay unlinked, and only a [`ChainBound`] covers them.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};

use selex_types::{ClientId, Digest, LocalTime, ObjectId, Plan, Sequence, prefetch};

use super::arrivals::ArrivalNumber;
use super::chain_bound::{BlockNumber, ChainBound};
use super::chains::{Chains, Link, SEGMENT_TIME, get_chain_object};
use super::table_space::TableSpace;
use super::verification::MIN_COST_US;
use super::{PlannedRequest, SharedRequest};
use crate::RandomHashMap;
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::GROUP_LENGTH;

/// All writes are linked while a chain of this cost is unfinished, so that its speed is measured.
const LONG_CHAIN_US: u64 = SEGMENT_TIME.as_micros() as u64;
/// The unlinked writes are linked once their bound reaches this, or once they span this many blocks.
const MAX_BOUND_US: u64 = 2 * LONG_CHAIN_US;
const MAX_UNLINKED_BLOCK_COUNT: usize = 64;

/// Numbers the accounts consecutively, so that their sums can be in arrays.
#[derive(Clone, Copy)]
pub(super) struct AccountIndex(u32);

impl AccountIndex {
    pub fn get_index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    pub tables: TableSpace,
    /// The requests of the unapplied blocks, in order, each with its number if it was an arrival.
    proposed: VecDeque<(Item, Option<ArrivalNumber>)>,
    /// How often each digest is among those that are no arrivals, by a keyed hash.
    proposed_counts: RandomHashMap<u64, u64>,
    /// The requests from `first_ordered` on, with `None` for the finished ones.
    ordered: VecDeque<Option<Item>>,
    first_ordered: Sequence,
    time_ns: u64,
    normal_time_ns: u64,
    cost_us: u64,
    ordered_cost_us: u64,
    account_indexes: RandomHashMap<ClientId, AccountIndex>,
    accounts: Vec<ClientId>,
    account_times_ns: Vec<u64>,
    linked: LinkedWrites,
    unlinked: ChainBound,
    /// The number of each object's writes that have a low priority.
    low_write_counts: RandomHashMap<ObjectId, u64>,
}

#[derive(Default)]
struct LinkedWrites {
    chains: Chains,
    /// The writes that ended a chain of over [`LONG_CHAIN_US`]. While there is one, none is unlinked.
    long_count: usize,
}

struct Item {
    account: AccountIndex,
    cost_us: u64,
    time_ns: u64,
    is_normal: bool,
    /// `None` for a read.
    write: Option<(SharedRequest, WriteState)>,
}

#[derive(Clone, Copy)]
enum WriteState {
    Unlinked(BlockNumber),
    Linked { link: Link, is_long: bool },
}

impl LinkedWrites {
    /// Returns the state of a write with `plan`, and the expected time of the chain that ends with it.
    fn link_write(&mut self, plan: &Plan, cost_us: u64) -> (WriteState, u64) {
        let (chain_us, link) = self.chains.add_request(plan, cost_us);
        let link = link.expect("the plan has a write");
        let is_long = self.chains.get_remaining_cost_us(link) > LONG_CHAIN_US;
        self.long_count += usize::from(is_long);
        (WriteState::Linked { link, is_long }, chain_us)
    }
}

impl Backlog {
    /// Returns the cluster's estimated time for all requests.
    pub fn get_time_ns(&self) -> u64 {
        self.time_ns
    }

    /// Leaves out the requests with a low priority, which a new request would pass.
    pub fn get_normal_time_ns(&self) -> u64 {
        self.normal_time_ns
    }

    /// `account` must belong to a registered client, or be one of a few others.
    pub fn get_account_index(&mut self, account: ClientId) -> AccountIndex {
        *self.account_indexes.entry(account).or_insert_with(|| {
            self.accounts.push(account);
            self.account_times_ns.push(0);
            AccountIndex(self.accounts.len() as u32 - 1)
        })
    }

    pub fn get_account_time_ns(&self, account: AccountIndex) -> u64 {
        self.account_times_ns[account.get_index()]
    }

    pub fn prefetch_account(&self, account: AccountIndex) {
        prefetch(&self.account_times_ns[account.get_index()]);
    }

    /// Returns whether there are requests, and each of their accounts and its time satisfy `predicate`.
    pub fn check_all_accounts(
        &self,
        predicate: impl Fn(ClientId, AccountIndex, u64) -> bool,
    ) -> bool {
        let mut times_ns = (0..).zip(&self.account_times_ns).filter(|(_, time_ns)| **time_ns > 0);
        self.time_ns > 0
            && times_ns.all(|(index, &time_ns)| {
                predicate(self.accounts[index as usize], AccountIndex(index), time_ns)
            })
    }

    /// Returns the declared cost of all requests.
    pub fn get_cost_us(&self) -> u64 {
        self.cost_us
    }

    pub fn get_ordered_cost_us(&self) -> u64 {
        self.ordered_cost_us
    }

    /// Returns the chains of the linked writes. The others are too short to have a speed.
    pub fn get_chains(&self) -> &Chains {
        &self.linked.chains
    }

    pub fn update_chain_speeds(&mut self, now: LocalTime) {
        self.linked.chains.update_speeds(now);
    }

    /// Returns the object of `plan` whose unfinished writes take longest, if they take over `limit_us`.
    pub fn find_blocking_input(&mut self, plan: &Plan, limit_us: f64) -> Option<ObjectId> {
        if self.get_chain_bound_us().is_some_and(|bound_us| bound_us as f64 <= limit_us) {
            return None;
        }
        self.link_all_writes();
        let (wait_us, object) = self.linked.chains.find_slowest_input(plan)?;
        (wait_us as f64 > limit_us).then_some(object)
    }

    pub fn has_unfinished_write(&mut self, object: ObjectId) -> bool {
        self.link_all_writes();
        self.linked.chains.has_unfinished_write(object)
    }

    /// See [`TableSpace::find_blocking_table`].
    pub fn find_blocking_table(
        &mut self,
        context: &Context,
        request: &PlannedRequest,
        may_use_reserve: bool,
    ) -> Option<ObjectId> {
        let unlinked_count = self.unlinked.get_bound_us() / u64::from(MIN_COST_US);
        self.tables.find_blocking_table(context, request, may_use_reserve, unlinked_count)?;
        self.link_all_writes();
        self.tables.find_blocking_table(context, request, may_use_reserve, 0)
    }

    /// See [`Chains::compute_segment`].
    pub fn compute_segment(&self, plan: &Plan, thread_count: u64) -> u8 {
        match self.unlinked.count_writes() {
            0 => self.linked.chains.compute_segment(plan, thread_count),
            _ => 0,
        }
    }

    /// Returns whether a request with a low priority writes an object of `plan`.
    pub fn has_low_priority_write(&self, plan: &Plan) -> bool {
        let mut objects = plan.accesses.iter().map(|access| get_chain_object(access.object));
        objects.any(|object| self.low_write_counts.contains_key(&object))
    }

    /// Returns whether an unapplied block has a request with `digest` that is not among the arrivals.
    pub fn is_marked_proposed(&self, digest: Digest) -> bool {
        !self.proposed_counts.is_empty()
            && self.proposed_counts.contains_key(&self.hash_digest(digest))
    }

    pub fn mark_proposed(&mut self, digest: Digest) {
        *self.proposed_counts.entry(self.hash_digest(digest)).or_default() += 1;
    }

    pub fn unmark_proposed(&mut self, digest: Digest) {
        let hash = self.hash_digest(digest);
        subtract_from_entry(&mut self.proposed_counts, hash, 1);
    }

    fn hash_digest(&self, digest: Digest) -> u64 {
        self.proposed_counts.hasher().hash_one(digest)
    }

    /// Call it before the first [`Self::push_proposed`] of each block.
    pub fn begin_block(&mut self) {
        self.unlinked.begin_block();
    }

    /// Appends a request of the newest unapplied block, for which the cluster needs `time_ns`. Returns
    /// at least the expected time of the longest chain that ends with it, and exactly that if it is long.
    pub fn push_proposed(
        &mut self,
        request: &SharedRequest,
        arrival: Option<ArrivalNumber>,
        account: AccountIndex,
        time_ns: u64,
    ) -> u64 {
        let (plan, cost_us) = (request.get_declared_plan(), request.get_charged_cost_us());
        let is_normal = !request.request.body.has_low_priority();
        self.time_ns += time_ns;
        self.normal_time_ns += u64::from(is_normal) * time_ns;
        self.cost_us += cost_us;
        self.account_times_ns[account.get_index()] += time_ns;
        if !is_normal {
            for object in plan.iter_writes() {
                *self.low_write_counts.entry(get_chain_object(object)).or_default() += 1;
            }
        }
        if arrival.is_none() {
            self.mark_proposed(request.digest);
        }
        let (state, chain_us) = match (plan.iter_writes().next(), self.get_chain_bound_us()) {
            (None, Some(bound_us)) => (None, bound_us + cost_us),
            (None, None) => (None, self.linked.chains.add_request(plan, cost_us).0),
            (Some(_), Some(bound_us)) => (
                Some(WriteState::Unlinked(self.unlinked.add_write(plan, cost_us))),
                bound_us + cost_us,
            ),
            (Some(_), None) => {
                self.tables.add_writes(plan);
                let (state, chain_us) = self.linked.link_write(plan, cost_us);
                (Some(state), chain_us)
            }
        };
        let write = state.map(|state| (request.clone(), state));
        self.proposed.push_back((Item { account, cost_us, time_ns, is_normal, write }, arrival));
        if self.unlinked.get_bound_us() >= MAX_BOUND_US
            || self.unlinked.count_blocks() > MAX_UNLINKED_BLOCK_COUNT
        {
            return self.link_all_writes().unwrap_or(chain_us);
        }
        chain_us
    }

    /// Returns a bound on the cost of all chains, unless one is long.
    fn get_chain_bound_us(&self) -> Option<u64> {
        (self.linked.long_count == 0).then(|| LONG_CHAIN_US + self.unlinked.get_bound_us())
    }

    /// Returns the expected time of the chain that ends with the last write that was unlinked.
    fn link_all_writes(&mut self) -> Option<u64> {
        let is_unlinked =
            |item: &&mut Item| matches!(item.write, Some((_, WriteState::Unlinked(_))));
        let proposed = self.proposed.iter_mut().map(|(item, _)| item);
        let items = self.ordered.iter_mut().flatten().chain(proposed).rev().filter(is_unlinked);
        let items: Vec<_> = items.take(self.unlinked.count_writes()).collect();
        let mut last_chain_us = None;
        for Item { write, cost_us, .. } in items.into_iter().rev() {
            let (request, state) = write.as_mut().expect("the item is a write");
            self.tables.add_writes(request.get_declared_plan());
            let linked = self.linked.link_write(request.get_declared_plan(), *cost_us);
            (*state, last_chain_us) = (linked.0, Some(linked.1));
        }
        last_chain_us.inspect(|_| self.unlinked.clear())
    }

    /// Makes the last proposed requests refer to `requests`, which are copies of them.
    pub fn replace_proposed(&mut self, requests: &[SharedRequest]) {
        for ((item, _), copy) in self.proposed.iter_mut().rev().zip(requests.iter().rev()) {
            item.write.iter_mut().for_each(|(request, _)| *request = copy.clone());
        }
    }

    /// Removes the last `request_count` proposed requests, and returns their numbers as arrivals.
    pub fn discard_proposed(&mut self, request_count: usize) -> Vec<Option<ArrivalNumber>> {
        let discarded = self.proposed.split_off(self.proposed.len() - request_count);
        let has_link = discarded
            .iter()
            .any(|(item, _)| matches!(item.write, Some((_, WriteState::Linked { .. }))));
        let subtract_item = |(item, arrival)| {
            self.subtract_item(item);
            arrival
        };
        let arrivals = discarded.into_iter().map(subtract_item).collect();
        if has_link {
            // Those requests have displaced the earlier writes of their objects.
            let previous = std::mem::take(&mut self.linked);
            let proposed = self.proposed.iter_mut().map(|(item, _)| item);
            for item in self.ordered.iter_mut().flatten().chain(proposed) {
                if let Some((request, state @ WriteState::Linked { .. })) = &mut item.write {
                    *state = self.linked.link_write(request.get_declared_plan(), item.cost_us).0;
                }
            }
            self.linked.chains.copy_speeds(&previous.chains);
            if self.linked.long_count > 0 {
                self.link_all_writes();
            }
        }
        arrivals
    }

    /// Iterates over the numbers as arrivals of the proposed requests, oldest first.
    pub fn iter_proposed_arrivals(&self) -> impl Iterator<Item = Option<ArrivalNumber>> {
        self.proposed.iter().map(|&(_, arrival)| arrival)
    }

    /// Takes the oldest proposed request, whose block is being applied. With a `sequence` it stays
    /// until [`Self::finish_requests`]. Without one it needs no execution.
    pub fn apply_oldest(&mut self, sequence: Option<Sequence>) {
        let (item, _) = self.proposed.pop_front().expect("a final block's requests are proposed");
        match sequence {
            Some(sequence) => {
                self.ordered_cost_us += item.cost_us;
                if self.ordered.is_empty() {
                    self.first_ordered = sequence;
                }
                self.ordered.resize_with((sequence.0 - self.first_ordered.0) as usize, || None);
                self.ordered.push_back(Some(item));
            }
            None => self.subtract_item(item),
        }
    }

    /// Ignores the requests that are already finished.
    pub fn finish_requests(&mut self, sequences: &[Sequence]) {
        for group in sequences.chunks(GROUP_LENGTH) {
            let items =
                group.iter().filter_map(|&sequence| self.ordered.get(self.find_index(sequence)?));
            items.clone().for_each(prefetch);
            for item in items.flatten() {
                self.prefetch_account(item.account);
                if let Some((request, WriteState::Linked { .. })) = &item.write {
                    prefetch(&request.get_declared_plan().accesses[..]);
                }
            }
            for &sequence in group {
                let item =
                    self.find_index(sequence).and_then(|index| self.ordered.get_mut(index)?.take());
                if let Some(item) = item {
                    self.ordered_cost_us -= item.cost_us;
                    self.subtract_item(item);
                }
            }
        }
        while self.ordered.pop_front_if(|item| item.is_none()).is_some() {
            self.first_ordered = self.first_ordered.next();
        }
    }

    fn find_index(&self, sequence: Sequence) -> Option<usize> {
        Some(sequence.0.checked_sub(self.first_ordered.0)? as usize)
    }

    pub fn finish_through(&mut self, last: Sequence) {
        let covered = (self.first_ordered.0..=last.0).take(self.ordered.len()).map(Sequence);
        self.finish_requests(&covered.collect::<Vec<_>>());
        self.tables.discard_sizes_through(last);
    }

    fn subtract_item(&mut self, item: Item) {
        let Item { account, cost_us, time_ns, is_normal, write } = item;
        self.normal_time_ns -= u64::from(is_normal) * time_ns;
        self.time_ns -= time_ns;
        self.cost_us -= cost_us;
        self.account_times_ns[account.get_index()] -= time_ns;
        let Some((request, state)) = write else { return };
        match state {
            WriteState::Unlinked(block) => self.unlinked.remove_write(block),
            WriteState::Linked { link, is_long } => {
                self.linked.chains.finish_write(request.get_declared_plan(), cost_us, link);
                self.linked.long_count -= usize::from(is_long);
                self.tables.remove_writes(request.get_declared_plan());
            }
        }
        if !is_normal {
            for object in request.get_declared_plan().iter_writes() {
                subtract_from_entry(&mut self.low_write_counts, get_chain_object(object), 1);
            }
        }
    }
}

/// Removes the entry once it is 0.
pub(super) fn subtract_from_entry<K: Hash + Eq>(
    sums: &mut RandomHashMap<K, u64>,
    key: K,
    amount: u64,
) {
    if let Entry::Occupied(mut entry) = sums.entry(key) {
        *entry.get_mut() -= amount;
        if *entry.get() == 0 {
            entry.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use selex_types::{Access, AccessMode, RequestNumber};

    use super::*;
    use crate::coordinator::testing::create_planned_request;

    #[test]
    fn discarded_block_leaves_the_chains_and_sums_of_the_earlier_requests() {
        let (mut backlog, client) = (Backlog::default(), ClientId(1));
        let account = backlog.get_account_index(client);
        let requests = [0, 1, 2].map(|number| {
            SharedRequest::from(create_planned_request(client, RequestNumber(number), ObjectId(7)))
        });
        let cost_us = requests[0].get_charged_cost_us();
        let chains_us =
            requests.each_ref().map(|request| backlog.push_proposed(request, None, account, 5));
        assert_eq!(chains_us, [cost_us, 2 * cost_us, 3 * cost_us]);
        backlog.apply_oldest(Some(Sequence(1)));
        assert_eq!(backlog.discard_proposed(1), [None]);
        assert_eq!(backlog.get_chains().get_wait_us(&requests[0].plan), 2 * cost_us);
        assert_eq!(
            (backlog.get_account_time_ns(account), backlog.get_cost_us()),
            (10, 2 * cost_us)
        );
        backlog.apply_oldest(Some(Sequence(2)));
        backlog.finish_through(Sequence(2));
        backlog.finish_requests(&[Sequence(2)]);
        assert_eq!(backlog.get_chains().get_wait_us(&requests[0].plan), 0);
        assert_eq!((backlog.get_time_ns(), backlog.get_ordered_cost_us()), (0, 0));
    }

    /// Runs blocks of 100 transfers among `object_count` objects, of which four blocks are unfinished.
    /// Returns how many transfers were linked when they finished.
    fn run_transfers(object_count: u64) -> usize {
        let (mut backlog, mut random, mut linked_count) =
            (Backlog::default(), StdRng::seed_from_u64(1), 0);
        let (account, mut unfinished) =
            (backlog.get_account_index(ClientId(1)), VecDeque::<Plan>::new());
        for sequence in 1..=3000 {
            let first = random.random_range(0..object_count);
            let second = ObjectId((first + random.random_range(1..object_count)) % object_count);
            let mut request =
                create_planned_request(ClientId(1), RequestNumber(0), ObjectId(first));
            request.plan.accesses.push(Access { object: second, mode: AccessMode::Write });
            request.plan.cost_us = 200;
            unfinished.push_back(request.plan.clone());
            let mut exact = Chains::default();
            let expected_us = unfinished
                .iter()
                .map(|plan| exact.add_request(plan, 200).0)
                .fold(0, |_, last| last);
            assert!(backlog.push_proposed(&request.into(), None, account, 1) >= expected_us);
            backlog.apply_oldest(Some(Sequence(sequence)));
            if sequence % 100 == 0 && sequence > 400 {
                let oldest = backlog.ordered.iter().take(100).flatten();
                linked_count += oldest
                    .filter(|it| matches!(it.write, Some((_, WriteState::Linked { .. }))))
                    .count();
                backlog.finish_through(Sequence(sequence - 400));
                unfinished.drain(..100);
            }
            if sequence % 100 == 0 {
                backlog.begin_block();
            }
        }
        linked_count
    }

    #[test]
    fn no_chain_is_underestimated_and_writes_are_linked_only_near_a_long_one() {
        assert_eq!([100_000, 200, 10].map(run_transfers), [0, 0, 2600]);
    }
}
