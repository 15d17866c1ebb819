//! Exports of random clearing days with spreads, orders, expiries and removals, in any row order.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use selex_margin_csv::Omissions;
use selex_types::{AdditionalKey, Revision, SecretKey};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::{Fixture, HOUSE};
use crate::requests::{PORTFOLIO_COUNT, Request, create_book, generate_request};
use crate::{export_files, export_with_keys, import_copy, run_request};

/// The steps before a day's settlement.
const TRADING_STEP_COUNT: u64 = 25;
const DAY_STEP_COUNT: u64 = TRADING_STEP_COUNT + PORTFOLIO_COUNT + 2;
const MONTHS: [&str; 4] = ["M1", "M2", "M3", "M4"];

/// Returns the request at `step`, counted from the first day's start.
fn generate_step(first_seed: u64, step: u64, settlement_id: u64) -> Request {
    let random = &mut StdRng::seed_from_u64(first_seed + step);
    let (name, fields) = match (step % DAY_STEP_COUNT).checked_sub(TRADING_STEP_COUNT) {
        Some(0) => ("start_settlement", json!({"settlement_id": settlement_id + 1})),
        Some(number @ ..=PORTFOLIO_COUNT) => {
            ("report_settlement", json!({"portfolio": number - 1, "settlement_id": settlement_id}))
        }
        Some(_) => ("finish_settlement", json!({"settlement_id": settlement_id, "confirm": true})),
        None => {
            let request = generate_request(random.random(), Revision::CURRENT, settlement_id);
            if random.random_ratio(2, 5) && !request.name.ends_with("_settlement") {
                return request;
            }
            generate_spread_request(random)
        }
    };
    Request { caller: HOUSE, name, fields }
}

fn generate_spread_request(random: &mut StdRng) -> (&'static str, Value) {
    // A trade's identifier determines its portfolios and instruments, so that amendments find it.
    let id = random.random_range(0..60);
    let (trade_id, first, second) = (format!("S-{id}"), id % 4, (id + 1 + id / 4 % 3) % 4);
    let create_leg = |index: u64| {
        let instrument = MONTHS[((id + index * (id % 3)) % 4) as usize];
        let quantity = [-20, -1, 1, 10].choose(random);
        json!({"instrument": instrument, "quantity": quantity, "price": random.random_range(68..73)})
    };
    let legs = Vec::from_iter((0..=id % 5 % 3).map(create_leg));
    let instrument = MONTHS.choose(random);
    match random.random_range(0..40) {
        0..12 => (
            "clear_legs",
            json!({"buyer": first, "seller": second, "trade_id": trade_id, "legs": legs, "buyer_order_id": id}),
        ),
        12..16 => (
            "cancel_trade",
            json!({"portfolio": first, "counterparty": second, "trade_id": trade_id}),
        ),
        16..20 => (
            "correct_legs",
            json!({"portfolio": first, "counterparty": second, "trade_id": trade_id, "legs": legs}),
        ),
        20..23 => ("reserve_legs", json!({"portfolio": first, "order_id": id, "legs": legs})),
        23..30 => ("get_trade", json!({"portfolio": first, "trade_id": trade_id})),
        30 => (
            "expire_instruments",
            json!({"prices": [{"instrument": instrument, "price": 71}], "confirm": true}),
        ),
        31..36 => (
            "list_instrument",
            json!({"instrument": instrument, "type": "future", "currency": "USD", "price": 70, "multiplier": 10, "risk_class": "FX"}),
        ),
        36..38 => ("get_instrument", json!({"instrument": instrument})),
        _ => ("get_positions", json!({"portfolio": first})),
    }
}

