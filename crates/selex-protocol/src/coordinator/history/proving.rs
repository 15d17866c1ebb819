//! Builds the proofs of single results (journal/result-proofs.md).
//!
//! A proof needs the root of every chunk between its record and a stored checkpoint. One proof is built at
//! a time, in one read per tick, so proofs delay a write of the history by at most one such read.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use selex_service::Service;
use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{
    CertifiedSummary, CheckpointHeader, ClientId, ClusterId, HistoryChunk, HistoryEntry,
    HistoryRecord, HistorySummary, KeyAccess, ProofRefusal, ProofResponse, QueryResponse,
    RecordProof, ResultProof, Sequence,
};

use super::History;
use super::index::{StoredChunk, take_batch};
use super::proof_access::ProofAccess;
use super::reading::{HistoryRead, Reader};
use crate::coordinator::{Action, Outbox, Requester};

/// Bounds the search for a record that hides the earlier ones from a proof's recipient, to 4,096 chunks or 64 MiB.
const MAX_EARLIER_READ_COUNT: usize = 64;

/// An authenticated client's query for the proof of the request `sequence`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProofQuery {
    pub requester: Requester,
    pub client: ClientId,
    pub access: KeyAccess,
    pub sequence: Sequence,
}

pub(super) struct ProofQueue {
    cluster: ClusterId,
    service: Arc<dyn Service>,
    /// Oldest first. The first stays until it is answered.
    queries: VecDeque<ProofQuery>,
    /// Each has one of `queries`, so none can delay the others by more than one proof.
    clients: BTreeSet<ClientId>,
    /// That of the first query, between two of its reads.
    builder: Option<Box<ProofBuilder>>,
    is_reading: bool,
}

impl ProofQueue {
    pub fn new(cluster: ClusterId, service: Arc<dyn Service>) -> Self {
        let (queries, clients) = Default::default();
        Self { cluster, service, queries, clients, builder: None, is_reading: false }
    }

    /// Takes the result of a read.
    pub fn finish_read(&mut self, outbox: &mut Outbox, result: ProofProgress) {
        self.is_reading = false;
        match result {
            Ok(builder) if builder.has_next_read() => self.builder = Some(builder),
            result => self.answer_query(outbox, result.and_then(|it| it.finish(self.cluster))),
        }
    }

    fn answer_query(&mut self, outbox: &mut Outbox, response: ProofResponse) {
        let query = self.queries.pop_front().expect("a proof has a query");
        self.clients.remove(&query.client);
        outbox.respond_to_query(query.requester, QueryResponse::Proof(response));
    }
}

pub(super) type ProofProgress = Result<Box<ProofBuilder>, ProofRefusal>;

#[derive(Debug)]
pub(super) struct ProofBuilder {
    sequence: Sequence,
    access: ProofAccess,
    /// The items that remain to be read. The first checkpoint is the proof's own, unless that is known.
    unread_chunks: VecDeque<StoredChunk>,
    unread_checkpoints: VecDeque<HistoryEntry>,
    /// The last record of the next chunk for [`ProofAccess::check_earlier_chunks`], and the number of its calls.
    unchecked_sequence: Sequence,
    earlier_read_count: usize,
    record: Option<(HistoryRecord, RecordProof)>,
    checkpoint: Option<CertifiedSummary>,
    epoch_checkpoints: Vec<CertifiedSummary>,
}

impl ProofBuilder {
    fn has_next_read(&self) -> bool {
        !self.unread_chunks.is_empty()
            || self.needs_earlier_chunks()
            || !self.unread_checkpoints.is_empty()
    }

    fn needs_earlier_chunks(&self) -> bool {
        self.unread_chunks.is_empty() && self.access.is_path_unchecked()
    }

    fn take_next_entries(&mut self) -> Vec<HistoryEntry> {
        let entries = take_batch(self.unread_chunks.iter().copied());
        self.unread_chunks.drain(..entries.len());
        if entries.is_empty() {
            Vec::from_iter(self.unread_checkpoints.pop_front())
        } else {
            entries
        }
    }

    /// Adds the items of a read. It runs off the protocol thread.
    pub fn add_items(
        mut self: Box<Self>,
        chunks: &[HistoryChunk],
        header: Option<&CheckpointHeader>,
    ) -> ProofProgress {
        if let Some(oldest) = chunks.last().filter(|it| it.range.end.sequence < self.sequence) {
            self.unchecked_sequence = oldest.range.base.sequence;
            self.earlier_read_count += 1;
            return self.access.check_earlier_chunks(chunks).map(|()| self);
        }
        for chunk in chunks {
            if let Some((_, path)) = &mut self.record {
                self.access.check_later_chunk(chunk)?;
                path.append_chunk(chunk);
                continue;
            }
            let (record, path) =
                RecordProof::create(chunk, self.sequence).ok_or(ProofRefusal::EarlierRelease)?;
            self.access.check_record(&record, &path, chunk)?;
            self.record = Some((record, path));
        }
        let summary = header.and_then(CertifiedSummary::from_header);
        match self.checkpoint {
            None => self.checkpoint = summary,
            Some(_) => self.epoch_checkpoints.extend(summary),
        }
        Ok(self)
    }

