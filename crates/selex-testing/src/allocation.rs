//! Measures the heap memory that a call needs.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// Allocated minus freed bytes since the start of the measurement, and the maximum of that.
    static USAGE: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

/// The global allocator of a test binary that calls [`measure_peak_bytes`].
pub struct CountingAllocator;

fn add_usage(byte_count: isize) {
    let (used_bytes, peak_bytes) = USAGE.get();
    USAGE.set((used_bytes + byte_count, peak_bytes.max(used_bytes + byte_count)));
}

// SAFETY: it passes each call to `System`, and `add_usage` does not allocate.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_usage(layout.size().cast_signed());
        // SAFETY: the caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_usage(-layout.size().cast_signed());
        // SAFETY: the caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the result of `call`, and the most bytes that it has held at a time on this thread.
///
/// # Panics
///
/// Unless [`CountingAllocator`] is the global allocator.
pub fn measure_peak_bytes<T>(call: impl FnOnce() -> T) -> (T, usize) {
    USAGE.set((0, 0));
    drop(std::hint::black_box(Box::new(0u8)));
    assert_eq!(USAGE.replace((0, 0)), (0, 1), "CountingAllocator is not the global allocator");
    let result = call();
    (result, USAGE.get().1.cast_unsigned())
}
