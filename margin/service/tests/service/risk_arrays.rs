//! Risk arrays, options and expiry.

use std::time::Duration;

use selex_margin::*;
use selex_service::{LogicVersion, Service};
use serde_json::{Value, json};

use crate::fixture::*;

/// Instrument 0 and the option `C` have arrays whose 2 worst of 4 scenarios count. 1 and 2 have none.
pub fn encode_arrays(names: &[&str]) -> Vec<u8> {
    let mut encoder = RiskArrayEncoder::new(4, Some(2), None).unwrap();
    for (name, profits) in [("0", [-9, -4, 3, 8]), ("C", [-3, -2, 1, 7])] {
        if names.contains(&name) {
            encoder.add_array(parse(name), &profits).unwrap();
        }
    }
    encoder.finish().unwrap()
}

pub fn create_listing() -> Value {
    json!({"instrument": "C", "type": "call", "price": 5, "multiplier": 1, "risk_class": "B", "expiry": "2027-01-15"})
}

pub fn create_fixture() -> Fixture {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.logic_version = LogicVersion(RISK_ARRAYS_LOGIC_VERSION);
    fixture.call(HOUSE, "list_instrument", create_listing());
    fixture.upload_risk_arrays(encode_arrays(&["0", "C"]));
    fixture
}

pub fn create_trade(trade_id: u32, instrument: &str, quantity: i64, price: i64) -> Value {
    json!({"buyer": 1, "seller": 3, "trade_id": trade_id, "instrument": instrument, "quantity": quantity, "price": price})
}

#[test]
fn requirement_is_the_mean_of_the_worst_scenarios_rounded_up() {
    let mut fixture = create_fixture();
    let reply = fixture.call(HOUSE, "clear_trade", create_trade(1, "0", 3, 100));
    assert_eq!(reply["buyer_margin"]["requirement"], 20, "(27 + 12) / 2");
    assert_eq!(reply["seller_margin"]["requirement"], 17, "(9 + 24) / 2");
    assert_eq!(reply["risk_array_version"], 1);
    let hedge = json!({"portfolio": 1, "trades": [{"instrument": "C", "quantity": -4}]});
    assert_eq!(
        fixture.call(FIRM, "check_trades", hedge)["margin"]["requirement"],
        10,
        "(15 + 4) / 2"
    );
    let group = fixture.call(HOUSE, "get_group_margin", json!({"portfolios": [1, 3]}));
    assert_eq!(group["margin"]["requirement"], 0);
}

#[test]
fn earlier_logic_versions_ignore_the_arrays_and_refuse_options() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.upload_risk_arrays(encode_arrays(&["0"]));
    let reply = fixture.call(HOUSE, "clear_trade", create_trade(1, "0", 3, 100));
    assert_eq!(reply["buyer_margin"]["requirement"], 30);
    assert_eq!(reply.get("risk_array_version"), None);
    fixture.assert_error(HOUSE, "list_instrument", create_listing(), "selex logic set 3");
}

#[test]
fn linear_position_without_an_array_adds_its_class_loss_without_offset() {
    let mut fixture = create_fixture();
    fixture.book_trade(FIRM, 1, (0, 10, 100));
    fixture.book_trade(FIRM, 1, (1, -10, 100));
    assert_eq!(fixture.get_margin(1)["requirement"], 65 + 110);
}

#[test]
fn option_without_an_array_has_no_margin_but_can_be_closed() {
    let mut fixture = create_fixture();
    fixture.call(HOUSE, "clear_trade", create_trade(1, "C", 3, 5));
    fixture.upload_risk_arrays(encode_arrays(&["0"]));
    let expected = "option C has no risk array";
    fixture.assert_error(HOUSE, "get_margin", json!({"portfolio": 3}), expected);
    fixture.assert_error(
        FIRM,
        "adjust_collateral",
        json!({"portfolio": 1, "amount": -1}),
        expected,
    );
    fixture.assert_error(
        FIRM,
        "check_order",
        json!({"portfolio": 2, "instrument": "C", "quantity": -1}),
        expected,
    );
    let order = json!({"portfolio": 2, "order_id": 1, "instrument": "C", "quantity": -1});
    fixture.assert_error(FIRM, "reserve_margin", order, expected);
    assert_eq!(fixture.adjust_collateral(HOUSE, 1, 5), "applied");
    let closing = json!({"buyer": 3, "seller": 1, "trade_id": 2, "instrument": "C", "quantity": 3, "price": 5});
    assert_fields(
        &fixture.call(HOUSE, "clear_trade", closing),
        json!({"status": "applied", "risk_array_version": 2}),
    );
}

