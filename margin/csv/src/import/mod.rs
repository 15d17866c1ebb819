//! An import has two steps. [`Import::read`] checks every row, and sorts the positions on disk.
//! [`Import::write_objects`] then checks and encodes each portfolio as a whole.

mod arrays;
mod cleared;
mod clients;
mod contract;
mod encoder;
mod expiry;
mod index;
mod market;
mod portfolios;
mod positions;
mod scenarios;
mod sort;
mod source;
mod totals;
mod trades;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

pub use arrays::ConvertedArrays;
pub use clients::ImportedClient;
use encoder::{Encoder, MAX_PORTFOLIO_ROW_COUNT};
use market::Market;
use portfolios::{Portfolios, StatedAmounts};
use positions::PositionParser;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use selex_margin::limits::MAX_INSTRUMENT_COUNT;
use selex_margin::{
    COMPLETION_MARKER, MARKET_OBJECT, MarketView, Portfolio, RISK_ARRAYS_DATASET,
    RISK_ARRAYS_LOGIC_VERSION, ROLE_FIRM, RiskArrays, Settings, create_completion_marker,
    encode_owner_index, estimate_array_cost_us,
};
use selex_types::{
    ClientId, DatasetContent, DatasetEntry, DatasetVersion, Digest, Object, ObjectId, Rules,
};
use sort::{RunBuilder, SortedRows};
use source::Source;
pub use totals::ControlTotals;
use trades::LaterLegs;

use crate::schema::{
    CLOSED_LOTS, PORTFOLIOS, POSITIONS, PRICES, RISK_ARRAYS, RISK_ARRAYS_DATASET_FILE_NAME,
    SORT_INDEX, TRADES,
};
use crate::table::Cell;
use crate::{CsvError, ImportOptions};

/// More threads than these outrun the disk, and each keeps memory of its own.
const ENCODING_THREAD_COUNT: usize = 8;

/// The files of a directory, whose rows are all valid.
pub struct Import {
    /// The listed clients, the standard ones, and a firm for each owner if no file lists the clients.
    pub clients: BTreeMap<ClientId, ImportedClient>,
    /// The directory's files that are no part of an import, which the user should be shown.
    pub unused_files: Vec<PathBuf>,
    source: Source,
    /// Absent only if `source` has errors.
    market: Option<Object>,
    risk_arrays: Option<(DatasetVersion, Vec<u8>)>,
    currency: Option<[u8; 3]>,
    portfolios: Vec<Portfolio>,
    stated_amounts: Vec<StatedAmounts>,
    positions: SortedRows,
    closed_lots: SortedRows,
    trades: SortedRows,
    later_legs: LaterLegs,
    temporary_directory: PathBuf,
    totals: ControlTotals,
}

