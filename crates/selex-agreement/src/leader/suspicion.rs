//! Which replicas should not lead.
//!
//! A replica suspects up to f peers: those that are silent, late with votes, avoided by the
//! application, or penalized for a bad term. Every frame carries its sender's suspects. A leader is
//! skipped when f + 1 replicas suspect it, or when it suspects itself. At most f are skipped.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use selex_types::{Quorums, ReplicaId, ReplicaSet, update_average};

use crate::engine::get_term;
use crate::wire::{Header, Position};

/// The first penalty of a replica. Each further one doubles, up to `MAX_PENALTY_EXPONENT` times.
const PENALTY_DURATION: Duration = Duration::from_secs(20);
const MAX_PENALTY_EXPONENT: u32 = 4;
/// A sample counts for at most this many times the limit, so one pause is soon forgotten.
const MAX_SAMPLE_FACTOR: u32 = 4;
const VIEW_HISTORY_LENGTH: usize = 64;

pub struct Suspicion {
    replica: ReplicaId,
    quorums: Quorums,
    slow_threshold: Duration,
    /// Indexed by slot.
    peers: Vec<Peer>,
    /// The latest views that this replica entered, and when. Oldest first.
    view_history: VecDeque<(Position, Instant)>,
    avoided: ReplicaSet,
    /// The average lag beyond which a peer is slow.
    lag_limit: Duration,
    suspects: ReplicaSet,
}

#[derive(Clone)]
struct Peer {
    header: Header,
    heard_at: Instant,
    is_silent: bool,
    /// How long after this replica the peer reports each view, on average.
    lag: Duration,
    /// How long its views take from the time that a block is due, on average.
    view_duration: Duration,
    penalty: Option<Penalty>,
    /// Its terms that timed out since it last completed one.
    timeout_count: u32,
}

#[derive(Clone, Copy)]
struct Penalty {
    started_at: Instant,
    exponent: u32,
}

impl Penalty {
    fn get_end(self) -> Instant {
        self.started_at + PENALTY_DURATION * (1 << self.exponent)
    }
}

impl Suspicion {
    pub fn new(
        replica: ReplicaId,
        quorums: Quorums,
        slow_threshold: Duration,
        now: Instant,
    ) -> Self {
        let peer = Peer {
            header: Header::default(),
            heard_at: now,
            is_silent: false,
            lag: Duration::ZERO,
            view_duration: Duration::ZERO,
            penalty: None,
            timeout_count: 0,
        };
        Self {
            replica,
            quorums,
            slow_threshold,
            peers: vec![peer; quorums.replica_count],
            view_history: VecDeque::new(),
            avoided: ReplicaSet::EMPTY,
            lag_limit: slow_threshold,
            suspects: ReplicaSet::EMPTY,
        }
    }

    pub fn set_avoided(&mut self, replicas: ReplicaSet) {
        self.avoided = replicas;
    }

    pub fn record_header(&mut self, sender: ReplicaId, header: Header, now: Instant) {
        let peer = &mut self.peers[sender.index()];
        if header.position > peer.header.position {
            let entry = self.view_history.iter().rfind(|entry| entry.0 <= header.position);
            // For a view before the history, the oldest entry gives a lower bound. Every sample is a
            // measured time: one that followed `lag_limit` would raise that limit exponentially.
            let lag = match entry.or(self.view_history.front()) {
                Some(&(position, entered_at)) if position >= header.position => now - entered_at,
                _ => Duration::ZERO,
            };
            update_average(&mut peer.lag, lag.min(self.lag_limit * MAX_SAMPLE_FACTOR), 8);
        }
        (peer.header, peer.heard_at, peer.is_silent) = (header, now, false);
    }

    /// Reevaluates the peers. One is silent if it sent nothing for `silence_limit`, although the
    /// previous view gave it cause to.
    pub fn enter_view(&mut self, position: Position, silence_limit: Duration, now: Instant) {
        // Every correct replica sends a nullify vote before a term ends early.
        let previous = self.view_history.back().filter(|entry| entry.0.view + 1 == position.view);
        let expected_after = previous.map_or(now, |&(_, entered_at)| entered_at);
        for peer in &mut self.peers {
            peer.is_silent |= peer.heard_at < expected_after && peer.heard_at + silence_limit < now;
        }
        self.view_history.push_back((position, now));
        if self.view_history.len() > VIEW_HISTORY_LENGTH {
            self.view_history.pop_front();
        }
        self.lag_limit = self.compute_limit(|peer| peer.lag);
        self.select_suspects(now);
    }

