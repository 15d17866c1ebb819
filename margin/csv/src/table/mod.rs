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

use std::path::PathBuf;
use std::sync::Arc;

pub(crate) use cell::{Cell, NameForm, classify_name};
pub(crate) use chunk::{Chunk, ChunkReader};
use header::Header;
pub(crate) use layout::Layout;
use number::BookNotation;
pub(crate) use number::{DecimalMark, Number, parse_formatted_number};
use summary::SkippedRows;
pub(crate) use totals::is_totals_label;
use unit::BookCurrency;
pub(crate) use unit::Unit;

use crate::ImportOptions;
use crate::report::ErrorReport;
use crate::schema::Schema;

/// What the tables of one import share.
#[derive(Default)]
pub(crate) struct BookContext {
    pub options: ImportOptions,
    pub currency: BookCurrency,
    pub notation: BookNotation,
    pub skipped_rows: Arc<SkippedRows>,
}

pub(crate) struct Table<const COLUMN_COUNT: usize> {
    pub layout: Layout<COLUMN_COUNT>,
    pub chunks: ChunkReader,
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
