//! Overlaps the cache misses of a batch of inputs.
//!
//! Handling a request or a receipt follows several chains of pointers, mostly to memory that is not
//! in the CPU's cache. Each loop of a prefetch function loads one level of those chains for a group
//! of inputs, so the CPU waits once per level and not once per pointer.

use smallvec::SmallVec;

/// What a group of this length reads fits into the first two levels of the cache.
pub(super) const GROUP_LENGTH: usize = 32;

pub(super) type Group<T> = SmallVec<[T; GROUP_LENGTH]>;

/// Calls `handle_item` for each item in order, after `prefetch_group` for the item's group.
pub(super) fn handle_in_groups<H, T>(
    handler: &mut H,
    items: Vec<T>,
    prefetch_group: impl Fn(&H, &[T]),
    mut handle_item: impl FnMut(&mut H, T),
) {
    let mut items = items.into_iter();
    while items.len() > 0 {
        prefetch_group(handler, &items.as_slice()[..items.len().min(GROUP_LENGTH)]);
        items.by_ref().take(GROUP_LENGTH).for_each(|item| handle_item(handler, item));
    }
}
