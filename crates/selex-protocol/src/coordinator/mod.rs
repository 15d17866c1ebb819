//! The coordinator: everything a replica does with digests, and nothing with object bytes.
//!
//! Each sub-protocol is one module, which adds its handlers to [`Coordinator`]:
//!
//! | Step | Handlers | State |
//! |---|---|---|
//! | Accept and propose requests | `requests`, `admission` | `pool` |
//! | Apply final blocks | `planning`, `ordering` | `state`, `log` |
//! | Execute | `execution`, `directory` | `workers` |
//! | Certify outcomes | `certification`, `escalation` | `tally` |
//! | Judge peers | `reporting` | `health`, `peers` |
//! | Checkpoint | `checkpoint`, `holding`, `retention` | `round`, `holdings`, `history` |
//! | Catch up | `sync` | `transfer` |

mod admission;
mod certification;
mod checkpoint;
mod directory;
mod escalation;
mod execution;
mod health;
mod history;
mod holding;
mod holdings;
mod interface;
mod job;
mod log;
mod ordering;
mod outbox;
mod peers;
mod planning;
mod pool;
mod prefetching;
mod query;
mod reporting;
mod requests;
mod retention;
mod round;
mod sequence_set;
mod state;
mod sync;
mod tally;
mod transfer;
mod verification;
mod workers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selex_service::Service;
use selex_types::{
    Block, ControlState, CoordinatorCounters, DecodeError, Directory, Height, PeerMessage, Quorums,
    ReplicaId, ReplicaSet, Report, Sequence, Signed, Snapshot, StableCheckpoint, Timestamp,
};

pub use admission::LOADED_BLOCK_INTERVAL;
pub use interface::*;
pub use job::{Job, JobOutput};
pub use planning::DecodedBlock;
pub use verification::*;

/// The local clock advances by at most this much between two inputs, so that a pause of this
/// replica does not look like a timeout of all the others.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(30);
/// With more open requests, their timers are checked less often. Otherwise the checks of a backlog
/// would take the time that is needed to drain it.
const SCANNED_REQUESTS_PER_TICK: usize = 1024;

pub struct Coordinator {
    /// Its membership is kept current.
    config: CoordinatorConfig,
    quorums: Quorums,
    service: Arc<dyn Service>,
    outbox: outbox::Outbox,
    counters: CoordinatorCounters,

    started_at: Timestamp,
    wall_time: Timestamp,
    /// Monotonic. All local timers use it.
    clock: Timestamp,
    /// `false` from an empty disk until a checkpoint is adopted; `state` is a placeholder.
    has_state: bool,
    is_voting: bool,
    /// The last applied block was recent.
    is_caught_up: bool,
    not_ready_at: Timestamp,

    pool: pool::Pool,
    reports: BTreeMap<(ReplicaId, ReplicaId), Signed<Report>>,
    pacing: admission::Pacing,
    planned_blocks: planning::BlockCache,
    /// The applied blocks after the stable checkpoint, to apply again after an adoption.
    blocks: VecDeque<Block>,
    state: state::ReplicatedState,
    log: log::RequestLog,
    /// How many open requests the next check of their timers may visit.
    scan_allowance: usize,

    peers: peers::Peers,
    health: health::Health,
    repairing: ReplicaSet,
    next_heartbeat_at: Timestamp,
    next_announcement_at: Timestamp,
    workers: workers::Workers,
    /// What the workers were last told.
    directory: Option<Box<Directory>>,

    checkpoints: checkpoint::Checkpoints,
    holdings: holdings::Holdings,
    retention: retention::Retention,
    sync: sync::StateSync,
}

