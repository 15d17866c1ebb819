//! This replica's local judgement of its peers.
//!
//! Suspicion adds a substitute to each of the suspect's requests. A fault, which is reported for
//! demotion, takes proof or sustained evidence. Both add load to the other replicas, so lateness
//! counts only in comparison with them: overload makes all replicas late (journal/suspicion.md).

use std::time::Duration;

use selex_types::{FaultKind, LocalTime, Quorums, ReplicaId, ReplicaSet, Sequence};

/// Late receipts within one slot count once, so that a single stall is not a fault.
const MISS_SLOT: Duration = Duration::from_millis(100);
/// The time constant of the decay of `miss_score`.
const MISS_MEMORY: Duration = Duration::from_secs(4);
/// A miss score counts only above this multiple of the median.
const MEDIAN_SCORE_FACTOR: f32 = 3.0;
const SUSPICIOUS_EXCESS_SCORE: f32 = 3.0;
const FAULTY_EXCESS_SCORE: f32 = 6.5;
/// Suspicion lasts this long for each unit above `SUSPICIOUS_EXCESS_SCORE`.
const SUSPICION_PER_SCORE: Duration = Duration::from_millis(400);
/// How long a fault is remembered, and how long a restored replica stays suspected.
const FAULT_MEMORY: Duration = Duration::from_secs(2);
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(300);
const FAULTY_SILENCE: Duration = Duration::from_secs(1);
const FAULTY_MISSED_VOTE_COUNT: u32 = 3;
/// A peer whose count of incomplete buckets is constant for this long is no longer refilling.
const REFILL_PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_RECEIPT_TIMEOUT: Duration = Duration::from_secs(5);

/// Reasons for suspicion, weakest first. Only f replicas are suspected, so while f are demoted,
/// lateness of the others, which carry their load, adds no substitutes to it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Lateness,
    Demotion,
    Probation,
    Silence,
}

#[derive(Clone, Default)]
struct PeerHealth {
    /// An average that rises faster than it falls, and so follows the upper percentiles.
    latency: Duration,
    /// The decaying count of slots with a late receipt.
    miss_score: f32,
    last_miss_slot: LocalTime,
    /// The peer is stalled while its newest overdue request is newer than its newest timely one.
    newest_missed: Sequence,
    newest_delivered: Sequence,
    suspected_until: LocalTime,
    probation_until: LocalTime,
    fault: Option<(FaultKind, LocalTime)>,
    /// When the peer last said that it was ready.
    last_ready_at: LocalTime,
    missed_vote_count: u32,
    incomplete_bucket_count: usize,
    refill_progress_at: LocalTime,
}

impl PeerHealth {
    fn is_stalled(&self, now: LocalTime) -> bool {
        self.newest_missed > self.newest_delivered && now < self.last_miss_slot + FAULT_MEMORY
    }
}

pub(super) struct Health {
    replica: ReplicaId,
    quorums: Quorums,
    peers: Vec<PeerHealth>,
    suspected: ReplicaSet,
    min_receipt_timeout: Duration,
    receipt_timeout: Duration,
    median_miss_score: f32,
    updated_at: LocalTime,
}

impl Health {
    pub fn new(
        replica: ReplicaId,
        quorums: Quorums,
        receipt_timeout: Duration,
        now: LocalTime,
    ) -> Self {
        let peer = PeerHealth { last_ready_at: now, ..PeerHealth::default() };
        Self {
            replica,
            quorums,
            peers: vec![peer; quorums.replica_count],
            suspected: ReplicaSet::EMPTY,
            min_receipt_timeout: receipt_timeout,
            receipt_timeout,
            median_miss_score: 0.0,
            updated_at: now,
        }
    }

    /// At most f replicas, never this one.
    pub fn get_suspected(&self) -> ReplicaSet {
        self.suspected
    }

    pub fn get_receipt_timeout(&self) -> Duration {
        self.receipt_timeout
    }

    pub fn record_ready(&mut self, peer: ReplicaId, now: LocalTime) {
        self.peers[peer.index()].last_ready_at = now;
    }

    /// Records a receipt that was not overdue. Its `latency` is known once the request's timer runs.
    pub fn record_delivery(
        &mut self,
        executor: ReplicaId,
        sequence: Sequence,
        latency: Option<Duration>,
    ) {
        let peer = &mut self.peers[executor.index()];
        peer.newest_delivered = peer.newest_delivered.max(sequence);
        if let Some(latency) = latency {
            self.record_latency(executor, latency);
        }
    }

    fn record_latency(&mut self, executor: ReplicaId, sample: Duration) {
        let latency = &mut self.peers[executor.index()].latency;
        // A far lower sample means that the average is left over from an outage.
        let weight = if sample > *latency || sample < *latency / 8 { 8 } else { 64 };
        *latency = (*latency * (weight - 1) + sample) / weight;
    }

