//! What a request costs the cluster: the time for which it occupies its scarcest resource.
//!
//! The executors spend its cost, which all of their threads share. Every coordinator handles all of
//! its bytes. The estimates here are local, so they steer only this replica's pool and proposals.
//!
//! A service's low estimate must give no client free work, so a client's declared costs are raised by
//! as much as its recent executions exceeded theirs. Only f + 1 replicas may execute its requests, but
//! all propose them. So replicas exchange their large factors, and each uses what f + 1 have stated.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::timing::{OPERATION_TIMEOUT, REPEAT_INTERVAL};
use selex_types::{
    ClientId, ExecutionMode, LocalTime, PeerMessage, ReplicaId, compute_cost_us, update_average,
};

use super::PlannedRequest;
use super::fairness::Load;
use crate::coordinator::exchange::OrderingEvent;
use crate::coordinator::ordering::{Context, Outbox};
use crate::{PeerError, RandomHashMap};

/// The coordinators' time for each of a request's charged bytes, which have a fixed part too.
const ORDERING_NS_PER_BYTE: u64 = 8;
/// The length of a client's moving averages, in executions.
const AVERAGE_LENGTH: f64 = 16.0;
/// A lower factor counts as 1, so that the table which every request reads is usually empty.
const MIN_APPLIED_FACTOR: f64 = 1.25;
const MIN_STATED_FACTOR: f64 = 2.0;
const MAX_STATED_CLIENT_COUNT: usize = selex_types::limits::MAX_COST_FACTOR_COUNT;

#[derive(Default)]
pub(super) struct CostModel {
    /// The execution threads of one replica.
    thread_count: f64,
    /// The cost that the cluster executes per unit of time: its threads, divided by the executions
    /// of each request.
    capacity: f64,
    clients: RandomHashMap<ClientId, MeanCosts>,
    /// The factors of `clients` that are applied.
    own_factors: RandomHashMap<ClientId, f64>,
    /// The clients whose own factors are large, each with the time of its latest execution.
    costly_clients: BTreeMap<ClientId, LocalTime>,
    next_statement_at: LocalTime,
    peer_statements: BTreeMap<ReplicaId, BTreeMap<ClientId, u32>>,
    /// Each client's highest factor that f + 1 peers have stated.
    confirmed_factors: RandomHashMap<ClientId, u32>,
    has_new_statements: bool,
}

/// Moving averages over this replica's executions of one client's requests.
#[derive(Default)]
struct MeanCosts {
    declared_us: f64,
    measured_us: f64,
}

impl MeanCosts {
    fn get_factor(&self) -> f64 {
        self.measured_us / self.declared_us
    }
}

impl CostModel {
    pub fn handle_tick(&mut self, context: &Context, outbox: &mut Outbox) {
        self.update_capacity(context);
        if context.now >= self.next_statement_at {
            self.next_statement_at = context.now + REPEAT_INTERVAL;
            self.costly_clients.retain(|_, time| context.now < *time + OPERATION_TIMEOUT);
            let mut factors: Vec<_> = (self.costly_clients.keys())
                .map(|&client| (client, self.clients[&client].get_factor() as u32))
                .collect();
            factors.sort_by_key(|&(_, factor)| std::cmp::Reverse(factor));
            factors.truncate(MAX_STATED_CLIENT_COUNT);
            outbox.send_to_tracking(OrderingEvent::Broadcast(PeerMessage::CostFactors(factors)));
        }
        if std::mem::take(&mut self.has_new_statements) {
            self.confirm_factors(context.quorums.weak());
        }
    }

    pub fn record_statement(
        &mut self,
        sender: ReplicaId,
        factors: Vec<(ClientId, u32)>,
    ) -> Result<(), PeerError> {
        PeerError::check_limit("cost factors", factors.len(), MAX_STATED_CLIENT_COUNT)?;
        self.peer_statements.insert(sender, factors.into_iter().collect());
        self.has_new_statements = true;
        Ok(())
    }