impl Coordinator {
    /// Starts from the stable checkpoint on disk. Without one, the coordinator gets a checkpoint
    /// from its peers and then emits [`AgreementCommand::SkipTo`].
    pub fn new(
        config: CoordinatorConfig,
        service: Arc<dyn Service>,
        stable: Option<StableCheckpoint>,
        now: Timestamp,
    ) -> Result<Self, DecodeError> {
        let quorums = config.membership.quorums();
        let has_state = stable.is_some();
        let stable = stable.unwrap_or_else(|| {
            let control = ControlState::new(config.parameters.clone(), config.membership.clone());
            StableCheckpoint::from_genesis(Snapshot::create_genesis(control, Sequence(0), [], []))
        });
        let mut coordinator = Self {
            quorums,
            service,
            outbox: outbox::Outbox::new(quorums.all().without(config.replica)),
            counters: CoordinatorCounters::default(),
            started_at: now,
            wall_time: now,
            clock: now,
            has_state,
            is_voting: false,
            is_caught_up: false,
            not_ready_at: now,
            pool: pool::Pool::default(),
            reports: BTreeMap::new(),
            pacing: admission::Pacing::default(),
            planned_blocks: planning::BlockCache::default(),
            blocks: VecDeque::new(),
            state: state::ReplicatedState::decode(stable.snapshot.clone())?,
            log: log::RequestLog::new(stable.snapshot.position().sequence, quorums.replica_count),
            scan_allowance: 0,
            peers: peers::Peers::new(quorums),
            health: health::Health::new(config.replica, quorums, config.receipt_timeout, now),
            repairing: ReplicaSet::EMPTY,
            next_heartbeat_at: now,
            next_announcement_at: now,
            workers: workers::Workers::default(),
            directory: None,
            holdings: holdings::Holdings::new(config.parameters.bucket_count),
            retention: retention::Retention::new(stable.snapshot.clone()),
            checkpoints: checkpoint::Checkpoints::new(stable),
            sync: sync::StateSync::default(),
            config,
        };
        coordinator.update_membership();
        let demoted = coordinator.state.control.get_demoted();
        coordinator.outbox.send_to_agreement(AgreementCommand::AvoidLeaders(demoted));
        coordinator.queue_repairs();
        Ok(coordinator)
    }

    pub fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.advance_clock(now);
        match input {
            Input::Tick => self.handle_tick(),
            Input::Submit(submissions) => self.handle_submissions(submissions),
            Input::Poll { connection, id, request_digest } => {
                self.handle_poll(connection, id, request_digest);
            }
            Input::Peer { sender, message } => self.handle_peer_message(sender, message),
            Input::Block(block) => self.handle_block(now, block),
            Input::Voting(is_voting) => self.is_voting = is_voting,
            Input::WorkerJoined(info) => self.handle_worker_joined(info),
            Input::WorkerLeft(worker) => self.handle_worker_left(worker),
            Input::WorkerEvents(events) => self.handle_worker_events(events),
            Input::JobFinished(output) => self.handle_job_output(output),
            Input::CheckpointSaved(_) => self.handle_checkpoint_saved(),
        }
    }

    /// Returns the effects of the calls since the last drain, in the order to carry them out.
    pub fn drain_actions(&mut self) -> Vec<Action> {
        self.outbox.drain()
    }

    pub fn get_applied_height(&self) -> Height {
        self.state.position.height
    }

    fn is_ready(&self) -> bool {
        self.is_voting && self.is_caught_up
    }

    fn advance_clock(&mut self, now: Timestamp) {
        self.clock = self.clock + now.duration_since(self.wall_time).min(MAX_CLOCK_STEP);
        self.wall_time = now;
    }

    fn handle_tick(&mut self) {
        self.peers.refill_budgets();
        self.health.update_suspicion(self.state.control.get_demoted(), self.clock);
        self.send_announcements();
        self.scan_allowance += SCANNED_REQUESTS_PER_TICK;
        if self.scan_allowance >= self.log.open.len() {
            self.scan_allowance = 0;
            self.check_open_requests();
        }
        self.report_peers();
        self.advance_checkpoints();
        self.start_repairs();
        self.advance_sync();
        self.update_pacing();
        if self.pool.len() > 0 {
            self.outbox.notify_work();
        }
    }

    fn handle_peer_message(&mut self, sender: ReplicaId, message: PeerMessage) {
        if !self.outbox.peers.contains(sender) {
            return;
        }
        match message {
            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(sender, heartbeat),
            PeerMessage::Receipts(receipts) => self.handle_receipts(sender, receipts),
            PeerMessage::ReceiptQuery(sequences) => self.handle_receipt_query(sender, sequences),
            PeerMessage::CheckpointVote(vote) => self.handle_checkpoint_vote(sender, vote),
            PeerMessage::Report(report) => self.handle_report(sender, report),
            PeerMessage::Announcement { membership, workers } => {
                self.handle_announcement(sender, membership, workers);
            }
            PeerMessage::SyncRequest(request) => self.handle_sync_request(sender, request),
            PeerMessage::SyncResponse(response) => self.handle_sync_response(sender, response),
        }
    }
}
