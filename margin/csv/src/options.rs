//! What the operator states about the files of an import, since they cannot show it themselves.

use std::collections::BTreeSet;
use std::str::FromStr;

use crate::schema::find_file;
use crate::table::{DecimalMark, Number, parse_formatted_number};

/// What the operator states about the files of an import.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The rows that are read as if they were empty.
    pub skipped_rows: Vec<RowAddress>,
    /// The totals that the files must have.
    pub expected_totals: Vec<ExpectedTotal>,
    /// Whether a lot's price may be far from the market price.
    pub are_lot_prices_confirmed: bool,
    /// Whether the risk arrays may contradict the prices, or lack a loss or a gain.
    pub are_arrays_confirmed: bool,
    /// The number of worst scenarios of the risk arrays whose mean is a requirement.
    pub tail_count: Option<u32>,
}

impl ImportOptions {
    pub(crate) fn list_skipped_rows(&self, file_name: &str) -> BTreeSet<u64> {
        let rows = self.skipped_rows.iter().filter(|address| address.file_name == file_name);
        rows.map(|address| address.row).collect()
    }

    pub(crate) fn list_expected_totals(&self, file_name: &str) -> Vec<ExpectedTotal> {
        self.expected_totals.iter().filter(|total| total.file_name == file_name).copied().collect()
    }

    pub(crate) fn refers_to_file(&self, file_name: &str) -> bool {
        self.skipped_rows.iter().any(|address| address.file_name == file_name)
            || self.expected_totals.iter().any(|total| total.file_name == file_name)
    }
}

/// A line of a file, as in `positions.csv:3`.
#[derive(Clone, Copy, Debug)]
pub struct RowAddress {
    file_name: &'static str,
    row: u64,
}

impl FromStr for RowAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const USAGE: &str = "expected FILE:ROW with a row from 1, such as positions.csv:3";
        let (file_name, row) = text.split_once(':').ok_or(USAGE)?;
        let row = row.parse().ok().filter(|&row| row > 0).ok_or(USAGE)?;
        Ok(Self { file_name: find_file(file_name)?.0, row })
    }
}

/// A file's row count or a column's sum, as in `positions.csv:rows=18` and
/// `portfolios.csv:collateral=2500.50`.
#[derive(Clone, Copy, Debug)]
pub struct ExpectedTotal {
    file_name: &'static str,
    /// The index of the summed column in the file's schema, or `None` for the row count.
    pub(crate) column: Option<usize>,
    pub(crate) value: Number,
}

impl FromStr for ExpectedTotal {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const USAGE: &str = "expected FILE:rows=COUNT or FILE:COLUMN=SUM, such as portfolios.csv:collateral=2500.50";
        let (file_name, total) = text.split_once(':').ok_or(USAGE)?;
        let (name, value) = total.split_once('=').ok_or(USAGE)?;
        let (file_name, columns) = find_file(file_name)?;
        let columns = columns.iter().enumerate().filter(|(_, column)| column.is_number);
        let found = columns.clone().find(|(_, column)| {
            column.iter_names().any(|expected| expected.eq_ignore_ascii_case(name))
        });
        if found.is_none() && !name.eq_ignore_ascii_case("rows") {
            let names: Vec<_> = columns.map(|(_, column)| column.name).collect();
            return Err(format!("the column is {name:?}; expected rows, {}", names.join(", ")));
        }
        let Ok((value, None)) = parse_formatted_number(value.as_bytes(), DecimalMark::Point) else {
            return Err(format!("the total is {value:?}; expected a number such as 2500.50"));
        };
        Ok(Self { file_name, column: found.map(|(index, _)| index), value })
    }
}
