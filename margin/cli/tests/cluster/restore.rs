//! Restores that leave out later requests or lost objects.

use std::fs;

use selex_config::ProcessId;
use selex_operations::Backup;
use selex_replica::allocate_ports;
use selex_types::{Digest, ReplicaId, WorkerId};

use crate::backup::{
    complete_archive, delete_copy, delete_object, destroy_replicas, write_host_list,
};
use crate::common::Workspace;

const SOURCES: &str = "--backup backup --archive archive --source-cluster source";

#[test]
fn restore_to_an_earlier_request_keeps_later_revocations_keys_and_roles() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    drop(crate::backup::start_unattached_archiver(&workspace));
    workspace.run_command(&format!("client update 100 --object-quota {}", u64::MAX));
    workspace.run_command("client add 5000 --new-key-file old.key");
    workspace.run_command("backup --output backup");
    complete_archive(&workspace);
    workspace.run_command("client revoke 100");
    workspace.run_command("client update 101 --roles firm,suspended");
    workspace.run_command("client rekey 5000 --new-key-file new.key");
    workspace.run_command("client add 5001 --new-key-file added.key");
    complete_archive(&workspace);
    drop(cluster);
    destroy_replicas(&workspace);
    fs::write(workspace.get_path(format!("archive/{:020}.history", 4)), "damaged").unwrap();

    write_host_list(&workspace);
    let restore =
        format!("restore {SOURCES} --until-sequence 3 --accept-loss-after 3 --hosts hosts.toml");
    let output =
        workspace.run_command(&format!("{restore} --cluster other --omit-later-access-changes"));
    assert_eq!(output.matches("Omitted the later request").count(), 4, "{output}");
    let output = workspace.create_command(&restore).output().unwrap();
    let [output, warnings] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.contains(r#"Omitted the later request 8: {"command":"add_client""#), "{output}");
    assert!(output.contains("Kept only the roles of the later request 6"), "{output}");
    assert!(warnings.contains("4.history is invalid"), "{warnings}");
    for replica in 0..4 {
        // The state digest in `genesis.toml` replaces the source cluster.
        workspace
            .run_command(&format!("load --replica {replica} --backup backup --archive archive"));
    }
    let _cluster = workspace.start_cluster();
    workspace.call_operation("--key-file new.key open_portfolio 700");
    workspace.assert_error("call --key-file old.key get_margin 700", "unauthorized");
    workspace.assert_error("call --as firm-100 get_margin 0", "unauthorized");
    workspace.assert_error("call --as firm-101 get_margin 1", "suspended");
}

#[test]
fn restore_names_omitted_objects_and_repeats_no_request_whose_key_they_had() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    let keyed_deposit = "call adjust_collateral 51 --amount 7 --idempotency-key first";
    workspace.run_command(keyed_deposit);
    workspace.run_command("backup --output intact");
    drop(cluster);
    // A restored cluster has no requests to execute again, which would rebuild the tables.
    destroy_replicas(&workspace);
    workspace.run_command(
        "restore --backup intact --source-cluster source --replicas 4 --accept-loss-after 0",
    );
    fs::remove_dir_all(workspace.get_path("source")).unwrap();
    let [lost, parent] =
        ["52", "51"].map(|name| selex_margin::get_portfolio_object(&name.parse().unwrap()));
    let table = selex_types::ObjectId::table(parent, Digest::ZERO).get_root_node();
    let backup = Backup::open(&workspace.get_path("intact"), None).unwrap();
    let mut entries = backup.checkpoint().snapshot.iter_objects();
    let index = entries.find(|entry| entry.object.is_key_index_node()).unwrap().object;
    [lost, table, index].into_iter().for_each(|object| delete_object(&workspace, object));

    let cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.assert_error("backup --output backup", "lacks the objects");
    workspace.assert_error(keyed_deposit, "lost");
    workspace.assert_error("call adjust_collateral 52 --amount 7", "lost");
    workspace.assert_error("call get_margin 52", "lost");
    let deposit = workspace.call_operation("adjust_collateral 51 --amount 9");
    complete_archive(&workspace);
    drop(cluster);
    destroy_replicas(&workspace);

    let output = workspace.run_command(&format!("audit {SOURCES}"));
    assert!(output.contains("every outcome matches"), "{output}");
    workspace.assert_error(
        &format!("restore {SOURCES} --replicas 4 --accept-loss-after 0"),
        "--omit-lost-objects",
    );
    let output = workspace.run_command(&format!(
        "restore {SOURCES} --replicas 4 --accept-loss-after 0 --omit-lost-objects"
    ));
    for expected in [
        format!("lost portfolio {lost}."),
        format!("of portfolio {parent};"),
        format!("lost table {index},"),
    ] {
        assert!(output.contains(&expected), "{output}");
    }
    let _cluster = workspace.start_cluster();
    workspace.assert_error(keyed_deposit, "may have used the idempotency key");
    assert_eq!(workspace.call_operation("get_margin 51")["margin"], deposit["margin"]);
    workspace.call_operation("adjust_collateral 51 --amount 7 --idempotency-key second");
    workspace.assert_error("portfolios --as firm-102", "selex index-portfolios");
    workspace.run_command("index-portfolios");
    let listing = workspace.run_command("portfolios --as firm-102");
    assert_eq!(Vec::from_iter(listing.lines()).join(" "), "2 12 22 32 42 62 72 82 92");
}

