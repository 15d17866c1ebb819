//! The trades that a portfolio retains by identifier, whatever happens to their lots.
//!
//! They are in the portfolio's growing table, under the identifier's digest. Revision 1 spread them
//! over 16 companions, which later requests read if the table lacks an identifier, and never write.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::limits::TABLE_NODE_BYTES;
use selex_service::{
    Access, AccessMode, Digest, Object, ObjectId, ObjectView, RetentionTable, Sequence, TableFull,
    TableLoss, Timestamp,
};

use crate::error::check_range;
use crate::limits::{MAX_LEG_COUNT, SPARED_RECORD_COUNT, TRADE_RETENTION};
use crate::order_table::ORDER_PREFIX;
use crate::portfolio::MAX_LOT_RECORD_COUNT;
use crate::varint::{read_varint, write_varint};
use crate::{
    Decimal, Lot, LotCredit, LotKind, MarginError, MarketView, Name, Portfolio,
    get_portfolio_object,
};

const LEGACY_TABLE_COUNT: u8 = 16;
/// The [`TradeRecord::contract_credit`] of a record that the trade's own request did not write.
const UNKNOWN_CREDIT: i64 = -1;
/// The bytes of a key that a table stores.
pub const TRADE_KEY_BYTES: usize = 12;

/// Returns whether `object` may hold retained trades.
pub fn is_trade_table(object: ObjectId) -> bool {
    object.is_table_node() || object.is_companion()
}

/// Returns whether a restore has omitted a part of `table` whose trades may not have expired.
pub(crate) fn has_lost_trades(table: &ObjectView, now: Timestamp) -> bool {
    TableLoss::iter_losses(table).any(|loss| now <= loss.time + TRADE_RETENTION)
}

/// Returns the root of the node `table` if its `object` has the mark of such an omission.
pub fn find_incomplete_table(table: ObjectId, object: &Object, now: Timestamp) -> Option<ObjectId> {
    let has_trades = table.is_table_node() && !table.is_key_index_node();
    (has_trades && has_lost_trades(&create_read_view(table, object), now))
        .then(|| table.get_root_node())
}

/// Adds that mark to `object`, the `root` of an imported table. It counts from the cluster's start.
pub fn mark_incomplete_table(root: ObjectId, object: Object) -> Result<Object, MarginError> {
    let error = MarginError::InvalidTradeTable(root);
    if !root.is_table_node() || root.is_key_index_node() || root.get_root_node() != root {
        return Err(error);
    }
    let loss = TableLoss { sequence: Sequence(0), time: Timestamp(0), key_expiry: Timestamp(0) };
    loss.add_mark(root, object).map_err(|TableFull| error)
}

pub(crate) fn create_read_view(table: ObjectId, object: &Object) -> ObjectView {
    ObjectView::new(Access { object: table, mode: AccessMode::Read }, object.clone())
}

/// The start of the digest of a portfolio's object and a trade's identifier.
#[derive(Clone, Copy)]
pub(crate) struct TradeKey([u8; TRADE_KEY_BYTES]);

impl TradeKey {
    pub fn new(portfolio: ObjectId, trade_id: &Name) -> Self {
        let digest = Digest::of_value("selex margin trade", &(portfolio, trade_id));
        Self(digest.0.as_chunks().0[0])
    }

    pub fn get_table(self, portfolio: ObjectId) -> ObjectId {
        ObjectId::table(portfolio, self.to_digest())
    }

    pub fn get_legacy_table(self, portfolio: ObjectId) -> ObjectId {
        ObjectId::companion(portfolio, self.0[TRADE_KEY_BYTES - 1] % LEGACY_TABLE_COUNT)
    }

    fn to_digest(self) -> Digest {
        Digest(std::array::from_fn(|index| self.0.get(index).copied().unwrap_or(0)))
    }
}

