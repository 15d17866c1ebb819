//! The margin service: portfolios of lots and collateral, checked against price scenarios.
//!
//! A portfolio is the object [`get_portfolio_object`], whose table retains its trades. The
//! market data is the shared object [`MARKET_OBJECT`]. A client encodes an [`Operation`] as the
//! payload of a request and decodes a [`Reply`] from its result.

mod authorization;
mod canonical;
mod changes;
mod clients;
mod cost;
mod decimal;
mod error;
mod execution;
mod exposure;
mod generator;
mod json_number;
mod legacy;
pub mod limits;
mod market;
mod name;
mod new_name;
#[cfg(feature = "openapi")]
mod openapi;
mod operation;
mod optional_margin;
mod order_table;
mod owner;
mod owner_index;
mod payload;
mod plan;
mod portfolio;
mod reply;
mod revision;
mod risk;
mod risk_arrays;
mod service;
mod settings;
mod trade_table;
mod trailing;
mod unit;
mod varint;

pub use clients::*;
pub use cost::{calibrate_iterations_per_ms, estimate_array_cost_us};
pub use decimal::Decimal;
pub use error::MarginError;
pub use execution::{SettlementPreview, open_imported_settlement};
pub use generator::{StateDescription, StateGenerator, TrafficKind};
pub use json_number::normalize_json_numbers;
pub use market::{
    ContractTerms, ExpiryDate, Instrument, MARKET_OBJECT, MarketData, MarketView, RiskClass,
    SPOT_TYPE, Settlement, find_linear_type, get_instrument_slot, is_option_type,
    restore_expiry_states,
};
pub use name::{Name, get_portfolio_object, is_portfolio_object};
pub use new_name::check_visible_ends;
pub use operation::{
    DEFAULT_LISTED_LOT_COUNT, DEFAULT_LISTED_PORTFOLIO_COUNT, DEFAULT_RESERVATION_MS, Leg,
    Operation, PriceUpdate,
};
pub use order_table::has_filled_orders;
pub use owner_index::{COMPLETION_MARKER, create_completion_marker, encode_owner_index};
pub use portfolio::{Lot, LotCredit, LotKind, Portfolio};
pub use reply::{ListedLot, Margin, Reply, ReplyBody, ReplyDetail, Status, Trade};
pub use risk::{MAX_LOGIC_VERSION, RISK_ARRAYS_LOGIC_VERSION};
pub use risk_arrays::{
    ArrayFinding, FindingKind, RISK_ARRAYS_DATASET, RiskArrayEncoder, RiskArrays, TailSetting,
    compare_arrays,
};
pub use service::{MarginService, create_service};
pub use settings::Settings;
pub use trade_table::{
    RetainedTrade, TRADE_KEY_BYTES, TradeState, decode_retained_trades, encode_retained_trades,
    find_incomplete_table, is_trade_table, mark_incomplete_table,
};
pub use unit::Currency;
