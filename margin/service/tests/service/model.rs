//! Properties over random books and requests, and a comparison with a naive calculation.

use proptest::array::uniform;
use proptest::collection::vec;
use proptest::prelude::*;
use selex_margin::*;
use serde_json::{Value, json};

use crate::fixture::*;

/// Enough for the market data to span several pages.
const INSTRUMENT_COUNT: u32 = 2_000;
const CLASS_COUNT: u8 = 6;

fn convert_integer(number: Decimal) -> i128 {
    number.rescale(0).unwrap().get_mantissa()
}

/// Revalues every lot in every scenario, and returns the requirement and the unrealized profit.
fn compute_naive_margin(market: &MarketData, lots: &[Lot]) -> (i128, i128) {
    let (mut losses, mut profit) = (std::collections::BTreeMap::<_, [i128; 16]>::new(), 0);
    for lot in lots {
        let instrument = &market.instruments[lot.instrument as usize];
        let class = &market.risk_classes[usize::from(instrument.risk_class)];
        let [price, floor, multiplier] =
            [instrument.price, instrument.price_floor, instrument.multiplier].map(convert_integer);
        let size = i128::from(lot.quantity) * multiplier;
        profit += size * (price - convert_integer(lot.price));
        let group = losses.entry(class.offset_group.as_ref().ok_or(&class.name)).or_default();
        for (loss, shock) in group.iter_mut().zip(class.shocks) {
            *loss -= size * price.abs().max(floor) * i128::from(shock);
        }
    }
    let worst: i128 = losses.values().map(|group| group.iter().copied().fold(0, i128::max)).sum();
    ((worst + 9_999) / 10_000, profit)
}

prop_compose! {
    fn generate_market()(
        classes in vec((uniform(any::<i16>()), proptest::option::of(0..2u64)), CLASS_COUNT as usize),
        rows in vec((-1_000..1_000_000_i64, 1..4_i64, 0..CLASS_COUNT), INSTRUMENT_COUNT as usize),
    ) -> MarketData {
        let classes = (0..).zip(classes).map(|(index, (mut shocks, group)): (u64, ([i16; 16], _))| {
            shocks[..2].copy_from_slice(&[1, -1]);
            RiskClass { name: index.into(), shocks, offset_group: group.map(Name::from), price_band_bp: None }
        });
        let instruments: Vec<_> = rows.iter().map(|&(price, _, class)| (price, class)).collect();
        let mut market = create_market(classes.collect(), &instruments);
        for (instrument, row) in market.instruments.iter_mut().zip(rows) {
            instrument.multiplier = row.1.into();
        }
        market
    }
}

fn generate_quantity(limit: i64) -> impl Strategy<Value = i64> {
    prop_oneof![-limit..0, 1..limit]
}

prop_compose! {
    fn generate_lot()(
        instrument in 0..INSTRUMENT_COUNT,
        quantity in generate_quantity(1_000_000_000),
        price in -1_000..1_000_000_i64,
        trade_id in proptest::option::of("T[A-Z0-9-]{0,63}"),
    ) -> Lot {
        create_lot(instrument, quantity, price, trade_id.as_deref().map(parse))
    }
}

prop_compose! {
    /// Returns the name and the fields of any write that a firm might try on the futures book.
    fn generate_firm_request()(
        kind in 0..9,
        source in 1..=2u64,
        id in 0..12u64,
        (instrument, price) in prop_oneof![
            (Just("ESH7"), (23_000..25_000i64).prop_map(|ticks| Decimal::new(i128::from(ticks) * 25, 2))),
            (Just("ZNH7"), (7_000..7_150i64).prop_map(|ticks| Decimal::new(i128::from(ticks) * 15_625, 6))),
            (Just("CLG7"), (-9_000..9_000i64).prop_map(|cents| Decimal::new(cents.into(), 2))),
        ],
        quantity in generate_quantity(8),
        cents in generate_quantity(5_000_000),
    ) -> (&'static str, Value) {
        let order = json!({"portfolio": source, "order_id": id % 3, "instrument": instrument, "quantity": quantity, "price": price});
        let mut trade = order.clone();
        trade["trade_id"] = id.into();
        match kind {
            0..3 => ("book_trade", trade),
            3 => ("reserve_margin", order),
            4 => ("transfer_position", json!({"source": source, "destination": 3 - source, "instrument": instrument, "quantity": quantity})),
            5 => ("adjust_collateral", json!({"portfolio": source, "amount": Decimal::new(cents.into(), 2)})),
            6 => ("cancel_trade", json!({"portfolio": source, "trade_id": id})),
            7 => ("settle_portfolio", json!({"portfolio": source})),
            _ => ("release_margin", json!({"portfolio": source, "order_id": id % 3})),
        }
    }
}

