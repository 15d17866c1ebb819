//! I/O that bypasses the page cache.
//!
//! The cache can have bytes that the device lacks. After a failed writeback Linux keeps the pages,
//! marks them clean and reports the error once, so a later sync succeeds without writing them.
//! Cached pages also hide damage on the device.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::num::NonZero;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_getfl, statx};

use crate::extents::is_allocation_pending;

/// The offset, the length and the buffer's address of direct I/O are multiples of this.
pub const DIRECT_ALIGNMENT: usize = 4096;
const MAX_READ_BYTES: usize = 1 << 20;

/// Opens `path` with `options` and `flags`, and with `O_DIRECT` if its file system supports that.
pub fn open_direct(path: &Path, options: &OpenOptions, flags: OFlags) -> io::Result<File> {
    let open_file = |flags: OFlags| options.clone().custom_flags(flags.bits() as i32).open(path);
    match open_file(flags | OFlags::DIRECT) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => open_file(flags),
        result => result,
    }
}

/// Returns whether reads of `file` bypass the page cache. A file system may accept `O_DIRECT` and
/// ignore it, as ext4 does with `data=journal`.
fn has_direct_reads(file: &File) -> bool {
    let is_ignored =
        statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|inode| {
            inode.stx_mask & StatxFlags::DIOALIGN.bits() != 0 && inode.stx_dio_offset_align == 0
        });
    !is_ignored && fcntl_getfl(file).is_ok_and(|flags| flags.contains(OFlags::DIRECT))
}

/// Returns `length` bytes of `buffer` that are aligned for direct I/O. It grows `buffer` with zeros.
pub fn get_aligned_slice(buffer: &mut Vec<u8>, length: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(length + DIRECT_ALIGNMENT), 0);
    let start = buffer.as_ptr().align_offset(DIRECT_ALIGNMENT);
    &mut buffer[start..start + length]
}

/// Reads a file from its device. Each call is a request to the device, so buffer small reads.
pub struct DeviceReader {
    file: File,
    /// Where the next read starts.
    offset: u64,
    buffer: Vec<u8>,
    is_synced: bool,
    /// Otherwise each read first evicts its range from the page cache.
    is_direct: bool,
}

impl DeviceReader {
    /// The first read starts at `offset`.
    pub fn open(path: &Path, offset: u64) -> io::Result<Self> {
        let file = open_direct(path, File::options().read(true), OFlags::empty())?;
        let is_direct = has_direct_reads(&file);
        if !is_direct {
            // The next read would evict what readahead has loaded.
            let _ = fadvise(&file, 0, None, Advice::Random);
        }
        Ok(Self { file, offset, buffer: Vec::new(), is_synced: false, is_direct })
    }

    /// Reads only what a power loss cannot remove. It syncs first, since a killed process may have
    /// left bytes in the device's volatile cache.
    ///
    /// A failed writeback can leave blocks unallocated, and ext4 fails each direct read of those until
    /// it is mounted again. They read as zeros, as they will then. Every other read error is returned.
    pub fn open_synced(path: &Path) -> io::Result<Self> {
        let reader = Self::open(path, 0)?;
        reader.file.sync_all()?;
        // Evicting a range would keep the large folios at its ends, and Linux before 6.1 does not say
        // whether it ignores `O_DIRECT`.
        let _ = fadvise(&reader.file, 0, None, Advice::DontNeed);
        Ok(Self { is_synced: true, ..reader })
    }

    /// Returns another reader of the same file, whose first read starts at `offset`.
    pub fn clone_at(&self, offset: u64) -> io::Result<Self> {
        Ok(Self { file: self.file.try_clone()?, offset, buffer: Vec::new(), ..*self })
    }

    /// Reads up to the end of the current block.
    fn read_synced_block(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let block_end = (self.offset + 1).next_multiple_of(DIRECT_ALIGNMENT as u64);
        let end = block_end.min(self.file.metadata()?.len());
        let byte_count = bytes.len().min(end.saturating_sub(self.offset) as usize);
        if !is_allocation_pending(&self.file, self.offset) {
            return self.read_device(&mut bytes[..byte_count]);
        }
        bytes[..byte_count].fill(0);
        self.offset += byte_count as u64;
        Ok(byte_count)
    }

    fn read_device(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let prefix_bytes = (self.offset % DIRECT_ALIGNMENT as u64) as usize;
        let length = (prefix_bytes + bytes.len()).next_multiple_of(DIRECT_ALIGNMENT);
        let aligned = get_aligned_slice(&mut self.buffer, length.min(MAX_READ_BYTES));
        let start = self.offset - prefix_bytes as u64;
        if !self.is_direct {
            let _ =
                fadvise(&self.file, start, NonZero::new(aligned.len() as u64), Advice::DontNeed);
        }
        let end = self.file.read_at(aligned, start)?;
        let byte_count = aligned.get(prefix_bytes..end).unwrap_or_default().read(bytes)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

impl Read for DeviceReader {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        match self.read_device(bytes) {
            Err(_) if self.is_synced => self.read_synced_block(bytes),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_returns_the_bytes_from_any_offset() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let contents =
            Vec::from_iter((0..2 * MAX_READ_BYTES + 77).map(|index| (index % 251) as u8));
        std::fs::write(file.path(), &contents).unwrap();
        assert!(crate::read_durable_file(file.path()).unwrap() == contents);
        for offset in [1, 4095, 4096, contents.len() - 1, contents.len(), contents.len() + 5] {
            let mut actual = Vec::new();
            let mut reader = DeviceReader::open(file.path(), offset as u64).unwrap();
            reader.read_to_end(&mut actual).unwrap();
            assert!(actual == contents.get(offset..).unwrap_or_default(), "offset {offset}");
        }
    }
}
