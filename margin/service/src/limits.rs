//! The service's limits.

use std::time::Duration;

pub const SCENARIO_COUNT: usize = 16;
pub const MAX_ARRAY_SCENARIO_COUNT: u32 = 2_500;
pub const RISK_CLASS_COUNT: usize = 64;
/// The most instruments that are named by their index and have a multiplier of 1. All instruments
/// share one object, in which any other takes more space: 100,000 of those fit.
/// It is the limit of release 0.1, whose data must stay valid.
pub const MAX_INSTRUMENT_COUNT: u32 = 1_000_000;

/// The longest name of a portfolio, trade or order.
pub const MAX_NAME_BYTES: usize = 64;
/// The longest name of an instrument, risk class or offset group.
pub const MAX_SYMBOL_BYTES: usize = 32;
/// Portfolio numbers are the identifiers of objects that are not shared.
pub const MAX_PORTFOLIO_ID: u64 = (1 << 63) - 1;

/// The largest absolute `price * multiplier`, in minor units.
pub const MAX_CONTRACT_AMOUNT: i64 = 1_000_000_000_000;
/// The most decimals of a price.
pub const MAX_PRICE_SCALE: u8 = 12;
/// The most decimals of a multiplier.
pub const MAX_MULTIPLIER_SCALE: u8 = 6;
pub const MAX_MULTIPLIER: i64 = 1_000_000_000_000;
/// The largest absolute quantity of one lot.
pub const MAX_QUANTITY: i64 = 1_000_000_000_000;
/// The most collateral that deposits or an import can give a portfolio, in minor units.
pub const MAX_COLLATERAL: i64 = 100_000_000_000_000_000;

/// A portfolio with this many records nets its older lots. A lot takes one record, or up to five
/// with a long trade identifier, a counterparty and a credit.
pub const NETTING_RECORD_COUNT: usize = 196_608;
/// Netting spares this many of the newest records, if the others free enough space.
pub const SPARED_RECORD_COUNT: usize = 65_536;
/// A portfolio with this many records takes only trades that reduce a position.
pub const FULL_RECORD_COUNT: usize = 229_376;
/// The most records in an imported portfolio, which leaves space for trades that reduce it.
pub const MAX_IMPORTED_RECORD_COUNT: usize = 245_760;
/// With the summary, this many records fit in one object.
pub const MAX_RECORD_COUNT: usize = 260_096;

/// How long a trade identifier is retained at least, from the trade's last change.
pub const TRADE_RETENTION: Duration = Duration::from_secs(24 * 3_600);
/// The most reservations of one portfolio that have neither filled nor expired.
pub const MAX_RESERVATION_COUNT: usize = 256;
pub const MAX_RESERVATION_MS: u32 = 3_600_000;
/// How many of the latest settlements can be reported.
pub const RETAINED_SETTLEMENT_COUNT: u32 = 8;

pub const MAX_GROUP_SIZE: usize = 16;
/// A year of monthly contracts. The reply to `get_trade` then fits an idempotency key.
pub const MAX_LEG_COUNT: usize = 12;
/// The most portfolios in one `list_portfolios` or `index_portfolios`.
pub const MAX_LISTED_PORTFOLIO_COUNT: u32 = 10_000;
/// The most trades in one `check_trades`.
pub const MAX_CHECKED_TRADE_COUNT: usize = 1_000;
pub const MAX_PRICE_UPDATE_COUNT: usize = 5_000;
/// The most lots in one `get_positions` reply.
pub const MAX_LISTED_LOT_COUNT: u32 = 2_000;
/// The most instruments that an `outside_band` reply names.
pub const MAX_LISTED_INSTRUMENT_COUNT: usize = 16;
