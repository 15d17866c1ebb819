//! The quota of reply bytes and the eviction of sessions in revisions 0 to 3. Only a replay of their
//! requests uses this module, and it must never change what they do to the replicated state.
//!
//! An inactive session is *superseded* once [`SessionRules::base_count`] sessions have opened since its
//! last use. A request gets a *discount* for the replies of inactive sessions, up to a limit that grows
//! with the age of its own session.

use std::cmp::Reverse;
use std::time::Duration;

use selex_types::{ClientRecord, Revision, Session, SessionId, SessionRules, Timestamp};

use super::eviction::{evict_session, get_idle_before};
use super::get_opening_time;
use super::quota::ReplyDemand;

/// Idle sessions with unrepeatable replies may hold the quota divided by this, while the client needs it.
const IDLE_QUOTA_DIVISOR: u64 = 4;
/// The requests that are exempt from the quota may raise a client's replies to this multiple of it,
/// plus its reserve and the largest discount.
const MAX_QUOTA_MULTIPLE: u64 = 2;
/// A session of this age may have half of the largest discount.
const HALF_DISCOUNT_AGE_MS: u64 = 10_000;

/// Why a session may be evicted. The least one is evicted first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Idle,
    LargeAndIdle(Reverse<u64>),
    Superseded,
    UnrepeatableAndIdle,
    Active,
    UnrepeatableAndActive,
}

/// Evicts sessions for `demand`, and returns whether its reply may be retained.
pub(super) fn admit_reply(
    demand: &ReplyDemand,
    record: &mut ClientRecord,
    revision: Revision,
) -> bool {
    loop {
        let byte_count = record.sessions.iter().map(|(_, session)| session.reserved_bytes).sum();
        let lacks_bytes =
            demand.required_bytes.is_some_and(|required| byte_count + required > demand.quota);
        let Some(id) = select_session(demand, record, byte_count, lacks_bytes, revision) else {
            return !lacks_bytes
                || revision.has_reply_reserve()
                    && demand.is_within_reserve(sum_charged_bytes(demand, record));
        };
        evict_session(demand.rules, record, id, demand.time, revision);
    }
}

fn select_session(
    demand: &ReplyDemand,
    record: &ClientRecord,
    byte_count: u64,
    lacks_bytes: bool,
    revision: Revision,
) -> Option<SessionId> {
    let base_count = demand.rules.base_count as usize;
    if record.sessions.len() <= base_count && !lacks_bytes {
        return None;
    }
    let is_over_count = record.sessions.len() > demand.rules.max_count as usize;
    let is_idle =
        |session: &Session| session.last_used <= get_idle_before(demand.rules, demand.time);
    let is_protected = |session: &Session| {
        revision.protects_unrepeatable_replies()
            && session.unrepeatable_count > 0
            && demand.time
                < session.last_used
                    + Duration::from_millis(demand.rules.limits.unrepeatable_reply_ttl_ms.into())
    };
    // These are kept only for their unrepeatable replies, in addition to `base_count` others.
    let (extra_count, extra_bytes) = (record.sessions.iter())
        .filter(|(_, session)| is_idle(session) && is_protected(session))
        .fold((0, 0), |(count, bytes), (_, session)| (count + 1, bytes + session.reserved_bytes));
    let is_over_idle_share = extra_bytes > demand.quota / IDLE_QUOTA_DIVISOR;
    let is_over_base = record.sessions.len() - extra_count > base_count;
    // Short-lived processes leave many sessions, which must not displace one that is in use.
    // Neither must the replies that the reserve has admitted.
    let max_bytes = if revision.has_reply_reserve() {
        MAX_QUOTA_MULTIPLE * demand.quota
            + SessionRules::get_reserve_bytes(demand.quota)
            + get_max_discount_bytes(demand.rules)
    } else {
        demand.quota
    };
    let is_over_limit = is_over_base && (is_over_count || byte_count > max_bytes);
    // Only new sessions supersede one, so neither a backlog nor a stall of the cluster does.
    let superseded_before = (record.sessions.iter().rev().take(base_count).last())
        .filter(|_| revision.protects_unrepeatable_replies() && record.sessions.len() > base_count)
        .map_or(Timestamp(0), |(id, _)| get_opening_time(id));
    let is_superseded =
        |session: &Session| session.last_used < superseded_before && demand.is_inactive(session);
    let rank_session = |session: &Session| match (is_idle(session), is_protected(session)) {
        (true, false) => (is_over_base || lacks_bytes).then_some(Rank::Idle),
        (true, true) if (lacks_bytes || byte_count > demand.quota) && is_over_idle_share => {
            Some(Rank::LargeAndIdle(Reverse(session.reserved_bytes)))
        }
        (true, true) => is_over_count.then_some(Rank::UnrepeatableAndIdle),
        (false, false) if lacks_bytes && is_superseded(session) => Some(Rank::Superseded),
        (false, false) => is_over_limit.then_some(Rank::Active),
        (false, true) => is_over_limit.then_some(Rank::UnrepeatableAndActive),
    };
    let others = record.sessions.iter().filter(|&(id, _)| id != demand.session);
    let ranked =
        others.filter_map(|(id, session)| Some((rank_session(session)?, session.last_used, id)));
    ranked.min().map(|(_, _, id)| id)
}

