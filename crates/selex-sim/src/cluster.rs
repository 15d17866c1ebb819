//! The event loop, and what a test can observe.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use selex_protocol::coordinator::{ConnectionId, OrderingInput, Requester};
use selex_types::{
    Block, Membership, ObjectId, ObjectVersion, Placement, PublicKey, Query, QueryResponse,
    ReplicaId, ReplicaSet, ReplicaStatus, Snapshot, Timestamp, WorkerAddress,
};

use crate::agreement::Agreement;
use crate::client::{ClientEvent, Clients};
use crate::contention::{ContendedMachine, MachineId};
use crate::durability::DurabilityCheck;
use crate::genesis::{Genesis, Options};
use crate::network::Conditions;
use crate::node::{Node, NodeEvent, NodeId, ProcessId};
use crate::oracle::Oracle;
use crate::queue::EventQueue;
use crate::resources::{DiskSpeed, Usage};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
/// How often [`Cluster::run_until`] evaluates its condition.
const CONDITION_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) enum Event {
    /// Dropped if the coordinator process `process` has ended.
    Node {
        node: NodeId,
        process: ProcessId,
        event: NodeEvent,
    },
    Client(ClientEvent),
    AgreementRound,
    EndBurst(MachineId),
}

pub struct Cluster {
    pub(crate) options: Options,
    pub(crate) random: SmallRng,
    pub(crate) queue: EventQueue<Event>,
    pub(crate) started_at: Timestamp,
    pub(crate) conditions: Conditions,
    /// The disks and links that differ from [`Options::hardware`].
    pub(crate) disk_speeds: BTreeMap<WorkerAddress, DiskSpeed>,
    pub(crate) link_speeds: BTreeMap<ReplicaId, u64>,
    pub(crate) execution_slowdowns: BTreeMap<ReplicaId, u32>,
    pub(crate) contended_machines: BTreeMap<MachineId, ContendedMachine>,
    pub(crate) usage: Usage,
    /// The node of each slot. `nodes` also has twins and former members.
    pub(crate) members: Vec<NodeId>,
    pub(crate) nodes: Vec<Node>,
    /// The node that is about to become a member.
    pub(crate) replacement: Option<NodeId>,
    pub(crate) process_count: u64,
    pub(crate) placement: Placement,
    pub(crate) agreement: Agreement,
    pub(crate) clients: Clients,
    pub(crate) oracle: Oracle,
    pub(crate) last_durability_check: DurabilityCheck,
    /// The response that [`Self::query_replica`] waits for.
    pub(crate) query_response: Option<QueryResponse>,
    /// Each version that a worker received from another replica, with the receiving replica.
    pub(crate) fetches: Vec<(ReplicaId, ObjectVersion)>,
}

impl Cluster {
    /// Starts a cluster, and runs it until every replica is ready.
    pub fn start(options: Options) -> Self {
        let genesis = Genesis::new(&options);
        let control = genesis.checkpoint.snapshot.control();
        let mut cluster = Self {
            random: SmallRng::seed_from_u64(options.seed),
            queue: EventQueue::new(START_TIME),
            started_at: START_TIME,
            conditions: Conditions::default(),
            disk_speeds: BTreeMap::new(),
            link_speeds: BTreeMap::new(),
            execution_slowdowns: BTreeMap::new(),
            contended_machines: BTreeMap::new(),
            usage: Usage::default(),
            members: (0..options.replica_count()).collect(),
            nodes: Vec::new(),
            replacement: None,
            process_count: 0,
            placement: control.create_placement(),
            agreement: Agreement::new(control.membership.clone()),
            clients: Clients::new(control.membership.quorums(), options.seed),
            oracle: Oracle::new(&genesis),
            last_durability_check: DurabilityCheck::default(),
            query_response: None,
            fetches: Vec::new(),
            options,
        };
        for replica in cluster.get_replicas().iter() {
            let node = cluster.add_node(replica, replica.index(), control.membership.clone());
            let is_cached = cluster.options.hardware.is_page_cache_warm;
            cluster.nodes[node].load_genesis(&genesis, &cluster.placement, is_cached);
            cluster.start_node(node);
        }
        if !cluster.has_simplex() {
            cluster.schedule_event(Duration::ZERO, Event::AgreementRound);
        }
        cluster.flush_client(None);
        cluster.wait_until_ready(cluster.get_replicas());
        cluster.run_until(Duration::from_secs(1), |cluster| cluster.check_client_time());
        cluster
    }

