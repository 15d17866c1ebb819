//! Counts the receipts for one request, and holds the outcome that this replica trusts.

use selex_types::{
    EncodedOutcome, Outcome, OutcomeBuffer, OutcomeDigest, OutcomeSlice, ReplicaId, ReplicaSet,
    WorkerAddress, WorkerId,
};
use smallvec::{SmallVec, smallvec};

/// The replicas that stated one outcome.
struct Claim {
    digest: OutcomeDigest,
    /// `None` while all its receipts are abbreviated. Such a claim is never trusted.
    outcome: Option<EncodedOutcome>,
    senders: ReplicaSet,
    producers: SmallVec<[WorkerAddress; 4]>,
}

/// What this replica knows of the first claim. It only rises.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Certainty {
    #[default]
    Untrusted,
    /// Its own execution had that outcome.
    Executed,
    Certified,
}

#[derive(Default)]
pub(crate) struct Tally {
    /// The trusted claim, if any, is first.
    claims: SmallVec<[Claim; 1]>,
    senders: ReplicaSet,
    certainty: Certainty,
}

/// One replica's statement of an outcome.
pub(crate) struct Statement<'a> {
    pub sender: ReplicaId,
    pub worker: Option<WorkerId>,
    pub digest: OutcomeDigest,
    pub outcome: Option<OutcomeSlice<'a>>,
    /// It is from this replica's own execution.
    pub is_own: bool,
}

/// This replica's own execution and f + 1 receipts, or two of its own executions, disagree.
#[derive(Debug)]
pub(crate) struct Contradiction;

impl Tally {
    /// Returns the tally of an outcome that the order alone decides.
    pub fn from_order(outcome: EncodedOutcome) -> Self {
        let (digest, outcome, senders) =
            (OutcomeDigest::default(), Some(outcome), ReplicaSet::EMPTY);
        let claims = smallvec![Claim { digest, outcome, senders, producers: SmallVec::new() }];
        Self { claims, senders, certainty: Certainty::Certified }
    }

    /// Counts a receipt, and trusts its outcome if it is this replica's own or has `quorum`
    /// senders. Only a peer's first outcome counts. A new outcome is copied to `buffer`.
    #[inline]
    pub fn add_receipt(
        &mut self,
        &Statement { sender, worker, digest, outcome, is_own }: &Statement,
        quorum: usize,
        buffer: &mut OutcomeBuffer,
    ) -> Result<(), Contradiction> {
        let index = self.claims.iter().position(|claim| claim.digest == digest);
        let is_repeated = index.is_some_and(|index| self.claims[index].senders.contains(sender));
        if !self.senders.insert(sender) && !is_repeated && !is_own {
            return Ok(());
        }
        let index = index.unwrap_or_else(|| {
            let (senders, producers) = (ReplicaSet::EMPTY, SmallVec::new());
            self.claims.push(Claim { digest, outcome: None, senders, producers });
            self.claims.len() - 1
        });
        let claim = &mut self.claims[index];
        claim.senders.insert(sender);
        if claim.outcome.is_none() {
            claim.outcome = outcome.map(|outcome| buffer.store_outcome(outcome));
        }
        if let Some(worker) = worker {
            if is_repeated {
                claim.producers.retain(|producer| producer.replica != sender);
            }
            claim.producers.push(WorkerAddress { replica: sender, worker });
        }
        let certainty = match is_own {
            _ if claim.outcome.is_none() => return Ok(()),
            _ if claim.senders.len() >= quorum => Certainty::Certified,
            true => Certainty::Executed,
            false => return Ok(()),
        };
        match index {
            0 => {}
            _ if self.is_trusted() => return Err(Contradiction),
            _ => self.claims.swap(0, index),
        }
        self.certainty = certainty.max(self.certainty);
        Ok(())
    }

    pub fn get_trusted(&self) -> Option<&EncodedOutcome> {
        if self.is_trusted() { self.claims[0].outcome.as_ref() } else { None }
    }

    pub fn decode_trusted(&self) -> Option<Outcome> {
        self.get_trusted().map(EncodedOutcome::decode)
    }

    pub fn get_trusted_digest(&self) -> Option<OutcomeDigest> {
        self.is_trusted().then(|| self.claims[0].digest)
    }

