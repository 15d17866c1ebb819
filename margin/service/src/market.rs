//! The shared market-data object.
//!
//! It is a sequence of little-endian 8-byte words: the format version, the price version, the
//! shocks of each risk class, and one word per instrument with its price and risk class. Scenarios
//! are relative to the price, so a price update rewrites 8 bytes per instrument.

use bytes::Bytes;
use selex_service::limits::PAGE_BYTES;
use selex_service::{Object, ObjectId, ObjectView};

use crate::error::{check_range, check_version};
use crate::limits::{MAX_INSTRUMENT_COUNT, MAX_PRICE, RISK_CLASS_COUNT, SCENARIO_COUNT};
use crate::{MarginError, PriceUpdate};

pub const MARKET_OBJECT: ObjectId = ObjectId::shared(0);

const FORMAT: &str = "market-data object";
const FORMAT_VERSION: u32 = 1;
const WORD_BYTES: usize = 8;
const CACHE_LINE_BYTES: usize = 64;
const PRICE_VERSION_OFFSET: usize = WORD_BYTES;
const SHOCKS_OFFSET: usize = 2 * WORD_BYTES;
const INSTRUMENTS_OFFSET: usize = SHOCKS_OFFSET + size_of::<Shocks>();

type Word = [u8; WORD_BYTES];

/// The relative price change of each risk class in each scenario, in basis points.
pub type Shocks = [[i16; SCENARIO_COUNT]; RISK_CLASS_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instrument {
    pub price: i64,
    /// Selects the instrument's row of [`Shocks`].
    pub risk_class: u8,
}

impl Instrument {
    pub fn validate(&self) -> Result<(), MarginError> {
        check_price(self.price)?;
        check_range("risk_class", self.risk_class.into(), 0..=RISK_CLASS_COUNT - 1)
    }

    fn from_word(word: Word) -> Self {
        Self { price: i64::from_le_bytes(word) >> 8, risk_class: word[0] }
    }

    fn to_word(self) -> Word {
        (self.price << 8 | i64::from(self.risk_class)).to_le_bytes()
    }
}

pub(crate) fn check_price(price: i64) -> Result<(), MarginError> {
    check_range("price", price, 0..=MAX_PRICE)
}

pub(crate) fn check_instrument(instrument: u32, instrument_count: u32) -> Result<(), MarginError> {
    check_range("instrument", instrument, 0..=instrument_count.saturating_sub(1))
}

/// The decoded market-data object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MarketData {
    pub price_version: u64,
    pub shocks: Shocks,
    pub instruments: Vec<Instrument>,
}

impl MarketData {
    pub fn encode(&self) -> Result<Bytes, MarginError> {
        let limit = MAX_INSTRUMENT_COUNT as usize;
        check_range("the number of instruments", self.instruments.len(), 1..=limit)?;
        let mut bytes = [FORMAT_VERSION.into(), self.price_version].map(u64::to_le_bytes).concat();
        bytes.extend(self.shocks.as_flattened().iter().flat_map(|shock| shock.to_le_bytes()));
        for instrument in &self.instruments {
            instrument.validate()?;
            bytes.extend(instrument.to_word());
        }
        Ok(bytes.into())
    }

    pub fn decode(object: &Object) -> Result<Self, MarginError> {
        let pages = object.pages().iter().map(|page| &page.bytes()[..]);
        let view = MarketView::new(pages, object.len())?;
        let instrument_count = ((object.len() - INSTRUMENTS_OFFSET) / WORD_BYTES) as u32;
        let instruments = (0..instrument_count).map(|index| view.get_instrument(index)).collect();
        Ok(Self { price_version: view.price_version, shocks: view.shocks, instruments })
    }
}

/// Reads instruments from the object's pages without copying them.
pub(crate) struct MarketView<'a> {
    pub price_version: u64,
    pub shocks: Shocks,
    pages: Vec<&'a [Word]>,
}

impl<'a> MarketView<'a> {
    pub fn from_view(object: &'a ObjectView) -> Result<Self, MarginError> {
        Self::new(object.iter_pages(), object.len())
    }

    fn new(pages: impl Iterator<Item = &'a [u8]>, byte_count: usize) -> Result<Self, MarginError> {
        if byte_count <= INSTRUMENTS_OFFSET || !byte_count.is_multiple_of(WORD_BYTES) {
            return Err(MarginError::InvalidObject { format: FORMAT, byte_count });
        }
        let pages: Vec<&[Word]> = pages.map(|page| page.as_chunks().0).collect();
        let header = pages[0];
        check_version(FORMAT, u64::from_le_bytes(header[0]) as u32, FORMAT_VERSION)?;
        let mut shocks = [[0; SCENARIO_COUNT]; RISK_CLASS_COUNT];
        let (encoded_shocks, _) = header.as_flattened()[SHOCKS_OFFSET..].as_chunks();
        for (shock, bytes) in shocks.as_flattened_mut().iter_mut().zip(encoded_shocks) {
            *shock = i16::from_le_bytes(*bytes);
        }
        let price_version = u64::from_le_bytes(header[PRICE_VERSION_OFFSET / WORD_BYTES]);
        Ok(Self { price_version, shocks, pages })
    }

    /// Prepares for `lookup_count` lookups. If they would reach most of the object's cache lines, it
    /// reads those in order, which is several times faster than missing them one by one.
    pub fn prefetch_instruments(&self, lookup_count: usize) {
        if lookup_count >= self.pages.len() * PAGE_BYTES / CACHE_LINE_BYTES / 2 {
            for page in &self.pages {
                let words = page.iter().step_by(CACHE_LINE_BYTES / WORD_BYTES);
                std::hint::black_box(words.fold(0, |sum, word| sum ^ word[0]));
            }
        }
    }

    #[inline]
    pub fn get_instrument(&self, instrument: u32) -> Instrument {
        let offset = get_instrument_offset(instrument);
        Instrument::from_word(self.pages[offset / PAGE_BYTES][offset % PAGE_BYTES / WORD_BYTES])
    }
}

fn get_instrument_offset(instrument: u32) -> usize {
    INSTRUMENTS_OFFSET + instrument as usize * WORD_BYTES
}

/// Applies validated `updates` in order, and returns the new price version.
pub(crate) fn write_prices(
    object: &mut ObjectView,
    updates: &[PriceUpdate],
) -> Result<u64, MarginError> {
    let price_version = MarketView::from_view(object)?.price_version.wrapping_add(1);
    object.write_at(PRICE_VERSION_OFFSET, &price_version.to_le_bytes());
    for &PriceUpdate { instrument, price } in updates {
        let (offset, mut word) = (get_instrument_offset(instrument), Word::default());
        object.read_at(offset, &mut word);
        object.write_at(offset, &Instrument { price, ..Instrument::from_word(word) }.to_word());
    }
    Ok(price_version)
}
