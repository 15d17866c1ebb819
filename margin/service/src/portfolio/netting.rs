//! Netting, which bounds a portfolio's size. It changes no position and no balance.

use selex_service::Timestamp;

use super::record::{self, Record};
use super::summary::Summary;
use crate::limits::{MAX_QUANTITY, NETTING_RECORD_COUNT};
use crate::{Lot, MarketView};

/// Netting rewrites the whole object, so at least this many records are appended between two.
const MIN_INTERVAL_RECORD_COUNT: usize = 8_192;

/// Returns the sum of `positions` for each instrument where it is not 0, by instrument.
pub(crate) fn sum_positions(positions: impl Iterator<Item = (u32, i64)>) -> Vec<(u32, i64)> {
    let mut positions: Vec<(u32, i64)> = positions.collect();
    positions.sort_unstable_by_key(|&(instrument, _)| instrument);
    let groups = positions.chunk_by(|left, right| left.0 == right.0);
    let sums = groups.map(|group| (group[0].0, group.iter().map(|&(_, quantity)| quantity).sum()));
    sums.filter(|&(_, sum)| sum != 0).collect()
}

/// Returns the fewest lots that have the sums of `positions`, at market prices.
pub(super) fn create_netted_lots(
    positions: impl Iterator<Item = (u32, i64)>,
    market: &MarketView,
) -> Vec<Lot> {
    let mut lots = Vec::new();
    for (instrument, mut remaining) in sum_positions(positions) {
        while remaining != 0 {
            let quantity = remaining.clamp(-MAX_QUANTITY, MAX_QUANTITY);
            let price = market.compute_price(instrument);
            lots.push(Lot::new(instrument, quantity, price, None));
            remaining -= quantity;
        }
    }
    lots
}

/// Returns the records that replace `records`, and adjusts the counts of `summary` to them.
/// The newest `spared_count` stay as they are, if the others free enough space.
pub(super) fn net_records(
    records: &[Record],
    summary: &mut Summary,
    market: &MarketView,
    now: Timestamp,
    spared_count: usize,
) -> Vec<Record> {
    let closed_end = summary.closed_record_count as usize;
    let protected_end =
        if now < summary.imported_expiry { summary.imported_record_count as usize } else { 0 };
    let (mut output, mut closed_count, mut open_lots) = (Vec::new(), 0, Vec::new());
    let mut index = 0;
    for lot in records.chunk_by(|_, next| !record::has_position(next)) {
        if index < protected_end && record::has_trade_id(&lot[0]) {
            output.extend_from_slice(lot);
            closed_count += if index < closed_end { lot.len() } else { 0 };
        } else if index >= closed_end && record::is_lot(&lot[0]) {
            open_lots.push((index, lot));
        }
        index += lot.len();
    }
    summary.closed_record_count = closed_count as u32;
    summary.imported_record_count = output.len() as u32;

    let net_lots_before = |end: usize| {
        let (older, newer) = open_lots.split_at(open_lots.partition_point(|lot| lot.0 < end));
        let positions = older.iter().map(|(_, lot)| record::get_position(&lot[0]));
        let mut netted = Vec::new();
        for lot in create_netted_lots(positions, market) {
            record::append_lot(&mut netted, &lot);
        }
        newer.iter().for_each(|(_, lot)| netted.extend_from_slice(lot));
        netted
    };
    let mut netted = net_lots_before(records.len().saturating_sub(spared_count));
    if output.len() + netted.len() + MIN_INTERVAL_RECORD_COUNT > NETTING_RECORD_COUNT {
        netted = net_lots_before(records.len());
    }
    summary.shortcuts.adjust_to_netting(records, output.len()..output.len() + netted.len());
    output.append(&mut netted);
    summary.netting_record_count =
        NETTING_RECORD_COUNT.max(output.len() + MIN_INTERVAL_RECORD_COUNT) as u32;
    output
}
