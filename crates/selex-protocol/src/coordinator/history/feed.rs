//! Tells each client which certified requests changed its objects.
//!
//! Most clients ask for the last few seconds. Those chunks are described once, for all clients, and
//! cached. A client that is further behind waits its turn for a read of its own, within a rate limit
//! for all of them together, so that catching up delays neither live clients nor requests.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selex_service::{Caller, Service, call_service, describe_changes};
use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{
    Change, ChangeBatch, ChunkRange, ClientId, HistoryChunk, LocalTime, Position, QueryResponse,
    RateLimiter, Sequence,
};

use super::index::{HistoryIndex, MAX_BATCH_CHUNK_COUNT, take_batch};
use super::reading::{HistoryRead, Reader};
use crate::HashMap;
use crate::coordinator::{Action, Outbox, Requester};

/// Chunks up to this old are cached.
const RECENT_AGE: Duration = Duration::from_secs(4);
const MAX_CACHE_BYTES: usize = 128 << 20;
/// What a client is charged for a query, and for each byte of a response, per second of its time.
const QUERY_COST: Duration = Duration::from_millis(10);
const RESPONSE_BYTE_COST: Duration = Duration::from_nanos(50);
/// Limits the reads of older chunks to 50 MB/s.
const READ_BYTE_COST: Duration = Duration::from_nanos(20);
const BURST: Duration = Duration::from_secs(1);
const MAX_WAITING_QUERY_COUNT_PER_CLIENT: u32 = 4;

/// A client's query for its changes after a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChangeQuery {
    pub requester: Requester,
    pub client: ClientId,
    pub roles: u32,
    pub after: Sequence,
    /// The request as of which the client's key and `roles` were read. The response ends there at
    /// the latest, since the client may lose its access while the query waits.
    pub applied: Sequence,
}

/// The changes in one chunk, by recipient and then in order.
#[derive(Debug)]
pub(super) struct ChunkChanges {
    range: ChunkRange,
    changes: Vec<(ClientId, Change)>,
    byte_count: usize,
}

impl ChunkChanges {
    pub fn describe_chunk(service: &dyn Service, chunk: &HistoryChunk) -> Self {
        let mut changes = Vec::new();
        for record in chunk.iter_records().flatten() {
            let (sequence, time) = (record.sequence, record.time);
            let descriptions = describe_changes(service, &record).into_iter();
            changes.extend(
                descriptions
                    .map(|(client, json)| (client, Change { sequence, time, json: json.into() })),
            );
        }
        changes.sort_by_key(|&(client, _)| client);
        let byte_count = changes.iter().map(|(_, change)| get_change_bytes(change)).sum();
        Self { range: chunk.range, changes, byte_count }
    }

    fn iter_changes(&self, query: ChangeQuery) -> impl Iterator<Item = &Change> {
        let is_earlier = |(client, change): &(_, Change)| {
            (*client, change.sequence) <= (query.client, query.after)
        };
        let changes = self.changes[self.changes.partition_point(is_earlier)..].iter();
        changes.map_while(move |(client, change)| (*client == query.client).then_some(change))
    }
}

struct ClientLimits {
    rate_limiter: RateLimiter,
    waiting_query_count: u32,
}

pub(super) struct ChangeFeed {
    service: Arc<dyn Service>,
    /// By last sequence number.
    cache: BTreeMap<Sequence, ChunkChanges>,
    /// They wait for the one running read of recent chunks, which there is if there are any.
    recent_queries: Vec<ChangeQuery>,
    /// They wait for a read of older chunks.
    queued_queries: VecDeque<ChangeQuery>,
    is_reading_older: bool,
    read_limiter: RateLimiter,
    clients: HashMap<ClientId, ClientLimits>,
}

