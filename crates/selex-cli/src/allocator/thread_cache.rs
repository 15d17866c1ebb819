//! A per-thread stack of freed blocks for each size class, in front of mimalloc.
//!
//! mimalloc hands out all other blocks of a 64 KiB page before it reuses a freed one, so short-lived
//! allocations sweep through more memory than the CPU's cache has. A stack returns the block that was
//! used last (journal/worker-data-flow.md).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

use super::{is_large_block, release_pages};

/// The alignment of every cached block, and the distance between the smallest classes.
const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 8 << 10;
const CLASS_COUNT: usize = SizeClass::from_byte_count(MAX_BLOCK_BYTES).index + 1;
/// A thread keeps at most 1.6 MB.
const STACK_CAPACITY: usize = 31;

/// As in mimalloc, four classes lie between two powers of two, so rounding up costs no memory.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    byte_count: usize,
}

impl SizeClass {
    const fn from_byte_count(byte_count: usize) -> Self {
        let last_offset = byte_count - 1;
        let step_bits = (last_offset | (4 * ALIGNMENT)).ilog2() - 2;
        let step_count = last_offset >> step_bits;
        let index = 4 * (step_bits - ALIGNMENT.ilog2()) as usize + step_count;
        Self { index, byte_count: (step_count + 1) << step_bits }
    }

    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::from_byte_count(layout.size()))
    }

    fn get_layout(self) -> Layout {
        Layout::from_size_align(self.byte_count, ALIGNMENT).expect("the alignment is valid")
    }
}

/// The blocks are not linked, so freeing one does not touch its memory.
struct Stack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; STACK_CAPACITY],
}

impl Stack {
    const fn new() -> Self {
        Self { length: Cell::new(0), blocks: [const { Cell::new(std::ptr::null_mut()) }; _] }
    }

    fn pop(&self) -> Option<*mut u8> {
        let length = self.length.get().checked_sub(1)?;
        self.length.set(length);
        self.blocks.get(length).map(Cell::get)
    }

    fn try_push(&self, block: *mut u8) -> bool {
        let Some(slot) = self.blocks.get(self.length.get()) else { return false };
        slot.set(block);
        self.length.update(|length| length + 1);
        true
    }
}

struct Stacks([Stack; CLASS_COUNT]);

impl Drop for Stacks {
    fn drop(&mut self) {
        for block in self.0.iter().flat_map(|stack| std::iter::from_fn(|| stack.pop())) {
            // SAFETY: mimalloc has allocated the block, and only the stack referred to it.
            unsafe { libmimalloc_sys::mi_free(block.cast()) }
        }
    }
}

thread_local! {
    /// The standard library guarantees that it does not use the global allocator for this.
    static STACKS: Stacks = const {
        Stacks([const { Stack::new() }; CLASS_COUNT])
    };
}

pub struct ThreadCachingAllocator;

// SAFETY: a layout has the same class when it is allocated and freed. So each block in a stack is an
// unused allocation of mimalloc with that class's size and alignment, which cover the layout's.
unsafe impl GlobalAlloc for ThreadCachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        let cached = class.and_then(|class| STACKS.try_with(|it| it.0[class.index].pop()).ok()?);
        // SAFETY: the size is not zero.
        cached.unwrap_or_else(|| unsafe {
            MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout))
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::from_layout(layout);
        if class
            .is_none_or(|class| STACKS.try_with(|it| it.0[class.index].try_push(block)) != Ok(true))
        {
            // SAFETY: mimalloc has allocated the block with `layout`, and nothing reads it again.
            unsafe {
                if is_large_block(layout) {
                    release_pages(block, layout);
                }
                libmimalloc_sys::mi_free(block.cast())
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those of both calls, and a block has the layout's size.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, byte_count: usize) -> *mut u8 {
        // SAFETY: the caller guarantees a valid new layout, and a `block` that has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(byte_count, layout.align());
            match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
                (None, None) if !is_large_block(layout) => {
                    MiMalloc.realloc(block, layout, byte_count)
                }
                (Some(old_class), Some(new_class)) if old_class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(byte_count));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_one_size_that_covers_its_requests_and_wastes_no_more_than_mimalloc() {
        let mut sizes = [None; CLASS_COUNT];
        for byte_count in 1..=MAX_BLOCK_BYTES {
            let class = SizeClass::from_byte_count(byte_count);
            assert_eq!(*sizes[class.index].get_or_insert(class.byte_count), class.byte_count);
            // SAFETY: the call has no preconditions.
            let good_bytes = unsafe { libmimalloc_sys::mi_good_size(byte_count) };
            assert!(
                (byte_count..=good_bytes.max(ALIGNMENT)).contains(&class.byte_count),
                "{byte_count} bytes"
            );
        }
    }

    #[test]
    fn freed_block_is_reused_first_and_zeroed_on_request() {
        let block = vec![7u8; 100];
        let address = block.as_ptr();
        drop(block);
        let block = std::hint::black_box(vec![0u8; 110]);
        assert_eq!(block.as_ptr(), address);
        assert!(block.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn resizing_keeps_the_contents_within_and_across_classes() {
        let mut bytes = Vec::new();
        for byte_count in [1, 9, 17, 300, 8192, 8193, 70_000, 8000, 310, 300, 2] {
            bytes.truncate(byte_count);
            bytes.shrink_to_fit();
            bytes.reserve_exact(byte_count - bytes.len());
            bytes.extend((bytes.len()..byte_count).map(|index| index as u8));
            assert!(bytes.iter().copied().eq((0..byte_count).map(|index| index as u8)));
        }
    }
}
