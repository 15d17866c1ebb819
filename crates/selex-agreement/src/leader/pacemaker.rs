//! The timing of the current view.
//!
//! A leader proposes when it has work, at a mean rate of at most one block per block interval.
//! Without work it proposes an empty block: soon if the cluster was recently busy, so that followers
//! can keep a short timeout, and otherwise after the idle interval.
//!
//! A leader with work also proposes for the views within the lookahead. Only the current view has a
//! timeout.
//!
//! The view timeout must cover slow blocks and disks. A leader that has stalled is recognized sooner:
//! while the cluster is busy, it sends a frame every few milliseconds, and its silence ends its term.
//!
//! A replica whose timeout expires only announces that it wants to abandon the term. It votes to
//! nullify when f + 1 replicas want that, or when the leader is skipped. A lone nullify vote would
//! withhold this replica's finalize votes, and stall a quorum that needs them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use selex_types::{Digest, Quorums, ReplicaId};

use super::Suspicion;
use super::view_timeout::ViewTimeout;
use super::vote_round::VoteRound;
use super::write_latency::WriteLatency;
use crate::Timeouts;
use crate::engine::{TERM_LENGTH, get_leader, get_next_term_start, get_term};
use crate::wire::{Header, Position};

const INITIAL_BLOCK_INTERVAL: Duration = Duration::from_millis(4);
/// Tokio's timers fire up to this late. Such a delay of one proposal does not postpone the next.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(2);
/// A block waits for the leader's vote, the notarize votes and the finalize votes.
const VOTE_ROUND_COUNT: u32 = 3;

pub struct Pacemaker {
    pub suspicion: Suspicion,
    pub write_latency: WriteLatency,
    replica: ReplicaId,
    quorums: Quorums,
    timeouts: Timeouts,
    view_timeout: ViewTimeout,
    vote_round: VoteRound,
    block_interval: Duration,
    view: View,
    /// For each later view that has a proposal, its [`View::proposal_due_at`].
    early_proposals: BTreeMap<u64, Instant>,
    finalized: Position,
    /// Since when earlier views of this term have waited for any finalization.
    unfinalized_since: Option<Instant>,
    last_proposal_at: Instant,
    /// The first notification of work since the last proposal.
    work_since: Option<Instant>,
    /// The first and the last moment of the latest period with work or payloads.
    activity: Option<(Instant, Instant)>,
    /// The notarize votes of the current and the following views.
    votes: BTreeMap<(u64, ReplicaId), Digest>,
    /// The latest term that timed out.
    failed_term: Option<(u64, u64)>,
    /// From this view on, this replica abandons the current term without waiting for the timeout.
    abandoned_from: Option<u64>,
    term_entered_at: Instant,
    timeout_count: u64,
}

struct View {
    position: Position,
    entered_at: Instant,
    /// Present once there is a proposal: since when it was due, or when it came if that is earlier.
    proposal_due_at: Option<Instant>,
    /// The leader's proposal is invalid, or conflicts with another of its proposals.
    is_leader_faulty: bool,
    /// Since when a quorum abandons the term, after this replica's nullify vote. A leader can cause that
    /// vote alone, but every correct replica follows a quorum.
    quorum_abandoning_since: Option<Instant>,
    /// The latest repetition of the nullify vote.
    nullified_at: Option<Instant>,
}

impl View {
    fn new(position: Position, entered_at: Instant) -> Self {
        Self {
            position,
            entered_at,
            proposal_due_at: None,
            is_leader_faulty: false,
            quorum_abandoning_since: None,
            nullified_at: None,
        }
    }
}

impl Pacemaker {
    pub fn new(replica: ReplicaId, quorums: Quorums, timeouts: Timeouts, now: Instant) -> Self {
        Self {
            suspicion: Suspicion::new(replica, quorums, timeouts.slow_leader, now),
            write_latency: WriteLatency::default(),
            replica,
            quorums,
            timeouts,
            view_timeout: ViewTimeout::new(&timeouts, now),
            vote_round: VoteRound::default(),
            block_interval: INITIAL_BLOCK_INTERVAL,
            view: View::new(Position::default(), now),
            early_proposals: BTreeMap::new(),
            finalized: Position::default(),
            unfinalized_since: None,
            last_proposal_at: now,
            work_since: None,
            activity: None,
            votes: BTreeMap::new(),
            failed_term: None,
            abandoned_from: None,
            term_entered_at: now,
            timeout_count: 0,
        }
    }

    pub fn set_block_interval(&mut self, interval: Duration) {
        self.block_interval = interval;
    }

