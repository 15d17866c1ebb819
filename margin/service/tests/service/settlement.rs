//! Settlements of the whole book, beside price updates and trades.

use selex_margin::*;
use selex_service::{Revision, Service};
use serde_json::{Value, json};

use crate::fixture::*;

/// Portfolio 1 has bought 10 of instrument 0 from 3, and the price has risen by 5.
fn create_book() -> Fixture {
    let mut fixture = Fixture::with_empty_portfolios();
    clear_trade(&mut fixture, "first", [1, 3], 100);
    fixture.set_price(0, 105);
    fixture
}

fn clear_trade(fixture: &mut Fixture, trade_id: &str, [buyer, seller]: [u64; 2], price: i64) {
    let trade = json!({
        "buyer": buyer, "seller": seller, "trade_id": trade_id, "instrument": 0, "quantity": 10,
        "price": price
    });
    assert_eq!(fixture.call(HOUSE, "clear_trade", trade)["status"], "applied");
}

fn start_settlement(fixture: &mut Fixture) -> Value {
    let market = fixture.execute_payload(HOUSE, &Operation::GetMarket {}.encode()).unwrap();
    let id = market.get_settlement().unwrap().get_pending_id();
    fixture.call(HOUSE, "start_settlement", json!({"settlement_id": id}))
}

fn report_settlement(fixture: &mut Fixture, portfolio: u64, id: u32) -> Value {
    fixture.call(HOUSE, "report_settlement", json!({"portfolio": portfolio, "settlement_id": id}))
}

fn report_amounts(fixture: &mut Fixture, id: u32) -> [Value; 3] {
    [1, 2, 3].map(|portfolio| report_settlement(fixture, portfolio, id)["amount"].take())
}

fn finish_settlement(fixture: &mut Fixture, id: u32) -> Value {
    fixture.call(HOUSE, "finish_settlement", json!({"settlement_id": id}))["status"].take()
}

fn confirm_finish(fixture: &mut Fixture, id: u32) -> Value {
    let fields = json!({"settlement_id": id, "confirm": true});
    fixture.call(HOUSE, "finish_settlement", fields)["status"].take()
}

#[test]
fn prices_and_trades_after_the_start_belong_to_the_next_settlement() {
    let mut fixture = create_book();
    assert_fields(&start_settlement(&mut fixture), json!({"settlement_id": 1, "price_version": 1}));
    assert_eq!(report_settlement(&mut fixture, 1, 1)["amount"], 50);
    for (instrument, price) in [(2, 90), (0, 107), (1, 99), (0, 110)] {
        fixture.set_price(instrument, price);
    }
    fixture.call(HOUSE, "set_scenarios", json!({"risk_class": "C", "shocks_bp": [1, -1]}));
    clear_trade(&mut fixture, "second", [2, 3], 108);
    let reply = report_settlement(&mut fixture, 3, 1);
    assert_fields(&reply, json!({"status": "applied", "amount": -50, "price_version": 1}));
    assert_fields(&reply["margin"], json!({"collateral": 950, "unrealized_profit": -70}));
    assert_eq!(report_amounts(&mut fixture, 1), [50, 0, -50]);
    assert_eq!(finish_settlement(&mut fixture, 1), "applied");

    assert_fields(&start_settlement(&mut fixture), json!({"settlement_id": 2, "price_version": 6}));
    assert_eq!(report_amounts(&mut fixture, 2), [50, 20, -70]);
}

#[test]
fn start_without_an_identifier_starts_only_the_first_settlement() {
    let mut fixture = create_book();
    for status in ["applied", "unchanged"] {
        let reply = fixture.call(HOUSE, "start_settlement", json!({}));
        assert_fields(&reply, json!({"status": status, "settlement_id": 1}));
    }
    finish_settlement(&mut fixture, 1);
    fixture.assert_error(HOUSE, "start_settlement", json!({}), "pass settlement_id 2");
    fixture.revision = Revision::R3;
    assert_eq!(fixture.call(HOUSE, "start_settlement", json!({}))["settlement_id"], 2);
}

