//! The latest stable checkpoint, as a journal with one frame per save.
//!
//! A frame has the certificate, the manifest without its partition digests, and the changes since
//! the previous save: the changed rows of object tables, and the diffs of client tables. A row
//! is not written again when it moves from a bucket's delta table to its base table.

use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use selex_types::{
    Certificate, ClusterId, Manifest, ObjectEntry, ObjectId, Snapshot, StableCheckpoint,
    create_object_table, get_encoded_length, iter_object_table, merge_object_tables,
};

use crate::diff::{apply_diff, compute_diff};
use crate::directory::{Directory, Format, LoadMarker};
use crate::error::{FailStop, Result, StoreError};
use crate::journal::Journal;

const FORMAT: Format = Format {
    current: "selex checkpoints 4",
    earlier: &["selex checkpoints 2", "selex checkpoints 3"],
};

#[derive(BorshSerialize)]
struct Frame {
    certificate: Certificate,
    /// Its `partitions` are empty. Loading computes them, and the root verifies them.
    manifest: Manifest,
    /// One per partition.
    updates: Vec<PartitionUpdate>,
}

/// The start of a [`Frame`], with the number of its updates.
type FrameHeader = (Certificate, Manifest, u32);

#[derive(Clone, BorshSerialize)]
enum PartitionUpdate {
    Unchanged,
    /// Rows to insert into an object table, or to replace there.
    Rows(Bytes),
    /// For a base table: the rows of the bucket's delta table in the previous frame, then these.
    DeltaAndRows(Bytes),
    Whole(Bytes),
    /// For a client table: its [`crate::diff`] from the previous frame.
    Diff(Bytes),
}

pub struct CheckpointStore {
    directory: Arc<Directory>,
    writer: Mutex<FailStop<Writer>>,
}

struct Writer {
    journal: Journal,
    /// The checkpoint that replaying the journal yields, if it is known.
    saved: Option<StableCheckpoint>,
    /// The next save must not depend on the journal's frames.
    needs_rewrite: bool,
    /// The next partition of the journal's rewrite.
    rewrite_cursor: usize,
}

impl CheckpointStore {
    /// Opens and locks the store in `directory`, which is created if it is absent.
    pub fn open(directory: &Path) -> Result<Self> {
        Self::from_directory(Directory::open(directory, FORMAT)?)
    }

    /// Like [`Self::open`], but discards what an unfinished load has written.
    pub fn open_for_load(directory: &Path) -> Result<Self> {
        let directory = Directory::open(directory, FORMAT)?;
        directory.discard_unfinished_load()?;
        Self::from_directory(directory)
    }

    /// Marks the store, which must be empty, as being loaded.
    pub fn begin_load(&self) -> Result<LoadMarker> {
        LoadMarker::create(&self.directory)
    }

    /// Returns whether a release up to 0.3, which recorded no cluster, was the last to use the data.
    pub fn has_unbound_data(&self) -> Result<bool> {
        self.directory.has_unbound_data()
    }

    /// Makes releases up to 0.3 refuse the store, as [`Self::bind_cluster`] does too.
    pub fn upgrade_format(&self) -> Result<()> {
        self.directory.upgrade_format()
    }

    /// See [`crate::ObjectStore::bind_cluster`].
    pub fn bind_cluster(&self, cluster: ClusterId) -> Result<()> {
        self.directory.bind_cluster(cluster)?;
        self.directory.remove_load_marker()
    }

    fn from_directory(directory: Arc<Directory>) -> Result<Self> {
        let journal = Journal::open(directory.clone())?;
        let writer = Writer { journal, saved: None, needs_rewrite: false, rewrite_cursor: 0 };
        Ok(Self { directory, writer: Mutex::new(FailStop::new(writer)) })
    }

    /// Returns the checkpoint of the last complete save, verified against its certificate's root.
    ///
    /// After [`StoreError::DamagedCheckpoint`] the store remains usable, and the next save replaces
    /// its contents. Damage to the last save alone is indistinguishable from a torn write, and
    /// yields the checkpoint before it.
    pub fn load(&self) -> Result<Option<StableCheckpoint>> {
        let result = self.writer.lock().apply_change(|writer| {
            let (result, skipped_count) =
                writer.journal.replay_frames(|payloads, skipped_count| {
                    (replay_checkpoint(&payloads, skipped_count), skipped_count)
                })?;
            writer.saved = result.clone().ok().flatten();
            // A skipped frame may be readable at the next start, and would then precede the updates.
            writer.needs_rewrite = skipped_count > 0;
            Ok(result)
        })?;
        let path = self.directory.path().into();
        result.map_err(|cause| StoreError::DamagedCheckpoint { path, cause })
    }

