//! A peer's message for the engine, with the fields that scheduling and filtering need.

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::Viewable;
use selex_types::limits::MAX_REPLICA_COUNT;
use selex_types::{Digest, ReplicaId};

use super::{Certificate, Vote};
use crate::wire::Channel;

/// The three kinds of vote, and of certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Notarize,
    Nullify,
    Finalize,
}

/// What a vote or a certificate states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statement {
    pub view: u64,
    pub kind: Kind,
    /// The block, unless `kind` is `Nullify`.
    pub digest: Option<Digest>,
}

impl Statement {
    pub fn of_vote(vote: &Vote) -> Self {
        let (kind, proposal) = match vote {
            Vote::Notarize(vote) => (Kind::Notarize, Some(&vote.proposal)),
            Vote::Nullify(_) => (Kind::Nullify, None),
            Vote::Finalize(vote) => (Kind::Finalize, Some(&vote.proposal)),
        };
        let digest = proposal.map(|proposal| Digest(proposal.payload.0));
        Self { view: vote.view().get(), kind, digest }
    }

    pub fn of_certificate(certificate: &Certificate) -> Self {
        let (kind, proposal) = match certificate {
            Certificate::Notarization(inner) => (Kind::Notarize, Some(&inner.proposal)),
            Certificate::Nullification(_) => (Kind::Nullify, None),
            Certificate::Finalization(inner) => (Kind::Finalize, Some(&inner.proposal)),
        };
        let digest = proposal.map(|proposal| Digest(proposal.payload.0));
        Self { view: certificate.view().get(), kind, digest }
    }

    /// Decodes, without verifying, a message of the vote or the certificate channel.
    pub fn decode(channel: Channel, bytes: &Bytes) -> Option<Self> {
        match channel {
            Channel::Vote => Some(Self::of_vote(&Vote::decode(bytes.clone()).ok()?)),
            Channel::Certificate => {
                let certificate = Certificate::decode_cfg(bytes.clone(), &MAX_REPLICA_COUNT);
                Some(Self::of_certificate(&certificate.ok()?))
            }
            Channel::Resolver => None,
        }
    }
}

pub struct Input {
    pub sender: ReplicaId,
    pub epoch: u64,
    pub channel: Channel,
    pub bytes: Bytes,
    /// Absent on the resolver channel, and for a malformed message, which the engine reports.
    pub statement: Option<Statement>,
}

impl Input {
    pub fn new(sender: ReplicaId, epoch: u64, channel: Channel, bytes: Bytes) -> Self {
        Self { sender, epoch, channel, statement: Statement::decode(channel, &bytes), bytes }
    }

    /// Orders a backlog so that the engine does the least work: the newest finalization makes all
    /// before it obsolete, and the engine admits votes only near its current view.
    pub fn get_priority(&self) -> impl Ord + use<> {
        match self.statement {
            Some(Statement { view, kind: Kind::Finalize, .. })
                if self.channel == Channel::Certificate =>
            {
                (self.epoch, 0, u64::MAX - view)
            }
            Some(statement) => (self.epoch, 1, statement.view),
            None => (self.epoch, 2, 0),
        }
    }
}
