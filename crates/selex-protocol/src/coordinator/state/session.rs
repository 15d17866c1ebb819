//! Exactly-once sessions.
//!
//! A session opens with its first ordered request. Evicting one raises its client's floor past its
//! identifier, so it never opens again. Only a client's own requests evict its sessions.
//!
//! A session thus shows whether each of its requests was ordered, or else that this is no longer
//! known. Block time never decreases, so a request that was not ordered by its deadline never is.

mod eviction;
mod quota;
mod replay;

use std::time::Duration;

use selex_types::limits::SESSION_ID_OFFSET;
use selex_types::{
    Answer, ClientRecord, Command, Digest, Refusal, RequestBody, RequestId, RequestNumber,
    ResultSlot, RetainedReply, Revision, Sequence, Session, SessionId, SessionRules, Timestamp,
};

use self::eviction::{answer_below_floor, prune_eviction_records};
use self::quota::ReplyDemand;
use super::access::check_key;
use crate::coordinator::PlannedRequest;

/// How far the identifier of a legacy request's session may be ahead of the block that orders it.
const MAX_LEGACY_SESSION_LEAD: Duration = Duration::from_secs(24 * 3600);
/// Each process numbers its requests from a random start. A number that is further than this from
/// its session's is from another process, which has chosen the same session identifier.
const MAX_NUMBER_DISTANCE: u64 = 1 << 40;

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
    find_in_revision(record, id, digest, deadline, time, Revision::CURRENT)
}

fn find_in_revision(
    record: Option<&ClientRecord>,
    id: RequestId,
    digest: Digest,
    deadline: Option<Timestamp>,
    time: Timestamp,
    revision: Revision,
) -> Disposition {
    let disposition =
        record.map_or(Disposition::New, |record| find_in_session(record, id, digest, revision));
    match (disposition, deadline) {
        (Disposition::New, Some(deadline)) if deadline < time => {
            Disposition::Answered(Answer::Expired { deadline })
        }
        (disposition, _) => disposition,
    }
}