    /// Replaces the stored checkpoint, atomically and durably.
    pub fn save(&self, checkpoint: &StableCheckpoint) -> Result<()> {
        self.writer.lock().apply_change(|writer| writer.save(checkpoint))
    }

    /// Verifies the files on the device, and rewrites damaged ones from memory. Returns whether it
    /// found damage.
    pub fn scrub_files(&self) -> Result<bool> {
        let mut is_damaged = self.directory.scrub_markers()?;
        let ranges = self.writer.lock().apply_change(|writer| Ok(writer.journal.list_ranges()))?;
        for range in ranges {
            if !range.verify_frames(&self.directory)? {
                is_damaged |= self.writer.lock().apply_change(|writer| {
                    writer.needs_rewrite |= writer.journal.confirm_damage(&range);
                    let saved = writer.saved.clone().filter(|_| writer.needs_rewrite);
                    saved.map_or(Ok(false), |saved| writer.save(&saved).map(|()| true))
                })?;
            }
        }
        Ok(is_damaged)
    }

    /// Fails if the store's directory was emptied, removed or replaced.
    pub fn verify_directory(&self) -> Result<()> {
        self.directory.verify_path()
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
        let needs_rewrite = std::mem::take(&mut self.needs_rewrite);
        let saved = self.saved.take().filter(|_| !needs_rewrite).map(|saved| saved.snapshot);
        let saved = saved.filter(|saved| saved.bucket_count() == snapshot.bucket_count());
        let manifest = Manifest { partitions: Vec::new(), ..snapshot.manifest().clone() };
        let certificate = Certificate::clone(&checkpoint.certificate);
        let (mut updates, mut rewrite_budget) = match saved {
            Some(saved) => {
                let updates = compute_updates(&saved, snapshot);
                let live_bytes = partitions.iter().map(|bytes| bytes.len() as u64).sum();
                let change_bytes = get_encoded_length(&(&certificate, &manifest, &updates)) as u64;
                (updates, self.journal.plan_rewrite(live_bytes, change_bytes).unwrap_or(0))
            }
            None => {
                self.journal.begin_rewrite();
                self.rewrite_cursor = 0;
                (vec![PartitionUpdate::Unchanged; partitions.len()], u64::MAX)
            }
        };
        // A bucket's two tables are rewritten in one frame, since `DeltaAndRows` needs both.
        while let Some(bytes) = partitions.get(self.rewrite_cursor)
            && (rewrite_budget > 0 || is_delta_table(snapshot, self.rewrite_cursor))
        {
            updates[self.rewrite_cursor] = PartitionUpdate::Whole(bytes.clone());
            rewrite_budget = rewrite_budget.saturating_sub(bytes.len() as u64);
            self.rewrite_cursor += 1;
        }
        self.journal.append_frame(&Frame { certificate, manifest, updates })?;
        self.saved = Some(checkpoint.clone());
        if self.rewrite_cursor == partitions.len() {
            self.rewrite_cursor = 0;
            self.journal.finish_rewrite()?;
        }
        Ok(())
    }
}

fn is_delta_table(snapshot: &Snapshot, index: usize) -> bool {
    index < snapshot.manifest().count_object_tables() && index % 2 == 1
}

fn compute_updates(saved: &Snapshot, snapshot: &Snapshot) -> Vec<PartitionUpdate> {
    let compute_update = |(index, bytes): (usize, &Bytes)| {
        if saved.manifest().partitions[index] == snapshot.manifest().partitions[index] {
            return PartitionUpdate::Unchanged;
        }
        if index >= snapshot.manifest().count_object_tables() {
            return PartitionUpdate::Diff(compute_diff(&saved.partitions()[index], bytes).into());
        }
        let rows = find_changed_rows(&saved.partitions()[index], bytes);
        let Some(rows) = rows else { return PartitionUpdate::Whole(bytes.clone()) };
        let is_base_table = is_delta_table(snapshot, index + 1);
        let new_rows =
            is_base_table.then(|| find_changed_rows(&saved.partitions()[index + 1], &rows));
        new_rows.flatten().map_or(PartitionUpdate::Rows(rows), PartitionUpdate::DeltaAndRows)
    };
    snapshot.partitions().iter().enumerate().map(compute_update).collect()
}