/// Calls `edit` with the header and the rows of the file `name`.
fn edit_rows(files: &TempDir, name: &str, edit: impl FnOnce(&mut String, &mut Vec<String>)) {
    let path = files.path().join(name);
    let text = std::fs::read_to_string(&path).unwrap();
    let mut rows = Vec::from_iter(text.lines().map(String::from));
    let mut header = rows.remove(0);
    edit(&mut header, &mut rows);
    rows.insert(0, header);
    std::fs::write(path, rows.join("\n") + "\n").unwrap();
}

fn shuffle_rows(files: &TempDir, random: &mut StdRng) {
    for name in ["portfolios", "positions", "closed_lots", "retained_trades", "prices", "scenarios"]
    {
        edit_rows(files, &format!("{name}.csv"), |_, rows| rows.shuffle(random));
    }
}

/// The lots of one close-out are in the order of their instruments' slots, and a later listing may get
/// another slot in an imported cluster.
fn sort_anonymous_lots(mut reply: Value) -> Value {
    let lots = reply["lots"].as_array_mut().map_or(&mut [][..], Vec::as_mut_slice);
    for run in
        lots.chunk_by_mut(|left, right| left["trade_id"].is_null() && right["trade_id"].is_null())
    {
        run.sort_by_key(|lot| lot["instrument"].to_string());
    }
    reply
}

#[test]
fn shuffled_export_answers_the_next_days_as_its_source() {
    let (mut removal_count, mut amendments) = (0, BTreeSet::new());
    for first_seed in (0..40).map(|index| index * 10_000) {
        let random = &mut StdRng::seed_from_u64(first_seed);
        let (mut source, mut source_id) = (create_book(), 0);
        let export_step = random.random_range(0..25 * DAY_STEP_COUNT);
        let run_step = |fixture: &mut Fixture, id: &mut u64, step| {
            let request = generate_step(first_seed, step, *id);
            run_request(fixture, request, id, first_seed + step).map(sort_anonymous_lots)
        };
        (0..export_step).for_each(|step| _ = run_step(&mut source, &mut source_id, step));
        // An export has no reservations.
        source.advance_time(Duration::from_secs(62));
        let files = export_files(&source);
        let expected_objects = import_copy(&source, &files).objects;
        shuffle_rows(&files, random);
        let mut copy = import_copy(&source, &files);
        assert!(copy.objects == expected_objects, "seed {first_seed}");
        let positions = std::fs::read_to_string(files.path().join("positions.csv")).unwrap();
        removal_count += usize::from(positions.contains("#removed"));

        let mut copy_id = u64::from(source.view_market().get_open_settlement().is_some());
        for step in export_step..export_step + 10 * DAY_STEP_COUNT {
            let Request { name, fields, .. } = generate_step(first_seed, step, 0);
            let expected = run_step(&mut source, &mut source_id, step);
            let actual = run_step(&mut copy, &mut copy_id, step);
            assert_eq!(actual, expected, "seed {first_seed}, step {step}: {name} {fields}");
            amendments.extend(expected.is_ok_and(|it| it["status"] == "applied").then_some(name));
        }
    }
    assert!(removal_count >= 10, "{removal_count} exports have a removed instrument");
    assert!(amendments.contains("correct_legs") && amendments.contains("cancel_trade"));
}

fn clear_legs(fixture: &mut Fixture, trade_id: &str, legs: &[(&str, i64, &str)]) {
    let format_leg = |&(instrument, quantity, price): &(&str, i64, &str)| json!({"instrument": instrument, "quantity": quantity, "price": price});
    let legs = Vec::from_iter(legs.iter().map(format_leg));
    let trade =
        json!({"buyer": 2, "seller": 3, "trade_id": trade_id, "legs": legs, "buyer_order_id": 1});
    assert_eq!(fixture.call(HOUSE, "clear_legs", trade)["status"], "applied");
}

fn expire_instruments(fixture: &mut Fixture, instruments: &[&str]) {
    let prices =
        Vec::from_iter(instruments.iter().map(|it| json!({"instrument": it, "price": 70})));
    fixture.call(HOUSE, "expire_instruments", json!({"prices": prices, "confirm": true}));
}

