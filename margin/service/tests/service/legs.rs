//! Trades of several legs, and what-if margins.

use std::time::Duration;

use selex_margin::*;
use selex_service::Service;
use serde_json::{Value, json};

use crate::fixture::*;

/// Each leg alone needs 10 times its quantity. Instruments 0 and 1 offset fully.
fn create_legs(quantities: [i64; 2], first_price: i64) -> Value {
    json!([
        {"instrument": 0, "quantity": quantities[0], "price": first_price},
        {"instrument": 1, "quantity": quantities[1], "price": 100},
    ])
}

fn create_spread(quantities: [i64; 2]) -> Value {
    json!({"buyer": 1, "seller": 3, "trade_id": "a spread with a long name", "legs": create_legs(quantities, 99)})
}

fn create_amendment() -> Value {
    json!({"portfolio": 1, "counterparty": 3, "trade_id": "a spread with a long name"})
}

#[test]
fn spread_passes_although_its_first_leg_alone_does_not() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 500, 100)), "insufficient_margin");
    let legs = create_legs([500, -490], 100);
    let check = fixture.call(FIRM, "check_trades", json!({"portfolio": 1, "trades": legs}));
    let reply =
        fixture.call(FIRM, "book_legs", json!({"portfolio": 1, "trade_id": 1, "legs": legs}));
    assert_fields(&check, json!({"would_pass": true, "margin": reply["margin"]}));
    assert_fields(&fixture.get_margin(1), json!({"requirement": 100}));
}

#[test]
fn declined_trade_books_no_leg_unless_the_house_allows_a_deficit() {
    let mut fixture = Fixture::with_empty_portfolios();
    let single = json!({"buyer": 2, "seller": 3, "trade_id": 1, "instrument": 2, "quantity": 500, "price": 100});
    for (name, mut trade) in [("clear_legs", create_spread([500, -100])), ("clear_trade", single)] {
        assert_eq!(fixture.call(HOUSE, name, trade.clone())["status"], "insufficient_margin");
        trade["allow_deficit"] = true.into();
        fixture.assert_error(FIRM, name, trade.clone(), "clearing_house");
        assert_eq!(fixture.call(HOUSE, name, trade)["status"], "applied");
    }
    assert_eq!(fixture.get_margin(3)["requirement"], 9_000);
}

#[test]
fn identifier_covers_all_legs_in_the_table_in_the_lots_and_after_an_export() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.call(HOUSE, "clear_legs", create_spread([50, -50]));
    let mut later = fixture.clone();
    later.advance_time(Duration::from_hours(50));
    for mut fixture in [fixture.export_and_import(), later.export_and_import(), later, fixture] {
        let mut repeat = |quantities| {
            fixture.call(HOUSE, "clear_legs", create_spread(quantities))["status"].take()
        };
        assert_eq!([repeat([50, -50]), repeat([50, -49])], ["duplicate_trade", "conflict"]);
        let lookup = json!({"portfolio": 3, "trade_id": "a spread with a long name"});
        assert_eq!(
            fixture.call(HOUSE, "get_trade", lookup.clone())["trade"]["legs"],
            create_legs([-50, 50], 99)
        );
        assert_eq!(fixture.get_margin(1)["pending_credit"], 50);
        for status in ["applied", "unchanged"] {
            assert_eq!(fixture.call(HOUSE, "cancel_trade", create_amendment())["status"], status);
        }
        assert_eq!(
            [fixture.get_margin(1), fixture.get_margin(3)],
            [fixture.get_margin(2), fixture.get_margin(2)]
        );
        fixture.advance_time(Duration::from_hours(50));
        assert_eq!(
            fixture.call(HOUSE, "clear_legs", create_spread([50, -50]))["status"],
            "cancelled_trade"
        );
    }
}

