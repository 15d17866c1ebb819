//! Generated market data and portfolios.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_service::{ClientId, Object, ObjectId, Timestamp};
use selex_types::{
    ClientTemplate,
    limits::{MAX_CLIENT_COUNT, MAX_DATASET_BYTES},
};
use serde::{Deserialize, Serialize};

use super::random::{Random, Stream};
use crate::error::check_range;
use crate::limits::{
    MAX_ARRAY_SCENARIO_COUNT, MAX_INSTRUMENT_COUNT, RISK_CLASS_COUNT, SCENARIO_COUNT,
};
use crate::owner_index::{count_initial_shards, encode_shard};
use crate::portfolio::{RECORD_BYTES, encode_settled_portfolio};
use crate::{
    COMPLETION_MARKER, Decimal, FIRST_FIRM_CLIENT, Instrument, Lot, MARKET_OBJECT, MarginError,
    MarketData, MarketView, Name, ROLE_TRADE_SOURCE, RiskClass, create_completion_marker,
    get_firm_client, list_standard_clients,
};

const MAX_PORTFOLIO_BYTES: u64 = 4 << 20;
/// The size of a generated portfolio's summary, in records.
const SUMMARY_RECORD_COUNT: u64 = 3;
const MAX_PORTFOLIO_COUNT: u64 = u32::MAX as u64;
/// The index of a firm has space for this many numbers of any length.
const MAX_PORTFOLIO_COUNT_PER_FIRM: u64 = 10_000_000;
/// Collateral beyond the proportional cushion, so that small portfolios can trade too.
const BASE_COLLATERAL: i128 = 100_000_000;
/// This share of portfolios starts with no excess, so that small trades are rejected too.
const UNCUSHIONED_PERCENT: u64 = 2;

/// Determines a generated state: portfolios 0 to `portfolio_count - 1`, and the market data.
#[derive(
    Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct StateDescription {
    pub seed: u64,
    pub firm_count: u32,
    pub portfolio_count: u64,
    pub instrument_count: u32,
    /// The arithmetic mean of the sizes, before they are capped at 4 MiB.
    pub portfolio_bytes_mean: u64,
    /// The shape of the log-normal sizes. 0 gives equal sizes.
    pub portfolio_bytes_sigma: f64,
    /// The length of each instrument's risk array. With 0 there are none.
    #[serde(default)]
    pub scenario_count: u32,
    /// The weight of every firm, which scales its quotas. It is at least 1.
    #[serde(default)]
    pub firm_weight: u16,
}

impl StateDescription {
    pub fn validate(&self) -> Result<(), MarginError> {
        let max_firm_count = MAX_CLIENT_COUNT as u32 - FIRST_FIRM_CLIENT.0;
        check_range("firm_count", self.firm_count, 1..=max_firm_count)?;
        let max_count =
            MAX_PORTFOLIO_COUNT.min(u64::from(self.firm_count) * MAX_PORTFOLIO_COUNT_PER_FIRM);
        check_range("portfolio_count", self.portfolio_count, 0..=max_count)?;
        check_range("instrument_count", self.instrument_count, 1..=MAX_INSTRUMENT_COUNT)?;
        check_range("portfolio_bytes_mean", self.portfolio_bytes_mean, 1..=MAX_PORTFOLIO_BYTES)?;
        if self.scenario_count > 0 {
            check_range("scenario_count", self.scenario_count, 2..=MAX_ARRAY_SCENARIO_COUNT)?;
            // An array's padding, name and index entry take under 128 bytes.
            let max_count = MAX_DATASET_BYTES / (4 * u64::from(self.scenario_count) + 128);
            check_range("instrument_count", self.instrument_count.into(), 1..=max_count)?;
        }
        check_range("portfolio_bytes_sigma", self.portfolio_bytes_sigma, 0.0..=10.0)
    }

