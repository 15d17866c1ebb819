//! The history of replica 0 of ten, with a store in memory and scripted peers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use selex_testing::IncrementService;
use selex_types::*;

use super::{ORIGIN, create_chunk};
use crate::coordinator::history::{ChangeQuery, History};
use crate::coordinator::job::Output;
use crate::coordinator::testing::{MILLISECOND, create_context};
use crate::coordinator::{Action, ConnectionId, CoordinatorConfig, Outbox, Requester};

pub const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Correct,
    Silent,
    /// Sends its inventory, and answers no request.
    Withholding,
    /// Sends wrong records, and checkpoints that other keys have signed.
    Corrupting,
    /// Sends right records, and checkpoints that other keys have signed.
    Unverifiable,
}

#[derive(Clone)]
pub struct Peer {
    pub behavior: Behavior,
    pub inventory: HistoryInventory,
    pub periodic_checkpoint: Option<CheckpointHeader>,
}

pub struct Fixture {
    pub history: History,
    pub outbox: Outbox,
    /// Replicas 1 to 9.
    pub peers: Vec<Peer>,
    /// The cluster's history, ten records per chunk, all at running time 0.
    pub chunks: Vec<HistoryChunk>,
    pub stored_items: BTreeMap<HistoryLocation, HistoryItem>,
    pub removed_segments: Vec<u32>,
    pub unreadable_segments: Vec<u32>,
    pub free_bytes: u64,
    /// Those of the next checkpoint. By default, the replicas exchange an unnamed archiver's position.
    pub archivers: ArchiverTable,
    query_response: Option<QueryResponse>,
    config: CoordinatorConfig,
    epoch: u64,
    now: LocalTime,
}

impl Fixture {
    /// Starts with an empty store, at a checkpoint of `epoch` after `chunk_count` chunks whose
    /// records have `reply_bytes` each. The peers have everything.
    pub fn new(chunk_count: usize, reply_bytes: usize, epoch: u64) -> Self {
        Self::with_origin(ORIGIN, chunk_count, reply_bytes, epoch)
    }

    /// Like [`Self::new`], for a history that starts at `origin`.
    pub fn with_origin(
        origin: HistoryPosition,
        chunk_count: usize,
        reply_bytes: usize,
        epoch: u64,
    ) -> Self {
        let context = create_context(1);
        let create_next = |base| create_chunk(base, 10, vec![0; reply_bytes]);
        let chunks = std::iter::successors(Some(create_next(origin)), |chunk| {
            Some(create_next(chunk.range.end))
        });
        let inventory = HistoryInventory {
            first_missing: Sequence(1),
            first: Sequence(1),
            last: Sequence(origin.sequence.0 + 10 * chunk_count as u64),
            epochs: (1..=epoch).collect(),
            archived_sequence: None,
            denies_archiver: false,
            refusals: HistoryRefusals::default(),
            is_overflowing: false,
            has_kept_certificates: true,
            missing_datasets: Vec::new(),
            origin_sequence: None,
        };
        let service = Arc::new(IncrementService { object_bytes: 1 });
        let mut history = History::new(service, &context.config, Vec::new(), 1 << 40);
        history.set_restart_sequence(inventory.last);
        let mut archivers = ArchiverTable::default();
        archivers.unnamed = UnnamedArchiver::Unknown;
        let mut fixture = Self {
            history,
            outbox: Outbox::new(context.get_peer_ids()),
            peers: vec![
                Peer { behavior: Behavior::Correct, inventory, periodic_checkpoint: None };
                9
            ],
            chunks: chunks.take(chunk_count).collect(),
            stored_items: BTreeMap::new(),
            removed_segments: Vec::new(),
            unreadable_segments: Vec::new(),
            free_bytes: 1 << 40,
            archivers,
            query_response: None,
            config: context.config,
            epoch,
            now: context.now,
        };
        fixture.certify_checkpoint(Duration::ZERO, Duration::ZERO);
        fixture
    }

