//! Segment files in memory, for simulations.

use super::{Segments, Write};
use crate::Error;

/// The durable contents of a log.
#[derive(Clone, Default)]
pub struct MemoryFiles(pub Vec<Vec<u8>>);

impl MemoryFiles {
    /// Stores the first `byte_count` bytes of `write`.
    pub fn apply_write(&mut self, write: &Write, byte_count: usize) {
        let bytes = &write.bytes[..byte_count.min(write.bytes.len())];
        self.0.resize(self.0.len().max(write.file_count), Vec::new());
        let (file, end) = (&mut self.0[write.file_index], write.offset + bytes.len());
        file.resize(file.len().max(end), 0);
        file[write.offset..end].copy_from_slice(bytes);
    }
}

impl Segments for MemoryFiles {
    fn read_file(&mut self, file_index: usize) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.0.get(file_index).cloned())
    }
}
