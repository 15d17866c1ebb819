//! Creates a backup, and brings it up to date by fetching only the pages that have changed.
//!
//! Replacing the checkpoint file commits an update. Nothing that the previous one refers to is changed
//! before that, and no file is removed until afterwards.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, TryFutureExt, stream};
use selex_dataset::{CHUNK_BYTES, run_blocking};
use selex_filesystem::{create_directories, lock_directory, sync_directory};
use selex_replica::StagingDirectory;
use selex_types::{
    BucketId, CheckpointHeader, Digest, ObjectId, ObjectVersion, PartitionInfo, PatchPage,
    Sequence, Snapshot, StableCheckpoint, compute_object_digest, encode, get_bucket_partitions,
};

use super::bucket::{self, BucketFile, BucketWriter};
use super::stamps::FileStamps;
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
    let (backup, unavailable) = writer.fetch_changes(min_sequence, report_progress).await?;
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
    /// An update reads and repairs every other file.
    stamps: FileStamps,
}

#[derive(Clone, Default)]
struct BucketState {
    file: BucketFile,
    /// The tables whose objects `file` has.
    tables: Option<[PartitionInfo; 2]>,
}

struct UpdatedBucket {
    file: BucketFile,
    /// The first row that was left for a later checkpoint.
    next_row: Option<usize>,
    unavailable: Unavailable,
}

/// The versions that 2f + 1 replicas lack, but whose loss is unconfirmed.
#[derive(Default)]
struct Unavailable {
    versions: Vec<ObjectVersion>,
    first_error: Option<OperationError>,
}

