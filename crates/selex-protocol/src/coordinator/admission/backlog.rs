//! The work that is proposed or ordered, and not yet certified.
//!
//! Its sums change with each request, so neither a proposal nor a vote visits the earlier requests.
//! Only a block that leaves the chain unapplied makes it count them again.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use selex_types::{ClientId, Digest, LocalTime, ObjectId, Plan, Sequence, prefetch};

use super::PlannedRequest;
use super::chains::{Chains, Link, get_chain_object};
use super::table_space::TableSpace;
use crate::coordinator::prefetching::{GROUP_LENGTH, Group};
use crate::{HashMap, RandomHashMap};

#[derive(Default)]
pub(super) struct Backlog {
    pub tables: TableSpace,
    /// The requests of the unapplied blocks, in order.
    proposed: VecDeque<Item>,
    /// How often each digest is among them, by a keyed hash, which keeps the table in the CPU cache.
    proposed_counts: RandomHashMap<u64, u64>,
    ordered: HashMap<Sequence, Item>,
    time_ns: u64,
    normal_time_ns: u64,
    cost_us: u64,
    ordered_cost_us: u64,
    client_times_ns: RandomHashMap<ClientId, u64>,
    chains: Chains,
    /// The number of each object's writes that have a low priority.
    low_write_counts: RandomHashMap<ObjectId, u64>,
}

struct Item {
    request: Arc<PlannedRequest>,
    /// Copies, since `request` has left the CPU cache when it finishes.
    digest_hash: u64,
    client: ClientId,
    cost_us: u64,
    time_ns: u64,
    is_normal: bool,
    link: Option<Link>,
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
    pub fn push_proposed(&mut self, request: Arc<PlannedRequest>, time_ns: u64) -> u64 {
        let cost_us = request.get_charged_cost_us();
        let client = request.request.body.id.client;
        let is_normal = !request.request.body.has_low_priority();
        self.time_ns += time_ns;
        self.normal_time_ns += u64::from(is_normal) * time_ns;
        self.cost_us += cost_us;
        *self.client_times_ns.entry(client).or_default() += time_ns;
        for object in request.plan.iter_writes().filter(|_| !is_normal) {
            *self.low_write_counts.entry(get_chain_object(object)).or_default() += 1;
        }
        self.tables.add_writes(&request.plan);
        let digest_hash = self.hash_digest(request.digest);
        *self.proposed_counts.entry(digest_hash).or_default() += 1;
        let (chain_us, link) = self.chains.add_request(&request.plan, cost_us);
        self.proposed.push_back(Item {
            request,
            digest_hash,
            client,
            cost_us,
            time_ns,
            is_normal,
            link,
        });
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
        let mut ordered: Vec<_> = self.ordered.iter_mut().collect();
        ordered.sort_unstable_by_key(|(sequence, _)| **sequence);
        for item in ordered.into_iter().map(|(_, item)| item).chain(&mut self.proposed) {
            (_, item.link) = self.chains.add_request(&item.request.plan, item.cost_us);
        }
        self.chains.copy_speeds(&previous_chains);
    }

    /// Takes the oldest proposed request, whose block is being applied. With a `sequence` it stays
    /// until [`Self::finish_requests`]. Without one it needs no execution.
    pub fn apply_oldest(&mut self, sequence: Option<Sequence>) {
        let item = self.proposed.pop_front().expect("a final block's requests are proposed");
        subtract_from_entry(&mut self.proposed_counts, item.digest_hash, 1);
        match sequence {
            Some(sequence) => {
                self.ordered_cost_us += item.cost_us;
                self.ordered.insert(sequence, item);
            }
            None => self.subtract_item(item),
        }
    }

    /// Ignores the requests that are already finished.
    pub fn finish_requests(&mut self, sequences: &[Sequence]) {
        for group in sequences.chunks(GROUP_LENGTH) {
            let items: Group<_> = group.iter().filter_map(|key| self.ordered.remove(key)).collect();
            let writes = items.iter().filter(|item| item.link.is_some());
            writes.clone().for_each(|item| prefetch(&item.request.plan));
            writes.for_each(|item| prefetch(&item.request.plan.accesses[..]));
            for item in items {
                self.ordered_cost_us -= item.cost_us;
                self.subtract_item(item);
            }
        }
    }

    pub fn finish_through(&mut self, last: Sequence) {
        let covered: Vec<_> =
            self.ordered.keys().copied().filter(|&sequence| sequence <= last).collect();
        self.finish_requests(&covered);
        self.tables.discard_sizes_through(last);
    }

    fn subtract_item(&mut self, item: Item) {
        let Item { request, client, cost_us, time_ns, is_normal, link, .. } = item;
        self.normal_time_ns -= u64::from(is_normal) * time_ns;
        self.time_ns -= time_ns;
        self.cost_us -= cost_us;
        subtract_from_entry(&mut self.client_times_ns, client, time_ns);
        if let Some(link) = link {
            self.chains.finish_write(&request.plan, cost_us, link);
            self.tables.remove_writes(&request.plan);
            for object in request.plan.iter_writes().filter(|_| !is_normal) {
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
        let requests = [0, 1, 2].map(|number| {
            Arc::new(create_planned_request(client, RequestNumber(number), ObjectId(7)))
        });
        let cost_us = requests[0].get_charged_cost_us();
        let chains_us = requests.clone().map(|request| backlog.push_proposed(request, 5));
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
