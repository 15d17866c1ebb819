//! Writes a checkpoint's state as CSV files, a batch of objects at a time.

mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rows::{NameCell, RowFile, Rows, create_private_file};
use selex_margin::{
    ContractTerms, Lot, LotKind, MARKET_OBJECT, Margin, MarginError, MarketData, MarketView,
    Portfolio, RISK_ARRAYS_DATASET, RISK_ARRAYS_LOGIC_VERSION, TailSetting, decode_retained_trades,
    find_incomplete_table, get_instrument_slot, has_filled_orders, is_portfolio_object,
    is_trade_table,
};
use selex_types::{
    ClientTable, DatasetContent, Object, ObjectEntry, ObjectId, Position, Snapshot, Timestamp,
};

use crate::omissions::may_have_idempotency_keys;
use crate::schema::{
    CLIENTS, CLOSED_LOTS, CURRENCY, EXPORTED_KEY_COLUMN, ExportManifest, FORMAT_VERSION,
    MANIFEST_FILE_NAME, MARGIN_COLUMNS, PORTFOLIOS, POSITIONS, PRICES, REMOVED_INSTRUMENT,
    SCENARIOS, SORT_INDEX, TRADE_STATES, TRADES, TableRoot, get_lot_kind_name,
};
use crate::{CsvError, ErrorReport, Omissions};

/// More threads than these outrun the disk, and each keeps memory of its own.
const FORMATTING_THREAD_COUNT: usize = 8;

/// Writes the files of one checkpoint.
pub struct Exporter<'a> {
    directory: PathBuf,
    threads: ThreadPool,
    formatter: ObjectFormatter<'a>,
    clients: ClientTable,
    files: ObjectFiles,
    tail_setting: Option<TailSetting>,
}

/// The files that grow with the objects.
struct ObjectFiles {
    portfolios: RowFile,
    positions: RowFile,
    closed_lots: RowFile,
    trades: RowFile,
    /// The previous batch, which is written while the next one is formatted.
    pending: Vec<ObjectRows>,
    warnings: ErrorReport,
    incomplete_tables: BTreeSet<TableRoot>,
    has_reservations: bool,
    has_unusable_portfolios: bool,
}

impl ObjectFiles {
    fn write_pending(&mut self) -> Result<(), CsvError> {
        self.pending.drain(..).try_for_each(
            |ObjectRows {
                 portfolios,
                 positions,
                 closed_lots,
                 trades,
                 warning,
                 incomplete_table,
                 has_reservations,
                 unusable_error,
             }| {
                if let Some(error) = unusable_error {
                    self.has_unusable_portfolios = true;
                    let message = format!("a row is omitted: {error}");
                    self.warnings.add_file_error(PORTFOLIOS.file_name.as_ref(), &error, message);
                }
                self.has_reservations |= has_reservations;
                self.incomplete_tables.extend(incomplete_table);
                if let Some(message) = warning {
                    self.warnings.add_file_error(PORTFOLIOS.file_name.as_ref(), "margin", message);
                }
                self.portfolios.write_rows(&portfolios)?;
                self.positions.write_rows(&positions)?;
                self.closed_lots.write_rows(&closed_lots)?;
                self.trades.write_rows(&trades)
            },
        )
    }
}

