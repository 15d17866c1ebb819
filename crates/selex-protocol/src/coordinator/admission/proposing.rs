//! What a proposer puts in a block.
//!
//! It takes pooled requests in fair order until the window is full. Fair order alone would not
//! protect a light client, because its request would still queue behind a full window at the
//! executors. So two kinds of request stop at shorter windows: those of a heavy client, and those with
//! a low priority. Heavy clients get the normal window only once they have been alone for a while. Their
//! costs are then measured and their inputs cached, so that window takes about as long as estimated.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selex_types::limits::{MAX_BLOCK_BYTES, MAX_CLIENT_MESSAGE_BYTES, MAX_REQUEST_COST_US};
use selex_types::{
    AbortVote, Block, BlockPayload, EncodedValue, LocalTime, ObjectId, Report, Signed, StartNonce,
    Timestamp,
};

use super::Admission;
use super::block_builder::BlockBuilder;
use super::chains::{SEGMENT_TIME, get_chain_object};
use super::fairness::Class;
use super::fairness::is_reply_late;
use super::planning::PlannedBlock;
use super::pool::Visit;
use super::requests::find_new_request_client;
use crate::coordinator::ordering::Context;
use crate::coordinator::state::demotion::is_report_effective;

/// A client is heavy while it has more than the window divided by this, per unit of its weight, or
/// more than the window for low priorities, which suffices to use the spare capacity.
const HEAVY_CLIENT_DIVISOR: u64 = 16;
/// Heavy clients get the normal window once only they have had requests in it for this long.
const HEAVY_CLIENT_DELAY: Duration = Duration::from_secs(2);
/// A blocked request that is urgent or has waited this long keeps later requests off its objects. Requests
/// with a low priority come last, so they instead exceed their limits, one at a time.
const RESERVATION_AGE: Duration = Duration::from_secs(1);
/// A longer block would stall every coordinator, and its executors, for tens of milliseconds.
const MAX_PROPOSED_REQUEST_COUNT: usize = 8192;
/// A pooled request can lose its effect, by a newer attempt or by another request of its client. The
/// block that includes it removes it from the pools, but voters that lack it count it as padding. So
/// a proposer stays below their limit.
const MAX_PROPOSED_INEFFECTIVE_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES;
const MAX_REPORTS_PER_REPORTER: usize = 2;
const REPORT_BYTES_RESERVE: usize = 64 << 10;

/// What a proposal has besides requests. It comes from the tracking half.
#[derive(Default)]
pub(crate) struct ProposalContents {
    pub reports: Vec<Signed<Report>>,
    pub load_corrections_us: Vec<i32>,
    /// These two are proposed once.
    pub start_nonces: Vec<StartNonce>,
    pub abort_votes: Vec<Signed<AbortVote>>,
}

/// The backlog at which a proposer stops taking one kind of request.
#[derive(Clone, Copy)]
struct Limit {
    time_ns: u64,
    /// The longest wait for a request's inputs.
    chain_us: u64,
}

impl Limit {
    fn new(window: Duration, scale: f64) -> Self {
        Self {
            time_ns: window.mul_f64(scale).as_nanos() as u64,
            chain_us: window.as_micros() as u64,
        }
    }
}

impl Admission {
    /// Returns a block at `time` that follows `ancestors`, the blocks not yet applied, unless it
    /// would be empty. It becomes the last unapplied block.
    pub fn propose(
        &mut self,
        context: &Context,
        contents: &mut ProposalContents,
        time: Timestamp,
        ancestors: &[Block],
    ) -> Option<Arc<PlannedBlock>> {
        if !context.has_state {
            return None;
        }
        self.follow_ancestors(context, ancestors);
        let mut builder = self.select_requests(context, time);
        let hints = builder.take_hints(context, &contents.load_corrections_us);
        let entries = BlockPayload {
            reports: select_reports(context, &contents.reports, &self.unapplied_blocks),
            requests: builder
                .requests
                .iter()
                .map(|request| EncodedValue(&request.encoding))
                .collect(),
            hints,
            start_nonces: std::mem::take(&mut contents.start_nonces),
            abort_votes: std::mem::take(&mut contents.abort_votes),
        };
        let payload = Some(entries.encode()).filter(|payload| !payload.is_empty())?;
        let BlockPayload { reports, hints, start_nonces, abort_votes, .. } = entries;
        let proposed_at = Some(context.now);
        let block = PlannedBlock {
            time,
            payload,
            proposed_at,
            copies: builder.list_copies(BlockPayload::compute_request_offset(&reports)),
            reports,
            requests: builder.requests,
            cost_us: builder.cost_us,
            hints,
            start_nonces,
            abort_votes,
        };
        self.unapplied_blocks.push_back(Arc::new(block));
        self.unapplied_blocks.back().cloned()
    }

