//! The engine's outputs, on their way out.
//!
//! This is where votes become durable before they count. A vote is held until the log has it.
//! Certificates and resolver messages may contain this replica's votes, so they queue behind them.
//! A finalization takes local effect once this replica's own finalize votes are durable.
//!
//! Peers normally assemble each certificate from the votes, so a certificate has no frame of its
//! own: it leaves with a vote, or after a delay. It is several times as large as that vote, and the next one
//! replaces it, so within a term most are never sent.
//!
//! The engine repeats only nullify votes. The other votes of a stalled view are repeated from here, or
//! each lost one would end a term and raise the view timeout.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_types::{Digest, ReplicaSet};

use crate::engine::{Kind, Statement, get_term};
use crate::log::{Log, WriteNumber};
use crate::wire::{Channel, Message, Position};

#[derive(Default)]
pub struct Outbox {
    held: VecDeque<(WriteNumber, Output)>,
    held_finalizations: VecDeque<(WriteNumber, Finalization)>,
    last_vote_write: WriteNumber,
    last_finalize_vote_write: WriteNumber,
    /// The newest released certificate of each kind.
    certificates: BTreeMap<Kind, ReleasedCertificate>,
    /// When the oldest unsent certificate was released.
    unsent_since: Option<Instant>,
    /// The released notarize and finalize votes that peers may still need.
    recent_votes: BTreeMap<(Position, Kind), Message>,
    /// When a vote was last released or repeated.
    voted_at: Option<Instant>,
}

enum Output {
    Vote(Option<(Position, Kind)>, Message),
    Resolver(ReplicaSet, Message),
    Certificate(Position, Kind, Bytes),
}

pub struct Finalization {
    pub digest: Digest,
    pub position: Position,
    pub certificate: Bytes,
}

struct ReleasedCertificate {
    position: Position,
    bytes: Bytes,
    is_sent: bool,
}

/// The most outputs that wait for a stalled disk. The engine repeats what is dropped beyond it.
const MAX_HELD_COUNT: usize = 4096;
/// Any peer can cause resolver responses, so they must leave capacity for votes and certificates.
const MAX_HELD_COUNT_FOR_RESOLVER: usize = MAX_HELD_COUNT / 4;
/// Both votes of the current view and of the previous one.
const MAX_REPEATED_VOTE_COUNT: usize = 4;

impl Outbox {
    pub fn add_vote(&mut self, epoch: u64, bytes: Bytes, log: &mut Log) {
        self.last_vote_write = log.request_write();
        let key =
            Statement::decode(&bytes).map(|vote| (Position { epoch, view: vote.view }, vote.kind));
        if matches!(key, Some((_, Kind::Finalize))) {
            self.last_finalize_vote_write = self.last_vote_write;
        }
        self.hold_output(Output::Vote(
            key,
            Message::Engine { epoch, channel: Channel::Vote, bytes },
        ));
    }

    pub fn add_resolver_message(&mut self, epoch: u64, recipients: ReplicaSet, bytes: Bytes) {
        if self.held.len() < MAX_HELD_COUNT_FOR_RESOLVER {
            let message = Message::Engine { epoch, channel: Channel::Resolver, bytes };
            self.hold_output(Output::Resolver(recipients, message));
        }
    }

    pub fn add_certificate(&mut self, epoch: u64, statement: Statement, bytes: Bytes) {
        let position = Position { epoch, view: statement.view };
        if let (Kind::Finalize, Some(digest)) = (statement.kind, statement.digest)
            && self.held_finalizations.len() < MAX_HELD_COUNT
        {
            let finalization = Finalization { digest, position, certificate: bytes.clone() };
            self.held_finalizations.push_back((self.last_finalize_vote_write, finalization));
        }
        self.hold_output(Output::Certificate(position, statement.kind, bytes));
    }

    fn hold_output(&mut self, output: Output) {
        if self.held.len() < MAX_HELD_COUNT {
            self.held.push_back((self.last_vote_write, output));
        }
    }

    pub fn release_finalization(&mut self, log: &Log) -> Option<Finalization> {
        pop_durable(&mut self.held_finalizations, log)
    }

