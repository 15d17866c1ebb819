//! Segment files in memory. A crash tears the write in progress.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;

use crate::Error;
use crate::log::{Disk, MemoryFiles, Segments, Write};

#[derive(Clone, Default)]
pub struct MemoryDisk(pub Arc<Mutex<DiskState>>);

#[derive(Default)]
pub struct DiskState {
    pub files: MemoryFiles,
    pub latency: Duration,
    pub is_full: bool,
    in_progress: Option<Write>,
}

impl MemoryDisk {
    /// Returns an independent disk with the same durable contents.
    pub fn copy_durable_contents(&self) -> Self {
        let state = self.0.lock();
        let copy = DiskState {
            files: state.files.clone(),
            latency: state.latency,
            ..DiskState::default()
        };
        Self(Arc::new(Mutex::new(copy)))
    }

    /// Ends the write in progress, of which only the first `byte_count` bytes reach the disk.
    pub fn finish_write(&self, byte_count: usize) {
        let mut state = self.0.lock();
        if let Some(write) = state.in_progress.take() {
            state.files.apply_write(&write, byte_count);
        }
    }
}

impl Segments for MemoryDisk {
    fn read_file(&mut self, file_index: usize) -> Result<Option<Vec<u8>>, Error> {
        self.0.lock().files.read_file(file_index)
    }
}

impl Disk for MemoryDisk {
    fn write(&mut self, write: Write) -> BoxFuture<'static, Result<(), Error>> {
        let disk = self.clone();
        let mut state = self.0.lock();
        let (latency, is_full) = (state.latency, state.is_full);
        state.in_progress = Some(write);
        Box::pin(async move {
            tokio::time::sleep(latency).await;
            if is_full {
                let cause = io::ErrorKind::StorageFull.into();
                return Err(Error::Disk { operation: "write", path: "memory".into(), cause });
            }
            disk.finish_write(usize::MAX);
            Ok(())
        })
    }
}
