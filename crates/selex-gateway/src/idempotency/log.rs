//! The idempotency keys on disk: numbered, append-only segment files, with group commit.
//!
//! A segment is a sequence of batches, each with a length, a checksum, a version and records. A
//! batch is synced before the next is written, and each process starts a new segment. So a crash can
//! damage only a segment's last batch, whose requests were never sent. Zeros follow the last batch.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use selex_filesystem::{lock_directory, read_durable_file, sync_directory};
use selex_types::{Digest, decode, encode};
use tokio::sync::oneshot;

use super::table::Record;
use crate::StartError;

const VERSION: u8 = 1;
/// Marks the start of a batch, so that intact batches can be found behind a damaged one.
const MAGIC: &[u8; 4] = b"sxik";
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// A segment grows by this many zeros at a time, which later batches overwrite. Their syncs then
/// change neither the file's length nor its extents, and so need no metadata write.
const PREALLOCATION_BYTES: usize = 256 << 10;
const DEFERRAL_TIMEOUT: Duration = Duration::from_millis(50);

/// Completes when a record is on disk, or with the reason why it is not.
pub(super) type Durability = Shared<BoxFuture<'static, Result<(), String>>>;

#[derive(PartialEq, Eq)]
pub(super) enum Urgency {
    Immediate,
    /// Shares the sync of the next immediate record, or waits for [`DEFERRAL_TIMEOUT`].
    Deferred,
}

struct Append {
    record: Record,
    urgency: Urgency,
    result: oneshot::Sender<Result<(), String>>,
}

/// Each queued record belongs to an entry of the table, which bounds the channel.
pub(super) struct Log {
    appends: mpsc::Sender<Append>,
    _lock: File,
}

impl Log {
    /// Locks `directory`, and passes its records to `recover`, oldest first.
    pub fn open(
        directory: &Path,
        retention: Duration,
        mut recover: impl FnMut(Record),
    ) -> Result<Self, StartError> {
        let lock = lock_directory(directory, 0o700).map_err(|error| match error {
            TryLockError::WouldBlock => StartError::StateLocked(directory.into()),
            TryLockError::Error(cause) => StartError::from_io(directory)(cause),
        })?;
        let segments = list_segments(directory).map_err(StartError::from_io(directory))?;
        for (_, path) in &segments {
            let bytes = read_durable_file(path).map_err(StartError::from_io(path))?;
            read_segment(&bytes, &mut recover)
                .map_err(|offset| StartError::DamagedLog { path: path.clone(), offset })?;
        }
        let number = segments.last().map_or(0, |(number, _)| number + 1);
        let segment = Segment::create(directory, number, retention)
            .map_err(StartError::from_io(directory))?;
        let (appends, receiver) = mpsc::channel();
        let writer = Writer { directory: directory.into(), retention, segment };
        std::thread::spawn(move || writer.run(&receiver));
        Ok(Self { appends, _lock: lock })
    }

    pub fn append_record(&self, record: &Record, urgency: Urgency) -> Durability {
        let (result, receiver) = oneshot::channel();
        // If the writer has stopped, the sender is dropped and the receiver fails.
        let _ = self.appends.send(Append { record: record.clone(), urgency, result });
        let convert =
            |result: Result<_, _>| result.unwrap_or(Err("an earlier write failed".into()));
        receiver.map(convert).boxed().shared()
    }
}

fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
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

