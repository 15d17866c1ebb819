//! Watchers that poll one replica's feed in simulated time, by default at 15,000 requests per second.

use std::collections::BTreeSet;

use selex_testing::IncrementService;
use selex_types::timing::STALL_TIMEOUT;
use selex_types::*;

use super::*;
use crate::coordinator::ConnectionId;
use crate::coordinator::history::index::MAX_BATCH_CHUNK_COUNT;

const SECOND: Duration = Duration::from_secs(1);
const CLIENT_COUNT: u64 = 3000;
const CHUNK_RECORD_COUNT: u64 = 3000;
const CHUNKS_PER_SECOND: u64 = 5;
/// Every so many requests change a client's object. The changes have the bytes of ten real ones.
const CHANGE_INTERVAL: u64 = 20;
const CHANGE_BYTES: usize = 3500;

struct Simulation {
    feed: ChangeFeed,
    index: HistoryIndex,
    outbox: Outbox,
    now: LocalTime,
    certified: Sequence,
    chunks_per_second: u64,
    /// By client.
    positions: Vec<Sequence>,
    next_queries: BTreeSet<(LocalTime, ClientId)>,
    read_chunk_count: u64,
    response_count: u64,
}

fn create_position(sequence: Sequence) -> HistoryPosition {
    HistoryPosition { sequence, digest: Digest([1; 32]) }
}

/// Iterates over the requests after `positions.start` through its end that equal `offset` modulo `step`.
fn iter_sequences(positions: Range<Sequence>, offset: u64, step: u64) -> impl Iterator<Item = u64> {
    let first = positions.start.0 / step * step + offset;
    (first..=positions.end.0).step_by(step as usize).filter(move |&next| next > positions.start.0)
}

impl Simulation {
    /// Starts one watcher for each of `lags_ms`.
    fn new(lags_ms: impl Iterator<Item = u64>) -> Self {
        let mut simulation = Self {
            feed: ChangeFeed::new(Arc::new(IncrementService { object_bytes: 1 })),
            index: HistoryIndex::default(),
            outbox: Outbox::new(ReplicaSet::EMPTY),
            now: LocalTime(0),
            certified: Sequence(0),
            chunks_per_second: CHUNKS_PER_SECOND,
            positions: Vec::new(),
            next_queries: BTreeSet::new(),
            read_chunk_count: 0,
            response_count: 0,
        };
        simulation.certify_chunks(3600 * CHUNKS_PER_SECOND);
        for (client, lag_ms) in (0..).map(ClientId).zip(lags_ms) {
            let lag = lag_ms * CHUNKS_PER_SECOND * CHUNK_RECORD_COUNT / 1000;
            simulation.positions.push(Sequence(simulation.certified.0 - lag));
            simulation.next_queries.insert((simulation.now, client));
        }
        simulation
    }

    fn certify_chunks(&mut self, chunk_count: u64) {
        for _ in 0..chunk_count {
            let base = create_position(self.certified);
            self.certified.0 += CHUNK_RECORD_COUNT;
            let range =
                ChunkRange { base, end: create_position(self.certified), time: Timestamp(0) };
            let location = HistoryLocation { segment: 0, offset: 0, byte_count: 1 << 20 };
            self.index
                .insert_entry(HistoryEntry { summary: HistorySummary::Chunk(range), location });
        }
        self.index.add_certified_position(create_position(self.certified));
        self.index.extend_verified_ranges();
    }

    /// Every round trip takes one tick, as does reading and describing one chunk.
    fn run_tick(&mut self) {
        self.now = self.now + TICK_INTERVAL;
        if self.now.0.is_multiple_of(1_000_000) {
            self.certify_chunks(self.chunks_per_second);
            self.feed.set_write_rate((self.chunks_per_second << 20) as f64);
        }
        self.feed.handle_tick(&mut self.outbox, &self.index, self.now);
        let later = self.next_queries.split_off(&(self.now, ClientId(0)));
        for (_, client) in std::mem::replace(&mut self.next_queries, later) {
            let connection = ConnectionId(client.0.into());
            let requester = Requester { connection, query_id: 0, key: None };
            let (after, applied) = (self.positions[client.0 as usize], self.certified);
            let query = ChangeQuery {
                requester,
                client,
                roles: 0,
                after,
                is_cluster_known: true,
                applied,
                is_ready: true,
            };
            self.feed.handle_query(&mut self.outbox, &self.index, (query, applied), self.now);
        }
        self.perform_actions();
    }

    fn perform_actions(&mut self) {
        for action in self.outbox.drain(self.now) {
            match action {
                Action::ReadHistory(read) => self.read_chunks(&read.entries),
                Action::SendToClient {
                    connection,
                    message:
                        ServerMessage::QueryResponse { response: QueryResponse::Changes(batch), .. },
                } => self.check_batch(ClientId(connection.0 as u32), &batch),
                action => panic!("unexpected {action:?}"),
            }
        }
    }

    fn read_chunks(&mut self, entries: &[HistoryEntry]) {
        let json: Arc<str> = "1".repeat(CHANGE_BYTES).into();
        let create_change = |number| {
            let change =
                Change { sequence: Sequence(number), time: Timestamp(0), json: json.clone() };
            (Some(ClientId((number / CHANGE_INTERVAL % CLIENT_COUNT) as u32)), change)
        };
        let chunks = entries.iter().map(|entry| {
            let HistorySummary::Chunk(range) = entry.summary else {
                panic!("unexpected {entry:?}")
            };
            let sequences =
                iter_sequences(range.base.sequence..range.end.sequence, 0, CHANGE_INTERVAL);
            ChunkChanges::new(range, sequences.map(create_change).collect())
        });
        self.read_chunk_count += entries.len() as u64;
        self.feed.handle_read(&mut self.outbox, &self.index, chunks.collect(), self.now);
        assert!(
            self.feed.cache.get_byte_count() < MAX_CACHE_BYTES + (self.feed.max_part_count << 20)
        );
    }

