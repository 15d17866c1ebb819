//! Work on checkpoint tables that is too long for the protocol thread.

use std::sync::Arc;

use bytes::Bytes;
use selex_types::{
    BucketId, Caller, ClientTable, HistoryRecord, Manifest, ObjectEntry, Outcome, Sequence,
    Snapshot, StableCheckpoint, Timestamp, encode, get_bucket, update_object_table,
};

use super::PlannedRequest;
use super::history::Segment;
use super::state::Cut;

/// An ordered request with the outcome that this replica believes.
#[derive(Debug)]
pub(super) struct BelievedRequest {
    pub sequence: Sequence,
    pub time: Timestamp,
    pub caller: Caller,
    pub request: Arc<PlannedRequest>,
    pub outcome: Arc<Outcome>,
}

/// For each bucket, a snapshot's entries that are newer than an earlier stable checkpoint.
#[derive(Debug)]
pub(super) struct Changes {
    pub after: Sequence,
    pub buckets: Vec<Vec<ObjectEntry>>,
}

impl Changes {
    fn find(snapshot: &Snapshot, after: Sequence) -> Arc<Self> {
        let buckets = (0..snapshot.bucket_count()).map(|bucket| {
            snapshot.iter_bucket(BucketId(bucket)).filter(|entry| entry.version > after).collect()
        });
        Arc::new(Self { after, buckets: buckets.collect() })
    }

    pub fn count_entries(&self) -> usize {
        self.buckets.iter().map(Vec::len).sum()
    }
}

/// A checkpoint from peers, ready to replace the replica's state.
#[derive(Debug)]
pub(super) struct Adoption {
    pub checkpoint: StableCheckpoint,
    pub changes: Arc<Changes>,
    pub client_tables: Vec<ClientTable>,
}

#[derive(Debug)]
pub(super) enum Output {
    Built {
        previous: Arc<Snapshot>,
        snapshot: Arc<Snapshot>,
        changes: Arc<Changes>,
        segment: Segment,
    },
    /// An error means that a certified checkpoint is in a format that this release cannot read.
    Assembled(Result<Adoption, String>),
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
    pub fn run(self) -> JobOutput {
        JobOutput(self.0())
    }

    /// Builds the snapshot at `cut` from the one before it and the `requests` between them.
    pub(super) fn build_snapshot(
        previous: Arc<Snapshot>,
        cut: Cut,
        requests: Vec<BelievedRequest>,
        stable_sequence: Sequence,
    ) -> Self {
        Self(Box::new(move || {
            let mut partitions = update_object_tables(&previous, &requests);
            let first_client_partition = usize::from(previous.bucket_count());
            let client_tables = cut.client_tables.iter();
            partitions.extend(
                client_tables.map(|(index, table)| (first_client_partition + index, encode(table))),
            );
            let mut history_digest = previous.manifest().history_digest;
            let mut segment = Segment::new(previous.position().sequence.next(), cut.position.time);
            for BelievedRequest { sequence, time, caller, request, outcome } in requests {
                let (request, outcome) = (request.request.clone(), Arc::unwrap_or_clone(outcome));
                let record = HistoryRecord { sequence, time, caller, request, outcome };
                history_digest = record.extend_digest(history_digest);
                segment.push(&record);
            }
            segment.shrink_to_fit();
            let snapshot =
                previous.create_successor(cut.position, history_digest, cut.control, partitions);
            // A replica that starts from this snapshot must cut where the others do.
            debug_assert_eq!(snapshot.count_objects(), cut.object_count);
            let changes = Changes::find(&snapshot, stable_sequence);
            Output::Built { previous, snapshot: Arc::new(snapshot), changes, segment }
        }))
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
            Ok(Adoption {
                checkpoint: StableCheckpoint { snapshot, certificate },
                changes,
                client_tables,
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

/// Returns the index and the new bytes of each object table that `requests` change.
fn update_object_tables(previous: &Snapshot, requests: &[BelievedRequest]) -> Vec<(usize, Bytes)> {
    let mut buckets = vec![Vec::new(); previous.bucket_count().into()];
    for believed in requests.iter().rev() {
        let writes = believed.request.plan.iter_writes().zip(&believed.outcome.write_digests);
        for (object, &digest) in writes {
            let entry = ObjectEntry { object, version: believed.sequence, digest };
            buckets[get_bucket(object, previous.bucket_count()).index()].push(entry);
        }
    }
    let changed = buckets.into_iter().enumerate().filter(|(_, entries)| !entries.is_empty());
    let update_table = |(index, mut entries): (usize, Vec<ObjectEntry>)| {
        // The sort is stable, so each object's newest version comes first and is kept.
        entries.sort_by_key(|entry| entry.object);
        entries.dedup_by_key(|entry| entry.object);
        (index, update_object_table(&previous.partitions()[index], &entries))
    };
    changed.map(update_table).collect()
}
