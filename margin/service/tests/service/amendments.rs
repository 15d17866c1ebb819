//! Trade identifiers: repetitions, two-sided clearing, cancellations and corrections.

use selex_margin::limits::TRADE_RETENTION;
use selex_margin::*;
use serde_json::{Value, json};

use crate::fixture::*;

pub fn clear_trade(fixture: &mut Fixture, quantity: i64, price: i64) -> Value {
    let fields = json!({
        "buyer": 1, "seller": 3, "trade_id": "X", "instrument": 0, "quantity": quantity, "price": price
    });
    fixture.call(HOUSE, "clear_trade", fields)["status"].take()
}

pub fn get_trade(fixture: &mut Fixture, trade_id: impl Into<Value>) -> Value {
    let fields = json!({"portfolio": 1, "trade_id": trade_id.into()});
    fixture.call(FIRM, "get_trade", fields)["trade"].take()
}

pub fn cancel_trade(fixture: &mut Fixture, trade_id: impl Into<Value>) -> Value {
    let fields = json!({"portfolio": 1, "trade_id": trade_id.into()});
    fixture.call(HOUSE, "cancel_trade", fields)["status"].take()
}

#[test]
fn repeated_identifier_is_a_duplicate_or_a_conflict() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_with_id(7, 101, 100), "insufficient_margin");
    assert_eq!(fixture.book_with_id(7, 10, 100), "applied");
    assert_eq!(fixture.book_with_id("7", 10, 100), "duplicate_trade");
    assert_eq!(fixture.book_with_id(7, -5, 100), "conflict");
    assert_eq!(fixture.book_with_id(7, 10, 99), "conflict");
    assert_eq!(fixture.book_with_id("007", 10, 100), "applied");
}

#[test]
fn identifier_of_any_length_is_known_as_long_as_its_lot() {
    let mut fixture = Fixture::with_empty_portfolios();
    let ids: Vec<String> = (1..=64).map(|length| format!("{}x", "T".repeat(length - 1))).collect();
    ids.iter().for_each(|id| assert_eq!(fixture.book_with_id(&id[..], 1, 100), "applied"));
    fixture.advance_time(2 * TRADE_RETENTION);
    ids.iter().for_each(|id| assert_eq!(fixture.book_with_id(&id[..], 1, 100), "duplicate_trade"));
    assert_eq!(get_trade(&mut fixture, format!("U{}", &ids[63][1..])), Value::Null);
    let listing = fixture.call(FIRM, "get_positions", json!({"portfolio": 1, "offset": 40}));
    assert_eq!(listing["lot_count"], 64);
    let listed = listing["lots"].as_array().unwrap().iter().map(|lot| lot["trade_id"].clone());
    assert_eq!(listed.collect::<Vec<_>>(), ids[40..]);
}

#[test]
fn cleared_trade_is_in_both_portfolios_or_in_neither() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_trade(OTHER_FIRM, 3, (2, 50, 100)), "applied");
    assert_eq!(clear_trade(&mut fixture, 51, 100), "insufficient_margin");
    assert_eq!(clear_trade(&mut fixture, 10, 103), "applied");
    assert_eq!(clear_trade(&mut fixture, 10, 103), "duplicate_trade");
    assert_eq!(clear_trade(&mut fixture, 11, 103), "conflict");
    assert_eq!([1, 3].map(|portfolio| fixture.settle_portfolio(portfolio)), [-30, 30]);

    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_with_id("X", 10, 100), "applied");
    assert_eq!(clear_trade(&mut fixture, 10, 100), "conflict");
}

#[test]
fn cancellation_undoes_a_trade_before_and_after_settlement() {
    for (price, is_settled) in [(90, false), (90, true), (110, false), (110, true)] {
        let mut fixture = Fixture::with_empty_portfolios();
        assert_eq!(fixture.book_with_id("TRADE-WITH-A-LONG-ID", 10, price), "applied");
        fixture.set_price(0, 120);
        if is_settled {
            fixture.settle_portfolio(1);
        }
        assert_eq!(cancel_trade(&mut fixture, "TRADE-WITH-A-LONG-ID"), "applied");
        let expected = json!({"equity": 1_000, "requirement": 0, "pending_credit": 0});
        assert_fields(&fixture.get_margin(1), expected);
        assert_eq!(fixture.get_portfolio(1).lots.len(), 2);
    }
}

