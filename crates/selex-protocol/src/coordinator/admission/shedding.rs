//! Which new requests a replica refuses, before it checks their signatures.
//!
//! A request is refused if it could miss its deadline: if its estimated wait exceeds a quarter to a
//! half of its time, since later arrivals can double it. The replicas decide without talking to each other, and a request
//! that only some of them pool is ordered late, or after its caller has given up. So the limit is not
//! sharp. Each submission draws its own limit, and replicas with similar queues then refuse the same ones.
//! Once an entry replica has admitted a request, the others allow it a longer wait.

use std::time::Duration;

use selex_service::call_service;
use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    CallProgress, Caller, ClientId, ClientRecord, Command, HistoryRefusals, ObjectId, RateLimit,
    RateLimiter, Refusal, RequestPriority, Signature, Timestamp,
};

use super::fairness::Timeout;
use super::fairness::{Class, Demand, Load};
use super::pacing::compute_excess_delay;
use super::proposing::get_open_share;
use super::voting::is_administration;
use super::{Admission, PlannedRequest};
use crate::RandomHashMap;
use crate::coordinator::ordering::Context;

/// The range of the share of the time to its deadline that a request may wait.
const MIN_WAIT_SHARE: f64 = 0.25;
const MAX_WAIT_SHARE: f64 = 0.5;
/// How much longer a forwarded request may wait. Each replica that refuses it sends its client a message,
/// although it will probably be ordered. A faulty entry replica gains at most this factor.
const FORWARDED_WAIT_FACTOR: f64 = 1.2;
/// A client may have these requests ordered that the service forbids it to send, so that a mistaken
/// caller gets the service's error.
const FORBIDDEN_REQUEST_LIMIT: RateLimit =
    RateLimit { messages_per_s: 5, items_per_s: 0, bytes_per_s: 0, burst_ms: 2000 };

/// The history has space for an administrator's commands of this size, such as a revocation.
const MAX_EXEMPT_COMMAND_BYTES: usize = 2048;

#[derive(Default)]
pub(super) struct ForbiddenRequestLimits(RandomHashMap<ClientId, RateLimiter>);

impl Demand {
    pub(super) fn get_refusal(self) -> Refusal {
        if self.hot_object.is_some() { Refusal::Throttled } else { Refusal::Overloaded }
    }
}

impl Admission {
    /// Moves the arrivals to the pool if the queue has become too long for further ones like `request`.
    pub(super) fn compute_demand(
        &mut self,
        context: &Context,
        record: &ClientRecord,
        request: &PlannedRequest,
    ) -> Demand {
        let class = match request.request.body.get_options().priority {
            _ if is_administration(context, request) => Class::Administration,
            RequestPriority::Normal => Class::Normal,
            RequestPriority::Low => Class::Low,
        };
        let demand = self.create_demand(
            context,
            request,
            (class, record.profile.weight.max(1)),
            context.block_clock,
        );
        if self.arrivals.get_load().request_count > 0
            && demand.get_normal_time_ns() > 0
            && !self.pool.queue.has_longest_flow(demand.client)
            && self.compute_wait_bound_s(context, demand.client)
                >= self.compute_min_wait_limit_s(context, request)
        {
            self.pool_all_arrivals(context);
        }
        let is_urgent = demand.get_normal_time_ns() > 0
            && self.pool.queue.timeouts.sum_longer_time_ns(demand.timeout) > 0
            && self.estimate_wait_s(context, demand) > self.draw_wait_limit_s(context, request);
        Demand { is_urgent, ..demand }
    }

    /// Returns the demand of a `request` that arrived at `time`, and is not urgent.
    pub(super) fn create_demand(
        &self,
        context: &Context,
        request: &PlannedRequest,
        (class, weight): (Class, u16),
        time: Timestamp,
    ) -> Demand {
        let client = context.state.registry.get_account(&request.request.body);
        let Load { time_ns, cost_us, byte_count, .. } = self.costs.estimate_load(client, request);
        let window_us = context.config.tuning.window.as_micros() as u64;
        let is_client_backlogged =
            self.pool.queue.get_client_load(client, class).cost_us > window_us;
        Demand {
            client,
            class,
            weight,
            time_ns,
            cost_us,
            byte_count,
            is_client_backlogged,
            hot_object: match is_client_backlogged {
                true => self.pool.find_hot_object(request.get_declared_plan(), window_us),
                false => None,
            },
            timeout: Timeout::new(request, time),
            is_urgent: false,
        }
    }