#[test]
fn correction_replaces_all_legs_or_none() {
    let mut fixture = Fixture::with_empty_portfolios();
    let mut expected = fixture.clone();
    expected.call(HOUSE, "clear_legs", create_spread([40, -30]));
    fixture.call(HOUSE, "clear_legs", create_spread([50, -50]));
    let (mut single, mut correction) = (create_amendment(), create_amendment());
    (single["quantity"], single["price"]) = (40.into(), 99.into());
    fixture.assert_error(HOUSE, "correct_trade", single, "the trade's 2 legs");
    correction["legs"] = create_legs([40, -30], 99);
    let mut other_instrument = correction.clone();
    other_instrument["legs"][1]["instrument"] = 2.into();
    fixture.assert_error(HOUSE, "correct_legs", other_instrument, "the trade's 2 legs");
    for status in ["applied", "unchanged"] {
        let reply = fixture.call(HOUSE, "correct_legs", correction.clone());
        let margins = [expected.get_margin(1), expected.get_margin(3)];
        assert_fields(
            &reply,
            json!({"status": status, "margin": margins[0], "counterparty_margin": margins[1]}),
        );
    }
    let reply = fixture.call(HOUSE, "cancel_trade", create_amendment());
    assert_eq!(reply["margin"], fixture.get_margin(2));
}

#[test]
fn trade_whose_first_leg_was_netted_cannot_be_amended() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.call(HOUSE, "clear_legs", create_spread([50, -50]));
    let mut portfolio = fixture.get_portfolio(1);
    portfolio.lots[0] = create_lot(0, 50, 99, None);
    fixture.set_portfolio(&portfolio);
    fixture.assert_error(HOUSE, "cancel_trade", create_amendment(), "closed out or netted");
}

#[test]
fn writes_are_predicted_and_each_firm_sees_its_own_legs() {
    let mut fixture = Fixture::with_empty_portfolios();
    let mut fields = create_spread([50, -40]);
    fields["operation"] = "clear_legs".into();
    let payload = serde_json::from_value::<Operation>(fields).unwrap().encode();
    let predicted = fixture.predict_outputs(HOUSE, &payload).unwrap();
    let reply = fixture.run_payload(HOUSE, &payload).unwrap();
    assert_eq!(predicted.len(), 2);
    assert!(predicted.iter().all(|(id, object)| fixture.objects[id] == *object));
    let changes = fixture.service.describe_changes(&payload, &reply).into_iter();
    let legs =
        changes.map(|(_, json)| json.parse::<Value>().unwrap()["portfolios"][0]["legs"].take());
    assert_eq!(Vec::from_iter(legs), [create_legs([50, -40], 99), create_legs([-50, 40], 99)]);
}

#[test]
fn largest_trade_fits_its_reply_and_a_larger_one_is_refused() {
    let mut fixture = create_fixture_with_long_symbol();
    let leg = json!({"instrument": "S".repeat(32), "quantity": -1, "price": 1_000_000_000_000i64});
    let create_trade = |count| json!({"portfolio": 1, "trade_id": 1, "legs": vec![&leg; count]});
    fixture.assert_error(FIRM, "book_legs", create_trade(13), "from 1 to 12");
    assert_eq!(fixture.call(FIRM, "book_legs", create_trade(12))["status"], "applied");
    let reply = fixture.call(FIRM, "get_trade", json!({"portfolio": 1, "trade_id": 1}));
    assert_eq!(reply["trade"]["legs"], create_trade(12)["legs"]);
    let unpriced =
        json!({"portfolio": 1, "trade_id": 2, "legs": [{"instrument": 0, "quantity": 1}]});
    fixture.assert_error(FIRM, "book_legs", unpriced, "needs a price");
}

fn create_fixture_with_long_symbol() -> Fixture {
    let mut fixture = Fixture::with_empty_portfolios();
    let listing = json!({"instrument": "S".repeat(32), "type": "future", "price": 1, "multiplier": 1, "risk_class": "A"});
    fixture.call(HOUSE, "list_instrument", listing);
    fixture
}
