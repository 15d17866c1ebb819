//! The filled orders that a portfolio retains until their expiry, so that a repeat reserves nothing.
//! They share the portfolio's growing table with its trades.

use std::time::Duration;

use borsh::BorshDeserialize;
use selex_service::{
    Digest, Object, ObjectId, ObjectView, RetentionTable, TableFull, TableLoss, Timestamp,
};

use crate::limits::MAX_RESERVATION_MS;
use crate::risk::Reservation;
use crate::trade_table::create_read_view;
use crate::{MarginError, Name};

/// No trade's record starts with these bytes, which would be a quantity of 0.
pub(crate) const ORDER_PREFIX: [u8; 2] = [0; 2];
/// A growing table needs one retention per key, so it is that of the longest reservation.
const RETENTION: Duration = Duration::from_millis(MAX_RESERVATION_MS as u64);

/// Returns whether a restore has omitted a part of `table` whose orders may not have expired.
pub(crate) fn has_lost_orders(table: &ObjectView, now: Timestamp) -> bool {
    TableLoss::iter_losses(table).any(|loss| now <= loss.time + RETENTION)
}

/// Returns whether the node `table` retains a filled order that has not expired at the given times.
pub fn has_filled_orders(
    table: ObjectId,
    object: &Object,
    block_time: Timestamp,
    running_time: Timestamp,
) -> Result<bool, MarginError> {
    let view = create_read_view(table, object);
    let entries = RetentionTable::iter_entries(&view, running_time);
    for (.., value) in entries.filter(|_| !table.is_key_index_node()) {
        if decode_order(value)?.iter().any(|leg| !leg.is_expired(block_time, running_time)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The `value` of a trade has no legs of an order.
fn decode_order(value: &[u8]) -> Result<Vec<Reservation>, MarginError> {
    let (mut remaining, mut legs) =
        (value.strip_prefix(&ORDER_PREFIX).unwrap_or_default(), Vec::new());
    while !remaining.is_empty() {
        let invalid = |_| MarginError::InvalidObject { format: "order", byte_count: value.len() };
        let (leg, origin, limits) =
            BorshDeserialize::deserialize(&mut remaining).map_err(invalid)?;
        legs.push(Reservation { origin, limits, ..leg });
    }
    Ok(legs)
}

/// The digest of a portfolio's object and an order's identifier.
#[derive(Clone, Copy)]
pub(crate) struct OrderKey(Digest);

impl OrderKey {
    pub fn new(portfolio: ObjectId, order_id: &Name) -> Self {
        Self(Digest::of_value("selex margin filled order", &(portfolio, order_id)))
    }

    pub fn get_table(self, portfolio: ObjectId) -> ObjectId {
        ObjectId::table(portfolio, self.0)
    }

    /// Returns the order's legs, or none. They may have expired.
    pub fn find_order(
        self,
        table: &ObjectView,
        now: Timestamp,
    ) -> Result<Vec<Reservation>, MarginError> {
        RetentionTable::find_value(table, self.0, now)
            .map_or(Ok(Vec::new()), |it| decode_order(&it))
    }

    pub fn insert_order(
        self,
        table: &mut ObjectView,
        legs: impl Iterator<Item = Reservation>,
        now: Timestamp,
    ) -> Result<(), TableFull> {
        let mut value = ORDER_PREFIX.to_vec();
        legs.for_each(|leg| {
            selex_types::append_encoded(&mut value, &(leg, leg.origin, leg.limits))
        });
        RetentionTable::insert_value(table, self.0, &value, now, RETENTION)
    }
}
