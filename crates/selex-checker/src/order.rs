//! Derives the total order from the accepted sequence numbers, and checks all that needs no
//! execution: contradictions, exactly-once, deadlines and real-time order.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use rayon::prelude::*;
use selex_types::{
    AccessMode, LogicVersion, RequestId, RequestResult, Sequence, Timestamp, WallTime,
};

use crate::clocks::{ClockLeads, subtract_timestamps};
use crate::history::{History, HistoryFile};
use crate::{Action, CallFailure, LateRequest, Report, RequestRecord, TimeSource, Violation};

/// How far a block's time may lag the time of its proposal: the 2 s that voters accept, and the
/// errors of the replicas' and the client's estimates of that time.
const MAX_BLOCK_TIME_LAG: Duration = Duration::from_millis(2500);

/// A request that took effect, with its earliest transmission.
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
    /// How often the caller accepted the result. It is 0 for a failed request.
    pub acceptance_count: u32,
    /// A request that is sent after this must have a higher sequence number.
    accepted_at: WallTime,
    clock_index: usize,
}

#[derive(Default)]
pub(crate) struct Order {
    /// In strictly increasing sequence order.
    pub accepted: Vec<OrderedRequest>,
    /// Requests of which the histories do not say whether they took effect.
    pub unresolved: Vec<RequestRecord>,
    /// The first sequence number without an accepted request. An unresolved request may have it,
    /// or any later gap.
    pub first_gap: Option<Sequence>,
    /// Repeats of idempotency keys that may have been ordered. Each leaves a gap.
    key_repeat_count: u64,
}

/// Takes the requests out of `history`.
pub(crate) fn build_order(
    history: &mut History,
    clock_skew: Duration,
    report: &mut Report,
) -> Order {
    let mut order = Order::default();
    let mut late_requests =
        history.late_requests.take().map(|late| index_late_requests(late, report));
    for file in &mut history.files {
        let mut requests = std::mem::take(&mut file.requests);
        let is_repeat = |request: &RequestRecord| request.action == Action::KeyRepeat;
        // From the last identifier to the first, so that the memory of finished records is released.
        requests.par_sort_unstable_by_key(|request| {
            (Reverse(request.request_id), is_repeat(request), request.sent_at)
        });
        order.accepted.reserve_exact(requests.len());
        while let Some(records) = take_last_request(&mut requests) {
            let (originals, repeats) = records.split_at(records.partition_point(|r| !is_repeat(r)));
            if let Some(mut request) = merge_duplicates(originals, file, report) {
                for repeat in repeats {
                    check_key_repeat(&mut request, repeat, report);
                    order.key_repeat_count +=
                        u64::from(may_be_ordered(repeat, late_requests.as_ref()));
                }
                order.accepted.push(request);
                continue;
            }
            let request = &records[0];
            report.failed_count += u64::from(request.failure.is_some());
            report.unanswered_count += u64::from(request.failure.is_none());
            match (request.failure, &mut late_requests) {
                (Some(failure), Some(late_requests)) => order.accepted.extend(resolve_failure(
                    request,
                    failure,
                    late_requests,
                    file,
                    report,
                )),
                (Some(CallFailure { is_final: true, .. }), None) => {}
                _ => order.unresolved.push(request.clone()),
            }
        }
    }
    order.accepted.par_iter_mut().for_each(|request| set_block_time(request, history));
    order
        .accepted
        .par_sort_unstable_by_key(|ordered| (ordered.sequence, ordered.request.request_id));
    remove_invalid_sequences(&mut order.accepted, history, report);
    order.first_gap = check_gaps(&order, history, report);
    let leads = ClockLeads::compute(&history.clocks, clock_skew);
    report.clock_uncertainty_us = leads.get_uncertainty_us();
    check_real_time_order(&order.accepted, &leads, report);
    order
}

/// Removes and returns the records at the end of `records` that have the same identifier.
fn take_last_request(records: &mut Vec<RequestRecord>) -> Option<Vec<RequestRecord>> {
    let count =
        records.chunk_by(|left, right| left.request_id == right.request_id).next_back()?.len();
    let taken = records.split_off(records.len() - count);
    if records.len() <= records.capacity() / 2 {
        records.shrink_to_fit();
    }
    Some(taken)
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
    request: &RequestRecord,
    failure: CallFailure,
    late_requests: &mut HashMap<RequestId, LateRequest>,
    file: &HistoryFile,
    report: &mut Report,
) -> Option<OrderedRequest> {
    let (id, deadline) = failure.attempt?;
    let LateRequest { sequence, time, result, .. } = late_requests.remove(&id)?;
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
    Some(OrderedRequest {
        sequence,
        request: request.clone(),
        result,
        time,
        running_time: time,
        has_times: false,
        acceptance_count: 0,
        accepted_at,
        clock_index: file.clock_index,
        logic_version: file.logic_version,
    })
}