#[test]
fn repeat_reports_the_same_amounts_and_changes_nothing() {
    let mut fixture = create_book();
    start_settlement(&mut fixture);
    assert_eq!(report_amounts(&mut fixture, 1), [50, 0, -50]);
    let repeat = json!({"status": "unchanged", "settlement_id": 1, "price_version": 1});
    assert_fields(&start_settlement(&mut fixture), repeat.clone());
    for (price, finish_status) in [(120, "applied"), (90, "unchanged")] {
        fixture.set_price(0, price);
        let objects = fixture.objects.clone();
        let reply = fixture.call(HOUSE, "start_settlement", json!({"settlement_id": 1}));
        assert_fields(&reply, repeat.clone());
        assert_eq!(report_amounts(&mut fixture, 1), [50, 0, -50]);
        assert_eq!(fixture.objects, objects);
        assert_eq!(finish_settlement(&mut fixture, 1), finish_status);
    }
}

#[test]
fn porting_and_cancellation_after_the_start_change_no_amount() {
    let mut fixture = create_book();
    clear_trade(&mut fixture, "second", [2, 3], 103);
    start_settlement(&mut fixture);
    let trade = json!({"portfolio": 2, "counterparty": 3, "trade_id": "second"});
    assert_eq!(fixture.call(HOUSE, "cancel_trade", trade)["margin"]["equity"], 1_000);
    let reply = fixture.call(HOUSE, "port_portfolio", json!({"source": 1, "destination": 2}));
    assert_eq!(reply["destination_margin"]["collateral"], 2_070);
    assert_eq!(report_amounts(&mut fixture, 1), [50, 20, -70]);
    finish_settlement(&mut fixture, 1);
    start_settlement(&mut fixture);
    assert_eq!(report_amounts(&mut fixture, 2), [0, -20, 20]);
}

#[test]
fn feed_has_the_start_and_ties_each_report_to_it_from_revision_5() {
    let mut fixture = create_book();
    let start = Operation::StartSettlement { settlement_id: Some(1) }.encode();
    let report = Operation::ReportSettlement { portfolio: 3.into(), settlement_id: 1 }.encode();
    let [started, repeated, reported] =
        [&start, &start, &report].map(|payload| fixture.run_payload(HOUSE, payload).unwrap());
    let service = &fixture.service;
    let expected = r#"{"operation":"start_settlement","settlement_id":1,"portfolios":[]}"#;
    assert_eq!(service.describe_shared_change(&start, &started, Revision::R5).unwrap(), expected);
    assert_eq!(service.describe_shared_change(&start, &started, Revision::R4), None);
    assert_eq!(service.describe_shared_change(&start, &repeated, Revision::R5), None);
    let identifiers = [Revision::R4, Revision::R5].map(|revision| {
        let (_, json) =
            service.describe_changes_for_revision(&report, &reported, revision).remove(0);
        json.parse::<Value>().unwrap().get("settlement_id").cloned()
    });
    assert_eq!(identifiers, [None, Some(json!(1))]);
}

