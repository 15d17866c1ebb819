//! An abstract model of agreement, and the record of the order that both kinds of agreement keep.
//!
//! Leaders rotate. A proposal becomes final if 2f + 1 members that are linked with the leader, and
//! have every earlier block, accept it. Byzantine members accept anything and serve no blocks. Any
//! other replica gets a final block only while a linked, correct replica has not pruned it.

use std::time::Duration;

use rand::Rng;
use selex_agreement::BatchCopies;
use selex_protocol::coordinator::{AgreementCommand, BlockVerdict, DecodedBlock, OrderingInput};
use selex_types::{
    Block, BlockPayload, Digest, Height, Membership, Position, ProposedPayload, ReplicaId,
    ReplicaSet, StableCheckpoint, Timestamp,
};

use crate::Cluster;
use crate::cluster::Event;
use crate::node::{NodeEvent, NodeId};

const MIN_BLOCK_INTERVAL: Duration = Duration::from_millis(5);
const EMPTY_BLOCK_INTERVAL: Duration = Duration::from_millis(50);
/// How long a round takes that yields no block.
const ROUND_TIMEOUT: Duration = Duration::from_millis(40);
/// The most blocks that a replica fetches per tick.
const CATCH_UP_BLOCK_COUNT: usize = 32;

pub(crate) struct Agreement {
    /// The final blocks, from height 1.
    pub chain: Vec<Block>,
    /// Every scheduled membership, by epoch.
    memberships: Vec<Membership>,
    round: usize,
    last_block_at: Timestamp,
}

/// The agreement state that a process keeps in memory.
pub(crate) struct Participant {
    /// `None` until a replica that started from an empty disk has a checkpoint.
    delivered_height: Option<Height>,
    is_voting: bool,
    has_work: bool,
    block_interval: Duration,
    avoided_leaders: ReplicaSet,
}

impl Participant {
    pub fn new(checkpoint: Option<&StableCheckpoint>) -> Self {
        Self {
            delivered_height: checkpoint.map(|checkpoint| checkpoint.certificate.height),
            is_voting: false,
            has_work: false,
            block_interval: Duration::ZERO,
            avoided_leaders: ReplicaSet::EMPTY,
        }
    }
}

impl Agreement {
    pub fn new(membership: Membership) -> Self {
        Self {
            chain: Vec::new(),
            memberships: vec![membership],
            round: 0,
            last_block_at: Timestamp(0),
        }
    }

    pub fn get_height(&self) -> Height {
        Height(self.chain.len() as u64)
    }

    /// Returns the membership that orders the next block.
    pub fn get_membership(&self) -> &Membership {
        let mut memberships = self.memberships.iter().rev();
        let active = memberships.find(|next| next.first_height <= self.get_height().next());
        active.expect("the first membership starts at height 1")
    }
}

impl Cluster {
    /// Returns the leader of the model agreement's next round.
    fn get_next_leader(&self) -> ReplicaId {
        ReplicaId((self.agreement.round % self.members.len()) as u8)
    }

    pub(crate) fn run_agreement_round(&mut self) {
        let leader = self.get_next_leader();
        let delay = self.run_leader(leader).map_or(MIN_BLOCK_INTERVAL, |duration| {
            self.agreement.round += 1;
            duration
        });
        self.schedule_event(delay, Event::AgreementRound);
    }

    /// Returns the duration of the round, or `None` if the leader waits for work.
    fn run_leader(&mut self, leader: ReplicaId) -> Option<Duration> {
        let nodes = 0..self.nodes.len();
        let voters: Vec<NodeId> = nodes.filter(|&node| self.can_vote(node)).collect();
        let avoiders = voters
            .iter()
            .filter(|&&node| self.get_participant(node).avoided_leaders.contains(leader));
        let avoider_count = self.count_replicas(avoiders.copied());
        if avoider_count >= self.placement.quorums().weak() {
            return Some(Duration::from_millis(1));
        }
        // Twins take turns.
        let mut candidates: Vec<NodeId> =
            voters.iter().copied().filter(|&node| self.nodes[node].replica == leader).collect();
        if self.agreement.round % 2 == 1 {
            candidates.reverse();
        }
        let Some(&proposer) = candidates.first() else { return Some(ROUND_TIMEOUT) };
        let parent = self.agreement.chain.last();
        let height = self.agreement.get_height().next();
        let time =
            self.get_clock(proposer).max(Timestamp(parent.map_or(0, |block| block.time.0 + 1)));
        let ProposedPayload { bytes: payload, copies } = self.propose_payload(proposer, time)?;
        let digest = Digest::of_value("block", &(height, time, &payload));
        let block = Block { height, time, digest, payload };
        let accepting: Vec<NodeId> = voters
            .into_iter()
            .filter(|&voter| self.collect_vote(voter, proposer, &block, &copies))
            .collect();
        let probability = self.conditions.abandonment_probability;
        if self.count_replicas(accepting.iter().copied()) < self.placement.quorums().strong()
            || (probability > 0.0 && self.random.random_bool(probability))
        {
            return Some(ROUND_TIMEOUT);
        }
        self.finalize_block(block, &accepting);
        let interval = self.get_participant(proposer).block_interval.max(MIN_BLOCK_INTERVAL);
        Some(interval + self.draw_delay(self.conditions.max_message_delay))
    }

