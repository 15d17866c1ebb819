//! The data that `create_release_0_5.sh` wrote.

use crate::{lock_addresses, rounds, unpack_fixture};

const RELEASE: &str = "0.5";

rounds::define_tests!(RELEASE, 104, 101, 99);

#[test]
fn keys_are_found_in_every_node_of_a_grown_table() {
    rounds::check_grown_table(RELEASE, &[]);
}

/// Revision 5 refuses some requests of each round, and the replicas execute round 3 again.
#[test]
fn requests_and_keys_keep_their_outcomes_across_the_activation() {
    let (workspace, _lock) = (unpack_fixture(RELEASE), lock_addresses(RELEASE));
    let cluster = workspace.start_cluster();
    workspace.wait_until_healthy();
    workspace.run_command("upgrade activate 5");
    drop(cluster);
    let _cluster = workspace.start_cluster();
    (1..=3).for_each(|round| rounds::assert_repeats_have_no_effect(&workspace, round));
    rounds::assert_same_portfolios(&workspace, 3);
    let reservation = "reserve_margin A3 --order-id O-4 --instrument ES --quantity 1 --price 3000";
    let output =
        workspace.create_command(&format!("call --as GSI {reservation}")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("outside_band"), "{output:?}");
    let sequence = &workspace.call_operation("get_market")["sequence"];
    workspace.run_command(&format!("archive --output archive --until-sequence {sequence}"));
    let output = workspace.run_command("audit --archive archive --backup backup");
    assert!(output.contains("every outcome matches"), "{output}");
}
