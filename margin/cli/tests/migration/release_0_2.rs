//! The data that `create_release_0_2.sh` wrote.

use crate::rounds;

const RELEASE: &str = "0.2";

#[test]
fn stopped_cluster_continues_with_everything_that_it_accepted_and_exports_it() {
    rounds::check_stopped_cluster(RELEASE);
}

#[test]
fn archive_is_audited_and_executed_again() {
    rounds::check_archive(RELEASE, 90, 86, 86);
}

#[test]
fn backup_is_restored_alone_and_with_the_archive() {
    rounds::check_backups(RELEASE);
}

#[test]
fn export_is_imported_under_its_margin_model() {
    rounds::check_export(RELEASE);
}