impl<'a> Exporter<'a> {
    /// Writes into `directory`, which the caller makes durable and publishes after [`Self::finish`].
    /// `market` is the market data of `snapshot`, and `risk_arrays` has the bytes of [`Self::find_risk_arrays`].
    pub fn create(
        directory: &Path,
        snapshot: &'a Snapshot,
        market: &'a Object,
        risk_arrays: Option<&'a [u8]>,
    ) -> Result<Self, CsvError> {
        let clients: ClientTable = snapshot.decode_client_tables()?.into_iter().flatten().collect();
        let records = clients.values().map(AsRef::as_ref);
        let running_time = snapshot
            .control()
            .rules
            .compute_upgraded_running_time(records, snapshot.position().time);
        let formatter = ObjectFormatter::new(snapshot, market, risk_arrays, running_time);
        let formatter = formatter.map_err(CsvError::for_object(MARKET_OBJECT))?;
        let columns = [&PORTFOLIOS.list_columns(5)[..], &MARGIN_COLUMNS].concat();
        let mut columns = add_currency_column(columns, &formatter.market);
        columns.extend(&PORTFOLIOS.list_columns(8)[6..]);
        let lot_columns = POSITIONS.list_columns(10);
        Ok(Self {
            directory: directory.into(),
            threads: ThreadPoolBuilder::new().num_threads(FORMATTING_THREAD_COUNT).build()?,
            formatter,
            clients,
            tail_setting: risk_arrays.and_then(|bytes| TailSetting::read(bytes).ok()),
            files: ObjectFiles {
                portfolios: RowFile::create(directory, PORTFOLIOS.file_name, &columns)?,
                positions: RowFile::create(directory, POSITIONS.file_name, &lot_columns)?,
                closed_lots: RowFile::create(directory, CLOSED_LOTS.file_name, &lot_columns)?,
                trades: RowFile::create(directory, TRADES.file_name, &TRADES.list_columns(7))?,
                pending: Vec::new(),
                warnings: ErrorReport::default(),
                incomplete_tables: BTreeSet::new(),
                has_reservations: false,
                has_unusable_portfolios: false,
            },
        })
    }

    /// Returns the risk arrays of `snapshot`, which the caller saves as [`crate::RISK_ARRAYS_DATASET_FILE_NAME`].
    pub fn find_risk_arrays(snapshot: &Snapshot) -> Option<DatasetContent> {
        let mut entries = snapshot.control().rules.datasets.entries.iter();
        Some(entries.find(|entry| entry.name == RISK_ARRAYS_DATASET)?.active?.content)
    }

    /// Whether [`Self::write_objects`] needs `object`.
    pub fn needs_object(object: ObjectId) -> bool {
        is_portfolio_object(object) || is_trade_table(object)
    }

    /// Formats `objects` in parallel, and appends their rows in order. The empty object that a failed
    /// `open_portfolio` leaves has no rows.
    pub fn write_objects(&mut self, objects: &[(ObjectEntry, Object)]) -> Result<(), CsvError> {
        let objects = objects.par_iter().filter(|(_, object)| !object.is_empty());
        let formatted = objects.map(|(ObjectEntry { object: id, .. }, object)| {
            let rows = match is_trade_table(*id) {
                true => self.formatter.format_trades(*id, object),
                false => self.formatter.format_portfolio(*id, object),
            };
            rows.map_err(CsvError::for_object(*id))
        });
        let (written, formatted) = self
            .threads
            .join(|| self.files.write_pending(), || formatted.collect::<Result<_, _>>());
        self.files.pending = formatted?;
        written
    }