impl Import {
    /// Reads the files of `directory`, using unnamed files in `temporary_directory`. If any row is
    /// invalid, it fails with all errors, also those that [`Self::write_objects`] would find.
    ///
    /// `report_progress` gets the bytes of a large file that are read, and its size. It may stop the
    /// import.
    pub fn read<E: From<CsvError>>(
        directory: &Path,
        options: ImportOptions,
        temporary_directory: &Path,
        mut report_progress: impl FnMut(u64, u64) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut source = Source::open(directory, options)?;
        let prices = source.open_table(&PRICES);
        let portfolios = source.open_table(&PORTFOLIOS);
        let positions = source.open_table(&POSITIONS);
        source.check_manifest(
            prices.as_ref().is_some_and(|it| it.layout.has_column(SORT_INDEX.name)),
        );
        let states_currency = source.book.currency.get_code().is_some();
        let arrays = source.open_optional_table(&RISK_ARRAYS);
        let closed_lots = source.open_optional_table(&CLOSED_LOTS);
        let market = Market::read(&mut source, prices);
        let risk_arrays = read_risk_arrays(&mut source, arrays, &market, &mut report_progress)?;
        let can_compare_arrays = source.errors.is_empty();
        let market_object = market.encode_object(&mut source);
        let portfolios = Portfolios::read(&mut source, portfolios, &market);
        if !states_currency && source.errors.is_empty() {
            arrays::check_book_unit(&market.data, &portfolios.portfolios, &mut source);
        }
        if can_compare_arrays {
            let view = risk_arrays.as_ref().and_then(|(_, bytes)| RiskArrays::new(bytes).ok());
            arrays::report_findings(view.as_ref(), &market.data, &mut source);
        }
        let view = open_market(&market_object)?;
        let parser = PositionParser::new(&market, view.as_ref(), &portfolios, &source);
        if positions.as_ref().is_some_and(|table| !table.layout.has_column("price")) {
            let message = "without a price, a lot starts at the market price, with no profit";
            source.add_warning(POSITIONS.file_name, "price", message);
        }
        let is_ordered = positions.as_ref().is_some_and(|it| it.layout.has_column(SORT_INDEX.name));
        let later_legs = LaterLegs::default();
        let mut sort_lots = |table| {
            let add_lot = |cells: [Cell; _], run: &mut _| parser.add_lot(cells, run);
            SortedRows::sort_table(
                table,
                &mut source,
                temporary_directory,
                add_lot,
                &mut report_progress,
            )
        };
        let positions = positions.map(&mut sort_lots).transpose()?.unwrap_or_default();
        let closed_lots = closed_lots.map(sort_lots).transpose()?.unwrap_or_default();
        market.report_omitted_terms(&mut source);
        market.report_zero_codes(&mut source);
        let trades = source.open_optional_table(&TRADES).map(|table| {
            let add_trade = |cells: [Cell; _], run: &mut _| {
                trades::add_trade(
                    cells,
                    &market,
                    view.as_ref(),
                    (!is_ordered).then_some(&later_legs),
                    run,
                )
            };
            SortedRows::sort_table(
                table,
                &mut source,
                temporary_directory,
                add_trade,
                &mut report_progress,
            )
        });
        let Portfolios { portfolios, stated_amounts, clients, .. } = portfolios;
        let import = Self {
            clients,
            unused_files: source.list_unused_files(),
            totals: ControlTotals::new(&market, positions.row_count),
            trades: trades.transpose()?.unwrap_or_default(),
            source,
            market: market_object,
            risk_arrays,
            currency: market.data.currency.as_ref().map(|it| it.encode_code()),
            portfolios,
            stated_amounts,
            positions,
            closed_lots,
            later_legs,
            temporary_directory: temporary_directory.into(),
        };
        if import.source.errors.is_empty() {
            return Ok(import);
        }
        let result = import.write_objects(|_, _| Ok::<_, CsvError>(()));
        Err(result.expect_err("the errors of rows fail write_objects").into())
    }

    /// Describes each title, totals row and other row that is not imported, which the user should be shown.
    pub fn list_skipped_rows(&self) -> Vec<String> {
        self.source.book.skipped_rows.format_lines()
    }

    /// The number of portfolios.
    pub fn portfolio_count(&self) -> u64 {
        self.portfolios.len() as u64
    }

    /// Returns the first version of the dataset of risk arrays, and its bytes.
    pub fn get_risk_arrays(&self) -> Option<(DatasetVersion, &[u8])> {
        self.risk_arrays.as_ref().map(|(version, bytes)| (*version, &bytes[..]))
    }

    /// Returns the service's settings. Their costs assume that a portfolio's lots differ in their instruments.
    pub fn create_settings(&self) -> Settings {
        let instrument_count = (self.totals.instrument_count as u32).clamp(1, MAX_INSTRUMENT_COUNT);
        let lot_count = self.positions.row_count as f64 / self.portfolio_count().max(1) as f64;
        let arrays = self.get_risk_arrays().and_then(|(_, bytes)| RiskArrays::new(bytes).ok());
        let scenario_count = arrays.map_or(0, |arrays| arrays.get_scenario_count());
        let array_cost_us =
            estimate_array_cost_us(lot_count.min(instrument_count.into()), scenario_count);
        Settings {
            array_cost_us,
            currency: self.currency,
            ..Settings::without_filler(instrument_count)
        }
    }

