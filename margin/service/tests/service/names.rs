//! The rule for the ends of a new name, which stored names need not meet.

use selex_margin::Operation;
use selex_service::{Revision, Service};
use serde_json::{Value, json};

use crate::fixture::*;

const INVISIBLE_CHARACTERS: [char; 8] =
    ['\u{feff}', '\u{a0}', '\u{200b}', '\u{202e}', '\u{3000}', '\u{3164}', '\u{fe0f}', '\u{e0041}'];

/// Returns each operation that creates `name`: its name, the parameter, and all fields.
fn list_creations(name: &str) -> [(&'static str, &'static str, Value); 7] {
    let order = json!({"portfolio": 1, "instrument": 0, "quantity": 1, "price": 100});
    let trade = json!({"buyer": 2, "seller": 3, "instrument": 0, "quantity": 1, "price": 100});
    let listing = json!({"type": "future", "price": 100, "multiplier": 1, "risk_class": "A"});
    [
        ("open_portfolio", "portfolio", json!({})),
        ("book_trade", "trade_id", order.clone()),
        ("clear_trade", "trade_id", trade),
        ("reserve_margin", "order_id", order),
        ("list_instrument", "instrument", listing),
        ("set_scenarios", "risk_class", json!({"shocks_bp": [1, -1]})),
        ("set_scenarios", "offset_group", json!({"risk_class": "B", "shocks_bp": [1, -1]})),
    ]
    .map(|(operation, parameter, mut fields)| {
        fields[parameter] = name.into();
        (operation, parameter, fields)
    })
}

#[test]
fn new_name_with_an_invisible_end_or_a_leading_symbol_is_an_error() {
    let mut fixture = Fixture::with_empty_portfolios();
    let prefixes = INVISIBLE_CHARACTERS.into_iter().chain(['–', '−', '“', '«', '＝', '\u{301}']);
    let names = prefixes
        .map(|prefix| (format!("{prefix}T1"), "starts"))
        .chain(INVISIBLE_CHARACTERS.map(|suffix| (format!("T1{suffix}"), "ends")));
    for (name, position) in names {
        for (operation, parameter, fields) in list_creations(&name) {
            let expected = format!("{parameter} {position} with U+");
            fixture.assert_error(HOUSE, operation, fields, &expected);
        }
    }
}

#[test]
fn new_name_may_be_in_any_script() {
    for name in ["Ölpreis", "µ1", "日経\u{3000}225", "１号", "نفط", "Cafe\u{301}", "A–", "5€"]
    {
        let mut fixture = Fixture::with_empty_portfolios();
        for (operation, _, fields) in list_creations(name) {
            fixture.call(HOUSE, operation, fields);
        }
    }
}

#[test]
fn name_of_a_released_revision_stays_usable() {
    let name = "\u{feff}T1\u{a0}";
    for revision in [Revision::R1, Revision::R2] {
        let mut fixture = Fixture::with_empty_portfolios();
        fixture.revision = revision;
        for (operation, _, fields) in list_creations(name) {
            fixture.call(HOUSE, operation, fields);
        }
        fixture.revision = Revision::CURRENT;
        let [(operation, _, fields), others @ ..] = list_creations(name);
        fixture.assert_error(HOUSE, operation, fields, "already exists");
        let statuses = others
            .map(|(operation, _, fields)| fixture.call(HOUSE, operation, fields)["status"].take());
        assert_eq!(
            statuses,
            ["duplicate_trade", "duplicate_trade", "unchanged", "unchanged", "applied", "applied"]
        );
        let correction = json!({"portfolio": 2, "counterparty": 3, "trade_id": name, "quantity": 2, "price": 100});
        let trade = json!({"buyer": name, "seller": 1, "trade_id": "T2", "instrument": name,
            "quantity": 1, "price": 100});
        for (operation, fields) in [
            ("correct_trade", correction),
            ("cancel_trade", json!({"portfolio": 2, "counterparty": 3, "trade_id": name})),
            ("release_margin", json!({"portfolio": 1, "order_id": name})),
            ("adjust_collateral", json!({"portfolio": name, "amount": 100})),
            ("clear_trade", trade),
            (
                "set_scenarios",
                json!({"risk_class": "C", "offset_group": name, "shocks_bp": [1, -1]}),
            ),
        ] {
            assert_eq!(fixture.call(HOUSE, operation, fields)["status"], "applied", "{operation}");
        }
    }
}

#[test]
fn invalid_portfolio_name_creates_no_object_but_its_repeat_is_admitted() {
    let service = Fixture::with_empty_portfolios().service;
    let payload = Operation::OpenPortfolio { portfolio: parse("P\u{a0}"), owner: None }.encode();
    assert!(service.authorize_creation(FIRM, &payload, Revision::CURRENT).is_err());
    assert_eq!(service.authorize_creation(FIRM, &payload, Revision::R2), Ok(()));
    assert_eq!(service.authorize(FIRM, &payload), Ok(()));
}
