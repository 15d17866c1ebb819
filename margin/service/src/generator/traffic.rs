//! Generated operations. Most succeed on the generated state, and a few are too large to.

use selex_service::ClientId;

use super::StateGenerator;
use super::random::{Random, Stream};
use crate::{Name, Operation, PRICE_PUBLISHER_CLIENT, PriceUpdate, get_clearing_house_client};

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
    /// A trade that is always too large for any portfolio, or never.
    BookSizedTrade {
        portfolio: u64,
        is_oversized: bool,
    },
    AdjustCollateral(u64),
    TransferPosition {
        source: u64,
        destination: u64,
    },
    GetGroupMargin(Vec<u64>),
    UpdatePrices,
}

impl StateGenerator {
    /// Returns an operation of `kind` and the client that sends it: the portfolio's owner, a
    /// clearing-house identity for a deposit or for several portfolios, or the price publisher.
    ///
    /// `nonce` seeds the parameters and is a trade's identifier, so each request needs its own.
    /// Pass it to [`Operation::encode_with_nonce`] too.
    pub fn generate_operation(&self, kind: TrafficKind, nonce: u64) -> (ClientId, Operation) {
        let mut random = self.create_random(Stream::Traffic, nonce);
        let clearing_house = get_clearing_house_client(random.draw_word() as u32);
        let operation = self.draw_operation(&mut random, &kind, nonce);
        let client = match kind {
            _ if operation.is_deposit() => clearing_house,
            TrafficKind::GetMargin(portfolio)
            | TrafficKind::CheckOrder(portfolio)
            | TrafficKind::BookTrade(portfolio)
            | TrafficKind::BookSizedTrade { portfolio, .. }
            | TrafficKind::AdjustCollateral(portfolio) => self.description().get_owner(portfolio),
            TrafficKind::TransferPosition { .. } | TrafficKind::GetGroupMargin(_) => clearing_house,
            TrafficKind::UpdatePrices => PRICE_PUBLISHER_CLIENT,
        };
        (client, operation)
    }

    fn draw_operation(&self, random: &mut Random, kind: &TrafficKind, nonce: u64) -> Operation {
        let is_oversized = match *kind {
            TrafficKind::BookSizedTrade { is_oversized, .. } => is_oversized,
            _ => random.draw_chance(OVERSIZED_PERCENT),
        };
        let index = self.draw_instrument(random);
        let instrument = Name::Number(index.into());
        let size = if is_oversized { OVERSIZED_QUANTITY } else { random.draw_in(1..=100) };
        let quantity = size * random.draw_sign();
        match *kind {
            TrafficKind::GetMargin(portfolio) => {
                Operation::GetMargin { portfolio: portfolio.into() }
            }
            TrafficKind::CheckOrder(portfolio) => Operation::CheckOrder {
                portfolio: portfolio.into(),
                instrument,
                quantity,
                price: None,
            },
            TrafficKind::BookTrade(portfolio) | TrafficKind::BookSizedTrade { portfolio, .. } => {
                Operation::BookTrade {
                    portfolio: portfolio.into(),
                    trade_id: nonce.into(),
                    instrument,
                    quantity,
                    price: self.draw_price(random, index),
                    order_id: None,
                    confirm: false,
                }
            }
            TrafficKind::AdjustCollateral(portfolio) => {
                let amount = random.draw_in(-500_000..=1_000_000);
                let amount = if is_oversized { -OVERSIZED_WITHDRAWAL } else { amount };
                Operation::AdjustCollateral { portfolio: portfolio.into(), amount: amount.into() }
            }
            TrafficKind::TransferPosition { source, destination } => {
                let index = random.draw_index(self.get_lot_count(source));
                let lot = self.generate_lot(self.create_random(Stream::Lots, source), index);
                Operation::TransferPosition {
                    source: source.into(),
                    destination: destination.into(),
                    instrument: Name::Number(lot.instrument.into()),
                    quantity: (size / 10 + 1) * lot.quantity.signum(),
                }
            }
            TrafficKind::GetGroupMargin(ref portfolios) => Operation::GetGroupMargin {
                portfolios: portfolios.iter().copied().map(Name::Number).collect(),
            },
            TrafficKind::UpdatePrices => {
                Operation::UpdatePrices { prices: self.draw_prices(random), confirm: false }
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
            let price = self.draw_price(random, instrument);
            PriceUpdate { instrument: Name::Number(instrument.into()), price }
        };
        (0..price_count).map(draw_update).collect()
    }
}
