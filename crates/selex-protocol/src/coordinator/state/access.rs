//! What the engine lets each key of a client send, whatever the service.

use selex_types::{Answer, ClientRecord, Command, KeyAccess, Refusal};

use super::session::Disposition;
use crate::coordinator::PlannedRequest;

/// Returns whether a key with `access` may send `request`. An idempotency key is a write of the
/// client's key index.
pub(super) fn is_authorized(access: KeyAccess, request: &PlannedRequest) -> bool {
    match request.request.body.command {
        Command::Admin(_) => !access.is_limited,
        _ => !access.is_read_only || request.plan.iter_writes().next().is_none(),
    }
}

/// Returns the record whose sessions the key of `request` uses, and the request's disposition if its
/// key decides that. A read-only key has no sessions, so it cannot affect those of the other keys. Its
/// refused request is still looked up, since it may have been ordered while the key could write.
pub(crate) fn check_key<'a>(
    record: Option<&'a ClientRecord>,
    request: &PlannedRequest,
) -> (Option<&'a ClientRecord>, Option<Disposition>) {
    let body = &request.request.body;
    let access = record.and_then(|record| record.find_access(body.key));
    let access = access.filter(|&access| is_authorized(access, request));
    let is_read_only = access.is_some_and(|access| access.is_read_only);
    let disposition = if access.is_none() {
        Some(Disposition::Refused(Refusal::Unauthorized))
    } else if is_read_only && body.command == Command::Acknowledge {
        Some(Disposition::Answered(Answer::Acknowledged))
    } else {
        None
    };
    (record.filter(|_| !is_read_only), disposition)
}
