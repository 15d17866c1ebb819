//! Votes on the entries of [`selex_types::OrderedLosses`].

use std::collections::{BTreeMap, BTreeSet};

use selex_types::{AbortVote, ObjectId, ObjectStatement, ObjectVersion};

use super::aborts::compute_vote_deadline;
use super::statements::REPEAT_INTERVAL;
use super::{RequestTracker, StoredRequest};
use crate::coordinator::loss_detector::LostVersions;
use crate::coordinator::{Context, Outbox};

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
        let returns = returned.iter().copied().map(ObjectStatement::Returned);
        let losses =
            self.list_unordered_losses(context, lost).into_iter().map(ObjectStatement::Lost);
        // Statements without a quorum are repeated, so neither kind may displace the other.
        let max_count = AbortVote::MAX_OBJECT_STATEMENT_COUNT / 2;
        let object_statements =
            Vec::from_iter(returns.take(max_count).chain(losses.take(max_count)));
        if !object_statements.is_empty() {
            // The vote promises nothing, so it has the longest duration.
            let deadline = compute_vote_deadline(context, u32::MAX);
            let vote = AbortVote::new(context.config.replica, Vec::new(), deadline);
            self.broadcast_vote(context, outbox, AbortVote { object_statements, ..vote });
        }
    }

    /// Returns the objects that are not listed although their newest version is in `lost`.
    fn list_unordered_losses(&self, context: &Context, lost: &LostVersions) -> Vec<ObjectId> {
        let losses = &context.state.control.ordered_losses;
        if losses.is_full() {
            return Vec::new();
        }
        let find_stable_version = |object| Some(context.state.base.find_object(object)?.version);
        let mut newest_versions: BTreeMap<_, _> = (lost.iter_objects())
            .filter(|&object| losses.find_listing(object).is_none())
            .map(|object| (object, find_stable_version(object)))
            .collect();
        if newest_versions.is_empty() {
            return Vec::new();
        }
        for stored in self.log.iter().filter(|stored| !stored.assignment.executors.is_empty()) {
            for object in stored.request.plan.iter_writes() {
                newest_versions.entry(object).and_modify(|newest| *newest = Some(stored.sequence));
            }
        }
        newest_versions.retain(|&object, newest| {
            newest.is_some_and(|version| lost.contains(ObjectVersion { object, version }))
        });
        newest_versions.into_keys().collect()
    }
}
