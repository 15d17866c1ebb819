//! The unit of ordering.

use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AbortVote, DecodeError, Digest, Height, ObjectId, ReplicaId, Request, Signable, Signed,
    StartNonce, Timestamp, decode_prefix,
};

/// How far a block's time may be ahead of a voter's block clock. The clocks do not follow such a
/// block, so leaders cannot accumulate this.
pub const MAX_BLOCK_TIME_LEAD: Duration = Duration::from_millis(100);

/// A block as agreement presents it. `payload` is an encoded [`BlockPayload`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub height: Height,
    /// Strictly increasing, and near the block clock of each correct voter.
    pub time: Timestamp,
    pub digest: Digest,
    pub payload: Bytes,
}

/// A proposer encodes it with references as `R`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockPayload<R = Request> {
    pub reports: Vec<Signed<Report>>,
    pub requests: Vec<R>,
    pub hints: SelectionHints,
    /// They change no state.
    pub start_nonces: Vec<StartNonce>,
    /// A quorum of them aborts a request, or decides how one with a lost input fails.
    pub abort_votes: Vec<Signed<AbortVote>>,
}

/// What the proposer knows and the order does not. Hints only steer the choice of executors and of
/// table nodes, so false ones change no result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SelectionHints {
    /// For each replica, how much more work waits there than the selector assumes, in microseconds.
    pub load_corrections_us: Vec<i32>,
    /// The execution threads of a typical replica. In a block without requests, any but 0 says only
    /// that the proposer has [`crate::Revision::R3`].
    pub thread_count: u16,
    /// The [`crate::SizeClass`] of each ordinary object that the block's requests access, in order.
    pub size_classes: Bytes,
    /// The table nodes that get a child if a request of the block would write them, in ascending order.
    pub full_nodes: Vec<ObjectId>,
    /// For each request, the number of its segment in a chain of writes that is spread over the
    /// replicas, or 0. Trailing zeros are left out.
    pub chain_segments: Bytes,
}

impl<R> BlockPayload<R> {
    /// Returns whether a field after the load corrections is set. Otherwise the encoding ends there,
    /// as in releases 0.1 and 0.2.
    fn has_extension(&self) -> bool {
        self.hints.thread_count > 0
            || !self.hints.size_classes.is_empty()
            || !self.hints.full_nodes.is_empty()
            || !self.start_nonces.is_empty()
            || !self.abort_votes.is_empty()
            || !self.hints.chain_segments.is_empty()
    }
}

impl<R: BorshSerialize> BorshSerialize for BlockPayload<R> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let SelectionHints {
            load_corrections_us,
            thread_count,
            size_classes,
            full_nodes,
            chain_segments,
        } = &self.hints;
        BorshSerialize::serialize(&(&self.reports, &self.requests, load_corrections_us), writer)?;
        if self.has_extension() {
            let extension = (thread_count, size_classes, full_nodes, &self.start_nonces);
            BorshSerialize::serialize(&extension, writer)?;
        }
        // Without further fields the encoding ends here, as in release 0.3.
        if !self.abort_votes.is_empty() || !chain_segments.is_empty() {
            BorshSerialize::serialize(&self.abort_votes, writer)?;
        }
        if !chain_segments.is_empty() {
            BorshSerialize::serialize(chain_segments, writer)?;
        }
        Ok(())
    }
}

impl<R> BlockPayload<R> {
    /// Decodes a payload, with `decode_request` for each request. That must consume the request's bytes.
    pub fn decode_with(
        mut bytes: &[u8],
        mut decode_request: impl FnMut(&mut &[u8]) -> Result<R, DecodeError>,
    ) -> Result<Self, DecodeError> {
        let (mut payload, byte_count) = (Self::create_empty(), bytes.len());
        if bytes.is_empty() {
            return Ok(payload);
        }
        payload.reports = decode_prefix(&mut bytes)?;
        for _ in 0..decode_prefix::<u32>(&mut bytes)? {
            payload.requests.push(decode_request(&mut bytes)?);
        }
        payload
            .decode_hints(bytes)
            .map_err(|error| DecodeError::new::<BlockPayload>(byte_count, error))?;
        Ok(payload)
    }

