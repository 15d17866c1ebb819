//! A firm follows the changes of its own portfolios.

use std::io::{BufRead, BufReader, read_to_string};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use selex_client::{Client, ClientOptions, QueryError};
use selex_config::ProcessId;
use selex_replica::{Faults, set_faults};
use selex_types::{ClientId, FeedPosition, Query, ReplicaId, Sequence, WorkerId};
use serde_json::{Value, json};

use crate::backup::{delete_copy, destroy_replicas, start_archiver};
use crate::common::deposits::Deposits;
use crate::common::gateway::Gateway;
use crate::common::{ChildGuard, TIMEOUT, Workspace, wait_until};

/// Follows the changes of firm 100, which owns portfolio 0.
fn start_watcher(workspace: &Workspace, arguments: &str) -> ChildGuard {
    let mut command = workspace.create_command(&format!("watch --as firm-100 {arguments}"));
    ChildGuard(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
}

fn iter_lines(watcher: &mut ChildGuard) -> impl Iterator<Item = Value> {
    let lines = BufReader::new(watcher.0.stdout.as_mut().unwrap()).lines();
    lines.map(|line| line.unwrap().parse().unwrap())
}

/// Returns the exit code and the standard error.
fn wait_for_exit(watcher: &mut ChildGuard) -> (Option<i32>, String) {
    wait_until("the watcher's exit", || watcher.0.try_wait().unwrap().is_some());
    (watcher.0.wait().unwrap().code(), read_to_string(watcher.0.stderr.take().unwrap()).unwrap())
}

/// Returns the deposit's sequence number.
fn make_deposit(workspace: &Workspace, portfolio: u32) -> u64 {
    let reply = workspace.call_operation(&format!("adjust_collateral {portfolio} --amount 7"));
    reply["sequence"].as_u64().unwrap()
}

/// Returns the sequence number and the `next_position` of firm 100's first change from `position` on.
fn read_next_change(workspace: &Workspace, position: &str) -> (u64, String) {
    let mut watcher = start_watcher(workspace, &format!("--from-position {position}"));
    let line = iter_lines(&mut watcher).find(|line| line["change"].is_object()).unwrap();
    (line["sequence"].as_u64().unwrap(), line["next_position"].as_str().unwrap().into())
}

fn find_position(message: &str) -> &str {
    message.split_whitespace().find(|word| word.contains('@')).unwrap().trim_end_matches('.')
}

fn read_changes(workspace: &Workspace, firm: u32, first: &Value, last: &Value) -> Vec<Value> {
    let command = format!("watch --as firm-{firm} --from-sequence {first} --until-sequence {last}");
    workspace.run_command(&command).lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn every_firm_sees_the_start_of_a_settlement_once_among_its_own_changes() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let first = make_deposit(&workspace, 0);
    let start =
        || workspace.call_operation("start_settlement --settlement-id 1")["sequence"].take();
    let (started, _repeated) = (start(), start());
    let last = make_deposit(&workspace, 0);
    let read_sequences = |firm, first: u64| {
        let changes = read_changes(&workspace, firm, &first.into(), &last.into());
        Value::from_iter(changes.iter().map(|line| line["sequence"].clone()))
    };
    assert_eq!(read_sequences(100, first), json!([first, started, last]));
    assert_eq!(read_sequences(101, first), json!([started]));
    assert_eq!(read_sequences(100, started.as_u64().unwrap() + 1), json!([last]));
}

#[test]
fn firm_sees_its_own_side_of_each_change_once_while_a_replica_lies() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let faults = Faults { wrong_result: true, ..Faults::default() };
    set_faults(cluster.directory(), ReplicaId(0), faults).unwrap();
    let mut watcher = start_watcher(&workspace, "");
    let mut messages = BufReader::new(watcher.0.stderr.take().unwrap()).lines();
    assert_eq!(messages.next().unwrap().unwrap(), "Watching as client 100 from request 2.");

    // Portfolio 0 belongs to firm 100, and portfolio 1 to firm 101.
    let keyed_deposit = "adjust_collateral 0 --amount 7 --idempotency-key first";
    let deposit = workspace.call_operation(keyed_deposit);
    workspace.call_operation(keyed_deposit);
    workspace.call_operation("adjust_collateral 1 --amount 8");
    workspace.call_operation("--as firm-100 get_margin 0");
    let withdrawal = "call adjust_collateral 0 --amount=-1000000000000000";
    assert_eq!(workspace.create_command(withdrawal).output().unwrap().status.code(), Some(3));
    let trade = workspace
        .call_operation("clear_trade 1 0 --trade-id T1 --instrument 3 --quantity 2 --price 100");

    let changes: Vec<Value> = iter_lines(&mut watcher).take(2).collect();
    let cluster_id = workspace.get_directory().load_cluster().unwrap().id;
    let create_line = |reply: &Value, change| {
        let position = format!("{}@{cluster_id}", reply["sequence"].as_u64().unwrap() + 1);
        json!({"sequence": reply["sequence"], "time_us": reply["time"], "change": change, "next_position": position})
    };
    let side = json!({"portfolio": 0, "amount": 7, "margin": deposit["margin"]});
    let expected_deposit =
        create_line(&deposit, json!({"operation": "adjust_collateral", "portfolios": [side]}));
    let create_trade = |side| {
        let change = json!({"operation": "clear_trade", "trade_id": "T1", "instrument": 3, "price": 100, "portfolios": [side]});
        create_line(&trade, change)
    };
    let sale =
        create_trade(json!({"portfolio": 0, "quantity": -2, "margin": trade["seller_margin"]}));
    assert_eq!(changes, [expected_deposit, sale]);

    // The records are now read from the disks.
    let replicas = [0, 1, 2, 3].map(ReplicaId);
    replicas.iter().for_each(|&replica| cluster.kill(replica).unwrap());
    replicas[1..].iter().for_each(|&replica| cluster.restart(replica).unwrap());
    let last = &trade["sequence"];
    assert_eq!(read_changes(&workspace, 100, &json!(1), last), changes);
    assert_eq!(read_changes(&workspace, 100, &json!(3), last), changes[1..]);
    let purchase =
        create_trade(json!({"portfolio": 1, "quantity": 2, "margin": trade["buyer_margin"]}));
    assert_eq!(read_changes(&workspace, 101, last, last), [purchase]);
    assert!(read_changes(&workspace, 102, &json!(1), last).is_empty());

    workspace.run_command("client revoke 101");
    workspace.assert_error("watch --as firm-101 --from-sequence 1", "unauthorized");
    workspace.assert_error("watch --as firm-101", "unauthorized");
}

