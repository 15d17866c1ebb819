//! What a proposer puts in a block.
//!
//! It takes pooled requests in fair order until the window is full. Fair order alone would not
//! protect a light client, because its request would still queue behind a full window at the
//! executors. So two kinds of request stop at shorter windows: those of a heavy client while light
//! clients are active, and those with a low priority.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selex_types::limits::{MAX_BLOCK_BYTES, MAX_CLIENT_MESSAGE_BYTES};
use selex_types::{Block, ClientId, Digest, ExecutionMode, Report, Signed, StartNonce, Timestamp};

use super::chains::Chains;
use super::cost::CostModel;
use super::planning::PlannedBlock;
use super::pool::{Class, Visit};
use super::requests::find_new_request_client;
use super::{Admission, PlannedRequest};
use crate::coordinator::state::demotion::is_report_effective;
use crate::coordinator::{Context, RequestLog};
use crate::{HashMap, RandomHashMap};

/// A client is heavy while it has more than the window divided by this, per unit of its weight.
const HEAVY_CLIENT_DIVISOR: u64 = 16;
/// Light clients count as active for this long after a proposal has found one.
const LIGHT_CLIENT_TIMEOUT: Duration = Duration::from_secs(2);
/// A blocked request that has waited this long keeps later requests off its objects.
const RESERVATION_AGE: Duration = Duration::from_secs(1);
/// A longer block would stall every coordinator, and its executors, for tens of milliseconds.
const MAX_PROPOSED_REQUEST_COUNT: usize = 2048;
/// A pooled request can lose its effect, by a newer attempt or by another request of its client. The
/// block that includes it removes it from the pools, but voters that lack it count it as padding. So
/// a proposer stays below their limit.
const MAX_PROPOSED_INEFFECTIVE_BYTES: usize = MAX_CLIENT_MESSAGE_BYTES;
const MAX_REPORTS_PER_REPORTER: usize = 2;
const REPORT_BYTES_RESERVE: usize = 64 << 10;

/// Work that is ordered or proposed, and not yet certified.
#[derive(Default)]
struct Backlog {
    time_ns: u64,
    client_times_ns: RandomHashMap<ClientId, u64>,
    chains: Chains,
}

