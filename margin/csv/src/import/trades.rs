//! Reads an export's retained trades, whose identifiers must not be booked again.

use std::time::Duration;

use selex_margin::limits::TRADE_RETENTION;
use selex_margin::{
    Decimal, MarginError, MarketView, RetainedTrade, TRADE_KEY_BYTES, TradeState,
    encode_retained_trades,
};
use selex_types::{Object, ObjectId, Timestamp};

use super::market::Market;
use super::sort::{Group, RunBuilder};
use crate::schema::TRADE_STATES;
use crate::table::{Cell, Number};

/// More than fit in one table.
pub(super) const MAX_TABLE_ROW_COUNT: u64 = 1 << 20;

type SortedTrade = ([u8; TRADE_KEY_BYTES], Timestamp, u32, i64, Decimal, TradeState);

/// Adds the row's trade to `run`, under its table. `view` is absent if no instrument is valid.
pub(super) fn add_trade(
    [key, instrument, quantity, price, state, retention]: [Cell; 6],
    market: &Market,
    view: Option<&MarketView>,
    run: &mut RunBuilder,
) -> Option<Number> {
    let mut bytes = [0; size_of::<ObjectId>() + TRADE_KEY_BYTES];
    if hex::decode_to_slice(key.parse_text()?, &mut bytes).is_err() {
        return key.reject("expected the hexadecimal digits that the export wrote");
    }
    let is_named = |(_, name): &&(_, &str)| name.as_bytes().eq_ignore_ascii_case(state.bytes());
    let Some(&(state, _)) = TRADE_STATES.iter().find(is_named) else {
        return state.reject("expected booked, cleared or cancelled");
    };
    let seconds = retention.parse_optional(Cell::parse_integer::<u32>)?;
    // The running time of a new cluster starts at 0.
    let trade = RetainedTrade {
        table: ObjectId(u64::from_be_bytes(*bytes.first_chunk()?)),
        key: *bytes.last_chunk()?,
        expiry: Timestamp(0) + seconds.map_or(TRADE_RETENTION, |it| Duration::from_secs(it.into())),
        instrument: market.instruments.find_index(instrument)?,
        quantity: quantity.parse_integer()?,
        price: market.unit.parse_price(price)?.1,
        state,
    };
    key.check_row_result(trade.validate(view?))?;
    let RetainedTrade { table, key, expiry, instrument, quantity, price, state } = trade;
    run.add_row::<SortedTrade>(table.0, &(key, expiry, instrument, quantity, price, state));
    Some(Number::default())
}

pub(super) fn encode_table(
    table: ObjectId,
    group: Group,
) -> Result<Vec<(ObjectId, Object)>, MarginError> {
    if group.row_count > MAX_TABLE_ROW_COUNT {
        return Err(MarginError::InvalidTradeTable(table));
    }
    encode_retained_trades(&group.decode_rows(
        |(key, expiry, instrument, quantity, price, state): SortedTrade| RetainedTrade {
            table,
            key,
            expiry,
            instrument,
            quantity,
            price,
            state,
        },
    ))
}