    pub fn now(&self) -> Timestamp {
        self.queue.now()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now() + duration;
        while let Some(event) = self.queue.pop_until(end) {
            let time_us = self.now().0 - START_TIME.0;
            let _span = tracing::info_span!("at", ms = time_us / 1000).entered();
            if let Some(event) = self.defer_event(event) {
                self.handle_event(event);
            }
        }
        self.check_durability();
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Node { node, process, event } => self.dispatch_to_node(node, process, event),
            Event::Client(event) => self.handle_client_event(event),
            Event::AgreementRound => self.run_agreement_round(),
            Event::EndBurst(machine) => {
                self.take_deferred_events(machine).into_iter().for_each(|it| self.handle_event(it))
            }
        }
    }

    /// Runs until `check` succeeds, and returns how long that took. Panics with its error after
    /// `timeout`.
    #[track_caller]
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut check: impl FnMut(&mut Self) -> Result<(), String>,
    ) -> Duration {
        let start = self.now();
        loop {
            let elapsed = self.now().duration_since(start);
            match check(self) {
                Ok(()) => return elapsed,
                Err(error) if elapsed >= timeout => {
                    panic!("after {timeout:?}: {error}\n{}", self.describe_nodes())
                }
                Err(_) => self.run_for(CONDITION_INTERVAL),
            }
        }
    }

    pub fn get_replicas(&self) -> ReplicaSet {
        self.placement.quorums().all()
    }

    /// Returns the status of a replica whose process runs.
    pub fn get_status(&self, replica: ReplicaId) -> ReplicaStatus {
        self.get_node(replica).get_status().expect("the replica is running")
    }

    /// Sums a figure over the running replicas.
    pub fn sum_statuses(&self, get_figure: impl Fn(&ReplicaStatus) -> u64) -> u64 {
        self.nodes.iter().filter_map(Node::get_status).map(|status| get_figure(&status)).sum()
    }

    /// Asks a running replica, on a connection that is authenticated with `key`.
    pub fn query_replica(
        &mut self,
        replica: ReplicaId,
        key: Option<PublicKey>,
        query: Query,
    ) -> QueryResponse {
        let requester = Requester { connection: ConnectionId(u64::MAX), query_id: 0, key };
        self.query_response = None;
        self.handle_ordering_input(
            self.members[replica.index()],
            OrderingInput::Query(requester, query),
        );
        self.run_until(Duration::from_secs(5), |cluster| {
            cluster
                .query_response
                .as_ref()
                .map(drop)
                .ok_or_else(|| "the query has no response".into())
        });
        self.query_response.take().expect("the response has arrived")
    }

    pub fn get_final_blocks(&self) -> &[Block] {
        &self.agreement.chain
    }

    /// Returns the latest checkpoint that is stable on any replica.
    pub fn get_stable_snapshot(&self) -> &Snapshot {
        self.oracle.get_stable_snapshot()
    }

    pub fn get_membership(&self) -> &Membership {
        self.agreement.get_membership()
    }

    /// Returns the replicas that are demoted in the latest stable checkpoint.
    pub fn get_demoted(&self) -> ReplicaSet {
        self.get_stable_snapshot().control().get_demoted()
    }

    /// Returns all replicas in the order in which they maintain `object` if none is demoted.
    pub fn rank_replicas(&self, object: ObjectId) -> Vec<ReplicaId> {
        self.placement.rank_replicas(self.placement.get_bucket(object), ReplicaSet::EMPTY).collect()
    }

    pub fn get_maintainers(&self, object: ObjectId) -> ReplicaSet {
        self.placement.get_maintainers(self.placement.get_bucket(object), self.get_demoted())
    }

    /// Returns the versions that each replica has fetched from others since the last call.
    pub fn take_fetches(&mut self) -> Vec<(ReplicaId, ObjectVersion)> {
        std::mem::take(&mut self.fetches)
    }

    pub(crate) fn get_node(&self, replica: ReplicaId) -> &Node {
        &self.nodes[self.members[replica.index()]]
    }

    pub(crate) fn get_node_mut(&mut self, replica: ReplicaId) -> &mut Node {
        // The caller may change the disks, so the next check reads every object.
        self.last_durability_check = DurabilityCheck::default();
        &mut self.nodes[self.members[replica.index()]]
    }

    pub(crate) fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.queue.push(self.now() + delay, event);
    }

    pub(crate) fn draw_delay(&mut self, max: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=max.as_micros() as u64))
    }

    fn describe_nodes(&self) -> String {
        self.nodes.iter().map(|node| format!("{node}\n")).collect()
    }
}

impl Drop for Cluster {
    /// Completes the comparison with the serial model, so that no test can omit it.
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the simulation failed with {:?}", self.options);
        } else {
            self.oracle.check_remaining_records();
        }
    }
}
