//! The portfolios of each release are listed by owner once they are indexed.

use std::collections::BTreeMap;

use crate::{RESTORE, unpack_without_cluster};

#[test]
fn restored_book_of_each_release_is_listed_after_its_indexing() {
    for release in ["0.1", "0.2", "0.3", "0.4"] {
        let workspace = unpack_without_cluster(release);
        workspace.run_command(&format!("{RESTORE} --backup backup --source-cluster old"));
        let _cluster = workspace.start_cluster();
        workspace.run_command("call open_portfolio 987654 --owner id:100");
        workspace.assert_error("portfolios --owner id:100", "selex index-portfolios");
        assert!(workspace.run_command("index-portfolios").contains("Indexed"));
        assert!(workspace.run_command("index-portfolios").contains("already"));

        workspace.run_command("export --output current");
        let rows = std::fs::read_to_string(workspace.get_path("current/portfolios.csv")).unwrap();
        let mut counts = BTreeMap::<_, usize>::new();
        for row in rows.lines().skip(1) {
            *counts.entry(row.split(',').nth(1).unwrap()).or_default() += 1;
        }
        assert!(counts["100"] > 1, "{release}: {counts:?}");
        for owner in ["100", "101"] {
            let listing = workspace.run_command(&format!("portfolios --owner id:{owner}"));
            assert_eq!(listing.lines().count(), counts[owner], "{release}: {listing}");
        }
    }
}
