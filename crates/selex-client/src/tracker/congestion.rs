//! A congestion window for each identity that the cluster has just refused.
//!
//! Replicas decide separately, so a request near their limit is pooled by some and refused by
//! others. Its polls and retries then cost more than ordering it. The window keeps the identity's
//! queue at the replicas below that range. Further calls wait in the client, or end as overloaded.
//!
//! Thousands of identities overload a cluster with under one open request each. So the window goes on
//! below one request, as a pause after a refusal, and its calls ask only their entry replica. Only
//! refusals by f + 1 replicas start or extend these limits.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use selex_types::{ClientId, Digest, ReplicaId, ReplicaSet, RequestPriority};

use super::attempts::{MAX_OVERLOAD_BACKOFF, MIN_OVERLOAD_BACKOFF, has_no_time_to_retry};
use super::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, Tracker, add_jitter};
use crate::pending::Pending;
use crate::{CallError, PreparedRequest, ResultSender, Waiter};

/// The requests that share a queue at the replicas.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FlowId {
    client: ClientId,
    priority: RequestPriority,
    /// Replicas let a short call pass longer ones, and refuse it sooner. So neither's refusals say
    /// anything about the other.
    timeout_magnitude: u8,
}

impl FlowId {
    pub fn new(client: ClientId, priority: RequestPriority, timeout: Duration) -> Self {
        let timeout_ms = timeout.min(MAX_RETRY_DELAY).as_millis().max(1);
        Self { client, priority, timeout_magnitude: timeout_ms.ilog2() as u8 }
    }
}

pub(super) struct Congestion<S> {
    /// The flows that have an open request, a queued call or a recent refusal.
    windows: HashMap<FlowId, Flow, foldhash::fast::RandomState>,
    queues: BTreeMap<FlowId, VecDeque<(PreparedRequest, Waiter<S>)>>,
    pub queue_timeout: Option<Instant>,
}

impl<S> Default for Congestion<S> {
    fn default() -> Self {
        Self { windows: HashMap::default(), queues: BTreeMap::new(), queue_timeout: None }
    }
}

impl<S> Congestion<S> {
    pub fn remove_idle_flows(&mut self, now: Instant) {
        self.windows.retain(|_, window| !window.is_idle(now));
    }
}

#[derive(Default)]
struct Flow {
    /// The requests that are neither answered nor refused.
    open_count: usize,
    limit: usize,
    limited_until: Option<Instant>,
    /// The replicas that have refused a request since `limited_until` was last extended.
    refusing: ReplicaSet,
    /// The first refusal since the last acceptance.
    refused_since: Option<Instant>,
    /// Until then, calls without time to retry end in the client.
    paused_until: Option<Instant>,
}

impl Flow {
    fn is_limited(&self, now: Instant) -> bool {
        Some(now) < self.limited_until
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.open_count == 0 && !self.is_limited(now)
    }
}

impl<S: ResultSender> Tracker<S> {
    /// Sends `request` once its identity's congestion window allows it.
    pub(super) fn admit_call(&mut self, request: PreparedRequest, waiter: Waiter<S>, now: Instant) {
        let Congestion { windows, queues, queue_timeout } = &mut self.congestion;
        let is_first_sending = !request.was_sent() && waiter.order_by.is_some();
        let flow = request.get_flow(waiter.timeout).filter(|_| is_first_sending);
        let is_last_attempt = has_no_time_to_retry(&waiter, now);
        let must_wait = |flow: &FlowId| {
            let is_closed = |window: &Flow| {
                window.is_limited(now) && window.open_count >= window.limit
                    || is_last_attempt && Some(now) < window.paused_until
            };
            (queues.contains_key(flow) || windows.get(flow).is_some_and(is_closed))
                && !request.must_move()
        };
        match flow.filter(must_wait) {
            None => self.send_request(request, waiter, now),
            Some(_) if is_last_attempt => refuse_call(waiter),
            Some(flow) => {
                request.record_call(now);
                queues.entry(flow).or_default().push_back((request, waiter));
                queue_timeout.get_or_insert(now + MAX_RETRY_DELAY);
            }
        }
    }

    /// Ends the calls of a limited flow's request that `replica` has refused as overloaded, if no other
    /// replica was sent it and the calls have no time to retry. Returns whether it has ended them.
    pub(super) fn try_shed_at_entry(
        &mut self,
        replica: ReplicaId,
        digest: Digest,
        now: Instant,
    ) -> bool {
        let is_shed = self.pending.get(&digest).is_some_and(|pending| {
            pending.flow.is_some_and(|flow| self.congestion.windows[&flow].is_limited(now))
                && pending.forwarding.is_some_and(|route| route.is_only_recipient(replica))
                && pending.waiters.iter().all(|waiter| has_no_time_to_retry(waiter, now))
        });
        if is_shed {
            self.entries.replace_entry(ReplicaSet::single(replica));
            self.modify_request(digest, now, |this, pending| {
                pending.refusing = this.quorums.all();
                pending.waiters.drain(..).for_each(refuse_call);
                this.record_overload(pending.flow.take(), ReplicaSet::single(replica), digest, now);
            });
        }
        is_shed
    }

