//! Chooses the executors of a request.
//!
//! They are the f + 1 replicas with the lowest sum of assigned work and of a penalty for each named
//! object that they would have to fetch. So a request usually runs on its objects' maintainers, and
//! moves when those are busy. Proposers correct the assigned work by what they see waiting, so
//! slower replicas get less (journal/load-balancing.md).

use selex_types::{
    Access, BucketId, ControlState, ExecutionMode, Placement, ReplicaId, ReplicaSet,
    SelectionRules, Sequence,
};
use smallvec::SmallVec;

use crate::coordinator::PlannedRequest;

/// In place of a load correction: the replica executes nothing of this block. Its data stays.
pub(crate) const AVOID_REPLICA: i32 = i32::MAX;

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
    request: &PlannedRequest,
    inputs: Inputs,
) -> Assignment {
    let (plan, rules) = (&request.plan, control.rules.selection);
    let (quorums, excluded) = (placement.quorums(), balancer.excluded);
    let accesses = plan.accesses.iter().zip(inputs.iter().copied());
    // Every replica has the shared objects, and key tables and companions are small or follow their
    // parent.
    let accesses = accesses.filter(|(access, _)| access.object.is_ordinary());
    // The most recently written object stands in for the busiest.
    let primary = accesses.clone().max_by_key(|(access, version)| (access.is_write(), *version));
    let primary_bucket =
        primary.map_or(BucketId::SHARED, |(access, _)| placement.get_bucket(access.object));
    let get_maintainers = |bucket| placement.select_highest_ranked(bucket, excluded);
    let maintainers = get_maintainers(primary_bucket);
    let all_maintainers = (accesses.clone())
        .map(|(access, _)| get_maintainers(placement.get_bucket(access.object)))
        .fold(maintainers, ReplicaSet::union);

    let is_shared_write = plan.iter_writes().any(|object| object.is_shared());
    let executors = match control.parameters.execution {
        _ if is_shared_write => quorums.all(),
        ExecutionMode::Full => quorums.all(),
        ExecutionMode::Replay => all_maintainers,
        ExecutionMode::Selective => {
            let penalties = accesses.map(|(access, version)| {
                let penalty_us = get_fetch_penalty_us(&rules, access, version, sequence);
                (
                    get_maintainers(placement.get_bucket(access.object)),
                    balancer.scale_tolerance(&rules, penalty_us),
                )
            });
            let executors =
                choose_cheapest_replicas(control, quorums.all().difference(excluded), penalties);
            balancer.add_loads(control, |replica| {
                u64::from(executors.contains(replica)) * request.get_charged_cost_us()
            });
            executors
        }
    };
    let is_cross_object = all_maintainers != maintainers;
    Assignment { inputs, primary_bucket, executors, is_shared_write, is_cross_object }
}

/// Returns the difference in load that is worth executing on a replica that has to fetch the object.
fn get_fetch_penalty_us(
    rules: &SelectionRules,
    access: &Access,
    version: Option<Sequence>,
    sequence: Sequence,
) -> u64 {
    let version = version.filter(|version| version.0 > 0);
    match version.map_or(u64::MAX, |version| sequence.0 - version.0) {
        distance if access.is_write() && distance < rules.chain_distance => {
            4 * rules.max_excess_load_us
        }
        distance if !access.is_write() && distance < rules.popular_distance => {
            rules.popular_penalty_us
        }
        _ => rules.fetch_penalty_us,
    }
}

/// Returns the f + 1 active replicas with the lowest sum of load and penalties. Each of `penalties`
/// applies to the replicas outside its set.
fn choose_cheapest_replicas(
    control: &ControlState,
    active: ReplicaSet,
    penalties: impl Iterator<Item = (ReplicaSet, u64)>,
) -> ReplicaSet {
    let get_load = |replica: ReplicaId| (control.replicas[replica.index()].excess_load_us, replica);
    let mut costs: SmallVec<[_; 16]> = active.iter().map(get_load).collect();
    for (maintainers, penalty_us) in penalties {
        for (cost_us, replica) in &mut costs {
            *cost_us += u64::from(!maintainers.contains(*replica)) * penalty_us;
        }
    }
    costs.sort_unstable();
    costs[..control.membership.quorums().weak()].iter().map(|&(_, replica)| replica).collect()
}

/// The load balancing of one block. Its tolerances grow with the block, because a large block means
/// long queues or many threads, and then a given difference in cost is a smaller one in latency.
#[derive(Clone, Copy, Default)]
pub(super) struct Balancer {
    /// An average replica's part of the block's cost.
    share_us: u64,
    /// The demoted replicas, and those that the proposer avoids.
    excluded: ReplicaSet,
}

impl Balancer {
    /// Applies the proposer's corrections, for a block whose requests cost `block_cost_us`.
    pub fn new(control: &mut ControlState, corrections_us: &[i32], block_cost_us: u64) -> Self {
        let quorums = control.membership.quorums();
        let share_us = block_cost_us * quorums.weak() as u64 / quorums.replica_count as u64;
        // At most f replicas are excluded, so a faulty proposer costs its block no more capacity
        // than f faulty replicas do.
        let demoted = control.get_demoted();
        let avoided = (quorums.all().difference(demoted).iter())
            .filter(|replica| corrections_us.get(replica.index()) == Some(&AVOID_REPLICA))
            .take(quorums.max_faults().saturating_sub(demoted.len()));
        let balancer = Self { share_us, excluded: demoted.union(avoided.collect()) };
        if block_cost_us > 0 {
            let limit_us =
                (balancer.share_us * control.rules.selection.max_correction_percent / 100) as i64;
            // Only differences matter, so the offset keeps every addend positive.
            balancer.add_loads(control, |replica| {
                let correction_us = corrections_us.get(replica.index()).copied().unwrap_or(0);
                (i64::from(correction_us).clamp(-limit_us, limit_us) + limit_us) as u64
            });
        }
        balancer
    }

    fn scale_tolerance(self, rules: &SelectionRules, tolerance_us: u64) -> u64 {
        tolerance_us.max(tolerance_us.saturating_mul(self.share_us) / rules.reference_share_us)
    }

    /// Adds to each active replica's load, and subtracts the new lowest load from all.
    fn add_loads(self, control: &mut ControlState, get_cost_us: impl Fn(ReplicaId) -> u64) {
        let active = control.membership.quorums().all().difference(self.excluded);
        let mut lowest_us = u64::MAX;
        for replica in active.iter() {
            let load_us = &mut control.replicas[replica.index()].excess_load_us;
            *load_us += get_cost_us(replica);
            lowest_us = lowest_us.min(*load_us);
        }
        let rules = control.rules.selection;
        let limit_us = self.scale_tolerance(&rules, rules.max_excess_load_us);
        for replica in active.iter() {
            let load_us = &mut control.replicas[replica.index()].excess_load_us;
            *load_us = (*load_us - lowest_us).min(limit_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use selex_types::FaultKind;

    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn proposer_excludes_at_most_f_replicas_with_the_demoted_ones() {
        let mut control = create_context(1).state.control;
        control.replicas[9].demotion = Some(FaultKind::Silent);
        let balancer = Balancer::new(&mut control, &[AVOID_REPLICA; 10], 4000);
        assert_eq!(balancer.excluded, [0, 1, 9].map(ReplicaId).into_iter().collect());
    }
}
