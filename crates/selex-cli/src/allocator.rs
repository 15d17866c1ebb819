//! The memory allocator, set up so that threads rarely touch a page for the first time.
//!
//! In a virtual machine, the first touch of a huge page stalls a thread for 6 to 35 ms
//! (journal/page-faults.md).
#![allow(unsafe_code)]

mod thread_cache;

use std::alloc::Layout;
use std::time::{Duration, Instant};

use procfs::process::Process;
use rustix::mm::{Advice, madvise};

#[global_allocator]
static ALLOCATOR: thread_cache::ThreadCachingAllocator = thread_cache::ThreadCachingAllocator;

use selex_types::timing::POLL_INTERVAL;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 300_000;

/// A smaller process gets no headroom, so that small local clusters stay small.
const MIN_RESIDENT_BYTES: u64 = 256 << 20;
/// Two of the chunks in which mimalloc extends the heap.
const HEADROOM_BYTES: usize = 64 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Populating a page that is already resident takes less than this.
const MIN_FAULT_DURATION: Duration = Duration::from_micros(100);

/// Keeps freed memory for five minutes instead of one second, unless `MIMALLOC_PURGE_DELAY` is set.
/// Otherwise buffers and the prefaulted cache fault their pages in again.
pub fn delay_purging() {
    // SAFETY: the call is unsafe only concurrently with other threads, and `main` makes it first.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}

/// Returns whether a block is exempt from [`delay_purging`]. mimalloc does not reliably reuse one of this size.
fn is_large_block(layout: Layout) -> bool {
    layout.size() > HEADROOM_BYTES
}

/// Returns the whole huge pages of a large block to the operating system.
///
/// # Safety
///
/// The caller owns `block`, which has `layout`, and does not read it again.
#[cold]
unsafe fn release_pages(block: *mut u8, layout: Layout) {
    let offset = block.addr().wrapping_neg() % HUGE_PAGE_BYTES;
    let byte_count = (layout.size() - offset) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // SAFETY: the range is within the block. After a failure, mimalloc purges it later.
    _ = unsafe { madvise(block.add(offset).cast(), byte_count, Advice::LinuxDontNeed) };
}

/// Starts a thread that keeps resident the memory into which the heap grows next.
pub fn maintain_headroom() -> anyhow::Result<()> {
    let process = Process::myself()?;
    let check_headroom = move || {
        while let Ok(memory) = process.statm() {
            if memory.resident * procfs::page_size() >= MIN_RESIDENT_BYTES {
                populate_headroom();
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(check_headroom)?;
    Ok(())
}

fn populate_headroom() {
    // The allocator takes the lowest free range, so this one is where the heap grows next. It is
    // freed at once, or the other threads would have to allocate beyond it.
    let probe = std::hint::black_box(Vec::<u8>::with_capacity(HEADROOM_BYTES));
    let address = probe.as_ptr().addr();
    drop(probe);
    let start = address.next_multiple_of(HUGE_PAGE_BYTES);
    for page in (start..address + HEADROOM_BYTES).step_by(HUGE_PAGE_BYTES) {
        let (page, started_at) = (std::ptr::without_provenance_mut(page), Instant::now());
        // SAFETY: populating changes no byte of a mapped range, and fails on an unmapped one.
        if unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) }.is_err() {
            return;
        }
        // The pause lets an execution thread that is pinned to this core continue.
        if started_at.elapsed() >= MIN_FAULT_DURATION {
            std::thread::sleep(started_at.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use procfs::process::{MemoryPageFlags, PageInfo};

    use super::*;

    fn compute_resident_share(addresses: &Range<*const u8>) -> f64 {
        let [first, end] = [addresses.start, addresses.end]
            .map(|address| address.addr() / procfs::page_size() as usize);
        let pages =
            Process::myself().unwrap().pagemap().unwrap().get_range_info(first..end).unwrap();
        let is_resident = |page: &&PageInfo| matches!(page, PageInfo::MemoryPage(flags) if flags.contains(MemoryPageFlags::PRESENT));
        pages.iter().filter(is_resident).count() as f64 / pages.len() as f64
    }

    #[test]
    fn large_block_leaves_memory_when_it_is_moved_or_freed() {
        let mut block = std::hint::black_box(vec![7u8; 2 * HEADROOM_BYTES]);
        let first_addresses = block.as_ptr_range();
        assert!(compute_resident_share(&first_addresses) > 0.5);
        block.reserve_exact(HEADROOM_BYTES);
        assert!(compute_resident_share(&first_addresses) < 0.5);
        assert!(block.iter().all(|&byte| byte == 7));
        let second_addresses = block.as_ptr_range();
        drop(block);
        assert!(compute_resident_share(&second_addresses) < 0.5);
    }
}
