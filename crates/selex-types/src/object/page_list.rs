//! The pages of an object, in groups that versions share.
//!
//! Cloning a page is an atomic operation on memory that other threads use. A write therefore clones
//! only the pages of the groups that it changes (journal/worker-data-flow.md).

use std::ops::Index;
use std::sync::Arc;

use crate::Page;

const GROUP_LENGTH: usize = 16;

type Group = Arc<[Page]>;

/// Both parts are `None` if they are empty, so that threads share no reference count for that.
#[derive(Clone, Default)]
pub struct PageList {
    /// All groups but the last. Each has [`GROUP_LENGTH`] pages.
    full_groups: Option<Arc<[Group]>>,
    last_group: Option<Group>,
}

impl PageList {
    pub fn len(&self) -> usize {
        let last_length = self.last_group.as_deref().map_or(0, <[Page]>::len);
        self.get_full_groups().len() * GROUP_LENGTH + last_length
    }

    pub fn is_empty(&self) -> bool {
        self.last_group.is_none()
    }

    pub fn get(&self, index: usize) -> Option<&Page> {
        self.find_group(index / GROUP_LENGTH)?.get(index % GROUP_LENGTH)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Page> + Clone {
        (0..self.len()).map(|index| &self[index])
    }

    /// Iterates over the pages that differ from those of `older` at their index.
    pub fn iter_changed<'a>(&'a self, older: &'a Self) -> impl Iterator<Item = &'a Page> {
        let groups = self.get_full_groups().iter().chain(&self.last_group).enumerate();
        let unshared = groups.filter(|&(index, group)| {
            older.find_group(index).is_none_or(|older| !Arc::ptr_eq(older, group))
        });
        let pages = unshared.flat_map(|(index, group)| (index * GROUP_LENGTH..).zip(&group[..]));
        let is_changed = |&(index, page): &(usize, &Page)| {
            older.get(index).is_none_or(|older| older.digest() != page.digest())
        };
        pages.filter(is_changed).map(|(_, page)| page)
    }

    /// Returns `page_count` pages: `changes`, whose indexes ascend, and elsewhere those of this list.
    ///
    /// # Panics
    ///
    /// If neither has one of the pages.
    pub(super) fn replace_pages(
        &self,
        page_count: usize,
        changes: impl Iterator<Item = (usize, Page)>,
    ) -> Self {
        let mut changes = changes.peekable();
        let mut create_group = |group_index: usize| {
            let start = group_index * GROUP_LENGTH;
            let indexes = start..page_count.min(start + GROUP_LENGTH);
            let is_unchanged = changes.peek().is_none_or(|(index, _)| *index >= indexes.end);
            match self.find_group(group_index) {
                Some(group) if is_unchanged && group.len() == indexes.len() => group.clone(),
                _ => Group::from_iter(indexes.map(|index| {
                    let changed = changes.next_if(|(changed_index, _)| *changed_index == index);
                    changed.map_or_else(|| self[index].clone(), |(_, page)| page)
                })),
            }
        };
        let Some(last_index) = page_count.div_ceil(GROUP_LENGTH).checked_sub(1) else {
            return Self::default();
        };
        let full_groups =
            (last_index > 0).then(|| (0..last_index).map(&mut create_group).collect());
        Self { full_groups, last_group: Some(create_group(last_index)) }
    }

    fn get_full_groups(&self) -> &[Group] {
        self.full_groups.as_deref().unwrap_or_default()
    }

    fn find_group(&self, index: usize) -> Option<&Group> {
        let full_groups = self.get_full_groups();
        full_groups.get(index).or(self.last_group.as_ref().filter(|_| index == full_groups.len()))
    }
}

impl Index<usize> for PageList {
    type Output = Page;

    fn index(&self, index: usize) -> &Page {
        self.get(index).unwrap_or_else(|| panic!("page {index} is past the {} pages", self.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_page(number: usize) -> Page {
        Page::new(number.to_le_bytes().to_vec().into())
    }

    #[test]
    fn list_equals_a_vector_after_each_change_and_shares_its_unchanged_groups() {
        let (mut list, mut expected) = (PageList::default(), Vec::new());
        for (step, page_count) in
            [1, 16, 17, 17, 70, 70, 64, 65, 32, 3, 0, 40].into_iter().enumerate()
        {
            let is_changed = |&index: &usize| index >= list.len() || index == 5 * step;
            let create_change = |index| (index, create_page(1000 * step + index));
            let changes = Vec::from_iter((0..page_count).filter(is_changed).map(create_change));
            expected.resize(page_count, Default::default());
            changes.iter().for_each(|(index, page)| expected[*index] = page.digest());
            let next = list.replace_pages(page_count, changes.iter().cloned());
            assert_eq!(Vec::from_iter(next.iter().map(Page::digest)), expected);
            assert!(
                next.get(page_count).is_none() && next.get(page_count + GROUP_LENGTH).is_none()
            );
            assert!(
                next.iter_changed(&list)
                    .map(Page::digest)
                    .eq(changes.iter().map(|it| it.1.digest()))
            );
            if list.len() == 70 && page_count == 70 {
                let moved_count = next
                    .iter()
                    .zip(list.iter())
                    .filter(|(new, old)| !std::ptr::eq(*new, *old))
                    .count();
                assert_eq!(moved_count, GROUP_LENGTH);
            }
            list = next;
        }
    }
}
