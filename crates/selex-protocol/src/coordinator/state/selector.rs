//! Chooses the executors of a request, and the bucket whose owner runs it in each replica.
//!
//! The executors are the f + 1 replicas with the lowest sum of assigned work and of a penalty for
//! each named object that they would have to fetch. So a request usually runs where its largest
//! object is stored, and moves when those replicas are busy. Proposers correct the assigned work by
//! the replicas' queues, so slower replicas get less (journal/placement-rules.md).
//!
//! A chain of writes that runs in parallel may need more threads than f + 1 replicas have. Its proposer
//! divides it into segments, which the replicas execute in turn (journal/value-speculation.md).

use std::cmp::Reverse;
use std::hint::select_unpredictable;

use bytes::{Buf, Bytes};
use selex_types::limits::MAX_REPLICA_COUNT;
use selex_types::{
    BucketId, ControlState, ExecutionMode, ObjectId, Placement, Plan, ReplicaId, ReplicaSet,
    SelectionHints, SelectionRules, Sequence, SizeClass, compute_cost_us,
};
use smallvec::SmallVec;

use crate::coordinator::PlannedRequest;

/// In place of a load correction: the replica executes nothing of this block. Its data stays.
pub(crate) const AVOID_REPLICA: i32 = i32::MAX;
/// Exceeds any difference in load.
const PINNED_PENALTY_US: u32 = u32::MAX;

pub(crate) type Inputs = SmallVec<[Option<Sequence>; 6]>;

/// The default is the assignment of a request that nobody executes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Assignment {
    /// The version of each accessed object, or `None` if the request creates it.
    pub inputs: Inputs,
    /// The approximate size of the ordinary objects among them.
    pub input_bytes: u32,
    /// One per ordinary object and at most one for a table, in descending order of penalty.
    pub anchors: SmallVec<[Anchor; 2]>,
    /// The bucket of the first anchor. Its ranking gives the substitutes.
    pub primary_bucket: BucketId,
    pub executors: ReplicaSet,
    pub is_shared_write: bool,
    /// The named objects do not all have the same maintainers.
    pub is_cross_object: bool,
    /// It belongs to a segment of a chain, so other executors may compute its inputs.
    pub is_spread: bool,
}

/// Where one input of a request is stored, and what executing elsewhere costs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Anchor {
    pub bucket: BucketId,
    /// The bucket's maintainers and standbys.
    pub holders: ReplicaSet,
    /// See [`SelectionRules`].
    pub penalty_us: u32,
}

impl Assignment {
    /// Returns the costliest input that `replica` stores, or else the costliest of all. The owner of
    /// its bucket runs the request in that replica, unless its queue exceeds the penalty.
    pub fn get_anchor(&self, replica: ReplicaId) -> Anchor {
        let stored = self.anchors.iter().find(|anchor| anchor.holders.contains(replica));
        stored.or(self.anchors.first()).copied().unwrap_or_default()
    }
}

/// The selection for one block. The default has no hints.
#[derive(Clone, Default)]
pub(super) struct Selector {
    thread_count: u64,
    /// The demoted replicas, and those that the proposer avoids.
    excluded: ReplicaSet,
    size_classes: Bytes,
    /// See [`SelectionHints::full_nodes`].
    pub full_nodes: Vec<ObjectId>,
    /// The indexes in `size_classes` of the present request's objects.
    request_indexes: std::ops::Range<usize>,
    /// [`SelectionHints::chain_segments`] of the requests after the present one.
    later_segments: Bytes,
    /// That of the present request.
    segment: u8,
}

impl Selector {
    /// Applies the proposer's corrections, for a block whose requests cost `block_cost_us`.
    pub fn new(control: &mut ControlState, hints: &SelectionHints, block_cost_us: u64) -> Self {
        if !control.rules.revision.has_size_classes() {
            // Replicas stopped for the upgrade at different checkpoints, so each has balanced a
            // different part of the old requests by the old rules. Only these counters can differ.
            control.replicas.iter_mut().for_each(|record| record.excess_load_us = 0);
        }
        let (quorums, corrections_us) = (control.membership.quorums(), &hints.load_corrections_us);
        // A faulty proposer costs its block no more capacity than f faulty replicas do, and at least
        // f + 1 replicas remain.
        let demoted = control.get_demoted();
        let counted =
            if control.rules.revision.avoids_besides_demoted() { 0 } else { demoted.len() };
        let avoided = (quorums.all().difference(demoted).iter())
            .filter(|replica| corrections_us.get(replica.index()) == Some(&AVOID_REPLICA))
            .take(quorums.max_faults().saturating_sub(counted));
        let selector = Self {
            thread_count: hints.thread_count.max(1).into(),
            excluded: demoted.union(avoided.collect()),
            size_classes: hints.size_classes.clone(),
            full_nodes: hints.full_nodes.clone(),
            request_indexes: 0..0,
            later_segments: hints.chain_segments.clone(),
            segment: 0,
        };
        if block_cost_us > 0 {
            let share_us = block_cost_us * quorums.weak() as u64 / quorums.replica_count as u64;
            let percent = control.rules.selection.max_correction_percent;
            let limit_us = (share_us * u64::from(percent) / 100) as i64;
            // Only differences matter, so the offset keeps every addend positive.
            selector.add_loads(control, |replica| {
                let correction_us = corrections_us.get(replica.index()).copied().unwrap_or(0);
                (i64::from(correction_us).clamp(-limit_us, limit_us) + limit_us) as u64
            });
        }
        selector
    }

