//! Handling frames from peers, within limits on the work that each peer can cause.

use std::time::{Duration, Instant};

use selex_types::{ReplicaId, ReplicaSet};

use super::Node;
use crate::Urgency;
use crate::block::BlockBody;
use crate::engine::{Input, Kind, Statement};
use crate::fetcher::{self, Fetch};
use crate::wire::{self, Channel, Header, Message, Position};

/// How long a peer is ignored after an invalid or conflicting message. It is short, because a
/// correct replica that lost its disk can conflict with itself, and a quorum may need it.
const BAN_DURATION: Duration = Duration::from_secs(1);
/// Responses to one peer are limited to 100 MB/s, and each counts as at least 50 KB.
const RESPONSE_COST_PER_BYTE: Duration = Duration::from_nanos(10);
const MIN_RESPONSE_COST: Duration = Duration::from_micros(500);
const RESPONSE_BURST: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct PeerLimits {
    banned_until: Instant,
    /// When the rate limit has covered the cost of the responses so far.
    busy_until: Instant,
}

impl PeerLimits {
    pub fn new(now: Instant) -> Self {
        Self { banned_until: now, busy_until: now }
    }

    /// Returns whether the peer may have another response, and charges the minimum for it.
    fn admit_request(&mut self, now: Instant) -> bool {
        let is_admitted = self.busy_until <= now + RESPONSE_BURST;
        if is_admitted {
            self.busy_until = self.busy_until.max(now) + MIN_RESPONSE_COST;
        }
        is_admitted
    }
}

impl Node {
    pub fn handle_frame(&mut self, sender: ReplicaId, frame: &[u8]) {
        if !self.peers.contains(sender) || self.is_banned(sender) {
            return;
        }
        let (header, messages) = match wire::decode_frame(frame) {
            Ok(decoded) => decoded,
            Err(error) => {
                tracing::warn!(%sender, %error, "malformed agreement frame");
                return self.ban_peer(sender);
            }
        };
        self.pacemaker.suspicion.record_header(sender, header, self.now);
        let is_summary = matches!(messages.last(), Some(Message::Summary { .. }));
        let needs_summary = header.is_abandoning || header.position == Position::default();
        if needs_summary && !is_summary && header.position < self.create_header().position {
            self.send_summary(sender, None);
        }
        for message in messages {
            self.handle_message(sender, header, message);
        }
    }

    fn handle_message(&mut self, sender: ReplicaId, header: Header, message: Message) {
        match message {
            Message::Engine { epoch, channel, bytes } => {
                self.inputs.push(Input::new(sender, epoch, channel, bytes));
            }
            Message::Proposal(block) => {
                self.chain.add_block(sender, block);
            }
            Message::BlockRequest { digest, block_count } => {
                self.send_blocks(sender, Fetch { digest, block_count });
            }
            Message::BlockResponse { digest, blocks } => {
                self.fetcher.handle_response(sender, digest, self.now);
                let mut expected = digest;
                for block in blocks {
                    let parent = block.parent;
                    if self.chain.add_block(sender, block) != expected {
                        return self.ban_peer(sender);
                    }
                    expected = parent;
                }
            }
            Message::Probe { nonce } => self.send_summary(sender, Some(nonce)),
            Message::Summary { nonce, origin } => {
                self.epochs.record_claim(sender, origin, header.position != Position::default());
                if let Some(nonce) = nonce {
                    self.rejoin.handle_answer(sender, nonce, header.position);
                }
            }
        }
    }

    /// Returns whether the engine took `input`.
    pub(super) fn pass_to_engine(&mut self, input: Input) -> bool {
        let is_banned = self.is_banned(input.sender);
        let Some(engine) = self.engine.as_mut().filter(|_| !is_banned) else { return false };
        if let Some(Statement { view, kind: Kind::Notarize, digest: Some(digest) }) =
            input.statement
            && (input.epoch, input.channel) == (engine.get_position().epoch, Channel::Vote)
        {
            self.pacemaker.record_notarize_vote(input.sender, view, digest, self.now);
        }
        engine.queue_input(input)
    }

    pub(super) fn ban_peer(&mut self, peer: ReplicaId) {
        self.peer_limits[peer.index()].banned_until = self.now + BAN_DURATION;
        self.pacemaker.suspicion.penalize_replica(peer, self.now);
    }

    fn is_banned(&self, peer: ReplicaId) -> bool {
        self.now < self.peer_limits[peer.index()].banned_until
    }

    fn send_blocks(&mut self, peer: ReplicaId, fetch: Fetch) {
        let limits = &mut self.peer_limits[peer.index()];
        if limits.admit_request(self.now) {
            let blocks = fetcher::collect_response(&self.chain.store, fetch);
            let byte_count: usize = blocks.iter().map(BlockBody::get_memory_bytes).sum();
            limits.busy_until += RESPONSE_COST_PER_BYTE * byte_count as u32;
            self.send_reply(peer, vec![Message::BlockResponse { digest: fetch.digest, blocks }]);
        }
    }

    /// Sends what a peer needs to reach this replica's epoch and view.
    fn send_summary(&mut self, peer: ReplicaId, nonce: Option<u64>) {
        if !self.peer_limits[peer.index()].admit_request(self.now) {
            return;
        }
        let mut messages = self.outbox.list_newest_certificates();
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
        self.send_messages(ReplicaSet::single(peer), messages, Urgency::Immediate);
    }
}
