//! The coordinator: everything a replica does with digests, and nothing with object bytes.
//!
//! It is two state machines, which can run on two threads and exchange batches of events.
//! [`OrderingHalf`] has `admission`, which pools requests, proposes blocks and checks proposals, and
//! the replicated `state`. [`TrackingHalf`] follows the ordered requests. It only routes: each of its
//! sub-protocols is a component with private state.
//!
//! | Component | Job |
//! |---|---|
//! | `tracker` | Executes and certifies ordered requests, and starts substitutes |
//! | `checkpointer` | Builds checkpoints and votes on them |
//! | `history` | Keeps ordered requests and outcomes on disk, and serves them |
//! | `replicator` | Keeps checkpointed versions on this replica's disks |
//! | `state_sync` | Downloads a checkpoint from peers |
//! | `detector` | Suspects peers, reports them for demotion, and probes demoted ones |
//! | `loss_detector` | Finds objects of which no replica has a copy |
//! | `announcer` | Sends heartbeats and the directory of workers |
//! | `monitor` | Tells operators whether requests are served, whose, and which replicas have recovered |
//!
//! A component reads the shared `Context`, and writes actions and events to the `Outbox`. It never
//! calls another component, so a test needs only those two values.

mod admission;
mod announcer;
mod checkpointer;
mod clock;
mod common_checkpoint;
mod context;
mod descriptor;
mod detector;
mod exchange;
mod history;
mod interface;
mod job;
mod listed_objects;
mod loss_detector;
mod monitor;
mod ordering;
mod outbox;
mod peers;
mod prefetching;
mod query;
mod receipt_queue;
mod repeat_window;
mod replicator;
mod request_summary;
mod routing;
mod state;
mod state_sync;
mod subscribers;
mod superseded_losses;
#[cfg(test)]
mod testing;
mod tracker;
mod workers;

use std::collections::BTreeSet;
use std::sync::Arc;

use selex_service::Service;
use selex_types::{AbortVoteState, Height, Now, StableCheckpoint, StoredHistory};

pub use admission::{
    BatchContext, DecodedBlock, InvalidRequest, LOADED_BLOCK_INTERVAL, MAX_BLOCK_INTERVAL,
    PlannedBatch, UnverifiedRequest, VerifiedRequest, are_requests_signed, decode_batch,
    verify_requests,
};
use admission::{PlannedRequest, SharedRequest};
use announcer::Announcer;
pub use announcer::HEARTBEAT_INTERVAL;
use checkpointer::Checkpointer;
use clock::TimerClock;
use common_checkpoint::CommonCheckpoint;
use context::{Context, TrackedState};
use detector::{FailureDetector, Observation, Prober, VoteReviewer};
pub use exchange::{OrderingEvents, TrackingEvents};
use exchange::{OrderingStatus, Progress, TrackingEvent};
use history::History;
pub use history::{HistoryRead, HistoryReadOutput, HistoryRetention};
pub use interface::*;
pub use job::{Job, JobOutput};
use loss_detector::LossDetector;
pub use monitor::TrafficReport;
use monitor::{ClaimMonitor, HolderMonitor, ProgressMonitor, RecoveryMonitor, TrafficMonitor};
pub use ordering::{BlockVerdict, OrderingAction, OrderingHalf, OrderingInput};
use outbox::{Event, Outbox};
use replicator::{Replicator, ScrubTracker};
pub use state::{RecordReplayer, ReplayTask, check_outcome};
use state_sync::StateSync;
use tracker::{RequestLog, RequestTracker};
pub use tracker::{TaskBatch, list_block_tasks};

/// The state machine that has ordered requests executed, certified and checkpointed.
pub struct TrackingHalf {
    context: Context,
    outbox: Outbox,
    clock: TimerClock,
    /// The ordering half's latest status.
    ordering: Box<OrderingStatus>,
    /// The installed checkpoints that the ordering half has not yet adopted.
    unconfirmed_install_count: u32,
    /// That of the last [`exchange::Progress`].
    reported_height: Height,
    drain_causes: BTreeSet<DrainCause>,

    tracker: RequestTracker,
    checkpointer: Checkpointer,
    common_checkpoint: CommonCheckpoint,
    history: History,
    replicator: Replicator,
    scrubs: ScrubTracker,
    loss_detector: LossDetector,
    state_sync: StateSync,
    detector: FailureDetector,
    prober: Prober,
    vote_reviewer: VoteReviewer,
    announcer: Announcer,
    progress: ProgressMonitor,
    recovery: RecoveryMonitor,
    holders: HolderMonitor,
    claims: ClaimMonitor,
    traffic: TrafficMonitor,
}

