//! Broadcasts and reports of unavailable versions. Each replica has three workers, of which only the
//! first owns buckets.

use super::acquisition::MAX_DEFERRAL;
use super::*;

const KEY: ObjectVersion = ObjectVersion { object: ObjectId(7), version: Sequence(5) };
const MAX_DEFERRAL_MS: u64 = MAX_DEFERRAL.as_millis() as u64;

/// Starts a task on [`KEY`], which replica 1 has produced.
fn start_fetch(suspected: ReplicaSet) -> Harness {
    let mut harness = Harness::new();
    let directory = Directory { suspected, ..create_directory(3) };
    harness.send_command(WorkerCommand::Directory(directory.into()));
    harness.submit_task(10, KEY, Some(create_location(5, &[1])));
    harness
}

/// For `duration_ms`, the producer's requests go to `answer_producer`, and all others get a miss.
/// Returns the number of broadcasts.
fn count_broadcasts(
    harness: &mut Harness,
    duration_ms: u64,
    answer_producer: impl Fn(&mut Harness, &SentRequest),
) -> usize {
    let unlikely_source = WorkerAddress { replica: ReplicaId(2), worker: WorkerId(1) };
    let mut broadcast_count = 0;
    for _ in 0..duration_ms {
        while let Some(request) = harness.requests.pop_front() {
            broadcast_count += usize::from(request.source == unlikely_source);
            match request.source == create_address(1) {
                true => answer_producer(harness, &request),
                false => harness.respond(&request, None),
            }
        }
        harness.advance_ms(1);
    }
    broadcast_count
}

fn refuse_request(harness: &mut Harness, request: &SentRequest) {
    let message = FetchMessage::Busy { fetch_id: request.fetch_id, resource: FetchResource::Disk };
    harness.handle_inputs(vec![Input::Message { sender: Peer::Worker(request.source), message }]);
}

#[test]
fn busy_source_is_asked_again_without_a_broadcast_or_a_replay() {
    let mut harness = start_fetch(ReplicaSet::EMPTY);
    assert_eq!(count_broadcasts(&mut harness, 400, refuse_request), 0);
    let deliver = |harness: &mut Harness, request: &SentRequest| harness.respond(request, Some(5));
    assert_eq!(count_broadcasts(&mut harness, 500, deliver), 0);
    assert_eq!(harness.events, []);
    harness.assert_executions(&[(10, 6)]);
}

#[test]
fn source_that_is_always_busy_defers_both_only_for_a_limited_time() {
    let mut harness = start_fetch(ReplicaSet::EMPTY);
    assert_eq!(count_broadcasts(&mut harness, MAX_DEFERRAL_MS - 1, refuse_request), 0);
    assert_eq!(harness.events, []);
    count_broadcasts(&mut harness, 100, refuse_request);
    assert_eq!(harness.events, [WorkerEvent::Unavailable(KEY)]);
    assert_eq!(count_broadcasts(&mut harness, 500, refuse_request), 1);
}

#[test]
fn suspected_source_defers_nothing() {
    let mut harness = start_fetch(ReplicaSet::single(ReplicaId(1)));
    assert_eq!(count_broadcasts(&mut harness, 10, refuse_request), 1);
    assert_eq!(harness.events, [WorkerEvent::Unavailable(KEY)]);
}

#[test]
fn slow_source_defers_a_broadcast_only_for_a_limited_time() {
    let mut harness = start_fetch(ReplicaSet::EMPTY);
    assert_eq!(count_broadcasts(&mut harness, MAX_DEFERRAL_MS, |_, _| {}), 0);
    assert_eq!(count_broadcasts(&mut harness, 1500, |_, _| {}), 1);
}

#[test]
fn broadcasts_for_a_version_that_nobody_has_become_rare_and_never_stop() {
    let mut harness = start_fetch(ReplicaSet::EMPTY);
    let deny = |harness: &mut Harness, request: &SentRequest| harness.respond(request, None);
    count_broadcasts(&mut harness, 10_000, deny);
    assert!((8..=10).contains(&count_broadcasts(&mut harness, 20_000, deny)));
}

#[test]
fn version_is_not_unavailable_within_the_usual_latency_of_the_sources() {
    let mut harness = Harness::new();
    fetching::fetch_inputs(&mut harness, 100..130, 500);
    harness.events.clear();
    harness.submit_task(10, KEY, Some(create_location(5, &[1])));
    harness.advance_ms(500);
    assert_eq!(harness.events, []);
    harness.advance_ms(2500);
    assert!(harness.events.contains(&WorkerEvent::Unavailable(KEY)));
}
