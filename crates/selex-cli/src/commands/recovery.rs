//! What the commands that read a backup or an archive have in common.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use selex_config::{ClusterConfig, ClusterDirectory};
use selex_operations::{
    Archive, Backup, LostObjectPolicy, RecoveredState, ReplayOptions, remove_scratch_directories,
};
use selex_service::ServiceFactory;
use selex_types::Sequence;

use crate::progress::Progress;
use crate::runtime::exit_on_signal;

#[derive(clap::Args)]
pub struct SourceArgument {
    /// Verify that the members in this directory's cluster.toml signed the backup or archive;
    /// `restore` copies its client keys too
    #[arg(long, value_name = "DIR")]
    source_cluster: Option<PathBuf>,
    /// Trust the members that the backup or archive itself names, which detects damage but no forgery
    #[arg(long)]
    pub skip_origin_check: bool,
}

/// For a command that has no `--cluster`, so that the selected cluster is the source.
pub fn default_to_selected_cluster(source_cluster: clap::Arg) -> clap::Arg {
    source_cluster.env("SELEX_CLUSTER")
}

impl SourceArgument {
    pub fn get_directory(&self) -> Option<ClusterDirectory> {
        self.source_cluster.as_ref().map(ClusterDirectory::new)
    }

    fn open_backup(&self, path: &Path) -> anyhow::Result<Backup> {
        Ok(Backup::open(path, self.load_trusted_cluster(path)?.as_ref())?)
    }

    pub fn open_archive(&self, path: &Path) -> anyhow::Result<Archive> {
        Ok(Archive::open(path, self.load_trusted_cluster(path)?.as_ref())?)
    }

    /// Opens both together, since each may be advancing. For the backup, it also trusts the memberships
    /// to which the archive leads.
    pub fn open_archived_backup(
        &self,
        archive_path: &Path,
        path: &Path,
    ) -> anyhow::Result<(Backup, Archive)> {
        let mut archive = self.open_archive(archive_path)?;
        self.load_trusted_cluster(path)?;
        let backup = archive.open_backup(path)?;
        archive.wait_for_sequence(backup.checkpoint().snapshot.position().sequence)?;
        Ok((backup, archive))
    }

    /// Returns the cluster file that verifies the backup or archive in `path`.
    fn load_trusted_cluster(&self, path: &Path) -> anyhow::Result<Option<ClusterConfig>> {
        if self.skip_origin_check {
            return Ok(None);
        }
        let describe_refusal = || {
            format!(
                "the origin of {} cannot be verified from its own files; pass --source-cluster with \
                 the directory of a cluster.toml that you trust, or --skip-origin-check to accept \
                 files that anyone could have forged",
                path.display()
            )
        };
        let directory = self.get_directory().with_context(describe_refusal)?;
        let config = directory.load_cluster()?;
        ensure!(
            directory.path().canonicalize().ok() != path.canonicalize().ok(),
            describe_refusal()
        );
        // This only explains a mistake: the signatures decide, also without that cluster file.
        if let Ok(actual) = ClusterDirectory::new(path).load_cluster() {
            ensure!(
                actual.id == config.id,
                "{} is of cluster {}, but {} has cluster {}; pass --source-cluster with the directory of the cluster that wrote it",
                path.display(),
                actual.id,
                directory.path().display(),
                config.id
            );
        }
        Ok(Some(config))
    }
}

/// The flags that `restore` shares with `load --backup`.
#[derive(clap::Args)]
pub struct RecoveryArguments {
    #[command(flatten)]
    pub source: SourceArgument,
    /// Also apply the requests after the backup from this archive, and check each outcome
    #[arg(long, value_name = "DIR")]
    pub archive: Option<PathBuf>,
    /// Where to keep the objects that those requests write [default: beside the cluster directory]
    #[arg(long, value_name = "DIR", requires = "archive")]
    scratch_directory: Option<PathBuf>,
    /// Leave out the objects that were already lost when the backup was taken
    #[arg(long)]
    omit_lost_objects: bool,
}

impl RecoveryArguments {
    /// Opens the backup in `path`, and the archive if one is given.
    pub fn open_sources(&self, path: &Path) -> anyhow::Result<(Backup, Option<Archive>)> {
        let Some(archive) = &self.archive else {
            return Ok((self.source.open_backup(path)?, None));
        };
        let (backup, archive) = self.source.open_archived_backup(archive, path)?;
        Ok((backup, Some(archive)))
    }

    /// Returns the state for the cluster in `cluster_path`.
    pub fn recover_state(
        &self,
        backup: Backup,
        archive: Option<&Archive>,
        until_sequence: Option<Sequence>,
        create_service: ServiceFactory,
        cluster_path: &Path,
    ) -> anyhow::Result<RecoveredState> {
        let Some(archive) = archive else { return Ok(RecoveredState::from_backup(backup)?) };
        let parent = selex_replica::StagingDirectory::find_scratch_parent(cluster_path)?;
        let scratch_directory = self.scratch_directory.as_deref().unwrap_or(&parent);
        replay_archive(
            backup,
            &ReplayOptions { archive, until_sequence, create_service, scratch_directory },
        )
    }

    pub fn get_lost_object_policy(&self) -> LostObjectPolicy {
        if self.omit_lost_objects { LostObjectPolicy::Omit } else { LostObjectPolicy::Refuse }
    }
}

/// Runs [`RecoveredState::replay_archive`] with a progress bar. From then on, SIGINT and SIGTERM
/// remove its scratch directory before they end the process.
pub fn replay_archive(backup: Backup, options: &ReplayOptions) -> anyhow::Result<RecoveredState> {
    exit_on_signal(remove_scratch_directories)?;
    let progress = Progress::new("requests");
    Ok(RecoveredState::replay_archive(backup, options, |done, total| {
        progress.set_counts(done, total)
    })?)
}

/// Says which outcomes a replay has checked.
pub fn describe_outcomes(state: &RecoveredState) -> String {
    let sequences: Vec<_> = state.iter_unchecked_sequences().map(|sequence| sequence.0).collect();
    if sequences.is_empty() {
        return "every outcome matches".into();
    }
    format!("requests {sequences:?} need an object that the backup lacks, and all others match")
}