/// Returns the rows of `table` that `older` lacks, or `None` if `table` lacks an object of `older`.
fn find_changed_rows(older: &[u8], table: &[u8]) -> Option<Bytes> {
    let mut older_rows = older.as_chunks::<{ ObjectEntry::BYTE_COUNT }>().0.iter().peekable();
    let mut changed_rows = Vec::new();
    for row in table.as_chunks().0 {
        if older_rows.next_if_eq(&row).is_none() {
            // A row starts with its object's identifier.
            older_rows.next_if(|old| old.starts_with(&row[..size_of::<ObjectId>()]));
            changed_rows.extend_from_slice(row);
        }
    }
    older_rows.next().is_none().then(|| changed_rows.into())
}

/// Returns the updates that change a partition, each with its index. They share the memory of `payload`.
fn decode_updates(payload: &Bytes) -> io::Result<Vec<(usize, PartitionUpdate)>> {
    let rest = &mut &payload[..];
    let (_, _, partition_count) = FrameHeader::deserialize(rest)?;
    let mut updates = Vec::new();
    for index in 0..partition_count as usize {
        let create_update = match u8::deserialize(rest)? {
            0 => continue,
            1 => PartitionUpdate::Rows,
            2 => PartitionUpdate::DeltaAndRows,
            3 => PartitionUpdate::Whole,
            4 => PartitionUpdate::Diff,
            tag => return Err(io::Error::other(format!("an update has the unknown tag {tag}"))),
        };
        let byte_count = u32::deserialize(rest)? as usize;
        let bytes = rest.split_off(..byte_count).ok_or(io::ErrorKind::UnexpectedEof)?;
        updates.push((index, create_update(payload.slice_ref(bytes))));
    }
    Ok(updates)
}

/// Returns the checkpoint of the last frame. It is verified only at the end: the first frames may
/// update partitions whose earlier contents a rewrite has removed.
fn replay_checkpoint(
    payloads: &[Bytes],
    skipped_count: usize,
) -> std::result::Result<Option<StableCheckpoint>, String> {
    let Some(last) = payloads.last() else {
        return if skipped_count == 0 { Ok(None) } else { Err("no frame is intact".into()) };
    };
    let header = decode_updates(last).and_then(|_| FrameHeader::deserialize(&mut &last[..]));
    let (certificate, manifest, partition_count) = header.map_err(|error| error.to_string())?;
    // An update depends only on its own partition, and for a base table on the next one.
    let mut pairs = vec![Vec::new(); partition_count as usize / 2];
    let frames: Vec<_> = payloads.par_iter().map(decode_updates).collect();
    for (index, update) in frames.into_iter().flatten().flatten() {
        if let Some(updates) = pairs.get_mut(index / 2) {
            updates.push((index % 2, update));
        }
    }
    let partitions = pairs.into_par_iter().flat_map_iter(replay_pair).map(Snapshot::hash_partition);
    let snapshot = Snapshot::from_hashed_partitions(manifest, partitions.collect());
    let snapshot = snapshot.map_err(|error| error.to_string())?;
    if snapshot.root() != certificate.root {
        return Err(format!("its root is {}; expected {}", snapshot.root(), certificate.root));
    }
    Ok(Some(StableCheckpoint { snapshot: Arc::new(snapshot), certificate: Arc::new(certificate) }))
}

/// Returns two adjacent partitions after `updates`, each of which has the index 0 or 1.
fn replay_pair(updates: Vec<(usize, PartitionUpdate)>) -> [Bytes; 2] {
    // Each partition's last whole contents, and the rows that changed since, oldest first.
    let mut partitions = <[(Bytes, Vec<ObjectEntry>); 2]>::default();
    for (index, update) in updates {
        let (earlier, later) = partitions.split_at_mut(index + 1);
        let partition = &mut earlier[index];
        match update {
            PartitionUpdate::Unchanged => {}
            PartitionUpdate::Rows(rows) => partition.1.extend(iter_object_table(&rows)),
            PartitionUpdate::DeltaAndRows(rows) => {
                if let Some((delta, delta_rows)) = later.first() {
                    partition.1.extend(iter_object_table(delta).chain(delta_rows.clone()));
                }
                partition.1.extend(iter_object_table(&rows));
            }
            PartitionUpdate::Whole(bytes) => *partition = (bytes, Vec::new()),
            PartitionUpdate::Diff(diff) => partition.0 = apply_diff(&partition.0, &diff).into(),
        }
    }
    partitions.map(merge_rows)
}

/// Always copies `table`, which would otherwise keep a whole journal file in memory.
fn merge_rows((table, rows): (Bytes, Vec<ObjectEntry>)) -> Bytes {
    if rows.is_empty() {
        return Bytes::copy_from_slice(&table);
    }
    merge_object_tables(&table, &create_object_table(rows))
}
