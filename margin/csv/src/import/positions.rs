//! An external merge sort of the positions, whose rows may be in any order.
//!
//! Each chunk of the file becomes a run in one temporary file: Borsh-encoded groups of lots, one per
//! portfolio, in the order of the portfolios. The merge keeps each portfolio's lots in file order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use selex_margin::limits::MAX_LOT_COUNT;
use selex_margin::{Lot, MarketData, Portfolio, PortfolioSummary};

use super::Import;
use crate::CsvError;
use crate::schema::{PORTFOLIOS, POSITIONS};
use crate::table::{Cell, Chunk, Layout, RowError, Table};

/// It bounds the memory of the sort.
const PARALLEL_CHUNK_COUNT: usize = 16;
const RUN_BUFFER_BYTES: usize = 8 << 10;
/// More threads than these outrun the disk, and each keeps memory of its own.
const ENCODING_THREAD_COUNT: usize = 8;

/// One portfolio's lots within one run. They stay encoded until a parallel step needs them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Group {
    lot_count: u32,
    encoded_lots: Vec<u8>,
}

impl Import {
    /// Validates and sorts the positions, using an unnamed file in `temporary_directory`.
    /// `report_progress` gets the size of each part that is done, and may stop the import.
    pub fn sort_positions<E: From<CsvError>>(
        mut self,
        temporary_directory: &Path,
        mut report_progress: impl FnMut(u64) -> Result<(), E>,
    ) -> Result<SortedPortfolios, E> {
        let to_error = CsvError::for_io(temporary_directory);
        let mut file = Arc::new(tempfile::tempfile_in(temporary_directory).map_err(&to_error)?);
        let (mut runs, mut offset) = (Vec::new(), 0);
        let Table { layout, chunks: reader } = &mut self.positions;
        let sorter = ChunkSorter { layout, summaries: &self.summaries, market: &self.market };
        let chunks = std::iter::from_fn(|| reader.read_chunk(layout).transpose());
        sorter.sort_chunks(chunks, |run, chunk_bytes| {
            file.write_all(&run).map_err(&to_error)?;
            let range = offset..offset + run.len() as u64;
            offset = range.end;
            let reader = RunReader { file: file.clone(), range };
            runs.push(BufReader::with_capacity(RUN_BUFFER_BYTES, reader));
            report_progress(chunk_bytes)
        })?;
        let mut summaries: Vec<_> = self.summaries.into_iter().collect();
        summaries.sort_unstable_by_key(|&(portfolio, _)| Reverse(portfolio));
        let (path, next_groups) = (self.positions.layout.path, BinaryHeap::new());
        let mut sorted = SortedPortfolios { path, summaries, runs, next_groups };
        (0..sorted.runs.len()).try_for_each(|run| sorted.advance_run(run)).map_err(&to_error)?;
        Ok(sorted)
    }
}

struct ChunkSorter<'a> {
    layout: &'a Layout<{ POSITIONS.columns.len() }>,
    summaries: &'a HashMap<u64, PortfolioSummary>,
    market: &'a MarketData,
}

