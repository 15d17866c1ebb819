//! What a proposer puts in a block, and which blocks a replica votes for.
//!
//! Work waits in the pool, where it is served fairly, and not in the executors' queues. A voter
//! allows several times a correct proposer's limits, which bounds the harm of a faulty one.

use std::time::Duration;

use bytes::Bytes;
use selex_types::limits::{MAX_BLOCK_BYTES, MAX_REQUEST_COST_US};
use selex_types::{
    Block, Digest, ExecutionMode, LocalTime, ObjectId, Plan, Report, Sequence, Signed, Timestamp,
};

use super::planning::{DecodedBlock, PlannedBlock};
use super::pool::Visit;
use super::{Admission, PlannedRequest, UnverifiedRequest};
use crate::HashMap;
use crate::coordinator::state::demotion::is_report_effective;
use crate::coordinator::{AgreementCommand, BlockVerdict, Context, Outbox, RequestLog};

/// The uncertified work that keeps every executor busy, apart from the time that ordering takes.
const BASE_WINDOW: Duration = Duration::from_millis(60);
const MAX_ORDERING_DELAY: Duration = Duration::from_millis(200);
const VOTER_TOLERANCE: u64 = 8;
/// The longest chain of dependent requests in a valid block.
const MAX_BLOCK_CHAIN_US: u64 = 1_000_000;
/// A blocked request that has waited this long keeps later requests off its objects.
const RESERVATION_AGE: Duration = Duration::from_secs(1);
/// A longer block would stall every coordinator, and its executors, for tens of milliseconds.
const MAX_PROPOSED_REQUEST_COUNT: usize = 2048;
/// Short requests are limited by the coordinators, not by the executors, so their number has a
/// window too: this many, plus those of `COUNT_WINDOW` and one ordering delay at the recent rate.
const MIN_WINDOW_REQUEST_COUNT: u64 = 1536;
const COUNT_WINDOW: Duration = Duration::from_millis(25);
/// `COUNT_WINDOW` grows by this many mean request costs, so that it does not starve the executors
/// of long requests (journal/scaling.md).
const COUNT_WINDOW_COST_FACTOR: u64 = 40;
const MAX_REPORTS_PER_REPORTER: usize = 2;
const REPORT_BYTES_RESERVE: usize = 64 << 10;

/// Each block costs every replica CPU time, so blocks are spaced more widely as executors get
/// busier: pairs of utilization in percent and block interval (journal/block-pacing.md).
const BLOCK_INTERVALS: [(u64, Duration); 3] =
    [(0, Duration::from_millis(5)), (40, Duration::from_millis(8)), (58, LOADED_BLOCK_INTERVAL)];
/// The least interval between blocks while the executors are near their capacity.
pub const LOADED_BLOCK_INTERVAL: Duration = Duration::from_millis(11);
/// A longer interval costs no latency while the executors' queues outlast it, so it grows to the
/// uncertified work just after a block, less this much.
const QUEUE_RESERVE: Duration = Duration::from_millis(32);
const MAX_BLOCK_INTERVAL: Duration = Duration::from_millis(40);
const PACING_PERIOD: Duration = Duration::from_millis(250);

/// Local measurements that size the window and pace blocks.
#[derive(Default)]
pub(super) struct Pacing {
    ordering_delay: Duration,
    period_start: LocalTime,
    period_cost_us: u64,
    /// The counter of ordered requests at `period_start`.
    period_start_count: u64,
    /// Ordered requests per second in the previous period.
    request_rate: u64,
    /// The mean cost of those requests.
    mean_cost_us: u64,
    /// The least uncertified work seen in this period.
    period_min_backlog_us: u64,
    block_interval: Duration,
}

impl Pacing {
    pub fn record_block(&mut self, delay: Duration, cost_us: u64) {
        self.ordering_delay = (self.ordering_delay * 15 + delay.min(MAX_ORDERING_DELAY)) / 16;
        self.period_cost_us += cost_us;
    }
}

