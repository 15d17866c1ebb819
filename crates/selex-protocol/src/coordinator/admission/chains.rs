//! Chains of dependent requests.
//!
//! A write continues the chain of the input for which it waits longest, unless another write has. It
//! then starts a chain, whose wait for that input counts in full until the write has finished. So
//! adding or removing a request takes constant time, however many are unfinished.
//!
//! A chain runs in parallel as far as the service predicts its writes. So its *speed* is measured: the
//! declared cost that it has recently finished per unit of time.

use std::time::Duration;

use selex_types::{LocalTime, ObjectId, Plan};
use slab::Slab;

use crate::RandomHashMap;

/// The time constant of a chain's speed.
const SPEED_AVERAGING_TIME: Duration = Duration::from_millis(100);
/// A new chain counts as if it had been serial for this share of that time, since updates lag.
const INITIAL_WEIGHT: f64 = 0.1;
/// A slower chain stays on its object's maintainers. It could not use more threads, and each move
/// costs a round of receipts and fetches.
const MIN_SPREAD_SPEED: f64 = 1.7;
/// A segment keeps the threads of its executors busy for this long, so a move may take as long.
pub(super) const SEGMENT_TIME: Duration = Duration::from_millis(10);
/// One worker executes a segment, so the threads of its siblings do not count.
const MAX_SEGMENT_THREAD_COUNT: u64 = 12;
/// Segments' numbers repeat from 1 after this one.
const LAST_SEGMENT: u64 = 250;

#[derive(Default)]
pub(super) struct Chains {
    /// The latest unfinished write of each object.
    writes: RandomHashMap<ObjectId, LatestWrite>,
    chains: Slab<Chain>,
    updated_at: LocalTime,
}

struct LatestWrite {
    link: Link,
    /// The cost of the object's earlier writes, since it last had no unfinished one. That of a chain
    /// that is faster than [`MAX_SEGMENT_THREAD_COUNT`] is scaled down to this speed, so that its
    /// segments still last for [`SEGMENT_TIME`].
    earlier_cost_us: u64,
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
    speed: f64,
    /// The share of the average's weight that lies within the chain's life. The rest does not count,
    /// so a new chain shows its speed at once.
    weight: f64,
}

impl Chains {
    #[cfg(test)]
    pub fn get_wait_us(&self, plan: &Plan) -> u64 {
        self.find_slowest_input(plan).map_or(0, |(wait_us, _)| wait_us)
    }

    /// Appends a request. Returns how long it is expected to take until it finishes, and its link if it is a write.
    pub fn add_request(&mut self, plan: &Plan, cost_us: u64) -> (u64, Option<Link>) {
        let input = self.find_longest_input(plan);
        let wait_us = input.map_or(0, |(wait_us, ..)| wait_us);
        let speed = input.map_or(1.0, |(.., link)| self.chains[link.chain_index].speed);
        let link = plan.iter_writes().next().map(|_| {
            let chain_index = match input.map(|(.., link)| link) {
                Some(link) if self.chains[link.chain_index].end_us == link.finish_us => {
                    link.chain_index
                }
                link => {
                    let weight =
                        link.map_or(INITIAL_WEIGHT, |it| self.chains[it.chain_index].weight);
                    self.chains.insert(Chain { end_us: wait_us, speed, weight, ..Chain::default() })
                }
            };
            let chain = &mut self.chains[chain_index];
            chain.end_us += cost_us;
            chain.unfinished_count += 1;
            let link = Link { chain_index, finish_us: chain.end_us };
            let added_us = compute_duration_us(cost_us, speed / MAX_SEGMENT_THREAD_COUNT as f64);
            for object in plan.iter_writes().map(get_chain_object) {
                let extend_run = |write: &mut LatestWrite| {
                    *write =
                        LatestWrite { link, earlier_cost_us: write.earlier_cost_us + added_us };
                };
                let first = LatestWrite { link, earlier_cost_us: 0 };
                self.writes.entry(object).and_modify(extend_run).or_insert(first);
            }
            link
        });
        (compute_duration_us(wait_us, speed) + cost_us, link)
    }

