//! The library's `Blob` over a section of the in-memory journal.
//!
//! A sync returns at once. The durability that the library needs is provided at its outputs
//! instead: the outbox holds each vote, and all that follows it, until the log has the vote.

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};

use crate::log::Journal;

pub struct SectionBlob {
    journal: Journal,
    name: Vec<u8>,
}

impl SectionBlob {
    /// Opens or creates a section, and returns its length too.
    pub fn open(journal: Journal, name: &[u8]) -> (Self, u64) {
        let length = journal.update_section(name, |contents| contents.len());
        (Self { journal, name: name.to_vec() }, length as u64)
    }
}

impl Blob for SectionBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        // Filling the caller's buffers would need unsafe code. The journal uses the returned ones.
        self.read_at(offset, length, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let range = offset as usize..offset as usize + length;
        let bytes = self.journal.read_section(&self.name, range);
        bytes.map(IoBufsMut::from).ok_or(Error::BlobInsufficientLength)
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        _options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = buffers.into().coalesce();
        let range = offset as usize..offset as usize + bytes.len();
        self.journal.update_section(&self.name, |contents| {
            contents.resize(contents.len().max(range.end), 0);
            contents[range].copy_from_slice(bytes.as_ref());
        });
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.journal.update_section(&self.name, |contents| contents.resize(length as usize, 0));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}
