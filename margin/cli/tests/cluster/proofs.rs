//! Proofs of single results, and the evidence of demotions, on real processes.

use std::fs;

use selex_faults::Faults;
use selex_replica::set_faults;
use selex_types::{ReplicaId, ResultProof, encode};
use serde_json::{Value, json};

use crate::common::gateway::Gateway;
use crate::common::{Workspace, wait_until};

const BINARY: &str = "application/octet-stream";

/// Copies only the present cluster file to the directory `name`.
fn publish_cluster_file(workspace: &Workspace, name: &str) {
    fs::create_dir(workspace.get_path(name)).unwrap();
    let target = workspace.get_path(name).join("cluster.toml");
    fs::copy(workspace.get_path("cluster/cluster.toml"), target).unwrap();
}

fn verify_file(workspace: &Workspace, file: &str, directory: &str) -> Value {
    let output = workspace.run_command(&format!("proof verify {file} --cluster {directory}"));
    serde_json::from_str(&output).unwrap()
}

fn start_lying(workspace: &Workspace, replica: u8) {
    let faults = Faults { wrong_result: true, ..Faults::default() };
    set_faults(&workspace.get_directory(), ReplicaId(replica), faults).unwrap();
}

#[test]
fn firm_gets_only_its_own_proofs_and_a_regulator_verifies_them_offline() {
    let workspace = Workspace::with_cluster("--replicas 4");
    publish_cluster_file(&workspace, "regulator");
    let cluster = workspace.start_cluster();
    let other = workspace.call_operation("--as firm-101 get_margin 1")["sequence"].take();
    let replies = [(); 4].map(|()| workspace.call_operation("--as firm-100 get_margin 0"));
    let gateway = Gateway::start(&workspace, "firm-100", "");
    let (status, proof) =
        gateway.send_bytes("GET", &format!("/v1/proofs/{}", replies[0]["sequence"]), BINARY, b"");
    assert_eq!(status, 200);
    let (status, body) = gateway.send_bytes("POST", "/v1/verify-proof", BINARY, &proof);
    assert_eq!(
        (status, &serde_json::from_slice::<Value>(&body).unwrap()["reply"]),
        (200, &replies[0])
    );
    assert_eq!(gateway.send_bytes("POST", "/v1/verify-proof", BINARY, &proof[..200]).0, 400);
    assert_eq!(gateway.get_page(&format!("/v1/proofs/{other}")).0, 403);
    assert_eq!(gateway.get_page("/v1/proofs/x").0, 400);

    start_lying(&workspace, 1);
    let fetch = "proof fetch --output refused --as firm-100";
    workspace.assert_error(&format!("{fetch} {other}"), "another client sent it");
    workspace.assert_error(&format!("{fetch} 999 --timeout 4"), "the latest checkpoint ends");
    assert!(!workspace.get_path("refused").exists());
    workspace.run_command(&format!("proof fetch {other} --output other"));
    for (index, reply) in replies.iter().enumerate() {
        workspace.run_command(&format!(
            "proof fetch {} --as firm-100 --output {index}",
            reply["sequence"]
        ));
    }
    drop((gateway, cluster));

    for (index, reply) in replies.iter().enumerate() {
        let result = verify_file(&workspace, &index.to_string(), "regulator");
        assert_eq!((&result["reply"], &result["client"]), (reply, &json!(100)));
        assert_eq!(result["operation"], json!({"operation": "get_margin", "portfolio": 0}));
    }
    let config = workspace.get_directory().load_cluster().unwrap();
    let other_file = fs::read(workspace.get_path("other")).unwrap();
    let other =
        ResultProof::verify_file(&other_file, config.id, &config.membership).unwrap().record;
    for secret in [
        encode(&other.request.body.key),
        encode(&other.request.signature),
        other.outcome.result.unwrap(),
    ] {
        assert!(!proof.windows(secret.len()).any(|bytes| bytes == secret));
    }
    assert!(proof.len() < 2048, "{} bytes", proof.len());
    fs::write(workspace.get_path("truncated"), &proof[..proof.len() - 1]).unwrap();
    workspace.assert_error("proof verify truncated", "is truncated or has changed");
    workspace.run_command("init --cluster unrelated --replicas 4");
    workspace.assert_error("proof verify 0 --cluster unrelated", "the proof names cluster");
}

