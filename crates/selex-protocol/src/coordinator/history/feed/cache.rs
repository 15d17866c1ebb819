//! The described chunks from which all clients' queries are answered.

use std::collections::{BTreeMap, VecDeque};

use selex_service::{Service, describe_changes};
use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{Change, ChangeBatch, ChunkRange, ClientId, HistoryChunk, LocalTime, Sequence};

use super::ChangeQuery;
use crate::coordinator::history::index::{HistoryIndex, MAX_BATCH_CHUNK_COUNT};

/// The cache exceeds this by at most one read.
pub(super) const MAX_CACHE_BYTES: usize = 128 << 20;

/// The changes in one chunk, by recipient and then in order. One without a recipient is for all clients.
#[derive(Debug)]
pub(in super::super) struct ChunkChanges {
    range: ChunkRange,
    changes: Vec<(Option<ClientId>, Change)>,
    /// The last write of release 0.1, whose replies do not suffice to describe a change.
    last_legacy_write: Option<Sequence>,
    byte_count: usize,
}

impl ChunkChanges {
    pub fn describe_chunk(service: &dyn Service, chunk: &HistoryChunk) -> Self {
        let (mut changes, mut last_legacy_write) = (Vec::new(), None);
        for record in chunk.iter_records().flatten() {
            let (sequence, time) = (record.sequence, record.time);
            if record.request.body.is_legacy_format() && !record.outcome.write_digests.is_empty() {
                last_legacy_write = Some(sequence);
            }
            let descriptions = describe_changes(service, &record).into_iter();
            changes.extend(
                descriptions
                    .map(|(client, json)| (client, Change { sequence, time, json: json.into() })),
            );
        }
        Self { last_legacy_write, ..Self::new(chunk.range, changes) }
    }

    /// `changes` are in the order of their requests.
    pub fn new(range: ChunkRange, mut changes: Vec<(Option<ClientId>, Change)>) -> Self {
        changes.sort_by_key(|&(client, _)| client);
        let change_bytes: usize = changes.iter().map(|(_, change)| get_change_bytes(change)).sum();
        Self {
            range,
            changes,
            last_legacy_write: None,
            byte_count: size_of::<Self>() + change_bytes,
        }
    }

    fn iter_changes(&self, query: ChangeQuery) -> impl Iterator<Item = &Change> {
        let [mut own, mut shared] = [Some(query.client), None].map(|recipient| {
            let is_earlier = |(client, change): &(_, Change)| {
                (*client, change.sequence) <= (recipient, query.after)
            };
            let changes = self.changes[self.changes.partition_point(is_earlier)..].iter();
            changes
                .map_while(move |(client, change)| (*client == recipient).then_some(change))
                .peekable()
        });
        std::iter::from_fn(move || {
            let is_next = |it: &&Change| own.peek().is_none_or(|own| it.sequence < own.sequence);
            shared.next_if(is_next).or_else(|| own.next())
        })
    }
}

/// Evicts in the order of insertion, so that no client can pin a chunk by repeating its query.
#[derive(Default)]
pub(super) struct ChangeCache {
    /// By last sequence number.
    chunks: BTreeMap<Sequence, ChunkChanges>,
    insertions: VecDeque<(LocalTime, Sequence)>,
    byte_count: usize,
    /// How many chunks the scans can read while a client waits for its turn.
    pub turn_chunk_count: usize,
}

