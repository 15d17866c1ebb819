//! Follows each ordered request until a stable checkpoint covers it.
//!
//! It gives tasks to this replica's workers, counts receipts, replies to clients, and makes
//! substitutes execute what stays uncertified. Other components read its [`RequestLog`].

mod aborts;
mod balancing;
mod certification;
mod early_receipts;
mod escalation;
mod exceptions;
mod execution;
mod fingerprints;
mod idle_capacity;
mod interruptions;
mod loads;
mod log;
mod loss_votes;
mod lost_inputs;
mod object_votes;
mod prediction;
mod prefetching;
mod receipt_queries;
mod receipts;
mod recorded_outcomes;
mod replies;
mod sequence_set;
mod silent_workers;
mod speculation;
mod statements;
mod stored_blocks;
mod substitution;
mod tally;
mod task;
mod task_batch;
mod tracking;
mod vote_state;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use selex_types::{
    LocalTime, OutcomeBuffer, OutcomeFingerprint, OwnerTable, ReplicaId, Sequence, WorkerId,
};

use super::exchange::ReplyTarget;
use super::{Action, ConnectionId, Context, Job, Outbox};
use crate::RandomHashMap;
use early_receipts::EarlyReceipts;
pub(super) use exceptions::PreservedObjects;
use fingerprints::Fingerprints;
pub(super) use idle_capacity::IdleCapacity;
pub(super) use log::{RequestLog, StoredRequest};
pub use stored_blocks::list_block_tasks;
pub use task_batch::TaskBatch;

/// With more open requests, their timers are checked less often. Otherwise the checks of a backlog
/// would take the time that is needed to drain it.
const SCANNED_REQUESTS_PER_TICK: usize = 1024;

pub(super) struct RequestTracker {
    log: RequestLog,
    outcomes: OutcomeBuffer,
    /// For the encoding of a worker's outcome.
    encoding_buffer: Vec<u8>,
    early_receipts: EarlyReceipts,
    /// Only the connections whose options are not the default.
    reply_targets: RandomHashMap<ConnectionId, ReplyTarget>,
    receipt_queries: receipt_queries::ReceiptQueries,
    /// The certified tallies of the requests that are applied again after a state sync, in order.
    retained_tallies: VecDeque<(Sequence, tally::Tally)>,
    fingerprints: Fingerprints,
    recorded_outcomes: recorded_outcomes::RecordedOutcomes,
    loads: loads::WorkerLoads,
    mean_loads: balancing::MeanLoads,
    /// For each replica, which of its workers is expected to execute a bucket's requests.
    owners: Vec<OwnerTable>,
    /// The requests whose execution is running.
    running: sequence_set::SequenceSet,
    silent_workers: silent_workers::SilentWorkers,
    speculations: speculation::Speculations,
    /// The requests that a worker has been told to predict.
    predicted_requests: BTreeSet<(Sequence, WorkerId)>,
    statements: statements::Statements,
    interruptions: BTreeMap<Sequence, interruptions::Interruption>,
    next_interruption_check_at: LocalTime,
    lost_inputs: BTreeMap<Sequence, lost_inputs::LostInput>,
    /// The last request that [`Self::check_for_returned_inputs`] has checked.
    last_checked_for_return: Sequence,
    loss_votes: loss_votes::LossVotes,
    next_object_vote_at: LocalTime,
    aborts: aborts::Aborts,
    vote_state: vote_state::VoteState,
    ticks_until_scan: usize,
    /// Requests with the times of their first receipts, oldest first.
    hedge_timers: VecDeque<(LocalTime, Sequence)>,
}

