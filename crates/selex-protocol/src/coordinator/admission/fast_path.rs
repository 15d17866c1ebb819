//! Admits the usual request without the pool: the next one of a known session, while the queue is too
//! short for a refusal (journal/ordering-fast-path.md).
//!
//! Such a request becomes an arrival. It moves to the pool once it has to wait, or once a later request of
//! its session needs the pool. Moving refuses nothing, and keeps the order of a session. Polls, repeats and
//! pooled requests move nothing: they multiply when a replica lags, and the moves would make it lag more.

use std::time::Duration;

use selex_types::{ClientRecord, Digest, Now, RequestId, Revision, prefetch};

use super::arrivals::{Arrival, ArrivalNumber};
use super::fairness::{CLASS_BURST_NS, CLIENT_BURST_NS, Class, Load, Timeout};
use super::known_sessions::Sender;
use super::pool::compute_urgency_time;
use super::requests::find_new_request_client;
use super::{Admission, PlannedBatch, PlannedRequest, SharedRequest};
use crate::coordinator::ConnectionId;
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::Group;
use crate::coordinator::state::session::is_reply_retained;

/// Bounds the time for moving all arrivals to the pool.
const MAX_ARRIVAL_COUNT: usize = 32_768;
/// Repeated searches beyond this length would cost more than moving a session's arrivals.
const MAX_SEARCH_LENGTH: usize = 64;
/// All sessions are forgotten at this count.
const MAX_SESSION_COUNT: usize = 1 << 17;

