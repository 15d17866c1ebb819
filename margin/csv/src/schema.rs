//! The files of an import or export, and their columns.

use std::collections::{BTreeMap, BTreeSet};

use selex_margin::limits::SCENARIO_COUNT;
use selex_margin::{LotKind, TailSetting, TradeState};
use selex_types::{Digest, Height, LogicVersion, ObjectId, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

pub(crate) struct Schema<const COLUMN_COUNT: usize> {
    pub file_name: &'static str,
    pub columns: [Column; COLUMN_COUNT],
    /// The columns after the first `required_count` may be absent.
    pub required_count: usize,
    /// The index of the column that a totals row must agree with, if the file may have one.
    pub total_column: Option<usize>,
    /// They only describe a row, or an export has computed them from the others.
    pub ignored_columns: &'static [&'static str],
}

impl<const COLUMN_COUNT: usize> Schema<COLUMN_COUNT> {
    /// Returns the names of the first `count` columns.
    pub fn list_columns(&self, count: usize) -> Vec<&'static str> {
        self.columns[..count].iter().map(|column| column.name).collect()
    }
}

pub(crate) struct Column {
    pub name: &'static str,
    pub aliases: &'static [&'static str],
    pub is_number: bool,
    /// Whether a value that is cut short is either invalid or means the same.
    pub detects_truncation: bool,
    /// Whether the names end with 1, and the file may continue them with 2, 3 and so on.
    pub is_series: bool,
}

