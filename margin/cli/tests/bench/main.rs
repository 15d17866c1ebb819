//! End-to-end tests of `selex bench`, `check` and `demo`. They assert no speed.

#[path = "../common/mod.rs"]
mod common;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::{Mutex, MutexGuard, PoisonError};

use common::{ChildGuard, Workspace};
use rustix::process::{Pid, Signal, kill_process};
use selex_bench::workload::InjectedFault;
use selex_types::WallTime;
use serde_json::Value;

const SMALL_WORKLOAD: &str = include_str!("small.toml");
/// Time for generators to connect before their common start.
const GENERATOR_START_DELAY_S: u64 = 6;
/// With this many cores, the clusters of all tests run at the same time.
const CONCURRENT_CORE_COUNT: usize = 24;

/// Returns a workspace with `workload.toml`. On a small machine it also returns a lock that keeps
/// other tests' clusters off the cores.
fn create_workspace(faults: &str) -> (Workspace, Option<MutexGuard<'static, ()>>) {
    static CORES: Mutex<()> = Mutex::new(());
    let workspace = Workspace::new();
    fs::write(workspace.get_path("workload.toml"), format!("{SMALL_WORKLOAD}{faults}")).unwrap();
    fs::create_dir(workspace.get_path("work")).unwrap();
    let is_small = std::thread::available_parallelism().unwrap().get() < CONCURRENT_CORE_COUNT;
    (workspace, is_small.then(|| CORES.lock().unwrap_or_else(PoisonError::into_inner)))
}

fn format_fault(kind: InjectedFault, replicas: &str, at_s: f64, duration_s: f64) -> String {
    format!(
        "[[fault]]\nkind = '{kind}'\nreplicas = [{replicas}]\nat_s = {at_s}\nduration_s = {duration_s}\n"
    )
}

fn format_bench(name: &str, arguments: &str) -> String {
    format!("bench --workload workload.toml --no-pin --report {name}.json {arguments}")
}

fn load_report(workspace: &Workspace, name: &str) -> Value {
    serde_json::from_slice(&fs::read(workspace.get_path(format!("{name}.json"))).unwrap()).unwrap()
}

/// Runs a benchmark that must succeed, and returns its report.
fn run_bench(workspace: &Workspace, name: &str, arguments: &str) -> Value {
    workspace.run_command(&format_bench(name, arguments));
    let report = load_report(workspace, name);
    assert!(report["sent_count"].as_u64().unwrap() > 50, "{report:#}");
    assert_eq!(report["accepted_count"], report["sent_count"]);
    assert_eq!(report["check"]["violation_count"], 0);
    // The portfolios and the market data.
    assert_eq!(report["check"]["final_object_count"], 201);
    assert!(report["stage_ms"]["execution"][1].as_f64().unwrap() > 0.0);
    report
}

fn assert_no_cluster_remains(workspace: &Workspace) {
    let work_directory = workspace.get_path("work");
    assert_eq!(fs::read_dir(&work_directory).unwrap().count(), 0);
    for process in fs::read_dir("/proc").unwrap().flatten() {
        let command_line = fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
        assert!(
            !command_line.contains(work_directory.to_str().unwrap()),
            "{command_line} still runs"
        );
    }
}

