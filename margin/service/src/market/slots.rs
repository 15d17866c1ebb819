//! Removes expired instruments, and gives their slots to later ones (journal/removing-instruments.md).
//!
//! Lots, trades and reservations name an instrument by its slot and the slot's generation. They may
//! outlast the instrument, and the generation then tells them from those of the slot's next one.

use selex_service::Object;
use selex_service::limits::MAX_SHARED_OBJECT_BYTES;

use super::layout::{GENERATION_OFFSET, STATE_OFFSET};
use super::{Details, MarketView, Quote, StoredMarket};
use crate::limits::RETAINED_SETTLEMENT_COUNT;
use crate::{MarginError, RiskArrays};

const SLOT_BITS: u32 = 24;
/// Any other state is 0, or for an expired instrument 1 plus the confirmed settlements since then.
const REMOVED_STATE: u8 = u8::MAX;

/// Returns the index in the market data of `instrument`, as a lot names it.
#[inline(always)]
pub fn get_instrument_slot(instrument: u32) -> u32 {
    instrument & ((1 << SLOT_BITS) - 1)
}

impl Details {
    pub(super) fn is_removed(&self) -> bool {
        self.0[STATE_OFFSET] == REMOVED_STATE
    }

    /// Returns how lots name the instrument that is in `slot`.
    pub(super) fn get_instrument(&self, slot: u32) -> u32 {
        u32::from(self.0[GENERATION_OFFSET]) << SLOT_BITS | slot
    }

    /// Returns whether these details of the slot of `instrument` are its own.
    pub(super) fn describes(&self, instrument: u32) -> bool {
        !self.is_removed() && self.get_instrument(get_instrument_slot(instrument)) == instrument
    }
}

impl MarketView<'_> {
    pub fn is_removed(&self, instrument: u32) -> bool {
        self.has_special_risk
            && self.get_details(instrument).is_some_and(|it| !it.describes(instrument))
    }

    /// Returns how many confirmed settlements count toward the removal of `instrument`, if it has expired.
    pub fn count_settlements_since_expiry(&self, instrument: u32) -> Option<u8> {
        self.get_details(instrument)?.0[STATE_OFFSET].checked_sub(1)
    }

    /// Iterates over the instruments that are not removed, as lots name them.
    pub fn iter_instruments(&self) -> impl Iterator<Item = u32> {
        (0..self.header.instrument_count).filter_map(|slot| {
            match self.has_special_risk.then(|| self.get_details(slot)).flatten() {
                Some(details) => (!details.is_removed()).then(|| details.get_instrument(slot)),
                None => Some(slot),
            }
        })
    }
}

/// Returns the imported `market`, in which each of the expired instruments of `settlement_counts` has
/// that count. One with [`RETAINED_SETTLEMENT_COUNT`] or more is removed.
pub fn restore_expiry_states(
    market: Object,
    settlement_counts: &[(u32, u8)],
) -> Result<Object, MarginError> {
    let mut sections = MarketView::new(&market)?.load_sections()?;
    let numbered_count = sections.quotes.len() - sections.details.len();
    for &(instrument, count) in settlement_counts {
        let is_removed = u32::from(count) >= RETAINED_SETTLEMENT_COUNT;
        sections.details[instrument as usize - numbered_count].0[STATE_OFFSET] =
            if is_removed { REMOVED_STATE } else { count + 1 };
    }
    let bytes = sections.encode(MAX_SHARED_OBJECT_BYTES)?;
    Ok(Object::from_bytes(bytes.into()).expect("encode checks the size"))
}

impl StoredMarket {
    /// Counts a settlement in which every portfolio was reported, and so has closed its expired positions.
    /// Returns whether that has removed an instrument.
    ///
    /// An instrument with a row in `arrays` stays, since a later listing of its name would get that row.
    pub fn count_confirmed_settlement(&mut self, arrays: Option<&RiskArrays>) -> bool {
        let mut has_removed = false;
        let is_expired = |it: &&mut Details| (1..REMOVED_STATE).contains(&it.0[STATE_OFFSET]);
        for details in self.details.iter_mut().filter(is_expired) {
            if u32::from(details.0[STATE_OFFSET]) < RETAINED_SETTLEMENT_COUNT {
                details.0[STATE_OFFSET] += 1;
            } else if arrays.and_then(|it| it.find_array(details.get_symbol())).is_none() {
                details.0[STATE_OFFSET] = REMOVED_STATE;
                has_removed = true;
            }
        }
        has_removed
    }

    /// Puts an instrument into the slot of a removed one. Returns false if there is none.
    pub(super) fn reuse_slot(&mut self, quote: Quote, mut details: Details) -> bool {
        let is_free = |it: &Details| it.is_removed() && it.0[GENERATION_OFFSET] < u8::MAX;
        let Some(index) = self.details.iter().position(is_free) else { return false };
        let slot = self.quotes.len() - self.details.len() + index;
        details.0[GENERATION_OFFSET] = self.details[index].0[GENERATION_OFFSET] + 1;
        (self.details[index], self.quotes[slot]) = (details, quote);
        self.saved_values.remove(&(slot as u32));
        self.snapshot.get_mut(slot).into_iter().for_each(|value| *value = quote.value);
        true
    }
}
