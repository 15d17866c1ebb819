//! What the rows of a file add up to, and the rows that are skipped.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use super::cell::quote_row;
use super::number::Number;
use super::totals::TotalsRow;
use crate::report::ErrorReport;

/// What is known of a file after some of its rows.
pub(crate) struct TableSummary {
    pub(super) errors: ErrorReport,
    pub(super) row_count: u64,
    /// The sum of the schema's `total_column`, then that of each column with an expected total. A sum
    /// is `None` after an invalid row or an overflow.
    pub(super) sums: Vec<Option<Number>>,
    /// The same for each column of the schema's series.
    pub(super) series_sums: Vec<Option<Number>>,
    pub(super) totals_rows: Vec<TotalsRow>,
}

impl TableSummary {
    pub(super) fn new(sum_count: usize, series_count: usize) -> Self {
        let [sums, series_sums] =
            [sum_count, series_count].map(|count| vec![Some(Number::default()); count]);
        let (errors, totals_rows) = Default::default();
        Self { errors, row_count: 0, sums, series_sums, totals_rows }
    }

    pub fn append(&mut self, other: Self) {
        self.errors.append(other.errors);
        self.row_count += other.row_count;
        add_to_sums(&mut self.sums, other.sums);
        add_to_sums(&mut self.series_sums, other.series_sums);
        self.totals_rows.extend(other.totals_rows);
    }

    #[inline]
    pub(super) fn add_value(&mut self, index: usize, value: Option<Number>) {
        add_to_sums(&mut self.sums[index..], [value]);
    }
}

#[inline]
pub(super) fn add_to_sums(
    sums: &mut [Option<Number>],
    values: impl IntoIterator<Item = Option<Number>>,
) {
    for (value, sum) in values.into_iter().zip(sums) {
        *sum = sum.zip(value).and_then(|(sum, value)| sum.checked_add(value));
    }
}

/// The description of each skipped row of an import, by its file and row number.
#[derive(Default)]
pub(crate) struct SkippedRows(Mutex<BTreeMap<(PathBuf, u64), String>>);

impl SkippedRows {
    /// `kind` describes the row, as in `the title`.
    pub(super) fn add_row(&self, path: &Path, row: u64, kind: &str, bytes: &[u8]) {
        let description = format!("skipped {kind} {}", quote_row(bytes));
        self.0.lock().expect("no holder panics").insert((path.into(), row), description);
    }

    pub(super) fn contains_row(&self, path: &Path, row: u64) -> bool {
        self.0.lock().expect("no holder panics").contains_key(&(path.into(), row))
    }

    pub fn format_lines(&self) -> Vec<String> {
        let rows = self.0.lock().expect("no holder panics");
        rows.iter()
            .map(|((path, row), it)| format!("{}, row {row}: {it}", path.display()))
            .collect()
    }
}
