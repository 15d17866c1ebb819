//! Compares the service with a naive margin calculation, and feeds it arbitrary payloads.

use proptest::array::uniform;
use proptest::collection::vec;
use proptest::prelude::*;
use selex_margin::limits::{MAX_COLLATERAL, RISK_CLASS_COUNT};
use selex_margin::*;

use crate::fixture::*;

/// Enough for the market data to span several pages.
const INSTRUMENT_COUNT: u32 = 2_000;

/// Revalues every lot in every scenario.
fn compute_naive_margin(market: &MarketData, lots: &[Lot], collateral: i64) -> Margin {
    let mut requirement = 0;
    for scenario in 0..16 {
        let mut loss = 0;
        for lot in lots {
            let Instrument { price, risk_class } = market.instruments[lot.instrument as usize];
            let shock = i128::from(market.shocks[usize::from(risk_class)][scenario]);
            let (before, after) =
                (i128::from(price) * 10_000, i128::from(price) * (10_000 + shock));
            loss += i128::from(lot.quantity) * (before - after);
        }
        requirement = requirement.max(i64::try_from((loss + 9_999) / 10_000).unwrap());
    }
    Margin { requirement, collateral, excess: collateral - requirement }
}

prop_compose! {
    fn generate_market()(
        shocks in uniform(uniform(any::<i16>())),
        rows in vec((0..1_000_000_i64, 0..RISK_CLASS_COUNT as u8), INSTRUMENT_COUNT as usize),
    ) -> MarketData {
        let instruments = rows.into_iter().map(|(price, risk_class)| Instrument { price, risk_class });
        MarketData { price_version: 0, shocks, instruments: instruments.collect() }
    }
}

prop_compose! {
    fn generate_lot()(
        instrument in 0..INSTRUMENT_COUNT,
        quantity in prop_oneof![-1_000_000_000..0_i64, 1..1_000_000_000_i64],
    ) -> Lot {
        Lot { instrument, quantity, price: 1, trade_id: None }
    }
}

prop_compose! {
    fn generate_portfolio()(
        collateral in 0..MAX_COLLATERAL / 8,
        lots in prop_oneof![vec(generate_lot(), 0..600), vec(generate_lot(), 254..258)],
    ) -> Portfolio {
        Portfolio { summary: PortfolioSummary { owner: FIRM.client, collateral }, lots }
    }
}

/// Has every variant's tag, small identifiers and extreme values more often than random bytes do.
fn generate_payload() -> impl Strategy<Value = Vec<u8>> {
    let word = || prop_oneof![0..4_i64, Just(-1), Just(i64::MIN), Just(i64::MAX), any::<i64>()];
    let word = move || word().prop_map(|value| value.to_le_bytes().to_vec());
    let field = prop_oneof![3 => word(), 1 => (0..3_u8).prop_map(|value| vec![value, 0, 0, 0])];
    (0..10_u8, vec(field, 0..7)).prop_map(|(tag, fields)| [vec![1, tag], fields.concat()].concat())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..selex_testing::create_config() })]

    #[test]
    fn margins_equal_the_naive_calculation(
        mut market in generate_market(),
        mut first in generate_portfolio(),
        second in generate_portfolio(),
        trades in vec((generate_lot(), 0..1_000_000_i64), 1..5),
    ) {
        let mut fixture = Fixture::new(&market);
        fixture.set_portfolio(1, &first);
        fixture.set_portfolio(2, &second);
        for (trade_id, (Lot { instrument, quantity, .. }, price)) in (0..).zip(trades) {
            let prices = vec![PriceUpdate { instrument, price }];
            fixture.call(PUBLISHER, &Operation::UpdatePrices { prices }).unwrap();
            market.instruments[instrument as usize].price = price;

            let lot = Lot { instrument, quantity, price, trade_id: Some(trade_id) };
            let lots = [&first.lots[..], &[lot]].concat();
            let margin = compute_naive_margin(&market, &lots, first.summary.collateral);
            let would_pass = margin.requirement <= margin.collateral;
            let order = Operation::CheckOrder { portfolio: 1, instrument, quantity };
            prop_assert_eq!(fixture.call(FIRM, &order), Ok(ReplyBody::CheckOrder { would_pass, margin }));

            let trade = Operation::BookTrade { portfolio: 1, trade_id, instrument, quantity, price };
            prop_assert_eq!(fixture.call_for_status(FIRM, &trade) == Status::Applied, would_pass);
            first.lots.extend(would_pass.then_some(lot));
            prop_assert_eq!(&fixture.get_portfolio(1), &first);
        }
        let collateral = first.summary.collateral + second.summary.collateral;
        let margin = compute_naive_margin(&market, &[first.lots, second.lots].concat(), collateral);
        let group = Operation::GetGroupMargin { portfolios: vec![1, 2] };
        prop_assert_eq!(fixture.call(FIRM, &group), Ok(ReplyBody::GetGroupMargin { margin }));
    }

    #[test]
    fn no_payload_causes_a_panic(payloads in vec(generate_payload(), 500)) {
        let mut fixture = Fixture::with_empty_portfolios();
        let caller = selex_service::Caller { roles: u32::MAX, ..FIRM };
        for payload in payloads {
            let error = fixture.call_with_payload(caller, &payload).err().unwrap_or_default();
            prop_assert!(!error.contains("panicked") && !error.contains("reply size"), "{payload:?}");
        }
    }
}
