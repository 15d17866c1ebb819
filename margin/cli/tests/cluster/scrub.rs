//! Damage on disk that no request has found.

use std::io::Write;
use std::os::unix::fs::FileExt;

use selex_config::ProcessId;
use selex_types::ReplicaId;
use serde_json::Value;

use crate::common::deposits::Deposits;
use crate::common::{ChildGuard, Workspace};

#[test]
fn scrub_finds_and_repairs_a_damaged_page() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    workspace.run_command("scrub");
    let get_scrub_time = || {
        workspace.get_status()["replicas"][1]["status"]["scrub"]["verified_at"].as_u64().unwrap()
    };
    let first_scrub_time = get_scrub_time();

    let process = ProcessId::coordinator(ReplicaId(1));
    let data = workspace.get_directory().list_data_directories(process).unwrap().remove(0);
    let paths = std::fs::read_dir(data.join("objects")).unwrap().map(|entry| entry.unwrap().path());
    let path =
        paths.filter(|path| path.extension().is_some_and(|text| text == "pages")).min().unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"damage", file.metadata().unwrap().len() / 2).unwrap();
    let output = workspace.run_command("scrub --replica 1");
    assert!(
        output.starts_with("replica 1: verified") && get_scrub_time() > first_scrub_time,
        "{output}"
    );
    let status = &workspace.get_status()["replicas"][1]["status"];
    assert!(status["worker_counters"]["damaged_object_count"].as_u64() >= Some(1), "{status}");

    cluster.kill(ProcessId::coordinator(ReplicaId(2))).unwrap();
    workspace.assert_error("scrub", "1 of 4 replicas are not verified");
    workspace.assert_error("scrub --replica 4", "--replica is 4");
}

#[test]
fn scrub_finds_and_repairs_damage_in_every_other_store() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    Deposits::start(&workspace).finish();
    workspace.wait_for_status("a stable checkpoint with records", |status| {
        status["replicas"][1]["status"]["history"]["byte_count"].as_u64() > Some(0)
    });
    workspace.wait_until_healthy();
    let data = workspace.get_path("cluster/replica-1/data");
    for (store, pattern, counter) in [
        ("objects", ".journal", "/worker_counters/damaged_file_count"),
        ("checkpoints", ".journal", "/counters/damaged_file_count"),
        ("agreement", "segment-", "/counters/damaged_file_count"),
        ("history", "CLUSTER", "/counters/damaged_file_count"),
        ("history", ".history", "/counters/damaged_history_count"),
    ] {
        let get_count = |status: &Value| status["replicas"][1]["status"].pointer(counter)?.as_u64();
        let initial_count = get_count(&workspace.get_status());
        for entry in std::fs::read_dir(data.join(store)).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().contains(pattern)
                && let Ok(file) = std::fs::File::options().write(true).open(entry.path())
            {
                file.write_all_at(b"damage", 0).unwrap();
            }
        }
        let output = workspace.run_command("scrub --replica 1");
        assert!(output.starts_with("replica 1: verified"), "{output}");
        // The process may have replaced the files by itself before the scrub read them.
        let is_reported = get_count(&workspace.get_status()) != initial_count;
        let mut paths =
            std::fs::read_dir(data.join(store)).unwrap().map(|entry| entry.unwrap().path());
        let is_present =
            paths.any(|path| std::fs::read(path).is_ok_and(|bytes| bytes.starts_with(b"damage")));
        assert!(is_reported || !is_present, "the damage to {pattern} in {store} was not found");
    }
}

#[test]
fn scrub_fails_if_a_verified_replica_is_replaced_before_its_end() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    // A full pipe delays the command after the replica's result, as another replica's scrub would.
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    let scrub = workspace.create_command("scrub --replica 1").stdout(writer).spawn();
    let mut scrub = ChildGuard(scrub.unwrap());
    workspace.wait_for_status("the scrub", |status| {
        status["replicas"][1]["status"]["scrub"]["finished_request_number"].as_u64() > Some(0)
    });
    workspace.wait_until_healthy();
    workspace.run_command("replace --replica 1 --output new --force");
    // The replicas close the blocked command's connections after 3 s without a heartbeat.
    std::thread::sleep(std::time::Duration::from_secs(5));
    std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
    assert_eq!(scrub.0.wait().unwrap().code(), Some(1));
}
