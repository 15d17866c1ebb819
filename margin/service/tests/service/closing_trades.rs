//! Trades that close a position whose margin is unknown.

use selex_margin::*;
use selex_service::{Caller, Revision};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::risk_arrays::{create_fixture, create_trade, encode_arrays};

const RESTRICTED: Caller = Caller { roles: FIRM.roles | ROLE_REDUCE_ONLY, ..FIRM };
const MISSING_ARRAY: &str = "option C has no risk array";

/// Portfolio 1 is long 3 of the option `C` and 500 each of 1 and 2, and in deficit. Portfolio 3 has
/// the other sides. `orders` of portfolio 1 are reserved before an upload omits `C`.
fn create_unvalued_book(orders: &[Value]) -> Fixture {
    let mut fixture = create_fixture();
    fixture.call(HOUSE, "clear_trade", create_trade(1, "C", 3, 5));
    for order in orders {
        assert_eq!(fixture.call(FIRM, "reserve_margin", order.clone())["status"], "applied");
    }
    let legs = create_legs(&[("1", 500), ("2", 500)]);
    let trade =
        json!({"buyer": 1, "seller": 3, "trade_id": 2, "legs": legs, "allow_deficit": true});
    assert_eq!(fixture.call(HOUSE, "clear_legs", trade)["status"], "applied");
    fixture.upload_risk_arrays(encode_arrays(&["0"]));
    fixture
}

fn create_legs(legs: &[(&str, i64)]) -> Value {
    Value::from_iter(legs.iter().map(|&(instrument, quantity)| {
        let price = if instrument == "C" { 5 } else { 100 };
        json!({"instrument": instrument, "quantity": quantity, "price": price})
    }))
}

fn create_booking(legs: &[(&str, i64)]) -> Value {
    json!({"portfolio": 1, "trade_id": "CLOSE", "legs": create_legs(legs)})
}

fn create_order(order_id: &str, quantity: i64) -> Value {
    json!({"portfolio": 1, "order_id": order_id, "instrument": "C", "quantity": quantity})
}

#[test]
fn firm_in_deficit_or_under_reduce_only_closes_an_option_without_an_array() {
    let closing = create_booking(&[("C", -3)]);
    for caller in [FIRM, RESTRICTED] {
        let mut fixture = create_unvalued_book(&[]);
        let mut old = fixture.with_revision(Revision::R4);
        old.assert_error(caller, "book_legs", closing.clone(), MISSING_ARRAY);
        let check = json!({"portfolio": 1, "instrument": "C", "quantity": -3});
        assert_eq!(fixture.call(caller, "check_order", check)["would_pass"], true);
        let reply = fixture.call(caller, "book_legs", closing.clone());
        assert_eq!(reply["status"], "applied");
        assert_eq!(reply["margin"], fixture.get_margin(1));
        assert!(reply["margin"]["excess"].as_i64().unwrap() < 0);
    }
}

#[test]
fn other_legs_of_a_closing_trade_must_lower_the_risk() {
    let mut fixture = create_unvalued_book(&[]);
    // Instrument 0 now hedges 1, so closing it raises the requirement.
    fixture.upload_risk_arrays(encode_arrays(&["C"]));
    assert_eq!(fixture.book_trade(FIRM, 1, (0, -100, 100)), "applied");
    let mut encoder = RiskArrayEncoder::new(2, None, None).unwrap();
    encoder.add_array(parse("UNLISTED"), &[-1, 1]).unwrap();
    fixture.upload_risk_arrays(encoder.finish().unwrap());
    for (caller, refusal) in [(FIRM, "insufficient_margin"), (RESTRICTED, "reduce_only")] {
        for (leg, expected) in [(("1", 1), refusal), (("0", 100), refusal), (("1", -1), "applied")]
        {
            let reply =
                fixture.clone().call(caller, "book_legs", create_booking(&[("C", -3), leg]));
            assert_eq!(reply["status"], expected, "{leg:?}");
        }
    }
}

#[test]
fn legs_that_buy_and_sell_an_option_without_an_array_are_no_closing_legs() {
    let fixture = create_unvalued_book(&[]);
    for (caller, refusal) in [(FIRM, "insufficient_margin"), (RESTRICTED, "reduce_only")] {
        for further_legs in [&[][..], &[("1", -1)]] {
            let legs = [&[("C", 1_000_000), ("C", -1_000_003)], further_legs].concat();
            let mut booking = create_booking(&legs);
            booking["legs"][0]["price"] = 6.into();
            assert_eq!(fixture.clone().call(caller, "book_legs", booking)["status"], refusal);
        }
    }
}

#[test]
fn open_orders_in_the_option_prevent_neither_the_closing_trade_nor_their_release() {
    let mut fixture = create_unvalued_book(&[create_order("A", 2), create_order("B", 1)]);
    let closing = create_booking(&[("C", -3)]);
    fixture.with_revision(Revision::R4).assert_error(
        HOUSE,
        "book_legs",
        closing.clone(),
        MISSING_ARRAY,
    );
    let cancellation = json!({"portfolio": 1, "trade_id": 1, "counterparty": 3});
    assert_eq!(fixture.clone().call(HOUSE, "cancel_trade", cancellation)["status"], "applied");
    for expected in ["applied", "duplicate_trade"] {
        assert_eq!(fixture.call(FIRM, "book_legs", closing.clone())["status"], expected);
    }

    // The orders count again after an upload, so nothing may use their margin meanwhile.
    fixture.adjust_collateral(HOUSE, 1, 100_000);
    let withdrawal = json!({"portfolio": 1, "amount": -1});
    fixture.assert_error(FIRM, "adjust_collateral", withdrawal, MISSING_ARRAY);
    let opening = json!({"portfolio": 1, "instrument": 1, "quantity": 1});
    fixture.assert_error(FIRM, "check_order", opening, MISSING_ARRAY);
    for order_id in ["A", "B"] {
        let release = json!({"portfolio": 1, "order_id": order_id});
        assert_eq!(fixture.call(FIRM, "release_margin", release)["status"], "applied");
    }
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1), "applied");
}

