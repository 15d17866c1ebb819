//! Roles, notations, validation and planned costs.

use selex_margin::*;
use selex_service::{AccessMode, Service};
use selex_types::Failure;
use serde_json::{Value, json};

use crate::fixture::*;

pub fn create_payload(name: &str, mut fields: Value) -> bytes::Bytes {
    fields["operation"] = name.into();
    serde_json::from_value::<Operation>(fields).unwrap().encode()
}

#[test]
fn firm_reaches_only_its_own_portfolios() {
    let mut fixture = Fixture::with_empty_portfolios();
    for (operation, fields) in [
        ("get_margin", json!({"portfolio": 3})),
        ("check_order", json!({"portfolio": 3, "instrument": 0, "quantity": 1})),
        (
            "book_trade",
            json!({"portfolio": 3, "trade_id": 1, "instrument": 0, "quantity": 1, "price": 1}),
        ),
        ("adjust_collateral", json!({"portfolio": 3, "amount": -1})),
        (
            "transfer_position",
            json!({"source": 1, "destination": 3, "instrument": 0, "quantity": 1}),
        ),
        (
            "transfer_position",
            json!({"source": 3, "destination": 1, "instrument": 0, "quantity": 1}),
        ),
        ("get_group_margin", json!({"portfolios": [1, 3]})),
        ("get_positions", json!({"portfolio": 3})),
        ("get_trade", json!({"portfolio": 3, "trade_id": 1})),
        ("reserve_margin", json!({"portfolio": 3, "order_id": 1, "instrument": 0, "quantity": 1})),
        ("release_margin", json!({"portfolio": 3, "order_id": 1})),
    ] {
        fixture.assert_error(
            FIRM,
            operation,
            fields.clone(),
            "client 100 may not access portfolio 3",
        );
        let role =
            if operation == "book_trade" { "the trade_source role" } else { "the firm role" };
        fixture.assert_error(PUBLISHER, operation, fields.clone(), role);
        fixture.call(HOUSE, operation, fields);
    }
}

#[test]
fn release_that_needs_the_clearing_house_is_an_access_denial() {
    let (fixture, order) = (Fixture::with_empty_portfolios(), Name::Number(70));
    let is_denial = |error: MarginError| fixture.service.is_access_denial(FIRM, &error.to_string());
    assert!(is_denial(MarginError::ReservedByClearingHouse(order.clone())));
    assert!(is_denial(MarginError::UnknownReservationOrigin(order.clone())));
    assert!(!is_denial(MarginError::UnmatchedOrder { portfolio: order.clone(), order_id: order }));
}

#[test]
fn privileged_operations_are_refused_before_ordering_and_in_execution() {
    let mut fixture = Fixture::with_empty_portfolios();
    let listing = json!({"instrument": "X", "type": "future", "price": 1, "multiplier": 1, "risk_class": "A"});
    for (operation, fields) in [
        (
            "clear_trade",
            json!({"buyer": 1, "seller": 2, "trade_id": 1, "instrument": 0, "quantity": 1, "price": 1}),
        ),
        (
            "correct_trade",
            json!({"portfolio": 1, "counterparty": 2, "trade_id": 1, "quantity": 2, "price": 1}),
        ),
        ("cancel_trade", json!({"portfolio": 1, "counterparty": 2, "trade_id": 1})),
        ("adjust_collateral", json!({"portfolio": 1, "amount": 1})),
        ("open_portfolio", json!({"portfolio": 9, "owner": 101})),
        ("list_instrument", listing),
        ("set_price_floor", json!({"instrument": 0, "price_floor": 1})),
        ("set_scenarios", json!({"risk_class": "C", "shocks_bp": [1, -1]})),
        ("port_portfolio", json!({"source": 1, "destination": 2})),
        ("close_out", json!({"portfolio": 1, "destination": 2})),
        ("settle_portfolio", json!({"portfolio": 1})),
        ("update_prices", json!({"prices": [{"instrument": 0, "price": 1}]})),
    ] {
        let (allowed, other) =
            if operation == "update_prices" { (PUBLISHER, HOUSE) } else { (HOUSE, PUBLISHER) };
        let payload = create_payload(operation, fields.clone());
        for caller in [FIRM, other] {
            let error = fixture.service.authorize(caller, &payload).unwrap_err();
            assert!(error.contains("does not have the"), "{error}");
            fixture.assert_error(caller, operation, fields.clone(), &error);
        }
        assert!(!fixture.execute_payload(allowed, &payload).unwrap().is_rejected(), "{operation}");
    }
}

