//! Distinguishes unreadable blocks from a failure of the whole device.

use std::io;
use std::path::Path;
use std::time::Duration;

use rustix::io::Errno;

use super::markers::probe_device;

/// The delay before each repetition of a read that failed with `EIO`.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];

/// Returns the result of `read_file`, which reads a store's file at `path`, or `None` if the bytes
/// are missing or unreadable.
///
/// Bytes are unreadable if `EIO` repeats while the device serves other reads. They may be intact, so the
/// caller must keep them until a replacement is durable. A failure of the whole device is an error.
pub(super) fn read_with_retries<T>(
    path: &Path,
    mut read_file: impl FnMut() -> io::Result<T>,
) -> io::Result<Option<T>> {
    #[cfg(test)]
    let mut read_file = || crate::tests::disk::inject_read_error(path).and_then(|()| read_file());
    let mut delays = RETRY_DELAYS.iter();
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