#[test]
fn every_fault_kind_is_injected_and_survived() {
    // One replica has all faults, so that there is never more than one faulty replica of four. With 40 firms,
    // replies are relayed.
    let faults = (0..).zip(InjectedFault::ALL);
    let faults =
        faults.map(|(index, kind)| format_fault(kind, "1", 1.0 + 2.0 * f64::from(index), 1.0));
    let (workspace, _lock) = create_workspace(&String::from_iter(faults));
    let work_directory = workspace.get_path("work");
    let arguments = format!(
        "--replicas 4 --set state.firm_count=40 --set phase.duration_s={} --work-directory {}",
        1 + 2 * InjectedFault::ALL.len(),
        work_directory.display()
    );
    let report = run_bench(&workspace, "faults", &arguments);
    assert_eq!(report["check"]["checked_count"], report["accepted_count"]);
    assert_eq!(report["sleeping_executions"], false);
    for fault in report["faults"].as_array().unwrap() {
        assert!(fault["injected"] == true && fault["rejoin_s"].is_f64(), "{fault}");
    }
    assert!(report["seconds"][0]["rss_bytes_max"].as_u64().unwrap() > 0);
    assert!(workspace.get_path("faults.timeline.svg").exists());
    assert!(workspace.run_command("check faults.history").contains(" 0 violations"));
    assert_no_cluster_remains(&workspace);
}

#[test]
fn hot_account_gets_serial_results_with_declined_trades_a_liar_and_a_crash() {
    let faults = [(InjectedFault::WrongResult, 1.0), (InjectedFault::Kill, 4.0)];
    let faults = faults.map(|(kind, at_s)| format_fault(kind, "1", at_s, 1.0));
    let (workspace, _lock) = create_workspace(&String::from_iter(faults));
    let arguments = "--replicas 4 --execution-threads 4 --set phase.duration_s=7 --set phase.rate=500 \
         --set cost.min_ms=2 --set cost.max_ms=6 --set cost.sleep=true --set phase.keyed_share=1 \
         --set phase.hot_share=1 --set phase.hot_portfolio_count=1 --set phase.duplicate_share=0.002 \
         --set phase.mix={book_small_trade=180,book_oversized_trade=1,transfer_position=10,check_order=10}";
    let counters = &run_bench(&workspace, "hot", arguments)["counters"];
    let get_count = |name: &str| counters[format!("worker_{name}_count")].as_u64().unwrap();
    assert!((1..get_count("early_execution")).contains(&get_count("discarded_early_execution")));
}

#[test]
fn full_execution_runs_on_all_replicas_and_selective_execution_does_not() {
    let (workspace, _lock) = create_workspace("");
    let get_execution_count = |arguments| {
        run_bench(&workspace, "mode", arguments)["executions_per_request"].as_f64().unwrap()
    };
    let selective_count = get_execution_count("--replicas 4 --workers 2");
    assert!((2.0..get_execution_count("--replicas 4 --execution full")).contains(&selective_count));
}

#[test]
fn each_firm_has_its_own_connections_unless_they_are_shared() {
    let (workspace, _lock) = create_workspace("");
    // A listener may allow fewer connections from one host.
    let arguments = "--replicas 4 --workers 1 --set state.firm_count=1100";
    let report = run_bench(&workspace, "separate", arguments);
    assert!(report["connected_client_count"].as_u64().unwrap() > 1100);
    for role in ["coordinator", "workers", "generator"] {
        assert!(report["phases"][0]["cpu_us_per_request"][role].as_f64().unwrap() > 0.0, "{role}");
    }
    let report = run_bench(&workspace, "shared", "--replicas 4 --shared-connections");
    assert_eq!(report["connected_client_count"], 1);
}

#[test]
fn duplicates_of_keyed_writes_are_ordered_and_have_no_effect() {
    let (workspace, _lock) = create_workspace("");
    workspace.run_command("init --replicas 4 --workload workload.toml");
    for (operation, expected_count) in [("book_trade", 2.0), ("get_margin", 1.0)] {
        let arguments = format!(
            "--cluster cluster --set phase.keyed_share=1 --set phase.duplicate_share=1 \
             --set phase.price_updates_per_s=0 --set phase.mix={{{operation}=1}}"
        );
        let report = run_bench(&workspace, operation, &arguments);
        let ordered_count = report["counters"]["ordered_request_count"].as_f64().unwrap() / 4.0;
        let distinct_count = report["sent_count"].as_f64().unwrap() / 2.0;
        // The counters are polled, so they may lack the last requests.
        assert_eq!((ordered_count / distinct_count).round(), expected_count, "{report:#}");
        assert_eq!(report["check"]["checked_count"], report["accepted_count"]);
    }
}