#[test]
fn named_portfolio_is_opened_once_and_answers_to_its_object_number() {
    let mut fixture = Fixture::with_empty_portfolios();
    let fields = json!({"portfolio": "GSI-HOUSE-01"});
    fixture.assert_error(
        FIRM,
        "get_margin",
        fields.clone(),
        "portfolio GSI-HOUSE-01 does not exist",
    );
    assert_eq!(fixture.call(FIRM, "open_portfolio", fields.clone())["owner"], 100);
    fixture.assert_error(OTHER_FIRM, "open_portfolio", fields, "already exists");

    let portfolio: Name = parse("GSI-HOUSE-01");
    let object = get_portfolio_object(&portfolio);
    assert_eq!(
        fixture.call(FIRM, "get_margin", json!({"portfolio": object.0}))["portfolio"],
        "GSI-HOUSE-01"
    );
    let message =
        Operation::GetMargin { portfolio }.describe_failure(&Failure::UnknownObject(object));
    assert_eq!(message, "portfolio GSI-HOUSE-01 does not exist");
}

#[test]
fn unit_of_a_number_is_never_guessed() {
    let withdrawal =
        |portfolio: Value, amount: Value| json!({"portfolio": portfolio, "amount": amount});
    let mut fixture = Fixture::with_empty_portfolios();
    for amount in [json!("-5.00"), json!(-5.0), json!(-0.5)] {
        fixture.assert_error(
            FIRM,
            "adjust_collateral",
            withdrawal(1.into(), amount),
            "counts in minor units",
        );
    }
    let order = json!({"portfolio": 1, "instrument": 0, "quantity": 1, "price": "150.00"});
    fixture.assert_error(
        FIRM,
        "check_order",
        order,
        "price is 150.00, but this book has no currency",
    );

    let mut fixture = Fixture::with_futures();
    for (amount, expected) in [
        (json!(-500), "amount -500 could be in the book's currency or in its minor unit"),
        (json!("-0.005"), "it may have at most 2 decimals"),
        (json!(-0.1 - 0.2), "may have been rounded"),
        (json!("-1,000.00"), "is not a decimal number"),
        (json!("-1e3"), "is not a decimal number"),
        (json!(format!("-{}.0", "9".repeat(37))), "it must be from"),
    ] {
        fixture.assert_error(
            FIRM,
            "adjust_collateral",
            withdrawal("GSI-HOUSE-01".into(), amount),
            expected,
        );
    }
    let reply =
        fixture.call(FIRM, "adjust_collateral", withdrawal("GSI-HOUSE-01".into(), json!(-500.5)));
    assert_eq!(reply["margin"]["collateral"], "24999499.50");
}

