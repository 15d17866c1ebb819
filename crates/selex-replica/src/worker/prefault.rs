//! Faults in the cache's memory at startup.
//!
//! In a virtual machine, the first touch of memory costs several times as much as reading and
//! hashing an object into it, and a huge page stalls the touching thread for milliseconds. This
//! moves that work off the request path. It relies on an allocator that keeps freed memory for a
//! while, as the `selex` binary's does. `journal/worker.md` has the measurements.

use std::time::{Duration, Instant};

use super::executor::spawn_thread;

/// Memory for fetch buffers and outputs, beyond the cache.
const WORKING_BYTES: u64 = 128 << 20;
const CHUNK_BYTES: usize = 8 << 20;
const OS_PAGE_BYTES: usize = 4 << 10;
/// A thread that gets no CPU gives up, because its memory adds to that of the growing cache.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Touches and frees, in the background, the memory that a worker with `stored_bytes` will use.
pub fn start_prefault(
    cache_bytes: u64,
    stored_bytes: u64,
    thread_count: usize,
    use_idle_priority: bool,
) -> std::io::Result<()> {
    // The cache also fills with objects that other replicas maintain.
    let byte_count = (cache_bytes + WORKING_BYTES).min(2 * stored_bytes) as usize;
    let chunk_count = byte_count / CHUNK_BYTES / thread_count;
    let deadline = Instant::now() + TIMEOUT;
    for index in 0..thread_count {
        spawn_thread(format!("prefault-{index}"), use_idle_priority, move || {
            let indexes = (0..chunk_count).take_while(|_| Instant::now() < deadline);
            drop(indexes.map(|_| allocate_touched_chunk()).collect::<Vec<_>>());
        })?;
    }
    Ok(())
}

fn allocate_touched_chunk() -> Vec<u8> {
    let mut chunk = Vec::with_capacity(CHUNK_BYTES);
    for byte in chunk.spare_capacity_mut().iter_mut().step_by(OS_PAGE_BYTES) {
        byte.write(0);
    }
    std::hint::black_box(chunk)
}
