//! Knows which requests this replica has never answered, and keeps that and its abort votes true
//! across restarts.
//!
//! A request in or after the block with this process's start nonce is new: no earlier process had a
//! result of it. A new request that stays without an outcome is listed on disk, so that the next
//! process knows as much. A worker's result of it then waits until the disk no longer lists it.
//! A process that the service ends lists all that it has not answered, including future requests.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{
    AbortVoteState, LocalTime, LossEvidence, NoResultCause, ObjectId, Sequence, Timestamp,
    WorkerEvent, WorkerId,
};

use super::{RequestTracker, StoredRequest};
use crate::coordinator::{Action, Context, Outbox};

const MAX_UNANSWERED_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct VoteState {
    /// The first new request. `None` until a block has had this process's start nonce.
    first_new_sequence: Option<Sequence>,
    /// Only this process can have had a result of this request or a later one, and only since it was
    /// stored. It precedes the first new request if the previous process has saved it.
    first_unanswered: Option<Sequence>,
    /// The unanswered requests before `first_unanswered`.
    inherited: BTreeSet<Sequence>,
    current: AbortVoteState,
    /// The disk has one of these two.
    saved: AbortVoteState,
    saving: Option<AbortVoteState>,
    next_listing_at: LocalTime,
    /// The objects for the next [`RequestTracker::list_blocked_requests`].
    blocking_objects: BTreeSet<ObjectId>,
    /// A result that waits for the disk, and all later ones, which may be computed from it.
    deferred_results: Vec<(WorkerId, WorkerEvent)>,
}

impl VoteState {
    /// Returns whether a later block may still use a vote of this replica for the request.
    pub fn has_valid_vote(&self, sequence: Sequence) -> bool {
        self.current.deadlines.contains_key(&sequence) || self.has_loss_vote(sequence)
    }

    /// Returns whether a block may use, or has used, a promise of this replica for a lost input.
    pub fn has_loss_vote(&self, sequence: Sequence) -> bool {
        self.current.loss_deadlines.contains_key(&sequence)
    }

    pub fn iter_loss_votes(&self) -> impl Iterator<Item = Sequence> {
        self.current.loss_deadlines.keys().copied()
    }

    /// Makes the promise of a vote until `deadline`, and returns whether it is on disk.
    pub fn record_vote(&mut self, sequence: Sequence, deadline: Timestamp) -> bool {
        extend_promise(&mut self.current.deadlines, &self.saved.deadlines, sequence, deadline)
    }

    /// Like [`Self::record_vote`], for a request with a lost input.
    pub fn record_loss_vote(&mut self, sequence: Sequence, deadline: Timestamp) -> bool {
        let (current, saved) = (&mut self.current.loss_deadlines, &self.saved.loss_deadlines);
        extend_promise(current, saved, sequence, deadline)
    }

    /// Ends the promises that no block after the one at `block_time` can use. One for a lost input
    /// outlasts its decision, so that the next process counts no receipt before that block either.
    pub fn expire_votes(&mut self, block_time: Timestamp, is_decided: impl Fn(Sequence) -> bool) {
        self.current.deadlines.retain(|_, deadline| *deadline >= block_time);
        (self.current.loss_deadlines)
            .retain(|&sequence, deadline| *deadline >= block_time || is_decided(sequence));
    }

    pub fn remove_worker(&mut self, departed: WorkerId) {
        self.deferred_results.retain(|(worker, _)| *worker != departed);
    }

    pub fn start_save(&mut self, outbox: &mut Outbox) {
        if self.saving.is_none() && self.current != self.saved {
            outbox.push(Action::SaveAbortVotes(self.current.clone()));
            self.saving = Some(self.current.clone());
        }
    }

    fn may_be_listed(&self, sequence: Sequence) -> bool {
        self.saving.iter().chain([&self.saved]).any(|state| {
            state.unanswered.contains(&sequence) || is_at_or_after(sequence, state.first_unanswered)
        })
    }
}

impl RequestTracker {
    pub fn restore_vote_state(&mut self, saved: AbortVoteState) {
        let (inherited, mut current) = (saved.unanswered.clone(), saved.clone());
        let first_unanswered = current.first_unanswered.take();
        self.vote_state =
            VoteState { first_unanswered, inherited, current, saved, ..VoteState::default() };
    }