    /// Returns the recipients and messages of the next frame that may leave. A vote takes the certificates
    /// along if they end a term, or have waited for `certificate_delay`.
    pub fn release_frame(
        &mut self,
        peers: ReplicaSet,
        log: &Log,
        certificate_delay: Duration,
        now: Instant,
    ) -> Option<(ReplicaSet, Vec<Message>)> {
        loop {
            match pop_durable(&mut self.held, log)? {
                Output::Vote(key, vote) => {
                    if let Some(key @ (_, Kind::Notarize | Kind::Finalize)) = key {
                        self.recent_votes.insert(key, vote.clone());
                        self.voted_at = Some(now);
                    }
                    let is_due =
                        self.unsent_since.is_some_and(|since| since + certificate_delay <= now);
                    let mut messages = match is_due || self.has_unsent_term_end() {
                        true => self.take_unsent_certificates(),
                        false => Vec::new(),
                    };
                    messages.push(vote);
                    return Some((peers, messages));
                }
                Output::Resolver(recipients, message) => {
                    return Some((recipients.intersection(peers), vec![message]));
                }
                Output::Certificate(position, kind, bytes) => {
                    if self.certificates.get(&kind).is_none_or(|old| old.position < position) {
                        let certificate = ReleasedCertificate { position, bytes, is_sent: false };
                        self.certificates.insert(kind, certificate);
                        self.unsent_since.get_or_insert(now);
                    }
                }
            }
        }
    }

    fn has_unsent_term_end(&self) -> bool {
        self.certificates.iter().any(|(&kind, certificate)| {
            let view = certificate.position.view;
            !certificate.is_sent && (kind == Kind::Nullify || get_term(view) != get_term(view + 1))
        })
    }

    pub fn take_unsent_certificates(&mut self) -> Vec<Message> {
        self.unsent_since = None;
        let unsent = self.certificates.values_mut().filter(|certificate| !certificate.is_sent);
        unsent
            .map(|certificate| {
                certificate.is_sent = true;
                certificate.to_message()
            })
            .collect()
    }

    pub fn remove_votes_before(&mut self, position: Position) {
        self.recent_votes.retain(|key, _| key.0 >= position);
    }

    /// Returns since when no vote has left, if there are any to repeat.
    pub fn get_voted_at(&self) -> Option<Instant> {
        self.voted_at.filter(|_| !self.recent_votes.is_empty())
    }

    /// Returns the oldest recent votes, to be sent again.
    pub fn repeat_votes(&mut self, now: Instant) -> Vec<Message> {
        self.voted_at = Some(now);
        self.recent_votes.values().take(MAX_REPEATED_VOTE_COUNT).cloned().collect()
    }

    pub fn has_held_output(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn has_held_certificate(&self) -> bool {
        self.held.iter().any(|(_, output)| matches!(output, Output::Certificate(..)))
    }

    pub fn get_unsent_since(&self) -> Option<Instant> {
        self.unsent_since
    }

    /// Returns the certificates that bring a peer to this replica's view.
    pub fn list_newest_certificates(&self) -> Vec<Message> {
        self.certificates.values().map(ReleasedCertificate::to_message).collect()
    }
}

impl ReleasedCertificate {
    fn to_message(&self) -> Message {
        let (epoch, bytes) = (self.position.epoch, self.bytes.clone());
        Message::Engine { epoch, channel: Channel::Certificate, bytes }
    }
}

fn pop_durable<T>(queue: &mut VecDeque<(WriteNumber, T)>, log: &Log) -> Option<T> {
    queue.pop_front_if(|(write, _)| *write <= log.get_durable_write()).map(|(_, item)| item)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use selex_types::{Height, ReplicaId};

    use super::*;
    use crate::tests::disk::MemoryDisk;

    #[test]
    fn resolver_responses_do_not_displace_a_vote() {
        let (owner, random) = (Digest([0; 32]), StdRng::seed_from_u64(0));
        let mut disk = MemoryDisk::default();
        let (mut log, _) = Log::recover(&mut disk, owner, Height(0), random).unwrap();
        let (mut outbox, peers) = (Outbox::default(), ReplicaSet::single(ReplicaId(1)));
        for _ in 0..MAX_HELD_COUNT {
            outbox.add_resolver_message(0, peers, Bytes::new());
        }
        let bytes = Bytes::from("vote");
        outbox.add_vote(0, bytes.clone(), &mut log);
        log.start_write().unwrap();
        log.complete_write();
        let frames = std::iter::from_fn(|| {
            outbox.release_frame(peers, &log, Duration::ZERO, Instant::now())
        });
        let vote = Message::Engine { epoch: 0, channel: Channel::Vote, bytes };
        assert_eq!(frames.last(), Some((peers, vec![vote])));
    }
}
