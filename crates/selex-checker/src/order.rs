//! Derives the total order from the accepted sequence numbers, and checks all that needs no
//! execution: contradictions, exactly-once, deadlines and real-time order.

use std::collections::HashMap;
use std::time::Duration;

use rayon::prelude::*;
use selex_types::{
    AccessMode, LogicVersion, RequestId, RequestResult, Revision, Sequence, Timestamp, WallTime,
};

use crate::clocks::{ClockLeads, subtract_timestamps};
use crate::history::{History, RecordLocation};
use crate::{
    Action, CallFailure, HistoryError, LateRequest, Report, RequestRecord, TimeSource, Violation,
};

/// How far a block's time may lag the time of its proposal: the 2 s that voters accept, and the
/// errors of the replicas' and the client's estimates of that time.
const MAX_BLOCK_TIME_LAG: Duration = Duration::from_millis(2500);

/// Records are read again from their files, this many at a time.
pub(crate) const LOAD_CHUNK_LENGTH: usize = 32_768;

/// What stays in memory of a request that took effect.
pub(crate) struct OrderEntry {
    pub sequence: Sequence,
    /// Of a record with its accepted result, or else with its failure.
    location: RecordLocation,
    /// What the cluster says about a failed request.
    late: Option<Box<LateRequest>>,
    acceptance_count: u32,
    /// Its earliest transmission.
    sent_at: WallTime,
    /// A request that is sent after this must have a higher sequence number.
    accepted_at: WallTime,
}

/// A request that took effect.
pub(crate) struct OrderedRequest {
    pub sequence: Sequence,
    pub request: RequestRecord,
    pub result: RequestResult,
    /// The time of its block, or 0 if the service does not need it.
    pub time: Timestamp,
    pub running_time: Timestamp,
    /// The records have both times.
    pub has_times: bool,
    pub logic_version: LogicVersion,
    pub revision: Revision,
    /// How often the caller accepted the result. It is 0 for a failed request.
    pub acceptance_count: u32,
}

impl OrderEntry {
    pub fn load_request(&self, history: &History) -> Result<OrderedRequest, HistoryError> {
        let mut request = history.load_request(self.location)?;
        let (result, default_time) = match (&self.late, request.acceptance.take()) {
            (Some(late), _) => (late.result.clone(), late.time),
            (None, acceptance) => (acceptance.expect("it was accepted").result, Timestamp(0)),
        };
        let times = match history.model.get_time_source() {
            TimeSource::ClusterHistory => history.find_block_time(self.sequence),
            TimeSource::Reply(get_time) => result.as_deref().ok().and_then(get_time),
        };
        Ok(OrderedRequest {
            sequence: self.sequence,
            request,
            result,
            time: times.map_or(default_time, |times| times.block),
            running_time: times.map_or(default_time, |times| times.running),
            has_times: times.is_some(),
            logic_version: history.get_file(self.location).logic_version,
            revision: history.get_revision(self.sequence),
            acceptance_count: self.acceptance_count,
        })
    }
}

#[derive(Default)]
pub(crate) struct Order {
    /// In strictly increasing sequence order.
    pub accepted: Vec<OrderEntry>,
    /// Requests of which the histories do not say whether they took effect.
    pub unresolved: Vec<RequestRecord>,
    /// The first sequence number without an accepted request. An unresolved request may have it,
    /// or any later gap.
    pub first_gap: Option<Sequence>,
    /// Repeats of idempotency keys that may have been ordered. Each leaves a gap.
    key_repeat_count: u64,
}

type LocatedRecord = (RequestRecord, RecordLocation);

/// Takes the index of the requests out of `history`.
pub(crate) fn build_order(
    history: &mut History,
    clock_skew: Duration,
    report: &mut Report,
) -> Result<Order, HistoryError> {
    let mut order = Order::default();
    let mut late_requests =
        history.late_requests.take().map(|late| index_late_requests(late, report));
    order.accepted.reserve_exact(history.files.iter().map(|file| file.requests.len()).sum());
    for file_index in 0..history.files.len() {
        let mut locations = std::mem::take(&mut history.files[file_index].requests);
        locations.par_sort_by_key(|&(request_id, _)| request_id);
        let mut groups = locations.chunk_by(|left, right| left.0 == right.0).peekable();
        while groups.peek().is_some() {
            let chunk = Vec::from_iter(groups.by_ref().take(LOAD_CHUNK_LENGTH));
            let load_record = |&(_, location): &(u64, RecordLocation)| {
                Ok((history.load_request(location)?, location))
            };
            let chunk = chunk.into_par_iter().map(|group| group.iter().map(load_record).collect());
            for records in chunk.collect::<Result<Vec<_>, HistoryError>>()? {
                order.add_request(records, late_requests.as_mut(), report);
            }
        }
    }
    order.accepted.par_sort_unstable_by_key(|entry| (entry.sequence, entry.sent_at));
    remove_invalid_sequences(&mut order.accepted, history, report);
    order.first_gap = check_gaps(&order, history, report);
    let leads = ClockLeads::compute(&history.clocks, clock_skew);
    report.clock_uncertainty_us = leads.get_uncertainty_us();
    check_real_time_order(&order.accepted, history, &leads, report);
    Ok(order)
}

