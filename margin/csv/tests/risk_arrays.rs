//! `risk_arrays.csv`, and the options that need it.

mod common;

use common::*;
use selex_margin_csv::ImportOptions;

const PRICES: &str =
    "instrument,price,multiplier,type,strike,currency\n0,100,1,future,,USD\n1,250,1,put,90,USD\n";
const ARRAYS: &str =
    "instrument,profit_1,profit_2,profit_3\n0,-1200.50,3.00,-2.00\n1,7.00,-1.25,0.00\n";

fn import_arrays(bytes: &[u8]) -> Result<Book, String> {
    import_files(&[("prices.csv", PRICES.as_bytes()), ("risk_arrays.csv", bytes)])
}

#[test]
fn requirement_is_the_mean_of_the_chosen_number_of_scenarios() {
    let files = [("prices.csv", PRICES.as_bytes()), ("risk_arrays.csv", ARRAYS.as_bytes())];
    for (tail_count, expected) in [(None, "3601.50"), (Some(2), "1803.75")] {
        let options = ImportOptions { tail_count, ..ImportOptions::default() };
        let (book, _) = import_with_options(&files, options).unwrap();
        assert_eq!(book.margins["9"].requirement.to_string(), expected);
    }
}

#[test]
fn file_as_people_save_it_reads_like_a_clean_one() {
    let european = "Risk arrays\r\nProfit 3;Symbol;Profit 1;Profit 2\r\n-2,00;0;\"-1.200,50\";3,00\r\n0;1;7;(1,25)\r\n";
    let utf16 =
        Vec::from_iter(format!("\u{feff}{ARRAYS}").encode_utf16().flat_map(u16::to_le_bytes));
    let expected = import_arrays(ARRAYS.as_bytes()).unwrap().risk_arrays;
    for bytes in [european.as_bytes(), &utf16, format!("\u{feff}{ARRAYS}").as_bytes()] {
        assert_eq!(import_arrays(bytes).unwrap().risk_arrays, expected);
    }
}

#[test]
fn every_truncation_is_refused() {
    for length in 0..ARRAYS.len() {
        assert_error(import_arrays(&ARRAYS.as_bytes()[..length]), "risk_arrays.csv");
    }
}

#[test]
fn error_names_its_cause() {
    for (old, new, expected) in [
        ("profit_2", "profit_4", "profit_3 where profit_2 is due"),
        ("profit_3", "loss_3", "an unknown column may change the row's meaning: \"loss_3\""),
        ("3.00", "", "row 2: profit_2 is empty"),
        ("3.00", "3.0015", "a fraction of the currency's minor unit"),
        ("3.00", "30000000.00", "the limit is 2,147,483,647 minor units"),
        ("3.00", "3.00 EUR", "a book has one currency"),
        ("\n1,", "\n0,", "the risk array of 0 is defined twice"),
        ("\n1,", "\n2,", "option 1 needs a row"),
    ] {
        assert_error(import_arrays(ARRAYS.replace(old, new).as_bytes()), expected);
    }
    assert_error(import_file("prices.csv", PRICES), "option 1 needs a row");
    let book = import_arrays(ARRAYS.replace("\n0,", "\n2,").as_bytes()).unwrap();
    assert!(
        book.warnings.contains("0 has no row, so its risk class margins it"),
        "{}",
        book.warnings
    );
}
