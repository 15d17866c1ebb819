//! Votes on the entries of [`selex_types::OrderedLosses`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{AbortVote, ObjectId, ObjectStatement, ObjectVersion, Timestamp};

use super::aborts::compute_vote_deadline;
use super::{RequestTracker, StoredRequest};
use crate::coordinator::loss_detector::LostVersions;
use crate::coordinator::{Context, Outbox};

/// Statements without a quorum are repeated, so neither kind may displace the other.
const MAX_COUNT_PER_KIND: usize = AbortVote::MAX_OBJECT_STATEMENT_COUNT / 2;
/// The block time for which the replicas prefer the same objects. Their votes must meet within it.
const ROTATION_INTERVAL: Duration = Duration::from_secs(2);

impl StoredRequest {
    /// Iterates over the inputs whose loss was ordered before this request.
    pub fn iter_suspending_inputs(&self, context: &Context) -> impl Iterator<Item = ObjectVersion> {
        let losses = &context.state.control.ordered_losses;
        self.iter_inputs().filter(|input| losses.suspends_request(input.object, self.sequence))
    }

    /// Returns whether the blocks so far let no correct replica execute this request.
    pub fn is_suspended(&self, context: &Context) -> bool {
        !context.state.control.ordered_losses.is_empty()
            && self.iter_suspending_inputs(context).next().is_some()
    }
}

impl RequestTracker {
    /// Votes to list the `lost` objects, and to remove the `returned` ones.
    pub fn send_object_vote(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        lost: &LostVersions,
        returned: &BTreeSet<ObjectId>,
        has_new_losses: bool,
    ) {
        if (lost.is_empty() && returned.is_empty())
            || !self.is_start_ordered()
            || (!has_new_losses && context.now < self.next_object_vote_at)
        {
            return;
        }
        self.next_object_vote_at = context.now + REPEAT_INTERVAL;
        let select = |objects| {
            let open = self.log.iter_open().filter(|stored| stored.tally.get_trusted().is_none());
            let inputs = open.chain(self.log.iter()).flat_map(|stored| stored.iter_inputs());
            select_objects(objects, inputs.map(|input| input.object), context.state.position.time)
        };
        let returns = select(returned.clone()).into_iter().filter_map(|object| {
            let height = context.state.control.ordered_losses.find_listing_height(object)?;
            Some(ObjectStatement::Returned(object, height))
        });
        let losses = select(self.list_unordered_losses(context, lost));
        let object_statements =
            Vec::from_iter(returns.chain(losses.into_iter().map(ObjectStatement::Lost)));
        if !object_statements.is_empty() {
            // The vote promises nothing, so it has the longest duration.
            let deadline = compute_vote_deadline(context, u32::MAX);
            let vote = AbortVote::new(context.config.replica, Vec::new(), deadline);
            self.broadcast_vote(context, outbox, AbortVote { object_statements, ..vote });
        }
    }

    /// Returns the objects that are not listed although their newest version is in `lost`, or only
    /// writes without a receipt follow such a version. Continuous writes would outrun the searches.
    fn list_unordered_losses(&self, context: &Context, lost: &LostVersions) -> BTreeSet<ObjectId> {
        let losses = &context.state.control.ordered_losses;
        if losses.is_full() {
            return BTreeSet::new();
        }
        let is_stable_version_lost = |object| {
            context.state.base.find_object(object).is_some_and(|entry| lost.contains(entry.key()))
        };
        let mut candidates: BTreeMap<_, _> = (lost.iter_objects())
            .filter(|&object| losses.find_listing(object).is_none())
            .map(|object| (object, is_stable_version_lost(object)))
            .collect();
        if candidates.is_empty() {
            return BTreeSet::new();
        }
        for (stored, object) in self.log.iter_writes() {
            if let Some(is_lost) = candidates.get_mut(&object) {
                *is_lost = lost.contains(ObjectVersion { object, version: stored.sequence })
                    || (*is_lost && stored.tally.get_senders().is_empty());
            }
        }
        candidates.retain(|_, is_lost| *is_lost);
        candidates.into_keys().collect()
    }
}

/// Returns up to [`MAX_COUNT_PER_KIND`] of `objects`, starting with the `requested` ones.
///
/// Some objects never get a quorum, so the rest rotate with the block `time`. All replicas sort them
/// alike, whichever they know: any 2^k consecutive intervals put each k-bit prefix of a hash first.
fn select_objects(
    mut objects: BTreeSet<ObjectId>,
    requested: impl Iterator<Item = ObjectId>,
    time: Timestamp,
) -> Vec<ObjectId> {
    if objects.len() <= MAX_COUNT_PER_KIND {
        return Vec::from_iter(objects);
    }
    let mut selected = Vec::from_iter(requested.filter(|object| objects.remove(object)));
    let interval_index = time.duration_since(Timestamp(0)).as_secs() / ROTATION_INTERVAL.as_secs();
    let mut remaining = Vec::from_iter(objects);
    // Fibonacci hashing spreads identifiers with a common stride over the prefixes.
    remaining.sort_unstable_by_key(|object| {
        object.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ interval_index.reverse_bits()
    });
    selected.extend(remaining);
    selected.truncate(MAX_COUNT_PER_KIND);
    selected
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voters_select_each_common_object_together_despite_many_without_a_quorum() {
        let common = BTreeSet::from_iter((10_000..10_100).map(ObjectId));
        let mut unlisted = common.clone();
        for interval_index in 5..5 + 16 {
            let time = Timestamp(0) + ROTATION_INTERVAL * interval_index;
            let votes = [0..300, 300..1500, 1000..4000].map(|known| {
                let objects = known.map(ObjectId).chain(common.iter().copied()).collect();
                select_objects(objects, std::iter::empty(), time)
            });
            assert!(votes.iter().all(|vote| vote.len() == MAX_COUNT_PER_KIND));
            unlisted.retain(|object| !votes.iter().all(|vote| vote.contains(object)));
        }
        assert_eq!(unlisted, BTreeSet::new());
    }

    #[test]
    fn requested_objects_are_selected_first() {
        let requested = [2999, 5000, 2999, 1234].map(ObjectId).into_iter();
        let selected = select_objects((0..3000).map(ObjectId).collect(), requested, Timestamp(0));
        assert_eq!(selected[..2], [ObjectId(2999), ObjectId(1234)]);
    }
}