    /// Returns a state that is true only if this process takes no further result.
    pub fn compute_final_vote_state(&self) -> AbortVoteState {
        let (state, next_sequence) = (&self.vote_state, self.log.get_next_sequence());
        let open = self.log.iter_open().map(|stored| stored.sequence);
        let stored = open.filter(|&sequence| self.is_unanswered(sequence));
        let unstored = state.inherited.range(next_sequence..).copied();
        AbortVoteState {
            unanswered: stored.chain(unstored).take(MAX_UNANSWERED_COUNT).collect(),
            first_unanswered: state.first_unanswered.map(|first| first.max(next_sequence)),
            ..state.current.clone()
        }
    }

    /// Records that the next request to be stored was ordered after this process started.
    pub fn record_ordered_start(&mut self) {
        let state = &mut self.vote_state;
        let first_new = *state.first_new_sequence.get_or_insert(self.log.get_next_sequence());
        state.first_unanswered.get_or_insert(first_new);
    }

    /// Returns whether this process has applied every block that was final before its start.
    pub fn is_start_ordered(&self) -> bool {
        self.vote_state.first_new_sequence.is_some()
    }

    /// Returns the deferred events, which must be handled again.
    pub fn handle_votes_saved(&mut self, outbox: &mut Outbox) -> Vec<(WorkerId, WorkerEvent)> {
        let state = &mut self.vote_state;
        state.saved = state.saving.take().expect("a save is running");
        state.start_save(outbox);
        self.next_interruption_check_at = LocalTime::default();
        std::mem::take(&mut state.deferred_results)
    }

    /// Returns `event`, unless it is a result that this replica must not take now.
    pub fn admit_worker_event(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        event: WorkerEvent,
    ) -> Option<WorkerEvent> {
        let is_waiting = !self.vote_state.deferred_results.is_empty();
        let is_deferred = match event {
            WorkerEvent::Executed { .. } | WorkerEvent::Speculated { .. } if is_waiting => true,
            WorkerEvent::Executed { sequence, is_imposed: false, .. } => {
                !self.admit_result(context, outbox, sequence)
            }
            // Its outputs are versions if the speculation was confirmed meanwhile.
            WorkerEvent::Speculated { sequence, .. } => {
                !self.unlist_request(context, outbox, sequence)
            }
            _ => false,
        };
        if !is_deferred {
            return Some(event);
        }
        self.vote_state.deferred_results.push((worker, event));
        None
    }

    fn admit_result(&mut self, context: &Context, outbox: &mut Outbox, sequence: Sequence) -> bool {
        // The worker may already have used the outputs, and only a restart discards them.
        if self.vote_state.has_valid_vote(sequence) || self.aborts.is_ordered(sequence) {
            halt_for_abort(outbox, sequence);
            return false;
        }
        self.unlist_request(context, outbox, sequence)
    }