impl ChunkSorter<'_> {
    /// Calls `handle_run` with each chunk's run and length, in file order, until the first error.
    /// Reading, sorting and `handle_run` overlap.
    fn sort_chunks<E: From<CsvError>>(
        &self,
        chunks: impl Iterator<Item = Result<Chunk, CsvError>> + Send,
        mut handle_run: impl FnMut(Vec<u8>, u64) -> Result<(), E>,
    ) -> Result<(), E> {
        let sort_chunk = |chunk: Chunk| Ok((self.sort_chunk(&chunk)?, chunk.bytes.len() as u64));
        std::thread::scope(|scope| {
            let (sender, sorts) = mpsc::sync_channel(PARALLEL_CHUNK_COUNT);
            scope.spawn(move || {
                let mut started =
                    chunks.map(|chunk| scope.spawn(move || chunk.and_then(sort_chunk)));
                // An error drops the receiver, which ends the reading.
                started.try_for_each(|sort| sender.send(sort)).ok();
            });
            sorts.into_iter().try_for_each(|sort| {
                let (run, chunk_bytes) =
                    sort.join().unwrap_or_else(|panic| resume_unwind(panic))?;
                handle_run(run, chunk_bytes)
            })
        })
    }

    /// Returns a run: each portfolio's identifier as `Some` followed by its group, then `None`.
    fn sort_chunk(&self, chunk: &Chunk) -> Result<Vec<u8>, CsvError> {
        let mut groups = BTreeMap::<u64, Group>::new();
        self.layout.parse_chunk(chunk, |cells| {
            let portfolio = cells[0].parse_integer()?;
            let group = groups.entry(portfolio).or_default();
            if group.lot_count == 0 && !self.summaries.contains_key(&portfolio) {
                let cause = format!("{} does not have it", PORTFOLIOS.file_name);
                return Err(cells[0].create_error(&cause));
            }
            append_value(&mut group.encoded_lots, &self.parse_lot(cells)?);
            group.lot_count += 1;
            Ok(())
        })?;
        let mut run = Vec::with_capacity(chunk.bytes.len());
        groups.into_iter().for_each(|entry| append_value(&mut run, &Some(entry)));
        append_value(&mut run, &None::<u64>);
        Ok(run)
    }

    fn parse_lot(&self, cells: [Cell; POSITIONS.columns.len()]) -> Result<Lot, RowError> {
        let [_, instrument, quantity, price, trade_id] = cells;
        let instruments = &self.market.instruments;
        let id: u32 = instrument.parse_integer()?;
        let listed = instruments.get(id as usize);
        let listed = listed.ok_or_else(|| instrument.create_error("it has no price"))?;
        let lot = Lot {
            instrument: id,
            quantity: quantity.parse_integer()?,
            price: price.parse_optional_integer()?.unwrap_or(listed.price),
            trade_id: trade_id.parse_optional_integer()?,
        };
        lot.validate(instruments.len() as u32)?;
        Ok(lot)
    }
}

fn append_value(bytes: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(bytes).expect("encoding to memory cannot fail");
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

/// The portfolios of an import, in the order of their identifiers.
pub struct SortedPortfolios {
    path: PathBuf,
    /// The remaining portfolios, last first.
    summaries: Vec<(u64, PortfolioSummary)>,
    runs: Vec<BufReader<RunReader>>,
    /// The portfolio of each unfinished run's next group, with the run's index.
    next_groups: BinaryHeap<Reverse<(u64, usize)>>,
}

impl SortedPortfolios {
    /// Calls `handle_portfolio` for each portfolio, on several threads.
    pub fn read_portfolios<E: From<CsvError> + Send>(
        mut self,
        handle_portfolio: impl Fn(u64, Portfolio) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let path = self.path.clone();
        let merged = std::iter::from_fn(|| {
            let (portfolio, summary) = self.summaries.pop()?;
            Some(self.merge_groups(portfolio).map(|group| (portfolio, summary, group)))
        });
        let handle_group = |result: Result<(_, _, Group), CsvError>| {
            let (portfolio, summary, group) = result?;
            let mut bytes = &group.encoded_lots[..];
            let lots = (0..group.lot_count).map(|_| Lot::deserialize(&mut bytes));
            let lots = lots.collect::<io::Result<_>>().map_err(CsvError::for_io(&path))?;
            handle_portfolio(portfolio, Portfolio { summary, lots })
        };
        let threads = ThreadPoolBuilder::new().num_threads(ENCODING_THREAD_COUNT).build();
        let threads = threads.map_err(CsvError::from)?;
        threads.install(|| merged.par_bridge().try_for_each(handle_group))
    }

    fn merge_groups(&mut self, portfolio: u64) -> Result<Group, CsvError> {
        let mut merged = Group::default();
        while let Some(&Reverse((next, run))) = self.next_groups.peek()
            && next == portfolio
        {
            self.next_groups.pop();
            let group = Group::deserialize_reader(&mut self.runs[run]);
            let group = group.and_then(|group| self.advance_run(run).map(|()| group));
            let group = group.map_err(CsvError::for_io(&self.path))?;
            merged.lot_count += group.lot_count;
            merged.encoded_lots.extend(group.encoded_lots);
            if merged.lot_count as usize > MAX_LOT_COUNT {
                let cause = format!("portfolio {portfolio} has more than {MAX_LOT_COUNT} rows");
                return Err(CsvError::for_file(&self.path, cause));
            }
        }
        Ok(merged)
    }

    fn advance_run(&mut self, run: usize) -> io::Result<()> {
        let portfolio = Option::<u64>::deserialize_reader(&mut self.runs[run])?;
        self.next_groups.extend(portfolio.map(|portfolio| Reverse((portfolio, run))));
        Ok(())
    }
}
