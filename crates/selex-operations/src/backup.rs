//! A backup: one stable checkpoint, with its certificate, objects and active datasets, in a directory.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use rayon::iter::{ParallelBridge, ParallelIterator};
use selex_config::{ClusterConfig, SourceCluster};
use selex_dataset::CHUNK_BYTES;
use selex_replica::StagingDirectory;
use selex_types::limits::MAX_SHARED_OBJECT_BYTES;
use selex_types::{
    CheckpointHeader, ClusterId, Object, ObjectEntry, ObjectId, ObjectVersion, Sequence, Snapshot,
    StableCheckpoint, TrustError,
};

use crate::datasets::verify_dataset;
use crate::error::{OperationError, Result};
use crate::file::{ValueReader, ValueWriter};
use crate::trust::{TrustAnchor, create_cluster_config, select_trusted_cluster};
use crate::{CheckpointReader, RemoteCluster};

const CHECKPOINT_FILE_NAME: &str = "checkpoint.bin";
const CHECKPOINT_FORMAT: &str = "selex backup checkpoint 2";
const OBJECT_FILE_NAME: &str = "objects.bin";
/// Version 2 adds [`LOST_LENGTH`].
const OBJECT_FORMATS: [&str; 2] = ["selex backup objects 2", "selex backup objects 1"];
/// The length of an object that no replica had.
const LOST_LENGTH: u32 = u32::MAX;

/// A backup that has been written.
#[derive(Debug)]
pub struct CreatedBackup {
    pub checkpoint: StableCheckpoint,
    /// The objects that the backup lacks, because no replica had them.
    pub lost_objects: Vec<ObjectId>,
}

