//! Faults in the cache's memory before the worker takes its first task.
//!
//! In a virtual machine, the first touch of memory costs several times as much as reading and
//! hashing an object into it, and a huge page stalls the touching thread for milliseconds. This
//! moves that work off the request path. It relies on an allocator that keeps freed memory for a
//! while, as the `selex` binary's does. journal/page-faults.md has the measurements.

use std::time::{Duration, Instant};

/// Memory for fetch buffers and outputs, beyond the cache.
const WORKING_BYTES: u64 = 384 << 20;
/// Larger ones would leave untouched huge pages in the gaps between them.
const CHUNK_BYTES: usize = 1 << 20;
const OS_PAGE_BYTES: usize = 4 << 10;
/// Bounds the delay of a start, for which all clients wait when the whole cluster restarts.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Touches and frees the memory that a worker with `stored_bytes` will use.
pub fn prefault_memory(cache_bytes: u64, stored_bytes: u64, thread_count: usize) {
    // The cache also fills with objects that other replicas maintain.
    let byte_count = (cache_bytes + WORKING_BYTES).min(2 * stored_bytes) as usize;
    let chunk_count = byte_count / CHUNK_BYTES / thread_count;
    let deadline = Instant::now() + TIMEOUT;
    let allocate_chunks = || {
        let indexes = (0..chunk_count).take_while(|_| Instant::now() < deadline);
        indexes.map(|_| allocate_touched_chunk()).collect::<Vec<_>>()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(allocate_chunks)).collect();
        // The chunks are freed last, so that no thread reuses those of another.
        drop(threads.into_iter().map(|thread| thread.join()).collect::<Vec<_>>());
    });
}

fn allocate_touched_chunk() -> Vec<u8> {
    let mut chunk = Vec::with_capacity(CHUNK_BYTES);
    for byte in chunk.spare_capacity_mut().iter_mut().step_by(OS_PAGE_BYTES) {
        byte.write(0);
    }
    std::hint::black_box(chunk)
}
