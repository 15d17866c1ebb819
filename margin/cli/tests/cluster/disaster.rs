//! The runbook for the loss of a whole cluster: a continuous backup, an archive, a restore and the loads.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use selex_config::provide_token;
use selex_operations::Backup;
use selex_replica::allocate_ports;
use selex_types::{ReplicaId, Sequence};
use serde_json::Value;

use crate::backup::{complete_archive, destroy_replicas};
use crate::common::deposits::Deposits;
use crate::common::{ChildGuard, Workspace, wait_until};

fn start_command(workspace: &Workspace, arguments: &str) -> ChildGuard {
    ChildGuard(workspace.create_command(arguments).spawn().unwrap())
}

/// Makes a request, and waits until the continuous backup has it.
fn wait_for_update(workspace: &Workspace) {
    let reply = workspace.call_operation("adjust_collateral 51 --amount 1");
    let sequence = Sequence(reply["sequence"].as_u64().unwrap());
    wait_until("the backup's update", || {
        let backup = Backup::open(&workspace.get_path("backup"), None);
        backup.is_ok_and(|backup| backup.checkpoint().snapshot.position().sequence >= sequence)
    });
}

fn get_margins(workspace: &Workspace) -> Vec<Value> {
    let get_margin =
        |number| workspace.call_operation(&format!("get_margin {number}"))["margin"].clone();
    (0..16).chain([50, 51]).map(get_margin).collect()
}

#[test]
fn continuous_backup_survives_kills_and_outages_and_restores_every_accepted_request() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let token = provide_token(&workspace.get_path("cluster/clients/prices.token")).unwrap();
    let backup_command = "backup --output backup --interval 1 --timeout 1";
    let mut archiver = start_command(&workspace, "archive --output archive --timeout 1");
    let mut backup = start_command(&workspace, backup_command);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    wait_for_update(&workspace);
    (0..4).try_for_each(|replica| cluster.kill(ReplicaId(replica))).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    (0..4).try_for_each(|replica| cluster.restart(ReplicaId(replica))).unwrap();
    wait_for_update(&workspace);
    assert!([&mut archiver, &mut backup].iter_mut().all(|it| it.0.try_wait().unwrap().is_none()));
    drop(backup);
    let backup = start_command(&workspace, backup_command);
    wait_for_update(&workspace);
    drop((backup, archiver));
    deposits.finish();
    complete_archive(&workspace);
    let expected = get_margins(&workspace);
    drop(cluster);
    destroy_replicas(&workspace);

    let replicas =
        "[[replicas]]\ncoordinator = '127.0.0.1'\nworkers = ['127.0.0.1', '127.0.0.1']\n".repeat(4);
    let host_list = format!("[defaults]\nfirst_port = {}\n{replicas}", allocate_ports(48).unwrap());
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
    workspace.run_command(
        "restore --backup backup --archive archive --source-cluster source --hosts hosts.toml --accept-loss-after 0",
    );
    fs::remove_dir_all(workspace.get_path("archive")).unwrap();
    let load = |process: &str| format!("load --backup backup --changes cluster/changes {process}");
    let header_path = workspace.get_path("cluster/changes/changes.bin");
    let header = fs::read(&header_path).unwrap();
    let mut damaged = header.clone();
    // The first byte of the manifest's block digest, which only the state digest covers.
    damaged["selex changes 1\n".len() + 32 + 2 + 8] ^= 1;
    fs::write(&header_path, damaged).unwrap();
    workspace.assert_error(&load("--replica 0"), "not the state that the cluster was created with");
    fs::write(&header_path, header).unwrap();
    for replica in 0..4 {
        workspace.run_command(&load(&format!("--replica {replica} --worker 2")));
    }
    // The other processes do not read the buckets of these workers, and coordinators read none.
    remove_unneeded_files(&workspace);
    for replica in 0..4 {
        workspace.run_command(&load(&format!("--replica {replica} --worker 1")));
    }
    list_bucket_files(&workspace).for_each(|path| fs::remove_file(path).unwrap());
    for replica in 0..4 {
        workspace.run_command(&load(&format!("--replica {replica}")));
    }
    let _cluster = workspace.start_cluster();
    assert_eq!(get_margins(&workspace), expected);
    assert_eq!(provide_token(&workspace.get_path("cluster/clients/prices.token")).unwrap(), token);
    Deposits::start(&workspace).finish();
    workspace.assert_error("backup --output backup --update", "use a new directory");
}

fn list_bucket_files(workspace: &Workspace) -> impl Iterator<Item = PathBuf> {
    let entries = ["backup/objects", "cluster/changes"]
        .map(|name| fs::read_dir(workspace.get_path(name)).unwrap());
    let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.ends_with("changes.bin"))
}

/// Removes the files of the buckets of which the workers numbered 2 have all three copies.
fn remove_unneeded_files(workspace: &Workspace) {
    let snapshot =
        Backup::open(&workspace.get_path("backup"), None).unwrap().checkpoint().snapshot.clone();
    let open_store = |replica| {
        let process = selex_config::ProcessId::worker(ReplicaId(replica), selex_types::WorkerId(2));
        workspace.open_process_store(process)
    };
    let stores = [0, 1, 2, 3].map(open_store);
    let has_all_copies = |entry: &selex_types::ObjectEntry| {
        let stores = stores.iter().filter(|store| store.get_digests(&[entry.key()])[0].is_some());
        !entry.object.is_shared() && stores.count() == 3
    };
    let get_prefix = |entry: selex_types::ObjectEntry| {
        format!("{:05}", selex_types::get_bucket(entry.object, snapshot.bucket_count()).0)
    };
    let prefixes =
        BTreeSet::from_iter(snapshot.iter_objects().filter(has_all_copies).map(get_prefix));
    assert!(!prefixes.is_empty());
    for path in list_bucket_files(workspace) {
        if prefixes.contains(&path.file_name().unwrap().to_str().unwrap()[..5]) {
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn continuous_backup_ends_if_the_replicas_refuse_its_key() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let command = "backup --output backup --interval 1 --key-file cluster/clients/prices.key";
    workspace.assert_error(command, "administrator");
}
