//! A backup that is kept up to date while its files and its cluster's members change.

use std::fs;

use clap::Parser;
use selex_cli::connection::AdministratorArguments;
use selex_types::Sequence;

use crate::backup::complete_archive;
use crate::common::Workspace;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
}

#[test]
fn update_repairs_a_dataset_that_is_missing_padded_or_overwritten() {
    let book = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/options");
    let workspace = Workspace::with_cluster(&format!("--replicas 4 --import {book}"));
    let _cluster = workspace.start_cluster();
    workspace.run_command("backup --output backup");
    let path = fs::read_dir(workspace.get_path("backup/datasets")).unwrap().next();
    let path = path.unwrap().unwrap().path();
    let expected = fs::read(&path).unwrap();
    for contents in [None, Some([&expected[..], &[0; 9]].concat()), Some(vec![0; expected.len()])] {
        contents.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        workspace.run_command("backup --output backup --update");
        assert!(fs::read(&path).unwrap() == expected);
    }
}

#[test]
fn running_command_and_restore_find_the_members_that_have_replaced_all_others() {
    let workspace = Workspace::with_cluster("--replicas 4");
    let cluster = workspace.start_cluster();
    workspace.run_command("archive --output archive --until-sequence 0");
    workspace.run_command("backup --output backup");
    let directory = workspace.get_path("cluster");
    let arguments = Arguments::parse_from(["selex", "--cluster", directory.to_str().unwrap()]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let remote = runtime.block_on(async { arguments.administrator.connect() }).unwrap();
    let _replacements = workspace.replace_all_replicas();
    drop(cluster);
    runtime.block_on(remote.fetch_checkpoint(Sequence(0))).unwrap();

    complete_archive(&workspace);
    let restore = "restore --backup backup --archive archive --skip-origin-check --cluster new \
                   --replicas 4 --accept-loss-after 0";
    workspace.assert_error(restore, "answer: 0, 1, 2, 3)");
}
