//! A backup: one stable checkpoint, with its certificate, objects and active datasets, in a directory.

mod bucket;
mod sequential;
mod stamps;
mod writer;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use selex_config::{ClusterConfig, SourceCluster};
use selex_types::{
    BucketId, CheckpointHeader, ClusterId, DatasetContent, Digest, Object, ObjectEntry, ObjectId,
    StableCheckpoint, TrustError, encode, get_bucket,
};

use self::bucket::{BucketFile, BucketIndex};
pub use self::writer::{BackupWriter, CreatedBackup, create_backup};
use crate::datasets::{get_dataset_path, verify_dataset};
use crate::error::{OperationError, Result};
use crate::file::ValueReader;
use crate::trust::{TrustAnchor, select_trusted_cluster};

pub(crate) const CHECKPOINT_FILE_NAME: &str = "checkpoint.bin";
/// Version 3 adds the [`BucketFile`]s and their digest.
const CHECKPOINT_FORMATS: [&str; 2] = ["selex backup checkpoint 3", "selex backup checkpoint 2"];

/// A backup whose certificate and tables are verified. Its objects are verified as they are read.
pub struct Backup {
    directory: PathBuf,
    cluster: ClusterId,
    pub(crate) restored_from: Vec<SourceCluster>,
    checkpoint: StableCheckpoint,
    /// It is empty in a backup of releases up to 0.4.
    bucket_files: Vec<BucketFile>,
    /// The indexes that are kept in memory.
    indexes: Vec<OnceLock<Arc<BucketIndex>>>,
    lost_objects: BTreeSet<ObjectId>,
    /// While it is held, an update removes no file.
    _shared_lock: Option<File>,
}

/// Reads the objects of one bucket in any order.
pub(crate) struct BucketReader<'a> {
    backup: &'a Backup,
    bucket: BucketId,
    /// It is set by the first read, so a bucket that is not needed is never opened.
    source: Option<(Arc<BucketIndex>, File)>,
}

impl Backup {
    /// Verifies the backup against `trusted`, or else against the members that it names, which
    /// detects damage but not forgery.
    pub fn open(directory: &Path, trusted: Option<&ClusterConfig>) -> Result<Self> {
        Self::open_with_anchor(directory, trusted, |config, header| match trusted {
            Some(_) => TrustAnchor::from_config(config),
            None => TrustAnchor::from_checkpoint(config.id, header),
        })
    }

    pub(crate) fn open_with_anchor(
        directory: &Path,
        trusted: Option<&ClusterConfig>,
        find_anchor: impl FnOnce(&ClusterConfig, &CheckpointHeader) -> TrustAnchor,
    ) -> Result<Self> {
        // Without the lock, a concurrent update can only make a read fail.
        let lock = File::open(directory.join(bucket::DIRECTORY_NAME)).ok();
        let lock = lock.filter(|handle| handle.lock_shared().is_ok());
        let is_config_trusted = trusted.is_some();
        let mut file =
            ValueReader::open(&directory.join(CHECKPOINT_FILE_NAME), &CHECKPOINT_FORMATS)?;
        let trusted = select_trusted_cluster(directory, trusted)?;
        let header: CheckpointHeader = file.read_value()?;
        find_anchor(&trusted, &header).verify_checkpoint(&header).map_err(|cause| match cause {
            TrustError::TooFewTrustedVotes { .. } if is_config_trusted => {
                OperationError::UntrustedFile { path: directory.into(), cause }
            }
            _ => file.reject_file(cause),
        })?;
        let checkpoint = header.into_checkpoint(file.read_value()?);
        let checkpoint = checkpoint.map_err(|error| file.reject_file(error))?;
        let bucket_count = usize::from(checkpoint.snapshot.bucket_count());
        let (bucket_files, indexes, lost_objects) = if file.has_current_format {
            let (files, digest): (Vec<BucketFile>, Digest) = file.read_value()?;
            if digest != Digest::of_bytes(&encode(&files))
                || files.len() != bucket_count
                || !files.iter().all(BucketFile::has_valid_name)
            {
                return Err(file.reject_file("its list of object files is damaged"));
            }
            let lost_objects = files.iter().flat_map(|file| file.lost_objects.clone()).collect();
            (files, vec![OnceLock::new(); bucket_count], lost_objects)
        } else {
            let (indexes, lost) = sequential::index_objects(directory, &checkpoint.snapshot)?;
            let indexes = indexes.into_iter().map(|index| Arc::new(index).into()).collect();
            (Vec::new(), indexes, BTreeSet::from_iter(lost))
        };
        file.check_end()?;
        Ok(Self {
            directory: directory.into(),
            cluster: trusted.id,
            restored_from: trusted.restored_from,
            checkpoint,
            bucket_files,
            indexes,
            lost_objects,
            _shared_lock: lock,
        })
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub fn checkpoint(&self) -> &StableCheckpoint {
        &self.checkpoint
    }

    pub(crate) fn path(&self) -> &Path {
        &self.directory
    }

    /// Iterates over the objects that the backup lacks, in ascending order.
    pub fn iter_lost_entries(&self) -> impl Iterator<Item = ObjectEntry> {
        self.lost_objects.iter().filter_map(|&id| self.checkpoint.snapshot.find_object(id))
    }

    /// Verifies each object that is not lost and passes it to `handle_object`, on all cores and in no
    /// fixed order.
    pub fn read_objects(
        &self,
        handle_object: impl Fn(ObjectEntry, Object) -> Result<()> + Sync,
    ) -> Result<()> {
        let snapshot = &self.checkpoint.snapshot;
        (0..snapshot.bucket_count()).into_par_iter().map(BucketId).try_for_each(|bucket| {
            let mut reader = self.create_reader(bucket);
            let mut entries =
                snapshot.iter_bucket(bucket).filter(|it| !self.lost_objects.contains(&it.object));
            entries.try_for_each(|entry| handle_object(entry, reader.read_object(entry)?))
        })
    }

    pub(crate) fn create_reader(&self, bucket: BucketId) -> BucketReader<'_> {
        BucketReader { backup: self, bucket, source: None }
    }

