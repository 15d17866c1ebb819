//! Chooses the executors of a request.
//!
//! They are the maintainers of one primary object, except that the least loaded replica replaces a
//! maintainer that has been assigned too much more work. A fetch costs a small fraction of an
//! execution, so this balances any skew request by request. Proposers correct the assigned work
//! by what they see waiting, so slower replicas get less (journal/load-balancing.md).

use selex_types::{
    BucketId, ControlState, ExecutionMode, Placement, Plan, ReplicaId, ReplicaSet, Sequence,
};
use smallvec::SmallVec;

/// The difference in load at which a read of a recently written object moves to another replica,
/// which probably has most of the object's pages from an earlier fetch.
const POPULAR_SPILL_THRESHOLD_US: u64 = 10_000;
const POPULAR_DISTANCE: u64 = 4096;
/// The difference in load at which any other request moves, for the price of a whole fetch.
const SPILL_THRESHOLD_US: u64 = 32_000;
/// A write to an object that was written within this many requests stays on its maintainers, which
/// continue a chain of writes without waiting for certification.
const CHAIN_DISTANCE: u64 = 128;
/// Imbalance that spilling could not correct is forgotten beyond this.
const MAX_EXCESS_LOAD_US: u64 = 100_000;
/// How much of a replica's share of a block its proposer can shift, which bounds a faulty one.
const MAX_CORRECTION_PERCENT: u64 = 40;
/// The share of a block above which the tolerances grow.
const REFERENCE_SHARE_US: u64 = 45_000;

pub(crate) type Inputs = SmallVec<[Option<Sequence>; 3]>;

#[derive(Debug)]
pub(crate) struct Assignment {
    /// The version of each accessed object, or `None` if the request creates it.
    pub inputs: Inputs,
    /// Its ranking gives the substitutes.
    pub primary_bucket: BucketId,
    pub executors: ReplicaSet,
    pub is_shared_write: bool,
    /// The named objects do not all have the same maintainers.
    pub is_cross_object: bool,
}

pub(super) fn select_executors(
    control: &mut ControlState,
    placement: &Placement,
    balancer: Balancer,
    sequence: Sequence,
    plan: &Plan,
    inputs: Inputs,
) -> Assignment {
    let (quorums, demoted) = (placement.quorums(), balancer.demoted);
    let accesses = plan.accesses.iter().zip(inputs.iter().copied());
    let accesses = accesses.filter(|(access, _)| !access.object.is_shared());
    // The most recently written object stands in for the busiest.
    let primary = accesses.clone().max_by_key(|(access, version)| (access.is_write(), *version));
    let primary_bucket =
        primary.map_or(BucketId::SHARED, |(access, _)| placement.get_bucket(access.object));
    let maintainers = placement.select_highest_ranked(primary_bucket, demoted);
    let all_maintainers = accesses
        .map(|(access, _)| placement.get_bucket(access.object))
        .map(|bucket| placement.select_highest_ranked(bucket, demoted))
        .fold(maintainers, ReplicaSet::union);

    let is_shared_write = plan.iter_writes().any(|object| object.is_shared());
    let executors = match control.parameters.execution {
        _ if is_shared_write => quorums.all(),
        ExecutionMode::Full => quorums.all(),
        ExecutionMode::Replay => all_maintainers,
        ExecutionMode::Selective => {
            let is_write = primary.is_some_and(|(access, _)| access.is_write());
            let version = primary.and_then(|(_, version)| version).filter(|version| version.0 > 0);
            let threshold_us = match version.map_or(u64::MAX, |version| sequence.0 - version.0) {
                ..CHAIN_DISTANCE if is_write => u64::MAX,
                ..POPULAR_DISTANCE if !is_write => POPULAR_SPILL_THRESHOLD_US,
                _ => SPILL_THRESHOLD_US,
            };
            let active = quorums.all().difference(demoted);
            let executors = spill_executors(
                control,
                active,
                maintainers,
                balancer.scale_tolerance(threshold_us),
            );
            balancer.add_loads(control, |replica| {
                u64::from(executors.contains(replica)) * u64::from(plan.cost_us)
            });
            executors
        }
    };
    let is_cross_object = all_maintainers != maintainers;
    Assignment { inputs, primary_bucket, executors, is_shared_write, is_cross_object }
}

fn spill_executors(
    control: &ControlState,
    active: ReplicaSet,
    mut executors: ReplicaSet,
    threshold_us: u64,
) -> ReplicaSet {
    let get_load =
        |replica: ReplicaId| (control.standings[replica.index()].excess_load_us, replica);
    while let Some((highest_us, busiest)) = executors.iter().map(get_load).max()
        && highest_us > threshold_us
        && let Some((lowest_us, idlest)) = active.difference(executors).iter().map(get_load).min()
        && highest_us.saturating_sub(lowest_us) > threshold_us
    {
        executors.remove(busiest);
        executors.insert(idlest);
    }
    executors
}

/// The load balancing of one block. Its tolerances grow with the block, because a large block means
/// long queues or many threads, and then a given difference in cost is a smaller one in latency.
#[derive(Clone, Copy, Default)]
pub(super) struct Balancer {
    /// An average replica's part of the block's cost.
    share_us: u64,
    demoted: ReplicaSet,
}

impl Balancer {
    /// Applies the proposer's corrections, for a block whose requests cost `block_cost_us`.
    pub fn new(control: &mut ControlState, corrections_us: &[i32], block_cost_us: u64) -> Self {
        let quorums = control.membership.quorums();
        let share_us = block_cost_us * quorums.weak() as u64 / quorums.replica_count as u64;
        let balancer = Self { share_us, demoted: control.get_demoted() };
        if block_cost_us > 0 {
            let limit_us = (balancer.share_us * MAX_CORRECTION_PERCENT / 100) as i64;
            // Only differences matter, so the offset keeps every addend positive.
            balancer.add_loads(control, |replica| {
                let correction_us = corrections_us.get(replica.index()).copied().unwrap_or(0);
                (i64::from(correction_us).clamp(-limit_us, limit_us) + limit_us) as u64
            });
        }
        balancer
    }

    fn scale_tolerance(self, tolerance_us: u64) -> u64 {
        tolerance_us.max(tolerance_us.saturating_mul(self.share_us) / REFERENCE_SHARE_US)
    }

    /// Adds to each active replica's load, and subtracts the new lowest load from all.
    fn add_loads(self, control: &mut ControlState, get_cost_us: impl Fn(ReplicaId) -> u64) {
        let active = control.membership.quorums().all().difference(self.demoted);
        let mut lowest_us = u64::MAX;
        for replica in active.iter() {
            let load_us = &mut control.standings[replica.index()].excess_load_us;
            *load_us += get_cost_us(replica);
            lowest_us = lowest_us.min(*load_us);
        }
        let limit_us = self.scale_tolerance(MAX_EXCESS_LOAD_US);
        for replica in active.iter() {
            let load_us = &mut control.standings[replica.index()].excess_load_us;
            *load_us = (*load_us - lowest_us).min(limit_us);
        }
    }
}