    /// Starts again from `stored_items`, without the removed segments.
    pub fn restart_history(&mut self) {
        let items = self.stored_items.iter();
        let entries = items
            .filter(|(location, _)| !self.removed_segments.contains(&location.segment))
            .map(|(&location, item)| HistoryEntry { summary: item.summarize(), location });
        let service = Arc::new(IncrementService { object_bytes: 1 });
        self.history = History::new(service, &self.config, entries.collect(), 1 << 40);
        self.history.set_restart_sequence(self.chunks.last().unwrap().range.end.sequence);
        self.certify_checkpoint(Duration::ZERO, Duration::ZERO);
    }

    /// Returns the refusal of a feed's position after `after` that names no cluster, if there is one.
    pub fn query_bare_sequence(&mut self, after: Sequence) -> Option<QueryResponse> {
        let requester = Requester { connection: ConnectionId(0), query_id: 0, key: None };
        let query = ChangeQuery {
            requester,
            client: ClientId(1),
            roles: 0,
            after,
            is_cluster_known: false,
            applied: Sequence(u64::MAX),
            is_ready: true,
        };
        self.history.serve_changes(&mut self.outbox, query, self.now);
        Some(self.run_until_response())
            .filter(|response| !matches!(response, QueryResponse::Changes(_)))
    }

    /// Returns the last request of the checkpoint that an archiver at `after` gets.
    pub fn query_next_checkpoint(&mut self, after: Sequence) -> Option<Sequence> {
        let requester = Requester { connection: ConnectionId(0), query_id: 0, key: None };
        let response = self.history.serve_checkpoint(&mut self.outbox, requester, after);
        match response.unwrap_or_else(|| self.run_until_response()) {
            QueryResponse::HistoryCheckpoint(header) => header.map(|header| header.sequence()),
            response => panic!("{response:?}"),
        }
    }