    pub fn is_certified(&self) -> bool {
        self.certainty == Certainty::Certified
    }

    pub fn is_trusted(&self) -> bool {
        self.certainty != Certainty::Untrusted
    }

    pub fn get_senders(&self) -> ReplicaSet {
        self.senders
    }

    /// Returns the senders of the outcomes that `is_selected` accepts.
    pub fn find_senders(&self, is_selected: impl Fn(&EncodedOutcome) -> bool) -> ReplicaSet {
        let claims =
            self.claims.iter().filter(|claim| claim.outcome.as_ref().is_some_and(&is_selected));
        claims.flat_map(|claim| claim.senders.iter()).collect()
    }

    /// Returns the workers that claim to have executed to the trusted outcome.
    pub fn get_producers(&self) -> &[WorkerAddress] {
        if self.is_trusted() { &self.claims[0].producers } else { &[] }
    }

    /// Iterates over the workers that claim to have executed the request, to any outcome.
    pub fn iter_workers(&self) -> impl Iterator<Item = WorkerAddress> {
        self.claims.iter().flat_map(|claim| claim.producers.iter().copied())
    }

    /// Returns the senders whose receipts contradict the certified outcome.
    pub fn find_wrong_senders(&self) -> ReplicaSet {
        if !self.is_certified() {
            return ReplicaSet::EMPTY;
        }
        self.senders.difference(self.claims[0].senders)
    }

    /// Returns the digest of the first outcome that `sender` has stated.
    pub fn find_digest(&self, sender: ReplicaId) -> Option<OutcomeDigest> {
        self.claims.iter().find(|claim| claim.senders.contains(sender)).map(|claim| claim.digest)
    }

    pub fn has_mismatch(&self) -> bool {
        self.claims.len() > 1
    }

    /// Returns how many receipts the correct outcome has at least, supposing that one of the
    /// senders outside `suspected` is correct.
    pub fn count_reliable_receipts(&self, suspected: ReplicaSet) -> usize {
        let counts = self.claims.iter().map(|claim| claim.senders.difference(suspected).len());
        counts.filter(|&count| count > 0).min().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{Digest, Sequence};

    use super::*;

    fn add_receipt(
        tally: &mut Tally,
        sender: u8,
        reply: &'static str,
    ) -> Result<(), Contradiction> {
        let outcome = EncodedOutcome::from(&Outcome::from_result(Ok(reply.into())));
        let statement = Statement {
            sender: ReplicaId(sender),
            worker: None,
            digest: OutcomeDigest::compute(&Digest::ZERO, Sequence(1), outcome.as_slice()),
            outcome: Some(outcome.as_slice()),
            is_own: sender == 0,
        };
        tally.add_receipt(&statement, 2, &mut OutcomeBuffer::default())
    }

    #[test]
    fn peer_counts_once_and_for_its_first_outcome() {
        let mut tally = Tally::default();
        for (sender, reply) in [(1, "a"), (1, "a"), (1, "b"), (2, "b")] {
            add_receipt(&mut tally, sender, reply).unwrap();
        }
        assert!(tally.get_trusted().is_none());
    }

    #[test]
    fn abbreviated_receipts_alone_certify_nothing() {
        let mut tally = Tally::default();
        let outcome = EncodedOutcome::from(&Outcome::from_result(Ok("a".into())));
        let digest = OutcomeDigest::compute(&Digest::ZERO, Sequence(1), outcome.as_slice());
        for sender in [1, 2].map(ReplicaId) {
            let statement =
                Statement { sender, worker: None, digest, outcome: None, is_own: false };
            tally.add_receipt(&statement, 2, &mut OutcomeBuffer::default()).unwrap();
        }
        assert!(!tally.is_trusted());
        add_receipt(&mut tally, 3, "a").unwrap();
        assert!(tally.is_certified() && tally.get_trusted().is_some());
    }

    #[test]
    fn own_outcome_and_a_certified_one_must_be_equal() {
        for receipts in [[(0, "a"), (1, "b"), (2, "b")], [(1, "b"), (2, "b"), (0, "a")]] {
            let mut tally = Tally::default();
            let results = receipts.map(|(sender, reply)| add_receipt(&mut tally, sender, reply));
            assert!(matches!(results, [Ok(()), Ok(()), Err(Contradiction)]));
        }
    }
}
