//! The ordered requests that no stable checkpoint covers yet.
//!
//! Their mutable state is stored by value in chunks, with its short lists inline. Storing one thus
//! needs no allocation, and neighbors in the order are neighbors in memory.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use selex_types::{
    Authenticator, Digest, LocalTime, Location, ObjectEntry, ObjectId, ObjectVersion, ReplicaId,
    ReplicaSet, Sequence, WorkerId, prefetch,
};
use smallvec::SmallVec;

use super::exceptions::{LazyExceptions, PreservedObjects};
use super::sequence_set::SequenceSet;
use super::tally::Tally;
use crate::coordinator::Context;
use crate::coordinator::admission::Charge;
use crate::coordinator::descriptor::{RequestDescriptor, SharedDescriptor};
use crate::coordinator::subscribers::Subscribers;

const CHUNK_LENGTH: usize = 256;
/// A chunk's memory is not in the CPU's cache, so it is loaded this many requests before it is written.
const PREFETCH_DISTANCE: usize = 4;

/// Why this replica executes a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Assigned,
    Substitute,
    Hedge,
    /// To rebuild an input of another request, or a version to hold.
    Replay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Execution {
    NotStarted,
    Running(WorkerId, Purpose),
    Finished(WorkerId),
}

/// It dereferences to its [`RequestDescriptor`]. The fields that each receipt needs come first.
#[repr(C)]
pub(crate) struct StoredRequest {
    pub tally: Tally,
    pub(super) timing: Timing,
    /// These two are copies, so that a receipt need not load `descriptor`.
    pub(super) executors: ReplicaSet,
    pub charge: Charge,
    pub sequence: Sequence,
    pub(super) descriptor: SharedDescriptor,
    pub(super) execution: Execution,
    pub(super) exceptions: LazyExceptions,
    /// Once the outcome is trusted, only those whose reply is relayed.
    pub(super) subscribers: Subscribers,
    /// Those of the peers' receipts, until this replica relays them.
    pub(super) authenticators: Vec<(ReplicaId, Authenticator)>,
    /// Local workers with a task that needs an output of this request.
    pub(super) waiting_workers: Vec<(WorkerId, ObjectId)>,
    /// Peers that need this one certified: to execute a later request, or to reply for a distrusted executor.
    pub(super) waiting_peers: ReplicaSet,
}

impl std::ops::Deref for StoredRequest {
    type Target = RequestDescriptor;

    fn deref(&self) -> &RequestDescriptor {
        &self.descriptor
    }
}

/// The progress of a request on the coordinator's local clock.
#[derive(Default)]
pub(super) struct Timing {
    /// The block was old when it arrived, so the request is probably certified elsewhere.
    pub is_late: bool,
    /// Its tasks yield to others. So a late receipt needs no hedge and says nothing of its executor,
    /// until it is overdue.
    pub has_low_priority: bool,
    /// The time from the call to `ordered_at`, if this replica has measured it.
    pub ordering_wait_us: Option<u32>,
    pub ordered_at: LocalTime,
    pub dispatched_at: LocalTime,
    /// When this replica had its own outcome.
    pub executed_at: Option<LocalTime>,
    /// When all inputs were certified and the request was near the head of the queue.
    pub ready_at: Option<LocalTime>,
    pub first_receipt_at: Option<LocalTime>,
    /// The failure detector knows which receipts missed the hedge delay.
    pub has_reported_lateness: bool,
    /// The cost of the busiest executor's work that was ahead of the request.
    pub queued_cost_us: u32,
    /// Executors that have not stated an outcome from their own execution, and are not yet overdue.
    pub expected: ReplicaSet,
}

impl Timing {
    /// Returns how long the request has been ready while it had some receipt.
    pub fn get_lag(&self, now: LocalTime) -> Option<Duration> {
        Some(now.duration_since(self.ready_at?.max(self.first_receipt_at?)))
    }
}

impl StoredRequest {
    pub fn is_running(&self) -> bool {
        matches!(self.execution, Execution::Running(..))
    }

    pub fn get_preserved_objects(&self) -> PreservedObjects {
        self.exceptions.get().preserved_objects
    }

    pub fn get_charged_cost_us(&self) -> u64 {
        self.charge.cost_us.into()
    }