impl TrackingHalf {
    /// Starts from the stable checkpoint on disk. Without one, it gets one from its peers.
    pub fn new(
        config: CoordinatorConfig,
        service: Arc<dyn Service>,
        stable: Option<StableCheckpoint>,
        history: StoredHistory,
        now: Now,
    ) -> Self {
        let has_state = stable.is_some();
        let stable = stable
            .unwrap_or_else(|| StableCheckpoint::from_genesis(config.create_empty_snapshot()));
        let state = TrackedState::new(stable.snapshot.clone());
        let context = Context {
            has_state,
            ..Context::new(config, service.get_max_logic_version(), state, now)
        };
        let mut coordinator = Self {
            outbox: Outbox::new(context.get_peer_ids()),
            clock: TimerClock::new(now.local),
            ordering: Box::default(),
            unconfirmed_install_count: 0,
            reported_height: context.state.position.height,
            drain_causes: BTreeSet::new(),
            tracker: RequestTracker::new(&context, history.fingerprints),
            checkpointer: Checkpointer::new(stable),
            common_checkpoint: CommonCheckpoint::default(),
            history: History::new(
                service.clone(),
                &context.config,
                history.entries,
                history.free_bytes,
            ),
            replicator: Replicator::new(&context),
            scrubs: ScrubTracker::default(),
            loss_detector: LossDetector::default(),
            state_sync: StateSync::default(),
            detector: FailureDetector::new(&context),
            prober: Prober::default(),
            vote_reviewer: VoteReviewer::default(),
            announcer: Announcer::default(),
            progress: ProgressMonitor::new(&context),
            recovery: RecoveryMonitor::new(&context),
            holders: HolderMonitor::default(),
            claims: ClaimMonitor::new(&context),
            traffic: TrafficMonitor::new(&context, service),
            context,
        };
        coordinator.context.suspicion =
            coordinator.detector.compute_suspicion(&coordinator.context);
        coordinator.update_membership();
        if has_state {
            coordinator.anchor_history();
        }
        coordinator.queue_repairs();
        coordinator
    }

    /// Continues from the last [`Action::SaveAbortVotes`] of an earlier process.
    pub fn with_abort_votes(mut self, state: AbortVoteState) -> Self {
        self.tracker.restore_vote_state(state);
        self
    }

    /// Returns what to save for [`Self::with_abort_votes`] in place of any running save, if the
    /// process is ending. No input may follow.
    pub fn compute_final_abort_votes(&self) -> AbortVoteState {
        self.tracker.compute_final_vote_state()
    }

    /// Handles one input. [`Self::drain_actions`] returns its effects.
    pub fn handle_input(&mut self, now: Now, input: Input) {
        let Self { context, outbox, .. } = self;
        context.now = self.clock.advance_to(now.local);
        context.block_clock = now.block;
        outbox.now = context.now;
        match input {
            Input::Tick => self.handle_tick(),
            Input::Ordering(events) => {
                events.0.into_iter().for_each(|event| self.handle_ordering_event(event))
            }
            Input::Peer { sender, message } => self.handle_peer_message(sender, message),
            Input::PeerConnected { peer, nonce_seed } => {
                self.recovery.record_connection(context, peer, nonce_seed)
            }
            Input::PeerError { sender, error } => outbox.reject_input(sender, error),
            Input::WorkerJoined(info) => self.handle_worker_joined(info),
            Input::WorkerLeft(worker) => self.handle_worker_left(worker),
            Input::WorkersConfigured(workers) => self.set_expected_workers(workers),
            Input::Draining(cause, is_draining) => self.set_draining(cause, is_draining),
            Input::AbortVotesSaved => {
                let deferred_events = self.tracker.handle_votes_saved(outbox);
                self.handle_worker_events(deferred_events)
            }
            Input::WorkerEvents(events) => self.handle_worker_events(events),
            Input::JobFinished(output) => self.handle_job_output(output),
            Input::HistoryWritten(written) => self.handle_history_written(written),
            Input::HistoryRead(output) => self.history.handle_read(outbox, *output, context.now),
            Input::Scrub(event) => self.handle_scrub_event(event),
            Input::CheckpointSaved(_) => self.handle_checkpoint_saved(),
        }
        self.route_events();
    }

