//! Streams the margin service's state from and to a directory of CSV files, in memory that does not
//! grow with the positions. `docs/import.md` describes the files.

mod error;
mod export;
mod import;
mod omissions;
mod options;
mod report;
mod schema;
mod table;
mod text;

pub use error::CsvError;
pub use export::Exporter;
pub use import::{ControlTotals, ConvertedArrays, Import, ImportedClient};
pub use omissions::Omissions;
pub use options::{ExpectedTotal, ImportOptions, RowAddress};
pub use report::ErrorReport;
pub use schema::RISK_ARRAYS_DATASET_FILE_NAME;
