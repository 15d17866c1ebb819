use super::*;

/// Submits the tasks `sequences`, each on its own object, which replica 1 has produced.
fn submit_tasks(harness: &mut Harness, sequences: std::ops::Range<u64>) {
    for sequence in sequences {
        harness.submit_task(sequence, create_key(sequence, 5), Some(create_location(5, &[1])));
    }
}

#[test]
fn new_source_is_asked_for_two_copies_until_it_responds() {
    let mut harness = Harness::new();
    submit_tasks(&mut harness, 10..40);
    harness.advance_ms(5000);
    assert_eq!(harness.requests.iter().filter(|request| !request.is_marker()).count(), 6);
    harness.respond_to_all(|_| Some(5));
    assert_eq!(harness.run_executions().len(), 30);
}

#[test]
fn copies_for_canceled_tasks_are_not_requested() {
    let mut harness = Harness::new();
    submit_tasks(&mut harness, 10..40);
    harness.stabilize(40, &[]);
    assert_eq!(harness.respond_to_all(|_| Some(5)).len(), 2);
}

#[test]
fn window_doubles_in_each_round_trip() {
    let mut harness = Harness::new();
    submit_tasks(&mut harness, 10..72);
    for expected_count in [2, 4, 8, 16, 32] {
        let requests = std::mem::take(&mut harness.requests);
        assert_eq!(requests.len(), expected_count);
        requests.iter().for_each(|request| harness.respond(request, Some(5)));
    }
}

#[test]
fn full_window_of_a_silent_source_does_not_delay_the_others() {
    let mut harness = Harness::new();
    submit_tasks(&mut harness, 10..40);
    harness.requests.clear();
    harness.advance_ms(8);
    harness.respond_to_all(|_| Some(5));
    assert_eq!(harness.run_executions().len(), 30);
}

#[test]
fn lost_requests_of_ended_acquisitions_do_not_occupy_the_window() {
    let mut harness = Harness::new();
    submit_tasks(&mut harness, 10..40);
    harness.stabilize(40, &[]);
    harness.advance_ms(5000);
    harness.requests.clear();
    submit_tasks(&mut harness, 50..60);
    harness.respond_to_all(|_| Some(5));
    assert_eq!(harness.run_executions().len(), 10);
}

#[test]
fn correct_copy_for_a_canceled_task_is_the_base_for_a_later_task() {
    for (value, expected_page_count) in [(5, 3), (99, 0)] {
        let mut harness = Harness::new();
        submit_tasks(&mut harness, 10..11);
        let copy = harness.take_only_request();
        harness.stabilize(10, &[]);
        harness.advance_ms(5000);
        harness.respond(&copy, Some(value));
        harness.respond_to_all(|_| None);
        harness.submit_task(11, create_key(10, 10), Some(create_location(6, &[1])));
        assert_eq!(harness.take_only_request().base.len(), expected_page_count);
    }
}
