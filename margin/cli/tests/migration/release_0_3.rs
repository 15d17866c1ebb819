//! The data that `create_release_0_3.sh` wrote.

use crate::rounds;

const RELEASE: &str = "0.3";

rounds::define_tests!(RELEASE, 92, 89, 87);

#[test]
fn keys_are_found_in_every_node_of_a_grown_table_and_for_each_portfolio_that_used_them() {
    let keys = ["A1", "B1"].map(|portfolio| ("deposit-1", portfolio, "500.00"));
    rounds::check_grown_table(RELEASE, &keys);
}
