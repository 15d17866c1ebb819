//! Formats rows, and appends them to a file that only its user can read.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use selex_margin::{Decimal, Name};
use smallvec::SmallVec;

use crate::CsvError;
use crate::table::{NameForm, classify_name, is_totals_label};
use crate::text::{TEXT_PREFIX, escape_inner_formulas, may_be_boolean_or_date};

const BUFFER_BYTES: usize = 256 << 10;

/// A name that is formatted once for many rows. A short one is inline, which saves a cache miss.
#[derive(Clone, Default)]
pub(super) struct NameCell(SmallVec<[u8; 16]>);

impl NameCell {
    pub fn new(name: &Name) -> Self {
        Self(Rows::default().add_name(Some(name)).bytes[..].into())
    }
}

/// Rows in memory. They are formatted by hand, since they are nearly all of an export's time.
#[derive(Default)]
pub(super) struct Rows {
    bytes: Vec<u8>,
    row_count: u64,
}

impl Rows {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), row_count: 0 }
    }

    #[inline]
    pub fn add_cell(&mut self, cell: &NameCell) -> &mut Self {
        self.bytes.extend_from_slice(&cell.0);
        self
    }

    #[inline]
    pub fn add_integer(&mut self, value: impl itoa::Integer) -> &mut Self {
        self.add_bytes(itoa::Buffer::new().format(value).as_bytes())
    }

    #[inline]
    pub fn add_decimal(&mut self, value: Decimal) -> &mut Self {
        let (mantissa, scale) = (value.get_mantissa(), usize::from(value.get_scale()));
        let mut buffer = itoa::Buffer::new();
        let digits = match u64::try_from(mantissa.unsigned_abs()) {
            Ok(magnitude) => buffer.format(magnitude),
            Err(_) => buffer.format(mantissa.unsigned_abs()),
        };
        let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
        self.bytes.extend((mantissa < 0).then_some(b'-'));
        self.bytes.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
        if scale > 0 {
            self.bytes.push(b'.');
            self.bytes.extend(std::iter::repeat_n(b'0', scale - fraction.len()));
        }
        self.add_bytes(fraction)
    }

    #[inline]
    pub fn add_name(&mut self, name: Option<&Name>) -> &mut Self {
        match name {
            None => self.add_bytes(b""),
            Some(&Name::Number(number)) => self.add_integer(number),
            Some(Name::Text(text)) => self.add_text(text),
        }
    }

    /// Prefixes text that a spreadsheet would evaluate or reformat, or an import take for something
    /// else.
    pub fn add_text(&mut self, text: &str) -> &mut Self {
        let is_plain = text.starts_with(char::is_alphanumeric)
            && text.contains(|character: char| {
                character.is_alphabetic() && character != 'E' && character != 'e'
            })
            && classify_name(text.as_bytes()) == NameForm::Text
            && !is_totals_label(text.as_bytes())
            && !may_be_boolean_or_date(text);
        let text: Cow<str> = match escape_inner_formulas(text) {
            Some(escaped) => escaped.into(),
            None if is_plain => text.into(),
            None => format!("{TEXT_PREFIX}{text}").into(),
        };
        match text.contains([',', '"', '\r', '\n']) {
            true => self.add_bytes(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes()),
            false => self.add_bytes(text.as_bytes()),
        }
    }

    /// `bytes` need no quoting.
    #[inline]
    pub fn add_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self.bytes.push(b',');
        self
    }

    /// Replaces the comma after the last cell.
    #[inline]
    pub fn end_row(&mut self) {
        self.bytes.pop();
        self.bytes.push(b'\n');
        self.row_count += 1;
    }
}

pub(super) fn create_private_file(path: &Path) -> Result<File, CsvError> {
    selex_filesystem::create_private_file(path).map_err(CsvError::for_io(path))
}

pub(super) struct RowFile {
    file_name: &'static str,
    path: PathBuf,
    file: BufWriter<File>,
    row_count: u64,
}

impl RowFile {
    pub fn create(
        directory: &Path,
        file_name: &'static str,
        columns: &[&str],
    ) -> Result<Self, CsvError> {
        let path = directory.join(file_name);
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, create_private_file(&path)?);
        writeln!(file, "{}", columns.join(",")).map_err(CsvError::for_io(&path))?;
        Ok(Self { file_name, path, file, row_count: 0 })
    }

    pub fn write_rows(&mut self, rows: &Rows) -> Result<(), CsvError> {
        self.row_count += rows.row_count;
        self.file.write_all(&rows.bytes).map_err(CsvError::for_io(&self.path))
    }

    /// Returns the file's name and its number of rows.
    pub fn finish(mut self) -> Result<(String, u64), CsvError> {
        self.file.flush().map_err(CsvError::for_io(&self.path))?;
        Ok((self.file_name.into(), self.row_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_text_is_restored_from_its_cell() {
        for text in ["escaped:sum", "escaped:GSI Total", "escaped:a", "escaped:a;b Total", "sum"] {
            let mut rows = Rows::default();
            let cell = str::from_utf8(&rows.add_text(text).bytes).unwrap().trim_end_matches(',');
            assert_eq!(crate::text::unescape_text(cell), text);
        }
    }

    #[test]
    fn text_has_a_prefix_if_it_may_be_read_as_something_else() {
        let has_prefix = |text| Rows::default().add_text(text).bytes.starts_with(b"'");
        for text in ["true", "FALSE", "MAR27", "1-Jan", "Sept 2", "4:00 PM", "Total GSI"] {
            assert!(has_prefix(text), "{text}");
        }
        for text in ["ESH7", "6JH7", "MAREX", "T-2", "TRUE-NORTH"] {
            assert!(!has_prefix(text), "{text}");
        }
    }
}
