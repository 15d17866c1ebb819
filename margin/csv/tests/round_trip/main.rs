//! A cluster that imports an export answers as its source does.

mod clearing_days;
#[path = "../common/mod.rs"]
mod common;
#[allow(dead_code)]
#[path = "../../../service/tests/service/fixture.rs"]
mod fixture;
#[path = "../../../service/tests/service/requests.rs"]
mod requests;

use std::time::Duration;

use fixture::{FIRM, Fixture, HOUSE};
use requests::{Request, create_book, generate_request};
use selex_margin::{MARKET_OBJECT, create_firm_template};
use selex_margin_csv::Exporter;
use selex_service::TableLoss;
use selex_types::{
    AdditionalKey, ClientRecord, ControlState, ExecutionMode, Height, Membership, ObjectEntry,
    Parameters, Revision, SecretKey, Sequence, Session, SessionId, Snapshot, Timestamp,
};
use serde_json::{Value, json};
use tempfile::TempDir;

fn export_files(source: &Fixture) -> TempDir {
    export_with_keys(source, Vec::new())
}

fn export_with_keys(source: &Fixture, additional_keys: Vec<AdditionalKey>) -> TempDir {
    let parameters = Parameters::new(ExecutionMode::Selective, 1, Default::default());
    let membership = Membership { epoch: 0, first_height: Height(0), members: Vec::new() };
    let mut control = ControlState::new(parameters, membership);
    control.rules.revision = source.revision;
    if source.revision >= Revision::R2 {
        control.rules.running_time = source.running_time;
    }
    let profile =
        create_firm_template(FIRM.client).into_profile(SecretKey::generate().public_key());
    let mut firm = ClientRecord { additional_keys, ..ClientRecord::new(profile) };
    firm.sessions.get_or_insert_with(SessionId(1), Session::default).last_used = source.time;
    let snapshot = Snapshot::create_genesis(control, Sequence(0), [(FIRM.client, firm)], []);
    let objects = source.objects.iter().filter(|(id, _)| Exporter::needs_object(**id));
    let objects = objects.map(|(&id, it)| (ObjectEntry::new(id, Sequence(0), it), it.clone()));
    let (directory, market) = (tempfile::tempdir().unwrap(), &source.objects[&MARKET_OBJECT]);
    let mut exporter = Exporter::create(directory.path(), &snapshot, market, None).unwrap();
    exporter.write_objects(&objects.collect::<Vec<_>>()).unwrap();
    exporter.finish().unwrap();
    directory
}

fn copy_through_files(source: &Fixture) -> Fixture {
    import_copy(source, &export_files(source))
}

fn import_copy(source: &Fixture, files: &TempDir) -> Fixture {
    let mut copy = source.clone();
    copy.objects = common::import_directory(files.path()).unwrap().objects;
    copy.running_time = Timestamp(0);
    copy
}

/// Returns the outcome without the fields that are new in an imported cluster.
fn run_step(fixture: &mut Fixture, settlement_id: &mut u64, seed: u64) -> Result<Value, String> {
    run_request(
        fixture,
        generate_request(seed, Revision::CURRENT, *settlement_id),
        settlement_id,
        seed,
    )
}

fn run_request(
    fixture: &mut Fixture,
    Request { caller, name, mut fields }: Request,
    settlement_id: &mut u64,
    seed: u64,
) -> Result<Value, String> {
    fixture.advance_time(Duration::from_secs(if seed.is_multiple_of(97) { 25 * 3_600 } else { 1 }));
    // The error for the next identifier names the open one, which an import renumbers.
    if name == "start_settlement" && fixture.view_market().get_open_settlement().is_some() {
        fields = json!({});
    }
    let mut reply = fixture.try_call(caller, name, fields)?;
    *settlement_id += u64::from(name == "start_settlement" && reply["status"] == "applied");
    // The import has stored the open settlement, so a report of 0 has nothing left to apply.
    let status = (name == "report_settlement").then_some("status");
    for field in ["running_time", "settlement_id", "work_result"].into_iter().chain(status) {
        reply[field].take();
    }
    Ok(reply)
}

