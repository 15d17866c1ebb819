//! Which of a client's sessions a request evicts, and what is known about them afterwards.
//!
//! Only its session has the outcome of an *unrepeatable* request: a write without an idempotency
//! key. Sessions with such a reply are therefore evicted last.
//!
//! An inactive session is *superseded* once [`SessionRules::base_count`] sessions have opened since its
//! last use. Its process has probably ended, so its repeatable replies are kept only within the quota.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use selex_types::{
    Answer, ClientRecord, RequestId, RequestNumber, Revision, Session, SessionEviction, SessionId,
    SessionRules, Timestamp,
};

use super::get_opening_time;
use super::reserve::{get_max_discount_bytes, is_inactive};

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

/// Evicts sessions for one request of the session `current`, which is ordered at `time`.
pub(super) struct Evictor<'a> {
    pub rules: &'a SessionRules,
    pub current: SessionId,
    pub quota: u64,
    /// What the request's reply needs of `quota`, unless it is exempt.
    pub required_bytes: Option<u64>,
    pub time: Timestamp,
}

impl Evictor<'_> {
    /// Returns whether the quota has `required_bytes` afterwards.
    pub fn evict_sessions(&self, record: &mut ClientRecord, revision: Revision) -> bool {
        self.prune_eviction_records(record);
        loop {
            let byte_count = sum_reserved_bytes(record);
            let lacks_bytes =
                self.required_bytes.is_some_and(|required| byte_count + required > self.quota);
            match self.select_session(record, byte_count, lacks_bytes, revision) {
                Some(id) => self.evict_session(record, id, revision),
                None => return !lacks_bytes,
            }
        }
    }

    fn select_session(
        &self,
        record: &ClientRecord,
        byte_count: u64,
        lacks_bytes: bool,
        revision: Revision,
    ) -> Option<SessionId> {
        let base_count = self.rules.base_count as usize;
        if record.sessions.len() <= base_count && !lacks_bytes {
            return None;
        }
        let is_over_count = record.sessions.len() > self.rules.max_count as usize;
        let is_idle = |session: &Session| session.last_used <= self.get_idle_before();
        let is_protected = |session: &Session| {
            revision.protects_unrepeatable_replies()
                && session.unrepeatable_count > 0
                && self.time
                    < session.last_used
                        + Duration::from_millis(self.rules.limits.unrepeatable_reply_ttl_ms.into())
        };
        // These are kept only for their unrepeatable replies, in addition to `base_count` others.
        let (extra_count, extra_bytes) = (record.sessions.iter())
            .filter(|(_, session)| is_idle(session) && is_protected(session))
            .fold((0, 0), |(count, bytes), (_, session)| {
                (count + 1, bytes + session.reserved_bytes)
            });
        let is_over_idle_share = extra_bytes > self.quota / self.rules.limits.idle_quota_divisor;
        let is_over_base = record.sessions.len() - extra_count > base_count;
        // Short-lived processes leave many sessions, which must not displace one that is in use.
        // Neither must the replies that the reserve has admitted.
        let max_bytes = if revision.has_reply_reserve() {
            self.rules.limits.max_quota_multiple * self.quota
                + SessionRules::get_reserve_bytes(self.quota)
                + get_max_discount_bytes(self.rules)
        } else {
            self.quota
        };
        let is_over_limit = is_over_base && (is_over_count || byte_count > max_bytes);
        // Only new sessions supersede one, so neither a backlog nor a stall of the cluster does.
        let superseded_before = (record.sessions.iter().rev().take(base_count).last())
            .filter(|_| {
                revision.protects_unrepeatable_replies() && record.sessions.len() > base_count
            })
            .map_or(Timestamp(0), |(id, _)| get_opening_time(id));
        let is_superseded = |session: &Session| {
            session.last_used < superseded_before && is_inactive(self.rules, session, self.time)
        };
        let rank_session = |session: &Session| match (is_idle(session), is_protected(session)) {
            (true, false) => (is_over_base || lacks_bytes).then_some(Rank::Idle),
            (true, true) if (lacks_bytes || byte_count > self.quota) && is_over_idle_share => {
                Some(Rank::LargeAndIdle(Reverse(session.reserved_bytes)))
            }
            (true, true) => is_over_count.then_some(Rank::UnrepeatableAndIdle),
            (false, false) if lacks_bytes && is_superseded(session) => Some(Rank::Superseded),
            (false, false) => is_over_limit.then_some(Rank::Active),
            (false, true) => is_over_limit.then_some(Rank::UnrepeatableAndActive),
        };
        let others = record.sessions.iter().filter(|&(id, _)| id != self.current);
        let ranked = others
            .filter_map(|(id, session)| Some((rank_session(session)?, session.last_used, id)));
        ranked.min().map(|(_, _, id)| id)
    }

    fn get_idle_before(&self) -> Timestamp {
        Timestamp(self.time.0.saturating_sub(u64::from(self.rules.min_idle_ms) * 1000))
    }

    fn evict_session(&self, record: &mut ClientRecord, id: SessionId, revision: Revision) {
        let session = record.sessions.remove(id).expect("the session was just selected");
        let last_number = iter_unrepeatable_numbers(&session).last().map(|number| number.0);
        // If the last number is `u64::MAX`, none is unused.
        let first_unused =
            last_number.map_or(Some(session.acknowledged.0), |last| last.checked_add(1));
        // The checkpoints of earlier releases have no records.
        let is_recorded = revision.protects_unrepeatable_replies();
        if is_recorded {
            record.eviction_record_floor.get_or_insert(record.session_floor);
        }
        match first_unused.filter(|_| is_recorded).map(RequestNumber) {
            Some(first_unused) => {
                let (unused_ranges, time) = (list_unused_ranges(&session), self.time);
                let has_ranges = !unused_ranges.is_empty();
                record.evictions.push_back(SessionEviction {
                    session: id,
                    first_unused,
                    unused_ranges,
                    time,
                });
                if has_ranges {
                    prune_unused_ranges(record, self.rules.limits.max_unused_range_count);
                }
            }
            None => raise_record_floor(record, id),
        }
        record.session_floor = record.session_floor.max(SessionId(id.0.saturating_add(1)));
    }

    fn prune_eviction_records(&self, record: &mut ClientRecord) {
        while record.evictions.len() > self.rules.limits.min_eviction_record_count as usize {
            let is_full = record.evictions.len() > 4 * self.rules.max_count as usize;
            let is_pruned =
                |oldest: &mut SessionEviction| is_full || oldest.time < self.get_idle_before();
            let Some(oldest) = record.evictions.pop_front_if(is_pruned) else { return };
            raise_record_floor(record, oldest.session);
        }
    }
}

