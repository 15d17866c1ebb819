//! Exactly-once sessions.
//!
//! A session opens with its first ordered request. Evicting one raises its client's floor past its
//! identifier, so it never opens again. Only a client's own requests evict its sessions.
//!
//! A session thus shows whether each of its requests was ordered, or else that this is no longer
//! known. Block time never decreases, so a request that was not ordered by its deadline never is.

use std::time::Duration;

use selex_types::limits::SESSION_ID_OFFSET;
use selex_types::{
    Answer, ClientRecord, Digest, Refusal, RequestBody, RequestId, RequestNumber, ResultSlot,
    RetainedReply, Revision, Sequence, Session, SessionEviction, SessionId, SessionRules,
    Timestamp,
};

use crate::coordinator::PlannedRequest;

/// How far the identifier of a legacy request's session may be ahead of the block that orders it.
const MAX_LEGACY_SESSION_LEAD: Duration = Duration::from_secs(24 * 3600);
/// What a retained reply costs beyond its declared size.
const REPLY_OVERHEAD_BYTES: u32 = 160;
/// A higher weight does not raise the quota of reply bytes, since every checkpoint copies, hashes and
/// writes all replies of an active client.
const MAX_QUOTA_WEIGHT: u16 = 16;

/// What the replicated state says about a request.
#[derive(Debug)]
pub(crate) enum Disposition {
    New,
    /// The same request was ordered before.
    Duplicate(Sequence, ResultSlot),
    Answered(Answer),
    Refused(Refusal),
}

/// Classifies a request by its session and its deadline. `time` is that of the latest block.
pub(crate) fn find_request(
    record: Option<&ClientRecord>,
    id: RequestId,
    digest: Digest,
    deadline: Option<Timestamp>,
    time: Timestamp,
) -> Disposition {
    let disposition = record.map_or(Disposition::New, |record| find_in_session(record, id, digest));
    match (disposition, deadline) {
        (Disposition::New, Some(deadline)) if deadline < time => {
            Disposition::Answered(Answer::Expired { deadline })
        }
        (disposition, _) => disposition,
    }
}