/// Writes a recent checkpoint that covers `min_sequence` to `directory`, which appears only once it
/// is complete and durable. `report_progress` receives the objects written and their total, in which
/// each MiB of a dataset counts as one.
///
/// If objects may be lost, but not all replicas can confirm that, it saves the others beside
/// `directory` and fails with [`OperationError::PartialBackup`].
///
/// It blocks on the file system, so call it directly in `block_on` of a multi-threaded runtime.
pub async fn create_backup(
    cluster: &RemoteCluster,
    min_sequence: Sequence,
    directory: &Path,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<CreatedBackup> {
    let staging = StagingDirectory::create(directory)?;
    let reader = CheckpointReader::open(cluster, min_sequence).await?;
    let checkpoint = reader.checkpoint();
    let header = CheckpointHeader::from_checkpoint(checkpoint);
    let path = staging.directory().path();

    let mut file = ValueWriter::create(&path.join(OBJECT_FILE_NAME), OBJECT_FORMATS[0])?;
    let datasets = &checkpoint.snapshot.control().rules.datasets;
    let contents = BTreeSet::from_iter(datasets.iter_active_versions().map(|it| it.content));
    let chunk_counts = contents.iter().map(|it| it.byte_count.div_ceil(CHUNK_BYTES as u64));
    let total_count = checkpoint.snapshot.iter_objects().count() as u64 + chunk_counts.sum::<u64>();
    let mut objects = pin!(reader.read_objects(checkpoint.snapshot.iter_objects()));
    let (mut written_count, mut lost_objects) = (0, Vec::new());
    let mut first_unavailable = None;
    while let Some(result) = objects.next().await {
        match result {
            Ok((_, object)) => {
                file.write_value(&(object.len() as u32))?;
                object.pages().iter().try_for_each(|page| file.write_bytes(page.bytes()))?;
            }
            Err(OperationError::ObjectLost { key }) => {
                file.write_value(&LOST_LENGTH)?;
                lost_objects.push(key.object);
            }
            Err(error @ OperationError::ObjectUnavailable { key, is_denied: true, .. }) => {
                file.write_value(&LOST_LENGTH)?;
                lost_objects.push(key.object);
                first_unavailable.get_or_insert(error);
            }
            Err(error) => return Err(error),
        }
        written_count += 1;
        report_progress(written_count, total_count);
    }
    file.finish()?;
    for content in contents {
        let count_chunk = || {
            written_count += 1;
            report_progress(written_count, total_count);
        };
        cluster.download_dataset(path, content, count_chunk).await?;
    }

    let mut file = ValueWriter::create(&path.join(CHECKPOINT_FILE_NAME), CHECKPOINT_FORMAT)?;
    file.write_value(&(&header, checkpoint.snapshot.partitions()))?;
    file.finish()?;
    let mut config = create_cluster_config(&header, cluster.id());
    config.restored_from.clone_from(&cluster.restored_from);
    staging.directory().save_cluster(&config)?;
    if let Some(cause) = first_unavailable.map(Box::new) {
        let extension = format!("incomplete-{}", checkpoint.snapshot.position().height);
        let directory = staging.with_added_extension(&extension).publish()?.path().into();
        let missing_count = lost_objects.len();
        return Err(OperationError::PartialBackup { directory, missing_count, cause });
    }
    staging.publish()?;
    Ok(CreatedBackup { checkpoint: checkpoint.clone(), lost_objects })
}

/// A backup whose certificate and tables are verified. Its objects are verified as they are read.
pub struct Backup {
    directory: PathBuf,
    cluster: ClusterId,
    pub(crate) restored_from: Vec<SourceCluster>,
    checkpoint: StableCheckpoint,
}

impl Backup {
    /// Verifies the backup against `trusted`, or else against the cluster file within it, which
    /// detects damage but not forgery.
    pub fn open(directory: &Path, trusted: Option<&ClusterConfig>) -> Result<Self> {
        Self::open_with_anchor(directory, trusted, |config, _| TrustAnchor::from_config(config))
    }

    pub(crate) fn open_with_anchor(
        directory: &Path,
        trusted: Option<&ClusterConfig>,
        find_anchor: impl FnOnce(&ClusterConfig, &CheckpointHeader) -> TrustAnchor,
    ) -> Result<Self> {
        let is_config_trusted = trusted.is_some();
        let mut file =
            ValueReader::open(&directory.join(CHECKPOINT_FILE_NAME), &[CHECKPOINT_FORMAT])?;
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
        file.check_end()?;
        Ok(Self {
            directory: directory.into(),
            cluster: trusted.id,
            restored_from: trusted.restored_from,
            checkpoint,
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

    /// Verifies every object and passes it to `handle_object`, on all cores and in no fixed order.
    /// Returns the objects that the backup lacks.
    pub fn read_objects(
        &self,
        handle_object: impl Fn(ObjectEntry, Object) -> Result<()> + Sync,
    ) -> Result<Vec<ObjectId>> {
        let path = self.directory.join(OBJECT_FILE_NAME);
        let (mut file, mut lost_objects) = (ValueReader::open(&path, &OBJECT_FORMATS)?, Vec::new());
        let contents = self.checkpoint.snapshot.iter_objects().filter_map(|entry| {
            let Some(length) = read_length(&mut file).transpose() else {
                lost_objects.push(entry.object);
                return None;
            };
            Some((entry, length.and_then(|length| file.read_bytes(length as usize))))
        });
        contents.par_bridge().try_for_each(|(entry, bytes)| {
            handle_object(entry, verify_object(&path, entry, bytes?)?)
        })?;
        file.check_end().map(|()| lost_objects)
    }

    /// Iterates over the datasets that the backup has.
    pub(crate) fn iter_datasets(&self) -> impl Iterator<Item = selex_types::DatasetContent> {
        let datasets = &self.checkpoint.snapshot.control().rules.datasets;
        datasets.iter_active_versions().map(|version| version.content)
    }

    pub fn verify_datasets(&self) -> Result<()> {
        self.iter_datasets().try_for_each(|content| verify_dataset(&self.directory, content))
    }

    /// Finds where each object is, without reading it.
    pub(crate) fn index_objects(&self) -> Result<ObjectIndex> {
        let path = self.directory.join(OBJECT_FILE_NAME);
        let (mut reader, mut extents) =
            (ValueReader::open(&path, &OBJECT_FORMATS)?, HashMap::new());
        for entry in self.checkpoint.snapshot.iter_objects() {
            if let Some(length) = read_length(&mut reader)? {
                extents.insert(entry.object, (reader.skip_bytes(length)?, length));
            }
        }
        let file = File::open(&path).map_err(OperationError::from_io("open", &path))?;
        Ok(ObjectIndex { snapshot: self.checkpoint.snapshot.clone(), path, file, extents })
    }
}

/// Reads a backup's objects in any order.
pub(crate) struct ObjectIndex {
    snapshot: Arc<Snapshot>,
    path: PathBuf,
    file: File,
    /// The offset and the length of each object that is not lost.
    extents: HashMap<ObjectId, (u64, u32)>,
}

impl ObjectIndex {
    /// Iterates over the objects that the backup lacks.
    pub fn iter_lost_entries(&self) -> impl Iterator<Item = ObjectEntry> {
        self.snapshot.iter_objects().filter(|entry| !self.extents.contains_key(&entry.object))
    }

    /// Returns the verified version, or `None` if it is not the one in the backup's checkpoint.
    pub fn read_version(&self, key: ObjectVersion) -> Result<Option<Object>> {
        let entry = self.snapshot.find_object(key.object).filter(|entry| entry.key() == key);
        let Some(entry) = entry else { return Ok(None) };
        let &(offset, length) = (self.extents.get(&key.object))
            .ok_or_else(|| OperationError::IncompleteBackup { objects: vec![key.object] })?;
        let mut bytes = vec![0; length as usize];
        let result = self.file.read_exact_at(&mut bytes, offset);
        result.map_err(OperationError::from_io("read", &self.path))?;
        verify_object(&self.path, entry, bytes).map(Some)
    }
}

/// Returns `None` for a lost object.
fn read_length(file: &mut ValueReader) -> Result<Option<u32>> {
    match file.read_value()? {
        LOST_LENGTH => Ok(None),
        length if length as usize <= MAX_SHARED_OBJECT_BYTES => Ok(Some(length)),
        length => Err(file.reject_file(format!(
            "an object has {length} bytes; the limit is {MAX_SHARED_OBJECT_BYTES}"
        ))),
    }
}

fn verify_object(path: &Path, entry: ObjectEntry, bytes: Vec<u8>) -> Result<Object> {
    let object = Object::from_bytes(bytes.into()).ok();
    object.filter(|object| object.digest() == entry.digest).ok_or_else(|| {
        let cause = format!("object {} does not match its certified digest", entry.object);
        OperationError::invalid_file(path, cause)
    })
}
