//! Start-time fair queueing across clients, and the waits that follow from it.
//!
//! A short backlog is served in arrival order. Strict fair order would make the busiest client wait
//! until the whole backlog has drained, which takes many times as long as the stall that caused it.
//!
//! A client's requests for hot objects form a second flow, so that its other requests do not wait
//! behind them. Each counts against the client's share when it leaves the pool.

mod timeouts;

use selex_types::{ClientId, ObjectId};

use self::timeouts::Timeouts;
pub(super) use self::timeouts::{Timeout, is_reply_late};
use super::hash_index::is_sparse;
use crate::RandomHashMap;

/// Beyond this, only clients that hold less than an equal share are admitted.
const POOL_BYTES: usize = 128 << 20;
const CLIENT_BYTES_PER_WEIGHT: usize = 8 << 20;
/// A request does not advance its client's tags while the time for the client's pooled requests,
/// and for all of its class, is below these limits.
pub(super) const CLIENT_BURST_NS: u64 = 8_000_000;
pub(super) const CLASS_BURST_NS: u64 = 200_000_000;
/// An urgent request moves ahead by this much of its client's work. So a backlog of urgent requests
/// takes at most this much beyond its client's share, however long it is.
const URGENCY_LEAD_NS: u64 = 100_000_000;
/// A request is expected to wait for at most this many times the backlog that it finds.
const MAX_PASSING_FACTOR: f64 = 2.0;

/// Each class is served before the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Class {
    /// An administrator's command.
    Administration,
    Normal,
    Low,
}

/// How a request is queued.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub client: ClientId,
    pub class: Class,
    pub weight: u16,
    /// The cluster's time for the request.
    pub time_ns: u64,
    /// The time of one execution.
    pub cost_us: u64,
    pub byte_count: usize,
    /// The client's pooled requests could fill a chain. Only then are its writes counted by object.
    pub is_client_backlogged: bool,
    /// An object of the request that has more pooled writes than fit in the window.
    pub hot_object: Option<ObjectId>,
    pub timeout: Timeout,
    /// The request is urgent from its arrival, so it passes those with longer timeouts.
    pub is_urgent: bool,
}

impl Demand {
    /// Returns the cluster's time for a normal request that waits for no hot object, and else zero.
    pub fn get_normal_time_ns(self) -> u64 {
        if self.class == Class::Normal && self.hot_object.is_none() { self.time_ns } else { 0 }
    }

    pub fn get_load(self) -> Load {
        let Self { byte_count, time_ns, cost_us, .. } = self;
        Load { request_count: 1, byte_count, time_ns, cost_us }
    }

    fn get_flow_index(self) -> usize {
        self.hot_object.is_some().into()
    }

    fn get_virtual_duration(self) -> u64 {
        self.time_ns / u64::from(self.weight)
    }
}

/// A request's position in the fair order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tag {
    class: Class,
    virtual_start: u64,
    arrival_number: u64,
    pub is_urgent: bool,
}

impl Tag {
    /// Returns this tag with the position of `vacated`, that of a request with `demand`, if that is earlier.
    pub fn move_to(self, vacated: Self, demand: Demand) -> Self {
        let lead =
            |tag: Self| u64::from(tag.is_urgent) * (URGENCY_LEAD_NS / u64::from(demand.weight));
        let virtual_start = (vacated.virtual_start + lead(vacated)).saturating_sub(lead(self));
        Self { virtual_start: virtual_start.min(self.virtual_start), ..self }
    }

    /// Returns the earlier tag of an urgent request. The flow's later tags still include the request.
    pub fn to_urgent(self, demand: Demand) -> Self {
        let lead = if self.is_urgent { 0 } else { URGENCY_LEAD_NS / u64::from(demand.weight) };
        Self { virtual_start: self.virtual_start.saturating_sub(lead), is_urgent: true, ..self }
    }
}

