//! Which lost objects had returned, by the final blocks, when a block rejected a request.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::{
    AbortVote, NoResultCause, ObjectId, ObjectStatement, OrderedLosses, Position, Quorums,
    ReplicaSet, Sequence,
};

#[derive(Default)]
pub(super) struct OrderedReturns {
    losses: OrderedLosses,
    /// The objects whose listings a block has removed since their last loss.
    returned_objects: BTreeSet<ObjectId>,
    /// `returned_objects` at the first block with a quorum for each request's lost input.
    by_request: BTreeMap<Sequence, BTreeSet<ObjectId>>,
}

impl OrderedReturns {
    pub fn record_lost_object(&mut self, object: ObjectId) {
        self.returned_objects.remove(&object);
    }

    /// Applies the valid `votes` of the next block, which ends at `position`.
    pub fn apply_votes(&mut self, quorums: Quorums, position: Position, votes: &[AbortVote]) {
        for change in self.losses.list_changes(quorums, votes.iter()) {
            self.losses.apply_change(change, position.height, position.sequence);
            match change {
                ObjectStatement::Lost(object) => self.returned_objects.remove(&object),
                ObjectStatement::Returned(object, _) => self.returned_objects.insert(object),
            };
        }
        let mut tallies = BTreeMap::<Sequence, (ReplicaSet, bool)>::new();
        for vote in votes {
            for &(sequence, cause) in &vote.statements {
                let NoResultCause::InputLost(object, _) = cause else { continue };
                let (voters, is_suspended) = tallies.entry(sequence).or_default();
                voters.insert(vote.voter);
                *is_suspended |= self.losses.suspends_request(object, sequence);
            }
        }
        for (sequence, (voters, is_suspended)) in tallies {
            if voters == quorums.all() || (is_suspended && voters.len() >= quorums.weak()) {
                self.by_request.entry(sequence).or_insert_with(|| self.returned_objects.clone());
            }
        }
    }

    /// Returns the lost objects that the rejection of the request `sequence` need not name.
    pub fn get_returned_objects(&self, sequence: Sequence) -> BTreeSet<ObjectId> {
        self.by_request.get(&sequence).cloned().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{Digest, Height, LossEvidence, Timestamp};

    use super::*;

    #[test]
    fn only_a_rejection_after_the_ordered_return_may_omit_the_object() {
        let (quorums, object) = (Quorums { replica_count: 4 }, ObjectId(1));
        let cause = NoResultCause::InputLost(object, LossEvidence::Suspended);
        let mut returns = OrderedReturns::default();
        for (height, sequence, object_statements, statements) in [
            (1, 0, vec![ObjectStatement::Lost(object)], vec![]),
            (2, 2, vec![], vec![(Sequence(1), cause)]),
            (3, 2, vec![ObjectStatement::Returned(object, Height(1))], vec![]),
            (4, 2, vec![], vec![(Sequence(1), cause), (Sequence(2), cause)]),
        ] {
            let votes = Vec::from_iter(quorums.all().iter().map(|voter| AbortVote {
                object_statements: object_statements.clone(),
                ..AbortVote::new(voter, statements.clone(), Timestamp(0))
            }));
            let (height, sequence) = (Height(height), Sequence(sequence));
            let position =
                Position { height, sequence, block_digest: Digest::ZERO, time: Timestamp(0) };
            returns.apply_votes(quorums, position, &votes);
        }
        assert_eq!(returns.get_returned_objects(Sequence(1)), BTreeSet::new());
        assert_eq!(returns.get_returned_objects(Sequence(2)), [object].into());
    }
}