impl RequestTracker {
    /// `fingerprints` are of the outcomes that were certified before this start.
    pub fn new(context: &Context, fingerprints: Vec<OutcomeFingerprint>) -> Self {
        let replica_count = context.quorums.replica_count;
        Self {
            log: RequestLog::new(context.state.position.sequence, replica_count),
            outcomes: OutcomeBuffer::default(),
            encoding_buffer: Vec::new(),
            early_receipts: EarlyReceipts::new(replica_count),
            reply_targets: RandomHashMap::default(),
            receipt_queries: receipt_queries::ReceiptQueries::default(),
            retained_tallies: VecDeque::new(),
            loads: loads::WorkerLoads::default(),
            mean_loads: balancing::MeanLoads::new(context),
            owners: OwnerTable::create_tables(
                context.quorums,
                context.config.parameters.bucket_count,
            ),
            running: sequence_set::SequenceSet::default(),
            silent_workers: silent_workers::SilentWorkers::default(),
            speculations: speculation::Speculations::default(),
            predicted_requests: BTreeSet::new(),
            statements: statements::Statements::default(),
            interruptions: BTreeMap::new(),
            next_interruption_check_at: LocalTime::default(),
            lost_inputs: BTreeMap::new(),
            last_checked_for_return: Sequence(0),
            loss_votes: loss_votes::LossVotes::default(),
            next_object_vote_at: LocalTime::default(),
            aborts: aborts::Aborts::default(),
            vote_state: vote_state::VoteState::default(),
            fingerprints: Fingerprints::new(fingerprints),
            recorded_outcomes: recorded_outcomes::RecordedOutcomes::default(),
            ticks_until_scan: 0,
            hedge_timers: VecDeque::new(),
        }
    }

    pub fn get_log(&self) -> &RequestLog {
        &self.log
    }

    /// Returns the fingerprints of the outcomes that were certified since the last call.
    pub fn take_fingerprints(&mut self) -> Vec<OutcomeFingerprint> {
        self.fingerprints.take_unwritten()
    }

    /// Checks the timers for which a tick is too coarse.
    pub fn handle_timeouts(&mut self, context: &Context, outbox: &mut Outbox) {
        self.check_silent_workers(context, outbox);
        self.check_hedge_timers(context, outbox);
    }

    /// Checks timers. `window_cost_us` is the uncertified work at which a proposer stops.
    pub fn handle_tick(&mut self, context: &Context, outbox: &mut Outbox, window_cost_us: u64) {
        for (owners, workers) in self.owners.iter_mut().zip(context.peers.iter_workers()) {
            owners.set_workers(workers);
        }
        self.handle_timeouts(context, outbox);
        self.ticks_until_scan = match self.ticks_until_scan {
            0 => {
                self.check_open_requests(context, outbox, window_cost_us)
                    / SCANNED_REQUESTS_PER_TICK
            }
            count => count - 1,
        };
        self.list_blocked_requests(context, outbox);
        self.receipt_queries.send_queries(outbox, &self.log);
        self.mean_loads.handle_tick(context, &self.log);
        self.discard_old_speculations(context, outbox);
        self.advance_interruptions(context, outbox);
        self.statements.send_announcement(context, outbox, &self.log);
    }

    /// Drops the buffered receipts of a replica that was replaced.
    pub fn remove_peer(&mut self, peer: ReplicaId) {
        self.early_receipts.remove_peer(peer);
    }

    /// Removes the requests through `last`, which a stable checkpoint covers.
    pub fn discard_through(&mut self, context: &Context, outbox: &mut Outbox, last: Sequence) {
        // Later tasks must not wait for an execution that the workers are about to drop.
        self.cancel_through(context, outbox, last);
        self.fingerprints.discard_through(last);
        let chunks = self.log.discard_through(last);
        if !chunks.is_empty() {
            outbox.push(Action::RunJob(Job::drop_value(chunks)));
        }
    }

    /// Drops all requests, and continues after the checkpoint at `stable_sequence`. It retains the
    /// later outcomes: under load, querying them all again would take longer than the next sync.
    pub fn reset(&mut self, context: &Context, outbox: &mut Outbox, stable_sequence: Sequence) {
        self.discard_speculations(context, outbox, |_| true);
        self.cancel_through(context, outbox, Sequence(u64::MAX));
        self.forget_new_requests();
        let mut retained: VecDeque<_> = self.log.take_certified_tallies().collect();
        retained.append(&mut self.retained_tallies);
        retained.retain(|&(sequence, _)| sequence > stable_sequence);
        self.retained_tallies = retained;
        let empty = RequestLog::new(stable_sequence, context.quorums.replica_count);
        outbox.push(Action::RunJob(Job::drop_value(std::mem::replace(&mut self.log, empty))));
    }
}
