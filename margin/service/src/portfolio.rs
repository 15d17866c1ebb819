//! Portfolio objects.
//!
//! A portfolio is a sequence of 32-byte records: its lots, oldest first, and then its summary.
//! Trades and transfers only append lots, so every write changes the last page alone, or two pages
//! when that one is full.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_service::{ClientId, Object, ObjectView};
use serde::{Deserialize, Serialize};

use crate::MarginError;
use crate::error::{check_range, check_version};
use crate::limits::{MAX_COLLATERAL, MAX_LOT_COUNT, MAX_QUANTITY, RETAINED_LOT_COUNT};
use crate::market::{check_instrument, check_price};

const FORMAT: &str = "portfolio";
const FORMAT_VERSION: u32 = 1;
pub(crate) const RECORD_BYTES: usize = 32;

/// Four little-endian 64-bit words.
type Record = [u8; RECORD_BYTES];

#[inline]
fn split_record(record: &Record) -> [u64; 4] {
    let (words, _) = record.as_chunks();
    [0, 1, 2, 3].map(|index| u64::from_le_bytes(words[index]))
}

#[inline]
fn join_record(words: [u64; 4]) -> Record {
    let mut record = [0; RECORD_BYTES];
    record.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    record
}

/// Part of a position. The position in an instrument is the sum of its lots' quantities.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Lot {
    pub instrument: u32,
    pub quantity: i64,
    /// The trade's price, or the market price at the time of a transfer or of netting.
    pub price: i64,
    /// Absent unless `book_trade` created the lot.
    pub trade_id: Option<u64>,
}

impl Lot {
    pub fn validate(&self, instrument_count: u32) -> Result<(), MarginError> {
        check_instrument(self.instrument, instrument_count)?;
        check_quantity(self.quantity)?;
        check_price(self.price)
    }

    #[inline]
    fn from_record(record: &Record) -> Self {
        let [instrument_and_flag, quantity, price, trade_id] = split_record(record);
        Self {
            instrument: instrument_and_flag as u32,
            quantity: quantity as i64,
            price: price as i64,
            trade_id: (instrument_and_flag >> 32 != 0).then_some(trade_id),
        }
    }

    #[inline]
    fn to_record(self) -> Record {
        join_record([
            u64::from(self.instrument) | u64::from(self.trade_id.is_some()) << 32,
            self.quantity as u64,
            self.price as u64,
            self.trade_id.unwrap_or(0),
        ])
    }
}

pub(crate) fn check_quantity(quantity: i64) -> Result<(), MarginError> {
    if quantity == 0 {
        return Err(MarginError::ZeroQuantity);
    }
    check_range("quantity", quantity, -MAX_QUANTITY..=MAX_QUANTITY)
}

/// All of a portfolio except its lots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortfolioSummary {
    pub owner: ClientId,
    pub collateral: i64,
}

impl PortfolioSummary {
    pub fn validate(&self) -> Result<(), MarginError> {
        check_range("collateral", self.collateral, 0..=MAX_COLLATERAL)
    }

    fn from_record(record: &Record) -> Result<Self, MarginError> {
        let [_reserved, owner, collateral, version] = split_record(record);
        check_version(FORMAT, version as u32, FORMAT_VERSION)?;
        Ok(Self { owner: ClientId(owner as u32), collateral: collateral as i64 })
    }

    fn to_record(self) -> Record {
        join_record([0, self.owner.0.into(), self.collateral as u64, FORMAT_VERSION.into()])
    }
}

/// A decoded portfolio object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Portfolio {
    pub summary: PortfolioSummary,
    pub lots: Vec<Lot>,
}

impl Portfolio {
    /// The caller has validated the summary and the lots, and limited them to [`MAX_LOT_COUNT`].
    pub fn encode(&self) -> Bytes {
        let mut records = Vec::with_capacity(self.lots.len() + 1);
        records.extend(self.lots.iter().map(|lot| lot.to_record()));
        records.push(self.summary.to_record());
        records.into_flattened().into()
    }

