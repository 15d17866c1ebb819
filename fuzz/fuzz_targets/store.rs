//! The journals of both stores. It syncs files, so set `TMPDIR` to a tmpfs.

#![no_main]

use selex_store::fuzzing::{check_checkpoint_journal, check_object_journal};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_object_journal(tempfile::tempdir().unwrap().path(), bytes);
    check_checkpoint_journal(tempfile::tempdir().unwrap().path(), bytes);
});