/// Asserts that `watcher` starts after the request `last`, and reports a deposit that follows its
/// first line.
#[track_caller]
fn assert_feed_starts_after(workspace: &Workspace, watcher: &mut ChildGuard, last: u64) {
    let mut lines = iter_lines(watcher);
    let first_line = lines.next().unwrap();
    let position: FeedPosition = first_line["next_position"].as_str().unwrap().parse().unwrap();
    assert!(first_line["change"].is_null() && position.after.0 >= last, "{first_line}");
    let expected = make_deposit(workspace, 0);
    assert_eq!(lines.find(|line| line["change"].is_object()).unwrap()["sequence"], expected);
}

#[test]
fn feed_from_the_present_repeats_no_accepted_change() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    for _ in 0..4 {
        let last = make_deposit(&workspace, 0);
        let mut watcher = start_watcher(&workspace, "--from-position now");
        assert_feed_starts_after(&workspace, &mut watcher, last);
    }
}

#[test]
fn feed_that_opens_while_the_cluster_is_stopped_repeats_no_accepted_change() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut cluster = workspace.start_cluster();
    let last = make_deposit(&workspace, 0);
    let replicas = [0, 1, 2, 3].map(ReplicaId);
    replicas.iter().for_each(|&replica| cluster.kill(replica).unwrap());
    let mut watcher = start_watcher(&workspace, "--from-position now");
    replicas.iter().for_each(|&replica| cluster.restart(replica).unwrap());
    assert_feed_starts_after(&workspace, &mut watcher, last);
}

