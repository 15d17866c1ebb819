//! Decides for each request that a proposer visits whether it joins the block.

use std::collections::BTreeSet;
use std::time::Duration;

use selex_types::limits::{MAX_BLOCK_BYTES, MAX_CLIENT_MESSAGE_BYTES, MAX_REQUEST_COST_US};
use selex_types::{BatchOffset, ClientId, ObjectId, Timestamp};

use super::SharedRequest;
use super::arrivals::ArrivalNumber;
use super::backlog::{AccountIndex, Backlog};
use super::block_builder::BlockBuilder;
use super::chains::{SEGMENT_TIME, get_chain_object};
use super::cost::CostModel;
use super::fairness::{Class, Load, is_reply_late};
use super::pool::Visit;
use super::recent_reads::RecentReads;
use super::requests::find_new_request_client;
use crate::coordinator::ordering::Context;

/// A longer block would stall every coordinator, and its executors, for tens of milliseconds.
const MAX_PROPOSED_REQUEST_COUNT: usize = 8192;
/// A pooled request can lose its effect, by a newer attempt or by another request of its client. The
/// block that includes it removes it from the pools, but voters that lack it count it as padding. So
/// a proposer stays below their limit.
const MAX_PROPOSED_INEFFECTIVE_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES;
/// For the reports, and the other fields of a block whose size does not depend on its requests' accesses.
const REPORT_BYTES_RESERVE: usize = 64 << 10;

/// The backlog at which a proposer stops taking one kind of request.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub time_ns: u64,
    /// The longest wait for a request's inputs.
    chain_us: u64,
}

impl Limit {
    pub fn new(window: Duration, scale: f64) -> Self {
        Self {
            time_ns: window.mul_f64(scale).as_nanos() as u64,
            chain_us: window.as_micros() as u64,
        }
    }
}

/// The limits of one block.
pub(super) struct Limits {
    pub block_time: Timestamp,
    pub normal: Limit,
    pub heavy: Limit,
    pub low: Limit,
    /// A client with more time per unit of its weight is heavy. `None` while heavy clients are alone.
    pub light_time_ns: Option<u64>,
    pub max_cost_us: u64,
    pub open_bytes: usize,
    /// The length of the block's abort votes.
    pub abort_vote_bytes: usize,
    /// Those of the window.
    pub scale: f64,
    pub speed: f64,
}

impl Limits {
    /// Returns whether a block certainly has space for normal requests with `load`.
    pub fn has_space(&self, backlog: &Backlog, load: Load) -> bool {
        backlog.get_time_ns() + load.time_ns <= self.normal.time_ns
            && backlog.get_cost_us() + load.cost_us <= self.max_cost_us
            && load.byte_count <= self.open_bytes.min(MAX_BLOCK_BYTES)
            && load.request_count <= MAX_PROPOSED_REQUEST_COUNT
    }
}

/// A request of the pool or an arrival, which is in no unapplied block.
pub(super) struct Candidate<'a> {
    pub request: &'a SharedRequest,
    pub source: Option<BatchOffset>,
    pub arrival: Option<ArrivalNumber>,
    pub client: ClientId,
    pub account: AccountIndex,
    pub class: Class,
    pub weight: u16,
    /// If it is blocked, it keeps later requests off its objects. With a low priority it comes last, so it
    /// instead exceeds its limits.
    pub is_overdue: bool,
}

/// A block that is being filled.
pub(super) struct Selection {
    pub builder: BlockBuilder,
    limits: Limits,
    reserved_objects: BTreeSet<ObjectId>,
    byte_count: usize,
    ineffective_bytes: usize,
}

impl Selection {
    pub fn new(limits: Limits) -> Self {
        let (builder, reserved_objects, byte_count, ineffective_bytes) = Default::default();
        Self { builder, limits, reserved_objects, byte_count, ineffective_bytes }
    }

