//! The data that `create_release_0_4.sh` wrote.

use crate::{lock_addresses, read_old_reply, rounds, unpack_fixture};

const RELEASE: &str = "0.4";

rounds::define_tests!(RELEASE, 118, 107, 103);

#[test]
fn keys_are_found_in_every_node_of_a_grown_table() {
    rounds::check_grown_table(RELEASE, &[]);
}

#[test]
fn archivers_get_identifiers_after_the_activation() {
    rounds::check_carried_over_archivers(RELEASE);
}

/// The replicas execute round 3 again from their agreement logs.
#[test]
fn requests_whose_rules_have_changed_keep_their_outcomes() {
    let (workspace, _lock) = (unpack_fixture(RELEASE), lock_addresses(RELEASE));
    workspace.run_command("migrate");
    let _cluster = workspace.start_cluster();
    for round in 1..=3 {
        let reply =
            workspace.call_operation(&format!("--key-file firm-60{round}.key get_margin U{round}"));
        assert_eq!(reply["margin"]["collateral"], "50.00");
        assert_eq!(
            workspace.call_operation(&format!("get_positions V{round}"))["owner"],
            800 + round
        );

        let reply = workspace.call_operation(&format!(
            "--idempotency-key unregistered-{round} open_portfolio U{round} --owner id:60{round}"
        ));
        let expected = read_old_reply(&workspace, &format!("unregistered_opening_{round}"));
        assert_eq!(reply["sequence"], expected["sequence"]);

        let call = format!("call --timeout 60 --key-file firm-70{round}.key");
        workspace.run_command(&format!("{call} get_margin Q{round}"));
        workspace.assert_error(&format!("{call} open_portfolio S{round}"), "quota");
        for portfolio in ["R", "S"] {
            workspace
                .assert_error(&format!("call get_margin {portfolio}{round}"), "does not exist");
        }
    }
}