/// Sums over the pooled requests of one flow, or of several.
#[derive(Clone, Copy, Default)]
struct Usage {
    byte_count: usize,
    time_ns: u64,
    /// The weights of the flows that have a request.
    weight: u64,
}

#[derive(Clone, Copy, Default)]
struct Flow {
    usage: Usage,
    cost_us: u64,
    next_start: u64,
}

struct ClassState {
    /// Of the clients' main flows, and of those for hot objects.
    usages: [Usage; 2],
    virtual_time: u64,
}

impl Default for ClassState {
    fn default() -> Self {
        // An urgent request's tag must be able to precede the first tag.
        Self { usages: Default::default(), virtual_time: URGENCY_LEAD_NS }
    }
}

/// Sums over requests of the fields of [`Demand`].
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub request_count: usize,
    pub byte_count: usize,
    pub time_ns: u64,
    pub cost_us: u64,
}

impl std::ops::AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.request_count += other.request_count;
        self.byte_count += other.byte_count;
        self.time_ns += other.time_ns;
        self.cost_us += other.cost_us;
    }
}

impl std::ops::SubAssign for Load {
    fn sub_assign(&mut self, other: Self) {
        self.request_count -= other.request_count;
        self.byte_count -= other.byte_count;
        self.time_ns -= other.time_ns;
        self.cost_us -= other.cost_us;
    }
}

#[derive(Default)]
pub(super) struct FairQueue {
    pub timeouts: Timeouts,
    /// Each client's main flow, and that for hot objects.
    flows: RandomHashMap<(ClientId, Class), [Flow; 2]>,
    classes: [ClassState; 3],
    arrival_count: u64,
    /// The normal main flow with the most time, as of each flow's latest change.
    longest_flow: Option<(ClientId, u64)>,
}

impl FairQueue {
    /// Returns an upper bound of [`Self::estimate_wait_s`] for a normal request of `client` that waits for
    /// no hot object.
    pub fn compute_wait_bound_s(&self, client: ClientId, arrivals: Load, speed: f64) -> f64 {
        let classes = self.classes[..=Class::Normal as usize].iter();
        let time_ns = arrivals.time_ns + classes.map(|class| class.usages[0].time_ns).sum::<u64>();
        MAX_PASSING_FACTOR * 1e-9 * (time_ns as f64 - self.get_passed_ns(client) as f64) / speed
    }

    pub fn has_longest_flow(&self, client: ClientId) -> bool {
        self.longest_flow.is_some_and(|(longest, _)| longest == client)
    }

    /// Returns the time of the longest flow, unless `client` has it. One client cannot fill the normal
    /// window while others have requests, whatever its weight.
    fn get_passed_ns(&self, client: ClientId) -> u64 {
        self.longest_flow
            .filter(|&(longest, _)| longest != client)
            .map_or(0, |(_, time_ns)| time_ns)
    }

    pub fn shrink_if_sparse(&mut self) {
        if is_sparse(self.flows.len(), self.flows.capacity()) {
            self.flows.shrink_to(self.flows.capacity() / 2);
        }
    }

    /// Returns whether the fair order of the normal requests may differ from that of their arrival.
    pub fn exceeds_burst(&self, scale: f64) -> bool {
        let ([main, hot], longest_ns) = (
            self.classes[Class::Normal as usize].usages,
            self.longest_flow.map_or(0, |flow| flow.1),
        );
        hot.weight > 0
            || longest_ns as f64 > CLIENT_BURST_NS as f64 * scale
            || main.time_ns as f64 > CLASS_BURST_NS as f64 * scale
    }

