//! Large and full portfolios.

use std::time::{Duration, Instant};

use selex_margin::limits::*;
use selex_margin::*;
use selex_service::{
    Access, AccessMode, Digest, Object, ObjectId, ObjectView, RetentionTable, Revision,
};
use serde_json::json;

use crate::fixture::*;

/// Portfolio 1 has `lot_count` lots that do not net, and is in deficit.
fn create_unnettable(lot_count: usize, has_ids: bool) -> Fixture {
    let instruments = vec![(100, 0); lot_count + 1];
    let mut fixture = Fixture::new(&create_market(vec![create_class("A", 1_000)], &instruments));
    let create = |index: u32| create_lot(index, 2, 100, has_ids.then(|| u64::from(index).into()));
    fixture.set_lots(0, (0..lot_count as u32).map(create).collect());
    fixture.set_portfolio(&Portfolio::new(2.into(), OTHER_FIRM.client, 0.into()));
    fixture
}

#[test]
fn write_changes_at_most_two_pages_of_a_portfolio() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(
        MAX_COLLATERAL,
        (0..100_000)
            .map(|id| Lot { kind: LotKind::Booked, ..create_lot(0, 1, 5, Some(id.into())) })
            .collect(),
    );
    let trade =
        json!({"portfolio": 1, "trade_id": "A", "instrument": 0, "quantity": 1, "price": 1});
    for (operation, fields) in [
        ("book_trade", trade),
        ("settle_portfolio", json!({"portfolio": 1})),
        ("cancel_trade", json!({"portfolio": 1, "trade_id": 7})),
        ("port_portfolio", json!({"source": 1, "destination": 2})),
        ("close_out", json!({"portfolio": 1, "destination": 2})),
    ] {
        let mut fixture = fixture.clone();
        let base = fixture.objects[&ObjectId(1)].list_base_pages(false);
        assert_eq!(fixture.call(HOUSE, operation, fields)["status"], "applied");
        let delta = fixture.objects[&ObjectId(1)].compute_delta(&base);
        assert!((1..=2).contains(&delta.pages.iter().flatten().count()), "{operation}");
    }
}

#[test]
fn search_for_a_lot_is_linear_also_if_all_identifiers_end_alike() {
    const LOT_COUNT: u32 = 60_000;
    let measure_cancellation = |format_id: fn(u32) -> String| {
        let mut fixture = Fixture::with_empty_portfolios();
        let lots = (0..LOT_COUNT).map(|index| Lot {
            kind: LotKind::Booked,
            ..create_lot(0, 1, 100, Some(parse(&format_id(index))))
        });
        fixture.set_lots(MAX_COLLATERAL, lots.collect());
        // The shortest time is that of a call that no other process has interrupted.
        let durations = (LOT_COUNT - 20..LOT_COUNT).map(|index| {
            let fields = json!({"portfolio": 1, "trade_id": format_id(index)});
            let started_at = Instant::now();
            assert_eq!(fixture.call(HOUSE, "cancel_trade", fields)["status"], "applied");
            started_at.elapsed()
        });
        durations.min().unwrap()
    };
    let limit = 10 * measure_cancellation(|index| format!("{index:045}"));
    let duration = measure_cancellation(|index| format!("{index:039}-XCME"));
    assert!(duration < limit, "{duration:?} exceeds {limit:?}");
}

#[test]
fn portfolio_whose_lots_do_not_net_can_be_reduced_ported_and_closed() {
    for lot_count in [NETTING_RECORD_COUNT, MAX_IMPORTED_RECORD_COUNT] {
        for has_ids in [false, true] {
            let mut fixture = create_unnettable(lot_count, has_ids);
            for instrument in 0..3 {
                assert_eq!(fixture.book_trade(FIRM, 1, (instrument, -2, 100)), "applied");
            }
            let is_full = lot_count >= FULL_RECORD_COUNT;
            let expected = if is_full { "portfolio_full" } else { "applied" };
            assert_eq!(fixture.book_trade(FIRM, 1, (lot_count as u64, -1, 100)), expected);

            let margin = fixture.get_margin(1);
            let port = json!({"source": 1, "destination": 2});
            assert_eq!(
                fixture.clone().call(HOUSE, "port_portfolio", port)["destination_margin"],
                margin
            );
            let reply = fixture.call(HOUSE, "close_out", json!({"portfolio": 1, "destination": 2}));
            assert_eq!(reply["margin"]["requirement"], 0);
            assert_eq!(fixture.get_portfolio(1).lots, []);
        }
    }
}