#[test]
fn firm_cannot_trade_other_instruments_into_the_margin_of_an_order_without_an_array() {
    let mut fixture = create_unvalued_book(&[create_order("A", 2)]);
    assert_eq!(fixture.call(FIRM, "book_legs", create_booking(&[("C", -3)]))["status"], "applied");
    fixture.adjust_collateral(HOUSE, 1, 100_000);
    let trade = json!({"portfolio": 1, "trade_id": "HEDGE", "legs": create_legs(&[("1", -500)])});
    fixture.assert_error(FIRM, "book_legs", trade.clone(), MISSING_ARRAY);
    assert_eq!(fixture.call(HOUSE, "book_legs", trade)["status"], "applied");
}

#[test]
fn fill_of_a_reserved_order_closes_the_option() {
    for quantity in [-3, -5] {
        let mut fixture = create_unvalued_book(&[create_order("A", quantity)]);
        let mut fill = create_booking(&[("C", -3)]);
        fill["order_id"] = "A".into();
        fixture.with_revision(Revision::R4).assert_error(
            FIRM,
            "book_legs",
            fill.clone(),
            MISSING_ARRAY,
        );
        assert_eq!(fixture.call(FIRM, "book_legs", fill)["status"], "applied");
    }
}

#[test]
fn firm_closes_a_part_of_an_option_without_an_array() {
    let closing = create_booking(&[("C", -1)]);
    for caller in [FIRM, RESTRICTED, HOUSE] {
        let mut fixture = create_unvalued_book(&[]);
        let mut old = fixture.with_revision(Revision::R4);
        old.assert_error(caller, "book_legs", closing.clone(), MISSING_ARRAY);
        let check = json!({"portfolio": 1, "instrument": "C", "quantity": -1});
        let reply = fixture.call(caller, "check_order", check);
        assert_fields(&reply, json!({"would_pass": true, "margin": null}));
        for status in ["applied", "duplicate_trade"] {
            let reply = fixture.call(caller, "book_legs", closing.clone());
            assert_fields(&reply, json!({"status": status, "margin": null}));
        }
        let mut old = fixture.with_revision(Revision::R4);
        old.assert_error(caller, "book_legs", closing.clone(), MISSING_ARRAY);
        let lots = fixture.get_portfolio(1).lots;
        assert_eq!(Vec::from_iter(lots.iter().map(|lot| lot.quantity)), [3, 500, 500, -1]);
    }
}

#[test]
fn trade_that_leaves_the_margin_unknown_must_need_none() {
    let fixture = create_unvalued_book(&[]);
    let is_applied = |caller, legs: &[(&str, i64)]| {
        let result = fixture.clone().try_call(caller, "book_legs", create_booking(legs));
        result.inspect_err(|error| assert!(error.contains(MISSING_ARRAY), "{error}")).is_ok()
    };
    for legs in [&[("C", 1)][..], &[("C", -4)], &[("C", -1), ("1", 1)]] {
        assert!(!is_applied(FIRM, legs) && !is_applied(HOUSE, legs), "{legs:?}");
    }
    // A linear position may hedge the option, and opposite legs can lose any amount.
    for legs in [&[("1", -1)][..], &[("C", -1), ("1", -1)], &[("C", 9), ("C", -10)]] {
        assert!(!is_applied(FIRM, legs) && is_applied(HOUSE, legs), "{legs:?}");
    }
}

#[test]
fn counterparty_takes_a_closed_option_without_an_array_only_with_allow_deficit() {
    let mut fixture = create_unvalued_book(&[]);
    let mut clear_trade = |trade_id, [buyer, seller]: [u64; 2], quantity, allow_deficit: bool| {
        let mut trade = create_trade(trade_id, "C", quantity, 5);
        (trade["buyer"], trade["seller"]) = (buyer.into(), seller.into());
        trade["allow_deficit"] = allow_deficit.into();
        fixture.try_call(HOUSE, "clear_trade", trade)
    };
    assert!(clear_trade(10, [2, 3], 1, true).unwrap_err().contains(MISSING_ARRAY));
    assert!(clear_trade(10, [2, 1], 1, false).unwrap_err().contains(MISSING_ARRAY));
    for status in ["applied", "duplicate_trade"] {
        let expected = json!({"status": status, "buyer_margin": null, "seller_margin": null});
        assert_fields(&clear_trade(10, [3, 1], 1, false).unwrap(), expected);
    }
    let reply = clear_trade(11, [2, 1], 2, true).unwrap();
    assert_fields(&reply, json!({"status": "applied", "buyer_margin": null}));
    assert_eq!(reply["seller_margin"], fixture.get_margin(1));
}
