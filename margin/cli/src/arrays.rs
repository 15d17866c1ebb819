//! `selex convert-arrays`: converts a CSV file of risk arrays to the dataset.

use std::path::PathBuf;

use selex_bench::interrupt::InterruptGuard;
use selex_cli::output::write_output;
use selex_margin::{Currency, RISK_ARRAYS_DATASET, RiskArrays};
use selex_margin_csv::{ConvertedArrays, ExpectedTotal, ImportOptions, RowAddress};

use crate::import::{create_progress_reporter, print_warning_lines};

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with the columns instrument and profit_1 to profit_N
    file: PathBuf,
    /// The file to create or replace
    #[arg(long)]
    output: PathBuf,
    /// The book's currency, unless the file states it or the book counts in minor units
    #[arg(long, value_parser = Currency::from_code)]
    currency: Option<Currency>,
    /// The requirement is the mean of this many worst scenarios [default: an upload keeps the
    /// count in force, which is 2.5% of them until one is named]
    #[arg(long)]
    tail_count: Option<u32>,
    /// Skip a line that is not data: `risk_arrays.csv:20`, whatever the file's name. May be repeated
    #[arg(long, value_name = "risk_arrays.csv:ROW")]
    skip_row: Vec<RowAddress>,
    /// Verify the row count: `risk_arrays.csv:rows=18`, whatever the file's name
    #[arg(long, value_name = "risk_arrays.csv:rows=COUNT")]
    control_total: Vec<ExpectedTotal>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { file, output, currency, tail_count, skip_row, control_total } = arguments;
    let _guard = InterruptGuard::acquire();
    let options = ImportOptions {
        skipped_rows: skip_row,
        expected_totals: control_total,
        tail_count,
        ..ImportOptions::default()
    };
    let converted =
        ConvertedArrays::read(&file, currency.as_ref(), options, create_progress_reporter())?;
    print_warning_lines(converted.skipped_rows);
    if !write_output(&output, &converted.bytes)? {
        return Ok(());
    }
    println!("{}", RiskArrays::new(&converted.bytes)?);
    if tail_count.is_none() {
        println!(
            "Without --tail-count, an upload keeps any count that was named for the active arrays."
        );
    }
    println!("Next: selex dataset upload {RISK_ARRAYS_DATASET} {}", output.display());
    Ok(())
}