fn set_block_time(request: &mut OrderedRequest, history: &History) {
    let times = match history.model.get_time_source() {
        TimeSource::ClusterHistory => history.find_block_time(request.sequence),
        TimeSource::Reply(get_time) => request.result.as_deref().ok().and_then(get_time),
    };
    if let Some(times) = times {
        request.time = times.block;
        request.running_time = times.running;
        request.has_times = true;
    }
}

/// Compares the records of one request. Returns `None` if none of them has an acceptance.
fn merge_duplicates(
    records: &[RequestRecord],
    file: &HistoryFile,
    report: &mut Report,
) -> Option<OrderedRequest> {
    let mut accepted = records.iter().filter_map(|r| Some((r, r.acceptance.as_ref()?)));
    let (request, first) = accepted.next()?;
    let (request_id, sequence) = (request.request_id, first.sequence);
    let mut accepted_at = first.accepted_at;
    let mut acceptance_count = 1;
    for (duplicate, acceptance) in accepted {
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
    if records.iter().any(|record| record.failure.is_some_and(|failure| failure.is_final)) {
        report.add_violation(Violation::FinalFailureTookEffect { request_id, sequence });
    }
    let sent_at = records.iter().map(|record| record.sent_at).min()?;
    let request = RequestRecord { sent_at, acceptance: None, ..request.clone() };
    Some(OrderedRequest {
        sequence,
        request,
        result: first.result.clone(),
        time: Timestamp(0),
        running_time: Timestamp(0),
        has_times: false,
        acceptance_count,
        accepted_at,
        clock_index: file.clock_index,
        logic_version: file.logic_version,
    })
}

/// Compares the answer to `repeat` with that to the `first` use of its idempotency key.
fn check_key_repeat(first: &mut OrderedRequest, repeat: &RequestRecord, report: &mut Report) {
    let Some(acceptance) = &repeat.acceptance else { return };
    first.acceptance_count += 1;
    report.duplicate_count += 1;
    let (request_id, sequence) = (repeat.request_id, first.sequence);
    // A repeated reply has the sequence number of the first use, and a repeated failure its own.
    if acceptance.result.is_ok() && acceptance.sequence != sequence {
        let (first, second) = (sequence, acceptance.sequence);
        report.add_violation(Violation::DoubleExecution { request_id, first, second });
    } else if acceptance.result != first.result {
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
    accepted: &mut Vec<OrderedRequest>,
    history: &History,
    report: &mut Report,
) {
    let start = history.start_sequence;
    let mut previous = start;
    accepted.retain(|&OrderedRequest { sequence, .. }| {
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
fn check_real_time_order(accepted: &[OrderedRequest], leads: &ClockLeads, report: &mut Report) {
    let mut earliest_by_clock: Vec<Option<&OrderedRequest>> = vec![None; leads.count_clocks()];
    for lower in accepted.iter().rev() {
        let violation = earliest_by_clock.iter().flatten().find_map(|higher| {
            let delay_us = subtract_timestamps(lower.request.sent_at, higher.accepted_at)
                .saturating_sub(leads.get_max_lead_us(lower.clock_index, higher.clock_index));
            (delay_us > 0).then_some(Violation::RealTimeOrder {
                lower: lower.sequence,
                higher: higher.sequence,
                delay_us: delay_us as u64,
            })
        });
        if let Some(violation) = violation {
            report.add_violation(violation);
        }
        let earliest = &mut earliest_by_clock[lower.clock_index];
        if earliest.is_none_or(|higher| lower.accepted_at < higher.accepted_at) {
            *earliest = Some(lower);
        }
    }
}

/// Counts the requests that may have taken a further sequence number to reserve their keys.
fn count_keyed_creations(order: &Order, history: &History) -> u64 {
    let Ok(service) = history.model.create_service(&history.settings) else { return 0 };
    let requests = order.accepted.iter().map(|ordered| &ordered.request).chain(&order.unresolved);
    let keyed = requests.filter(|request| request.action.get_idempotency_key().is_some());
    let plans = keyed.filter_map(|request| request.plan_request(&*service)?.ok());
    plans
        .filter(|plan| plan.accesses.iter().any(|access| access.mode == AccessMode::Create))
        .count() as u64
}
