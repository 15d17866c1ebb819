//! Prefetches what handling a group of requests reads.

use selex_types::{Session, prefetch};
use smallvec::SmallVec;

use super::{Admission, PlannedRequest, SharedRequest, StoredInputs};
use crate::coordinator::ordering::Context;
use crate::coordinator::prefetching::{GROUP_LENGTH, Group};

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
            request.prefetch_accesses();
        }
        sessions
    }

    /// Prefetches what applying `requests` reads.
    pub fn prefetch_inputs(&self, context: &Context, requests: &[SharedRequest]) {
        let requests = requests.iter().map(|request| &**request);
        self.backlog.prefetch_oldest();
        let sessions = self.prefetch_clients(context, requests.clone());
        // Acknowledging a reply updates its reference count.
        let oldest_replies = sessions.iter().filter_map(|session| session.replies.iter().next());
        oldest_replies.for_each(|(_, reply)| prefetch(reply.result.0.as_ref()));
        self.pool.prefetch_entries(requests.clone().map(|request| request.digest));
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
