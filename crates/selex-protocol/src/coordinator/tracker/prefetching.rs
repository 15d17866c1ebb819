//! Prefetches what handling a group of requests or outcomes reads.

use selex_types::{Sequence, prefetch};

use super::{RequestTracker, StoredRequest};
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
        let mut producers = Group::new();
        for &(request, assignment) in &own {
            prefetch(&request.plan);
            prefetch(&assignment.inputs[..]);
        }
        for (request, assignment) in own {
            prefetch(&request.plan.accesses[..]);
            let inputs = assignment.inputs.iter().flatten();
            producers.extend(inputs.filter_map(|&version| self.log.get(version)));
        }
        producers.iter().copied().for_each(prefetch);
        prefetch_outcomes(&producers);
    }

    /// The first step of prefetching what counting a receipt reads.
    #[inline]
    pub fn prefetch_request(&self, sequence: Sequence) {
        self.log.get(sequence).inspect(|&stored| prefetch(stored));
    }

    pub fn prefetch_descriptor(&self, sequence: Sequence) {
        self.log.get(sequence).inspect(|stored| prefetch(&*stored.descriptor));
    }

    #[inline]
    pub fn prefetch_summary(&self, sequence: Sequence) {
        self.log.get(sequence).inspect(|stored| prefetch(&stored.summary));
    }
}

/// Prefetches the plans and the outcomes of `requests`, one level of pointers at a time.
fn prefetch_outcomes(requests: &[&StoredRequest]) {
    for stored in requests {
        prefetch(&stored.request);
        stored.tally.get_trusted().inspect(|outcome| prefetch(outcome.get_bytes()));
    }
    requests.iter().for_each(|stored| prefetch(&stored.request.plan));
    requests.iter().for_each(|stored| prefetch(&stored.request.plan.accesses[..]));
}
