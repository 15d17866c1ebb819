//! The filled orders that a portfolio retains until their expiry, so that a repeat reserves nothing.
//! They share the portfolio's growing table with its trades.

use std::time::Duration;

use borsh::BorshDeserialize;
use selex_service::{
    Digest, ObjectId, ObjectView, RetentionTable, TableFull, TableLoss, Timestamp,
};

use crate::limits::MAX_RESERVATION_MS;
use crate::risk::Reservation;
use crate::{MarginError, Name};

/// No trade's record starts with these bytes, which would be a quantity of 0.
pub(crate) const ORDER_PREFIX: [u8; 2] = [0; 2];
/// A growing table needs one retention per key, so it is that of the longest reservation.
const RETENTION: Duration = Duration::from_millis(MAX_RESERVATION_MS as u64);

/// Returns whether a restore has omitted a part of `table` whose orders may not have expired.
pub(crate) fn has_lost_orders(table: &ObjectView, now: Timestamp) -> bool {
    TableLoss::iter_losses(table).any(|loss| now <= loss.time + RETENTION)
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
        let Some(value) = RetentionTable::find_value(table, self.0, now) else {
            return Ok(Vec::new());
        };
        let (mut remaining, mut legs) =
            (value.strip_prefix(&ORDER_PREFIX).unwrap_or_default(), Vec::new());
        while !remaining.is_empty() {
            let invalid =
                |_| MarginError::InvalidObject { format: "order", byte_count: value.len() };
            let (leg, origin, limits) =
                BorshDeserialize::deserialize(&mut remaining).map_err(invalid)?;
            legs.push(Reservation { origin, limits, ..leg });
        }
        Ok(legs)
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