fn find_in_session(record: &ClientRecord, id: RequestId, digest: Digest) -> Disposition {
    let Some(session) = record.sessions.get(id.session) else {
        if id.session >= record.session_floor {
            return Disposition::New;
        }
        let eviction = record.evictions.iter().rfind(|eviction| eviction.session == id.session);
        return Disposition::Answered(match eviction {
            Some(eviction) if id.number >= eviction.first_unused => Answer::SessionClosed,
            _ => Answer::SessionExpired,
        });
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

/// Classifies a request by its client's registration, its session and its deadline. A request that
/// was ordered keeps its outcome after its key is revoked.
///
/// `time` is that of the latest block, and `ordering_time` that of the block which would order it.
pub(crate) fn classify_request(
    rules: &SessionRules,
    record: Option<&ClientRecord>,
    request: &PlannedRequest,
    time: Timestamp,
    ordering_time: Timestamp,
) -> Disposition {
    let body = &request.request.body;
    let is_authorized =
        |record: &ClientRecord| !record.is_revoked && record.profile.key == body.key;
    match find_request(record, body.id, request.digest, body.get_deadline(), time) {
        settled @ (Disposition::Duplicate(..) | Disposition::Answered(Answer::Expired { .. })) => {
            settled
        }
        _ if !record.is_some_and(is_authorized) => Disposition::Refused(Refusal::Unauthorized),
        _ if is_premature(rules, body, ordering_time) => Disposition::Refused(Refusal::NotReady),
        disposition => disposition,
    }
}

/// A request waits while its deadline or its session's identifier is far ahead. The eviction of such
/// a session would raise the client's floor past the identifiers that it chooses next.
fn is_premature(rules: &SessionRules, body: &RequestBody, time: Timestamp) -> bool {
    let Some(deadline) = body.get_deadline() else {
        return Timestamp(body.id.session.0) > time + MAX_LEGACY_SESSION_LEAD;
    };
    let opened_at = Timestamp(body.id.session.0.saturating_sub(SESSION_ID_OFFSET));
    deadline.max(opened_at) > time + Duration::from_millis(rules.max_lead_ms.into())
}

/// Returns false for a read with a large reply. Retained replies are part of every checkpoint until
/// they are acknowledged, and a repeat of a read can simply read again.
pub(crate) fn is_reply_retained(rules: &SessionRules, request: &PlannedRequest) -> bool {
    request.plan.max_reply_bytes <= rules.max_read_reply_bytes
        || request.plan.iter_writes().next().is_some()
        || request.request.body.is_legacy_format()
}

/// Retains a new request in its session, unless the client is over its quota of reply bytes.
pub(super) fn record_request(
    rules: &SessionRules,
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
    let max_weight = if body.get_revision() >= Revision::R3 { MAX_QUOTA_WEIGHT } else { u16::MAX };
    let quota = u64::from(record.profile.weight.min(max_weight)) * rules.reply_bytes_per_weight;
    let idle_before = Timestamp(time.0.saturating_sub(u64::from(rules.min_idle_ms) * 1000));
    // A client does not use an idle session again, so it needs no older evictions.
    while record.evictions.front().is_some_and(|oldest| {
        oldest.time < idle_before || record.evictions.len() > 4 * rules.max_count as usize
    }) {
        record.evictions.pop_front();
    }
    // Short-lived processes leave many sessions, which must not displace one that is in use.
    while record.sessions.len() > rules.base_count as usize {
        let is_over_limit =
            record.sessions.len() > rules.max_count as usize || sum_reserved_bytes(record) > quota;
        let used_by = if is_over_limit { time } else { idle_before };
        if !evict_session(record, body.id.session, used_by, time) {
            break;
        }
    }
    if !is_reply_retained(rules, request) {
        return Ok(ResultSlot::default());
    }
    while !is_exempt && sum_reserved_bytes(record) + u64::from(reserved_bytes) > quota {
        if !evict_session(record, body.id.session, idle_before, time) {
            return Err(Disposition::Refused(Refusal::ReplyQuotaExceeded));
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

/// Applies a legacy [`Command::Acknowledge`](selex_types::Command::Acknowledge), and returns its answer.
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
fn evict_session(
    record: &mut ClientRecord,
    current: SessionId,
    used_by: Timestamp,
    time: Timestamp,
) -> bool {
    let sessions = record.sessions.iter().map(|(id, session)| (session.last_used, id));
    let oldest = sessions.filter(|&(last_used, id)| id != current && last_used <= used_by).min();
    let Some((_, id)) = oldest else { return false };
    let session = record.sessions.remove(id).expect("the session was just found");
    let last_number = session.replies.iter().next_back().map(|(number, _)| number.0);
    // If the last number is `u64::MAX`, none is unused.
    let first_unused = last_number.map_or(Some(session.acknowledged.0), |last| last.checked_add(1));
    if let Some(first_unused) = first_unused.map(RequestNumber) {
        record.evictions.push_back(SessionEviction { session: id, first_unused, time });
    }
    record.session_floor = record.session_floor.max(SessionId(id.0.saturating_add(1)));
    true
}

#[cfg(test)]
mod tests {
    use selex_types::{ClientId, ClientProfile, PublicKey};

    use super::*;

    #[test]
    fn floor_that_a_legacy_client_raised_excludes_no_new_session() {
        let (time, key) = (Timestamp(1_800_000_000_000_000), PublicKey([0; 32]));
        let (name, is_administrator) = (String::new(), false);
        let profile =
            ClientProfile { name, key, roles: 0, is_administrator, weight: 1, object_quota: 0 };
        let session_floor = SessionId((time + MAX_LEGACY_SESSION_LEAD).0 + 1);
        let record = ClientRecord { session_floor, ..ClientRecord::new(profile) };
        let find_in = |session| {
            let id = RequestId { client: ClientId(1), session, number: RequestNumber(0) };
            find_in_session(&record, id, Digest::ZERO)
        };
        assert!(matches!(
            find_in(SessionId(time.0)),
            Disposition::Answered(Answer::SessionExpired)
        ));
        assert!(matches!(find_in(SessionId(SESSION_ID_OFFSET + time.0)), Disposition::New));
    }
}