    /// A Byzantine proposer keeps the copies of the payload that it has rewritten, so they are false.
    fn propose_payload(&mut self, node: NodeId, time: Timestamp) -> Option<ProposedPayload> {
        let is_due = self.now() >= self.agreement.last_block_at + EMPTY_BLOCK_INTERVAL;
        if !is_due && !self.get_participant(node).has_work {
            return None;
        }
        let ancestors = self.get_ancestors(node).to_vec();
        let ProposedPayload { bytes: payload, copies } =
            self.call_ordering(node, |ordering, now| ordering.propose(now, time, &ancestors))?;
        self.get_process(node).participant.has_work = !payload.is_empty();
        (is_due || !payload.is_empty())
            .then(|| ProposedPayload { bytes: self.rewrite_proposal(node, payload), copies })
    }

    fn collect_vote(
        &mut self,
        voter: NodeId,
        proposer: NodeId,
        block: &Block,
        copies: &BatchCopies,
    ) -> bool {
        if voter == proposer || !self.nodes[voter].behaviors.is_empty() {
            return voter == proposer || self.is_linked(proposer, voter);
        }
        if !self.is_linked(proposer, voter) || !self.is_linked(voter, proposer) {
            return false;
        }
        let ancestors = self.get_ancestors(voter).to_vec();
        let verdict = self.check_block(voter, block, copies, &ancestors);
        verdict.unwrap_or_else(|reason| {
            assert!(
                self.nodes[proposer].is_byzantine,
                "node {voter} rejects a block of correct node {proposer}: {reason}"
            );
            false
        })
    }

    /// Returns whether a correct voter votes for `block` or abstains, or why the block is invalid.
    pub(crate) fn check_block(
        &mut self,
        voter: NodeId,
        block: &Block,
        copies: &BatchCopies,
        ancestors: &[Block],
    ) -> Result<bool, String> {
        let verdict = self.call_ordering(voter, |ordering, now| {
            ordering.check_block(now, &DecodedBlock::new(block, copies), ancestors)
        });
        match verdict.expect("a voter is running") {
            BlockVerdict::Valid { unverified } => {
                let is_signed = unverified
                    .iter()
                    .all(|unverified| self.clients.is_signed(unverified.request()));
                if is_signed && !unverified.is_empty() {
                    let input = OrderingInput::SignaturesVerified(block.digest);
                    self.handle_ordering_input(voter, input);
                }
                is_signed.then_some(true).ok_or_else(|| "a request is forged".into())
            }
            BlockVerdict::Abstain => Ok(false),
            BlockVerdict::Invalid(reason) => Err(reason),
        }
    }

    pub(crate) fn append_final_block(&mut self, block: Block) {
        let payload = BlockPayload::decode(&block.payload).expect("a final block is decodable");
        let is_signed = payload.requests.iter().all(|request| self.clients.is_signed(request));
        assert!(is_signed, "final block {} has a forged request", block.height);
        payload.abort_votes.iter().for_each(|vote| self.oracle.record_vote(&vote.body));
        self.oracle.record_block(&block, payload.requests);
        self.agreement.chain.push(block);
    }

    fn finalize_block(&mut self, block: Block, voters: &[NodeId]) {
        for &voter in voters {
            self.nodes[voter].disks.block_heights.insert(block.height);
            let delay = 3 * self.options.hardware.one_way_delay
                + self.draw_delay(2 * self.conditions.max_message_delay);
            self.schedule_on_node(voter, delay, NodeEvent::DeliverBlocks);
        }
        self.agreement.last_block_at = self.now();
        self.append_final_block(block);
    }

