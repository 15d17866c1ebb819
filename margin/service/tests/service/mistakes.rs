//! Mistaken requests that revision 5 refuses, and that keep their outcomes under revision 4.

use std::time::Duration;

use selex_service::{Caller, Revision};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::risk_arrays::{create_fixture, create_listing, create_trade, settle_book};

fn create_prices(prices: &[(&str, i64)], confirm: bool) -> Value {
    let prices = prices.iter().map(|(name, price)| json!({"instrument": name, "price": price}));
    json!({"prices": Value::from_iter(prices), "confirm": confirm})
}

#[track_caller]
fn assert_refused_from_revision_5(
    fixture: &mut Fixture,
    (caller, name, fields): (Caller, &str, Value),
    expected: &str,
) {
    let reply = fixture.with_revision(Revision::R4).call(caller, name, fields.clone());
    assert_eq!(reply["status"], "applied", "{name}");
    fixture.assert_error(caller, name, fields, expected);
}

fn set_price_band(fixture: &mut Fixture, risk_class: &str) {
    let class =
        json!({"risk_class": risk_class, "shocks_bp": [1_000, -1_000], "price_band_bp": 500});
    fixture.call(HOUSE, "set_scenarios", class);
}

#[test]
fn expiry_before_the_expiry_date_needs_confirmation() {
    let mut fixture = create_fixture();
    let mut listing = create_listing();
    (listing["instrument"], listing["expiry"]) = ("D".into(), "2027-01-16".into());
    fixture.call(HOUSE, "list_instrument", listing);
    // The fixture starts at 08:00 UTC on the day before.
    fixture.advance_time(Duration::from_hours(16) - Duration::from_micros(1));
    let (prices, expected) = ([("C", 5), ("D", 0)], "instrument D is traded until 2027-01-16");
    let unconfirmed = create_prices(&prices, false);
    assert_refused_from_revision_5(
        &mut fixture,
        (HOUSE, "expire_instruments", unconfirmed.clone()),
        expected,
    );

    let mut banded = fixture.clone();
    set_price_band(&mut banded, "B");
    banded.assert_error(HOUSE, "expire_instruments", unconfirmed.clone(), expected);
    let reply = banded.call(HOUSE, "expire_instruments", create_prices(&prices, true));
    assert_eq!(reply["status"], "applied");
    let repeat = create_prices(&[("D", 0), ("1", 100)], false);
    assert_eq!(banded.call(HOUSE, "expire_instruments", repeat)["status"], "applied");

    fixture.advance_time(Duration::from_micros(1));
    assert_eq!(fixture.call(HOUSE, "expire_instruments", unconfirmed)["status"], "applied");
}

#[test]
#[should_panic(expected = "the expiry needed no confirmation")]
fn expiry_of_an_instrument_without_a_date_needs_confirmation() {
    let prices = create_prices(&[("1", 100)], false);
    let result = create_fixture().try_call(HOUSE, "expire_instruments", prices);
    assert!(result.is_err(), "the expiry needed no confirmation");
}

#[test]
fn repeated_expiry_keeps_the_count_of_settlements() {
    for (revision, is_removed) in [(Revision::R4, false), (Revision::R5, true)] {
        let mut fixture = create_fixture().with_revision(revision);
        fixture.call(HOUSE, "expire_instruments", create_prices(&[("C", 5)], false));
        fixture.upload_risk_arrays(crate::risk_arrays::encode_arrays(&["0"]));
        (1..=5).for_each(|id| _ = settle_book(&mut fixture, id, &[]));
        fixture.call(HOUSE, "expire_instruments", create_prices(&[("C", 5), ("1", 100)], false));
        (6..=8).for_each(|id| _ = settle_book(&mut fixture, id, &[]));
        let result = fixture.try_call(FIRM, "get_instrument", json!({"instrument": "C"}));
        assert_eq!(result.is_err(), is_removed);
        assert_eq!(
            fixture.call(FIRM, "get_instrument", json!({"instrument": 1}))["is_expired"],
            true
        );
    }
}

