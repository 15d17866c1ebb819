//! Reads from the history store, and what is done with the items, off the protocol thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use selex_service::Service;
use selex_types::{
    CheckpointHeader, ClientId, ClusterId, Command, Digest, EncodedOutcome, HistoryChunk,
    HistoryEntry, HistoryItem, HistoryLocation, HistoryPosition, HistoryRecord, Membership,
    PeerMessage, QueryResponse, Receipt, ReceiptContent, ReplicaId, Sequence, Timestamp, decode,
    verify_trust,
};

use super::certificates::FetchedCheckpoint;
use super::feed::ChunkChanges;
use super::proving::{ProofBuilder, ProofProgress};
use crate::coordinator::Requester;

/// Who needs the items, and in which form.
pub(super) enum Reader {
    /// An administrator who asked for records.
    Records { requester: Requester, first: Sequence },
    /// An archiver who asked for its next checkpoint after `after`.
    Checkpoint { requester: Requester, after: Sequence },
    /// A peer that asked for the records through `last`, or else for a checkpoint.
    Backfill { peer: ReplicaId, last: Option<Sequence> },
    /// This replica, to verify a peer's checkpoint with `trusted` or else with a stored membership.
    Verifier { cluster: ClusterId, trusted: Option<Membership>, fetched: FetchedCheckpoint },
    /// A peer that lacks the outcomes of requests that the stable checkpoint covers.
    Receipts { peer: ReplicaId, sequences: BTreeSet<Sequence> },
    /// A client who asked for a proof.
    Proof(Box<ProofBuilder>),
    /// The change feed, for its cache.
    Changes(Arc<dyn Service>),
    /// This replica, to find out whether an item is readable again.
    Retry(HistoryEntry),
    /// This replica, to find the callers through `last`. The entries are newest first.
    Calls { last: Sequence },
    /// This replica, for the outcomes after this position of requests that it cannot execute again.
    Outcomes(HistoryPosition),
}

/// An outcome that this replica has trusted, with what identifies its request.
#[derive(Debug, PartialEq)]
pub(crate) struct RecordedOutcome {
    pub request_digest: Digest,
    pub time: Timestamp,
    pub outcome: EncodedOutcome,
}

#[derive(Debug)]
pub(super) enum Response {
    Client(Requester, QueryResponse),
    Checkpoint {
        requester: Requester,
        after: Sequence,
        header: Box<CheckpointHeader>,
        entry: HistoryEntry,
    },
    Peer(ReplicaId, Vec<PeerMessage>),
    Verified {
        fetched: FetchedCheckpoint,
        is_trusted: bool,
    },
    Receipts(ReplicaId, Vec<Receipt<EncodedOutcome>>),
    Changes(Vec<ChunkChanges>),
    Proof(ProofProgress),
    Retried {
        entry: HistoryEntry,
        is_lost: bool,
    },
    Calls {
        base: Sequence,
        last: Sequence,
        calls: Vec<(ClientId, Sequence)>,
    },
    Outcomes(HistoryPosition, BTreeMap<Sequence, RecordedOutcome>),
}

/// Work for a thread that may block on the history store.
pub struct HistoryRead {
    pub(super) entries: Vec<HistoryEntry>,
    pub(super) reader: Reader,
}

impl std::fmt::Debug for HistoryRead {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("HistoryRead").field(&self.entries).finish()
    }
}

/// The result of a [`HistoryRead`].
#[derive(Debug)]
pub struct HistoryReadOutput {
    pub(super) damaged_entry: Option<HistoryEntry>,
    pub(super) response: Response,
}

impl HistoryRead {
    /// Returns how many bytes the read takes from the disk.
    pub fn get_byte_count(&self) -> usize {
        self.entries.iter().map(|entry| entry.location.byte_count as usize).sum()
    }

    /// Returns whether the items must come from the device instead of the page cache.
    pub fn bypasses_cache(&self) -> bool {
        matches!(self.reader, Reader::Retry(_))
    }