    /// Records that a request has a result, and returns whether the disk allows taking it.
    fn unlist_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) -> bool {
        let state = &mut self.vote_state;
        state.inherited.remove(&sequence);
        if state.current.unanswered.remove(&sequence) {
            // A backlog that drains would otherwise wait for the disk once per request.
            state.current.unanswered.retain(|listed| self.interruptions.contains_key(listed));
            state.next_listing_at = context.now + REFRESH_INTERVAL;
        }
        let is_listed = state.may_be_listed(sequence);
        if is_listed {
            state.start_save(outbox);
        }
        !is_listed
    }

    /// Returns whether no process of this replica has had a result of a request in the log.
    pub(super) fn is_unanswered(&self, sequence: Sequence) -> bool {
        let state = &self.vote_state;
        (is_at_or_after(sequence, state.first_unanswered) || state.inherited.contains(&sequence))
            && !self.fingerprints.is_recorded(sequence)
            && self.log[sequence].tally.get_trusted().is_none()
    }

    /// Returns whether only this process can have executed the request, and only since it was stored.
    pub(super) fn is_new(&self, sequence: Sequence) -> bool {
        is_at_or_after(sequence, self.vote_state.first_new_sequence)
    }

    /// Lists the unanswered requests on disk while one is old and has no receipt, as after a hang.
    pub(super) fn list_overdue_requests(&mut self, context: &Context) {
        let stable_sequence = context.state.base.position().sequence;
        let state = &mut self.vote_state;
        state.inherited.retain(|&sequence| sequence > stable_sequence);
        state.current.unanswered.retain(|&sequence| sequence > stable_sequence);
        if context.now < state.next_listing_at || !state.deferred_results.is_empty() {
            return;
        }
        let is_old =
            |stored: &&StoredRequest| context.now > stored.timing.ordered_at + REFRESH_INTERVAL;
        let old = self.log.iter_open().take(MAX_UNANSWERED_COUNT).take_while(is_old);
        let overdue: Vec<_> = old.filter(|stored| self.is_unanswered(stored.sequence)).collect();
        if overdue.iter().any(|stored| stored.tally.get_senders().is_empty()) {
            let state = &mut self.vote_state;
            state.current.unanswered.extend(overdue.iter().map(|stored| stored.sequence));
            state.next_listing_at = context.now + REFRESH_INTERVAL;
        }
    }

    /// Records that the stored version of `object` is damaged or unavailable. An overloaded worker
    /// reports thousands per second, so they share the next tick's scan of the open requests.
    pub fn record_blocking_object(&mut self, object: ObjectId) {
        self.vote_state.blocking_objects.insert(object);
    }

    /// Lists the unanswered requests that need a blocking object. It may be lost, and a restart before
    /// the listing would then lose all that they write.
    pub(super) fn list_blocked_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        let objects = std::mem::take(&mut self.vote_state.blocking_objects);
        if objects.is_empty() {
            return;
        }
        let find_blocking_input = |stored: &StoredRequest| {
            let input = stored.iter_inputs().find(|input| objects.contains(&input.object))?;
            Some((stored.sequence, input.object))
        };
        let open = self.log.iter_open().take(MAX_UNANSWERED_COUNT);
        let mut blocked = Vec::from_iter(open.filter_map(find_blocking_input));
        blocked.retain(|(sequence, _)| {
            self.is_unanswered(*sequence) && !self.interruptions.contains_key(sequence)
        });
        // Replicas that have not tried to execute them must list them too.
        for &(sequence, object) in &blocked {
            let cause = NoResultCause::InputLost(object, LossEvidence::Unanswered);
            self.statements.set_own_cause(context, sequence, cause);
        }
        self.list_requests(
            context,
            outbox,
            blocked.into_iter().map(|(sequence, _)| sequence).collect(),
        );
    }

    /// Lists those of `sequences`, which are in the log, that are unanswered.
    pub(super) fn list_requests(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        mut sequences: Vec<Sequence>,
    ) {
        sequences.retain(|&sequence| self.is_unanswered(sequence));
        let state = &mut self.vote_state;
        if context.now >= state.next_listing_at && state.deferred_results.is_empty() {
            state.current.unanswered.extend(sequences);
            state.start_save(outbox);
        }
    }

    /// Prepares for the drop of the log, whose requests will be stored again without their results.
    pub(super) fn forget_new_requests(&mut self) {
        let state = &mut self.vote_state;
        state.inherited.extend(&state.current.unanswered);
        for first in state.first_new_sequence.iter_mut().chain(&mut state.first_unanswered) {
            *first = self.log.get_next_sequence().max(*first);
        }
    }
}

/// Returns whether `saved` has the promise already.
fn extend_promise(
    current: &mut BTreeMap<Sequence, Timestamp>,
    saved: &BTreeMap<Sequence, Timestamp>,
    sequence: Sequence,
    deadline: Timestamp,
) -> bool {
    let latest = current.entry(sequence).or_default();
    *latest = deadline.max(*latest);
    saved.get(&sequence) >= Some(&deadline)
}

fn is_at_or_after(sequence: Sequence, first: Option<Sequence>) -> bool {
    first.is_some_and(|first| sequence >= first)
}

/// Stops a replica that has a result of a request that is aborted, or may be.
pub(super) fn halt_for_abort(outbox: &mut Outbox, sequence: Sequence) {
    outbox.push(Action::Restart(format!(
        "an execution of request {sequence} returned during its abort; a restart discards the result"
    )));
}

#[cfg(test)]
mod tests {
    use selex_types::Outcome;

    use super::*;
    use crate::coordinator::testing::create_context;

    const WORKER: WorkerId = WorkerId(0);

    fn create_result(sequence: u64) -> WorkerEvent {
        WorkerEvent::Executed {
            sequence: Sequence(sequence),
            outcome: Outcome::from_result(Ok("reply".into())),
            usage: Default::default(),
            is_imposed: false,
        }
    }

