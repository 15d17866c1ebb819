//! Generated operations. Most succeed on the generated state, and a few are too large to.

use selex_service::ClientId;

use super::StateGenerator;
use super::random::{Random, Stream};
use crate::{Operation, PRICE_PUBLISHER_CLIENT, PriceUpdate, get_clearing_house_client};

const PRICES_PER_UPDATE: u32 = 100;
const OVERSIZED_PERCENT: u64 = 4;
const OVERSIZED_QUANTITY: i64 = 10_000_000_000;
const OVERSIZED_WITHDRAWAL: i64 = 1_000_000_000_000_000;

/// A kind of operation in a workload, with the portfolios that it names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TrafficKind {
    GetMargin(u64),
    CheckOrder(u64),
    BookTrade(u64),
    AdjustCollateral(u64),
    TransferPosition { source: u64, destination: u64 },
    GetGroupMargin(Vec<u64>),
    UpdatePrices,
}

impl StateGenerator {
    /// Returns an operation of `kind` and the client that sends it: the portfolio's owner, a
    /// clearing-house identity for several portfolios, or the price publisher.
    ///
    /// `nonce` seeds the parameters and is a trade's identifier, so each request needs its own.
    /// Pass it to [`Operation::encode_with_nonce`] too.
    pub fn generate_operation(&self, kind: TrafficKind, nonce: u64) -> (ClientId, Operation) {
        let mut random = self.create_random(Stream::Traffic, nonce);
        let client = match kind {
            TrafficKind::GetMargin(portfolio)
            | TrafficKind::CheckOrder(portfolio)
            | TrafficKind::BookTrade(portfolio)
            | TrafficKind::AdjustCollateral(portfolio) => self.description().get_owner(portfolio),
            TrafficKind::TransferPosition { .. } | TrafficKind::GetGroupMargin(_) => {
                get_clearing_house_client(random.draw_word() as u32)
            }
            TrafficKind::UpdatePrices => PRICE_PUBLISHER_CLIENT,
        };
        (client, self.draw_operation(&mut random, kind, nonce))
    }

    fn draw_operation(&self, random: &mut Random, kind: TrafficKind, trade_id: u64) -> Operation {
        let is_oversized = random.draw_chance(OVERSIZED_PERCENT);
        let instrument = self.draw_instrument(random);
        let size = if is_oversized { OVERSIZED_QUANTITY } else { random.draw_in(1..=100) };
        let quantity = size * random.draw_sign();
        match kind {
            TrafficKind::GetMargin(portfolio) => Operation::GetMargin { portfolio },
            TrafficKind::CheckOrder(portfolio) => {
                Operation::CheckOrder { portfolio, instrument, quantity }
            }
            TrafficKind::BookTrade(portfolio) => {
                let price = self.draw_price(random, instrument);
                Operation::BookTrade { portfolio, trade_id, instrument, quantity, price }
            }
            TrafficKind::AdjustCollateral(portfolio) => {
                let amount = random.draw_in(-500_000..=1_000_000);
                let amount = if is_oversized { -OVERSIZED_WITHDRAWAL } else { amount };
                Operation::AdjustCollateral { portfolio, amount }
            }
            TrafficKind::TransferPosition { source, destination } => {
                let index = random.draw_index(self.get_lot_count(source));
                let lot = self.generate_lot(self.create_random(Stream::Lots, source), index);
                let quantity = (size / 10 + 1) * lot.quantity.signum();
                let instrument = lot.instrument;
                Operation::TransferPosition { source, destination, instrument, quantity }
            }
            TrafficKind::GetGroupMargin(portfolios) => Operation::GetGroupMargin { portfolios },
            TrafficKind::UpdatePrices => {
                Operation::UpdatePrices { prices: self.draw_prices(random) }
            }
        }
    }

    /// Returns new prices for distinct instruments: one from each of equal ranges of them.
    fn draw_prices(&self, random: &mut Random) -> Vec<PriceUpdate> {
        let instrument_count = self.description().instrument_count;
        let price_count = PRICES_PER_UPDATE.min(instrument_count);
        let range_length = instrument_count / price_count;
        let draw_update = |index| {
            let instrument = index * range_length + random.draw_index(range_length.into()) as u32;
            PriceUpdate { instrument, price: self.draw_price(random, instrument) }
        };
        (0..price_count).map(draw_update).collect()
    }
}
