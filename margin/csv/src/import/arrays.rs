//! Reads risk arrays: from `risk_arrays.csv`, or as the dataset that an export has.

use std::collections::BTreeMap;
use std::path::Path;

use selex_margin::{
    Currency, Decimal, FindingKind, MarketData, Name, Portfolio, RISK_ARRAYS_LOGIC_VERSION,
    RiskArrayEncoder, RiskArrays, TailSetting, compare_arrays,
};
use selex_types::{Digest, Revision};

use super::market::{MoneyUnit, assume_currency, parse_amount};
use super::source::Source;
use crate::schema::{MANIFEST_FILE_NAME, PORTFOLIOS, RISK_ARRAYS, RISK_ARRAYS_DATASET_FILE_NAME};
use crate::table::{Cell, Number, Table};
use crate::{CsvError, ImportOptions};

/// The dataset of one file of risk arrays.
pub struct ConvertedArrays {
    pub bytes: Vec<u8>,
    /// Describes each row that is not data, which the user should be shown.
    pub skipped_rows: Vec<String>,
}

impl ConvertedArrays {
    /// Returns whether the file at `path` has the header of `risk_arrays.csv`.
    pub fn is_convertible(path: &Path) -> bool {
        Source::new(path, ImportOptions::default()).open_path(path.into(), &RISK_ARRAYS).is_some()
    }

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
        let profits: Vec<_> = profits.collect::<Option<_>>()?;
        let scale = currency.map_or(0, |it| it.decimals.into());
        let to_number = |&profit: &i32| Number { mantissa: profit.into(), scale };
        first.add_to_series_sums(profits.iter().map(to_number));
        let first = to_number(&profits[0]);
        rows.push((name?, profits));
        is_same_currency.map(|()| first)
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
    let (number, _) = parse_amount(cell, currency, MoneyUnit::new(currency.is_some()))?;
    let Some(amount) = number.rescale(currency.map_or(0, |it| it.decimals.into())) else {
        return cell.reject("it has a fraction of the currency's minor unit; round it");
    };
    amount.try_into().ok().or_else(|| cell.reject("the limit is 2,147,483,647 minor units"))
}

/// Returns the directory's converted arrays. Those of an export must have its manifest's digest, and
/// exist unless `has_table`.
pub(super) fn read_dataset(source: &mut Source, has_table: bool) -> Option<Vec<u8>> {
    let expected = source.manifest.as_ref().and_then(|manifest| manifest.risk_arrays_digest);
    let default_path = expected
        .filter(|_| !has_table)
        .map(|_| source.directory.join(RISK_ARRAYS_DATASET_FILE_NAME));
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

/// Gives the new arrays in `bytes` the `tail_count` of those that an exported cluster had, as an upload does.
pub(super) fn keep_tail_count(bytes: &mut [u8], source: &mut Source) {
    let Some(manifest) = source.manifest.as_ref().filter(|it| {
        it.risk_arrays_tail.is_some()
            || it.risk_arrays_digest.is_some()
            || it.logic_version.is_some_and(|version| version.0 >= RISK_ARRAYS_LOGIC_VERSION)
    }) else {
        return;
    };
    let mut write_count = || {
        let setting = TailSetting::read(bytes).map_err(|error| error.to_string())?;
        let kept_count = setting.select_kept_count(manifest.risk_arrays_tail);
        if let Some(count) = kept_count.map_err(|cause| format!("{cause} with --tail-count"))? {
            TailSetting::write_count(bytes, count).map_err(|error| error.to_string())?;
        }
        let earlier =
            manifest.risk_arrays_tail.filter(|_| !source.book.options.are_arrays_confirmed);
        let result = setting.check_scenario_count(earlier);
        result.map_err(|cause| format!("{cause}; if the file is right, pass --confirm-risk-arrays"))
    };
    if let Err(cause) = write_count() {
        let path = source.directory.join(RISK_ARRAYS.file_name);
        source.errors.add_file_error(&path, "tail count", cause);
    }
}

/// Refuses a book without arrays whose directory has them with another extension, such as `.txt`.
pub(super) fn check_unread_arrays(source: &mut Source) {
    let expected = Path::new(RISK_ARRAYS.file_name).file_prefix();
    for path in source.list_unused_files() {
        if path
            .file_prefix()
            .zip(expected)
            .is_some_and(|(actual, expected)| actual.eq_ignore_ascii_case(expected))
        {
            let message = format_args!(
                "only {} is read; save the arrays under that name, or remove this file",
                RISK_ARRAYS.file_name
            );
            source.errors.add_file_error(&path, "name", message);
        }
    }
}

/// Compares `arrays` with `market`. Those that a cluster has exported were in force, and are not refused.
pub(super) fn report_findings(
    arrays: Option<&RiskArrays>,
    market: &MarketData,
    source: &mut Source,
) {
    let path = source.directory.join(RISK_ARRAYS.file_name);
    let is_exported = source.is_export() && !source.has_new_arrays;
    for finding in compare_arrays(arrays, market) {
        let label = finding.get_label();
        if is_exported || !finding.is_doubtful(Revision::NEWEST) {
            source.add_warning(RISK_ARRAYS.file_name, label, finding);
        } else if finding.kind == FindingKind::MissingOption {
            source.errors.add_file_error(&path, label, finding);
        } else if !source.book.options.are_arrays_confirmed {
            let message =
                format_args!("{finding}; if the row is right, pass --confirm-risk-arrays");
            source.errors.add_file_error(&path, label, message);
        }
    }
}

/// Refuses a book whose currency only the arrays state, unless a fraction shows that it is not in
/// minor units.
pub(super) fn check_book_unit(market: &MarketData, portfolios: &[Portfolio], source: &mut Source) {
    let prices = market.instruments.iter().map(|instrument| instrument.price);
    let mut numbers = prices.chain(portfolios.iter().map(|portfolio| portfolio.collateral));
    if let Some(Currency { code, .. }) = market.currency.as_ref().filter(|it| it.decimals > 0)
        && !numbers.any(|number: Decimal| number.get_scale() > 0)
    {
        let message = format_args!(
            "only this file states {code}, and the book's whole numbers may be minor units; if they are \
             {code}, add a currency column to {}, or else write the arrays in minor units",
            PORTFOLIOS.file_name
        );
        source.errors.add_file_error(
            &source.directory.join(RISK_ARRAYS.file_name),
            "unit",
            message,
        );
    }
}