    /// Follows the engine's current and finalized views.
    pub fn update_views(&mut self, position: Position, finalized: Position, now: Instant) {
        if finalized > self.finalized {
            let view_count = finalized.view.saturating_sub(self.finalized.view);
            (self.finalized, self.unfinalized_since) = (finalized, None);
            let round = self.vote_round.durations.get_lasting_duration();
            self.view_timeout.record_finalization(view_count, round, now);
            self.vote_round.record_finalization(finalized, now);
        }
        if position != self.view.position {
            self.enter_view(position, now);
        }
        let term_start = get_next_term_start(position.view) - TERM_LENGTH;
        if position.view > term_start.max(finalized.view + 1) {
            self.unfinalized_since.get_or_insert(now);
        } else {
            self.unfinalized_since = None;
        }
    }

    fn enter_view(&mut self, position: Position, now: Instant) {
        let previous = std::mem::replace(&mut self.view, View::new(position, now));
        if let Some(due_at) = previous.proposal_due_at
            && previous.position.view + 1 == position.view
        {
            let leader = get_leader(previous.position.view, self.quorums.replica_count);
            self.suspicion.record_view_duration(leader, now - due_at, now);
            if previous.nullified_at.is_none()
                && position.view == get_next_term_start(previous.position.view)
            {
                self.suspicion.record_completed_term(leader);
            }
            self.view_timeout
                .set_typical_view_duration(self.suspicion.compute_typical_view_duration());
        }
        if previous.position.view + 1 == position.view
            && previous.position > self.finalized
            && previous.nullified_at.is_none()
        {
            self.vote_round.record_notarization(previous.position, now);
        }
        if previous.nullified_at.is_some()
            && get_term(previous.position.view) != get_term(position.view)
        {
            let started_at = previous.quorum_abandoning_since.unwrap_or(now);
            // This replica counts its own vote before the peers get it.
            let delay = (now - started_at).max(self.write_latency.durations.get_lasting_duration());
            self.view_timeout.record_vote_delay(delay, now);
            self.vote_round.durations.record_sample(delay);
        }
        let is_same_epoch = previous.position.epoch == position.epoch;
        if !is_same_epoch || get_term(previous.position.view) != get_term(position.view) {
            self.abandoned_from = None;
            self.term_entered_at = now;
        }
        self.early_proposals.retain(|&view, _| is_same_epoch && view >= position.view);
        self.view.proposal_due_at = self.early_proposals.remove(&position.view);
        self.votes.retain(|&(view, _), _| is_same_epoch && view >= position.view);
        self.suspicion.enter_view(position, self.get_timeout() / 2, now);
    }

    pub fn record_work(&mut self, now: Instant) {
        self.work_since.get_or_insert(now);
        self.record_activity(now);
    }

    /// Keeps views short for a while, without a claim that the leader has anything to order.
    pub fn record_activity(&mut self, now: Instant) {
        let start = self.get_busy_since(now, 1).unwrap_or(now);
        self.activity = Some((start, now));
    }

    /// Returns the start of the activity that ended less than `idle_interval_count` idle block
    /// intervals before `time`.
    fn get_busy_since(&self, time: Instant, idle_interval_count: u32) -> Option<Instant> {
        let (start, end) = self.activity?;
        (time < end + self.timeouts.idle_block_interval * idle_interval_count).then_some(start)
    }

    pub fn has_work(&self) -> bool {
        self.work_since.is_some()
    }

    /// Returns whether work was reported since the last call or proposal.
    pub fn take_work(&mut self) -> bool {
        self.work_since.take().is_some()
    }

    /// Records this replica's own proposal, which it started to build at `started_at`.
    pub fn record_own_proposal(
        &mut self,
        view: u64,
        started_at: Instant,
        has_payload: bool,
        now: Instant,
    ) {
        self.record_proposal(view, started_at);
        let delay =
            started_at.saturating_duration_since(self.last_proposal_at + self.block_interval);
        self.last_proposal_at = started_at - delay.min(MAX_TIMER_DELAY);
        if has_payload {
            self.record_activity(now);
        }
    }

    /// Records the leader's proposal, and how long work had to wait for it. `has_payload` is `None` if
    /// the block has not arrived.
    pub fn record_peer_proposal(&mut self, view: u64, has_payload: Option<bool>, now: Instant) {
        // An empty block leaves the work waiting, so it counts as late.
        let omission =
            if has_payload == Some(false) { self.get_busy_interval() } else { Duration::ZERO };
        let due_at = self.work_since.take().map_or(now, |work_since| {
            let latest = now.checked_sub(omission).unwrap_or(now);
            self.get_earliest_proposal().max(work_since).min(latest)
        });
        self.record_proposal(view, due_at);
        self.last_proposal_at = now;
        if has_payload == Some(true) {
            self.record_activity(now);
        }
    }

