//! The latest stable checkpoint, as a journal with one frame per save.
//!
//! A frame has the certificate, the manifest without its partition digests, and the changes since
//! the previous save: the changed rows of object tables, and changed client tables in full.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use selex_types::{
    Certificate, Manifest, ObjectEntry, ObjectId, PartitionInfo, Snapshot, StableCheckpoint,
    decode, encode, iter_object_table, update_object_table,
};

use crate::directory::Directory;
use crate::error::{FailStop, Result, StoreError};
use crate::journal::Journal;

const FORMAT: &str = "selex checkpoints 1";

#[derive(BorshSerialize, BorshDeserialize)]
struct Frame {
    certificate: Certificate,
    /// Its `partitions` are empty. Loading computes them, and the root verifies them.
    manifest: Manifest,
    /// One per partition.
    updates: Vec<PartitionUpdate>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum PartitionUpdate {
    Unchanged,
    /// Rows to insert into an object table, or to replace there.
    Rows(Bytes),
    Whole(Bytes),
}

impl PartitionUpdate {
    fn get_byte_count(&self) -> u64 {
        match self {
            Self::Unchanged => 0,
            Self::Rows(bytes) | Self::Whole(bytes) => bytes.len() as u64,
        }
    }
}

pub struct CheckpointStore {
    directory: Arc<Directory>,
    writer: Mutex<FailStop<Writer>>,
}

struct Writer {
    journal: Journal,
    /// The snapshot that replaying the journal yields, if it is known.
    base: Option<Arc<Snapshot>>,
    /// The next partition of the journal's rewrite.
    rewrite_cursor: usize,
}

impl CheckpointStore {
    /// Opens and locks the store in `directory`, which is created if it is absent.
    pub fn open(directory: &Path) -> Result<Self> {
        let directory = Directory::open(directory, FORMAT)?;
        let journal = Journal::open(directory.clone())?;
        let writer = Writer { journal, base: None, rewrite_cursor: 0 };
        Ok(Self { directory, writer: Mutex::new(FailStop::new(writer)) })
    }

    /// Returns the checkpoint of the last complete save, verified against its certificate's root.
    ///
    /// After [`StoreError::DamagedCheckpoint`] the store remains usable, and the next save replaces
    /// its contents. Damage to the last save alone is indistinguishable from a torn write, and
    /// yields the checkpoint before it.
    pub fn load(&self) -> Result<Option<StableCheckpoint>> {
        let result = self.writer.lock().apply_change(|writer| {
            let mut replay = Replay::default();
            let skipped_count =
                writer.journal.replay_frames(|payload| replay.apply_frame(payload))?;
            let result = replay.build_checkpoint(skipped_count);
            let checkpoint = result.as_ref().ok().and_then(Option::as_ref);
            writer.base = checkpoint.map(|checkpoint| checkpoint.snapshot.clone());
            Ok(result)
        })?;
        let path = self.directory.path().into();
        result.map_err(|cause| StoreError::DamagedCheckpoint { path, cause })
    }

    /// Replaces the stored checkpoint, atomically and durably.
    pub fn save(&self, checkpoint: &StableCheckpoint) -> Result<()> {
        self.writer.lock().apply_change(|writer| writer.save(checkpoint))
    }

