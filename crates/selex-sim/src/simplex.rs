//! Runs the production agreement in place of the model, with its real votes, log and block clock.
//!
//! A Byzantine replica votes for any block, and equivocates if its slot is odd.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use selex_agreement::state_machine::{Action, Command, Node, Write};
use selex_agreement::{Config, Status, Timeouts, Verdict};
use selex_protocol::coordinator::{AgreementCommand, OrderingInput};
use selex_types::{
    Block, Membership, Position, ReplicaId, ReplicaSet, RequestBatch, Timestamp, WallTime,
};

use crate::genesis::CLUSTER;
use crate::node::{NodeEvent, NodeId};
use crate::{AgreementKind, Cluster};

#[derive(Debug)]
pub(crate) enum SimplexEvent {
    Frame(ReplicaId, Bytes),
    Step,
    WriteCompleted,
}

/// One process's agreement.
pub(crate) struct Simplex {
    node: Node,
    /// A crash loses it.
    write: Option<Write>,
    /// The earliest scheduled [`SimplexEvent::Step`].
    step_at: Option<Timestamp>,
    is_voting: bool,
    ordering_delay: Duration,
    acknowledged_time: Timestamp,
    is_equivocating: bool,
}

impl Cluster {
    pub(crate) fn has_simplex(&self) -> bool {
        self.options.agreement == AgreementKind::Simplex
    }

    pub(crate) fn start_simplex(
        &mut self,
        node: NodeId,
        start: Position,
        memberships: Vec<Membership>,
    ) {
        let (now, seed) = (self.get_local_time().to_instant(), self.random.random());
        let state = &mut self.nodes[node];
        let config = Config {
            cluster: CLUSTER,
            replica: state.replica,
            key: state.key.clone(),
            directory: Default::default(),
            start: start.into(),
            memberships,
            timeouts: Timeouts::default(),
        };
        let agreement = Node::recover(config, &mut state.disks.agreement_log, seed, now);
        self.get_process(node).simplex = Some(Box::new(Simplex {
            node: agreement.expect("the log is intact"),
            write: None,
            step_at: None,
            is_voting: false,
            ordering_delay: Duration::ZERO,
            acknowledged_time: Timestamp(0),
            is_equivocating: false,
        }));
        self.schedule_simplex_step(node, Duration::ZERO);
    }

    /// Returns the time of a node's block clock, once agreement has synchronized it.
    pub(crate) fn read_block_clock(&self, node: NodeId) -> Option<Timestamp> {
        let reading =
            self.nodes[node].process.as_ref()?.simplex.as_ref()?.node.read_block_clock()?;
        Some(reading.get_time(self.get_local_time().to_instant()))
    }

    /// Returns the peers whose votes a running replica's production agreement has recently received.
    pub fn get_recent_voters(&self, replica: ReplicaId) -> Option<ReplicaSet> {
        Some(self.get_node(replica).process.as_ref()?.simplex.as_ref()?.node.get_status().voters)
    }

    /// Returns the sums of the counts of timeouts and of compressed proposals, over the running replicas.
    pub fn sum_agreement_counters(&self) -> Status {
        let agreements =
            self.nodes.iter().filter_map(|node| node.process.as_ref()?.simplex.as_ref());
        agreements.map(|simplex| simplex.node.get_status()).fold(
            Status::default(),
            |sum, status| Status {
                timeout_count: sum.timeout_count + status.timeout_count,
                expanded_count: sum.expanded_count + status.expanded_count,
                missed_count: sum.missed_count + status.missed_count,
                ..sum
            },
        )
    }

    pub(crate) fn command_simplex(&mut self, node: NodeId, command: AgreementCommand) {
        if self.get_process(node).simplex.is_none() {
            if let AgreementCommand::SkipTo { position, memberships } = command {
                self.start_simplex(node, position, memberships);
            }
            return;
        }
        let command = match command {
            AgreementCommand::NotifyWork if self.get_simplex(node).node.has_work() => return,
            AgreementCommand::NotifyWork => {
                self.get_simplex(node).node.handle_work();
                return self.schedule_simplex_step(node, Duration::ZERO);
            }
            AgreementCommand::SetBlockInterval(interval) => Command::SetBlockInterval(interval),
            AgreementCommand::AvoidLeaders(replicas) => Command::SetAvoidedLeaders(replicas),
            AgreementCommand::SetDraining(is_draining) => Command::SetDraining(is_draining),
            AgreementCommand::SetQuorumDelay(delay) => Command::SetQuorumDelay(delay),
            AgreementCommand::Prune(height) => Command::Prune(height),
            AgreementCommand::SkipTo { position, memberships } => {
                Command::SkipTo(position.into(), memberships)
            }
            AgreementCommand::ScheduleMembership(next) => Command::ScheduleMembership(next),
        };
        self.pass_command(node, command);
    }

    pub(crate) fn add_simplex_batch(&mut self, node: NodeId, batch: &RequestBatch) {
        if self.get_process(node).simplex.is_some() {
            self.get_simplex(node).node.add_batch(batch);
        }
    }

    fn pass_command(&mut self, node: NodeId, command: Command) {
        self.get_simplex(node).node.handle_command(command).expect("the command is valid");
        self.schedule_simplex_step(node, Duration::ZERO);
    }

