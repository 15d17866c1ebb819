//! Output that can be cancelled while its reader is blocked.
//!
//! Other processes share the standard streams, so these must stay in blocking mode.

use std::io;
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{retry_on_intr, write};

use crate::output::escape_invisible_characters;

/// Linux's `PIPE_BUF`: a writable pipe accepts this many bytes atomically, without blocking.
const ATOMIC_WRITE_BYTES: usize = 4096;
/// Bounds the delay of a cancellation.
const POLL_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// Writes `line` and a line break, unbuffered. A cancellation leaves a partial line only if that
/// exceeds [`ATOMIC_WRITE_BYTES`]. It blocks the thread for up to [`POLL_TIMEOUT`] at a time.
pub async fn write_line(output: impl AsFd, line: String) -> io::Result<()> {
    let line = escape_invisible_characters(line) + "\n";
    let mut remaining = line.as_bytes();
    while !remaining.is_empty() {
        while !poll_writable(&output)? {
            tokio::task::yield_now().await;
        }
        let chunk = &remaining[..remaining.len().min(ATOMIC_WRITE_BYTES)];
        remaining = &remaining[retry_on_intr(|| write(&output, chunk))?..];
    }
    Ok(())
}

/// Waits up to [`POLL_TIMEOUT`], and returns whether a write to `output` would return at once.
pub fn poll_writable(output: impl AsFd) -> io::Result<bool> {
    let mut descriptors = [PollFd::new(&output, PollFlags::OUT)];
    Ok(retry_on_intr(|| poll(&mut descriptors, Some(&POLL_TIMEOUT)))? > 0)
}