    pub(super) fn add_to_window(&mut self, flow: FlowId) {
        self.congestion.windows.entry(flow).or_default().open_count += 1;
    }

    /// An answer within the link's round trip and an eighth of the request's time widens the window,
    /// which thus doubles with each round trip once the overload has ended.
    /// Replicas start to refuse at a quarter. An eighth of a short timeout is below any latency, hence
    /// the lower bound.
    pub(super) fn record_acceptance(&mut self, pending: &Pending<S>, now: Instant) {
        let lifetime = (pending.expires_at - pending.submitted_at).min(MAX_OVERLOAD_BACKOFF);
        let round_trip =
            self.outbox.round_trip.get_estimate().min(self.outbox.get_base_round_trip());
        let is_early =
            now - pending.submitted_at < round_trip + MIN_OVERLOAD_BACKOFF.max(lifetime / 8);
        self.remove_from_window(pending.flow, now, |window| {
            window.limit = window.limit.saturating_add(is_early.into());
            window.refused_since = None;
        });
    }

    /// Halves the window, since `replicas` have refused its request with `digest`. If that was its only
    /// one, it pauses for as long as it has had only refusals.
    pub(super) fn record_overload(
        &mut self,
        flow: Option<FlowId>,
        replicas: ReplicaSet,
        digest: Digest,
        now: Instant,
    ) {
        let weak_quorum = self.quorums.weak();
        self.remove_from_window(flow, now, |window| {
            window.limit = window.open_count / 2 + 1;
            let age = now - *window.refused_since.get_or_insert(now);
            if window.open_count == 0 {
                let pause = age.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                window.paused_until = Some(now + add_jitter(pause, digest));
            }
            window.refusing = window.refusing.union(replicas);
            if window.refusing.len() >= weak_quorum {
                window.refusing = ReplicaSet::EMPTY;
                window.limited_until = Some(now + MAX_OVERLOAD_BACKOFF);
            }
        });
    }

    pub(super) fn record_abandonment(&mut self, pending: &Pending<S>, now: Instant) {
        self.remove_from_window(pending.flow, now, |_| {});
    }

    /// Ends the queued calls that are short of time.
    pub(super) fn handle_queue_timeout(&mut self, now: Instant) {
        if self.congestion.queue_timeout.take_if(|time| *time <= now).is_none() {
            return;
        }
        for (flow, calls) in std::mem::take(&mut self.congestion.queues) {
            let (ended, waiting): (VecDeque<_>, _) =
                (calls.into_iter()).partition(|(_, waiter)| {
                    waiter.sender.is_closed() || has_no_time_to_retry(waiter, now)
                });
            ended.into_iter().for_each(|(_, waiter)| refuse_call(waiter));
            self.congestion.queues.insert(flow, waiting);
            self.congestion.queue_timeout = Some(now + MAX_RETRY_DELAY);
            self.send_queued_calls(flow, now);
        }
    }

    fn remove_from_window(
        &mut self,
        flow: Option<FlowId>,
        now: Instant,
        update_limit: impl FnOnce(&mut Flow),
    ) {
        let Some(flow) = flow else { return };
        let window = self.congestion.windows.get_mut(&flow).expect("an open request has a window");
        window.open_count -= 1;
        update_limit(window);
        self.send_queued_calls(flow, now);
        let window = self.congestion.windows.get_mut(&flow).expect("sending removes no window");
        if window.is_idle(now) {
            self.congestion.windows.remove(&flow);
        } else if window.open_count == 0 {
            // Its earlier limit says nothing about the next burst.
            window.limit = usize::MAX;
        }
    }

    fn send_queued_calls(&mut self, flow: FlowId, now: Instant) {
        while let Some(calls) = self.congestion.queues.get_mut(&flow) {
            let window = self.congestion.windows.get_mut(&flow).expect("a queue has a window");
            // Without a limit, the whole queue would leave at once and be refused.
            if window.limited_until <= Some(now) {
                window.limit = window.limit.saturating_mul(2);
                window.limited_until = Some(now + MAX_OVERLOAD_BACKOFF);
            }
            match calls.pop_front_if(|_| window.open_count < window.limit) {
                Some((request, waiter)) => self.send_request(request, waiter, now),
                None if calls.is_empty() => drop(self.congestion.queues.remove(&flow)),
                None => return,
            }
        }
    }
}

pub(super) fn refuse_call<S: ResultSender>(Waiter { sender, timeout, .. }: Waiter<S>) {
    sender.send_result(Err(CallError::Overloaded { timeout }));
}
