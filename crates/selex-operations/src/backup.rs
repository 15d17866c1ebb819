//! A backup: one stable checkpoint, with its certificate and all its objects, in a directory.

use std::path::{Path, PathBuf};
use std::pin::pin;

use bytes::Bytes;
use futures::TryStreamExt;
use rayon::iter::{ParallelBridge, ParallelIterator};
use selex_config::ClusterConfig;
use selex_replica::StagingDirectory;
use selex_types::limits::MAX_OBJECT_BYTES;
use selex_types::{CheckpointHeader, ClusterId, Object, ObjectEntry, Sequence, StableCheckpoint};

use crate::error::{OperationError, Result};
use crate::file::{ValueReader, ValueWriter};
use crate::trust::{create_cluster_config, select_trusted_cluster, verify_trust};
use crate::{CheckpointReader, RemoteCluster};

const CHECKPOINT_FILE_NAME: &str = "checkpoint.bin";
const CHECKPOINT_FORMAT: &str = "selex backup checkpoint 2";
const OBJECT_FILE_NAME: &str = "objects.bin";
const OBJECT_FORMAT: &str = "selex backup objects 1";

/// Writes a recent checkpoint that covers `min_sequence` to `directory`, which appears only once it
/// is complete and durable. `report_progress` receives the objects written and their total.
///
/// It blocks on the file system, so call it directly in `block_on` of a multi-threaded runtime.
pub async fn create_backup(
    cluster: &RemoteCluster,
    min_sequence: Sequence,
    directory: &Path,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<StableCheckpoint> {
    let staging = StagingDirectory::create(directory)?;
    let reader = CheckpointReader::open(cluster, min_sequence).await?;
    let checkpoint = reader.checkpoint();
    let header = CheckpointHeader::from_checkpoint(checkpoint);
    let path = staging.directory().path();

    let mut file = ValueWriter::create(&path.join(OBJECT_FILE_NAME), OBJECT_FORMAT)?;
    let total_count = checkpoint.snapshot.iter_objects().count() as u64;
    let mut objects = pin!(reader.read_objects(checkpoint.snapshot.iter_objects()));
    let mut written_count = 0;
    while let Some((_, object)) = objects.try_next().await? {
        file.write_value(&(object.len() as u32))?;
        object.pages().iter().try_for_each(|page| file.write_bytes(page.bytes()))?;
        written_count += 1;
        report_progress(written_count, total_count);
    }
    file.finish()?;

    let mut file = ValueWriter::create(&path.join(CHECKPOINT_FILE_NAME), CHECKPOINT_FORMAT)?;
    file.write_value(&(&header, checkpoint.snapshot.partitions()))?;
    file.finish()?;
    staging.directory().save_cluster(&create_cluster_config(&header, cluster.id()))?;
    staging.publish()?;
    Ok(checkpoint.clone())
}

/// A backup whose certificate and tables are verified. Its objects are verified as they are read.
pub struct Backup {
    directory: PathBuf,
    cluster: ClusterId,
    checkpoint: StableCheckpoint,
}

impl Backup {
    /// Verifies the backup against `trusted`, or else against the cluster file within it, which
    /// detects damage but not forgery.
    pub fn open(directory: &Path, trusted: Option<&ClusterConfig>) -> Result<Self> {
        let mut file = ValueReader::open(&directory.join(CHECKPOINT_FILE_NAME), CHECKPOINT_FORMAT)?;
        let trusted = select_trusted_cluster(directory, trusted)?;
        let header: CheckpointHeader = file.read_value()?;
        verify_trust(&header, trusted.id, &trusted.membership)
            .map_err(|error| file.reject_file(error))?;
        let checkpoint = header.into_checkpoint(file.read_value()?);
        let checkpoint = checkpoint.map_err(|error| file.reject_file(error))?;
        Ok(Self { directory: directory.into(), cluster: trusted.id, checkpoint })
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
    pub fn read_objects(
        &self,
        handle_object: impl Fn(ObjectEntry, Object) -> Result<()> + Sync,
    ) -> Result<()> {
        let path = self.directory.join(OBJECT_FILE_NAME);
        let mut file = ValueReader::open(&path, OBJECT_FORMAT)?;
        let entries = self.checkpoint.snapshot.iter_objects();
        let contents = entries.map(|entry| (entry, read_contents(&mut file)));
        contents.par_bridge().try_for_each(|(entry, bytes)| match Object::from_bytes(bytes?) {
            Ok(object) if object.digest() == entry.digest => handle_object(entry, object),
            _ => {
                let cause = format!("object {} does not match its certified digest", entry.object);
                Err(OperationError::invalid_file(&path, cause))
            }
        })
    }
}

fn read_contents(file: &mut ValueReader) -> Result<Bytes> {
    let byte_count = file.read_value::<u32>()? as usize;
    if byte_count > MAX_OBJECT_BYTES {
        let cause = format!("an object has {byte_count} bytes; the limit is {MAX_OBJECT_BYTES}");
        return Err(file.reject_file(cause));
    }
    Ok(file.read_bytes(byte_count)?.into())
}