    /// Records that an executor's receipt is overdue.
    pub fn record_miss(&mut self, executor: ReplicaId, sequence: Sequence, now: LocalTime) {
        self.record_latency(executor, self.receipt_timeout);
        let peer = &mut self.peers[executor.index()];
        peer.newest_missed = peer.newest_missed.max(sequence);
        if now.duration_since(peer.last_miss_slot) < MISS_SLOT.max(self.receipt_timeout / 2) {
            return;
        }
        peer.last_miss_slot = now;
        peer.miss_score += 1.0;
        let excess_score = peer.miss_score - MEDIAN_SCORE_FACTOR * self.median_miss_score;
        let suspicion =
            SUSPICION_PER_SCORE.mul_f32((excess_score - SUSPICIOUS_EXCESS_SCORE).max(0.0));
        peer.suspected_until = peer.suspected_until.max(now + suspicion.min(FAULT_MEMORY));
        if excess_score >= FAULTY_EXCESS_SCORE {
            self.record_fault(executor, FaultKind::LateReceipts, now);
        }
    }

    pub fn record_fault(&mut self, peer: ReplicaId, kind: FaultKind, now: LocalTime) {
        if let Some(health) = self.peers.get_mut(peer.index()) {
            health.fault = Some((kind, now));
            // Probation would add a substitute to each of its requests, and so deepen the overload.
            if !self.is_sign_of_overload(kind, now) {
                self.begin_probation(peer, now);
            }
        }
    }

    /// Records whether a peer's vote for a stable checkpoint matched and claimed its buckets.
    pub fn record_checkpoint_vote(&mut self, peer: ReplicaId, is_complete: bool) {
        let count = &mut self.peers[peer.index()].missed_vote_count;
        *count = if is_complete { 0 } else { count.saturating_add(1) };
    }

    /// Records how many of its buckets a peer's checkpoint vote lacks: 0 if it did not vote.
    pub fn record_incomplete_buckets(&mut self, peer: ReplicaId, count: usize, now: LocalTime) {
        let health = &mut self.peers[peer.index()];
        if std::mem::replace(&mut health.incomplete_bucket_count, count) != count {
            health.refill_progress_at = now;
        }
    }

    /// Returns whether `peer` lacks buckets and is making progress in repairing them.
    pub fn is_refilling(&self, peer: ReplicaId, now: LocalTime) -> bool {
        let health = &self.peers[peer.index()];
        health.incomplete_bucket_count > 0
            && now < health.refill_progress_at + REFILL_PROGRESS_TIMEOUT
    }

    pub fn begin_probation(&mut self, peer: ReplicaId, now: LocalTime) {
        let health = &mut self.peers[peer.index()];
        (health.suspected_until, health.probation_until) = (now + FAULT_MEMORY, now + FAULT_MEMORY);
        if peer != self.replica && self.suspected.len() < self.quorums.max_faults() {
            self.suspected.insert(peer);
        }
    }

    /// Returns the fault that this replica sees in `peer`, if any.
    pub fn find_fault(&self, peer: ReplicaId, now: LocalTime) -> Option<FaultKind> {
        let health = &self.peers[peer.index()];
        if now.duration_since(health.last_ready_at) > FAULTY_SILENCE.max(4 * self.receipt_timeout) {
            return Some(FaultKind::Silent);
        }
        let recent = health.fault.filter(|&(_, time)| now.duration_since(time) < FAULT_MEMORY);
        let lacks_votes = health.missed_vote_count >= FAULTY_MISSED_VOTE_COUNT;
        recent.map(|(kind, _)| kind).or(lacks_votes.then_some(FaultKind::MissingCheckpointVotes))
    }

    /// Returns whether `kind` is lateness, of receipts or votes, while more than f peers look faulty.
    pub fn is_sign_of_overload(&self, kind: FaultKind, now: LocalTime) -> bool {
        let peers = self.quorums.all().without(self.replica).iter();
        let faulty = peers.filter(|&peer| self.find_fault(peer, now).is_some());
        matches!(kind, FaultKind::LateReceipts | FaultKind::MissingCheckpointVotes)
            && faulty.count() > self.quorums.max_faults()
    }

    /// Returns whether a demoted `peer` can take its share of the requests again. One that is
    /// refilling has no capacity for it, and would be demoted again at once (journal/scaling.md).
    pub fn has_recovered(&self, peer: ReplicaId, now: LocalTime) -> bool {
        self.is_responsive(peer, now)
            && self.peers[peer.index()].missed_vote_count == 0
            && !self.is_refilling(peer, now)
    }

    pub fn is_responsive(&self, peer: ReplicaId, now: LocalTime) -> bool {
        now.duration_since(self.peers[peer.index()].last_ready_at)
            < SUSPICIOUS_SILENCE.max(self.receipt_timeout)
    }

