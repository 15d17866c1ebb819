//! The queues of calls and repeats, which the link serves round-robin.
//!
//! Each *flow* has a window on its open requests. A flow of calls has no limit until f + 1 replicas
//! refuse one of its requests. Replicas decide separately, so a request near their limit is pooled by
//! some and refused by others, and its polls and retries cost more than ordering it. The window keeps
//! the flow's queue at the replicas below that range.
//!
//! Thousands of identities overload a cluster with under one open request each. So the window goes on
//! below one request, as a pause after a refusal, and its calls ask only their entry replica.
//!
//! A client's repeats are a flow too. A repeat is open until its request ends or needs the next one,
//! so a cluster that answers none gets one window of them per backoff.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use selex_types::timing::GRACE_PERIOD;
use selex_types::{ClientId, Digest, PROGRESS_TIMEOUT, ReplicaSet, RequestPriority, Window};

use crate::delays::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, add_jitter};
use crate::waiter::MAX_TIMEOUT;
use crate::{PreparedRequest, Waiter};

/// The window of a client's repeats, until they are refused for overload.
const INITIAL_REPEAT_COUNT: u64 = 512;
/// A few requests for a hot object must not hold back the client's other repeats.
const MIN_REPEAT_COUNT: u64 = 4;

/// The messages that share a queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum FlowId {
    /// The last field is the magnitude of their timeouts. Replicas let a short call pass longer ones,
    /// and refuse it sooner, so neither's refusals say anything about the other.
    Calls(ClientId, RequestPriority, u8),
    Repeats(ClientId),
}

impl FlowId {
    pub fn for_calls(client: ClientId, priority: RequestPriority, timeout: Duration) -> Self {
        let timeout_ms = timeout.min(MAX_RETRY_DELAY).as_millis().max(1);
        Self::Calls(client, priority, timeout_ms.ilog2() as u8)
    }

    fn create_window(self) -> Window {
        match self {
            Self::Calls(..) => Window::new(u64::MAX, 1),
            Self::Repeats(_) => Window::new(INITIAL_REPEAT_COUNT, MIN_REPEAT_COUNT),
        }
    }
}

pub(super) enum Queued<S> {
    Call(PreparedRequest, Waiter<S>),
    Retry(Digest),
    Poll(Digest),
}

struct Flow<S> {
    window: Window,
    /// The requests that are neither answered nor refused.
    open_count: u64,
    /// By the time at which sending is useless, and by arrival.
    queue: BTreeMap<(Instant, u64), Queued<S>>,
    /// Whether it is in [`Flows::ready`].
    is_ready: bool,
    /// Its key in [`Flows::timers`].
    timer: Option<Instant>,
    /// Set while refusals limit a flow of calls.
    limited_until: Option<Instant>,
    /// The replicas that have refused a request since a quorum of them last had.
    refusing: ReplicaSet,
    /// The first refusal since the last acceptance.
    refused_since: Option<Instant>,
    /// Until then, calls without time to retry end in the client.
    paused_until: Option<Instant>,
}

impl<S> Flow<S> {
    fn new(id: FlowId) -> Self {
        Self {
            window: id.create_window(),
            open_count: 0,
            queue: BTreeMap::new(),
            is_ready: false,
            timer: None,
            limited_until: None,
            refusing: ReplicaSet::EMPTY,
            refused_since: None,
            paused_until: None,
        }
    }

    fn is_full(&self) -> bool {
        self.window.is_full(self.open_count)
    }

    /// Returns when the first queued call ends. Behind a full window, it needs the time for a retry.
    fn get_expiry_time(&self) -> Option<Instant> {
        let (&(order_by, _), _) = self.queue.first_key_value()?;
        Some(order_by - if self.is_full() { GRACE_PERIOD } else { Duration::ZERO })
    }
}

pub(super) struct Flows<S> {
    /// The flows that have an open request, a queue or a limit.
    flows: HashMap<FlowId, Flow<S>, foldhash::fast::RandomState>,
    /// The flows whose queues wait only for the link, and some whose windows have shrunk since.
    ready: VecDeque<FlowId>,
    timers: BTreeSet<(Instant, FlowId)>,
    arrival_count: u64,
}

impl<S> Default for Flows<S> {
    fn default() -> Self {
        let (flows, ready, timers, arrival_count) = Default::default();
        Self { flows, ready, timers, arrival_count }
    }
}

