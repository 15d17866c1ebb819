//! Resolves a name in one file to the row that defines it in another.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use selex_margin::Name;
use smallvec::SmallVec;

use super::source::Source;
use crate::table::Cell;

/// A name of an invalid row or file resolves to nothing without an error, since that error has been
/// reported.
pub(super) struct NameIndex {
    file_name: &'static str,
    /// Keyed by each name's canonical text, so that most cells need no parsing. A short key is inline,
    /// which saves a cache miss for each row.
    indexes: HashMap<SmallVec<[u8; 16]>, Option<u32>>,
    /// Whether every row of the file has defined a name.
    is_complete: bool,
}

impl NameIndex {
    pub fn new(file_name: &'static str) -> Self {
        Self { file_name, indexes: HashMap::default(), is_complete: false }
    }

    /// Ends the insertions. `row_count` is `None` if the file could not be read.
    pub fn finish_file(&mut self, source: &mut Source, row_count: Option<u64>) {
        source.check_row_count(self.file_name, row_count);
        self.is_complete = row_count == Some(self.indexes.len() as u64);
    }

    /// Defines the name in `cell` as `value`'s index in `values`. `value` is `None` if its row is
    /// invalid.
    pub fn insert_value<T>(
        &mut self,
        cell: Cell,
        name: &Name,
        value: Option<T>,
        values: &mut Vec<T>,
    ) -> Option<()> {
        let Entry::Vacant(entry) = self.indexes.entry(name.to_string().as_bytes().into()) else {
            return cell.reject("an earlier row has it too");
        };
        entry.insert(value.is_some().then_some(values.len() as u32));
        value.map(|value| values.push(value))
    }

    /// Defines a name that has no row.
    pub fn insert_alias(&mut self, name: &str, index: u32) {
        self.indexes.insert(name.as_bytes().into(), Some(index));
    }

    /// Reorders `values`, and keeps their names pointing to them.
    pub fn sort_values<T, Key: Ord>(
        &mut self,
        values: Vec<T>,
        get_key: impl Fn(&T) -> Key,
    ) -> Vec<T> {
        let mut values: Vec<_> = values.into_iter().enumerate().collect();
        values.sort_by_key(|(_, value)| get_key(value));
        let mut new_indexes = vec![0; values.len()];
        values.iter().zip(0..).for_each(|(&(old, _), new)| new_indexes[old] = new);
        self.indexes.values_mut().flatten().for_each(|index| *index = new_indexes[*index as usize]);
        values.into_iter().map(|(_, value)| value).collect()
    }

    #[inline]
    pub fn find_index(&self, cell: Cell) -> Option<u32> {
        if cell.may_be_truncated() {
            let name = cell.parse_name()?.to_string().into_bytes();
            if self.indexes.keys().any(|other| other.len() > name.len() && other.starts_with(&name))
            {
                return cell
                    .reject("the file may be cut short within it; if not, add a line break");
            }
        }
        let entry = match self.indexes.get(cell.bytes()) {
            Some(entry) => Some(entry),
            None => self.indexes.get(cell.parse_name()?.to_string().as_bytes()),
        };
        match entry {
            Some(&index) => index,
            None if self.is_complete => cell.reject_with("it has no row in ", self.file_name),
            None => None,
        }
    }
}
