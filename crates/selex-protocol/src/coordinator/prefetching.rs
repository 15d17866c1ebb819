//! Overlaps the cache misses of a batch of inputs.
//!
//! Handling a request or a receipt follows several chains of pointers, mostly to memory that is not
//! in the CPU's cache. Each loop here loads one level of those chains for a group of inputs, so the
//! CPU waits once per level and not once per pointer. Nothing here changes any state.

use selex_types::{Outcome, Sequence, prefetch};

use super::{Coordinator, PlannedRequest};

/// What a group of this length reads fits into the first two levels of the cache.
const GROUP_LENGTH: usize = 32;

impl Coordinator {
    /// Calls `handle_item` for each item in order, after `prefetch_group` for the item's group.
    pub(super) fn handle_in_groups<T>(
        &mut self,
        items: Vec<T>,
        prefetch_group: impl Fn(&Self, &[T]),
        mut handle_item: impl FnMut(&mut Self, T),
    ) {
        let mut items = items.into_iter();
        while items.len() > 0 {
            prefetch_group(self, &items.as_slice()[..items.len().min(GROUP_LENGTH)]);
            items.by_ref().take(GROUP_LENGTH).for_each(|item| handle_item(self, item));
        }
    }

    /// Prefetches `requests`, and what classifying them reads.
    pub(super) fn prefetch_sessions<'a>(
        &self,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) {
        requests.clone().for_each(prefetch);
        let mut records = [None; GROUP_LENGTH];
        for (record, request) in records.iter_mut().zip(requests.clone()) {
            prefetch(&request.plan.accesses[..]);
            *record = self
                .state
                .registry
                .get(request.request.body.id.client)
                .inspect(|&record| prefetch(record));
        }
        records.iter().flatten().for_each(|record| record.sessions.prefetch_ends());
        for (record, request) in records.iter().zip(requests) {
            let session =
                record.and_then(|record| record.sessions.get(request.request.body.id.session));
            session.inspect(|session| session.replies.prefetch_ends());
        }
    }

    /// Prefetches what applying `requests` reads.
    pub(super) fn prefetch_inputs<'a>(
        &self,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) {
        self.prefetch_sessions(requests);
    }

    /// Prefetches outcomes, and what counting each for its request reads.
    pub(super) fn prefetch_tallies<'a>(
        &self,
        outcomes: impl Iterator<Item = (Sequence, &'a Outcome)> + Clone,
    ) {
        let requests = outcomes.clone().filter_map(|(sequence, _)| self.log.get(sequence));
        requests.clone().for_each(prefetch);
        outcomes.for_each(|(_, outcome)| prefetch_outcome(outcome));
        for stored in requests.clone() {
            prefetch(&stored.request.digest);
            prefetch(&stored.request.plan);
            prefetch(stored.result_slot.0.as_ref());
            stored.tally.get_first_outcome().inspect(|outcome| prefetch_outcome(outcome));
        }
        requests.for_each(|stored| prefetch(&stored.request.plan.accesses[..]));
    }
}

fn prefetch_outcome(outcome: &Outcome) {
    prefetch(outcome.result.as_deref().unwrap_or_default());
    prefetch(&outcome.write_digests[..]);
}
