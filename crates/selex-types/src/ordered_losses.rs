//! The lost objects in the replicated state.
//!
//! A replica forgets a loss when it restarts, and a copy can return with a disk. So the replicated
//! state lists the lost objects, and the order decides whether a request may use one:
//!
//! | A block has votes that | Effect |
//! |---|---|
//! | 2f + 1 replicas know that an object's newest version is lost, apart from writes without a receipt | The object is listed. Each later request that names it is *suspended*: no replica executes it, even with a copy |
//! | f + 1 replicas have read and verified a stored copy of a listed object | The entry is removed, and the undecided requests are executed. A maintainer fetches a returned copy after its own restart. The votes name the block of the listing, so they remove no later one |
//!
//! Rejecting a suspended request contradicts no result, whatever its voters state. A correct
//! replica executes it only after the block that removes the entry, and so after every block that
//! can reject it as suspended. The rejection treats the listed inputs as lost on every replica.
//!
//! A replica that does not know a listed loss searches for the object. If a request waits for it,
//! 2f + 1 replicas without a copy suffice after 2 s. After 4 s, a replica without a copy votes to
//! reject the request although its search has not ended. That vote counts only while the request is
//! suspended. So each correct replica votes for the rejection or for the return, and any 2f + 1
//! decide.
//!
//! A failed write raises an object's version and keeps its digest. So a search for a version of the
//! stable checkpoint also accepts an older one with that digest, and stores it as the new version.
//! An empty version needs no copy. A replica that knows the loss, or has voted on a request for the
//! object that was not suspended, does so only once a checkpoint covers the listing. It then
//! searches its own workers again, and whenever one joins.
//!
//! Every replica clears a loss when its entry is removed. If a copy returns before the listing, a
//! replica that knows the loss exits once a request has succeeded with that copy. The list has up
//! to 65,536 objects. Requests for further lost objects wait for the votes of all replicas, and get
//! an unknown outcome. A vote names up to 256 lost and 256 returned objects: first those that
//! requests name, then others in an order that changes every 2 s of block time.

use std::collections::BTreeMap;
use std::ops::RangeFrom;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AbortVote, Height, ObjectId, Quorums, ReplicaSet, Sequence};

/// What a voter states about the newest version of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ObjectStatement {
    /// No replica had a copy when the voter searched for it.
    Lost(ObjectId),
    /// The voter has a copy, although the block at this height has listed the object. So a replay
    /// does not remove a later listing.
    Returned(ObjectId, Height),
}

/// Where the order has listed an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Listing {
    /// The last request before it.
    sequence: Sequence,
    /// Unlike `sequence`, it differs between any two listings of an object.
    height: Height,
}

/// The objects that no request may be executed on.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderedLosses(Arc<BTreeMap<ObjectId, Listing>>);

impl OrderedLosses {
    /// That many entries add 1.5 MiB to a checkpoint's manifest.
    pub const MAX_COUNT: usize = 1 << 16;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= Self::MAX_COUNT
    }

    /// Returns the last request before the listing of `object`.
    pub fn find_listing(&self, object: ObjectId) -> Option<Sequence> {
        Some(self.0.get(&object)?.sequence)
    }

    /// Returns the height of the block that has listed `object`.
    pub fn find_listing_height(&self, object: ObjectId) -> Option<Height> {
        Some(self.0.get(&object)?.height)
    }

    pub fn iter_listings(
        &self,
        objects: RangeFrom<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Sequence)> {
        self.0.range(objects).map(|(&object, listing)| (object, listing.sequence))
    }

    /// Returns whether `object` has been listed ever since the request `sequence` was ordered.
    pub fn suspends_request(&self, object: ObjectId, sequence: Sequence) -> bool {
        self.find_listing(object).is_some_and(|listing| listing < sequence)
    }

    /// Returns the statements of `votes` that have a quorum and change an entry.
    pub fn list_changes<'a>(
        &self,
        quorums: Quorums,
        votes: impl Iterator<Item = &'a AbortVote>,
    ) -> Vec<ObjectStatement> {
        let mut voters = BTreeMap::<_, ReplicaSet>::new();
        for vote in votes {
            for &statement in &vote.object_statements {
                voters.entry(statement).or_default().insert(vote.voter);
            }
        }
        // The quorums intersect, so replicas that still know a loss do not list a returned object.
        voters.retain(|statement, voters| match statement {
            ObjectStatement::Lost(object) => {
                voters.len() >= quorums.strong() && !self.0.contains_key(object) && !self.is_full()
            }
            &ObjectStatement::Returned(object, height) => {
                voters.len() >= quorums.weak() && self.find_listing_height(object) == Some(height)
            }
        });
        voters.into_keys().collect()
    }

    /// Applies one of [`Self::list_changes`] in the block at `height`, after the request `sequence`.
    pub fn apply_change(&mut self, change: ObjectStatement, height: Height, sequence: Sequence) {
        let listing = Listing { sequence, height };
        match change {
            ObjectStatement::Lost(_) if self.is_full() => None,
            ObjectStatement::Lost(object) => Arc::make_mut(&mut self.0).insert(object, listing),
            ObjectStatement::Returned(object, _) => Arc::make_mut(&mut self.0).remove(&object),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;

    #[test]
    fn replayed_votes_do_not_remove_a_later_listing() {
        let (quorums, object) = (Quorums { replica_count: 4 }, ObjectId(1));
        let statement = ObjectStatement::Returned(object, Height(1));
        let votes = Vec::from_iter(quorums.all().iter().map(|voter| AbortVote {
            object_statements: vec![statement],
            ..AbortVote::new(voter, Vec::new(), Timestamp(0))
        }));
        let mut losses = OrderedLosses::default();
        losses.apply_change(ObjectStatement::Lost(object), Height(1), Sequence(5));
        assert_eq!(losses.list_changes(quorums, votes.iter()), [statement]);
        losses.apply_change(statement, Height(2), Sequence(5));
        losses.apply_change(ObjectStatement::Lost(object), Height(3), Sequence(5));
        assert_eq!(losses.list_changes(quorums, votes.iter()), []);
    }

    /// Shows the open part of journal/bugs/recovery-1-restarted-replica-does-not-know-a-loss.md.
    #[test]
    #[should_panic(expected = "is not listed")]
    fn every_ordered_loss_suspends_later_requests() {
        let mut losses = OrderedLosses::default();
        for object in (0..100_000).map(ObjectId) {
            losses.apply_change(ObjectStatement::Lost(object), Height(1), Sequence(1));
            assert!(losses.suspends_request(object, Sequence(2)), "object {object} is not listed");
        }
    }
}
