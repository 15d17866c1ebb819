//! The idempotency keys on disk: numbered, append-only segment files, with group commit.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use selex_filesystem::{lock_directory, read_durable_file};
use tokio::sync::oneshot;

use super::segment::{Segment, encode_batch, list_segments, read_segment};
use super::table::Record;
use crate::StartError;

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
        std::thread::spawn(move || writer.write_appends(&receiver));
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

struct Writer {
    directory: PathBuf,
    retention: Duration,
    segment: Segment,
}

impl Writer {
    /// Stops at the first error, because a failed sync leaves the file's contents unknown.
    fn write_appends(mut self, appends: &mpsc::Receiver<Append>) {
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
        if let Some(number) = self.segment.get_due_successor(self.retention) {
            self.segment = Segment::create(&self.directory, number, self.retention)?;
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
