//! The unit of ordering.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DecodeError, Digest, Height, ReplicaId, Request, Signable, Signed, StartNonce, Timestamp,
};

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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockPayload<R = Request> {
    pub reports: Vec<Signed<Report>>,
    pub requests: Vec<R>,
    /// For each replica, how much more work the proposer sees waiting there than the selector
    /// assumes, in microseconds. It only steers load balancing, and its effect is bounded.
    pub load_corrections_us: Vec<i32>,
    /// They change no state. They fill the rest of the payload, without a count, so the payloads of
    /// earlier releases decode as having none.
    #[borsh(serialize_with = "write_nonces", deserialize_with = "read_nonces")]
    pub start_nonces: Vec<StartNonce>,
}

fn write_nonces(nonces: &[StartNonce], writer: &mut impl Write) -> io::Result<()> {
    nonces.iter().try_for_each(|nonce| BorshSerialize::serialize(nonce, writer))
}

fn read_nonces(reader: &mut impl Read) -> io::Result<Vec<StartNonce>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    bytes.chunks(size_of::<StartNonce>()).map(borsh::from_slice).collect()
}

impl Default for BlockPayload {
    fn default() -> Self {
        Self {
            reports: Vec::new(),
            requests: Vec::new(),
            load_corrections_us: Vec::new(),
            start_nonces: Vec::new(),
        }
    }
}

impl<R: BorshSerialize> BlockPayload<R> {
    /// Encodes a payload without entries as no bytes.
    pub fn encode(&self) -> Bytes {
        let is_empty = self.reports.is_empty()
            && self.requests.is_empty()
            && self.load_corrections_us.is_empty()
            && self.start_nonces.is_empty();
        if is_empty { Bytes::new() } else { crate::encode(self) }
    }
}

impl BlockPayload {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.is_empty() { Ok(Self::default()) } else { crate::decode(bytes) }
    }
}

/// One replica's judgement of another. f + 1 ordered reports demote or restore the subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub reporter: ReplicaId,
    pub subject: ReplicaId,
    /// `None` endorses a demoted subject.
    pub fault: Option<FaultKind>,
    /// The time of the reporter's latest block. Reports expire, so they cannot be replayed.
    pub time: Timestamp,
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
