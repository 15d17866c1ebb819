//! `init`, `up`, `call` and `status`, as a new user runs them.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use selex_config::ProcessId;
use selex_replica::{check_readiness, get_metrics};
use selex_types::ReplicaId;

use crate::common::{ChildGuard, Workspace, wait_until};

fn start_up_command(workspace: &Workspace) -> ChildGuard {
    let mut up = ChildGuard(workspace.create_command("up").stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(up.0.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("The cluster is ready")));
    up
}

fn count_listening_replicas(workspace: &Workspace) -> usize {
    let members = workspace.get_directory().load_cluster().unwrap().membership.members;
    members.iter().filter(|member| TcpStream::connect(&member.client_address).is_ok()).count()
}

#[test]
fn up_serves_every_operation_and_interrupt_leaves_no_process() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let mut up = start_up_command(&workspace);
    let call = |arguments| workspace.call_operation(arguments);
    assert_eq!(call("--as firm-100 open_portfolio 500")["owner"], 100);
    assert_eq!(call("adjust_collateral 500 --amount 1000000000")["status"], "applied");
    assert_eq!(call("update_prices 1=5000 2=7000")["price_version"], 1);
    let trade = "book_trade 500 --trade-id 1 --instrument 1 --quantity -10 --price 5000";
    assert_eq!(call(trade)["status"], "applied");
    assert_eq!(call(trade)["status"], "duplicate_trade");
    assert_eq!(call("check_order 500 --instrument 2 --quantity 1")["would_pass"], true);
    assert_eq!(call("get_positions 500")["lots"][0]["quantity"], -10);
    assert_eq!(call("transfer_position 500 0 --instrument 1 --quantity -10")["status"], "applied");
    assert_eq!(call("get_margin 500")["margin"]["requirement"], 0);
    assert_eq!(call("get_group_margin 0 1 500")["sequence"], 10);
    workspace.wait_for_status("a checkpoint", |status| status["stable_sequence"] == 10);
    workspace.wait_until_healthy();
    assert!(workspace.run_command("status").contains("healthy"));

    kill_process(Pid::from_child(&up.0), Signal::INT).unwrap();
    assert!(up.0.wait().unwrap().success());
    assert_eq!(count_listening_replicas(&workspace), 0);
    workspace.assert_error("status", "not known to accept requests");
    workspace.assert_error("call --timeout 1 get_margin 0", "it was not sent");
}

#[test]
fn processes_end_when_up_is_killed() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let up = start_up_command(&workspace);
    assert_eq!(count_listening_replicas(&workspace), 4);
    drop(up);
    wait_until("the replicas to exit", || count_listening_replicas(&workspace) == 0);
}

#[test]
fn lone_replica_is_unready_and_refuses_fault_injection() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let (directory, replica) = (workspace.get_directory(), ReplicaId(0));
    let address = directory.load_metrics_address(ProcessId::coordinator(replica)).unwrap().unwrap();
    let _process = workspace.start_process("replica --replica 0");
    wait_until("the metrics", || get_metrics(&address).is_ok());
    let metrics = get_metrics(&address).unwrap();
    assert!(metrics.contains("\nselex_ready 0\n"), "{metrics}");
    assert!(metrics.contains("\nselex_ordered_request_total 0\n"), "{metrics}");
    let reasons = check_readiness(&address).unwrap_err().to_string();
    assert!(reasons.contains("not voting; 0 peers are connected"), "{reasons}");
    let error = selex_replica::set_faults(&directory, replica, Default::default()).unwrap_err();
    assert!(format!("{error:#}").contains("without --enable-fault-injection"), "{error:#}");
}