impl ChangeFeed {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self {
            service,
            cache: BTreeMap::new(),
            recent_queries: Vec::new(),
            queued_queries: VecDeque::new(),
            is_reading_older: false,
            read_limiter: RateLimiter::new(BURST / 10),
            clients: HashMap::default(),
        }
    }

    /// Answers `query` now or after a read. `certified` is the latest certified checkpoint.
    pub fn handle_query(
        &mut self,
        outbox: &mut Outbox,
        index: &HistoryIndex,
        (query, certified): (ChangeQuery, Position),
        now: LocalTime,
    ) {
        let caller = Caller { client: query.client, roles: query.roles };
        if call_service(|| self.service.authorize_watch(caller)).is_err() {
            return outbox.respond_to_query(query.requester, QueryResponse::Unauthorized);
        }
        let create_limits =
            || ClientLimits { rate_limiter: RateLimiter::new(BURST), waiting_query_count: 0 };
        let limits = self.clients.entry(query.client).or_insert_with(create_limits);
        let is_admitted = limits.waiting_query_count < MAX_WAITING_QUERY_COUNT_PER_CLIENT
            && limits.rate_limiter.try_charge(now, QUERY_COST);
        if !is_admitted || query.after >= certified.sequence {
            let batch =
                ChangeBatch { changes: Vec::new(), through: query.after.min(certified.sequence) };
            return outbox.respond_to_query(query.requester, QueryResponse::Changes(batch));
        }
        limits.waiting_query_count += 1;
        match index.iter_chunks_from(query.after.next()).next().map(|chunk| chunk.range) {
            Some(range) if !self.cache.contains_key(&range.end.sequence) => {
                if certified.time.duration_since(range.time) > RECENT_AGE {
                    self.queued_queries.push_back(query);
                    return self.start_older_read(outbox, index, now);
                }
                if self.recent_queries.is_empty() {
                    let chunks = index.iter_chunks_from(query.after.next());
                    let entries =
                        take_batch(chunks.take_while(|chunk| {
                            !self.cache.contains_key(&chunk.range.end.sequence)
                        }));
                    let reader = Reader::Changes { service: self.service.clone(), query: None };
                    outbox.push(Action::ReadHistory(HistoryRead { entries, reader }));
                }
                self.recent_queries.push(query);
            }
            _ => self.answer_from_cache(outbox, index, query, now),
        }
    }

    /// Takes the result of a read: for `query` if it had its own, else for the cache.
    pub fn handle_read(
        &mut self,
        outbox: &mut Outbox,
        index: &HistoryIndex,
        (query, chunks): (Option<ChangeQuery>, Vec<ChunkChanges>),
        now: LocalTime,
    ) {
        if let Some(query) = query {
            self.is_reading_older = false;
            self.send_batch(outbox, query, collect_batch(query, chunks.iter()), now);
            return self.start_older_read(outbox, index, now);
        }
        self.cache.extend(chunks.into_iter().map(|chunk| (chunk.range.end.sequence, chunk)));
        for query in std::mem::take(&mut self.recent_queries) {
            self.answer_from_cache(outbox, index, query, now);
        }
        let mut byte_count: usize = self.cache.values().map(|chunk| chunk.byte_count).sum();
        while byte_count > MAX_CACHE_BYTES
            && let Some((_, oldest)) = self.cache.pop_first()
        {
            byte_count -= oldest.byte_count;
        }
    }

    pub fn handle_tick(
        &mut self,
        outbox: &mut Outbox,
        index: &HistoryIndex,
        certified: Position,
        now: LocalTime,
    ) {
        self.cache.retain(|_, chunk| certified.time.duration_since(chunk.range.time) <= RECENT_AGE);
        self.start_older_read(outbox, index, now);
    }

    fn start_older_read(&mut self, outbox: &mut Outbox, index: &HistoryIndex, now: LocalTime) {
        if !self.is_reading_older
            && self.read_limiter.has_capacity(now)
            && let Some(query) = self.queued_queries.pop_front()
        {
            let entries = take_batch(index.iter_chunks_from(query.after.next()));
            let reader = Reader::Changes { service: self.service.clone(), query: Some(query) };
            let read = HistoryRead { entries, reader };
            self.read_limiter.charge_cost(now, READ_BYTE_COST * read.get_byte_count() as u32);
            self.is_reading_older = true;
            outbox.push(Action::ReadHistory(read));
        }
    }

    fn answer_from_cache(
        &mut self,
        outbox: &mut Outbox,
        index: &HistoryIndex,
        query: ChangeQuery,
        now: LocalTime,
    ) {
        let chunks = index.iter_chunks_from(query.after.next()).take(MAX_BATCH_CHUNK_COUNT);
        let cached = chunks.map_while(|chunk| {
            self.cache.get(&chunk.range.end.sequence).filter(|cached| cached.range == chunk.range)
        });
        self.send_batch(outbox, query, collect_batch(query, cached), now);
    }

    fn send_batch(
        &mut self,
        outbox: &mut Outbox,
        query: ChangeQuery,
        batch: ChangeBatch,
        now: LocalTime,
    ) {
        let limits = self.clients.get_mut(&query.client).expect("a waiting query has its limits");
        limits.waiting_query_count -= 1;
        let byte_count: usize = batch.changes.iter().map(get_change_bytes).sum();
        limits.rate_limiter.charge_cost(now, RESPONSE_BYTE_COST * byte_count as u32);
        outbox.respond_to_query(query.requester, QueryResponse::Changes(batch));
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

fn get_change_bytes(change: &Change) -> usize {
    size_of::<(ClientId, Change)>() + change.json.len()
}

#[cfg(test)]
mod tests {
    use selex_types::{Digest, HistoryPosition, Timestamp};

    use super::*;
    use crate::coordinator::ConnectionId;

    #[test]
    fn waiting_query_gets_no_change_that_was_ordered_after_its_authorization() {
        let (client, time) = (ClientId(7), Timestamp(0));
        let create_position =
            |number| HistoryPosition { sequence: Sequence(number), digest: Digest::ZERO };
        let chunks = [1, 2].map(|number| ChunkChanges {
            range: ChunkRange {
                base: create_position(number - 1),
                end: create_position(number),
                time,
            },
            changes: vec![(client, Change { sequence: Sequence(number), time, json: "1".into() })],
            byte_count: 0,
        });
        let requester = Requester { connection: ConnectionId(0), query_id: 0, key: None };
        let query =
            ChangeQuery { requester, client, roles: 0, after: Sequence(0), applied: Sequence(1) };
        let batch = collect_batch(query, chunks.iter());
        assert_eq!((batch.changes.len(), batch.through), (1, Sequence(1)));
    }
}
