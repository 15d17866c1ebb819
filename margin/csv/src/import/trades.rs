//! Reads an export's retained trades, whose identifiers must not be booked again.

use std::sync::RwLock;
use std::time::Duration;

use foldhash::HashMap;
use selex_margin::limits::TRADE_RETENTION;
use selex_margin::{Lot, MarketView, RetainedTrade, TRADE_KEY_BYTES};
use selex_types::{ObjectId, Timestamp};

use super::market::Market;
use super::sort::RunBuilder;
use crate::schema::TRADE_STATES;
use crate::table::{Cell, Number};

/// The retained legs after each trade's first, by key and index. They restore the order of a trade's
/// lots in an export that has no `sort_index`.
#[derive(Default)]
pub(super) struct LaterLegs(RwLock<HashMap<([u8; TRADE_KEY_BYTES], u8), RetainedTrade>>);

impl LaterLegs {
    fn insert_leg(&self, leg: &RetainedTrade) {
        let mut legs = self.0.write().expect("no holder panics");
        let newest = legs.entry((leg.key, leg.leg_index)).or_insert_with(|| leg.clone());
        if newest.get_precedence() < leg.get_precedence() {
            *newest = leg.clone();
        }
    }

    pub fn is_leg(&self, key: [u8; TRADE_KEY_BYTES], leg_index: u8, lot: &Lot) -> bool {
        self.0.read().expect("no holder panics").get(&(key, leg_index)).is_some_and(|leg| {
            (leg.instrument, leg.quantity, leg.price) == (lot.instrument, lot.quantity, lot.price)
        })
    }
}

/// Adds the row's trade to `run`, under its table. `view` is absent if no instrument is valid.
pub(super) fn add_trade(
    [key, instrument, quantity, price, state, leg_index, retention]: [Cell; 7],
    market: &Market,
    view: Option<&MarketView>,
    later_legs: Option<&LaterLegs>,
    run: &mut RunBuilder,
) -> Option<Number> {
    let mut bytes = [0; size_of::<ObjectId>() + TRADE_KEY_BYTES];
    if hex::decode_to_slice(&*key.parse_text()?, &mut bytes).is_err() {
        return key.reject("expected the hexadecimal digits that the export wrote");
    }
    let is_named = |(_, name): &&(_, &str)| name.as_bytes().eq_ignore_ascii_case(state.bytes());
    let Some(&(state, _)) = TRADE_STATES.iter().find(is_named) else {
        return state.reject("expected booked, cleared or cancelled");
    };
    let seconds = retention.parse_optional(Cell::parse_integer::<u32>)?;
    // An export rounds up, but an entry must not outlast a later one that supersedes it.
    let seconds = seconds.map_or(u64::MAX, u64::from);
    let retention = Duration::from_secs(seconds).min(TRADE_RETENTION);
    // The running time of a new cluster starts at 0.
    let trade = RetainedTrade {
        table: ObjectId(u64::from_be_bytes(*bytes.first_chunk()?)),
        key: *bytes.last_chunk()?,
        expiry: Timestamp(0) + retention,
        instrument: market.instruments.find_index(instrument)?,
        quantity: quantity.parse_integer()?,
        price: market.unit.parse_price(price)?.1,
        state,
        leg_index: leg_index.parse_optional(Cell::parse_integer)?.unwrap_or(0),
    };
    key.check_row_result(trade.validate(view?))?;
    later_legs.filter(|_| trade.leg_index > 0).inspect(|legs| legs.insert_leg(&trade));
    run.add_row(trade.get_root_node().0, &trade);
    Some(Number::default())
}