    /// Adds the market data, the clients and the manifest, once all objects have been written.
    /// Returns the warnings, and what the files omit.
    pub fn finish(mut self) -> Result<(ErrorReport, Omissions), CsvError> {
        let ObjectFormatter { snapshot, market, .. } = &self.formatter;
        self.files.write_pending()?;
        let ObjectFiles {
            portfolios,
            positions,
            closed_lots,
            trades,
            warnings,
            incomplete_tables,
            has_reservations,
            has_unusable_portfolios,
            ..
        } = self.files;
        let mut row_counts = BTreeMap::from([
            portfolios.finish()?,
            positions.finish()?,
            closed_lots.finish()?,
            trades.finish()?,
        ]);
        for (file_name, (columns, rows)) in [
            (PRICES.file_name, format_prices(market, &self.formatter.view)),
            (SCENARIOS.file_name, format_scenarios(market)),
            (CLIENTS.file_name, format_clients(&self.clients)),
        ] {
            let mut file = RowFile::create(&self.directory, file_name, &columns)?;
            file.write_rows(&rows)?;
            row_counts.extend([file.finish()?]);
        }
        let Position { height, sequence, .. } = snapshot.position();
        let manifest = ExportManifest {
            format_version: FORMAT_VERSION,
            height,
            sequence,
            root: snapshot.root(),
            price_version: market.price_version,
            price_time: market.price_time,
            logic_version: Some(snapshot.control().rules.logic_version),
            settlement_price_version: self
                .formatter
                .view
                .get_open_settlement()
                .map(|open| open.price_version),
            risk_arrays_digest: Self::find_risk_arrays(snapshot).map(|content| content.digest),
            risk_arrays_tail: self.tail_setting,
            has_removed_instruments: self.formatter.has_removed_instruments.load(Ordering::Relaxed),
            incomplete_trade_tables: incomplete_tables,
            omitted: Omissions {
                idempotency_keys: may_have_idempotency_keys(snapshot),
                reservations: has_reservations,
                unusable_portfolios: has_unusable_portfolios,
                tail_count: self.tail_setting.is_none()
                    && !snapshot.control().rules.datasets.former_versions.is_empty(),
                additional_keys: (self.clients.values())
                    .any(|record| !record.is_revoked && !record.additional_keys.is_empty()),
            },
            row_counts,
        };
        let path = self.directory.join(MANIFEST_FILE_NAME);
        let text = toml::to_string(&manifest).map_err(std::io::Error::other);
        let mut file = create_private_file(&path)?;
        text.and_then(|text| file.write_all(text.as_bytes())).map_err(CsvError::for_io(&path))?;
        Ok((warnings, manifest.omitted))
    }
}

/// What one object adds to each file.
#[derive(Default)]
struct ObjectRows {
    portfolios: Rows,
    positions: Rows,
    closed_lots: Rows,
    trades: Rows,
    warning: Option<String>,
    incomplete_table: Option<TableRoot>,
    has_reservations: bool,
    /// Why the object's portfolio has no rows.
    unusable_error: Option<MarginError>,
}

struct ObjectFormatter<'a> {
    snapshot: &'a Snapshot,
    running_time: Timestamp,
    market: MarketData,
    view: MarketView<'a>,
    /// The name in each slot as a cell.
    instrument_cells: Vec<NameCell>,
    /// Whether a row names a removed instrument.
    has_removed_instruments: AtomicBool,
}

impl<'a> ObjectFormatter<'a> {
    fn new(
        snapshot: &'a Snapshot,
        object: &'a Object,
        risk_arrays: Option<&'a [u8]>,
        running_time: Timestamp,
    ) -> Result<Self, MarginError> {
        let uses_arrays = snapshot.control().rules.logic_version.0 >= RISK_ARRAYS_LOGIC_VERSION;
        let market = MarketData::decode(object)?;
        let view =
            MarketView::new(object)?.with_risk_arrays(risk_arrays.filter(|_| uses_arrays))?;
        let mut instrument_cells = vec![NameCell::default(); view.get_instrument_count() as usize];
        for (id, instrument) in view.iter_instruments().zip(&market.instruments) {
            instrument_cells[get_instrument_slot(id) as usize] = NameCell::new(&instrument.name);
        }
        Ok(Self {
            snapshot,
            running_time,
            market,
            view,
            instrument_cells,
            has_removed_instruments: false.into(),
        })
    }