    fn record_proposal(&mut self, view: u64, due_at: Instant) {
        if self.is_ahead(view) {
            self.early_proposals.insert(view, due_at);
        } else {
            self.view.proposal_due_at = Some(due_at);
        }
    }

    /// Returns the first view whose votes a peer may wait for: the previous one, unless it is final.
    pub fn get_first_open_position(&self) -> Position {
        let position = self.view.position;
        Position { view: position.view.saturating_sub(1).max(self.finalized.view + 1), ..position }
    }

    /// Returns whether `view` follows the current one.
    pub fn is_ahead(&self, view: u64) -> bool {
        view > self.view.position.view
    }

    /// Detects a leader that equivocates: f + 1 votes for other blocks include a correct one.
    pub fn record_notarize_vote(
        &mut self,
        voter: ReplicaId,
        view: u64,
        digest: Digest,
        now: Instant,
    ) {
        let current = self.view.position.view;
        if !(current..=get_next_term_start(current)).contains(&view) {
            return;
        }
        self.votes.entry((view, voter)).or_insert(digest);
        let Some(proposal) = self.votes.get(&(current, self.get_leader())) else { return };
        let votes = self.votes.range(..(current + 1, ReplicaId(0)));
        if votes.filter(|&(_, digest)| digest != proposal).count() >= self.quorums.weak() {
            self.report_faulty_leader(now);
        }
    }