    /// Returns a running node's agreement, with its clocks set.
    fn get_simplex(&mut self, node: NodeId) -> &mut Simplex {
        let (now, wall_time) = (self.get_local_time(), WallTime(self.get_clock(node).0));
        let simplex = self.get_process(node).simplex.as_mut().expect("agreement has started");
        simplex.node.set_time(now.to_instant(), wall_time);
        simplex
    }

    fn schedule_simplex_step(&mut self, node: NodeId, delay: Duration) {
        let time = self.now() + delay;
        let step_at = &mut self.get_simplex(node).step_at;
        if step_at.is_none_or(|step_at| time < step_at) {
            *step_at = Some(time);
            self.schedule_on_node(node, delay, NodeEvent::Simplex(SimplexEvent::Step));
        }
    }

    pub(crate) fn handle_simplex_event(&mut self, node: NodeId, event: SimplexEvent) {
        if self.get_process(node).simplex.is_none() {
            return;
        }
        let now = self.now();
        let simplex = self.get_simplex(node);
        match event {
            SimplexEvent::Step => {
                if simplex.step_at.take_if(|step_at| *step_at <= now).is_some() {
                    self.run_simplex_step(node);
                }
                return;
            }
            SimplexEvent::Frame(sender, frame) => simplex.node.handle_frame(sender, &frame),
            SimplexEvent::WriteCompleted => {
                simplex.node.handle_write_completion();
                let write = simplex.write.take().expect("a write is in progress");
                self.nodes[node].disks.agreement_log.apply_write(&write, usize::MAX);
            }
        }
        // In the queue, the step follows the other events of this moment, such as those of a pause.
        self.schedule_simplex_step(node, Duration::ZERO);
    }

    fn run_simplex_step(&mut self, node: NodeId) {
        let state = &self.nodes[node];
        let is_equivocating = !state.behaviors.is_empty() && state.replica.0 % 2 == 1;
        let now = self.get_local_time().to_instant();
        let simplex = self.get_simplex(node);
        let actions: Vec<_> = simplex.node.process_inputs().expect("the chain is valid").collect();
        let delay = simplex.node.get_deadline() - now;
        let Status { is_voting, ordering_delay, acknowledged_time, .. } = simplex.node.get_status();
        let previous_time = std::mem::replace(&mut simplex.acknowledged_time, acknowledged_time);
        let previous_delay = std::mem::replace(&mut simplex.ordering_delay, ordering_delay);
        let was_voting = std::mem::replace(&mut simplex.is_voting, is_voting);
        if std::mem::replace(&mut simplex.is_equivocating, is_equivocating) != is_equivocating {
            self.pass_command(node, Command::SetEquivocating(is_equivocating));
        }
        // Simulated time has whole microseconds.
        self.schedule_simplex_step(node, delay + Duration::from_nanos(999));
        if is_voting != was_voting {
            self.handle_ordering_input(node, OrderingInput::Voting(is_voting));
        }
        if ordering_delay != previous_delay {
            self.handle_ordering_input(node, OrderingInput::OrderingDelay(ordering_delay));
        }
        if acknowledged_time != previous_time {
            self.handle_ordering_input(node, OrderingInput::AcknowledgedTime(acknowledged_time));
        }
        for action in actions {
            // A replaced replica halts at the block that removes it.
            if self.nodes[node].process.is_some() {
                self.perform_simplex_action(node, action);
            }
        }
    }

    fn perform_simplex_action(&mut self, node: NodeId, action: Action) {
        match action {
            Action::Send(recipients, frame) => {
                recipients.iter().for_each(|recipient| self.send_frame(node, recipient, &frame));
            }
            Action::Write(write) => {
                self.get_simplex(node).write = Some(write);
                let delay = self.conditions.log_write_delay
                    + self.nodes[node].log_write_delay
                    + self.draw_delay(self.conditions.max_disk_delay);
                self.schedule_on_node(
                    node,
                    delay,
                    NodeEvent::Simplex(SimplexEvent::WriteCompleted),
                );
            }
            Action::Deliver(block) => self.deliver_simplex_block(node, block),
            Action::Propose { time, ancestors, .. } => {
                let payload = self
                    .call_ordering(node, |ordering, now| ordering.propose(now, time, &ancestors));
                let mut payload = payload.expect("the node is running");
                let rewritten = self.rewrite_proposal(node, payload.bytes.clone());
                if rewritten != payload.bytes {
                    payload = rewritten.into();
                }
                self.get_simplex(node).node.handle_payload(payload);
                self.schedule_simplex_step(node, Duration::ZERO);
            }
            Action::Verify { block, copies, ancestors } => {
                let verdict = match self.nodes[node].behaviors.is_empty() {
                    true => self.check_block(node, &block, &copies, &ancestors),
                    false => Ok(true),
                };
                self.get_simplex(node).node.handle_verdict(match verdict {
                    Ok(true) => Verdict::Valid,
                    Ok(false) => Verdict::Abstain,
                    Err(_) => Verdict::Invalid,
                });
                self.schedule_simplex_step(node, Duration::ZERO);
            }
        }
    }

    fn deliver_simplex_block(&mut self, node: NodeId, block: Block) {
        let height = block.height;
        match self.agreement.chain.get(height.0 as usize - 1) {
            Some(known) => assert_eq!(*known, block, "node {node} delivers another order"),
            None => self.append_final_block(block.clone()),
        }
        self.nodes[node].disks.block_heights.insert(height);
        self.apply_block(node, block);
        if self.nodes[node].process.is_some() {
            self.pass_command(node, Command::Acknowledge(height));
        }
    }
}
