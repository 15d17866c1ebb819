//! Chooses the executors of a request.
//!
//! They are the maintainers of one primary object, except that the least loaded replica replaces a
//! maintainer that has been assigned too much more work. A fetch costs a small fraction of an
//! execution, so this balances any skew request by request (journal/load-balancing.md).

use selex_types::{
    BucketId, ControlState, ExecutionMode, Placement, Plan, ReplicaId, ReplicaSet, Sequence,
};

/// The difference in assigned cost at which a read moves to another replica.
const READ_SPILL_THRESHOLD_US: u64 = 16_000;
/// Higher than for a read, because the replaced maintainer must then fetch the output.
const WRITE_SPILL_THRESHOLD_US: u64 = 40_000;
/// A write to an object that was written within this many requests stays on its maintainers, which
/// continue a chain of writes without waiting for certification.
const CHAIN_DISTANCE: u64 = 128;
/// Imbalance that spilling could not correct is forgotten beyond this.
const MAX_EXCESS_LOAD_US: u64 = 100_000;

#[derive(Debug)]
pub(crate) struct Assignment {
    /// The version of each accessed object, or `None` if the request creates it.
    pub inputs: Vec<Option<Sequence>>,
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
    sequence: Sequence,
    plan: &Plan,
    inputs: Vec<Option<Sequence>>,
) -> Assignment {
    let (quorums, demoted) = (placement.quorums(), control.get_demoted());
    let accesses = plan.accesses.iter().zip(inputs.iter().copied());
    let accesses = accesses.filter(|(access, _)| !access.object.is_shared());
    // The most recently written object stands in for the busiest.
    let primary = accesses.clone().max_by_key(|(access, version)| (access.is_write(), *version));
    let primary_bucket =
        primary.map_or(BucketId::SHARED, |(access, _)| placement.get_bucket(access.object));
    let maintainers: ReplicaSet =
        placement.rank_replicas(primary_bucket, demoted).take(quorums.weak()).collect();
    let all_maintainers = accesses
        .flat_map(|(access, _)| {
            let bucket = placement.get_bucket(access.object);
            placement.rank_replicas(bucket, demoted).take(quorums.weak())
        })
        .collect::<ReplicaSet>()
        .union(maintainers);

    let is_shared_write = plan.iter_writes().any(|object| object.is_shared());
    let executors = match control.parameters.execution {
        _ if is_shared_write => quorums.all(),
        ExecutionMode::Full => quorums.all(),
        ExecutionMode::Replay => all_maintainers,
        ExecutionMode::Selective => {
            let threshold_us = match primary {
                Some((access, version)) if access.is_write() => {
                    let is_chain = version.is_some_and(|last| sequence.0 - last.0 < CHAIN_DISTANCE);
                    if is_chain { u64::MAX } else { WRITE_SPILL_THRESHOLD_US }
                }
                _ => READ_SPILL_THRESHOLD_US,
            };
            let active = quorums.all().difference(demoted);
            let executors = spill_executors(control, active, maintainers, threshold_us);
            charge_executors(control, active, executors, plan.cost_us.into());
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
        && let Some((lowest_us, idlest)) = active.difference(executors).iter().map(get_load).min()
        && highest_us.saturating_sub(lowest_us) > threshold_us
    {
        executors.remove(busiest);
        executors.insert(idlest);
    }
    executors
}

fn charge_executors(
    control: &mut ControlState,
    active: ReplicaSet,
    executors: ReplicaSet,
    cost_us: u64,
) {
    for replica in executors.iter() {
        control.standings[replica.index()].excess_load_us += cost_us;
    }
    let loads = active.iter().map(|replica| control.standings[replica.index()].excess_load_us);
    let lowest_us = loads.min().unwrap_or(0);
    for standing in &mut control.standings {
        let excess_us = standing.excess_load_us.saturating_sub(lowest_us);
        standing.excess_load_us = excess_us.min(MAX_EXCESS_LOAD_US);
    }
}
