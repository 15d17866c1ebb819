//! Each operation's rules, roles and limits.

use selex_margin::Operation::*;
use selex_margin::limits::*;
use selex_margin::*;
use selex_service::{ObjectId, Service};

use crate::fixture::*;

fn create_trade(portfolio: u64, trade_id: u64, quantity: i64) -> Operation {
    BookTrade { portfolio, trade_id, instrument: 0, quantity, price: 99 }
}

fn create_transfer(source: u64, destination: u64, quantity: i64) -> Operation {
    TransferPosition { source, destination, instrument: 0, quantity }
}

fn create_margin(requirement: i64, collateral: i64) -> Margin {
    Margin { requirement, collateral, excess: collateral - requirement }
}

fn fill_portfolio(fixture: &mut Fixture, lots: Vec<Lot>) {
    let summary = PortfolioSummary { owner: FIRM.client, collateral: MAX_COLLATERAL };
    fixture.set_portfolio(1, &Portfolio { summary, lots });
}

#[test]
fn trade_is_booked_once_and_only_if_covered() {
    let mut fixture = Fixture::with_empty_portfolios();
    let mut book = |id, quantity| fixture.call_for_status(FIRM, &create_trade(1, id, quantity));
    assert_eq!(book(0, 101), Status::InsufficientMargin);
    assert_eq!(book(0, 100), Status::Applied);
    assert_eq!(book(0, -5), Status::DuplicateTrade);
    let lot = Lot { instrument: 0, quantity: 100, price: 99, trade_id: Some(0) };
    assert_eq!(fixture.get_portfolio(1).lots, [lot]);
}

#[test]
fn withdrawal_must_leave_the_portfolio_covered_and_deposit_need_not() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.call(FIRM, &create_trade(1, 1, 60)).unwrap();
    let adjust = |amount| AdjustCollateral { portfolio: 1, amount };
    assert_eq!(fixture.call_for_status(FIRM, &adjust(-401)), Status::InsufficientMargin);
    assert_eq!(fixture.call_for_status(FIRM, &adjust(-400)), Status::Applied);

    let prices = vec![PriceUpdate { instrument: 0, price: 200 }];
    fixture.call(PUBLISHER, &UpdatePrices { prices }).unwrap();
    let reply = fixture.call_with_payload(FIRM, &adjust(1).encode()).unwrap();
    let (status, margin) = (Status::Applied, create_margin(1_200, 601));
    assert_eq!(reply.body, ReplyBody::AdjustCollateral { status, margin });
    assert_eq!((reply.sequence, reply.price_version), (7, 1));
    assert!(fixture.call(FIRM, &adjust(MAX_COLLATERAL)).unwrap_err().starts_with("collateral is"));
}

#[test]
fn transfer_changes_both_portfolios_or_neither() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.call(FIRM, &create_trade(1, 1, 60)).unwrap();
    fixture.call(FIRM, &create_trade(2, 1, 50)).unwrap();
    let before = fixture.objects.clone();
    let mut transfer = |quantity| fixture.call_for_status(FIRM, &create_transfer(1, 2, quantity));
    assert_eq!(transfer(61), Status::InsufficientPosition);
    assert_eq!(transfer(-1), Status::InsufficientPosition);
    assert_eq!(transfer(51), Status::InsufficientMargin);
    assert_eq!(fixture.objects, before);

    let expected = ReplyBody::TransferPosition {
        status: Status::Applied,
        source_margin: create_margin(100, 1_000),
        destination_margin: create_margin(1_000, 1_000),
    };
    assert_eq!(fixture.call(FIRM, &create_transfer(1, 2, 50)), Ok(expected));
    let last_quantities = [1, 2].map(|id| fixture.get_portfolio(id).lots[1].quantity);
    assert_eq!(last_quantities, [-50, 50]);
}

#[test]
fn transfer_of_a_hedge_must_leave_the_source_covered() {
    let mut fixture = Fixture::with_empty_portfolios();
    let hedge = BookTrade { portfolio: 1, trade_id: 1, instrument: 1, quantity: -90, price: 1 };
    fixture.call(FIRM, &create_trade(1, 2, 90)).unwrap();
    fixture.call(FIRM, &hedge).unwrap();
    fixture.call(FIRM, &create_trade(1, 3, 90)).unwrap();
    let transfer = TransferPosition { source: 1, destination: 2, instrument: 1, quantity: -20 };
    assert_eq!(fixture.call_for_status(FIRM, &transfer), Status::InsufficientMargin);
}

