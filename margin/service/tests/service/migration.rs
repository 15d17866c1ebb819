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
    assert_eq!(
        portfolio.lots[0],
        Lot { kind: LotKind::Migrated, ..create_lot(0, 50, 1, Some(7.into())) }
    );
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

const MAX_OLD_INSTRUMENT_COUNT: u32 = 1_000_000;
/// The lowest price that a word of format 3 cannot represent.
const WIDE_PRICE: i64 = 1 << 28;

/// The last three instruments have the prices 100, 101 and 10^12, and portfolios 1 and 2 hold them.
/// The first `wide_count` instruments have [`WIDE_PRICE`].
fn create_sized_migrated(instrument_count: u32, wide_count: usize) -> Fixture {
    let mut prices = vec![(7, 63); instrument_count as usize - 3];
    prices[..wide_count].fill((WIDE_PRICE, 0));
    prices.extend([(100, 0), (101, 1), (1_000_000_000_000, 63)]);
    let market = encode_market(|_, scenario| [1_000, -1_000][scenario as usize % 2], &prices);
    let first = i64::from(instrument_count) - 3;
    let lots = [(first, 50, 1, None), (first + 1, -30, 500, None), (first + 2, 1, 1, None)];
    let portfolio = encode_portfolio(100, 2_000_000_000_000, &lots);
    let objects =
        [(MARKET_OBJECT, market), (ObjectId(1), portfolio.clone()), (ObjectId(2), portfolio)];
    Fixture::from_objects(objects.into(), instrument_count as usize)
}

#[test]
fn largest_old_book_has_the_margins_of_a_small_one() {
    let [expected, actual] = [3, MAX_OLD_INSTRUMENT_COUNT].map(|instrument_count| {
        let (mut fixture, first) =
            (create_sized_migrated(instrument_count, 0), u64::from(instrument_count) - 3);
        let mut margins = vec![fixture.get_margin(2)];
        // The prices are below the floor, negative, at both sides of a word's limit, and wide.
        let updates =
            [(0, 30), (1, -5), (1, WIDE_PRICE - 1), (1, WIDE_PRICE), (1, 90), (2, 3), (0, 110)];
        for (offset, price) in updates {
            fixture.set_price(first + offset, price);
            assert_eq!(fixture.book_trade(FIRM, 1, (first + offset, 1, price)), "applied");
            margins.extend([fixture.get_margin(1), fixture.get_margin(2)]);
        }
        fixture.call(HOUSE, "set_price_floor", json!({"instrument": first, "price_floor": 400}));
        let listing = json!({
            "instrument": "GCJ7", "type": "future", "price": 2, "multiplier": 100, "risk_class": 0
        });
        fixture.call(HOUSE, "list_instrument", listing);
        let order = json!({"portfolio": 2, "instrument": "GCJ7", "quantity": 1});
        let reply = fixture.call(FIRM, "check_order", order);
        assert_eq!(reply["price_version"], 9);
        margins.push(reply["margin"].clone());
        margins
    });
    assert_eq!(actual, expected);
    let profit = 50 * (110 - 100) - 30 * (90 - 101) + (3 - 1_000_000_000_000_i64);
    let requirement = (50 * 400 + 200 + 30 * 90 + 500_000_000_000_i64) / 10;
    let expected = json!({"unrealized_profit": profit, "requirement": requirement});
    assert_fields(actual.last().unwrap(), expected);
}

#[test]
fn largest_old_book_is_encoded_for_an_import_and_updated() {
    let mut fixture = create_sized_migrated(MAX_OLD_INSTRUMENT_COUNT, 15_000);
    let mut expected = MarketData::decode(&fixture.objects[&MARKET_OBJECT]).unwrap();
    let object = selex_service::Object::from_bytes(expected.encode().unwrap()).unwrap();
    fixture.objects.insert(MARKET_OBJECT, object);
    for index in [0, 999_998] {
        fixture.set_price(index, 55);
        expected.instruments[index].price = 55.into();
    }
    let expected = MarketData { price_version: 2, price_time: fixture.time, ..expected };
    assert!(MarketData::decode(&fixture.objects[&MARKET_OBJECT]) == Ok(expected));
}

#[test]
fn old_book_with_any_prices_is_updated_and_revision_1_keeps_its_limit() {
    let update = json!({"prices": [{"instrument": 999_997, "price": 110}]});
    for (wide_count, old_byte_count) in
        [(15_849, None), (15_850, Some(8_388_616)), (999_997, Some(32_008_144))]
    {
        let mut fixture = create_sized_migrated(MAX_OLD_INSTRUMENT_COUNT, wide_count);
        let mut old = fixture.clone();
        old.revision = selex_service::Revision::R1;
        if let Some(byte_count) = old_byte_count {
            let expected = format!("instruments take {byte_count} bytes; the limit is 8388608.");
            old.assert_error(PUBLISHER, "update_prices", update.clone(), &expected);
        } else {
            old.set_price(999_997, 110);
        }
        fixture.set_price(999_997, 110);
        assert_fields(&fixture.get_margin(1), json!({"unrealized_profit": 50 * 10}));
    }
}

#[test]
fn old_trade_is_not_reversed_at_a_price_that_never_counted() {
    let mut fixture = create_migrated();
    fixture.objects.insert(ObjectId(2), encode_portfolio(100, 1_000, &[(0, -50, 1, Some(7))]));
    fixture.call(HOUSE, "set_scenarios", json!({"risk_class": 2, "shocks_bp": [500, -500]}));
    for mut fixture in [fixture.export_and_import(), fixture] {
        for counterparty in [None, Some(2)] {
            let fields = json!({"portfolio": 1, "trade_id": 7, "counterparty": counterparty});
            fixture.assert_error(HOUSE, "cancel_trade", fields, "trade 7 is from release 0.1");
        }
        assert_eq!(fixture.book_with_id(8, 1, 100), "applied");
        let reply = fixture.call(HOUSE, "cancel_trade", json!({"portfolio": 1, "trade_id": 8}));
        assert_eq!(reply["status"], "applied");
    }
}
