//! Reads and writes a portfolio in its object's pages.

use std::ops::Range;

use selex_service::limits::PAGE_BYTES;
use selex_service::{Access, AccessMode, Object, ObjectId, ObjectView, Revision, Timestamp};
use selex_types::prefetch;

use super::netting::{create_netted_lots, net_records, sum_positions};
use super::record::{self, KIND_OFFSET, KIND_WITHOUT_ID, LOT_KIND_OFFSET, RECORD_BYTES, Record};
use super::summary::{StoredSummary, Summary};
use crate::exposure::Exposure;
use crate::limits::{MAX_RECORD_COUNT, NETTING_RECORD_COUNT, SPARED_RECORD_COUNT, TRADE_RETENTION};
use crate::revision::MarginRevision;
use crate::risk::Funds;
use crate::{Decimal, Lot, LotCredit, LotKind, MarginError, MarketView, Name, Portfolio};

const RECORDS_PER_PAGE: usize = PAGE_BYTES / RECORD_BYTES;

/// Changes of `summary` reach the object with [`Self::write_changes`].
pub(crate) struct PortfolioView<'a> {
    object: &'a mut ObjectView,
    pub summary: Summary,
    /// The latest settlement has paid a credit that the object still stores as pending.
    pub has_newly_settled_credit: bool,
    /// The latest settlement has changed the collateral, and the object does not store that yet.
    pub has_newly_settled_amount: bool,
    /// The object does not store the latest settlement yet.
    pub(super) has_new_settlement: bool,
    record_count: usize,
}

impl Portfolio {
    /// Returns whether object `id` has an order, open or filled, that has not expired at the given times.
    pub fn has_reservations(
        id: ObjectId,
        object: &Object,
        market: &MarketView,
        block_time: Timestamp,
        running_time: Timestamp,
    ) -> Result<bool, MarginError> {
        let access = Access { object: id, mode: AccessMode::Read };
        let mut object = ObjectView::new(access, object.clone());
        let funds = PortfolioView::open(&mut object, market)?.summary.funds;
        Ok(funds
            .reservations
            .iter()
            .any(|reservation| !reservation.is_expired(block_time, running_time)))
    }
}

impl<'a> PortfolioView<'a> {
    /// Applies the latest settlement, if there is one.
    ///
    /// The lots of release 0.1 had no profit or loss, so their cost is their value at the marks.
    pub fn open(object: &'a mut ObjectView, market: &MarketView) -> Result<Self, MarginError> {
        Self::open_checked(object, market, |_| Ok(()))
    }

    /// Like [`Self::open`], but `check_summary` precedes every error about the positions.
    pub fn open_checked(
        object: &'a mut ObjectView,
        market: &MarketView,
        check_summary: impl FnOnce(&Summary) -> Result<(), MarginError>,
    ) -> Result<Self, MarginError> {
        let StoredSummary { summary, record_count, has_format_1 } = Summary::read(object)?;
        check_summary(&summary)?;
        let mut portfolio = Self {
            object,
            summary,
            has_newly_settled_credit: false,
            has_newly_settled_amount: false,
            has_new_settlement: false,
            record_count,
        };
        if has_format_1 {
            portfolio.summary.funds.cost_basis =
                portfolio.sum_values(|index| market.get_mark(index));
        }
        portfolio.check_removed_positions(market)?;
        portfolio.apply_open_settlement(market);
        Ok(portfolio)
    }

    /// Values all lots. `get_value` maps an instrument's index to the value of one contract.
    pub(super) fn sum_values(&self, get_value: impl Fn(u32) -> i64) -> i128 {
        let positions = self.iter_positions();
        positions.map(|(index, quantity)| i128::from(quantity) * i128::from(get_value(index))).sum()
    }

    pub fn get_id(&self) -> ObjectId {
        self.object.id()
    }

    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    /// Returns the fewest records that netting can leave at running time `now`.
    pub fn count_netted_records(&self, market: &MarketView, now: Timestamp) -> usize {
        net_records(&self.copy_records(), &mut self.summary.clone(), market, now, 0).len()
    }

    fn copy_records(&self) -> Vec<Record> {
        self.iter_pages(0).flatten().copied().collect()
    }

