//! Imports files as people save them. The command's tests cover the round trip through a cluster.

mod common;

use std::collections::BTreeMap;
use std::fmt::Write;

use common::{POSITIONS, import_files};
use proptest::prelude::*;
use selex_margin::{Lot, Portfolio, PortfolioSummary};
use selex_testing::{create_config, generate_mutation};
use selex_types::ClientId;

fn import_positions(text: impl AsRef<[u8]>) -> Result<BTreeMap<u64, Portfolio>, String> {
    import_files(&[("positions.csv", text.as_ref())])
}

#[test]
fn unsorted_rows_are_grouped_in_file_order() {
    let portfolios = import_files(&[]).unwrap();
    let lots = [(1, -5, 250), (0, 1_200, 100)].map(|(instrument, quantity, price)| Lot {
        instrument,
        quantity,
        price,
        trade_id: None,
    });
    let summary = PortfolioSummary { owner: ClientId(4711), collateral: 5_000 };
    assert_eq!(portfolios[&7], Portfolio { summary, lots: lots.into() });
    assert_eq!([8, 9].map(|id| portfolios[&id].lots.len()), [0, 1]);
}

#[test]
fn spreadsheet_forms_give_the_same_state() {
    let expected = import_files(&[]);
    let header = "Note,Quantity,Instrument ID,Portfolio-ID";
    for text in [
        format!("\u{feff}{}", POSITIONS.replace('\n', "\r\n")),
        POSITIONS.replace('\n', "\r"),
        POSITIONS.replace(',', "\t"),
        POSITIONS.replace("-5", "(5)").replace("1200", "1\u{a0}200"),
        POSITIONS.replace("-5", "5-").replace("1200", "\"0,001,200.00\""),
        format!("sep=;\nPositions, end of day;;\n;;\n{};;\n", POSITIONS.replace(',', ";")),
        format!("{header}\n\"a,\nb\",\u{2212}5,1, 7 \n,+3,0,\"9\"\n\n,1200.00,0,7,"),
    ] {
        assert_eq!(import_positions(&text), expected, "{text:?}");
    }
    let utf16 = [0xfeff].into_iter().chain(POSITIONS.encode_utf16()).flat_map(u16::to_le_bytes);
    assert_eq!(import_positions(utf16.collect::<Vec<u8>>()), expected);
}

#[test]
fn error_names_the_file_the_row_and_the_cause() {
    for (row, cause) in [
        ("7,0,1.200", "quantity is \"1.200\"; expected an integer without"),
        ("7,0,1.2E+15", "quantity is \"1.2E+15\"; expected an integer without"),
        ("7,0,1.000", "quantity is \"1.000\"; expected an integer without"),
        ("7,0,12 5", "quantity is \"12 5\"; expected an integer without"),
        ("7,0,1,200", "the row has 4 fields; the header has 3"),
        ("7,0,0", "quantity must not be 0"),
        ("7,0", "quantity is empty"),
        ("7,2,1", "instrument is \"2\"; it has no price"),
        ("-7,0,1", "portfolio is \"-7\"; it is out of range"),
        ("6,0,1", "portfolio is \"6\"; portfolios.csv does not have it"),
        ("7,0,\"1\n7,0,2", "the row has an unclosed quote"),
    ] {
        for terminator in ["\n", "\r\n", "\r"] {
            let text = format!("{POSITIONS}\n{row}\n").replace('\n', terminator);
            let error = import_positions(text).unwrap_err();
            assert!(error.starts_with(&format!("positions.csv, row 6: {cause}")), "{error}");
        }
    }
}

#[test]
fn inconsistent_files_are_rejected() {
    let shock_names: String = (1..=16).map(|index| format!(",shock_{index}")).collect();
    let scenarios = format!("risk_class{shock_names}\n3{}\n", ",100".repeat(16));
    for (name, text, expected) in [
        ("positions.csv", "", "no header row has portfolio, instrument, quantity;"),
        ("positions.csv", "portfolio,instrument,amount\n", "no header row has quantity;"),
        ("prices.csv", "instrument,price,Price\n", "the header has price twice"),
        ("prices.csv", "instrument,price\n1,5\n", "instrument 0 has no row"),
        ("prices.csv", "instrument,price\n0,5\n0,5\n", "row 3: instrument is \"0\"; an earlier"),
        ("portfolios.csv", "portfolio,owner,collateral\n7,2,0\n", "row 2: owner is \"2\";"),
        ("portfolios.csv", "portfolio,owner,collateral\n7,100,-1\n", "row 2: collateral is -1"),
        ("scenarios.csv", &scenarios, "prices.csv, row 2: risk_class is empty"),
    ] {
        let error = import_files(&[(name, text.as_bytes())]).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn file_of_several_chunks_keeps_the_order_and_the_row_numbers() {
    const ROW_COUNT: i64 = 100_000;
    let padding = "x".repeat(100);
    for (note, lines_per_row) in [(padding.clone(), 1), (format!("\"\r\n{padding}\""), 2)] {
        let mut text = String::from("portfolio,instrument,quantity,note\r\n");
        for quantity in 1..=ROW_COUNT {
            write!(text, "{},0,{quantity},{note}\r\n", 7 + quantity % 2).unwrap();
        }
        let lots = &import_positions(&text).unwrap()[&8].lots;
        assert!(lots.iter().map(|lot| lot.quantity).eq((1..=ROW_COUNT).step_by(2)));

        let error = import_positions(text + "7,0,0").unwrap_err();
        let row = ROW_COUNT * lines_per_row + 2;
        assert!(error.starts_with(&format!("positions.csv, row {row}: ")), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, ..create_config() })]

    #[test]
    fn mutated_file_is_imported_or_rejected_by_name(mutation in generate_mutation()) {
        for (name, text) in [
            ("positions.csv", "portfolio;instrument;quantity\r\n7;1;(5)\r\n9;0;\"1,200,000.00\""),
            ("portfolios.csv", "portfolio,owner,collateral\n9,100,0\n7,4711,5 000\n"),
            ("prices.csv", "\u{feff}instrument,price,risk_class\n1,250,3\n0,100,\n"),
            ("clients.csv", "client,name,roles,weight,object_quota\n100,'firm,1,1,10\n"),
        ] {
            if let Err(error) = import_files(&[(name, &mutation.apply_to(text.as_bytes()))]) {
                prop_assert!(error.contains(".csv"), "{error}");
            }
        }
    }
}
