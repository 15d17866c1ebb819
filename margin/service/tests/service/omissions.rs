//! Market operations that leave out or contradict a parameter on which a margin depends.

use selex_service::{Caller, Revision};
use serde_json::{Value, json};

use crate::fixture::*;

/// Also checks that revision 1 still applies the request.
#[track_caller]
fn assert_refused(fixture: &mut Fixture, caller: Caller, name: &str, fields: Value, error: &str) {
    assert_eq!(get_released_status(fixture, caller, name, &fields), "applied");
    fixture.assert_error(caller, name, fields, error);
}

fn get_released_status(fixture: &Fixture, caller: Caller, name: &str, fields: &Value) -> Value {
    let mut fixture = fixture.clone();
    fixture.revision = Revision::R1;
    fixture.call(caller, name, fields.clone())["status"].take()
}

fn create_scenarios(risk_class: &str, offset_group: &str, shocks_bp: &[i16]) -> Value {
    json!({"risk_class": risk_class, "offset_group": offset_group, "shocks_bp": shocks_bp})
}

#[test]
fn classes_of_one_offset_group_need_a_shock_for_each_of_its_scenarios() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(0, vec![create_lot(0, 100, 100, None), create_lot(2, 100, 100, None)]);
    let shocks: Vec<i16> = (1..=8).flat_map(|step| [step * 100, step * -100]).collect();
    for class in ["A", "B"] {
        fixture.call(HOUSE, "set_scenarios", create_scenarios(class, "G", &shocks));
    }
    let fields = create_scenarios("A", "G", &[900, -900]);
    let error = "shocks_bp has 2 shocks, but offset group G has 16 scenarios";
    assert_refused(&mut fixture, HOUSE, "set_scenarios", fields, error);
    assert_eq!(fixture.get_margin(1)["requirement"], 1_600);

    for (class, expected) in [("A", 1_700), ("B", 1_800)] {
        fixture.call(HOUSE, "set_scenarios", create_scenarios(class, "H", &[900, -900]));
        assert_eq!(fixture.get_margin(1)["requirement"], expected);
    }
    let fields = create_scenarios("A", "H", &shocks);
    assert_refused(&mut fixture, HOUSE, "set_scenarios", fields, "group H has 2 scenarios");
    fixture.call(HOUSE, "set_scenarios", create_scenarios("A", "H", &[950, -950, 0]));
    assert_eq!(fixture.get_margin(1)["requirement"], 1_850);
}

#[test]
fn band_and_offset_group_are_not_removed_by_omission() {
    let mut fixture = Fixture::with_empty_portfolios();
    let mut complete = create_scenarios("A", "G", &[900, -900]);
    complete["price_band_bp"] = 500.into();
    fixture.call(HOUSE, "set_scenarios", complete.clone());
    for parameter in ["price_band_bp", "offset_group"] {
        let mut fields = complete.clone();
        fields.as_object_mut().unwrap().remove(parameter);
        let error = format!("{parameter} is missing");
        assert_refused(&mut fixture, HOUSE, "set_scenarios", fields, &error);
    }
    complete["price_band_bp"] = 0.into();
    fixture.call(HOUSE, "set_scenarios", complete);
    fixture.set_price(0, 200);
}

#[test]
fn two_prices_for_one_instrument_are_refused() {
    let mut fixture = Fixture::with_futures();
    let create_update = |prices: [&str; 2]| json!({"prices": prices.map(|price| json!({"instrument": "ESH7", "price": price}))});
    let fields = create_update(["6000", "60"]);
    assert_refused(&mut fixture, PUBLISHER, "update_prices", fields, "instrument ESH7");
    let reply = fixture.call(PUBLISHER, "update_prices", create_update(["6000", "6000.00"]));
    assert_eq!(reply["status"], "applied");
}

#[test]
fn listing_needs_a_multiplier_and_conflicts_with_another_price_floor() {
    let mut fixture = Fixture::with_empty_portfolios();
    let mut fields = json!({"instrument": 0, "type": "future", "price": 100, "risk_class": "A"});
    fixture.assert_error(HOUSE, "list_instrument", fields.clone(), "missing field `multiplier`");
    fields["multiplier"] = 1.into();
    for (price_floor, expected) in [(50, "unchanged"), (200, "conflict")] {
        fields["price_floor"] = price_floor.into();
        assert_eq!(fixture.call(HOUSE, "list_instrument", fields.clone())["status"], expected);
        let status = get_released_status(&fixture, HOUSE, "list_instrument", &fields);
        assert_eq!(status, "unchanged");
    }
}