    /// Iterates over the records from index `first`, by page.
    #[inline]
    fn iter_pages(&self, first: usize) -> impl Iterator<Item = &[Record]> {
        self.iter_range(first..self.record_count)
    }

    #[inline]
    fn iter_range(&self, indexes: Range<usize>) -> impl Iterator<Item = &[Record]> {
        let Range { start: first, end } = indexes;
        let pages = self.object.iter_pages().enumerate().take(end.div_ceil(RECORDS_PER_PAGE));
        pages.skip(first / RECORDS_PER_PAGE).map(move |(index, page)| {
            let (records, start) = (page.as_chunks().0, index * RECORDS_PER_PAGE);
            let to_offset = |index: usize| index.saturating_sub(start).min(records.len());
            &records[to_offset(first)..to_offset(end)]
        })
    }

    #[inline]
    fn iter_open_records(&self) -> impl Iterator<Item = &Record> {
        self.iter_pages(self.summary.closed_record_count as usize).flatten()
    }

    /// Returns the records that have the open positions: the latest subtotal, and the lots after it.
    pub fn get_position_indexes(&self) -> Range<usize> {
        let closed_count = self.summary.closed_record_count as usize;
        closed_count.max(self.summary.shortcuts.get_subtotal_index())..self.record_count
    }

    /// Iterates over instruments and quantities whose sums are the positions.
    #[inline]
    pub(super) fn iter_positions(&self) -> impl Iterator<Item = (u32, i64)> {
        let records = self.iter_range(self.get_position_indexes()).flatten();
        records.filter(|record| record::has_position(record)).map(record::get_position)
    }

    /// Counts the lots of the instruments that have not expired.
    pub fn count_live_lots(&self, market: &MarketView) -> usize {
        self.iter_open_records().filter(|record| is_live_lot(record, market)).count()
    }

    /// Iterates over those lots after the first `offset`.
    pub fn iter_live_lots(&self, market: &MarketView, offset: usize) -> impl Iterator<Item = Lot> {
        self.iter_lots(|record| is_live_lot(record, market), offset)
    }

    fn iter_lots(
        &self,
        is_selected: impl Fn(&Record) -> bool,
        mut offset: usize,
    ) -> impl Iterator<Item = Lot> {
        let mut records = self.iter_open_records().peekable();
        std::iter::from_fn(move || {
            let mut lots = records.by_ref().filter(|record| is_selected(record));
            let first = lots.nth(std::mem::take(&mut offset))?;
            Some(record::decode_lot(first, &mut records))
        })
    }

    /// Iterates over all lots. A recorded credit is reduced to what is pending, with a count of 0.
    pub(super) fn iter_lots_with_pending_credits(&self) -> impl Iterator<Item = Lot> {
        self.iter_lots(record::is_lot, 0).map(|lot| {
            let credit = lot.credit.filter(|_| lot.kind != LotKind::Cancelled).map(|credit| {
                let contract_value = credit.get_pending_value(self.summary.settlement_count);
                LotCredit { contract_value, settlement_count: 0 }
            });
            Lot { credit, ..lot }
        })
    }

    /// Returns whether the pending credit exceeds the credits that the open lots record.
    pub fn has_unattributed_credit(&self) -> bool {
        let credits = self.iter_lots_with_pending_credits().filter_map(|lot| lot.compute_credit());
        self.summary.funds.pending_credit > credits.sum()
    }

    /// Iterates over the closed lots that still retain a trade identifier.
    pub fn iter_closed_lots(&self) -> impl Iterator<Item = Lot> {
        let closed_count = self.summary.closed_record_count as usize;
        let mut records = self.iter_pages(0).flatten().take(closed_count).peekable();
        std::iter::from_fn(move || {
            let first = records.find(|record| record::has_trade_id(record))?;
            Some(record::decode_lot(first, &mut records))
        })
    }

