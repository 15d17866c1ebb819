//! Creates a backup, and brings it up to date by fetching only the pages that have changed.
//!
//! Replacing the checkpoint file commits an update. Nothing that the previous one refers to is changed
//! before that, and no file is removed until afterwards.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, stream};
use selex_dataset::{CHUNK_BYTES, run_blocking};
use selex_filesystem::{create_directories, lock_directory, sync_directory};
use selex_replica::StagingDirectory;
use selex_types::{
    BucketId, CheckpointHeader, Digest, ObjectId, PartitionInfo, PatchPage, Sequence, Snapshot,
    StableCheckpoint, compute_object_digest, encode, get_bucket_partitions,
};

use super::bucket::{self, BucketFile, BucketWriter};
use super::{Backup, CHECKPOINT_FILE_NAME, CHECKPOINT_FORMATS, list_datasets};
use crate::datasets::{self, get_dataset_path};
use crate::error::{OperationError, Result};
use crate::file::{ValueWriter, list_entries};
use crate::trust::create_cluster_config;
use crate::{CheckpointReader, RemoteCluster};

/// Enough to keep the reader's window full while other buckets are being synced.
const CONCURRENT_BUCKET_COUNT: usize = 64;
const MAX_BATCH_OBJECT_COUNT: usize = 256;

/// A backup that has been written.
#[derive(Debug)]
pub struct CreatedBackup {
    pub checkpoint: StableCheckpoint,
    /// The objects that the backup lacks, because no replica had them.
    pub lost_objects: Vec<ObjectId>,
    pub fetched_count: u64,
    /// The bytes that were appended to the buckets' files, including those of merges.
    pub written_bytes: u64,
    /// The buckets in which stored data was damaged, and has been fetched again.
    pub repaired_count: u64,
}

/// Writes a new backup with [`BackupWriter::update_backup`].
///
/// If objects may be lost, but not all replicas can confirm that, it saves the others beside
/// `directory` and fails with [`OperationError::PartialBackup`].
pub async fn create_backup(
    cluster: &RemoteCluster,
    min_sequence: Sequence,
    directory: &Path,
    report_progress: impl Fn(u64, u64),
) -> Result<CreatedBackup> {
    let mut writer = BackupWriter::create(cluster, directory)?;
    let (backup, unavailable) = writer.fetch_changes(min_sequence, false, report_progress).await?;
    let Some(cause) = unavailable.map(Box::new) else {
        return writer.commit_checkpoint(&backup.checkpoint).map(|()| backup);
    };
    let extension = format!("incomplete-{}", backup.checkpoint.snapshot.position().height);
    writer.staging = writer.staging.take().map(|staging| staging.with_added_extension(&extension));
    writer.commit_checkpoint(&backup.checkpoint)?;
    let missing_count = backup.lost_objects.len();
    Err(OperationError::PartialBackup { directory: writer.directory, missing_count, cause })
}

/// The only writer of a backup.
pub struct BackupWriter {
    cluster: RemoteCluster,
    directory: PathBuf,
    /// A new backup is written here until its first commit.
    staging: Option<StagingDirectory>,
    _lock: Option<File>,
    /// What the checkpoint file has.
    committed: Option<(StableCheckpoint, Vec<BucketFile>)>,
    /// Each bucket's latest durable state, on which the next attempt builds even if this one fails.
    buckets: Vec<BucketState>,
}

#[derive(Clone, Default)]
struct BucketState {
    file: BucketFile,
    /// The tables whose objects `file` has.
    tables: Option<[PartitionInfo; 2]>,
}

/// What the concurrent updates of the buckets share.
struct Update<'a> {
    reader: &'a CheckpointReader,
    directory: PathBuf,
    verifies_objects: bool,
    fetched_count: AtomicU64,
    written_bytes: AtomicU64,
    repaired_count: AtomicU64,
}

