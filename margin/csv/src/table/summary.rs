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
    pub(super) totals_rows: Vec<TotalsRow>,
}

impl TableSummary {
    pub(super) fn new(sum_count: usize) -> Self {
        let sums = vec![Some(Number::default()); sum_count];
        Self { errors: ErrorReport::default(), row_count: 0, sums, totals_rows: Vec::new() }
    }

    pub fn append(&mut self, other: Self) {
        self.errors.append(other.errors);
        self.row_count += other.row_count;
        other.sums.into_iter().enumerate().for_each(|(index, sum)| self.add_value(index, sum));
        self.totals_rows.extend(other.totals_rows);
    }

    #[inline]
    pub(super) fn add_value(&mut self, index: usize, value: Option<Number>) {
        let sum = &mut self.sums[index];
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
