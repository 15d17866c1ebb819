//! Overload, fairness and faulty leaders.

use selex_sim::byzantine::{Censor, FixedProposal, ForcedProposal};
use selex_sim::{Operation, create_profile};
use selex_types::{
    AdminCommand, BlockPayload, ClientProfile, Command, Digest, SelectionHints, StartNonce,
    Timestamp,
};

use crate::*;

/// Each replica has one thread, so the cluster executes 100 of these per second.
const COST_US: u32 = 20_000;

fn start_small_cluster(client_weights: Vec<u16>) -> Cluster {
    Cluster::start(Options { thread_count: 1, client_weights, ..Options::new(1) })
}

/// Sends 100 requests per second from each of `clients`, spread over all objects.
fn overload_cluster(cluster: &mut Cluster, clients: &[ClientId], seconds: u64) {
    for index in 0..100 * seconds {
        for &client in clients {
            let object = ObjectId((index + 7 * u64::from(client.0)) % 40);
            cluster.submit_operation(
                client,
                Operation { cost_us: COST_US, ..Operation::read(object) },
            );
        }
        cluster.run_for(10 * MILLISECOND);
    }
}

fn count_accepted(cluster: &Cluster, client: ClientId) -> usize {
    let accepted =
        cluster.get_submissions().iter().filter(|submission| submission.accepted.is_some());
    accepted.filter(|submission| submission.request.body.id.client == client).count()
}

#[test]
fn sustained_overload_keeps_its_goodput_and_demotes_no_one() {
    let mut cluster = start_small_cluster(vec![1; 3]);
    overload_cluster(&mut cluster, &[CLIENT, OTHER_CLIENT], 10);
    let accepted_count = count_accepted(&cluster, CLIENT) + count_accepted(&cluster, OTHER_CLIENT);
    assert!((900..=1000).contains(&accepted_count), "{accepted_count} of 2000 were accepted");
    cluster.wait_for_all_answers();
    assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
}

#[test]
fn overloaded_cluster_serves_clients_by_weight() {
    let mut cluster = start_small_cluster(vec![1, 1, 3]);
    overload_cluster(&mut cluster, &[CLIENT, OTHER_CLIENT], 5);
    let ratio =
        count_accepted(&cluster, OTHER_CLIENT) as f64 / count_accepted(&cluster, CLIENT) as f64;
    assert!((2.7..3.3).contains(&ratio), "the ratio is {ratio}");
}

#[test]
fn overloaded_object_does_not_delay_other_objects() {
    let mut cluster = start_cluster(1);
    for _ in 0..500 {
        cluster.submit_operation(CLIENT, Operation { cost_us: 5000, ..Operation::write(OBJECT) });
        // The gap exceeds the network's jitter, so requests arrive in order, as on one connection.
        cluster.run_for(MILLISECOND);
    }
    let request = cluster.submit_operation(CLIENT, Operation::write(ObjectId(0)));
    assert!(cluster.wait_for_answer(request).get_latency() < Some(50 * MILLISECOND));
    assert!(count_accepted(&cluster, CLIENT) < 200);
    let request = cluster.submit_operation(OTHER_CLIENT, Operation::write(OBJECT));
    assert!(cluster.wait_for_answer(request).get_latency() < Some(300 * MILLISECOND));
}

#[test]
fn leader_cannot_order_a_long_dependency_chain() {
    // Voters abstain from the shorter chain, and find the longer one invalid.
    for chain_length in [9, 11] {
        let mut cluster = start_cluster(1);
        let chain = (0..chain_length).map(|_| {
            let command =
                cluster.create_command(Operation { cost_us: 100_000, ..Operation::write(OBJECT) });
            cluster.create_request(OTHER_CLIENT, command)
        });
        let proposal = ForcedProposal(chain.collect());
        cluster.add_behavior(ReplicaId(0), proposal);
        cluster.run_for(SECOND);
        let request = cluster.submit_operation(CLIENT, Operation::read(OBJECT));
        assert!(cluster.wait_for_answer(request).get_latency() < Some(100 * MILLISECOND));
        assert_eq!(cluster.get_status(ReplicaId(1)).applied_sequence.0, 1);
    }
}

#[test]
fn leader_cannot_pad_its_blocks() {
    let mut cluster = start_cluster(1);
    let request = cluster.submit_operation(CLIENT, Operation::read(OBJECT));
    let duplicate = cluster.wait_for_answer(request).request.clone();
    let paddings = [
        BlockPayload {
            hints: SelectionHints { load_corrections_us: vec![0; 1 << 19], ..Default::default() },
            ..BlockPayload::default()
        },
        BlockPayload {
            hints: SelectionHints { size_classes: vec![0; 1 << 21].into(), ..Default::default() },
            ..BlockPayload::default()
        },
        BlockPayload {
            start_nonces: vec![StartNonce(Digest::ZERO); 1000],
            ..BlockPayload::default()
        },
        BlockPayload { requests: vec![duplicate.clone(); 600], ..BlockPayload::default() },
    ];
    for padding in paddings {
        cluster.make_correct(ReplicaId(0));
        cluster.add_behavior(ReplicaId(0), FixedProposal(padding.encode()));
        assert!(measure_max_latency(&mut cluster, SECOND) < 200 * MILLISECOND);
    }
    assert!(cluster.get_final_blocks().iter().all(|block| block.payload.len() < 10_000));
}

#[test]
fn client_cannot_make_correct_leaders_pad_their_blocks() {
    let mut cluster = start_cluster(1);
    let profile = ClientProfile { name: "x".repeat(60_000), ..create_profile(CLIENT) };
    let command = Command::Admin(Box::new(AdminCommand::AddClient { client: CLIENT, profile }));
    // Each replica pools requests that no other has, and that can never get a sequence number.
    for replica in cluster.get_replicas().iter().flat_map(|replica| [replica; 4]) {
        let mut body = cluster.create_request(OTHER_CLIENT, command.clone()).body;
        cluster.submit_body_to_replica(replica, body.clone());
        body.terms.as_mut().unwrap().deadline = Timestamp(u64::MAX);
        cluster.submit_body_to_replica(replica, body);
    }
    assert_eq!(cluster.sum_statuses(|status| status.pooled_request_count), 16);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    assert!(cluster.wait_for_answer(request).get_latency() < Some(100 * MILLISECOND));
    cluster.run_for(SECOND);
    assert_eq!(cluster.sum_statuses(|status| status.pooled_request_count), 0);
}

#[test]
fn censoring_leaders_delay_a_client_only_until_a_correct_one_leads() {
    let mut cluster = start_cluster(3);
    (0..3).for_each(|leader| cluster.add_behavior(ReplicaId(leader), Censor(CLIENT)));
    assert!(measure_max_latency(&mut cluster, 3 * SECOND) < 150 * MILLISECOND);
    assert!(count_accepted(&cluster, CLIENT) > 20);
}