    /// Returns the most seconds for which other requests could delay a usual one of `client`.
    pub(super) fn compute_wait_bound_s(&self, context: &Context, client: ClientId) -> f64 {
        self.pool.queue.compute_wait_bound_s(
            client,
            self.arrivals.get_load(),
            self.get_speed(context),
        )
    }

    /// Returns the seconds of waiting for which no attempt with the deadline of `request` is refused.
    pub(super) fn compute_min_wait_limit_s(
        &self,
        context: &Context,
        request: &PlannedRequest,
    ) -> f64 {
        self.compute_remaining_s(context, request) * MIN_WAIT_SHARE
    }

    /// Returns the seconds that `request` may wait, unless it was forwarded.
    fn draw_wait_limit_s(&self, context: &Context, request: &PlannedRequest) -> f64 {
        self.compute_remaining_s(context, request)
            * draw_wait_share(&request.request.signature, request.call_progress)
    }

    /// Returns the seconds until `request` must be proposed, so that it is also executed by its deadline.
    fn compute_remaining_s(&self, context: &Context, request: &PlannedRequest) -> f64 {
        let remaining = request
            .get_deadline()
            .duration_since(context.block_clock + self.window.get_ordering_delay());
        // Its admission shortens the window to less than half of that time.
        let backlog = Duration::from_nanos(self.backlog.get_normal_time_ns()).min(remaining / 2);
        // A slow cluster's pool has many requests that are already proposed, and its clients renew attempts.
        (remaining - backlog + compute_excess_delay(context)).as_secs_f64()
    }

    /// Returns the seconds until a new request would be proposed.
    fn estimate_wait_s(&self, context: &Context, demand: Demand) -> f64 {
        let queue = &self.pool.queue;
        let chain_us = demand.hot_object.map_or(0, |object| {
            let cost_us =
                self.pool.get_write_cost_us(object).min(queue.estimate_chain_wait_us(demand));
            (cost_us as f64 / self.backlog.get_chains().get_speed(object).max(1.0)) as u64
        });
        queue
            .estimate_wait_s(demand, self.arrivals.get_load(), self.get_speed(context))
            .max(chain_us as f64 / 1e6)
    }

    fn get_speed(&self, context: &Context) -> f64 {
        (self.window.get_speed() * get_open_share(context)).max(f64::EPSILON)
    }

    /// Returns the refusal of `request` for a cause other than the queue.
    pub(super) fn find_restriction(
        &self,
        context: &Context,
        request: &PlannedRequest,
    ) -> Option<Refusal> {
        let plan = request.get_declared_plan();
        if let Some(refusal) = find_history_refusal(context, request) {
            return Some(refusal);
        }
        if context.conditions.blocked.blocks_plan(&context.state.placement, plan) {
            return Some(Refusal::NoHolder);
        }
        self.backlog.tables.needs_checkpoint(context, plan).then_some(Refusal::Throttled)
    }

    pub(super) fn is_at_forbidden_limit(&self, context: &Context, account: ClientId) -> bool {
        let limiter = self.forbidden_request_limits.0.get(&account);
        limiter.is_some_and(|limiter| !limiter.has_capacity(context.now))
    }

    pub(super) fn find_refusal(
        &self,
        context: &Context,
        record: &ClientRecord,
        request: &PlannedRequest,
        demand: Demand,
    ) -> Option<Refusal> {
        if let Some(refusal) = self.find_restriction(context, request) {
            return Some(refusal);
        }
        let factor = if request.route.is_some() { FORWARDED_WAIT_FACTOR } else { 1.0 };
        if self.estimate_wait_s(context, demand) > factor * self.draw_wait_limit_s(context, request)
            || !self.pool.queue.has_space(demand, context.state.registry.get_client_count())
        {
            return Some(demand.get_refusal());
        }
        let is_at_limit = self.is_at_forbidden_limit(context, demand.client);
        (is_at_limit && !self.is_allowed(record, request)).then_some(Refusal::Throttled)
    }