impl BackupWriter {
    /// Continues the backup in `directory`, or else prepares a new one.
    pub fn open(cluster: &RemoteCluster, directory: &Path) -> Result<Self> {
        if !directory.join(CHECKPOINT_FILE_NAME).exists() {
            return Self::create(cluster, directory);
        }
        let lock = lock_backup(directory)?;
        let Backup { cluster: id, checkpoint, bucket_files, .. } = Backup::open(directory, None)?;
        let refuse = |cause| Err(OperationError::NotUpdatable { path: directory.into(), cause });
        if id != cluster.id() {
            return refuse(format!("it is of cluster {id}, not {}", cluster.id()));
        } else if bucket_files.is_empty() {
            return refuse("a release up to 0.4 wrote it".into());
        }
        let create_state = |(bucket, file): (u16, &BucketFile)| BucketState {
            file: file.clone(),
            tables: Some(get_tables(&checkpoint.snapshot, BucketId(bucket))),
        };
        Ok(Self {
            cluster: cluster.clone(),
            directory: directory.into(),
            staging: None,
            _lock: Some(lock),
            buckets: (0..).zip(&bucket_files).map(create_state).collect(),
            committed: Some((checkpoint, bucket_files)),
        })
    }

    fn create(cluster: &RemoteCluster, directory: &Path) -> Result<Self> {
        let staging = StagingDirectory::create(directory)?;
        let directory = staging.directory().path().to_owned();
        let path = directory.join(bucket::DIRECTORY_NAME);
        create_directories(&path).map_err(OperationError::from_io("create", &path))?;
        let (cluster, staging) = (cluster.clone(), Some(staging));
        Ok(Self { cluster, directory, staging, _lock: None, committed: None, buckets: Vec::new() })
    }

    /// Fails with [`OperationError::Unauthorized`] if the replicas refuse the key.
    pub async fn check_key(&self) -> Result<()> {
        self.cluster.collect_offers().await.map(drop)
    }

    /// Atomically advances the backup to a recent checkpoint that covers `min_sequence`. A new backup's
    /// directory appears only then. With `verifies_objects`, it also reads all stored objects and
    /// fetches the damaged ones again. `report_progress` receives the buckets done and their total, in
    /// which each MiB of a dataset counts as one.
    ///
    /// It blocks on the file system, so call it directly in `block_on` of a multi-threaded runtime.
    pub async fn update_backup(
        &mut self,
        min_sequence: Sequence,
        verifies_objects: bool,
        report_progress: impl Fn(u64, u64),
    ) -> Result<CreatedBackup> {
        let (backup, unavailable) =
            self.fetch_changes(min_sequence, verifies_objects, report_progress).await?;
        unavailable.map_or(Ok(()), Err)?;
        if let Some((_, files)) = &self.committed {
            let known = BTreeSet::from_iter(files.iter().flat_map(|file| &file.lost_objects));
            let objects = backup.lost_objects.iter().filter(|object| !known.contains(object));
            let objects = Vec::from_iter(objects.copied());
            if !objects.is_empty() {
                return Err(OperationError::LossAfterBackup { objects });
            }
        }
        self.commit_checkpoint(&backup.checkpoint).map(|()| backup)
    }