/// Iterates over the unacknowledged numbers whose requests must not get a new number.
fn iter_unrepeatable_numbers(session: &Session) -> impl Iterator<Item = RequestNumber> {
    (session.replies.iter())
        .filter(|(number, reply)| *number >= session.acknowledged && !reply.is_repeatable)
        .map(|(number, _)| number)
}

/// Lists the other numbers, from the acknowledged one to the last unrepeatable one.
fn list_unused_ranges(session: &Session) -> Vec<Range<RequestNumber>> {
    let mut start = session.acknowledged;
    let ranges = iter_unrepeatable_numbers(session).map(|number| {
        let next = RequestNumber(number.0.saturating_add(1));
        std::mem::replace(&mut start, next)..number
    });
    ranges.filter(|range| !range.is_empty()).collect()
}

/// Keeps the ranges of the latest evictions.
fn prune_unused_ranges(record: &mut ClientRecord, max_count: u32) {
    let mut free_count = max_count as usize;
    for SessionEviction { unused_ranges, .. } in record.evictions.iter_mut().rev() {
        unused_ranges.truncate(free_count);
        unused_ranges.shrink_to_fit();
        free_count -= unused_ranges.len();
    }
}

/// Returns what the replies of all sessions count against the client's quota.
fn sum_reserved_bytes(record: &ClientRecord) -> u64 {
    record.sessions.iter().map(|(_, session)| session.reserved_bytes).sum()
}

