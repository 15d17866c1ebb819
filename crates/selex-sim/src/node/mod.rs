//! One replica's machines: its processes, which end at a crash, and its disks, which remain.

mod attempts;
mod coordinator;
mod disk;
mod history;
mod machine;
mod worker;

use std::collections::BTreeMap;
use std::time::Duration;

use selex_protocol::coordinator::{
    ConnectionId, Input, Job, OrderingHalf, OrderingInput, PlannedBatch, TrackingHalf,
    VerifiedRequest,
};
use selex_types::{
    AbortVoteState, HistoryWrite, LocalTime, Membership, Now, ObjectVersion, Placement, PublicKey,
    ReplicaId, ReplicaSet, ReplicaStatus, SecretKey, Sequence, StableCheckpoint, Task, Timestamp,
    WorkerId, find_bucket_owner,
};

pub(crate) use self::disk::Disks;
use self::worker::WorkerProcess;
pub(crate) use self::worker::WorkerStep;
use crate::Cluster;
use crate::agreement::Participant;
use crate::byzantine::Behavior;
use crate::cluster::Event;
use crate::genesis::{Genesis, create_node_key};
use crate::resources::WorkQueue;
use crate::simplex::{Simplex, SimplexEvent};

/// An index into [`Cluster::nodes`].
pub(crate) type NodeId = usize;

/// One run of a coordinator or a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessId(u64);

#[derive(Debug)]
pub(crate) enum NodeEvent {
    Tick,
    InterruptExecution(WorkerId, Sequence),
    SaveAbortVotes(AbortVoteState),
    Input(Input),
    OrderingInput(OrderingInput),
    Submitted(crate::client::Submitted),
    Batch(crate::forwarding::CheckedBatch),
    FlushEntryQueue,
    /// With the connection of each request, unless it was forwarded.
    Verified(PlannedBatch, Option<Vec<ConnectionId>>),
    DeliverBlocks,
    Simplex(SimplexEvent),
    FinishJob(Job),
    FinishSave(StableCheckpoint),
    WriteHistory(HistoryWrite),
    /// Dropped if the worker process `process` has ended.
    Worker {
        worker: WorkerId,
        process: ProcessId,
        step: WorkerStep,
    },
}

pub(crate) struct Node {
    pub replica: ReplicaId,
    pub key: SecretKey,
    pub public_key: PublicKey,
    pub clock_skew: Duration,
    /// Added to [`crate::Conditions::log_write_delay`] on this node.
    pub log_write_delay: Duration,
    /// What the node sends to these replicas is lost.
    pub unreachable: ReplicaSet,
    pub behaviors: Vec<Box<dyn Behavior>>,
    /// The node has a twin or a Byzantine behavior.
    pub is_byzantine: bool,
    /// An abort may overrule the node's results, so the oracle checks them only once they are accepted.
    pub may_be_overruled: bool,
    /// The node restarts on an old or empty disk, and status has not shown it as healthy since.
    pub has_lost_disk: bool,
    /// When the node last lost data that its coordinator may still count on, if the cluster has not
    /// been repaired since.
    pub lost_data_at: Option<Timestamp>,
    /// When a worker last lost its disk or reported damage.
    pub destroyed_at: Option<Timestamp>,
    /// When the scrubber last removed each damaged version.
    pub scrubbed_at: BTreeMap<ObjectVersion, Timestamp>,
    pub attempts: attempts::Attempts,
    pub disks: Disks,
    /// The coordinator's network interface.
    pub outbound: WorkQueue,
    pub inbound: WorkQueue,
    /// What a rollback restores.
    pub backup: Option<Disks>,
    pub process: Option<Process>,
}

