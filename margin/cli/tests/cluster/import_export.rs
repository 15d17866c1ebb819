//! `init --import` and `export`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use selex_replica::allocate_ports;
use selex_types::ReplicaId;

use crate::common::Workspace;

const SAMPLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/import");

fn read_csv_files(directory: &Path) -> BTreeMap<String, String> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "csv"));
    let read_file = |path: &Path| fs::read_to_string(path).unwrap();
    paths.map(|path| (path.file_name().unwrap().display().to_string(), read_file(&path))).collect()
}

/// Returns a workspace whose directory `input` has the CSV files of `source`.
fn create_workspace(source: impl AsRef<Path>) -> Workspace {
    let workspace = Workspace::new();
    fs::create_dir(workspace.get_path("input")).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), workspace.get_path("input").join(entry.file_name())).unwrap();
    }
    workspace
}

#[test]
fn export_has_accepted_writes_and_imports_to_the_same_state() {
    let first = create_workspace(SAMPLE_DIRECTORY);
    let clients = "client,name,roles,weight,object_quota\n101,=1+1,1,1,5\n";
    fs::write(first.get_path("input/clients.csv"), clients).unwrap();
    first.run_command("init --replicas 4 --import input");
    let mut cluster = first.start_cluster();
    cluster.kill(ReplicaId(1)).unwrap();
    first.call_operation("update_prices 0=10300");
    first.call_operation("open_portfolio 40");
    first.call_operation(
        "--as client-101 book_trade 3 --trade-id 5 --instrument 1 --quantity -2 --price 7",
    );
    let mut expected_reply = first.call_operation("get_group_margin 1 3 40");
    first.run_command("export --output output");
    first.assert_error("export --output output", "never overwritten");
    drop(cluster);
    let files = read_csv_files(&first.get_path("output"));
    assert!(files["positions.csv"].ends_with("\n3,1,-2,7,5\n"), "{files:?}");
    assert!(files["clients.csv"].contains("\n101,'=1+1,"), "{files:?}");

    let second = create_workspace(first.get_path("output"));
    second.run_command("init --replicas 4 --import input");
    let _cluster = second.start_cluster();
    // `work_result` is seeded by the digests of the objects, so it shows that they are equal.
    expected_reply["sequence"] = 1.into();
    assert_eq!(second.call_operation("get_group_margin 1 3 40"), expected_reply);
    second.run_command("export --output output");
    assert_eq!(read_csv_files(&second.get_path("output")), files);
}

#[test]
fn failed_import_or_export_leaves_nothing() {
    let workspace = create_workspace(SAMPLE_DIRECTORY);
    let count_entries = || fs::read_dir(workspace.get_path(".")).unwrap().count();
    let path = workspace.get_path("input/positions.csv");
    let positions = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{positions}1,0,12.5\n")).unwrap();
    workspace.assert_error("init --import input", "positions.csv, row 8: quantity is \"12.5\"");
    assert_eq!(count_entries(), 1);

    fs::write(&path, positions).unwrap();
    workspace.run_command("init --replicas 4 --import input");
    assert!(
        !workspace.create_command("export --output output --timeout 1").status().unwrap().success()
    );
    assert_eq!(count_entries(), 2);
}

#[test]
fn machines_of_a_host_list_load_their_shares_from_the_files() {
    let workspace = create_workspace(SAMPLE_DIRECTORY);
    let clients = "client,name,roles,weight,object_quota,created_object_count,is_revoked\n\
                   100,firm-100,1,1,5,5,false\n101,former,1,1,5,2,true\n";
    fs::write(workspace.get_path("input/clients.csv"), clients).unwrap();
    let replicas = "[[replicas]]\ncoordinator = '127.0.0.1'\n".repeat(4);
    let host_list = format!("[defaults]\nfirst_port = {}\n{replicas}", allocate_ports(16).unwrap());
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
    workspace.run_command("init --hosts hosts.toml --import input");
    for replica in 0..4 {
        workspace.run_command(&format!("load --replica {replica} --import input"));
    }
    let _cluster = workspace.start_cluster();
    let reply = workspace.call_operation("--as firm-100 get_margin 2");
    assert_eq!(reply["margin"]["requirement"], 5_000 * 402 * 16 / 100);
    workspace.assert_error("call --as firm-100 open_portfolio 40", "quota");
    workspace.run_command("export --output output");
    let clients = &read_csv_files(&workspace.get_path("output"))["clients.csv"];
    assert!(clients.contains("\n101,former,1,1,5,2,false,true\n"), "{clients}");
}
