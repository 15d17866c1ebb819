//! The disk space that this process's transfers have yet to fill.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

/// A transfer leaves this much of a disk free, for the checkpoints that let a replica delete data.
const MIN_FREE_BYTES: u64 = 256 << 20;

/// The device and the bytes of each reservation, by its identifier.
static RESERVATIONS: Mutex<BTreeMap<u64, (u64, u64)>> = Mutex::new(BTreeMap::new());
static RESERVATION_COUNT: AtomicU64 = AtomicU64::new(0);

/// Space that no other transfer may count on. It starts empty, and ends on drop.
pub(crate) struct SpaceReservation {
    id: u64,
}

impl Default for SpaceReservation {
    fn default() -> Self {
        Self { id: RESERVATION_COUNT.fetch_add(1, Ordering::Relaxed) }
    }
}

impl SpaceReservation {
    /// Replaces the reservation by `byte_count` on the disk of `directory`. A failure empties it.
    pub fn reserve_bytes(&self, directory: &Path, byte_count: u64) -> io::Result<()> {
        let (device, mut reservations) = (directory.metadata()?.dev(), RESERVATIONS.lock());
        reservations.remove(&self.id);
        let others = reservations.values().filter(|(other_device, _)| *other_device == device);
        check_free_space(directory, byte_count + others.map(|(_, bytes)| bytes).sum::<u64>())?;
        reservations.insert(self.id, (device, byte_count));
        Ok(())
    }

    /// Records that `byte_count` of the reserved bytes are written.
    pub fn release_bytes(&self, byte_count: u64) {
        if let Some((_, bytes)) = RESERVATIONS.lock().get_mut(&self.id) {
            *bytes = bytes.saturating_sub(byte_count);
        }
    }
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        RESERVATIONS.lock().remove(&self.id);
    }
}

/// Fails unless the disk of `path` can take `byte_count`. Other writers know of no reservation, so call
/// it before each write too.
pub(crate) fn check_free_space(path: &Path, byte_count: u64) -> io::Result<()> {
    let statistics = rustix::fs::statvfs(path)?;
    let (free_bytes, needed_bytes) =
        (statistics.f_bavail * statistics.f_frsize, byte_count + MIN_FREE_BYTES);
    if free_bytes < needed_bytes {
        return Err(io::Error::other(format!(
            "the disk has {free_bytes} free bytes, and the transfers of datasets need {needed_bytes}"
        )));
    }
    Ok(())
}