/// What the concurrent updates of the buckets share.
#[derive(Default)]
struct Update {
    directory: PathBuf,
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
        } else if !crate::archive::list_history_files(directory)?.is_empty() {
            return refuse("it also has an archive, whose datasets an update would delete; back up into a directory of its own".into());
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
            stamps: FileStamps::from_commit(
                &directory.join(CHECKPOINT_FILE_NAME),
                iter_files(directory, &checkpoint, &bucket_files),
            ),
            committed: Some((checkpoint, bucket_files)),
        })
    }

    fn create(cluster: &RemoteCluster, directory: &Path) -> Result<Self> {
        let staging = StagingDirectory::create(directory)?;
        let directory = staging.directory().path().to_owned();
        let (cluster, staging) = (cluster.clone(), Some(staging));
        let (buckets, stamps) = Default::default();
        Ok(Self { cluster, directory, staging, _lock: None, committed: None, buckets, stamps })
    }

    /// Fails with [`OperationError::Unauthorized`] if the replicas refuse the key.
    pub async fn check_key(&self) -> Result<()> {
        self.cluster.collect_offers().await.map(drop)
    }

    /// Atomically advances the backup to a recent checkpoint that covers `min_sequence`. A new backup's
    /// directory appears only then. It reads the files that another program has changed, or with
    /// `verifies_objects` all, and fetches damaged and missing data again. `report_progress` receives the buckets done and their total, in
    /// which each MiB of a dataset counts as one.
    ///
    /// It blocks on the file system, so call it directly in `block_on` of a multi-threaded runtime.
    pub async fn update_backup(
        &mut self,
        min_sequence: Sequence,
        verifies_objects: bool,
        report_progress: impl Fn(u64, u64),
    ) -> Result<CreatedBackup> {
        if verifies_objects {
            self.stamps = FileStamps::default();
        }
        let (backup, unavailable) = self.fetch_changes(min_sequence, report_progress).await?;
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
    ///
    /// The replicas keep only a limited number of superseded versions for a lease. So a long pass over
    /// the buckets moves to newer checkpoints as it goes, and the next pass fetches what has changed
    /// since. Once passes no longer get shorter, the last one keeps its checkpoint. If the replicas
    /// have deleted one of its versions or datasets all the same, another pass fetches what superseded it.
    async fn fetch_changes(
        &mut self,
        min_sequence: Sequence,
        report_progress: impl Fn(u64, u64),
    ) -> Result<(CreatedBackup, Option<OperationError>)> {
        // Without the backup's own directory, its volume may be unmounted.
        self.directory.metadata().map_err(OperationError::from_io("open", &self.directory))?;
        let path = self.directory.join(bucket::DIRECTORY_NAME);
        create_directories(&path).map_err(OperationError::from_io("create", &path))?;
        let previous = self.committed.as_ref().map(|(checkpoint, _)| checkpoint.clone());
        let mut reader = self.open_reader(min_sequence, previous.as_ref()).await?;
        let bucket_count = reader.checkpoint().snapshot.bucket_count();
        self.buckets.resize(bucket_count.into(), BucketState::default());
        let update = Update { directory: self.directory.clone(), ..Update::default() };
        let mut may_move = true;
        let mut previous_pass_time = Duration::MAX;
        let first_unavailable = loop {
            let started_at = Instant::now();
            let mut buckets = (0..bucket_count).map(|index| (BucketId(index), 0)).collect();
            let unavailable = self
                .update_buckets(&reader, &update, &mut buckets, may_move, &report_progress)
                .await?;
            if buckets.is_empty() {
                if let Some(next) =
                    self.find_superseding_reader(&reader, &unavailable.versions).await
                {
                    reader = next;
                    continue;
                }
                match self.fetch_datasets(reader.checkpoint(), &update, &report_progress).await {
                    Err(error @ OperationError::DatasetUnavailable { content, .. }) => {
                        let next =
                            self.open_reader(Sequence(0), Some(reader.checkpoint())).await.ok();
                        let next =
                            next.filter(|it| !list_datasets(it.checkpoint()).contains(&content));
                        reader = next.ok_or(error)?;
                        continue;
                    }
                    result => break result.map(|()| unavailable.first_error)?,
                }
            }
            while !buckets.is_empty() {
                reader = self.open_reader(Sequence(0), Some(reader.checkpoint())).await?;
                self.update_buckets(&reader, &update, &mut buckets, may_move, &report_progress)
                    .await?;
            }
            reader = self.open_reader(Sequence(0), Some(reader.checkpoint())).await?;
            may_move = started_at.elapsed() <= previous_pass_time / 2;
            previous_pass_time = started_at.elapsed();
        };
        let backup = CreatedBackup {
            lost_objects: self.buckets.iter().flat_map(|it| it.file.lost_objects.clone()).collect(),
            fetched_count: update.fetched_count.into_inner(),
            written_bytes: update.written_bytes.into_inner(),
            repaired_count: update.repaired_count.into_inner(),
            checkpoint: reader.checkpoint().clone(),
        };
        Ok((backup, first_unavailable))
    }

    /// Downloads or repairs the datasets of `checkpoint`.
    async fn fetch_datasets(
        &mut self,
        checkpoint: &StableCheckpoint,
        update: &Update,
        report_progress: impl Fn(u64, u64),
    ) -> Result<()> {
        let mut contents = list_datasets(checkpoint);
        contents
            .retain(|&content| !self.stamps.is_intact(&get_dataset_path(&self.directory, content)));
        let stored = self.committed.as_ref().map(|(it, _)| list_datasets(it)).unwrap_or_default();
        let chunk_counts = contents.iter().map(|it| it.byte_count.div_ceil(CHUNK_BYTES as u64));
        let mut done_count = u64::from(checkpoint.snapshot.bucket_count());
        let total_count = done_count + chunk_counts.sum::<u64>();
        for content in contents {
            let earlier_count = done_count;
            let count_step = || {
                done_count += 1;
                report_progress(done_count, total_count);
            };
            self.cluster.download_dataset(&self.directory, content, count_step).await?;
            self.stamps.record_file(get_dataset_path(&self.directory, content));
            let is_repaired = stored.contains(&content) && done_count > earlier_count;
            update.repaired_count.fetch_add(is_repaired.into(), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Leases a checkpoint that covers `min_sequence` and `base`.
    async fn open_reader(
        &mut self,
        min_sequence: Sequence,
        base: Option<&StableCheckpoint>,
    ) -> Result<CheckpointReader> {
        self.remove_unused_files()?;
        let base = base.map(|checkpoint| &*checkpoint.snapshot);
        let min_sequence = base.map_or(min_sequence, |it| min_sequence.max(it.position().sequence));
        CheckpointReader::open_with_base(&self.cluster, min_sequence, base).await
    }

    /// Returns a reader of a checkpoint that has superseded one of `versions`, if the cluster offers one.
    async fn find_superseding_reader(
        &mut self,
        reader: &CheckpointReader,
        versions: &[ObjectVersion],
    ) -> Option<CheckpointReader> {
        versions.first()?;
        let next = self.open_reader(Sequence(0), Some(reader.checkpoint())).await.ok()?;
        let find_version =
            |object| next.checkpoint().snapshot.find_object(object).map(|it| it.version);
        versions.iter().any(|key| find_version(key.object) > Some(key.version)).then_some(next)
    }

    /// Brings `buckets` to the checkpoint of `reader`, each from its row on. With `may_move`, it leaves
    /// the rest in `buckets` once the lease is expiring.
    async fn update_buckets(
        &mut self,
        reader: &CheckpointReader,
        update: &Update,
        buckets: &mut BTreeMap<BucketId, usize>,
        may_move: bool,
        report_progress: impl Fn(u64, u64),
    ) -> Result<Unavailable> {
        let snapshot = &reader.checkpoint().snapshot;
        let has_time = &|| !(may_move && reader.lease.is_expiring());
        let needs_verification = Vec::from_iter(self.buckets.iter().map(|state| {
            let file = state.file.find_file(&self.directory);
            file.is_some_and(|(path, _)| !self.stamps.is_intact(&path))
        }));
        buckets.retain(|&bucket, _| {
            let state = &self.buckets[bucket.index()];
            needs_verification[bucket.index()]
                || state.tables != Some(get_tables(snapshot, bucket))
                || !state.file.lost_objects.is_empty()
        });
        let files = Vec::from_iter(self.buckets.iter().map(|state| state.file.clone()));
        let update_bucket = |(bucket, first_row): (BucketId, usize)| {
            let file = (files[bucket.index()].clone(), needs_verification[bucket.index()]);
            let result = update.update_bucket(reader, bucket, file, first_row, has_time);
            result.map_ok(move |result| (bucket, first_row, result))
        };
        let mut results = stream::iter(buckets.clone().into_iter().take_while(|_| has_time()))
            .map(update_bucket)
            .buffer_unordered(CONCURRENT_BUCKET_COUNT);
        let mut all_unavailable = Unavailable::default();
        while let Some(result) = results.next().await {
            let (bucket, first_row, UpdatedBucket { file, next_row, unavailable }) = result?;
            let is_whole = first_row == 0 && next_row.is_none();
            let tables = is_whole.then(|| get_tables(snapshot, bucket));
            // The file still lists a damaged object outside the rows that were fetched.
            if is_whole || !needs_verification[bucket.index()] {
                self.stamps.record_file(file.get_path(&self.directory));
            }
            self.buckets[bucket.index()] = BucketState { file, tables };
            all_unavailable.versions.extend(unavailable.versions);
            all_unavailable.first_error = all_unavailable.first_error.or(unavailable.first_error);
            buckets.remove(&bucket);
            buckets.extend(next_row.map(|row| (bucket, row)));
            report_progress((files.len() - buckets.len()) as u64, files.len() as u64);
        }
        Ok(all_unavailable)
    }

    fn commit_checkpoint(&mut self, checkpoint: &StableCheckpoint) -> Result<()> {
        let sync =
            |path: &Path| sync_directory(path).map_err(OperationError::from_io("sync", path));
        sync(&self.directory.join(bucket::DIRECTORY_NAME))?;
        let header = CheckpointHeader::from_checkpoint(checkpoint);
        let files = Vec::from_iter(self.buckets.iter().map(|state| state.file.clone()));
        let mut paths = iter_files(&self.directory, checkpoint, &files).map(|(path, _)| path);
        if let Some(path) = paths.find(|path| !self.stamps.is_intact(path)) {
            let cause = "another program has changed or deleted it during the update";
            return Err(OperationError::invalid_file(&path, cause));
        }
        drop(paths);
        let path = self.directory.join(CHECKPOINT_FILE_NAME);
        let temporary_path = path.with_extension("partial");
        let mut file = ValueWriter::create(&temporary_path, CHECKPOINT_FORMATS[0])?;
        file.write_value(&(&header, checkpoint.snapshot.partitions()))?;
        file.write_value(&(&files, Digest::of_bytes(&encode(&files))))?;
        file.finish()?;
        fs::rename(temporary_path, &path).map_err(OperationError::from_io("replace", &path))?;
        sync(&self.directory)?;
        self.committed = Some((checkpoint.clone(), files.clone()));
        let mut config = create_cluster_config(&header, self.cluster.id());
        config.restored_from.clone_from(&self.cluster.restored_from);
        selex_config::ClusterDirectory::new(&self.directory).save_cluster(&config)?;
        self.remove_unused_files()?;
        if let Some(staging) = self.staging.take() {
            self.directory = staging.publish(CHECKPOINT_FILE_NAME)?.path().into();
            self._lock = Some(lock_backup(&self.directory)?);
            let files = iter_files(&self.directory, checkpoint, &files);
            self.stamps =
                FileStamps::from_commit(&self.directory.join(CHECKPOINT_FILE_NAME), files);
        }
        Ok(())
    }

    /// Removes merged and abandoned files, and former datasets, unless a reader may need them.
    fn remove_unused_files(&mut self) -> Result<()> {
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
        self.stamps.retain_files(|path| used.contains(path));
        let directories = [path, self.directory.join(datasets::DIRECTORY_NAME)];
        for directory in directories.iter().filter(|directory| directory.exists()) {
            for path in list_entries(directory)?.into_iter().filter(|path| !used.contains(path)) {
                fs::remove_file(&path).map_err(OperationError::from_io("remove", &path))?;
            }
        }
        Ok(())
    }
}

impl Update {
    /// Fetches the changed objects from `first_row` on: one, and then more while `has_time` holds.
    /// With `verifies_objects`, it reads the stored objects of `file`, and also fetches the damaged ones.
    async fn update_bucket(
        &self,
        reader: &CheckpointReader,
        bucket: BucketId,
        (file, verifies_objects): (BucketFile, bool),
        first_row: usize,
        has_time: impl Fn() -> bool,
    ) -> Result<UpdatedBucket> {
        let directory = self.directory.clone();
        let snapshot = reader.checkpoint().snapshot.clone();
        let (mut writer, mut requests) = run_blocking(move || {
            let writer = BucketWriter::open(&directory, bucket, file, verifies_objects)?;
            let rows = snapshot.iter_bucket(bucket).enumerate().skip(first_row);
            let requests = VecDeque::from_iter(rows.filter_map(|(row, entry)| {
                match writer.index.get_page_digests(entry.object) {
                    Some(base) if compute_object_digest(&base) == entry.digest => None,
                    base => Some((row, (entry, base.unwrap_or_default()))),
                }
            }));
            Result::<_>::Ok((writer, requests))
        })
        .await?;
        let (mut lost_objects, mut unavailable) = (Vec::new(), Unavailable::default());
        let first = requests.pop_front();
        let later = std::iter::from_fn(|| requests.pop_front_if(|_| has_time()));
        let timely = first.into_iter().chain(later).map(|(_, request)| request);
        let mut batches =
            Box::pin(reader.read_patches(timely).ready_chunks(MAX_BATCH_OBJECT_COUNT));
        while let Some(results) = batches.next().await {
            let mut patches = Vec::new();
            for result in results {
                match result {
                    Ok(patch) => patches.push(patch),
                    Err(OperationError::ObjectLost { key }) => lost_objects.push(key.object),
                    Err(error @ OperationError::ObjectUnavailable { key, is_denied: true, .. }) => {
                        lost_objects.push(key.object);
                        unavailable.versions.push(key);
                        unavailable.first_error.get_or_insert(error);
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
        drop(batches);
        let (file, writer) = run_blocking(move || (writer.finish(lost_objects), writer)).await;
        self.written_bytes.fetch_add(writer.written_bytes, Ordering::Relaxed);
        self.repaired_count.fetch_add(writer.has_found_damage.into(), Ordering::Relaxed);
        let next_row = requests.front().map(|&(row, _)| row);
        Ok(UpdatedBucket { file: file?, next_row, unavailable })
    }
}

/// Iterates over the files to which a checkpoint file refers, each with its length.
fn iter_files(
    directory: &Path,
    checkpoint: &StableCheckpoint,
    bucket_files: &[BucketFile],
) -> impl Iterator<Item = (PathBuf, u64)> {
    let datasets = list_datasets(checkpoint).into_iter();
    let datasets =
        datasets.map(|content| (get_dataset_path(directory, content), content.byte_count));
    bucket_files.iter().filter_map(|file| file.find_file(directory)).chain(datasets)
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