#[test]
fn netting_keeps_the_margin_and_every_identifier_for_its_retention() {
    let mut fixture = Fixture::with_empty_portfolios();
    let imported = (0..10).map(|id| create_lot(0, 2, 90, Some(parse(&format!("IMPORTED-{id}")))));
    let anonymous =
        (0..NETTING_RECORD_COUNT - 25).map(|index| create_lot(index as u32 % 3, 2, 95, None));
    fixture.set_lots(MAX_COLLATERAL, imported.chain(anonymous).collect());
    let mut expected = fixture.get_portfolio(1);
    for id in 0..5 {
        assert_eq!(fixture.book_with_id(id, 1, 100), "applied");
        expected.lots.push(create_lot(0, 1, 100, None));
    }
    let netted = fixture.get_portfolio(1);
    assert_eq!(netted.lots.len(), 10 + 3 + SPARED_RECORD_COUNT);
    let compute_margin =
        |portfolio: &Portfolio| portfolio.compute_margin(&fixture.view_market(), 1);
    assert_eq!(compute_margin(&netted), compute_margin(&expected));
    assert_eq!(fixture.book_with_id("IMPORTED-3", 2, 90), "duplicate_trade");
}

#[test]
fn identifier_outlives_its_netted_lot_until_its_retention_ends() {
    // Nothing else nets, so netting takes even the newest lot.
    let mut fixture = create_unnettable(NETTING_RECORD_COUNT, false);
    assert_eq!(fixture.book_with_id("NETTED", -1, 100), "applied");
    assert!(fixture.get_portfolio(1).lots.iter().all(|lot| lot.trade_id.is_none()));
    fixture.advance_time(TRADE_RETENTION);
    assert_eq!(fixture.book_with_id("NETTED", -1, 100), "duplicate_trade");
    assert_eq!(fixture.book_with_id("NETTED", 1, 100), "conflict");
    fixture.advance_time(Duration::from_secs(60));
    assert_eq!(fixture.book_with_id("NETTED", -1, 100), "applied");
}

#[test]
fn full_trade_table_refuses_both_sides_until_it_grows_or_its_entries_expire() {
    let mut fixture = Fixture::with_empty_portfolios();
    let access = Access { object: ObjectId(0), mode: AccessMode::Write };
    let mut table = ObjectView::new(access, Object::default());
    for number in 0..60_000_usize {
        let value = vec![0; [2_000, 400, 60, 0][number / 15_000]];
        let key = Digest::of_bytes(&number.to_le_bytes());
        let _ =
            RetentionTable::insert_value(&mut table, key, &value, fixture.time, TRADE_RETENTION);
    }
    let root = ObjectId::table(ObjectId(3), Digest::ZERO).get_root_node();
    fixture.objects.insert(root, table.into_object());
    let trade = json!({"buyer": 1, "seller": 3, "trade_id": 1, "instrument": 0, "quantity": 1, "price": 100});
    assert_eq!(fixture.clone().call(HOUSE, "clear_trade", trade.clone())["status"], "applied");
    fixture.table_node_bytes = usize::MAX;
    for (revision, expected) in [
        (Revision::R2, "portfolio 3 has no space to retain"),
        (Revision::CURRENT, "has no space until it gets a child"),
    ] {
        fixture.revision = revision;
        fixture.assert_error(HOUSE, "clear_trade", trade.clone(), expected);
    }
    fixture.advance_time(TRADE_RETENTION + Duration::from_secs(60));
    assert_eq!(fixture.call(HOUSE, "clear_trade", trade)["status"], "applied");
}

#[test]
fn settlement_nets_imported_lots_after_their_retention() {
    let mut fixture = Fixture::with_empty_portfolios();
    let lots = (0..FULL_RECORD_COUNT as u64).map(|id| create_lot(0, 1, 100, Some(id.into())));
    fixture.set_lots(MAX_COLLATERAL, lots.collect());
    for (delay, expected) in [(Duration::ZERO, "portfolio_full"), (TRADE_RETENTION, "applied")] {
        fixture.advance_time(delay);
        fixture.settle_portfolio(1);
        assert_eq!(fixture.book_trade(FIRM, 1, (0, 1, 100)), expected);
    }
}

#[test]
fn listing_is_paged_and_stops_at_the_size_of_a_reply() {
    let mut fixture = Fixture::with_empty_portfolios();
    let mut count_listed = |create_id: fn(u64) -> Name, offset: u32| {
        let price = MAX_CONTRACT_AMOUNT;
        fixture.set_lots(
            0,
            (0..2_100).map(|id| create_lot(1, 1, price, Some(create_id(id)))).collect(),
        );
        let fields = json!({"portfolio": 1, "offset": offset, "limit": 2_000});
        fixture.call(FIRM, "get_positions", fields)["lots"].as_array().unwrap().len()
    };
    assert_eq!(count_listed(|id| (u64::MAX - id).into(), 0), 2_000);
    assert_eq!(count_listed(Name::Number, 2_000), 100);
    assert_eq!(count_listed(Name::Number, u32::MAX), 0);
    assert_eq!(count_listed(|id| parse(&format!("T{id:063}")), 0), 788);
}