impl Order {
    /// Adds the request that all `records` describe.
    fn add_request(
        &mut self,
        mut records: Vec<LocatedRecord>,
        late_requests: Option<&mut HashMap<RequestId, LateRequest>>,
        report: &mut Report,
    ) {
        let is_repeat = |(request, _): &LocatedRecord| request.action == Action::KeyRepeat;
        records.sort_by_key(|record| (is_repeat(record), record.0.sent_at));
        let (originals, repeats) = records.split_at(records.partition_point(|r| !is_repeat(r)));
        if let Some((mut entry, result)) = merge_duplicates(originals, report) {
            for (repeat, _) in repeats {
                check_key_repeat(&mut entry, result, repeat, report);
                self.key_repeat_count +=
                    u64::from(may_be_ordered(repeat, late_requests.as_deref()));
            }
            return self.accepted.push(entry);
        }
        let record = records.swap_remove(0);
        report.failed_count += u64::from(record.0.failure.is_some());
        report.unanswered_count += u64::from(record.0.failure.is_none());
        match (record.0.failure, late_requests) {
            (Some(failure), Some(late_requests)) => {
                self.accepted.extend(resolve_failure(&record, failure, late_requests, report))
            }
            (Some(CallFailure { is_final: true, .. }), None) => {}
            _ => self.unresolved.push(record.0),
        }
    }
}

fn index_late_requests(
    requests: Vec<LateRequest>,
    report: &mut Report,
) -> HashMap<RequestId, LateRequest> {
    let mut requests_by_id = HashMap::<_, LateRequest>::new();
    for request in requests {
        let (request_id, second) = (request.id.number.0, request.sequence);
        if let Some(first) = requests_by_id.insert(request.id, request).map(|first| first.sequence)
        {
            report.add_violation(Violation::DoubleExecution { request_id, first, second });
        }
    }
    requests_by_id
}

/// Applies the deadline rule to a failed request. Returns `None` if it never took effect.
fn resolve_failure(
    (request, location): &LocatedRecord,
    failure: CallFailure,
    late_requests: &mut HashMap<RequestId, LateRequest>,
    report: &mut Report,
) -> Option<OrderEntry> {
    let (id, deadline) = failure.attempt?;
    let late @ LateRequest { sequence, time, .. } = late_requests.remove(&id)?;
    let request_id = request.request_id;
    report.late_count += 1;
    if time > deadline {
        let delay_us = time.0 - deadline.0;
        report.add_violation(Violation::OrderedAfterDeadline { request_id, sequence, delay_us });
    } else if failure.is_final {
        report.add_violation(Violation::FinalFailureTookEffect { request_id, sequence });
    }
    // The deadline and the block time both come from the system under test. This bound does not.
    let accepted_at = failure.timeout_at + MAX_BLOCK_TIME_LAG;
    let (location, late, sent_at) = (*location, Some(Box::new(late)), request.sent_at);
    Some(OrderEntry { sequence, location, late, acceptance_count: 0, sent_at, accepted_at })
}

/// Compares the records of one request. Returns `None` if none of them has an acceptance, and else
/// also the accepted result.
fn merge_duplicates<'a>(
    records: &'a [LocatedRecord],
    report: &mut Report,
) -> Option<(OrderEntry, &'a RequestResult)> {
    let mut accepted = records.iter().filter_map(|r| Some((r, r.0.acceptance.as_ref()?)));
    let (&(ref request, location), first) = accepted.next()?;
    let (request_id, sequence) = (request.request_id, first.sequence);
    let mut accepted_at = first.accepted_at;
    let mut acceptance_count = 1;
    for ((duplicate, _), acceptance) in accepted {
        acceptance_count += 1;
        report.duplicate_count += 1;
        accepted_at = accepted_at.min(acceptance.accepted_at);
        let is_same_request =
            (duplicate.caller, &duplicate.action) == (request.caller, &request.action);
        if acceptance.sequence != sequence {
            let (first, second) = (sequence, acceptance.sequence);
            report.add_violation(Violation::DoubleExecution { request_id, first, second });
        } else if acceptance.result != first.result || !is_same_request {
            report.add_violation(Violation::ContradictoryReplies { request_id, sequence });
        }
    }
    if records.iter().any(|(record, _)| record.failure.is_some_and(|failure| failure.is_final)) {
        report.add_violation(Violation::FinalFailureTookEffect { request_id, sequence });
    }
    let sent_at = records.iter().map(|(record, _)| record.sent_at).min()?;
    let entry =
        OrderEntry { sequence, location, late: None, acceptance_count, sent_at, accepted_at };
    Some((entry, &first.result))
}

