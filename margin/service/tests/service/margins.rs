//! Equity, requirement and excess, and what a firm may do with them.

use selex_margin::limits::MAX_COLLATERAL;
use selex_margin::*;
use selex_service::LogicVersion;
use serde_json::json;

use crate::fixture::*;

#[test]
fn futures_book_has_the_margin_that_the_manual_calculates() {
    let mut fixture = Fixture::with_futures();
    let expected = json!({
        "requirement": "6100230.00", "collateral": "25000000.00", "unrealized_profit": "264000.00",
        "equity": "25264000.00", "reserved": "0.00", "excess": "19163770.00",
        "withdrawable": "18899770.00", "pending_credit": "0.00"
    });
    assert_eq!(fixture.get_margin("GSI-HOUSE-01"), expected);
    let trade = json!({
        "portfolio": "GSI-HOUSE-01", "trade_id": "T20270108-000010", "instrument": "ESH7",
        "quantity": 10, "price": "6012.25"
    });
    let margin = &fixture.call(FIRM, "book_trade", trade)["margin"];
    assert_fields(margin, json!({"requirement": "6340720.00", "excess": "18923280.00"}));
}

#[test]
fn logic_version_2_adds_a_tenth_of_the_largest_group() {
    let mut fixture = Fixture::with_futures();
    fixture.logic_version = LogicVersion(2);
    let reply = fixture.call(FIRM, "get_margin", json!({"portfolio": "GSI-HOUSE-01"}));
    assert_eq!(reply["logic_version"], 2);
    assert_eq!(reply["margin"]["requirement"], "6421665.00");
}

#[test]
fn only_the_clearing_house_deposits() {
    let mut fixture = Fixture::with_empty_portfolios();
    let deposit = json!({"portfolio": 1, "amount": MAX_COLLATERAL});
    fixture.assert_error(FIRM, "adjust_collateral", deposit.clone(), "the clearing_house role");
    fixture.assert_error(HOUSE, "adjust_collateral", deposit, "collateral is 100000000000001000");
    assert_eq!(fixture.adjust_collateral(HOUSE, 1, 5), "applied");
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1_006), "insufficient_margin");
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1_005), "applied");
}

#[test]
fn loss_counts_at_once() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(3_000_000, vec![create_lot(0, 300_000, 100, None)]);
    assert_eq!(fixture.get_margin(1)["excess"], 0);
    fixture.set_price(0, 80);
    let expected =
        json!({"unrealized_profit": -6_000_000, "requirement": 2_400_000, "excess": -5_400_000});
    assert_fields(&fixture.get_margin(1), expected);
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1), "insufficient_margin");
    assert_eq!(fixture.settle_portfolio(1), -6_000_000);
    assert_fields(&fixture.get_margin(1), json!({"collateral": -3_000_000, "excess": -5_400_000}));
}

#[test]
fn gain_backs_trades_at_once_and_is_withdrawn_only_after_settlement() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 50, 100)), "applied");
    fixture.set_price(0, 120);
    assert_fields(&fixture.get_margin(1), json!({"excess": 1_400, "withdrawable": 400}));
    assert_eq!(fixture.clone().book_trade(FIRM, 1, (2, 140, 100)), "applied");
    assert_eq!(fixture.book_trade(FIRM, 1, (0, -50, 120)), "applied");
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -1_001), "insufficient_margin");
    assert_eq!(fixture.settle_portfolio(1), 1_000);
    assert_eq!(fixture.settle_portfolio(1), 0);
    assert_eq!(fixture.adjust_collateral(FIRM, 1, -2_000), "applied");
}

#[test]
fn better_price_earns_nothing_until_settlement_and_worse_price_costs_at_once() {
    let mut fixture = Fixture::with_empty_portfolios();
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 10, 1)), "applied");
    assert_fields(&fixture.get_margin(1), json!({"equity": 1_000, "pending_credit": 990}));
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 10, 181)), "insufficient_margin");
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 10, 180)), "applied");
    assert_fields(&fixture.get_margin(1), json!({"equity": 200, "excess": 0}));
    assert_eq!(fixture.settle_portfolio(1), 190);
    assert_fields(&fixture.get_margin(1), json!({"equity": 1_190, "pending_credit": 0}));
}

