//! Which payloads count as the same request when an idempotency key is repeated.

use bytes::Bytes;
use selex_margin::{Name, Operation, get_portfolio_object};
use selex_service::{
    Context, Revision, Sequence, Service, add_key_tables, add_unindexed_key_tables, run_request,
};
use selex_types::{Failure, IdempotencyKey, RequestResult};
use serde_json::{Value, json};

use crate::fixture::{Fixture, HOUSE, parse};

/// Returns the canonical payload of each operation that has a decimal, with `number` for each.
fn canonicalize_with_number(number: Value) -> Vec<Vec<u8>> {
    let operations = [
        json!({"operation": "check_order", "portfolio": 1, "instrument": 0, "quantity": 1, "price": number}),
        json!({"operation": "book_trade", "portfolio": 1, "trade_id": 1, "instrument": 0, "quantity": 1, "price": number}),
        json!({"operation": "adjust_collateral", "portfolio": 1, "amount": number}),
        json!({"operation": "update_prices", "prices": [{"instrument": 0, "price": number}]}),
        json!({"operation": "reserve_margin", "portfolio": 1, "order_id": 1, "instrument": 0, "quantity": 1, "price": number}),
        json!({"operation": "clear_trade", "buyer": 1, "seller": 2, "trade_id": 1, "instrument": 0, "quantity": 1, "price": number}),
        json!({"operation": "correct_trade", "portfolio": 1, "trade_id": 1, "quantity": 1, "price": number}),
        json!({"operation": "list_instrument", "instrument": 0, "type": "future", "risk_class": 0,
            "price": number, "multiplier": number, "price_floor": number}),
        json!({"operation": "set_price_floor", "instrument": 0, "price_floor": number}),
    ];
    operations.into_iter().map(canonicalize_operation).collect()
}

fn canonicalize_operation(operation: Value) -> Vec<u8> {
    let payload = serde_json::from_value::<Operation>(operation).unwrap().encode();
    canonicalize_payload(&payload)
}

fn canonicalize_payload(payload: &[u8]) -> Vec<u8> {
    let service = Fixture::with_empty_portfolios().service;
    service.canonicalize_for_revision(HOUSE.client, payload, Revision::CURRENT).unwrap()
}

#[test]
fn decimals_are_compared_by_value() {
    let expected = canonicalize_with_number(json!("250.50"));
    assert_eq!(canonicalize_with_number(json!(250.5)), expected);
    assert!(
        canonicalize_with_number(json!("25.050")).iter().all(|other| !expected.contains(other))
    );
}

#[test]
fn order_of_prices_matters_only_within_one_instrument() {
    let canonicalize_prices = |prices: [(u32, u32); 2]| {
        let prices =
            prices.map(|(instrument, price)| json!({"instrument": instrument, "price": price}));
        canonicalize_operation(json!({"operation": "update_prices", "prices": prices}))
    };
    assert_eq!(canonicalize_prices([(0, 5), (1, 6)]), canonicalize_prices([(1, 6), (0, 5)]));
    let price = json!({"instrument": 0, "price": 5});
    let single = canonicalize_operation(json!({"operation": "update_prices", "prices": [price]}));
    assert_eq!(canonicalize_prices([(0, 5), (0, 5)]), single);
    assert_ne!(canonicalize_prices([(0, 5), (0, 6)]), canonicalize_prices([(0, 6), (0, 5)]));
}

#[test]
fn keyed_repeat_may_name_its_portfolio_by_its_object() {
    let name: Name = parse("GSI-HOUSE-01");
    let number = Name::from(get_portfolio_object(&name).0);
    let sequence = Sequence(1);
    for (first_revision, repeated_name, amount, failure) in [
        (Revision::CURRENT, &number, "5.0", None),
        (Revision::R2, &name, "5.0", None),
        (Revision::R2, &number, "5.0", Some(Failure::IdempotencyKeyUnresolved { sequence })),
        (Revision::R2, &name, "6.0", Some(Failure::IdempotencyKeyUnresolved { sequence })),
        (Revision::CURRENT, &number, "6.0", Some(Failure::IdempotencyKeyConflict { sequence })),
    ] {
        let (reply, result) = repeat_deposit(first_revision, repeated_name, amount);
        assert_eq!(result, Err(failure.unwrap_or(Failure::Repeated { sequence, reply })));
    }
}

/// Returns the reply to a keyed deposit of 5.00 to `GSI-HOUSE-01`, and the result of its repeat.
fn repeat_deposit(
    first_revision: Revision,
    repeated_name: &Name,
    amount: &str,
) -> (Bytes, RequestResult) {
    let create_deposit =
        |portfolio, amount| Operation::AdjustCollateral { portfolio, amount: parse(amount) };
    let first = create_deposit(parse("GSI-HOUSE-01"), "5.00");
    repeat_operation(first_revision, first, create_deposit(repeated_name.clone(), amount))
}