    fn finish(self, cluster: ClusterId) -> ProofResponse {
        let ((record, path), checkpoint) =
            self.record.zip(self.checkpoint).ok_or(ProofRefusal::Unavailable)?;
        let epoch_checkpoints = self.epoch_checkpoints;
        Ok(Box::new(ResultProof { cluster, record, path, checkpoint, epoch_checkpoints }))
    }
}

impl History {
    /// Answers `query` after the earlier ones.
    pub fn serve_proof(&mut self, outbox: &mut Outbox, query: ProofQuery) {
        if !self.proofs.clients.insert(query.client) {
            return outbox.respond_to_query(
                query.requester,
                QueryResponse::Proof(Err(ProofRefusal::Unavailable)),
            );
        }
        self.proofs.queries.push_back(query);
    }

    /// Call it once per tick.
    pub(super) fn start_proof_read(&mut self, outbox: &mut Outbox) {
        while !self.proofs.is_reading
            && let Some(&query) = self.proofs.queries.front()
        {
            let builder = self.proofs.builder.take().map_or_else(|| self.plan_proof(query), Ok);
            match builder.and_then(|builder| self.plan_proof_read(builder)) {
                Ok(read) => {
                    self.proofs.is_reading = true;
                    outbox.push(Action::ReadHistory(read));
                }
                Err(refusal) => self.proofs.answer_query(outbox, Err(refusal)),
            }
        }
    }

    fn plan_proof_read(&self, mut builder: Box<ProofBuilder>) -> Result<HistoryRead, ProofRefusal> {
        if builder.needs_earlier_chunks() {
            if builder.unchecked_sequence <= self.get_unretained_sequence() {
                builder.access.finish_path();
            } else if builder.earlier_read_count == MAX_EARLIER_READ_COUNT {
                return Err(ProofRefusal::Unredacted);
            } else {
                let entries =
                    take_batch(self.index.iter_chunks_back_from(builder.unchecked_sequence));
                let read = HistoryRead { entries, reader: Reader::Proof(builder) };
                return Some(read)
                    .filter(|it| !it.entries.is_empty())
                    .ok_or(ProofRefusal::Unavailable);
            }
        }
        Ok(HistoryRead { entries: builder.take_next_entries(), reader: Reader::Proof(builder) })
    }

    /// Returns the last request whose record the cluster has discarded, or never had.
    fn get_unretained_sequence(&self) -> Sequence {
        self.get_discarded_sequence().max(self.metadata.origin_sequence.unwrap_or_default())
    }

    fn plan_proof(&self, query: ProofQuery) -> ProofProgress {
        let (sequence, index) = (query.sequence, &self.index);
        let latest = self.certified.as_deref().ok_or(ProofRefusal::Unavailable)?;
        if sequence > latest.sequence() {
            return Err(ProofRefusal::Uncertified(latest.sequence()));
        }
        if sequence <= self.get_unretained_sequence() {
            return Err(ProofRefusal::Discarded);
        }
        let stored = index.find_checkpoint_after(Sequence(sequence.0 - 1));
        let end = match stored.map(|entry| entry.summary) {
            Some(
                HistorySummary::Checkpoint(end)
                | HistorySummary::EpochCheckpoint { sequence: end, .. },
            ) => end,
            _ => latest.sequence(),
        };
        let chunks = index.iter_chunks_from(sequence);
        let unread_chunks =
            VecDeque::from_iter(chunks.take_while(|it| it.range.end.sequence <= end));
        if unread_chunks.back().is_none_or(|last| last.range.end.sequence != end) {
            return Err(ProofRefusal::Unavailable);
        }
        let epochs = index.iter_epochs().flat_map(|epoch| index.find_epoch_checkpoint_from(epoch));
        Ok(Box::new(ProofBuilder {
            sequence,
            access: ProofAccess::new(self.proofs.service.clone(), query),
            unchecked_sequence: unread_chunks[0].range.base.sequence,
            unread_chunks,
            earlier_read_count: 0,
            unread_checkpoints: stored.into_iter().chain(epochs).collect(),
            record: None,
            checkpoint: stored.is_none().then(|| CertifiedSummary::from_header(latest)).flatten(),
            epoch_checkpoints: Vec::new(),
        }))
    }
}

/// Returns how far `chunks` advance toward the next stored checkpoint. A small chunk counts for more than
/// its size, so that a proof in a quiet cluster spans at most about 1,000 of them.
pub(super) fn measure_checkpoint_distance(chunks: &[HistoryChunk]) -> usize {
    chunks.iter().map(|chunk| chunk.records.len().max(SYNC_CHUNK_BYTES / 32)).sum()
}
