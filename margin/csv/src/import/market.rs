//! Reads the prices, the scenarios and the price version.

use std::collections::BTreeMap;
use std::path::Path;

use selex_margin::limits::{MAX_INSTRUMENT_COUNT, RISK_CLASS_COUNT, SCENARIO_COUNT};
use selex_margin::{Instrument, MarketData};

use crate::CsvError;
use crate::schema::{ExportManifest, FORMAT_VERSION, MANIFEST_FILE_NAME, PRICES, SCENARIOS};
use crate::table::Table;

type ClassShocks = [i16; SCENARIO_COUNT];

const DEFAULT_SHOCKS: ClassShocks = [
    -1600, -1400, -1200, -1000, -800, -600, -400, -200, 200, 400, 600, 800, 1000, 1200, 1400, 1600,
];

pub(super) fn read_market(
    directory: &Path,
    warnings: &mut Vec<String>,
) -> Result<MarketData, CsvError> {
    let shocks = read_shocks(directory, warnings)?;
    let instruments = read_instruments(directory, &shocks, warnings)?;
    let price_version = read_price_version(&directory.join(MANIFEST_FILE_NAME))?;
    Ok(MarketData { price_version, shocks: shocks.map(Option::unwrap_or_default), instruments })
}

fn read_shocks(
    directory: &Path,
    warnings: &mut Vec<String>,
) -> Result<[Option<ClassShocks>; RISK_CLASS_COUNT], CsvError> {
    let Some(mut table) = Table::open_optional(directory, &SCENARIOS, warnings)? else {
        let name = SCENARIOS.file_name;
        warnings.push(format!("there is no {name}, so the scenarios move all prices by up to 16%"));
        return Ok([Some(DEFAULT_SHOCKS); RISK_CLASS_COUNT]);
    };
    let mut shocks = [None; RISK_CLASS_COUNT];
    table.read_rows(|[risk_class, cells @ ..]| {
        let class_shocks = match shocks.get_mut(risk_class.parse_integer::<usize>()?) {
            Some(entry @ None) => entry.insert(ClassShocks::default()),
            Some(Some(_)) => return Err(risk_class.create_error("an earlier row has it too")),
            None => {
                return Err(
                    risk_class.create_error(&format!("expected less than {RISK_CLASS_COUNT}"))
                );
            }
        };
        for (shock, cell) in class_shocks.iter_mut().zip(cells) {
            *shock = cell.parse_integer()?;
        }
        Ok(())
    })?;
    Ok(shocks)
}

fn read_instruments(
    directory: &Path,
    shocks: &[Option<ClassShocks>; RISK_CLASS_COUNT],
    warnings: &mut Vec<String>,
) -> Result<Vec<Instrument>, CsvError> {
    // An instrument may leave out its risk class only if that makes no difference.
    let are_classes_equal = shocks.iter().flatten().all(|row| Some(*row) == shocks[0]);
    let mut instruments = BTreeMap::new();
    let mut table = Table::open(directory, &PRICES, warnings)?;
    table.read_rows(|[instrument, price, risk_class]| {
        let id: u32 = instrument.parse_integer()?;
        if id >= MAX_INSTRUMENT_COUNT {
            return Err(
                instrument.create_error(&format!("expected less than {MAX_INSTRUMENT_COUNT}"))
            );
        }
        let class = match are_classes_equal {
            true => risk_class.parse_optional_integer()?.unwrap_or(0),
            false => risk_class.parse_integer()?,
        };
        let row = Instrument { price: price.parse_integer()?, risk_class: class };
        row.validate()?;
        if shocks[usize::from(class)].is_none() {
            return Err(
                risk_class.create_error(&format!("{} does not have it", SCENARIOS.file_name))
            );
        }
        match instruments.insert(id, row) {
            Some(_) => Err(instrument.create_error("an earlier row has it too")),
            None => Ok(()),
        }
    })?;
    // An instrument without a price would need no margin.
    match (0..instruments.len().max(1) as u32).find(|id| !instruments.contains_key(id)) {
        Some(id) => Err(CsvError::for_file(
            &table.layout.path,
            format!("instrument {id} has no row; number the instruments from 0 without gaps"),
        )),
        None => Ok(instruments.into_values().collect()),
    }
}

fn read_price_version(path: &Path) -> Result<u64, CsvError> {
    if !path.exists() {
        return Ok(0);
    }
    let text = std::fs::read_to_string(path).map_err(CsvError::for_io(path))?;
    let ExportManifest { format_version, price_version, .. } =
        toml::from_str(&text).map_err(|error| CsvError::for_file(path, error))?;
    if format_version != FORMAT_VERSION {
        let cause = format!("format_version is {format_version}; expected {FORMAT_VERSION}");
        return Err(CsvError::for_file(path, cause));
    }
    Ok(price_version)
}
