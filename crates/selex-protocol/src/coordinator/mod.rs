//! The coordinator: everything a replica does with digests, and nothing with object bytes.
//!
//! [`Coordinator`] only routes. Each sub-protocol is a component with private state:
//!
//! | Component | Job |
//! |---|---|
//! | `admission` | Pools requests, proposes blocks and judges proposals |
//! | `tracker` | Executes and certifies ordered requests, and starts substitutes |
//! | `checkpointer` | Builds checkpoints and votes on them |
//! | `history` | Keeps ordered requests and outcomes on disk, and serves them |
//! | `replicator` | Keeps checkpointed versions on this replica's disks |
//! | `state_sync` | Downloads a checkpoint from peers |
//! | `detector` | Suspects peers, and reports them for demotion |
//! | `loss_detector` | Finds objects of which no replica has a copy |
//! | `announcer` | Sends heartbeats and the directory of workers |
//! | `monitor` | Tells operators whether requests are served, whose, and which replicas have recovered |
//!
//! A component reads the shared `Context`, and writes actions and events to the `Outbox`. It never
//! calls another component, so a test needs only those two values.

mod admission;
mod announcer;
mod checkpointer;
mod context;
mod detector;
mod history;
mod interface;
mod job;
mod logic_version;
mod loss_detector;
mod monitor;
mod outbox;
mod peers;
mod prefetching;
mod query;
mod replicator;
mod routing;
mod state;
mod state_sync;
#[cfg(test)]
mod testing;
mod tracker;
mod workers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selex_service::Service;
use selex_types::{
    Block, ControlState, DecodeError, Height, LocalTime, Now, Sequence, ServerMessage, Snapshot,
    StableCheckpoint, StoredHistory,
};

use admission::{Admission, PlannedRequest};
pub use admission::{
    DecodedBlock, InvalidRequest, LOADED_BLOCK_INTERVAL, UnverifiedRequest, VerifiedRequest,
    are_requests_signed, verify_requests,
};
use announcer::Announcer;
use checkpointer::Checkpointer;
use context::Context;
use detector::{FailureDetector, Observation};
use history::History;
pub use history::{HistoryRead, HistoryReadOutput, HistoryRetention};
pub use interface::*;
pub use job::{Job, JobOutput};
use loss_detector::LossDetector;
pub use monitor::TrafficReport;
use monitor::{ProgressMonitor, RecoveryMonitor, TrafficMonitor};
use outbox::{Event, Outbox};
use replicator::{Replicator, ScrubTracker};
use state::ReplicatedState;
pub use state::{RecordReplayer, ReplayTask, check_outcome};
use state_sync::StateSync;
use tracker::{RequestLog, RequestTracker};

/// The local clock advances by at most this much between two inputs, so that a pause of this
/// replica does not look like a timeout of all the others.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(30);

/// The state machine of one replica's coordinator.
pub struct Coordinator {
    context: Context,
    outbox: Outbox,
    last_input_at: LocalTime,
    /// The applied blocks after the stable checkpoint, to apply again after a state sync.
    blocks: VecDeque<Block>,

    admission: Admission,
    tracker: RequestTracker,
    checkpointer: Checkpointer,
    history: History,
    replicator: Replicator,
    scrubs: ScrubTracker,
    loss_detector: LossDetector,
    state_sync: StateSync,
    detector: FailureDetector,
    announcer: Announcer,
    progress: ProgressMonitor,
    recovery: RecoveryMonitor,
    traffic: TrafficMonitor,
}

impl Coordinator {
    /// Starts from the stable checkpoint on disk. Without one, the coordinator gets a checkpoint
    /// from its peers and then emits [`AgreementCommand::SkipTo`].
    pub fn new(
        config: CoordinatorConfig,
        service: Arc<dyn Service>,
        stable: Option<StableCheckpoint>,
        history: StoredHistory,
        now: Now,
    ) -> Result<Self, DecodeError> {
        let has_state = stable.is_some();
        let stable = stable.unwrap_or_else(|| {
            let control = ControlState::new(config.parameters.clone(), config.membership.clone());
            StableCheckpoint::from_genesis(Snapshot::create_genesis(control, Sequence(0), [], []))
        });
        let state = ReplicatedState::decode(stable.snapshot.clone())?;
        let context = Context {
            has_state,
            ..Context::new(config, service.get_max_logic_version(), state, now)
        };
        let mut coordinator = Self {
            outbox: Outbox::new(context.get_peer_ids()),
            last_input_at: now.local,
            blocks: VecDeque::new(),
            admission: Admission::new(service.clone()),
            tracker: RequestTracker::new(&context, history.fingerprints),
            checkpointer: Checkpointer::new(stable),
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
            announcer: Announcer::default(),
            progress: ProgressMonitor::new(&context),
            recovery: RecoveryMonitor::new(&context),
            traffic: TrafficMonitor::new(&context, service),
            context,
        };
        coordinator.update_membership();
        if has_state {
            coordinator.anchor_history();
        }
        let demoted = coordinator.context.state.control.get_demoted();
        coordinator.outbox.send_to_agreement(AgreementCommand::AvoidLeaders(demoted));
        coordinator.queue_repairs();
        Ok(coordinator)
    }

