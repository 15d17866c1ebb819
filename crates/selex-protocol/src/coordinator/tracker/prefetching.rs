//! Prefetches what handling a group of requests or outcomes reads.

use selex_types::{Command, Outcome, Sequence, prefetch};

use super::{RequestTracker, StoredRequest};
use crate::coordinator::descriptor::RequestDescriptor;
use crate::coordinator::prefetching::Group;
use crate::coordinator::state::Assignment;
use crate::coordinator::{Context, PlannedRequest};

impl RequestTracker {
    /// Prefetches what creating this replica's tasks for `requests` reads.
    pub fn prefetch_tasks<'a>(
        &self,
        context: &Context,
        requests: impl Iterator<Item = (&'a PlannedRequest, &'a Assignment)>,
    ) {
        let own: Group<_> = requests
            .filter(|(_, assignment)| assignment.executors.contains(context.config.replica))
            .collect();
        let (mut objects, mut producers) = (Group::new(), Group::new());
        own.iter().for_each(|&(request, _)| prefetch(request));
        own.iter().for_each(|(request, _)| prefetch(&request.plan.accesses[..]));
        for (request, assignment) in own {
            for (access, &input) in request.plan.accesses.iter().zip(&assignment.inputs) {
                match input.map(|version| self.log.get(version)) {
                    _ if access.object.is_shared() => {}
                    Some(Some(producer)) => producers.push(producer),
                    Some(None) => objects.push(access.object),
                    None => {}
                }
            }
        }
        producers.iter().copied().for_each(prefetch);
        context.state.base.prefetch_objects(&objects);
        prefetch_outcomes(&producers);
    }

    /// Prefetches what counting receipts reads. An abbreviated one has no outcome.
    pub fn prefetch_tallies<'a>(
        &self,
        receipts: impl Iterator<Item = (Sequence, Option<&'a Outcome>)> + Clone,
    ) {
        let requests = receipts.filter_map(|(sequence, it)| Some((self.log.get(sequence)?, it)));
        requests.clone().for_each(|(stored, _)| prefetch(stored));
        // Any other receipt only changes the tally.
        let decisive = requests.filter_map(|(stored, outcome)| {
            outcome.inspect(|outcome| prefetch_contents(outcome));
            let is_last = stored.tally.get_senders().len() + 1 == stored.executors.len();
            (outcome.is_some() || is_last).then_some(stored)
        });
        let decisive: Group<_> = decisive.collect();
        prefetch_outcomes(&decisive);
        for stored in decisive {
            prefetch(&*stored.descriptor);
            prefetch(&stored.request.digest);
            prefetch(&stored.request.received_at);
            prefetch(stored.result_slot.0.as_ref());
        }
    }
}

/// Prefetches the plans and the outcomes of `requests`, one level of pointers at a time.
fn prefetch_outcomes(requests: &[&StoredRequest]) {
    for stored in requests {
        prefetch(&stored.request);
        stored.tally.get_first_outcome().inspect(|outcome| prefetch(outcome.as_ref()));
    }
    for stored in requests {
        prefetch(&stored.request.plan);
        stored.tally.get_first_outcome().inspect(|outcome| prefetch_contents(outcome));
    }
    requests.iter().for_each(|stored| prefetch(&stored.request.plan.accesses[..]));
}

/// Prefetches what the history records of `group` consist of.
pub(crate) fn prefetch_history(group: &[RequestDescriptor]) {
    let pairs = group.iter().filter_map(|it| Some((&*it.request, &**it.outcome.get()?)));
    for (request, outcome) in pairs.clone() {
        prefetch(request);
        prefetch(outcome);
    }
    for (request, outcome) in pairs {
        prefetch(&request.plan.accesses[..]);
        prefetch_contents(outcome);
        if let Command::Service(payload) = &request.request.body.command {
            prefetch(&payload[..]);
        }
    }
}

fn prefetch_contents(outcome: &Outcome) {
    prefetch(outcome.result.as_deref().unwrap_or_default());
    prefetch(&outcome.write_digests[..]);
}
