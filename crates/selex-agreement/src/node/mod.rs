//! One replica's agreement as a state machine without I/O.
//!
//! The driver passes in time and inputs, calls [`Node::process_inputs`], and performs the resulting
//! actions in order.

mod proposing;
mod receiving;
mod sending;
mod voting;

use std::time::{Duration, Instant};

use bytes::Bytes;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selex_types::{Block, Height, ReplicaSet, RequestBatch, Timestamp, WallTime};

use self::proposing::Proposal;
pub use self::receiving::BAN_DURATION;
use self::receiving::{PeerError, PeerLimits};
use self::voting::{EarlyCheck, Verification};
use crate::block_clock::{BlockClock, BlockClockReading};
use crate::chain::Chain;
use crate::compression::BatchStore;
use crate::engine::{CertifyRequest, Engine, Event, Input};
use crate::epochs::Epochs;
use crate::equivocation::Equivocator;
use crate::fetcher::{Fetch, Fetcher};
use crate::handle::Command;
use crate::leader::Pacemaker;
use crate::log::{EpochRecord, Log, Segments, Write};
use crate::outbox::{Finalization, Outbox};
use crate::rejoin::Rejoin;
use crate::wire::{Channel, Header, Message};
use crate::{BatchCopies, Config, Error, Status};

/// What the driver of a [`Node`] must do.
pub enum Action {
    Send(ReplicaSet, Bytes),
    Write(Write),
    Deliver(Block),
    /// Calls the application, in place of any earlier call of the same kind that is in progress.
    Propose {
        height: Height,
        time: Timestamp,
        ancestors: Vec<Block>,
    },
    Verify {
        block: Block,
        copies: BatchCopies,
        ancestors: Vec<Block>,
    },
}

/// One replica's agreement, without I/O or a clock.
pub struct Node {
    config: Config,
    random: StdRng,
    now: Instant,
    wall_time: WallTime,
    block_clock: BlockClock,
    /// All slots but this replica's.
    peers: ReplicaSet,
    log: Log,
    chain: Chain,
    batches: BatchStore,
    epochs: Epochs,
    /// Absent until the genesis of an epoch is known.
    engine: Option<Engine>,
    inputs: Vec<Input>,
    outbox: Outbox,
    last_finalization: Option<Finalization>,
    pacemaker: Pacemaker,
    rejoin: Rejoin,
    proposal: Option<Proposal>,
    verification: Option<Verification>,
    early_check: Option<EarlyCheck>,
    certifications: Vec<CertifyRequest>,
    fetcher: Fetcher,
    /// The absent blocks that the engine's requests wait for.
    fetches: Vec<Fetch>,
    /// Indexed by slot.
    peer_limits: Vec<PeerLimits>,
    quorum_delay: Duration,
    is_draining: bool,
    rejected_frame_count: u64,
    /// The last header that all peers were sent, and when.
    announcement: (Header, Instant),
    equivocator: Option<Equivocator>,
    actions: Vec<Action>,
}

impl Node {
    /// Replays the log. `seed` must differ between starts.
    pub fn recover(
        config: Config,
        disk: &mut dyn Segments,
        seed: [u8; 32],
        now: Instant,
    ) -> Result<Self, Error> {
        config.validate()?;
        let mut random = StdRng::from_seed(seed);
        let epochs = Epochs::new(&config.memberships)?;
        let quorums = epochs.get_quorums();
        let owner = config.compute_log_owner();
        let log_random = StdRng::from_rng(&mut random);
        let (log, blocks) = Log::recover(disk, owner, config.start.height, log_random)?;
        let mut node = Self {
            now,
            wall_time: WallTime(0),
            block_clock: BlockClock::new(quorums, random.random(), now),
            peers: quorums.all().without(config.replica),
            log,
            chain: Chain::new(config.start, blocks),
            batches: BatchStore::default(),
            epochs,
            engine: None,
            inputs: Vec::new(),
            outbox: Outbox::default(),
            last_finalization: None,
            pacemaker: Pacemaker::new(config.replica, quorums, config.timeouts, now),
            rejoin: Rejoin::new(random.random(), now),
            proposal: None,
            verification: None,
            early_check: None,
            certifications: Vec::new(),
            fetcher: Fetcher::default(),
            fetches: Vec::new(),
            peer_limits: vec![PeerLimits::new(now); quorums.replica_count],
            quorum_delay: Duration::ZERO,
            is_draining: false,
            rejected_frame_count: 0,
            announcement: (Header::default(), now),
            equivocator: None,
            actions: Vec::new(),
            config,
            random,
        };
        if let Some(record) = node.log.get_journal().get_epoch() {
            node.start_engine(&record)?;
        }
        Ok(node)
    }

    /// Returns a reading of the block clock, once it is synchronized.
    pub fn read_block_clock(&self) -> Option<BlockClockReading> {
        self.block_clock.get_reading(self.now)
    }