    /// Recomputes the suspected set and the timeout.
    pub fn update_suspicion(&mut self, demoted: ReplicaSet, now: LocalTime) {
        let mut suspects: Vec<_> = (self.quorums.all().without(self.replica).iter())
            .filter_map(|peer| {
                let health = &self.peers[peer.index()];
                let evidence = match health.suspected_until {
                    _ if !self.is_responsive(peer, now) => Evidence::Silence,
                    _ if demoted.contains(peer) => Evidence::Demotion,
                    until if until <= now && !health.is_stalled(now) => return None,
                    _ if health.probation_until > now => Evidence::Probation,
                    _ => Evidence::Lateness,
                };
                Some((evidence, health.suspected_until, peer))
            })
            .collect();
        suspects.sort_unstable();
        let worst = suspects.iter().rev().take(self.quorums.max_faults());
        self.suspected = worst.map(|&(_, _, peer)| peer).collect();

        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        let decay = (-elapsed.div_duration_f32(MISS_MEMORY)).exp();
        self.peers.iter_mut().for_each(|peer| peer.miss_score *= decay);
        self.median_miss_score = self.find_median(demoted, |peer| peer.miss_score);
        let typical =
            Duration::from_secs_f32(self.find_median(demoted, |peer| peer.latency.as_secs_f32()));
        self.receipt_timeout =
            (typical * 5 / 2).min(MAX_RECEIPT_TIMEOUT).max(self.min_receipt_timeout);
    }

    /// With at most f faulty among at least 2f + 1, the median lies between correct replicas.
    fn find_median(&self, demoted: ReplicaSet, get_value: impl Fn(&PeerHealth) -> f32) -> f32 {
        let active = self.quorums.all().difference(demoted).iter();
        let mut values: Vec<_> = active.map(|peer| get_value(&self.peers[peer.index()])).collect();
        values.sort_unstable_by(f32::total_cmp);
        values[(values.len() - 1) / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: LocalTime = LocalTime(1_000_000_000);

    fn create_health() -> Health {
        Health::new(ReplicaId(0), Quorums { replica_count: 10 }, Duration::from_millis(80), START)
    }

    /// Makes `late` miss one receipt and deliver a later one in each of `slot_count` slots.
    fn run_slots(health: &mut Health, late: ReplicaSet, slot_count: u32) -> LocalTime {
        let mut now = START;
        for slot in 0..u64::from(slot_count) {
            now = now + MISS_SLOT;
            for peer in health.quorums.all().iter() {
                health.record_ready(peer, now);
                if late.contains(peer) {
                    health.record_miss(peer, Sequence(2 * slot + 1), now);
                }
                health.record_delivery(peer, Sequence(2 * slot + 2), Some(Duration::ZERO));
            }
            health.update_suspicion(ReplicaSet::EMPTY, now);
        }
        now
    }

    #[test]
    fn stalled_peer_is_suspected_until_it_delivers_a_later_receipt() {
        let (mut health, peer) = (create_health(), ReplicaId(1));
        health.record_miss(peer, Sequence(5), START);
        for (delivered, expected) in [(4, ReplicaSet::single(peer)), (6, ReplicaSet::EMPTY)] {
            health.record_delivery(peer, Sequence(delivered), None);
            health.update_suspicion(ReplicaSet::EMPTY, START);
            assert_eq!(health.get_suspected(), expected);
        }
    }

    #[test]
    fn peers_that_are_persistently_later_than_the_others_are_faulty() {
        let (mut health, late) = (create_health(), (1..=3).map(ReplicaId).collect());
        let now = run_slots(&mut health, late, 8);
        assert_eq!(health.get_suspected(), late);
        assert_eq!(health.find_fault(ReplicaId(1), now), Some(FaultKind::LateReceipts));
        assert_eq!(health.find_fault(ReplicaId(4), now), None);
    }

    #[test]
    fn lateness_does_not_displace_f_faulty_peers_as_suspects() {
        let (mut health, faulty): (_, ReplicaSet) =
            (create_health(), (1..=3).map(ReplicaId).collect());
        for peer in faulty.iter() {
            (0..FAULTY_MISSED_VOTE_COUNT).for_each(|_| health.record_checkpoint_vote(peer, false));
        }
        let now = run_slots(&mut health, ReplicaSet::single(ReplicaId(4)), 20);
        health.update_suspicion(faulty, now);
        assert_eq!(health.get_suspected(), faulty);
    }

    #[test]
    fn lateness_of_most_peers_is_neither_suspicious_nor_a_fault() {
        let (mut health, late) = (create_health(), (1..=7).map(ReplicaId).collect());
        let now = run_slots(&mut health, late, 100);
        assert_eq!(health.get_suspected(), ReplicaSet::EMPTY);
        assert_eq!(health.find_fault(ReplicaId(1), now), None);
    }
}