    pub fn compute_exposure(&self, market: &MarketView) -> Exposure {
        let mut exposure = Exposure::default();
        if !market.has_only_class_risk() {
            exposure.add_positions(market, self.iter_positions());
            return exposure;
        }
        let mut pages = self.iter_range(self.get_position_indexes()).peekable();
        while let Some(records) = pages.next() {
            market.prefetch_quotes(records.iter().map(|record| record::get_position(record).0));
            // Two records share a cache line.
            let next_records = pages.peek().copied().unwrap_or_default().iter().step_by(2);
            next_records.for_each(|record| prefetch(&record[0]));
            let lots = records.iter().filter(|record| record::has_position(record));
            exposure.add_positions(market, lots.map(record::get_position));
        }
        exposure
    }

    /// Returns whether the sums of `trades`, which are instruments and quantities, move each of their
    /// positions toward 0, and not past it.
    pub fn is_reduced_by(&self, trades: impl IntoIterator<Item = (u32, i64)>) -> bool {
        let trades = sum_positions(trades.into_iter());
        let mut positions = vec![0; trades.len()];
        for (instrument, quantity) in self.iter_positions() {
            if let Ok(index) = trades.binary_search_by_key(&instrument, |trade| trade.0) {
                positions[index] += quantity;
            }
        }
        let mut pairs = trades.iter().zip(positions);
        !trades.is_empty()
            && pairs.all(|(&(_, size), position)| -position * size.signum() >= size.abs())
    }

    /// Returns the lots of `trade_id`, also if they are closed, each with the index of its record. They
    /// are fewer than their [`Lot::leg_count`] if netting has replaced the first ones.
    pub fn find_lots(&self, trade_id: &Name) -> Vec<(usize, Lot)> {
        self.add_later_legs(self.find_lot_before(trade_id, self.record_count))
    }

    /// Like [`Self::find_lots`], for a `trade_id` that the complete trade table lacks at `now`.
    pub fn find_unretained_lots(&self, trade_id: &Name, now: Timestamp) -> Vec<(usize, Lot)> {
        let end = self.summary.shortcuts.find_retained_index(now);
        self.add_later_legs(self.find_lot_before(trade_id, end.unwrap_or(self.record_count)))
    }

    fn add_later_legs(&self, first: Option<(usize, Lot)>) -> Vec<(usize, Lot)> {
        let Some((first_index, first)) = first else { return Vec::new() };
        let heads = (first_index..).zip(self.iter_pages(first_index).flatten());
        let lots = heads.filter(|(_, head)| record::has_trade_id(head)).map(|(index, head)| {
            let mut following = self.iter_pages(index + 1).flatten().peekable();
            (index, record::decode_lot(head, &mut following))
        });
        let legs = lots.take(first.leg_count.into());
        legs.take_while(|(_, lot)| lot.trade_id == first.trade_id).collect()
    }

    /// No lot has records on both sides of the index `end`.
    fn find_lot_before(&self, trade_id: &Name, end: usize) -> Option<(usize, Lot)> {
        let trade_id = Some(trade_id.clone());
        let (probe, mut expected) = (Lot::new(0, 0, Decimal::ZERO, trade_id), Vec::new());
        record::append_lot(&mut expected, &probe);
        let is_match = |record: &Record, offset: usize| match offset {
            0 => record::has_same_id_prefix(record, &expected[0]),
            _ => record::has_same_text(record, &expected[offset]),
        };
        // Every lot may be a candidate, so its records must be reached in constant time.
        let pages = Vec::from_iter(self.iter_range(0..end));
        let get_record = |index: usize| &pages[index / RECORDS_PER_PAGE][index % RECORDS_PER_PAGE];
        let (distance, mut start) = (expected.len() - 1, 0);
        pages.iter().find_map(|&records| {
            let indexed = (start..).zip(records);
            start += records.len();
            // Identifiers tend to differ at their end, which is in a lot's last record.
            indexed.filter(|(_, record)| is_match(record, distance)).find_map(|(index, _)| {
                let first = index.checked_sub(distance).filter(|first| {
                    (0..distance).all(|offset| is_match(get_record(first + offset), offset))
                })?;
                let mut records = (first..end).map(get_record).peekable();
                let head = records.next().filter(|head| record::has_trade_id(head))?;
                let lot = record::decode_lot(head, &mut records);
                (lot.trade_id == probe.trade_id).then_some((first, lot))
            })
        })
    }

    /// Returns whether the lot at `record_index` was closed out or ported.
    pub fn is_closed(&self, record_index: usize) -> bool {
        record_index < self.summary.closed_record_count as usize
    }

