//! Changes to the client registry and the membership.

use selex_client::{Client, ClientOptions};
use selex_config::ClusterConfig;
use selex_types::{AdminCommand, ClientId, ReplicaId, SecretKey};

use crate::common::deposits::Deposits;
use crate::common::{TIMEOUT, Workspace, wait_until};

#[test]
fn clients_are_added_revoked_and_rekeyed() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.run_command("client add 5000 --new-key-file first.key");
    assert_eq!(workspace.call_operation("--key-file first.key open_portfolio 700")["owner"], 5000);
    workspace.assert_error("client add 5000 --new-key-file unused.key", "already registered");
    let arguments = "client add 5001 --name firm-5000 --new-key-file unused.key";
    workspace.assert_error(arguments, "another client has the name");
    assert!(!workspace.get_path("unused.key").exists());
    workspace.assert_error("client revoke 5000 --as firm-100", "error");
    workspace.call_operation("--key-file first.key get_margin 700");

    workspace.run_command("client revoke 5000");
    workspace.assert_error("call --key-file first.key get_margin 700", "unauthorized");
    let public_key = workspace.run_command("keygen second.key --client 5000");
    let arguments = format!("client rekey 5000 --public-key {public_key}");
    workspace.assert_error(&arguments, "add --reinstate");
    workspace.assert_error("call --key-file second.key get_margin 700", "unauthorized");
    workspace.run_command(&format!("{arguments} --reinstate"));
    workspace.call_operation("--key-file second.key get_margin 700");
    workspace.assert_error("call --key-file first.key get_margin 700", "unauthorized");
}

#[test]
fn changed_roles_and_weight_are_listed_and_in_force() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.assert_error("call --as firm-100 get_margin 1", "portfolio 1");
    workspace.assert_error("client update 100 --roles house", "expected one of");
    workspace.run_command("client update 100 --roles firm,clearing_house --weight 7");
    workspace.call_operation("--as firm-100 get_margin 1");

    let listing = workspace.run_command("client list --json");
    let clients = listing.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    let firm = { clients }.find(|client| client["name"] == "firm-100").unwrap();
    assert_eq!(firm["roles"], serde_json::json!(["firm", "clearing_house"]));
    assert_eq!([&firm["id"], &firm["weight"], &firm["object_quota"]], [100, 7, 10_000]);
    assert!(workspace.run_command("client list").contains("firm,clearing_house"));
}

#[test]
fn replacement_does_not_overwrite_the_directory_of_another_cluster() {
    let [workspace, other] = [(); 2].map(|()| Workspace::with_cluster("--replicas 4"));
    let output = other.get_path("cluster");
    std::fs::write(output.join("member.toml"), "").unwrap();
    let command = format!("replace --replica 1 --output {}", output.display());
    workspace.assert_error(&command, "another cluster");
}

#[test]
fn replica_is_replaced_under_load() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let deposits = Deposits::start(&workspace);
    deposits.wait_for_progress();
    workspace.wait_until_healthy();
    let output = workspace.run_command("replace --replica 1 --output new");
    assert!(output.contains("selex worker --cluster new --replica 1 --worker ID"), "{output}");
    let _replacement = workspace.start_process("replica --cluster new --replica 1");
    deposits.wait_for_progress();
    workspace.wait_for_status("the new epoch", |status| {
        status["epoch"] == 1 && status["faulty_count"] == 0
    });
    cluster.kill(ReplicaId(1)).unwrap();
    workspace.assert_error("replica --replica 1", "is not the key of replica 1 in epoch 1");

    // The new replica is now needed for every quorum.
    cluster.kill(ReplicaId(2)).unwrap();
    deposits.wait_for_progress();
    cluster.restart(ReplicaId(2)).unwrap();
    wait_until("readiness", || cluster.check_readiness().is_ok());

    // A restart of the original directory leaves the slot to its replacement.
    drop(cluster);
    let cluster = workspace.start_cluster();
    assert!(cluster.list_processes(ReplicaId(1)).is_empty());
    deposits.finish();
}

#[test]
fn mistaken_replacements_are_refused_and_stop_nothing() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let members = workspace.get_directory().load_cluster().unwrap().membership.members;
    let [mut repeated_address, mut mistyped_key] = [(); 2].map(|()| members[1].clone());
    repeated_address.key = SecretKey::generate().public_key();
    repeated_address.peer_address = members[3].peer_address.clone();
    mistyped_key.key = format!("02{:062}", 0).parse().unwrap();
    std::fs::create_dir(workspace.get_path("mistaken")).unwrap();
    for (member, expected) in [(repeated_address, "used twice"), (mistyped_key, "not a public key")]
    {
        std::fs::write(
            workspace.get_path("mistaken/member.toml"),
            toml::to_string(&member).unwrap(),
        )
        .unwrap();
        workspace.assert_error("replace --replica 1 --output mistaken", expected);
    }

    workspace.wait_until_healthy();
    cluster.kill(ReplicaId(2)).unwrap();
    workspace.assert_error("replace --replica 1 --output new", "replicas [2] are faulty");
    assert!(!workspace.get_path("new").exists());
    workspace.call_operation("get_margin 0");
    cluster.check_processes().unwrap();
    assert_eq!(workspace.get_status()["epoch"], 0);
}