impl ChangeCache {
    /// Returns how many chunks one response may cover.
    pub fn get_batch_chunk_count(&self) -> usize {
        self.turn_chunk_count.max(MAX_BATCH_CHUNK_COUNT)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_chunk(&self, range: ChunkRange) -> Option<&ChunkChanges> {
        self.chunks.get(&range.end.sequence).filter(|cached| cached.range == range)
    }

    pub fn insert_chunk(&mut self, chunk: ChunkChanges, now: LocalTime) {
        let last = chunk.range.end.sequence;
        self.byte_count += chunk.byte_count;
        match self.chunks.insert(last, chunk) {
            Some(replaced) => self.byte_count -= replaced.byte_count,
            None => self.insertions.push_back((now, last)),
        }
    }

    /// Evicts chunks that were inserted up to `inserted_by`, until at most `max_bytes` are left.
    pub fn evict_chunks(&mut self, max_bytes: usize, inserted_by: LocalTime) {
        while self.byte_count > max_bytes
            && let Some((_, last)) = self.insertions.pop_front_if(|(time, _)| *time <= inserted_by)
        {
            self.byte_count -= self.chunks.remove(&last).expect("the chunk is cached").byte_count;
        }
    }

    /// Returns where the consecutive cached chunks after the request `after` end, within one response.
    pub fn find_cached_end(&self, index: &HistoryIndex, after: Sequence) -> Sequence {
        self.iter_chunks(index, after).last().map_or(after, |chunk| chunk.range.end.sequence)
    }

    /// Returns whether a batch after the request `after` would omit a change.
    pub fn has_legacy_write(&self, index: &HistoryIndex, after: Sequence) -> bool {
        self.iter_chunks(index, after).any(|chunk| chunk.last_legacy_write > Some(after))
    }

    pub fn create_batch(&self, index: &HistoryIndex, query: ChangeQuery) -> ChangeBatch {
        collect_batch(query, self.iter_chunks(index, query.after))
    }

    fn iter_chunks(
        &self,
        index: &HistoryIndex,
        after: Sequence,
    ) -> impl Iterator<Item = &ChunkChanges> {
        let chunks = index.iter_chunks_from(after.next()).take(self.get_batch_chunk_count());
        chunks.map_while(|chunk| self.get_chunk(chunk.range))
    }
}

/// Returns the changes for `query` in `chunks`, which are consecutive from the request after its
/// position on, up to about one chunk's size.
fn collect_batch<'a>(
    query: ChangeQuery,
    chunks: impl Iterator<Item = &'a ChunkChanges>,
) -> ChangeBatch {
    let (mut batch, mut byte_count) =
        (ChangeBatch { changes: Vec::new(), through: query.after }, 0);
    for chunk in chunks.take_while(|chunk| chunk.range.end.sequence <= query.applied) {
        for change in chunk.iter_changes(query) {
            batch.changes.push(change.clone());
            byte_count += get_change_bytes(change);
            if byte_count >= SYNC_CHUNK_BYTES {
                return ChangeBatch { through: change.sequence, ..batch };
            }
        }
        batch.through = chunk.range.end.sequence;
    }
    batch
}

pub(super) fn get_change_bytes(change: &Change) -> usize {
    size_of::<(ClientId, Change)>() + change.json.len()
}

#[cfg(test)]
mod tests {
    use selex_testing::IncrementService;
    use selex_testing::history::create_chunk;
    use selex_types::{Digest, Failure, HistoryPosition, Outcome, Timestamp};

    use super::*;
    use crate::coordinator::{ConnectionId, Requester};

    #[test]
    fn write_with_a_lost_outcome_is_described_to_all_clients_from_revision_5_on() {
        let base = HistoryPosition { sequence: Sequence(0), digest: Digest::ZERO };
        let mut record = create_chunk(base, 0, 1).iter_records().next().unwrap().unwrap();
        for (failure, write_digests, activated_revision, is_described) in [
            (Failure::OutcomeLost, vec![Digest::LOST], Some(5), true),
            (Failure::OutcomeLost, vec![Digest::LOST], None, false),
            (Failure::OutcomeLost, Vec::new(), Some(5), false),
            (Failure::InputLost, vec![Digest::LOST], Some(5), false),
        ] {
            record.outcome = Outcome { write_digests, ..Outcome::from_result(Err(failure)) };
            record.activated_revision = activated_revision;
            let expected = is_described.then(|| (None, r#"{"operation":"outcome_lost"}"#.into()));
            let actual = describe_changes(&IncrementService { object_bytes: 1 }, &record);
            assert_eq!(actual, Vec::from_iter(expected), "{record:?}");
        }
    }

    #[test]
    fn waiting_query_gets_no_change_that_was_ordered_after_its_authorization() {
        let (client, time) = (ClientId(7), Timestamp(0));
        let create_position =
            |number| HistoryPosition { sequence: Sequence(number), digest: Digest::ZERO };
        let chunks = [1, 2].map(|number| ChunkChanges {
            last_legacy_write: None,
            range: ChunkRange {
                base: create_position(number - 1),
                end: create_position(number),
                time,
            },
            changes: vec![(
                Some(client),
                Change { sequence: Sequence(number), time, json: "1".into() },
            )],
            byte_count: 0,
        });
        let requester = Requester { connection: ConnectionId(0), query_id: 0, key: None };
        let query = ChangeQuery {
            is_cluster_known: true,
            requester,
            client,
            roles: 0,
            after: Sequence(0),
            applied: Sequence(1),
            is_ready: true,
        };
        let batch = collect_batch(query, chunks.iter());
        assert_eq!((batch.changes.len(), batch.through), (1, Sequence(1)));
    }
}
