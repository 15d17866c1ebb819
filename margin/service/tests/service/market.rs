//! Prices, listings and scenarios.

use selex_margin::*;
use selex_service::Object;
use serde_json::{Value, json};

use crate::fixture::*;

fn create_listing(changes: Value) -> Value {
    let mut fields = json!({
        "instrument": "NQH7", "type": "FUT", "currency": "USD", "price": "21500.25", "multiplier": 20,
        "risk_class": "EQ_INDEX"
    });
    fields.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    fields
}

#[test]
fn prices_come_back_exactly() {
    let mut fixture = Fixture::with_futures();
    for (instrument, price) in [("ZNH7", "110.515625"), ("6JH7", "0.0064325"), ("CLG7", "-37.60")] {
        for notation in [json!(price), serde_json::from_str(price).unwrap()] {
            fixture.set_price(instrument, notation);
            let reply = fixture.call(FIRM, "get_instrument", json!({"instrument": instrument}));
            assert_eq!(reply["price"], price);
        }
    }
    let reply = fixture.call(FIRM, "get_market", json!({}));
    assert_fields(
        &reply,
        json!({"currency": "USD", "price_time": fixture.time.0, "price_version": 6}),
    );
}

#[test]
fn listed_instrument_can_be_traded_and_is_listed_once() {
    let mut fixture = Fixture::with_futures();
    for (changes, expected) in [
        (json!({}), "applied"),
        (json!({"price": "1.00"}), "unchanged"),
        (json!({"multiplier": 2}), "conflict"),
        (json!({"instrument": 7203, "type": "stock", "multiplier": "0.5"}), "applied"),
    ] {
        let reply = fixture.call(HOUSE, "list_instrument", create_listing(changes));
        assert_eq!(reply["status"], expected);
    }
    let order = |instrument: Value| json!({"portfolio": "GSI-HOUSE-01", "instrument": instrument, "quantity": 1});
    let reply = fixture.call(FIRM, "check_order", order("NQH7".into()));
    assert_eq!(reply["margin"]["requirement"], "6134630.40");
    let reply = fixture.call(FIRM, "check_order", order(7203.into()));
    assert_eq!(reply["margin"]["requirement"], "6101090.01");
    fixture.assert_error(FIRM, "check_order", order(0.into()), "instrument 0 is not listed");

    fixture.call(HOUSE, "set_price_floor", json!({"instrument": "NQH7", "price_floor": 25_000}));
    let reply = fixture.call(FIRM, "check_order", order("NQH7".into()));
    assert_eq!(reply["margin"]["requirement"], "6140230.00");
}

#[test]
fn listing_refuses_by_name_what_cannot_be_valued() {
    let mut fixture = Fixture::with_futures();
    for (changes, expected) in [
        (json!({"type": "swap"}), "type \"swap\" cannot be valued"),
        (json!({"expiry": "3/19/27"}), "expected a date from 1970"),
        (json!({"strike": 5500}), "unknown field `strike`"),
        (json!({"currency": "EUR"}), "currency is EUR, but the book's is USD"),
        (json!({"currency": null}), "currency is missing"),
        (json!({"risk_class": "METALS"}), "risk class METALS has no scenarios"),
        (json!({"multiplier": 0}), "multiplier is 0"),
        (json!({"price_floor": 0}), "price_floor is 0"),
        (json!({"price": "0.0000000001"}), "price is 0.0000000001"),
        (json!({"instrument": "X".repeat(33)}), "instrument has 33 bytes"),
    ] {
        fixture.assert_error(HOUSE, "list_instrument", create_listing(changes), expected);
    }
    let scenarios = json!({"risk_class": "METALS", "shocks_bp": [900, 100]});
    fixture.assert_error(HOUSE, "set_scenarios", scenarios, "both a rise and a fall");
}

#[test]
fn price_outside_its_band_needs_confirmation_and_stops_the_whole_update() {
    let mut fixture = Fixture::with_futures();
    let scenarios =
        json!({"risk_class": "ENERGY", "shocks_bp": [1500, -1500], "price_band_bp": 1000});
    fixture.call(HOUSE, "set_scenarios", scenarios);
    let mut update = json!({"prices": [
        {"instrument": "ESH7", "price": 1}, {"instrument": "CLG7", "price": "78.574"}
    ]});
    let reply = fixture.call(PUBLISHER, "update_prices", update.clone());
    assert_fields(&reply, json!({"status": "outside_band", "outside_band": ["CLG7"]}));
    fixture.clone().set_price("CLG7", "78.573");
    update["confirm"] = true.into();
    assert_eq!(fixture.call(PUBLISHER, "update_prices", update)["status"], "applied");
}

#[test]
fn hundred_thousand_named_instruments_fit_and_are_found() {
    let mut market = create_market(vec![create_class("A", 1_000)], &[(100, 0); 10]);
    let create_instrument =
        |index| Instrument::new(parse(&format!("SYMBOL-{index:025}")), 5.into(), 0);
    market.instruments.extend((10..100_000).map(create_instrument));
    let object = Object::from_bytes(market.encode().unwrap()).unwrap();
    assert_eq!(MarketData::decode(&object).as_ref(), Ok(&market));
    let view = MarketView::new(&object).unwrap();
    for (index, instrument) in (0..).zip(&market.instruments) {
        assert_eq!(view.find_instrument(&instrument.name), Ok(index));
    }
    // In format 3 a named instrument takes 64 bytes, so fewer than 393,100 fit.
    market.instruments.extend((100_000..393_100).map(create_instrument));
    assert!(matches!(market.encode(), Err(MarginError::MarketFull { .. })));
}

#[test]
fn market_with_the_longest_names_is_listed() {
    let create_long_class = |index| RiskClass {
        offset_group: Some(parse(&"G".repeat(32))),
        price_band_bp: Some(1_000),
        ..create_class(&format!("C{index:031}"), 1_000)
    };
    let market = create_market((0..64).map(create_long_class).collect(), &[(100, 0)]);
    let currency = Some(Currency::from_code("USD").unwrap());
    let reply =
        Fixture::new(&MarketData { currency, ..market }).call(FIRM, "get_market", json!({}));
    assert_eq!(reply["risk_classes"].as_array().unwrap().len(), 64);
}

#[test]
fn new_class_replaces_only_one_without_scenarios() {
    let create_numbered_class =
        |index: u8| create_class(&index.to_string(), if index == 5 { 0 } else { 1_000 });
    let classes = (0..64).map(create_numbered_class).collect();
    let mut fixture = Fixture::new(&create_market(classes, &[(100, 0)]));
    let create_request = |name| json!({"risk_class": name, "shocks_bp": [1, -1]});
    fixture.call(HOUSE, "set_scenarios", create_request("A"));
    let reply = fixture.call(FIRM, "get_market", json!({}));
    assert_eq!(reply["risk_classes"].as_array().unwrap().len(), 64);
    fixture.assert_error(HOUSE, "set_scenarios", create_request("B"), "classes are in use");
}
