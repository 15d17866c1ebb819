//! Tells each client which certified requests changed its objects.
//!
//! No read belongs to one query. Chunks are described once for all recipients and cached, and every
//! response comes from that cache. New chunks are read as they are certified, and older ones ahead of
//! the lagging clients' cursors. Those older reads and the responses each have one rate limit for all
//! clients, who take turns. So the number of watchers does not change what they take from requests.

mod cache;
mod cursors;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use selex_service::{Caller, Service, call_service};
use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::timing::STALL_TIMEOUT;
use selex_types::{
    ChangeBatch, ClientId, HistorySummary, LocalTime, QueryResponse, RateLimit, RateLimiter,
    Sequence,
};

use super::index::{HistoryIndex, take_batch};
use super::reading::{HistoryRead, Reader};
use crate::HashMap;
use crate::coordinator::{Action, Outbox, Requester, TICK_INTERVAL};
pub(super) use cache::ChunkChanges;
use cache::{ChangeCache, MAX_CACHE_BYTES, get_change_bytes};
use cursors::Cursors;

/// A client's queries, and the bytes of its responses.
const CLIENT_LIMIT: RateLimit =
    RateLimit { messages_per_s: 100, items_per_s: 0, bytes_per_s: 20_000_000, burst_ms: 1000 };
/// The reads of older chunks, and the responses to all clients, may each have this rate, or this
/// multiple of the history's write rate. So a lagging client catches up however busy the cluster is.
const MIN_SHARED_BYTES_PER_SECOND: f64 = 50e6;
const SHARED_RATE_FACTOR: f64 = 3.0;
/// Limits the turns of all clients to 5,000 per second.
const TURN_COST: Duration = Duration::from_micros(200);
/// How long each of 3,000 clients then waits for its turn.
const TURN_INTERVAL: Duration = TURN_COST.saturating_mul(3000);
const MAX_WAITING_QUERY_COUNT_PER_CLIENT: usize = 4;

/// A client's query for its changes after a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChangeQuery {
    pub requester: Requester,
    pub client: ClientId,
    pub roles: u32,
    pub after: Sequence,
    pub is_cluster_known: bool,
    /// The request as of which the client's key and `roles` were read. The response ends there at
    /// the latest, since the client may lose its access while the query waits.
    pub applied: Sequence,
    /// Whether the replica had caught up at `applied`.
    pub is_ready: bool,
}

impl ChangeQuery {
    /// A refusal ends the client's feed, so it must not rest on an outdated state.
    pub fn send_refusal(&self, outbox: &mut Outbox, refusal: QueryResponse) {
        let response = if self.is_ready { refusal } else { QueryResponse::NotReady };
        outbox.respond_to_query(self.requester, response);
    }
}

struct Watcher {
    rate_limiter: RateLimiter,
    /// Oldest first. All are answered in the client's next turn, so a caller that times out and
    /// repeats its query keeps its index in the queue.
    waiting_queries: Vec<ChangeQuery>,
}

pub(super) struct ChangeFeed {
    service: Arc<dyn Service>,
    cache: ChangeCache,
    watchers: HashMap<ClientId, Watcher>,
    /// Each client with waiting queries, and when the first of them arrived.
    turns: VecDeque<(ClientId, LocalTime)>,
    /// The turns that wait for the running read instead.
    deferred_turns: Vec<(ClientId, LocalTime)>,
    response_limiter: RateLimiter,

    /// Until `live_until`, the chunks after this request are read without a cursor or a rate limit.
    live_position: Sequence,
    live_until: LocalTime,
    cursors: Cursors,
    /// The positions whose next request is being read. Empty if no read is running.
    running_read: Range<Sequence>,
    /// A read has several parts, which threads describe at once. This many are unfinished.
    running_part_count: usize,
    /// One for each [`MIN_SHARED_BYTES_PER_SECOND`] of the shared rate, which one thread can describe.
    max_part_count: usize,
    read_limiter: RateLimiter,
    /// What 1,000 bytes cost at the shared rate.
    kilobyte_cost: Duration,
}