    /// Returns the standard clients. The firms are trade sources, since they send `book_trade`.
    pub fn list_clients(&self) -> Vec<ClientTemplate> {
        let mut clients = list_standard_clients(self.firm_count);
        let firms = clients.iter_mut().filter(|client| client.id >= FIRST_FIRM_CLIENT);
        for firm in firms {
            firm.roles |= ROLE_TRADE_SOURCE;
            firm.weight = self.firm_weight.max(firm.weight);
        }
        clients
    }

    /// Returns the firm that owns generated `portfolio`.
    pub fn get_owner(&self, portfolio: u64) -> ClientId {
        get_firm_client((portfolio % u64::from(self.firm_count)) as u32)
    }

    /// Returns the number of index shards of firm number `firm`.
    fn count_index_shards(&self, firm: u32) -> u8 {
        let later_count = self.portfolio_count.saturating_sub(firm.into());
        count_initial_shards(later_count.div_ceil(self.firm_count.into()))
    }

    /// Returns the firm's number and the shard, if the state has the owner index `object`.
    fn find_index_shard(&self, object: ObjectId) -> Option<(u32, u8)> {
        let (owner, shard) = object.split_owner_index()?;
        let firm = owner.0.checked_sub(FIRST_FIRM_CLIENT.0).filter(|&it| it < self.firm_count)?;
        (shard < self.count_index_shards(firm)).then_some((firm, shard))
    }
}

#[derive(Clone, Debug)]
pub struct StateGenerator {
    description: StateDescription,
    market: MarketData,
    market_object: Object,
    /// The initial prices again, compactly, since every lot needs one.
    prices: Vec<i32>,
}

impl StateGenerator {
    pub fn new(description: StateDescription) -> Result<Self, MarginError> {
        description.validate()?;
        let market = generate_market(&description);
        let market_object = Object::from_bytes(market.encode()?).expect("encode checks the size");
        let prices = market.instruments.iter().map(|listed| listed.price.get_mantissa() as i32);
        Ok(Self { description, prices: prices.collect(), market, market_object })
    }

    pub fn description(&self) -> &StateDescription {
        &self.description
    }

    pub fn market(&self) -> &MarketData {
        &self.market
    }

    /// Iterates over the market-data object, all portfolios and their index.
    pub fn iter_object_ids(&self) -> impl Iterator<Item = ObjectId> + Send + use<> {
        let description = self.description;
        let shards = (0..description.firm_count).flat_map(move |firm| {
            let shards = 0..description.count_index_shards(firm);
            shards.map(move |shard| ObjectId::owner_index(get_firm_client(firm), shard))
        });
        let portfolios = (0..description.portfolio_count).map(ObjectId);
        [MARKET_OBJECT].into_iter().chain(portfolios).chain(shards).chain([COMPLETION_MARKER])
    }

    /// Returns the initial contents of `object`, or `None` if the state does not have it.
    pub fn generate_object(&self, object: ObjectId) -> Option<Object> {
        if object == MARKET_OBJECT {
            return Some(self.market_object.clone());
        }
        if object == COMPLETION_MARKER {
            return Some(create_completion_marker());
        }
        let StateDescription { firm_count, portfolio_count, .. } = self.description;
        if let Some((firm, shard)) = self.description.find_index_shard(object) {
            let portfolios = (u64::from(firm)..portfolio_count).step_by(firm_count as usize);
            let shard_count = self.description.count_index_shards(firm);
            let names = portfolios.skip(shard.into()).step_by(shard_count.into());
            return Some(encode_shard(get_firm_client(firm), names).expect("the count is valid"));
        }
        let bytes = (object.0 < portfolio_count).then(|| self.generate_portfolio(object.0))?;
        Some(Object::from_bytes(bytes).expect("generated objects are within the size limit"))
    }

    /// Returns the size of `portfolio`'s object without generating it.
    pub fn get_portfolio_bytes(&self, portfolio: u64) -> u64 {
        (self.get_lot_count(portfolio) + SUMMARY_RECORD_COUNT) * RECORD_BYTES as u64
    }