#[test]
fn replacement_refuses_the_output_of_another_replacement() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    workspace.run_command("replace --replica 3 --output new");
    workspace.assert_error("replace --replica 3 --output new", "finished earlier");

    // An interrupted command has not written this file.
    std::fs::remove_file(workspace.get_path("new/cluster.toml")).unwrap();
    workspace.assert_error("replace --replica 2 --output new --force", "another replica");
    let hosts = "[[replicas]]\ncoordinator = \"127.0.0.9\"\n".repeat(4);
    std::fs::write(workspace.get_path("hosts.toml"), hosts).unwrap();
    workspace.assert_error("replace --replica 3 --output new --hosts hosts.toml", "other machines");
    assert_eq!(workspace.get_status()["epoch"], 1);
}

#[test]
fn replacement_by_the_current_member_fails_each_time() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let initial_config = workspace.get_directory().load_cluster().unwrap();
    let write_host_list = |key| {
        let keys = [(); 3].map(|()| SecretKey::generate().public_key()).into_iter().chain([key]);
        let format_entry =
            |key| format!("[[replicas]]\ncoordinator = \"127.0.0.9\"\nkeys = [\"{key}\"]\n");
        let text: String = keys.map(format_entry).collect();
        std::fs::write(workspace.get_path("hosts.toml"), text).unwrap();
    };
    let assert_refused = || {
        for _ in 0..2 {
            restore_cluster_file(&workspace, &initial_config);
            let command = "replace --replica 3 --hosts hosts.toml --output refused --force";
            workspace.assert_error(command, "already belongs to replica 3");
        }
        assert!(!workspace.get_path("refused").exists());
    };
    write_host_list(initial_config.membership.members[3].key);
    assert_refused();

    // The command's machine has not learned of the replacement.
    write_host_list(SecretKey::generate().public_key());
    workspace.run_command("replace --replica 3 --hosts hosts.toml --output new --force");
    assert_refused();

    write_host_list(initial_config.membership.members[3].key);
    let command = "replace --replica 3 --hosts hosts.toml --output retired --force";
    workspace.assert_error(command, "belongs to a former member");
}

#[test]
fn forced_replacement_creates_no_output_before_it_knows_the_current_members() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let command = "replace --replica 3 --output new --force --timeout 1";
    workspace.assert_error(command, "too few replicas reported the current members");
    assert!(!workspace.get_path("new").exists());
}

#[test]
fn commands_with_an_outdated_cluster_file_query_the_current_members() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let initial_config = workspace.get_directory().load_cluster().unwrap();
    workspace.wait_until_healthy();
    workspace.run_command("replace --replica 1 --output new");
    cluster.kill(ReplicaId(1)).unwrap();
    let _replacement = workspace.start_process("replica --cluster new --replica 1");
    workspace.wait_for_status("the new epoch", |status| {
        status["epoch"] == 1 && status["faulty_count"] == 0
    });
    for command in ["status", "logic show", "scrub"] {
        restore_cluster_file(&workspace, &initial_config);
        let output = workspace.run_command(command);
        assert!(!output.contains("unreachable") && !output.contains("unknown"), "{output}");
    }
}

/// Makes the cluster directory that of a machine which has learned nothing since `config`.
fn restore_cluster_file(workspace: &Workspace, config: &ClusterConfig) {
    workspace.get_directory().save_cluster(config).unwrap();
    let path = workspace.get_path("cluster/membership.toml");
    if path.exists() {
        std::fs::remove_file(path).unwrap();
    }
}

#[test]
fn interrupted_replacement_is_completed_while_the_cluster_needs_the_new_replica() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let initial_config = workspace.get_directory().load_cluster().unwrap();
    cluster.kill(ReplicaId(2)).unwrap();
    workspace.run_command("replace --replica 3 --output new --force");
    std::fs::remove_file(workspace.get_path("new/cluster.toml")).unwrap();
    workspace.get_directory().save_cluster(&initial_config).unwrap();
    workspace.run_command("replace --replica 3 --output new");
    let _replacement = workspace.start_process("replica --cluster new --replica 3");
    workspace.call_operation("get_market");
}

#[test]
fn client_list_and_backup_after_a_crash_of_all_include_the_last_accepted_write() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let directory = workspace.get_directory();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::open(directory.path(), options).unwrap();
    let identity = client.load_identity(&directory.get_client_key_path("administrator")).unwrap();
    let replicas = [0, 1, 2, 3].map(ReplicaId);
    for weight in 1001..1005 {
        // The write must be the first after a checkpoint.
        workspace.wait_for_status("a checkpoint", |status| {
            status["faulty_count"] == 0 && status["stable_sequence"] == status["applied_sequence"]
        });
        let update = AdminCommand::UpdateClient {
            client: ClientId(100),
            roles: None,
            weight: Some(weight),
            object_quota: None,
        };
        let accepted = runtime.block_on(client.call_admin(&identity, update)).unwrap();
        replicas.into_iter().for_each(|replica| cluster.pause(replica).unwrap());
        replicas.into_iter().for_each(|replica| cluster.kill(replica).unwrap());
        replicas.into_iter().for_each(|replica| cluster.restart(replica).unwrap());
        let output = format!("backup-{weight}");
        std::thread::scope(|scope| {
            scope.spawn(|| workspace.run_command(&format!("backup --output {output}")));
            let listing = workspace.run_command("client list --json");
            assert!(listing.contains(&format!("\"weight\":{weight}")), "no weight is {weight}");
        });
        let backup = selex_operations::Backup::open(&workspace.get_path(output), None).unwrap();
        assert!(backup.checkpoint().snapshot.position().sequence >= accepted.sequence);
    }
}