impl<S> Flows<S> {
    /// Returns whether a new call of the flow must wait, even if the link has capacity.
    pub fn is_backlogged(&self, id: FlowId) -> bool {
        !self.ready.is_empty() || self.flows.get(&id).is_some_and(Flow::is_full)
    }

    /// Returns whether a call of the flow that has no time to retry ends at once.
    pub fn is_closed(&self, id: FlowId, now: Instant) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.is_full() || Some(now) < flow.paused_until)
    }

    /// Returns whether f + 1 replicas have just refused requests of the flow.
    pub fn is_limited(&self, id: FlowId, now: Instant) -> bool {
        self.flows.get(&id).is_some_and(|flow| Some(now) < flow.limited_until)
    }

    pub fn has_ready_flow(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Returns when to call [`Self::pop_expired`].
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub fn push_message(&mut self, id: FlowId, message: Queued<S>, now: Instant) {
        let end = match &message {
            Queued::Call(_, waiter) => waiter.order_by.unwrap_or(waiter.ends_at),
            Queued::Retry(_) | Queued::Poll(_) => now + MAX_TIMEOUT,
        };
        self.arrival_count += 1;
        let key = (end, self.arrival_count);
        self.modify_flow(id, |flow| flow.queue.insert(key, message));
    }

    /// Returns the next message to send.
    pub fn pop_message(&mut self, now: Instant) -> Option<Queued<S>> {
        let id = self.ready.pop_front()?;
        self.modify_flow(id, |flow| {
            flow.is_ready = false;
            // Calls with little time are sent last, the newest first. In a lasting overload, each call would
            // otherwise leave just before its deadline, and expire on its way or be answered too late.
            let find_key = |lifetime| Some(*flow.queue.range((now + lifetime, 0)..).next()?.0);
            // Refusals keep the replicas' queues short, so a call that has the time for a retry then keeps its turn.
            let retryable = flow.limited_until.and_then(|_| find_key(GRACE_PERIOD));
            let keys = find_key(PROGRESS_TIMEOUT).into_iter().chain(retryable);
            let preferred = keys.min_by_key(|&(_, arrival_number)| arrival_number);
            let newest = || flow.queue.keys().next_back().copied();
            let key = preferred.or_else(newest).filter(|_| !flow.is_full())?;
            flow.queue.remove(&key)
        })
    }

    /// Handles the earliest timer. Returns the call that it ends, if any.
    pub fn pop_expired(&mut self, now: Instant) -> Option<Queued<S>> {
        let (_, id) = self.timers.pop_first()?;
        self.modify_flow(id, |flow| {
            flow.timer = None;
            if flow.limited_until.take_if(|time| *time <= now).is_some() {
                flow.window.grow_by(flow.window.get_limit());
                // Without a limit, the whole queue would leave at once and be refused.
                flow.limited_until = (!flow.queue.is_empty()).then_some(now + GRACE_PERIOD);
            }
            let is_expired = flow.get_expiry_time().is_some_and(|time| time <= now);
            flow.queue.first_entry().filter(|_| is_expired).map(|entry| entry.remove())
        })
    }

    /// Removes the queued calls whose waiters satisfy `is_gone`.
    pub fn remove_calls(&mut self, is_gone: impl Fn(&Waiter<S>) -> bool) {
        for flow in self.flows.values_mut() {
            flow.queue
                .retain(|_, queued| !matches!(queued, Queued::Call(_, waiter) if is_gone(waiter)));
        }
    }

    pub fn open_request(&mut self, id: FlowId) {
        self.modify_flow(id, |flow| flow.open_count += 1);
    }

    /// Closes a request without a sign of the cluster's load.
    pub fn close_request(&mut self, id: FlowId) {
        self.modify_flow(id, |flow| flow.open_count -= 1);
    }

    /// Closes an accepted request. Early ones widen the window, which thus doubles with each round trip.
    pub fn record_acceptance(&mut self, id: FlowId, is_early: bool) {
        self.modify_flow(id, |flow| {
            flow.open_count -= 1;
            flow.window.grow_by(is_early.into());
            flow.refused_since = None;
        });
    }

    /// Closes a repeat that was refused for overload, and lets no other take its slot. Otherwise
    /// each of hundreds of clients would repeat its whole backlog, which is shorter than its initial window.
    pub fn record_failed_repeat(&mut self, id: FlowId) {
        self.modify_flow(id, |flow| {
            flow.open_count -= 1;
            flow.window.shrink_to(flow.open_count);
        });
    }

    /// Halves the window, since `replicas` have refused its request with `digest`. If that was its only
    /// one, it pauses for as long as it has had only refusals. Only `quorum_size` replicas start a limit.
    /// Its pauses space the refusals, so each further replica extends it, and fewer cannot do so for ever.
    pub fn record_overload(
        &mut self,
        id: FlowId,
        replicas: ReplicaSet,
        quorum_size: usize,
        digest: Digest,
        now: Instant,
    ) {
        self.modify_flow(id, |flow| {
            flow.open_count -= 1;
            flow.window = Window::new(flow.open_count / 2 + 1, 1);
            let age = now - *flow.refused_since.get_or_insert(now);
            if flow.open_count == 0 {
                let pause = age.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                flow.paused_until = Some(now + add_jitter(pause, digest));
            }
            if flow.limited_until.is_some() && !replicas.difference(flow.refusing).is_empty() {
                flow.limited_until = Some(now + GRACE_PERIOD);
            }
            flow.refusing = flow.refusing.union(replicas);
            if flow.refusing.len() >= quorum_size {
                flow.refusing = ReplicaSet::EMPTY;
                flow.limited_until = Some(now + GRACE_PERIOD);
            }
        });
    }

    /// Applies `modify` to a flow, and then schedules or removes the flow.
    fn modify_flow<T>(&mut self, id: FlowId, modify: impl FnOnce(&mut Flow<S>) -> T) -> T {
        let flow = self.flows.entry(id).or_insert_with(|| Flow::new(id));
        let result = modify(flow);
        let is_idle = flow.open_count == 0 && flow.queue.is_empty();
        // An earlier limit says nothing about the next burst.
        if is_idle || matches!(id, FlowId::Calls(..)) && flow.limited_until.is_none() {
            flow.window = id.create_window();
        } else if matches!(id, FlowId::Repeats(_)) {
            // A long backlog needs the whole initial window to drain in time, and a short one little of it.
            let backlog_length = flow.open_count + flow.queue.len() as u64;
            let min_limit = backlog_length.min(INITIAL_REPEAT_COUNT).pow(2) / INITIAL_REPEAT_COUNT;
            flow.window.grow_to(min_limit);
        }
        if !flow.queue.is_empty() && !flow.is_full() && !std::mem::replace(&mut flow.is_ready, true)
        {
            self.ready.push_back(id);
        }
        let timeout = flow.get_expiry_time().into_iter().chain(flow.limited_until).min();
        if timeout.is_none_or(|time| flow.timer.is_none_or(|timer| time < timer)) {
            if let Some(previous) = std::mem::replace(&mut flow.timer, timeout) {
                self.timers.remove(&(previous, id));
            }
            self.timers.extend(timeout.map(|time| (time, id)));
        }
        if is_idle && timeout.is_none() && !flow.is_ready {
            self.flows.remove(&id);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{ClusterId, SecretKey};

    use super::*;
    use crate::Identity;

    #[test]
    fn window_of_repeats_grows_with_a_backlog_that_was_short_at_its_first_refusal() {
        let (mut flows, now) = (Flows::<()>::default(), Instant::now());
        let id = FlowId::Repeats(ClientId(1));
        (0..2).for_each(|_| flows.open_request(id));
        flows.record_failed_repeat(id);
        (0..10_000).for_each(|_| flows.push_message(id, Queued::Retry(Digest::ZERO), now));
        while flows.pop_message(now).is_some() {
            flows.open_request(id);
        }
        assert_eq!(flows.flows[&id].open_count, INITIAL_REPEAT_COUNT);
    }

    #[test]
    fn call_with_under_3_s_left_is_sent_last_unless_refusals_limit_its_flow() {
        let identity = Identity::new(ClusterId([0; 16]), ClientId(1), SecretKey::generate());
        let timeouts = [3, 5].map(Duration::from_secs);
        let id = FlowId::for_calls(ClientId(1), RequestPriority::Normal, timeouts[0]);
        for (is_limited, expected_timeout) in [(false, timeouts[1]), (true, timeouts[0])] {
            let (mut flows, now) = (Flows::default(), Instant::now());
            if is_limited {
                flows.open_request(id);
                flows.record_overload(id, ReplicaSet::all(2), 2, Digest::ZERO, now);
            }
            for timeout in timeouts {
                let request = identity.prepare_request(Default::default());
                let call = Queued::Call(request, Waiter::for_sending((), timeout, now));
                flows.push_message(id, call, now);
            }
            let Some(Queued::Call(_, waiter)) = flows.pop_message(now) else { panic!("no call") };
            assert_eq!(waiter.timeout, expected_timeout);
        }
    }
}
