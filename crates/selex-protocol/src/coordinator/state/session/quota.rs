//! Which replies a client may retain, and which of its sessions a request evicts for that.
//!
//! The *quota* covers the sessions in use, whose programs acknowledge replies and stay within a reply
//! credit. A killed program never acknowledges, so the replies of inactive sessions count only against
//! the larger *retention limit*. At that limit, the least recently used session is evicted.

use std::time::Duration;

use selex_types::{ClientRecord, Revision, Session, SessionId, SessionRules, Timestamp};

use super::eviction::{evict_session, get_idle_before};

/// What one request of `session`, which is ordered at `time`, needs of its client's `quota`.
pub(super) struct ReplyDemand<'a> {
    pub rules: &'a SessionRules,
    pub session: SessionId,
    pub quota: u64,
    /// The size of its reply, unless that is exempt or not retained.
    pub required_bytes: Option<u64>,
    /// How far its number is ahead of the session's acknowledgement.
    pub lead: u64,
    pub time: Timestamp,
}

impl ReplyDemand<'_> {
    pub fn is_inactive(&self, session: &Session) -> bool {
        self.is_unused_for(session, self.rules.limits.inactivity_timeout_ms)
    }

    /// Returns whether the reply fits into the quota's reserve, beside `retained_bytes`.
    pub fn is_within_reserve(&self, retained_bytes: u64) -> bool {
        let reply_bytes = self.required_bytes.unwrap_or(0);
        SessionRules::is_within_reserve(self.quota, retained_bytes, reply_bytes, self.lead)
    }

    fn is_unused_for(&self, session: &Session, duration_ms: u32) -> bool {
        session.last_used + Duration::from_millis(duration_ms.into()) <= self.time
    }

    /// Only its session has the outcome of a write without an idempotency key, so it expires later.
    fn is_expired(&self, session: &Session) -> bool {
        let ttl_ms = match session.unrepeatable_count {
            0 => self.rules.min_idle_ms,
            _ => self.rules.limits.unrepeatable_reply_ttl_ms,
        };
        self.is_unused_for(session, ttl_ms)
    }
}

/// Evicts sessions for `demand`, and returns whether its reply may be retained.
pub(super) fn admit_reply(demand: &ReplyDemand, record: &mut ClientRecord) -> bool {
    let ReplyDemand { rules, quota, time, .. } = *demand;
    let retention_limit =
        quota + SessionRules::get_reserve_bytes(quota) + rules.limits.max_inactive_bytes;
    loop {
        let (mut total_bytes, mut active_bytes) = (0, 0);
        for (_, session) in record.sessions.iter() {
            total_bytes += session.reserved_bytes;
            active_bytes += if demand.is_inactive(session) { 0 } else { session.reserved_bytes };
        }
        let is_full = total_bytes + demand.required_bytes.unwrap_or(0) > retention_limit;
        let Some(id) = select_session(demand, record, is_full) else {
            let is_within_quota =
                |bytes| active_bytes + bytes <= quota || demand.is_within_reserve(active_bytes);
            return demand.required_bytes.is_none_or(|bytes| !is_full && is_within_quota(bytes));
        };
        evict_session(rules, record, id, time, Revision::CURRENT);
    }
}

/// Returns the least recently used session if the client is at a limit, and otherwise the least
/// recently used one that has expired.
///
/// The [`SessionRules::base_count`] latest sessions stay, since one program's backlog spans several.
/// They are evicted only if they are idle and their replies have filled the retention limit.
fn select_session(demand: &ReplyDemand, record: &ClientRecord, is_full: bool) -> Option<SessionId> {
    let (rules, session_count) = (demand.rules, record.sessions.len());
    if session_count <= rules.base_count as usize && !is_full {
        return None;
    }
    let is_at_limit = is_full || session_count > rules.max_count as usize;
    let (last_used, id) = (record.sessions.iter())
        .filter(|&(id, session)| {
            id != demand.session && (is_at_limit || demand.is_expired(session))
        })
        .map(|(id, session)| (session.last_used, id))
        .min()?;
    let later_count = (record.sessions.iter())
        .filter(|&(other, session)| {
            other == demand.session || (session.last_used, other) > (last_used, id)
        })
        .count();
    let is_idle = last_used <= get_idle_before(rules, demand.time);
    (later_count >= rules.base_count as usize || is_full && is_idle).then_some(id)
}

#[cfg(test)]
mod tests {
    use selex_types::{Rules, SessionLimits};

    use super::super::tests::{create_demand, create_record};
    use super::*;

    const NOW: Timestamp = Timestamp(10_000_000_000);

    /// `groups` has each group's session count, the time since its last use in ms, its reserved bytes per
    /// session, and whether those are unrepeatable. The quota is 1,000 bytes, and the retention limit 10,000.
    /// Returns whether a reply of 100 bytes is admitted, and how many sessions of each group remain.
    fn admit_beside<const N: usize>(groups: [(u64, u64, u64, bool); N]) -> (bool, [usize; N]) {
        let limits = SessionLimits { max_inactive_bytes: 8750, ..SessionLimits::INITIAL };
        let rules = &SessionRules { limits, ..Rules::default().sessions };
        let (mut record, current) = (create_record(), SessionId(u64::MAX));
        record.sessions.get_or_insert_with(current, Session::default).last_used = NOW;
        for (group, (count, unused_ms, reserved_bytes, is_unrepeatable)) in (0..).zip(groups) {
            let (last_used, unrepeatable_count) =
                (Timestamp(NOW.0 - unused_ms * 1000), is_unrepeatable.into());
            for id in (0..count).map(|index| SessionId(group << 32 | index)) {
                let session =
                    Session { last_used, unrepeatable_count, reserved_bytes, ..Session::default() };
                record.sessions.get_or_insert_with(id, || session);
            }
        }
        let is_admitted = admit_reply(&create_demand(rules, current, Some(100), NOW), &mut record);
        let count_sessions =
            |group| record.sessions.iter().filter(|(id, _)| id.0 >> 32 == group as u64).count();
        (is_admitted, std::array::from_fn(count_sessions))
    }

    #[test]
    fn only_replies_of_active_sessions_count_against_the_quota() {
        assert_eq!(admit_beside([(9, 999, 1000, true)]), (false, [9]));
        assert_eq!(admit_beside([(9, 1000, 1000, true)]), (true, [9]));
    }

    #[test]
    fn least_recently_used_sessions_are_evicted_at_the_retention_limit() {
        let groups = [(50, 2000, 100, false), (60, 3000, 100, true)];
        assert_eq!(admit_beside(groups), (true, [50, 49]));
    }

    #[test]
    fn backlog_in_few_sessions_is_refused_at_the_retention_limit_until_they_are_idle() {
        assert_eq!(admit_beside([(10, 29_999, 1000, true)]), (false, [10]));
        assert_eq!(admit_beside([(10, 30_000, 1000, true)]), (true, [9]));
    }

    #[test]
    fn session_with_an_unrepeatable_reply_expires_after_an_hour_and_displaces_no_other() {
        let groups = [(10, 3_600_000, 1, true), (200, 3_599_999, 1, true), (100, 30_000, 1, false)];
        assert_eq!(admit_beside(groups), (true, [0, 200, 63]));
    }

    #[test]
    fn session_count_is_limited() {
        assert_eq!(admit_beside([(1000, 1, 0, false), (100, 2, 0, true)]), (true, [1000, 23]));
    }
}
