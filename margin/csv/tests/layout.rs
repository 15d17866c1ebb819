//! A file as people save it gives the same book as a clean one, or an error that names the cause.

mod common;

use std::fmt::Write;

use common::{Book, POSITIONS, import_files};
use proptest::prelude::*;
use selex_margin::{Lot, Portfolio};
use selex_testing::{create_config, generate_mutation};
use selex_types::ClientId;

fn import_positions(text: impl AsRef<[u8]>) -> Result<Book, String> {
    import_files(&[("positions.csv", text.as_ref())])
}

#[test]
fn unsorted_rows_are_grouped_in_file_order() {
    let portfolios = import_files(&[]).unwrap().portfolios;
    let lots = [(1, -5, 250), (0, 1_200, 100)].map(|(instrument, quantity, price)| Lot {
        instrument,
        quantity,
        price: price.into(),
        trade_id: None,
        kind: Default::default(),
        credit: None,
        leg_count: 1,
    });
    let expected = Portfolio::new(7.into(), ClientId(4711), 5_000.into());
    assert_eq!(portfolios["7"], Portfolio { lots: lots.into(), ..expected });
    assert_eq!(["8", "9"].map(|name| portfolios[name].lots.len()), [0, 1]);
}

#[test]
fn spreadsheet_forms_give_the_same_book() {
    let expected = import_files(&[]);
    let header = "Note,Qty,Instrument ID,Account";
    for text in [
        format!("\u{feff}{}", POSITIONS.replace('\n', "\r\n")),
        POSITIONS.replace('\n', "\r"),
        POSITIONS.replace(',', "\t"),
        POSITIONS.replace("-5", "(5)").replace("1200", "1\u{a0}200"),
        POSITIONS.replace("-5", "5-").replace("1200", "\"1,200\""),
        POSITIONS.replace("\n9,", "\nportfolio,instrument,quantity\n9.0,"),
        format!("{POSITIONS}Total,,\"1,198\""),
        format!("sep=;\nPositions, end of day;;\n;;\n{};;\n", POSITIONS.replace(',', ";")),
        format!("{header}\n\"a,\nb\",\u{2212}5,1, 7 \n,+3,0,\"9\"\n\n,1200.00,0,7,"),
        ",as_of,#side,status,portfolio,instrument,quantity\n\
         0,Jan 8,x,,7,1,-5\n1,Jan 8,y,,9,0,3\n2,Jan 8,z,,7,0,1200\n"
            .into(),
        "portfolio,instrument,B/S,quantity\n7,1,SELL,5\n9,0,b,3\n7,0,Long,1200\n".into(),
        "portfolio,instrument,side,quantity\n7,1,S,-5\n9,0,B,3\n7,0,B,1200\n".into(),
    ] {
        assert_eq!(import_positions(&text), expected, "{text:?}");
    }
    let utf16 = [0xfeff].into_iter().chain(POSITIONS.encode_utf16()).flat_map(u16::to_le_bytes);
    assert_eq!(import_positions(utf16.collect::<Vec<u8>>()), expected);
}

#[test]
fn decimal_mark_is_that_of_the_file() {
    let import_prices = |text: &str| {
        let book = import_files(&[("prices.csv", text.as_bytes())])?;
        Ok::<_, String>(book.market.instruments[0].price.to_string())
    };
    let header = "multiplier;instrument;price (EUR)";
    assert_eq!(import_prices(&format!("{header}\n1;0;1.250\n1;1;0,5\n")).unwrap(), "1250.00");
    assert_eq!(import_prices(&format!("{header}\n1;0;1.250\n1;1;0.5\n")).unwrap(), "1.25");
    let error = import_prices(&format!("{header}\n1;0;1.250\n1;1;5\n")).unwrap_err();
    assert!(error.contains("row 2: price is \"1.250\"; the separator may mark"), "{error}");
}

#[test]
fn error_names_the_file_the_row_and_the_cause() {
    for (row, cause) in [
        ("7,0,1.200", "quantity is \"1.200\"; expected an integer"),
        ("7,0,1.2E+15", "quantity is \"1.2E+15\"; a spreadsheet may have rounded it"),
        ("7,0,1.000", "quantity is \"1.000\"; the point may mark thousands"),
        ("7,0,12 5", "quantity is \"12 5\"; expected a number"),
        ("7,0,5%", "quantity is \"5%\"; expected a number without a unit"),
        ("7,0,", "quantity is empty; expected a number"),
        ("7,0,1,200", "the row has too many fields: 4, and the header has 3"),
        ("7,0", "the row is cut short: it has 2 fields, and the header has 3"),
        ("7,0,2000000000000", "quantity is 2000000000000"),
        ("7,2,1", "instrument is \"2\"; it has no row in prices.csv"),
        ("6,0,1", "portfolio is \"6\"; it has no row in portfolios.csv"),
        ("#REF!,0,1", "portfolio is \"#REF!\"; expected a name"),
        ("7,0,\"1\n7,0,2", "the row has an unclosed quote"),
        ("Total,,1200", "the totals row has quantity 1200, but the rows sum to 1198"),
    ] {
        for terminator in ["\n", "\r\n", "\r"] {
            let text = format!("{POSITIONS}\n{row}\n").replace('\n', terminator);
            let error = import_positions(text).unwrap_err();
            let expected = format!("the files have 1 error:\npositions.csv, row 6: {cause}");
            assert!(error.starts_with(&expected), "{error}");
        }
    }
}