impl Backlog {
    fn add_request(&mut self, costs: &CostModel, request: &PlannedRequest) {
        let estimate = costs.estimate_request(request);
        self.time_ns += estimate.time_ns;
        *self.client_times_ns.entry(request.request.body.id.client).or_default() +=
            estimate.time_ns;
        self.chains.add_request(&request.plan, estimate.cost_us);
    }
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
    /// Returns the payload of a block at `block_time` that follows `ancestors`, the blocks not yet
    /// applied.
    pub fn propose<'a>(
        &mut self,
        context: &Context,
        log: &RequestLog,
        reports: impl Iterator<Item = &'a Signed<Report>>,
        start_nonces: Vec<StartNonce>,
        block_time: Timestamp,
        ancestors: &[Block],
    ) -> Bytes {
        if !context.has_state {
            return Bytes::new();
        }
        let ancestors = self.plan_ancestors(context, ancestors);
        let mut block = PlannedBlock {
            reports: select_reports(context, reports, &ancestors),
            requests: self.select_requests(context, log, block_time, &ancestors),
            load_corrections_us: Vec::new(),
            start_nonces,
        };
        if !block.requests.is_empty() {
            block.load_corrections_us = log.compute_load_corrections(context);
        }
        self.planned_blocks.encode_block(block)
    }

    fn select_requests(
        &mut self,
        context: &Context,
        log: &RequestLog,
        block_time: Timestamp,
        ancestors: &[Arc<PlannedBlock>],
    ) -> Vec<Arc<PlannedRequest>> {
        let mut requests = Vec::new();
        if self.pool.len() == 0 {
            return requests;
        }
        let (tuning, scale) = (&context.config.tuning, self.get_window_scale(context));
        let create_limit = |queue, scale| {
            Limit::new(self.window.get_nominal_length(queue, self.pacing.block_interval), scale)
        };
        let limit = create_limit(tuning.window, scale);
        let [heavy_limit, low_limit] = [tuning.heavy_client_window, tuning.low_priority_window]
            .map(|queue| create_limit(queue, scale * self.isolation.get_scale()));
        let light_time_ns = limit.time_ns / HEAVY_CLIENT_DIVISOR;
        let has_light_clients =
            self.light_client_seen_at.is_some_and(|time| context.now < time + LIGHT_CLIENT_TIMEOUT);
        let mut backlog = self.compute_backlog(context, log, ancestors);
        let proposed: HashMap<Digest, ()> = (ancestors.iter())
            .flat_map(|ancestor| ancestor.requests.iter().map(|request| (request.digest, ())))
            .collect();
        let (mut byte_count, mut ineffective_bytes) = (REPORT_BYTES_RESERVE, 0);
        self.pool.visit_requests(|pooled| {
            let (request, demand) = (&pooled.request, pooled.demand);
            if proposed.contains_key(&request.digest) || request.get_deadline() < block_time {
                return Visit::Continue;
            }
            if demand.class == Class::Low {
                self.isolation.record_request(tuning.low_priority_window);
            }
            let class_time_ns = match demand.class {
                Class::Administration => u64::MAX,
                Class::Normal => limit.time_ns,
                Class::Low => low_limit.time_ns,
            };
            if backlog.time_ns >= class_time_ns
                || requests.len() == MAX_PROPOSED_REQUEST_COUNT
                || byte_count + request.byte_count > MAX_BLOCK_BYTES
            {
                return Visit::Stop;
            }
            let client_time_ns = backlog.client_times_ns.get(&demand.client).copied().unwrap_or(0);
            let is_heavy =
                has_light_clients && client_time_ns > light_time_ns * u64::from(demand.weight);
            let shorter_limit = match demand.class {
                Class::Administration => None,
                Class::Normal => is_heavy.then_some(heavy_limit),
                Class::Low => Some(low_limit),
            };
            if is_heavy && demand.class == Class::Normal {
                self.isolation.record_request(tuning.heavy_client_window);
            }
            let start_us = backlog.chains.get_start_us(&request.plan);
            if shorter_limit
                .is_some_and(|limit| backlog.time_ns >= limit.time_ns || start_us > limit.chain_us)
            {
                return Visit::SkipLane;
            }
            if start_us > limit.chain_us {
                if context.now.duration_since(pooled.arrived_at) > RESERVATION_AGE {
                    backlog.chains.reserve_objects(&request.plan);
                }
                return Visit::SkipLane;
            }
            if find_new_request_client(context, &self.recent_reads, request).is_err() {
                if ineffective_bytes + request.byte_count > MAX_PROPOSED_INEFFECTIVE_BYTES {
                    return Visit::SkipLane;
                }
                ineffective_bytes += request.byte_count;
            }
            backlog.add_request(&self.costs, request);
            byte_count += request.byte_count;
            requests.push(request.clone());
            Visit::Continue
        });
        let times_ns = &backlog.client_times_ns;
        if times_ns.len() > 1 && times_ns.values().any(|&time_ns| time_ns <= light_time_ns) {
            self.light_client_seen_at = Some(context.now);
        }
        requests
    }

    /// Returns the unfinished work of the log and of `ancestors`.
    fn compute_backlog(
        &self,
        context: &Context,
        log: &RequestLog,
        ancestors: &[Arc<PlannedBlock>],
    ) -> Backlog {
        // In full mode f + 1 replicas certify a request, but this one must still execute it.
        let is_full = context.config.parameters.execution == ExecutionMode::Full;
        let unfinished = (log.iter_open())
            .filter(|stored| !stored.tally.is_certified() || (is_full && stored.is_running()));
        let unapplied = ancestors.iter().flat_map(|ancestor| &ancestor.requests);
        let mut backlog = Backlog::default();
        for request in unfinished.map(|stored| &stored.request).chain(unapplied) {
            backlog.add_request(&self.costs, request);
        }
        backlog
    }

    /// Returns the cost of the uncertified work at which a proposer stops, at the latest.
    pub fn get_window_cost_us(&self, context: &Context) -> u64 {
        self.costs.compute_capacity_us(self.get_nominal_window(context))
    }

    pub(super) fn get_nominal_window(&self, context: &Context) -> Duration {
        self.window.get_nominal_length(context.config.tuning.window, self.pacing.block_interval)
    }

    /// Returns the share of the nominal window that the delay and the checkpoints leave open.
    pub(super) fn get_window_scale(&self, context: &Context) -> f64 {
        self.window.get_scale() * (4.0 - 4.0 * context.checkpoint_backlog).clamp(0.0, 1.0)
    }
}

pub(super) fn get_max_report_count(context: &Context) -> usize {
    MAX_REPORTS_PER_REPORTER * context.quorums.replica_count
}

fn select_reports<'a>(
    context: &Context,
    reports: impl Iterator<Item = &'a Signed<Report>>,
    ancestors: &[Arc<PlannedBlock>],
) -> Vec<Signed<Report>> {
    let reports = reports.filter(|report| {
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
