//! Format 1 of the objects, which are sequences of little-endian 8-byte words.
//!
//! A portfolio has four words per lot and then four for its summary. The market data has its format
//! version, its price version, 16 shocks for each of 64 risk classes, and a word per instrument.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::{ClientId, ObjectView};

use super::{Error, MAX_LOT_COUNT, MAX_QUANTITY};
use crate::error::check_version;

const RECORD_BYTES: usize = 32;
const RETAINED_LOT_COUNT: usize = 65_536;
const SHOCKS_OFFSET: usize = 16;
const INSTRUMENTS_OFFSET: usize = SHOCKS_OFFSET + 64 * 16 * 2;

fn read_words<const WORD_COUNT: usize>(object: &ObjectView, offset: usize) -> [u64; WORD_COUNT] {
    let mut words = [[0; 8]; WORD_COUNT];
    object.read_at(offset, words.as_flattened_mut());
    words.map(u64::from_le_bytes)
}

fn encode_record(words: [u64; 4]) -> Vec<u8> {
    words.map(u64::to_le_bytes).concat()
}

pub(super) struct Market<'a>(&'a ObjectView);

impl<'a> Market<'a> {
    pub fn new(object: &'a ObjectView) -> Result<Self, Error> {
        let [version] = read_words(object, 0);
        check_version("market-data object", version as u32, 1)?;
        Ok(Self(object))
    }

    pub fn get_price_version(&self) -> u64 {
        read_words::<2>(self.0, 0)[1]
    }

    pub fn get_shocks(&self, risk_class: usize) -> [i16; 16] {
        let mut shocks = [[0; 2]; 16];
        self.0.read_at(SHOCKS_OFFSET + risk_class * 32, shocks.as_flattened_mut());
        shocks.map(i16::from_le_bytes)
    }

    /// Returns the price and the risk class.
    pub fn get_instrument(&self, instrument: u32) -> (i64, u8) {
        let [word] = read_words(self.0, INSTRUMENTS_OFFSET + instrument as usize * 8);
        (word as i64 >> 8, word as u8)
    }

    pub fn create_lot(&self, instrument: u32, quantity: i64) -> Lot {
        Lot { instrument, quantity, price: self.get_instrument(instrument).0, trade_id: None }
    }
}

/// Returns the new price version.
pub(super) fn write_prices(object: &mut ObjectView, prices: &[(u32, i64)]) -> Result<u64, Error> {
    let price_version = Market::new(object)?.get_price_version().wrapping_add(1);
    object.write_at(8, &price_version.to_le_bytes());
    for &(instrument, price) in prices {
        let word = price << 8 | i64::from(Market(object).get_instrument(instrument).1);
        object.write_at(INSTRUMENTS_OFFSET + instrument as usize * 8, &word.to_le_bytes());
    }
    Ok(price_version)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Lot {
    pub instrument: u32,
    pub quantity: i64,
    pub price: i64,
    pub trade_id: Option<u64>,
}

impl Lot {
    fn decode(record: &[u8; RECORD_BYTES]) -> Self {
        let [first, quantity, price, trade_id] =
            [0, 1, 2, 3].map(|index| u64::from_le_bytes(record.as_chunks().0[index]));
        let trade_id = (first >> 32 != 0).then_some(trade_id);
        Self { instrument: first as u32, quantity: quantity as i64, price: price as i64, trade_id }
    }

    fn encode(&self) -> Vec<u8> {
        let first = u64::from(self.instrument) | u64::from(self.trade_id.is_some()) << 32;
        encode_record([first, self.quantity as u64, self.price as u64, self.trade_id.unwrap_or(0)])
    }
}

pub(super) struct Portfolio<'a> {
    object: &'a mut ObjectView,
    pub owner: ClientId,
    pub collateral: i64,
}

impl<'a> Portfolio<'a> {
    pub fn open(object: &'a mut ObjectView) -> Result<Self, Error> {
        if object.is_empty() {
            return Err(Error::UnknownPortfolio(object.id().0));
        }
        let [_, owner, collateral, version] = read_words(object, object.len() - RECORD_BYTES);
        check_version("portfolio", version as u32, 1)?;
        Ok(Self { object, owner: ClientId(owner as u32), collateral: collateral as i64 })
    }

    pub fn create(object: &'a mut ObjectView, owner: ClientId) -> Result<(), Error> {
        if !object.is_empty() {
            return Err(Error::PortfolioExists(object.id().0));
        }
        Self { object, owner, collateral: 0 }.replace_records(0, &[]);
        Ok(())
    }

    pub fn get_id(&self) -> u64 {
        self.object.id().0
    }

    pub fn get_lot_count(&self) -> usize {
        self.object.len() / RECORD_BYTES - 1
    }

    pub fn iter_lots(&self) -> impl Iterator<Item = Lot> {
        let records = self.object.iter_pages().flat_map(|page| page.as_chunks().0);
        records.take(self.get_lot_count()).map(Lot::decode)
    }

    pub fn set_collateral(&mut self, collateral: i64) {
        self.collateral = collateral;
        self.replace_records(self.get_lot_count(), &[]);
    }

    pub fn append_lot(&mut self, lot: Lot, market: &Market) -> Result<(), Error> {
        if self.get_lot_count() >= MAX_LOT_COUNT {
            self.net_older_lots(market);
        }
        if self.get_lot_count() >= MAX_LOT_COUNT {
            return Err(Error::PortfolioFull(self.get_id()));
        }
        self.replace_records(self.get_lot_count(), &[lot]);
        Ok(())
    }

    fn net_older_lots(&mut self, market: &Market) {
        let older_count = self.get_lot_count() - RETAINED_LOT_COUNT;
        let mut positions = BTreeMap::<u32, i64>::new();
        for lot in self.iter_lots().take(older_count) {
            *positions.entry(lot.instrument).or_default() += lot.quantity;
        }
        let mut lots = Vec::new();
        for (instrument, mut remaining) in positions {
            while remaining != 0 {
                let quantity = remaining.clamp(-MAX_QUANTITY, MAX_QUANTITY);
                lots.push(market.create_lot(instrument, quantity));
                remaining -= quantity;
            }
        }
        lots.extend(self.iter_lots().skip(older_count));
        self.replace_records(0, &lots);
    }

    /// Replaces all records from index `first` with `lots` and the summary.
    fn replace_records(&mut self, first: usize, lots: &[Lot]) {
        let mut bytes: Vec<u8> = lots.iter().flat_map(Lot::encode).collect();
        bytes.extend(encode_record([0, self.owner.0.into(), self.collateral as u64, 1]));
        self.object.resize(first * RECORD_BYTES);
        self.object.append(&bytes);
    }
}
