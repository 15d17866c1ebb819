//! All errors of one import, grouped by kind, so that one run shows everything that must be fixed.

use std::fmt;
use std::mem::{Discriminant, discriminant};
use std::path::{Path, PathBuf};

use selex_margin::MarginError;

/// Further errors of a kind are only counted, which bounds the report's size.
const MAX_EXAMPLE_COUNT: usize = 5;

/// The errors or the warnings about files, in the order in which their kinds first occurred.
#[derive(Debug, Default)]
pub struct ErrorReport(Vec<ErrorGroup>);

/// Errors of one file are of one kind if they have the same column and cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ErrorKind {
    pub column: &'static str,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    Import(&'static str),
    Service(Discriminant<MarginError>),
}

impl From<&'static str> for Cause {
    fn from(cause: &'static str) -> Self {
        Self::Import(cause)
    }
}

impl From<&MarginError> for Cause {
    fn from(error: &MarginError) -> Self {
        Self::Service(discriminant(error))
    }
}

#[derive(Debug)]
struct ErrorGroup {
    path: PathBuf,
    kind: ErrorKind,
    /// Each follows the path in the report.
    examples: Vec<String>,
    count: u64,
}

impl ErrorReport {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns a line for each example, and one for the remaining count of each kind.
    pub fn format_lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for ErrorGroup { path, examples, count, .. } in &self.0 {
            lines.extend(examples.iter().map(|example| format!("{}{example}", path.display())));
            if let omitted_count @ 1.. = count - examples.len() as u64 {
                lines.push(format!("  and {omitted_count} more of this kind"));
            }
        }
        lines
    }

    /// Adds an error that concerns no single row.
    pub(crate) fn add_file_error(
        &mut self,
        path: &Path,
        cause: impl Into<Cause>,
        message: impl fmt::Display,
    ) {
        self.add_error(path, ErrorKind { column: "", cause: cause.into() }, || {
            format!(": {message}")
        });
    }

    /// `describe` returns the line number and the message. It is called only for the examples.
    pub(crate) fn add_row_error(
        &mut self,
        path: &Path,
        kind: ErrorKind,
        describe: impl FnOnce() -> (u64, String),
    ) {
        self.add_error(path, kind, || {
            let (row, message) = describe();
            format!(", row {row}: {message}")
        });
    }

    fn add_error(&mut self, path: &Path, kind: ErrorKind, describe: impl FnOnce() -> String) {
        let group = self.get_group(path, kind);
        group.count += 1;
        if group.examples.len() < MAX_EXAMPLE_COUNT {
            group.examples.push(describe());
        }
    }

    pub(crate) fn append(&mut self, other: Self) {
        for ErrorGroup { path, kind, examples, count } in other.0 {
            let group = self.get_group(&path, kind);
            group.count += count;
            group.examples.extend(examples);
            group.examples.truncate(MAX_EXAMPLE_COUNT);
        }
    }

    fn get_group(&mut self, path: &Path, kind: ErrorKind) -> &mut ErrorGroup {
        let index = self.0.iter().position(|group| group.kind == kind && group.path == path);
        let index = index.unwrap_or_else(|| {
            self.0.push(ErrorGroup { path: path.into(), kind, examples: Vec::new(), count: 0 });
            self.0.len() - 1
        });
        &mut self.0[index]
    }
}

impl fmt::Display for ErrorReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.0.iter().map(|group| group.count).sum() {
            1u64 => write!(formatter, "the files have 1 error:")?,
            count => write!(formatter, "the files have {count} errors:")?,
        }
        self.format_lines().iter().try_for_each(|line| write!(formatter, "\n{line}"))
    }
}

impl std::error::Error for ErrorReport {}
