//! A peer's message for the engine, with the fields that scheduling and filtering need.

use bytes::Bytes;
use commonware_codec::{Copying, ReadExt};
use commonware_consensus::simplex::types::Proposal;
use commonware_consensus::types::Round;
use selex_types::{Digest, ReplicaId};

use super::LibraryDigest;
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
    /// Reads the start of an encoded vote or certificate. The signatures that follow are left to the
    /// engine, since most messages are obsolete when they arrive.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&tag, fields) = bytes.split_first()?;
        // The library's stable encoding has the same tags for votes and for certificates.
        let kind = *[Kind::Notarize, Kind::Nullify, Kind::Finalize].get(usize::from(tag))?;
        let (round, digest) = if kind == Kind::Nullify {
            (Round::read(&mut Copying(fields)).ok()?, None)
        } else {
            let proposal = Proposal::<LibraryDigest>::read(&mut Copying(fields)).ok()?;
            (proposal.round, Some(Digest(proposal.payload.0)))
        };
        Some(Self { view: round.view().get(), kind, digest })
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
        let statement = Statement::decode(&bytes).filter(|_| channel != Channel::Resolver);
        Self { sender, epoch, channel, bytes, statement }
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