/// One leg of a trade in one portfolio. A usual one takes about 15 bytes. A table's value is the
/// concatenation of a trade's records.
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

    fn with_unknown_credit(self) -> Self {
        Self { contract_credit: UNKNOWN_CREDIT, ..self }
    }

    pub fn get_credit(&self) -> Option<LotCredit> {
        let Self { contract_credit: contract_value, settlement_count, .. } = *self;
        (contract_value != UNKNOWN_CREDIT).then_some(LotCredit { contract_value, settlement_count })
    }

    pub fn from_lot(lot: &Lot) -> Self {
        let state = match lot.kind {
            LotKind::Unknown | LotKind::Booked | LotKind::Migrated => TradeState::Booked,
            LotKind::Cleared(_) => TradeState::Cleared,
            LotKind::Cancelled => TradeState::Cancelled,
        };
        Self::new(lot.instrument, lot.quantity, lot.price, state).with_unknown_credit()
    }

    /// Returns the instrument, the quantity and the price.
    pub fn get_terms(&self) -> (u32, i64, Decimal) {
        (self.instrument, self.quantity, self.price)
    }

    /// Returns the legs in the first of `tables` that has `key`, or none.
    pub fn find_legs<'a>(
        mut tables: impl Iterator<Item = &'a ObjectView>,
        key: TradeKey,
        now: Timestamp,
    ) -> Result<Vec<Self>, MarginError> {
        let value =
            tables.find_map(|table| RetentionTable::find_value(table, key.to_digest(), now));
        value.map_or(Ok(Vec::new()), |value| Self::decode_legs(&value))
    }

    fn decode_legs(mut value: &[u8]) -> Result<Vec<Self>, MarginError> {
        let error = MarginError::InvalidObject { format: "trade", byte_count: value.len() };
        let legs =
            std::iter::from_fn(|| (!value.is_empty()).then(|| Self::deserialize(&mut value)));
        legs.collect::<Result<_, _>>().map_err(|_| error)
    }

    pub fn insert_legs(
        legs: impl IntoIterator<Item = Self>,
        table: &mut ObjectView,
        key: TradeKey,
        now: Timestamp,
        retention: Duration,
    ) -> Result<(), TableFull> {
        let mut value = Vec::new();
        legs.into_iter().for_each(|leg| selex_types::append_encoded(&mut value, &leg));
        RetentionTable::insert_value(table, key.to_digest(), &value, now, retention)
    }
}

/// One leg of an entry of a trade table, as an export carries it to another cluster. Its lot has its credit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetainedTrade {
    /// The object that holds the entry, or the portfolio if it is from a lot. Several objects of a
    /// portfolio may have one for `key`.
    pub table: ObjectId,
    /// A table has only this digest of the portfolio and the trade's identifier.
    pub key: [u8; TRADE_KEY_BYTES],
    pub expiry: Timestamp,
    /// An index into [`crate::MarketData::instruments`].
    pub instrument: u32,
    pub quantity: i64,
    pub price: Decimal,
    pub state: TradeState,
    pub leg_index: u8,
}

impl RetainedTrade {
    fn new(
        table: ObjectId,
        key: [u8; TRADE_KEY_BYTES],
        expiry: Timestamp,
        record: TradeRecord,
        leg_index: u8,
    ) -> Self {
        let TradeRecord { instrument, quantity, price, state, .. } = record;
        Self { table, key, expiry, instrument, quantity, price, state, leg_index }
    }

    pub fn validate(&self, market: &MarketView) -> Result<(), MarginError> {
        if !is_trade_table(self.table) {
            return Err(MarginError::InvalidTradeTable(self.table));
        }
        let Self { instrument, quantity, price, .. } = *self;
        check_range("leg_index", self.leg_index.into(), 0..=MAX_LEG_COUNT - 1)?;
        Lot::new(instrument, quantity, price, None).validate(market)
    }

    /// Returns what is highest for the newest of the entries that have one key. A node's entry supersedes
    /// those of a companion and of its ancestors, which have lower identifiers.
    pub fn get_precedence(&self) -> (bool, ObjectId) {
        (self.table.is_table_node(), self.table)
    }

    /// Returns the root of the table into which [`encode_retained_trades`] inserts the trade.
    pub fn get_root_node(&self) -> ObjectId {
        TradeKey(self.key).get_table(self.table).get_root_node()
    }
}