    /// Also returns the error of an object that counts as lost although not all replicas confirm it.
    async fn fetch_changes(
        &mut self,
        min_sequence: Sequence,
        verifies_objects: bool,
        report_progress: impl Fn(u64, u64),
    ) -> Result<(CreatedBackup, Option<OperationError>)> {
        self.remove_unused_files()?;
        let previous = self.committed.as_ref().map(|(checkpoint, _)| checkpoint);
        let base = previous.map(|checkpoint| &*checkpoint.snapshot);
        let min_sequence = base.map_or(min_sequence, |it| min_sequence.max(it.position().sequence));
        let reader = CheckpointReader::open_with_base(&self.cluster, min_sequence, base).await?;
        let checkpoint = reader.checkpoint().clone();
        let snapshot = &checkpoint.snapshot;
        let stored = previous.filter(|_| !verifies_objects).map(list_datasets).unwrap_or_default();
        let contents = &list_datasets(&checkpoint) - &stored;

        self.buckets.resize(snapshot.bucket_count().into(), BucketState::default());
        let is_outdated = |(bucket, state): &(BucketId, BucketState)| {
            verifies_objects
                || state.tables != Some(get_tables(snapshot, *bucket))
                || !state.file.lost_objects.is_empty()
        };
        let buckets = (0..).map(BucketId).zip(self.buckets.clone());
        let buckets = Vec::from_iter(buckets.filter(is_outdated));
        let chunk_counts = contents.iter().map(|it| it.byte_count.div_ceil(CHUNK_BYTES as u64));
        let (mut done_count, total_count) = (0, buckets.len() as u64 + chunk_counts.sum::<u64>());
        let mut count_step = || {
            done_count += 1;
            report_progress(done_count, total_count);
        };
        let (fetched_count, written_bytes, repaired_count) = Default::default();
        let update = &Update {
            reader: &reader,
            directory: self.directory.clone(),
            verifies_objects,
            fetched_count,
            written_bytes,
            repaired_count,
        };
        let update_bucket = |(bucket, state): (BucketId, BucketState)| async move {
            update.update_bucket(bucket, state.file).await.map(|result| (bucket, result))
        };
        let mut results =
            stream::iter(buckets).map(update_bucket).buffer_unordered(CONCURRENT_BUCKET_COUNT);
        let mut first_unavailable = None;
        while let Some(result) = results.next().await {
            let (bucket, (file, unavailable)) = result?;
            let tables = Some(get_tables(snapshot, bucket));
            self.buckets[bucket.index()] = BucketState { file, tables };
            first_unavailable = first_unavailable.or(unavailable);
            count_step();
        }
        for content in contents {
            self.cluster.download_dataset(&self.directory, content, &mut count_step).await?;
        }
        let backup = CreatedBackup {
            lost_objects: self.buckets.iter().flat_map(|it| it.file.lost_objects.clone()).collect(),
            fetched_count: update.fetched_count.load(Ordering::Relaxed),
            written_bytes: update.written_bytes.load(Ordering::Relaxed),
            repaired_count: update.repaired_count.load(Ordering::Relaxed),
            checkpoint: checkpoint.clone(),
        };
        Ok((backup, first_unavailable))
    }

    fn commit_checkpoint(&mut self, checkpoint: &StableCheckpoint) -> Result<()> {
        let sync =
            |path: &Path| sync_directory(path).map_err(OperationError::from_io("sync", path));
        sync(&self.directory.join(bucket::DIRECTORY_NAME))?;
        let header = CheckpointHeader::from_checkpoint(checkpoint);
        let files = Vec::from_iter(self.buckets.iter().map(|state| state.file.clone()));
        let path = self.directory.join(CHECKPOINT_FILE_NAME);
        let temporary_path = path.with_extension("partial");
        let mut file = ValueWriter::create(&temporary_path, CHECKPOINT_FORMATS[0])?;
        file.write_value(&(&header, checkpoint.snapshot.partitions()))?;
        file.write_value(&(&files, Digest::of_bytes(&encode(&files))))?;
        file.finish()?;
        fs::rename(temporary_path, &path).map_err(OperationError::from_io("replace", &path))?;
        sync(&self.directory)?;
        self.committed = Some((checkpoint.clone(), files));
        let mut config = create_cluster_config(&header, self.cluster.id());
        config.restored_from.clone_from(&self.cluster.restored_from);
        selex_config::ClusterDirectory::new(&self.directory).save_cluster(&config)?;
        self.remove_unused_files()?;
        if let Some(staging) = self.staging.take() {
            self.directory = staging.publish()?.path().into();
            self._lock = Some(lock_backup(&self.directory)?);
        }
        Ok(())
    }

