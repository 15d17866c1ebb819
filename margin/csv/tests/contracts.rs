//! The columns that say what an instrument or a trade is.

mod common;

use common::*;

/// Imports the instrument `X` with an array. Each argument is the names of further columns, and then
/// their values in each row.
fn import_terms(instrument: &[&str], positions: &[&str]) -> Result<Book, String> {
    let prices =
        format!("instrument,price,multiplier,{}\nX,100,1,{}\n", instrument[0], instrument[1]);
    let rows =
        (1..).zip(&positions[1..]).map(|(quantity, terms)| format!("7,X,{quantity},{terms}\n"));
    let positions =
        format!("portfolio,instrument,quantity,{}\n{}", positions[0], String::from_iter(rows));
    import_files(&[
        ("prices.csv", prices.as_bytes()),
        ("positions.csv", positions.as_bytes()),
        ("risk_arrays.csv", b"instrument,profit_1,profit_2\nX,-50,90\n"),
    ])
}

#[test]
fn put_call_marks_an_option() {
    for instrument in [["put_call", "P"], ["put_call,strike", "Call,0"], ["PutCall", "CE"]] {
        let book = import_terms(&instrument, &["note", ""]).unwrap();
        assert!(book.market.instruments[0].terms.is_option, "{instrument:?}");
    }
    let prices = "instrument,price,put_call\n0,100,\n1,250,P\n";
    assert_error(import_file("prices.csv", prices), "option 1 needs a row");
    for (instrument, expected) in [
        (["type,put_call", "FUT,P"], "that marks an option, and the type says otherwise"),
        (["type,put_call", "call,P"], "the type says otherwise"),
        (["put_call", "1"], "expected put or call"),
    ] {
        assert_error(import_terms(&instrument, &["note", ""]), expected);
    }
    assert_error(import_terms(&["type", "future"], &["put_call", "P"]), "whether it is an option");
}

#[test]
fn position_in_another_contract_of_the_same_symbol_is_refused() {
    for (column, first, second) in [
        ("type", "call", "put"),
        ("type", "future", "stock"),
        ("type", "fwd", "fut"),
        ("strike", "6200", "7000"),
        ("put_call", "C", "P"),
        ("underlying", "ESZ35", "ESH36"),
        ("isin", "DE000C6EV0A8", "DE000C6EV0B6"),
        ("exchange", "NYMEX", "IFEU"),
    ] {
        let expected = format!("{column} is \"{second}\"; the instrument has");
        import_terms(&[column, first], &[column, first]).unwrap();
        assert_error(import_terms(&[column, first], &[column, second]), &expected);
        // The positions must also agree on what the instrument's row does not state.
        let is_option = ["call", "6200", "C"].contains(&first);
        let instrument = ["type", if is_option { "option" } else { "linear" }];
        assert_error(import_terms(&instrument, &[column, first, second]), &expected);
    }
    assert_error(import_terms(&["type", "call"], &["put_call", "P"]), "the instrument has call");
    let codes = ["type,put_call", "option,0", "option,1"];
    assert_error(import_terms(&["type", "option"], &codes), "the instrument has 0");
}

#[test]
fn same_terms_in_another_notation_are_accepted() {
    for (instrument, positions) in [
        (["type,strike", "call,6200"], ["type,strike,put_call", "OPT,6200.00,C", "Call,,"]),
        (["type,put_call", "FUT,XX"], ["type,strike,put_call", "future,0,-", "linear,,F"]),
        (["type", "stock"], ["type", "equity", "STK"]),
        (["expiry", "2035-11-23"], ["expiry", "23-Nov-35", "20351123"]),
    ] {
        import_terms(&instrument, &positions).unwrap();
    }
    let positions = ["expiry", "23-Nov-35", "24-Nov-35"];
    assert_error(import_terms(&["expiry", "2035-11-23"], &positions), "no such expiry");
}

#[test]
fn cleared_trade_needs_two_opposite_sides() {
    let import_sides = |second: &str| {
        let header = "portfolio,instrument,quantity,price,trade_id,lot_kind,counterparty";
        import_file("positions.csv", &format!("{header}\n7,0,5,100,T-1,cleared,9\n{second}\n"))
    };
    import_sides("9,0,-5,100,T-1,cleared,7").unwrap();
    for second in [
        "9,0,5,100,T-1,cleared,7",
        "9,0,-4,100,T-1,cleared,7",
        "9,0,-5,101,T-1,cleared,7",
        "9,1,-5,250,T-1,cleared,7",
        "9,0,-5,100,T-2,cleared,7",
        "9,0,-5,100,T-1,cleared,8",
        "9,0,-5,100,T-1,booked,",
        "",
    ] {
        assert_error(import_sides(second), "the counterparty of the cleared trade T-1 has no");
    }
}