impl ChangeFeed {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self {
            service,
            cache: ChangeCache::default(),
            watchers: HashMap::default(),
            turns: VecDeque::new(),
            deferred_turns: Vec::new(),
            response_limiter: RateLimiter::new(TICK_INTERVAL),
            live_position: Sequence(0),
            live_until: LocalTime(0),
            cursors: Cursors::default(),
            running_read: Range::default(),
            running_part_count: 0,
            max_part_count: 1,
            read_limiter: RateLimiter::new(TICK_INTERVAL),
            kilobyte_cost: Duration::from_secs_f64(1e3 / MIN_SHARED_BYTES_PER_SECOND),
        }
    }

    /// Takes the recent rate at which the history grows.
    pub fn set_write_rate(&mut self, bytes_per_second: f64) {
        let shared_rate = MIN_SHARED_BYTES_PER_SECOND.max(SHARED_RATE_FACTOR * bytes_per_second);
        self.kilobyte_cost = Duration::from_secs_f64(1e3 / shared_rate);
        self.max_part_count = (shared_rate / MIN_SHARED_BYTES_PER_SECOND).round() as usize;
        self.cache.turn_chunk_count =
            (shared_rate * TURN_INTERVAL.as_secs_f64()) as usize / SYNC_CHUNK_BYTES;
    }

    fn is_authorized(&self, query: ChangeQuery) -> bool {
        let caller = Caller { client: query.client, roles: query.roles };
        call_service(|| self.service.authorize_watch(caller)).is_ok()
    }

    /// Answers `query` in its client's turn. `certified` is the last certified request.
    pub fn handle_query(
        &mut self,
        outbox: &mut Outbox,
        index: &HistoryIndex,
        (query, certified): (ChangeQuery, Sequence),
        now: LocalTime,
    ) {
        if !self.is_authorized(query) {
            return query.send_refusal(outbox, QueryResponse::Unauthorized);
        }
        let watcher = self.watchers.entry(query.client).or_insert_with(|| Watcher {
            rate_limiter: CLIENT_LIMIT.create_limiter(),
            waiting_queries: Vec::new(),
        });
        if query.after > certified
            || !watcher.rate_limiter.try_charge(now, CLIENT_LIMIT.compute_cost(1, 0, 0))
        {
            return send_empty_batch(outbox, query.requester, query.after.min(certified));
        }
        if watcher.waiting_queries.is_empty() {
            self.turns.push_back((query.client, now));
        } else if watcher.waiting_queries.len() == MAX_WAITING_QUERY_COUNT_PER_CLIENT {
            let oldest = watcher.waiting_queries.remove(0);
            send_empty_batch(outbox, oldest.requester, oldest.after);
        }
        watcher.waiting_queries.push(query);

        if now >= std::mem::replace(&mut self.live_until, now + STALL_TIMEOUT) {
            self.live_position = certified;
        }
        let last = index
            .iter_chunks_from(query.after.next())
            .take(self.cache.get_batch_chunk_count())
            .last();
        let end = last.map_or(query.after, |chunk| chunk.range.end.sequence);
        let unread = self.cache.find_cached_end(index, query.after)..end.min(self.live_position);
        if !unread.is_empty() {
            self.cursors.set_cursor(query.client, query.after, unread, now);
            self.start_next_read(outbox, index, now);
        }
        self.serve_turns(outbox, index, now);
    }

    pub fn handle_read(
        &mut self,
        outbox: &mut Outbox,
        index: &HistoryIndex,
        chunks: Vec<ChunkChanges>,
        now: LocalTime,
    ) {
        chunks.into_iter().for_each(|chunk| self.cache.insert_chunk(chunk, now));
        self.running_part_count -= 1;
        if self.running_part_count > 0 {
            return;
        }
        let start = std::mem::take(&mut self.running_read).start;
        self.cursors.advance_cursors(start..self.cache.find_cached_end(index, start));
        self.deferred_turns.drain(..).rev().for_each(|turn| self.turns.push_front(turn));
        self.serve_turns(outbox, index, now);
        self.start_next_read(outbox, index, now);
    }

    pub fn handle_tick(&mut self, outbox: &mut Outbox, index: &HistoryIndex, now: LocalTime) {
        self.cursors.remove_expired_cursors(now);
        if self.cursors.is_empty() {
            self.cache.evict_chunks(0, self.get_oldest_arrival(now) - STALL_TIMEOUT);
        }
        self.serve_turns(outbox, index, now);
        self.start_next_read(outbox, index, now);
    }

    fn get_oldest_arrival(&self, now: LocalTime) -> LocalTime {
        self.turns.front().map_or(now, |&(_, arrived_at)| arrived_at)
    }

    fn start_next_read(&mut self, outbox: &mut Outbox, index: &HistoryIndex, now: LocalTime) {
        if !self.running_read.is_empty() {
            return;
        }
        // A state sync leaves a gap, which must not stop the reads of new chunks.
        let available = index.find_next_available(self.live_position.next());
        self.live_position = self.cache.find_cached_end(index, Sequence(available.0 - 1));
        if now < self.live_until
            && self.start_read(outbox, index, self.live_position..Sequence(u64::MAX)).is_some()
        {
            self.live_position = self.running_read.end;
            return self.cache.evict_chunks(MAX_CACHE_BYTES, now);
        }
        // A chunk stays until the clients that waited at its read have had their turns. Otherwise
        // reads could outrun the responses, and evict each chunk unused.
        self.cache.evict_chunks(MAX_CACHE_BYTES, self.get_oldest_arrival(now));
        if self.cache.get_byte_count() <= MAX_CACHE_BYTES
            && self.read_limiter.has_capacity(now)
            && let Some(position) = self.cursors.select_position(self.live_position, now)
        {
            match self.start_read(outbox, index, position..self.live_position) {
                Some(byte_count) => {
                    self.read_limiter.charge_cost(now, self.kilobyte_cost * byte_count / 1000)
                }
                None => self.cursors.stop_cursors(position),
            }
        }
    }

    /// Starts to read the uncached chunks that follow the first of `positions`, and returns their
    /// bytes. Returns `None` if there are none.
    fn start_read(
        &mut self,
        outbox: &mut Outbox,
        index: &HistoryIndex,
        positions: Range<Sequence>,
    ) -> Option<u32> {
        let (mut end, mut byte_count) = (positions.start, 0);
        while self.running_part_count < self.max_part_count {
            let entries = take_batch(index.iter_chunks_from(end.next()).take_while(|chunk| {
                chunk.range.base.sequence < positions.end
                    && self.cache.get_chunk(chunk.range).is_none()
            }));
            let Some(HistorySummary::Chunk(last)) = entries.last().map(|it| it.summary) else {
                break;
            };
            let read = HistoryRead { entries, reader: Reader::Changes(self.service.clone()) };
            (end, byte_count) = (last.end.sequence, byte_count + read.get_byte_count() as u32);
            self.running_part_count += 1;
            outbox.push(Action::ReadHistory(read));
        }
        self.running_read = positions.start..end;
        (self.running_part_count > 0).then_some(byte_count)
    }

    fn serve_turns(&mut self, outbox: &mut Outbox, index: &HistoryIndex, now: LocalTime) {
        while self.response_limiter.has_capacity(now)
            && let Some(turn @ (client, _)) = self.turns.pop_front()
        {
            let Watcher { rate_limiter, waiting_queries } =
                self.watchers.get_mut(&client).expect("a waiting client is a watcher");
            if waiting_queries.iter().all(|query| self.running_read.contains(&query.after)) {
                self.deferred_turns.push(turn);
                continue;
            }
            self.response_limiter.charge_cost(now, TURN_COST);
            for query in waiting_queries.drain(..) {
                if self.cache.has_legacy_write(index, query.after) {
                    query.send_refusal(outbox, QueryResponse::ChangesDiscarded);
                    continue;
                }
                let batch = self.cache.create_batch(index, query);
                let byte_count = batch.changes.iter().map(get_change_bytes).sum::<usize>() as u32;
                rate_limiter.charge_cost(now, CLIENT_LIMIT.compute_cost(0, 0, byte_count as usize));
                self.response_limiter.charge_cost(now, self.kilobyte_cost * byte_count / 1000);
                outbox.respond_to_query(query.requester, QueryResponse::Changes(batch));
            }
        }
    }
}

fn send_empty_batch(outbox: &mut Outbox, requester: Requester, through: Sequence) {
    let batch = ChangeBatch { changes: Vec::new(), through };
    outbox.respond_to_query(requester, QueryResponse::Changes(batch));
}