    /// Counts `request` against its client's limit if it is forbidden, and returns its refusal, if any. Its
    /// signature must be verified, or anyone could use up that limit.
    pub(super) fn charge_forbidden_request(
        &mut self,
        context: &Context,
        record: &ClientRecord,
        request: &PlannedRequest,
    ) -> Option<Refusal> {
        let body = &request.request.body;
        let access = record.find_access(body.key);
        if let Some(access) = access {
            if request.authorized_roles == Some(access.roles) {
                return None;
            }
            self.recent_roles.record_roles(body, access.roles);
        }
        if self.is_allowed(record, request) {
            return None;
        }
        if !context.state.control.rules.revision.authorizes_repeats()
            && access
                .is_some_and(|access| self.may_repeat_other_call(record, access.roles, request))
        {
            return Some(Refusal::Unauthorized);
        }
        let account = context.state.registry.get_account(&request.request.body);
        let limiter = self.forbidden_request_limits.0.entry(account);
        let limiter = limiter.or_insert_with(|| FORBIDDEN_REQUEST_LIMIT.create_limiter());
        let cost = FORBIDDEN_REQUEST_LIMIT.compute_cost(1, 0, 0);
        (!limiter.try_charge(context.now, cost)).then_some(Refusal::Throttled)
    }

    /// Returns whether the forbidden `request` of a key with `roles` has an idempotency key that another key, or
    /// this one before a suspension, may use for that operation. Its execution would return or decide that outcome.
    ///
    /// No other forbidden request is refused, since a refused one keeps its session from acknowledging.
    fn may_repeat_other_call(
        &self,
        record: &ClientRecord,
        roles: u32,
        request: &PlannedRequest,
    ) -> bool {
        let Command::Service(payload) = &request.request.body.command else { return false };
        let caller = Caller { client: request.request.body.id.client, roles };
        let unlimited = Caller { roles: record.profile.roles, ..caller };
        request.get_declared_plan().iter_writes().any(ObjectId::is_key_index_node)
            && (call_service(|| self.service.authorize(unlimited, payload)).is_ok()
                || call_service(|| self.service.authorize_result(caller, payload, None)).is_err())
    }

    fn is_allowed(&self, record: &ClientRecord, request: &PlannedRequest) -> bool {
        let body = &request.request.body;
        let Some(access) = record.find_access(body.key) else { return false };
        let caller = Caller { client: body.id.client, roles: access.roles };
        match &body.command {
            Command::Service(payload) => {
                request.authorized_roles == Some(caller.roles)
                    || call_service(|| self.service.authorize(caller, payload)).is_ok()
            }
            Command::Barrier if !access.is_administrator => {
                call_service(|| self.service.authorize_watch(caller)).is_ok()
            }
            // One without a session counts as forbidden, since anyone can repeat it.
            Command::Acknowledge if !access.is_administrator => {
                record.sessions.get(body.id.session).is_some()
            }
            _ => access.is_administrator,
        }
    }
}

/// Returns the refusal of a request whose record would displace others in the history.
pub(super) fn find_history_refusal(context: &Context, request: &PlannedRequest) -> Option<Refusal> {
    let limits = &context.conditions.history;
    is_history_limited(context, &limits.refused, request).then_some(match limits.has_archiver {
        true => Refusal::ArchiverBehind,
        false => Refusal::HistoryShareExceeded,
    })
}

/// Returns whether `refusals` apply to `request`.
pub(super) fn is_history_limited(
    context: &Context,
    refusals: &HistoryRefusals,
    request: &PlannedRequest,
) -> bool {
    let body = &request.request.body;
    !refusals.is_empty()
        && refusals.contains(context.state.registry.get_account(body))
        && (matches!(body.command, Command::Service(_))
            || !context.state.registry.get_administrator_keys().contains(&body.key)
            || request.byte_count > MAX_EXEMPT_COMMAND_BYTES)
}

/// Returns the share of its remaining time that a submission may wait. A retry after a backoff draws again.
fn draw_wait_share(signature: &Signature, progress: CallProgress) -> f64 {
    let step_count = progress.wait_ms / POLL_INTERVAL.as_millis() as u16;
    // Multiples of the golden ratio are spread evenly.
    let draw = u16::from_le_bytes([signature.0[0], signature.0[1]])
        .wrapping_add(step_count.wrapping_mul(40_503));
    MIN_WAIT_SHARE + (MAX_WAIT_SHARE - MIN_WAIT_SHARE) * f64::from(draw) / 65536.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_retry_after_a_backoff_draws_another_limit() {
        let draw_share = |wait_ms| {
            draw_wait_share(&Signature([0; 64]), CallProgress { wait_ms, ..Default::default() })
        };
        assert_eq!([0, 20].map(draw_share), [MIN_WAIT_SHARE; 2]);
        let shares = [500, 1000, 2000, 4000].map(draw_share);
        assert!(shares.iter().all(|share| (MIN_WAIT_SHARE..MAX_WAIT_SHARE).contains(share)));
        assert!(shares.iter().any(|&share| share > 0.4), "{shares:?}");
    }
}
