//! Replicas with separate worker processes.

use selex_config::ProcessId;
use selex_replica::check_readiness;
use selex_types::{ReplicaId, WorkerId};
use serde_json::{Value, json};

use crate::common::deposits::Deposits;
use crate::common::{ChildGuard, TIMEOUT, Workspace, wait_until};

pub fn get_worker(replica: u8, worker: u16) -> ProcessId {
    ProcessId::worker(ReplicaId(replica), WorkerId(worker))
}

pub fn wait_for_worker_counts<const N: usize>(workspace: &Workspace, expected_counts: [u16; N]) {
    workspace.wait_for_status(&format!("worker counts {expected_counts:?}"), |status| {
        (0..N).all(|index| {
            status["replicas"][index]["status"]["worker_count"] == expected_counts[index]
        })
    });
}

#[test]
fn service_continues_with_a_failed_worker_in_three_of_four_replicas() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    cluster.kill(get_worker(0, 1)).unwrap();
    wait_for_worker_counts(&workspace, [1, 2, 2, 2]);
    workspace.wait_until_healthy();
    cluster.wipe(get_worker(1, 2)).unwrap();
    wait_for_worker_counts(&workspace, [1, 1, 2, 2]);
    workspace.wait_until_healthy();
    cluster.pause(get_worker(2, 1)).unwrap();
    wait_for_worker_counts(&workspace, [1, 1, 1, 2]);
    deposits.wait_for_progress();

    cluster.restart(get_worker(0, 1)).unwrap();
    cluster.restart(get_worker(1, 2)).unwrap();
    cluster.resume(get_worker(2, 1)).unwrap();
    wait_for_worker_counts(&workspace, [2, 2, 2, 2]);
    workspace.wait_until_healthy();
    deposits.finish();
    cluster.check_processes().unwrap();
}

/// Workers of different replicas share buckets, so two simultaneous failures need f = 2.
#[test]
fn service_continues_while_workers_of_two_of_seven_replicas_fail_at_once() {
    let workspace = Workspace::with_cluster("--replicas 7 --workers 2");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    cluster.kill(get_worker(0, 1)).unwrap();
    cluster.wipe(get_worker(1, 2)).unwrap();
    wait_for_worker_counts(&workspace, [1, 1, 2, 2, 2, 2, 2]);
    workspace.wait_until_healthy();
    deposits.finish();
}

/// Some buckets have no running holder until the killed worker returns.
#[test]
fn no_deposit_is_lost_if_workers_of_two_of_four_replicas_fail_at_once() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    cluster.kill(get_worker(0, 1)).unwrap();
    cluster.wipe(get_worker(1, 2)).unwrap();
    wait_for_worker_counts(&workspace, [1, 1, 2, 2]);
    cluster.restart(get_worker(0, 1)).unwrap();
    wait_for_worker_counts(&workspace, [2, 1, 2, 2]);
    workspace.wait_until_healthy();
    deposits.finish();
    workspace.run_command("backup --output backup");
}

#[test]
fn one_worker_of_every_replica_is_lost_as_repair_allows() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    for replica in 0..4 {
        workspace.wait_until_healthy();
        cluster.wipe(get_worker(replica, 1)).unwrap();
        workspace.wait_for_status("a lost holder without a faulty replica", |status| {
            status["replicas"][usize::from(replica)]["status"]["worker_count"] == 1
                && status["min_holder_count"] == 1
                && status["tolerated_fault_count"] == 0
                && status["faulty_replica_count"] == 0
        });
    }
    workspace.wait_for_status("full tolerance", |status| status["tolerated_fault_count"] == 1);
    deposits.finish();
}

#[test]
fn only_requests_for_buckets_without_a_holder_are_refused() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 2 --standbys 0");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    workspace.wait_until_healthy();
    (0..4).for_each(|replica| cluster.pause(get_worker(replica, 1)).unwrap());
    (0..4).for_each(|replica| cluster.kill(get_worker(replica, 1)).unwrap());
    wait_for_worker_counts(&workspace, [1; 4]);
    workspace.wait_for_status("the outage", |status| status["health"]["cause"] == "no_holder");
    let bucket_count = workspace.get_directory().load_cluster().unwrap().parameters.bucket_count;
    let buckets = workspace.get_status()["buckets_without_holder"].clone();
    // The depositors use none of these portfolios.
    let (refused, served): (Vec<u64>, Vec<u64>) = (40..60).partition(|&portfolio| {
        let bucket = selex_types::get_bucket(selex_types::ObjectId(portfolio), bucket_count);
        buckets.as_array().unwrap().contains(&json!(bucket))
    });
    let deposit = |portfolio| format!("adjust_collateral {portfolio} --amount 1");
    served.iter().for_each(|portfolio| _ = workspace.call_operation(&deposit(portfolio)));
    let call = format!("call --timeout 2 {}", deposit(&refused[0]));
    workspace.assert_error(&call, "no running worker holds");

    (0..4).for_each(|replica| cluster.restart(get_worker(replica, 1)).unwrap());
    workspace.call_operation(&deposit(&refused[0]));
    deposits.finish();
    workspace.wait_until_healthy();
}