    /// Moves to the block's next request, whether or not that will be executed.
    pub fn begin_request(&mut self, plan: &Plan) {
        let start = self.request_indexes.end;
        self.request_indexes = start..start + plan.iter_ordinary_objects().count();
        self.segment = self.later_segments.try_get_u8().unwrap_or(0);
    }

    /// Assigns the present request, which has `sequence` and reads the versions `inputs`.
    pub fn select_executors(
        &self,
        control: &mut ControlState,
        placement: &Placement,
        sequence: Sequence,
        request: &PlannedRequest,
        inputs: Inputs,
    ) -> Assignment {
        let (plan, all) = (&request.plan, placement.quorums().all());
        let mut anchors =
            self.list_anchors(&control.rules.selection, placement, sequence, plan, &inputs);
        let input_bytes = self.iter_object_bytes().sum();
        let primary_bucket = anchors.first().map_or(BucketId::SHARED, |anchor| anchor.bucket);
        let get_maintainers = |bucket| placement.select_highest_ranked(bucket, self.excluded);
        let maintainers = get_maintainers(primary_bucket);
        let all_maintainers = (anchors.iter().skip(1))
            .map(|anchor| get_maintainers(anchor.bucket))
            .fold(maintainers, ReplicaSet::union);

        let is_shared_write = plan.iter_writes().any(|object| object.is_shared());
        // A faulty proposer can thus move only an object that was just written.
        let is_spread = self.segment > 0
            && control.parameters.execution == ExecutionMode::Selective
            && anchors.first().is_some_and(|anchor| anchor.penalty_us == PINNED_PENALTY_US);
        let executors = match control.parameters.execution {
            _ if is_shared_write => all,
            ExecutionMode::Full => {
                anchors.iter_mut().for_each(|anchor| anchor.holders = all);
                all
            }
            ExecutionMode::Replay => all_maintainers,
            ExecutionMode::Selective => {
                let executors = match is_spread {
                    true => self.place_segment(placement, &mut anchors[0]),
                    false => self.choose_cheapest_replicas(control, placement, &anchors),
                };
                let cost_us = compute_cost_us(request.get_charged_cost_us(), input_bytes);
                self.add_loads(control, |replica| u64::from(executors.contains(replica)) * cost_us);
                executors
            }
        };
        Assignment {
            inputs,
            input_bytes: input_bytes as u32,
            anchors,
            primary_bucket,
            executors,
            is_shared_write,
            is_cross_object: all_maintainers != maintainers,
            is_spread,
        }
    }

    /// Returns the executors of the present segment, which follow those of the previous one in the
    /// ranking of `anchor`. It also moves `anchor` to another bucket, whose owners run the segment.
    fn place_segment(&self, placement: &Placement, anchor: &mut Anchor) -> ReplicaSet {
        let quorums = placement.quorums();
        let active_count = quorums.replica_count - self.excluded.len();
        let ranking = placement.rank_replicas(anchor.bucket, self.excluded).take(active_count);
        let offset = usize::from(self.segment) * quorums.weak() % active_count;
        let executors = ranking.cycle().skip(offset).take(quorums.weak()).collect();
        let index = anchor.bucket.index() - 1 + usize::from(self.segment);
        anchor.bucket = BucketId(1 + (index % usize::from(placement.bucket_count() - 1)) as u16);
        anchor.holders = quorums.all();
        executors
    }

    /// Iterates over the sizes that the proposer has stated for the present request's objects.
    fn iter_object_bytes(&self) -> impl Iterator<Item = u64> {
        let classes = self.request_indexes.clone().map(|index| self.size_classes.get(index));
        classes.map(|class| class.copied().map_or(SizeClass::UNKNOWN, SizeClass).get_byte_count())
    }

