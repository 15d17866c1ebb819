//! The group-commit log: the only file I/O of agreement.
//!
//! One write makes durable the new blocks and all changes of the [`Journal`]. The log is replayed
//! at startup. It consists of preallocated segment files that are overwritten in place, so a write
//! changes no file metadata. Each segment starts with a snapshot of the journal, and is reused once
//! its blocks are pruned. A restart never appends to an existing segment, so a torn tail needs no
//! repair.

mod file_disk;
pub mod format;
mod journal;
mod memory_files;
mod scrubber;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::path::Path;

use futures::future::BoxFuture;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selex_types::{Block, ClusterId, Digest, Height, Position, PublicKey, ReplicaId};

pub use self::file_disk::FileDisk;
pub use self::format::EpochRecord;
use self::format::{Record, SegmentId};
pub use self::journal::Journal;
pub use self::memory_files::MemoryFiles;
pub use self::scrubber::LogScrubber;
use crate::Error;
use crate::block::BlockBody;

/// The preallocated size of a segment file. A batch that is larger extends its file.
const SEGMENT_BYTES: usize = 8 << 20;
/// Unwritten block bytes that start a write although no vote waits for one.
const WRITE_THRESHOLD_BYTES: usize = 1 << 20;

/// Segment files, numbered from 0.
pub trait Segments {
    /// Returns the contents of a file, all of it durable, or `None` past the last file.
    fn read_file(&mut self, file_index: usize) -> Result<Option<Vec<u8>>, Error>;
}

/// Segment files that can be written.
pub trait Disk: Segments + Send {
    /// Completes when the write is durable. One write is in progress at a time.
    fn write(&mut self, write: Write) -> BoxFuture<'static, Result<(), Error>>;
}

/// Bytes to make durable in one segment file.
pub struct Write {
    pub file_index: usize,
    pub offset: usize,
    pub bytes: Vec<u8>,
    /// The number of files that should exist, so that the next one is ready before it is needed.
    pub file_count: usize,
    /// The files that hold nothing of use once this write is durable.
    pub free_file_indices: Vec<usize>,
}

/// Counts writes from 1.
pub type WriteNumber = u64;

pub struct Log {
    journal: Journal,
    random: StdRng,
    segment: SegmentId,
    /// The file of `segment`, if it has been written.
    file_index: Option<usize>,
    /// Where the next batch goes, or `None` if it must start a segment.
    offset: Option<usize>,
    /// The highest block in each file.
    file_heights: Vec<Height>,
    pruned_height: Height,
    unwritten_blocks: Vec<BlockBody>,
    unwritten_bytes: usize,
    required_write: WriteNumber,
    started_write: WriteNumber,
    durable_write: WriteNumber,
    written_bytes: u64,
}

impl Log {
    /// Replays `disk`, and also returns its blocks above `pruned_height`.
    pub fn recover(
        disk: &mut dyn Segments,
        owner: Digest,
        pruned_height: Height,
        random: StdRng,
    ) -> Result<(Self, Vec<BlockBody>), Error> {
        let mut log = Self {
            journal: Journal::default(),
            random,
            segment: SegmentId { owner, sequence: 0, salt: 0 },
            file_index: None,
            offset: None,
            file_heights: Vec::new(),
            pruned_height,
            unwritten_blocks: Vec::new(),
            unwritten_bytes: 0,
            // The first write opens a segment before any vote waits for it.
            required_write: 1,
            started_write: 0,
            durable_write: 0,
            written_bytes: 0,
        };
        let mut blocks = Vec::new();
        while let Some(bytes) = disk.read_file(log.file_heights.len())? {
            log.file_heights.push(Height(0));
            if let Some((segment, records)) = format::decode_segment(&bytes)? {
                log.replay_segment(segment, records, &mut blocks)?;
            }
        }
        Ok((log, blocks))
    }

    fn replay_segment(
        &mut self,
        segment: SegmentId,
        records: Vec<Record>,
        blocks: &mut Vec<BlockBody>,
    ) -> Result<(), Error> {
        if segment.owner != self.segment.owner {
            return Err(Error::ForeignLog);
        }
        let file_index = self.file_heights.len() - 1;
        let is_newest = segment.sequence > self.segment.sequence;
        if is_newest {
            (self.segment, self.file_index) = (segment, Some(file_index));
        }
        for record in records {
            match record {
                Record::Block(block) if block.height > self.pruned_height => {
                    self.file_heights[file_index] = self.file_heights[file_index].max(block.height);
                    blocks.push(block);
                }
                Record::Epoch(epoch) if is_newest => self.journal.start_epoch(epoch),
                Record::Section { name, contents } if is_newest => match contents {
                    Some(contents) => self.journal.update_section(&name, |old| *old = contents),
                    None => self.journal.remove_section(&name),
                },
                _ => {}
            }
        }
        Ok(())
    }

    pub fn get_journal(&self) -> &Journal {
        &self.journal
    }

    pub fn append_block(&mut self, block: BlockBody) {
        self.unwritten_bytes += block.get_memory_bytes();
        self.unwritten_blocks.push(block);
    }

