//! A client whose replicas have host names.

use crate::clocks::build_library;
use crate::common::{ChildGuard, Workspace, wait_until};

/// `hosts` are names that `resolver.c` knows.
fn assert_call_succeeds(hosts: [&str; 4], has_thread_limit: bool) {
    let workspace = Workspace::with_cluster("--replicas 4");
    let _cluster = workspace.start_cluster();
    let mut config = workspace.get_directory().load_cluster().unwrap();
    for (member, host) in config.membership.members.iter_mut().zip(hosts) {
        member.client_address = member.client_address.replace("127.0.0.1", host);
    }
    workspace.get_directory().save_cluster(&config).unwrap();
    let mut command = workspace.create_command("call --timeout 40 get_margin 0");
    command.env("LD_PRELOAD", build_library(&workspace, "resolver"));
    command.envs(has_thread_limit.then_some(("THREAD_LIMIT", "1")));
    let mut call = ChildGuard(command.stdout(std::process::Stdio::null()).spawn().unwrap());
    wait_until("the exit", || call.0.try_wait().unwrap().is_some());
    assert!(call.0.wait().unwrap().success());
}

#[test]
fn slow_lookups_only_delay_a_call() {
    assert_call_succeeds(["slow.test"; 4], false);
}

#[test]
fn pending_lookup_does_not_delay_the_exit() {
    assert_call_succeeds(["stuck.test", "a.test", "b.test", "c.test"], false);
}

#[test]
fn links_recover_from_a_thread_limit() {
    assert_call_succeeds(["a.test"; 4], true);
}