    /// Penalizes `leader` if its views take much longer than those of the others.
    pub fn record_view_duration(&mut self, leader: ReplicaId, duration: Duration, now: Instant) {
        let limit = self.compute_limit(|peer| peer.view_duration);
        let average = &mut self.peers[leader.index()].view_duration;
        update_average(average, duration.min(limit * MAX_SAMPLE_FACTOR), 8);
        if *average > limit {
            self.penalize_replica(leader, now);
        }
    }

    /// Returns the median over the leaders, which f faulty ones cannot inflate.
    pub fn compute_typical_view_duration(&self) -> Duration {
        self.compute_median(|peer| peer.view_duration)
    }

    /// Returns the value beyond which a peer is slow. The median keeps general overload or a wide
    /// network from making every peer slow.
    fn compute_limit(&self, get_value: impl Fn(&Peer) -> Duration) -> Duration {
        self.slow_threshold + self.compute_median(get_value) * 2
    }

    fn compute_median(&self, get_value: impl Fn(&Peer) -> Duration) -> Duration {
        let mut values: Vec<Duration> = self.peers.iter().map(get_value).collect();
        *values.select_nth_unstable(self.peers.len() / 2).1
    }

    pub fn record_term_timeout(&mut self, leader: ReplicaId, now: Instant) {
        let count = &mut self.peers[leader.index()].timeout_count;
        *count = count.saturating_add(1);
        self.penalize_replica(leader, now);
    }

    pub fn record_completed_term(&mut self, leader: ReplicaId) {
        self.peers[leader.index()].timeout_count = 0;
    }

    pub fn penalize_replica(&mut self, replica: ReplicaId, now: Instant) {
        let penalty = &mut self.peers[replica.index()].penalty;
        let exponent = penalty.map_or(0, |previous| {
            (previous.exponent + u32::from(now >= previous.get_end())).min(MAX_PENALTY_EXPONENT)
        });
        *penalty = Some(Penalty { started_at: now, exponent });
        self.select_suspects(now);
    }

    fn select_suspects(&mut self, now: Instant) {
        let mut ranking: Vec<_> = self
            .iterate_peers()
            .filter_map(|(replica, peer)| {
                let penalty = peer.penalty.filter(|penalty| now < penalty.get_end());
                let is_lagging = peer.lag > self.lag_limit;
                // A lagging leader is only slow. One that keeps up and still fails orders nothing.
                let is_failing = penalty.is_some() && peer.timeout_count > 1 && !is_lagging;
                let reasons = (
                    peer.is_silent,
                    is_failing,
                    is_lagging,
                    self.avoided.contains(replica),
                    penalty.map(|penalty| penalty.started_at),
                );
                (reasons != (false, false, false, false, None))
                    .then_some((Reverse(reasons), replica))
            })
            .collect();
        ranking.sort_unstable();
        let worst = ranking.into_iter().take(self.quorums.max_faults());
        self.suspects = worst.map(|(_, replica)| replica).collect();
    }

    pub fn get_heard_at(&self, peer: ReplicaId) -> Instant {
        self.peers[peer.index()].heard_at
    }

    pub fn get_suspects(&self) -> ReplicaSet {
        self.suspects
    }

