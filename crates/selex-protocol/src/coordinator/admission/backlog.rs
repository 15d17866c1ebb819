//! The work that is proposed or ordered, and not yet certified.
//!
//! Its sums change with each request, so neither a proposal nor a vote visits the earlier requests.
//! Only a block that leaves the chain unapplied makes it count them again.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};
use std::hint::black_box;

use selex_types::{ClientId, Digest, LocalTime, ObjectId, Plan, Sequence, prefetch};

use super::PlannedRequest;
use super::chains::{Chains, Link, get_chain_object};
use super::table_space::TableSpace;
use crate::RandomHashMap;
use crate::coordinator::prefetching::GROUP_LENGTH;

#[derive(Default)]
pub(super) struct Backlog {
    pub tables: TableSpace,
    /// The requests of the unapplied blocks, in order.
    proposed: VecDeque<Item>,
    /// How often each digest is among them, by a keyed hash, which keeps the table in the CPU cache.
    proposed_counts: RandomHashMap<u64, u64>,
    /// The requests from `first_ordered` on, with `None` for the finished ones.
    ordered: VecDeque<Option<Item>>,
    first_ordered: Sequence,
    time_ns: u64,
    normal_time_ns: u64,
    cost_us: u64,
    ordered_cost_us: u64,
    client_times_ns: RandomHashMap<ClientId, u64>,
    chains: Chains,
    /// The number of each object's writes that have a low priority.
    low_write_counts: RandomHashMap<ObjectId, u64>,
}

/// It has no reference to its request, which has left the CPU cache when it finishes.
struct Item {
    digest_hash: u64,
    client: ClientId,
    cost_us: u64,
    time_ns: u64,
    is_normal: bool,
    /// `None` for a read.
    write: Option<(Plan, Link)>,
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

    pub fn get_client_time_ns(&self, client: ClientId) -> u64 {
        self.client_times_ns.get(&client).copied().unwrap_or(0)
    }

    /// Returns whether there are requests, and each of their clients and its time satisfy `predicate`.
    pub fn check_all_clients(&self, predicate: impl Fn(ClientId, u64) -> bool) -> bool {
        self.time_ns > 0
            && self.client_times_ns.iter().all(|(&client, &time_ns)| predicate(client, time_ns))
    }

    /// Returns the declared cost of all requests.
    pub fn get_cost_us(&self) -> u64 {
        self.cost_us
    }

    pub fn get_ordered_cost_us(&self) -> u64 {
        self.ordered_cost_us
    }

    pub fn get_chains(&self) -> &Chains {
        &self.chains
    }

    pub fn update_chain_speeds(&mut self, now: LocalTime) {
        self.chains.update_speeds(now);
    }

    /// Returns whether a request with a low priority writes an object of `plan`.
    pub fn has_low_priority_write(&self, plan: &Plan) -> bool {
        let mut objects = plan.accesses.iter().map(|access| get_chain_object(access.object));
        objects.any(|object| self.low_write_counts.contains_key(&object))
    }

    pub fn is_proposed(&self, digest: Digest) -> bool {
        self.proposed_counts.contains_key(&self.hash_digest(digest))
    }

    fn hash_digest(&self, digest: Digest) -> u64 {
        self.proposed_counts.hasher().hash_one(digest)
    }

    /// Appends a request of the newest unapplied block, for which the cluster needs `time_ns`.
    /// Returns the declared cost of the longest chain that ends with it.
    pub fn push_proposed(
        &mut self,
        client: ClientId,
        request: &PlannedRequest,
        time_ns: u64,
    ) -> u64 {
        let (plan, cost_us) = (request.get_declared_plan(), request.get_charged_cost_us());
        let is_normal = !request.request.body.has_low_priority();
        self.time_ns += time_ns;
        self.normal_time_ns += u64::from(is_normal) * time_ns;
        self.cost_us += cost_us;
        *self.client_times_ns.entry(client).or_default() += time_ns;
        for object in plan.iter_writes().filter(|_| !is_normal) {
            *self.low_write_counts.entry(get_chain_object(object)).or_default() += 1;
        }
        self.tables.add_writes(plan);
        let digest_hash = self.hash_digest(request.digest);
        *self.proposed_counts.entry(digest_hash).or_default() += 1;
        let (chain_us, link) = self.chains.add_request(plan, cost_us);
        let write = link.map(|link| (plan.clone(), link));
        self.proposed.push_back(Item { digest_hash, client, cost_us, time_ns, is_normal, write });
        chain_us
    }

