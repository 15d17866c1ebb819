//! The objects that retain trade identifiers: their growth, and those of revision 1.

use std::collections::BTreeMap;

use selex_margin::limits::{MAX_COLLATERAL, TRADE_RETENTION};
use selex_margin::*;
use selex_service::{
    Caller, Digest, ObjectId, Revision, Sequence, Service, TableLoss, plan_compaction, run_request,
};
use selex_types::Failure;
use serde_json::{Value, json};

use crate::amendments::{cancel_trade, clear_trade, get_trade};
use crate::fixture::*;
use crate::interface::create_payload;
use crate::requests::{Request, create_book, generate_request};

/// Portfolio 1 has booked the identifiers below `trade_count` under `revision`, each with a credit.
fn create_traded(revision: Revision, trade_count: u64) -> Fixture {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(MAX_COLLATERAL, Vec::new());
    fixture.revision = revision;
    (0..trade_count).for_each(|id| assert_eq!(fixture.book_with_id(id, 1, 90), "applied"));
    fixture.revision = Revision::CURRENT;
    fixture
}

/// Asserts that the tables alone, also after an export, retain the trades of [`create_traded`] for
/// `TRADE_RETENTION`, and that only `cancelled_id` is cancelled.
fn assert_retained(mut fixture: Fixture, trade_count: u64, cancelled_id: u64) {
    fixture.set_lots(MAX_COLLATERAL, Vec::new());
    let imported = fixture.export_and_import();
    assert!(matches!(imported.list_trade_tables()[..], [root] if root.is_table_node()));
    for mut fixture in [fixture, imported] {
        fixture.advance_time(TRADE_RETENTION);
        for id in 0..trade_count {
            let expected = if id == cancelled_id { "cancelled_trade" } else { "duplicate_trade" };
            assert_eq!(fixture.book_with_id(id, 1, 90), expected, "trade {id}");
        }
        fixture.advance_time(TRADE_RETENTION);
        assert_eq!(get_trade(&mut fixture, cancelled_id), Value::Null);
    }
}

/// At 40,000 requests/s, of which 30% are trades, each of 500,000 portfolios has 2,074 a day.
#[test]
fn ordinary_portfolio_has_one_table_after_a_day() {
    let fixture = create_traded(Revision::CURRENT, 2_074);
    let tables = fixture.list_trade_tables();
    assert_eq!(tables.len(), 1);
    assert!(fixture.objects[&tables[0]].len() <= 128 << 10);
}

#[test]
fn identifiers_of_revision_1_are_retained_and_their_tables_never_change() {
    let mut fixture = create_traded(Revision::R1, 100);
    let previous = fixture.clone();
    assert_eq!(fixture.book_with_id(100, 1, 90), "applied");
    assert_eq!(cancel_trade(&mut fixture, 100), "applied");
    let tables = previous.list_trade_tables();
    assert_eq!((tables.len(), fixture.list_trade_tables().len()), (16, 17));
    assert!(tables.iter().all(|id| fixture.objects[id] == previous.objects[id]));
    assert_retained(fixture, 101, 100);
}

#[test]
fn cancellation_supersedes_the_entry_of_revision_1() {
    let mut fixture = Fixture::with_empty_portfolios();
    let expected_margins = [1, 3].map(|id| fixture.get_margin(id));
    fixture.revision = Revision::R1;
    assert_eq!(clear_trade(&mut fixture, 5, 90), "applied");
    fixture.revision = Revision::CURRENT;
    assert_eq!(clear_trade(&mut fixture, 5, 90), "duplicate_trade");
    let fields = serde_json::json!({"portfolio": 1, "counterparty": 3, "trade_id": "X"});
    assert_eq!(fixture.call(HOUSE, "cancel_trade", fields.clone())["status"], "applied");
    for mut fixture in [fixture.export_and_import(), fixture] {
        // Only the entry has the pending credit that the cancellation removes.
        assert_eq!([1, 3].map(|id| fixture.get_margin(id)), expected_margins);
        assert_eq!(fixture.call(HOUSE, "cancel_trade", fields.clone())["status"], "unchanged");
        assert_eq!(clear_trade(&mut fixture, 5, 90), "cancelled_trade");
    }
}

