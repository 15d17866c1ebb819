//! Reads a CSV file as spreadsheets and other programs save it, in chunks of whole rows that can be
//! parsed in parallel.

mod cell;
mod chunk;
mod layout;

use std::path::Path;

pub(crate) use cell::{Cell, RowError};
pub(crate) use chunk::{Chunk, ChunkReader};
pub(crate) use layout::Layout;

use crate::CsvError;
use crate::schema::Schema;

pub(crate) struct Table<const COLUMN_COUNT: usize> {
    pub layout: Layout<COLUMN_COUNT>,
    pub chunks: ChunkReader,
}

impl<const COLUMN_COUNT: usize> Table<COLUMN_COUNT> {
    /// Opens the schema's file in `directory`, and adds a warning for each column that it ignores.
    pub fn open(
        directory: &Path,
        schema: &Schema<COLUMN_COUNT>,
        warnings: &mut Vec<String>,
    ) -> Result<Self, CsvError> {
        let path = directory.join(schema.file_name);
        let (layout, chunks) = ChunkReader::open(&path, schema)?;
        warnings.extend(layout.describe_ignored_columns());
        Ok(Self { layout, chunks })
    }

    /// Like [`Self::open`], for a file that may be absent.
    pub fn open_optional(
        directory: &Path,
        schema: &Schema<COLUMN_COUNT>,
        warnings: &mut Vec<String>,
    ) -> Result<Option<Self>, CsvError> {
        let exists = directory.join(schema.file_name).exists();
        exists.then(|| Self::open(directory, schema, warnings)).transpose()
    }

    /// Calls `handle_row` with each row's cells, in the schema's order.
    pub fn read_rows(
        &mut self,
        mut handle_row: impl FnMut([Cell; COLUMN_COUNT]) -> Result<(), RowError>,
    ) -> Result<(), CsvError> {
        while let Some(chunk) = self.chunks.read_chunk(&self.layout)? {
            self.layout.parse_chunk(&chunk, &mut handle_row)?;
        }
        Ok(())
    }
}