    /// Certifies all of `chunks` at a later height.
    pub fn certify_checkpoint(&mut self, block_time: Duration, running_time: Duration) {
        self.now = self.now + MILLISECOND;
        self.history.set_certified(self.create_header(self.epoch, 0, [block_time, running_time]));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step();
        }
    }

    /// Returns how long it took until the history was complete.
    #[track_caller]
    pub fn run_until_complete(&mut self) -> Duration {
        let start = self.now;
        while !self.history.is_complete() {
            assert!(self.now < start + 60 * SECOND, "{:?}", self.history.get_status());
            self.run_step();
        }
        self.now.duration_since(start)
    }

    pub fn run_until_response(&mut self) -> QueryResponse {
        let response = (0..1000).find_map(|_| {
            self.run_step();
            self.query_response.take()
        });
        response.expect("the query has a response")
    }

    pub fn get_first_sequence(&self) -> u64 {
        self.history.get_status().first_sequence.0
    }

    /// Each epoch replaces one more replica. `key_set` 0 has the real members' keys.
    pub fn create_header(&self, epoch: u64, key_set: u8, times: [Duration; 2]) -> CheckpointHeader {
        self.create_header_before(None, epoch, key_set, times)
    }

    /// Like [`Self::create_header`], after the order to change to `next_membership`.
    pub fn create_header_before(
        &self,
        next_membership: Option<Membership>,
        epoch: u64,
        key_set: u8,
        times: [Duration; 2],
    ) -> CheckpointHeader {
        let [time, running_time] = times.map(|duration| Timestamp(0) + duration);
        let create_key = |index: u8| {
            SecretKey::from_seed(
                [index + 10 * u8::from(u64::from(index) < epoch) + 20 * key_set; 32],
            )
        };
        let mut membership = Membership { epoch, ..self.config.membership.clone() };
        (0..)
            .zip(&mut membership.members)
            .for_each(|(index, member)| member.key = create_key(index).public_key());
        let mut control = ControlState::new(self.config.parameters.clone(), membership);
        (control.rules.running_time, control.next_membership) = (running_time, next_membership);
        control.rules.archivers = self.archivers.clone();
        let (end, height) = (self.chunks.last().unwrap().range.end, Height(self.now.0));
        let position =
            Position { height, block_digest: Digest::ZERO, time, sequence: end.sequence };
        let manifest =
            Manifest { position, history_digest: end.digest, control, partitions: Vec::new() };
        let root = manifest.compute_root();
        let votes = (0..7).map(|index| {
            let (holds_changes, holds_all) = Default::default();
            let vote =
                CheckpointVote { voter: ReplicaId(index), height, root, holds_changes, holds_all };
            create_key(index).sign(self.config.cluster, vote)
        });
        CheckpointHeader {
            certificate: Certificate { height, root, votes: votes.collect() },
            manifest,
        }
    }

    /// Every write, job and round trip takes one step of a millisecond.
    fn run_step(&mut self) {
        self.now = self.now + MILLISECOND;
        for (index, peer) in (1..).zip(&self.peers) {
            if peer.behavior != Behavior::Silent {
                self.history.handle_inventory(ReplicaId(index), peer.inventory.clone(), self.now);
            }
        }
        self.history.handle_tick(&mut self.outbox, self.now);
        self.outbox
            .drain(Default::default())
            .into_iter()
            .for_each(|action| self.perform_action(action));
    }

    fn perform_action(&mut self, action: Action) {
        let Self { history, outbox, stored_items, now, .. } = self;
        match action {
            Action::WriteHistory(write) => {
                self.removed_segments.extend(write.removed_segments);
                let items = [write.items, write.fetched_items, write.permanent_items];
                let entries = items.into_iter().flatten().map(|item| {
                    let (segment, byte_count) =
                        (stored_items.len() as u32, get_encoded_length(&item) as u32);
                    let (summary, location) =
                        (item.summarize(), HistoryLocation { segment, offset: 0, byte_count });
                    stored_items.insert(location, item);
                    HistoryEntry { summary, location }
                });
                history.handle_written(
                    outbox,
                    HistoryWritten { entries: entries.collect(), free_bytes: self.free_bytes },
                );
            }
            Action::ReadHistory(read) => {
                let Ok(output) = read.run(
                    |location| {
                        let is_readable = !self.unreadable_segments.contains(&location.segment);
                        Ok::<_, Infallible>(
                            stored_items.get(&location).filter(|_| is_readable).cloned(),
                        )
                    },
                    |location| !stored_items.contains_key(&location),
                );
                history.handle_read(outbox, *output, *now);
            }
            Action::RunJob(job) => {
                let Output::HistoryFetched(fetched) = job.run().0 else { panic!("unexpected job") };
                history.handle_fetched(outbox, fetched, *now);
            }
            Action::SendToClient {
                message: ServerMessage::QueryResponse { response, .. }, ..
            } => {
                self.query_response = Some(response);
            }
            Action::SendToPeers { recipients, message, .. } => {
                recipients.iter().for_each(|peer| self.answer_request(peer, &message));
            }
            _ => {}
        }
    }

    fn answer_request(&mut self, sender: ReplicaId, request: &PeerMessage) {
        let Peer { behavior, inventory, periodic_checkpoint } = &self.peers[sender.index() - 1];
        let is_corrupting = *behavior == Behavior::Corrupting;
        match *request {
            _ if matches!(behavior, Behavior::Silent | Behavior::Withholding) => {}
            PeerMessage::HistoryRequest { last, max_bytes } => {
                let chunk_count = (max_bytes as usize / self.chunks[0].records.len()).max(1);
                let is_served = |chunk: &&HistoryChunk| {
                    (inventory.first..=last).contains(&chunk.range.end.sequence)
                };
                let chunks = self.chunks.iter().rev().filter(is_served).take(chunk_count);
                let chunks = chunks.map(|chunk| match is_corrupting {
                    true => create_chunk(chunk.range.base, 10, "wrong"),
                    false => chunk.clone(),
                });
                self.history.handle_response(&mut self.outbox, sender, (last, chunks.collect()));
            }
            PeerMessage::PeriodicCheckpointRequest { .. } => {
                if let Some(header) = periodic_checkpoint.clone() {
                    self.history.handle_checkpoint(&mut self.outbox, sender, header.into());
                }
            }
            PeerMessage::EpochCheckpointRequest { epoch } => {
                let key_set = u8::from(*behavior != Behavior::Correct);
                let header = self.create_header(epoch, key_set, [Duration::ZERO; 2]);
                self.history.handle_checkpoint(&mut self.outbox, sender, header.into());
            }
            _ => {}
        }
    }
}