#[test]
fn cancellation_supersedes_the_entry_in_a_full_node() {
    let mut fixture = create_traded(Revision::CURRENT, 10);
    fixture.table_node_bytes = 100;
    (10..200).for_each(|id| assert_eq!(fixture.book_with_id(id, 1, 90), "applied"));
    assert_eq!(cancel_trade(&mut fixture, 3), "applied");
    assert!(fixture.list_trade_tables().len() > 17);
    assert_eq!(fixture.list_retained_trades().len(), 201);
    assert_retained(fixture, 200, 3);
}

#[test]
fn import_divides_a_large_table_into_nodes() {
    let mut fixture = create_traded(Revision::R1, 200);
    fixture.set_lots(MAX_COLLATERAL, Vec::new());
    let mut trades = fixture.list_retained_trades();
    for number in 0..60_000_u32 {
        let key = selex_service::Digest::of_bytes(&number.to_le_bytes()).0.as_chunks().0[0];
        trades.push(RetainedTrade { key, ..trades[0].clone() });
    }
    fixture.objects.retain(|&id, _| !is_trade_table(id));
    fixture.objects.extend(encode_retained_trades(trades).unwrap());
    assert_eq!(fixture.list_trade_tables().len(), 17);
    assert_eq!(fixture.list_retained_trades().len(), 60_200);
    (0..200).for_each(|id| assert_eq!(fixture.book_with_id(id, 1, 90), "duplicate_trade"));
}

#[test]
fn replies_do_not_depend_on_when_tables_grow() {
    let mut fixture = create_book();
    let settings = Settings {
        min_cost_us: 50,
        max_cost_us: 50,
        iterations_per_ms: 1_000,
        instrument_count: 3,
        ..Settings::default()
    };
    fixture.service = MarginService::new(settings).unwrap();
    let mut growing = fixture.clone();
    growing.table_node_bytes = 1;
    for seed in 0..2_000 {
        let Request { caller, name, fields } = generate_request(seed, Revision::CURRENT, 0);
        let expected = fixture.try_call(caller, name, fields.clone());
        assert_eq!(growing.try_call(caller, name, fields), expected, "seed {seed}");
    }
    assert!(growing.list_trade_tables().len() > 2 * fixture.list_trade_tables().len());
}

#[test]
fn netted_trade_is_not_booked_again_after_a_restore_omitted_its_table_node() {
    let mut fixture = create_traded(Revision::CURRENT, 1);
    let root = fixture.list_trade_tables()[0];
    fixture.table_node_bytes = 1;
    assert_eq!(fixture.book_with_id(1, 1, 90), "applied");
    fixture.set_lots(MAX_COLLATERAL, Vec::new());
    let time = fixture.running_time;
    let loss = TableLoss { sequence: Sequence(2), time, key_expiry: time };
    fixture.objects.insert(root, loss.create_object(root));

    let order =
        json!({"portfolio": 1, "order_id": 0, "instrument": 0, "quantity": 1, "duration_ms": 1});
    fixture.assert_error(HOUSE, "reserve_margin", order, "order 0 may be filled already");
    fixture.advance_time(TRADE_RETENTION);
    let trade = json!({"portfolio": 1, "trade_id": 0, "instrument": 0, "quantity": 1, "price": 90});
    fixture.assert_error(HOUSE, "book_trade", trade, "trade 0 may be booked already");
    assert_eq!(fixture.book_with_id(1, 1, 90), "duplicate_trade", "the node below is intact");
    fixture.advance_time(TRADE_RETENTION);
    assert_eq!(fixture.book_with_id(0, 1, 90), "applied");
}

#[test]
fn mark_of_an_omitted_companion_keeps_the_entries_of_the_root() {
    let mut fixture = create_traded(Revision::CURRENT, 0);
    assert_eq!(fixture.book_with_id(1, 1, 90), "applied");
    fixture.set_lots(MAX_COLLATERAL, Vec::new());
    let (root, time) = (fixture.list_trade_tables()[0], fixture.running_time);
    let loss = TableLoss { sequence: Sequence(2), time, key_expiry: time };
    fixture.objects.insert(root, loss.add_mark(root, fixture.objects[&root].clone()).unwrap());

    assert_eq!(fixture.book_with_id(1, 1, 90), "duplicate_trade");
    assert_eq!(fixture.list_retained_trades().len(), 1, "an export skips the mark");
    let trade = json!({"portfolio": 1, "trade_id": 2, "instrument": 0, "quantity": 1, "price": 90});
    fixture.assert_error(HOUSE, "book_trade", trade, "trade 2 may be booked already");
}

