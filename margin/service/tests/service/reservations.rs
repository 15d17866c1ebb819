//! Reservations of margin for orders.

use std::time::Duration;

use selex_margin::ROLE_FIRM;
use selex_margin::limits::MAX_RESERVATION_COUNT;
use selex_service::{Caller, Revision};
use serde_json::{Value, json};

use crate::fixture::*;

fn reserve_margin(fixture: &mut Fixture, order_id: u64, quantity: i64, price: i64) -> Value {
    let fields = json!({
        "portfolio": 1, "order_id": order_id, "instrument": 0, "quantity": quantity, "price": price,
        "duration_ms": 5_000
    });
    fixture.call(FIRM, "reserve_margin", fields)["status"].take()
}

fn fill_order(fixture: &mut Fixture, trade_id: u64, quantity: i64, price: i64) -> Value {
    let fields = json!({
        "portfolio": 1, "order_id": 1, "trade_id": trade_id, "instrument": 0, "quantity": quantity,
        "price": price
    });
    fixture.call(FIRM, "book_trade", fields)["status"].take()
}

#[test]
fn two_orders_cannot_spend_the_same_excess() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(reserve_margin(&mut fixture, 1, 60, 101), "applied");
    assert_eq!(reserve_margin(&mut fixture, 1, 60, 101), "unchanged");
    assert_eq!(reserve_margin(&mut fixture, 1, 61, 101), "conflict");
    assert_fields(&fixture.get_margin(1), json!({"reserved": 660, "excess": 340}));
    assert_eq!(reserve_margin(&mut fixture, 2, 35, 100), "insufficient_margin");
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 35, 100)), "insufficient_margin");
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -341), "insufficient_margin");

    for expected in ["applied", "unchanged"] {
        let reply = fixture.call(FIRM, "release_margin", json!({"portfolio": 1, "order_id": 1}));
        assert_eq!(reply["status"], expected);
    }
    assert_eq!(reserve_margin(&mut fixture, 2, 100, 100), "applied");
}

#[test]
fn opposite_orders_do_not_offset_and_a_closing_order_is_free() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(reserve_margin(&mut fixture, 1, 60, 100), "applied");
    assert_eq!(reserve_margin(&mut fixture, 2, -80, 100), "applied");
    assert_eq!(fixture.get_margin(1)["reserved"], 800);

    fixture.set_lots(0, vec![create_lot(0, 50, 100, None)]);
    assert_eq!(reserve_margin(&mut fixture, 1, -50, 100), "applied");
    assert_eq!(reserve_margin(&mut fixture, 2, -51, 100), "insufficient_margin");
}

#[test]
fn reserved_trade_passes_after_a_crash_within_its_quantity_price_and_time() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(reserve_margin(&mut fixture, 1, 100, 100), "applied");
    fixture.set_price(0, 50);
    assert_eq!(fill_order(&mut fixture, 1, 200, 100), "insufficient_margin");
    assert_eq!(fill_order(&mut fixture, 1, 60, 101), "insufficient_margin");
    assert_eq!(fill_order(&mut fixture, 1, 60, 100), "applied");
    assert_fields(&fixture.get_margin(1), json!({"requirement": 300, "reserved": 2_200}));
    fixture.advance_time(Duration::from_millis(4_999));
    assert_eq!(fill_order(&mut fixture, 2, 30, 100), "applied");
    fixture.advance_time(Duration::from_millis(1));
    assert_eq!(fill_order(&mut fixture, 3, 10, 100), "insufficient_margin");
    assert_eq!(fixture.get_margin(1)["reserved"], 0);
}

#[test]
fn cleared_trade_uses_its_buyers_reservation() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(reserve_margin(&mut fixture, 1, 100, 100), "applied");
    let mut fields = json!({
        "buyer": 1, "seller": 3, "trade_id": 1, "instrument": 0, "quantity": 100, "price": 100
    });
    assert_eq!(fixture.call(HOUSE, "clear_trade", fields.clone())["status"], "insufficient_margin");
    fields["buyer_order_id"] = 1.into();
    let reply = fixture.call(HOUSE, "clear_trade", fields);
    assert_fields(&reply["buyer_margin"], json!({"requirement": 1_000, "reserved": 0}));
}

#[test]
fn only_the_clearing_house_fills_an_order_once_its_firm_is_no_trade_source() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(reserve_margin(&mut fixture, 1, 100, 100), "applied");
    fixture.set_price(0, 50);
    let fields = json!({
        "portfolio": 1, "order_id": 1, "trade_id": 1, "instrument": 0, "quantity": 100, "price": 100
    });
    let firm = Caller { roles: ROLE_FIRM, ..FIRM };
    let error = fixture.try_call(firm, "book_trade", fields.clone()).unwrap_err();
    assert!(error.contains("trade_source"), "{error}");
    assert_eq!(fixture.call(HOUSE, "book_trade", fields)["status"], "applied");
}

#[test]
fn expired_reservations_free_their_slots() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(1_000_000, Vec::new());
    for order_id in 0..MAX_RESERVATION_COUNT as u64 {
        assert_eq!(reserve_margin(&mut fixture, order_id, 1, 100), "applied");
    }
    let order = json!({"portfolio": 1, "order_id": "LAST", "instrument": 0, "quantity": 1});
    fixture.assert_error(FIRM, "reserve_margin", order.clone(), "has 256 reservations");
    fixture.advance_time(Duration::from_secs(5));
    assert_eq!(fixture.call(FIRM, "reserve_margin", order)["expiry"], fixture.time.0 + 60_000_000);
}

#[test]
fn repeated_reservation_reserves_nothing_after_a_partial_or_the_last_fill() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(reserve_margin(&mut fixture, 1, 20, 100), "applied");
    for (trade_id, reserved) in [(1, 100), (2, 0)] {
        assert_eq!(fill_order(&mut fixture, trade_id, 10, 100), "applied");
        assert_eq!(reserve_margin(&mut fixture, 1, 20, 100), "unchanged");
        assert_eq!(reserve_margin(&mut fixture, 1, 10, 100), "conflict");
        assert_eq!(fixture.get_margin(1)["reserved"], reserved);
    }
    // The filled order does not count against the limit.
    fixture.adjust_collateral(HOUSE, 1, 1_000_000);
    for index in 0..MAX_RESERVATION_COUNT as u64 {
        assert_eq!(reserve_margin(&mut fixture, 2 + index, 1, 100), "applied");
    }
}

#[test]
fn reservation_of_revision_1_stays_the_firms_beside_a_new_one_of_the_clearing_house() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.revision = Revision::R1;
    assert_eq!(reserve_margin(&mut fixture, 1, 20, 100), "applied");
    fixture.revision = Revision::CURRENT;
    let order = json!({"portfolio": 1, "order_id": 2, "instrument": 0, "quantity": 5});
    assert_eq!(fixture.call(HOUSE, "reserve_margin", order)["margin"]["reserved"], 250);
    assert_eq!(fill_order(&mut fixture, 1, 20, 100), "applied");
    assert_eq!(fixture.get_margin(1)["reserved"], 50);
    let release = json!({"portfolio": 1, "order_id": 2});
    fixture.assert_error(FIRM, "release_margin", release, "reserved by the clearing house");
}