    fn check_batch(&mut self, client: ClientId, batch: &ChangeBatch) {
        let after = std::mem::replace(&mut self.positions[client.0 as usize], batch.through);
        let offset = u64::from(client.0) * CHANGE_INTERVAL;
        let expected = iter_sequences(after..batch.through, offset, CLIENT_COUNT * CHANGE_INTERVAL);
        assert!(batch.changes.iter().map(|change| change.sequence.0).eq(expected));
        let delay = if batch.through > after { Duration::ZERO } else { SECOND / 4 };
        self.next_queries.insert((self.now + delay, client));
        self.response_count += 1;
    }

    /// Returns whether the first `client_count` watchers are at most one checkpoint behind.
    fn are_caught_up(&self, client_count: u64) -> bool {
        let oldest = self.positions[..client_count as usize].iter().min().unwrap();
        self.certified.0 - oldest.0 <= self.chunks_per_second * CHUNK_RECORD_COUNT
    }

    /// Returns how many chunks were read, besides one read of each new one.
    #[track_caller]
    fn run_until_caught_up(&mut self, client_count: u64, timeout: Duration) -> u64 {
        while !self.are_caught_up(client_count) {
            assert!(self.now < LocalTime(0) + timeout, "{} chunks read", self.read_chunk_count);
            self.run_tick();
        }
        self.read_chunk_count.saturating_sub(self.now.0 / 1_000_000 * CHUNKS_PER_SECOND)
    }
}

#[test]
fn watchers_a_minute_behind_read_each_chunk_about_once() {
    let mut simulation = Simulation::new((0..CLIENT_COUNT).map(|_| 60_000));
    let chunk_count = simulation.run_until_caught_up(CLIENT_COUNT, 15 * SECOND);
    // The minute exceeds the cache, so the chunks that were certified meanwhile may be read twice.
    assert!(chunk_count <= (60 + 15) * CHUNKS_PER_SECOND, "{chunk_count}");
}

#[test]
fn watchers_catch_up_at_200_000_requests_per_second() {
    // These lags are those of 20 s at that rate.
    let mut simulation = Simulation::new((0..CLIENT_COUNT).map(|_| 267_000));
    simulation.chunks_per_second = 67;
    simulation.run_until_caught_up(CLIENT_COUNT, 60 * SECOND);
}

#[test]
fn watchers_spread_over_ten_times_the_cache_read_each_chunk_less_than_twice() {
    let lags_ms = (0..CLIENT_COUNT).map(|client| client * 1237 % CLIENT_COUNT * 200);
    let chunk_count = Simulation::new(lags_ms).run_until_caught_up(CLIENT_COUNT, 130 * SECOND);
    assert!(chunk_count < 2 * 600 * CHUNKS_PER_SECOND, "{chunk_count}");
}

#[test]
fn watcher_an_hour_behind_takes_only_its_share_of_the_reads() {
    let mut simulation = Simulation::new([60_000, 3_600_000].into_iter());
    let chunk_count = simulation.run_until_caught_up(1, 20 * SECOND);
    assert!(chunk_count < 3 * 60 * CHUNKS_PER_SECOND, "{chunk_count}");
}

#[test]
fn watcher_that_keeps_moving_backwards_gets_no_turn_of_another() {
    let (mut cursors, certified) = (Cursors::default(), Sequence(1000));
    let create_range = |start| Sequence(start)..certified;
    cursors.set_cursor(ClientId(0), Sequence(500), create_range(500), LocalTime(0));
    let positions = [1, 2, 3, 4].map(|step| {
        let (after, now) = (400 - step, LocalTime(step));
        cursors.set_cursor(ClientId(1), Sequence(after), create_range(after), now);
        cursors.select_position(certified, now).unwrap().0
    });
    assert_eq!(positions, [500, 398, 500, 396]);
}

#[test]
fn current_watcher_stays_current_and_responses_are_paced_while_the_others_catch_up() {
    let mut simulation = Simulation::new((0..CLIENT_COUNT).map(|client| client * 1000));
    for _ in 0..2000 {
        simulation.response_count = 0;
        simulation.run_tick();
        assert!(simulation.response_count <= 51, "{}", simulation.response_count);
        let lag = simulation.certified.0 - simulation.positions[0].0;
        assert!(lag <= 2 * CHUNKS_PER_SECOND * CHUNK_RECORD_COUNT, "{lag}");
    }
}

#[test]
fn reads_stop_and_the_cache_empties_after_the_last_query() {
    let mut simulation = Simulation::new([3_600_000].into_iter());
    for _ in 0..2500 {
        simulation.run_tick();
        simulation.next_queries.clear();
    }
    let max_count = MAX_BATCH_CHUNK_COUNT as u64 + STALL_TIMEOUT.as_secs() * CHUNKS_PER_SECOND;
    assert!(simulation.read_chunk_count <= max_count, "{}", simulation.read_chunk_count);
    assert_eq!(simulation.feed.cache.get_byte_count(), 0);
}