    /// Sets the fields that follow the requests.
    fn decode_hints(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let hints = &mut self.hints;
        hints.load_corrections_us = BorshDeserialize::deserialize(&mut bytes)?;
        if bytes.is_empty() {
            return Ok(());
        }
        (hints.thread_count, hints.size_classes, hints.full_nodes, self.start_nonces) =
            BorshDeserialize::deserialize(&mut bytes)?;
        if !bytes.is_empty() {
            self.abort_votes = BorshDeserialize::deserialize(&mut bytes)?;
            let mut is_last_field_empty = self.abort_votes.is_empty();
            if !bytes.is_empty() {
                hints.chain_segments = borsh::from_slice(bytes)?;
                is_last_field_empty = hints.chain_segments.is_empty();
            }
            if is_last_field_empty {
                return Err(io::Error::other("the last optional field is encoded but empty"));
            }
        }
        if !self.has_extension() {
            return Err(io::Error::other("all fields after load_corrections_us are empty"));
        }
        Ok(())
    }
}

/// The payload must be the last field of its input.
impl BorshDeserialize for BlockPayload {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![u8::deserialize_reader(reader)?];
        reader.read_to_end(&mut bytes)?;
        Self::decode(&bytes).map_err(io::Error::other)
    }
}

impl Default for BlockPayload {
    fn default() -> Self {
        Self::create_empty()
    }
}

impl<R> BlockPayload<R> {
    fn create_empty() -> Self {
        Self {
            reports: Vec::new(),
            requests: Vec::new(),
            hints: SelectionHints::default(),
            start_nonces: Vec::new(),
            abort_votes: Vec::new(),
        }
    }
}

impl<R: BorshSerialize> BlockPayload<R> {
    /// Encodes a payload without entries as no bytes.
    pub fn encode(&self) -> Bytes {
        let is_empty = self.reports.is_empty()
            && self.requests.is_empty()
            && self.hints.load_corrections_us.is_empty()
            && !self.has_extension();
        if is_empty { Bytes::new() } else { crate::encode(self) }
    }
}

impl BlockPayload {
    /// Returns where the first request starts in the encoding of a payload with `reports`.
    pub fn compute_request_offset(reports: &[Signed<Report>]) -> usize {
        crate::get_encoded_length(&(reports, Vec::<Request>::new()))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_with(bytes, decode_prefix)
    }
}

/// One replica's judgement of another. f + 1 ordered reports demote or restore the subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub reporter: ReplicaId,
    pub subject: ReplicaId,
    /// `None` endorses a demoted subject.
    pub fault: Option<FaultKind>,
    /// The time of the reporter's latest block. Reports expire, so they cannot be replayed.
    pub time: Timestamp,
    /// A recent wrong receipt of the subject. Only a report with a `fault` encodes it.
    pub evidence: Option<crate::WrongReceipt>,
}

/// Without evidence, it has the encoding of an `Option<FaultKind>`, as before release 0.5.
#[derive(BorshSerialize, BorshDeserialize)]
enum Judgement {
    Recovered,
    Fault(FaultKind),
    FaultWithEvidence(FaultKind, crate::WrongReceipt),
}

impl BorshSerialize for Report {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let judgement = match (self.fault, self.evidence) {
            (None, _) => Judgement::Recovered,
            (Some(fault), None) => Judgement::Fault(fault),
            (Some(fault), Some(receipt)) => Judgement::FaultWithEvidence(fault, receipt),
        };
        BorshSerialize::serialize(&(self.reporter, self.subject, judgement, self.time), writer)
    }
}

impl BorshDeserialize for Report {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (reporter, subject, judgement, time) = BorshDeserialize::deserialize_reader(reader)?;
        let (fault, evidence) = match judgement {
            Judgement::Recovered => (None, None),
            Judgement::Fault(fault) => (Some(fault), None),
            Judgement::FaultWithEvidence(fault, receipt) => (Some(fault), Some(receipt)),
        };
        Ok(Self { reporter, subject, fault, time, evidence })
    }
}

impl Signable for Report {
    const DOMAIN: &'static str = "selex report";
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Silent,
    LateReceipts,
    WrongOutcome,
    WrongBytes,
    MissingCheckpointVotes,
}
