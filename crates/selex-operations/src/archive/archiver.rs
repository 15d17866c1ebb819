//! Follows a cluster's history, and appends a file whenever a checkpoint certifies more of it.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use selex_config::ClusterDirectory;
use selex_filesystem::{lock_directory, sync_open_directory, touch_file};
use selex_types::{ArchivedRange, CheckpointHeader, HistoryPosition, Rules, Sequence};
use tempfile::TempPath;

use super::Attachment;
use super::history_file::{
    FORMAT, HistoryHeader, HistoryReader, get_file_path, list_history_files,
};
use super::identity::{ArchiveIdentity, get_identity_path};
use super::superseding::DivergedFiles;
use crate::RemoteCluster;
use crate::datasets::{find_activated_content, get_dataset_path};
use crate::error::{OperationError, Result};
use crate::file::{ValueWriter, list_files};
use crate::remote::{HistoryDownloader, NextCheckpoints, RecordSink};
use crate::trust::{TrustAnchor, create_cluster_config, verify_trust};

const TEMPORARY_EXTENSION: &str = "partial";
/// After this many attempts without a certificate that the last file verifies, the cluster's current
/// one is used. Replicas that joined under release 0.2 have none of earlier epochs.
const MAX_CERTIFICATE_ATTEMPT_COUNT: u32 = 20;

/// A file that is being written, and is removed unless it is published.
struct PartialFile {
    path: TempPath,
    writer: ValueWriter,
}

impl PartialFile {
    fn finish(self) -> Result<TempPath> {
        self.writer.finish().map(|()| self.path)
    }
}

impl RecordSink for PartialFile {
    fn add_link(&mut self, link: &[u8]) -> Result<()> {
        self.writer.write_value(&link)
    }
}

/// The only writer of an archive.
pub struct Archiver {
    cluster: RemoteCluster,
    directory: PathBuf,
    /// The locked directory.
    handle: File,
    /// The last request before the first file.
    base_sequence: Sequence,
    position: HistoryPosition,
    /// Those at `position`.
    rules: Rules,
    /// The archive began before archivers had identities.
    began_unnamed: bool,
    attachment: Option<Attachment>,
    /// This process has written a file, or found the archive up to date.
    has_continued: bool,
    certificate_attempt_count: u32,
    superseded: Option<ArchivedRange>,
    /// That of the last file. The cluster file may have a much later membership.
    anchor: TrustAnchor,
    downloader: HistoryDownloader,
}

impl Archiver {
    /// Resumes the archive in `directory`, or starts one at the cluster's current checkpoint.
    pub async fn open(cluster: &RemoteCluster, directory: &Path) -> Result<Self> {
        Self::open_in_revision(cluster, directory, 0).await
    }

    /// Like [`Self::open`], but a new archive waits for a checkpoint with at least the revision of this
    /// number. One that starts before the activation of revision 5 would count as the unnamed archiver.
    pub async fn open_in_revision(
        cluster: &RemoteCluster,
        directory: &Path,
        min_revision: u8,
    ) -> Result<Self> {
        let handle = lock_directory(directory).map_err(|error| match error {
            TryLockError::WouldBlock => OperationError::ArchiveLocked { path: directory.into() },
            TryLockError::Error(cause) => OperationError::from_io("open", directory)(cause),
        })?;
        for path in list_files(directory, TEMPORARY_EXTENSION)? {
            fs::remove_file(&path).map_err(OperationError::from_io("remove", &path))?;
        }
        let paths = list_history_files(directory)?;
        let checkpoint = match paths.last() {
            Some(path) => resume_archive(cluster, directory, path)?,
            None => start_archive(cluster, directory, &handle, min_revision).await?,
        };
        let position = HistoryPosition::from_manifest(&checkpoint.manifest);
        let anchor = TrustAnchor::from_checkpoint(cluster.id(), &checkpoint);
        let (cluster, downloader) = (cluster.clone(), HistoryDownloader::new(cluster));
        let first_reader = paths.iter().find_map(|path| HistoryReader::open(path).ok());
        let first_header = first_reader.as_ref().map(|reader| &reader.header);
        let base_sequence = first_header.map_or(position, |header| header.base).sequence;
        let first_checkpoint = first_header.map_or(&checkpoint, |header| &header.checkpoint);
        let began_unnamed = !first_checkpoint.manifest.control.rules.revision.has_archiver_table();
        // An earlier release, or an idle archive, lets a deletion by age take it.
        let own = ClusterDirectory::new(directory);
        if !own.get_cluster_path().exists() {
            own.save_cluster(&create_cluster_config(first_checkpoint, cluster.id()))?;
        }
        Ok(Self {
            cluster,
            directory: directory.into(),
            handle,
            base_sequence,
            position,
            rules: checkpoint.manifest.control.rules,
            began_unnamed,
            attachment: None,
            has_continued: paths.is_empty(),
            certificate_attempt_count: 0,
            superseded: None,
            anchor,
            downloader,
        })
    }