#[test]
fn imported_export_answers_random_requests_as_its_source() {
    for first_seed in (0..100).map(|index| index * 1_000) {
        let (mut source, mut source_id) = (create_book(), 0);
        for seed in first_seed..first_seed + 300 {
            run_step(&mut source, &mut source_id, seed).ok();
        }
        // An export has no reservations.
        source.advance_time(Duration::from_secs(60));
        let mut copy = copy_through_files(&source);
        let mut copy_id = u64::from(source.view_market().get_open_settlement().is_some());
        for seed in first_seed + 300..first_seed + 600 {
            let Request { name, fields, .. } = generate_request(seed, Revision::CURRENT, 0);
            if copy_id > 0 || !["report_settlement", "finish_settlement"].contains(&name) {
                let expected = run_step(&mut source, &mut source_id, seed);
                assert_eq!(
                    run_step(&mut copy, &mut copy_id, seed),
                    expected,
                    "{seed}: {name} {fields}"
                );
            }
        }
    }
}

#[test]
fn many_imported_lots_net_and_keep_their_identifiers() {
    let rows: String =
        (0..115_000).map(|index| format!("1,0,1,100,T20270108-{index:06}\n")).collect();
    let book = common::import_files(&[
        ("portfolios.csv", b"portfolio,owner,collateral\n1,100,1000000000\n2,100,0\n"),
        (
            "positions.csv",
            format!("portfolio,instrument,quantity,price,trade_id\n{rows}").as_bytes(),
        ),
    ]);
    let mut imported = Fixture::from_objects(book.unwrap().objects, 2);
    imported.running_time = Timestamp(0);
    let mut closed = imported.clone();
    closed.call(HOUSE, "close_out", json!({"portfolio": 1, "destination": 2}));
    for mut fixture in [imported, copy_through_files(&closed), closed] {
        assert_eq!(fixture.book_trade(FIRM, 1, (0, 1, 100)), "applied");
        assert_eq!(fixture.book_with_id("T20270108-000000", 1, 100), "duplicate_trade");
    }
}

#[test]
fn retention_of_an_upgraded_state_counts_from_its_last_request() {
    let mut source = Fixture::with_empty_portfolios();
    source.revision = Revision::R1;
    source.book_with_id(1, 1, 100);
    source.advance_time(Duration::from_secs(3_600));
    let text = std::fs::read_to_string(export_files(&source).path().join("retained_trades.csv"));
    // A table rounds an expiry up to the next minute.
    assert!(text.as_ref().unwrap().ends_with(&format!(",{}\n", 23 * 3_600 + 60)), "{text:?}");
}

#[test]
fn trade_of_an_omitted_table_is_not_booked_again_after_an_export() {
    for has_later_entry in [false, true] {
        let mut source = Fixture::with_empty_portfolios();
        source.book_with_id(1, 1, 100);
        let (root, time) = (source.list_trade_tables()[0], source.running_time);
        if has_later_entry {
            source.table_node_bytes = 1;
            source.book_with_id(2, 1, 100);
        }
        source.set_lots(1_000, Vec::new());
        let loss = TableLoss { sequence: Sequence(1), time, key_expiry: time };
        source.objects.insert(root, loss.create_object(root));

        let mut copy = copy_through_files(&copy_through_files(&source));
        let trade =
            json!({"portfolio": 1, "trade_id": 1, "instrument": 0, "quantity": 1, "price": 100});
        copy.assert_error(FIRM, "book_trade", trade, "trade 1 may be booked already");
        assert_eq!(copy.list_retained_trades().len(), usize::from(has_later_entry));
        assert_eq!(copy.book_trade(FIRM, 2, (0, 1, 100)), "applied");
        source.advance_time(Duration::from_hours(25));
        assert_eq!(copy_through_files(&source).book_with_id(1, 1, 100), "applied");
    }
}