/// A running coordinator with the workers that are connected to it.
pub(crate) struct Process {
    pub id: ProcessId,
    pub ordering: OrderingHalf,
    tracking: TrackingHalf,
    /// When the latest events arrive at the tracking half, and at the ordering half.
    exchange_times: [Timestamp; 2],
    pub start: crate::health::Start,
    pub participant: Participant,
    /// Present with the production agreement, once the node has a checkpoint.
    pub simplex: Option<Box<Simplex>>,
    pub workers: BTreeMap<WorkerId, WorkerProcess>,
    /// The events that wait for the end of a pause.
    pub paused_events: Option<Vec<NodeEvent>>,
    is_saving: bool,
    /// The requests for this replica's next batch.
    pub entry_queue: Vec<(ConnectionId, VerifiedRequest)>,
    /// When the latest message on the link between the coordinator and each worker arrives.
    pub link_times: BTreeMap<WorkerId, Timestamp>,
    /// The latest unconfirmed speculation at each sequence.
    speculated_tasks: BTreeMap<Sequence, Task>,
}

impl Node {
    pub fn is_faulty(&self) -> bool {
        self.is_byzantine || self.has_lost_disk || self.lost_data_at.is_some()
    }

    /// Returns the process if it runs and is not paused.
    pub fn get_active_process(&self) -> Option<&Process> {
        self.process.as_ref().filter(|process| process.paused_events.is_none())
    }

    pub fn get_status(&self) -> Option<ReplicaStatus> {
        let process = self.process.as_ref()?;
        let mut status = process.tracking.get_status();
        // The tracking half learns it only with the next tick.
        status.pooled_request_count = process.ordering.count_pooled_requests();
        status.worker_counters = Default::default();
        process.workers.values().for_each(|worker| status.worker_counters += worker.get_counters());
        Some(status)
    }

    pub fn is_member_of(&self, membership: &Membership) -> bool {
        membership.members[self.replica.index()].key == self.public_key
    }

    pub fn accepts_key_of(&self, other: &Node) -> bool {
        other.is_member_of(&self.disks.membership)
    }

    pub fn load_genesis(&mut self, genesis: &Genesis, placement: &Placement, is_cached: bool) {
        self.disks.checkpoint = Some(genesis.checkpoint.clone());
        let workers: Vec<_> = self.disks.stores.values().map(|store| store.info.clone()).collect();
        let find_owner = |bucket| {
            find_bucket_owner(self.replica, bucket, &workers).expect("the node has a worker")
        };
        let owners: Vec<WorkerId> = placement.iter_buckets().map(find_owner).collect();
        for (id, object) in &genesis.objects {
            let bucket = placement.get_bucket(*id);
            let is_held =
                placement.get_maintainers(bucket, ReplicaSet::EMPTY).contains(self.replica);
            if is_held || placement.get_standbys(bucket).contains(self.replica) {
                let store = self.disks.get_store(owners[bucket.index()]);
                store.insert_initial_object(*id, bucket, object.clone(), is_cached, is_held);
            }
        }
    }
}

impl std::fmt::Display for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "replica {} {:?}: ", self.replica, self.behaviors)?;
        let Some(status) = self.get_status() else { return write!(formatter, "stopped") };
        write!(
            formatter,
            "ready {}, voting {}, applied {}/{}, stable {}/{}, uncertified {}, pooled {}, \
             incomplete {}, {:?}, repairing {:?}, suspected {:?}, demoted {:?}",
            status.is_ready,
            status.is_voting,
            status.applied_height,
            status.applied_sequence,
            status.stable_height,
            status.stable_sequence,
            status.uncertified_request_count,
            status.pooled_request_count,
            status.incomplete_bucket_count,
            status.recovery,
            status.repairing,
            status.suspected,
            status.demoted,
        )
    }
}

impl Cluster {
    /// Adds a stopped node with empty disks, and with the key of node `key_owner`.
    pub(crate) fn add_node(
        &mut self,
        replica: ReplicaId,
        key_owner: NodeId,
        membership: Membership,
    ) -> NodeId {
        let key = create_node_key(key_owner);
        let mut disks = Disks::new(membership);
        for _ in 0..self.options.worker_count {
            disks.add_store(replica, self.options.thread_count);
        }
        let clock_skew = self.draw_delay(Duration::from_millis(self.options.max_clock_skew_ms));
        self.nodes.push(Node {
            replica,
            public_key: key.public_key(),
            key,
            clock_skew,
            log_write_delay: Duration::ZERO,
            unreachable: ReplicaSet::EMPTY,
            behaviors: Vec::new(),
            is_byzantine: false,
            may_be_overruled: false,
            has_lost_disk: false,
            lost_data_at: None,
            destroyed_at: None,
            scrubbed_at: BTreeMap::new(),
            attempts: attempts::Attempts::default(),
            disks,
            outbound: WorkQueue::default(),
            inbound: WorkQueue::default(),
            backup: None,
            process: None,
        });
        self.nodes.len() - 1
    }