    /// Handles one input. [`Self::drain_actions`] returns its effects.
    pub fn handle_input(&mut self, now: Now, input: Input) {
        self.advance_clock(now);
        let Self { context, outbox, admission, .. } = self;
        match input {
            Input::Tick => self.handle_tick(),
            Input::Submit(mut submissions) => {
                self.history.refuse_over_share(outbox, &mut submissions);
                admission.handle_submissions(context, outbox, submissions)
            }
            Input::Poll { connection, id, request_digest, deadline } => {
                admission.handle_poll(context, outbox, connection, (id, request_digest, deadline));
            }
            Input::GetTime(connection) if context.is_voting => {
                let time = context.block_clock.max(context.state.position.time);
                outbox.send_to_client(connection, ServerMessage::Time(time));
            }
            Input::GetTime(_) => {}
            Input::Peer { sender, message } => self.handle_peer_message(sender, message),
            Input::PeerError { sender, error } => outbox.reject_input(sender, error),
            Input::Block(block) => self.handle_block(block),
            Input::Voting(is_voting) => context.is_voting = is_voting,
            Input::WorkerJoined(info) => self.handle_worker_joined(info),
            Input::WorkerLeft(worker) => self.handle_worker_left(worker),
            Input::WorkerEvents(events) => self.handle_worker_events(events),
            Input::JobFinished(output) => self.handle_job_output(output),
            Input::HistoryWritten(written) => self.handle_history_written(written),
            Input::HistoryRead(output) => self.history.handle_read(outbox, *output, context.now),
            Input::CheckpointSaved(_) => self.handle_checkpoint_saved(),
        }
        self.route_events();
    }

    /// Returns the submitted requests whose signatures must be checked, and answers the others.
    /// One that is pooled or was ordered counts as a poll.
    pub fn filter_new_requests(
        &mut self,
        now: Now,
        connection: ConnectionId,
        requests: Vec<UnverifiedRequest>,
    ) -> Vec<UnverifiedRequest> {
        self.advance_clock(now);
        let Self { context, outbox, admission, .. } = self;
        let new_requests = admission.filter_new_requests(context, outbox, connection, requests);
        self.route_events();
        new_requests
    }

    /// Returns the effects of the calls since the last drain, in the order to carry them out.
    pub fn drain_actions(&mut self) -> Vec<Action> {
        self.outbox.drain()
    }

    /// Returns the height of the last applied block.
    pub fn get_applied_height(&self) -> Height {
        self.context.state.position.height
    }

    fn advance_clock(&mut self, now: Now) {
        let context = &mut self.context;
        context.now =
            context.now + now.local.duration_since(self.last_input_at).min(MAX_CLOCK_STEP);
        context.block_clock = now.block;
        self.last_input_at = now.local;
    }

    fn handle_tick(&mut self) {
        self.context.peers.refill_budgets();
        self.context.suspicion = self.detector.compute_suspicion(&self.context);
        self.assign_buckets_if_due();
        self.update_monitors();
        let (recovery, nonce) = (self.get_recovery_status(), self.recovery.get_unordered_nonce());
        self.announcer.send_announcements(&self.context, &mut self.outbox, recovery, nonce);
        let window_cost_us = self.admission.get_window_cost_us(&self.context);
        self.tracker.handle_tick(&self.context, &mut self.outbox, window_cost_us);
        self.route_events();
        self.detector.report_peers(&self.context, &mut self.outbox);
        self.advance_checkpoints();
        self.advance_history();
        self.replicator.start_repairs(&self.context, &mut self.outbox);
        self.advance_loss_detection();
        self.state_sync.request_certificates(&self.context, &mut self.outbox);
        self.advance_transfer();
        self.admission.handle_tick(&self.context, &mut self.outbox, self.tracker.get_log());
    }

    /// Delivers the components' events, and publishes the failure detector's conclusions.
    fn route_events(&mut self) {
        while let Some(event) = self.outbox.pop_event() {
            match event {
                Event::Observed(peer, observation) => {
                    self.detector.record_observation(&self.context, peer, observation);
                }
                Event::Executed { client, declared_us, measured_us } => {
                    self.admission.record_execution(
                        client,
                        declared_us,
                        measured_us,
                        self.context.now,
                    );
                }
                Event::Subscribed { sequence, connection, has_polled } => {
                    self.tracker.add_subscriber(&mut self.outbox, sequence, connection, has_polled);
                }
            }
        }
        if self.detector.is_outdated() {
            self.context.suspicion = self.detector.compute_suspicion(&self.context);
        }
    }
}