    /// Returns the verified contents of `entry`, and keeps the index of its bucket in memory.
    pub(crate) fn read_object(&self, entry: ObjectEntry) -> Result<Object> {
        self.retain_index(entry.object)?;
        self.create_reader(self.get_bucket(entry.object)).read_object(entry)
    }

    /// Returns the digests of the pages that the backup has of `object`, as far as it knows them.
    pub(crate) fn get_page_digests(&self, object: ObjectId) -> Result<Vec<Digest>> {
        Ok(self.retain_index(object)?.get_page_digests(object).unwrap_or_default())
    }

    fn get_bucket(&self, object: ObjectId) -> BucketId {
        get_bucket(object, self.checkpoint.snapshot.bucket_count())
    }

    fn retain_index(&self, object: ObjectId) -> Result<&BucketIndex> {
        let bucket = self.get_bucket(object);
        let index = self.load_index(bucket)?;
        Ok(self.indexes[bucket.index()].get_or_init(|| index))
    }

    fn load_index(&self, bucket: BucketId) -> Result<Arc<BucketIndex>> {
        match self.indexes[bucket.index()].get() {
            Some(index) => Ok(index.clone()),
            None => self.bucket_files[bucket.index()].load_index(&self.directory).map(Arc::new),
        }
    }

    pub(crate) fn has_dataset(&self, content: DatasetContent) -> bool {
        list_datasets(&self.checkpoint).contains(&content)
    }

    /// Returns the file of `content` in this backup if it has one, and else that in `other_directory`.
    pub(crate) fn find_dataset_path(
        &self,
        content: DatasetContent,
        other_directory: &Path,
    ) -> PathBuf {
        get_dataset_path(
            if self.has_dataset(content) { &self.directory } else { other_directory },
            content,
        )
    }

    pub fn verify_datasets(&self) -> Result<()> {
        list_datasets(&self.checkpoint)
            .into_iter()
            .try_for_each(|content| verify_dataset(&self.directory, content))
    }
}

impl BucketReader<'_> {
    /// Returns the verified contents of `entry`, which is from the backup's checkpoint.
    pub fn read_object(&mut self, entry: ObjectEntry) -> Result<Object> {
        if self.backup.lost_objects.contains(&entry.object) {
            return Err(OperationError::IncompleteBackup { objects: vec![entry.object] });
        }
        let (index, file) = match &self.source {
            Some(source) => source,
            None => {
                let index = self.backup.load_index(self.bucket)?;
                let file = index.open_file()?;
                self.source.insert((index, file))
            }
        };
        index.read_object(file, entry)
    }
}

fn list_datasets(checkpoint: &StableCheckpoint) -> BTreeSet<DatasetContent> {
    let datasets = &checkpoint.snapshot.control().rules.datasets;
    datasets.iter_active_versions().map(|version| version.content).collect()
}