/// Compares the answer to `repeat` with `first_result`, that of the `first` use of its idempotency key.
fn check_key_repeat(
    first: &mut OrderEntry,
    first_result: &RequestResult,
    repeat: &RequestRecord,
    report: &mut Report,
) {
    let Some(acceptance) = &repeat.acceptance else { return };
    first.acceptance_count += 1;
    report.duplicate_count += 1;
    let (request_id, sequence) = (repeat.request_id, first.sequence);
    // A repeated reply has the sequence number of the first use, and a repeated failure its own.
    if acceptance.result.is_ok() && acceptance.sequence != sequence {
        let (first, second) = (sequence, acceptance.sequence);
        report.add_violation(Violation::DoubleExecution { request_id, first, second });
    } else if acceptance.result != *first_result {
        report.add_violation(Violation::ContradictoryReplies { request_id, sequence });
    }
}

fn may_be_ordered(
    request: &RequestRecord,
    late_requests: Option<&HashMap<RequestId, LateRequest>>,
) -> bool {
    request.failure.is_none_or(|failure| match (failure.attempt, late_requests) {
        (Some((id, _)), Some(late_requests)) => late_requests.contains_key(&id),
        _ => !failure.is_final,
    })
}

fn remove_invalid_sequences(
    accepted: &mut Vec<OrderEntry>,
    history: &History,
    report: &mut Report,
) {
    let start = history.start_sequence;
    let mut previous = start;
    accepted.retain(|&OrderEntry { sequence, .. }| {
        if sequence <= start {
            report.add_violation(Violation::SequenceBeforeStart { sequence, start });
        } else if sequence == previous {
            report.add_violation(Violation::SharedSequence(sequence));
        } else {
            previous = sequence;
            return true;
        }
        false
    });
    for state in history.final_states.iter().filter(|state| state.sequence < start) {
        report.add_violation(Violation::SequenceBeforeStart { sequence: state.sequence, start });
    }
}

/// Each sequence number up to the highest recorded one belongs to one request, so there can be no
/// more gaps than unresolved requests, retried ones and repeats of keys. Returns the first gap.
fn check_gaps(order: &Order, history: &History, report: &mut Report) -> Option<Sequence> {
    let start = history.start_sequence.0;
    let last_accepted = order.accepted.last().map(|request| request.sequence);
    let last = last_accepted.max(history.final_states.last().map(|state| state.sequence))?;
    let gap_count = last.0.saturating_sub(start) - order.accepted.len() as u64;
    if gap_count == 0 {
        return None;
    }
    let offsets = order.accepted.iter().map(|request| request.sequence.0 - start).zip(1..);
    let contiguous_count = offsets.take_while(|(actual, expected)| actual == expected).count();
    let first_gap = Sequence(start + contiguous_count as u64).next();
    let unanswered_count = order.unresolved.len() as u64;
    let is_gap = |sequence: &&Sequence| {
        (first_gap..=last).contains(*sequence)
            && order.accepted.binary_search_by_key(*sequence, |request| request.sequence).is_err()
    };
    let retried_count = history.retried_sequences.iter().filter(is_gap).count() as u64;
    let gap_count = gap_count.saturating_sub(order.key_repeat_count + retried_count);
    if gap_count > unanswered_count
        && gap_count - unanswered_count > count_keyed_creations(order, history)
    {
        let violation = Violation::UnexplainedSequences { gap_count, first_gap, unanswered_count };
        report.add_violation(violation);
    }
    Some(first_gap)
}

/// Walks the order backwards with each clock's earliest acceptance so far. No request may have been
/// sent after one of those.
fn check_real_time_order(
    accepted: &[OrderEntry],
    history: &History,
    leads: &ClockLeads,
    report: &mut Report,
) {
    let get_clock = |entry: &OrderEntry| history.get_file(entry.location).clock_index;
    let mut earliest_by_clock: Vec<Option<&OrderEntry>> = vec![None; leads.count_clocks()];
    for lower in accepted.iter().rev() {
        let violation = earliest_by_clock.iter().flatten().find_map(|higher| {
            let delay_us = subtract_timestamps(lower.sent_at, higher.accepted_at)
                .saturating_sub(leads.get_max_lead_us(get_clock(lower), get_clock(higher)));
            (delay_us > 0).then_some(Violation::RealTimeOrder {
                lower: lower.sequence,
                higher: higher.sequence,
                delay_us: delay_us as u64,
            })
        });
        if let Some(violation) = violation {
            report.add_violation(violation);
        }
        let earliest = &mut earliest_by_clock[get_clock(lower)];
        if earliest.is_none_or(|higher| lower.accepted_at < higher.accepted_at) {
            *earliest = Some(lower);
        }
    }
}

/// Counts the requests that may have taken a further sequence number to reserve their keys.
fn count_keyed_creations(order: &Order, history: &History) -> u64 {
    let Ok(service) = history.model.create_service(&history.settings) else { return 0 };
    // The replay reports a record that cannot be read again.
    let accepted =
        order.accepted.par_iter().filter_map(|it| history.load_request(it.location).ok());
    let requests = accepted.chain(order.unresolved.par_iter().cloned());
    let keyed = requests.filter(|request| request.action.get_idempotency_key().is_some());
    let plans = keyed.filter_map(|request| request.plan_request(&*service)?.ok());
    plans
        .filter(|plan| plan.accesses.iter().any(|access| access.mode == AccessMode::Create))
        .count() as u64
}
