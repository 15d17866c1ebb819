//! Injects a full disk, a failed sync, a power loss or corruption into the current thread's stores.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

thread_local! {
    static CAPACITY_BYTES: Cell<Option<u64>> = const { Cell::new(None) };
    static FREE_BYTES: Cell<usize> = const { Cell::new(usize::MAX) };
    static REMAINING_SYNC_COUNT: Cell<usize> = const { Cell::new(usize::MAX) };
    static SYNCED_LENGTHS: RefCell<HashMap<PathBuf, u64>> = RefCell::default();
    static READ_ERRORS: Cell<(&str, usize)> = const { Cell::new(("", 0)) };
}

/// Fails writes after `free_bytes`, and syncs after `sync_count`, with `ENOSPC`.
pub fn set_limits(free_bytes: usize, sync_count: usize) {
    FREE_BYTES.set(free_bytes);
    REMAINING_SYNC_COUNT.set(sync_count);
}

/// Makes the reported free space that of a disk with `capacity_bytes` for segments.
pub fn set_capacity(capacity_bytes: Option<u64>) {
    CAPACITY_BYTES.set(capacity_bytes);
}

pub fn get_free_bytes(directory: &Path) -> Option<u64> {
    let free_bytes = CAPACITY_BYTES.get()?.checked_sub(sum_lengths(directory, "pages"));
    Some(free_bytes.expect("the segments are within the disk's capacity"))
}

pub fn clear_limits() {
    set_limits(usize::MAX, usize::MAX);
}

/// If `bytes` do not fit, writes the part that does and fails.
pub fn consume_space(mut file: impl Write, bytes: &[u8]) -> io::Result<()> {
    let free_bytes = FREE_BYTES.replace(FREE_BYTES.get().saturating_sub(bytes.len()));
    if bytes.len() <= free_bytes {
        return Ok(());
    }
    file.write_all(&bytes[..free_bytes])?;
    Err(rustix::io::Errno::NOSPC.into())
}

/// Fails the next `error_count` reads of paths that end with `suffix`, with `EIO`.
pub fn set_read_errors(suffix: &'static str, error_count: usize) {
    READ_ERRORS.set((suffix, error_count));
}

pub fn inject_read_error(path: &Path) -> io::Result<()> {
    let (suffix, error_count) = READ_ERRORS.get();
    if error_count == 0 || !path.to_string_lossy().ends_with(suffix) {
        return Ok(());
    }
    set_read_errors(suffix, error_count - 1);
    Err(rustix::io::Errno::IO.into())
}

pub fn record_sync(path: &Path, length: u64) -> io::Result<()> {
    let remaining = REMAINING_SYNC_COUNT.get().checked_sub(1).ok_or(rustix::io::Errno::NOSPC)?;
    REMAINING_SYNC_COUNT.set(remaining);
    SYNCED_LENGTHS.with_borrow_mut(|lengths| lengths.insert(path.into(), length));
    Ok(())
}

/// Drops the unsynced bytes of every file, except for the first `surviving_bytes` of them.
pub fn simulate_power_loss(directory: &Path, surviving_bytes: u64) {
    clear_limits();
    for path in ["pages", "journal", "history", "index"].map(|e| list_files(directory, e)).concat()
    {
        SYNCED_LENGTHS.with_borrow_mut(|lengths| {
            let length = lengths.entry(path.clone()).or_default();
            *length = get_length(&path).min(*length + surviving_bytes);
            truncate_file(&path, *length);
        });
    }
}

pub fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        paths.filter(|path| path.extension() == Some(extension.as_ref())).collect();
    paths.sort();
    paths
}

pub fn sum_lengths(directory: &Path, extension: &str) -> u64 {
    list_files(directory, extension).iter().map(|path| get_length(path)).sum()
}

pub fn get_length(path: &Path) -> u64 {
    path.metadata().unwrap().len()
}

pub fn truncate_file(path: &Path, length: u64) {
    File::options().write(true).open(path).unwrap().set_len(length).unwrap();
}

pub fn flip_bit(path: &Path, offset: u64) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset as usize] ^= 1;
    fs::write(path, bytes).unwrap();
}