impl Column {
    /// Iterates over the name and the aliases.
    pub fn iter_names(&self) -> impl Iterator<Item = &'static str> {
        std::iter::once(self.name).chain(self.aliases.iter().copied())
    }

    const fn new_text(name: &'static str, aliases: &'static [&'static str]) -> Self {
        Self { name, aliases, is_number: false, detects_truncation: false, is_series: false }
    }

    const fn new_number(name: &'static str, aliases: &'static [&'static str]) -> Self {
        Self { name, aliases, is_number: true, detects_truncation: false, is_series: false }
    }

    const fn with_truncation_detected(self) -> Self {
        Self { detects_truncation: true, ..self }
    }
}

const PORTFOLIO: Column = Column::new_text("portfolio", &["account"]);
const INSTRUMENT: Column = Column::new_text("instrument", &["symbol", "contract", "ticker"]);
const RISK_CLASS: Column = Column::new_text("risk_class", &[]);
pub(crate) const CURRENCY: Column =
    Column::new_text("currency", &["ccy"]).with_truncation_detected();
pub(crate) const MULTIPLIER: Column =
    Column::new_number("multiplier", &["contract_multiplier", "point_value"]);
const TYPE: Column = Column::new_text("type", &["instrument_type", "security_type"]);
const STRIKE: Column = Column::new_number("strike", &["strike_price"]);
const EXPIRY: Column = Column::new_text("expiry", &["expiration", "expiry_date", "maturity"]);
/// An export's order of a portfolio's lots, of the instruments and of the classes, which replies show.
pub(crate) const SORT_INDEX: Column = Column::new_number("sort_index", &[]);
/// What an export has for a removed instrument. A name that starts so is written with a prefix.
pub(crate) const REMOVED_INSTRUMENT: &str = "#removed";
const PUT_CALL: Column = Column::new_text("put_call", &[]);
const UNDERLYING: Column = Column::new_text("underlying", &[]).with_truncation_detected();
pub(crate) const ISIN: Column = Column::new_text("isin", &[]).with_truncation_detected();
pub(crate) const EXCHANGE: Column = Column::new_text("exchange", &[]).with_truncation_detected();

/// What an export computes for each portfolio. The first two do not depend on the margin model, so a
/// new book must agree with them.
pub(crate) const MARGIN_COLUMNS: [&str; 4] =
    ["unrealized_profit", "equity", "requirement", "excess"];

pub(crate) static PORTFOLIOS: Schema<10> = Schema {
    file_name: "portfolios.csv",
    columns: [
        PORTFOLIO,
        Column::new_text("owner", &["firm", "member"]),
        Column::new_number("collateral", &[]),
        Column::new_number("settled_profit", &[]),
        Column::new_number("pending_credit", &[]),
        CURRENCY,
        Column::new_number("unreported_amount", &[]),
        Column::new_number("reported_amount", &[]),
        Column::new_number(MARGIN_COLUMNS[0], &[]).with_truncation_detected(),
        Column::new_number(MARGIN_COLUMNS[1], &[]).with_truncation_detected(),
    ],
    required_count: 3,
    total_column: Some(2),
    ignored_columns: &[MARGIN_COLUMNS[2], MARGIN_COLUMNS[3]],
};

pub(crate) static POSITIONS: Schema<20> = LOTS;
/// Only an export writes this file.
pub(crate) static CLOSED_LOTS: Schema<20> =
    Schema { file_name: "closed_lots.csv", total_column: None, ..LOTS };

const LOTS: Schema<20> = Schema {
    file_name: "positions.csv",
    columns: [
        PORTFOLIO.with_truncation_detected(),
        INSTRUMENT.with_truncation_detected(),
        Column::new_number("quantity", &["qty"]),
        Column::new_number("price", &["trade_price", "average_price"]),
        Column::new_text("trade_id", &[]),
        Column::new_text("lot_kind", &[]),
        Column::new_text("counterparty", &[]),
        Column::new_number("pending_credit", &[]),
        Column::new_number("leg_count", &[]),
        SORT_INDEX,
        Column::new_text("side", &["buy_sell", "b_s", "long_short", "direction"])
            .with_truncation_detected(),
        MULTIPLIER,
        EXPIRY,
        CURRENCY,
        TYPE,
        STRIKE,
        // Unlike in `prices.csv`, it does not define the instrument.
        PUT_CALL.with_truncation_detected(),
        UNDERLYING,
        ISIN,
        EXCHANGE,
    ],
    required_count: 3,
    total_column: Some(2),
    ignored_columns: &["trade_date", "order_id"],
};

pub(crate) static PRICES: Schema<16> = Schema {
    file_name: "prices.csv",
    columns: [
        INSTRUMENT,
        Column::new_number("price", &["settlement_price"]),
        RISK_CLASS.with_truncation_detected(),
        MULTIPLIER,
        Column::new_number("price_floor", &[]),
        EXPIRY,
        Column::new_text("is_expired", &[]),
        Column::new_number("settlements_since_expiry", &[]),
        SORT_INDEX,
        CURRENCY,
        TYPE,
        STRIKE,
        PUT_CALL,
        UNDERLYING,
        ISIN,
        EXCHANGE,
    ],
    required_count: 2,
    total_column: Some(1),
    ignored_columns: &["tick_size"],
};

#[rustfmt::skip]
pub(crate) static SCENARIOS: Schema<{ SCENARIO_COUNT + 4 }> = Schema {
    file_name: "scenarios.csv",
    columns: [
        RISK_CLASS,
        Column::new_number("shock_1", &[]), Column::new_number("shock_2", &[]),
        Column::new_number("shock_3", &[]), Column::new_number("shock_4", &[]),
        Column::new_number("shock_5", &[]), Column::new_number("shock_6", &[]),
        Column::new_number("shock_7", &[]), Column::new_number("shock_8", &[]),
        Column::new_number("shock_9", &[]), Column::new_number("shock_10", &[]),
        Column::new_number("shock_11", &[]), Column::new_number("shock_12", &[]),
        Column::new_number("shock_13", &[]), Column::new_number("shock_14", &[]),
        Column::new_number("shock_15", &[]), Column::new_number("shock_16", &[]),
        Column::new_text("offset_group", &[]),
        Column::new_number("price_band", &[]),
        SORT_INDEX,
    ],
    required_count: 1 + SCENARIO_COUNT,
    total_column: None,
    ignored_columns: &[],
};

pub(crate) static RISK_ARRAYS: Schema<3> = Schema {
    file_name: "risk_arrays.csv",
    columns: [
        INSTRUMENT,
        Column { is_series: true, ..Column::new_number("profit_1", &["pnl_1"]) },
        CURRENCY,
    ],
    required_count: 2,
    total_column: Some(1),
    ignored_columns: &[],
};
/// The converted risk arrays, which an export has in place of `risk_arrays.csv`.
pub const RISK_ARRAYS_DATASET_FILE_NAME: &str = "risk_arrays.bin";

/// Only an export writes this file.
pub(crate) static TRADES: Schema<7> = Schema {
    file_name: "retained_trades.csv",
    columns: [
        Column::new_text("key", &[]),
        INSTRUMENT,
        Column::new_number("quantity", &[]),
        Column::new_number("price", &[]),
        Column::new_text("state", &[]),
        Column::new_number("leg_index", &[]),
        Column::new_number("retention_seconds", &[]),
    ],
    required_count: 5,
    total_column: None,
    // Format 2 has this time on its cluster's clock, but not the time of the export.
    ignored_columns: &["retained_until"],
};

pub(crate) const TRADE_STATES: [(TradeState, &str); 3] = [
    (TradeState::Booked, "booked"),
    (TradeState::Cleared, "cleared"),
    (TradeState::Cancelled, "cancelled"),
];

/// Returns the value of the `lot_kind` column.
#[inline]
pub(crate) fn get_lot_kind_name(kind: LotKind) -> &'static str {
    match kind {
        LotKind::Unknown => "",
        LotKind::Booked => "booked",
        LotKind::Cleared(_) => "cleared",
        LotKind::Cancelled => "cancelled",
        LotKind::Migrated => "migrated",
    }
}