#[test]
fn cancellation_reverses_the_terms_of_a_correction_whose_table_node_was_omitted() {
    let mut fixture = create_traded(Revision::CURRENT, 0);
    assert_eq!(fixture.book_with_id(1, 10, 100), "applied");
    fixture.table_node_bytes = 1;
    let correction = json!({"portfolio": 1, "trade_id": 1, "quantity": 4, "price": 100});
    assert_eq!(fixture.call(HOUSE, "correct_trade", correction)["status"], "applied");
    let (node, time) = (fixture.list_trade_tables()[1], fixture.running_time);
    let loss = TableLoss { sequence: Sequence(2), time, key_expiry: time };
    fixture.objects.insert(node, loss.create_object(node));

    let reply = fixture.call(HOUSE, "cancel_trade", json!({"portfolio": 1, "trade_id": 1}));
    assert_eq!(reply["status"], "applied");
    assert_eq!(fixture.get_portfolio(1).lots.iter().map(|lot| lot.quantity).sum::<i64>(), 0);
}

#[test]
fn firm_without_a_further_role_adds_no_record_to_a_table() {
    let mut fixture = create_book();
    let list_tables = |fixture: &Fixture| {
        Vec::from_iter(fixture.list_trade_tables().iter().map(|id| fixture.objects[id].digest()))
    };
    for seed in 0..2_000 {
        let Request { caller, name, fields } = generate_request(seed, Revision::CURRENT, 0);
        let expected = list_tables(&fixture);
        _ = fixture.try_call(Caller { roles: ROLE_FIRM, ..FIRM }, name, fields.clone());
        assert_eq!(list_tables(&fixture), expected, "seed {seed}");
        _ = fixture.try_call(caller, name, fields);
    }
    assert!(!fixture.list_trade_tables().is_empty());
}

/// Bytes 8 to 10 are the path in the table of `portfolio`.
fn compute_trade_key(portfolio: u64, trade_id: u64) -> Digest {
    Digest::of_value("selex margin trade", &(ObjectId(portfolio), Name::Number(trade_id)))
}

fn count_table_bytes(fixture: &Fixture) -> usize {
    fixture.list_trade_tables().iter().map(|id| fixture.objects[id].len()).sum()
}

fn compact_tables(fixture: &mut Fixture) {
    let caller = Caller { client: selex_service::ClientId(1), roles: 0 };
    let context = selex_service::Context::new(Sequence(1), fixture.time, caller);
    let context = selex_service::Context { running_time: fixture.running_time, ..context };
    for node in fixture.list_trade_tables() {
        let (plan, input) = (plan_compaction(node).unwrap(), fixture.objects[&node].clone());
        let (_, mut outputs) = run_request(&fixture.service, &context, &[], &plan, &[input]);
        fixture.objects.insert(node, outputs.remove(0));
    }
}

#[test]
fn space_of_expired_trades_is_reused_by_trades_of_other_nodes() {
    let measure_table_bytes = |node_count| {
        let mut fixture = create_traded(Revision::CURRENT, 0);
        fixture.table_node_bytes = 1_000;
        let (mut trade_ids, mut largest_bytes) = (0.., 0);
        for node in (0..node_count).cycle().take(16) {
            for id in trade_ids
                .by_ref()
                .filter(|&id| compute_trade_key(1, id).0[8] >> 4 == node)
                .take(100)
            {
                assert_eq!(fixture.book_with_id(id, 1, 100), "applied");
            }
            largest_bytes = largest_bytes.max(count_table_bytes(&fixture));
            fixture.advance_time(2 * TRADE_RETENTION);
            compact_tables(&mut fixture);
        }
        largest_bytes
    };
    let [expected, actual] = [1, 16].map(measure_table_bytes);
    assert!(
        actual < 4 * expected,
        "expired trades keep their space: {actual} bytes, not {expected}"
    );
}