    /// Returns the number of first records that release 0.1 wrote. Only its books have marks.
    pub fn get_migrated_record_count(&self, market: &MarketView) -> usize {
        if market.header.mark_count > 0 { self.summary.imported_record_count as usize } else { 0 }
    }

    /// Returns how many of the first open lots release 0.1 wrote.
    pub fn count_migrated_lots(&self, market: &MarketView) -> usize {
        let indexes =
            self.summary.closed_record_count as usize..self.get_migrated_record_count(market);
        self.iter_open_records().take(indexes.len()).filter(|record| record::is_lot(record)).count()
    }

    /// Marks the lots of `trade_id` as cancelled. They keep their identifier.
    pub fn mark_cancelled(&mut self, trade_id: &Name) {
        for (index, lot) in self.find_lots(trade_id) {
            let kind = record::encode_cancelled_kind(lot.leg_count);
            self.object.write_at(index * RECORD_BYTES + LOT_KIND_OFFSET, &[kind]);
        }
    }

    /// Makes the lots of `trade_id` anonymous, so that other lots can have their identifier.
    pub fn remove_trade_id(&mut self, trade_id: &Name) {
        for (index, _) in self.find_lots(trade_id) {
            self.object.write_at(index * RECORD_BYTES + KIND_OFFSET, &[KIND_WITHOUT_ID]);
        }
    }

    /// Returns the fewest lots that have the same positions, at market prices.
    pub fn list_netted_lots(&self, market: &MarketView) -> Vec<Lot> {
        create_netted_lots(self.iter_positions(), market)
    }

    /// Ends all positions without rewriting their lots.
    pub fn close_lots(&mut self) {
        self.summary.closed_record_count = self.record_count as u32;
        self.request_netting();
    }

    /// Lets the next write net a large portfolio, even if it has not grown since its last netting.
    pub fn request_netting(&mut self) {
        self.summary.netting_record_count = NETTING_RECORD_COUNT as u32;
    }

    /// Appends `lots`, for which the caller has checked the space, and stores the summary.
    pub fn write_changes(
        &mut self,
        mut funds: Funds,
        lots: &[Lot],
        market: &MarketView,
        now: Timestamp,
        revision: Revision,
    ) {
        let closing_lots = self.close_expired_positions(market, lots, &mut funds);
        self.summary.funds = funds;
        if self.summary.imported_expiry == Timestamp(0) {
            self.summary.imported_expiry = now + TRADE_RETENTION;
        }
        let mut records = Vec::new();
        lots.iter().chain(&closing_lots).for_each(|lot| record::append_lot(&mut records, lot));
        let record_count = self.record_count + records.len();
        if record_count >= self.summary.netting_record_count as usize
            || record_count > MAX_RECORD_COUNT
        {
            let mut all_records = self.copy_records();
            all_records.append(&mut records);
            records =
                net_records(&all_records, &mut self.summary, market, now, SPARED_RECORD_COUNT);
            self.record_count = 0;
        }
        self.object.resize(self.record_count * RECORD_BYTES);
        self.object.append(records.as_flattened());
        self.record_count += records.len();
        let imported_count = self.summary.imported_record_count as usize;
        if revision.has_position_subtotals()
            && self.summary.shortcuts.is_subtotal_due(self.record_count, imported_count)
        {
            self.append_subtotal(now);
        }
        self.object.append(&self.summary.encode());
    }

    /// Appends a subtotal, unless it would take space that lots may need.
    fn append_subtotal(&mut self, now: Timestamp) {
        let positions = sum_positions(self.iter_positions());
        let end = self.record_count + positions.len();
        if end >= NETTING_RECORD_COUNT {
            return self.summary.shortcuts.postpone_subtotal();
        }
        let records = Vec::from_iter(positions.into_iter().map(record::create_subtotal));
        self.object.append(records.as_flattened());
        self.summary.shortcuts.add_subtotal(self.record_count..end, now);
        self.record_count = end;
    }
}

#[inline]
fn is_live_lot(record: &Record, market: &MarketView) -> bool {
    record::is_lot(record) && !market.is_expired(record::get_position(record).0)
}
