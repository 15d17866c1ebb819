//! Overlaps the cache misses of a batch of inputs.
//!
//! Handling a request or a receipt follows several chains of pointers, mostly to memory that is not
//! in the CPU's cache. Each loop here loads one level of those chains for a group of inputs, so the
//! CPU waits once per level and not once per pointer. Nothing here changes any state.

use selex_types::{Command, Digest, Outcome, Sequence, Session, prefetch};
use smallvec::SmallVec;

use super::log::RequestLog;
use super::{Coordinator, PlannedRequest};

/// What a group of this length reads fits into the first two levels of the cache.
pub(super) const GROUP_LENGTH: usize = 32;

pub(super) type Group<T> = SmallVec<[T; GROUP_LENGTH]>;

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

    /// Prefetches `requests`, and what classifying them reads. Returns their sessions.
    pub(super) fn prefetch_sessions<'a>(
        &self,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) -> Group<&Session> {
        requests.clone().for_each(prefetch);
        let find_record = |request: &PlannedRequest| {
            let id = request.request.body.id;
            Some((self.state.registry.get(id.client)?, id.session))
        };
        let records: Group<_> = requests.filter_map(find_record).collect();
        records.iter().for_each(|&(record, _)| prefetch(record));
        records.iter().for_each(|(record, _)| record.sessions.prefetch_ends());
        let sessions = records.iter().filter_map(|&(record, session)| record.sessions.get(session));
        sessions.inspect(|session| session.replies.prefetch_ends()).collect()
    }

    /// Prefetches what adding `requests` to the pool or removing them reads, and returns their
    /// sessions.
    pub(super) fn prefetch_clients<'a>(
        &self,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) -> Group<&Session> {
        let sessions = self.prefetch_sessions(requests.clone());
        requests.for_each(|request| self.pool.prefetch_usage(request.request.body.id.client));
        sessions
    }

    /// Prefetches the pooled requests that have `digests`, and their plans.
    pub(super) fn prefetch_pooled_requests(&self, digests: &[Digest]) {
        self.pool.prefetch_entries(digests.iter().copied());
        let pooled = digests.iter().filter_map(|&digest| self.pool.get(digest));
        let requests: Group<_> = pooled.map(|pooled| pooled.request.as_ref()).collect();
        requests.iter().for_each(|&request| prefetch(request));
        requests.iter().for_each(|request| prefetch(&request.plan.accesses[..]));
    }

    /// Prefetches what applying `requests` reads.
    pub(super) fn prefetch_inputs<'a>(
        &self,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) {
        let sessions = self.prefetch_clients(requests.clone());
        requests.clone().for_each(|request| prefetch(&request.plan.accesses[..]));
        // Acknowledging a reply updates its reference count.
        let oldest_replies = sessions.iter().filter_map(|session| session.replies.iter().next());
        oldest_replies.for_each(|(_, reply)| prefetch(reply.result.0.as_ref()));
        self.pool.prefetch_entries(requests.clone().map(|request| request.digest));
        let accesses = requests.flat_map(|request| &request.plan.accesses);
        let objects = accesses.map(|access| access.object).filter(|object| !object.is_shared());
        let objects: SmallVec<[_; 2 * GROUP_LENGTH]> = objects.collect();
        objects.iter().for_each(|&object| self.state.placement.prefetch_maintainers(object));
        self.state.base.prefetch_objects(&objects);
        let versions = objects.iter().filter_map(|&object| self.state.find_recent_version(object));
        versions.filter_map(|version| self.log.get(version)).for_each(prefetch);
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

/// Prefetches what the history records of a group of requests from `first` on consist of.
pub(super) fn prefetch_history(log: &RequestLog, first: Sequence) {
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