fn find_in_session(
    record: &ClientRecord,
    id: RequestId,
    digest: Digest,
    revision: Revision,
) -> Disposition {
    let Some(session) = record.sessions.get(id.session) else {
        if id.session >= record.session_floor {
            return Disposition::New;
        }
        return Disposition::Answered(answer_below_floor(record, id));
    };
    match session.replies.get(id.number) {
        Some(reply) if reply.request_digest == digest => {
            Disposition::Duplicate(reply.sequence, reply.result.clone())
        }
        Some(_) => Disposition::Answered(Answer::NumberReused),
        None if revision.limits_session_numbers()
            && id.number.0.abs_diff(session.acknowledged.0) > MAX_NUMBER_DISTANCE =>
        {
            Disposition::Answered(Answer::NumberReused)
        }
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
    let (record, key_disposition) = check_key(record, request);
    let (deadline, revision) = (body.get_deadline(), body.get_revision());
    match find_in_revision(record, body.id, request.digest, deadline, time, revision) {
        settled @ (Disposition::Duplicate(..) | Disposition::Answered(Answer::Expired { .. })) => {
            settled
        }
        _ if key_disposition.is_none() && is_premature(rules, body, ordering_time) => {
            Disposition::Refused(Refusal::NotReady)
        }
        disposition => key_disposition.unwrap_or(disposition),
    }
}

/// A request waits while its deadline or its session's identifier is far ahead. The eviction of such
/// a session would raise the client's floor past the identifiers that it chooses next.
fn is_premature(rules: &SessionRules, body: &RequestBody, time: Timestamp) -> bool {
    let Some(deadline) = body.get_deadline() else {
        return Timestamp(body.id.session.0) > time + MAX_LEGACY_SESSION_LEAD;
    };
    let opened_at = get_opening_time(body.id.session);
    deadline.max(opened_at) > time + Duration::from_millis(rules.max_lead_ms.into())
        || (body.get_revision().limits_session_numbers()
            && opened_at > time + Duration::from_millis(rules.limits.max_session_lead_ms.into()))
}

/// Returns the block time at which the client claims to have opened `session`.
fn get_opening_time(session: SessionId) -> Timestamp {
    Timestamp(session.0.saturating_sub(SESSION_ID_OFFSET))
}

/// See [`SessionRules::retains_reply`]. Requests in the legacy format have no exemption.
pub(crate) fn is_reply_retained(rules: &SessionRules, request: &PlannedRequest) -> bool {
    rules.retains_reply(&request.plan) || request.request.body.is_legacy_format()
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
    let lead = body.id.number.0.abs_diff(session.acknowledged.0);

    let reserved_bytes = request.plan.max_reply_bytes + rules.limits.reply_overhead_bytes;
    let max_weight = if body.get_revision().has_reply_reserve() {
        rules.limits.max_quota_weight
    } else {
        u16::MAX
    };
    let quota = u64::from(record.profile.weight.min(max_weight)) * rules.reply_bytes_per_weight;
    let is_retained = is_reply_retained(rules, request);
    let required_bytes = (is_retained && !is_exempt).then_some(reserved_bytes.into());
    let demand = ReplyDemand { rules, session: body.id.session, quota, required_bytes, lead, time };
    prune_eviction_records(rules, record, time);
    let is_admitted = match body.get_revision() {
        revision if revision.has_retention_limit() => quota::admit_reply(&demand, record),
        revision => replay::admit_reply(&demand, record, revision),
    };
    if !is_admitted {
        return Err(Disposition::Refused(Refusal::ReplyQuotaExceeded));
    }
    if !is_retained {
        return Ok(ResultSlot::default());
    }

    let result = ResultSlot::default();
    let request_digest = request.digest;
    let is_repeatable = body.get_revision().protects_unrepeatable_replies()
        && matches!(body.command, Command::Service(_) | Command::Barrier)
        && (body.get_idempotency_key().is_some() || request.plan.iter_writes().next().is_none());
    let reply = RetainedReply {
        request_digest,
        sequence,
        reserved_bytes,
        is_repeatable,
        result: result.clone(),
    };
    let session = record.sessions.get_or_insert_with(body.id.session, Session::default);
    session.reserved_bytes += u64::from(reserved_bytes);
    session.unrepeatable_count += usize::from(!is_repeatable);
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
        session.unrepeatable_count -= usize::from(!reply.is_repeatable);
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{ClientId, ClientTemplate, PublicKey};

    use super::*;

    pub(super) fn create_record() -> ClientRecord {
        ClientRecord::new(ClientTemplate::administrator().into_profile(PublicKey([0; 32])))
    }

    /// Returns the demand of a request far ahead in its session, against a quota of 1,000 bytes.
    pub(super) fn create_demand(
        rules: &SessionRules,
        session: SessionId,
        required_bytes: Option<u64>,
        time: Timestamp,
    ) -> ReplyDemand<'_> {
        ReplyDemand { rules, session, quota: 1000, required_bytes, lead: 1000, time }
    }

    #[test]
    fn floor_that_a_legacy_client_raised_excludes_no_new_session() {
        let time = Timestamp(1_800_000_000_000_000);
        let session_floor = SessionId((time + MAX_LEGACY_SESSION_LEAD).0 + 1);
        let record = ClientRecord { session_floor, ..create_record() };
        let find_in = |session| {
            let id = RequestId { client: ClientId(1), session, number: RequestNumber(0) };
            find_in_session(&record, id, Digest::ZERO, Revision::CURRENT)
        };
        assert!(matches!(
            find_in(SessionId(time.0)),
            Disposition::Answered(Answer::SessionExpired)
        ));
        assert!(matches!(find_in(SessionId(SESSION_ID_OFFSET + time.0)), Disposition::New));
    }
}