#[test]
fn invalid_parameters_are_named() {
    let mut fixture = Fixture::with_empty_portfolios();
    let order = |quantity: i64| json!({"portfolio": 1, "instrument": 3, "quantity": quantity});
    for (operation, fields, expected) in [
        ("check_order", order(0), "quantity must not be 0"),
        ("check_order", order(i64::MIN), "quantity is -9223372036854775808; it must be from"),
        ("check_order", order(1), "instrument 3 is not listed"),
        ("get_margin", json!({"portfolio": MARKET_OBJECT.0}), "portfolio is 9223372036854775808"),
        ("get_margin", json!({"portfolio": ""}), "is not a valid name"),
        ("get_margin", json!({"portfolio": "A\nB"}), "is not a valid name"),
        ("get_margin", json!({"portfolio": "A".repeat(65)}), "is not a valid name"),
        ("get_margin", json!({"portfolio": 1, "limits": 5}), "unknown field `limits`"),
        ("port_portfolio", json!({"source": 1, "destination": 1}), "names portfolio 1 twice"),
        ("get_group_margin", json!({"portfolios": [1]}), "the number of portfolios is 1"),
        ("get_positions", json!({"portfolio": 1, "limit": u32::MAX}), "limit is 4294967295"),
        ("open_portfolio", json!({"portfolio": 9, "owner": "GSI"}), "owner GSI is neither"),
    ] {
        fixture.assert_error(HOUSE, operation, fields, expected);
    }
    let update = json!({"prices": [{"instrument": 2, "price": 1_000_000_000_001_i64}]});
    fixture.assert_error(
        PUBLISHER,
        "update_prices",
        update,
        "instrument 2: price is 1000000000001",
    );
    assert!(fixture.service.plan(&[9]).unwrap_err().contains("format version 9"));
    assert!(create_service(&[]).is_err());
}

#[test]
fn largest_price_update_fits_in_a_payload() {
    let price = limits::MAX_CONTRACT_AMOUNT;
    let prices: Vec<Value> =
        (495_000..500_000).map(|index| json!({"instrument": index, "price": price})).collect();
    let payload = create_payload("update_prices", json!({"prices": prices}));
    assert!(payload.len() <= selex_service::limits::MAX_PAYLOAD_BYTES);
}

#[test]
fn trade_writes_only_its_portfolio_and_its_table() {
    let trade =
        json!({"portfolio": "P", "trade_id": "T", "instrument": 0, "quantity": 1, "price": 1});
    let plan = Fixture::with_empty_portfolios()
        .service
        .plan(&create_payload("book_trade", trade))
        .unwrap();
    let [portfolio, table, legacy_table, market, arrays] = plan.accesses[..] else {
        panic!("{plan:?}")
    };
    assert_eq!(arrays.object, selex_service::ObjectId::dataset(RISK_ARRAYS_DATASET));
    assert!(table.object.is_table_node_of(portfolio.object));
    assert!(legacy_table.object.is_companion_of(portfolio.object) && !legacy_table.is_write());
    assert_eq!((market.object, market.mode), (MARKET_OBJECT, AccessMode::Read));
}

#[test]
fn planned_cost_without_filler_grows_with_the_work() {
    let service = MarginService::new(Settings::without_filler(20_000)).unwrap();
    let get_cost = |name, fields| service.plan(&create_payload(name, fields)).unwrap().cost_us;
    let single = get_cost("get_margin", json!({"portfolio": 1}));
    let group = get_cost("get_group_margin", json!({"portfolios": (0..16).collect::<Vec<_>>()}));
    assert!(group >= 15 * single);
    assert!(get_cost("get_positions", json!({"portfolio": 1, "limit": 2_000})) >= 3 * single);
    let get_update_cost = |count| {
        get_cost(
            "update_prices",
            json!({"prices": vec![json!({"instrument": 0, "price": 1}); count]}),
        )
    };
    assert!(get_update_cost(5_000) >= 20 * get_update_cost(1));
}

#[test]
fn planned_cost_with_filler_is_uniform_over_the_range() {
    let service = MarginService::new(Settings::calibrate(2.0, 6.0, 2).unwrap()).unwrap();
    let mut counts_per_ms = [0_u32; 4];
    for nonce in 0..8_000 {
        let payload = Operation::GetMargin { portfolio: 1.into() }.encode_with_nonce(nonce);
        let plan = service.plan(&payload).unwrap();
        counts_per_ms[(plan.cost_us.min(5_999) as usize - 2_000) / 1_000] += 1;
    }
    assert!(counts_per_ms.iter().all(|count| count.abs_diff(2_000) < 150), "{counts_per_ms:?}");
}

