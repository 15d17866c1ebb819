//! Runs the command against four replica processes.

use std::process::Command;
use std::time::Duration;

use selex_config::ClusterDirectory;
use selex_replica::{LocalCluster, LocalClusterOptions};
use selex_types::ReplicaId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_accounts");

#[test]
fn transfers_are_atomic_and_survive_crashes() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("cluster");
    assert!(Command::new(PROGRAM).arg("init").arg(&path).status()?.success());
    let options = LocalClusterOptions { program: Some(PROGRAM.into()), ..Default::default() };
    let mut cluster = LocalCluster::start(ClusterDirectory::new(&path), options)?;
    cluster.wait_until_ready(Duration::from_secs(60))?;
    let call = |arguments: &str| {
        let output =
            Command::new(PROGRAM).arg("call").arg(&path).args(arguments.split(' ')).output();
        let output = output.expect("the program starts");
        let text = if output.status.success() { output.stdout } else { output.stderr };
        String::from_utf8_lossy(&text).trim().to_owned()
    };

    assert_eq!(call("alice open 1"), "0");
    assert_eq!(call("bob open 2"), "0");
    assert_eq!(call("bank deposit 1 100"), "100");
    assert_eq!(call("alice transfer 1 2 30"), "70");
    assert!(call("alice transfer 1 2 71").contains("amount 71 exceeds balance 70"));
    assert!(call("bob transfer 1 2 1").contains("does not own account 1"));
    assert!(call("bob deposit 2 1").contains("is not the bank"));

    cluster.kill(ReplicaId(0))?;
    assert_eq!(call("bob open 3"), "0");
    assert_eq!(call(&format!("bank deposit 3 {}", u64::MAX)), u64::MAX.to_string());
    assert!(call("alice transfer 1 3 1").contains("account 3 would overflow"));

    (0..4).try_for_each(|replica| cluster.restart(ReplicaId(replica)))?;
    cluster.wait_until_ready(Duration::from_secs(60))?;
    assert_eq!([call("alice get-balance 1"), call("bob get-balance 2")], ["70", "30"]);
    Ok(())
}