    /// Removes the last `request_count` proposed requests.
    pub fn discard_proposed(&mut self, request_count: usize) {
        if request_count == 0 {
            return;
        }
        for item in self.proposed.split_off(self.proposed.len() - request_count) {
            subtract_from_entry(&mut self.proposed_counts, item.digest_hash, 1);
            self.subtract_item(item);
        }
        // Those requests have displaced the earlier writes of their objects.
        let previous_chains = std::mem::take(&mut self.chains);
        for item in self.ordered.iter_mut().flatten().chain(&mut self.proposed) {
            if let Some((plan, link)) = &mut item.write {
                *link =
                    self.chains.add_request(plan, item.cost_us).1.expect("the plan has a write");
            }
        }
        self.chains.copy_speeds(&previous_chains);
    }

    /// Loads what the next calls of [`Self::apply_oldest`] read. A hash table has no prefetch, but lookups
    /// overlap if nothing depends on their results.
    pub fn prefetch_oldest(&self) {
        for item in self.proposed.iter().take(GROUP_LENGTH) {
            black_box(self.proposed_counts.get(&item.digest_hash));
        }
    }

    /// Takes the oldest proposed request, whose block is being applied. With a `sequence` it stays
    /// until [`Self::finish_requests`]. Without one it needs no execution.
    pub fn apply_oldest(&mut self, sequence: Option<Sequence>) {
        let item = self.proposed.pop_front().expect("a final block's requests are proposed");
        subtract_from_entry(&mut self.proposed_counts, item.digest_hash, 1);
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
            let writes = items.filter_map(|item| item.as_ref()?.write.as_ref());
            writes.clone().for_each(|(plan, _)| prefetch(&plan.accesses[..]));
            for object in writes.flat_map(|(plan, _)| plan.iter_writes()) {
                black_box(self.chains.get_speed(object));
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
        let Item { client, cost_us, time_ns, is_normal, write, .. } = item;
        self.normal_time_ns -= u64::from(is_normal) * time_ns;
        self.time_ns -= time_ns;
        self.cost_us -= cost_us;
        subtract_from_entry(&mut self.client_times_ns, client, time_ns);
        if let Some((plan, link)) = write {
            self.chains.finish_write(&plan, cost_us, link);
            self.tables.remove_writes(&plan);
            for object in plan.iter_writes().filter(|_| !is_normal) {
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
    use selex_types::RequestNumber;

    use super::*;
    use crate::coordinator::testing::create_planned_request;

    #[test]
    fn discarded_block_leaves_the_chains_and_sums_of_the_earlier_requests() {
        let (mut backlog, client) = (Backlog::default(), ClientId(1));
        let requests = [0, 1, 2]
            .map(|number| create_planned_request(client, RequestNumber(number), ObjectId(7)));
        let cost_us = requests[0].get_charged_cost_us();
        let chains_us = requests
            .each_ref()
            .map(|request| backlog.push_proposed(request.request.body.id.client, request, 5));
        assert_eq!(chains_us, [cost_us, 2 * cost_us, 3 * cost_us]);
        backlog.apply_oldest(Some(Sequence(1)));
        backlog.discard_proposed(1);
        assert_eq!(
            requests.each_ref().map(|request| backlog.is_proposed(request.digest)),
            [false, true, false]
        );
        assert_eq!(backlog.get_chains().get_wait_us(&requests[0].plan), 2 * cost_us);
        assert_eq!((backlog.get_client_time_ns(client), backlog.get_cost_us()), (10, 2 * cost_us));
        backlog.apply_oldest(Some(Sequence(2)));
        backlog.finish_through(Sequence(2));
        backlog.finish_requests(&[Sequence(2)]);
        assert_eq!(backlog.get_chains().get_wait_us(&requests[0].plan), 0);
        assert_eq!((backlog.get_time_ns(), backlog.get_ordered_cost_us()), (0, 0));
    }
}