    /// Returns the seconds until a new request's turn, if the cluster serves `speed` units of
    /// estimated time per unit of time. An urgent one passes the requests with longer timeouts. Each of the
    /// `arrivals` counts as a normal flow.
    pub fn estimate_wait_s(&self, demand: Demand, arrivals: Load, speed: f64) -> f64 {
        let peers = if demand.class == Class::Normal { arrivals } else { Load::default() };
        let (earlier, class) =
            (&self.classes[..demand.class as usize], &self.classes[demand.class as usize]);
        let usages = &class.usages[..=demand.get_flow_index()];
        let class_ns =
            (peers.time_ns + usages.iter().map(|usage| usage.time_ns).sum::<u64>()) as f64;
        let class_weight = (peers.request_count as u64
            + usages.iter().map(|usage| usage.weight).sum::<u64>())
            as f64;

        let flow = self.get_flows(demand)[demand.get_flow_index()];
        // While its flow drains, every other flow gets at most its share.
        let flow_ns =
            flow.usage.time_ns.max(demand.time_ns) as f64 * class_weight / f64::from(demand.weight);
        // A flow that has had more than its share is passed by later arrivals too, until the virtual
        // time reaches its tag or the class has no backlog left.
        let lead_ns = flow.next_start.saturating_sub(class.virtual_time) as f64 * class_weight;
        if demand.is_urgent {
            let start = flow.next_start.saturating_sub(URGENCY_LEAD_NS / u64::from(demand.weight));
            let lead_ns = start.saturating_sub(class.virtual_time) as f64 * class_weight;
            let earlier_ns = class_ns - self.timeouts.sum_longer_time_ns(demand.timeout) as f64;
            return (MAX_PASSING_FACTOR * earlier_ns).max(lead_ns) / speed / 1e9;
        }
        let passed_ns =
            u64::from(demand.class == Class::Normal) * self.get_passed_ns(demand.client);
        let busy_ns = MAX_PASSING_FACTOR * (class_ns - passed_ns as f64);
        let earlier_ns = earlier.iter().map(|class| class.usages[0].time_ns).sum::<u64>()
            + u64::from(demand.class == Class::Low) * arrivals.time_ns;
        (earlier_ns as f64 + flow_ns.min(class_ns).max(lead_ns).min(busy_ns)) / speed / 1e9
    }

    /// Returns the bytes and the cost of the client's pooled requests.
    pub fn get_client_load(&self, client: ClientId, class: Class) -> Load {
        self.flows.get(&(client, class)).map_or_else(Load::default, |[main, hot]| Load {
            byte_count: main.usage.byte_count + hot.usage.byte_count,
            cost_us: main.cost_us + hot.cost_us,
            ..Load::default()
        })
    }

    /// Returns the most that the chains of hot objects execute while the client's flow for them drains.
    pub fn estimate_chain_wait_us(&self, demand: Demand) -> u64 {
        let [_, flow] = self.get_flows(demand);
        let [_, usage] = self.classes[demand.class as usize].usages;
        flow.cost_us.saturating_mul(usage.weight) / u64::from(demand.weight)
    }

    /// Returns whether the client's and its class's limits on memory allow another request.
    pub fn has_space(&self, demand: Demand, client_count: usize) -> bool {
        let limit = if self.sum_class_bytes(demand.class) < POOL_BYTES {
            CLIENT_BYTES_PER_WEIGHT * usize::from(demand.weight)
        } else {
            POOL_BYTES / client_count.max(1)
        };
        let [main_bytes, hot_bytes] = self.get_flows(demand).map(|flow| flow.usage.byte_count);
        main_bytes + hot_bytes < limit && (demand.hot_object.is_none() || hot_bytes < limit / 2)
    }

    /// Returns whether [`Self::has_space`] holds for any normal request of a client with `client_bytes`,
    /// after the pool has got `added_bytes`.
    pub fn has_ample_space(&self, client_bytes: usize, added_bytes: usize) -> bool {
        client_bytes < CLIENT_BYTES_PER_WEIGHT / 2
            && self.sum_class_bytes(Class::Normal) + added_bytes < POOL_BYTES
    }

    fn sum_class_bytes(&self, class: Class) -> usize {
        self.classes[class as usize].usages.iter().map(|usage| usage.byte_count).sum()
    }