    /// The requests that are durably archived.
    pub fn get_range(&self) -> ArchivedRange {
        ArchivedRange { base: self.base_sequence, last: self.sequence() }
    }

    /// What the replicas last said about this archive as the unnamed one, if it may be that.
    pub fn attachment(&self) -> Option<Attachment> {
        self.attachment.filter(|_| self.may_be_unnamed())
    }

    /// Tells the replicas the archive's range, if it may be the unnamed one. [`Self::archive_records`]
    /// does that too, before it adds a file.
    pub async fn attach_unnamed(&mut self) {
        self.attachment = self.send_range().await;
    }

    /// The rules at the archive's end.
    pub(super) fn get_rules(&self) -> &Rules {
        &self.rules
    }

    pub(super) fn began_unnamed(&self) -> bool {
        self.began_unnamed
    }

    /// Returns whether this process has found no gap after the archive.
    pub fn has_continued(&self) -> bool {
        self.has_continued
    }

    /// Returns whether the archive's end may be ordered as its position. One before a gap would make the
    /// whole history count as unarchived.
    pub fn can_acknowledge(&self) -> bool {
        self.has_continued && self.rules.revision.has_archiver_table()
    }

    pub(super) fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn may_be_unnamed(&self) -> bool {
        self.began_unnamed && self.rules.may_have_unnamed_archiver()
    }

    fn send_range(&self) -> impl Future<Output = Option<Attachment>> + use<> {
        let (cluster, range) =
            (self.cluster.clone(), self.may_be_unnamed().then(|| self.get_range()));
        async move { Some(cluster.attach_archive(range?).await) }
    }

    /// Returns, once, the requests that were archived again because the cluster has lost outcomes of them.
    pub fn take_superseded_range(&mut self) -> Option<ArchivedRange> {
        self.superseded.take()
    }

    /// The last request that is durably archived.
    pub fn sequence(&self) -> Sequence {
        self.position.sequence
    }

