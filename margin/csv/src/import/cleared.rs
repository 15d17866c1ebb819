//! Matches the two sides of each cleared trade. They are sorted with the lots, under keys above those
//! of all portfolios, so that the memory does not grow with the positions.

use std::hash::BuildHasher;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::FixedState;
use selex_margin::{Decimal, Lot, Name};
use selex_types::ObjectId;

use super::sort::{Group, RunBuilder};

const FIRST_KEY: u64 = 1 << u32::BITS;
const KEY_COUNT: u64 = 4_096;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ClearedSide {
    pub portfolio_index: u32,
    /// The objects of both portfolios, in ascending order.
    pair: [ObjectId; 2],
    pub trade_id: Name,
    instrument: u32,
    quantity: i64,
    price: Decimal,
}

/// `pair` has the objects of the lot's portfolio and of its counterparty.
pub(super) fn add_cleared_side(
    portfolio_index: u32,
    mut pair: [ObjectId; 2],
    lot: &Lot,
    run: &mut RunBuilder,
) {
    let &Lot { instrument, quantity, price, trade_id: Some(ref trade_id), .. } = lot else {
        return;
    };
    pair.sort_unstable();
    let key = FIRST_KEY + FixedState::default().hash_one((pair, trade_id)) % KEY_COUNT;
    let trade_id = trade_id.clone();
    run.add_row(key, &ClearedSide { portfolio_index, pair, trade_id, instrument, quantity, price });
}

/// Returns one side of each trade in `group` that does not consist of two opposite ones.
pub(super) fn list_unmatched_sides(group: Group) -> Vec<ClearedSide> {
    let mut sides: Vec<ClearedSide> = group.decode_rows(std::convert::identity);
    sides.sort_by(|left, right| (left.pair, &left.trade_id).cmp(&(right.pair, &right.trade_id)));
    let (mut sides, mut unmatched) = (sides.into_iter().peekable(), Vec::new());
    while let Some(side) = sides.next() {
        let other = sides.next_if(|it| (it.pair, &it.trade_id) == (side.pair, &side.trade_id));
        let is_opposite = |other: ClearedSide| {
            other.portfolio_index != side.portfolio_index
                && (other.instrument, -other.quantity, other.price)
                    == (side.instrument, side.quantity, side.price)
        };
        if !other.is_some_and(is_opposite) {
            unmatched.push(side);
        }
    }
    unmatched
}