    /// Returns the rules of the new cluster, which keeps the logic version of an export.
    pub fn get_rules(&self) -> Rules {
        // An export of an earlier release may have such owners.
        let has_unchecked_owners =
            self.portfolios.iter().any(|portfolio| !self.clients.contains_key(&portfolio.owner));
        let logic_version = self.source.get_logic_version();
        let mut rules = Rules { logic_version, has_unchecked_owners, ..Rules::default() };
        if let Some((version, _)) = self.get_risk_arrays() {
            let name = RISK_ARRAYS_DATASET.into();
            rules.datasets.entries.push(DatasetEntry { name, active: Some(version), staged: None });
            rules.datasets.last_number = version.number;
        }
        rules
    }

    /// Counts the clients that have the role of a firm.
    pub fn count_firms(&self) -> u32 {
        let is_firm = |client: &&ImportedClient| client.registration.roles & ROLE_FIRM != 0;
        self.clients.values().filter(is_firm).count() as u32
    }

    /// Calls `add_object` with each object of the state, on several threads. After an error,
    /// the caller must discard the objects.
    pub fn write_objects<E: From<CsvError> + Send>(
        self,
        add_object: impl Fn(ObjectId, &Object) -> Result<(), E> + Sync,
    ) -> Result<ControlTotals, E> {
        let Self {
            mut source,
            market,
            risk_arrays,
            portfolios,
            stated_amounts,
            mut positions,
            mut closed_lots,
            trades,
            later_legs,
            temporary_directory,
            mut totals,
            ..
        } = self;
        let errors = std::mem::take(&mut source.errors);
        totals.warnings = std::mem::take(&mut source.warnings);
        let Some((market, view)) = market.as_ref().zip(open_market(&market)?) else {
            return Err(CsvError::from(errors).into());
        };
        let uses_arrays = source.get_logic_version().0 >= RISK_ARRAYS_LOGIC_VERSION;
        let dataset = risk_arrays.as_ref().filter(|_| uses_arrays).map(|(_, bytes)| &bytes[..]);
        let view = view.with_risk_arrays(dataset).map_err(CsvError::for_object(MARKET_OBJECT))?;
        add_object(MARKET_OBJECT, market)?;
        write_owner_indexes(&portfolios, &add_object)?;
        // A row with an error may be the other side of a cleared trade, or explain a stated amount.
        let has_all_rows = errors.is_empty();
        let stated_amounts =
            stated_amounts.into_iter().map(|it| if has_all_rows { it } else { [None; 2] });
        let names = Vec::from_iter(portfolios.iter().map(|portfolio| portfolio.name.clone()));
        let encoder = Encoder::new(&source, &view, errors, totals);
        let to_error = |cause| CsvError::Io { path: "the import's temporary file".into(), cause };
        let portfolios =
            portfolios.into_iter().zip(stated_amounts).zip(0..).map(|(portfolio, index)| {
                let merge_lots =
                    |rows: &mut SortedRows| rows.merge_groups(index, MAX_PORTFOLIO_ROW_COUNT);
                Ok((portfolio, [merge_lots(&mut positions)?, merge_lots(&mut closed_lots)?]))
            });
        let threads = ThreadPoolBuilder::new().num_threads(ENCODING_THREAD_COUNT).build();
        let (threads, trades) = (threads.map_err(CsvError::from)?, Mutex::new(trades));
        threads.install(|| {
            portfolios.par_bridge().try_for_each(|merged: std::io::Result<_>| {
                let (portfolio, lots) = merged.map_err(to_error)?;
                let Some((id, object, retained)) =
                    encoder.encode_portfolio(portfolio, lots, &later_legs)
                else {
                    return Ok(());
                };
                if !retained.is_empty() {
                    let mut run = RunBuilder::default();
                    retained.iter().for_each(|trade| run.add_row(trade.get_root_node().0, trade));
                    let mut trades = trades.lock().expect("no holder panics");
                    trades.add_run(&run.encode(), &temporary_directory).map_err(to_error)?;
                }
                add_object(id, &object)
            })
        })?;
        threads.install(|| {
            positions.into_groups().take_while(|_| has_all_rows).par_bridge().try_for_each(
                |merged| {
                    merged
                        .map(|sides| encoder.check_cleared_trades(sides, &names))
                        .map_err(to_error)
                },
            )
        })?;
        let tables = trades.into_inner().expect("no holder panics").into_groups();
        threads.install(|| {
            tables.par_bridge().try_for_each(|merged| {
                let nodes = encoder.encode_trades(merged.map_err(to_error)?);
                nodes.iter().try_for_each(|(id, object)| add_object(*id, object))
            })
        })?;
        encoder
            .encode_empty_tables()
            .iter()
            .try_for_each(|(id, object)| add_object(*id, object))?;
        Ok(encoder.finish().map_err(CsvError::from)?)
    }
}

