//! A congestion window for each identity that the cluster has just refused.
//!
//! Replicas decide separately, so a request near their limit is pooled by some and refused by
//! others. Its polls and retries then cost more than ordering it. The window keeps the identity's
//! queue at the replicas below that range. Further calls wait in the client, or end as overloaded.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use selex_types::{ClientId, RequestPriority};

use super::attempts::{MAX_OVERLOAD_BACKOFF, has_no_time_to_retry};
use super::{MAX_RETRY_DELAY, Tracker};
use crate::pending::Pending;
use crate::{CallError, PreparedRequest, ResultSender, Waiter};

/// The requests that share a queue at the replicas.
pub(crate) type FlowId = (ClientId, RequestPriority);

pub(super) struct Congestion<S> {
    /// The flows that have an open request or a queued call.
    windows: HashMap<FlowId, Flow, foldhash::fast::RandomState>,
    queues: BTreeMap<FlowId, VecDeque<(PreparedRequest, Waiter<S>)>>,
    pub queue_timeout: Option<Instant>,
}

impl<S> Default for Congestion<S> {
    fn default() -> Self {
        Self { windows: HashMap::default(), queues: BTreeMap::new(), queue_timeout: None }
    }
}

#[derive(Default)]
struct Flow {
    /// The requests that are neither answered nor refused.
    open_count: usize,
    limit: usize,
    limited_until: Option<Instant>,
    /// Of the calls since the flow was last idle.
    max_timeout: Duration,
}

impl<S: ResultSender> Tracker<S> {
    /// Sends `request` once its identity's congestion window allows it.
    pub(super) fn admit_call(&mut self, request: PreparedRequest, waiter: Waiter<S>, now: Instant) {
        let Congestion { windows, queues, queue_timeout } = &mut self.congestion;
        let is_full = |flow: &FlowId| {
            queues.contains_key(flow)
                || windows.get(flow).is_some_and(|window| {
                    Some(now) < window.limited_until && window.open_count >= window.limit
                })
        };
        let is_first_sending = !request.was_sent() && waiter.order_by.is_some();
        // Replicas let such a call pass the others, so their refusals say nothing about it.
        let (flow, timeout) = (request.get_flow(), waiter.timeout);
        let has_short_timeout = |flow: &FlowId| {
            windows
                .get(flow)
                .is_some_and(|window| timeout < window.max_timeout.min(MAX_OVERLOAD_BACKOFF) / 4)
        };
        let must_wait = |flow: &FlowId| {
            is_first_sending && is_full(flow) && !has_short_timeout(flow) && !request.must_move()
        };
        match flow.filter(must_wait) {
            None => self.send_request(request, waiter, now),
            Some(_) if has_no_time_to_retry(&waiter, now) => refuse_call(waiter),
            Some(flow) => {
                request.record_call(now);
                queues.entry(flow).or_default().push_back((request, waiter));
                queue_timeout.get_or_insert(now + MAX_RETRY_DELAY);
            }
        }
        if let Some(window) = flow.and_then(|flow| self.congestion.windows.get_mut(&flow)) {
            window.max_timeout = window.max_timeout.max(timeout);
        }
    }

    pub(super) fn add_to_window(&mut self, flow: FlowId) {
        self.congestion.windows.entry(flow).or_default().open_count += 1;
    }

    /// An answer within the link's round trip and an eighth of the request's time widens the window,
    /// which thus doubles with each round trip once the overload has ended.
    /// Replicas start to refuse at a quarter.
    pub(super) fn record_acceptance(&mut self, pending: &Pending<S>, now: Instant) {
        let lifetime = (pending.expires_at - pending.submitted_at).min(MAX_OVERLOAD_BACKOFF);
        let round_trip =
            self.outbox.round_trip.get_estimate().min(self.outbox.get_base_round_trip());
        let is_early = now - pending.submitted_at < round_trip + lifetime / 8;
        self.remove_from_window(pending.flow, now, |window| window.limit += usize::from(is_early));
    }

    /// Halves the window, since f + 1 replicas have refused one of its requests.
    pub(super) fn record_overload(&mut self, flow: Option<FlowId>, now: Instant) {
        self.remove_from_window(flow, now, |window| {
            window.limit = window.open_count / 2 + 1;
            window.limited_until = Some(now + MAX_OVERLOAD_BACKOFF);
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
        if self.congestion.windows[&flow].open_count == 0 {
            self.congestion.windows.remove(&flow);
        }
    }

    fn send_queued_calls(&mut self, flow: FlowId, now: Instant) {
        while let Some(calls) = self.congestion.queues.get_mut(&flow) {
            let window = self.congestion.windows.get_mut(&flow).expect("a queue has a window");
            // Without a limit, the whole queue would leave at once and be refused.
            if window.limited_until <= Some(now) {
                window.limit *= 2;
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