    /// Sets the time of the following calls.
    pub fn set_time(&mut self, now: Instant, wall_time: WallTime) {
        (self.now, self.wall_time) = (now, wall_time);
    }

    pub fn handle_command(&mut self, command: Command) -> Result<(), Error> {
        match command {
            Command::Acknowledge(height) => self.chain.acknowledge_blocks(height),
            Command::Prune(height) => self.chain.prune_blocks(height, &mut self.log),
            Command::SkipTo(block, memberships) => {
                memberships.into_iter().try_for_each(|next| self.epochs.add_membership(next))?;
                self.chain.skip_to(block);
            }
            Command::ScheduleMembership(membership) => self.epochs.add_membership(membership)?,
            Command::SetBlockInterval(interval) => self.pacemaker.set_block_interval(interval),
            Command::SetAvoidedLeaders(replicas) => self.pacemaker.suspicion.set_avoided(replicas),
            Command::SetDraining(is_draining) => self.is_draining = is_draining,
            Command::SetQuorumDelay(delay) => self.quorum_delay = delay,
            Command::SetEquivocating(is_on) => self.equivocator = is_on.then(Equivocator::default),
            Command::StartLogSegment => self.log.request_segment(),
        }
        Ok(())
    }

    /// See [`Handle::add_batch`](crate::Handle::add_batch).
    pub fn add_batch(&mut self, batch: &RequestBatch) {
        self.batches.add_batch(batch, self.now);
    }

    pub fn handle_work(&mut self) {
        self.pacemaker.record_work(self.now);
    }

    /// Returns whether another notification of work would change nothing yet.
    pub fn has_work(&self) -> bool {
        self.pacemaker.has_work()
    }

    pub fn handle_write_completion(&mut self) {
        self.log.complete_write();
        self.pacemaker.write_latency.record_completion(self.now);
    }

    /// Processes everything that was passed in, and returns the actions to perform.
    pub fn process_inputs(&mut self) -> Result<impl Iterator<Item = Action>, Error> {
        self.run_until_stalled()?;
        let mut inputs = std::mem::take(&mut self.inputs);
        inputs.sort_by_key(Input::get_priority);
        for input in inputs.drain(..) {
            if self.pass_to_engine(input) {
                self.run_until_stalled()?;
            }
        }
        self.inputs = inputs;
        // Only now, so that a replica that was paused does not act on a view that is long over.
        self.poll_block_clock();
        self.poll_rejoin();
        self.poll_timeout();
        self.run_until_stalled()?;
        if let Some(write) = self.log.start_write() {
            self.pacemaker.write_latency.record_start(self.now);
            self.actions.push(Action::Write(write));
        }
        self.send_due_frames();
        Ok(self.actions.drain(..))
    }

    /// Runs the engine and answers its requests, until neither has more to do.
    fn run_until_stalled(&mut self) -> Result<(), Error> {
        loop {
            self.run_engine();
            while let Some(finalization) = self.outbox.release_finalization(&self.log) {
                self.apply_finalization(finalization);
            }
            let has_started_epoch = self.start_next_epoch()?;
            while let Some(block) = self.chain.deliver_next(&mut self.log)? {
                self.actions.push(Action::Deliver(block));
            }
            if !self.answer_requests() && !has_started_epoch {
                return Ok(());
            }
        }
    }

    fn run_engine(&mut self) {
        let Some(engine) = &mut self.engine else { return };
        let events = engine.process_inputs(self.now);
        let position = engine.get_position();
        self.pacemaker.update_views(position, engine.get_finalized_position(), self.now);
        for event in events {
            self.handle_event(position.epoch, event);
        }
    }

    fn handle_event(&mut self, epoch: u64, event: Event) {
        match event {
            Event::Send { channel: Channel::Vote, bytes, .. } => {
                self.outbox.add_vote(epoch, bytes, &mut self.log);
            }
            Event::Send { channel: Channel::Resolver, recipients, bytes } => {
                self.outbox.add_resolver_message(epoch, recipients, bytes);
            }
            // The outbox and the summaries spread certificates more cheaply than the engine does.
            Event::Send { channel: Channel::Certificate, .. } | Event::Certified { .. } => {}
            Event::Certificate(statement, bytes) => {
                self.outbox.add_certificate(epoch, statement, bytes);
            }
            Event::Propose(request) => self.proposal = Some(Proposal::new(request)),
            Event::Verify(request) => self.start_verification(request),
            Event::Certify(request) => self.certifications.push(request),
            Event::Misbehaved(replica) => {
                self.reject_frame(replica, PeerError::InvalidEngineMessage)
            }
        }
    }

    fn apply_finalization(&mut self, finalization: Finalization) {
        let last = self.last_finalization.as_ref();
        if last.is_none_or(|last| last.position < finalization.position) {
            self.chain.finalize_block(finalization.digest);
            self.last_finalization = Some(finalization);
        }
    }