fn write_owner_indexes<E: From<CsvError>>(
    portfolios: &[Portfolio],
    add_object: impl Fn(ObjectId, &Object) -> Result<(), E>,
) -> Result<(), E> {
    let mut names_by_owner: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for portfolio in portfolios {
        names_by_owner.entry(portfolio.owner).or_default().push(&portfolio.name);
    }
    for (owner, mut names) in names_by_owner {
        // The state must not depend on the order of the rows.
        names.sort_unstable();
        let shards = encode_owner_index(owner, &names).map_err(CsvError::OwnerIndex)?;
        shards.iter().try_for_each(|(id, object)| add_object(*id, object))?;
    }
    add_object(COMPLETION_MARKER, &create_completion_marker())
}

/// Returns the dataset of `table`, or else the converted one of the directory, if it is valid.
fn read_risk_arrays<E: From<CsvError>>(
    source: &mut Source,
    table: Option<crate::table::Table<3>>,
    market: &Market,
    report_progress: impl FnMut(u64, u64) -> Result<(), E>,
) -> Result<Option<(DatasetVersion, Vec<u8>)>, E> {
    let (currency, has_table) = (market.data.currency.as_ref(), table.is_some());
    let mut bytes = arrays::read_dataset(source, has_table);
    if bytes.is_none() && !has_table {
        arrays::check_unread_arrays(source);
    }
    let path = source.directory.join(RISK_ARRAYS_DATASET_FILE_NAME);
    if let Some(table) = table {
        if bytes.is_some() {
            source.errors.add_file_error(&path, "name", "risk_arrays.csv exists too; remove one");
        }
        bytes = arrays::encode_table(table, source, currency, report_progress)?;
    } else if source.book.options.tail_count.is_some() {
        let path = source.directory.join(RISK_ARRAYS.file_name);
        source.errors.add_file_error(&path, "missing", "--tail-count needs this file");
    }
    let view = bytes.as_deref().and_then(|bytes| RiskArrays::new(bytes).ok());
    if let Some(Err(error)) = view.map(|it| it.check_currency(currency.map(|it| it.encode_code())))
    {
        source.errors.add_file_error(&path, &error, &error);
        return Ok(None);
    }
    let is_exported = source.manifest.as_ref().is_some_and(|it| it.risk_arrays_digest.is_some());
    source.has_new_arrays = bytes.is_some() && (has_table || !is_exported);
    if let Some(bytes) = bytes.as_mut().filter(|_| source.has_new_arrays) {
        arrays::keep_tail_count(bytes, source);
    }
    let version = source.get_logic_version();
    if bytes.is_some() && version.0 < RISK_ARRAYS_LOGIC_VERSION {
        let message = format_args!(
            "as in the exported cluster, logic version {version} does not use them; run `selex logic \
             set {RISK_ARRAYS_LOGIC_VERSION}`"
        );
        source.add_warning(RISK_ARRAYS_DATASET_FILE_NAME, "logic version", message);
    }
    Ok(bytes.map(|bytes| {
        let content =
            DatasetContent { digest: Digest::of_bytes(&bytes), byte_count: bytes.len() as u64 };
        (DatasetVersion { number: 1, content }, bytes)
    }))
}

fn open_market(object: &Option<Object>) -> Result<Option<MarketView<'_>>, CsvError> {
    object.as_ref().map(MarketView::new).transpose().map_err(CsvError::for_object(MARKET_OBJECT))
}