#[tokio::test]
async fn changes_of_another_firm_are_refused() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let key = workspace.get_directory().load_client_key("firm-101").unwrap().key;
    for administrator_key in [None, Some(key)] {
        let options = ClientOptions { administrator_key, ..ClientOptions::default() };
        let client = Client::open(&workspace.get_path("cluster"), options).unwrap();
        let query =
            Query::Changes { client: ClientId(100), after: Sequence(0), is_cluster_known: true };
        let result = client.query_replica(ReplicaId(0), query, TIMEOUT).await;
        assert!(matches!(result, Err(QueryError::Unauthorized { .. })), "{result:?}");
    }
}

#[test]
fn restored_cluster_refuses_a_position_of_its_source() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    make_deposit(&workspace, 1);
    workspace.run_command("backup --output backup");
    let lost_sequence = make_deposit(&workspace, 0);
    let (_, old_position) = read_next_change(&workspace, "1");
    workspace.assert_error("watch --as firm-100 --from-sequence 100", "has not ordered request");
    drop(cluster);
    destroy_replicas(&workspace);

    let output = workspace.run_command(
        "restore --backup backup --source-cluster source --replicas 4 --accept-loss-after 0",
    );
    let _cluster = workspace.start_cluster();
    let gateway = Gateway::start(&workspace, "firm-100", "");
    let assert_refused = |kind: &str, start: &str, expected_message: &str| {
        let (exit_code, message) =
            wait_for_exit(&mut start_watcher(&workspace, &format!("--from-{kind} {start}")));
        assert!(exit_code == Some(1) && message.contains(expected_message), "{message}");
        let (status, body) = gateway.get_page(&format!("/v1/changes?from_{kind}={start}"));
        assert!(status == 409 && body.contains(expected_message), "{status}: {body}");
    };
    assert_refused("sequence", &(lost_sequence + 1).to_string(), "this cluster was restored");
    assert_eq!(make_deposit(&workspace, 0), lost_sequence);
    assert_refused("sequence", &(lost_sequence + 1).to_string(), "this cluster was restored");
    assert_refused("sequence", &(lost_sequence + 1).to_string(), "that the next restore printed");
    assert_refused("position", &old_position, "not from this cluster");
    assert_eq!(read_next_change(&workspace, find_position(&output)).0, lost_sequence);
    for query in ["from_position=1@2", "from_position=1&from_sequence=1"] {
        assert_eq!(gateway.get_page(&format!("/v1/changes?{query}")).0, 400);
    }

    // Release 0.3 wrote no `restored_from`.
    let path = workspace.get_path("cluster/cluster.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.split_once("[[restored_from]]").unwrap().0).unwrap();
    let next = make_deposit(&workspace, 0);
    let command = format!("watch --as firm-100 --from-sequence {next} --until-sequence {next}");
    workspace.assert_error(&command, "this cluster was restored");
}

#[test]
fn firm_resumes_after_having_no_changes_for_longer_than_the_retention() {
    let workspace = Workspace::with_cluster("--replicas 4");
    workspace.set_history_retention(10);
    let _cluster = workspace.start_cluster();
    let mut watcher = start_watcher(&workspace, "--from-position 1");
    let first = make_deposit(&workspace, 0) + 1;
    let resumption =
        format!("watch --as firm-100 --from-sequence {first} --until-sequence {first}");
    wait_until("the release of the request after the firm's change", || {
        make_deposit(&workspace, 1);
        !workspace.create_command(&resumption).output().unwrap().status.success()
    });
    workspace.assert_error(&resumption, "no longer retain");
    watcher.0.kill().unwrap();

    let last_line = iter_lines(&mut watcher).last().unwrap();
    let sequence = make_deposit(&workspace, 0);
    let position = last_line["next_position"].as_str().unwrap();
    assert_eq!(read_next_change(&workspace, position).0, sequence);
}

