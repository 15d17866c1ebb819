//! The dataset `rates`: its replacement, its repair, and its backup.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use selex_faults::Faults;
use selex_replica::set_faults;
use serde_json::{Value, json};

use crate::*;

/// The environment variable `DATASET_MIB` overrides it.
const DEFAULT_DATASET_MIB: u32 = 12;

fn count_rates() -> u32 {
    std::env::var("DATASET_MIB").map_or(DEFAULT_DATASET_MIB, |text| text.parse().unwrap()) << 19
}

/// It differs in every chunk, and in every version.
fn get_rate(version: u64, index: u32) -> u16 {
    ((u64::from(index) + version) % 997) as u16
}

fn create_rates(version: u64) -> Vec<u8> {
    let period = Vec::from_iter((0..997).flat_map(|index| get_rate(version, index).to_le_bytes()));
    let mut bytes = period.repeat(count_rates() as usize / 997 + 1);
    bytes.truncate(2 * count_rates() as usize);
    bytes
}

fn upload_rates(directory: &Path, version: u64) {
    std::fs::write(directory.join("rates.bin"), create_rates(version)).unwrap();
    let started_at = Instant::now();
    let output = run_command(directory, "dataset upload rates rates.bin").unwrap();
    assert!(output.starts_with(&format!("Version {version} of dataset rates")), "{output}");
    println!("version {version} took {:?}", started_at.elapsed());
}

/// Pays interest into account 5, and returns the reply.
fn pay_interest(directory: &Path, cluster: &str) -> Result<Value, String> {
    let call = format!("call --cluster {cluster} --json --timeout 60 --as bank");
    let reply = run_command(directory, &format!("{call} pay_published_interest 5 365"))?;
    Ok(serde_json::from_str(&reply).unwrap())
}

fn parse_body(response: &str) -> Value {
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = directory.join("datasets").read_dir().into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn list_replica_files(cluster: &LocalCluster, replica: u8) -> Vec<PathBuf> {
    let directories = cluster.list_data_directories(ReplicaId(replica)).unwrap();
    directories.iter().flat_map(|directory| list_files(directory)).collect()
}

/// Waits until each worker of `replica` has no other file than that of `version`.
#[track_caller]
fn wait_for_file(cluster: &LocalCluster, replica: u8, version: u64) {
    let expected = Some(create_rates(version));
    wait_until(|| {
        let paths = list_replica_files(cluster, replica);
        let is_intact = |path| std::fs::read(path).ok() == expected;
        (!paths.is_empty() && paths.iter().all(is_intact)).then_some(()).ok_or(format!("{paths:?}"))
    });
}

#[track_caller]
fn wait_until_healthy(directory: &Path, replica: u8) {
    wait_until(|| {
        let status: Value =
            serde_json::from_str(&run_command(directory, "status --json")?).unwrap();
        let state = &status["replicas"][usize::from(replica)]["state"];
        (state == "healthy").then_some(()).ok_or(state.to_string())
    });
}

fn damage_file(path: &Path) {
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"damage", 3 << 20).unwrap();
}

#[track_caller]
fn assert_error(result: Result<impl std::fmt::Debug, String>, expected: &str) {
    let error = result.unwrap_err();
    assert!(error.contains(expected), "{error}");
}

/// Pays an account the published rate, and a second one the rate of the version that the reply names.
/// Returns the versions.
fn compare_accounts(gateway: &Gateway, account: u32, is_stopped: &AtomicBool) -> BTreeSet<u64> {
    let mut max_latency = Duration::ZERO;
    let mut call = |operation: Value| {
        let started_at = Instant::now();
        let response = gateway.send_request("POST /v1/call", operation.to_string().as_bytes());
        max_latency = max_latency.max(started_at.elapsed());
        parse_body(&response)
    };
    for account in [account, account + 1] {
        call(json!({"operation": "open", "account": account}));
        call(json!({"operation": "deposit", "account": account, "amount": 1_000_000_000}));
    }
    let mut versions = Vec::new();
    while !is_stopped.load(Ordering::Relaxed) {
        let reply = call(
            json!({"operation": "pay_published_interest", "account": account, "day_count": 1}),
        );
        let version = reply["rates_version"].as_u64().unwrap();
        let expected = call(json!({
            "operation": "pay_interest", "account": account + 1, "day_count": 1,
            "rate_bp": get_rate(version, account),
        }));
        assert_eq!(reply["balance"], expected["balance"], "under version {version}");
        versions.push(version);
    }
    println!("{} calls, of which the slowest took {max_latency:?}", 2 * versions.len());
    assert!(versions.is_sorted(), "{versions:?}");
    versions.into_iter().collect()
}