    pub fn decode(object: &Object) -> Result<Self, MarginError> {
        let lot_count = count_lots(object.len())?;
        let mut records = object.pages().iter().flat_map(|page| page.bytes().as_chunks().0);
        let summary_record = records.next_back().expect("count_lots rejects an empty object");
        let summary = PortfolioSummary::from_record(summary_record)?;
        let mut lots = Vec::with_capacity(lot_count);
        records.for_each(|record| lots.push(Lot::from_record(record)));
        Ok(Self { summary, lots })
    }
}

fn count_lots(byte_count: usize) -> Result<usize, MarginError> {
    if byte_count == 0 || !byte_count.is_multiple_of(RECORD_BYTES) {
        return Err(MarginError::InvalidObject { format: FORMAT, byte_count });
    }
    Ok(byte_count / RECORD_BYTES - 1)
}

/// Reads and writes a portfolio in its object's pages.
pub(crate) struct PortfolioView<'a> {
    object: &'a mut ObjectView,
    summary: PortfolioSummary,
}

impl<'a> PortfolioView<'a> {
    pub fn open(object: &'a mut ObjectView) -> Result<Self, MarginError> {
        // A failed `open_portfolio` leaves an empty object.
        if object.is_empty() {
            return Err(MarginError::UnknownPortfolio(object.id().0));
        }
        let mut record = Record::default();
        object.read_at(count_lots(object.len())? * RECORD_BYTES, &mut record);
        Ok(Self { summary: PortfolioSummary::from_record(&record)?, object })
    }

    pub fn create(object: &mut ObjectView, owner: ClientId) -> Result<(), MarginError> {
        if !object.is_empty() {
            return Err(MarginError::PortfolioExists(object.id().0));
        }
        object.append(&PortfolioSummary { owner, collateral: 0 }.to_record());
        Ok(())
    }

    pub fn id(&self) -> u64 {
        self.object.id().0
    }

    pub fn summary(&self) -> PortfolioSummary {
        self.summary
    }

    pub fn lot_count(&self) -> usize {
        self.object.len() / RECORD_BYTES - 1
    }

    pub fn iter_lots(&self) -> impl Iterator<Item = Lot> {
        let mut remaining_count = self.lot_count();
        let pages = self.object.iter_pages().map(move |page| {
            let (records, _) = page.as_chunks();
            let lot_count = records.len().min(remaining_count);
            remaining_count -= lot_count;
            &records[..lot_count]
        });
        pages.flatten().map(Lot::from_record)
    }

    pub fn set_collateral(&mut self, collateral: i64) {
        self.summary.collateral = collateral;
        self.object.write_at(self.lot_count() * RECORD_BYTES, &self.summary.to_record());
    }

    /// Appends `lot`. A full portfolio first nets its older lots, at the prices of `get_price`.
    pub fn append_lot(
        &mut self,
        lot: Lot,
        get_price: impl Fn(u32) -> i64,
    ) -> Result<(), MarginError> {
        if self.lot_count() >= MAX_LOT_COUNT {
            self.net_older_lots(get_price);
        }
        if self.lot_count() >= MAX_LOT_COUNT {
            return Err(MarginError::PortfolioFull(self.id()));
        }
        self.object.write_at(self.lot_count() * RECORD_BYTES, &lot.to_record());
        self.object.append(&self.summary.to_record());
        Ok(())
    }

    /// Replaces all but the newest [`RETAINED_LOT_COUNT`] lots with the fewest lots that have the
    /// same net positions.
    fn net_older_lots(&mut self, get_price: impl Fn(u32) -> i64) {
        let older_count = self.lot_count() - RETAINED_LOT_COUNT;
        let mut positions = BTreeMap::<u32, i64>::new();
        for lot in self.iter_lots().take(older_count) {
            *positions.entry(lot.instrument).or_default() += lot.quantity;
        }
        let mut lots = Vec::new();
        for (instrument, mut remaining) in positions {
            let price = get_price(instrument);
            while remaining != 0 {
                let quantity = remaining.clamp(-MAX_QUANTITY, MAX_QUANTITY);
                lots.push(Lot { instrument, quantity, price, trade_id: None });
                remaining -= quantity;
            }
        }
        lots.extend(self.iter_lots().skip(older_count));
        self.object.resize(0);
        self.object.append(&Portfolio { summary: self.summary, lots }.encode());
    }
}
