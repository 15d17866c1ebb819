//! The refusals that keep the book balanced.

use selex_margin::limits::TRADE_RETENTION;
use selex_margin::*;
use selex_service::{Caller, ObjectId, Service};
use serde_json::{Value, json};

use crate::fixture::*;

const PLAIN_FIRM: Caller = Caller { roles: ROLE_FIRM, ..FIRM };

/// Returns the fields of trade `X` in 10 of instrument 0 at 100, with `changes`.
fn create_trade(changes: Value) -> Value {
    let mut fields = json!({"trade_id": "X", "instrument": 0, "quantity": 10, "price": 100});
    fields.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    fields
}

fn call_house(fixture: &mut Fixture, name: &str, fields: Value) -> Value {
    fixture.call(HOUSE, name, fields)["status"].take()
}

fn clear_trade(fixture: &mut Fixture, buyer: u64, seller: u64) -> Value {
    call_house(fixture, "clear_trade", create_trade(json!({"buyer": buyer, "seller": seller})))
}

/// Portfolio 1 has bought trade `X` from portfolio 3.
fn create_cleared() -> Fixture {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(clear_trade(&mut fixture, 1, 3), "applied");
    fixture
}

/// Returns a cancellation and a correction of trade `X` in portfolio 1.
fn list_amendments(counterparty: Option<u64>) -> [(&'static str, Value); 2] {
    let cancellation = json!({"portfolio": 1, "trade_id": "X", "counterparty": counterparty});
    let mut correction = cancellation.clone();
    (correction["quantity"], correction["price"]) = (10.into(), 99.into());
    [("cancel_trade", cancellation), ("correct_trade", correction)]
}

#[test]
fn firm_books_no_trade_without_the_trade_source_role() {
    let mut fixture = Fixture::with_empty_portfolios();
    let trade = create_trade(json!({"operation": "book_trade", "portfolio": 1}));
    fixture.assert_error(PLAIN_FIRM, "book_trade", trade.clone(), "the trade_source role");
    let payload = serde_json::from_value::<Operation>(trade).unwrap().encode();
    assert!(fixture.service.authorize(PLAIN_FIRM, &payload).is_err());
    assert_eq!(fixture.service.authorize(FIRM, &payload), Ok(()));
    assert_eq!(create_firm_template(FIRM.client).roles, PLAIN_FIRM.roles);
    // So the firm has not used up the identifier.
    assert_eq!(clear_trade(&mut fixture, 1, 3), "applied");
}

#[test]
fn trade_price_obeys_the_band_unless_the_clearing_house_confirms_it() {
    let mut fixture = create_cleared();
    let class = json!({"risk_class": "A", "shocks_bp": [1_000, -1_000], "price_band_bp": 500});
    fixture.call(HOUSE, "set_scenarios", class);
    for (price, expected) in
        [(94, "outside_band"), (95, "applied"), (105, "applied"), (106, "outside_band")]
    {
        assert_eq!(fixture.book_trade(FIRM, 2, (0, -1, price)), expected);
    }
    let confirmed = create_trade(json!({"portfolio": 2, "confirm": true}));
    fixture.assert_error(FIRM, "book_trade", confirmed, "the clearing_house role");
    let [_, correction] = list_amendments(Some(3));
    for (name, mut fields) in [
        ("book_trade", create_trade(json!({"portfolio": 2}))),
        ("clear_trade", create_trade(json!({"buyer": 1, "seller": 3, "trade_id": "Y"}))),
        correction,
    ] {
        fields["price"] = 106.into();
        assert_eq!(call_house(&mut fixture, name, fields.clone()), "outside_band");
        fields["confirm"] = true.into();
        assert_eq!(call_house(&mut fixture, name, fields), "applied");
    }
}

#[test]
fn firm_cannot_end_a_reservation_of_the_clearing_house() {
    let mut fixture = Fixture::with_empty_portfolios();
    let order = json!({"portfolio": 1, "order_id": 1, "instrument": 0, "quantity": 50});
    assert_eq!(call_house(&mut fixture, "reserve_margin", order.clone()), "applied");
    let release = json!({"portfolio": 1, "order_id": 1});
    fixture.assert_error(FIRM, "release_margin", release.clone(), "reserved by the clearing house");
    let fill = create_trade(json!({"portfolio": 1, "order_id": 1}));
    assert_eq!(fixture.call(FIRM, "book_trade", fill)["margin"]["reserved"], 500);
    assert_eq!(call_house(&mut fixture, "release_margin", release), "applied");

    // Nor can it pass its own reservation off as that of the clearing house.
    assert_eq!(fixture.call(FIRM, "reserve_margin", order.clone())["status"], "applied");
    assert_eq!(call_house(&mut fixture, "reserve_margin", order), "conflict");
}

#[test]
fn old_or_imported_trade_changes_on_both_sides_or_on_neither() {
    let mut old = create_cleared();
    old.advance_time(2 * TRADE_RETENTION);
    let mut imported = Fixture::with_empty_portfolios();
    for (id, quantity) in [(1, 10), (3, -10)] {
        let lots = vec![create_lot(0, quantity, 100, Some(parse("X")))];
        imported.set_portfolio(&Portfolio { lots, ..imported.get_portfolio(id) });
    }
    for mut fixture in [old.export_and_import(), old, imported] {
        for (name, fields) in list_amendments(None) {
            fixture.assert_error(HOUSE, name, fields, "counterparty must name");
        }
        fixture.set_price(0, 110);
        for ((name, fields), amount) in list_amendments(Some(3)).into_iter().zip([0, 110]) {
            let mut fixture = fixture.clone();
            assert_eq!(call_house(&mut fixture, name, fields), "applied");
            assert_eq!([1, 3].map(|id| fixture.settle_portfolio(id)), [amount, -amount]);
        }
    }
}

#[test]
fn counterparty_of_another_trade_with_the_same_terms_is_a_conflict() {
    for (name, other_trade) in [
        ("book_trade", json!({"portfolio": 2, "quantity": -10})),
        ("clear_trade", json!({"buyer": 4, "seller": 2})),
    ] {
        let mut fixture = create_cleared();
        fixture.set_portfolio(&Portfolio::new(4.into(), FIRM.client, 1_000.into()));
        assert_eq!(call_house(&mut fixture, name, create_trade(other_trade)), "applied");
        for (name, fields) in list_amendments(Some(2)) {
            assert_eq!(call_house(&mut fixture, name, fields), "conflict");
        }
        assert_eq!(clear_trade(&mut fixture, 1, 2), "conflict");
    }
}

#[test]
fn close_out_needs_a_portfolio_that_takes_the_positions() {
    let mut fixture = create_cleared();
    fixture.set_price(0, 90);
    fixture.assert_error(HOUSE, "close_out", json!({"portfolio": 1}), "destination must name");
    assert_eq!(
        call_house(&mut fixture, "close_out", json!({"portfolio": 1, "destination": 2})),
        "applied"
    );
    fixture.set_price(0, 70);
    assert_eq!([1, 2, 3].map(|id| fixture.settle_portfolio(id)), [-100, -200, 300]);
}

#[test]
fn trade_is_not_amended_after_either_side_was_ported_or_closed_out() {
    for (name, fields) in [
        ("port_portfolio", json!({"source": 1, "destination": 2})),
        ("close_out", json!({"portfolio": 3, "destination": 2})),
    ] {
        let mut fixture = create_cleared();
        assert_eq!(call_house(&mut fixture, name, fields), "applied");
        for mut fixture in [fixture.export_and_import(), fixture] {
            for (name, fields) in list_amendments(Some(3)) {
                fixture.assert_error(HOUSE, name, fields, "was ported, closed out or netted");
            }
        }
    }
}

#[test]
fn correction_by_one_tick_keeps_the_profit_since_the_trade() {
    let mut fixture = create_cleared();
    fixture.set_price(0, 120);
    let [cancellation, (name, fields)] = list_amendments(Some(3));
    let reply = fixture.call(HOUSE, name, fields);
    assert_fields(&reply["margin"], json!({"equity": 1_200, "pending_credit": 10}));
    assert_fields(&reply["counterparty_margin"], json!({"equity": 790, "pending_credit": 0}));
    let reply = fixture.call(HOUSE, cancellation.0, cancellation.1);
    assert_fields(&reply["margin"], json!({"equity": 1_000, "pending_credit": 0}));
}

#[test]
fn cancelled_trade_is_not_cleared_again_days_later() {
    let mut fixture = create_cleared();
    let [(name, fields), _] = list_amendments(Some(3));
    assert_eq!(call_house(&mut fixture, name, fields), "applied");
    fixture.advance_time(2 * TRADE_RETENTION);
    for mut fixture in [fixture.export_and_import(), fixture] {
        assert_eq!(clear_trade(&mut fixture, 1, 3), "cancelled_trade");
        let listing = fixture.call(FIRM, "get_positions", json!({"portfolio": 1}));
        assert_fields(&listing["lots"][0], json!({"quantity": 10, "trade_id": null}));
    }
}

#[test]
fn cleared_lot_keeps_its_counterparty_beside_an_identifier_of_any_length() {
    let mut fixture = Fixture::with_empty_portfolios();
    let seller = limits::MAX_PORTFOLIO_ID;
    fixture.set_portfolio(&Portfolio::new(seller.into(), FIRM.client, 1_000.into()));
    let ids: Vec<String> = (1..=64).map(|length| "T".repeat(length)).collect();
    for expected in ["applied", "duplicate_trade"] {
        for id in &ids {
            let trade =
                create_trade(json!({"buyer": 1, "seller": seller, "trade_id": id, "quantity": 1}));
            assert_eq!(call_house(&mut fixture, "clear_trade", trade), expected, "{id}");
        }
        fixture.advance_time(2 * TRADE_RETENTION);
    }
    let kind = LotKind::Cleared(ObjectId(seller));
    let expected = ids.iter().map(|id| Lot { kind, ..create_lot(0, 1, 100, Some(parse(id))) });
    assert_eq!(fixture.get_portfolio(1).lots, expected.collect::<Vec<_>>());
}
