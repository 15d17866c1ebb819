//! The latest settlement, and its prices.
//!
//! Until the next settlement, the object's last section is a snapshot of all instruments' values.
//! Before revision 3, or if that does not fit, they are copied on write: the section then has the
//! previous value of each instrument whose price has changed, sorted by the instrument's index.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::MarketView;
use crate::MarginError;

/// An instrument's index and its value, of 8 bytes each.
pub(super) const SAVED_VALUE_BYTES: usize = 16;

/// The value of one contract at the start of the latest settlement, by the instrument's index.
pub(crate) type SavedValues = BTreeMap<u32, i64>;

/// All bytes are 0 before the first settlement, as in the objects of releases that had none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    /// Counts from 1.
    pub id: u32,
    /// The price version at the start.
    pub price_version: u64,
    pub is_open: bool,
}

impl Settlement {
    /// Returns the identifier of this settlement if it is open, or else that of the next.
    pub fn get_pending_id(self) -> u32 {
        self.id.wrapping_add(u32::from(!self.is_open))
    }
}

pub(crate) fn encode_saved_values(values: &SavedValues) -> Vec<u8> {
    let words = values.iter().flat_map(|(&index, &value)| [index.into(), value]);
    words.flat_map(i64::to_le_bytes).collect()
}

impl MarketView<'_> {
    pub fn get_open_settlement(&self) -> Option<Settlement> {
        Some(self.header.settlement).filter(|settlement| settlement.is_open)
    }

    /// Fails unless the settlement has started and is retained.
    pub(crate) fn find_settlement(&self, settlement_id: u32) -> Result<Settlement, MarginError> {
        let latest @ Settlement { id: count, .. } = self.header.settlement;
        if settlement_id == count && count != 0 {
            return Ok(latest);
        }
        let price_versions = self.list_earlier_price_versions()?;
        let oldest_id = count - price_versions.len() as u32;
        match (1..count).rev().zip(price_versions).find(|&(id, _)| id == settlement_id) {
            Some((id, price_version)) => Ok(Settlement { id, price_version, is_open: false }),
            None if oldest_id == count => {
                Err(MarginError::UnknownSettlement { settlement_id, count })
            }
            None => Err(MarginError::UnretainedSettlement { settlement_id, oldest_id, count }),
        }
    }

    /// Returns the value of one contract of instrument `index` at the start of the latest settlement.
    pub(crate) fn get_settlement_value(&self, index: u32) -> i64 {
        self.find_saved_value(index).unwrap_or_else(|| self.get_quote(index).value)
    }

    pub(crate) fn find_saved_value(&self, index: u32) -> Option<i64> {
        let index = super::get_instrument_slot(index);
        if self.header.has_snapshot {
            return (index < self.header.saved_value_count)
                .then(|| self.read_snapshot_value(index));
        }
        let (mut start, mut end) = (0, self.header.saved_value_count);
        while start < end {
            let middle = start.midpoint(end);
            match self.read_saved_value(middle) {
                (saved_index, value) if saved_index == index => return Some(value),
                (saved_index, _) if saved_index < index => start = middle + 1,
                _ => end = middle,
            }
        }
        None
    }

    pub(crate) fn load_saved_values(&self) -> SavedValues {
        let count = if self.header.has_snapshot { 0 } else { self.header.saved_value_count };
        (0..count).map(|entry| self.read_saved_value(entry)).collect()
    }

    pub(super) fn load_snapshot(&self) -> Vec<i64> {
        let count = if self.header.has_snapshot { self.header.saved_value_count } else { 0 };
        (0..count).map(|index| self.read_snapshot_value(index)).collect()
    }

    fn read_snapshot_value(&self, index: u32) -> i64 {
        let offset = self.header.get_saved_values_offset() + index as usize * size_of::<i64>();
        i64::from_le_bytes(self.read_aligned(offset))
    }

    fn read_saved_value(&self, entry_index: u32) -> (u32, i64) {
        let offset =
            self.header.get_saved_values_offset() + entry_index as usize * SAVED_VALUE_BYTES;
        let index = u32::from_le_bytes(self.read_aligned(offset));
        (index, i64::from_le_bytes(self.read_aligned(offset + 8)))
    }
}