    /// Reads the items with `read_item`, which returns `None` for one that is damaged, unreadable or
    /// removed. `is_item_lost` tells whether such an item is known to be damaged or removed.
    pub fn run<E>(
        self,
        mut read_item: impl FnMut(HistoryLocation) -> Result<Option<HistoryItem>, E>,
        is_item_lost: impl FnOnce(HistoryLocation) -> bool,
    ) -> Result<Box<HistoryReadOutput>, E> {
        let (mut chunks, mut checkpoint, mut damaged_entry) = (Vec::new(), None, None);
        for &entry in &self.entries {
            match read_item(entry.location)?.filter(|item| item.summarize() == entry.summary) {
                Some(HistoryItem::Chunk(chunk)) => chunks.push(chunk),
                Some(HistoryItem::Checkpoint(header) | HistoryItem::EpochCheckpoint(header)) => {
                    checkpoint = Some(header)
                }
                Some(HistoryItem::Archived(_) | HistoryItem::Metadata(_)) | None => {
                    damaged_entry = Some(entry);
                    break;
                }
            }
        }
        let response = match self.reader {
            Reader::Records { requester, first } => Response::Client(
                requester,
                QueryResponse::History { oldest_retained: first, chunks },
            ),
            Reader::Checkpoint { requester, after } => match checkpoint {
                Some(header) => {
                    Response::Checkpoint { requester, after, header, entry: self.entries[0] }
                }
                None => Response::Client(requester, QueryResponse::HistoryCheckpoint(None)),
            },
            Reader::Backfill { peer, last } => {
                let records = last.map(|last| PeerMessage::HistoryResponse { last, chunks });
                let checkpoint = checkpoint.map(PeerMessage::HistoryCheckpoint);
                Response::Peer(peer, records.into_iter().chain(checkpoint).collect())
            }
            Reader::Verifier { cluster, trusted, fetched } => {
                let trusted = trusted.or_else(|| Some(checkpoint?.manifest.control.membership));
                let is_trusted = trusted.is_some_and(|trusted| {
                    verify_trust(&fetched.header, cluster, &trusted).is_ok()
                });
                Response::Verified { fetched, is_trusted }
            }
            Reader::Retry(entry) => Response::Retried {
                entry,
                is_lost: damaged_entry.is_some() && is_item_lost(entry.location),
            },
            Reader::Calls { last } => {
                let base = chunks.last().map_or(last, |chunk| chunk.range.base.sequence);
                Response::Calls { base, last, calls: list_calls(&chunks) }
            }
            Reader::Outcomes(base) => Response::Outcomes(base, list_outcomes(&chunks)),
            Reader::Proof(builder) => Response::Proof(match damaged_entry {
                None => builder.add_items(&chunks, checkpoint.as_deref()),
                Some(_) => Err(selex_types::ProofRefusal::Unavailable),
            }),
            Reader::Changes(service) => {
                let describe_chunk = |chunk| ChunkChanges::describe_chunk(&*service, chunk);
                Response::Changes(chunks.iter().map(describe_chunk).collect())
            }
            Reader::Receipts { peer, sequences } => {
                Response::Receipts(peer, create_receipts(&chunks, &sequences))
            }
        };
        Ok(Box::new(HistoryReadOutput { damaged_entry, response }))
    }
}

fn list_calls(chunks: &[HistoryChunk]) -> Vec<(ClientId, Sequence)> {
    let records = chunks.iter().flat_map(HistoryChunk::iter_records).flatten();
    let calls = records.filter(|record| matches!(record.request.body.command, Command::Service(_)));
    calls.map(|record| (record.caller.client, record.sequence)).collect()
}

fn list_outcomes(chunks: &[HistoryChunk]) -> BTreeMap<Sequence, RecordedOutcome> {
    let records = chunks.iter().flat_map(HistoryChunk::iter_records).flatten();
    let outcomes = records.map(|HistoryRecord { sequence, time, request, outcome, .. }| {
        let (request_digest, outcome) = (request.compute_digest(), (&outcome).into());
        (sequence, RecordedOutcome { request_digest, time, outcome })
    });
    outcomes.collect()
}

fn create_receipts(
    chunks: &[HistoryChunk],
    sequences: &BTreeSet<Sequence>,
) -> Vec<Receipt<EncodedOutcome>> {
    let records = chunks.iter().flat_map(HistoryChunk::iter_encoded);
    let requested = records.filter(|(sequence, _)| sequences.contains(sequence));
    let receipts = requested.filter_map(|(sequence, bytes)| {
        let HistoryRecord { request, outcome, .. }: HistoryRecord = decode(bytes).ok()?;
        let request_checksum = request.compute_digest().into();
        let content = ReceiptContent::Full { request_checksum, outcome: (&outcome).into() };
        Some(Receipt { sequence, content, worker: None, authenticator: None })
    });
    receipts.collect()
}