    /// Removes merged and abandoned files, and former datasets, unless a reader may need them.
    fn remove_unused_files(&self) -> Result<()> {
        let path = self.directory.join(bucket::DIRECTORY_NAME);
        let lock = File::open(&path).map_err(OperationError::from_io("open", &path))?;
        if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(());
        }
        let committed = self.committed.iter().flat_map(|(_, files)| files);
        let files = committed.chain(self.buckets.iter().map(|state| &state.file));
        let mut used: HashSet<_> = files.map(|file| file.get_path(&self.directory)).collect();
        let contents = self.committed.iter().flat_map(|(checkpoint, _)| list_datasets(checkpoint));
        used.extend(contents.map(|content| get_dataset_path(&self.directory, content)));
        let directories = [path, self.directory.join(datasets::DIRECTORY_NAME)];
        for directory in directories.iter().filter(|directory| directory.exists()) {
            for path in list_entries(directory)?.into_iter().filter(|path| !used.contains(path)) {
                fs::remove_file(&path).map_err(OperationError::from_io("remove", &path))?;
            }
        }
        Ok(())
    }
}

impl Update<'_> {
    /// Returns the bucket's new state, and the error of an object whose loss is unconfirmed.
    async fn update_bucket(
        &self,
        bucket: BucketId,
        file: BucketFile,
    ) -> Result<(BucketFile, Option<OperationError>)> {
        let (directory, verifies_objects) = (self.directory.clone(), self.verifies_objects);
        let snapshot = self.reader.checkpoint().snapshot.clone();
        let (mut writer, requests) = run_blocking(move || {
            let writer = BucketWriter::open(&directory, bucket, file, verifies_objects)?;
            let requests = Vec::from_iter(snapshot.iter_bucket(bucket).filter_map(|entry| {
                match writer.index.get_page_digests(entry.object) {
                    Some(base) if compute_object_digest(&base) == entry.digest => None,
                    base => Some((entry, base.unwrap_or_default())),
                }
            }));
            Result::<_>::Ok((writer, requests))
        })
        .await?;
        let (mut lost_objects, mut first_unavailable) = (Vec::new(), None);
        let mut batches = pin!(
            self.reader.read_patches(requests.into_iter()).ready_chunks(MAX_BATCH_OBJECT_COUNT)
        );
        while let Some(results) = batches.next().await {
            let mut patches = Vec::new();
            for result in results {
                match result {
                    Ok(patch) => patches.push(patch),
                    Err(OperationError::ObjectLost { key }) => lost_objects.push(key.object),
                    Err(error @ OperationError::ObjectUnavailable { key, is_denied: true, .. }) => {
                        lost_objects.push(key.object);
                        first_unavailable.get_or_insert(error);
                    }
                    Err(error) => return Err(error),
                }
            }
            self.fetched_count.fetch_add(patches.len() as u64, Ordering::Relaxed);
            writer = run_blocking(move || {
                for fetched in patches {
                    let pages = fetched.patch.pages().iter().map(PatchPage::as_changed);
                    writer.append_object(fetched.entry.object, pages)?;
                }
                Result::<_>::Ok(writer)
            })
            .await?;
        }
        let (file, writer) = run_blocking(move || (writer.finish(lost_objects), writer)).await;
        self.written_bytes.fetch_add(writer.written_bytes, Ordering::Relaxed);
        self.repaired_count.fetch_add(writer.has_found_damage.into(), Ordering::Relaxed);
        Ok((file?, first_unavailable))
    }
}

fn get_tables(snapshot: &Snapshot, bucket: BucketId) -> [PartitionInfo; 2] {
    get_bucket_partitions(bucket).map(|index| snapshot.manifest().partitions[index])
}

fn lock_backup(path: &Path) -> Result<File> {
    lock_directory(path).map_err(|error| match error {
        TryLockError::WouldBlock => OperationError::NotUpdatable {
            path: path.into(),
            cause: "another process updates it".into(),
        },
        TryLockError::Error(cause) => OperationError::from_io("open", path)(cause),
    })
}