    /// Checks the timers for which a tick is too coarse, at the time of the last input. Call it when
    /// no input is queued, so that no timeout precedes its answer.
    pub fn handle_timeouts(&mut self) {
        self.tracker.handle_timeouts(&self.context, &mut self.outbox);
        self.route_events();
    }

    /// Returns the effects of the calls since the last drain, in the order to carry them out.
    pub fn drain_actions(&mut self) -> Vec<Action> {
        let Self { context, outbox, tracker, .. } = self;
        let height = context.state.position.height;
        if std::mem::replace(&mut self.reported_height, height) != height
            || !outbox.progress.finished.is_empty()
        {
            let load_corrections_us = tracker.compute_load_corrections(context);
            let progress =
                Progress { height, load_corrections_us, ..std::mem::take(&mut outbox.progress) };
            outbox.send_to_ordering(TrackingEvent::Progress(progress));
        }
        let mut actions = outbox.drain(context.now);
        if let Some(index) = actions.iter().position(|action| matches!(action, Action::Restart(_)))
        {
            actions.insert(index, Action::SaveFinalAbortVotes(tracker.compute_final_vote_state()));
        }
        actions
    }

    /// Takes back the buffer of [`Self::drain_actions`], so that the next round need not allocate one.
    pub fn reuse_actions(&mut self, mut actions: Vec<Action>) {
        actions.clear();
        self.outbox.spare_actions = actions;
    }

    fn handle_tick(&mut self) {
        self.update_quorum_delay();
        self.context.mean_load_us = self.tracker.get_mean_load_us();
        self.context.idle_capacity = self.tracker.compute_idle_capacity(&self.context);
        self.context.suspicion = self.detector.compute_suspicion(&self.context);
        self.assign_buckets_if_due();
        self.update_dataset_holders();
        self.update_monitors();
        let (recovery, nonce) = (self.get_recovery_status(), self.recovery.get_unordered_nonce());
        self.scrubs.handle_tick(&self.context, recovery.is_complete());
        self.announcer.send_announcements(
            &self.context,
            &mut self.outbox,
            recovery,
            nonce,
            self.ordering.ordering_delay,
        );
        self.tracker.handle_tick(&self.context, &mut self.outbox, self.ordering.window_cost_us);
        let pending = self.checkpointer.get_pending();
        self.vote_reviewer.conclude_reviews(&self.context, &mut self.outbox, pending);
        self.route_events();
        self.detector.report_peers(&self.context, &mut self.outbox);
        self.prober.handle_tick(&self.context, &mut self.outbox, self.tracker.get_log());
        self.advance_checkpoints();
        self.advance_history();
        self.replicator.start_repairs(&self.context, &mut self.outbox);
        self.advance_loss_detection();
        self.state_sync.request_certificates(&self.context, &mut self.outbox);
        self.advance_transfer();
        self.common_checkpoint.handle_tick(&self.context);
        self.send_conditions();
    }

    fn update_quorum_delay(&mut self) {
        let Self { context, outbox, ordering, .. } = self;
        let delay = context.peers.compute_quorum_delay(ordering.ordering_delay, context.now);
        if std::mem::replace(&mut context.quorum_delay, delay) != delay {
            outbox.send_to_agreement(AgreementCommand::SetQuorumDelay(delay));
        }
    }

    /// Delivers the components' events.
    fn route_events(&mut self) {
        while let Some(event) = self.outbox.pop_event() {
            match event {
                Event::Observed(peer, observation) => {
                    self.detector.record_observation(&self.context, peer, observation);
                }
                Event::LossCleared(object) => {
                    self.tracker.prune_lost_inputs(self.loss_detector.get_lost_versions());
                    // Its persist jobs have skipped the object.
                    self.replicator
                        .invalidate_bucket(self.context.state.placement.get_bucket(object));
                    self.recovery.restart_recovery();
                }
                Event::RecordsNeeded(base) => self.history.read_outcomes(&mut self.outbox, base),
                Event::RecordsRead(base, records) => {
                    self.tracker.set_recorded_outcomes(base, records)
                }
                Event::LossCertified(key) => {
                    self.loss_detector.search_version(&self.context, self.tracker.get_log(), key);
                }
            }
        }
    }
}