    /// Fetches blocks from peers, and starts voting once 2f peers confirm that none is missing.
    pub(crate) fn catch_up_on_blocks(&mut self, node: NodeId) {
        let participant = self.get_participant(node);
        let Some(delivered) = participant.delivered_height else { return };
        let height = self.agreement.get_height();
        if participant.is_voting && delivered == height {
            return;
        }
        let is_peer = |&peer: &NodeId| {
            peer != node
                && self.nodes[peer].get_active_process().is_some()
                && self.is_linked(node, peer)
                && self.is_linked(peer, node)
        };
        let peers: Vec<NodeId> = (0..self.nodes.len()).filter(is_peer).collect();
        let has_block =
            |node: NodeId, height| self.nodes[node].disks.block_heights.contains(&height);
        let is_available = |&height: &Height| {
            has_block(node, height)
                || peers
                    .iter()
                    .any(|&peer| self.nodes[peer].behaviors.is_empty() && has_block(peer, height))
        };
        let missing = (delivered.0 + 1..=height.0).map(Height).take(CATCH_UP_BLOCK_COUNT);
        let fetched: Vec<Height> = missing.take_while(is_available).collect();
        let starts_voting = !participant.is_voting
            && delivered == height
            && self.count_replicas(peers.iter().copied().chain([node]))
                >= self.placement.quorums().strong();
        self.nodes[node].disks.block_heights.extend(fetched);
        let delay = self.draw_delay(self.conditions.max_message_delay);
        self.schedule_on_node(node, delay, NodeEvent::DeliverBlocks);
        if starts_voting {
            self.get_process(node).participant.is_voting = true;
            self.handle_ordering_input(node, OrderingInput::Voting(true));
        }
    }

    pub(crate) fn deliver_blocks(&mut self, node: NodeId) {
        while let Some(process) = &self.nodes[node].process
            && let Some(delivered) = process.participant.delivered_height
            && self.nodes[node].disks.block_heights.contains(&delivered.next())
        {
            let block = self.agreement.chain[delivered.0 as usize].clone();
            self.get_process(node).participant.delivered_height = Some(block.height);
            self.apply_block(node, block);
        }
    }

    pub(crate) fn apply_block(&mut self, node: NodeId, block: Block) {
        let height = block.height;
        self.handle_ordering_input(node, OrderingInput::Block(block.clone()));
        if self.oracle.needs_position(height)
            && let Some(process) = &self.nodes[node].process
        {
            self.oracle.record_position(&block, process.ordering.get_position());
        }
    }

    pub(crate) fn handle_agreement_command(&mut self, node: NodeId, command: AgreementCommand) {
        let participant = &mut self.get_process(node).participant;
        match command {
            AgreementCommand::NotifyWork => participant.has_work = true,
            AgreementCommand::SetBlockInterval(interval) => participant.block_interval = interval,
            AgreementCommand::AvoidLeaders(leaders) => participant.avoided_leaders = leaders,
            AgreementCommand::SetQuorumDelay(_) | AgreementCommand::SetDraining(_) => {}
            AgreementCommand::Prune(height) => {
                let disks = &mut self.nodes[node].disks;
                let saved = disks.get_stable_height();
                assert!(
                    height <= saved,
                    "node {node} prunes to {height}, past its saved checkpoint {saved}"
                );
                disks.block_heights = disks.block_heights.split_off(&height.next());
            }
            AgreementCommand::SkipTo {
                position: Position { height, block_digest, .. }, ..
            } => {
                participant.delivered_height = participant.delivered_height.max(Some(height));
                let block =
                    height.0.checked_sub(1).map(|index| &self.agreement.chain[index as usize]);
                assert_eq!(
                    block_digest,
                    block.map_or(Digest::ZERO, |block| block.digest),
                    "node {node} skips to a wrong block"
                );
            }
            AgreementCommand::ScheduleMembership(membership) => {
                let height = self.agreement.get_height();
                let memberships = &mut self.agreement.memberships;
                match memberships.get(membership.epoch as usize) {
                    Some(known) => assert_eq!(*known, membership, "an epoch has two memberships"),
                    None => {
                        assert!(
                            membership.first_height > height,
                            "epoch {} is late",
                            membership.epoch
                        );
                        memberships.push(membership);
                    }
                }
            }
        }
    }

    fn can_vote(&self, node: NodeId) -> bool {
        let state = &self.nodes[node];
        state.get_active_process().is_some_and(|process| process.participant.is_voting)
            && !self.is_replaced(node)
            && self
                .get_ancestors(node)
                .iter()
                .all(|block| state.disks.block_heights.contains(&block.height))
    }

    fn get_ancestors(&self, node: NodeId) -> &[Block] {
        let delivered = self.get_participant(node).delivered_height.unwrap_or_default();
        &self.agreement.chain[delivered.0 as usize..]
    }

    fn get_participant(&self, node: NodeId) -> &Participant {
        &self.nodes[node].process.as_ref().expect("the node is running").participant
    }

    /// Twins count once.
    fn count_replicas(&self, nodes: impl Iterator<Item = NodeId>) -> usize {
        nodes.map(|node| self.nodes[node].replica).collect::<ReplicaSet>().len()
    }
}