#[test]
fn feed_line_for_a_lost_outcome_has_an_empty_list_of_portfolios() {
    let line = create_book().service.describe_lost_outcome();
    assert_eq!(line, r#"{"operation":"outcome_lost","portfolios":[]}"#);
}

#[test]
fn feed_has_a_finish_that_can_undo_a_settlement_from_revision_5() {
    let mut fixture = create_book();
    start_settlement(&mut fixture);
    let line = r#"{"operation":"finish_settlement","settlement_id":1,"portfolios":[]}"#;
    for (confirm, expected_line, expected_collateral) in
        [(false, None, 1_050), (true, Some(line), 1_000), (true, None, 1_000)]
    {
        let finish = Operation::FinishSettlement { settlement_id: 1, confirm }.encode();
        let reply = fixture.run_payload(HOUSE, &finish).unwrap();
        let describe = |revision| fixture.service.describe_shared_change(&finish, &reply, revision);
        assert_eq!(
            [Revision::R4, Revision::R5].map(describe),
            [None, expected_line.map(String::from)]
        );
        assert_eq!(fixture.get_portfolio(1).collateral, expected_collateral.into());
    }
}

#[test]
fn export_and_watch_show_the_settlement() {
    let mut fixture = create_book();
    start_settlement(&mut fixture);
    fixture.set_price(0, 120);
    assert_eq!([1, 3].map(|id| fixture.get_portfolio(id).collateral), [1_050.into(), 950.into()]);

    let payload = Operation::ReportSettlement { portfolio: 3.into(), settlement_id: 1 }.encode();
    let reply = selex_types::encode(&fixture.execute_payload(HOUSE, &payload).unwrap());
    let (owner, description) = fixture.service.describe_changes(&payload, &reply).remove(0);
    let description: Value = description.parse().unwrap();
    assert_eq!(owner, OTHER_FIRM.client);
    assert_eq!(description["operation"], "settle_portfolio");
    assert_fields(&description["portfolios"][0], json!({"portfolio": 3, "amount": -50}));
}

#[test]
fn early_finish_leaves_the_amounts_to_the_next_settlement() {
    let mut fixture = create_book();
    start_settlement(&mut fixture);
    assert_eq!(fixture.adjust_collateral(HOUSE, 1, 1), "applied");
    finish_settlement(&mut fixture, 1);
    fixture.set_price(0, 106);
    start_settlement(&mut fixture);
    assert_eq!(report_amounts(&mut fixture, 2), [60, 0, -60]);
}

#[test]
fn credit_that_equals_the_loss_is_settled() {
    let mut fixture = Fixture::with_empty_portfolios();
    clear_trade(&mut fixture, "first", [1, 3], 98);
    fixture.set_price(0, 98);
    start_settlement(&mut fixture);
    assert_eq!(report_amounts(&mut fixture, 1), [0, 0, 0]);
    finish_settlement(&mut fixture, 1);
    assert_fields(&fixture.get_margin(1), json!({"pending_credit": 0, "equity": 1_000}));
}

#[test]
fn portfolio_whose_requirement_overflows_is_reported() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(0, vec![create_lot(0, limits::MAX_QUANTITY, 100, None); 30]);
    fixture.set_price(0, limits::MAX_CONTRACT_AMOUNT);
    fixture.assert_error(HOUSE, "get_margin", json!({"portfolio": 1}), "too large to margin");
    start_settlement(&mut fixture);
    let expected =
        json!({"status": "applied", "amount": "29999999997000000000000000", "margin": null});
    assert_fields(&report_settlement(&mut fixture, 1, 1), expected);
}

#[test]
fn other_identifiers_and_roles_are_refused() {
    let mut fixture = create_book();
    let create_requests = |id: u32| {
        [
            ("start_settlement", json!({"settlement_id": id})),
            ("report_settlement", json!({"settlement_id": id, "portfolio": 1})),
            ("finish_settlement", json!({"settlement_id": id})),
        ]
    };
    for (name, fields) in [1, 2].into_iter().flat_map(create_requests) {
        fixture.assert_error(FIRM, name, fields.clone(), "clearing_house role");
        fixture.call(HOUSE, name, fields);
    }
    for (name, fields) in [0, 4].into_iter().flat_map(create_requests) {
        fixture.assert_error(HOUSE, name, fields, "the number of settlements so far is 2");
    }
    start_settlement(&mut fixture);
    let next = json!({"settlement_id": 4});
    fixture.assert_error(HOUSE, "start_settlement", next, "settlement 3 is open");
}

fn create_largest_market() -> Fixture {
    // After one with a multiplier, each instrument takes 64 bytes. That leaves 22,352 saved prices.
    let mut market = create_market(vec![create_class("A", 1_000)], &vec![(100, 0); 387_500]);
    market.instruments[0].multiplier = 2.into();
    let mut fixture = Fixture::new(&market);
    fixture.set_lots(1_000, vec![create_lot(12_345, 10, 95, None)]);
    fixture
}

fn create_update(batch_index: u32) -> Value {
    let indexes = batch_index * 5_000..(batch_index + 1) * 5_000;
    let prices = indexes.map(|index| json!({"instrument": index, "price": 101}));
    json!({"prices": prices.collect::<Value>()})
}

#[test]
fn largest_market_is_settled_and_refuses_only_prices_that_it_cannot_save() {
    let mut fixture = create_largest_market();
    start_settlement(&mut fixture);
    for batch_index in 0..4 {
        fixture.call(PUBLISHER, "update_prices", create_update(batch_index));
    }
    fixture.assert_error(PUBLISHER, "update_prices", create_update(4), "prices of settlement 1");
    assert_eq!(report_settlement(&mut fixture, 1, 1)["amount"], 50);
    confirm_finish(&mut fixture, 1);
    assert_eq!(fixture.call(PUBLISHER, "update_prices", create_update(4))["status"], "applied");
}

