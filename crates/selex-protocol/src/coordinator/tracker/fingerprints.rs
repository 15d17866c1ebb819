//! Detects that a restart has changed the outcome of a request that was already certified.
//!
//! A restarted replica executes the requests after its checkpoint again. If the service's logic has
//! changed without a new logic version, all replicas would agree on other outcomes than those that
//! clients accepted. Only certified outcomes are recorded, so that a replica's own wrong result
//! cannot keep it from starting.

use std::collections::BTreeMap;

use selex_types::{CertifiedResult, Failure, OutcomeFingerprint, OutcomeSlice, Sequence};

use crate::outcome_checksum::{OmittedWrites, compute_checksum};

#[derive(Default)]
pub(super) struct Fingerprints {
    /// The fingerprints from before this start that are not yet compared.
    recorded: BTreeMap<Sequence, OutcomeFingerprint>,
    unwritten: Vec<OutcomeFingerprint>,
}

impl Fingerprints {
    pub fn new(recorded: Vec<OutcomeFingerprint>) -> Self {
        let recorded = recorded.into_iter().map(|entry| (entry.sequence, entry)).collect();
        Self { recorded, unwritten: Vec::new() }
    }

    /// Returns whether the request was certified before this start, and is not yet certified again.
    pub fn is_recorded(&self, sequence: Sequence) -> bool {
        self.recorded.contains_key(&sequence)
    }

    /// Returns whether `outcome` is the one that was certified before this start.
    pub fn is_equal(
        &self,
        sequence: Sequence,
        omitted: &OmittedWrites,
        outcome: OutcomeSlice,
    ) -> bool {
        self.recorded
            .get(&sequence)
            .is_some_and(|entry| entry.checksum == compute_checksum(omitted, outcome))
    }

    /// Returns the result that was certified before this start, if its fingerprint shows its kind.
    pub fn find_result(&self, sequence: Sequence) -> Option<CertifiedResult> {
        let &OutcomeFingerprint { checksum, is_success, .. } = self.recorded.get(&sequence)?;
        Some(if is_success? {
            CertifiedResult::Success { checksum }
        } else {
            CertifiedResult::Failure
        })
    }

    pub fn record_certified(
        &mut self,
        sequence: Sequence,
        omitted: &OmittedWrites,
        outcome: OutcomeSlice,
    ) {
        let checksum = compute_checksum(omitted, outcome);
        let is_success = match outcome.decode_failure() {
            Some(Failure::OutcomeLost) => None,
            failure => Some(failure.is_none()),
        };
        let fingerprint = OutcomeFingerprint { sequence, checksum, is_success };
        if self.recorded.remove(&sequence) != Some(fingerprint) {
            self.unwritten.push(fingerprint);
        }
    }

    /// Forgets the requests from `sequence` on, whose outcomes a forced abort may have changed.
    pub fn discard_from(&mut self, sequence: Sequence) {
        self.recorded.split_off(&sequence);
    }

    /// Forgets the requests that a checkpoint on disk covers.
    pub fn discard_through(&mut self, sequence: Sequence) {
        self.recorded = self.recorded.split_off(&sequence.next());
    }

    pub fn take_unwritten(&mut self) -> Vec<OutcomeFingerprint> {
        std::mem::take(&mut self.unwritten)
    }
}
