//! Work on checkpoint tables and the history that is too long for the protocol thread.

use std::sync::Arc;

use bytes::Bytes;
use selex_types::{
    BucketId, ClientTable, Manifest, ObjectVersion, Sequence, Snapshot, StableCheckpoint,
};

use super::checkpointer::{BuiltSnapshot, Interval, IntervalHistory};
use super::history::FetchedHistory;

/// A snapshot's versions that are newer than an earlier stable checkpoint.
#[derive(Debug)]
pub(crate) struct Changes {
    /// Ordered by bucket.
    versions: Vec<ObjectVersion>,
    /// Where each bucket starts in `versions`, and where the last one ends.
    bucket_offsets: Vec<usize>,
}

impl Changes {
    fn find(snapshot: &Snapshot, after: Sequence) -> Self {
        let (mut versions, mut bucket_offsets) = (Vec::new(), vec![0]);
        for bucket in (0..snapshot.bucket_count()).map(BucketId) {
            versions.extend(snapshot.iter_changes(bucket, after).map(|entry| entry.key()));
            bucket_offsets.push(versions.len());
        }
        Self { versions, bucket_offsets }
    }

    pub fn get_versions(&self, bucket: BucketId) -> &[ObjectVersion] {
        &self.versions[self.bucket_offsets[bucket.index()]..self.bucket_offsets[bucket.index() + 1]]
    }

    pub fn count_entries(&self) -> usize {
        self.versions.len()
    }
}

/// A checkpoint that is ready to be saved and to become the stable one.
#[derive(Debug)]
pub(crate) struct PreparedCheckpoint {
    pub checkpoint: StableCheckpoint,
    pub changes: Changes,
    /// Present if it came from peers, and so replaces the replica's state.
    pub client_tables: Option<Vec<ClientTable>>,
}

#[derive(Debug)]
pub(super) enum Output {
    Extended(Box<Interval>),
    Built(BuiltSnapshot, IntervalHistory),
    /// An error means that a certified checkpoint is in a format that this release cannot read.
    Assembled(Result<PreparedCheckpoint, String>),
    Prepared(PreparedCheckpoint),
    HistoryFetched(FetchedHistory),
    Dropped,
}

/// CPU work for any thread.
pub struct Job(Box<dyn FnOnce() -> Output + Send>);

#[derive(Debug)]
pub struct JobOutput(pub(super) Output);

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Job")
    }
}

impl Job {
    pub(super) fn new(run: impl FnOnce() -> Output + Send + 'static) -> Self {
        Self(Box::new(run))
    }

    pub fn run(self) -> JobOutput {
        JobOutput(self.0())
    }

    /// Lists the changes of a checkpoint that this replica built.
    pub(super) fn prepare_checkpoint(
        checkpoint: StableCheckpoint,
        stable_sequence: Sequence,
    ) -> Self {
        Self::new(move || {
            let changes = Changes::find(&checkpoint.snapshot, stable_sequence);
            Output::Prepared(PreparedCheckpoint { checkpoint, changes, client_tables: None })
        })
    }

    /// Turns the partitions of a certified manifest into a checkpoint.
    pub(super) fn assemble_snapshot(
        certificate: selex_types::Certificate,
        manifest: Manifest,
        partitions: Vec<Bytes>,
        stable_sequence: Sequence,
    ) -> Self {
        let assemble = move || {
            let snapshot =
                Snapshot::from_parts(manifest, partitions).map_err(|error| error.to_string())?;
            let client_tables =
                snapshot.decode_client_tables().map_err(|error| error.to_string())?;
            let changes = Changes::find(&snapshot, stable_sequence);
            let (snapshot, certificate) = (Arc::new(snapshot), Arc::new(certificate));
            Ok(PreparedCheckpoint {
                checkpoint: StableCheckpoint { snapshot, certificate },
                changes,
                client_tables: Some(client_tables),
            })
        };
        Self(Box::new(move || Output::Assembled(assemble())))
    }

    /// Frees a value with many allocations.
    pub(super) fn drop_value(value: impl Send + 'static) -> Self {
        Self(Box::new(move || {
            drop(value);
            Output::Dropped
        }))
    }
}
