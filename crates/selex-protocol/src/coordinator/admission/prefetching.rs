//! Prefetches what handling a group of requests reads.

use selex_types::{Session, prefetch, prefetch_shared};

use super::{Admission, PlannedBatch, PlannedRequest, SharedRequest, StoredInputs};
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::{GROUP_LENGTH, Group};

impl Admission {
    /// Prefetches `requests`, and what classifying them reads. Returns their sessions.
    pub(super) fn prefetch_sessions<'a>(
        &self,
        context: &'a Context,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) -> Group<&'a Session> {
        for request in requests.clone() {
            prefetch(request);
            prefetch(&request.stored_inputs);
        }
        let find_record = |request: &PlannedRequest| {
            let id = request.request.body.id;
            Some((context.state.registry.prefetch_record(id.client)?, id.session))
        };
        let records: Group<_> = requests.filter_map(find_record).collect();
        records.iter().for_each(|(record, _)| record.sessions.prefetch_ends());
        let sessions = records.iter().filter_map(|&(record, session)| record.sessions.get(session));
        sessions.inspect(|session| session.replies.prefetch_ends()).collect()
    }

    /// Prefetches what admitting `requests` reads. While most requests are pooled, these will be too.
    pub(super) fn prefetch_admission<'a>(
        &self,
        context: &'a Context,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) {
        self.prefetch_known_sessions(requests.clone());
        if self.pool.len() > self.arrivals.get_load().request_count {
            self.prefetch_sessions(context, requests.clone());
            requests.for_each(PlannedRequest::prefetch_accesses);
        }
    }

    /// Does so for the group of `batch` that starts at `index`, if one does.
    pub(super) fn prefetch_batch_group(
        &self,
        context: &Context,
        batch: &PlannedBatch,
        index: usize,
    ) {
        if index.is_multiple_of(GROUP_LENGTH) {
            self.prefetch_admission(
                context,
                batch.get_requests()[index..].iter().take(GROUP_LENGTH),
            );
        }
    }

    /// Prefetches what applying `requests` reads. They are the oldest proposed ones, or later ones.
    pub fn prefetch_inputs(&self, context: &Context, requests: &[SharedRequest]) {
        let (state, requests) = (&context.state, requests.iter().map(|request| &**request));
        let numbers: Group<_> =
            self.backlog.iter_proposed_arrivals().take(requests.len()).flatten().collect();
        numbers.iter().for_each(|&number| self.arrivals.prefetch_arrival(number));
        let sessions = self.prefetch_sessions(context, requests.clone());
        for request in requests.clone() {
            request.prefetch_accesses();
            request.stored_inputs.iter_objects().for_each(|object| state.prefetch_object(object));
        }
        // Acknowledging a reply updates its reference count.
        let oldest_replies = sessions.iter().flat_map(|session| session.replies.iter().take(2));
        oldest_replies.for_each(|(_, reply)| prefetch_shared(&reply.result.0));
        let arrivals = numbers.into_iter().filter_map(|number| self.arrivals.get(number));
        if arrivals.inspect(|arrival| self.arrivals.prefetch_account(arrival.account)).count()
            < requests.len()
        {
            self.pool.prefetch_entries(requests.clone().map(|request| request.digest));
        }
        let stale = requests
            .map(|request| &request.stored_inputs)
            .filter(|inputs| !inputs.is_from(&state.base));
        state
            .base
            .prefetch_objects(&stale.flat_map(StoredInputs::iter_objects).collect::<Vec<_>>());
    }
}

impl PlannedRequest {
    pub(super) fn prefetch_contents(&self) {
        prefetch(&self.encoding[..]);
        self.prefetch_accesses();
    }

    pub(super) fn prefetch_accesses(&self) {
        self.stored_inputs.prefetch_entries();
        prefetch(&self.plan.accesses[..]);
        self.declared_plan.iter().for_each(|plan| prefetch(&plan.accesses[..]));
    }
}