#[test]
fn filler_depends_on_the_payload_the_state_and_the_iteration_count() {
    let compute_work = |nonce, deposit, iterations_per_ms| {
        let mut fixture = Fixture::with_empty_portfolios();
        fixture.adjust_collateral(HOUSE, 1, deposit);
        let settings = Settings {
            min_cost_us: 50,
            max_cost_us: 50,
            iterations_per_ms,
            instrument_count: 2,
            ..Settings::default()
        };
        fixture.service = MarginService::new(settings).unwrap();
        let payload = Operation::GetMargin { portfolio: 1.into() }.encode_with_nonce(nonce);
        fixture.execute_payload(FIRM, &payload).unwrap().work_result
    };
    let reference = compute_work(0, 0, 1_000);
    assert_eq!(compute_work(0, 0, 1_000), reference);
    let others = [compute_work(1, 0, 1_000), compute_work(0, 1, 1_000), compute_work(0, 0, 1_100)];
    assert!(!others.contains(&reference));
}

#[test]
fn reply_survives_json() {
    let mut fixture = Fixture::with_futures();
    let json = fixture.call(FIRM, "get_positions", json!({"portfolio": "GSI-HOUSE-01"}));
    let lot = json!({"instrument": "CLG7", "quantity": -300, "price": "72.10", "trade_id": "T20270108-000002"});
    assert_eq!(json["lots"][1], lot);
    let reply: Reply = serde_json::from_value(json.clone()).unwrap();
    assert_eq!(serde_json::to_value(reply).unwrap(), json);
}

#[test]
fn trailing_zeros_change_no_amount() {
    for cents in (64_613_265_000..64_613_265_200).map(|cents| Decimal::new(cents, 2)) {
        for zero_count in 0..40 {
            let number = format!("{cents}{}", "0".repeat(zero_count));
            for json in [format!("\"{number}\""), number] {
                let parsed = serde_json::from_str(&normalize_json_numbers(&json).unwrap());
                assert_eq!(parsed.ok(), Some(cents), "{json}");
            }
        }
    }
    assert!("0.0000000000000000001".parse::<Decimal>().is_err());
}

#[test]
fn change_has_the_name_of_a_portfolio_that_the_request_gave_by_number() {
    let mut fixture = Fixture::with_empty_portfolios();
    let name: Name = parse(&"P".repeat(limits::MAX_NAME_BYTES));
    fixture.set_portfolio(&Portfolio::new(name.clone(), FIRM.client, 1_000.into()));
    let number = get_portfolio_object(&name).0;
    let trade = json!({"buyer": 1, "seller": number, "trade_id": 1, "instrument": 0, "quantity": 1, "price": 100});
    for (operation, fields, expected) in [
        ("adjust_collateral", json!({"portfolio": number, "amount": 5}), json!([name])),
        ("clear_trade", trade, json!([1, name])),
        ("close_out", json!({"portfolio": number, "destination": 3}), json!([name])),
    ] {
        let payload = create_payload(operation, fields);
        let reply = fixture.run_payload(HOUSE, &payload).unwrap();
        let (_, description) = fixture.service.describe_changes(&payload, &reply).remove(0);
        let description: Value = description.parse().unwrap();
        let sides = description["portfolios"].as_array().unwrap();
        assert_eq!(Value::from_iter(sides.iter().map(|side| side["portfolio"].clone())), expected);
    }
}

#[test]
fn normalization_does_not_repair_a_malformed_number() {
    for json in ["01.5", "-01.25", "00e1", "1.e2", "1.", "1.5.0"] {
        assert_eq!(normalize_json_numbers(json).unwrap(), json);
    }
}