    /// Returns the trusted location of this request's version of `object`.
    pub fn find_output(&self, object: ObjectId) -> Option<Location> {
        let index = self.request.plan.iter_writes().position(|written| written == object)?;
        let digest = Digest(*self.tally.get_trusted()?.get_write_digests().get(index)?);
        // Every worker produces a shared object, and most tasks read one.
        let producers = if object.is_shared() { &[] } else { self.tally.get_producers() };
        Some(Location { digest, producers: SmallVec::from_slice(producers) })
    }
}

pub(crate) struct RequestLog {
    first: Sequence,
    /// One per request, so that discarding a checkpoint's requests need not read them.
    charges: VecDeque<Charge>,
    /// Each but the last has `CHUNK_LENGTH` requests.
    chunks: VecDeque<Vec<StoredRequest>>,
    /// How many requests of the first chunk precede `first`.
    discarded_count: usize,
    /// Requests that are uncertified, or whose executors' receipts are still expected.
    pub(super) open: SequenceSet,
    /// The part of `open` that is uncertified. A lookup here loads no request.
    uncertified: SequenceSet,
    pub uncertified_count: u64,
    pub uncertified_cost_us: u64,
    pub stored_cost_us: u64,
    pub stored_bytes: usize,
    /// For each replica, the cost of the requests for which its receipt is expected.
    expected_costs_us: Vec<u64>,
}

impl RequestLog {
    pub fn new(stable_sequence: Sequence, replica_count: usize) -> Self {
        Self {
            first: stable_sequence.next(),
            charges: VecDeque::new(),
            chunks: VecDeque::new(),
            discarded_count: 0,
            open: SequenceSet::default(),
            uncertified: SequenceSet::default(),
            uncertified_count: 0,
            uncertified_cost_us: 0,
            stored_cost_us: 0,
            stored_bytes: 0,
            expected_costs_us: vec![0; replica_count],
        }
    }

    pub fn len(&self) -> usize {
        self.charges.len()
    }

    pub(super) fn get_next_sequence(&self) -> Sequence {
        Sequence(self.first.0 + self.len() as u64)
    }

    pub fn get(&self, sequence: Sequence) -> Option<&StoredRequest> {
        let index = self.get_index(sequence)?;
        self.chunks.get(index / CHUNK_LENGTH)?.get(index % CHUNK_LENGTH)
    }

    pub(super) fn get_mut(&mut self, sequence: Sequence) -> Option<&mut StoredRequest> {
        let index = self.get_index(sequence)?;
        self.chunks.get_mut(index / CHUNK_LENGTH)?.get_mut(index % CHUNK_LENGTH)
    }

    fn get_index(&self, sequence: Sequence) -> Option<usize> {
        (sequence.0.checked_sub(self.first.0)? as usize).checked_add(self.discarded_count)
    }

    pub fn iter(&self) -> impl Iterator<Item = &StoredRequest> {
        self.chunks.iter().flatten().skip(self.discarded_count)
    }

    /// Takes the certified tallies out of a log that is about to be dropped.
    pub(super) fn take_certified_tallies(&mut self) -> impl Iterator<Item = (Sequence, Tally)> {
        let certified =
            self.chunks.iter_mut().flatten().filter(|stored| stored.tally.is_certified());
        certified.map(|stored| (stored.sequence, std::mem::take(&mut stored.tally)))
    }

    pub fn iter_open(&self) -> impl Iterator<Item = &StoredRequest> {
        self.open.iter().map(|sequence| &self[sequence])
    }

    pub(super) fn push(&mut self, stored: StoredRequest) {
        assert_eq!(stored.sequence, self.get_next_sequence(), "the log has no gaps");
        self.charges.push_back(stored.charge);
        self.stored_cost_us += u64::from(stored.charge.cost_us);
        self.stored_bytes += stored.charge.byte_count as usize;
        if !stored.tally.is_certified() {
            self.open.insert(stored.sequence);
            self.uncertified.insert(stored.sequence);
            self.uncertified_count += 1;
            self.uncertified_cost_us += stored.get_charged_cost_us();
        }
        for executor in stored.timing.expected.iter() {
            self.expected_costs_us[executor.index()] += stored.get_charged_cost_us();
        }
        if self.chunks.back().is_none_or(|chunk| chunk.len() == CHUNK_LENGTH) {
            self.chunks.push_back(Vec::with_capacity(CHUNK_LENGTH));
        }
        let chunk = self.chunks.back_mut().expect("a chunk has capacity");
        chunk.push(stored);
        chunk.spare_capacity_mut().get(PREFETCH_DISTANCE).inspect(|&unused| prefetch(unused));
    }