impl Portfolio {
    /// Makes the lots of each trade adjacent, and gives them the order of its retained legs, as an
    /// amendment assumes. `is_leg` says whether a lot has the terms of a key's leg, from index 1 on.
    pub fn order_legs(&mut self, is_leg: impl Fn([u8; TRADE_KEY_BYTES], u8, &Lot) -> bool) {
        let portfolio = get_portfolio_object(&self.name);
        for lots in [&mut self.closed_lots, &mut self.lots] {
            if lots.iter().all(|lot| lot.leg_count == 1) {
                continue;
            }
            // The index of each trade's first lot, and a bit for each of its legs that has a lot.
            let mut trades = HashMap::<Name, (usize, u32)>::new();
            let compute_rank = |(index, lot): (usize, Lot)| {
                let Some(trade_id) = lot.trade_id.clone().filter(|_| lot.leg_count > 1) else {
                    return ((index, 0), lot);
                };
                let key = TradeKey::new(portfolio, &trade_id).0;
                let (first, mask) = trades.entry(trade_id).or_insert((index, 0));
                let is_match = |&leg: &u8| *mask >> leg & 1 == 0 && is_leg(key, leg, &lot);
                let leg = (1..lot.leg_count).find(is_match).unwrap_or(0);
                *mask |= 1 << leg;
                ((*first, leg), lot)
            };
            let mut ranked = Vec::from_iter(lots.drain(..).enumerate().map(compute_rank));
            ranked.sort_by_key(|&(rank, _)| rank);
            lots.extend(ranked.into_iter().map(|(_, lot)| lot));
        }
    }

    /// Returns the entries that an import must add to the portfolio's table. Netting keeps imported
    /// lots whose identifiers no table has, so a portfolio with many of them would be full.
    pub fn extract_retained_trades(&mut self) -> Vec<RetainedTrade> {
        let lots = self.closed_lots.iter().chain(&self.lots);
        let lots = lots.filter_map(|lot| Some((lot.trade_id.as_ref()?, lot)));
        if lots.clone().count() * MAX_LOT_RECORD_COUNT <= SPARED_RECORD_COUNT {
            return Vec::new();
        }
        self.has_retained_trades = true;
        let (table, mut counts) = (get_portfolio_object(&self.name), HashMap::<_, u8>::new());
        let trades = lots.filter_map(|(trade_id, lot)| {
            let count = counts.entry(trade_id).or_default();
            let leg_index = Some(*count).filter(|&index| index < lot.leg_count)?;
            *count += 1;
            let (key, expiry) = (TradeKey::new(table, trade_id).0, Timestamp(0) + TRADE_RETENTION);
            Some(RetainedTrade::new(table, key, expiry, TradeRecord::from_lot(lot), leg_index))
        });
        trades.collect()
    }
}

/// Returns the entries of the object `table` that have not expired by `now`, by key.
pub fn decode_retained_trades(
    table: ObjectId,
    object: &Object,
    now: Timestamp,
) -> Result<Vec<RetainedTrade>, MarginError> {
    let view = create_read_view(table, object);
    let entries = RetentionTable::iter_entries(&view, now);
    let entries = entries.filter(|(.., value)| !value.starts_with(&ORDER_PREFIX));
    let mut trades = Vec::new();
    for (key, expiry, value) in entries {
        let key = key.0.as_chunks().0[0];
        for (record, leg_index) in TradeRecord::decode_legs(value)?.into_iter().zip(0..) {
            trades.push(RetainedTrade::new(table, key, expiry, record, leg_index));
        }
    }
    trades.sort_unstable_by_key(|trade| (trade.key, trade.leg_index));
    Ok(trades)
}

