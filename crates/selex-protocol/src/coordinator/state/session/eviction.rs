//! Evicts a session, and keeps what is known about it afterwards.

use std::ops::Range;

use selex_types::{
    Answer, ClientRecord, RequestId, RequestNumber, Revision, Session, SessionEviction, SessionId,
    SessionRules, Timestamp,
};

/// Returns the time at or before which an idle session was last used.
pub(super) fn get_idle_before(rules: &SessionRules, time: Timestamp) -> Timestamp {
    Timestamp(time.0.saturating_sub(u64::from(rules.min_idle_ms) * 1000))
}

pub(super) fn evict_session(
    rules: &SessionRules,
    record: &mut ClientRecord,
    id: SessionId,
    time: Timestamp,
    revision: Revision,
) {
    let session = record.sessions.remove(id).expect("the session was just selected");
    let last_number = iter_unrepeatable_numbers(&session).last().map(|number| number.0);
    // If the last number is `u64::MAX`, none is unused.
    let first_unused = last_number.map_or(Some(session.acknowledged.0), |last| last.checked_add(1));
    // The checkpoints of earlier releases have no records.
    let is_recorded = revision.protects_unrepeatable_replies();
    if is_recorded {
        record.eviction_record_floor.get_or_insert(record.session_floor);
    }
    match first_unused.filter(|_| is_recorded).map(RequestNumber) {
        Some(first_unused) => {
            let unused_ranges = list_unused_ranges(&session);
            let has_ranges = !unused_ranges.is_empty();
            record.evictions.push_back(SessionEviction {
                session: id,
                first_unused,
                unused_ranges,
                time,
            });
            if has_ranges {
                prune_unused_ranges(record, rules.limits.max_unused_range_count);
            }
        }
        None => raise_record_floor(record, id),
    }
    record.session_floor = record.session_floor.max(SessionId(id.0.saturating_add(1)));
}

pub(super) fn prune_eviction_records(
    rules: &SessionRules,
    record: &mut ClientRecord,
    time: Timestamp,
) {
    while record.evictions.len() > rules.limits.min_eviction_record_count as usize {
        let is_full = record.evictions.len() > 4 * rules.max_count as usize;
        let is_pruned =
            |oldest: &mut SessionEviction| is_full || oldest.time < get_idle_before(rules, time);
        let Some(oldest) = record.evictions.pop_front_if(is_pruned) else { return };
        raise_record_floor(record, oldest.session);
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
    use selex_types::{ClientId, RetainedReply, Rules};

    use super::super::quota::admit_reply;
    use super::super::tests::{create_demand, create_record};
    use super::*;

    #[test]
    fn evicted_session_whose_record_is_pruned_is_not_taken_for_an_unopened_one() {
        let mut record = create_record();
        let rules = &Rules::UNVERSIONED.sessions;
        for index in 1..=1000 {
            let (current, time) = (SessionId(2 * index), Timestamp(index * 60_000_000));
            let session = record.sessions.get_or_insert_with(current, Session::default);
            (session.last_used, session.acknowledged) = (time, RequestNumber(1));
            prune_eviction_records(rules, &mut record, time);
            admit_reply(&create_demand(rules, current, None, time), &mut record);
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
    fn no_acknowledged_or_unrepeatable_number_is_closed_and_every_other_is() {
        let rules = &Rules::default().sessions;
        let (client, id, time) = (ClientId(0), SessionId(0), Timestamp(0));
        // Each base-3 digit of `pattern` gives a number no reply, a repeatable or an unrepeatable one.
        for (pattern, acknowledged) in (0..243 * 6).map(|index| (index / 6, index % 6)) {
            let get_digit = |number: u64| pattern / 3u64.pow(number as u32) % 3;
            let mut record = create_record();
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
            evict_session(rules, &mut record, id, time, Revision::CURRENT);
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
}
