//! Tells unreadable blocks, which are damage, from a device that fails for a while.

use std::io::{self, Read};
use std::path::Path;
use std::time::Duration;

use rustix::io::Errno;
use selex_filesystem::{DIRECT_ALIGNMENT, DeviceReader};

use super::markers::probe_device;

/// The delay before each repetition of a read that failed with `EIO`.
pub(super) const RETRY_DELAYS: [Duration; 2] =
    [Duration::from_millis(10), Duration::from_millis(100)];

/// Returns the result of `read_file`, which reads a store's file at `path`, or `None` if the bytes
/// are missing or unreadable.
///
/// The caller has what is unreadable replaced. So an `EIO` counts as damage only if it repeats after each
/// of `delays` while the device serves other reads. A failure of the whole device is an error.
pub(super) fn read_with_retries<T>(
    path: &Path,
    delays: &[Duration],
    mut read_file: impl FnMut() -> io::Result<T>,
) -> io::Result<Option<T>> {
    #[cfg(test)]
    let mut read_file = || crate::tests::disk::inject_read_error(path).and_then(|()| read_file());
    let mut delays = delays.iter();
    loop {
        let delay = match read_file() {
            Ok(value) => return Ok(Some(value)),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => delays.next(),
            Err(error) => match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => None,
                _ => return Err(error),
            },
        };
        probe_device(path)?;
        let Some(&delay) = delay else { return Ok(None) };
        std::thread::sleep(delay);
    }
}

/// Reads the durable contents of a file, with zeros in place of the unreadable blocks of its tail. After
/// a failed sync, ext4 can fail each read of the unwritten blocks until it is mounted again. An
/// earlier unreadable block is an error, so that a start discards nothing that may be intact.
pub(crate) struct ReplayReader<'a> {
    path: &'a Path,
    reader: DeviceReader,
    /// Where the tail begins.
    tail_offset: u64,
    /// The previous block was unreadable, so the next one gets no delays.
    is_in_damage: bool,
}

impl<'a> ReplayReader<'a> {
    pub fn open(path: &'a Path, length: u64) -> io::Result<Self> {
        // A writer learns of a failed chunk at the end of the next one.
        let tail_offset = length.saturating_sub(2 * super::WRITEBACK_BYTES);
        Ok(Self {
            path,
            reader: DeviceReader::open_synced(path)?,
            tail_offset,
            is_in_damage: false,
        })
    }
}

impl Read for ReplayReader<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let Self { path, reader, tail_offset, is_in_damage } = self;
        let delays = if std::mem::take(is_in_damage) { &[][..] } else { &RETRY_DELAYS };
        if let Some(byte_count) = read_with_retries(path, &[], || reader.read(bytes))? {
            return Ok(byte_count);
        }
        let block_bytes = DIRECT_ALIGNMENT - (reader.offset % DIRECT_ALIGNMENT as u64) as usize;
        let (block, _) = bytes.split_at_mut(block_bytes.min(bytes.len()));
        if let Some(byte_count) = read_with_retries(path, delays, || reader.read(block))? {
            return Ok(byte_count);
        }
        if reader.offset + block.len() as u64 <= *tail_offset {
            return Err(Errno::IO.into());
        }
        *is_in_damage = true;
        block.fill(0);
        reader.offset += block.len() as u64;
        Ok(block.len())
    }
}
