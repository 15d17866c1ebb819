//! One file of the idempotency log.
//!
//! A segment is a sequence of batches, each with a length, a checksum, a version and records. A
//! batch is synced before the next is written, and each process starts a new segment. So a crash can
//! damage only a segment's last batch, whose requests were never sent. Zeros follow the last batch.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_filesystem::sync_directory;
use selex_types::{Digest, decode, encode};

use super::table::Record;

const VERSION: u8 = 1;
/// Marks the start of a batch, so that intact batches can be found behind a damaged one.
const MAGIC: &[u8; 4] = b"sxik";
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// A segment grows by this many zeros at a time, which later batches overwrite. Their syncs then
/// change neither the file's length nor its extents, and so need no metadata write.
const PREALLOCATION_BYTES: usize = 256 << 10;

pub(super) fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in directory.read_dir()? {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".keys"));
        segments
            .extend(name.and_then(|name| name.parse().ok()).map(|number| (number, path.clone())));
    }
    segments.sort_unstable();
    Ok(segments)
}

pub(super) fn encode_batch(records: &[&Record]) -> Bytes {
    let body = encode(&(VERSION, records));
    encode(&(MAGIC, Digest::of_bytes(&body), body))
}

/// Splits off the body of the batch at the start of `bytes`, if that is intact.
fn split_batch(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (checksum, bytes) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (length, bytes) = bytes.split_first_chunk()?;
    let (body, rest) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (Digest::of_bytes(body).0 == *checksum).then_some((body, rest))
}

/// Returns the offset of any damage that a crash does not explain.
pub(super) fn read_segment(bytes: &[u8], recover: &mut impl FnMut(Record)) -> Result<(), usize> {
    let mut unread = bytes;
    while let Some((body, rest)) = split_batch(unread) {
        let Ok((VERSION, records)) = decode::<(u8, Vec<Record>)>(body) else {
            return Err(bytes.len() - unread.len());
        };
        records.into_iter().for_each(&mut *recover);
        unread = rest;
    }
    let has_later_batch = (1..unread.len()).any(|offset| split_batch(&unread[offset..]).is_some());
    if has_later_batch { Err(bytes.len() - unread.len()) } else { Ok(()) }
}

pub(super) struct Segment {
    file: File,
    number: u64,
    /// The length of the batches.
    byte_count: u64,
    /// The length of the file.
    allocated_bytes: u64,
    created_at: Instant,
}

impl Segment {
    /// Also deletes the segments whose newest record is older than `retention`.
    pub fn create(directory: &Path, number: u64, retention: Duration) -> io::Result<Self> {
        for (_, path) in list_segments(directory)? {
            if path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > retention) {
                std::fs::remove_file(path)?;
            }
        }
        let file = File::create_new(directory.join(format!("{number:010}.keys")))?;
        sync_directory(directory)?;
        Ok(Self { file, number, byte_count: 0, allocated_bytes: 0, created_at: Instant::now() })
    }

    /// Returns the number of the next segment, if this one is full or older than `retention`.
    pub fn get_due_successor(&self, retention: Duration) -> Option<u64> {
        let is_due = self.byte_count >= MAX_SEGMENT_BYTES || self.created_at.elapsed() > retention;
        is_due.then_some(self.number + 1)
    }

    pub fn append_and_sync(&mut self, batch: &[u8]) -> io::Result<()> {
        self.file.write_all_at(batch, self.byte_count)?;
        self.byte_count += batch.len() as u64;
        if self.byte_count > self.allocated_bytes {
            self.file.write_all_at(&vec![0; PREALLOCATION_BYTES], self.byte_count)?;
            self.allocated_bytes = self.byte_count + PREALLOCATION_BYTES as u64;
        }
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::idempotency::table::tests::create_record;

    fn count_records(bytes: &[u8]) -> Result<usize, usize> {
        let mut record_count = 0;
        read_segment(bytes, &mut |_| record_count += 1).map(|()| record_count)
    }

    #[test]
    fn torn_last_batch_is_ignored_and_earlier_damage_is_an_error() {
        let batch = encode_batch(&[&create_record(1, 1)]);
        let segment = batch.repeat(2);
        for length in 0..=segment.len() {
            assert_eq!(count_records(&segment[..length]), Ok(length / batch.len()));
        }
        for offset in 0..segment.len() {
            let mut damaged = segment.clone();
            damaged[offset] ^= 0x80;
            assert_eq!(count_records(&damaged), if offset < batch.len() { Err(0) } else { Ok(1) });
        }
    }

    #[test]
    fn batches_survive_preallocation_and_a_torn_overwrite() {
        let directory = tempfile::tempdir().unwrap();
        let mut segment = Segment::create(directory.path(), 0, Duration::MAX).unwrap();
        let batch = encode_batch(&[&create_record(1, 1); 1000]);
        let batch_count = 2 * PREALLOCATION_BYTES / batch.len();
        (0..batch_count).for_each(|_| segment.append_and_sync(&batch).unwrap());
        let mut bytes = std::fs::read(&list_segments(directory.path()).unwrap()[0].1).unwrap();
        assert_eq!(count_records(&bytes), Ok(batch_count * 1000));
        // A power loss may store the later sectors of the last batch without its first.
        bytes[(batch_count - 1) * batch.len()..][..512].fill(0);
        assert_eq!(count_records(&bytes), Ok((batch_count - 1) * 1000));
    }
}