    /// Adds `candidate` to the block and to `backlog`, if the limits allow it.
    pub fn visit_request(
        &mut self,
        context: &Context,
        (backlog, costs, reads): (&mut Backlog, &CostModel, &RecentReads),
        candidate: &Candidate,
    ) -> Visit {
        let &Candidate { request, class, is_overdue, .. } = candidate;
        let (plan, limits) = (request.get_declared_plan(), &self.limits);
        // A wait for a checkpoint would block the request's lane. A request that is not ordered has no
        // effect. Its next attempt restores either.
        let wait =
            Duration::from_nanos((backlog.get_normal_time_ns() as f64 / limits.speed) as u64);
        if request.get_deadline() < limits.block_time
            || backlog.tables.needs_checkpoint(context, plan)
            || is_reply_late(request, context.get_now(), wait)
        {
            return Visit::Withdraw;
        }
        let has_low_priority_work = backlog.get_time_ns() > backlog.get_normal_time_ns();
        let class_time_ns = match class {
            Class::Administration => u64::MAX,
            Class::Normal => limits.normal.time_ns,
            Class::Low if is_overdue && !has_low_priority_work => limits.normal.time_ns,
            Class::Low => limits.low.time_ns,
        };
        // Each access adds at most a size class or a full node to the hints.
        let block_bytes = request.byte_count + plan.accesses.len() * size_of::<ObjectId>();
        if backlog.get_time_ns() >= class_time_ns
            || (class != Class::Administration && backlog.get_cost_us() > limits.max_cost_us)
            || self.builder.requests.len() == MAX_PROPOSED_REQUEST_COUNT
            || self.byte_count >= limits.open_bytes
            || self.byte_count + block_bytes + limits.abort_vote_bytes
                > MAX_BLOCK_BYTES - REPORT_BYTES_RESERVE
        {
            return Visit::Stop;
        }
        if let Some(decision) = self.find_obstacle(context, backlog, costs, candidate) {
            return decision;
        }
        if find_new_request_client(context, reads, request).is_err() {
            if self.ineffective_bytes + request.byte_count > MAX_PROPOSED_INEFFECTIVE_BYTES {
                return Visit::SkipLane;
            }
            self.ineffective_bytes += request.byte_count;
        }
        if !self.builder.try_push_request(context, request, candidate.source) {
            return Visit::Stop;
        }
        let time_ns = costs.estimate_time_ns(candidate.client, request);
        backlog.push_proposed(request, candidate.arrival, candidate.account, time_ns);
        self.builder
            .push_segment(backlog.compute_segment(plan, context.conditions.median_thread_count));
        self.byte_count += block_bytes;
        Visit::Take
    }

    /// Returns the decision on `candidate` if it must wait for its objects or for its client's share.
    pub fn find_obstacle(
        &mut self,
        context: &Context,
        backlog: &mut Backlog,
        costs: &CostModel,
        candidate: &Candidate,
    ) -> Option<Visit> {
        let &Candidate { request, class, is_overdue, .. } = candidate;
        let (plan, Limits { normal, heavy, low, scale, .. }) =
            (request.get_declared_plan(), &self.limits);
        let is_heavy = self.limits.light_time_ns.is_some_and(|light_ns| {
            backlog.get_account_time_ns(candidate.account)
                > (light_ns * u64::from(candidate.weight)).min(low.time_ns)
        });
        let may_join_full_chain =
            class == Class::Low && is_overdue && !backlog.has_low_priority_write(plan);
        if let Some(table) = backlog.find_blocking_table(context, request, may_join_full_chain) {
            return Some(Visit::WaitFor(table));
        }
        let chain_limit_us = match class {
            Class::Normal if is_heavy => {
                // A parallel chain's requests stay in the backlog while they wait for their
                // predecessors, without a thread. That wait must not make the chain serial again, and
                // it delays other clients only as far as the chain keeps the threads busy.
                let (chains, mut added_ns) = (backlog.get_chains(), 0);
                let share = chains.get_parallel_share(plan);
                if share > 0.0 {
                    let time_ns = costs.estimate_time_ns(candidate.client, request);
                    let idle_share =
                        chains.get_idle_share(plan, request.get_charged_cost_us(), time_ns);
                    let idle_ns = normal.time_ns.saturating_sub(heavy.time_ns) as f64 * idle_share;
                    added_ns = (share * idle_ns.max(SEGMENT_TIME.as_nanos() as f64 * scale)) as u64;
                }
                if backlog.get_normal_time_ns() >= heavy.time_ns + added_ns {
                    return Some(Visit::SkipLane);
                }
                heavy.chain_us
                    + (normal.chain_us.saturating_sub(heavy.chain_us) as f64 * share) as u64
            }
            Class::Administration | Class::Normal => normal.chain_us,
            // The declared cost of the longest chain that normal requests can form.
            Class::Low if may_join_full_chain => normal.chain_us + u64::from(MAX_REQUEST_COST_US),
            Class::Low => low.chain_us,
        };
        let factor = if may_join_full_chain { 1.0 } else { costs.get_factor(candidate.client) };
        let mut objects = plan.accesses.iter().map(|access| access.object);
        let reserved = match may_join_full_chain || self.reserved_objects.is_empty() {
            true => None,
            false => {
                objects.find(|&object| self.reserved_objects.contains(&get_chain_object(object)))
            }
        };
        let object = (reserved
            .or_else(|| backlog.find_blocking_input(plan, chain_limit_us as f64 / factor)))
        .or_else(|| {
            // All requests wait for a shared write, so it must not wait for its client's other keys.
            let mut writes = request.is_shared_write.then(|| plan.iter_writes())?;
            writes
                .find(|&object| object.is_key_index_node() && backlog.has_unfinished_write(object))
        })?;
        let written = plan.iter_writes().filter(|object| is_overdue && !object.is_shared());
        self.reserved_objects.extend(written.map(get_chain_object));
        Some(Visit::WaitFor(get_chain_object(object)))
    }
}
