//! Prefetches what handling a group of requests reads.

use selex_types::{Digest, Session, prefetch};
use smallvec::SmallVec;

use super::{Admission, PlannedRequest, StoredInputs};
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::GROUP_LENGTH;
pub(super) use crate::coordinator::prefetching::Group;

impl Admission {
    /// Prefetches `requests`, and what classifying them reads. Returns their sessions.
    fn prefetch_sessions<'a>(
        &self,
        context: &'a Context,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) -> Group<&'a Session> {
        requests.clone().for_each(prefetch);
        let find_record = |request: &PlannedRequest| {
            let id = request.request.body.id;
            Some((context.state.registry.get(id.client)?, id.session))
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
        context: &'a Context,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) -> Group<&'a Session> {
        let sessions = self.prefetch_sessions(context, requests.clone());
        for request in requests {
            prefetch(&request.plan.accesses[..]);
            self.pool.queue.prefetch_flows(request.request.body.id.client);
        }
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
    pub fn prefetch_inputs<'a>(
        &self,
        context: &'a Context,
        requests: impl Iterator<Item = &'a PlannedRequest> + Clone,
    ) {
        self.backlog.prefetch_oldest();
        let sessions = self.prefetch_clients(context, requests.clone());
        // Acknowledging a reply updates its reference count.
        let oldest_replies = sessions.iter().filter_map(|session| session.replies.iter().next());
        oldest_replies.for_each(|(_, reply)| prefetch(reply.result.0.as_ref()));
        self.pool.prefetch_entries(requests.clone().map(|request| request.digest));
        requests.clone().for_each(|request| request.stored_inputs.prefetch_entries());
        let (state, mut objects) = (&context.state, SmallVec::<[_; 8 * GROUP_LENGTH]>::new());
        objects.extend(requests.clone().flat_map(|request| request.stored_inputs.iter_objects()));
        for &object in objects.iter().filter(|object| object.is_ordinary()) {
            state.placement.prefetch_maintainers(object);
        }
        // Without a branch on their results, these lookups overlap.
        objects
            .iter()
            .for_each(|&object| _ = std::hint::black_box(state.find_recent_version(object)));
        let stale = requests
            .map(|request| &request.stored_inputs)
            .filter(|inputs| !inputs.is_from(&state.base));
        objects.clear();
        objects.extend(stale.flat_map(StoredInputs::iter_objects));
        state.base.prefetch_objects(&objects);
    }
}

impl PlannedRequest {
    pub(super) fn prefetch_payload(&self) {
        self.get_executed_payload().inspect(|payload| prefetch(&payload[..]));
    }

    pub(super) fn prefetch_accesses(&self) {
        self.stored_inputs.prefetch_entries();
        prefetch(&self.plan.accesses[..]);
    }
}