    /// Removes the finished write that has `plan`, `cost_us` and `link`.
    pub fn finish_write(&mut self, plan: &Plan, cost_us: u64, link: Link) {
        for object in plan.iter_writes().map(get_chain_object) {
            if self.writes.get(&object).is_some_and(|write| write.link == link) {
                self.writes.remove(&object);
            }
        }
        let chain = &mut self.chains[link.chain_index];
        chain.finished_us = chain.finished_us.max(link.finish_us);
        chain.speed += cost_us as f64 / SPEED_AVERAGING_TIME.as_micros() as f64 / chain.weight;
        chain.unfinished_count -= 1;
        if chain.unfinished_count == 0 {
            self.chains.remove(link.chain_index);
        }
    }

    /// Returns the unfinished cost of the chain through the write with `link`.
    pub fn get_remaining_cost_us(&self, link: Link) -> u64 {
        link.finish_us.saturating_sub(self.chains[link.chain_index].finished_us)
    }

    pub fn update_speeds(&mut self, now: LocalTime) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        let factor = (-elapsed.div_duration_f64(SPEED_AVERAGING_TIME)).exp();
        for (_, chain) in &mut self.chains {
            let remaining_weight = chain.weight * factor;
            chain.weight = remaining_weight + (1.0 - factor);
            chain.speed *= remaining_weight / chain.weight;
        }
    }

    /// Takes over the speeds that `previous` has measured for the same objects.
    pub fn copy_speeds(&mut self, previous: &Self) {
        self.updated_at = previous.updated_at;
        for (&object, write) in &self.writes {
            let chain = &mut self.chains[write.link.chain_index];
            let earlier =
                previous.writes.get(&object).map(|it| &previous.chains[it.link.chain_index]);
            if let Some(earlier) = earlier.filter(|earlier| earlier.speed >= chain.speed) {
                (chain.speed, chain.weight) = (earlier.speed, earlier.weight);
            }
        }
    }

    /// Returns how many of the writes of `object` have recently run at once.
    pub fn get_speed(&self, object: ObjectId) -> f64 {
        let write = self.writes.get(&get_chain_object(object));
        write.map_or(0.0, |write| self.chains[write.link.chain_index].speed)
    }

    /// Returns the highest speed of the ordinary objects that `plan` writes, and at least 1.
    fn get_write_speed(&self, plan: &Plan) -> f64 {
        let objects = plan.iter_writes().filter(|object| object.is_ordinary());
        objects.map(|object| self.get_speed(object)).fold(1.0, f64::max)
    }

    /// Returns 0 if the writes of `plan` follow a serial chain or none, and up to 1 for a parallel one.
    pub fn get_parallel_share(&self, plan: &Plan) -> f64 {
        ((self.get_write_speed(plan) - 1.0) / (MIN_SPREAD_SPEED - 1.0)).min(1.0)
    }

    /// Returns the share of the cluster's time that the chain of `plan` leaves unused, if each
    /// `cost_us` of it takes `time_ns` of that time.
    pub fn get_idle_share(&self, plan: &Plan, cost_us: u64, time_ns: u64) -> f64 {
        let used_share =
            self.get_write_speed(plan) * time_ns as f64 / (1000 * cost_us.max(1)) as f64;
        (1.0 - used_share).max(0.0)
    }

    /// Returns the [`selex_types::SelectionHints::chain_segments`] of the request that was added last,
    /// which has `plan`. `thread_count` is that of a replica.
    pub fn compute_segment(&self, plan: &Plan, thread_count: u64) -> u8 {
        let segment_us =
            SEGMENT_TIME.as_micros() as u64 * thread_count.clamp(1, MAX_SEGMENT_THREAD_COUNT);
        let costs_us = plan.iter_writes().filter(|object| object.is_ordinary()).map(|object| {
            let write = &self.writes[&object];
            let is_fast = self.chains[write.link.chain_index].speed >= MIN_SPREAD_SPEED;
            u64::from(is_fast) * write.earlier_cost_us
        });
        let index = (costs_us.max().unwrap_or(0) / segment_us).checked_sub(1);
        index.map_or(0, |index| 1 + index % LAST_SEGMENT) as u8
    }

    /// Returns the object of `plan` whose unfinished writes cost most, after their expected time.
    pub fn find_slowest_input(&self, plan: &Plan) -> Option<(u64, ObjectId)> {
        let (wait_us, object, link) = self.find_longest_input(plan)?;
        Some((compute_duration_us(wait_us, self.chains[link.chain_index].speed), object))
    }

    /// Returns the cost of those writes, that object, and the link of its latest write.
    fn find_longest_input(&self, plan: &Plan) -> Option<(u64, ObjectId, Link)> {
        let waits = plan.accesses.iter().filter_map(|access| {
            let link = self.writes.get(&get_chain_object(access.object))?.link;
            Some((self.get_remaining_cost_us(link), access.object, link))
        });
        waits.max_by_key(|&(wait_us, object, _)| (wait_us, object))
    }

    pub fn has_unfinished_write(&self, object: ObjectId) -> bool {
        self.writes.contains_key(&get_chain_object(object))
    }
}