fn encode_batch(records: &[&Record]) -> Bytes {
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
fn read_segment(bytes: &[u8], recover: &mut impl FnMut(Record)) -> Result<(), usize> {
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

struct Segment {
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
    fn create(directory: &Path, number: u64, retention: Duration) -> io::Result<Self> {
        for (_, path) in list_segments(directory)? {
            if path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > retention) {
                std::fs::remove_file(path)?;
            }
        }
        let file = File::create_new(directory.join(format!("{number:010}.keys")))?;
        sync_directory(directory)?;
        Ok(Self { file, number, byte_count: 0, allocated_bytes: 0, created_at: Instant::now() })
    }

    fn append_and_sync(&mut self, batch: &[u8]) -> io::Result<()> {
        self.file.write_all_at(batch, self.byte_count)?;
        self.byte_count += batch.len() as u64;
        if self.byte_count > self.allocated_bytes {
            self.file.write_all_at(&vec![0; PREALLOCATION_BYTES], self.byte_count)?;
            self.allocated_bytes = self.byte_count + PREALLOCATION_BYTES as u64;
        }
        self.file.sync_data()
    }
}

struct Writer {
    directory: PathBuf,
    retention: Duration,
    segment: Segment,
}

impl Writer {
    /// Stops at the first error, because a failed sync leaves the file's contents unknown.
    fn run(mut self, appends: &mpsc::Receiver<Append>) {
        while let Some(batch) = receive_batch(appends) {
            let records: Vec<_> = batch.iter().map(|append| &append.record).collect();
            let result =
                self.write_batch(&encode_batch(&records)).map_err(|error| error.to_string());
            // A task that is gone needs no result.
            batch.into_iter().for_each(|append| drop(append.result.send(result.clone())));
            if let Err(error) = result {
                let directory = self.directory.display();
                return tracing::error!(error, %directory, "cannot store idempotency keys");
            }
        }
    }

    fn write_batch(&mut self, batch: &[u8]) -> io::Result<()> {
        let Segment { number, byte_count, created_at, .. } = self.segment;
        if byte_count >= MAX_SEGMENT_BYTES || created_at.elapsed() > self.retention {
            self.segment = Segment::create(&self.directory, number + 1, self.retention)?;
        }
        self.segment.append_and_sync(batch)
    }
}

fn receive_batch(appends: &mpsc::Receiver<Append>) -> Option<Vec<Append>> {
    let mut batch = vec![appends.recv().ok()?];
    let deadline = Instant::now() + DEFERRAL_TIMEOUT;
    while batch.last()?.urgency == Urgency::Deferred
        && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        && let Ok(append) = appends.recv_timeout(timeout)
    {
        batch.push(append);
    }
    batch.extend(appends.try_iter());
    Some(batch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::idempotency::table::tests::create_record;

    const RETENTION: Duration = Duration::from_secs(60);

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
        let mut segment = Segment::create(directory.path(), 0, RETENTION).unwrap();
        let batch = encode_batch(&[&create_record(1, 1); 1000]);
        let batch_count = 2 * PREALLOCATION_BYTES / batch.len();
        (0..batch_count).for_each(|_| segment.append_and_sync(&batch).unwrap());
        let mut bytes = std::fs::read(&list_segments(directory.path()).unwrap()[0].1).unwrap();
        assert_eq!(count_records(&bytes), Ok(batch_count * 1000));
        // A power loss may store the later sectors of the last batch without its first.
        bytes[(batch_count - 1) * batch.len()..][..512].fill(0);
        assert_eq!(count_records(&bytes), Ok((batch_count - 1) * 1000));
    }

    #[test]
    fn segment_that_cannot_be_synced_is_not_recovered() {
        let directory = tempfile::tempdir().unwrap();
        // This device can be read, but fails every sync.
        std::os::unix::fs::symlink("/dev/null", directory.path().join("0000000000.keys")).unwrap();
        let result = Log::open(directory.path(), Duration::MAX, drop);
        assert!(matches!(result, Err(StartError::File { .. })));
    }

    #[tokio::test]
    async fn records_survive_reopening_until_their_retention() {
        let directory = tempfile::tempdir().unwrap();
        let recover_records = |retention| {
            let mut records = Vec::new();
            Log::open(directory.path(), retention, |record| records.push(record)).map(|_| records)
        };
        let log = Log::open(directory.path(), RETENTION, drop).unwrap();
        log.append_record(&create_record(1, 1), Urgency::Deferred).await.unwrap();
        log.append_record(&create_record(2, 2), Urgency::Immediate).await.unwrap();
        assert!(matches!(recover_records(RETENTION), Err(StartError::StateLocked(_))));
        drop(log);
        assert_eq!(recover_records(RETENTION).unwrap(), [create_record(1, 1), create_record(2, 2)]);
        recover_records(Duration::ZERO).unwrap();
        assert_eq!(recover_records(RETENTION).unwrap(), []);
    }
}
