//! Decides what a key may learn about an earlier request of its client, by the roles that it has now. Proofs and
//! the repeats of idempotency keys both ask here (journal/disclosure.md).

use selex_types::{Caller, Command, Failure, HistoryRecord, ObjectId};

use crate::{Service, add_key_tables, call_service, plan_request_for_revision};

/// The objects whose digests and sizes a caller may learn. Either reveals contents that can be guessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadableObjects {
    /// No object.
    None,
    /// The shared objects, and those that a successful request of the caller names. That excludes table nodes,
    /// which hold entries of other clients and objects.
    Own,
    /// Every object.
    All,
}

/// Returns whether `caller` has all of `roles`, apart from those that only restrict a client.
pub(crate) fn has_roles(service: &dyn Service, caller: Caller, roles: u32) -> bool {
    roles & !caller.roles & !service.get_restriction_roles() == 0
}

/// Does what [`Service::authorize_result`] does. With `sender_roles`, `caller` must have those roles too.
pub(crate) fn authorize_result(
    service: &dyn Service,
    caller: Caller,
    payload: &[u8],
    reply: Option<&[u8]>,
    sender_roles: Option<u32>,
) -> Result<(), String> {
    call_service(|| service.authorize_result(caller, payload, reply))?;
    match sender_roles.is_none_or(|roles| has_roles(service, caller, roles)) {
        true => Ok(()),
        false => {
            Err("a key with further roles sent the request, so only such a key gets its result"
                .into())
        }
    }
}

/// Returns whether `caller` may read the request and the result of `record`.
pub fn may_read_result(service: &dyn Service, caller: Caller, record: &HistoryRecord) -> bool {
    let (payload, reply) = match (&record.request.body.command, &record.outcome.result) {
        (Command::Service(payload), Ok(reply) | Err(Failure::Repeated { reply, .. })) => {
            (&payload[..], Some(&reply[..]))
        }
        (Command::Service(payload), Err(_)) => (&payload[..], None),
        _ => (&[][..], None),
    };
    record.caller.client == caller.client
        && authorize_result(service, caller, payload, reply, Some(record.caller.roles)).is_ok()
}

/// Returns whether `caller` may read each object whose digest or size is in `record`, which its client has sent.
pub fn may_read_objects(service: &dyn Service, caller: Caller, record: &HistoryRecord) -> bool {
    let (body, outcome) = (&record.request.body, &record.outcome);
    let readable = service.get_readable_objects(caller);
    if readable == ReadableObjects::All
        || outcome.write_digests.is_empty() && outcome.size_classes.0.is_empty()
    {
        return true;
    }
    let (ReadableObjects::Own, Command::Service(payload)) = (readable, &body.command) else {
        return false;
    };
    let plan =
        plan_request_for_revision(service, payload, body.get_revision()).and_then(|mut plan| {
            if let Some(key) = body.get_idempotency_key() {
                add_key_tables(&mut plan, caller.client, key, body.get_revision())?;
            }
            Ok(plan)
        });
    // Only a success states the sizes of objects that it has not written.
    let is_success = outcome.result.is_ok();
    let is_readable =
        |object: ObjectId| !object.is_key_table() && (is_success || object.is_shared());
    plan.is_ok_and(|plan| plan.iter_writes().all(is_readable))
}