#[test]
fn sleeping_executions_are_checked_and_reported_and_need_fault_injection() {
    let (workspace, _lock) = create_workspace("");
    let cost = "--set cost.min_ms=4 --set cost.max_ms=4 --set cost.sleep=true";
    // One client gets direct replies. A relayed reply would be both the first and the last.
    let arguments = format!("--replicas 4 --workers 1 --shared-connections {cost}");
    let report = run_bench(&workspace, "sleep", &arguments);
    assert_eq!(report["sleeping_executions"], true);
    assert_eq!(report["check"]["checked_count"], report["accepted_count"]);
    let [first_reply_ms, last_reply_ms] = ["first_reply_ms", "last_reply_ms"]
        .map(|name| report["phases"][0][name][0].as_f64().unwrap());
    assert!((4.0..last_reply_ms).contains(&first_reply_ms), "{report:#}");
    for (_, name) in selex_types::Activity::ALL {
        assert!(report["activity_ms"][name][2].as_f64().unwrap() > 0.0, "{name}");
    }

    workspace.run_command("init --cluster plain --replicas 4 --workload workload.toml");
    workspace.assert_error(
        "replica --cluster plain --replica 0 --sleeping-executions",
        "needs --enable-fault-injection",
    );
}

#[test]
fn requests_that_time_out_are_accounted_for() {
    // Without a quorum, requests time out. Those in flight at the onset may still take effect.
    let pauses = [1.0, 3.0, 5.0].map(|at_s| format_fault(InjectedFault::Pause, "0, 1", at_s, 1.0));
    let (workspace, _lock) = create_workspace(&pauses.concat());
    let arguments =
        "--replicas 4 --set phase.duration_s=7 --set phase.rate=200 --set phase.timeout_ms=500";
    workspace.run_command(&format_bench("timeouts", arguments));
    let report = load_report(&workspace, "timeouts");
    let [sent_count, accepted_count, failed_count] =
        ["sent_count", "accepted_count", "failed_count"].map(|name| report[name].as_u64().unwrap());
    assert!(failed_count > 0 && accepted_count + failed_count == sent_count, "{report:#}");
    assert!(report["phases"][0]["failure_p99_ms"].as_f64().unwrap() > 0.0);
    let late_reply_count = report["late_reply_count"].as_u64().unwrap();
    assert_eq!(report["check"]["checked_count"], accepted_count + late_reply_count);
}

#[test]
fn overload_with_short_requests_ends_no_process_and_leaves_no_request_unanswered() {
    let (workspace, _lock) = create_workspace("");
    // The executions alone would need about 16 cores, so queues grow and receipts become overdue.
    let arguments = "--replicas 4 --set state.portfolio_count=5000 --set state.portfolio_bytes_mean=1000 \
                     --set phase.duration_s=1 --set phase.rate=40000";
    workspace.run_command(&format_bench("overload", arguments));
    let report = load_report(&workspace, "overload");
    assert!(report["sent_count"].as_u64().unwrap() > 35_000, "{report:#}");
    assert_eq!(report["accepted_count"], report["sent_count"]);
    assert_eq!(report["check"]["checked_count"], report["accepted_count"]);
    // A process that exits is an error.
    assert_eq!(report["errors"], serde_json::json!([]));
}

#[test]
fn used_cluster_is_checked_from_its_current_state() {
    let (workspace, _lock) = create_workspace("");
    workspace.run_command("init --replicas 4 --workload workload.toml");
    run_bench(&workspace, "first", "--cluster cluster");
    run_bench(&workspace, "second", "--cluster cluster --seed 2");
    let _cluster = workspace.start_cluster();
    workspace.call_operation("adjust_collateral 0 --amount 5");
    run_bench(&workspace, "third", "--cluster cluster");

    workspace.run_command("check first.history second.history");
    // The deposit is in no history.
    workspace.assert_error("check first.history second.history third.history", "violations");
    let arguments = format_bench("other", "--cluster cluster --set state.firm_count=3");
    workspace.assert_error(&arguments, "create the cluster from this workload");
}