#[test]
fn shuffled_export_of_release_0_5_keeps_the_legs_of_its_trades() {
    let mut source = create_book();
    clear_legs(&mut source, "A", &[("ZNH7", 1, "110"), ("CLG7", -2, "72"), ("ZNH7", 3, "110.5")]);
    clear_legs(&mut source, "B", &[("CLG7", 1, "71")]);
    clear_legs(&mut source, "C", &[("CLG7", 4, "70.53"), ("ESH7", -1, "6012.25")]);
    let cancel_trades = |mut fixture: Fixture| {
        ["A", "C"].map(|trade_id| {
            let fields = json!({"portfolio": 2, "counterparty": 3, "trade_id": trade_id});
            let mut reply = fixture.call(HOUSE, "cancel_trade", fields);
            ["status", "margin", "counterparty_margin"].map(|field| reply[field].take())
        })
    };
    for seed in 0..20 {
        let files = export_files(&source);
        edit_rows(&files, "positions.csv", |header, _| *header = header.replace("sort_", "#"));
        shuffle_rows(&files, &mut StdRng::seed_from_u64(seed));
        assert_eq!(cancel_trades(import_copy(&source, &files)), cancel_trades(source.clone()));
    }
}

#[test]
fn export_during_a_settlement_has_no_net_position_in_an_expired_instrument() {
    let mut source = create_book();
    clear_legs(&mut source, "A", &[("CLG7", 5, "71")]);
    expire_instruments(&mut source, &["CLG7"]);
    source.call(HOUSE, "start_settlement", json!({}));
    source.call(HOUSE, "report_settlement", json!({"portfolio": 2, "settlement_id": 1}));
    edit_rows(&export_files(&source), "positions.csv", |_, rows| {
        let cells = rows.iter().filter_map(|row| row.split_once(",CLG7,")?.1.split(',').next());
        let quantities = Vec::from_iter(cells.map(|cell| cell.parse::<i64>().unwrap()));
        assert_eq!(quantities, [5, -5, -5, 5]);
    });
}

#[test]
fn export_without_instruments_imports() {
    let mut source = create_book();
    expire_instruments(&mut source, &["ESH7", "CLG7", "ZNH7", "6JH7"]);
    for settlement_id in 1..=8 {
        for step in TRADING_STEP_COUNT..DAY_STEP_COUNT {
            let id = settlement_id - u64::from(step == TRADING_STEP_COUNT);
            let Request { name, fields, .. } = generate_step(0, step, id);
            source.try_call(HOUSE, name, fields).ok();
        }
    }
    let mut copy = crate::copy_through_files(&source);
    assert_eq!(copy.call(HOUSE, "get_market", json!({}))["instrument_count"], 0);
    assert_eq!(copy.get_margin(0), source.get_margin(0));
}

#[test]
fn export_names_the_filled_orders_and_the_keys_that_it_omits() {
    let read_omissions = |files: TempDir| Omissions::read(files.path()).unwrap().unwrap();
    let mut source = create_book();
    let key = SecretKey::generate().public_key();
    let keys = vec![AdditionalKey { key, roles: None, is_read_only: true }];
    assert!(read_omissions(export_with_keys(&source, keys)).additional_keys);
    let none = Omissions {
        idempotency_keys: false,
        reservations: false,
        additional_keys: false,
        unusable_portfolios: false,
        tail_count: false,
    };
    assert_eq!(read_omissions(export_files(&source)), none);

    let order = json!({"portfolio": 2, "order_id": 1, "instrument": "CLG7", "quantity": 5});
    assert_eq!(source.call(HOUSE, "reserve_margin", order)["status"], "applied");
    clear_legs(&mut source, "A", &[("CLG7", 5, "71")]);
    assert_eq!(source.get_margin(2)["reserved"], "0.00");
    assert!(read_omissions(export_files(&source)).reservations);
}