    /// Archives the requests up to a later certified checkpoint, and returns whether there was one.
    /// It may be cancelled at any point.
    ///
    /// After [`OperationError::HistoryUnavailable`], [`OperationError::CertificateUnavailable`] or
    /// [`OperationError::DatasetUnavailable`] a later call may succeed.
    /// [`OperationError::HistoryDiscarded`] is a permanent gap.
    pub async fn archive_records(&mut self) -> Result<bool> {
        let base = self.position;
        let (attachment, offers) = tokio::join!(
            self.send_range(),
            self.downloader.collect_next_checkpoints(base.sequence),
        );
        self.attachment = attachment;
        let checkpoint = match self.select_checkpoint(offers?) {
            Err(error @ OperationError::CertificateUnavailable { .. }) => {
                self.certificate_attempt_count += 1;
                if self.certificate_attempt_count <= MAX_CERTIFICATE_ATTEMPT_COUNT {
                    return Err(error);
                }
                // A correct replica has reached the lowest offer.
                let recent = self.cluster.collect_offers().await?.headers.pop();
                Some(recent.filter(|header| header.sequence() > base.sequence).ok_or(error)?)
            }
            result => result?,
        };
        self.certificate_attempt_count = 0;
        let Some(checkpoint) = checkpoint else {
            self.has_continued = true;
            return Ok(false);
        };
        self.cluster.adopt_membership(checkpoint.membership());
        let mut header = HistoryHeader { base, checkpoint };
        let (certified_base, mut path) = self.download_file(&header).await?;
        let mut diverged = None;
        if certified_base != base {
            let files =
                DivergedFiles::find(&self.downloader, &self.directory, certified_base).await?;
            header.base = files.base;
            (_, path) = self.download_file(&header).await?;
            files.verify_replacement(&path)?;
            diverged = Some(files);
        }
        let rules = &header.checkpoint.manifest.control.rules;
        // Each activation changes the table for good.
        if rules.datasets != self.rules.datasets {
            self.archive_datasets(&path).await?;
        }
        if let Some(files) = diverged {
            files.rename_files(&self.handle)?;
            self.superseded =
                Some(ArchivedRange { base: header.base.sequence, last: base.sequence });
        }
        publish_file(path, &header, &self.directory, &self.handle)?;
        self.rules.clone_from(rules);
        (self.position, self.has_continued) = (header.get_end(), true);
        self.anchor = TrustAnchor::from_checkpoint(self.cluster.id(), &header.checkpoint);
        Ok(true)
    }

    /// Returns the cluster's position at the base of `header`, and an unpublished file with the records.
    async fn download_file(&self, header: &HistoryHeader) -> Result<(HistoryPosition, TempPath)> {
        let create_sink = || create_file(&self.directory, header);
        let download =
            self.downloader.download_records(header.base.sequence, header.get_end(), create_sink);
        let (certified_base, file) = download.await?;
        Ok((certified_base, file.finish()?))
    }

    /// Downloads the datasets that the records in the file at `path` have activated.
    async fn archive_datasets(&self, path: &Path) -> Result<()> {
        let mut reader = HistoryReader::open_unpublished(path)?;
        while let Some(records) = reader.read_link()? {
            for content in Vec::from_iter(records.iter().filter_map(find_activated_content)) {
                self.cluster.download_dataset(&self.directory, content, || {}).await?;
                // Files are deleted by age, and an earlier activation may have written this one.
                let path = get_dataset_path(&self.directory, content);
                touch_file(&path).map_err(OperationError::from_io("touch", &path))?;
            }
        }
        Ok(())
    }

    /// Returns the checkpoint of the next file, or `None` if the archive is up to date.
    fn select_checkpoint(&self, offers: NextCheckpoints) -> Result<Option<CheckpointHeader>> {
        let (after, epoch) = (self.sequence(), self.anchor.epoch());
        let has_correct_offer = offers.headers.len() >= self.cluster.get_quorums().weak();
        let is_valid = |header: &&CheckpointHeader| self.anchor.verify_checkpoint(header).is_ok();
        // A proof needs a checkpoint of every epoch, and no two files end at the same request. A late
        // checkpoint of one epoch can end at the same request as the only one of the next epoch.
        let starts_epoch = |header: &&CheckpointHeader| header.membership().epoch > epoch;
        let selected = offers.headers.iter().find(is_valid).map(|median| {
            let earlier = offers.headers.iter().filter(starts_epoch);
            let earlier = earlier.filter(|header| header.sequence() < median.sequence());
            earlier.filter(is_valid).min_by_key(|header| header.sequence()).unwrap_or(median)
        });
        match selected.cloned() {
            None if has_correct_offer => {
                Err(OperationError::CertificateUnavailable { after, epoch })
            }
            None if !offers.is_up_to_date => Err(OperationError::history_unavailable(after, 0)),
            header => Ok(header),
        }
    }
}