#[test]
fn largest_values_give_an_error_until_the_price_falls() {
    let classes = vec![create_class("A", i16::MAX)];
    let mut fixture = Fixture::new(&create_market(classes, &[(MAX_CONTRACT_AMOUNT, 0)]));
    let lot = create_lot(0, MAX_QUANTITY, -MAX_CONTRACT_AMOUNT, None);
    fixture.set_lots(MAX_COLLATERAL, vec![lot; MAX_IMPORTED_RECORD_COUNT]);
    let full = fixture.objects[&ObjectId(1)].clone();
    fixture.objects.extend((0..16).map(|id| (ObjectId(id), full.clone())));
    let group = json!({"portfolios": (0..16).collect::<Vec<_>>()});
    fixture.assert_error(FIRM, "get_group_margin", group, "risk class A is too large to margin");
    fixture.set_portfolio(&Portfolio::new(16.into(), HOUSE.client, 0.into()));
    let close_out = json!({"portfolio": 1, "destination": 16});
    let reply = fixture.clone().call(HOUSE, "close_out", close_out.clone());
    assert_fields(&reply, json!({"status": "applied", "destination_margin": null}));
    fixture.set_price(0, 0);
    fixture.call(HOUSE, "set_price_floor", json!({"instrument": 0, "price_floor": 1}));
    let reply = fixture.call(HOUSE, "close_out", close_out);
    assert_eq!(reply["margin"]["unrealized_profit"], format!("245760{}", "0".repeat(24)));
}

#[test]
fn lots_that_net_or_are_closed_do_not_fill_a_portfolio() {
    let market = create_market(vec![create_class("A", 1_000)], &vec![(100, 0); 70_000]);
    let mut fixture = Fixture::new(&market);
    fixture.set_lots(1 << 40, vec![create_lot(0, 1, 100, None); 230_000]);
    assert_eq!(fixture.book_trade(FIRM, 1, (0, 1, 100)), "applied");

    fixture.set_lots(0, vec![create_lot(0, 1, 100, None); 195_000]);
    let lots = (0..70_000).map(|instrument| create_lot(instrument, 1, 100, None)).collect();
    fixture.set_portfolio(&Portfolio { lots, ..Portfolio::new(2.into(), FIRM.client, 0.into()) });
    for (source, destination) in [(1, 2), (2, 1)] {
        let request = json!({"source": source, "destination": destination});
        assert_eq!(fixture.call(HOUSE, "port_portfolio", request)["status"], "applied");
    }
    assert_eq!(fixture.get_portfolio(1).lots.iter().map(|lot| lot.quantity).sum::<i64>(), 265_000);
}

#[test]
fn full_seller_takes_precedence_over_the_margin_of_the_buyer() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(0, vec![create_lot(0, -limits::MAX_QUANTITY, 100, None); 230_000]);
    let trade = json!({
        "buyer": 2, "seller": 1, "trade_id": 1, "instrument": 0, "quantity": 1_000, "price": 100
    });
    assert_eq!(fixture.call(HOUSE, "clear_trade", trade)["status"], "portfolio_full");
}

#[test]
fn portfolio_that_is_too_large_to_margin_is_closed_out_and_ported() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(0, vec![create_lot(0, limits::MAX_QUANTITY, 100, None); 30]);
    fixture.set_price(0, limits::MAX_CONTRACT_AMOUNT);
    for (name, request) in [
        ("close_out", json!({"portfolio": 1, "destination": 2})),
        ("port_portfolio", json!({"source": 2, "destination": 3})),
    ] {
        let reply = fixture.call(HOUSE, name, request);
        assert_eq!(reply["status"], "applied");
        assert_eq!(reply.get("destination_margin"), Some(&json!(null)));
    }
    assert_eq!([1, 2, 3].map(|id| fixture.get_portfolio(id).lots.len()), [0, 0, 30]);
}

#[test]
fn portfolio_that_is_too_large_to_margin_takes_a_deposit_and_allows_no_withdrawal() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(0, vec![create_lot(0, limits::MAX_QUANTITY, 100, None); 30]);
    fixture.set_price(0, limits::MAX_CONTRACT_AMOUNT);
    let reply = fixture.call(HOUSE, "adjust_collateral", json!({"portfolio": 1, "amount": 5}));
    assert_eq!(reply["status"], "applied");
    assert_eq!(reply.get("margin"), Some(&json!(null)));
    let withdrawal = json!({"portfolio": 1, "amount": -1});
    fixture.assert_error(HOUSE, "adjust_collateral", withdrawal, "too large to margin");
    assert_eq!(fixture.get_portfolio(1).collateral, 5.into());
}
