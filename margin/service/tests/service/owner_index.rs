//! The listing of an owner's portfolios.

use selex_margin::*;
use serde_json::{Value, json};

use crate::fixture::*;

fn create_fixture() -> Fixture {
    Fixture::new(&create_market(vec![create_class("A", 100)], &[(100, 0)]))
}

/// Returns the names of all pages, sorted, and the number of pages.
fn list_names(fixture: &mut Fixture, limit: u32) -> (Vec<Name>, usize) {
    let (mut names, mut cursor, mut page_count) = (Vec::<Name>::new(), json!(0), 0);
    while !cursor.is_null() {
        let fields = json!({"owner": 100, "cursor": cursor, "limit": limit});
        let mut reply = fixture.call(FIRM, "list_portfolios", fields);
        names.extend(serde_json::from_value::<Vec<_>>(reply["portfolios"].take()).unwrap());
        (cursor, page_count) = (reply["next_cursor"].take(), page_count + 1);
    }
    names.sort();
    (names, page_count)
}

#[test]
fn pages_have_each_portfolio_once_within_both_limits() {
    let mut fixture = create_fixture();
    let mut names = Vec::from_iter((0..130_000).map(|index| parse(&format!("P{index:063}"))));
    let shards = encode_owner_index(FIRM.client, &Vec::from_iter(&names)).unwrap();
    assert_eq!(shards.len(), 3);
    fixture.objects.extend(shards);
    fixture.objects.insert(COMPLETION_MARKER, create_completion_marker());
    for number in 0..40 {
        fixture.call(FIRM, "open_portfolio", json!({"portfolio": number, "owner": 100}));
        fixture.call(OTHER_FIRM, "open_portfolio", json!({"portfolio": 40 + number, "owner": 101}));
        names.push(Name::Number(number));
    }
    names.sort();
    assert!(list_names(&mut fixture, 400) == (names.clone(), 326));
    assert!(list_names(&mut fixture, 10_000) == (names, 130));
    fixture.assert_error(OTHER_FIRM, "list_portfolios", json!({"owner": 100}), "clearing_house");
    for cursor in [1, 65 * 60_000, 16 << 24, u32::MAX] {
        let fields = json!({"owner": 100, "cursor": cursor});
        fixture.assert_error(FIRM, "list_portfolios", fields, "not a next_cursor");
    }
}

#[test]
fn earlier_book_is_listed_only_once_its_index_is_complete() {
    let mut fixture = create_fixture();
    fixture.call(FIRM, "open_portfolio", json!({"portfolio": "NEW", "owner": 100}));
    let create_fields =
        |names: Value, is_last| json!({"owner": 100, "portfolios": names, "is_last": is_last});
    fixture.assert_error(
        FIRM,
        "index_portfolios",
        create_fields(json!([]), true),
        "clearing_house",
    );
    fixture.call(HOUSE, "index_portfolios", create_fields(json!([7, "NEW", "OLD", 7]), false));
    fixture.assert_error(FIRM, "list_portfolios", json!({"owner": 100}), "index-portfolios");
    fixture.call(HOUSE, "index_portfolios", create_fields(json!(["OLD"]), true));
    let reply = fixture.call(HOUSE, "index_portfolios", create_fields(json!(["LATE"]), true));
    assert_eq!(reply["status"], "unchanged");
    assert_eq!(list_names(&mut fixture, 1), (["7", "NEW", "OLD"].map(parse).into(), 3));
}