    /// Returns the bytes written since the store was opened.
    pub fn get_written_bytes(&self) -> u64 {
        self.directory.get_written_bytes()
    }
}

impl Writer {
    fn save(&mut self, checkpoint: &StableCheckpoint) -> Result<()> {
        let snapshot = &checkpoint.snapshot;
        let partitions = snapshot.partitions();
        let base = self.base.take().filter(|base| base.bucket_count() == snapshot.bucket_count());
        let (mut updates, mut rewrite_budget) = match base {
            Some(base) => {
                let updates = compute_updates(&base, snapshot);
                let live_bytes = partitions.iter().map(|bytes| bytes.len() as u64).sum();
                let change_bytes = updates.iter().map(PartitionUpdate::get_byte_count).sum();
                (updates, self.journal.plan_rewrite(live_bytes, change_bytes).unwrap_or(0))
            }
            None => {
                self.journal.begin_rewrite();
                self.rewrite_cursor = 0;
                (vec![PartitionUpdate::Unchanged; partitions.len()], u64::MAX)
            }
        };
        while let Some(bytes) = partitions.get(self.rewrite_cursor).filter(|_| rewrite_budget > 0) {
            updates[self.rewrite_cursor] = PartitionUpdate::Whole(bytes.clone());
            rewrite_budget = rewrite_budget.saturating_sub(bytes.len() as u64);
            self.rewrite_cursor += 1;
        }
        let manifest = Manifest { partitions: Vec::new(), ..snapshot.manifest().clone() };
        let certificate = Certificate::clone(&checkpoint.certificate);
        self.journal.append_frame(&encode(&Frame { certificate, manifest, updates }))?;
        self.base = Some(snapshot.clone());
        if self.rewrite_cursor == partitions.len() {
            self.rewrite_cursor = 0;
            self.journal.finish_rewrite()?;
        }
        Ok(())
    }
}

fn compute_updates(base: &Snapshot, snapshot: &Snapshot) -> Vec<PartitionUpdate> {
    let compute_update = |(index, bytes): (usize, &Bytes)| {
        if base.manifest().partitions[index] == snapshot.manifest().partitions[index] {
            return PartitionUpdate::Unchanged;
        }
        let is_object_table = index < snapshot.bucket_count().into();
        let rows = is_object_table.then(|| find_changed_rows(&base.partitions()[index], bytes));
        rows.flatten().map_or_else(|| PartitionUpdate::Whole(bytes.clone()), PartitionUpdate::Rows)
    };
    snapshot.partitions().iter().enumerate().map(compute_update).collect()
}

/// Returns the rows of `table` that `base` lacks, or `None` if `table` lacks an object of `base`.
fn find_changed_rows(base: &[u8], table: &[u8]) -> Option<Bytes> {
    let mut base_rows = base.as_chunks::<{ ObjectEntry::BYTE_COUNT }>().0.iter().peekable();
    let mut changed_rows = Vec::new();
    for row in table.as_chunks().0 {
        if base_rows.next_if_eq(&row).is_none() {
            // A row starts with its object's identifier.
            base_rows.next_if(|old| old.starts_with(&row[..size_of::<ObjectId>()]));
            changed_rows.extend_from_slice(row);
        }
    }
    base_rows.next().is_none().then(|| changed_rows.into())
}

/// The state after the frames so far. It is verified only at the end: the first frames may update
/// partitions whose earlier contents a rewrite has removed.
#[derive(Default)]
struct Replay {
    header: Option<(Certificate, Manifest)>,
    /// Each partition's last whole contents, and the rows that changed since, oldest first.
    partitions: Vec<(Bytes, Vec<ObjectEntry>)>,
    decode_error: Option<String>,
}

impl Replay {
    fn apply_frame(&mut self, payload: &[u8]) {
        let frame = decode::<Frame>(payload);
        self.decode_error = frame.as_ref().err().map(ToString::to_string);
        let Ok(Frame { certificate, manifest, updates }) = frame else { return };
        self.header = Some((certificate, manifest));
        self.partitions.resize_with(updates.len(), Default::default);
        for (partition, update) in self.partitions.iter_mut().zip(updates) {
            match update {
                PartitionUpdate::Unchanged => {}
                PartitionUpdate::Rows(rows) => partition.1.extend(iter_object_table(&rows)),
                PartitionUpdate::Whole(bytes) => *partition = (bytes, Vec::new()),
            }
        }
    }

    fn build_checkpoint(
        self,
        skipped_count: usize,
    ) -> std::result::Result<Option<StableCheckpoint>, String> {
        if let Some(cause) = self.decode_error {
            return Err(cause);
        }
        let Some((certificate, mut manifest)) = self.header else {
            return if skipped_count == 0 { Ok(None) } else { Err("no frame is intact".into()) };
        };
        let partitions: Vec<Bytes> = self.partitions.into_iter().map(merge_rows).collect();
        manifest.partitions =
            partitions.iter().map(|bytes| PartitionInfo::compute(bytes)).collect();
        let snapshot = Snapshot::from_parts(manifest, partitions).map_err(|e| e.to_string())?;
        if snapshot.root() != certificate.root {
            return Err(format!("its root is {}; expected {}", snapshot.root(), certificate.root));
        }
        let (snapshot, certificate) = (Arc::new(snapshot), Arc::new(certificate));
        Ok(Some(StableCheckpoint { snapshot, certificate }))
    }
}

fn merge_rows((table, mut rows): (Bytes, Vec<ObjectEntry>)) -> Bytes {
    if rows.is_empty() {
        return table;
    }
    // The sort is stable, so the newest row of each object comes first and is the one retained.
    rows.reverse();
    rows.sort_by_key(|entry| entry.object);
    rows.dedup_by_key(|entry| entry.object);
    update_object_table(&table, &rows)
}
