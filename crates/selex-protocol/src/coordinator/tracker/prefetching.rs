//! Prefetches what handling a group of requests or outcomes reads.

use selex_types::{Command, Outcome, Sequence, prefetch};

use super::{RequestLog, RequestTracker};
use crate::coordinator::prefetching::{GROUP_LENGTH, Group};
use crate::coordinator::state::Assignment;
use crate::coordinator::{Context, PlannedRequest};

impl RequestTracker {
    /// Prefetches what storing `requests` and creating this replica's tasks for them reads.
    pub fn prefetch_tasks<'a>(
        &self,
        context: &Context,
        requests: impl Iterator<Item = (&'a PlannedRequest, &'a Assignment)> + Clone,
    ) {
        requests.clone().for_each(|(request, _)| prefetch(request));
        for (request, assignment) in requests.clone() {
            prefetch(&request.plan.accesses[..]);
            assignment.inputs.iter().filter_map(|&input| self.log.get(input?)).for_each(prefetch);
        }
        let own = requests
            .filter(|(_, assignment)| assignment.executors.contains(context.config.replica));
        let objects =
            own.flat_map(|(request, _)| &request.plan.accesses).map(|access| access.object);
        let objects: Group<_> = objects.filter(|object| !object.is_shared()).collect();
        context.state.base.prefetch_objects(&objects);
    }

    /// Prefetches what counting receipts reads. An abbreviated one has no outcome.
    pub fn prefetch_tallies<'a>(
        &self,
        receipts: impl Iterator<Item = (Sequence, Option<&'a Outcome>)> + Clone,
    ) {
        let requests = receipts.clone().filter_map(|(sequence, _)| self.log.get(sequence));
        requests.clone().for_each(prefetch);
        receipts.filter_map(|(_, outcome)| outcome).for_each(prefetch_outcome);
        for stored in requests.clone() {
            prefetch(&stored.request.digest);
            prefetch(&stored.request.plan);
            prefetch(stored.result_slot.0.as_ref());
            stored.tally.get_first_outcome().inspect(|outcome| prefetch_outcome(outcome));
        }
        requests.for_each(|stored| prefetch(&stored.request.plan.accesses[..]));
    }
}

/// Prefetches what the history records of a group of requests from `first` on consist of.
pub(crate) fn prefetch_history(log: &RequestLog, first: Sequence) {
    let requests = (first.0..).take(GROUP_LENGTH).map_while(|sequence| log.get(Sequence(sequence)));
    requests.clone().for_each(prefetch);
    for stored in requests.clone() {
        prefetch(stored.request.as_ref());
        stored.tally.get_first_outcome().inspect(|outcome| prefetch_outcome(outcome));
    }
    for stored in requests {
        prefetch(&stored.request.plan.accesses[..]);
        if let Command::Service(payload) = &stored.request.request.body.command {
            prefetch(&payload[..]);
        }
    }
}

fn prefetch_outcome(outcome: &Outcome) {
    prefetch(outcome.result.as_deref().unwrap_or_default());
    prefetch(&outcome.write_digests[..]);
}