#[test]
fn shares_of_several_generators_merge_into_one_report() {
    let lie = format_fault(InjectedFault::WrongResult, "2", 0.0, 1.5);
    let (workspace, _lock) =
        create_workspace(&(lie + &format_fault(InjectedFault::Kill, "2", 1.5, 0.2)));
    workspace.run_command("init --replicas 4 --workload workload.toml");
    let _cluster = workspace.start_cluster();
    let start_at = WallTime::now().0 / 1_000_000 + GENERATOR_START_DELAY_S;
    let generators = [0, 1].map(|index| {
        let arguments = format!("--cluster cluster --generator {index}/2 --start-at {start_at}");
        let command = format_bench(&format!("share-{index}"), &arguments);
        ChildGuard(workspace.create_command(&command).spawn().unwrap())
    });
    for mut generator in generators {
        assert!(generator.0.wait().unwrap().success());
    }
    let incomplete = format_bench("merged", "--cluster cluster --merge share-0.history");
    workspace.assert_error(&incomplete, "each generator exactly once");
    let report = run_bench(
        &workspace,
        "merged",
        "--cluster cluster --merge share-0.history share-1.history",
    );
    assert_eq!([&report["faults"][0]["injected"], &report["faults"][1]["injected"]], [true, false]);
    assert!(report["replicas"][0]["rss_bytes_max"].as_u64().unwrap() > 0);
}

#[test]
fn checked_counts_of_all_shards_sum_to_the_accepted_count() {
    let (workspace, _lock) = create_workspace("");
    workspace.run_command(&format_bench("shard", "--replicas 4 --shard 0/2"));
    let report = load_report(&workspace, "shard");
    let other = workspace.run_command("check shard.history --shard 1/2 --json");
    let other: Value = serde_json::from_str(&other).unwrap();
    let counts = [&report["check"]["checked_count"], &other["checked_acceptance_count"]];
    let counts = counts.map(|count| count.as_u64().unwrap());
    assert!(!counts.contains(&0), "{counts:?}");
    assert_eq!(report["accepted_count"], counts[0] + counts[1]);
}

#[test]
fn backlog_limit_ends_the_traffic_and_leaves_a_complete_history() {
    let (workspace, _lock) = create_workspace("");
    let arguments = "--replicas 4 --set phase.duration_s=600 --max-waiting-count 0";
    workspace.assert_error(&format_bench("limited", arguments), "stopped sending");
    assert!(workspace.run_command("check limited.history").contains(" 0 violations"));
}

#[test]
fn interrupt_leaves_no_process_and_no_directory() {
    let (workspace, _lock) = create_workspace(&format_fault(InjectedFault::Pause, "0", 0.0, 600.0));
    let work_directory = workspace.get_path("work");
    let arguments = format!(
        "--replicas 4 --set phase.duration_s=600 --work-directory {}",
        work_directory.display()
    );
    let mut command = workspace.create_command(&format_bench("interrupted", &arguments));
    let mut bench = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(bench.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("[pause of replica 0]")));
    kill_process(Pid::from_child(&bench.0), Signal::INT).unwrap();
    assert!(lines.any(|line| line.contains("interrupted")));
    assert!(!bench.0.wait().unwrap().success());
    assert_no_cluster_remains(&workspace);
}

#[test]
fn demo_checks_every_result() {
    let (workspace, _lock) = create_workspace("");
    let output = workspace.run_command("demo");
    for expected in ["[pause of replica 2]", "[wrong_result of replica 7]", " 0 violations"] {
        assert!(output.contains(expected), "{output}");
    }
}