#[test]
fn firm_reaches_only_its_own_portfolios() {
    let mut fixture = Fixture::with_empty_portfolios();
    for operation in [
        GetMargin { portfolio: 3 },
        CheckOrder { portfolio: 3, instrument: 0, quantity: 1 },
        create_trade(3, 1, 1),
        AdjustCollateral { portfolio: 3, amount: -1 },
        create_transfer(1, 3, 1),
        create_transfer(3, 1, 1),
        GetGroupMargin { portfolios: vec![1, 3] },
        GetPositions { portfolio: 3, offset: 0, limit: 1 },
    ] {
        let expected = "client 100 may not access portfolio 3";
        assert_eq!(fixture.call(FIRM, &operation).unwrap_err(), expected);
        assert!(fixture.call(PUBLISHER, &operation).is_err());
        assert!(fixture.call(CLEARING_HOUSE, &operation).is_ok());
    }
    let update = UpdatePrices { prices: vec![PriceUpdate { instrument: 0, price: 1 }] };
    assert!(fixture.call(CLEARING_HOUSE, &update).unwrap_err().contains("prices role"));
}

#[test]
fn portfolio_is_opened_once_and_for_a_permitted_owner() {
    let mut fixture = Fixture::with_empty_portfolios();
    let open = |portfolio, owner| OpenPortfolio { portfolio, owner };
    assert!(fixture.call(FIRM, &open(9, Some(101))).unwrap_err().contains("clearing_house role"));
    let error = fixture.call(FIRM, &GetMargin { portfolio: 9 }).unwrap_err();
    assert_eq!(error, "portfolio 9 does not exist");
    assert_eq!(fixture.call(FIRM, &open(9, None)), Ok(ReplyBody::OpenPortfolio { owner: 100 }));
    assert!(fixture.call(OTHER_FIRM, &open(9, None)).unwrap_err().contains("already exists"));
    fixture.call(CLEARING_HOUSE, &open(10, Some(101))).unwrap();
    assert_eq!(fixture.get_portfolio(10).summary.owner, OTHER_FIRM.client);
}

#[test]
fn listing_is_paged_and_a_write_changes_only_the_last_page() {
    let mut fixture = Fixture::with_empty_portfolios();
    let create_lot = |id| Lot { instrument: 1, quantity: 1, price: 5, trade_id: Some(id) };
    let lots: Vec<Lot> = (0..2_100).map(create_lot).collect();
    fill_portfolio(&mut fixture, lots.clone());
    for (offset, expected) in [(0, &lots[..2_000]), (2_000, &lots[2_000..]), (u32::MAX, &[])] {
        let body = fixture.call(FIRM, &GetPositions { portfolio: 1, offset, limit: 2_000 });
        assert!(matches!(body, Ok(ReplyBody::GetPositions { lots, .. }) if lots == expected));
    }
    let base = fixture.objects[&ObjectId(1)].get_page_digests();
    fixture.call(FIRM, &create_trade(1, 9_999, 1)).unwrap();
    let delta = fixture.objects[&ObjectId(1)].compute_delta(&base);
    assert_eq!(delta.pages.iter().flatten().count(), 1);
}

#[test]
fn full_portfolio_nets_older_lots_and_retains_recent_trade_ids() {
    let mut fixture = Fixture::with_empty_portfolios();
    let create_lot = |id| Lot { instrument: 0, quantity: 2, price: 5, trade_id: Some(id) };
    fill_portfolio(&mut fixture, (0..MAX_LOT_COUNT as u64).map(create_lot).collect());
    assert_eq!(fixture.call_for_status(FIRM, &create_trade(1, u64::MAX, 1)), Status::Applied);

    let lots = fixture.get_portfolio(1).lots;
    assert_eq!(lots.len(), RETAINED_LOT_COUNT + 2);
    assert_eq!(lots.iter().map(|lot| lot.quantity).sum::<i64>(), 2 * MAX_LOT_COUNT as i64 + 1);
    let oldest_retained = create_trade(1, (MAX_LOT_COUNT - RETAINED_LOT_COUNT) as u64, 1);
    assert_eq!(fixture.call_for_status(FIRM, &oldest_retained), Status::DuplicateTrade);
}