/// Records that `session` is evicted, and absent from [`ClientRecord::evictions`].
fn raise_record_floor(record: &mut ClientRecord, session: SessionId) {
    let next = SessionId(session.0.saturating_add(1));
    record.eviction_record_floor = record.eviction_record_floor.map(|floor| floor.max(next));
}

/// Answers a request whose session is not open, and can no longer be opened.
pub(super) fn answer_below_floor(record: &ClientRecord, id: RequestId) -> Answer {
    let is_closed = match record.evictions.iter().rfind(|eviction| eviction.session == id.session) {
        Some(SessionEviction { first_unused, unused_ranges, .. }) => {
            let index = unused_ranges.partition_point(|range| range.end <= id.number);
            id.number >= *first_unused
                || unused_ranges.get(index).is_some_and(|range| range.contains(&id.number))
        }
        // The session was never opened, if its eviction would be on record.
        None => record.eviction_record_floor.is_some_and(|floor| id.session >= floor),
    };
    if is_closed { Answer::SessionClosed } else { Answer::SessionExpired }
}

#[cfg(test)]
mod tests {
    use selex_types::limits::SESSION_ID_OFFSET;
    use selex_types::{ClientId, ClientTemplate, PublicKey, RetainedReply, Rules};

    use super::*;

    #[test]
    fn evicted_session_whose_record_is_pruned_is_not_taken_for_an_unopened_one() {
        let mut record =
            ClientRecord::new(ClientTemplate::administrator().into_profile(PublicKey([0; 32])));
        let rules = &Rules::UNVERSIONED.sessions;
        for index in 1..=1000 {
            let (current, time) = (SessionId(2 * index), Timestamp(index * 60_000_000));
            let session = record.sessions.get_or_insert_with(current, Session::default);
            (session.last_used, session.acknowledged) = (time, RequestNumber(1));
            let evictor = Evictor { rules, current, quota: 0, required_bytes: None, time };
            evictor.evict_sessions(&mut record, Revision::CURRENT);
        }
        let get_answer = |session| {
            let id = RequestId {
                client: ClientId(0),
                session: SessionId(session),
                number: RequestNumber(0),
            };
            answer_below_floor(&record, id)
        };
        assert!(
            record.evictions.len()
                <= selex_types::SessionLimits::INITIAL.min_eviction_record_count as usize + 1
        );
        assert!((1..900).all(|index| get_answer(2 * index) == Answer::SessionExpired));
        assert_eq!([3, 1799].map(get_answer), [Answer::SessionExpired, Answer::SessionClosed]);
    }

