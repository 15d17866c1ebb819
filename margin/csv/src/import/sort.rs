//! An external merge sort of a file's rows by a key, such as their portfolio.
//!
//! Each chunk of the file becomes a run in one temporary file: Borsh-encoded groups of rows, one per
//! key, in the order of the keys. The merge keeps each key's rows in file order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::source::Source;
use crate::CsvError;
use crate::table::{Cell, Number, Table};

const RUN_BUFFER_BYTES: usize = 8 << 10;

/// One key's rows. They stay encoded until a parallel step needs them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Group {
    pub row_count: u64,
    bytes: Vec<u8>,
}

impl Group {
    pub fn decode_rows<Row: BorshDeserialize, T>(&self, convert: impl Fn(Row) -> T) -> Vec<T> {
        let (mut bytes, mut rows) = (&self.bytes[..], Vec::with_capacity(self.row_count as usize));
        while !bytes.is_empty() {
            rows.push(convert(Row::deserialize(&mut bytes).expect("add_row encoded the rows")));
        }
        rows
    }
}

/// Collects the rows of one chunk.
#[derive(Default)]
pub(super) struct RunBuilder(foldhash::HashMap<u64, Group>);

impl RunBuilder {
    #[inline]
    pub fn add_row<Row: BorshSerialize>(&mut self, key: u64, row: &Row) {
        let group = self.0.entry(key).or_default();
        append_value(&mut group.bytes, row);
        group.row_count += 1;
    }

    /// Returns each key as `Some` followed by its group, then `None`.
    pub fn encode(self) -> Vec<u8> {
        let mut groups: Vec<_> = self.0.into_iter().collect();
        groups.sort_unstable_by_key(|&(key, _)| key);
        let mut run = Vec::with_capacity(groups.iter().map(|(_, it)| it.bytes.len() + 20).sum());
        groups.into_iter().for_each(|entry| append_value(&mut run, &Some(entry)));
        append_value(&mut run, &None::<u64>);
        run
    }
}

fn append_value(bytes: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(bytes).expect("encoding to memory cannot fail");
}

/// The rows of a file, in the order of their keys.
#[derive(Default)]
pub(super) struct SortedRows {
    /// The file's data rows, including those that were not added to a run.
    pub row_count: u64,
    /// The temporary file, once there is a run.
    file: Option<Arc<File>>,
    runs: Vec<BufReader<RunReader>>,
    /// The key of each unfinished run's next group, with the run's index.
    next_groups: BinaryHeap<Reverse<(u64, usize)>>,
}

impl SortedRows {
    /// Sorts what `handle_row` adds, using an unnamed file in `temporary_directory`. Reading, parsing
    /// and writing overlap. `report_progress` gets the bytes that are read and their total, and may stop the sort.
    pub fn sort_table<const COLUMN_COUNT: usize, E: From<CsvError>>(
        table: Table<COLUMN_COUNT>,
        source: &mut Source,
        temporary_directory: &Path,
        handle_row: impl Fn([Cell; COLUMN_COUNT], &mut RunBuilder) -> Option<Number> + Sync,
        report_progress: impl FnMut(u64, u64) -> Result<(), E>,
    ) -> Result<Self, E> {
        let to_error = CsvError::for_io(temporary_directory);
        let (mut sorted, file_name) = (Self::default(), table.layout.file_name());
        let add_run = |run: Vec<u8>| sorted.add_run(&run, temporary_directory).map_err(&to_error);
        let row_count = table.read_in_parallel(
            &mut source.errors,
            handle_row,
            RunBuilder::encode,
            add_run,
            report_progress,
        )?;
        sorted.row_count = row_count;
        source.check_row_count(file_name, Some(row_count));
        Ok(sorted)
    }

    /// Adds the result of [`RunBuilder::encode`], before the first merge.
    pub fn add_run(&mut self, run: &[u8], temporary_directory: &Path) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(tempfile::tempfile_in(temporary_directory)?.into()),
        };
        file.write_all(run)?;
        let offset = self.runs.last().map_or(0, |last| last.get_ref().range.end);
        let reader = RunReader { file: file.clone(), range: offset..offset + run.len() as u64 };
        self.runs.push(BufReader::with_capacity(RUN_BUFFER_BYTES, reader));
        self.advance_run(self.runs.len() - 1)
    }

    /// Returns the rows of `key`, which must be higher than in the previous call. Beyond
    /// `max_row_count`, rows may only be counted.
    pub fn merge_groups(&mut self, key: u64, max_row_count: u64) -> io::Result<Group> {
        let mut merged = Group::default();
        while let Some(&Reverse((next, run))) = self.next_groups.peek()
            && next == key
        {
            self.next_groups.pop();
            let group = Group::deserialize_reader(&mut self.runs[run])?;
            self.advance_run(run)?;
            merged.row_count += group.row_count;
            if merged.bytes.is_empty() {
                merged.bytes = group.bytes;
            } else if merged.row_count <= max_row_count {
                merged.bytes.extend(group.bytes);
            }
        }
        Ok(merged)
    }

    /// Iterates over the rows of each key that has not been merged.
    pub fn into_groups(mut self) -> impl Iterator<Item = io::Result<Group>> {
        std::iter::from_fn(move || {
            let &Reverse((key, _)) = self.next_groups.peek()?;
            Some(self.merge_groups(key, u64::MAX))
        })
    }

    fn advance_run(&mut self, run: usize) -> io::Result<()> {
        let key = Option::<u64>::deserialize_reader(&mut self.runs[run])?;
        self.next_groups.extend(key.map(|key| Reverse((key, run))));
        Ok(())
    }
}

struct RunReader {
    file: Arc<File>,
    range: Range<u64>,
}

impl Read for RunReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.range.end - self.range.start) as usize);
        let read_count = self.file.read_at(&mut buffer[..length], self.range.start)?;
        self.range.start += read_count as u64;
        Ok(read_count)
    }
}
