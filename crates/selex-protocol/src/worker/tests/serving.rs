use super::*;

fn create_request(connection: u64, key: ObjectVersion, base: Vec<BasePage>) -> Input {
    let message = FetchMessage::Request { fetch_id: 0, key, base };
    Input::Message { sender: Peer::Connection(connection), message }
}

#[test]
fn exact_versions_are_served_from_memory_and_disk() {
    let mut harness = Harness::new();
    harness.send_command(create_task(1, ObjectId(1), TaskInput::Absent));
    harness.run_executions();
    harness.disk.insert(create_key(2, 2), create_object(2));
    let base = create_object(0).list_base_pages(false);
    let keys = [create_key(1, 1), create_key(2, 2), create_key(2, 3)];
    harness.handle_inputs(keys.map(|key| create_request(0, key, base.clone())).into());
    let expected = [Some(1), Some(2), None].map(|value| value.map(create_object));
    assert_eq!(harness.responses, expected.map(|object| Some(object?.compute_delta(&base))));
}

#[test]
fn copy_with_another_digest_than_the_requested_one_counts_as_absent() {
    let mut harness = Harness::new();
    harness.send_command(create_task(1, ObjectId(1), TaskInput::Absent));
    harness.run_executions();
    harness.disk.insert(create_key(2, 2), create_object(2));
    for (key, value) in [(create_key(1, 1), 1), (create_key(2, 2), 2)] {
        for digest in [value, 99].map(|value| create_object(value).digest()) {
            let base = Vec::new();
            let message = FetchMessage::RequestWithDigest { fetch_id: 0, key, digest, base };
            harness.handle_inputs(vec![Input::Message { sender: Peer::Connection(0), message }]);
        }
    }
    let is_served = Vec::from_iter(harness.responses.iter().map(Option::is_some));
    assert_eq!(is_served, [true, false, true, false]);
}

#[test]
fn one_peer_cannot_occupy_the_disk() {
    let mut harness = Harness::new();
    let key = create_key(1, 1);
    harness.disk.insert(key, create_object(1));
    for expected_count in [65, 130] {
        let connections = std::iter::repeat_n(0, 500).chain([1]);
        harness.handle_inputs(connections.map(|id| create_request(id, key, Vec::new())).collect());
        assert_eq!(harness.responses.iter().flatten().count(), expected_count);
    }
    assert_eq!((harness.responses.len(), harness.refusal_count), (130, 872));
}

#[test]
fn peers_and_a_task_that_need_one_version_share_one_read() {
    let mut harness = Harness::new();
    let key = create_key(1, 1);
    harness.disk.insert(key, create_object(1));
    let input =
        TaskInput::Version { version: key.version, location: Some(create_location(1, &[])) };
    let requests = (0..3).map(|connection| create_request(connection, key, Vec::new()));
    harness.handle_inputs(
        requests.chain([Input::Command(create_task(2, key.object, input))]).collect(),
    );
    harness.assert_executions(&[(2, 2)]);
    assert_eq!(harness.responses.iter().flatten().count(), 3);
    assert_eq!(harness.worker.get_counters().disk_read_count, 1);
}