/// Returns the table nodes that hold the newest entry per key of the validated `trades`, which
/// include all that have the same [`RetainedTrade::get_root_node`].
pub fn encode_retained_trades(
    mut trades: Vec<RetainedTrade>,
) -> Result<Vec<(ObjectId, Object)>, MarginError> {
    // Insertions in the order of the keys would leave every page half empty.
    trades.sort_unstable_by_key(|trade @ &RetainedTrade { key, leg_index, .. }| {
        ([key[6], key[7]], key, Reverse(trade.get_precedence()), leg_index)
    });
    trades.dedup_by(|trade, newer| {
        trade.key == newer.key && (trade.table != newer.table || trade.leg_index == newer.leg_index)
    });
    let mut nodes = BTreeMap::<ObjectId, ObjectView>::new();
    for legs in trades.chunk_by(|left, right| left.key == right.key) {
        let RetainedTrade { table, key, expiry, .. } = legs[0];
        let key = TradeKey(key);
        let has_space = |id: &_| nodes.get(id).is_none_or(|node| node.len() < TABLE_NODE_BYTES);
        let deepest_node = key.get_table(table);
        let object = deepest_node.iter_table_path().find(has_space).unwrap_or(deepest_node);
        let access = Access { object, mode: AccessMode::Write };
        let node =
            nodes.entry(object).or_insert_with(|| ObjectView::new(access, Object::default()));
        let records = legs.iter().map(|leg| {
            TradeRecord::new(leg.instrument, leg.quantity, leg.price, leg.state)
                .with_unknown_credit()
        });
        let start = Timestamp(0);
        let retention = expiry.duration_since(start);
        TradeRecord::insert_legs(records, node, key, start, retention)
            .map_err(|TableFull| MarginError::InvalidTradeTable(object))?;
    }
    Ok(nodes.into_iter().map(|(id, node)| (id, node.into_object())).collect())
}

#[cfg(test)]
mod tests {
    use selex_service::{Plan, resolve_tables};

    use super::*;

    type Nodes = BTreeMap<ObjectId, ObjectView>;

    /// Returns the accesses that the order gives a request for `key`, from the root on.
    fn resolve_accesses(nodes: &Nodes, key: TradeKey, mode: AccessMode) -> Vec<Access> {
        let accesses = vec![Access { object: key.get_table(ObjectId(1)), mode }];
        let mut plan = Plan { accesses, cost_us: 0, max_reply_bytes: 0 };
        let is_full = |id| nodes.get(&id).is_some_and(|node| node.len() >= TABLE_NODE_BYTES);
        resolve_tables(&mut plan, |id| nodes.contains_key(&id), is_full);
        plan.accesses
    }

    /// The share is that of one of the 16 children of the root. Pages never merge, so the first days
    /// are the easiest.
    #[test]
    fn table_holds_its_share_of_two_million_trades_a_day_for_days() {
        const DAILY_COUNT: u64 = 2_080_000 / 16;
        const DAY_COUNT: u64 = 4;
        let mut nodes = Nodes::new();
        let get_time =
            |number: u64| Timestamp(0) + Duration::from_millis(number * 86_400_000 / DAILY_COUNT);
        let get_key = |number: u64| {
            let mut key = TradeKey::new(ObjectId(1), &number.into());
            key.0[8] &= 0x0F;
            key
        };
        let end = DAY_COUNT * DAILY_COUNT;
        for number in 0..end {
            let price = Decimal::new((110_515_625 + number % 500 * 15_625).into(), 6);
            let (instrument, quantity) = (number as u32 % 20_000, number as i64 % 1_000 + 1);
            let mut record = TradeRecord::new(instrument, quantity, price, TradeState::Cleared);
            if number % 2 == 0 {
                (record.contract_credit, record.settlement_count) = (31_250_000_000, 2_000);
            }
            let accesses = resolve_accesses(&nodes, get_key(number), AccessMode::Write);
            assert!(accesses.len() <= 3, "trade {number} accesses {accesses:?}");
            let access = accesses[accesses.len() - 1];
            let create_node = || ObjectView::new(access, Object::default());
            let node = nodes.entry(access.object).or_insert_with(create_node);
            TradeRecord::insert_legs(
                [record],
                node,
                get_key(number),
                get_time(number),
                TRADE_RETENTION,
            )
            .unwrap();
        }
        assert_eq!(nodes.len(), 1 + 1 + 16);
        let find_record = |number| {
            let accesses = resolve_accesses(&nodes, get_key(number), AccessMode::Read);
            let tables = accesses.iter().map(|access| &nodes[&access.object]);
            TradeRecord::find_legs(tables, get_key(number), get_time(end)).unwrap()
        };
        assert!((end - DAILY_COUNT..end).all(|number| find_record(number).len() == 1));
    }
}
