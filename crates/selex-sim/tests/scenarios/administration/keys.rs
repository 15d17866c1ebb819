//! Several keys of one client.

use selex_types::{AdditionalKey, RequestBody, encode};

use super::*;

fn add_key(cluster: &mut Cluster, client: ClientId, seed: u8, is_read_only: bool) -> SecretKey {
    let secret_key = SecretKey::from_seed([seed; 32]);
    let key = AdditionalKey { key: secret_key.public_key(), roles: None, is_read_only };
    run_command(cluster, ADMINISTRATOR, AdminCommand::AddClientKey { client, key }).unwrap();
    secret_key
}

fn encode_client_record(cluster: &mut Cluster) -> bytes::Bytes {
    cluster.wait_for_checkpoint();
    encode(&cluster.get_stable_snapshot().decode_client(CLIENT).unwrap())
}

#[test]
fn read_only_key_changes_nothing_of_its_client() {
    let mut cluster = start_cluster(1);
    let key = add_key(&mut cluster, CLIENT, 9, true);
    let write = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.wait_for_answer(write);
    let body = cluster.get_submission(write).request.body.clone();
    let record = encode_client_record(&mut cluster);

    // These name the session of the write, take its next number and acknowledge its reply.
    let number = selex_types::RequestNumber(body.id.number.0 + 1);
    let read = cluster.create_command(Operation::read(OBJECT));
    for command in [read, selex_types::Command::Acknowledge] {
        let terms = cluster.create_request(CLIENT, command.clone()).body.terms;
        let (id, public_key) = (selex_types::RequestId { number, ..body.id }, key.public_key());
        let body = RequestBody { id, key: public_key, acknowledged: number, terms, command };
        let request = cluster.submit_request(key.sign(selex_sim::CLUSTER, body));
        cluster.wait_for_answer(request);
    }
    for _ in 0..100 {
        cluster.open_session(CLIENT, key.clone());
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    }
    assert_unauthorized(&mut cluster, CLIENT);
    let keyed_read = cluster.submit_with_key(CLIENT, Operation::read(OBJECT), "a");
    cluster.run_for(50 * MILLISECOND);
    cluster.abandon_request(keyed_read);
    assert_eq!(cluster.get_submission(keyed_read).get_answer(), None);
    assert_eq!(encode_client_record(&mut cluster), record);
}

#[test]
fn keys_overlap_until_one_is_removed_also_after_a_power_loss() {
    let mut cluster = start_cluster(1);
    let (old_key, new_key) = (create_client_key(CLIENT), add_key(&mut cluster, CLIENT, 9, false));
    for key in [&new_key, &old_key] {
        cluster.open_session(CLIENT, key.clone());
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    }
    let reader_key = add_key(&mut cluster, CLIENT, 10, true);
    let command = AdminCommand::RemoveClientKey { client: CLIENT, key: old_key.public_key() };
    run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
    cluster.wait_for_checkpoint();
    cut_power(&mut cluster);
    cluster.wait_until_ready(cluster.get_replicas());
    assert_unauthorized(&mut cluster, CLIENT);
    let query = Query::Changes { client: CLIENT, after: Sequence(0), is_cluster_known: true };
    for (key, is_refused) in [(&old_key, true), (&new_key, false), (&reader_key, false)] {
        let response = cluster.query_replica(ReplicaId(0), Some(key.public_key()), query.clone());
        assert_eq!(response == QueryResponse::Unauthorized, is_refused);
    }
    cluster.open_session(CLIENT, new_key);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
}

#[test]
fn write_keeps_its_outcome_after_its_key_is_made_read_only() {
    let mut cluster = start_cluster(1);
    let key = add_key(&mut cluster, CLIENT, 9, false);
    cluster.open_session(CLIENT, key.clone());
    let prepared = cluster.prepare_operation(CLIENT, Operation::write(OBJECT), Default::default());
    let write = cluster.send_request(&prepared, SECOND);
    let expected = cluster.wait_for_answer(write).get_answer().cloned();
    let command = AdminCommand::RemoveClientKey { client: CLIENT, key: key.public_key() };
    run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
    add_key(&mut cluster, CLIENT, 9, true);
    cluster.run_for(2 * SECOND);
    cluster.resolve_request(&prepared);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_submission(write).get_answer(), expected.as_ref());
}

#[test]
fn only_an_unlimited_key_of_an_administrator_administers() {
    let mut cluster = start_cluster(1);
    let query = Query::History { first: Sequence(1) };
    for (seed, is_read_only) in [(9, false), (10, true)] {
        let key = add_key(&mut cluster, ADMINISTRATOR, seed, is_read_only);
        let response = cluster.query_replica(ReplicaId(0), Some(key.public_key()), query.clone());
        assert_eq!(response == QueryResponse::Unauthorized, is_read_only);
        cluster.open_session(ADMINISTRATOR, key);
    }
    let request =
        cluster.submit_admin(ADMINISTRATOR, AdminCommand::RevokeClient { client: CLIENT });
    cluster.run_for(50 * MILLISECOND);
    cluster.abandon_request(request);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
}

#[test]
fn flood_of_a_read_only_key_does_not_delay_the_writes_of_its_client() {
    let mut cluster = Cluster::start(Options { thread_count: 1, ..Options::new(1) });
    let key = add_key(&mut cluster, CLIENT, 9, true);
    cluster.open_session(CLIENT, key);
    // The cluster executes half of these, and the others stay pooled.
    let reads = Vec::from_iter((0..400).map(|index| {
        cluster.run_for(5 * MILLISECOND);
        let read = Operation { cost_us: 20_000, ..Operation::read(ObjectId(index % 40)) };
        cluster.submit_operation(CLIENT, read)
    }));
    // The write is from another process.
    reads.into_iter().for_each(|read| cluster.abandon_request(read));
    cluster.restart_client_tracker(Duration::ZERO);
    cluster.run_for(20 * MILLISECOND);
    cluster.open_session(CLIENT, create_client_key(CLIENT));
    let write = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let latency = cluster.wait_for_answer(write).get_latency();
    assert!(latency < Some(300 * MILLISECOND), "{latency:?}");
}
