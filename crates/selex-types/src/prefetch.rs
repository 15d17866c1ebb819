//! Hints that let the CPU overlap cache misses.

const CACHE_LINE_BYTES: usize = 64;
/// The CPU detects a longer sequential read by itself.
const MAX_PREFETCHED_BYTES: usize = 512;

/// Starts loading `value` into the CPU's cache, without waiting for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let byte_count = size_of_val(value).min(MAX_PREFETCHED_BYTES);
    let Some(last_offset) = byte_count.checked_sub(1) else { return };
    for line in 0..byte_count.div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
    // A value that is not aligned to a line can reach into one more.
    prefetch_line(start.wrapping_add(last_offset));
}

/// Does the same for `value` and its reference counts, which precede it.
#[inline]
pub fn prefetch_shared<T>(value: &std::sync::Arc<T>) {
    prefetch_line(std::sync::Arc::as_ptr(value).cast::<i8>().wrapping_sub(2 * size_of::<usize>()));
    prefetch(value.as_ref());
}

#[inline]
#[cfg_attr(target_arch = "x86_64", allow(unsafe_code))]
fn prefetch_line(_address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch has no visible effect at any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
}