    /// Replaces the engine if a later epoch can start, and returns whether it did.
    fn start_next_epoch(&mut self) -> Result<bool, Error> {
        let Some((origin, keys)) = self.epochs.find_next(&self.chain) else { return Ok(false) };
        tracing::info!(origin.epoch, height = %origin.genesis.height, "starting an epoch");
        let last = self.last_finalization.as_ref();
        let closing = last.filter(|last| last.position.epoch + 1 == origin.epoch);
        let closing_certificate = closing.map(|last| last.certificate.clone());
        let record = EpochRecord { origin, keys, closing_certificate };
        self.engine = None;
        self.log.get_journal().start_epoch(record.clone());
        self.start_engine(&record)?;
        Ok(true)
    }

    fn start_engine(&mut self, record: &EpochRecord) -> Result<(), Error> {
        let journal = self.log.get_journal().clone();
        let random = StdRng::from_rng(&mut self.random);
        self.engine = Some(Engine::start(&self.config, record, journal, random, self.now)?);
        self.epochs.set_running(record.origin);
        if record.origin.genesis.height > self.chain.get_delivered().height {
            self.chain.finalize_block(record.origin.genesis.digest);
        }
        Ok(())
    }

    fn poll_block_clock(&mut self) {
        self.block_clock.observe_block(self.chain.get_delivered().time, self.now);
        if let Some(token) = self.block_clock.poll_round(self.now, self.wall_time) {
            self.send_messages(self.peers, vec![Message::ClockRequest { token }]);
        }
    }

    fn poll_rejoin(&mut self) {
        if let Some(engine) = &self.engine {
            let (observed, finalized) =
                (engine.get_observed_position(), engine.get_finalized_position());
            let timeout = self.config.timeouts.rejoin;
            self.rejoin.update_state(
                self.epochs.get_quorums(),
                observed,
                finalized,
                timeout,
                self.now,
            );
        }
        if let Some((recipients, nonce)) = self.rejoin.poll_probe(self.peers, self.now) {
            self.send_messages(recipients, vec![Message::Probe { nonce }]);
        }
    }

    fn poll_timeout(&mut self) {
        if self.epochs.get_last_height().is_some() {
            // Short views bring a scheduled membership into force soon, even without requests.
            self.pacemaker.record_activity(self.now);
        }
        if self.may_sign()
            && self.pacemaker.poll_nullify(self.create_header(), self.now)
            && let Some(engine) = &mut self.engine
        {
            engine.time_out_view();
        }
    }

    /// Guards everything that can make the engine sign.
    fn may_sign(&self) -> bool {
        self.rejoin.is_complete()
            && self.block_clock.is_synchronized()
            && self.engine.as_ref().is_some_and(Engine::is_member)
    }

    /// Returns when to call [`Self::process_inputs`] again if there is no input.
    pub fn get_deadline(&self) -> Instant {
        let deadlines = [
            self.engine.as_ref().and_then(Engine::get_deadline),
            Some(self.pacemaker.get_deadline()),
            Some(self.block_clock.get_deadline()),
            self.rejoin.get_deadline(),
            self.fetcher.get_deadline(),
            self.get_proposal_deadline(),
            self.get_verification_deadline(),
            self.get_announcement_deadline(),
            self.get_vote_repeat_deadline(),
        ];
        // A deadline that has passed was either acted on, or also waits for an input.
        let future = deadlines.into_iter().flatten().filter(|&deadline| deadline > self.now);
        future.fold(self.now + self.config.timeouts.max_view, Ord::min)
    }

    pub fn get_status(&self) -> Status {
        let header = self.create_header();
        let needs_checkpoint =
            self.chain.get_first_absent().is_some_and(|digest| self.fetcher.is_exhausted(digest));
        Status {
            is_voting: self.may_sign() && self.chain.has_all_blocks() && !needs_checkpoint,
            epoch: header.position.epoch,
            view: header.position.view,
            leader: self.engine.as_ref().map(|_| self.pacemaker.get_leader()),
            finalized_height: self.chain.get_finalized_height(),
            needs_checkpoint,
            voters: self.list_recent_voters(),
            skipped_leaders: self.pacemaker.suspicion.compute_skipped(header),
            block_clock: self.read_block_clock(),
            expanded_count: self.batches.expanded_count,
            missed_count: self.batches.missed_count,
            rejected_frame_count: self.rejected_frame_count,
            view_timeout: self.pacemaker.get_timeout(),
            ordering_delay: self.pacemaker.get_ordering_delay(),
            acknowledged_time: self.block_clock.get_acknowledged_time(),
            timeout_count: self.pacemaker.get_timeout_count(),
            sync_count: self.log.get_durable_write(),
            written_bytes: self.log.get_written_bytes(),
        }
    }
}
