//! The order's part in giving an idempotency key one outcome.
//!
//! Only executors can read a key's table. So the order never answers a request with a key by
//! itself: its own failure is final only if the key has no earlier result, and must be retained.

use std::sync::Arc;

use selex_types::{Caller, Failure, ObjectId};

use super::{Assignment, ReplicatedState};
use crate::coordinator::PlannedRequest;

impl ReplicatedState {
    /// Does what [`Self::assign_request`] does, and makes `request` describe what is executed.
    pub(super) fn assign_keyed_request(
        &mut self,
        caller: Caller,
        request: &mut Arc<PlannedRequest>,
    ) -> Result<Assignment, Failure> {
        if self.charge_table_of_read(caller, request).is_err() {
            // A read has no effect that could be repeated, so it is served without its key.
            Arc::make_mut(request).plan.accesses.retain(|access| !access.object.is_key_table());
        }
        match self.assign_request(caller, request) {
            Err(failure) if request.plan.iter_writes().any(ObjectId::is_key_table) => {
                let request = Arc::make_mut(request);
                request.plan.accesses.retain(|access| access.object.is_key_table());
                request.rejection = Some(Box::new(failure));
                self.assign_request(caller, request)
            }
            result => result,
        }
    }

    /// Counts a key table that a read creates against the object quota. A write needs its table
    /// whatever the quota.
    fn charge_table_of_read(
        &mut self,
        caller: Caller,
        request: &PlannedRequest,
    ) -> Result<(), Failure> {
        // The key tables follow the service's objects, so only a read writes one first.
        match request.plan.iter_writes().next() {
            Some(table) if table.is_key_table() && self.find_version(table).is_none() => {
                self.registry.charge_created_objects(caller.client, 1)
            }
            _ => Ok(()),
        }
    }
}
