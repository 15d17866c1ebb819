//! Which new requests a replica refuses, before it checks their signatures.
//!
//! A request is refused if its estimated wait in the pool would use up too much of its time. The
//! replicas decide without talking to each other, and a request that only some of them pool is
//! ordered late, or after its caller has given up. So the limit is not sharp. Each attempt draws its
//! own limit from its signature, and replicas with similar queues then refuse the same attempts.

use std::time::Duration;

use selex_service::call_service;
use selex_types::{
    Caller, ClientId, ClientRecord, Command, RateLimiter, RequestPriority, Signature,
};

use super::pool::{Class, Demand, PooledRequest};
use super::{Admission, PlannedRequest};
use crate::RandomHashMap;
use crate::coordinator::ordering::Context;

/// The share of the time to its deadline that every request may wait.
const MIN_WAIT_SHARE: f64 = 1.0 / 8.0;
/// Each further wait of this share of that time admits fewer requests by a factor of e.
const WAIT_SHARE_SCALE: f64 = 1.0 / 16.0;
/// A client may have one request per interval ordered that the service forbids it to send, so that
/// a mistaken caller gets the service's error.
const FORBIDDEN_REQUEST_INTERVAL: Duration = Duration::from_millis(200);
const FORBIDDEN_REQUEST_BURST: Duration = Duration::from_secs(2);
/// A shorter estimate is dominated by the block interval.
const MIN_CORRECTED_WAIT: Duration = Duration::from_millis(30);
/// The weight of the latest wait in the averages.
const WAIT_WEIGHT: f64 = 1.0 / 256.0;
const WAIT_DECAY_PER_PERIOD: f64 = 0.95;
/// Bounds what a stall, or one client's blocked requests, can do to the other clients' estimates.
const MAX_WAIT_FACTOR: f64 = 5.0;

/// An administrator that is over its share can still send commands of this size, to revoke a client.
const MAX_EXEMPT_COMMAND_BYTES: usize = 2048;

#[derive(Default)]
pub(super) struct ForbiddenRequestLimits(RandomHashMap<ClientId, RateLimiter>);

/// How much longer normal requests wait than the pool estimates. Under overload, later arrivals with
/// a higher weight pass them, and the cluster is slower than its declared costs.
#[derive(Default)]
pub(super) struct WaitCorrection {
    /// Moving averages, in seconds.
    estimated: f64,
    actual: f64,
}

impl WaitCorrection {
    pub fn record_wait(&mut self, pooled: &PooledRequest, wait: Duration) {
        if pooled.demand.class == Class::Normal && pooled.estimated_wait >= MIN_CORRECTED_WAIT {
            self.estimated += (pooled.estimated_wait.as_secs_f64() - self.estimated) * WAIT_WEIGHT;
            self.actual += (wait.as_secs_f64() - self.actual) * WAIT_WEIGHT;
        }
    }

    /// Moves the factor toward 1, so that an old overload or stall causes no refusals.
    pub fn decay_factor(&mut self) {
        self.actual = self.estimated + (self.actual - self.estimated) * WAIT_DECAY_PER_PERIOD;
    }

    fn get_factor(&self) -> f64 {
        if self.actual > self.estimated {
            (self.actual / self.estimated).min(MAX_WAIT_FACTOR)
        } else {
            1.0
        }
    }
}

impl Admission {
    pub(super) fn compute_demand(&self, record: &ClientRecord, request: &PlannedRequest) -> Demand {
        let (body, profile) = (&request.request.body, &record.profile);
        let class = match (&body.command, body.get_options().priority) {
            (Command::Admin(_), _) if profile.is_administrator => Class::Administration,
            (_, RequestPriority::Normal) => Class::Normal,
            (_, RequestPriority::Low) => Class::Low,
        };
        let time_ns = self.costs.estimate_time_ns(request);
        Demand { client: body.id.client, class, weight: profile.weight.max(1), time_ns }
    }

    pub(super) fn should_shed_request(
        &mut self,
        context: &Context,
        record: &ClientRecord,
        request: &PlannedRequest,
    ) -> bool {
        let demand = self.compute_demand(record, request);
        let remaining = request.get_deadline().duration_since(context.block_clock);
        let max_wait = remaining.mul_f64(draw_wait_share(&request.request.signature));
        self.pool.estimate_wait(demand).mul_f64(self.wait_correction.get_factor())
            > max_wait.mul_f64(self.get_window_scale(context))
            || !self.pool.has_space(demand, context.state.registry.get_client_count())
            || is_over_history_share(context, request)
            || self.is_forbidden_too_often(context, record, request)
    }

    fn is_forbidden_too_often(
        &mut self,
        context: &Context,
        record: &ClientRecord,
        request: &PlannedRequest,
    ) -> bool {
        let body = &request.request.body;
        let caller = Caller { client: body.id.client, roles: record.profile.roles };
        let is_allowed = match &body.command {
            Command::Service(payload) => {
                call_service(|| self.service.authorize(caller, payload)).is_ok()
            }
            _ => record.profile.is_administrator,
        };
        if is_allowed {
            return false;
        }
        let limiter = self.forbidden_request_limits.0.entry(caller.client);
        let limiter = limiter.or_insert_with(|| RateLimiter::new(FORBIDDEN_REQUEST_BURST));
        !limiter.try_charge(context.now, FORBIDDEN_REQUEST_INTERVAL)
    }
}

/// Returns whether the client has used up its share of the records that an archiver lacks.
fn is_over_history_share(context: &Context, request: &PlannedRequest) -> bool {
    let body = &request.request.body;
    context.conditions.over_share_clients.contains(&body.id.client)
        && (matches!(body.command, Command::Service(_))
            || request.byte_count > MAX_EXEMPT_COMMAND_BYTES)
}

/// Returns the share of its remaining time that an attempt may wait. It is below 0.82, so a client
/// that searches for a favorable signature gains little.
fn draw_wait_share(signature: &Signature) -> f64 {
    let uniform = (f64::from(u16::from_le_bytes([signature.0[0], signature.0[1]])) + 1.0) / 65536.0;
    MIN_WAIT_SHARE - WAIT_SHARE_SCALE * uniform.ln()
}