/// A chain is never expected to be slower than its costs, since it may just have started.
fn compute_duration_us(cost_us: u64, speed: f64) -> u64 {
    (cost_us as f64 / speed.max(1.0)).ceil() as u64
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
            chains.finish_write(plan, 10, link);
        }
        assert!(chains.writes.is_empty() && chains.chains.is_empty());
    }

    #[test]
    fn chain_is_spread_and_its_wait_shrinks_only_if_its_writes_finish_in_parallel() {
        for (interval_us, expected_wait_ms, is_spread) in
            [(4000, 38..=40, false), (1000, 9..=10, true)]
        {
            let (mut chains, plan) = (Chains::default(), create_write(&[1]));
            let mut links = std::collections::VecDeque::new();
            for index in 0..1000 {
                chains.update_speeds(LocalTime(index * interval_us));
                links.extend(chains.add_request(&plan, 4000).1);
                if links.len() > 10 {
                    chains.finish_write(&plan, 4000, links.pop_front().unwrap());
                }
            }
            assert!(expected_wait_ms.contains(&(chains.get_wait_us(&plan) / 1000)));
            assert_eq!(chains.compute_segment(&plan, 3) > 0, is_spread);
        }
    }

    #[test]
    fn new_chain_shows_its_speed_within_a_third_of_the_averaging_time() {
        for (interval_us, expected_speeds) in [(4000, 0.9..1.1), (1333, 2.0..3.0)] {
            let (mut chains, plan) = (Chains::default(), create_write(&[1]));
            let links = Vec::from_iter((0..100).flat_map(|_| chains.add_request(&plan, 4000).1));
            for (link, time_us) in
                links.into_iter().zip((interval_us..33_000).step_by(interval_us as usize))
            {
                chains.update_speeds(LocalTime(time_us));
                chains.finish_write(&plan, 4000, link);
            }
            let speed = chains.get_speed(ObjectId(1));
            assert!(expected_speeds.contains(&speed), "the speed is {speed}");
        }
    }

    #[test]
    fn segments_of_a_fast_chain_last_for_the_segment_time() {
        let (mut chains, plan, interval_us) = (Chains::default(), create_write(&[1]), 100);
        let (mut links, mut segments) = (std::collections::VecDeque::new(), Vec::new());
        for index in 0..20_000 {
            chains.update_speeds(LocalTime(index * interval_us));
            links.extend(chains.add_request(&plan, 4000).1);
            segments.push(chains.compute_segment(&plan, 16));
            if links.len() > 200 {
                chains.finish_write(&plan, 4000, links.pop_front().unwrap());
            }
        }
        let segment_count = segments[10_000..].chunk_by(u8::eq).count();
        assert!((95..105).contains(&segment_count), "{segment_count} segments in a second");
    }

    #[test]
    fn progress_of_one_branch_does_not_shorten_another() {
        let (mut chains, root, fast, slow) =
            (Chains::default(), create_write(&[1, 2]), create_write(&[1]), create_write(&[2]));
        let links =
            [&root, &fast, &fast, &slow].map(|plan| chains.add_request(plan, 10).1.unwrap());
        for (plan, link) in [&root, &fast, &fast].into_iter().zip(links) {
            chains.finish_write(plan, 10, link);
        }
        assert_eq!([&fast, &slow].map(|plan| chains.get_wait_us(plan)), [0, 20]);
    }
}