    pub fn report_faulty_leader(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.view.is_leader_faulty, true) {
            self.suspicion.penalize_replica(self.get_leader(), now);
        }
    }

    /// Abandons the term once it reaches `view`, whose block has a time that prevents the votes.
    /// Only a timeout that slow votes have raised is cut short, since timeouts must raise a lower one.
    pub fn abandon_view(&mut self, view: u64) {
        if self.get_timeout() > self.timeouts.max_view
            && get_term(view) == get_term(self.view.position.view)
        {
            self.abandoned_from = Some(self.abandoned_from.map_or(view, |first| first.min(view)));
        }
    }

    /// Returns when this replica entered the term of `view`, if that is the current term.
    pub fn get_term_entered_at(&self, view: u64) -> Option<Instant> {
        (get_term(view) == get_term(self.view.position.view)).then_some(self.term_entered_at)
    }

    pub fn get_earliest_proposal(&self) -> Instant {
        self.view.entered_at.max(self.last_proposal_at + self.block_interval)
    }

    /// Returns when the leader proposes even without a payload.
    pub fn get_latest_proposal(&self) -> Instant {
        let delay = if self.is_leader_busy() {
            self.get_busy_interval()
        } else {
            self.timeouts.idle_block_interval
        };
        self.get_earliest_proposal().max(self.view.entered_at + delay)
    }

    /// The leader stays busy for longer than its followers, so that they never expect too much.
    fn is_leader_busy(&self) -> bool {
        self.get_busy_since(self.view.entered_at, 2).is_some()
            || self.suspicion.has_waiting_peer(self.view.position)
    }

    /// Returns the longest time between this replica's frames, if its followers expect any.
    pub fn get_heartbeat_interval(&self) -> Option<Duration> {
        (self.get_leader() == self.replica && self.is_leader_busy())
            .then(|| self.timeouts.silent_leader / 2)
    }

    /// Returns when the leader has been silent for too long. It does not apply after a failed term, so
    /// that blocks which are slow to transmit cannot prevent progress.
    fn get_silence_deadline(&self) -> Option<Instant> {
        let (leader, entered_at) = (self.get_leader(), self.view.entered_at);
        let busy_since = self.get_busy_since(entered_at, 1)?;
        let applies = leader != self.replica
            && self.view.proposal_due_at.is_none()
            && self.count_failed_terms() == 0;
        applies.then(|| {
            let since = self.suspicion.get_heard_at(leader).max(entered_at).max(busy_since);
            since + self.timeouts.silent_leader + self.view_timeout.get_typical_view_duration()
        })
    }

    fn get_abandonment_time(&self) -> Instant {
        self.get_silence_deadline().into_iter().fold(self.get_view_deadline(), Ord::min)
    }

    /// Counts the terms that have ended since the last finalization.
    fn count_failed_terms(&self) -> u64 {
        get_term(self.view.position.view).saturating_sub(get_term(self.finalized.view + 1))
    }

    /// Returns the time between the empty blocks of a cluster that is not idle.
    fn get_busy_interval(&self) -> Duration {
        self.timeouts.view / 4
    }

    /// Returns when the view is overdue.
    fn get_view_deadline(&self) -> Instant {
        let entered_at = self.view.entered_at;
        let idle = entered_at + self.timeouts.idle_block_interval.max(self.block_interval);
        let busy_since = self.get_busy_since(entered_at, 1);
        let busy = busy_since.map(|since| since.max(entered_at + self.block_interval));
        let expected_at = [busy, self.unfinalized_since].into_iter().flatten().fold(idle, Ord::min);
        expected_at + self.get_timeout()
    }

    pub fn is_abandoning(&self, now: Instant) -> bool {
        self.view.is_leader_faulty
            || self.abandoned_from.is_some_and(|view| view <= self.view.position.view)
            || self.view.nullified_at.is_some()
            || now >= self.get_abandonment_time()
    }

    pub fn has_nullified(&self) -> bool {
        self.view.nullified_at.is_some()
    }

    /// Returns whether to cast a nullify vote now, or to repeat it.
    pub fn poll_nullify(&mut self, own: Header, now: Instant) -> bool {
        if let Some(nullified_at) = self.view.nullified_at {
            self.record_abandoning_quorum(now);
            if now < nullified_at + self.get_retry_interval() {
                return false;
            }
        } else if self.suspicion.count_abandoning(own.position) + usize::from(own.is_abandoning)
            >= self.quorums.weak()
        {
            self.record_leader_timeout(now);
        } else if !self.is_leader_skipped(own, own.position.view) {
            return false;
        }
        self.record_abandoning_quorum(now);
        self.view.nullified_at = Some(now);
        true
    }

    fn record_abandoning_quorum(&mut self, now: Instant) {
        if self.suspicion.count_abandoning(self.view.position) >= 2 * self.quorums.max_faults() {
            self.view.quorum_abandoning_since.get_or_insert(now);
        }
    }

    /// Counts a timeout once per term. Long before this replica's deadline it only follows its
    /// peers, and long after it the cause was the lack of a quorum.
    fn record_leader_timeout(&mut self, now: Instant) {
        let term = Some((self.view.position.epoch, get_term(self.view.position.view)));
        let (deadline, timeout) = (self.get_view_deadline(), self.get_timeout());
        if now + timeout / 2 >= deadline && now < deadline + timeout * 4 && self.failed_term != term
        {
            self.failed_term = term;
            self.timeout_count += 1;
            self.view_timeout.record_timeout(now);
            self.suspicion.record_term_timeout(self.get_leader(), now);
        }
    }

    /// Returns whether the term should end before `view`. Skipping stops after f + 1 terms without a
    /// finalization, so that it cannot prevent progress.
    pub fn is_leader_skipped(&self, own: Header, view: u64) -> bool {
        // A block that has arrived may finish, unless a peer has already voted against it.
        let has_block = !self.is_ahead(view) && self.view.proposal_due_at.is_some();
        (!has_block || self.suspicion.count_abandoning(own.position) > 0)
            && self.count_failed_terms() <= self.quorums.max_faults() as u64
            && self.suspicion.compute_skipped(own).contains(self.get_leader())
    }

    pub fn get_deadline(&self) -> Instant {
        let retry_at = self.view.nullified_at.map(|time| time + self.get_retry_interval());
        retry_at.unwrap_or_else(|| self.get_abandonment_time())
    }

    /// Returns the time between repetitions of a message that may have been lost. It has no
    /// backoff: losses cause timeouts, and longer timeouts must not delay the repair of losses.
    pub fn get_retry_interval(&self) -> Duration {
        self.view_timeout.get_base_timeout() / 2
    }

    pub fn get_timeout(&self) -> Duration {
        self.view_timeout.get_timeout()
    }

    /// Returns the expected time from a proposal until this replica delivers it.
    pub fn get_ordering_delay(&self) -> Duration {
        // The engine counts this replica's own vote before it is durable.
        let round = self
            .vote_round
            .durations
            .get_high_duration()
            .max(self.write_latency.durations.get_high_duration());
        round * VOTE_ROUND_COUNT
    }

    pub fn get_timeout_count(&self) -> u64 {
        self.timeout_count
    }

    pub fn get_leader(&self) -> ReplicaId {
        get_leader(self.view.position.view, self.quorums.replica_count)
    }
}

#[cfg(test)]
mod tests;