    fn create_tracker(state: AbortVoteState) -> (Context, Outbox, RequestTracker) {
        let context = create_context(1);
        let mut tracker = RequestTracker::new(&context, Vec::new());
        tracker.restore_vote_state(state);
        (context, Outbox::default(), tracker)
    }

    #[test]
    fn request_that_a_state_sync_applies_again_may_have_had_a_result() {
        let (context, mut outbox, mut tracker) = create_tracker(AbortVoteState::default());
        tracker.record_ordered_start();
        tracker.reset(&context, &mut outbox, Sequence(9));
        assert!(tracker.is_new(Sequence(9)));
        tracker.reset(&context, &mut outbox, Sequence(5));
        assert!(!tracker.is_new(Sequence(9)) && tracker.is_new(Sequence(10)));
    }

    #[test]
    fn state_sync_keeps_only_listed_requests_unanswered() {
        let (context, mut outbox, mut tracker) = create_tracker(AbortVoteState::default());
        tracker.reset(&context, &mut outbox, Sequence(9));
        assert!(!tracker.is_start_ordered() && !tracker.is_new(Sequence(10)));
        tracker.vote_state.first_new_sequence = Some(Sequence(1));
        tracker.vote_state.current.unanswered.insert(Sequence(7));
        // The second sync drops a log that ends before request 9.
        for stable_sequence in [5, 6] {
            tracker.reset(&context, &mut outbox, Sequence(stable_sequence));
            assert!((1..=9).all(|sequence| !tracker.is_new(Sequence(sequence))));
            assert!(tracker.is_new(Sequence(10)));
            assert_eq!(tracker.vote_state.inherited, [Sequence(7)].into());
        }
    }

    #[test]
    fn result_of_a_listed_request_and_all_later_ones_wait_for_the_disk() {
        let state = AbortVoteState { unanswered: [Sequence(1)].into(), ..Default::default() };
        let (context, mut outbox, mut tracker) = create_tracker(state);
        for (sequence, is_admitted) in [(3, true), (1, false), (2, false)] {
            let event =
                tracker.admit_worker_event(&context, &mut outbox, WORKER, create_result(sequence));
            assert_eq!(event.is_some(), is_admitted, "request {sequence}");
        }
        let actions = outbox.drain(context.now);
        assert!(
            matches!(&actions[..], [Action::SaveAbortVotes(state)] if state.unanswered.is_empty())
        );
        let deferred = tracker.handle_votes_saved(&mut outbox);
        assert_eq!(deferred, [(WORKER, create_result(1)), (WORKER, create_result(2))]);
        for (worker, event) in deferred {
            assert!(tracker.admit_worker_event(&context, &mut outbox, worker, event).is_some());
        }
    }

    #[test]
    fn result_waits_until_the_disk_no_longer_calls_all_later_requests_unanswered() {
        let state = AbortVoteState { first_unanswered: Some(Sequence(2)), ..Default::default() };
        let (context, mut outbox, mut tracker) = create_tracker(state.clone());
        assert_eq!(tracker.compute_final_vote_state(), state);
        for (sequence, is_admitted) in [(1, true), (9, false)] {
            let event =
                tracker.admit_worker_event(&context, &mut outbox, WORKER, create_result(sequence));
            assert_eq!(event.is_some(), is_admitted, "request {sequence}");
        }
        let (actions, empty) = (outbox.drain(context.now), AbortVoteState::default());
        assert!(matches!(&actions[..], [Action::SaveAbortVotes(state)] if *state == empty));
        assert_eq!(tracker.handle_votes_saved(&mut outbox), [(WORKER, create_result(9))]);
    }

    #[test]
    fn result_halts_the_replica_until_a_block_after_the_deadline_of_its_vote() {
        for (block_time, is_admitted) in [(50, false), (51, true)] {
            let deadlines = [(Sequence(1), Timestamp(50))].into();
            let (context, mut outbox, mut tracker) =
                create_tracker(AbortVoteState { deadlines, ..Default::default() });
            tracker.vote_state.expire_votes(Timestamp(block_time), |_| false);
            let event = tracker.admit_worker_event(&context, &mut outbox, WORKER, create_result(1));
            assert_eq!(event.is_some(), is_admitted);
            assert_eq!(matches!(outbox.drain(context.now)[..], [Action::Restart(_)]), !is_admitted);
        }
    }
}