    fn confirm_factors(&mut self, weak_quorum: usize) {
        let mut stated: BTreeMap<ClientId, Vec<u32>> = BTreeMap::new();
        for (&client, &factor) in self.peer_statements.values().flatten() {
            stated.entry(client).or_default().push(factor);
        }
        let confirm_factor = |(client, mut factors): (ClientId, Vec<u32>)| {
            factors.sort_unstable();
            Some((client, *factors.iter().nth_back(weak_quorum - 1)?))
        };
        self.confirmed_factors = stated.into_iter().filter_map(confirm_factor).collect();
    }

    fn update_capacity(&mut self, context: &Context) {
        let quorums = context.quorums;
        let active_count = quorums.replica_count - context.state.control.get_demoted().len();
        let parallelism = match context.config.parameters.execution {
            ExecutionMode::Full => 1.0,
            _ => active_count as f64 / quorums.weak() as f64,
        };
        self.thread_count = context.conditions.median_thread_count as f64;
        self.capacity = parallelism * self.thread_count;
    }

    /// Returns the cost of the requests that the cluster can execute in `duration`.
    pub fn compute_capacity_us(&self, duration: Duration) -> u64 {
        (duration.as_micros() as f64 * self.capacity) as u64
    }

    pub fn record_execution(
        &mut self,
        client: ClientId,
        declared_us: u32,
        measured_us: u64,
        now: LocalTime,
    ) {
        let means = self.clients.entry(client).or_default();
        update_average(&mut means.declared_us, declared_us.into(), AVERAGE_LENGTH);
        update_average(&mut means.measured_us, measured_us as f64, AVERAGE_LENGTH);
        if means.get_factor() < MIN_APPLIED_FACTOR {
            self.own_factors.remove(&client);
        } else {
            self.own_factors.insert(client, means.get_factor());
        }
        if means.get_factor() < MIN_STATED_FACTOR {
            self.costly_clients.remove(&client);
        } else if self.costly_clients.insert(client, now).is_none()
            && self.costly_clients.len() <= MAX_STATED_CLIENT_COUNT
        {
            self.next_statement_at = now;
        }
    }

    /// Returns by how much the declared costs of `client` are raised.
    pub fn get_factor(&self, client: ClientId) -> f64 {
        let own_factor = self.own_factors.get(&client).copied().unwrap_or(1.0);
        let confirmed_factor = self.confirmed_factors.get(&client).copied().unwrap_or(1).max(1);
        own_factor.max(confirmed_factor.into())
    }

    pub fn estimate_load(&self, account: ClientId, request: &PlannedRequest) -> Load {
        Load {
            request_count: 1,
            byte_count: request.get_pooled_bytes(),
            time_ns: self.estimate_time_ns(account, request),
            cost_us: (request.get_charged_cost_us() as f64 * self.get_factor(account)) as u64,
        }
    }

    /// Returns the request's share of the whole cluster's time.
    pub fn estimate_time_ns(&self, account: ClientId, request: &PlannedRequest) -> u64 {
        let declared_us =
            compute_cost_us(request.get_charged_cost_us(), request.estimated_input_bytes);
        let factor = self.get_factor(account);
        let cost_us = declared_us as f64 * factor;
        // Every replica executes a write to a shared object.
        let is_shared_write = request.is_shared_write;
        // The selector balances declared costs, so it may give all far costlier requests to the same replicas.
        let is_unbalanced = factor >= MIN_STATED_FACTOR;
        let capacity =
            if is_shared_write || is_unbalanced { self.thread_count } else { self.capacity };
        let execution_ns = (cost_us * 1e3 / capacity.max(1.0)) as u64;
        let ordering_ns = request.get_charged_bytes() as u64 * ORDERING_NS_PER_BYTE;
        execution_ns.max(ordering_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_needs_a_weak_quorum_of_statements() {
        let (mut model, client) = (CostModel::default(), ClientId(1));
        let mut state_factor = |sender, factor| {
            model.record_statement(ReplicaId(sender), vec![(client, factor); 2]).unwrap();
            model.confirm_factors(2);
            model.confirmed_factors.get(&client).copied()
        };
        assert_eq!([state_factor(0, u32::MAX), state_factor(1, 5)], [None, Some(5)]);
    }
}