#[test]
fn early_finish_undoes_no_part_of_the_settlement() {
    let mut fixture = create_book();
    start_settlement(&mut fixture);
    report_settlement(&mut fixture, 1, 1);
    finish_settlement(&mut fixture, 1);
    fixture.set_price(0, 110);
    assert_fields(&fixture.get_margin(3), json!({"collateral": 950, "unrealized_profit": -50}));
    assert_eq!(report_amounts(&mut fixture, 1), [50, 0, -50]);
}

#[test]
fn settlement_that_cancels_an_unreported_amount_is_stored() {
    let mut fixture = create_book();
    start_settlement(&mut fixture);
    finish_settlement(&mut fixture, 1);
    // The deposit stores the unreported amount of 50.
    fixture.call(HOUSE, "adjust_collateral", json!({"portfolio": 1, "amount": 1}));
    fixture.set_price(0, 100);
    start_settlement(&mut fixture);
    assert_eq!(report_amounts(&mut fixture, 2), [0, 0, 0]);
    confirm_finish(&mut fixture, 2);
    assert_eq!(report_amounts(&mut fixture, 2), [0, 0, 0]);
    assert_fields(&fixture.get_margin(1), json!({"collateral": 1_001, "unrealized_profit": 0}));
}

#[test]
fn latest_eight_settlements_can_be_reported() {
    let mut fixture = create_book();
    for id in 1..=9 {
        start_settlement(&mut fixture);
        report_amounts(&mut fixture, id);
        finish_settlement(&mut fixture, id);
        fixture.set_price(0, 105 + id / 2 * (id / 2));
    }
    for (id, amount) in (2..).zip([0, 10, 0, 30, 0, 50, 0, 70]) {
        let expected = json!({"status": "unchanged", "amount": amount, "price_version": id});
        assert_fields(&report_settlement(&mut fixture, 1, id), expected);
    }
    let request = json!({"portfolio": 1, "settlement_id": 1});
    fixture.assert_error(HOUSE, "report_settlement", request, "must be from 2 to 9");
}

#[test]
fn cancellation_takes_back_the_credit_of_an_old_or_exported_trade() {
    let mut fixture = Fixture::with_empty_portfolios();
    clear_trade(&mut fixture, "first", [1, 3], 98);
    let exported = fixture.export_and_import();
    fixture.advance_time(std::time::Duration::from_secs(25 * 3_600));
    let mut settled = fixture.clone();
    settled.settle_portfolio(1);
    for mut fixture in [fixture, exported, settled.export_and_import(), settled] {
        let trade = json!({"portfolio": 1, "counterparty": 3, "trade_id": "first"});
        let margin = fixture.call(HOUSE, "cancel_trade", trade)["margin"].take();
        assert_fields(&margin, json!({"equity": 1_000, "pending_credit": 0}));
    }
}

#[test]
fn price_update_after_a_start_writes_only_the_header_and_its_quote() {
    let market = create_market(vec![create_class("A", 1_000)], &vec![(100, 0); 5_000]);
    let mut fixture = Fixture::new(&market);
    fixture.set_lots(1_000, vec![create_lot(4_999, 10, 95, None)]);
    start_settlement(&mut fixture);
    finish_settlement(&mut fixture, 1);
    let previous = fixture.objects[&MARKET_OBJECT].clone();
    fixture.set_price(4_999, 101);
    let current = &fixture.objects[&MARKET_OBJECT];
    let pages = previous.pages().iter().zip(current.pages().iter());
    assert_eq!(pages.filter(|(old, new)| old.bytes() != new.bytes()).count(), 2);
    assert_eq!(current.len(), previous.len());
    assert_eq!(report_settlement(&mut fixture, 1, 1)["amount"], 50);
}

