//! The trades that a portfolio retains by identifier, whatever happens to their lots.
//!
//! They are spread by the identifier's digest over the portfolio's companion objects. A payload
//! thus determines the one table that it needs, and that table is in the portfolio's bucket.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::{
    Access, AccessMode, Digest, Object, ObjectId, ObjectView, RetentionTable, TableFull, Timestamp,
};

use crate::limits::TRADE_RETENTION;
use crate::varint::{read_varint, write_varint};
use crate::{Decimal, Lot, LotKind, MarginError, MarketView, Name};

const TABLE_COUNT: u8 = 16;
/// The bytes of a key that a table stores.
pub const TRADE_KEY_BYTES: usize = 12;

/// The start of the digest of a portfolio's object and a trade's identifier.
#[derive(Clone, Copy)]
pub(crate) struct TradeKey([u8; TRADE_KEY_BYTES]);

impl TradeKey {
    pub fn new(portfolio: ObjectId, trade_id: &Name) -> Self {
        let digest = Digest::of_value("selex margin trade", &(portfolio, trade_id));
        Self(digest.0.as_chunks().0[0])
    }

    /// A table sorts by the first bytes of a key, so the last one selects the table.
    pub fn get_table(self, portfolio: ObjectId) -> ObjectId {
        ObjectId::companion(portfolio, self.0[TRADE_KEY_BYTES - 1] % TABLE_COUNT)
    }

    fn to_digest(self) -> Digest {
        Digest(std::array::from_fn(|index| self.0.get(index).copied().unwrap_or(0)))
    }
}

/// A trade in one portfolio. A usual one takes about 15 bytes, which decides a table's capacity.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TradeRecord {
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub instrument: u32,
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub quantity: i64,
    /// Normalized.
    pub price: Decimal,
    pub state: TradeState,
    /// The value per contract that the trade added to the pending credit.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub contract_credit: i64,
    /// The portfolio's count at that time. The credit is pending while the count stays the same.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub settlement_count: u32,
}

/// What a portfolio knows of a trade beyond its terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TradeState {
    /// Booked in this portfolio alone.
    Booked,
    /// Booked in two portfolios at once, so it changes only in both at once.
    Cleared,
    Cancelled,
}

impl TradeRecord {
    /// Returns the record of a trade that has no pending credit.
    pub fn new(instrument: u32, quantity: i64, price: Decimal, state: TradeState) -> Self {
        let price = price.normalize();
        Self { instrument, quantity, price, state, contract_credit: 0, settlement_count: 0 }
    }

    pub fn from_lot(lot: &Lot) -> Self {
        let state = match lot.kind {
            LotKind::Unknown | LotKind::Booked | LotKind::Migrated => TradeState::Booked,
            LotKind::Cleared(_) => TradeState::Cleared,
            LotKind::Cancelled => TradeState::Cancelled,
        };
        Self::new(lot.instrument, lot.quantity, lot.price, state)
    }

    pub fn has_terms(&self, instrument: u32, quantity: i64, price: Decimal) -> bool {
        (self.instrument, self.quantity, self.price) == (instrument, quantity, price)
    }

    pub fn find(
        table: &ObjectView,
        key: TradeKey,
        now: Timestamp,
    ) -> Result<Option<Self>, MarginError> {
        let value = RetentionTable::find_value(table, key.to_digest(), now);
        Ok(value.map(|value| selex_types::decode(&value)).transpose()?)
    }

    pub fn insert(
        &self,
        table: &mut ObjectView,
        key: TradeKey,
        now: Timestamp,
    ) -> Result<(), TableFull> {
        let value = selex_types::encode(self);
        RetentionTable::insert_value(table, key.to_digest(), &value, now, TRADE_RETENTION)
    }
}

/// An entry of a trade table, as an export carries it to another cluster. Its credit is left out, so
/// if the trade is cancelled there, the reversal counts at once and the credit at the next settlement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetainedTrade {
    /// A companion of the trade's portfolio. It depends only on the portfolio's name and on `key`.
    pub table: ObjectId,
    /// A table has only this digest of the portfolio and the trade's identifier.
    pub key: [u8; TRADE_KEY_BYTES],
    pub expiry: Timestamp,
    /// An index into [`crate::MarketData::instruments`].
    pub instrument: u32,
    pub quantity: i64,
    pub price: Decimal,
    pub state: TradeState,
}