#[test]
fn reservation_counts_an_order_in_the_scenarios_in_which_it_loses() {
    let mut fixture = create_fixture();
    fixture.book_trade(FIRM, 1, (0, 10, 100));
    let mut reserve = |order_id, instrument, quantity| {
        let order = json!({"portfolio": 1, "order_id": order_id, "instrument": instrument, "quantity": quantity});
        fixture.call(FIRM, "reserve_margin", order)["margin"]["reserved"].take()
    };
    assert_eq!(reserve(1, "0", -10), 0);
    assert_eq!(reserve(2, "C", 10), 25);
}

#[test]
fn expiry_ends_positions_and_the_next_settlement_pays_the_final_price() {
    let mut fixture = create_fixture();
    fixture.call(HOUSE, "clear_trade", create_trade(1, "C", 10, 5));
    fixture.call(HOUSE, "clear_trade", create_trade(2, "1", 1, 100));
    fixture.call(HOUSE, "start_settlement", json!({}));
    let expiry =
        json!({"prices": [{"instrument": "C", "price": 12}, {"instrument": 1, "price": 99}]});
    fixture.assert_error(FIRM, "expire_instruments", expiry.clone(), "clearing_house");
    for status in ["applied", "unchanged"] {
        let reply = fixture.call(HOUSE, "expire_instruments", expiry.clone());
        assert_fields(&reply, json!({"status": status, "price_version": 2}));
    }
    let report = json!({"portfolio": 1, "settlement_id": 1});
    assert_eq!(fixture.call(HOUSE, "report_settlement", report)["amount"], 0);
    fixture.upload_risk_arrays(encode_arrays(&["0"]));
    for mut fixture in [fixture.export_and_import(), fixture] {
        assert_fields(
            &fixture.call(FIRM, "get_positions", json!({"portfolio": 1})),
            json!({"lot_count": 0, "lots": []}),
        );
        assert_fields(&fixture.get_margin(3), json!({"requirement": 0, "equity": 931}));
        assert_eq!([fixture.settle_portfolio(1), fixture.settle_portfolio(3)], [69, -69]);
        assert_eq!(
            fixture.call(HOUSE, "clear_trade", create_trade(3, "C", 1, 12))["status"],
            "expired"
        );
        let prices = json!({"prices": [{"instrument": "C", "price": 13}]});
        fixture.assert_error(PUBLISHER, "update_prices", prices.clone(), "final price 12");
        fixture.assert_error(HOUSE, "expire_instruments", prices, "final price 12");
        let reply = fixture.call(FIRM, "get_instrument", json!({"instrument": "C"}));
        assert_fields(
            &reply,
            json!({"is_option": true, "is_expired": true, "expiry": "2027-01-15"}),
        );
        assert_eq!(fixture.book_trade(FIRM, 2, (2, 1, 100)), "applied");
    }
}

#[test]
fn only_the_clearing_house_trades_after_the_expiry_date() {
    let mut fixture = create_fixture();
    let order = json!({"portfolio": 1, "instrument": "C", "quantity": 1});
    // The fixture starts at 08:00 UTC on that date.
    fixture.advance_time(Duration::from_hours(16) - Duration::from_micros(1));
    assert_eq!(fixture.call(FIRM, "check_order", order.clone())["would_pass"], true);
    fixture.advance_time(Duration::from_micros(1));
    assert_eq!(fixture.call(FIRM, "check_order", order)["reason"], "expired");
    let reply = fixture.call(HOUSE, "clear_trade", create_trade(1, "C", 2, 5));
    assert_eq!(reply["buyer_margin"]["requirement"], 5);
}

#[test]
fn damaged_dataset_is_refused_and_never_panics() {
    let settings = Settings { currency: Some(*b"USD"), ..Settings::without_filler(1) };
    let (mut fixture, bytes) = (create_fixture(), encode_arrays(&["0", "C"]));
    let error =
        MarginService::new(settings).unwrap().check_dataset("risk_arrays", &bytes).unwrap_err();
    assert!(error.contains("in minor units, but the book is in USD"), "{error}");
    fixture.service.check_dataset("risk_arrays", &bytes).unwrap();
    fixture.book_trade(FIRM, 1, (0, 10, 100));
    for index in 0..bytes.len() {
        fixture.service.check_dataset("risk_arrays", &bytes[..index]).unwrap_err();
        let mut damaged = bytes.clone();
        damaged[index] ^= 0xFF;
        fixture.upload_risk_arrays(damaged);
        let result = fixture.try_call(FIRM, "get_margin", json!({"portfolio": 1}));
        assert!(result.as_ref().err().is_none_or(|error| !error.contains("panic")), "{result:?}");
    }
}

