//! Reads risk arrays: from `risk_arrays.csv`, or as the dataset that an export has.

use std::collections::BTreeMap;
use std::path::Path;

use selex_margin::{Currency, Instrument, MarginError, Name, RiskArrayEncoder, RiskArrays};
use selex_types::Digest;

use super::market::{MoneyUnit, assume_currency};
use super::source::Source;
use crate::schema::{MANIFEST_FILE_NAME, RISK_ARRAYS, RISK_ARRAYS_DATASET_FILE_NAME};
use crate::table::{Cell, Number, Table};
use crate::{CsvError, ImportOptions};

/// The dataset of one file of risk arrays.
pub struct ConvertedArrays {
    pub bytes: Vec<u8>,
    /// Describes each row that is not data, which the user should be shown.
    pub skipped_rows: Vec<String>,
}

impl ConvertedArrays {
    /// Like [`Self::read`], with the `parameters` of an upload: `currency`, `tail_count` and `row_count`.
    pub fn read_upload(path: &Path, parameters: &BTreeMap<String, String>) -> Result<Self, String> {
        let (mut currency, mut options) = (None, ImportOptions::default());
        for (name, value) in parameters {
            let parse_count = || {
                value
                    .parse::<u32>()
                    .map_err(|_| format!("{name} is {value:?}; expected a whole number"))
            };
            match name.as_str() {
                "currency" => {
                    currency = Some(Currency::from_code(value).map_err(|it| it.to_string())?)
                }
                "tail_count" => options.tail_count = Some(parse_count()?),
                "row_count" => {
                    let total = format!("{}:rows={}", RISK_ARRAYS.file_name, parse_count()?);
                    options.expected_totals.push(total.parse()?);
                }
                _ => {
                    return Err(format!(
                        "unknown parameter {name:?}; expected currency, tail_count or row_count"
                    ));
                }
            }
        }
        Self::read(path, currency.as_ref(), options, |_, _| Ok(()))
            .map_err(|error: CsvError| error.to_string())
    }

    /// Reads the CSV file at `path`. `currency` is the book's, which the file need not state.
    /// `report_progress` is that of [`crate::Import::read`].
    pub fn read<E: From<CsvError>>(
        path: &Path,
        currency: Option<&Currency>,
        options: ImportOptions,
        report_progress: impl FnMut(u64, u64) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut source = Source::new(path, options);
        if let Some(currency) = currency {
            source.book.currency.check_code(&currency.code).expect("no file is open");
        }
        let bytes = match source.open_path(path.into(), &RISK_ARRAYS) {
            Some(table) => {
                let currency = assume_currency(&mut source).flatten();
                encode_table(table, &mut source, currency.as_ref(), report_progress)?
            }
            None => None,
        };
        match bytes.filter(|_| source.errors.is_empty()) {
            Some(bytes) => {
                Ok(Self { bytes, skipped_rows: source.book.skipped_rows.format_lines() })
            }
            None => Err(CsvError::from(source.errors).into()),
        }
    }
}

/// Returns `None` after recording an error.
pub(super) fn encode_table<E: From<CsvError>>(
    table: Table<3>,
    source: &mut Source,
    currency: Option<&Currency>,
    report_progress: impl FnMut(u64, u64) -> Result<(), E>,
) -> Result<Option<Vec<u8>>, E> {
    let (path, tail_count) = (table.layout.path.clone(), source.book.options.tail_count);
    let mut encoder =
        RiskArrayEncoder::new(table.layout.count_series_columns(), tail_count, currency);
    let parse_row = |[instrument, first, code]: [Cell; 3], rows: &mut Vec<(Name, Vec<i32>)>| {
        let (name, is_same_currency) = (instrument.parse_name(), code.check_currency());
        let profits = first.iter_series().map(|cell| parse_profit(cell, currency));
        let profits = profits.collect::<Option<_>>()?;
        rows.push((name?, profits));
        is_same_currency.map(|()| Number::default())
    };
    let add_rows = |rows: Vec<(Name, Vec<i32>)>| {
        for (name, profits) in rows {
            if let Ok(Err(error)) = encoder.as_mut().map(|it| it.add_array(name, &profits)) {
                encoder = Err(error);
            }
        }
        Ok(())
    };
    table.read_in_parallel(
        &mut source.errors,
        parse_row,
        |rows| rows,
        add_rows,
        report_progress,
    )?;
    let result = encoder.and_then(|it| source.errors.is_empty().then(|| it.finish()).transpose());
    Ok(result.map_err(|error| source.errors.add_file_error(&path, &error, &error)).ok().flatten())
}

/// Returns minor units.
#[inline]
fn parse_profit(cell: Cell, currency: Option<&Currency>) -> Option<i32> {
    let (number, _) = MoneyUnit::new(currency.is_some()).parse_money(cell)?;
    cell.check_decimal_mark(number)?;
    let Some(amount) = number.rescale(currency.map_or(0, |it| it.decimals.into())) else {
        return cell.reject("it has a fraction of the currency's minor unit; round it");
    };
    amount.try_into().ok().or_else(|| cell.reject("the limit is 2,147,483,647 minor units"))
}

/// Returns the directory's converted arrays. Those of an export must have its manifest's digest.
pub(super) fn read_dataset(source: &mut Source) -> Option<Vec<u8>> {
    let expected = source.manifest.as_ref().and_then(|manifest| manifest.risk_arrays_digest);
    let default_path = expected.map(|_| source.directory.join(RISK_ARRAYS_DATASET_FILE_NAME));
    let path = source.find_file(RISK_ARRAYS_DATASET_FILE_NAME).or(default_path)?;
    let result = std::fs::read(&path).map_err(|error| error.to_string()).and_then(|bytes| {
        let check = RiskArrays::new(&bytes).and_then(|arrays| arrays.check_index());
        check.map_err(|error| error.to_string())?;
        match expected.is_some_and(|digest| digest != Digest::of_bytes(&bytes)) {
            true => Err(format!("it does not have the risk_arrays_digest of {MANIFEST_FILE_NAME}")),
            false => Ok(bytes),
        }
    });
    result.map_err(|cause| source.errors.add_file_error(&path, "risk arrays", cause)).ok()
}

/// Reports the `instruments` without an array. Only an export may have such an option.
pub(super) fn report_omissions(
    arrays: Option<&RiskArrays>,
    instruments: &[Instrument],
    source: &mut Source,
) {
    let path = source.directory.join(RISK_ARRAYS.file_name);
    for Instrument { name, terms, .. } in instruments {
        if terms.is_expired || arrays.is_some_and(|arrays| arrays.contains_instrument(name)) {
            continue;
        }
        if terms.is_option && !source.is_export() {
            let error = MarginError::MissingRiskArray(name.clone());
            source.errors.add_file_error(&path, &error, format_args!("option {name} needs a row"));
        } else if arrays.is_some() && !terms.is_option {
            let message = format_args!("{name} has no row, so its risk class margins it");
            source.add_warning(RISK_ARRAYS.file_name, "row", message);
        }
    }
}
