//! When a reservation ends, and what it permits.

use std::time::Duration;

use selex_margin::*;
use selex_service::{Caller, Revision};
use serde_json::{Value, json};

use crate::fixture::*;

const RESTRICTED: Caller = Caller { roles: FIRM.roles | ROLE_REDUCE_ONLY, ..FIRM };

fn create_order(order_id: u64, quantity: i64) -> Value {
    json!({"portfolio": 1, "order_id": order_id, "instrument": 0, "quantity": quantity, "price": 100})
}

fn reserve_order(fixture: &mut Fixture, caller: Caller, order_id: u64, quantity: i64) -> Value {
    fixture.call(caller, "reserve_margin", create_order(order_id, quantity))["status"].take()
}

fn fill_order(fixture: &mut Fixture, caller: Caller, order_id: u64, quantity: i64) -> Value {
    let mut trade = create_order(order_id, quantity);
    trade["trade_id"] = order_id.into();
    fixture.call(caller, "book_trade", trade)["status"].take()
}

#[test]
fn step_of_the_block_time_ends_no_reservation() {
    let mut fixture = Fixture::with_empty_portfolios();
    reserve_order(&mut fixture, HOUSE, 1, 10);
    fixture.time = fixture.time + Duration::from_secs(7_200);
    fixture.advance_time(Duration::from_secs(59));
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1_000), "insufficient_margin");
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1_000), "applied");
}

/// Among this many, some order's identifier has the same table node as its trade's.
#[test]
fn any_number_of_filled_orders_is_retained_until_its_expiry() {
    const ORDER_COUNT: u64 = 10_000;
    let mut fixture = Fixture::with_empty_portfolios();
    let get_quantity = |order_id: u64| [1, -1][order_id as usize % 2];
    for id in 0..ORDER_COUNT {
        assert_eq!(reserve_order(&mut fixture, FIRM, id, get_quantity(id)), "applied");
        assert_eq!(fill_order(&mut fixture, FIRM, id, get_quantity(id)), "applied");
    }
    for id in 0..ORDER_COUNT {
        assert_eq!(reserve_order(&mut fixture, FIRM, id, get_quantity(id)), "unchanged");
    }
    assert_eq!(reserve_order(&mut fixture, FIRM, 0, 2), "conflict");
    assert_eq!(fixture.list_retained_trades().len() as u64, ORDER_COUNT);
    fixture.advance_time(Duration::from_secs(60));
    assert_eq!(reserve_order(&mut fixture, FIRM, 0, 2), "applied");
}

#[test]
fn restricted_firm_cannot_raise_its_requirement_through_a_reservation() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.book_trade(FIRM, 1, (0, 12, 100));
    assert_eq!(reserve_order(&mut fixture, RESTRICTED, 1, -24), "reduce_only");
    assert_eq!(reserve_order(&mut fixture, RESTRICTED, 2, -12), "applied");
    assert_eq!(reserve_order(&mut fixture, RESTRICTED, 3, -6), "reduce_only");
    assert_eq!(fixture.book_trade(RESTRICTED, 1, (0, -10, 100)), "applied");
    assert_eq!(reserve_order(&mut fixture, RESTRICTED, 4, 5), "reduce_only");
    assert_eq!(fill_order(&mut fixture, RESTRICTED, 2, -12), "reduce_only");
    assert_eq!(fill_order(&mut fixture, RESTRICTED, 2, -2), "applied");
}

#[test]
fn firm_cannot_release_a_reservation_of_unknown_origin() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.revision = Revision::R1;
    reserve_order(&mut fixture, HOUSE, 1, 10);
    fixture.revision = Revision::CURRENT;
    let order = json!({"portfolio": 1, "order_id": 1});
    fixture.assert_error(FIRM, "release_margin", order.clone(), "only the clearing house");
    assert_eq!(fixture.call(HOUSE, "release_margin", order)["status"], "applied");
}

#[test]
fn restricted_firm_cannot_raise_its_requirement_against_an_open_reservation() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(1_000, vec![create_lot(0, 2, 100, None)]);
    assert_eq!(reserve_order(&mut fixture, FIRM, 1, 90), "applied");
    assert_eq!(fixture.book_trade(RESTRICTED, 1, (0, -40, 100)), "reduce_only");
    let mut released = fixture.clone();
    released.revision = selex_service::Revision::R2;
    assert_eq!(released.book_trade(RESTRICTED, 1, (0, -40, 100)), "applied");
    assert_eq!(fixture.book_trade(RESTRICTED, 1, (0, -1, 100)), "applied");
}