    /// Adds the requests that it returns to the backlog.
    fn select_requests(&mut self, context: &Context, block_time: Timestamp) -> BlockBuilder {
        let mut builder = BlockBuilder::default();
        if self.pool.len() == 0 || context.conditions.is_starting {
            return builder;
        }
        let (tuning, scale) =
            (&context.config.tuning, self.window.get_scale() * get_open_share(context));
        let (max_window, speed) = (self.get_max_window(), self.window.get_speed());
        let create_limit = |queue, interval| {
            Limit::new(self.window.get_nominal_length(queue, interval).min(max_window), scale)
        };
        let limit = create_limit(tuning.window, self.pacing.block_interval);
        // The block interval follows the backlog, so these windows must not follow that interval.
        let [heavy_limit, low_limit] = [tuning.heavy_client_window, tuning.low_priority_window]
            .map(|queue| create_limit(queue, self.pacing.min_block_interval));
        let max_cost_us = self.get_max_proposed_cost_us(context);
        let light_time_ns = limit.time_ns / HEAVY_CLIENT_DIVISOR;
        let are_heavy_clients_limited = context.now < self.heavy_clients_limited_until;
        let sum_bytes_since = |time| {
            let blocks = self.unapplied_blocks.iter().filter(|block| block.time >= time);
            blocks.map(|block| block.payload.len()).sum()
        };
        let [unapplied_bytes, unacknowledged_bytes] =
            [Timestamp(0), context.acknowledged_time].map(sum_bytes_since);
        let open_bytes =
            self.byte_window.get_open_bytes(unapplied_bytes, unacknowledged_bytes, context.now);
        // The order matters only if a limit may end the block.
        let waiting = self.pool.sum_waiting_requests();
        if self.backlog.get_time_ns() + waiting.time_ns > limit.time_ns
            || self.backlog.get_cost_us() + waiting.cost_us > max_cost_us
            || waiting.byte_count > open_bytes.min(MAX_BLOCK_BYTES / 2)
            || waiting.request_count > MAX_PROPOSED_REQUEST_COUNT
        {
            self.pool.queue_arrivals();
        }
        let (backlog, mut reserved_objects) = (&mut self.backlog, BTreeSet::new());
        let (mut byte_count, mut ineffective_bytes) = (0, 0);
        let thread_count = context.conditions.median_thread_count;
        self.pool.visit_requests(|pooled| {
            let (request, demand) = (&pooled.request, pooled.demand);
            let plan = request.get_declared_plan();
            // A wait for a checkpoint would block the request's lane. Its next attempt restores it.
            if backlog.is_proposed(request.digest)
                || request.get_deadline() < block_time
                || backlog.tables.needs_checkpoint(context, plan)
            {
                return Visit::Withdraw;
            }
            // A request that is not ordered has no effect. Its next attempt restores it.
            let wait = Duration::from_nanos(backlog.get_normal_time_ns()).div_f64(speed);
            if is_reply_late(request, context.get_now(), wait) {
                return Visit::Withdraw;
            }
            let is_overdue = pooled.is_urgent()
                || context.now.duration_since(pooled.arrived_at) > RESERVATION_AGE;
            let has_low_priority_work = backlog.get_time_ns() > backlog.get_normal_time_ns();
            let class_time_ns = match demand.class {
                Class::Administration => u64::MAX,
                Class::Normal => limit.time_ns,
                Class::Low if is_overdue && !has_low_priority_work => limit.time_ns,
                Class::Low => low_limit.time_ns,
            };
            // Each access adds at most a size class or a full node to the hints.
            let block_bytes = request.byte_count + plan.accesses.len() * size_of::<ObjectId>();
            if backlog.get_time_ns() >= class_time_ns
                || (demand.class != Class::Administration && backlog.get_cost_us() > max_cost_us)
                || builder.requests.len() == MAX_PROPOSED_REQUEST_COUNT
                || byte_count >= open_bytes
                || byte_count + block_bytes > MAX_BLOCK_BYTES - REPORT_BYTES_RESERVE
            {
                return Visit::Stop;
            }
            let client_time_ns = backlog.get_client_time_ns(demand.client);
            let is_heavy = are_heavy_clients_limited
                && client_time_ns
                    > (light_time_ns * u64::from(demand.weight)).min(low_limit.time_ns);
            let may_join_full_chain =
                demand.class == Class::Low && is_overdue && !backlog.has_low_priority_write(plan);
            if let Some(table) =
                backlog.tables.find_blocking_table(context, request, may_join_full_chain)
            {
                return Visit::WaitFor(table);
            }
            let chain_limit_us = match demand.class {
                Class::Normal if is_heavy => {
                    // A parallel chain's requests stay in the backlog while they wait for their
                    // predecessors, without a thread. That wait must not make the chain serial again.
                    let share = backlog.get_chains().get_parallel_share(plan);
                    let added_ns = SEGMENT_TIME.mul_f64(share * scale).as_nanos() as u64;
                    if backlog.get_normal_time_ns() >= heavy_limit.time_ns + added_ns {
                        return Visit::SkipLane;
                    }
                    let added_us =
                        limit.chain_us.saturating_sub(heavy_limit.chain_us) as f64 * share;
                    heavy_limit.chain_us + added_us as u64
                }
                Class::Administration | Class::Normal => limit.chain_us,
                // The declared cost of the longest chain that normal requests can form.
                Class::Low if may_join_full_chain => {
                    limit.chain_us + u64::from(MAX_REQUEST_COST_US)
                }
                Class::Low => low_limit.chain_us,
            };
            let is_reserved = |object: &ObjectId| {
                !may_join_full_chain && reserved_objects.contains(&get_chain_object(*object))
            };
            let mut objects = plan.accesses.iter().map(|access| access.object);
            let blocking_object = objects.find(is_reserved).or_else(|| {
                let (wait_us, object) = backlog.get_chains().find_slowest_input(plan)?;
                let factor =
                    if may_join_full_chain { 1.0 } else { self.costs.get_factor(demand.client) };
                (wait_us as f64 * factor > chain_limit_us as f64).then_some(object)
            });
            // All requests wait for a shared write, so it must not wait for its client's other keys.
            let is_shared_write = plan.iter_writes().any(ObjectId::is_shared);
            let is_busy_index = |&object: &ObjectId| {
                is_shared_write
                    && object.is_key_index_node()
                    && backlog.get_chains().has_unfinished_write(object)
            };
            if let Some(object) = blocking_object.or_else(|| plan.iter_writes().find(is_busy_index))
            {
                for object in plan.iter_writes().filter(|object| is_overdue && !object.is_shared())
                {
                    reserved_objects.insert(get_chain_object(object));
                }
                return Visit::WaitFor(get_chain_object(object));
            }
            if find_new_request_client(context, &self.recent_reads, request).is_err() {
                if ineffective_bytes + request.byte_count > MAX_PROPOSED_INEFFECTIVE_BYTES {
                    return Visit::SkipLane;
                }
                ineffective_bytes += request.byte_count;
            }
            if !builder.try_push_request(context, pooled) {
                return Visit::Stop;
            }
            let time_ns = self.costs.estimate_time_ns(demand.client, request);
            backlog.push_proposed(demand.client, request, time_ns);
            builder.push_segment(backlog.get_chains().compute_segment(plan, thread_count));
            byte_count += block_bytes;
            Visit::Withdraw
        });
        builder
    }

