//! `selex status`, `/readyz` and the metrics agree with what a real client gets.

use selex_config::ProcessId;
use selex_replica::{Faults, LocalCluster, check_readiness, get_metrics, set_faults};
use selex_types::{ReplicaId, ReplicaSet, WorkerId};
use serde_json::Value;

use crate::common::{Workspace, wait_until};

const REPLICAS: [ReplicaId; 4] = [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3)];
const ALERT_RULES: &str = include_str!("../../../../monitoring/alerts.yml");
const GRAFANA_DASHBOARD: &str = include_str!("../../../../monitoring/grafana.json");

fn list_metrics_addresses(workspace: &Workspace) -> [String; 4] {
    let load_address =
        |replica| workspace.get_directory().load_metrics_address(ProcessId::coordinator(replica));
    REPLICAS.map(|replica| load_address(replica).unwrap().unwrap())
}

/// Returns the count that the alert `SelexOutage` compares with f.
fn count_serving_replicas(workspace: &Workspace) -> usize {
    let is_serving = |address: &&String| {
        get_metrics(address).is_ok_and(|text| text.contains("\nselex_serving 1"))
    };
    list_metrics_addresses(workspace).iter().filter(is_serving).count()
}

fn assert_serving(workspace: &Workspace, faulty_count: u64) -> Value {
    workspace.call_operation("get_margin 0");
    workspace.wait_for_status("service", |status| {
        status["health"]["state"] == "serving" && status["faulty_count"] == faulty_count
    });
    assert!(workspace.run_command("status").contains("Serving"));
    wait_until("metrics that show service", || count_serving_replicas(workspace) > 1);
    workspace.get_status()
}

fn assert_outage(workspace: &Workspace, cause: &str) {
    workspace.wait_for_status(cause, |status| status["health"]["cause"] == cause);
    wait_until("metrics that show the outage", || count_serving_replicas(workspace) == 0);
    assert!(
        !workspace
            .create_command("call --timeout 1 get_margin 0")
            .output()
            .unwrap()
            .status
            .success()
    );
    workspace.assert_error("status", "not known to accept requests");
    assert_eq!(workspace.get_status()["tolerated_fault_count"], 0);
    assert!(
        list_metrics_addresses(workspace).iter().all(|address| check_readiness(address).is_err())
    );
}

fn set_partition(workspace: &Workspace, side: ReplicaSet) {
    for replica in REPLICAS {
        let unreachable =
            if side.contains(replica) { ReplicaSet::all(4).difference(side) } else { side };
        // A killed replica needs no partition.
        _ = set_faults(
            &workspace.get_directory(),
            replica,
            Faults { unreachable, ..Faults::default() },
        );
    }
}

fn kill_worker(cluster: &mut LocalCluster, replica: ReplicaId) {
    cluster.kill(ProcessId::worker(replica, WorkerId(1))).unwrap();
}

#[test]
fn partitions_without_a_quorum_are_outages() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    assert_serving(&workspace, 0);
    set_partition(&workspace, ReplicaSet::all(2));
    assert_outage(&workspace, "not_ordering");

    set_partition(&workspace, ReplicaSet::single(ReplicaId(0)));
    assert_eq!(assert_serving(&workspace, 1)["replicas"][0]["state"], "stalled");
    cluster.kill(ReplicaId(1)).unwrap();
    assert_outage(&workspace, "not_ordering");
}

#[test]
fn missing_workers_are_named_and_then_an_outage() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    let mut cluster = workspace.start_cluster();
    kill_worker(&mut cluster, ReplicaId(0));
    workspace.wait_for_status("no worker", |status| status["replicas"][0]["state"] == "no_worker");
    assert_eq!(assert_serving(&workspace, 1)["tolerated_fault_count"], 0);
    REPLICAS[1..3].iter().for_each(|&replica| kill_worker(&mut cluster, replica));
    assert_outage(&workspace, "too_few_workers");
}

#[test]
fn too_few_reports_are_unknown() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    REPLICAS[1..].iter().for_each(|&replica| cluster.kill(replica).unwrap());
    let status = workspace.get_status();
    assert_eq!(status["health"]["state"], "unknown");
    assert!(status["tolerated_fault_count"].is_null() && status["stable_sequence"].is_null());
    workspace.assert_error("status", "not known to accept requests");
}

#[test]
fn past_fault_is_listed_after_the_replica_has_recovered() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    cluster.pause(ReplicaId(2)).unwrap();
    workspace
        .wait_for_status("the demotion", |status| status["replicas"][2]["demotion"] == "silent");
    cluster.resume(ReplicaId(2)).unwrap();
    assert_serving(&workspace, 0);
    let output = workspace.run_command("status");
    assert!(
        output.contains("replica 2 was demoted (silent)")
            && output.contains("replica 2 was restored"),
        "{output}"
    );
}

#[test]
fn alert_rules_and_grafana_dashboard_use_metrics_that_exist() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.call_operation("update_prices 0=10000");
    let address = &list_metrics_addresses(&workspace)[0];
    let expected = [
        "selex_client_requests_per_second{client=\"1\"}",
        "selex_shared_data_age_seconds{name=\"prices\"}",
    ];
    let mut metrics = String::new();
    wait_until("the traffic's metrics", || {
        metrics = get_metrics(address).unwrap();
        expected.iter().all(|sample| metrics.contains(sample))
    });
    assert!(metrics.contains("selex_execution_cpu_seconds_total") && !metrics.contains("_us_"));
    let text = [ALERT_RULES, GRAFANA_DASHBOARD].concat();
    let words =
        text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("selex_")) {
        let family = name.trim_end_matches("_total").trim_end_matches("_bucket");
        assert!(metrics.contains(&format!("# TYPE {family} ")), "no metric is named {name}");
    }
}

#[test]
fn age_of_prices_is_reported_after_a_restart() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    workspace.call_operation("update_prices 0=10000");
    workspace.wait_for_status("a checkpoint with the update", |status| {
        (0..4).all(|replica| status["replicas"][replica]["status"]["stable_sequence"] == 1)
    });
    drop(cluster);
    let _cluster = workspace.start_cluster();
    let prefix = "selex_shared_data_age_seconds{name=\"prices\"} ";
    for address in list_metrics_addresses(&workspace) {
        wait_until("the age of prices", || {
            let metrics = get_metrics(&address).unwrap();
            let age_s = metrics.lines().find_map(|line| line.strip_prefix(prefix)?.parse().ok());
            age_s.is_some_and(|age_s: f64| (1.0..3600.0).contains(&age_s))
        });
    }
}