#[test]
fn instruments_listed_after_the_start_take_prices_and_change_no_amount() {
    // With 3, as many instruments are new as the snapshot had.
    for listed_count in [3, 1] {
        let mut fixture = create_book();
        start_settlement(&mut fixture);
        let prices = (3..3 + listed_count).map(|instrument| {
            let listing = json!({
                "instrument": instrument, "type": "future", "price": 100, "multiplier": 1,
                "risk_class": "A"
            });
            fixture.call(HOUSE, "list_instrument", listing);
            json!({"instrument": instrument, "price": 101})
        });
        let update = json!({"prices": prices.collect::<Value>()});
        assert_eq!(fixture.call(PUBLISHER, "update_prices", update)["status"], "applied");
        assert_eq!(report_amounts(&mut fixture, 1), [50, 0, -50]);
    }
}

#[test]
fn early_finish_undoes_no_part_of_the_settlement_in_the_largest_market() {
    let mut fixture = create_largest_market();
    start_settlement(&mut fixture);
    finish_settlement(&mut fixture, 1);
    for batch_index in 0..4 {
        fixture.call(PUBLISHER, "update_prices", create_update(batch_index));
    }
    fixture.assert_error(PUBLISHER, "update_prices", create_update(4), "selex settle --id 1");
    assert_eq!(fixture.get_margin(1)["collateral"], 1_050);
    assert_eq!(report_settlement(&mut fixture, 1, 1)["amount"], 50);
    assert_eq!([(); 2].map(|()| confirm_finish(&mut fixture, 1)), ["applied", "unchanged"]);
    assert_eq!(fixture.call(PUBLISHER, "update_prices", create_update(4))["status"], "applied");
    assert_eq!(fixture.get_margin(1)["collateral"], 1_050);
}

#[test]
fn confirmation_of_an_earlier_settlement_keeps_the_prices_of_the_latest() {
    let mut fixture = create_book();
    for id in 1..=2 {
        start_settlement(&mut fixture);
        finish_settlement(&mut fixture, id);
    }
    assert_eq!(confirm_finish(&mut fixture, 1), "unchanged");
    assert_eq!(report_amounts(&mut fixture, 2), [50, 0, -50]);
}

fn create_cancellation(trade_id: &str) -> Value {
    json!({"portfolio": 1, "counterparty": 3, "trade_id": trade_id})
}

#[test]
fn trade_whose_credit_is_not_recorded_is_cancelled_only_after_a_settlement() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.revision = Revision::R2;
    clear_trade(&mut fixture, "first", [1, 3], 98);
    fixture.revision = Revision::CURRENT;
    clear_trade(&mut fixture, "second", [1, 3], 100);
    let exported = fixture.export_and_import();
    fixture.advance_time(std::time::Duration::from_hours(25));
    for mut fixture in [fixture, exported] {
        let error = "unrecorded credit of trade first";
        fixture.assert_error(HOUSE, "cancel_trade", create_cancellation("first"), error);
        let reply = fixture.call(HOUSE, "cancel_trade", create_cancellation("second"));
        assert_fields(&reply["margin"], json!({"equity": 1_000, "pending_credit": 20}));
        fixture.settle_portfolio(1);
        let reply = fixture.call(HOUSE, "cancel_trade", create_cancellation("first"));
        assert_fields(&reply["margin"], json!({"equity": 1_000, "pending_credit": 0}));
    }
}

#[test]
fn recent_trades_of_revision_2_are_cancelled_with_the_credits_of_their_table() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.revision = Revision::R2;
    clear_trade(&mut fixture, "first", [1, 3], 100);
    clear_trade(&mut fixture, "second", [1, 3], 98);
    fixture.revision = Revision::CURRENT;
    for (trade_id, credit) in [("first", 20), ("second", 0)] {
        let reply = fixture.call(HOUSE, "cancel_trade", create_cancellation(trade_id));
        assert_fields(&reply["margin"], json!({"equity": 1_000, "pending_credit": credit}));
    }
}

#[test]
fn confirmed_finish_of_revision_2_stays_malformed() {
    let mut fixture = create_book();
    start_settlement(&mut fixture);
    fixture.revision = Revision::R2;
    let fields = json!({"settlement_id": 1, "confirm": true});
    let error = selex_types::decode::<()>(&[1]).unwrap_err().to_string();
    fixture.assert_error(HOUSE, "finish_settlement", fields, &error);
}