#[test]
fn row_is_never_dropped_or_misread() {
    let header = "portfolio,instrument,quantity";
    for (text, expected) in [
        (String::new(), "no header row has portfolio, instrument, quantity;"),
        ("portfolio,instrument,quantity (000s)\n".into(), "no header row has quantity;"),
        (format!("{header},Qty\n"), "the header has quantity twice"),
        (format!("7,0,5\n{header}\n"), "row 1: \"7,0,5\" is above the header"),
        (format!("{}{header}\n", "7,0,5\n".repeat(60)), "the header must be above the data"),
        (format!("In thousands\n{POSITIONS}"), "may state a scale"),
        (format!("{header},status\n7,0,5,cancelled\n"), "the row's meaning: \"status\""),
        (format!("{header},date\n7,0,5,Jan 7\n7,0,5,Jan 8\n"), "row 3: the file has several dates"),
        (format!("{header},side\n7,0,-5,buy\n"), "side is \"buy\"; the quantity is negative"),
        (format!("{header},side\n7,0,5,S\n7,0,-5,S\n"), "some sales have a negative quantity"),
        (format!("{header},side\n7,0,5,\n"), "side is empty; expected buy, sell"),
        (format!("{header},trade_id\n7,0,5,1.23457E+15\n"), "a spreadsheet may have rounded it"),
        (format!("{header},trade_id\n7,0,5,9001\n7,1,6,\"9,001\"\n"), "have the trade_id 9001"),
    ] {
        let error = import_positions(text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn file_that_is_cut_within_its_last_row_is_rejected() {
    for rows in [
        "portfolio,instrument,quantity\n7,0,1\n7,0,500",
        "portfolio,instrument,quantity,price,trade_id\n7,0,1,99,T-01\n7,0,500,101,T-02",
        "portfolio,instrument,quantity\n\"7\",\"0\",\"1\"\n\"7\",\"0\",\"500\"",
    ] {
        assert!(import_positions(format!("{rows}\n")).is_ok());
        assert_eq!(import_positions(rows).is_ok(), rows.ends_with('"'), "{rows}");
        for length in rows.rfind('\n').unwrap() + 2..rows.len() {
            let error = import_positions(&rows[..length]).unwrap_err();
            assert!(error.contains("cut short") || error.contains("unclosed quote"), "{error}");
        }
    }
}

#[test]
fn file_of_several_chunks_keeps_the_order_the_row_numbers_and_the_total() {
    const ROW_COUNT: i64 = 100_000;
    let padding = "x".repeat(100);
    for (note, lines_per_row) in [(padding.clone(), 1), (format!("\"\r\n{padding}\""), 2)] {
        let mut text = String::from("portfolio,instrument,quantity,note\r\n");
        for quantity in 1..=ROW_COUNT {
            write!(text, "{},0,{quantity},{note}\r\n", 7 + quantity % 2).unwrap();
        }
        let total = ROW_COUNT * (ROW_COUNT + 1) / 2;
        let lots =
            &import_positions(format!("{text}Total,,{total},")).unwrap().portfolios["8"].lots;
        assert!(lots.iter().map(|lot| lot.quantity).eq((1..=ROW_COUNT).step_by(2)));

        let error = import_positions(text.replace(",0,", ",5,") + "7,0,x,\n").unwrap_err();
        let row = ROW_COUNT * lines_per_row + 2;
        let end =
            format!("and 99995 more of this kind\npositions.csv, row {row}: quantity is \"x\"");
        assert!(error.contains(&end) && error.lines().count() == 8, "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, ..create_config() })]

    #[test]
    fn mutated_file_is_imported_or_rejected_by_name(mutation in generate_mutation()) {
        for (name, text) in [
            ("positions.csv", "portfolio;instrument;quantity\r\n7;1;(5)\r\n9;0;\"1,200,000.00\""),
            ("portfolios.csv", "portfolio,owner,collateral\n9,GSI,$0.5\n7,4711,5 000\n"),
            ("prices.csv", "\u{feff}instrument,price,multiplier,ccy\n1,2.5e1,3,EUR\n0,100,1,EUR\n"),
            ("clients.csv", "client,name,roles,weight,object_quota\n100,'firm,1,1,10\n"),
        ] {
            if let Err(error) = import_files(&[(name, &mutation.apply_to(text.as_bytes()))]) {
                prop_assert!(error.contains(".csv") || error.contains("currency"), "{error}");
            }
        }
    }
}
