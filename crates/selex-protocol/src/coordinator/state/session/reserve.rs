//! Which retained replies count against the reserve of a client's quota.
//!
//! A session that ends never acknowledges its last replies. Most must stay, since a paused session
//! looks the same. A request therefore gets a *discount* for the replies of inactive sessions, up to
//! a limit that grows with the age of its own session. Ended sessions can have used only the discount
//! of the age that they reached, so an older session always has more.

use std::time::Duration;

use selex_types::{ClientRecord, Session, SessionRules, Timestamp};

pub(super) fn is_inactive(rules: &SessionRules, session: &Session, time: Timestamp) -> bool {
    session.last_used + Duration::from_millis(rules.limits.inactivity_timeout_ms.into()) <= time
}

/// Returns the discount that no session exceeds, whatever age its identifier claims.
pub(super) fn get_max_discount_bytes(rules: &SessionRules) -> u64 {
    rules.reply_bytes_per_weight
}

/// Returns the retained bytes that count for a request at `time`, whose session has `session_age`.
pub(super) fn sum_charged_bytes(
    rules: &SessionRules,
    record: &ClientRecord,
    session_age: Duration,
    time: Timestamp,
) -> u64 {
    let (mut active_bytes, mut inactive_bytes) = (0, 0u64);
    for (_, session) in record.sessions.iter() {
        if is_inactive(rules, session, time) {
            inactive_bytes += get_nonexempt_bytes(session);
        } else {
            active_bytes += session.reserved_bytes;
        }
    }
    active_bytes + inactive_bytes.saturating_sub(compute_discount_limit(rules, session_age))
}

/// Omits the reply to the oldest request. No limit refuses that one, so new sessions could otherwise
/// use up the discount of any age.
fn get_nonexempt_bytes(session: &Session) -> u64 {
    let exempt_reply = session.replies.get(session.acknowledged);
    session.reserved_bytes - exempt_reply.map_or(0, |reply| u64::from(reply.reserved_bytes))
}

fn compute_discount_limit(rules: &SessionRules, session_age: Duration) -> u64 {
    let max_bytes = u128::from(get_max_discount_bytes(rules));
    let half_age = Duration::from_millis(rules.limits.half_discount_age_ms.into());
    (max_bytes * session_age.as_micros() / (session_age + half_age).as_micros()) as u64
}