#[test]
fn largest_values_give_an_error_and_no_overflow() {
    let shocks = [[i16::MIN; SCENARIO_COUNT]; RISK_CLASS_COUNT];
    let instruments = vec![Instrument { price: MAX_PRICE, risk_class: 63 }];
    let mut fixture = Fixture::new(&MarketData { price_version: 0, shocks, instruments });
    let lot = Lot { instrument: 0, quantity: MAX_QUANTITY, price: MAX_PRICE, trade_id: None };
    fill_portfolio(&mut fixture, vec![lot; MAX_LOT_COUNT]);
    let full = fixture.objects[&ObjectId(1)].clone();
    fixture.objects.extend((0..16).map(|id| (ObjectId(id), full.clone())));
    let error = fixture.call(FIRM, &GetGroupMargin { portfolios: (0..16).collect() });
    assert_eq!(error, Err(MarginError::RequirementOverflow.to_string()));
}

#[test]
fn invalid_parameters_are_rejected_before_ordering() {
    let service = Fixture::with_empty_portfolios().service;
    for (operation, expected) in [
        (create_trade(1, 1, 0), "quantity must not be 0"),
        (create_trade(1, 1, i64::MIN), "quantity is -9223372036854775808; it must be from"),
        (CheckOrder { portfolio: 1, instrument: 2, quantity: 1 }, "instrument is 2; it must be"),
        (GetMargin { portfolio: MARKET_OBJECT.0 }, "portfolio is 9223372036854775808"),
        (create_transfer(1, 1, 1), "the request names portfolio 1 twice"),
        (GetGroupMargin { portfolios: (0..17).collect() }, "the number of portfolios is 17"),
        (GetPositions { portfolio: 1, offset: 0, limit: u32::MAX }, "limit is 4294967295"),
    ] {
        let error = service.plan(&operation.encode()).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
    assert!(service.plan(&[9]).unwrap_err().contains("format version 9"));
    assert!(create_service(&[]).is_err());
}

#[test]
fn filler_depends_on_the_payload_the_state_and_the_iteration_count() {
    let compute_work = |nonce, collateral, iterations_per_ms| {
        let mut fixture = Fixture::with_empty_portfolios();
        fixture.call(FIRM, &AdjustCollateral { portfolio: 1, amount: collateral }).unwrap();
        let settings =
            Settings { min_cost_us: 50, max_cost_us: 50, iterations_per_ms, instrument_count: 2 };
        fixture.service = MarginService::new(settings).unwrap();
        let payload = GetMargin { portfolio: 1 }.encode_with_nonce(nonce);
        fixture.call_with_payload(FIRM, &payload).unwrap().work_result
    };
    let reference = compute_work(0, 0, 1_000);
    assert_eq!(compute_work(0, 0, 1_000), reference);
    let others = [compute_work(1, 0, 1_000), compute_work(0, 1, 1_000), compute_work(0, 0, 1_100)];
    assert!(!others.contains(&reference));
}

#[test]
fn planned_cost_is_uniform_over_the_range() {
    let service = MarginService::new(Settings::calibrate(2.0, 6.0, 2).unwrap()).unwrap();
    let mut counts_per_ms = [0_u32; 4];
    for nonce in 0..8_000 {
        let plan = service.plan(&GetMargin { portfolio: 1 }.encode_with_nonce(nonce)).unwrap();
        counts_per_ms[(plan.cost_us.min(5_999) as usize - 2_000) / 1_000] += 1;
    }
    assert!(counts_per_ms.iter().all(|count| count.abs_diff(2_000) < 150), "{counts_per_ms:?}");
}

#[test]
fn json_has_snake_case_names_and_defaults() {
    let operation = serde_json::from_str(r#"{"operation": "get_positions", "portfolio": 1}"#);
    assert_eq!(operation.ok(), Some(GetPositions { portfolio: 1, offset: 0, limit: 100 }));
    let misspelled = r#"{"operation": "get_positions", "portfolio": 1, "limits": 5}"#;
    assert!(serde_json::from_str::<Operation>(misspelled).is_err());

    let payload = create_trade(1, 1, 500).encode();
    let reply = Fixture::with_empty_portfolios().call_with_payload(FIRM, &payload).unwrap();
    let json = serde_json::to_value(&reply).unwrap();
    assert_eq!(json["status"], "insufficient_margin");
    assert_eq!(json["margin"]["excess"], -4_000);
    assert_eq!(serde_json::from_value::<Reply>(json).unwrap(), reply);
}