/// Sends `transfer`, which names the portfolios 50 and 51 and changes neither, and then loses every copy
/// of portfolio 50. The coordinators keep the receipts, and usually no checkpoint covers the request.
fn assert_other_portfolio_survives(transfer: impl Fn(&Workspace)) {
    let workspace = Workspace::new();
    let replicas = "[[replicas]]\ncoordinator = '127.0.0.1'\nworkers = ['127.0.0.1']\n".repeat(4);
    let host_list = format!("[defaults]\nfirst_port = {}\n{replicas}", allocate_ports(32).unwrap());
    fs::write(workspace.get_path("hosts.toml"), host_list).unwrap();
    workspace.run_command("init --hosts hosts.toml");
    let mut config = workspace.get_directory().load_cluster().unwrap();
    config.parameters.checkpoint_interval_ms = 5000;
    workspace.get_directory().save_cluster(&config).unwrap();
    for replica in 0..4 {
        workspace.run_command(&format!("load --replica {replica}"));
        workspace.run_command(&format!("load --replica {replica} --worker 1"));
    }
    let mut cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    let lost_margin = workspace.call_operation("get_margin 50")["margin"].clone();
    // It returns just after a checkpoint.
    workspace.run_command("backup --output backup");
    transfer(&workspace);
    let keyed_deposit = "adjust_collateral 51 --amount 7 --idempotency-key deposit";
    let deposit = workspace.call_operation(keyed_deposit);

    let workers = [0, 1, 2, 3].map(|replica| ProcessId::worker(ReplicaId(replica), WorkerId(1)));
    let object = selex_margin::get_portfolio_object(&"50".parse().unwrap());
    for worker in workers {
        cluster.kill(worker).unwrap();
        delete_copy(&workspace, worker, object);
    }
    workers.into_iter().for_each(|worker| cluster.restart(worker).unwrap());
    let reply = workspace.call_operation("get_margin 51");
    assert_eq!(reply["margin"], deposit["margin"]);
    workspace.assert_error("call --timeout 60 get_margin 50", "lost");
    workspace.assert_error("backup --output partial", &format!("lacks the objects {object},"));
    let sequence = &reply["sequence"];
    workspace.run_command(&format!("archive --output archive --until-sequence {sequence}"));
    cluster.check_processes().unwrap();
    drop(cluster);
    destroy_replicas(&workspace);

    let output = workspace.run_command(&format!("audit {SOURCES}"));
    assert!(output.contains("every outcome matches"), "{output}");
    workspace.run_command(&format!("restore {SOURCES} --replicas 4 --accept-loss-after 0"));
    let _cluster = workspace.start_cluster();
    transfer(&workspace);
    workspace.call_operation(keyed_deposit);
    assert_eq!(workspace.call_operation("get_margin 50")["margin"], lost_margin);
    assert_eq!(workspace.call_operation("get_margin 51")["margin"], deposit["margin"]);
}

#[test]
fn rejected_transfer_loses_no_intact_portfolio_and_a_restore_returns_the_lost_one() {
    assert_other_portfolio_survives(|workspace| {
        let transfer = "transfer_position 51 50 --instrument 999999 --quantity 1";
        workspace.assert_error(&format!("call {transfer} --idempotency-key first"), "999999");
    });
}

#[test]
fn declined_transfer_loses_no_intact_portfolio_and_a_restore_returns_the_lost_one() {
    assert_other_portfolio_survives(|workspace| {
        let transfer = "transfer_position 50 51 --instrument 0 --quantity 1000000000";
        let arguments = format!("call {transfer} --idempotency-key first");
        let output = workspace.create_command(&arguments).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stdout).contains("insufficient_position"),
            "{output:?}"
        );
    });
}