    fn generate_portfolio(&self, portfolio: u64) -> Bytes {
        let lots_random = self.create_random(Stream::Lots, portfolio);
        let indexes = 0..self.get_lot_count(portfolio) as usize;
        let lots = indexes.map(|index| self.generate_lot(lots_random, index as u64));
        let mut random = self.create_random(Stream::Collateral, portfolio);
        let choose_collateral = |requirement| {
            if random.draw_chance(UNCUSHIONED_PERCENT) {
                return requirement;
            }
            requirement + requirement * i128::from(random.draw_in(25..=100)) / 100 + BASE_COLLATERAL
        };
        let market = MarketView::new(&self.market_object).expect("generated market data is valid");
        let owner = self.description.get_owner(portfolio);
        encode_settled_portfolio(portfolio.into(), owner, lots, &market, choose_collateral)
            .expect("generated quantities and prices are small")
    }

    pub(super) fn get_lot_count(&self, portfolio: u64) -> u64 {
        let sigma = self.description.portfolio_bytes_sigma;
        let normal = self.create_random(Stream::Size, portfolio).draw_normal();
        let factor = libm::exp(sigma * normal - sigma * sigma / 2.0);
        let byte_count = self.description.portfolio_bytes_mean as f64 * factor;
        let record_count = libm::round(byte_count / RECORD_BYTES as f64) as u64;
        let max_record_count = MAX_PORTFOLIO_BYTES / RECORD_BYTES as u64;
        record_count.clamp(SUMMARY_RECORD_COUNT + 1, max_record_count) - SUMMARY_RECORD_COUNT
    }

    /// All of a portfolio's lots in one instrument have the same sign, so any one of them shows a
    /// position that can be transferred.
    #[inline]
    pub(super) fn generate_lot(&self, lots_random: Random, index: u64) -> Lot {
        let mut random = lots_random.derive_child(index);
        let instrument = self.draw_instrument(&mut random);
        let sign = lots_random.derive_child(!u64::from(instrument)).draw_sign();
        let quantity = sign * random.draw_in(1_000..=10_000);
        Lot::new(instrument, quantity, self.draw_price(&mut random, instrument), None)
    }

    pub(super) fn create_random(&self, stream: Stream, index: u64) -> Random {
        Random::new(self.description.seed, stream, index)
    }

    #[inline]
    pub(super) fn draw_instrument(&self, random: &mut Random) -> u32 {
        random.draw_index(self.description.instrument_count.into()) as u32
    }

    /// Returns a price within 2% of the instrument's initial one.
    #[inline]
    pub(super) fn draw_price(&self, random: &mut Random, instrument: u32) -> Decimal {
        (i64::from(self.prices[instrument as usize]) * random.draw_in(980..=1020) / 1000).into()
    }
}

/// Scenarios come in opposite pairs, so that both long and short positions have a loss.
fn generate_market(description: &StateDescription) -> MarketData {
    let mut random = Random::new(description.seed, Stream::Market, 0);
    let generate_class = |index| {
        let (range, mut shocks) = (random.draw_in(500..=2_000), [0; SCENARIO_COUNT]);
        for pair in shocks.as_chunks_mut().0 {
            let shock = random.draw_in(-range..=range) as i16;
            *pair = [shock, -shock];
        }
        RiskClass { name: Name::Number(index), shocks, offset_group: None, price_band_bp: None }
    };
    let risk_classes = (0..RISK_CLASS_COUNT as u64).map(generate_class).collect();
    let instruments = (0..description.instrument_count).map(|index| {
        let price = random.draw_in(1_000..=50_000).into();
        let risk_class = random.draw_index(RISK_CLASS_COUNT as u64) as u8;
        Instrument::new(Name::Number(index.into()), price, risk_class)
    });
    let instruments = instruments.collect();
    MarketData {
        price_version: 0,
        price_time: Timestamp(0),
        currency: None,
        risk_classes,
        instruments,
    }
}
