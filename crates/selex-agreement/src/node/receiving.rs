//! Handling frames from peers, within limits on the work that each peer can cause.

use std::time::{Duration, Instant};

use selex_types::timing::GRACE_PERIOD;
use selex_types::{RateLimit, RateLimiter, ReplicaId, ReplicaSet};

use super::Node;
use crate::block::BlockBody;
use crate::compression::CompressedBlock;
use crate::engine::{Input, Kind, Statement};
use crate::fetcher::{self, Fetch};
use crate::wire::{self, Channel, Header, Message, Position};

/// How long a peer is ignored after an invalid or conflicting message. It is short, because a
/// correct replica that lost its disk can conflict with itself, and a quorum may need it.
pub const BAN_DURATION: Duration = Duration::from_secs(1);
/// A correct replica sends three frames per view. The burst covers a full mailbox, so that a replica
/// that resumes after a pause loses no further frame.
const FRAME_LIMIT: RateLimit =
    RateLimit { messages_per_s: 5_000, items_per_s: 0, bytes_per_s: 100_000_000, burst_ms: 1000 };
const RESPONSE_LIMIT: RateLimit =
    RateLimit { messages_per_s: 2_000, items_per_s: 0, bytes_per_s: 100_000_000, burst_ms: 50 };
/// After a missing batch, proposals include its entry replica's requests for this many view timeouts.
const UNRELIABLE_ENTRY_TIMEOUT_COUNT: u32 = 12;

/// Why a peer's frame was rejected.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error("the frame is malformed: {0}")]
    Malformed(#[from] std::io::Error),
    #[error("a block response is not the requested chain")]
    WrongBlock,
    #[error("a vote or certificate is invalid, or conflicts with an earlier one")]
    InvalidEngineMessage,
    #[error("the sender exceeds its rate limit")]
    RateLimited,
}

#[derive(Clone)]
pub struct PeerLimits {
    banned_until: Instant,
    counts_as_voter_until: Instant,
    frames: RateLimiter<Instant>,
    responses: RateLimiter<Instant>,
    /// This replica's position at its last summary with certificates, and when those may be repeated.
    last_summary: (Position, Instant),
}

impl PeerLimits {
    pub fn new(now: Instant) -> Self {
        let [frames, responses] = [FRAME_LIMIT.create_limiter(), RESPONSE_LIMIT.create_limiter()];
        let last_summary = (Position::default(), now);
        Self { banned_until: now, counts_as_voter_until: now, frames, responses, last_summary }
    }

    /// Returns whether the peer may have another response, and charges the minimum for it.
    fn admit_request(&mut self, now: Instant) -> bool {
        self.responses.try_charge(now, RESPONSE_LIMIT.compute_cost(1, 0, 0))
    }
}

impl Node {
    pub fn handle_frame(&mut self, sender: ReplicaId, frame: &[u8]) {
        if self.peers.contains(sender)
            && !self.is_banned(sender)
            && let Err(error) = self.process_frame(sender, frame)
        {
            self.reject_frame(sender, error);
        }
    }

    fn process_frame(&mut self, sender: ReplicaId, frame: &[u8]) -> Result<(), PeerError> {
        let cost = FRAME_LIMIT.compute_cost(1, 0, frame.len());
        if !self.peer_limits[sender.index()].frames.try_charge(self.now, cost) {
            return Err(PeerError::RateLimited);
        }
        let (header, messages) = wire::decode_frame(frame)?;
        self.pacemaker.suspicion.record_header(sender, header, self.now);
        self.batches.record_unreliable_entries(sender, header.unreliable_entries);
        // A response never causes a summary, so that two replicas cannot keep answering each other.
        let is_response =
            matches!(messages.last(), Some(Message::Summary { .. } | Message::ClockResponse(_)));
        let needs_summary = header.is_abandoning || header.position == Position::default();
        if needs_summary && !is_response && header.position < self.create_header().position {
            self.send_summary(sender, None);
        }
        messages.into_iter().try_for_each(|message| self.handle_message(sender, header, message))
    }

    fn handle_message(
        &mut self,
        sender: ReplicaId,
        header: Header,
        message: Message,
    ) -> Result<(), PeerError> {
        match message {
            Message::Engine { epoch, channel, bytes } => {
                self.inputs.push(Input::new(sender, epoch, channel, bytes));
            }
            Message::Proposal(block) => {
                let digest = self.chain.add_block(sender, block, self.now);
                self.start_early_check(sender, digest);
            }
            Message::CompressedProposal(block) => self.handle_compressed_proposal(sender, &block),
            Message::BlockRequest { digest, block_count } => {
                self.send_blocks(sender, Fetch { digest, block_count });
            }
            Message::BlockResponse { digest, blocks } => {
                self.fetcher.handle_response(sender, digest, self.now);
                let mut expected = digest;
                for block in blocks {
                    let parent = block.parent;
                    if self.chain.add_block(sender, block, self.now) != expected {
                        return Err(PeerError::WrongBlock);
                    }
                    expected = parent;
                }
            }
            Message::Probe { nonce } => self.send_summary(sender, Some(nonce)),
            Message::Summary { nonce, origin } => {
                self.epochs.record_claim(sender, origin, header.position != Position::default());
                // A replica that is several epochs behind cannot verify the peers' certificates. It
                // learns their memberships from the blocks before this one.
                if origin.genesis.height > self.chain.get_finalized_height()
                    && self.epochs.is_run_by_peers(origin)
                {
                    self.chain.finalize_block(origin.genesis.digest);
                }
                if let Some(nonce) = nonce {
                    self.rejoin.handle_answer(sender, nonce, header.position);
                }
            }
            Message::ClockRequest { token } => {
                if self.peer_limits[sender.index()].admit_request(self.now) {
                    let response = self.block_clock.create_response(token, self.now);
                    self.send_reply(sender, vec![Message::ClockResponse(response)]);
                }
            }
            Message::ClockResponse(response) => {
                self.block_clock.handle_response(sender, response, self.now);
            }
        }
        Ok(())
    }

