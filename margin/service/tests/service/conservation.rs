//! The rule of the book, over random sequences: only a deposit, a withdrawal or a trade with a side
//! outside the book changes a net position, or the book's value at fixed prices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proptest::prelude::*;
use selex_margin::*;
use selex_service::{Caller, Revision};

use crate::fixture::*;
use crate::requests::{Request, create_book, generate_request};

/// The decimals of prices and values in [`Totals`].
const SCALE: u8 = 12;

/// The instrument, the quantity and the price of a trade.
type Terms = (Name, i64, Decimal);

/// The book's value at any prices is `cash` plus the value of `positions`.
#[derive(Debug, Default, PartialEq)]
struct Totals {
    cash: i128,
    positions: BTreeMap<Name, i64>,
}

impl Totals {
    fn compute(fixture: &Fixture) -> Self {
        let (mut totals, market) = (Self::default(), fixture.view_market());
        for portfolio in fixture.list_portfolios() {
            totals.cash +=
                convert_fixed(portfolio.collateral) - convert_fixed(portfolio.settled_profit);
            for Lot { instrument, quantity, price, .. } in portfolio.lots {
                totals
                    .add_trade(&market, (market.get_instrument(instrument).name, quantity, price));
            }
        }
        totals
    }

    fn add_trade(&mut self, market: &MarketView, (instrument, quantity, price): Terms) {
        self.cash -= compute_value(market, &instrument, quantity, Some(price));
        *self.positions.entry(instrument).or_default() += quantity;
        self.positions.retain(|_, position| *position != 0);
    }
}

fn convert_fixed(number: Decimal) -> i128 {
    number.rescale(SCALE).unwrap().get_mantissa()
}

/// `price` defaults to the market's.
fn compute_value(market: &MarketView, name: &Name, quantity: i64, price: Option<Decimal>) -> i128 {
    let instrument = market.get_instrument(market.find_instrument(name).unwrap());
    let multiplier = instrument.multiplier.rescale(0).unwrap().get_mantissa();
    i128::from(quantity) * multiplier * convert_fixed(price.unwrap_or(instrument.price))
}

/// The totals that the exceptions to the rule lead to.
struct Model {
    totals: Totals,
    /// The trades of `book_trade` that stand, by portfolio and identifier.
    one_sided_trades: BTreeMap<(Name, Name), Terms>,
}

impl Model {
    fn apply_operation(&mut self, market: &MarketView, caller: Caller, operation: Operation) {
        let (portfolio, counterparty, trade_id, correction) = match operation {
            Operation::AdjustCollateral { amount, .. } => {
                assert!(amount.get_mantissa() <= 0 || caller.roles & ROLE_CLEARING_HOUSE != 0);
                self.totals.cash += convert_fixed(amount);
                return;
            }
            Operation::BookTrade { portfolio, trade_id, instrument, quantity, price, .. } => {
                assert_ne!(caller.roles & (ROLE_TRADE_SOURCE | ROLE_CLEARING_HOUSE), 0);
                return self.add_side(market, (portfolio, trade_id), (instrument, quantity, price));
            }
            // An identifier is free again after its retention, if its lot is gone.
            Operation::ClearTrade { buyer, seller, trade_id, .. } => {
                self.one_sided_trades.remove(&(buyer, trade_id.clone()));
                self.one_sided_trades.remove(&(seller, trade_id));
                return;
            }
            Operation::CancelTrade { portfolio, counterparty, trade_id } => {
                (portfolio, counterparty, trade_id, None)
            }
            Operation::CorrectTrade {
                portfolio, counterparty, trade_id, quantity, price, ..
            } => (portfolio, counterparty, trade_id, Some((quantity, price))),
            _ => return,
        };
        for (portfolio, sign) in std::iter::once(portfolio).chain(counterparty).zip([1, -1]) {
            let key = (portfolio, trade_id.clone());
            let Some((instrument, quantity, price)) = self.one_sided_trades.remove(&key) else {
                continue;
            };
            self.totals.add_trade(market, (instrument.clone(), -quantity, price));
            if let Some((quantity, price)) = correction {
                self.add_side(market, key, (instrument, quantity * sign, price));
            }
        }
    }

    fn add_side(&mut self, market: &MarketView, key: (Name, Name), terms: Terms) {
        self.totals.add_trade(market, terms.clone());
        self.one_sided_trades.insert(key, terms);
    }

    /// Checks the objects exactly, and the replies of `get_margin` up to their rounding.
    fn check_book(&self, fixture: &mut Fixture, step: &str) {
        assert_eq!(Totals::compute(fixture), self.totals, "after {step}");
        let market = fixture.view_market();
        let values = self
            .totals
            .positions
            .iter()
            .map(|(name, &quantity)| compute_value(&market, name, quantity, None));
        let mut remainder = self.totals.cash + values.sum::<i128>();
        let portfolios = fixture.list_portfolios();
        for portfolio in &portfolios {
            let margin: Margin =
                serde_json::from_value(fixture.get_margin(portfolio.name.to_string())).unwrap();
            assert!(margin.pending_credit.get_mantissa() >= 0, "after {step}");
            remainder -= convert_fixed(margin.equity) + convert_fixed(margin.pending_credit);
        }
        let max_rounding = convert_fixed(parse("0.02")) * portfolios.len() as i128;
        assert!((0..max_rounding).contains(&remainder), "{remainder} after {step}");
    }
}

/// Runs one step per seed, and returns the names of the operations that were applied.
fn check_sequence(seeds: impl IntoIterator<Item = u64>) -> BTreeSet<&'static str> {
    let (mut fixture, mut applied_names) = (create_book(), BTreeSet::new());
    let mut model = Model { totals: Totals::compute(&fixture), one_sided_trades: BTreeMap::new() };
    let mut settlement_id = 0;
    for seed in seeds {
        match seed % 64 {
            0 => fixture = fixture.export_and_import(),
            1 => fixture.advance_time(Duration::from_secs(25 * 3_600)),
            _ => fixture.advance_time(Duration::from_secs(1)),
        }
        let Request { caller, name, mut fields } =
            generate_request(seed, Revision::CURRENT, settlement_id);
        fields["operation"] = name.into();
        let step = format!("{fields} from {caller:?}");
        match fixture.try_call(caller, name, fields.clone()) {
            Ok(reply) if reply["status"] == "applied" => {
                applied_names.insert(name);
                settlement_id += u64::from(name == "start_settlement");
                model.apply_operation(
                    &fixture.view_market(),
                    caller,
                    serde_json::from_value(fields).unwrap(),
                );
            }
            Ok(_) => {}
            Err(error) => assert!(!error.contains("panicked"), "{step}: {error}"),
        }
        model.check_book(&mut fixture, &step);
    }
    applied_names
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, ..selex_testing::create_config() })]

    #[test]
    fn book_balances_after_any_sequence(seeds in proptest::collection::vec(any::<u64>(), 0..600)) {
        check_sequence(seeds);
    }
}

#[test]
fn random_sequences_apply_every_write() {
    let applied_names: BTreeSet<_> =
        (0..8).flat_map(|index| check_sequence(index * 500..(index + 1) * 500)).collect();
    for seed in 0..1_000 {
        let name = generate_request(seed, Revision::CURRENT, 0).name;
        let has_status =
            !name.starts_with("get_") && !["check_order", "open_portfolio"].contains(&name);
        assert_eq!(applied_names.contains(name), has_status, "{name}");
    }
}
