//! Damage on disk that no request has found.

use std::os::unix::fs::FileExt;

use selex_config::ProcessId;
use selex_types::ReplicaId;

use crate::common::Workspace;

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