#[test]
fn proofs_are_valid_under_the_first_and_the_last_members_after_every_key_was_replaced() {
    let workspace = Workspace::with_cluster("--replicas 4");
    publish_cluster_file(&workspace, "first");
    let _cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    let early = workspace.call_operation("--as firm-100 get_margin 0");
    let _replacements = workspace.replace_all_replicas();
    publish_cluster_file(&workspace, "last");
    let late = workspace.call_operation("--as firm-100 get_margin 0");
    workspace
        .run_command(&format!("archive --output archive --until-sequence {}", late["sequence"]));
    for reply in [early, late] {
        let target = format!("{} --output proof", reply["sequence"]);
        for source in ["fetch --as firm-100", "extract --archive archive --source-cluster first"] {
            workspace.run_command(&format!("proof {source} {target}"));
            for directory in ["first", "last"] {
                assert_eq!(verify_file(&workspace, "proof", directory)["reply"], reply);
            }
        }
    }
}

#[test]
fn evidence_of_a_demotion_outlasts_a_restart_and_a_restore_and_the_archive_proves_its_request() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("backup --output early");
    start_lying(&workspace, 2);
    let mut portfolios = (0..20).cycle();
    wait_until("the demotion", || {
        workspace.call_operation(&format!("get_margin {}", portfolios.next().unwrap()));
        workspace.get_status()["wrong_results"] != json!([])
    });
    drop(cluster);
    let cluster = workspace.start_cluster();
    let expected = workspace.get_status()["wrong_results"].take();
    let (reports, demotion) = (&expected[0]["reports"], &expected[0]);
    assert_eq!((&demotion["replica"], reports.as_array().unwrap().len()), (&json!(2), 2));
    let receipt = &reports[0]["receipt"];
    assert!(
        receipt["certified_digest"].is_string()
            && receipt["certified_digest"] != receipt["wrong_digest"]
    );
    let line =
        format!("replica {} reports request {}", reports[0]["reporter"], receipt["sequence"]);
    workspace.wait_until_healthy();
    assert!(workspace.run_command("status").contains(&line));
    let (_, body) = Gateway::start(&workspace, "firm-100", "").get_page("/v1/wrong-results");
    assert_eq!(body.parse::<Value>().unwrap(), expected);
    workspace.run_command("backup --output late");
    let last = workspace.call_operation("get_market")["sequence"].take();
    workspace.run_command(&format!("archive --output archive --until-sequence {last}"));
    assert!(workspace.run_command("audit --archive archive --backup early").contains(&line));
    drop(cluster);

    fs::rename(workspace.get_path("cluster"), workspace.get_path("source")).unwrap();
    let target = format!("{} --output proof", receipt["sequence"]);
    for backup in ["early", "late"] {
        workspace.run_command(&format!(
            "restore --backup {backup} --archive archive --source-cluster source --replicas 4 \
             --until-sequence {last} --accept-loss-after {last}"
        ));
        let cluster = workspace.start_cluster();
        assert_eq!(workspace.get_status()["wrong_results"], expected, "{backup}");
        workspace.assert_error(&format!("proof fetch {target}"), "proof extract");
        drop(cluster);
        fs::remove_dir_all(workspace.get_path("cluster")).unwrap();
    }
    let extract = "proof extract --archive archive --source-cluster source";
    workspace.run_command(&format!("{extract} {target}"));
    assert_eq!(
        verify_file(&workspace, "proof", "source")["request_digest"],
        receipt["request_digest"]
    );
    workspace
        .assert_error(&format!("{extract} 99999 --output proof"), "the archive has the requests");
}
