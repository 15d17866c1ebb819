//! Exactly-once sessions.
//!
//! A session opens with its first ordered request. Evicting one raises its client's floor past its
//! identifier, so it never opens again. Only a client's own requests evict its sessions.

use std::time::Duration;

use selex_types::limits::{BASE_SESSION_COUNT, MAX_SESSION_COUNT, RETAINED_REPLY_BYTES_PER_WEIGHT};
use selex_types::{
    Answer, ClientRecord, Digest, Refusal, RequestBody, RequestId, RequestNumber, ResultSlot,
    RetainedReply, Sequence, Session, SessionId, Timestamp,
};

use crate::coordinator::PlannedRequest;

/// A session waits until the order's time is this near its identifier. Otherwise a client with a
/// wrong clock could raise its floor past all the identifiers that it will choose later.
const MAX_SESSION_LEAD: Duration = Duration::from_secs(24 * 3600);
/// A session that was used more recently is evicted only beyond the limits on session counts.
const MIN_IDLE_TIME: Duration = Duration::from_secs(30);
/// What a retained reply costs beyond its declared size.
const REPLY_OVERHEAD_BYTES: u32 = 160;

/// What the replicated state says about a request.
#[derive(Debug)]
pub(crate) enum Disposition {
    New,
    /// The same request was ordered before.
    Duplicate(Sequence, ResultSlot),
    Answered(Answer),
    Refused(Refusal),
}

/// Classifies a request by its session alone.
pub(crate) fn find_request(record: &ClientRecord, id: RequestId, digest: Digest) -> Disposition {
    let Some(session) = record.sessions.get(id.session) else {
        let is_expired = id.session < record.session_floor;
        return if is_expired {
            Disposition::Answered(Answer::SessionExpired)
        } else {
            Disposition::New
        };
    };
    match session.replies.get(id.number) {
        Some(reply) if reply.request_digest == digest => {
            Disposition::Duplicate(reply.sequence, reply.result.clone())
        }
        Some(_) => Disposition::Answered(Answer::NumberReused),
        None if id.number < session.acknowledged => Disposition::Answered(Answer::Acknowledged),
        None => Disposition::New,
    }
}

/// Classifies a request by its client's registration and its session. A request that was ordered
/// keeps its outcome after its key is revoked.
pub(crate) fn classify_request(
    record: Option<&ClientRecord>,
    request: &PlannedRequest,
    time: Timestamp,
) -> Disposition {
    let body = &request.request.body;
    let Some(record) = record else { return Disposition::Refused(Refusal::Unauthorized) };
    match find_request(record, body.id, request.digest) {
        duplicate @ Disposition::Duplicate(..) => duplicate,
        _ if record.is_revoked || record.profile.key != body.key => {
            Disposition::Refused(Refusal::Unauthorized)
        }
        _ if Timestamp(body.id.session.0) > time + MAX_SESSION_LEAD => {
            Disposition::Refused(Refusal::NotReady)
        }
        disposition => disposition,
    }
}

/// Retains a new request in its session, unless the client is over its quota of reply bytes.
pub(super) fn record_request(
    record: &mut ClientRecord,
    request: &PlannedRequest,
    sequence: Sequence,
    time: Timestamp,
) -> Result<ResultSlot, Disposition> {
    let body = &request.request.body;
    let session = record.sessions.get_or_insert_with(body.id.session, Session::default);
    session.last_used = time;
    release_replies(session, body.acknowledged);
    // The oldest request is exempt from the quota, because its reply lets the client free the rest.
    let is_exempt = body.id.number == session.acknowledged;

    let reserved_bytes = request.plan.max_reply_bytes + REPLY_OVERHEAD_BYTES;
    let quota = u64::from(record.profile.weight) * RETAINED_REPLY_BYTES_PER_WEIGHT;
    let idle_before = Timestamp(time.0.saturating_sub(MIN_IDLE_TIME.as_micros() as u64));
    // Short-lived processes leave many sessions, which must not displace one that is in use.
    while record.sessions.len() > BASE_SESSION_COUNT {
        let is_over_limit =
            record.sessions.len() > MAX_SESSION_COUNT || sum_reserved_bytes(record) > quota;
        if !evict_session(record, body.id.session, if is_over_limit { time } else { idle_before }) {
            break;
        }
    }
    while !is_exempt && sum_reserved_bytes(record) + u64::from(reserved_bytes) > quota {
        if !evict_session(record, body.id.session, idle_before) {
            return Err(Disposition::Refused(Refusal::Overloaded));
        }
    }

    let result = ResultSlot::default();
    let request_digest = request.digest;
    let reply = RetainedReply { request_digest, sequence, reserved_bytes, result: result.clone() };
    let session = record.sessions.get_or_insert_with(body.id.session, Session::default);
    session.reserved_bytes += u64::from(reserved_bytes);
    session.replies.get_or_insert_with(body.id.number, || reply);
    Ok(result)
}

/// Applies a [`Command::Acknowledge`](selex_types::Command::Acknowledge), and returns its answer.
pub(super) fn record_acknowledgement(record: &mut ClientRecord, body: &RequestBody) -> Disposition {
    if let Some(session) = record.sessions.get_mut(body.id.session) {
        release_replies(session, body.acknowledged);
    }
    Disposition::Answered(Answer::Acknowledged)
}

fn release_replies(session: &mut Session, acknowledged: RequestNumber) {
    session.acknowledged = session.acknowledged.max(acknowledged);
    while let Some(reply) = session.replies.pop_below(session.acknowledged) {
        session.reserved_bytes -= u64::from(reply.reserved_bytes);
    }
}

fn sum_reserved_bytes(record: &ClientRecord) -> u64 {
    record.sessions.iter().map(|(_, session)| session.reserved_bytes).sum()
}

/// Evicts the least recently used session other than `current`, if it was last used by `used_by`.
fn evict_session(record: &mut ClientRecord, current: SessionId, used_by: Timestamp) -> bool {
    let sessions = record.sessions.iter().map(|(id, session)| (session.last_used, id));
    let oldest = sessions.filter(|&(last_used, id)| id != current && last_used <= used_by).min();
    let Some((_, id)) = oldest else { return false };
    record.sessions.remove(id);
    record.session_floor = record.session_floor.max(SessionId(id.0 + 1));
    true
}