#[test]
fn settlement_carries_a_fraction_of_a_cent_forward() {
    let mut fixture = Fixture::with_futures();
    fixture.settle_portfolio("GSI-HOUSE-01");
    let trade = json!({
        "portfolio": "GSI-HOUSE-01", "trade_id": 1, "instrument": "ZNH7", "quantity": 1,
        "price": 110.515625
    });
    fixture.call(FIRM, "book_trade", trade);
    fixture.set_price("ZNH7", "110.53125");
    assert_eq!(fixture.settle_portfolio("GSI-HOUSE-01"), "15.62");
    fixture.set_price("ZNH7", "110.546875");
    assert_eq!(fixture.settle_portfolio("GSI-HOUSE-01"), "15.63");
}

#[test]
fn zero_and_negative_prices_need_margin() {
    let mut fixture = Fixture::with_futures();
    let order =
        |quantity| json!({"portfolio": "EMPTY", "instrument": "CLG7", "quantity": quantity});
    fixture.call(FIRM, "open_portfolio", json!({"portfolio": "EMPTY"}));
    // The floor is 35.72, half the listed price.
    for (price, expected) in [("0", "5358.00"), ("-1.00", "5358.00"), ("-37.63", "5644.50")] {
        fixture.set_price("CLG7", price);
        for quantity in [1, -1] {
            let reply = fixture.call(FIRM, "check_order", order(quantity));
            assert_eq!(reply["would_pass"], false);
            assert_eq!(reply["margin"]["requirement"], expected);
        }
    }
    // The short position gains 300 x 1,000 x (72.10 + 37.63).
    assert_eq!(fixture.get_margin("GSI-HOUSE-01")["unrealized_profit"], "32982000.00");

    let mut fixture = Fixture::new(&create_market(vec![create_class("A", 1_000)], &[(0, 0)]));
    fixture.set_lots(0, vec![create_lot(0, 1, 0, None)]);
    assert_eq!(fixture.get_margin(1)["requirement"], 1);
}

#[test]
fn risk_classes_offset_only_within_a_group() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(0, vec![create_lot(0, 50, 100, None), create_lot(2, -30, 100, None)]);
    for (risk_class, expected) in [("A", 800), ("B", 200)] {
        let fields =
            json!({"risk_class": risk_class, "shocks_bp": [1000, -1000], "offset_group": "G"});
        fixture.call(HOUSE, "set_scenarios", fields);
        assert_eq!(fixture.get_margin(1)["requirement"], expected);
    }
}

#[test]
fn instrument_in_a_class_without_scenarios_is_an_error() {
    let one_sided = RiskClass { shocks: [-500; 16], ..create_class("FALLS", 0) };
    let classes = vec![create_class("A", 1_000), create_class("UNUSED", 0), one_sided];
    assert!(create_market(classes.clone(), &[(100, 0)]).encode().is_ok());
    for (class, name) in [(1, "UNUSED"), (2, "FALLS"), (3, "3")] {
        let error = create_market(classes.clone(), &[(100, class)]).encode().unwrap_err();
        assert_eq!(error, MarginError::MissingScenarios(parse(name)));
    }
}

#[test]
fn transfer_changes_both_portfolios_or_neither() {
    let mut fixture = Fixture::with_empty_portfolios();
    for (portfolio, terms) in
        [(1, (0, 60, 100)), (1, (1, -60, 100)), (1, (0, 90, 100)), (2, (0, 50, 100))]
    {
        assert_eq!(fixture.book_trade(FIRM, portfolio, terms), "applied");
    }
    for (instrument, quantity, expected) in [
        (0, 151, "insufficient_position"),
        (0, -1, "insufficient_position"),
        (0, 51, "insufficient_margin"),
        // The source would lose its hedge.
        (1, -11, "insufficient_margin"),
        (0, 50, "applied"),
    ] {
        let fields =
            json!({"source": 1, "destination": 2, "instrument": instrument, "quantity": quantity});
        assert_eq!(fixture.call(FIRM, "transfer_position", fields)["status"], expected);
    }
    assert_eq!([1, 2].map(|id| fixture.get_margin(id)["requirement"].take()), [400, 1_000]);
}
