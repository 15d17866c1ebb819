//! The 8-byte word that format 3 has for each instrument.
//!
//! | Bits | Contents |
//! |---|---|
//! | 0 to 5 | the risk class |
//! | 6 | 0 |
//! | 7 to 34 | the mark, whose half is the floor; or the floor of an instrument without a mark |
//! | 35 to 63 | the value, with a sign |
//!
//! Those numbers are whole minor units. An instrument that they cannot represent exactly has bit 6
//! set, and from bit 7 the index of its full-width quote and mark.

use super::Quote;
use crate::limits::RISK_CLASS_COUNT;
use crate::unit::VALUE_PER_AMOUNT;

const WIDE_FLAG: i64 = 1 << 6;
const REFERENCE_SHIFT: u32 = 7;
const REFERENCE_MASK: i64 = (1 << (VALUE_SHIFT - REFERENCE_SHIFT)) - 1;
const VALUE_SHIFT: u32 = 35;

#[derive(Clone, Copy)]
pub(super) struct CompactWord(pub i64);

impl CompactWord {
    /// Returns `None` unless the word decodes to exactly `quote` and `mark`.
    pub fn encode(quote: Quote, mark: Option<i64>) -> Option<Self> {
        let reference = (mark.unwrap_or(quote.floor) / VALUE_PER_AMOUNT) & REFERENCE_MASK;
        let value = quote.value / VALUE_PER_AMOUNT;
        let word =
            Self(value << VALUE_SHIFT | reference << REFERENCE_SHIFT | i64::from(quote.risk_class));
        let is_exact = word.decode_quote(mark.is_some()) == quote
            && mark.is_none_or(|mark| mark == word.decode_mark());
        is_exact.then_some(word)
    }

    pub fn from_wide_index(wide_index: usize) -> Self {
        Self((wide_index as i64) << REFERENCE_SHIFT | WIDE_FLAG)
    }

    #[inline]
    pub fn get_wide_index(self) -> Option<usize> {
        (self.0 & WIDE_FLAG != 0).then_some(self.get_reference() as usize)
    }

    #[inline]
    pub fn decode_quote(self, has_mark: bool) -> Quote {
        let reference = self.get_reference();
        let floor = if has_mark { compute_migrated_floor(reference) } else { reference };
        Quote {
            value: (self.0 >> VALUE_SHIFT) * VALUE_PER_AMOUNT,
            floor: floor * VALUE_PER_AMOUNT,
            risk_class: self.0 as u8 % RISK_CLASS_COUNT as u8,
        }
    }

    #[inline]
    pub fn decode_mark(self) -> i64 {
        self.get_reference() * VALUE_PER_AMOUNT
    }

    #[inline]
    fn get_reference(self) -> i64 {
        self.0 >> REFERENCE_SHIFT & REFERENCE_MASK
    }
}

/// Returns the floor of an instrument of release 0.1 that had `price` when the rules changed.
#[inline]
pub(super) fn compute_migrated_floor(price: i64) -> i64 {
    ((price + 1) / 2).max(1)
}
