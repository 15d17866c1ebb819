//! Chains of dependent requests, which no number of executors can speed up.
//!
//! A write continues the chain of the input for which it waits longest, unless another write has. It
//! then starts a chain, whose wait for that input counts in full until the write has finished. So
//! adding or removing a request takes constant time, however many are unfinished.

use selex_types::{ObjectId, Plan};
use slab::Slab;

use crate::RandomHashMap;

#[derive(Default)]
pub(super) struct Chains {
    /// The latest unfinished write of each object.
    writes: RandomHashMap<ObjectId, Link>,
    chains: Slab<Chain>,
}

/// A write's position in its chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Link {
    chain_index: usize,
    /// When the write finishes after the chain's start, given unlimited executors.
    finish_us: u64,
}

#[derive(Default)]
struct Chain {
    finished_us: u64,
    end_us: u64,
    unfinished_count: usize,
}

impl Chains {
    #[cfg(test)]
    pub fn get_wait_us(&self, plan: &Plan) -> u64 {
        self.find_slowest_input(plan).map_or(0, |(wait_us, _)| wait_us)
    }

    /// Appends a request. Returns how long it takes to finish, and its link if it is a write.
    pub fn add_request(&mut self, plan: &Plan, cost_us: u64) -> (u64, Option<Link>) {
        let input = self.find_slowest_input(plan);
        let wait_us = input.map_or(0, |(wait_us, _)| wait_us);
        let link = plan.iter_writes().next().map(|_| {
            let chain_index = match input.map(|(_, object)| self.writes[&get_chain_object(object)])
            {
                Some(link) if self.chains[link.chain_index].end_us == link.finish_us => {
                    link.chain_index
                }
                _ => self.chains.insert(Chain { end_us: wait_us, ..Chain::default() }),
            };
            let chain = &mut self.chains[chain_index];
            chain.end_us += cost_us;
            chain.unfinished_count += 1;
            let link = Link { chain_index, finish_us: chain.end_us };
            self.writes.extend(plan.iter_writes().map(|object| (get_chain_object(object), link)));
            link
        });
        (wait_us + cost_us, link)
    }

    /// Removes the finished write that has `plan` and `link`.
    pub fn finish_write(&mut self, plan: &Plan, link: Link) {
        for object in plan.iter_writes().map(get_chain_object) {
            if self.writes.get(&object) == Some(&link) {
                self.writes.remove(&object);
            }
        }
        let chain = &mut self.chains[link.chain_index];
        chain.finished_us = chain.finished_us.max(link.finish_us);
        chain.unfinished_count -= 1;
        if chain.unfinished_count == 0 {
            self.chains.remove(link.chain_index);
        }
    }

    /// Returns the object of `plan` whose unfinished writes take longest, after their time.
    pub fn find_slowest_input(&self, plan: &Plan) -> Option<(u64, ObjectId)> {
        let waits = plan.accesses.iter().filter_map(|access| {
            let link = self.writes.get(&get_chain_object(access.object))?;
            Some((
                link.finish_us.saturating_sub(self.chains[link.chain_index].finished_us),
                access.object,
            ))
        });
        waits.max()
    }

    pub fn has_unfinished_write(&self, object: ObjectId) -> bool {
        self.writes.contains_key(&get_chain_object(object))
    }
}

/// A plan names the deepest node of a key index. Until the order has resolved that, any two keys of
/// one index may be in the same node.
pub(super) fn get_chain_object(object: ObjectId) -> ObjectId {
    if object.is_key_index_node() { object.get_root_node() } else { object }
}

#[cfg(test)]
mod tests {
    use selex_types::{Access, AccessMode};

    use super::*;

    fn create_write(objects: &[u64]) -> Plan {
        let create_access = |&object| Access { object: ObjectId(object), mode: AccessMode::Write };
        Plan {
            accesses: objects.iter().map(create_access).collect(),
            cost_us: 0,
            max_reply_bytes: 0,
        }
    }

    #[test]
    fn wait_follows_a_chain_across_objects_and_shrinks_as_its_writes_finish() {
        let mut chains = Chains::default();
        let plans: Vec<_> = (0..5).map(|object| create_write(&[object, object + 1])).collect();
        let links: Vec<_> = plans.iter().flat_map(|plan| chains.add_request(plan, 10).1).collect();
        for ((plan, link), expected_us) in plans.iter().zip(links).zip([50, 40, 30, 20, 10]) {
            assert_eq!(chains.get_wait_us(&create_write(&[5])), expected_us);
            chains.finish_write(plan, link);
        }
        assert!(chains.writes.is_empty() && chains.chains.is_empty());
    }

    #[test]
    fn progress_of_one_branch_does_not_shorten_another() {
        let (mut chains, root, fast, slow) =
            (Chains::default(), create_write(&[1, 2]), create_write(&[1]), create_write(&[2]));
        let links =
            [&root, &fast, &fast, &slow].map(|plan| chains.add_request(plan, 10).1.unwrap());
        for (plan, link) in [&root, &fast, &fast].into_iter().zip(links) {
            chains.finish_write(plan, link);
        }
        assert_eq!([&fast, &slow].map(|plan| chains.get_wait_us(plan)), [0, 20]);
    }
}