/// Returns the discount that no session exceeds, whatever age its identifier claims.
fn get_max_discount_bytes(rules: &SessionRules) -> u64 {
    rules.reply_bytes_per_weight
}

/// Returns the retained bytes that count against the reserve.
fn sum_charged_bytes(demand: &ReplyDemand, record: &ClientRecord) -> u64 {
    let session_age = demand.time.duration_since(get_opening_time(demand.session));
    let (mut active_bytes, mut inactive_bytes) = (0, 0u64);
    for (_, session) in record.sessions.iter() {
        if demand.is_inactive(session) {
            inactive_bytes += get_nonexempt_bytes(session);
        } else {
            active_bytes += session.reserved_bytes;
        }
    }
    active_bytes + inactive_bytes.saturating_sub(compute_discount_limit(demand.rules, session_age))
}

/// Omits the reply to the oldest request. No limit refuses that one, so new sessions could otherwise
/// use up the discount of any age.
fn get_nonexempt_bytes(session: &Session) -> u64 {
    let exempt_reply = session.replies.get(session.acknowledged);
    session.reserved_bytes - exempt_reply.map_or(0, |reply| u64::from(reply.reserved_bytes))
}

fn compute_discount_limit(rules: &SessionRules, session_age: Duration) -> u64 {
    let max_bytes = u128::from(get_max_discount_bytes(rules));
    let half_age = Duration::from_millis(HALF_DISCOUNT_AGE_MS);
    (max_bytes * session_age.as_micros() / (session_age + half_age).as_micros()) as u64
}

#[cfg(test)]
mod tests {
    use selex_types::limits::SESSION_ID_OFFSET;
    use selex_types::{Answer, ClientId, RequestId, RequestNumber, Rules};

    use super::super::eviction::answer_below_floor;
    use super::super::tests::{create_demand, create_record};
    use super::*;

    #[test]
    fn only_evictions_of_revision_3_are_encoded_and_no_other_counts_as_unopened() {
        let mut record = create_record();
        let rules = &SessionRules { base_count: 1, max_count: 1, ..Rules::default().sessions };
        let mut answers = Vec::new();
        for (index, revision) in (1..).zip([Revision::R2, Revision::R2, Revision::R3, Revision::R2])
        {
            let (current, time) = (SessionId(index), Timestamp(index));
            record.sessions.get_or_insert_with(current, Session::default);
            admit_reply(&create_demand(rules, current, None, time), &mut record, revision);
            record = selex_types::decode(&selex_types::encode(&record)).unwrap();
            assert_eq!(record.eviction_record_floor.is_some(), index >= 3);
            let (session, number) = (SessionId(index - 1), RequestNumber(0));
            answers.push(answer_below_floor(
                &record,
                RequestId { client: ClientId(0), session, number },
            ));
        }
        let is_closed = answers.iter().map(|answer| *answer == Answer::SessionClosed);
        assert_eq!(Vec::from_iter(is_closed), [false, false, true, false]);
    }

