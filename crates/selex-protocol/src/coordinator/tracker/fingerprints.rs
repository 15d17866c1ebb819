//! Detects that a restart has changed the outcome of a request that was already certified.
//!
//! A restarted replica executes the requests after its checkpoint again. If the service's logic has
//! changed without a new logic version, all replicas would agree on other outcomes than those that
//! clients accepted. Only certified outcomes are recorded, so that a replica's own wrong result
//! cannot keep it from starting.

use std::collections::BTreeMap;

use selex_types::{Outcome, OutcomeFingerprint, Sequence, encode};

#[derive(Default)]
pub(super) struct Fingerprints {
    /// The checksums from before this start that are not yet compared.
    recorded: BTreeMap<Sequence, u32>,
    unwritten: Vec<OutcomeFingerprint>,
}

impl Fingerprints {
    pub fn new(recorded: Vec<OutcomeFingerprint>) -> Self {
        let recorded = recorded.into_iter().map(|entry| (entry.sequence, entry.checksum)).collect();
        Self { recorded, unwritten: Vec::new() }
    }

    /// Returns whether `outcome` differs from the one that was certified before this start.
    pub fn is_changed(&self, sequence: Sequence, outcome: &Outcome) -> bool {
        self.recorded.get(&sequence).is_some_and(|&checksum| checksum != compute_checksum(outcome))
    }

    pub fn record_certified(&mut self, sequence: Sequence, outcome: &Outcome) {
        if self.recorded.remove(&sequence).is_none() {
            self.unwritten
                .push(OutcomeFingerprint { sequence, checksum: compute_checksum(outcome) });
        }
    }

    /// Forgets the requests that a checkpoint on disk covers.
    pub fn discard_through(&mut self, sequence: Sequence) {
        self.recorded = self.recorded.split_off(&sequence.next());
    }

    pub fn take_unwritten(&mut self) -> Vec<OutcomeFingerprint> {
        std::mem::take(&mut self.unwritten)
    }
}

fn compute_checksum(outcome: &Outcome) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    match &outcome.result {
        Ok(reply) => hasher.update(reply),
        Err(failure) => hasher.update(&encode(failure)),
    }
    // A prefix of a digest is as good as a checksum of it.
    outcome.write_digests.iter().for_each(|digest| hasher.update(&digest.0[..4]));
    hasher.finalize()
}