impl RetainedTrade {
    pub fn validate(&self, market: &MarketView) -> Result<(), MarginError> {
        if !self.table.is_companion() {
            return Err(MarginError::InvalidTradeTable(self.table));
        }
        let Self { instrument, quantity, price, .. } = *self;
        Lot::new(instrument, quantity, price, None).validate(market)
    }
}

/// Returns the entries of the companion object `table` that have not expired by `now`, by key.
pub fn decode_retained_trades(
    table: ObjectId,
    object: &Object,
    now: Timestamp,
) -> Result<Vec<RetainedTrade>, MarginError> {
    let view = ObjectView::new(Access { object: table, mode: AccessMode::Read }, object.clone());
    let trades = RetentionTable::iter_entries(&view, now).map(|(key, expiry, value)| {
        let TradeRecord { instrument, quantity, price, state, .. } = selex_types::decode(value)?;
        let key = key.0.as_chunks().0[0];
        Ok(RetainedTrade { table, key, expiry, instrument, quantity, price, state })
    });
    let mut trades = trades.collect::<Result<Vec<_>, MarginError>>()?;
    trades.sort_unstable_by_key(|trade| trade.key);
    Ok(trades)
}

/// Returns the tables that hold the validated `trades`, which include all entries of each.
pub fn encode_retained_trades(
    trades: &[RetainedTrade],
) -> Result<Vec<(ObjectId, Object)>, MarginError> {
    // Insertions in the order of the keys would leave every page half empty.
    let mut shuffled: Vec<&RetainedTrade> = trades.iter().collect();
    shuffled.sort_unstable_by_key(|trade| (trade.table, &trade.key[6..], trade.key));
    let tables = shuffled.chunk_by(|left, right| left.table == right.table).map(|trades| {
        let access = Access { object: trades[0].table, mode: AccessMode::Write };
        let mut view = ObjectView::new(access, Object::default());
        for trade in trades {
            let record =
                TradeRecord::new(trade.instrument, trade.quantity, trade.price, trade.state);
            let (key, value) = (TradeKey(trade.key).to_digest(), selex_types::encode(&record));
            let retention = trade.expiry.duration_since(Timestamp(0));
            RetentionTable::insert_value(&mut view, key, &value, Timestamp(0), retention)
                .map_err(|TableFull| MarginError::InvalidTradeTable(access.object))?;
        }
        Ok((access.object, view.into_object()))
    });
    tables.collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Pages never merge, so the first days are the easiest.
    #[test]
    fn table_holds_its_share_of_two_million_trades_a_day_for_days() {
        const DAILY_COUNT: u64 = 2_080_000 / TABLE_COUNT as u64;
        const DAY_COUNT: u64 = 4;
        let access = Access { object: ObjectId(0), mode: AccessMode::Write };
        let mut table = ObjectView::new(access, Object::default());
        let get_time =
            |number: u64| Timestamp(0) + Duration::from_millis(number * 86_400_000 / DAILY_COUNT);
        let get_key = |number: u64| TradeKey::new(ObjectId(1), &number.into());
        let end = DAY_COUNT * DAILY_COUNT;
        for number in 0..end {
            let price = Decimal::new((110_515_625 + number % 500 * 15_625).into(), 6);
            let (instrument, quantity) = (number as u32 % 20_000, number as i64 % 1_000 + 1);
            let mut record = TradeRecord::new(instrument, quantity, price, TradeState::Cleared);
            if number % 2 == 0 {
                (record.contract_credit, record.settlement_count) = (31_250_000_000, 2_000);
            }
            record.insert(&mut table, get_key(number), get_time(number)).unwrap();
        }
        let find_record =
            |number| TradeRecord::find(&table, get_key(number), get_time(end)).unwrap();
        assert!((end - DAILY_COUNT..end).all(|number| find_record(number).is_some()));
    }
}