#[test]
fn cancelled_trade_is_neither_booked_nor_cancelled_again() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(
        1_000,
        vec![Lot { kind: LotKind::Booked, ..create_lot(0, 10, 100, Some(5.into())) }],
    );
    assert_eq!(cancel_trade(&mut fixture, 6), "unknown_trade");
    assert_eq!(cancel_trade(&mut fixture, 5), "applied");
    for _ in 0..2 {
        fixture.advance_time(TRADE_RETENTION);
        assert_eq!(cancel_trade(&mut fixture, 5), "unchanged");
        assert_eq!(fixture.book_with_id(5, 10, 100), "cancelled_trade");
        assert_eq!(get_trade(&mut fixture, 5)["is_cancelled"], true);
    }
}

#[test]
fn correction_replaces_both_sides_of_a_cleared_trade() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(clear_trade(&mut fixture, 10, 90), "applied");
    let mut fields = json!({"portfolio": 1, "trade_id": "X", "quantity": 200, "price": 101});
    fixture.assert_error(HOUSE, "correct_trade", fields.clone(), "counterparty must name");
    for (counterparty, expected) in [(2, "unknown_trade"), (3, "applied"), (3, "unchanged")] {
        fields["counterparty"] = counterparty.into();
        assert_eq!(fixture.call(HOUSE, "correct_trade", fields.clone())["status"], expected);
    }
    let mut expected = Fixture::with_empty_portfolios();
    expected.adjust_collateral(HOUSE, 1, 2_000);
    expected.adjust_collateral(HOUSE, 3, 2_000);
    assert_eq!(clear_trade(&mut expected, 200, 101), "applied");
    for portfolio in [1, 3] {
        fixture.adjust_collateral(HOUSE, portfolio, 2_000);
        assert_eq!(fixture.get_margin(portfolio), expected.get_margin(portfolio));
    }
    fixture.advance_time(2 * TRADE_RETENTION);
    let expected = json!({"instrument": 0, "quantity": 200, "price": 101, "is_cancelled": false});
    assert_eq!(get_trade(&mut fixture, "X"), expected);
}

#[test]
fn decoded_objects_encode_to_the_same_margins_and_trades() {
    let mut fixture = Fixture::with_empty_portfolios();
    (0..40).for_each(|id| assert_eq!(fixture.book_with_id(id, 1, 80 + id), "applied"));
    fixture.settle_portfolio(1);
    assert_eq!(cancel_trade(&mut fixture, 3), "applied");
    assert_eq!(fixture.book_with_id("LAST", 1, 50), "applied");
    fixture.set_price(0, 107);

    let mut copy = fixture.export_and_import();
    assert_eq!(copy.list_retained_trades().len(), 41);
    assert_eq!(copy.get_margin(1), fixture.get_margin(1));
    copy.advance_time(TRADE_RETENTION);
    assert_eq!(copy.book_with_id(3, 1, 83), "cancelled_trade");
}

#[test]
fn retention_and_reservations_count_running_time() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_with_id(1, 10, 100), "applied");
    fixture.set_lots(1_000, Vec::new());
    let order = json!({"portfolio": 1, "order_id": 1, "instrument": 0, "quantity": 5});
    assert_eq!(fixture.call(FIRM, "reserve_margin", order)["margin"]["reserved"], 50);
    fixture.time = fixture.time + 3 * TRADE_RETENTION;
    assert_eq!(fixture.get_margin(1)["reserved"], 50);
    fixture.advance_time(std::time::Duration::from_secs(60));
    assert_eq!(fixture.get_margin(1)["reserved"], 0);
    assert_eq!(fixture.book_with_id(1, 10, 100), "duplicate_trade");
}
