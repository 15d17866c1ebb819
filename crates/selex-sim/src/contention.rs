//! Virtual machines whose hosts give CPU time to other guests, in bursts.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use selex_types::{ReplicaId, Timestamp, WorkerId};

use crate::Cluster;
use crate::cluster::Event;
use crate::node::{NodeEvent, NodeId};

/// One burst in this many is [`LONG_BURST_FACTOR`] times longer than the others.
const BURSTS_PER_LONG_BURST: u32 = 8;
const LONG_BURST_FACTOR: f64 = 5.0;

/// How much slower one machine is than [`crate::Hardware`] says.
#[derive(Clone, Copy, Debug)]
struct Contention {
    /// The share of the time in which it handles no event. Below 1.
    stolen_share: f64,
    /// The mean length of the short bursts. The lengths are exponentially distributed.
    burst: Duration,
    /// Multiplies the CPU time of a worker's executions.
    cpu_time_factor: f64,
}

impl Contention {
    fn draw_burst(&self, random: &mut SmallRng) -> Duration {
        let is_long = random.random_ratio(1, BURSTS_PER_LONG_BURST);
        draw_exponential(random, self.burst.mul_f64(if is_long { LONG_BURST_FACTOR } else { 1.0 }))
    }

    /// Returns the mean running time between two bursts.
    fn compute_mean_gap(&self) -> Duration {
        let factor = 1.0 + (LONG_BURST_FACTOR - 1.0) / f64::from(BURSTS_PER_LONG_BURST);
        self.burst.mul_f64(factor * (1.0 - self.stolen_share) / self.stolen_share)
    }
}

fn draw_exponential(random: &mut SmallRng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - random.random::<f64>()).ln())
}

pub(crate) struct ContendedMachine {
    contention: Contention,
    /// It draws only the bursts, so that they do not depend on the protocol.
    random: SmallRng,
    /// The present or next burst.
    burst: std::ops::Range<Timestamp>,
    deferred_events: Vec<Event>,
}

impl Cluster {
    /// Slows the machine of `worker`, or without one that of the replica's coordinator.
    fn set_contention(
        &mut self,
        replica: ReplicaId,
        worker: Option<WorkerId>,
        contention: Contention,
    ) {
        let machine = ContendedMachine {
            contention,
            random: SmallRng::seed_from_u64(
                self.options.seed << 32 | self.contended_machines.len() as u64,
            ),
            burst: self.now()..self.now(),
            deferred_events: Vec::new(),
        };
        self.contended_machines.insert((self.members[replica.index()], worker), machine);
    }

    /// Slows every machine as in journal/time-profile-of-release-0.5.md. Two coordinators and every
    /// eleventh worker lose much more time than the others, and processors differ by a factor of 2.
    pub fn share_hosts(&mut self) {
        let mut random = SmallRng::seed_from_u64(self.options.seed);
        for replica in self.get_replicas().iter() {
            let (stolen_share, burst_ms) = match replica.0 {
                3 => (0.5, 16),
                7 => (0.35, 16),
                _ => (random.random_range(0.1..0.3), 4),
            };
            let burst = Duration::from_millis(burst_ms);
            let contention = Contention { stolen_share, burst, cpu_time_factor: 1.0 };
            self.set_contention(replica, None, contention);
            for worker in self.get_workers(replica) {
                let index = u16::from(replica.0) * self.options.worker_count + worker.0;
                let (stolen_share, burst_ms) = match index % 11 {
                    0 => (random.random_range(0.5..1.0) * 0.65, 12),
                    _ => (random.random_range(0.02..0.15), 4),
                };
                let cpu_time_factor = 0.75 * random.random::<f64>().powi(2).exp2();
                let burst = Duration::from_millis(burst_ms);
                let contention = Contention { stolen_share, burst, cpu_time_factor };
                self.set_contention(replica, Some(worker), contention);
            }
        }
    }

    /// Returns `event` if its machine runs. Otherwise it is handled at the end of the burst.
    pub(crate) fn defer_event(&mut self, event: Event) -> Option<Event> {
        let Event::Node { node, event: node_event, .. } = &event else { return Some(event) };
        let (now, id) = (self.now(), (*node, node_event.get_worker()));
        let Some(machine) = self.contended_machines.get_mut(&id) else { return Some(event) };
        if machine.deferred_events.is_empty() {
            let ContendedMachine { contention, random, burst, .. } = machine;
            while burst.end <= now {
                burst.start = burst.end + draw_exponential(random, contention.compute_mean_gap());
                burst.end = burst.start + contention.draw_burst(random);
            }
            if now < burst.start {
                return Some(event);
            }
            self.queue.push(burst.end, Event::EndBurst(id));
        }
        machine.deferred_events.push(event);
        None
    }

    pub(crate) fn take_deferred_events(&mut self, id: MachineId) -> Vec<Event> {
        let machine = self.contended_machines.get_mut(&id).expect("the machine has had a burst");
        std::mem::take(&mut machine.deferred_events)
    }

    /// Returns the CPU time on `worker` of an execution that usually takes `cpu_us`.
    pub(crate) fn scale_cpu_time(&self, node: NodeId, worker: WorkerId, cpu_us: u32) -> u32 {
        let machine = self.contended_machines.get(&(node, Some(worker)));
        machine.map_or(cpu_us, |it| (f64::from(cpu_us) * it.contention.cpu_time_factor) as u32)
    }
}

/// A node's coordinator, or one of its workers.
pub(crate) type MachineId = (NodeId, Option<WorkerId>);

impl NodeEvent {
    fn get_worker(&self) -> Option<WorkerId> {
        match self {
            Self::Worker { worker, .. } => Some(*worker),
            _ => None,
        }
    }
}