/// Runs the next settlement with a `confirm`, and returns the amounts of `portfolios`.
pub fn settle_book(fixture: &mut Fixture, settlement_id: u32, portfolios: &[u64]) -> Vec<Value> {
    fixture.call(HOUSE, "start_settlement", json!({"settlement_id": settlement_id}));
    let amounts = Vec::from_iter(portfolios.iter().map(|portfolio| {
        let report = json!({"portfolio": portfolio, "settlement_id": settlement_id});
        fixture.call(HOUSE, "report_settlement", report)["amount"].take()
    }));
    fixture.call(
        HOUSE,
        "finish_settlement",
        json!({"settlement_id": settlement_id, "confirm": true}),
    );
    amounts
}

#[test]
fn market_data_stops_growing_while_instruments_are_listed_and_expire() {
    let (mut fixture, mut byte_counts) = (Fixture::with_empty_portfolios(), Vec::new());
    for day in 1..=40 {
        let name = format!("F{day}");
        let listing = json!({"instrument": name, "type": "future", "price": 100 + day, "multiplier": 1, "risk_class": "B"});
        fixture.call(HOUSE, "list_instrument", listing);
        let reply =
            fixture.call(HOUSE, "clear_trade", create_trade(day, &name, 2, 100 + i64::from(day)));
        assert_eq!(reply["status"], "applied");
        fixture.call(
            HOUSE,
            "expire_instruments",
            json!({"prices": [{"instrument": name, "price": 103 + day}]}),
        );
        assert_eq!(settle_book(&mut fixture, day, &[1, 3]), [6, -6], "day {day}");
        byte_counts.push(fixture.objects[&MARKET_OBJECT].len());
    }
    assert!(byte_counts[8..].iter().all(|&count| count == byte_counts[7]), "{byte_counts:?}");
    assert_fields(
        &fixture.get_margin(3),
        json!({"equity": 760, "unrealized_profit": 0, "requirement": 0}),
    );
    assert_eq!(fixture.call(FIRM, "get_market", json!({}))["instrument_count"], 3 + 7);
    assert_eq!(fixture.call(FIRM, "get_positions", json!({"portfolio": 1}))["lot_count"], 0);
    let trade = json!({"portfolio": 1, "trade_id": 2});
    assert_eq!(fixture.call(FIRM, "get_trade", trade)["trade"]["instrument"], "removed instrument");
    let cancellation = json!({"portfolio": 1, "trade_id": 2, "counterparty": 3});
    fixture.assert_error(HOUSE, "cancel_trade", cancellation, "was removed");
    fixture.assert_error(HOUSE, "clear_trade", create_trade(2, "F2", 2, 102), "F2");
}

#[test]
fn cancellation_after_the_closing_of_a_position_leaves_none_and_a_missed_position_is_an_error() {
    let mut fixture = create_fixture();
    fixture.call(HOUSE, "clear_trade", create_trade(1, "C", 10, 5));
    let trade =
        json!({"portfolio": 2, "trade_id": 1, "instrument": "C", "quantity": 1, "price": 5});
    assert_eq!(fixture.call(HOUSE, "book_trade", trade)["status"], "applied");
    fixture.call(
        HOUSE,
        "expire_instruments",
        json!({"prices": [{"instrument": "C", "price": 12}]}),
    );
    fixture.upload_risk_arrays(encode_arrays(&["0"]));
    (1..8).for_each(|id| _ = settle_book(&mut fixture, id, &[1, 3]));
    fixture.call(HOUSE, "start_settlement", json!({"settlement_id": 8}));
    fixture.call(HOUSE, "adjust_collateral", json!({"portfolio": 3, "amount": 1}));
    fixture.call(HOUSE, "cancel_trade", json!({"portfolio": 1, "trade_id": 1, "counterparty": 3}));
    fixture.call(HOUSE, "finish_settlement", json!({"settlement_id": 8, "confirm": true}));
    fixture.call(HOUSE, "list_instrument", create_listing());
    assert_eq!(fixture.get_margin(3)["equity"], 1001);
    fixture.assert_error(HOUSE, "get_margin", json!({"portfolio": 2}), "removed instrument");
    for (revision, expected) in
        [(selex_service::Revision::R4, "removed"), (selex_service::Revision::R5, "may not access")]
    {
        fixture.revision = revision;
        fixture.assert_error(OTHER_FIRM, "get_margin", json!({"portfolio": 2}), expected);
    }
}

