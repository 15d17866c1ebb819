//! The service's limits. Within them, every sum in the risk calculation fits in 128 bits.

pub const SCENARIO_COUNT: usize = 16;
pub const RISK_CLASS_COUNT: usize = 64;
pub const MAX_INSTRUMENT_COUNT: u32 = 1_000_000;

/// Portfolio identifiers are the identifiers of objects that are not shared.
pub const MAX_PORTFOLIO_ID: u64 = (1 << 63) - 1;
pub const MAX_PRICE: i64 = 1_000_000_000_000;
/// The largest absolute quantity of one lot.
pub const MAX_QUANTITY: i64 = 1_000_000_000_000;
pub const MAX_COLLATERAL: i64 = 100_000_000_000_000_000;

/// A portfolio with this many lots nets its older lots before it takes another.
pub const MAX_LOT_COUNT: usize = 196_608;
/// Netting spares this many of the newest lots, so their trade identifiers are always retained.
pub const RETAINED_LOT_COUNT: usize = 65_536;

pub const MAX_GROUP_SIZE: usize = 16;
pub const MAX_PRICE_UPDATE_COUNT: usize = 5_000;
/// The most lots in one `get_positions` reply.
pub const MAX_LISTED_LOT_COUNT: u32 = 2_000;
