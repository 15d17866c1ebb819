//! Follows each ordered request until a stable checkpoint covers it.
//!
//! It gives tasks to this replica's workers, counts receipts, replies to clients, and makes
//! substitutes execute what stays uncertified. Other components read its [`RequestLog`].

mod balancing;
mod certification;
mod early_receipts;
mod escalation;
mod execution;
mod fingerprints;
mod interruptions;
mod loads;
mod log;
mod lost_inputs;
mod prefetching;
mod sequence_set;
mod speculation;
mod statements;
mod substitution;
mod tally;
mod tracking;

use std::collections::BTreeMap;

use selex_types::{
    Answer, LocalTime, OutcomeFingerprint, OwnerTable, ReplicaId, Sequence, ServerMessage,
};

use super::exchange::Subscription;
use super::{Action, Context, Job, Outbox};
use early_receipts::EarlyReceipts;
use fingerprints::Fingerprints;
pub(super) use log::{RequestLog, StoredRequest};
pub(super) use prefetching::prefetch_history;

/// With more open requests, their timers are checked less often. Otherwise the checks of a backlog
/// would take the time that is needed to drain it.
const SCANNED_REQUESTS_PER_TICK: usize = 1024;
/// A tick frees one of this many discarded chunks of the log, rounded up.
const FREEING_DIVISOR: usize = 32;

pub(super) struct RequestTracker {
    log: RequestLog,
    early_receipts: EarlyReceipts,
    fingerprints: Fingerprints,
    loads: loads::WorkerLoads,
    /// For each replica, which of its workers is expected to execute a bucket's requests.
    owners: Vec<OwnerTable>,
    speculations: speculation::Speculations,
    statements: statements::Statements,
    interruptions: BTreeMap<Sequence, interruptions::Interruption>,
    next_interruption_check_at: LocalTime,
    lost_inputs: BTreeMap<Sequence, lost_inputs::LostInput>,
    /// The first request that is known to have been ordered after this process started.
    first_new_sequence: Option<Sequence>,
    /// The requests that the last check of timers visited, less the allowance of the ticks since.
    scan_debt: usize,
    /// Parts of the log that a stable checkpoint covers, and that are not yet freed.
    discarded_chunks: Vec<Vec<StoredRequest>>,
}

impl RequestTracker {
    /// `fingerprints` are of the outcomes that were certified before this start.
    pub fn new(context: &Context, fingerprints: Vec<OutcomeFingerprint>) -> Self {
        let replica_count = context.quorums.replica_count;
        Self {
            log: RequestLog::new(context.state.position.sequence, replica_count),
            early_receipts: EarlyReceipts::new(replica_count),
            loads: loads::WorkerLoads::default(),
            owners: vec![OwnerTable::new(context.config.parameters.bucket_count); replica_count],
            speculations: speculation::Speculations::default(),
            statements: statements::Statements::default(),
            interruptions: BTreeMap::new(),
            next_interruption_check_at: LocalTime::default(),
            lost_inputs: BTreeMap::new(),
            first_new_sequence: None,
            fingerprints: Fingerprints::new(fingerprints),
            scan_debt: 0,
            discarded_chunks: Vec::new(),
        }
    }

    pub fn get_log(&self) -> &RequestLog {
        &self.log
    }

    /// Returns the fingerprints of the outcomes that were certified since the last call.
    pub fn take_fingerprints(&mut self) -> Vec<OutcomeFingerprint> {
        self.fingerprints.take_unwritten()
    }

    /// Checks timers. `window_cost_us` is the uncertified work at which a proposer stops.
    pub fn handle_tick(&mut self, context: &Context, outbox: &mut Outbox, window_cost_us: u64) {
        for (owners, workers) in self.owners.iter_mut().zip(context.peers.iter_workers()) {
            owners.set_workers(workers);
        }
        self.scan_debt = self.scan_debt.saturating_sub(SCANNED_REQUESTS_PER_TICK);
        if self.scan_debt == 0 {
            self.scan_debt = self.check_open_requests(context, outbox, window_cost_us);
        }
        self.discard_old_speculations(context, outbox);
        self.advance_interruptions(context, outbox);
        self.statements.send_announcement(context, outbox, &self.log);
        self.free_discarded_chunks(outbox);
    }

    /// Replies once the request has a result. One that has left the log has it.
    pub fn add_subscriber(&mut self, outbox: &mut Outbox, subscription: Subscription) {
        let Subscription { connection, has_polled, request_digest, sequence, result_slot } =
            subscription;
        let Some(result) = result_slot.0.get().cloned() else {
            return self.log[sequence].subscribers.add(connection, has_polled);
        };
        let answer = Answer::Ordered { sequence, result };
        outbox.send_to_client(connection, ServerMessage::Reply { request_digest, answer });
    }

    /// Drops the buffered receipts of a replica that was replaced.
    pub fn forget_peer(&mut self, peer: ReplicaId) {
        self.early_receipts.forget_peer(peer);
    }

    /// Removes the requests through `last`, which a stable checkpoint covers.
    pub fn discard_through(&mut self, context: &Context, outbox: &mut Outbox, last: Sequence) {
        // Later tasks must not wait for an execution that the workers are about to drop.
        self.cancel_through(context, outbox, last);
        self.fingerprints.discard_through(last);
        self.discarded_chunks.extend(self.log.discard_through(last));
    }

    /// Drops all requests, and continues after the checkpoint at `stable_sequence`.
    pub fn reset(&mut self, context: &Context, outbox: &mut Outbox, stable_sequence: Sequence) {
        self.discard_speculations(context, outbox, |_, _| true);
        self.cancel_through(context, outbox, Sequence(u64::MAX));
        let empty = RequestLog::new(stable_sequence, context.quorums.replica_count);
        outbox.push(Action::RunJob(Job::drop_value(std::mem::replace(&mut self.log, empty))));
    }

    /// Returns whether an earlier process of this replica may have executed the request.
    fn is_repeated(&self, sequence: Sequence) -> bool {
        self.first_new_sequence.is_none_or(|first| sequence < first)
            || self.fingerprints.is_recorded(sequence)
    }

    /// Frees a few chunks. All at once would take a core from execution for tens of milliseconds.
    fn free_discarded_chunks(&mut self, outbox: &mut Outbox) {
        let chunks = &mut self.discarded_chunks;
        let freed = chunks.split_off(chunks.len() - chunks.len().div_ceil(FREEING_DIVISOR));
        if !freed.is_empty() {
            outbox.push(Action::RunJob(Job::drop_value(freed)));
        }
    }
}
