//! A firm in deficit: what it may still do, and what the clearing house does with it.

use selex_margin::*;
use selex_service::{Caller, Revision, Service};
use serde_json::json;

use crate::fixture::*;

/// Portfolio 1 is long 300 of instrument 0 and short 200 of 1. It has lost 3,000 of its 1,000, and
/// requires 700.
fn create_defaulter() -> Fixture {
    let mut fixture = Fixture::with_empty_portfolios();
    let lots = vec![create_lot(0, 300, 100, Some(1.into())), create_lot(1, -200, 100, None)];
    fixture.set_lots(1_000, lots);
    fixture.set_price(0, 90);
    assert_eq!(fixture.get_margin(1)["excess"], -2_700);
    fixture
}

#[test]
fn trade_in_deficit_passes_only_if_it_improves_the_excess() {
    let mut fixture = create_defaulter();
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 1, 90)), "insufficient_margin");
    assert_eq!(fixture.book_trade(FIRM, 1, (1, 200, 100)), "insufficient_margin");
    assert_eq!(fixture.book_trade(FIRM, 1, (0, -10, 81)), "insufficient_margin");
    assert_eq!(fixture.book_trade(FIRM, 1, (0, -10, 82)), "applied");
    let transfer = json!({"source": 1, "destination": 2, "instrument": 0, "quantity": 10});
    assert_eq!(fixture.call(FIRM, "transfer_position", transfer)["status"], "applied");
    assert_eq!(fixture.adjust_collateral(HOUSE, 1, 1), "applied");
}

#[test]
fn clearing_house_closes_or_moves_a_leg_even_if_that_raises_the_requirement() {
    let mut fixture = create_defaulter();
    assert_eq!(fixture.book_trade(HOUSE, 1, (1, 201, 100)), "insufficient_margin");
    assert_eq!(fixture.book_trade(HOUSE, 1, (1, 100, 100)), "applied");
    let transfer = json!({"source": 1, "destination": 3, "instrument": 1, "quantity": -100});
    let reply = fixture.call(HOUSE, "transfer_position", transfer);
    assert_eq!(reply["status"], "applied");
    assert_eq!(reply["source_margin"]["requirement"], 2_700);
}

#[test]
fn close_out_fixes_the_loss_and_keeps_the_trade_identifiers() {
    let mut fixture = create_defaulter();
    let reply = fixture.call(HOUSE, "close_out", json!({"portfolio": 1, "destination": 3}));
    assert_fields(&reply["destination_margin"], json!({"requirement": 700, "equity": 1_000}));
    assert_fields(&reply["margin"], json!({"requirement": 0, "equity": -2_000}));
    fixture.set_price(0, 500);
    assert_eq!(fixture.get_margin(1), reply["margin"]);
    assert_eq!(fixture.get_portfolio(1).lots, []);
    assert_eq!(fixture.book_with_id(1, 300, 100), "duplicate_trade");
    assert_eq!(fixture.settle_portfolio(1), -3_000);
}

#[test]
fn porting_moves_positions_collateral_and_unsettled_amounts() {
    let mut fixture = create_defaulter();
    assert_eq!(fixture.book_trade(FIRM, 1, (0, -10, 95)), "applied");
    assert_eq!(fixture.book_trade(OTHER_FIRM, 3, (2, 5, 100)), "applied");
    let group = fixture.call(HOUSE, "get_group_margin", json!({"portfolios": [1, 3]}));
    assert_fields(&group["margin"], json!({"collateral": 2_000, "pending_credit": 50}));

    let reply = fixture.call(HOUSE, "port_portfolio", json!({"source": 1, "destination": 3}));
    assert_eq!(reply["destination_margin"], group["margin"]);
    assert_eq!(fixture.get_margin(3), group["margin"]);
    assert!(fixture.get_margin(1).as_object().unwrap().values().all(|amount| amount == 0));
    let lots = fixture.get_portfolio(3).lots;
    assert_eq!(lots[1..], [create_lot(0, 290, 90, None), create_lot(1, -200, 100, None)]);
}

#[test]
fn reduce_only_firm_lowers_its_risk_and_nothing_else() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 50, 100)), "applied");
    let firm = Caller { roles: FIRM.roles | ROLE_REDUCE_ONLY, ..FIRM };
    assert_eq!(fixture.book_trade(firm, 1, (0, 1, 100)), "reduce_only");
    assert_eq!(fixture.book_trade(firm, 1, (0, -100, 100)), "reduce_only");
    assert_eq!(fixture.adjust_collateral(firm, 1, -1), "reduce_only");
    let transfer = json!({"source": 1, "destination": 2, "instrument": 0, "quantity": 10});
    assert_eq!(fixture.call(firm, "transfer_position", transfer)["status"], "reduce_only");
    for (quantity, expected) in [(1, "reduce_only"), (-5, "applied")] {
        let order = json!({"portfolio": 1, "order_id": 1, "instrument": 0, "quantity": quantity});
        assert_eq!(fixture.call(firm, "reserve_margin", order)["status"], expected);
    }
    assert_eq!(fixture.book_trade(firm, 1, (1, -20, 100)), "applied");
}

#[test]
fn order_refuses_to_create_a_forbidden_portfolio() {
    let service = Fixture::with_empty_portfolios().service;
    let authorize_opening = |caller, owner| {
        let payload = Operation::OpenPortfolio { portfolio: 9.into(), owner }.encode();
        service.authorize_creation(caller, &payload, Revision::CURRENT)
    };
    let suspended = Caller { roles: ROLE_FIRM | ROLE_SUSPENDED, ..FIRM };
    assert_eq!(authorize_opening(FIRM, None), Ok(()));
    assert_eq!(authorize_opening(suspended, None).unwrap_err(), "client 100 is suspended");
    assert!(authorize_opening(FIRM, Some(101.into())).unwrap_err().contains("clearing_house"));
}

#[test]
fn suspended_firm_is_refused_before_ordering_and_in_execution() {
    let mut fixture = Fixture::with_empty_portfolios();
    let firm = Caller { roles: ROLE_FIRM | ROLE_SUSPENDED, ..FIRM };
    let payload = Operation::GetMargin { portfolio: 1.into() }.encode();
    assert_eq!(fixture.service.authorize(FIRM, &payload), Ok(()));
    assert_eq!(fixture.service.authorize(firm, &payload).unwrap_err(), "client 100 is suspended");
    fixture.assert_error(
        firm,
        "adjust_collateral",
        json!({"portfolio": 1, "amount": -1}),
        "suspended",
    );
}
