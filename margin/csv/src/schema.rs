//! The files of an import or export, and their columns.

use selex_margin::limits::SCENARIO_COUNT;
use selex_types::{Digest, Height, Sequence};
use serde::{Deserialize, Serialize};

pub(crate) struct Schema<const COLUMN_COUNT: usize> {
    pub file_name: &'static str,
    pub columns: [&'static str; COLUMN_COUNT],
    /// The columns after the first `required_count` may be absent or empty.
    pub required_count: usize,
}

pub(crate) const PORTFOLIOS: Schema<3> = Schema {
    file_name: "portfolios.csv",
    columns: ["portfolio", "owner", "collateral"],
    required_count: 3,
};

pub(crate) const POSITIONS: Schema<5> = Schema {
    file_name: "positions.csv",
    columns: ["portfolio", "instrument", "quantity", "price", "trade_id"],
    required_count: 3,
};

pub(crate) const PRICES: Schema<3> = Schema {
    file_name: "prices.csv",
    columns: ["instrument", "price", "risk_class"],
    required_count: 2,
};

#[rustfmt::skip]
pub(crate) const SCENARIOS: Schema<{ 1 + SCENARIO_COUNT }> = Schema {
    file_name: "scenarios.csv",
    columns: [
        "risk_class", "shock_1", "shock_2", "shock_3", "shock_4", "shock_5", "shock_6", "shock_7",
        "shock_8", "shock_9", "shock_10", "shock_11", "shock_12", "shock_13", "shock_14",
        "shock_15", "shock_16",
    ],
    required_count: 1 + SCENARIO_COUNT,
};

pub(crate) const CLIENTS: Schema<8> = Schema {
    file_name: "clients.csv",
    columns: [
        "client",
        "name",
        "roles",
        "weight",
        "object_quota",
        "created_object_count",
        "is_administrator",
        "is_revoked",
    ],
    required_count: 5,
};

/// A spreadsheet shows a cell that starts with this character as text, never as a formula, number
/// or date. An export puts it before text that does not start with a letter; an import removes it.
pub(crate) const TEXT_PREFIX: char = '\'';

pub(crate) const MANIFEST_FILE_NAME: &str = "manifest.toml";
pub(crate) const FORMAT_VERSION: u32 = 1;

/// The checkpoint that an export was made from.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportManifest {
    pub format_version: u32,
    pub height: Height,
    pub sequence: Sequence,
    pub root: Digest,
    pub price_version: u64,
}
