//! Matches the two sides of each cleared trade. They are sorted with the lots, under keys above those
//! of all portfolios, so that the memory does not grow with the positions.

use std::hash::{BuildHasher, Hash};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::FixedState;
use selex_margin::{Decimal, Lot, Name};
use selex_types::ObjectId;

use super::sort::{Group, RunBuilder};

const FIRST_KEY: u64 = 1 << u32::BITS;
const KEY_COUNT: u64 = 4_096;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct ClearedSide {
    pub portfolio_index: u32,
    /// The objects of both portfolios, in ascending order.
    pair: [ObjectId; 2],
    pub trade_id: Option<Name>,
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
    let &Lot { instrument, quantity, price, ref trade_id, .. } = lot;
    pair.sort_unstable();
    let (trade_id, price) = (trade_id.clone(), price.normalize());
    let side = ClearedSide { portfolio_index, pair, trade_id, instrument, quantity, price };
    let key = FIRST_KEY + FixedState::default().hash_one(side.get_trade_key()) % KEY_COUNT;
    run.add_row(key, &side);
}

impl ClearedSide {
    /// The sides without a `trade_id` count as one trade if they have the same instrument and price.
    fn get_trade_key(&self) -> impl Ord + Hash {
        let price = (self.price.get_mantissa(), self.price.get_scale());
        (self.pair, &self.trade_id, self.instrument, price)
    }
}

/// Returns one side of each trade in `group` whose two portfolios do not have opposite quantities.
pub(super) fn list_unmatched_sides(group: Group) -> Vec<ClearedSide> {
    let mut sides: Vec<ClearedSide> = group.decode_rows(std::convert::identity);
    sides.sort_by(|left, right| left.get_trade_key().cmp(&right.get_trade_key()));
    let is_unmatched = |sides: &&[ClearedSide]| {
        sides.iter().all(|side| side.portfolio_index == sides[0].portfolio_index)
            || sides.iter().map(|side| i128::from(side.quantity)).sum::<i128>() != 0
    };
    let trades = sides.chunk_by(|left, right| left.get_trade_key() == right.get_trade_key());
    trades.filter(is_unmatched).map(|sides| sides[0].clone()).collect()
}
