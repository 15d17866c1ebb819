//! The objects of release 0.1 under today's rules.

use selex_margin::*;
use selex_service::{LogicVersion, ObjectId};
use serde_json::json;

use crate::fixture::*;
use crate::release_1::{encode_market, encode_portfolio};

/// Classes 0 and 1 move by 10%, and the others have no scenarios. Portfolios 1 and 2 each hold 50
/// of instrument 0, bought at 1, and are short 30 of instrument 1.
fn create_migrated() -> Fixture {
    let get_shock =
        |class, scenario| if class < 2 { [1_000, -1_000][scenario as usize % 2] } else { 0 };
    let market = encode_market(get_shock, &[(100, 0), (100, 1), (100, 2)]);
    let portfolio = encode_portfolio(100, 1_000, &[(0, 50, 1, Some(7)), (1, -30, 500, None)]);
    let objects =
        [(MARKET_OBJECT, market), (ObjectId(1), portfolio.clone()), (ObjectId(2), portfolio)];
    Fixture::from_objects(objects.into(), 3)
}

#[test]
fn old_lots_are_marked_at_the_last_prices_of_the_old_rules() {
    let mut fixture = create_migrated();
    fixture.logic_version = LogicVersion::UNVERSIONED;
    let old_update = selex_types::encode(&(1u8, 6u8, vec![(0u32, 110i64)], 0u64));
    assert_eq!(fixture.execute_payload(PUBLISHER, &old_update).unwrap().price_version, 1);
    fixture.logic_version = LogicVersion::INITIAL;
    assert!(
        fixture.execute_payload(PUBLISHER, &old_update).unwrap_err().contains("format version 1")
    );
    let expected = json!({"unrealized_profit": 0, "requirement": 850, "excess": 150});
    assert_fields(&fixture.get_margin(1), expected);

    // One portfolio is converted before the market data, and the other after two price changes.
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1), "applied");
    fixture.set_price(0, 130);
    fixture.set_price(0, 90);
    assert_eq!(fixture.get_margin(2)["unrealized_profit"], -1_000);
    assert_eq!(fixture.adjust_collateral(HOUSE, 1, 2), "applied");
    assert_eq!(fixture.adjust_collateral(HOUSE, 2, 1), "applied");
    assert_eq!(fixture.get_margin(1), fixture.get_margin(2));
}

#[test]
fn conversion_of_the_market_data_changes_nothing_that_it_says() {
    let mut fixture = create_migrated();
    let (before, portfolio) =
        (MarketData::decode(&fixture.objects[&MARKET_OBJECT]).unwrap(), fixture.get_portfolio(1));
    assert_eq!(portfolio.lots[0], create_lot(0, 50, 1, Some(7.into())));
    assert_eq!(portfolio.settled_profit, Decimal::from(50 * 99 + 30 * 400));
    fixture.set_price(0, 100);
    let expected = MarketData { price_version: 1, price_time: fixture.time, ..before };
    assert_eq!(MarketData::decode(&fixture.objects[&MARKET_OBJECT]), Ok(expected));
    assert_eq!(fixture.get_portfolio(1), portfolio);
}

#[test]
fn old_trade_identifiers_are_still_known() {
    let mut fixture = create_migrated();
    for _ in 0..2 {
        assert_eq!(fixture.book_with_id(7, 50, 1), "duplicate_trade");
        assert_eq!(fixture.book_with_id(7, 1, 1), "conflict");
        assert_eq!(fixture.book_trade(FIRM, 1, (0, 1, 100)), "applied");
    }
}

#[test]
fn old_class_without_scenarios_is_refused_until_it_has_some() {
    let mut fixture = create_migrated();
    let order = json!({"portfolio": 1, "instrument": 2, "quantity": 1});
    fixture.assert_error(FIRM, "check_order", order.clone(), "risk class 2 has no scenarios");
    fixture.call(HOUSE, "set_scenarios", json!({"risk_class": 2, "shocks_bp": [500, -500]}));
    assert_eq!(fixture.call(FIRM, "check_order", order)["margin"]["requirement"], 805);
}

#[test]
fn old_book_takes_new_classes_and_instruments_and_keeps_its_marks() {
    let mut fixture = create_migrated();
    fixture.set_price(0, 101);
    for name in ["METALS", "GRAINS"] {
        fixture.call(HOUSE, "set_scenarios", json!({"risk_class": name, "shocks_bp": [500, -500]}));
    }
    let listing = json!({
        "instrument": "GCJ7", "type": "future", "price": 2, "multiplier": 100, "risk_class": "METALS"
    });
    fixture.call(HOUSE, "list_instrument", listing);
    let order = json!({"portfolio": 2, "instrument": "GCJ7", "quantity": 1});
    let reply = fixture.call(FIRM, "check_order", order);
    assert_fields(&reply["margin"], json!({"requirement": 815, "unrealized_profit": 50}));
}