#[test]
fn drained_workers_of_all_replicas_are_replaced_without_losing_a_holder() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    workspace.wait_until_healthy();
    workspace.assert_error("drain --replica 0 --worker 1", "no other worker can take its buckets");
    for replica in 0..4 {
        workspace.run_command(&format!("add-worker --replica {replica}"));
        cluster.start_process(get_worker(replica, 2)).unwrap();
    }
    wait_for_worker_counts(&workspace, [2; 4]);
    let start_drain = |replica| {
        let arguments = format!("drain --replica {replica} --worker 1 --timeout 60");
        ChildGuard(workspace.create_command(&arguments).spawn().unwrap())
    };
    let mut drains = [0, 1, 2, 3].map(start_drain);
    workspace.wait_for_status("no bucket on a draining worker", |status| {
        let reports = status["replicas"].as_array().unwrap();
        let is_drained = |report: &Value| report["status"]["draining_workers"] == json!([[1, 0]]);
        reports.iter().all(is_drained)
    });
    assert!(drains.iter_mut().all(|drain| drain.0.wait().unwrap().success()));
    // Each object had two copies, so this would lose one that the drain had not moved.
    (0..4).for_each(|replica| cluster.wipe(get_worker(replica, 1)).unwrap());
    wait_for_worker_counts(&workspace, [1; 4]);
    assert_eq!(workspace.get_status()["buckets_without_holder"], json!([]));
    deposits.finish();
    workspace.wait_until_healthy();
    workspace.run_command("backup --output backup");
}

#[test]
fn drained_coordinator_restarts_and_a_second_drain_is_refused() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    workspace.wait_until_healthy();
    workspace.run_command("drain --replica 1");
    assert_eq!(workspace.get_status()["replicas"][1]["state"], "draining");
    workspace.assert_error("drain --replica 2", "does not tolerate the stop of replica 2");
    workspace.run_command("drain --replica 1 --cancel");
    workspace.wait_until_healthy();
    workspace.run_command("drain --replica 2");
    cluster.restart(ReplicaId(2)).unwrap();
    workspace.wait_for_status("its return", |status| status["replicas"][2]["state"] == "healthy");
    deposits.finish();
}

#[test]
fn workers_rejoin_a_restarted_coordinator_and_can_be_added() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    // Covers the threading of a dedicated coordinator, however few cores this machine has.
    let mut settings = workspace.get_directory().load_replica(ReplicaId(0)).unwrap();
    settings.protocol_thread_count = Some(4);
    workspace.get_directory().save_replica(ReplicaId(0), &settings).unwrap();
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    cluster.restart(ProcessId::coordinator(ReplicaId(0))).unwrap();
    cluster.wait_until_ready(TIMEOUT).unwrap();
    workspace.run_command("add-worker --replica 1");
    cluster.start_process(get_worker(1, 2)).unwrap();
    wait_for_worker_counts(&workspace, [1, 2, 1, 1]);
    workspace.wait_until_healthy();
    deposits.finish();
    cluster.check_processes().unwrap();
}

#[test]
fn small_state_gets_enough_buckets_for_its_workers() {
    for (arguments, expected_count) in [("--workers 5", 256), ("--buckets 1000", 1000)] {
        let workspace = Workspace::with_cluster(&format!("--replicas 4 {arguments}"));
        let parameters = workspace.get_directory().load_cluster().unwrap().parameters;
        assert_eq!(parameters.bucket_count, expected_count);
    }
}

#[test]
fn coordinator_refuses_a_worker_with_another_key() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    std::fs::remove_file(workspace.get_directory().get_key_path(get_worker(0, 1))).unwrap();
    workspace.run_command("keygen cluster/replica-0-worker-1/private.key");
    let _coordinator = workspace.start_process("replica --replica 0");
    let _worker = workspace.start_process("worker --replica 0 --worker 1");
    let address =
        workspace.get_directory().load_metrics_address(get_worker(0, 1)).unwrap().unwrap();
    wait_until("the refusal", || {
        check_readiness(&address).unwrap_err().to_string().contains("not among the `workers`")
    });
}

#[test]
fn replica_is_not_healthy_while_its_peers_cannot_reach_a_worker() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    let mut cluster = workspace.start_cluster();
    workspace.run_command("add-worker --replica 1");
    let settings = workspace.get_directory().load_worker(ReplicaId(1), WorkerId(2)).unwrap();
    let wrong_address = settings.address.replace("127.0.0.1", "127.0.0.2");
    let worker = workspace.start_process(&format!(
        "worker --replica 1 --worker 2 --fetch-listen-address {wrong_address}"
    ));
    wait_for_worker_counts(&workspace, [1, 2, 1, 1]);
    let count_checkpoints = |status: &Value| {
        status["replicas"][1]["status"]["counters"]["stable_checkpoint_count"].as_u64()
    };
    let earlier_count = count_checkpoints(&workspace.get_status()).unwrap_or(0);
    workspace.wait_for_status("ten checkpoints", |status| {
        count_checkpoints(status) > Some(earlier_count + 10)
    });
    assert_ne!(workspace.get_status()["replicas"][1]["state"], "healthy");
    workspace.wait_for_status("the worker to be named", |status| {
        status["replicas"][1]["status"]["unreachable_workers"] == json!([2])
    });
    drop(worker);
    cluster.start_process(get_worker(1, 2)).unwrap();
    wait_for_worker_counts(&workspace, [1, 2, 1, 1]);
    workspace.wait_until_healthy();
}

#[test]
fn cluster_starts_without_a_worker_that_was_moved_to_its_machine() {
    let workspace = Workspace::with_cluster("--replicas 4");
    workspace.run_command("add-worker --replica 1");
    let [source, target] = ["cluster", "machine"].map(|name| workspace.get_path(name));
    let name = get_worker(1, 1).to_string();
    std::fs::create_dir(&target).unwrap();
    std::fs::rename(source.join(&name), target.join(&name)).unwrap();
    std::fs::copy(source.join("cluster.toml"), target.join("cluster.toml")).unwrap();
    let _cluster = workspace.start_cluster();
    let _worker = workspace.start_process("worker --cluster machine --replica 1 --worker 1");
    wait_for_worker_counts(&workspace, [1, 2, 1, 1]);
}