#[test]
fn replacement_under_load_fails_no_call_and_each_reply_used_the_version_that_it_names() {
    let directory = tempfile::tempdir().unwrap();
    let (path, mut cluster) = (directory.path(), start_cluster(directory.path()));
    upload_rates(path, 1);
    let (gateway, is_stopped) = (&Gateway::start(path, "bank"), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let callers = [1, 2, 3, 4, 5, 6, 7, 8].map(|index| {
            scope
                .spawn(move || compare_accounts(gateway, count_rates() / 8 * index - 2, is_stopped))
        });
        let administrator = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(2));
            upload_rates(path, 2);
            cluster.kill(ReplicaId(3)).unwrap();
            upload_rates(path, 3);
            cluster.restart(ReplicaId(3)).unwrap();
            wait_until_healthy(path, 3);
        });
        let result = administrator.join();
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
        for caller in callers {
            assert_eq!(caller.join().unwrap(), [1, 2, 3].into());
        }
    });
}

#[test]
fn copies_are_repaired_from_correct_peers_and_former_versions_are_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, "init --replicas 4 --workers 2").unwrap();
    let mut cluster = start_processes(&path.join("cluster"));
    upload_rates(path, 1);
    upload_rates(path, 2);

    // A power loss replays the requests from a checkpoint that may precede both versions.
    (0..4).for_each(|replica| cluster.kill(ReplicaId(replica)).unwrap());
    (0..4).for_each(|replica| cluster.restart(ReplicaId(replica)).unwrap());
    cluster.wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(pay_interest(path, "cluster").unwrap()["rates_version"], 2);
    (0..4).for_each(|replica| wait_for_file(&cluster, replica, 2));

    list_replica_files(&cluster, 1).iter().for_each(|path| damage_file(path));
    run_command(path, "scrub --replica 1").unwrap();
    let expected = create_rates(2);
    assert!(
        list_replica_files(&cluster, 1).iter().all(|it| std::fs::read(it).unwrap() == expected)
    );

    let set_lying = |cluster: &LocalCluster, replica, wrong_object| {
        let faults = Faults { wrong_object, ..Faults::default() };
        set_faults(cluster.directory(), ReplicaId(replica), faults).unwrap();
    };
    (1..4).for_each(|replica| set_lying(&cluster, replica, true));
    // Half of the time, such a source is slow instead of wrong.
    wait_until(|| {
        cluster.kill(ReplicaId(0)).unwrap();
        list_replica_files(&cluster, 0).iter().for_each(|path| damage_file(path));
        cluster.restart(ReplicaId(0)).unwrap();
        wait_for_file(&cluster, 0, 2);
        let processes = cluster.list_processes(ReplicaId(0)).into_iter();
        let logs = processes.flat_map(|it| std::fs::read_to_string(cluster.get_log_path(it)));
        let logs = String::from_iter(logs);
        logs.contains("does not match the dataset's digest").then_some(()).ok_or(logs)
    });
    (1..3).for_each(|replica| set_lying(&cluster, replica, false));

    cluster.wipe(ReplicaId(1)).unwrap();
    cluster.restart(ReplicaId(1)).unwrap();
    wait_for_file(&cluster, 1, 2);
    cluster.kill(ReplicaId(2)).unwrap();
    assert_eq!(pay_interest(path, "cluster").unwrap()["rates_version"], 2);
}

#[test]
fn backup_and_archive_have_the_versions_that_an_audit_and_a_restore_need() {
    let directory = tempfile::tempdir().unwrap();
    let (path, cluster) = (directory.path(), start_cluster(directory.path()));
    upload_rates(path, 1);
    let archiver = ChildGuard::start(path, "archive --output archive");
    run_command(path, "backup --output backup").unwrap();
    for version in 1..=3 {
        upload_rates(path, version);
        assert_eq!(pay_interest(path, "cluster").unwrap()["rates_version"], version);
    }
    let audit = "audit --archive archive --backup backup";
    wait_for_output(path, audit, "Executed 3 requests");
    drop(archiver);
    let expected = pay_interest(path, "cluster").unwrap();
    drop(cluster);

    let restore = |arguments: &str| {
        let command =
            format!("restore --backup backup --source-cluster cluster --replicas 4 {arguments}");
        run_command(path, &command).or_else(|error| match error.find("--accept-loss-after") {
            Some(index) => run_command(path, &format!("{command} {}", error[index..].trim())),
            None => Err(error),
        })
    };
    restore("--cluster earlier").unwrap();
    restore("--cluster later --archive archive").unwrap();
    let _clusters = ["earlier", "later"].map(|name| start_processes(&path.join(name)));
    assert_eq!(pay_interest(path, "earlier").unwrap()["rates_version"], 1);
    let reply = pay_interest(path, "later").unwrap();
    assert_eq!([&reply["balance"], &reply["rates_version"]], [&expected["balance"], &json!(3)]);

    damage_file(&list_files(&path.join("archive"))[0]);
    assert_error(run_command(path, "audit --archive archive"), "is truncated or has changed");
    std::fs::write(&list_files(&path.join("backup"))[0], b"truncated").unwrap();
    assert_error(restore("--cluster failed"), "is truncated or has changed");
    assert!(!path.join("failed").exists());
}