/// Like a faulty leader, the fixture orders requests without admission.
#[test]
fn trade_source_cannot_get_another_firms_trade_rejected_while_tables_cannot_grow() {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.table_node_bytes = usize::MAX;
    // Each step adds 1 to the placement hash.
    let numbers = (1 << 10..).map(|step: u64| step.wrapping_mul(0xF1DE_83E1_9937_733D) + 3);
    let table = ObjectId::table(ObjectId(3), Digest::ZERO);
    let ObjectId(portfolio) = numbers.map(ObjectId).find(|&id| table.is_table_node_of(id)).unwrap();
    let mut book_trade = |caller: Caller, portfolio: u64, trade_id: u64| {
        fixture.set_portfolio(&Portfolio::new(portfolio.into(), caller.client, 1_000.into()));
        let operation = Operation::BookTrade {
            portfolio: portfolio.into(),
            trade_id: trade_id.into(),
            instrument: 0.into(),
            quantity: 1,
            price: 100.into(),
            order_id: None,
            confirm: false,
        };
        fixture.run_payload(caller, &operation.encode()).map(drop)
    };
    // Ascending keys leave each page half empty.
    let mut trade_ids = Vec::from_iter(0..200_000);
    trade_ids.sort_by_cached_key(|&id| compute_trade_key(portfolio, id));
    _ = trade_ids.into_iter().try_for_each(|id| book_trade(FIRM, portfolio, id));
    let expected = Err(Failure::TableNodeFull(table.get_root_node()).to_string());
    assert_eq!((0..1_000).try_for_each(|id| book_trade(OTHER_FIRM, 3, id)), expected);
}

/// These two portfolios share a growing table.
const TABLE_SHARERS: [&str; 2] = ["ACC-034672", "ACC-215460"];

/// Reserves and fills an order of each of [`TABLE_SHARERS`] that has one in `order_ids`.
fn fill_shared_table_orders(revision: Revision, order_ids: [Option<u64>; 2]) -> Result<(), String> {
    let mut fixture = Fixture::with_empty_portfolios().with_revision(revision);
    let mut orders = Vec::new();
    for ((name, order_id), quantity) in TABLE_SHARERS.into_iter().zip(order_ids).zip([1, -1]) {
        fixture.set_portfolio(&Portfolio::new(parse(name), FIRM.client, 1_000.into()));
        orders.extend(order_id.map(|order_id| {
            json!({"portfolio": name, "order_id": order_id, "instrument": 0, "quantity": quantity})
        }));
    }
    let assert_reservations = |fixture: &mut Fixture, expected| {
        for order in &orders {
            assert_fields(
                &fixture.call(FIRM, "reserve_margin", order.clone()),
                json!({"status": expected}),
            );
        }
    };
    assert_reservations(&mut fixture, "applied");
    let trade = json!({
        "buyer": TABLE_SHARERS[0], "seller": TABLE_SHARERS[1], "trade_id": 1, "instrument": 0,
        "quantity": 1, "price": 100, "buyer_order_id": order_ids[0], "seller_order_id": order_ids[1],
    });
    let reply = fixture.try_call(HOUSE, "clear_trade", trade)?;
    assert_eq!([&reply["buyer_margin"]["reserved"], &reply["seller_margin"]["reserved"]], [0, 0]);
    assert_reservations(&mut fixture, "unchanged");
    Ok(())
}

#[test]
fn portfolios_that_share_a_table_fill_their_own_orders() {
    let error = fill_shared_table_orders(Revision::R4, [None, Some(1)]).unwrap_err();
    assert!(error.contains("panicked"), "{error}");
    for order_ids in [[None, Some(1)], [Some(1), None], [Some(1), Some(1)]] {
        fill_shared_table_orders(Revision::R5, order_ids).unwrap();
    }
}

#[test]
fn orders_of_both_sides_may_plan_the_same_table_node() {
    let service = Fixture::with_empty_portfolios().service;
    let find_node = |portfolio, order_id| {
        let order =
            json!({"portfolio": portfolio, "order_id": order_id, "instrument": 0, "quantity": 1});
        service.plan(&create_payload("reserve_margin", order)).unwrap().accesses[1].object
    };
    let buyer_nodes =
        BTreeMap::from_iter((0..20_000u64).map(|id| (find_node(TABLE_SHARERS[0], id), id)));
    let find_collision = |id| Some([*buyer_nodes.get(&find_node(TABLE_SHARERS[1], id))?, id]);
    let order_ids = (0..20_000).find_map(find_collision).unwrap().map(Some);
    fill_shared_table_orders(Revision::R4, order_ids).unwrap_err();
    fill_shared_table_orders(Revision::R5, order_ids).unwrap();
}