    #[test]
    fn idle_sessions_with_unrepeatable_replies_displace_no_other_session() {
        let (rules, time) = (&Rules::default().sessions, Timestamp(100_000_000));
        // An idle session within the quota, and an active one that an exempt request took past it.
        for (last_used, reserved_bytes) in [(Timestamp(1), 0), (time, 1001)] {
            let mut record = create_record();
            for id in (2..200).map(SessionId) {
                record.sessions.get_or_insert_with(id, Session::default).unrepeatable_count = 1;
            }
            let (current, recent) = (SessionId(0), SessionId(1));
            record.sessions.get_or_insert_with(current, Session::default).last_used = time;
            let session = record.sessions.get_or_insert_with(recent, Session::default);
            (session.last_used, session.reserved_bytes) = (last_used, reserved_bytes);
            let demand = create_demand(rules, current, None, time);
            admit_reply(&demand, &mut record, Revision::R3);
            assert_eq!(record.sessions.len(), 200, "last used at {last_used}");
        }
    }

    #[test]
    fn only_a_superseded_session_with_repeatable_replies_is_evicted_for_a_new_reply() {
        let (rules, last_used) = (&Rules::default().sessions, Timestamp(100_000_000));
        let is_evicted = |revision, newer_count, unused_ms, unrepeatable_count, reserved_bytes| {
            let mut record = create_record();
            let time = last_used + Duration::from_millis(unused_ms);
            let current = SessionId(SESSION_ID_OFFSET + last_used.0 + newer_count);
            for id in (current.0 - 150..=current.0).map(SessionId) {
                record.sessions.get_or_insert_with(id, Session::default).last_used = time;
            }
            let session =
                Session { last_used, unrepeatable_count, reserved_bytes, ..Session::default() };
            record.sessions.get_or_insert_with(SessionId(SESSION_ID_OFFSET), || session);
            admit_reply(&create_demand(rules, current, Some(1), time), &mut record, revision);
            record.sessions.get(SessionId(SESSION_ID_OFFSET)).is_none()
        };
        assert!(is_evicted(Revision::R3, 64, 1000, 0, 1000));
        assert!(!is_evicted(Revision::R2, 64, 1000, 0, 1000));
        assert!(!is_evicted(Revision::R3, 63, 29_000, 0, 1000));
        assert!(!is_evicted(Revision::R3, 64, 999, 0, 1000));
        assert!(!is_evicted(Revision::R3, 64, 29_000, 1, 1000));
        assert!(!is_evicted(Revision::R3, 64, 29_000, 0, 999));
    }

    #[test]
    fn replies_in_the_reserve_displace_no_active_session() {
        let rules = &SessionRules { reply_bytes_per_weight: 1000, ..Rules::default().sessions };
        let time = Timestamp(100_000_000);
        let is_evicted = |revision, unrepeatable_count, reserved_bytes| {
            let mut record = create_record();
            for id in (0..100).map(SessionId) {
                let session = record.sessions.get_or_insert_with(id, Session::default);
                (session.last_used, session.unrepeatable_count) = (time, unrepeatable_count);
            }
            let current = SessionId(0);
            record.sessions.get_mut(current).unwrap().reserved_bytes = reserved_bytes;
            admit_reply(&create_demand(rules, current, None, time), &mut record, revision);
            record.sessions.len() < 100
        };
        for (revision, unrepeatable_count, max_bytes) in
            [(Revision::R2, 0, 1000), (Revision::R3, 0, 3250), (Revision::R3, 1, 3250)]
        {
            assert!(!is_evicted(revision, unrepeatable_count, max_bytes), "{max_bytes} bytes");
            assert!(is_evicted(revision, unrepeatable_count, max_bytes + 1), "{max_bytes} bytes");
        }
    }
}