    pub fn add_request(&mut self, demand: Demand) -> Tag {
        let flows = self.flows.entry((demand.client, demand.class)).or_default();
        let class = &mut self.classes[demand.class as usize];
        let main_start = flows[0].next_start.max(class.virtual_time);
        let (flow, total) =
            (&mut flows[demand.get_flow_index()], &mut class.usages[demand.get_flow_index()]);
        let added_weight = if flow.usage.weight == 0 { demand.weight.into() } else { 0 };
        for usage in [&mut flow.usage, &mut *total] {
            usage.byte_count += demand.byte_count;
            usage.time_ns += demand.time_ns;
            usage.weight += added_weight;
        }
        flow.cost_us += demand.cost_us;
        let is_burst = flow.usage.time_ns <= CLIENT_BURST_NS && total.time_ns <= CLASS_BURST_NS;
        let virtual_start = flow.next_start.max(main_start);
        flow.next_start = virtual_start + if is_burst { 0 } else { demand.get_virtual_duration() };
        let flow_ns = flow.usage.time_ns;
        self.update_longest_flow(demand, flow_ns);
        self.arrival_count += 1;
        if demand.class == Class::Normal {
            self.timeouts.add_request(demand.timeout, demand.get_normal_time_ns());
        }
        let arrival_number = self.arrival_count;
        let tag = Tag { class: demand.class, virtual_start, arrival_number, is_urgent: false };
        if demand.is_urgent { tag.to_urgent(demand) } else { tag }
    }

    /// Removes a request with `tag`. One that `is_served` counts against its client's share. Any other
    /// returns the last position of its flow.
    pub fn remove_request(&mut self, demand: Demand, tag: Tag, is_served: bool) {
        self.timeouts.remove_request(demand.timeout, demand.get_normal_time_ns());
        let flows = self.flows.entry((demand.client, demand.class)).or_default();
        let class = &mut self.classes[demand.class as usize];
        let duration = demand.get_virtual_duration();
        if !is_served {
            let next_start = &mut flows[demand.get_flow_index()].next_start;
            *next_start = next_start.saturating_sub(duration);
        } else if demand.hot_object.is_some() {
            flows[0].next_start = flows[0].next_start.max(class.virtual_time) + duration;
        }
        // A request that passes a blocked one may have a late tag. A jump to that tag would put
        // other clients' next requests behind all blocked ones.
        let latest = class.virtual_time + u64::from(is_served) * duration;
        class.virtual_time = tag.virtual_start.clamp(class.virtual_time, latest);
        let (flow, total) =
            (&mut flows[demand.get_flow_index()], &mut class.usages[demand.get_flow_index()]);
        let removed_weight =
            if flow.usage.byte_count == demand.byte_count { flow.usage.weight } else { 0 };
        for usage in [&mut flow.usage, total] {
            usage.byte_count -= demand.byte_count;
            usage.time_ns -= demand.time_ns;
            usage.weight -= removed_weight;
        }
        flow.cost_us -= demand.cost_us;
        let flow_ns = flow.usage.time_ns;
        // An idle flow without a lead equals a new one. Without those, the table stays in the CPU cache.
        if flows.iter().all(|flow| flow.usage.weight == 0 && flow.next_start <= class.virtual_time)
        {
            self.flows.remove(&(demand.client, demand.class));
        }
        self.update_longest_flow(demand, flow_ns);
    }

    /// Records that the flow of `demand` now has `flow_ns`.
    fn update_longest_flow(&mut self, demand: Demand, flow_ns: u64) {
        let is_replaced = |(client, time_ns)| client == demand.client || flow_ns > time_ns;
        if (demand.class, demand.hot_object) == (Class::Normal, None)
            && self.longest_flow.is_none_or(is_replaced)
        {
            self.longest_flow = Some((demand.client, flow_ns));
        }
    }

    fn get_flows(&self, demand: Demand) -> [Flow; 2] {
        self.flows.get(&(demand.client, demand.class)).copied().unwrap_or_default()
    }
}