#[test]
fn archiver_resumes_after_a_replacement_and_a_wipe_of_each_replica() {
    let directory = tempfile::tempdir().unwrap();
    let (path, mut cluster) = (directory.path(), start_cluster(directory.path()));
    let start_archiver = || ChildGuard::start(path, "archive --output archive");
    let audit = "audit --archive archive --backup backup";
    let archiver = start_archiver();
    run_command(path, "backup --output backup").unwrap();
    upload_rates(path, 1);
    pay_interest(path, "cluster").unwrap();
    wait_for_output(path, audit, "Executed 1 request");
    drop(archiver);
    for version in 2..=3 {
        upload_rates(path, version);
        pay_interest(path, "cluster").unwrap();
    }
    // Its checkpoint covers the replacements, so no replica replays them.
    run_command(path, "backup --output later").unwrap();
    for replica in 0..4 {
        cluster.wipe(ReplicaId(replica)).unwrap();
        cluster.restart(ReplicaId(replica)).unwrap();
        wait_until_healthy(path, replica);
    }
    let _archiver = start_archiver();
    wait_for_output(path, audit, "Executed 3 requests");
}

#[test]
fn bad_upload_changes_nothing_and_an_interrupted_one_resumes() {
    let directory = tempfile::tempdir().unwrap();
    let (path, cluster) = (directory.path(), start_cluster(directory.path()));
    assert_error(pay_interest(path, "cluster"), "no rates are published");
    let gateway = Gateway::start(path, "administrator");
    let version = parse_body(&gateway.send_request("PUT /v1/datasets/rates", &create_rates(1)));
    let expected = parse_body(&gateway.send_request("GET /v1/datasets", b""));
    assert_eq!(expected[0]["active"]["digest"], version["digest"]);

    std::fs::write(path.join("empty"), b"").unwrap();
    std::fs::write(path.join("small"), b"ab").unwrap();
    std::fs::File::create(path.join("large")).unwrap().set_len((2 << 30) + 1).unwrap();
    for (arguments, error) in [
        ("upload rates empty", "has 0 bytes"),
        ("upload rates large", "expected 1 to 2147483648"),
        ("upload rates absent", "cannot open absent"),
        ("upload rates cluster", "not a regular file"),
        ("upload Rates small", "a dataset's name must have"),
        ("upload rates small --as alice", "administrator"),
        ("remove other", "there is no dataset other"),
    ] {
        assert_error(run_command(path, &format!("dataset {arguments}")), error);
    }
    let target = format!("PUT /v1/datasets/rates?digest={}", version["digest"].as_str().unwrap());
    assert!(gateway.send_request(&target, b"ab").contains("the body has the digest"));
    for (byte_count, error) in [(9, "the body is incomplete"), (3 << 30, "exceeds the limit")] {
        let socket = gateway.start_request("PUT /v1/datasets/rates", byte_count);
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        let response = std::io::read_to_string(socket).unwrap();
        assert!(response.contains(error), "{response}");
    }
    assert_eq!(parse_body(&gateway.send_request("GET /v1/datasets", b"")), expected);

    // Two replicas order requests, but cannot store the next version.
    for replica in [2, 3] {
        wait_for_file(&cluster, replica, 1);
        let directory = list_replica_files(&cluster, replica)[0].parent().unwrap().to_owned();
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::write(directory, b"").unwrap();
    }
    std::fs::write(path.join("rates.bin"), create_rates(2)).unwrap();
    assert_error(run_command(path, "dataset upload rates rates.bin --timeout 8"), "no progress");
    assert_eq!(pay_interest(path, "cluster").unwrap()["rates_version"], 1);
    assert!(run_command(path, "dataset list").unwrap().contains("staged"));
    let data_directory = &cluster.list_data_directories(ReplicaId(2)).unwrap()[0];
    std::fs::remove_file(data_directory.join("datasets")).unwrap();
    upload_rates(path, 2);

    parse_body(&gateway.send_request("DELETE /v1/datasets/rates", b""));
    assert_error(pay_interest(path, "cluster"), "no rates are published");
}

#[test]
fn bench_uploads_the_generated_rates_and_checks_the_replies_under_them() {
    let directory = tempfile::tempdir().unwrap();
    let workload = (include_str!("../../workload.toml"))
        .replace("pay_interest", "pay_published_interest")
        .replace("[state]", "[state]\npublished_rate_count = 700");
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let arguments = "bench --workload workload.toml --report report.json --replicas 4 --no-pin";
    let output = run_command(directory.path(), arguments).unwrap();
    assert!(output.contains("100 final objects checked, 0 violations"), "{output}");
}

#[test]
fn file_that_the_service_refuses_is_not_activated() {
    let directory = tempfile::tempdir().unwrap();
    let (path, _cluster) = (directory.path(), start_cluster(directory.path()));
    upload_rates(path, 1);
    std::fs::write(path.join("truncated"), &create_rates(2)[..3_000_001]).unwrap();
    for _ in 0..2 {
        assert_error(run_command(path, "dataset upload rates truncated"), "have 3000001 bytes");
    }
    assert_error(run_command(path, "dataset upload rate rates.bin"), "expected rates");
    assert_eq!(pay_interest(path, "cluster").unwrap()["rates_version"], 1);
}
