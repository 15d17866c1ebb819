//! `selex restore`: creates a new cluster from a backup.

use std::path::{Path, PathBuf};

use selex_config::{ClusterConfig, ClusterDirectory};
use selex_operations::{Backup, restore_cluster};

use crate::Application;
use crate::connection::ClusterArgument;
use crate::progress::Progress;
use crate::topology::{TopologyArguments, print_next_steps};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `selex backup` wrote
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    source: SourceArgument,
    #[command(flatten)]
    topology: TopologyArguments,
}

#[derive(clap::Args)]
pub struct SourceArgument {
    /// Verify against this directory's cluster.toml, which also detects a forgery; `restore` copies
    /// its client keys too [default: the cluster.toml within the backup or archive]
    #[arg(long, value_name = "DIR")]
    source_cluster: Option<PathBuf>,
}

impl SourceArgument {
    fn get_directory(&self) -> Option<ClusterDirectory> {
        self.source_cluster.as_ref().map(ClusterDirectory::new)
    }

    pub fn load_cluster(&self) -> anyhow::Result<Option<ClusterConfig>> {
        Ok(self.get_directory().map(|directory| directory.load_cluster()).transpose()?)
    }

    pub fn open_backup(&self, path: &Path) -> anyhow::Result<Backup> {
        Ok(Backup::open(path, self.load_cluster()?.as_ref())?)
    }
}

pub fn run_command<A: Application>(
    Arguments { backup, cluster, source, topology }: Arguments,
) -> anyhow::Result<()> {
    let (backup, topology) = (source.open_backup(&backup)?, topology.create_topology()?);
    let (directory, key_source) = (cluster.get_directory(), source.get_directory());
    let progress = Progress::new("objects");
    let report_progress = |done, total| progress.set_counts(done, total);
    restore_cluster(&backup, directory.path(), &topology, key_source.as_ref(), report_progress)?;
    drop(progress);

    let (path, snapshot) = (directory.path().display(), &backup.checkpoint().snapshot);
    let (sequence, root) = (snapshot.position().sequence, snapshot.root());
    println!("Created {path} from the state as of request {sequence}, with the root {root}.");
    println!("Clients keep their keys, and need the new {path}/cluster.toml.");
    print_next_steps(A::NAME, &directory, &topology, "load --backup DIR");
    Ok(())
}