#[test]
fn negative_price_of_an_option_is_an_error_even_if_confirmed() {
    let mut fixture = create_fixture();
    fixture.call(HOUSE, "clear_trade", create_trade(1, "C", 1, 5));
    let mut listing = create_listing();
    (listing["instrument"], listing["price"]) = ("D".into(), (-1).into());
    let order =
        json!({"portfolio": 1, "order_id": 1, "instrument": "C", "quantity": 1, "price": -1});
    let correction =
        json!({"portfolio": 1, "trade_id": 1, "counterparty": 3, "quantity": 1, "price": -1});
    for request in [
        (PUBLISHER, "update_prices", create_prices(&[("0", -1), ("C", -1)], true)),
        (HOUSE, "expire_instruments", create_prices(&[("C", -1)], true)),
        (HOUSE, "list_instrument", listing),
        (HOUSE, "clear_trade", create_trade(2, "C", 1, -1)),
        (HOUSE, "correct_trade", correction),
        (FIRM, "reserve_margin", order),
    ] {
        assert_refused_from_revision_5(&mut fixture, request, "whose price must not be negative");
    }
    fixture.set_price("C", 0);
    fixture.set_price(0, -1);
}

#[test]
fn negative_option_price_of_revision_4_is_repeated_cancelled_and_replaced() {
    let mut fixture = create_fixture().with_revision(Revision::R4);
    fixture.call(HOUSE, "clear_trade", create_trade(1, "C", 2, -1));
    fixture.set_price("C", -2);
    fixture.revision = Revision::R5;
    for (name, fields, expected) in [
        ("clear_trade", create_trade(1, "C", 2, -1), "duplicate_trade"),
        (
            "transfer_position",
            json!({"source": 1, "destination": 2, "instrument": "C", "quantity": 1}),
            "applied",
        ),
        ("cancel_trade", json!({"portfolio": 1, "trade_id": 1, "counterparty": 3}), "applied"),
    ] {
        assert_eq!(fixture.call(HOUSE, name, fields)["status"], expected);
    }
    fixture.set_price("C", 2);
}

#[test]
fn reservation_outside_the_band_is_declined() {
    let mut fixture = Fixture::with_empty_portfolios();
    set_price_band(&mut fixture, "A");
    for (price, expected) in
        [(94, "outside_band"), (95, "applied"), (105, "applied"), (106, "outside_band")]
    {
        let legs = json!([{"instrument": 2, "quantity": 1}, {"instrument": 0, "quantity": 1, "price": price}]);
        let order = json!({"portfolio": 1, "order_id": price, "legs": legs});
        let mut old = fixture.with_revision(Revision::R4);
        assert_eq!(old.call(FIRM, "reserve_legs", order.clone())["status"], "applied");
        assert_eq!(fixture.call(FIRM, "reserve_legs", order.clone())["status"], expected);
        old.revision = Revision::R5;
        assert_eq!(old.call(FIRM, "reserve_legs", order)["status"], "unchanged");
    }
}

#[test]
fn trade_that_names_another_order_than_the_one_that_it_fills_is_an_error() {
    let mut fixture = Fixture::with_empty_portfolios();
    for (portfolio, order_id, instrument, quantity) in
        [(1, "BUY", 0, 9), (1, "OTHER", 2, 9), (3, "SELL", 0, -9)]
    {
        let order = json!({"portfolio": portfolio, "order_id": order_id, "instrument": instrument, "quantity": quantity});
        fixture.call(HOUSE, "reserve_margin", order);
    }
    let create_fill = |trade_id, instrument, [buyer_order_id, seller_order_id]: [&str; 2]| {
        let mut trade = create_trade(trade_id, instrument, 9, 100);
        (trade["buyer_order_id"], trade["seller_order_id"]) =
            (buyer_order_id.into(), seller_order_id.into());
        trade
    };
    for (order_ids, expected) in [
        (["BYU", "SELL"], "portfolio 1 has no open order BYU"),
        (["OTHER", "SELL"], "portfolio 1 has no open order OTHER"),
        (["BUY", "BUY"], "portfolio 3 has no open order BUY"),
    ] {
        let request = (HOUSE, "clear_trade", create_fill(1, "0", order_ids));
        assert_refused_from_revision_5(&mut fixture, request, expected);
    }
    // No reservation would remain beside these positions.
    for (trade_id, instrument) in [(1, "1"), (2, "0"), (3, "0")] {
        let reply =
            fixture.call(HOUSE, "clear_trade", create_fill(trade_id, instrument, ["BUY", "SELL"]));
        assert_eq!(reply["status"], "applied");
    }
}