/// Returns the reply to `first`, and the result of `repeat` with the same key.
fn repeat_operation(
    first_revision: Revision,
    first: Operation,
    repeat: Operation,
) -> (Bytes, RequestResult) {
    let mut fixture = Fixture::with_futures();
    let (key, client) = (IdempotencyKey::from_text("key"), HOUSE.client);
    let mut send_operation = |revision, operation: Operation| {
        let payload = operation.encode();
        let mut plan = fixture.service.plan_for_revision(&payload, revision).unwrap();
        add_key_tables(&mut plan, client, key, revision).unwrap();
        if first_revision < Revision::R3 && revision == Revision::CURRENT {
            add_unindexed_key_tables(&mut plan, client, key);
        }
        let inputs = plan.accesses.iter().map(|it| fixture.objects.get(&it.object).cloned());
        let inputs: Vec<_> = inputs.map(Option::unwrap_or_default).collect();
        let context = Context::new(Sequence(1), fixture.time, HOUSE);
        let context = Context { revision, idempotency_key: Some(key.0), ..context };
        let (outcome, outputs) = run_request(&fixture.service, &context, &payload, &plan, &inputs);
        fixture.objects.extend(plan.iter_writes().zip(outputs));
        outcome.result
    };
    let reply = send_operation(first_revision, first).unwrap();
    (reply, send_operation(Revision::CURRENT, repeat))
}

#[test]
fn keyed_repeat_may_state_its_default_owner_or_another_linear_type() {
    let create_opening = |owner: Option<u32>| -> Operation {
        let operation = json!({"operation": "open_portfolio", "portfolio": "NEW", "owner": owner});
        serde_json::from_value(operation).unwrap()
    };
    let create_listing = |instrument_type: &str| -> Operation {
        let operation = json!({"operation": "list_instrument", "instrument": "NEW", "price": "10.0",
            "type": instrument_type, "currency": "USD", "multiplier": "5.0", "risk_class": "FX"});
        serde_json::from_value(operation).unwrap()
    };
    let (caller, sequence) = (HOUSE.client.0, Sequence(1));
    for revision in [Revision::R1, Revision::R2, Revision::R3, Revision::CURRENT] {
        for (first, repeat) in [
            (create_opening(None), create_opening(Some(caller))),
            (create_opening(Some(caller)), create_opening(None)),
            (create_listing("fut"), create_listing("Future")),
        ] {
            let (reply, result) = repeat_operation(revision, first, repeat.clone());
            // Earlier revisions stored a fingerprint that depends on the notation.
            let is_unknown = result == Err(Failure::IdempotencyKeyUnresolved { sequence });
            if revision < Revision::R3 && is_unknown {
                continue;
            }
            let expected = Err(Failure::Repeated { sequence, reply });
            assert_eq!(result, expected, "{repeat:?} after {revision:?}");
        }
    }
    for revision in [Revision::R3, Revision::CURRENT] {
        let (_, result) =
            repeat_operation(revision, create_opening(None), create_opening(Some(caller + 1)));
        assert_eq!(result, Err(Failure::IdempotencyKeyConflict { sequence }));
    }
}

#[test]
fn notations_have_each_count_of_decimals_and_one_meaning() {
    let service = Fixture::with_empty_portfolios().service;
    let encode_prices = |prices: [&str; 2]| {
        let prices = Vec::from_iter(
            (0..).zip(prices).map(|(index, price)| json!({"instrument": index, "price": price})),
        );
        let operation = json!({"operation": "update_prices", "prices": prices});
        serde_json::from_value::<Operation>(operation).unwrap().encode().to_vec()
    };
    let payload = encode_prices(["250.5000", "7.0"]);
    let notations = service.list_notations(HOUSE.client, &payload);
    for prices in [["250.5", "7"], ["250.5", "7.0"], ["250.50", "7.00"]] {
        assert!(notations.contains(&encode_prices(prices)), "{prices:?}");
    }
    let expected = canonicalize_payload(&payload);
    assert!(notations.iter().all(|notation| canonicalize_payload(notation) == expected));
}

#[test]
fn keyed_repeat_may_have_a_name_that_only_a_released_revision_creates() {
    let operation = Operation::OpenPortfolio { portfolio: parse("\u{feff}P"), owner: None };
    for revision in [Revision::R1, Revision::R2] {
        let (reply, result) = repeat_operation(revision, operation.clone(), operation.clone());
        assert_eq!(result, Err(Failure::Repeated { sequence: Sequence(1), reply }));
    }
}