    pub(crate) fn get_clock(&self, node: NodeId) -> Timestamp {
        self.now() + self.nodes[node].clock_skew
    }

    pub(crate) fn read_clocks(&self, node: NodeId) -> Now {
        let block = self.read_block_clock(node).unwrap_or(self.get_clock(node));
        Now { local: self.get_local_time(), block }
    }

    pub(crate) fn get_local_time(&self) -> LocalTime {
        LocalTime(self.now().0)
    }

    /// Does nothing if the node is stopped.
    pub(crate) fn schedule_on_node(&mut self, node: NodeId, delay: Duration, event: NodeEvent) {
        if let Some(process) = &self.nodes[node].process {
            self.schedule_event(delay, Event::Node { node, process: process.id, event });
        }
    }

    pub(crate) fn dispatch_to_node(&mut self, node: NodeId, id: ProcessId, event: NodeEvent) {
        let process = self.nodes[node].process.as_mut();
        let Some(process) = process.filter(|process| process.id == id) else { return };
        match &mut process.paused_events {
            None => self.handle_node_event(node, event),
            Some(events)
                if events.len() >= self.options.queue_length && event.is_from_network() => {}
            Some(events) => events.push(event),
        }
    }

    fn handle_node_event(&mut self, node: NodeId, event: NodeEvent) {
        let _span = tracing::info_span!("node", id = node).entered();
        match event {
            NodeEvent::InterruptExecution(worker, sequence) => {
                self.interrupt_execution(node, worker, sequence)
            }
            NodeEvent::SaveAbortVotes(state) => {
                self.nodes[node].disks.abort_votes = state;
                self.handle_input(node, Input::AbortVotesSaved);
            }
            NodeEvent::Tick => self.handle_tick(node),
            NodeEvent::Input(input) => self.handle_input(node, input),
            NodeEvent::OrderingInput(input) => self.handle_ordering_input(node, input),
            NodeEvent::Submitted(submitted) => self.handle_submitted(node, submitted),
            NodeEvent::Batch(batch) => self.handle_batch(node, batch),
            NodeEvent::Verified(batch, connections) => {
                self.handle_verified(node, batch, connections)
            }
            NodeEvent::FlushEntryQueue => self.flush_entry_queue(node),
            NodeEvent::DeliverBlocks => self.deliver_blocks(node),
            NodeEvent::Simplex(event) => self.handle_simplex_event(node, event),
            NodeEvent::FinishJob(job) => self.handle_input(node, Input::JobFinished(job.run())),
            NodeEvent::WriteHistory(write) => self.finish_history_write(node, write),
            NodeEvent::FinishSave(checkpoint) => self.finish_save(node, checkpoint),
            NodeEvent::Worker { worker, process, step } => {
                self.handle_worker_step(node, worker, process, step);
            }
        }
    }

    pub(crate) fn get_process(&mut self, node: NodeId) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the node is running")
    }

    fn create_process_id(&mut self) -> ProcessId {
        self.process_count += 1;
        ProcessId(self.process_count)
    }
}

impl NodeEvent {
    fn is_from_network(&self) -> bool {
        matches!(
            self,
            Self::Input(Input::Peer { .. })
                | Self::OrderingInput(OrderingInput::Poll { .. })
                | Self::Submitted(_)
                | Self::Batch(_)
                | Self::Simplex(SimplexEvent::Frame(..))
                | Self::Worker { step: WorkerStep::Arrival(..), .. }
        )
    }
}