#[test]
fn suspended_firm_gets_no_changes_until_it_is_reinstated() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let mut watcher = start_watcher(&workspace, "--from-sequence 1");
    make_deposit(&workspace, 0);
    let line = iter_lines(&mut watcher).next().unwrap();

    workspace.run_command("client update 100 --roles firm,suspended");
    let sequence = make_deposit(&workspace, 0);
    let (exit_code, message) = wait_for_exit(&mut watcher);
    assert!(exit_code == Some(1) && message.contains("unauthorized"), "{message}");
    assert_eq!(iter_lines(&mut watcher).next(), None);
    let gateway = Gateway::start(&workspace, "firm-100", "");
    assert_eq!(gateway.get_page("/v1/changes?from_sequence=1").0, 403);
    assert_eq!(gateway.get_page("/v1/changes").0, 403);

    workspace.run_command("client update 100 --roles firm");
    assert_eq!(read_next_change(&workspace, line["next_position"].as_str().unwrap()).0, sequence);
}

#[test]
fn sigterm_ends_a_watcher_whose_reader_is_blocked() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let mut watcher = start_watcher(&workspace, "--from-sequence 1");
    let deposits = Deposits::start(&workspace);
    // These lines exceed a pipe's 64 KiB.
    let expected_lines: Vec<_> =
        iter_lines(&mut start_watcher(&workspace, "--from-sequence 1")).take(400).collect();
    deposits.finish();
    let pipe = watcher.0.stdout.as_ref().unwrap();
    wait_until("a full pipe", || rustix::io::ioctl_fionread(pipe).unwrap() > 52 << 10);

    kill_process(Pid::from_child(&watcher.0), Signal::TERM).unwrap();
    let (exit_code, message) = wait_for_exit(&mut watcher);
    assert_eq!(exit_code, Some(0), "{message}");
    let lines: Vec<_> = iter_lines(&mut watcher).collect();
    assert_eq!(lines, expected_lines[..lines.len()]);
    let (next_sequence, _) = read_next_change(&workspace, find_position(&message));
    assert_eq!(next_sequence, expected_lines[lines.len()]["sequence"]);
}

#[test]
fn running_watcher_stores_a_new_membership() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let directory = selex_config::ClusterDirectory::new(workspace.get_path("firm"));
    directory.save_cluster(&workspace.get_directory().load_cluster().unwrap()).unwrap();
    let arguments = "watch --cluster firm --key-file cluster/clients/firm-100.key";
    let _watcher = ChildGuard(workspace.create_command(arguments).spawn().unwrap());
    workspace.wait_until_healthy();
    workspace.run_command("replace --replica 1 --output new");
    let _replacement = workspace.start_process("replica --cluster new --replica 1");
    wait_until("the stored membership", || {
        directory.load_cluster_for_client().unwrap().membership.epoch == 1
    });
}

#[test]
fn feed_and_archive_keep_a_certified_deposit_after_the_loss_of_its_portfolio_and_a_restart() {
    let workspace = Workspace::with_cluster("--replicas 4 --workers 1");
    let mut cluster = workspace.start_cluster();
    let _archiver = start_archiver(&workspace);
    let replicas = [0, 1, 2, 3].map(ReplicaId);
    let workers = replicas.map(|replica| ProcessId::worker(replica, WorkerId(1)));
    let sequence = json!(make_deposit(&workspace, 0));
    // Without workers, the next checkpoint is certified and not stable.
    workers.into_iter().for_each(|worker| cluster.kill(worker).unwrap());
    let expected = read_changes(&workspace, 100, &sequence, &sequence);
    assert_eq!(expected[0]["change"]["operation"], "adjust_collateral");
    replicas.into_iter().for_each(|replica| cluster.kill(replica).unwrap());
    let portfolio = selex_margin::get_portfolio_object(&"0".parse().unwrap());
    workers.into_iter().for_each(|worker| delete_copy(&workspace, worker, portfolio));
    replicas.into_iter().for_each(|replica| cluster.restart(replica).unwrap());

    let last = make_deposit(&workspace, 1);
    workspace.wait_for_status("the archiver", |status| {
        status["archivers"][0]["archived_sequence"].as_u64() >= Some(last)
    });
    assert_eq!(read_changes(&workspace, 100, &sequence, &sequence), expected);
    let files = std::fs::read_dir(workspace.get_path("archive")).unwrap();
    let paths = Vec::from_iter(files.map(|file| file.unwrap().path()));
    assert!(
        paths.iter().all(|path| path.extension().is_none_or(|it| it != "superseded")),
        "{paths:?}"
    );
}
