//! Drives a coordinator. The oracle sees its outputs before any Byzantine behavior rewrites them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selex_protocol::coordinator::{
    Action, CoordinatorConfig, Input, OrderingAction, OrderingHalf, OrderingInput, TICK_INTERVAL,
    TrackingHalf,
};
use selex_types::{Now, PeerMessage, ReplicaId, ServerMessage, StableCheckpoint, WorkerCommand};

use super::{NodeEvent, NodeId, Process};
use crate::Cluster;
use crate::agreement::Participant;
use crate::genesis::CLUSTER;
use crate::service::DigestService;

const MAX_JOB_DURATION: Duration = Duration::from_millis(5);

impl Cluster {
    /// Starts the coordinator and the workers of a stopped node from its disks.
    pub(crate) fn start_node(&mut self, node: NodeId) {
        let id = self.create_process_id();
        let start = self.create_start();
        let now = self.read_clocks(node);
        let state = &mut self.nodes[node];
        let config = CoordinatorConfig {
            cluster: CLUSTER,
            replica: state.replica,
            key: state.key.clone(),
            parameters: self.oracle.get_stable_snapshot().control().parameters.clone(),
            membership: state.disks.membership.clone(),
            expected_workers: state.disks.stores.keys().copied().collect(),
            history_retention: self.options.history_retention,
            tuning: self.options.tuning.clone(),
            nonce_seed: id.0.into(),
        };
        let checkpoint = state.disks.checkpoint.clone();
        let history = state.disks.history.open();
        let participant = Participant::new(checkpoint.as_ref());
        let position = checkpoint.as_ref().map(|checkpoint| checkpoint.snapshot.position());
        let snapshot = checkpoint.as_ref().map(|checkpoint| checkpoint.snapshot.clone());
        let ordering = OrderingHalf::new(config.clone(), Arc::new(DigestService), snapshot, now)
            .expect("a saved checkpoint is decodable");
        let tracking = TrackingHalf::new(config, Arc::new(DigestService), checkpoint, history, now)
            .with_abort_votes(state.disks.abort_votes.clone());
        let memberships = ordering.list_memberships();
        state.process = Some(Process {
            id,
            ordering,
            tracking,
            exchange_times: Default::default(),
            start,
            participant,
            simplex: None,
            workers: BTreeMap::new(),
            paused_events: None,
            is_saving: false,
            entry_queue: Vec::new(),
            speculated_tasks: Default::default(),
            link_times: BTreeMap::new(),
        });
        let workers: Vec<_> = state.disks.stores.keys().copied().collect();
        workers.into_iter().for_each(|worker| self.start_worker(node, worker));
        if let Some(position) = position.filter(|_| self.has_simplex()) {
            self.start_simplex(node, position, memberships);
        }
        let delay = self.draw_delay(TICK_INTERVAL);
        self.schedule_on_node(node, delay, NodeEvent::Tick);
    }

    /// Does what a coordinator does when the service ends its process. A crash must follow.
    pub fn save_final_abort_votes(&mut self, replica: ReplicaId) {
        let node = self.get_node_mut(replica);
        if let Some(process) = &node.process {
            node.disks.abort_votes = process.tracking.compute_final_abort_votes();
        }
    }

    pub(super) fn handle_tick(&mut self, node: NodeId) {
        self.schedule_on_node(node, TICK_INTERVAL, NodeEvent::Tick);
        self.send_unprompted_messages(node);
        self.scrub_stores(node);
        if !self.has_simplex() {
            self.catch_up_on_blocks(node);
        }
        self.handle_input(node, Input::Tick);
        self.handle_ordering_input(node, OrderingInput::Tick);
    }

    pub(crate) fn handle_input(&mut self, node: NodeId, input: Input) {
        if !matches!(input, Input::Tick | Input::Peer { message: PeerMessage::Heartbeat(_), .. }) {
            tracing::trace!(?input);
        }
        if matches!(input, Input::WorkerJoined(_) | Input::WorkerLeft(_)) {
            self.get_process(node).start = self.create_start();
        }
        let now = self.read_clocks(node);
        let Some(Process { tracking, .. }) = &mut self.nodes[node].process else { return };
        tracking.handle_input(now, input);
        tracking.handle_timeouts();
        for action in apply_flushes(tracking.drain_actions()) {
            if self.nodes[node].process.is_some() {
                self.perform_action(node, action);
            }
        }
    }