impl Admission {
    /// Prefetches `requests`, and what [`Self::try_add_arrival`] reads for them.
    pub(super) fn prefetch_known_sessions<'a>(
        &self,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) {
        requests.clone().for_each(prefetch);
        let sessions: Group<_> =
            requests.filter_map(|request| self.sessions.get(request.request.body.id)).collect();
        sessions.iter().for_each(|&session| prefetch(session));
        sessions.iter().for_each(|session| self.arrivals.prefetch_account(session.sender.account));
    }

    /// Returns the sender and the load of `request`, if it is certainly new and no limit is near.
    pub(super) fn check_arrival(
        &self,
        context: &Context,
        request: &PlannedRequest,
    ) -> Option<(Sender, Load)> {
        let body = &request.request.body;
        let session = self.sessions.find_valid(body.id, &body.key)?;
        let time = context.block_clock.max(context.state.position.time);
        let max_lead =
            Duration::from_millis(context.state.control.rules.sessions.max_lead_ms.into());
        let is_new = session.numbers.is_new(body.id.number)
            && body.get_revision() == Revision::CURRENT
            && !body.has_low_priority()
            && (time..=time + max_lead).contains(&request.get_deadline())
            && context.is_logic_version_supported(request)
            && self.pool.get(request.digest).is_none()
            && !self.backlog.is_marked_proposed(request.digest)
            // The replicated session, from which `numbers` start, lacks these.
            && (is_reply_retained(&context.state.control.rules.sessions, request)
                || self.recent_reads.find_disposition(request.digest, context.now).is_none());
        if !is_new || self.find_restriction(context, request).is_some() {
            return None;
        }
        let (load, max_wait_s) = (
            self.costs.estimate_load(body.id.client, request),
            self.compute_min_wait_limit_s(context, request),
        );
        let (total, account_load) =
            (self.arrivals.get_load(), self.arrivals.get_account_load(session.sender.account));
        let pooled_load = self.pool.queue.get_client_load(body.id.client, Class::Normal);
        let is_within_limits = total.request_count < MAX_ARRIVAL_COUNT
            && self.compute_wait_bound_s(context, body.id.client) < max_wait_s
            // Its client's requests could all write one object.
            && u128::from(pooled_load.cost_us) <= context.config.tuning.window.as_micros()
            && (pooled_load.cost_us + account_load.cost_us) as f64 <= max_wait_s * 1e6
            && self.pool.queue.has_ample_space(pooled_load.byte_count + account_load.byte_count, total.byte_count);
        is_within_limits.then_some((session.sender, load))
    }

    /// Admits request `index` of `batch` as an arrival, if it qualifies. `connection` has submitted it,
    /// unless it was forwarded.
    pub(super) fn try_add_arrival(
        &mut self,
        context: &Context,
        batch: &PlannedBatch,
        index: usize,
        connection: Option<ConnectionId>,
    ) -> Option<ArrivalNumber> {
        let request = &batch.get_requests()[index];
        let (roles, body) = (request.authorized_roles?, &request.request.body);
        let checked = self.check_arrival(context, request).or_else(|| {
            self.sessions.find_valid(body.id, &body.key).is_none().then_some(())?;
            self.validate_session(
                context,
                find_new_request_client(context, &self.recent_reads, request).ok()?,
                request,
            )?;
            self.check_arrival(context, request)
        });
        let (Sender { account, weight, .. }, load) =
            checked.filter(|(sender, _)| sender.roles == roles)?;
        self.pool.queue.timeouts.record_arrival(Timeout::new(request, context.block_clock));
        let burst_scale = self.window.get_speed().max(1.0);
        let exceeds = |earlier: Load, burst_ns| {
            (earlier.time_ns + load.time_ns) as f64 > burst_ns as f64 * burst_scale
        };
        let session = self.sessions.get_mut(body.id).expect("the session was just checked");
        let arrival = Arrival {
            request: batch.share_request(index),
            subscriber: connection
                .or_else(|| self.forwarder.find_cached_connection(request, session))
                .map(|connection| request.create_subscriber(connection)),
            source: request.route.map(|route| route.source),
            account,
            weight,
            load,
            timer: compute_urgency_time(context.block_clock, request.get_deadline()),
            forwarded_bytes: 0,
            exceeds_burst: exceeds(self.arrivals.get_account_load(account), CLIENT_BURST_NS)
                || exceeds(self.arrivals.get_load(), CLASS_BURST_NS),
            is_proposed: false,
        };
        session.numbers.insert(body.id.number);
        session.last_arrival = Some(self.arrivals.push(arrival, session.last_arrival));
        session.last_arrival
    }

    /// Records the session of a new `request` of the client with `record`, if the order has opened it.
    fn validate_session(
        &mut self,
        context: &Context,
        record: &ClientRecord,
        request: &PlannedRequest,
    ) -> Option<()> {
        let (id, key) = (request.request.body.id, request.request.body.key);
        let access = record.find_access(key).filter(|access| !access.is_read_only)?;
        let session = record.sessions.get(id.session)?;
        if self.sessions.len() == MAX_SESSION_COUNT {
            self.forget_sessions(context);
        }
        let (account, weight) =
            (self.backlog.get_account_index(id.client), record.profile.weight.max(1));
        self.sessions.validate_session(
            id,
            session,
            Sender { key, roles: access.roles, weight, account },
        );
        Some(())
    }

    pub(super) fn forget_sessions(&mut self, context: &Context) {
        self.pool_all_arrivals(context);
        self.sessions = Default::default();
    }

    /// Returns the request `id` with `digest`, if it is one of its session's latest arrivals.
    pub(super) fn find_recent_arrival(
        &self,
        id: RequestId,
        digest: Digest,
    ) -> Option<(ArrivalNumber, &SharedRequest)> {
        let numbers = self.arrivals.iter_session(self.sessions.get(id)?.last_arrival);
        let mut arrivals = numbers
            .take(MAX_SEARCH_LENGTH)
            .filter_map(|number| Some((number, &self.arrivals.get(number)?.request)));
        arrivals.find(|(_, known)| known.digest == digest)
    }

    /// Returns the arrival of which `request` is a repeat, and no later attempt.
    pub(super) fn find_repeated_arrival(&self, request: &PlannedRequest) -> Option<ArrivalNumber> {
        let (number, known) = self.find_recent_arrival(request.request.body.id, request.digest)?;
        (!request.supersedes(known)).then_some(number)
    }

    /// Call it before looking for the request `id` with `digest` in the pool, or adding it there. A pooled
    /// request is no arrival, so its session's later requests then remain arrivals.
    pub(super) fn prepare_pool_lookup(&mut self, context: &Context, id: RequestId, digest: Digest) {
        if self.arrivals.get_load().request_count > 0 && self.pool.get(digest).is_none() {
            self.pool_session_arrivals(context, id);
        }
    }

    pub(super) fn pool_session_arrivals(&mut self, context: &Context, id: RequestId) {
        if self.arrivals.get_load().request_count > 0
            && let Some(session) = self.sessions.get_mut(id)
        {
            let numbers = self.arrivals.list_session(session.last_arrival.take());
            self.pool_arrivals(context, numbers);
        }
    }

    pub(super) fn pool_all_arrivals(&mut self, context: &Context) {
        self.pool_arrivals(context, self.arrivals.list_all());
    }

    /// Moves the sessions of which an arrival exceeds a burst.
    pub(super) fn pool_excess_arrivals(&mut self, context: &Context) {
        self.arrivals
            .list_excess_requests()
            .into_iter()
            .for_each(|id| self.pool_session_arrivals(context, id));
    }

    /// Moves the arrivals that need a timer, or that would retain their batches for long.
    pub(super) fn pool_due_arrivals(&mut self, context: &Context) {
        let received_before = context.now - Duration::from_nanos(CLASS_BURST_NS);
        let numbers = self.arrivals.list_due(received_before, context.state.position.time);
        self.pool_arrivals(context, numbers);
    }

    fn pool_arrivals(&mut self, context: &Context, numbers: Vec<ArrivalNumber>) {
        for number in numbers {
            let Arrival {
                request, subscriber, source, weight, forwarded_bytes, is_proposed, ..
            } = self.arrivals.remove(number).expect("a listed arrival is present");
            let (digest, local) = (request.digest, request.received_at.unwrap_or(context.now));
            let arrived_at =
                Now { local, block: context.block_clock - context.now.duration_since(local) };
            let demand =
                self.create_demand(context, &request, (Class::Normal, weight), arrived_at.block);
            let pooled = self.pool.insert(request, demand, arrived_at);
            subscriber.inspect(|&subscriber| pooled.subscribers.add(subscriber));
            self.pool.mark_forwarded(digest, forwarded_bytes as usize);
            source.inspect(|&source| self.pool.set_source(digest, source));
            if is_proposed {
                self.backlog.mark_proposed(digest);
            }
        }
    }
}
