//! The data that `create_release_0_3.sh` wrote.

use selex_store::HistoryStore;
use selex_types::{HistoryWrite, OutcomeFingerprint, Sequence};

use crate::{lock_addresses, rounds, unpack_fixture};

const RELEASE: &str = "0.3";

rounds::define_tests!(RELEASE, 92, 89, 87);

#[test]
fn keys_are_found_in_every_node_of_a_grown_table_and_for_each_portfolio_that_used_them() {
    let keys = ["A1", "B1"].map(|portfolio| ("deposit-1", portfolio, "500.00"));
    rounds::check_grown_table(RELEASE, &keys);
}

/// Each entry is the record of a crash in a request after the fixture's stable checkpoint.
#[test]
fn abort_that_no_checkpoint_covers_is_refused_before_anything_changes() {
    for (release, sequence, entry) in
        [("0.2", 100, 0x169a_95aa_fd8a_117c_u64), ("0.3", 7100, 0xf20c_b492_5850_bef0)]
    {
        let (workspace, _lock) = (unpack_fixture(release), lock_addresses(release));
        let log_path = workspace.get_path("cluster/replica-2/data/crashed-requests");
        let hash_files = || {
            let script = "find cluster -type f -print0 | sort -z | xargs -0 cksum";
            let mut command = std::process::Command::new("sh");
            command.args(["-c", script]).current_dir(workspace.get_path("")).output().unwrap()
        };
        std::fs::write(&log_path, entry.to_le_bytes()).unwrap();
        let (expected, message) = (hash_files(), format!("may have aborted request {sequence},"));
        assert!(!expected.stdout.is_empty());
        for arguments in ["migrate", "up", "replica --replica 2"] {
            workspace.assert_error(arguments, &message);
        }
        assert_eq!(hash_files(), expected);
        // This names no request after the checkpoint.
        std::fs::write(&log_path, (entry + 8).to_le_bytes()).unwrap();
        workspace.run_command("migrate");
        let _cluster = workspace.start_cluster();
        workspace.wait_until_healthy();
    }
}

/// The request would get `OutcomeLost`, so a restore would apply what its caller saw rejected.
#[test]
fn rejection_for_a_lost_object_that_no_checkpoint_covers_is_refused() {
    let (workspace, _lock) = (unpack_fixture(RELEASE), lock_addresses(RELEASE));
    let record_rejection = |sequence| {
        let (sequence, checksum) = (Sequence(sequence), u32::from_le_bytes(*b"lost"));
        let fingerprints = vec![OutcomeFingerprint { sequence, checksum, is_success: None }];
        let path = workspace.get_path("cluster/replica-2/data/history");
        let (store, _) = HistoryStore::open(&path).unwrap();
        store.write(&HistoryWrite { fingerprints, ..HistoryWrite::default() }).unwrap();
    };
    record_rejection(1);
    workspace.run_command("migrate");
    record_rejection(7100);
    for arguments in ["migrate", "up", "replica --replica 2"] {
        workspace.assert_error(arguments, "has rejected request 7100 for a lost object");
    }
}