    pub fn get_expected_cost_us(&self, executor: ReplicaId) -> u64 {
        self.expected_costs_us[executor.index()]
    }

    /// Stops expecting the receipts of `executors`, and returns those that were still expected.
    pub(super) fn remove_expected(
        &mut self,
        sequence: Sequence,
        executors: ReplicaSet,
    ) -> ReplicaSet {
        let stored = &mut self[sequence];
        let removed = stored.timing.expected.intersection(executors);
        stored.timing.expected = stored.timing.expected.difference(removed);
        let cost_us = stored.get_charged_cost_us();
        removed.iter().for_each(|executor| self.expected_costs_us[executor.index()] -= cost_us);
        removed
    }

    /// Stops the timers of a request of which nothing more is expected.
    pub(super) fn close_if_complete(&mut self, sequence: Sequence) {
        let stored = &self[sequence];
        if stored.tally.is_certified() && stored.timing.expected.is_empty() && !stored.is_running()
        {
            self.open.remove(&sequence);
        }
    }

    pub(super) fn record_certification(&mut self, sequence: Sequence) {
        self.uncertified.remove(&sequence);
        self.uncertified_count -= 1;
        self.uncertified_cost_us -= self[sequence].get_charged_cost_us();
    }

    /// Removes the requests through `last`, and returns the chunks that are no longer needed.
    pub(super) fn discard_through(&mut self, last: Sequence) -> Vec<Vec<StoredRequest>> {
        while let Some(sequence) = self.open.first().filter(|&sequence| sequence <= last) {
            if !self[sequence].tally.is_certified() {
                self.record_certification(sequence);
            }
            self.remove_expected(sequence, self[sequence].timing.expected);
            self.open.remove(&sequence);
        }
        while let Some(Charge { cost_us, byte_count }) =
            self.charges.pop_front_if(|_| self.first <= last)
        {
            self.stored_cost_us -= u64::from(cost_us);
            self.stored_bytes -= byte_count as usize;
            self.first = self.first.next();
            self.discarded_count += 1;
        }
        let chunk_count = self.discarded_count / CHUNK_LENGTH;
        self.discarded_count %= CHUNK_LENGTH;
        self.chunks.drain(..chunk_count).collect()
    }

    /// Returns, oldest first, `versions` and the requests that they depend on, following only those
    /// that `is_selected` accepts. It must reject each version that precedes the log.
    pub fn find_producers(
        &self,
        versions: impl Iterator<Item = Sequence>,
        is_selected: impl Fn(Sequence) -> bool,
    ) -> BTreeSet<Sequence> {
        let (mut producers, mut stack) = (BTreeSet::new(), Vec::from_iter(versions));
        while let Some(version) = stack.pop() {
            if is_selected(version) && producers.insert(version) {
                stack.extend(self[version].iter_inputs().map(|input| input.version));
            }
        }
        producers
    }

    /// Returns `key` with its trusted digest, from this log or from the stable checkpoint.
    pub fn find_entry(&self, context: &Context, key: ObjectVersion) -> Option<ObjectEntry> {
        let ObjectVersion { object, version } = key;
        match self.get(version) {
            Some(producer) => Some(ObjectEntry::from_digest(
                object,
                version,
                producer.find_output(object)?.digest,
            )),
            None => context.state.base.find_object(object).filter(|entry| entry.key() == key),
        }
    }

    pub fn are_inputs_certified(&self, stored: &StoredRequest) -> bool {
        !stored.assignment.inputs.iter().flatten().any(|&input| self.uncertified.contains(input))
    }
}

impl std::ops::Index<Sequence> for RequestLog {
    type Output = StoredRequest;

    fn index(&self, sequence: Sequence) -> &StoredRequest {
        self.get(sequence).expect("the request is in the log")
    }
}

impl std::ops::IndexMut<Sequence> for RequestLog {
    fn index_mut(&mut self, sequence: Sequence) -> &mut StoredRequest {
        self.get_mut(sequence).expect("the request is in the log")
    }
}