    fn format_portfolio(&self, id: ObjectId, object: &Object) -> Result<ObjectRows, MarginError> {
        let portfolio = match Portfolio::decode(id, object, &self.view) {
            Err(error @ MarginError::RemovedPosition(_)) => {
                return Ok(ObjectRows { unusable_error: Some(error), ..ObjectRows::default() });
            }
            result => result?,
        };
        let margin =
            portfolio.compute_margin(&self.view, self.snapshot.control().rules.logic_version.0);
        let Portfolio { name, owner, collateral, settled_profit, pending_credit, .. } = portfolio;
        let warning =
            margin.as_ref().err().map(|it| format!("portfolio {name} has no margin: {it}"));
        let (name, mut summary) = (NameCell::new(&name), Rows::default());
        summary.add_cell(&name).add_integer(owner.0).add_decimal(collateral);
        for amount in [settled_profit, pending_credit] {
            summary.add_decimal(amount.normalize());
        }
        if let Ok(Margin { unrealized_profit, equity, requirement, excess, .. }) = margin {
            for amount in [unrealized_profit, equity, requirement, excess] {
                summary.add_decimal(amount);
            }
        } else {
            for _ in MARGIN_COLUMNS {
                summary.add_bytes(b"");
            }
        }
        add_currency(&mut summary, &self.market).add_decimal(portfolio.unreported_amount);
        summary.add_decimal(portfolio.reported_amount).end_row();
        let positions = self.format_lots(&name, &portfolio.lots, Rows::with_capacity(object.len()));
        let closed_lots = self.format_lots(&name, &portfolio.closed_lots, Rows::default());
        let block_time = self.snapshot.position().time;
        let has_reservations =
            Portfolio::has_reservations(id, object, &self.view, block_time, self.running_time)?;
        Ok(ObjectRows {
            has_reservations,
            portfolios: summary,
            positions,
            closed_lots,
            warning,
            ..ObjectRows::default()
        })
    }

    #[inline]
    fn add_instrument(&self, instrument: u32, row: &mut Rows) {
        if self.view.is_removed(instrument) {
            self.has_removed_instruments.store(true, Ordering::Relaxed);
            row.add_bytes(REMOVED_INSTRUMENT.as_bytes());
        } else {
            row.add_cell(&self.instrument_cells[get_instrument_slot(instrument) as usize]);
        }
    }

    /// Appends the `lots` of the portfolio `name` to `positions`.
    fn format_lots(&self, name: &NameCell, lots: &[Lot], mut positions: Rows) -> Rows {
        for (sort_index, lot) in lots.iter().enumerate() {
            self.add_instrument(lot.instrument, positions.add_cell(name));
            positions.add_integer(lot.quantity).add_decimal(lot.price);
            positions.add_name(lot.trade_id.as_ref());
            positions.add_bytes(get_lot_kind_name(lot.kind).as_bytes());
            match lot.kind {
                // As text, since a spreadsheet would round the number of a named portfolio.
                LotKind::Cleared(counterparty) => positions.add_text(&counterparty.0.to_string()),
                _ => positions.add_bytes(b""),
            };
            match lot.get_pending_credit(&self.view) {
                Some(credit) => positions.add_decimal(credit),
                None => positions.add_bytes(b""),
            };
            match lot.leg_count {
                1 => positions.add_bytes(b""),
                count => positions.add_integer(count),
            };
            positions.add_integer(sort_index).end_row();
        }
        positions
    }

    fn format_trades(&self, table: ObjectId, object: &Object) -> Result<ObjectRows, MarginError> {
        let mut trades = Rows::default();
        let now = self.running_time;
        for trade in decode_retained_trades(table, object, now)? {
            let states = TRADE_STATES.iter().filter(|(state, _)| *state == trade.state);
            trades.add_text(&hex::encode([&table.0.to_be_bytes()[..], &trade.key].concat()));
            self.add_instrument(trade.instrument, &mut trades);
            trades.add_integer(trade.quantity).add_decimal(trade.price);
            states.for_each(|(_, name)| _ = trades.add_bytes(name.as_bytes()));
            trades.add_integer(trade.leg_index);
            trades.add_integer(trade.expiry.duration_since(now).as_secs() + 1).end_row();
        }
        let incomplete_table = find_incomplete_table(table, object, now).map(TableRoot);
        let has_reservations =
            has_filled_orders(table, object, self.snapshot.position().time, now)?;
        Ok(ObjectRows { trades, incomplete_table, has_reservations, ..ObjectRows::default() })
    }
}

