//! Work on checkpoint tables and the history that is too long for the protocol thread.

use std::sync::Arc;

use bytes::Bytes;
use selex_types::{
    BucketId, ChunkBuilder, ClientTable, HistoryChunk, HistoryPosition, HistoryRecord, Manifest,
    ObjectEntry, ObjectId, ObjectVersion, Outcome, Sequence, SizeClass, Snapshot, StableCheckpoint,
    encode,
};

use super::history::FetchedHistory;
use super::state::Cut;
use super::tracker::StoredRequest;

/// What a checkpoint needs of the requests since the previous one. Each is added once its outcome
/// is trusted, while it is probably still in the CPU's cache.
pub(super) struct Interval {
    next_sequence: Sequence,
    records: ChunkBuilder,
    writes: Vec<ObjectEntry>,
    sizes: Vec<(ObjectId, SizeClass)>,
}

impl Interval {
    pub fn new(first: Sequence) -> Self {
        Self {
            next_sequence: first,
            records: ChunkBuilder::default(),
            writes: Vec::new(),
            sizes: Vec::new(),
        }
    }

    pub fn get_next_sequence(&self) -> Sequence {
        self.next_sequence
    }

    pub fn push(&mut self, stored: &StoredRequest, outcome: &Outcome) {
        let &StoredRequest { sequence, block_time: time, caller, ref request, .. } = stored;
        let writes = request.plan.iter_writes().zip(&outcome.write_digests);
        self.writes.extend(
            writes.map(|(object, &digest)| ObjectEntry::from_digest(object, sequence, digest)),
        );
        self.sizes.extend(outcome.iter_sizes(&request.plan));
        let request = &request.request;
        self.records.push_record(HistoryRecord {
            sequence,
            time,
            caller,
            request,
            outcome,
            running_time: stored.running_time,
            full_node: stored.request.full_node,
        });
        self.next_sequence = sequence.next();
    }

    /// Returns the contents, and continues with the next request.
    pub fn take_contents(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.next_sequence))
    }
}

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

/// The snapshot that follows `previous`.
#[derive(Debug)]
pub(super) struct BuiltSnapshot {
    pub previous: Arc<Snapshot>,
    pub snapshot: Arc<Snapshot>,
    /// The size of the client tables that it does not share with `previous`.
    pub session_bytes: usize,
}

#[derive(Debug)]
pub(super) enum Output {
    /// With the history since the previous snapshot.
    Built(BuiltSnapshot, Vec<HistoryChunk>),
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

    /// Builds the snapshot at `cut` from the one before it and the `interval` between them.
    pub(super) fn build_snapshot(previous: Arc<Snapshot>, cut: Cut, interval: Interval) -> Self {
        Self(Box::new(move || {
            let Interval { records, writes, sizes, .. } = interval;
            let (chunks, end) = records.finish(HistoryPosition::from_manifest(previous.manifest()));
            let tables = cut.client_tables.into_iter();
            let tables: Vec<_> = tables.map(|(index, table)| (index, encode(&table))).collect();
            let session_bytes = tables.iter().map(|(_, table)| table.len()).sum();
            let snapshot = previous.create_successor(
                cut.position,
                end.digest,
                cut.control,
                previous.add_size_classes(writes, sizes),
                tables,
            );
            Output::Built(
                BuiltSnapshot { previous, snapshot: Arc::new(snapshot), session_bytes },
                chunks,
            )
        }))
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