    pub(crate) fn handle_ordering_input(&mut self, node: NodeId, input: OrderingInput) {
        self.call_ordering(node, |ordering, now| ordering.handle_input(now, input));
    }

    /// Calls the ordering half unless the node is stopped, and performs its actions.
    pub(crate) fn call_ordering<T>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(&mut OrderingHalf, Now) -> T,
    ) -> Option<T> {
        let now = self.read_clocks(node);
        let ordering = &mut self.nodes[node].process.as_mut()?.ordering;
        let result = call(ordering, now);
        ordering.predict_proposal();
        for action in ordering.drain_actions() {
            match action {
                OrderingAction::SendToClient { connection, message } => {
                    self.perform_action(node, Action::SendToClient { connection, message })
                }
                OrderingAction::Forward(batch) => self.forward_batch(node, batch),
                OrderingAction::Agreement(command) => {
                    if self.has_simplex() {
                        self.command_simplex(node, command.clone());
                    }
                    self.handle_agreement_command(node, command);
                }
                OrderingAction::SendToTracking(events) => {
                    self.send_between_halves(node, NodeEvent::Input(Input::Ordering(events)))
                }
                OrderingAction::Halt(message) => panic!("node {node} halted: {message}"),
            }
        }
        Some(result)
    }

    /// Delivers `event` after a delay that keeps the events of its direction in order.
    fn send_between_halves(&mut self, node: NodeId, event: NodeEvent) {
        let (now, delay) = (self.now(), self.draw_delay(self.options.max_exchange_delay));
        let direction = usize::from(matches!(event, NodeEvent::OrderingInput(_)));
        let arrival = &mut self.get_process(node).exchange_times[direction];
        *arrival = (now + delay).max(*arrival);
        let delay = arrival.duration_since(now);
        self.schedule_on_node(node, delay, event);
    }

    fn perform_action(&mut self, node: NodeId, action: Action) {
        match action {
            Action::SendToPeers { recipients, message, is_urgent } => {
                self.check_peer_message(node, &message);
                for recipient in recipients.without(self.nodes[node].replica).iter() {
                    self.send_to_peer(node, recipient, message.clone(), is_urgent);
                }
            }
            Action::FlushPeers(_) => {}
            Action::SendToClient {
                message: ServerMessage::QueryResponse { response, .. }, ..
            } => {
                self.query_response = Some(response);
            }
            Action::SendToClient { connection, message } => {
                if let Some((request_digest, answer)) = crate::client::find_answer(&message)
                    && !self.nodes[node].may_be_overruled
                {
                    self.oracle.record_answer(request_digest, &answer);
                }
                self.send_to_client(node, connection, message);
            }
            Action::SendToWorker { worker, command } => {
                self.check_command(node, &command);
                self.send_command(node, worker, command);
            }
            Action::SendTasks { worker, tasks } => {
                let mut commands = Vec::new();
                tasks.append_commands(&mut commands);
                for command in commands {
                    self.check_command(node, &command);
                    self.send_command(node, worker, command);
                }
            }
            Action::SendToOrdering(events) => self.send_between_halves(
                node,
                NodeEvent::OrderingInput(OrderingInput::Tracking(events)),
            ),
            Action::SetMembership(membership) => self.nodes[node].disks.membership = membership,
            Action::RunJob(job) => {
                let delay = self.draw_delay(MAX_JOB_DURATION);
                self.schedule_on_node(node, delay, NodeEvent::FinishJob(job));
            }
            Action::WriteHistory(write) => self.start_history_write(node, write),
            Action::ReadHistory(read) => self.read_history(node, read),
            Action::ScrubStores(_) => unreachable!("no simulated client requests a scrub"),
            Action::SaveCheckpoint(checkpoint) => self.start_save(node, checkpoint),
            Action::SaveAbortVotes(state) => {
                let delay = self.draw_delay(2 * self.conditions.max_disk_delay);
                self.schedule_on_node(node, delay, NodeEvent::SaveAbortVotes(state));
            }
            Action::SaveFinalAbortVotes(state) => self.nodes[node].disks.abort_votes = state,
            Action::Halt(_) | Action::Restart(_) if self.is_replaced(node) => {
                self.nodes[node].process = None
            }
            Action::Restart(_)
                if self.oracle.allows_discarded_results || self.nodes[node].may_be_overruled =>
            {
                self.nodes[node].process = None
            }
            Action::Halt(message) | Action::Restart(message) => {
                panic!("node {node} halted: {message}")
            }
        }
    }

    /// Shows the oracle each final task, whether it is sent or confirmed.
    fn check_command(&mut self, node: NodeId, command: &WorkerCommand) {
        match command {
            WorkerCommand::Execute(task) => self.oracle.record_task(task),
            WorkerCommand::Speculate { task, .. } => {
                self.get_process(node).speculated_tasks.insert(task.sequence, task.clone());
            }
            WorkerCommand::Confirm(sequences) => {
                for sequence in sequences {
                    let task = self.get_process(node).speculated_tasks.remove(sequence);
                    self.oracle.record_task(&task.expect("a confirmation follows its speculation"));
                }
            }
            _ => {}
        }
    }

    fn check_peer_message(&mut self, node: NodeId, message: &PeerMessage) {
        match message {
            PeerMessage::Heartbeat(heartbeat) => self.check_recovery(node, heartbeat.recovery),
            _ if self.nodes[node].may_be_overruled => {}
            PeerMessage::Receipts(batch) => {
                for receipt in batch.iter() {
                    self.oracle.record_receipt(&receipt.expect("a correct replica encoded it"));
                }
            }
            PeerMessage::CheckpointVote(vote) if vote.body.voter == self.nodes[node].replica => {
                self.oracle.record_root(vote.body.height, vote.body.root);
                self.check_claims(node, &vote.body);
            }
            _ => {}
        }
    }

    fn start_save(&mut self, node: NodeId, checkpoint: StableCheckpoint) {
        let was_saving = std::mem::replace(&mut self.get_process(node).is_saving, true);
        assert!(!was_saving, "node {node} saves two checkpoints at once");
        self.oracle.record_stable_checkpoint(&checkpoint);
        self.check_durability();
        let delay = self.draw_delay(3 * self.conditions.max_disk_delay);
        self.schedule_on_node(node, delay, NodeEvent::FinishSave(checkpoint));
    }

    pub(super) fn finish_save(&mut self, node: NodeId, checkpoint: StableCheckpoint) {
        let height = checkpoint.certificate.height;
        let disks = &mut self.nodes[node].disks;
        assert!(height >= disks.get_stable_height(), "node {node} saved older checkpoint {height}");
        disks.checkpoint = Some(checkpoint);
        self.get_process(node).is_saving = false;
        self.handle_input(node, Input::CheckpointSaved(height));
    }
}

/// Makes the messages among `actions` urgent for the peers that an [`Action::FlushPeers`] there names.
fn apply_flushes(actions: Vec<Action>) -> Vec<Action> {
    let find_peers = |action: &Action| match *action {
        Action::FlushPeers(peers) => Some(peers),
        _ => None,
    };
    let Some(flushed) = actions.iter().find_map(find_peers) else { return actions };
    let split_action = |action| match action {
        Action::SendToPeers { recipients, message, is_urgent: false } => {
            let parts =
                [(recipients.intersection(flushed), true), (recipients.difference(flushed), false)];
            let create_action = |(recipients, is_urgent)| Action::SendToPeers {
                recipients,
                message: message.clone(),
                is_urgent,
            };
            parts.map(create_action).into()
        }
        other => vec![other],
    };
    actions.into_iter().flat_map(split_action).collect()
}