    fn handle_compressed_proposal(&mut self, sender: ReplicaId, compressed: &CompressedBlock) {
        let cost = FRAME_LIMIT.compute_cost(0, 0, compressed.count_payload_bytes());
        self.peer_limits[sender.index()].frames.charge_cost(self.now, cost);
        match self.batches.expand_block(compressed) {
            Ok(block) => {
                self.batches.expanded_count += 1;
                let digest = compressed.digest;
                self.chain.add_hashed_block(sender, digest, block, self.now);
                self.chain.store.set_copies(digest, compressed.list_copies());
                self.start_early_check(sender, digest);
            }
            Err(entries) => {
                self.batches.missed_count += 1;
                tracing::debug!(%sender, ?entries, "a proposal refers to absent batches");
                // Otherwise any faulty replica could turn the compression off for good.
                if self.is_current_or_next_leader(sender) {
                    let ttl = UNRELIABLE_ENTRY_TIMEOUT_COUNT * self.pacemaker.get_timeout();
                    self.batches.mark_unreliable(entries, self.now + ttl);
                }
                let request = Message::BlockRequest { digest: compressed.digest, block_count: 1 };
                self.send_reply(sender, vec![request]);
            }
        }
    }

    fn is_current_or_next_leader(&self, replica: ReplicaId) -> bool {
        let leader = self.pacemaker.get_leader().index();
        [leader, (leader + 1) % self.epochs.get_quorums().replica_count].contains(&replica.index())
    }

    /// Returns whether the engine took `input`.
    pub(super) fn pass_to_engine(&mut self, input: Input) -> bool {
        let is_banned = self.is_banned(input.sender);
        let Some(engine) = self.engine.as_mut().filter(|_| !is_banned) else { return false };
        if let Some(Statement { view, kind: Kind::Notarize, digest: Some(digest) }) =
            input.statement
            && (input.epoch, input.channel) == (engine.get_position().epoch, Channel::Vote)
        {
            let ttl =
                GRACE_PERIOD.max(3 * self.pacemaker.get_ordering_delay().max(self.quorum_delay));
            self.peer_limits[input.sender.index()].counts_as_voter_until = self.now + ttl;
            self.pacemaker.record_notarize_vote(input.sender, view, digest, self.now);
        }
        engine.queue_input(input)
    }

    /// Bans the sender unless it only exceeded its rate, as a correct one can while it serves blocks.
    pub(super) fn reject_frame(&mut self, sender: ReplicaId, error: PeerError) {
        self.rejected_frame_count += 1;
        tracing::warn!(%sender, %error, "rejected an agreement frame");
        if !matches!(error, PeerError::RateLimited) {
            self.peer_limits[sender.index()].banned_until = self.now + BAN_DURATION;
            self.pacemaker.suspicion.penalize_replica(sender, self.now);
        }
    }

    pub(super) fn list_recent_voters(&self) -> ReplicaSet {
        let is_voter =
            |peer: &ReplicaId| self.now < self.peer_limits[peer.index()].counts_as_voter_until;
        self.peers.iter().filter(is_voter).collect()
    }

    fn is_banned(&self, peer: ReplicaId) -> bool {
        self.now < self.peer_limits[peer.index()].banned_until
    }

    fn send_blocks(&mut self, peer: ReplicaId, fetch: Fetch) {
        let limits = &mut self.peer_limits[peer.index()];
        if limits.admit_request(self.now) {
            let blocks = fetcher::collect_response(&self.chain.store, fetch);
            let byte_count: usize = blocks.iter().map(BlockBody::get_memory_bytes).sum();
            limits.responses.charge_cost(self.now, RESPONSE_LIMIT.compute_cost(0, 0, byte_count));
            self.send_reply(peer, vec![Message::BlockResponse { digest: fetch.digest, blocks }]);
        }
    }

    /// Sends what a peer needs to reach this replica's epoch and view.
    fn send_summary(&mut self, peer: ReplicaId, nonce: Option<u64>) {
        let position = self.create_header().position;
        let limits = &mut self.peer_limits[peer.index()];
        // A peer behind a slow link lags because of its queue, which repeats would lengthen.
        let is_repeat = limits.last_summary.0 == position && self.now < limits.last_summary.1;
        if (is_repeat && nonce.is_none()) || !limits.admit_request(self.now) {
            return;
        }
        let mut messages = Vec::new();
        if !is_repeat {
            limits.last_summary = (position, self.now + self.config.timeouts.idle_block_interval);
            messages = self.outbox.list_newest_certificates();
        }
        if let Some(record) = self.log.get_journal().get_epoch()
            && let Some(bytes) = record.closing_certificate
        {
            let epoch = record.origin.epoch - 1;
            messages.push(Message::Engine { epoch, channel: Channel::Certificate, bytes });
        }
        let origin = self.epochs.get_origin(self.chain.get_delivered());
        messages.push(Message::Summary { nonce, origin });
        self.send_reply(peer, messages);
    }

    fn send_reply(&mut self, peer: ReplicaId, messages: Vec<Message>) {
        self.send_messages(ReplicaSet::single(peer), messages);
    }
}
