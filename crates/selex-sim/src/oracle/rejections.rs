//! Which requests are rejected for a lost input, according to the final blocks.

use std::collections::BTreeMap;

use selex_types::{
    AbortVote, LossEvidence, NoResultCause, ObjectId, OrderedLosses, Position, Quorums, ReplicaId,
    ReplicaSet, Sequence,
};

/// One block's statements about a request, and the listed objects after that block.
struct BlockVotes {
    statements: Vec<(ReplicaId, ObjectId, LossEvidence)>,
    losses: OrderedLosses,
    quorums: Quorums,
}

impl BlockVotes {
    fn find_rejection(&self, sequence: Sequence, inputs: &[ObjectId]) -> Option<Vec<ObjectId>> {
        let voters = (self.statements.iter())
            .filter(|(_, object, evidence)| {
                inputs.contains(object) && *evidence == LossEvidence::Suspended
            })
            .map(|statement| statement.0);
        let mut listed = inputs.to_vec();
        listed.retain(|&object| self.losses.suspends_request(object, sequence));
        (!listed.is_empty() && ReplicaSet::from_iter(voters).len() >= self.quorums.weak())
            .then_some(listed)
    }
}

#[derive(Default)]
pub(super) struct OrderedRejections {
    losses: OrderedLosses,
    by_request: BTreeMap<Sequence, Vec<BlockVotes>>,
}

impl OrderedRejections {
    /// Applies the valid `votes` of the next block, which ends at `position`.
    pub fn apply_votes(&mut self, quorums: Quorums, position: Position, votes: &[AbortVote]) {
        for change in self.losses.list_changes(quorums, votes.iter()) {
            self.losses.apply_change(change, position.height, position.sequence);
        }
        let mut statements = BTreeMap::<Sequence, Vec<_>>::new();
        for vote in votes {
            for &(sequence, cause) in &vote.statements {
                let NoResultCause::InputLost(object, evidence) = cause else { continue };
                statements.entry(sequence).or_default().push((vote.voter, object, evidence));
            }
        }
        for (sequence, statements) in statements {
            let block = BlockVotes { statements, losses: self.losses.clone(), quorums };
            self.by_request.entry(sequence).or_default().push(block);
        }
    }

    /// Returns the `inputs` that suspend the request `sequence` in the block that rejects it, if any does.
    pub fn get_rejection(&self, sequence: Sequence, inputs: &[ObjectId]) -> Vec<ObjectId> {
        let mut blocks = self.by_request.get(&sequence).into_iter().flatten();
        blocks.find_map(|block| block.find_rejection(sequence, inputs)).unwrap_or_default()
    }
}
