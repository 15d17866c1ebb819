//! Which lost objects a rejection names, according to the final blocks.

use std::collections::{BTreeMap, BTreeSet};

use selex_types::{
    AbortVote, LossEvidence, NoResultCause, ObjectId, ObjectStatement, OrderedLosses, Position,
    Quorums, ReplicaId, ReplicaSet, Sequence,
};

/// What the block that has rejected a request determines about its failure.
#[derive(Default)]
pub(crate) struct OrderedRejection {
    /// The failure prefers these inputs to other lost ones.
    pub named_objects: Vec<ObjectId>,
    /// The failure need not name one of these.
    pub returned_objects: BTreeSet<ObjectId>,
}

/// One block's statements about a request, and the fields of [`OrderedReturns`] after that block.
struct BlockVotes {
    statements: Vec<(ReplicaId, ObjectId, LossEvidence)>,
    losses: OrderedLosses,
    returned_objects: BTreeSet<ObjectId>,
    quorums: Quorums,
}

impl BlockVotes {
    fn find_rejection(&self, sequence: Sequence, inputs: &[ObjectId]) -> Option<OrderedRejection> {
        let count_voters = |is_selected: &dyn Fn(ObjectId, LossEvidence) -> bool| {
            let selected = (self.statements.iter()).filter(|(_, object, evidence)| {
                inputs.contains(object) && is_selected(*object, *evidence)
            });
            ReplicaSet::from_iter(selected.map(|statement| statement.0)).len()
        };
        let mut named_objects = inputs.to_vec();
        named_objects.retain(|&object| self.losses.suspends_request(object, sequence));
        let has_quorum = if named_objects.is_empty() {
            let confirmed = inputs.iter().filter(|&&input| {
                count_voters(&|object, evidence| object == input && evidence.is_loss_known())
                    >= self.quorums.weak()
            });
            named_objects.extend(confirmed.min_by_key(|&&input| (!input.is_key_table(), input)));
            count_voters(&|_, evidence| evidence != LossEvidence::Suspended)
                == self.quorums.all().len()
        } else {
            count_voters(&|_, _| true) >= self.quorums.weak()
        };
        let returned_objects = self.returned_objects.clone();
        has_quorum.then_some(OrderedRejection { named_objects, returned_objects })
    }
}

#[derive(Default)]
pub(super) struct OrderedReturns {
    losses: OrderedLosses,
    /// The objects of which a test has put a copy back since their last loss.
    restored_objects: BTreeSet<ObjectId>,
    /// Those of them whose listings a block has removed since then.
    returned_objects: BTreeSet<ObjectId>,
    by_request: BTreeMap<Sequence, Vec<BlockVotes>>,
}

impl OrderedReturns {
    pub fn record_lost_object(&mut self, object: ObjectId) {
        self.restored_objects.remove(&object);
        self.returned_objects.remove(&object);
    }

    pub fn record_restored_object(&mut self, object: ObjectId) {
        self.restored_objects.insert(object);
    }

    /// Applies the valid `votes` of the next block, which ends at `position`.
    pub fn apply_votes(&mut self, quorums: Quorums, position: Position, votes: &[AbortVote]) {
        for change in self.losses.list_changes(quorums, votes.iter()) {
            self.losses.apply_change(change, position.height, position.sequence);
            match change {
                ObjectStatement::Lost(object) => self.returned_objects.remove(&object),
                ObjectStatement::Returned(object, _) => {
                    self.restored_objects.contains(&object) && self.returned_objects.insert(object)
                }
            };
        }
        let mut statements = BTreeMap::<Sequence, Vec<_>>::new();
        for vote in votes {
            for &(sequence, cause) in &vote.statements {
                let NoResultCause::InputLost(object, evidence) = cause else { continue };
                statements.entry(sequence).or_default().push((vote.voter, object, evidence));
            }
        }
        for (sequence, statements) in statements {
            let (losses, returned_objects) = (self.losses.clone(), self.returned_objects.clone());
            let block = BlockVotes { statements, losses, returned_objects, quorums };
            self.by_request.entry(sequence).or_default().push(block);
        }
    }

    /// Evaluates the first block with a quorum for the request `sequence`, which has `inputs`.
    pub fn get_rejection(&self, sequence: Sequence, inputs: &[ObjectId]) -> OrderedRejection {
        let mut blocks = self.by_request.get(&sequence).into_iter().flatten();
        blocks.find_map(|block| block.find_rejection(sequence, inputs)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{Digest, Height, LossEvidence, Timestamp};

    use super::*;

    /// Rejects request 1 before the ordered return of `object`, and request 2 after it.
    fn order_return(object: ObjectId, is_restored: bool) -> OrderedReturns {
        let quorums = Quorums { replica_count: 4 };
        let cause = NoResultCause::InputLost(object, LossEvidence::Suspended);
        // Statements with `Suspended` do not count after the return.
        let unanswered = NoResultCause::InputLost(object, LossEvidence::Unanswered);
        let mut returns = OrderedReturns::default();
        if is_restored {
            returns.record_restored_object(object);
        }
        for (height, sequence, object_statements, statements) in [
            (1, 0, vec![ObjectStatement::Lost(object)], vec![]),
            (2, 2, vec![], vec![(Sequence(1), cause)]),
            (3, 2, vec![ObjectStatement::Returned(object, Height(1))], vec![]),
            (4, 2, vec![], vec![(Sequence(1), unanswered), (Sequence(2), unanswered)]),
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
        returns
    }

    #[test]
    fn return_without_a_restored_copy_excuses_no_rejection() {
        let rejection = order_return(ObjectId(1), false).get_rejection(Sequence(2), &[ObjectId(1)]);
        assert_eq!(rejection.returned_objects, BTreeSet::new());
    }

    #[test]
    fn only_a_rejection_after_the_ordered_return_may_omit_the_object() {
        let object = ObjectId(1);
        let returns = order_return(object, true);
        assert_eq!(returns.get_rejection(Sequence(1), &[object]).returned_objects, BTreeSet::new());
        assert_eq!(returns.get_rejection(Sequence(2), &[object]).returned_objects, [object].into());
    }
}
