//! The evidence against one replica that justifies moving its data: proof, or a long silence.

use std::time::Duration;

use selex_types::{FaultKind, LocalTime, Sequence, Timestamp, WrongReceipt};

use crate::Tuning;

/// It outlasts the ordering of the reports, and several probes that a faulty replica leaves unanswered.
const PROOF_TTL: Duration = Duration::from_secs(8);
const MAX_MISSED_VOTE_COUNT: u32 = 2;
/// A peer whose count of incomplete buckets is constant for this long is no longer refilling.
const REFILL_PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct FaultRecord {
    proof: Option<(FaultKind, LocalTime)>,
    /// The first since `proof` was last expired, so that all reporters tend to name the same request.
    wrong_receipt: Option<WrongReceipt>,
    /// The slot's new member has not been ready yet, so any evidence may concern the replaced key.
    is_member_new: bool,
    /// The block time of the peer's latest restoration, and the last request that was ordered when it was seen.
    restored_at: Timestamp,
    restored_sequence: Sequence,
    /// When the peer last said that it was ready.
    last_ready_at: LocalTime,
    missed_vote_count: u32,
    incomplete_bucket_count: usize,
    refill_progress_at: LocalTime,
}

impl FaultRecord {
    pub fn new(now: LocalTime) -> Self {
        Self { last_ready_at: now, ..Self::default() }
    }

    pub fn record_ready(&mut self, now: LocalTime) {
        (self.last_ready_at, self.is_member_new) = (now, false);
    }

    pub fn record_replacement(&mut self) {
        (self.proof, self.is_member_new) = (None, true);
    }

    /// Discards the evidence from before a restoration at `time`, which follows the request `sequence`. A
    /// replica that lags finds it later than the others, and would demote the peer twice for one fault.
    pub fn record_restoration(&mut self, time: Timestamp, sequence: Sequence) {
        if time > self.restored_at {
            (self.restored_at, self.restored_sequence) = (time, sequence);
            (self.proof, self.missed_vote_count) = (None, 0);
        }
    }

    pub fn record_proof(&mut self, kind: FaultKind, now: LocalTime) {
        self.wrong_receipt = self.find_wrong_receipt(now);
        if !self.is_member_new {
            self.proof = Some((kind, now));
        }
    }

    pub fn record_wrong_receipt(&mut self, receipt: WrongReceipt, now: LocalTime) {
        if receipt.sequence <= self.restored_sequence {
            return;
        }
        self.record_proof(FaultKind::WrongOutcome, now);
        if self.wrong_receipt.is_none_or(|first| first.certified_digest.is_none()) {
            self.wrong_receipt = Some(receipt);
        }
    }

    pub fn find_wrong_receipt(&self, now: LocalTime) -> Option<WrongReceipt> {
        self.find_proof(now).and(self.wrong_receipt)
    }

    pub fn record_checkpoint_vote(&mut self, is_complete: bool) {
        self.missed_vote_count =
            if is_complete { 0 } else { self.missed_vote_count.saturating_add(1) };
    }

    pub fn record_incomplete_buckets(&mut self, count: usize, now: LocalTime) {
        if std::mem::replace(&mut self.incomplete_bucket_count, count) != count {
            self.refill_progress_at = now;
        }
    }

    pub fn get_silence(&self, now: LocalTime) -> Duration {
        now.duration_since(self.last_ready_at)
    }

    pub fn find_proof(&self, now: LocalTime) -> Option<FaultKind> {
        self.proof.filter(|&(_, time)| now < time + PROOF_TTL).map(|(kind, _)| kind)
    }

    /// Returns the reason to report the replica for demotion, if any.
    pub fn find_fault(&self, tuning: &Tuning, now: LocalTime) -> Option<FaultKind> {
        let lacks_votes = self.missed_vote_count > MAX_MISSED_VOTE_COUNT;
        (self.get_silence(now) > tuning.demotion_silence)
            .then_some(FaultKind::Silent)
            .or(self.find_proof(now))
            .or(lacks_votes.then_some(FaultKind::MissingCheckpointVotes))
    }

    /// Returns whether the replica lacks buckets and is making progress in repairing them.
    pub fn is_refilling(&self, now: LocalTime) -> bool {
        self.incomplete_bucket_count > 0 && now < self.refill_progress_at + REFILL_PROGRESS_TIMEOUT
    }

    /// Returns whether a demoted replica can take its share of the requests again. One that is
    /// refilling has no capacity for it (journal/scaling.md).
    pub fn has_recovered(&self, tuning: &Tuning, now: LocalTime) -> bool {
        self.get_silence(now) < tuning.suspicion_silence
            && !self.is_member_new
            && self.missed_vote_count == 0
            && !self.is_refilling(now)
    }
}