/// An export has the clients' keys under this name, so that its import creates new keys.
pub(crate) const EXPORTED_KEY_COLUMN: &str = "exported_public_key";

pub(crate) static CLIENTS: Schema<9> = Schema {
    file_name: "clients.csv",
    columns: [
        Column::new_text("name", &[]),
        Column::new_number("client", &[]),
        Column::new_text("roles", &[]),
        Column::new_number("weight", &[]),
        Column::new_number("object_quota", &[]),
        Column::new_number("created_object_count", &[]),
        Column::new_text("is_administrator", &[]),
        Column::new_text("is_revoked", &[]),
        Column::new_text("public_key", &[]),
    ],
    required_count: 1,
    total_column: None,
    ignored_columns: &[EXPORTED_KEY_COLUMN],
};

/// Returns the name and the columns of the file that `name` denotes in any letter case.
pub(crate) fn find_file(name: &str) -> Result<(&'static str, &'static [Column]), String> {
    let files: [(_, &[Column]); 8] = [
        (PORTFOLIOS.file_name, &PORTFOLIOS.columns),
        (POSITIONS.file_name, &POSITIONS.columns),
        (PRICES.file_name, &PRICES.columns),
        (SCENARIOS.file_name, &SCENARIOS.columns),
        (RISK_ARRAYS.file_name, &RISK_ARRAYS.columns),
        (CLIENTS.file_name, &CLIENTS.columns),
        (CLOSED_LOTS.file_name, &CLOSED_LOTS.columns),
        (TRADES.file_name, &TRADES.columns),
    ];
    let file = files.into_iter().find(|(file_name, _)| file_name.eq_ignore_ascii_case(name));
    file.ok_or_else(|| {
        format!("the file is {name:?}; expected {}", files.map(|it| it.0).join(", "))
    })
}

pub(crate) const MANIFEST_FILE_NAME: &str = "manifest.toml";
pub(crate) const FORMAT_VERSION: u32 = 5;

/// The checkpoint that an export was made from. Format 1 ends with `price_version`.
/// Formats 1 and 2 have shocks in basis points without that unit. Formats 1 to 3 have names such as
/// `Total Return` without a prefix. Formats 1 to 4 lack [`SORT_INDEX`] and [`REMOVED_INSTRUMENT`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportManifest {
    pub format_version: u32,
    pub height: Height,
    pub sequence: Sequence,
    pub root: Digest,
    pub price_version: u64,
    #[serde(default)]
    pub price_time: Timestamp,
    /// The version of the model that computed the margins.
    pub logic_version: Option<LogicVersion>,
    /// The price version of the open settlement, if there is one.
    pub settlement_price_version: Option<u64>,
    /// The digest of [`RISK_ARRAYS_DATASET_FILE_NAME`], if the cluster had risk arrays.
    pub risk_arrays_digest: Option<Digest>,
    /// The setting of those arrays, which arrays that replace them keep. Formats 1 to 4 lack it.
    pub risk_arrays_tail: Option<TailSetting>,
    /// Whether a row names [`REMOVED_INSTRUMENT`].
    #[serde(default)]
    pub has_removed_instruments: bool,
    /// The roots of the trade tables of which a recent restore has omitted a part.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub incomplete_trade_tables: BTreeSet<TableRoot>,
    #[serde(default)]
    pub omitted: crate::Omissions,
    /// The data rows of each file, by the file's name. A file with fewer has been cut short.
    #[serde(default)]
    pub row_counts: BTreeMap<String, u64>,
}

/// An object's identifier as text, since it exceeds TOML's integers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct TableRoot(pub ObjectId);

impl From<TableRoot> for String {
    fn from(TableRoot(root): TableRoot) -> Self {
        root.0.to_string()
    }
}

impl TryFrom<String> for TableRoot {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self(ObjectId(text.parse()?)))
    }
}