    /// Allows the reuse of files that have no block above `height`.
    pub fn prune_files(&mut self, height: Height) {
        self.pruned_height = self.pruned_height.max(height);
    }

    /// Returns the write that will make the journal and every appended block durable.
    pub fn request_write(&mut self) -> WriteNumber {
        self.required_write = self.started_write + 1;
        self.required_write
    }

    /// Requests a write that starts a segment, so that the journal depends on no earlier write.
    pub fn request_segment(&mut self) {
        self.offset = None;
        self.request_write();
    }

    pub fn get_durable_write(&self) -> WriteNumber {
        self.durable_write
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn complete_write(&mut self) {
        self.durable_write = self.started_write;
    }

    /// Returns the next write, if one is needed and none is in progress. The engine must be
    /// stalled, so that the journal is consistent.
    pub fn start_write(&mut self) -> Option<Write> {
        let is_needed = self.required_write > self.started_write
            || self.unwritten_bytes >= WRITE_THRESHOLD_BYTES;
        if !is_needed || self.durable_write < self.started_write {
            return None;
        }
        self.started_write += 1;
        let block_bytes = std::mem::take(&mut self.unwritten_bytes);
        let (file_index, offset) = match self.file_index.zip(self.offset) {
            Some((file_index, offset)) if offset + block_bytes < SEGMENT_BYTES => {
                (file_index, offset)
            }
            _ => (self.start_segment(), 0),
        };
        let mut records = self.journal.take_records(offset == 0);
        for block in self.unwritten_blocks.drain(..) {
            self.file_heights[file_index] = self.file_heights[file_index].max(block.height);
            records.push(Record::Block(block));
        }
        let bytes = format::encode_batch(self.segment, offset, &records);
        self.offset = Some(offset + bytes.len());
        self.written_bytes += bytes.len() as u64;
        if offset + bytes.len() > SEGMENT_BYTES / 4 {
            self.reserve_free_file();
        }
        let file_count = self.file_heights.len();
        let free_file_indices = self.iter_free_files().collect();
        Some(Write { file_index, offset, bytes, file_count, free_file_indices })
    }

    /// Moves to a new segment, and returns its file.
    fn start_segment(&mut self) -> usize {
        let file_index = self.reserve_free_file();
        self.file_heights[file_index] = Height(0);
        self.file_index = Some(file_index);
        self.segment.sequence += 1;
        self.segment.salt = self.random.random();
        file_index
    }

    /// Iterates over the files that hold nothing of use. The current file never qualifies: it has the
    /// journal until the next segment's first batch is durable.
    fn iter_free_files(&self) -> impl Iterator<Item = usize> {
        (0..self.file_heights.len()).filter(|&index| {
            Some(index) != self.file_index && self.file_heights[index] <= self.pruned_height
        })
    }

    /// Returns a free file, and adds one if necessary.
    fn reserve_free_file(&mut self) -> usize {
        let free_index = self.iter_free_files().next();
        free_index.unwrap_or_else(|| {
            self.file_heights.push(Height(0));
            self.file_heights.len() - 1
        })
    }
}

pub fn compute_owner(cluster: ClusterId, replica: ReplicaId, key: PublicKey) -> Digest {
    Digest::of_value("selex agreement log", &(cluster, replica, key))
}

/// Fails if the log in `directory` is not that of `replica` with `key` in `cluster`.
pub fn check_log_owner(
    directory: &Path,
    cluster: ClusterId,
    replica: ReplicaId,
    key: PublicKey,
) -> Result<(), Error> {
    read_blocks(directory, compute_owner(cluster, replica, key), Height(u64::MAX)).map(drop)
}

/// Returns the longest chains after `position` in the log of `replica`. The final blocks that follow
/// `position` there are a prefix of one of them.
pub fn read_longest_chains(
    directory: &Path,
    cluster: ClusterId,
    replica: ReplicaId,
    key: PublicKey,
    position: Position,
) -> Result<Vec<Vec<Block>>, Error> {
    let mut bodies = read_blocks(directory, compute_owner(cluster, replica, key), position.height)?;
    bodies.sort_by_key(|body| body.height);
    let mut descendants = HashMap::new();
    for body in bodies {
        if body.height == position.height.next() || descendants.contains_key(&body.parent) {
            descendants.insert(body.compute_digest(), body);
        }
    }
    let last_height = descendants.values().map(|body| body.height).max();
    let create_chain = |last| {
        let bodies = std::iter::successors(Some(last), |(_, body): &(_, &BlockBody)| {
            descendants.get_key_value(&body.parent)
        });
        let mut chain = Vec::from_iter(bodies.map(|(&digest, body)| body.to_block(digest)));
        chain.reverse();
        chain
    };
    let last_blocks = descendants.iter().filter(|(_, body)| Some(body.height) == last_height);
    Ok(last_blocks.map(create_chain).collect())
}

fn read_blocks(directory: &Path, owner: Digest, after: Height) -> Result<Vec<BlockBody>, Error> {
    let random = StdRng::from_seed([0; 32]);
    Ok(Log::recover(&mut FileDisk::open(directory)?, owner, after, random)?.1)
}