fn add_currency_column(mut columns: Vec<&'static str>, market: &MarketData) -> Vec<&'static str> {
    columns.extend(market.currency.as_ref().map(|_| CURRENCY.name));
    columns
}

fn add_currency<'a>(row: &'a mut Rows, market: &MarketData) -> &'a mut Rows {
    if let Some(currency) = &market.currency {
        row.add_text(&currency.code);
    }
    row
}

fn format_prices(market: &MarketData, view: &MarketView) -> (Vec<&'static str>, Rows) {
    let mut rows = Rows::default();
    let has_terms = market.instruments.iter().any(|it| it.terms != ContractTerms::default());
    // Netted lots are in the order of these identifiers.
    let mut instruments = Vec::from_iter(view.iter_instruments().zip(&market.instruments));
    instruments.sort_unstable_by_key(|&(id, _)| id);
    for (sort_index, (id, instrument)) in instruments.into_iter().enumerate() {
        let risk_class = &market.risk_classes[usize::from(instrument.risk_class)];
        rows.add_name(Some(&instrument.name)).add_decimal(instrument.price);
        rows.add_name(Some(&risk_class.name));
        rows.add_decimal(instrument.multiplier).add_decimal(instrument.price_floor);
        add_currency(&mut rows, market);
        if has_terms {
            let ContractTerms { is_option, is_expired, expiry } = instrument.terms;
            rows.add_bytes(if is_option { b"option" } else { b"linear" });
            rows.add_bytes(expiry.map(String::from).unwrap_or_default().as_bytes());
            rows.add_bytes(is_expired.to_string().as_bytes());
            let count = view.count_settlements_since_expiry(id).map(|count| count.to_string());
            rows.add_bytes(count.unwrap_or_default().as_bytes());
        }
        rows.add_integer(sort_index).end_row();
    }
    let mut columns = add_currency_column(PRICES.list_columns(5), market);
    columns.extend(
        ["type", "expiry", "is_expired", "settlements_since_expiry"]
            .into_iter()
            .filter(|_| has_terms),
    );
    columns.push(SORT_INDEX.name);
    (columns, rows)
}

fn format_scenarios(market: &MarketData) -> (Vec<&'static str>, Rows) {
    let mut rows = Rows::default();
    for (sort_index, class) in market.risk_classes.iter().enumerate() {
        let row = rows.add_name(Some(&class.name));
        class.shocks.iter().fold(row, |row, &shock| row.add_bytes(format!("{shock}bp").as_bytes()));
        let band = class.price_band_bp.map(|band| format!("{band}bp")).unwrap_or_default();
        rows.add_name(class.offset_group.as_ref()).add_bytes(band.as_bytes());
        rows.add_integer(sort_index).end_row();
    }
    (SCENARIOS.list_columns(SCENARIOS.columns.len()), rows)
}

fn format_clients(clients: &ClientTable) -> (Vec<&'static str>, Rows) {
    let mut rows = Rows::default();
    for (id, record) in clients {
        let profile = &record.profile;
        rows.add_integer(id.0).add_text(&profile.name).add_integer(profile.roles);
        rows.add_integer(profile.weight).add_integer(profile.object_quota);
        rows.add_integer(record.created_object_count);
        for flag in [profile.is_administrator, record.is_revoked] {
            rows.add_bytes(flag.to_string().as_bytes());
        }
        rows.add_bytes(profile.key.to_string().as_bytes()).end_row();
    }
    let mut columns = CLIENTS.list_columns(8);
    // The schema starts with its required column, and the file with the identifier.
    columns.swap(0, 1);
    columns.push(EXPORTED_KEY_COLUMN);
    (columns, rows)
}
