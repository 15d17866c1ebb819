//! Recovery from mutated journals, with and without valid checksums.

use std::path::Path;

use proptest::test_runner::{Config, TestRunner};
use selex_testing::{create_config, generate_mutation};
use tempfile::tempdir;

use super::checkpoints::create_genesis;
use super::disk;
use super::objects::{create_key, create_object, open_store};
use crate::CheckpointStore;
use crate::fuzzing::{check_checkpoint_journal, check_object_journal};

/// Passes mutations of the first journal file in `directory` to `check_journal`.
fn check_mutations(directory: &Path, check_journal: fn(&Path, &[u8])) {
    let journal = std::fs::read(&disk::list_files(directory, "journal")[0]).unwrap();
    let mut runner = TestRunner::new(Config { cases: 128, ..create_config() });
    let result = runner.run(&generate_mutation(), |mutation| {
        check_journal(tempdir().unwrap().path(), &mutation.apply_to(&journal));
        Ok(())
    });
    result.unwrap();
}

#[test]
fn object_store_is_usable_after_any_mutation_of_its_journal() {
    let directory = tempdir().unwrap();
    let store = open_store(&directory);
    store.write_version(create_key(7, 1), &create_object(&[1, 1])).unwrap();
    store.write_version(create_key(7, 2), &create_object(&[1, 2])).unwrap();
    store.sync().unwrap();
    check_mutations(directory.path(), check_object_journal);
}

#[test]
fn mutated_checkpoint_is_damaged_or_certified() {
    let directory = tempdir().unwrap();
    CheckpointStore::open(directory.path()).unwrap().save(&create_genesis(4)).unwrap();
    check_mutations(directory.path(), check_checkpoint_journal);
}