    /// Returns the leaders to skip, given this replica's own header.
    pub fn compute_skipped(&self, own: Header) -> ReplicaSet {
        let claims = self.iterate_headers().chain([(self.replica, own)]);
        let mut report_counts = [0; selex_types::limits::MAX_REPLICA_COUNT];
        let mut self_suspecting = ReplicaSet::EMPTY;
        for (sender, header) in claims {
            for suspect in header.suspects.intersection(self.quorums.all()).iter() {
                report_counts[suspect.index()] += 1;
                if suspect == sender {
                    self_suspecting.insert(sender);
                }
            }
        }
        // When more than f cannot keep up, the next leader would be no better.
        if self_suspecting.len() > self.quorums.max_faults() {
            self_suspecting = ReplicaSet::EMPTY;
        }
        let is_skipped = |replica: &ReplicaId| {
            self_suspecting.contains(*replica)
                || report_counts[replica.index()] >= self.quorums.weak()
        };
        let mut skipped: Vec<_> = self.quorums.all().iter().filter(is_skipped).collect();
        skipped.sort_by_key(|&replica| {
            let is_silent = self.peers[replica.index()].is_silent && replica != self.replica;
            Reverse((is_silent, self_suspecting.contains(replica), report_counts[replica.index()]))
        });
        skipped.into_iter().take(self.quorums.max_faults()).collect()
    }

    /// Counts the peers that want to abandon the term of `position`.
    pub fn count_abandoning(&self, position: Position) -> usize {
        self.get_abandoning(position).len()
    }

    fn get_abandoning(&self, position: Position) -> ReplicaSet {
        let term = (position.epoch, get_term(position.view));
        let is_in_term = |other: Position| (other.epoch, get_term(other.view)) == term;
        self.iterate_headers()
            .filter(|(_, header)| header.is_abandoning && is_in_term(header.position))
            .map(|(replica, _)| replica)
            .collect()
    }

    /// Returns whether a peer needs the views after `position` soon, because it is rejoining or wants to
    /// abandon the term. A peer that lags does not count: more views would lengthen the queue of its link.
    pub fn has_waiting_peer(&self, position: Position) -> bool {
        let previous = Position { view: position.view.saturating_sub(1), ..position };
        self.iterate_headers().any(|(_, header)| {
            let is_abandoning =
                header.is_abandoning && get_term(header.position.view) == get_term(position.view);
            (header.is_rejoining || is_abandoning) && header.position >= previous
        })
    }

    /// Iterates over the latest headers of the peers that are not silent.
    fn iterate_headers(&self) -> impl Iterator<Item = (ReplicaId, Header)> {
        let active = self.iterate_peers().filter(|(_, peer)| !peer.is_silent);
        active.map(|(replica, peer)| (replica, peer.header))
    }

    fn iterate_peers(&self) -> impl Iterator<Item = (ReplicaId, &Peer)> {
        self.quorums.all().iter().zip(&self.peers).filter(|&(replica, _)| replica != self.replica)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VIEW_DURATION: Duration = Duration::from_millis(5);

    /// Runs 1,000 views, in which the headers of `delayed_peers` are older than the view history.
    fn receive_headers(delayed_peers: ReplicaSet) -> Suspicion {
        let (quorums, mut now) = (Quorums { replica_count: 10 }, Instant::now());
        let slow_threshold = crate::Timeouts::default().slow_leader;
        let mut suspicion = Suspicion::new(ReplicaId(0), quorums, slow_threshold, now);
        for view in 1000..2000 {
            now += VIEW_DURATION;
            suspicion.enter_view(Position { epoch: 0, view }, Duration::from_secs(1), now);
            for peer in quorums.all().without(ReplicaId(0)).iter() {
                let delay = if delayed_peers.contains(peer) { 2 * VIEW_HISTORY_LENGTH } else { 0 };
                let position = Position { epoch: 0, view: view - delay as u64 };
                suspicion.record_header(peer, Header { position, ..Header::default() }, now);
            }
        }
        suspicion
    }

    /// After a pause, a replica can follow one peer while it reads the others' backlogs.
    #[test]
    fn old_headers_from_most_peers_leave_the_lag_limit_bounded() {
        let suspicion = receive_headers((2..10).map(ReplicaId).collect());
        assert!(suspicion.lag_limit < Duration::from_secs(1), "{:?}", suspicion.lag_limit);
        assert_eq!(suspicion.get_suspects(), ReplicaSet::EMPTY);
    }

    #[test]
    fn peers_that_lag_by_more_than_the_view_history_are_suspected() {
        let delayed_peers = (7..10).map(ReplicaId).collect();
        assert_eq!(receive_headers(delayed_peers).get_suspects(), delayed_peers);
    }
}
