//! Reads a CSV file as spreadsheets and other programs save it, in chunks of whole rows that can be
//! parsed in parallel.

mod cell;
mod chunk;
mod header;
mod layout;
mod number;
mod shape;
mod stated_unit;
mod summary;
mod title;
mod totals;
mod unit;

use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};

pub(crate) use cell::{Cell, NameForm, classify_name};
use chunk::{Chunk, ChunkReader};
use header::Header;
pub(crate) use layout::Layout;
use number::BookNotation;
pub(crate) use number::{DecimalMark, Number, parse_formatted_number};
use summary::SkippedRows;
pub(crate) use totals::is_totals_label;
use unit::BookCurrency;
pub(crate) use unit::Unit;

use crate::report::ErrorReport;
use crate::schema::{EXCHANGE, ISIN, Schema};
use crate::{CsvError, ImportOptions};

/// It bounds the memory of the sort.
const PARALLEL_CHUNK_COUNT: usize = 16;

/// What the tables of one import share.
#[derive(Default)]
pub(crate) struct BookContext {
    pub options: ImportOptions,
    pub currency: BookCurrency,
    pub notation: BookNotation,
    pub skipped_rows: Arc<SkippedRows>,
    pub terms: TermRegistry,
}

/// Numbers the terms that the open files state in descriptive columns, after `isin` and `exchange`.
pub(crate) struct TermRegistry(Mutex<Vec<String>>);

impl Default for TermRegistry {
    fn default() -> Self {
        Self(Mutex::new(vec![ISIN.name.into(), EXCHANGE.name.into()]))
    }
}

impl TermRegistry {
    /// Returns the index of `term`.
    fn register_term(&self, term: &str) -> usize {
        let mut terms = self.0.lock().expect("no holder panics");
        terms.iter().position(|other| other == term).unwrap_or_else(|| {
            terms.push(term.into());
            terms.len() - 1
        })
    }

    pub fn count_terms(&self) -> usize {
        self.0.lock().expect("no holder panics").len()
    }
}

pub(crate) struct Table<const COLUMN_COUNT: usize> {
    pub layout: Layout<COLUMN_COUNT>,
    chunks: ChunkReader,
}

impl<const COLUMN_COUNT: usize> Table<COLUMN_COUNT> {
    /// Reads the header. `export_format` is the format version of an export. An error is the cause.
    pub fn open(
        path: PathBuf,
        schema: &'static Schema<COLUMN_COUNT>,
        book: Arc<BookContext>,
        export_format: Option<u32>,
    ) -> Result<Self, String> {
        let rows_to_skip = book.options.list_skipped_rows(schema.file_name);
        let chunks = ChunkReader::open(&path, rows_to_skip, book.skipped_rows.clone());
        let mut chunks = chunks.map_err(|error| error.to_string())?;
        let header = Header::find(schema, chunks.peek_chunk())?;
        chunks.skip_bytes(header.end);
        let sample = chunks.peek_rows(header.delimiter);
        let layout = Layout::new(path, schema, header, sample, book, export_format);
        Ok(Self { layout, chunks })
    }

    /// Like [`Self::read_rows`], with a thread for each chunk. That thread collects the chunk's rows, and
    /// calls `finish_chunk`. `consume_chunk` gets the results in the file's order.
    pub fn read_in_parallel<Rows: Default, Output: Send, E: From<CsvError>>(
        self,
        errors: &mut ErrorReport,
        handle_row: impl Fn([Cell; COLUMN_COUNT], &mut Rows) -> Option<Number> + Sync,
        finish_chunk: impl Fn(Rows) -> Output + Sync,
        mut consume_chunk: impl FnMut(Output) -> Result<(), CsvError>,
        mut report_progress: impl FnMut(u64, u64) -> Result<(), E>,
    ) -> Result<u64, E> {
        let Self { layout, mut chunks } = self;
        let file_bytes = layout.path.metadata().map_err(CsvError::for_io(&layout.path))?.len();
        let parse_chunk = |chunk: Chunk| {
            let mut rows = Rows::default();
            let summary = layout.parse_chunk(&chunk, |cells| handle_row(cells, &mut rows));
            (finish_chunk(rows), summary, chunk.bytes.len() as u64)
        };
        let (mut read_bytes, mut summary) = (0, layout.create_summary());
        std::thread::scope(|scope| {
            let (sender, threads) = mpsc::sync_channel(PARALLEL_CHUNK_COUNT);
            let delimiter = layout.delimiter();
            let reading = scope.spawn(move || {
                // An error of the receiver drops it, which ends the reading.
                while let Some(chunk) = chunks.read_chunk(delimiter)?
                    && sender.send(scope.spawn(move || parse_chunk(chunk))).is_ok()
                {
                }
                Ok(())
            });
            for thread in threads {
                let (output, chunk_summary, chunk_bytes) =
                    thread.join().unwrap_or_else(|panic| resume_unwind(panic));
                summary.append(chunk_summary);
                consume_chunk(output)?;
                read_bytes = file_bytes.min(read_bytes + chunk_bytes);
                report_progress(read_bytes, file_bytes)?;
            }
            if let Err(error) = reading.join().unwrap_or_else(|panic| resume_unwind(panic)) {
                summary.append(layout.summarize_read_error(error));
            }
            Ok::<_, E>(())
        })?;
        Ok(layout.finish_file(summary, errors))
    }

    /// Calls `handle_row` as [`Layout::parse_chunk`] does, and returns the number of data rows.
    pub fn read_rows(
        &mut self,
        errors: &mut ErrorReport,
        mut handle_row: impl FnMut([Cell; COLUMN_COUNT]) -> Option<Number>,
    ) -> u64 {
        let mut summary = self.layout.create_summary();
        while let Some(result) = self.chunks.read_chunk(self.layout.delimiter()).transpose() {
            match result {
                Ok(chunk) => summary.append(self.layout.parse_chunk(&chunk, &mut handle_row)),
                Err(error) => {
                    summary.append(self.layout.summarize_read_error(error));
                    break;
                }
            }
        }
        self.layout.finish_file(summary, errors)
    }
}