    #[test]
    fn only_evictions_of_revision_3_are_encoded_and_no_other_counts_as_unopened() {
        let mut record =
            ClientRecord::new(ClientTemplate::administrator().into_profile(PublicKey([0; 32])));
        let rules = &SessionRules { base_count: 1, max_count: 1, ..Rules::default().sessions };
        let mut answers = Vec::new();
        for (index, revision) in (1..).zip([Revision::R2, Revision::R2, Revision::R3, Revision::R2])
        {
            let (current, time) = (SessionId(index), Timestamp(index));
            record.sessions.get_or_insert_with(current, Session::default);
            let evictor = Evictor { rules, current, quota: 0, required_bytes: None, time };
            evictor.evict_sessions(&mut record, revision);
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
    fn no_acknowledged_or_unrepeatable_number_is_closed_and_every_other_is() {
        let rules = &Rules::default().sessions;
        let (client, id, time) = (ClientId(0), SessionId(0), Timestamp(0));
        let evictor =
            Evictor { rules, current: SessionId(1), quota: 0, required_bytes: None, time };
        // Each base-3 digit of `pattern` gives a number no reply, a repeatable or an unrepeatable one.
        for (pattern, acknowledged) in (0..243 * 6).map(|index| (index / 6, index % 6)) {
            let get_digit = |number: u64| pattern / 3u64.pow(number as u32) % 3;
            let profile = ClientTemplate::administrator().into_profile(PublicKey([0; 32]));
            let mut record = ClientRecord::new(profile);
            let session = record.sessions.get_or_insert_with(id, Session::default);
            session.acknowledged = RequestNumber(acknowledged);
            for number in (0..5).filter(|&number| get_digit(number) > 0) {
                session.replies.get_or_insert_with(RequestNumber(number), || RetainedReply {
                    request_digest: Default::default(),
                    sequence: Default::default(),
                    reserved_bytes: 0,
                    is_repeatable: get_digit(number) == 1,
                    result: Default::default(),
                });
            }
            evictor.evict_session(&mut record, id, Revision::CURRENT);
            for number in 0..7 {
                let request_id = RequestId { client, session: id, number: RequestNumber(number) };
                assert_eq!(
                    answer_below_floor(&record, request_id) == Answer::SessionClosed,
                    number >= acknowledged && get_digit(number) < 2,
                    "number {number}, pattern {pattern}, acknowledged {acknowledged}"
                );
            }
        }
    }

    #[test]
    fn idle_sessions_with_unrepeatable_replies_displace_no_other_session() {
        let (rules, time) = (&Rules::default().sessions, Timestamp(100_000_000));
        // An idle session within the quota, and an active one that an exempt request took past it.
        for (last_used, reserved_bytes) in [(Timestamp(1), 0), (time, 1001)] {
            let profile = ClientTemplate::administrator().into_profile(PublicKey([0; 32]));
            let mut record = ClientRecord::new(profile);
            for id in (2..200).map(SessionId) {
                record.sessions.get_or_insert_with(id, Session::default).unrepeatable_count = 1;
            }
            let (current, recent) = (SessionId(0), SessionId(1));
            record.sessions.get_or_insert_with(current, Session::default).last_used = time;
            let session = record.sessions.get_or_insert_with(recent, Session::default);
            (session.last_used, session.reserved_bytes) = (last_used, reserved_bytes);
            let evictor = Evictor { rules, current, quota: 1000, required_bytes: None, time };
            evictor.evict_sessions(&mut record, Revision::CURRENT);
            assert_eq!(record.sessions.len(), 200, "last used at {last_used}");
        }
    }

    #[test]
    fn only_a_superseded_session_with_repeatable_replies_is_evicted_for_a_new_reply() {
        let (rules, last_used) = (&Rules::default().sessions, Timestamp(100_000_000));
        let is_evicted = |revision, newer_count, unused_ms, unrepeatable_count, reserved_bytes| {
            let profile = ClientTemplate::administrator().into_profile(PublicKey([0; 32]));
            let mut record = ClientRecord::new(profile);
            let time = last_used + Duration::from_millis(unused_ms);
            let current = SessionId(SESSION_ID_OFFSET + last_used.0 + newer_count);
            for id in (current.0 - 150..=current.0).map(SessionId) {
                record.sessions.get_or_insert_with(id, Session::default).last_used = time;
            }
            let session =
                Session { last_used, unrepeatable_count, reserved_bytes, ..Session::default() };
            record.sessions.get_or_insert_with(SessionId(SESSION_ID_OFFSET), || session);
            let evictor = Evictor { rules, current, quota: 1000, required_bytes: Some(1), time };
            evictor.evict_sessions(&mut record, revision);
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
            let profile = ClientTemplate::administrator().into_profile(PublicKey([0; 32]));
            let mut record = ClientRecord::new(profile);
            for id in (0..100).map(SessionId) {
                let session = record.sessions.get_or_insert_with(id, Session::default);
                (session.last_used, session.unrepeatable_count) = (time, unrepeatable_count);
            }
            let current = SessionId(0);
            record.sessions.get_mut(current).unwrap().reserved_bytes = reserved_bytes;
            let evictor = Evictor { rules, current, quota: 1000, required_bytes: None, time };
            evictor.evict_sessions(&mut record, revision);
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
