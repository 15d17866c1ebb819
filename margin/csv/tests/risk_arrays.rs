//! `risk_arrays.csv`, and the options that need it.

mod common;

use common::*;
use selex_margin_csv::ImportOptions;

const PRICES: &str =
    "instrument,price,multiplier,type,strike,currency\n0,100,1,future,,USD\n1,250,1,put,90,USD\n";
const ARRAYS: &str =
    "instrument,profit_1,profit_2,profit_3\n0,-1200.50,3.00,-2.00\n1,700.00,-125.00,0.00\n";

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
    let european = "Risk arrays\r\nProfit 3;Symbol;Profit 1;Profit 2\r\n-2,00;0;\"-1.200,50\";3,00\r\n0;1;700;(125,00)\r\n";
    let utf16 =
        Vec::from_iter(format!("\u{feff}{ARRAYS}").encode_utf16().flat_map(u16::to_le_bytes));
    let expected = import_arrays(ARRAYS.as_bytes()).unwrap().risk_arrays;
    for bytes in [european.as_bytes(), &utf16, format!("\u{feff}{ARRAYS}").as_bytes()] {
        assert_eq!(import_arrays(bytes).unwrap().risk_arrays, expected);
    }
}

#[test]
fn negative_price_of_an_option_is_refused() {
    let prices = PRICES.replace("1,250", "1,-250");
    let files = [("prices.csv", prices.as_bytes()), ("risk_arrays.csv", ARRAYS.as_bytes())];
    assert_error(import_files(&files), "an option's price must not be negative");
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

#[test]
fn array_that_contradicts_its_instrument_needs_confirmation() {
    for (row, expected) in [
        ("1,-700.00,250.00,0", "a long 1 loses up to 700.00, but the option is worth only 250.00"),
        ("1,-260.00,200.00,0", "loses up to 260.00"),
        ("1,-25000.00,70000.00,0", "loses up to 25000.00"),
        ("1,7.00,1.25,0", "1 loses in no scenario"),
        ("1,0,0,0", "1 gains in no scenario"),
        ("1,700.00,-125.00,0\nLATER,0,0,0", "LATER gains in no scenario"),
    ] {
        let arrays = ARRAYS.replace("1,700.00,-125.00,0.00", row);
        assert_error(import_arrays(arrays.as_bytes()), expected);
        let files = [("prices.csv", PRICES.as_bytes()), ("risk_arrays.csv", arrays.as_bytes())];
        let options = ImportOptions { are_arrays_confirmed: true, ..ImportOptions::default() };
        import_with_options(&files, options).unwrap();
    }
    let zeros = ARRAYS.replace("-1200.50,3.00,-2.00", "0,0,0");
    assert_error(import_arrays(zeros.as_bytes()), "0 gains in no scenario");
    // A pricing model's price is a little above the market's.
    import_arrays(ARRAYS.replace("-125.00", "-260.00").as_bytes()).unwrap();
    let book = import_arrays(ARRAYS.replace("-1200.50,3.00,-2.00", "-0.32,0.32,0").as_bytes());
    assert_error(book, "a profit must include the multiplier");
}

#[test]
fn currency_of_the_arrays_does_not_change_the_unit_of_the_book() {
    let arrays = b"instrument,currency,profit_1,profit_2\n0,USD,-16,16\n1,USD,-40,40\n";
    let cents = b"instrument,price,multiplier\n0,10025,1\n1,25000,1\n";
    let result = import_files(&[("risk_arrays.csv", arrays), ("prices.csv", cents)]);
    assert_error(result, "only this file states USD");
    let prices = b"instrument,price,multiplier\n0,100.25,1\n1,250,1\n";
    let book = import_files(&[("risk_arrays.csv", arrays), ("prices.csv", prices)]).unwrap();
    assert_eq!(book.market.currency.unwrap().code, "USD");
}

#[test]
fn arrays_that_are_added_to_an_export_are_checked_and_used() {
    let import = |arrays: &str| {
        let files = [("prices.csv", PRICES.as_bytes()), ("risk_arrays.csv", arrays.as_bytes())];
        import_export(4, "logic_version = 1", &files)
    };
    assert_eq!(import(ARRAYS).unwrap().margins["9"].requirement.to_string(), "3601.50");
    assert_error(import(&ARRAYS.replace("-125.00", "-900.00")), "loses up to 900.00");
}

#[test]
fn totals_row_is_verified_and_skipped() {
    let expected = import_arrays(ARRAYS.as_bytes()).unwrap().risk_arrays;
    let with_total = format!("{ARRAYS}Total,-500.50,-122.00,-2.00\n");
    assert_eq!(import_arrays(with_total.as_bytes()).unwrap().risk_arrays, expected);
    let without_row = with_total.replace("0,-1200.50,3.00,-2.00\n", "");
    assert_error(import_arrays(without_row.as_bytes()), "but the rows sum to 700.00");
    let wrong_total = with_total.replace("-122.00", "-123.00");
    assert_error(
        import_arrays(wrong_total.as_bytes()),
        "has profit_2 -123.00, but the rows sum to -122.00",
    );
}

#[test]
fn profit_may_have_the_three_decimals_of_its_currency() {
    let prices = PRICES.replace("USD", "KWD");
    let arrays = b"instrument,profit_1,profit_2\n0,-12.505,3.000\n1,70.000,-31.250\n";
    let book = import_files(&[("prices.csv", prices.as_bytes()), ("risk_arrays.csv", arrays)]);
    assert_eq!(book.unwrap().margins["9"].requirement.to_string(), "37.515");
}

#[test]
fn arrays_that_replace_those_of_an_export_keep_the_tail_count() {
    let header = String::from_iter((1..=80).map(|number| format!(",profit_{number}")));
    let arrays = format!("instrument{header}\n0,-16,16{}\n", ",0".repeat(78));
    let import = |fields: &str| {
        let digest = "0".repeat(64);
        let fields = format!("logic_version = 3\nrisk_arrays_digest = '{digest}'\n{fields}");
        let book = import_export(5, &fields, &[("risk_arrays.csv", arrays.as_bytes())])?;
        Ok::<_, String>(book.margins["9"].requirement.to_string())
    };
    assert_eq!(
        import("risk_arrays_tail = { named_count = 1, scenario_count = 80 }").unwrap(),
        "48"
    );
    assert_eq!(import("risk_arrays_tail = { scenario_count = 80 }").unwrap(), "24");
    assert!(import("").unwrap_err().contains("name a tail_count with --tail-count"));
}

#[test]
fn arrays_with_fewer_scenarios_than_those_of_an_export_need_confirmation() {
    let files = [("prices.csv", PRICES.as_bytes()), ("risk_arrays.csv", ARRAYS.as_bytes())];
    let fields = "logic_version = 3\nrisk_arrays_tail = { scenario_count = 80 }";
    assert_error(import_export(5, fields, &files), "the file has only 3 scenarios");
}

#[test]
fn arrays_with_another_extension_are_not_left_out() {
    for name in ["risk_arrays.txt", "Risk_Arrays.tsv", "risk_arrays.csv.txt", "risk_arrays.xlsx"] {
        assert_error(import_file(name, ARRAYS), "only risk_arrays.csv is read");
        let arrays = ARRAYS.as_bytes();
        let files =
            [("prices.csv", PRICES.as_bytes()), ("risk_arrays.csv", arrays), (name, arrays)];
        import_files(&files).unwrap();
    }
}
