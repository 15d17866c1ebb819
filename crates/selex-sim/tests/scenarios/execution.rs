//! Who executes a request without faults, in each mode.

use selex_sim::byzantine::ForcedProposal;
use selex_sim::{Ending, Operation, SHARED_OBJECT};
use selex_types::{AccessMode, ExecutionMode, Failure};

use crate::*;

fn start_in_mode(execution: ExecutionMode) -> Cluster {
    Cluster::start(Options { execution, ..Options::new(2) })
}

/// Writes two objects with different maintainers, then reads both in one request.
fn run_cross_object_request(cluster: &mut Cluster) {
    let objects = [OBJECT, find_distant_object(cluster)];
    for object in objects {
        cluster.call_operation(CLIENT, Operation::write(object)).unwrap();
    }
    cluster.call_operation(CLIENT, Operation::new(AccessMode::Read, objects)).unwrap();
    cluster.run_for(100 * MILLISECOND);
}

#[test]
fn selective_mode_executes_on_f_plus_1_replicas_and_fetches_other_inputs() {
    let mut cluster = start_in_mode(ExecutionMode::Selective);
    run_cross_object_request(&mut cluster);
    assert_eq!(cluster.sum_statuses(|status| status.counters.execution_count), 3 * 3);
    assert_eq!(cluster.sum_statuses(|status| status.counters.replayed_request_count), 0);
    assert_eq!(cluster.take_fetches().len(), 3);
}

#[test]
fn replay_mode_executes_on_all_maintainers_and_rebuilds_other_inputs() {
    let mut cluster = start_in_mode(ExecutionMode::Replay);
    run_cross_object_request(&mut cluster);
    assert_eq!(cluster.sum_statuses(|status| status.counters.replayed_request_count), 6);
    assert_eq!(cluster.sum_statuses(|status| status.counters.execution_count), 3 * 6);
    assert!(cluster.take_fetches().iter().all(|(_, key)| key.version.0 == 0));
}

#[test]
fn full_mode_executes_everywhere_and_fetches_nothing() {
    let mut cluster = start_in_mode(ExecutionMode::Full);
    cluster
        .call_operation(CLIENT, Operation::new(AccessMode::Write, (0..8).map(ObjectId)))
        .unwrap();
    cluster.wait_for_checkpoint();
    assert_eq!(cluster.sum_statuses(|status| status.counters.execution_count), 7);
    assert_eq!(cluster.take_fetches(), []);
}

#[test]
fn shared_write_reaches_every_replica_without_a_fetch() {
    let mut cluster = start_cluster(1);
    cluster.call_operation(CLIENT, Operation::write(SHARED_OBJECT)).unwrap();
    cluster.wait_until_settled();
    assert_eq!(cluster.get_holders(SHARED_OBJECT), cluster.get_replicas());
    assert_eq!(cluster.take_fetches(), []);
}

#[test]
fn service_error_and_panic_are_outcomes_that_change_no_bytes() {
    let mut cluster = start_cluster(1);
    let initial = cluster.get_stable_snapshot().find_object(OBJECT).unwrap();
    for ending in [Ending::Error, Ending::Panic] {
        let result =
            cluster.call_operation(CLIENT, Operation { ending, ..Operation::write(OBJECT) });
        assert!(matches!(result, Err(Failure::Service(_))));
    }
    cluster.wait_for_checkpoint();
    let entry = cluster.get_stable_snapshot().find_object(OBJECT).unwrap();
    assert_eq!((entry.version.0, entry.digest), (2, initial.digest));
}

/// Returns ten replicas whose agreement takes longer than an execution.
fn start_with_slow_agreement(min_speculation_cost: Duration) -> Cluster {
    let mut options = Options::new(3);
    options.hardware.one_way_delay = 4 * MILLISECOND;
    options.tuning.min_speculation_cost = min_speculation_cost;
    Cluster::start(options)
}

#[test]
fn speculation_saves_the_time_of_an_execution_and_adds_none() {
    // One call's wait for a proposal varies by more than the saving.
    const CALL_COUNT: u32 = 40;
    let [with, without] = [Duration::ZERO, Duration::MAX].map(|min_cost| {
        let mut cluster = start_with_slow_agreement(min_cost);
        let operation = Operation { cost_us: 4000, ..Operation::write(OBJECT) };
        cluster.call_operation(CLIENT, operation.clone()).unwrap();
        cluster.run_for(100 * MILLISECOND);
        let mut latency_sum = Duration::ZERO;
        for _ in 0..CALL_COUNT {
            let request = cluster.submit_operation(CLIENT, operation.clone());
            latency_sum += cluster.wait_for_answer(request).get_latency().unwrap();
            cluster.run_for(100 * MILLISECOND);
        }
        // Without speculation, a late execution is sometimes hedged.
        if min_cost.is_zero() {
            let execution_count = cluster.sum_statuses(|status| status.counters.execution_count);
            assert_eq!(execution_count, u64::from(1 + CALL_COUNT) * 4);
        }
        latency_sum / CALL_COUNT
    });
    assert!(with + 4 * MILLISECOND < without, "{with:?} with speculation, {without:?} without");
}

#[test]
fn speculation_without_a_quorum_is_discarded_and_sends_no_reply() {
    let mut cluster = start_with_slow_agreement(Duration::ZERO);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    // The executors' side has no quorum, so each of its leaders proposes the request in vain.
    cluster.partition_network(get_ranked(&cluster, 0..5));
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(SECOND);
    assert!(cluster.sum_statuses(|status| status.counters.discarded_speculation_count) >= 4);
    assert!(cluster.get_submission(request).replies.is_empty());
    cluster.submit_operation(OTHER_CLIENT, Operation::write(OBJECT));
    cluster.restore_links();
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
}

#[test]
fn speculation_on_a_block_that_never_becomes_final_has_no_effect() {
    let mut cluster = start_with_slow_agreement(MILLISECOND);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.partition_network(get_ranked(&cluster, 0..5));
    let expiring = cluster.prepare_operation(CLIENT, Operation::write(OBJECT), Default::default());
    let count_speculations =
        |cluster: &Cluster| cluster.sum_statuses(|status| status.counters.speculated_request_count);
    let initial_count = count_speculations(&cluster);
    let expired = cluster.send_request(&expiring, 400 * MILLISECOND);
    cluster.run_for(450 * MILLISECOND);
    assert!(count_speculations(&cluster) >= initial_count + 4);
    cluster.restore_links();
    // It is too cheap for a speculation of its own, which would replace the other.
    let operation = Operation { cost_us: 100, ..Operation::write(OBJECT) };
    cluster.call_operation(OTHER_CLIENT, operation).unwrap();
    cluster.wait_for_checkpoint();
    assert_eq!(cluster.wait_for_answer(expired).get_answer(), None);
    assert_eq!(cluster.get_stable_snapshot().find_object(OBJECT).unwrap().version.0, 2);
}

#[test]
fn proposed_request_with_a_forged_signature_is_not_executed() {
    let mut cluster = start_with_slow_agreement(Duration::ZERO);
    let command = cluster.create_command(Operation::write(OBJECT));
    let mut forged = cluster.create_request(CLIENT, command);
    forged.signature.0[0] ^= 1;
    cluster.add_behavior(ReplicaId(0), ForcedProposal(vec![forged]));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.sum_statuses(|status| status.counters.speculated_request_count), 0);
}
