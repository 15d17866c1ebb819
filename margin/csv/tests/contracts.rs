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

#[test]
fn cleared_lots_without_a_trade_id_must_offset_each_other() {
    let import_sides = |others: &str| {
        let header = "portfolio,instrument,quantity,price,lot_kind,counterparty";
        import_file("positions.csv", &format!("{header}\n7,0,5,100,cleared,9\n{others}\n"))
    };
    import_sides("9,0,-5,100,cleared,7").unwrap();
    import_sides("9,0,-2,100,cleared,7\n9,0,-3,100,cleared,7").unwrap();
    for others in ["9,0,5,100,cleared,7", "9,0,-5,101,cleared,7", "7,0,-5,100,cleared,9", ""] {
        assert_error(import_sides(others), "the cleared trade without a trade_id has no");
    }
}

#[test]
fn descriptive_column_that_identifies_the_instrument_is_compared() {
    let identifiers = ["security_isin", "Instrument ISIN", "underlying_isin", "contract_exchange"];
    let names = ["exchange_name", "product_name", "security_description", "issuer_short_name"];
    for column in [identifiers, names].concat() {
        import_terms(&["note", ""], &[column, "A", "a", ""]).unwrap();
        let result = import_terms(&["note", ""], &[column, "A", "B"]);
        assert_error(result, &format!("{column} is \"B\"; the instrument has A"));
    }
    for (instrument, position) in
        [("isin", "security_isin"), ("underlying_isin", "Underlying ISIN")]
    {
        assert_error(import_terms(&[instrument, "A"], &[position, "B"]), "the instrument has A");
    }
    import_terms(&["isin,product_name", "A,A"], &["underlying_isin,product_name", "B,B"]).unwrap();
    for column in
        ["#security_isin", "exchange_timestamp", "execution_venue", "contract_note", "short_name"]
    {
        import_terms(&["note", ""], &[column, "A", "B"]).unwrap();
    }
}

#[test]
fn empty_term_beside_a_stated_one_marks_another_contract() {
    for [column, value] in [["strike", "6000"], ["put_call", "C"], ["expiry", "2035-11-23"]] {
        for positions in [[column, "", value], [column, value, ""]] {
            assert_error(import_terms(&[column, value], &positions), "a position in X has no");
        }
        import_terms(&[column, value], &[column, "", ""]).unwrap();
    }
    assert_error(import_terms(&["type", "call"], &["put_call", "0"]), "may mean a put");
    assert_error(import_terms(&["type", "future"], &["put_call", "", "0"]), "may mean a put");
    assert_error(import_terms(&["type", "call"], &["put_call", "C", "XX"]), "has no strike");
}

#[test]
fn placeholder_states_nothing() {
    for text in ["N/A", "NULL", "#N/A", "-", "XX", "0", "FUT", "N", "None", "F"] {
        let book = import_terms(&["put_call", text], &["put_call", text]).unwrap();
        assert!(!book.market.instruments[0].terms.is_option);
    }
    for text in ["N/A", "NULL", "-"] {
        import_terms(&["isin", "US111"], &["isin,security_isin", &format!("{text},{text}")])
            .unwrap();
        let rows = ["7", "8", "9"].map(|name| format!("{name},100,0,{text},{text}\n")).concat();
        let header = "portfolio,owner,collateral,unrealized_profit,equity";
        import_file("portfolios.csv", &format!("{header}\n{rows}")).unwrap();
    }
    import_file("positions.csv", "portfolio,instrument,quantity,put_call\n7,0,1,").unwrap();
}

#[test]
fn code_0_that_only_some_instruments_have_is_refused_unless_a_type_or_a_strike_explains_it() {
    let import_codes = |[listed, held]: [[&str; 3]; 2]| {
        let prices =
            format!("instrument,price,{}\n0,100,{}\n1,250,{}\n", listed[0], listed[1], listed[2]);
        let positions = format!(
            "portfolio,instrument,quantity,{}\n7,0,3,{}\n7,1,-5,{}\n",
            held[0], held[1], held[2]
        );
        import_files(&[("prices.csv", prices.as_bytes()), ("positions.csv", positions.as_bytes())])
    };
    let (none, codes, fillers) = (["note", "", ""], ["put_call", "", "0"], ["put_call", "0", "0"]);
    for files in [
        [codes, none],
        [none, codes],
        [fillers, codes],
        [["put_call", "N/A", "0"], none],
        [["put_call", "", "00"], none],
    ] {
        assert_error(import_codes(files), "1 has a put_call of 0, unlike 0");
    }
    let strikes = ["strike,put_call", ",", "0,0"];
    let types = ["type,multiplier", "stock,1", "future,1"];
    for files in [[strikes, codes], [none, strikes], [types, codes]] {
        assert!(!import_codes(files).unwrap().warnings.contains("put_call"), "{files:?}");
    }
    assert!(import_codes([fillers, fillers]).unwrap().warnings.contains("if 0 means a put"));
}

/// A book of only puts has the same bytes as one of only futures with a filler, which must import.
/// See journal/bugs/margin3-9-placeholders-refused.md.
#[test]
#[should_panic(expected = "the put imports as a future")]
fn put_that_only_the_code_0_of_fix_marks_is_an_option_or_is_refused() {
    for text in ["P", "0"] {
        let result = import_terms(&["put_call", text], &["put_call", text]);
        let is_future = result.is_ok_and(|book| !book.market.instruments[0].terms.is_option);
        assert!(!is_future, "with put_call {text}, the put imports as a future");
    }
}

#[test]
fn new_book_has_an_expired_instrument_only_after_its_expiry() {
    for expiry in ["2135-12-21", ""] {
        let result = import_terms(&["is_expired,expiry", &format!("true,{expiry}")], &["note", ""]);
        assert_error(result, "no expiry has passed");
    }
    let book = import_terms(&["is_expired,expiry", "true,2020-12-21"], &["note", ""]).unwrap();
    assert!(book.warnings.contains("X has expired"), "{}", book.warnings);
}