    /// Returns [`Assignment::anchors`].
    fn list_anchors(
        &self,
        rules: &SelectionRules,
        placement: &Placement,
        sequence: Sequence,
        plan: &Plan,
        inputs: &Inputs,
    ) -> SmallVec<[Anchor; 2]> {
        let create_anchor = |object, penalty_us| {
            let bucket = placement.get_bucket(object);
            let maintainers = placement.select_highest_ranked(bucket, self.excluded);
            Anchor {
                bucket,
                holders: maintainers.union(placement.get_standbys(bucket)),
                penalty_us,
            }
        };
        // Every replica has the shared objects, and tables and companions follow their parent.
        let accesses =
            plan.accesses.iter().zip(inputs).filter(|(access, _)| access.object.is_ordinary());
        let mut anchors = SmallVec::<[Anchor; 2]>::new();
        // Only the most recently written object is pinned, since two pins would conflict.
        let mut newest_version = Sequence(sequence.0.saturating_sub(rules.pin_distance.into()));
        let (mut pinned_index, mut highest_us) = (None, 0);
        for ((access, &version), byte_count) in accesses.zip(self.iter_object_bytes()) {
            if let Some(version) = version
                && access.is_write()
                && version > newest_version
            {
                newest_version = version;
                pinned_index = Some(anchors.len());
            }
            let size_penalty_us = (byte_count * u64::from(rules.penalty_us_per_mib)) >> 20;
            let penalty_us = rules.base_penalty_us + size_penalty_us as u32;
            highest_us = highest_us.max(penalty_us);
            anchors.push(create_anchor(access.object, penalty_us));
        }
        if highest_us > rules.max_penalty_us {
            for Anchor { penalty_us, .. } in &mut anchors {
                let product = u64::from(*penalty_us) * u64::from(rules.max_penalty_us);
                *penalty_us = (product / u64::from(highest_us)) as u32;
            }
        }
        if let Some(index) = pinned_index {
            anchors[index].penalty_us = PINNED_PENALTY_US;
        } else if let Some((node, _)) =
            plan.accesses.iter().zip(inputs).find(|(access, version)| {
                let is_chained = anchors.is_empty()
                    // A node of a key index is small, and not with the request's other objects.
                    || (**version > Some(newest_version) && !access.object.is_key_index_node());
                access.object.is_table_node() && access.is_write() && is_chained
            })
        {
            // Reads and rejections with idempotency keys write a table without its parent.
            anchors.push(create_anchor(node.object, PINNED_PENALTY_US));
        }
        anchors.sort_by_key(|anchor| Reverse(anchor.penalty_us));
        anchors
    }

    /// Returns the f + 1 active replicas with the lowest sum of load and penalties.
    fn choose_cheapest_replicas(
        &self,
        control: &ControlState,
        placement: &Placement,
        anchors: &[Anchor],
    ) -> ReplicaSet {
        let (quorums, rules) = (placement.quorums(), &control.rules.selection);
        let mut costs_us = [0; MAX_REPLICA_COUNT];
        let costs_us = &mut costs_us[..control.replicas.len()];
        for (cost_us, record) in costs_us.iter_mut().zip(&control.replicas) {
            *cost_us = record.excess_load_us;
        }
        for anchor in anchors {
            let maintainers = placement.select_highest_ranked(anchor.bucket, self.excluded);
            let penalty_us = u64::from(anchor.penalty_us) * self.thread_count;
            let standby_us = penalty_us * u64::from(rules.standby_penalty_percent) / 100;
            for (cost_us, replica) in costs_us.iter_mut().zip((0..).map(ReplicaId)) {
                let fetch_us =
                    select_unpredictable(anchor.holders.contains(replica), standby_us, penalty_us);
                *cost_us += u64::from(!maintainers.contains(replica)) * fetch_us;
            }
        }
        self.excluded.iter().for_each(|replica| costs_us[replica.index()] = u64::MAX);
        // Repeated minimums need no branch that depends on the costs, unlike a sort.
        let take_cheapest = || {
            let cheapest = (0..costs_us.len()).min_by_key(|&index| costs_us[index])?;
            costs_us[cheapest] = u64::MAX;
            Some(ReplicaId(cheapest as u8))
        };
        std::iter::from_fn(take_cheapest).take(quorums.weak()).collect()
    }

    /// Adds to each active replica's load, and subtracts the new lowest load from all.
    fn add_loads(&self, control: &mut ControlState, get_cost_us: impl Fn(ReplicaId) -> u64) {
        let active = control.membership.quorums().all().difference(self.excluded);
        let mut lowest_us = u64::MAX;
        for replica in active.iter() {
            let load_us = &mut control.replicas[replica.index()].excess_load_us;
            *load_us += get_cost_us(replica);
            lowest_us = lowest_us.min(*load_us);
        }
        let limit_us = u64::from(control.rules.selection.max_excess_load_us) * self.thread_count;
        for replica in active.iter() {
            let load_us = &mut control.replicas[replica.index()].excess_load_us;
            *load_us = (*load_us - lowest_us).min(limit_us);
        }
    }
}

#[cfg(test)]
mod tests;