#[test]
fn reserved_spread_needs_only_its_net_loss_and_fills_only_in_its_ratio() {
    let mut fixture = create_fixture();
    let create_legs = |first: i64, second: i64| json!([{"instrument": 0, "quantity": first, "price": 100}, {"instrument": "C", "quantity": second, "price": 5}]);
    let order = json!({"portfolio": 1, "order_id": "O", "legs": create_legs(6, -8)});
    for status in ["applied", "unchanged"] {
        let reply = fixture.call(FIRM, "reserve_legs", order.clone());
        assert_eq!(
            (&reply["status"], &reply["margin"]["reserved"]),
            (&json!(status), &json!(19)),
            "(30 + 8) / 2"
        );
    }
    let other = json!({"portfolio": 1, "order_id": "O", "instrument": 0, "quantity": 6});
    assert_eq!(fixture.call(FIRM, "reserve_margin", other)["status"], "conflict");
    fixture.call(
        FIRM,
        "reserve_legs",
        json!({"portfolio": 2, "order_id": "O", "legs": create_legs(-6, 8)}),
    );
    let group = fixture.call(HOUSE, "get_group_margin", json!({"portfolios": [1, 2]}));
    assert_eq!(group["margin"]["reserved"], 20, "(30 + 10) / 2");
    let mut fill_order = |trade_id: u32, legs| {
        let trade = json!({"portfolio": 1, "trade_id": trade_id, "order_id": "O", "legs": legs});
        fixture.call(FIRM, "book_legs", trade)["margin"]["reserved"].as_i64().unwrap()
    };
    assert!(fill_order(1, create_legs(3, -4)) > 0);
    assert!(fill_order(2, create_legs(3, -3)) > 0);
    assert_eq!(fill_order(3, create_legs(3, -4)), 0);
    assert_eq!(fixture.call(FIRM, "reserve_legs", order)["status"], "unchanged");

    let legs = json!(vec![json!({"instrument": 1, "quantity": 1, "price": 100}); 12]);
    let order = json!({"portfolio": 2, "order_id": "P", "legs": legs});
    fixture.call(FIRM, "reserve_legs", order.clone());
    let trade = json!({"portfolio": 2, "trade_id": 9, "order_id": "P", "legs": legs});
    assert_eq!(fixture.call(FIRM, "book_legs", trade)["status"], "applied");
    assert_eq!(fixture.call(FIRM, "reserve_legs", order)["status"], "unchanged");
    let reply = fixture.call(FIRM, "release_margin", json!({"portfolio": 2, "order_id": "O"}));
    assert_eq!(reply["margin"]["reserved"], 0);
}

/// The option `C` has expired seven settlements ago, and the active arrays have its row.
fn create_book_before_removal() -> Fixture {
    let mut fixture = create_fixture();
    let expiry = json!({"prices": [{"instrument": "C", "price": 12}]});
    fixture.call(HOUSE, "expire_instruments", expiry);
    (1..8).for_each(|id| _ = settle_book(&mut fixture, id, &[]));
    fixture
}

#[test]
fn name_is_listed_again_only_after_the_arrays_have_omitted_it() {
    let mut listing = create_listing();
    listing["multiplier"] = 100.into();
    let mut fixture = create_book_before_removal();
    for (settlement_id, logic_version) in [(8, 2), (9, RISK_ARRAYS_LOGIC_VERSION)] {
        fixture.logic_version = LogicVersion(logic_version);
        settle_book(&mut fixture, settlement_id, &[]);
        let reply = fixture.call(HOUSE, "get_instrument", json!({"instrument": "C"}));
        assert_eq!(reply["is_expired"], true);
    }
    assert_eq!(fixture.call(HOUSE, "list_instrument", listing.clone())["status"], "conflict");
    fixture.upload_risk_arrays(encode_arrays(&["0"]));
    settle_book(&mut fixture, 10, &[]);
    assert_eq!(fixture.call(HOUSE, "list_instrument", listing)["status"], "applied");
    fixture.assert_error(HOUSE, "clear_trade", create_trade(1, "C", 3, 5), "has no risk array");
}

#[test]
fn removal_of_revision_4_ignores_the_arrays() {
    let mut fixture = create_book_before_removal().with_revision(selex_service::Revision::R4);
    fixture.call(HOUSE, "start_settlement", json!({"settlement_id": 8}));
    let finish = json!({"settlement_id": 8, "confirm": true});
    assert_eq!(fixture.call(HOUSE, "finish_settlement", finish).get("risk_array_version"), None);
    assert_eq!(fixture.call(HOUSE, "list_instrument", create_listing())["status"], "applied");
}
