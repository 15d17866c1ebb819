//! Predictions of writes, and the subtotals that keep a trade's cost from growing.

use selex_margin::limits::*;
use selex_margin::*;
use selex_service::{ObjectId, Revision};
use serde_json::{Value, json};

use crate::fixture::*;

const PORTFOLIO: ObjectId = ObjectId(1);

fn create_funded() -> Fixture {
    let mut fixture = Fixture::with_empty_portfolios();
    fixture.set_lots(MAX_COLLATERAL, vec![create_lot(0, 5, 100, Some(parse("imported")))]);
    fixture
}

fn create_trade(number: u64) -> Value {
    json!({
        "portfolio": 1, "trade_id": number, "instrument": number % 3,
        "quantity": ([7, -3, 2, -5][number as usize % 4]), "price": 100 - i32::from(number.is_multiple_of(4))
    })
}

fn encode_operation(name: &str, mut fields: Value) -> Vec<u8> {
    fields["operation"] = name.into();
    serde_json::from_value::<Operation>(fields).unwrap().encode().into()
}

fn book_trades(fixture: &mut Fixture, numbers: std::ops::Range<u64>) {
    for number in numbers {
        let reply =
            fixture.execute_payload(FIRM, &encode_operation("book_trade", create_trade(number)));
        assert_eq!(reply.unwrap().body.get_status(), Some(Status::Applied));
    }
}

#[test]
fn prediction_equals_the_writes_of_each_operation_that_applies() {
    let mut fixture = create_funded();
    let order = json!({"portfolio": 1, "order_id": "A", "instrument": 0, "quantity": 9, "duration_ms": 1000});
    let mut fill = create_trade(1 << 40);
    (fill["order_id"], fill["instrument"]) = ("A".into(), 0.into());
    let cleared = json!({"buyer": 1, "seller": 2, "trade_id": "B", "instrument": 1, "quantity": 2, "price": 101});
    let mut operations = vec![
        ("reserve_margin", order),
        ("book_trade", fill),
        ("release_margin", json!({"portfolio": 1, "order_id": "A"})),
        ("clear_trade", cleared),
        (
            "transfer_position",
            json!({"source": 1, "destination": 2, "instrument": 0, "quantity": 2}),
        ),
        ("adjust_collateral", json!({"portfolio": 1, "amount": -50})),
    ];
    // These write several subtotals.
    operations.extend((0..3000).map(|number| ("book_trade", create_trade(number))));
    for (name, fields) in operations {
        let payload = encode_operation(name, fields);
        let prediction = fixture.predict_outputs(HOUSE, &payload).unwrap();
        let reply = fixture.execute_payload(HOUSE, &payload).unwrap();
        assert_eq!(reply.body.get_status(), Some(Status::Applied), "{name}");
        assert!(!prediction.is_empty());
        assert!(prediction.iter().all(|(id, object)| fixture.objects[id] == *object), "{name}");
    }
}

#[test]
fn prediction_assumes_that_a_trade_has_its_margin() {
    let mut fixture = Fixture::with_empty_portfolios();
    let mut trade = create_trade(1);
    trade["quantity"] = 1_000_000.into();
    let prediction = fixture.predict_outputs(FIRM, &encode_operation("book_trade", trade.clone()));
    assert_eq!(fixture.call(FIRM, "book_trade", trade)["status"], "insufficient_margin");
    assert_ne!(prediction.unwrap(), [(PORTFOLIO, fixture.objects[&PORTFOLIO].clone())]);
}

#[test]
fn subtotals_change_no_reply() {
    let mut fixtures = [create_funded(), create_funded()];
    fixtures[0].revision = Revision::R3;
    for round in 0..4 {
        let [without, with] = fixtures.each_mut().map(|fixture| {
            book_trades(fixture, round * 1500..(round + 1) * 1500);
            fixture.set_price(1, 101 - round % 2);
            let cancelled = json!({"portfolio": 1, "trade_id": round * 1500 + 9});
            let mut replies = vec![
                fixture.call(HOUSE, "cancel_trade", cancelled),
                fixture.call(
                    HOUSE,
                    "get_positions",
                    json!({"portfolio": 1, "offset": 1000, "limit": 2000}),
                ),
                fixture.call(FIRM, "book_trade", create_trade(1200)),
                fixture.book_with_id("imported", 5, 100),
                fixture.settle_portfolio(1),
            ];
            if round == 1 {
                replies.push(fixture.call(
                    HOUSE,
                    "close_out",
                    json!({"portfolio": 1, "destination": 2}),
                ));
            }
            replies.extend([1, 2].map(|portfolio| fixture.get_margin(portfolio)));
            // It is a hash of the portfolio's bytes.
            replies
                .iter_mut()
                .filter_map(Value::as_object_mut)
                .for_each(|it| _ = it.remove("work_result"));
            (replies, fixture.list_portfolios())
        });
        assert_eq!(without, with, "round {round}");
    }
    assert!(fixtures[0].objects[&PORTFOLIO].len() < fixtures[1].objects[&PORTFOLIO].len());
}

#[test]
fn trade_does_not_read_the_lots_before_the_latest_subtotal() {
    let mut fixture = create_funded();
    book_trades(&mut fixture, 0..5000);
    // A scan would count these records as lots of an enormous quantity, with the next trade's identifier.
    let mut bytes = fixture.objects[&PORTFOLIO].to_vec();
    for record in &mut bytes.as_chunks_mut::<32>().0[1100..4000] {
        *record = [0; 32];
        record[4] = 1;
        record[8..16].copy_from_slice(&MAX_QUANTITY.to_le_bytes());
        record[24..].copy_from_slice(&5000u64.to_le_bytes());
    }
    let mut overwritten = fixture.clone();
    overwritten.objects.insert(PORTFOLIO, selex_service::Object::from_bytes(bytes.into()).unwrap());
    let [expected, actual] = [fixture, overwritten].map(|mut fixture| {
        let mut reply = fixture.call(FIRM, "book_trade", create_trade(5000));
        [reply["status"].take(), reply["margin"].take()]
    });
    assert_eq!(actual, expected);
}

#[test]
fn lot_identifies_its_trade_after_the_table_has_expired_it_and_after_netting() {
    let mut fixture = create_funded();
    let mut trade_count = 0;
    // The last round nets the portfolio, which spares the lots of the round before it.
    for added_count in [3000, NETTING_RECORD_COUNT as u64 * 4 / 5 - 12_000, 3000, 12_000] {
        let byte_count = fixture.objects[&PORTFOLIO].len();
        fixture.advance_time(TRADE_RETENTION * 3 / 5);
        book_trades(&mut fixture, trade_count..trade_count + added_count);
        trade_count += added_count;
        assert_eq!(fixture.objects[&PORTFOLIO].len() < byte_count, added_count == 12_000);
        for number in (trade_count.saturating_sub(30_000)..trade_count).step_by(499) {
            let reply = fixture.call(FIRM, "book_trade", create_trade(number));
            assert_eq!(reply["status"], "duplicate_trade", "trade {number} of {trade_count}");
        }
    }
}