/// Has every variant's tag, short names and extreme values more often than random bytes do.
fn generate_payload() -> impl Strategy<Value = Vec<u8>> {
    let extreme = || prop_oneof![-3..4_i64, Just(i64::MIN), Just(i64::MAX), any::<i64>()];
    let decimal =
        (prop_oneof![extreme().prop_map(i128::from), any::<i128>()], prop_oneof![Just(0), 0..19u8]);
    let field = prop_oneof![
        4 => (0..4u64).prop_map(|number| selex_types::encode(&Name::Number(number)).to_vec()),
        2 => extreme().prop_map(|value| value.to_le_bytes().to_vec()),
        2 => decimal.prop_map(|(mantissa, scale)| selex_types::encode(&Decimal::new(mantissa, scale)).to_vec()),
        1 => (0..3_u8).prop_map(|value| vec![value, 0, 0, 0]),
        2 => (0..2_u8).prop_map(|value| vec![value]),
    ];
    (0..23_u8, vec(field, 0..7))
        .prop_map(|(tag, fields)| [vec![2, tag], fields.concat(), vec![0; 8]].concat())
}

fn read_cents(margin: &Value, field: &str) -> i128 {
    parse::<Decimal>(margin[field].as_str().unwrap()).get_mantissa()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..selex_testing::create_config() })]

    #[test]
    fn margins_equal_the_naive_calculation(
        mut market in generate_market(),
        lots in vec(generate_lot(), 0..600),
        updates in vec((generate_lot(), -1_000..1_000_000_i64), 1..5),
    ) {
        let mut fixture = Fixture::new(&market);
        fixture.set_lots(1_000, lots.clone());
        prop_assert_eq!(&fixture.get_portfolio(1).lots, &lots);
        for (Lot { instrument, quantity, .. }, price) in updates {
            fixture.set_price(instrument, price);
            market.instruments[instrument as usize].price = price.into();
            let order = json!({"portfolio": 1, "instrument": instrument, "quantity": quantity});
            let margin: Margin = serde_json::from_value(fixture.call(FIRM, "check_order", order)["margin"].take()).unwrap();
            let lots = [&lots[..], &[create_lot(instrument, quantity, price, None)]].concat();
            let (requirement, profit) = compute_naive_margin(&market, &lots);
            prop_assert_eq!(convert_integer(margin.requirement), requirement);
            prop_assert_eq!(convert_integer(margin.excess), 1_000 + profit - requirement);
        }
    }

    /// Withdrawn money counts too, so a firm cannot raise its equity and take the increase out.
    #[test]
    fn no_requests_of_a_firm_raise_its_equity_at_fixed_prices(
        before_move in vec(generate_firm_request(), 0..20),
        new_price in 5_000..7_000,
        requests in vec(generate_firm_request(), 60),
    ) {
        let mut fixture = Fixture::with_futures();
        for id in [1, 2] {
            fixture.set_portfolio(&Portfolio::new(id.into(), FIRM.client, parse("300000.00")));
        }
        for (name, fields) in before_move {
            let _ = fixture.try_call(FIRM, name, fields);
        }
        fixture.set_price("ESH7", new_price);
        let mut previous = [1, 2].map(|id| fixture.get_margin(id));
        for (name, fields) in requests {
            let _ = fixture.try_call(FIRM, name, fields);
            let margins = [1, 2].map(|id| fixture.get_margin(id));
            for (old, new) in previous.iter().zip(&margins) {
                let get_change = |field| read_cents(new, field) - read_cents(old, field);
                let withdrawn = -get_change("collateral");
                prop_assert!((0..=read_cents(old, "withdrawable")).contains(&withdrawn));
                prop_assert!(get_change("equity") + withdrawn <= 0, "{name}: {old} became {new}");
                prop_assert!(read_cents(new, "excess") >= read_cents(old, "excess").min(0) - 1, "{name}: {old} became {new}");
            }
            previous = margins;
        }
    }

    #[test]
    fn check_order_and_book_trade_agree(
        steps in vec((0..3u64, generate_quantity(120), 60..140i64, any::<bool>(), 0..3u32), 40),
    ) {
        let mut fixture = Fixture::with_empty_portfolios();
        for (instrument, quantity, price, is_price_moved, caller) in steps {
            if is_price_moved {
                fixture.set_price(instrument, price);
            }
            let reduce_only = selex_service::Caller { roles: FIRM.roles | ROLE_REDUCE_ONLY, ..FIRM };
            fixture.book_trade([FIRM, HOUSE, reduce_only][caller as usize], 1, (instrument, quantity, price));
        }
    }

    #[test]
    fn no_payload_causes_a_panic(payloads in vec(generate_payload(), 1_000)) {
        let mut fixture = Fixture::with_empty_portfolios();
        let caller = selex_service::Caller { roles: ROLE_CLEARING_HOUSE | ROLE_PRICES, ..FIRM };
        for payload in payloads {
            let error = fixture.execute_payload(caller, &payload).err().unwrap_or_default();
            prop_assert!(!error.contains("panicked") && !error.contains("reply size"), "{payload:?}");
        }
    }
}