    /// Records how long a quorum took to acknowledge this replica's frames.
    pub fn record_round_trip(&mut self, round_trip: Duration, now: LocalTime) {
        self.byte_window.record_round_trip(round_trip, now);
    }

    /// Every replica calls this for each final block, so that a new leader keeps the limit.
    pub(super) fn review_heavy_clients(&mut self, context: &Context) {
        let limit = Limit::new(self.get_nominal_window(context), self.window.get_scale());
        // The fair order can leave a client with a long queue only one request in the window.
        let window_cost_us = self.get_window_cost_us(context);
        let is_heavy = |client, time_ns| {
            time_ns > limit.time_ns / HEAVY_CLIENT_DIVISOR
                || self.pool.queue.get_client_cost_us(client, Class::Normal) > window_cost_us
        };
        if !self.backlog.check_all_clients(is_heavy) {
            self.heavy_clients_limited_until = context.now + HEAVY_CLIENT_DELAY;
        }
    }

    /// Returns the cost of the uncertified work at which a proposer stops, at the latest.
    pub fn get_window_cost_us(&self, context: &Context) -> u64 {
        self.costs.compute_capacity_us(self.get_nominal_window(context))
    }

    pub(super) fn get_nominal_window(&self, context: &Context) -> Duration {
        self.window.get_nominal_length(context.config.tuning.window, self.pacing.block_interval)
    }
}

/// Returns the share of the window that unwritten checkpoints leave open.
pub(super) fn get_open_share(context: &Context) -> f64 {
    (4.0 - 4.0 * context.conditions.checkpoint_backlog).clamp(0.0, 1.0)
}

pub(super) fn get_max_report_count(context: &Context) -> usize {
    MAX_REPORTS_PER_REPORTER * context.quorums.replica_count
}

fn select_reports(
    context: &Context,
    reports: &[Signed<Report>],
    ancestors: &VecDeque<Arc<PlannedBlock>>,
) -> Vec<Signed<Report>> {
    let reports = reports.iter().filter(|report| {
        is_report_effective(&context.state.control, &report.body, context.state.position.time)
            && !ancestors.iter().any(|ancestor| ancestor.reports.contains(report))
    });
    // Each reporter has its own share, so that faulty ones cannot crowd out the others.
    let mut report_counts = vec![0; context.quorums.replica_count];
    let reports = reports.filter(|report| {
        let count = &mut report_counts[report.body.reporter.index()];
        *count += 1;
        *count <= MAX_REPORTS_PER_REPORTER
    });
    reports.cloned().collect()
}