/// Work that is ordered or proposed and not yet certified.
#[derive(Default)]
struct Backlog {
    cost_us: u64,
    /// When each object's latest write finishes, given unlimited executors.
    finish_us: HashMap<ObjectId, u64>,
    longest_chain_us: u64,
}

impl Backlog {
    fn get_start_us(&self, plan: &Plan) -> u64 {
        let finishes = plan.accesses.iter().filter_map(|access| self.finish_us.get(&access.object));
        finishes.copied().max().unwrap_or(0)
    }

    fn add_request(&mut self, request: &PlannedRequest) {
        self.cost_us += request.get_charged_cost_us();
        let finish_us = self.get_start_us(&request.plan) + request.get_charged_cost_us();
        self.finish_us.extend(request.plan.iter_writes().map(|object| (object, finish_us)));
        self.longest_chain_us = self.longest_chain_us.max(finish_us);
    }

    fn add_block(&mut self, block: &PlannedBlock) {
        self.finish_us.reserve(block.requests.len());
        block.requests.iter().for_each(|request| self.add_request(request));
    }
}

impl Admission {
    /// Returns the payload of a block at `block_time` that follows `ancestors`, the blocks not yet applied.
    pub fn propose<'a>(
        &mut self,
        context: &Context,
        log: &RequestLog,
        reports: impl Iterator<Item = &'a Signed<Report>>,
        block_time: Timestamp,
        ancestors: &[Block],
    ) -> Bytes {
        if !context.has_state {
            return Bytes::new();
        }
        let ancestors = self.plan_ancestors(context, ancestors);
        let block = self.fill_block(context, log, reports, block_time, &ancestors);
        self.planned_blocks.encode_block(block)
    }

    fn fill_block<'a>(
        &mut self,
        context: &Context,
        log: &RequestLog,
        reports: impl Iterator<Item = &'a Signed<Report>>,
        block_time: Timestamp,
        ancestors: &[std::sync::Arc<PlannedBlock>],
    ) -> PlannedBlock {
        let mut payload = PlannedBlock::default();
        let time = context.state.position.time;
        let reports = reports.filter(|report| {
            is_report_effective(&context.state.control, &report.body, time)
                && !ancestors.iter().any(|ancestor| ancestor.reports.contains(report))
        });
        // Each reporter has its own share, so that faulty ones cannot crowd out the others.
        let mut report_counts = vec![0; context.quorums.replica_count];
        let reports = reports.filter(|report| {
            let count = &mut report_counts[report.body.reporter.index()];
            *count += 1;
            *count <= MAX_REPORTS_PER_REPORTER
        });
        payload.reports.extend(reports.cloned());

        let (window_cost_us, window_us) = (self.get_window_cost_us(context), self.get_window_us());
        let max_request_count = self.count_admissible_requests(log, ancestors);
        if self.pool.len() == 0
            || max_request_count == 0
            || context.checkpoint_backlog >= 1.0
            || log.uncertified_cost_us > window_cost_us
        {
            return payload;
        }
        let mut backlog = self.compute_backlog(context, log, ancestors);
        let proposed: HashMap<Digest, ()> = (ancestors.iter())
            .flat_map(|ancestor| ancestor.requests.iter().map(|request| (request.digest, ())))
            .collect();
        let mut byte_count = REPORT_BYTES_RESERVE;
        self.pool.visit_requests(|pooled| {
            let request = &pooled.request;
            if proposed.contains_key(&request.digest) || request.get_deadline() < block_time {
                return Visit::Continue;
            }
            if backlog.cost_us >= window_cost_us
                || payload.requests.len() == max_request_count
                || byte_count + request.byte_count > MAX_BLOCK_BYTES
            {
                return Visit::Stop;
            }
            if backlog.get_start_us(&request.plan) > window_us {
                if context.now.duration_since(pooled.arrived_at) > RESERVATION_AGE {
                    let reserved = request.plan.iter_writes().filter(|object| !object.is_shared());
                    backlog.finish_us.extend(reserved.map(|object| (object, window_us + 1)));
                }
                return Visit::SkipLane;
            }
            backlog.add_request(request);
            byte_count += request.byte_count;
            payload.requests.push(request.clone());
            Visit::Continue
        });
        if !payload.requests.is_empty() {
            payload.load_corrections_us = log.compute_load_corrections(context);
        }
        payload
    }

    /// Returns how many requests fit into the window, in a block that follows `ancestors`.
    fn count_admissible_requests(
        &self,
        log: &RequestLog,
        ancestors: &[std::sync::Arc<PlannedBlock>],
    ) -> usize {
        let execution_delay =
            Duration::from_micros(COUNT_WINDOW_COST_FACTOR * self.pacing.mean_cost_us);
        let duration_ms =
            (COUNT_WINDOW + self.pacing.ordering_delay + execution_delay).as_millis() as u64;
        let window_count = MIN_WINDOW_REQUEST_COUNT + self.pacing.request_rate * duration_ms / 1000;
        let proposed_count: usize = ancestors.iter().map(|block| block.requests.len()).sum();
        let used_count = log.uncertified_count + proposed_count as u64;
        (window_count.saturating_sub(used_count) as usize).min(MAX_PROPOSED_REQUEST_COUNT)
    }

    /// Decides whether to vote for `block`, which follows `ancestors`.
    pub fn check_block(
        &mut self,
        context: &Context,
        log: &RequestLog,
        block: &DecodedBlock,
        ancestors: &[Block],
    ) -> BlockVerdict {
        let planned = match self.plan_decoded_block(context, block) {
            Ok(planned) => planned,
            Err(reason) => return BlockVerdict::Invalid(reason),
        };
        if planned.requests.is_empty() {
            return BlockVerdict::Valid { unverified: Vec::new() };
        }
        if planned.requests.iter().any(|planned| planned.request.body.is_legacy_format()) {
            return BlockVerdict::Invalid("a request has no deadline".into());
        }
        let mut own_backlog = Backlog::default();
        own_backlog.add_block(&planned);
        if own_backlog.longest_chain_us > MAX_BLOCK_CHAIN_US {
            let chain_us = own_backlog.longest_chain_us;
            return BlockVerdict::Invalid(format!(
                "dependent requests take {chain_us} µs; the limit is {MAX_BLOCK_CHAIN_US}"
            ));
        }
        if !planned.requests.iter().all(|request| context.is_logic_version_supported(request)) {
            return BlockVerdict::Abstain;
        }
        // Without state, the replica has no backlog of its own, and the other voters bound the block.
        if context.has_state && !self.has_capacity_for(context, log, &planned, ancestors) {
            return BlockVerdict::Abstain;
        }
        let unverified = (planned.requests.iter())
            .filter(|planned| self.pool.find_attempt(planned.digest, &planned.request).is_none());
        BlockVerdict::Valid { unverified: unverified.cloned().map(UnverifiedRequest).collect() }
    }

    /// Returns the cost of the uncertified work at which a proposer stops.
    pub fn get_window_cost_us(&self, context: &Context) -> u64 {
        self.compute_capacity_us(context, self.get_window_us())
    }

    pub(super) fn get_max_report_count(&self, context: &Context) -> usize {
        MAX_REPORTS_PER_REPORTER * context.quorums.replica_count
    }

    /// Adapts the block interval to the load of the past period.
    pub fn update_pacing(&mut self, context: &Context, outbox: &mut Outbox, log: &RequestLog) {
        self.costs.update_capacity(context);
        let backlog_us = log.uncertified_cost_us;
        self.pacing.period_min_backlog_us = self.pacing.period_min_backlog_us.min(backlog_us);
        let elapsed = context.now.duration_since(self.pacing.period_start);
        if elapsed < PACING_PERIOD {
            return;
        }
        let capacity_us = self.compute_capacity_us(context, elapsed.as_micros() as u64).max(1);
        let utilization_percent = 100 * self.pacing.period_cost_us / capacity_us;
        let step = BLOCK_INTERVALS.iter().rfind(|(percent, _)| utilization_percent >= *percent);
        let (_, min_interval) = *step.expect("the first step is for no utilization");
        // The queues are shortest just before a block, by one interval of work.
        let min_queue_time =
            elapsed.mul_f64(self.pacing.period_min_backlog_us as f64 / capacity_us as f64);
        let block_interval = if self.pool.len() == 0 {
            min_interval
        } else {
            (min_queue_time + self.pacing.block_interval)
                .saturating_sub(QUEUE_RESERVE)
                .clamp(min_interval, MAX_BLOCK_INTERVAL)
        };
        if block_interval != self.pacing.block_interval {
            outbox.send_to_agreement(AgreementCommand::SetBlockInterval(block_interval));
        }
        let ordered_count = outbox.counters.ordered_request_count - self.pacing.period_start_count;
        self.pacing = Pacing {
            period_start: context.now,
            period_cost_us: 0,
            period_start_count: outbox.counters.ordered_request_count,
            request_rate: (ordered_count as f64 / elapsed.as_secs_f64()) as u64,
            mean_cost_us: self.pacing.period_cost_us / ordered_count.max(1),
            period_min_backlog_us: u64::MAX,
            block_interval,
            ..self.pacing
        };
    }

    fn get_window_us(&self) -> u64 {
        (BASE_WINDOW + self.pacing.block_interval + 3 * self.pacing.ordering_delay).as_micros()
            as u64
    }

    /// Returns the cost of the requests that the cluster can execute in `duration_us`.
    fn compute_capacity_us(&self, context: &Context, duration_us: u64) -> u64 {
        let _ = context;
        self.costs.compute_capacity_us(Duration::from_micros(duration_us))
    }

    fn has_capacity_for(
        &mut self,
        context: &Context,
        log: &RequestLog,
        block: &PlannedBlock,
        ancestors: &[Block],
    ) -> bool {
        let ancestors = self.plan_ancestors(context, ancestors);
        let slack_us = 2 * u64::from(MAX_REQUEST_COST_US);
        let max_cost_us = VOTER_TOLERANCE * self.get_window_cost_us(context) + slack_us;
        if log.uncertified_cost_us > max_cost_us {
            return false;
        }
        let mut backlog = Backlog::default();
        // Few uncertified requests precede the blocks' own, so a vote takes time in proportion to its
        // block, and not to the backlog.
        let blocks = ancestors.iter().map(AsRef::as_ref).chain([block]);
        let accesses = blocks.flat_map(|block| &block.requests).flat_map(|r| &r.plan.accesses);
        let inputs = accesses.filter_map(|access| context.state.find_recent_version(access.object));
        let oldest_open = log.find_oldest_open().unwrap_or(Sequence(u64::MAX));
        let is_uncertified = |version| version >= oldest_open && !log[version].tally.is_certified();
        for producer in log.find_producers(inputs, is_uncertified) {
            backlog.add_request(&log[producer].request);
        }
        backlog.cost_us = log.uncertified_cost_us;
        ancestors.iter().for_each(|ancestor| backlog.add_block(ancestor));
        backlog.longest_chain_us = 0;
        backlog.add_block(block);
        backlog.cost_us <= max_cost_us
            && backlog.longest_chain_us <= VOTER_TOLERANCE * self.get_window_us() + slack_us
            && context.checkpoint_backlog < 2.0
    }

    /// Returns the unfinished work of the log and of `ancestors`.
    fn compute_backlog(
        &self,
        context: &Context,
        log: &RequestLog,
        ancestors: &[std::sync::Arc<PlannedBlock>],
    ) -> Backlog {
        // In full mode f + 1 replicas certify a request, but this one must still execute it.
        let is_full = context.config.parameters.execution == ExecutionMode::Full;
        let mut backlog = Backlog::default();
        for stored in log.iter_open() {
            if !stored.tally.is_certified() || (is_full && stored.is_running()) {
                backlog.add_request(&stored.request);
            }
        }
        ancestors.iter().for_each(|ancestor| backlog.add_block(ancestor));
        backlog
    }
}