/// Writes a first file, which has a checkpoint and no records.
async fn start_archive(
    cluster: &RemoteCluster,
    directory: &Path,
    handle: &File,
    min_revision: u8,
) -> Result<CheckpointHeader> {
    if directory.join(crate::backup::CHECKPOINT_FILE_NAME).exists() {
        let cause = "it has a backup; archive into a directory of its own";
        return Err(OperationError::invalid_file(directory, cause));
    }
    let check_revision = |header: CheckpointHeader, _| async move {
        match header.manifest.control.rules.revision as u8 >= min_revision {
            true => Ok(header),
            false => Err(format!("the latest precedes the activation of revision {min_revision}")),
        }
    };
    let checkpoint = cluster.use_checkpoint(Sequence(0), check_revision).await?;
    // Its first acknowledgement would release the records between the earlier files and this checkpoint.
    let id = ArchiveIdentity::resolve(directory, ArchiveIdentity::load(directory)?.as_ref())?.id;
    if checkpoint.manifest.control.rules.archivers.find_entry(id).is_some() {
        let cause = format!(
            "it has no history file, but is archiver {id} in the latest checkpoint; put its newest \
             file back to continue without a gap, or run `archive --detach {id}` to start anew"
        );
        return Err(OperationError::invalid_file(directory, cause));
    }
    let (own, config) =
        (ClusterDirectory::new(directory), create_cluster_config(&checkpoint, cluster.id()));
    if own.get_cluster_path().exists() && own.load_cluster()? != config {
        let cause = "it has a cluster.toml but no history; archive into a directory of its own";
        return Err(OperationError::invalid_file(directory, cause));
    }
    own.save_cluster(&config)?;
    let base = HistoryPosition::from_manifest(&checkpoint.manifest);
    let header = HistoryHeader { base, checkpoint };
    publish_file(create_file(directory, &header)?.finish()?, &header, directory, handle)?;
    Ok(header.checkpoint)
}

/// The last file was verified when it was written, so its membership is trusted.
fn resume_archive(
    cluster: &RemoteCluster,
    directory: &Path,
    last_path: &Path,
) -> Result<CheckpointHeader> {
    let mut reader = HistoryReader::open(last_path)?;
    while reader.read_link()?.is_some() {}
    let header = reader.header;
    let membership = header.checkpoint.membership();
    let result = verify_trust(&header.checkpoint, cluster.id(), membership);
    result.map_err(|error| match ClusterDirectory::new(directory).load_cluster() {
        Ok(own) if own.id != cluster.id() => OperationError::ForeignArchive {
            path: directory.into(),
            actual: own.id,
            expected: cluster.id(),
        },
        _ => OperationError::invalid_file(last_path, error),
    })?;
    cluster.adopt_membership(membership);
    Ok(header.checkpoint)
}

fn create_file(directory: &Path, header: &HistoryHeader) -> Result<PartialFile> {
    let file =
        tempfile::NamedTempFile::with_suffix_in(format!(".{TEMPORARY_EXTENSION}"), directory);
    let path =
        file.map_err(OperationError::from_io("create a file in", directory))?.into_temp_path();
    let mut writer = ValueWriter::create(&path, FORMAT)?;
    writer.write_value(header)?;
    Ok(PartialFile { path, writer })
}

/// Durably gives a complete file its name.
fn publish_file(
    file: TempPath,
    header: &HistoryHeader,
    directory: &Path,
    handle: &File,
) -> Result<()> {
    // A deletion by age must not take these. The archive does not need to have or to write them.
    for path in [get_identity_path(directory), ClusterDirectory::new(directory).get_cluster_path()]
    {
        _ = touch_file(&path);
    }
    let path = get_file_path(directory, header.get_end().sequence);
    let result = file.persist(&path).map_err(Into::into).and_then(|()| sync_open_directory(handle));
    result.map_err(OperationError::from_io("create", &path))
}
