//! A row is skipped only as a title, as a verified totals row, or at the operator's request.

mod common;

use common::{Book, assert_error, import_file, import_with_options};
use selex_margin_csv::{ImportOptions, RowAddress};

const PORTFOLIOS: &str = "portfolio,owner,collateral,ccy,note\n7,A,1000,USD,\n9,B,2000,USD,\n";
const POSITIONS: &str = "portfolio,instrument,quantity,price,trade_id\n7,0,10,99,A\n";
const PRICES: &str = "instrument,price,multiplier,currency\n0,100,1,USD\n1,100,1,USD\n";
const FILES: [(&str, &str); 3] =
    [("portfolios.csv", PORTFOLIOS), ("positions.csv", POSITIONS), ("prices.csv", PRICES)];

/// Imports [`FILES`] with `text` as the file `name`, of which the operator skips `rows`.
fn import_text(name: &str, text: &str, rows: &[u64]) -> Result<(Book, Vec<String>), String> {
    let files = FILES.into_iter().chain([(name, text)]).map(|(name, text)| (name, text.as_bytes()));
    let skipped_rows = rows.iter().map(|row| format!("{name}:{row}").parse().unwrap()).collect();
    import_with_options(
        &files.collect::<Vec<_>>(),
        ImportOptions { skipped_rows, ..Default::default() },
    )
}

/// Asserts that `text` imports like [`FILES`], and that `expected` is the only skipped row.
#[track_caller]
fn assert_skipped(name: &str, text: &str, rows: &[u64], expected: String) {
    let book = import_text("prices.csv", PRICES, &[]).unwrap().0;
    assert_eq!(import_text(name, text, rows), Ok((book, vec![format!("{name}, {expected}")])));
}

/// Asserts that `text` has an error with `cause` until the operator skips its line `row`.
#[track_caller]
fn assert_refused_until_skipped(name: &str, text: &str, row: u64, cause: &str) {
    let error = import_text(name, text, &[]).expect_err(text);
    for expected in [&format!("{name}, row {row}: "), cause, &format!("--skip-row {name}:{row}")] {
        assert!(error.contains(expected), "no {expected:?} in {error}");
    }
    let line = text.lines().nth(row as usize - 1).unwrap();
    assert_skipped(name, text, &[row], format!("row {row}: skipped the row {line:?}"));
}

#[test]
fn plain_title_is_skipped_and_reported() {
    let titles = "Open positions|ACME Clearing: collateral by member,,|sep=,|Page 1 of 10|\
                  As of Friday, January 8, 2027|Printed Jan 9, 2027|Business date,2027-01-08|\
                  Bestand;08.01.2027|Positions in all accounts|Account HOUSE-1000|EUREX members|\
                  Collateral balances (USD) as of 2027-01-08T16:00:00Z|All amounts in USD|\
                  Base currency: USD|Currency,USD|Report (all amounts in $)|Summat tuhansina|\
                  Balances in USD as of 2027-01-08|Millionaire Capital LLC|Printed at 10:00|\
                  Business date,2027-01-08,,,,|Positions (final)";
    for title in titles.split('|') {
        for (name, text) in FILES {
            let expected = format!("row 2: skipped the title {title:?}");
            assert_skipped(name, &format!(",,\n{title}\n\n{text}"), &[], expected);
        }
    }
}

#[test]
fn row_with_a_numeric_cell_above_the_header_needs_skip_row() {
    let rows = "P1,-1,I0 ESH7,Account,4711 FrontMonth,60 Filiale,100 H,POS,1 P1;I0;99,5 P1|I0|(1) \
                P1\t$5 Rows,2 HDR,20270108 2027";
    for row in rows.split(' ').chain(["P1, I0, -1", "ES, 2027"]) {
        for (name, text) in FILES {
            assert_refused_until_skipped(name, &format!("{row}\n{text}"), 1, "may be data");
        }
    }
}

#[test]
fn data_row_with_an_invalid_number_above_the_header_needs_skip_row() {
    for (name, text, rows) in [
        ("portfolios.csv", PORTFOLIOS, "P,A,1.2E+07,USD,|P,A,#REF!,USD,|P,A,,USD,"),
        ("positions.csv", POSITIONS, "P,I,120 lots,n/a,T"),
        ("prices.csv", PRICES, "ZN,110-16,,USD"),
    ] {
        for row in rows.split('|') {
            assert_refused_until_skipped(name, &format!("{row}\n{text}"), 1, "may be data");
        }
    }
}

#[test]
fn table_without_numbers_above_the_header_is_refused() {
    for rows in ["name;roles\nA;firm", "A,firm"] {
        let clients = format!("{rows}\nname,roles\nB,firm\n");
        assert_error(import_file("clients.csv", &clients), "is above the header");
    }
}

#[test]
fn title_that_states_a_unit_needs_skip_row() {
    let titles = "Collateral (USD '000)|Amounts in $000|In USD thousand|USD million|Mio. USD|\
                  Collateral ($m)|In thousands|Collateral (in millions), final|in TEUR|\
                  In thousands of dollars|Beträge in Tausenden|Kwoty w EUR|Collateral (€)|\
                  Amounts in CZK|Currency,CHF|Collateral (HK$)|USD/000|Collateral (000s)|\
                  Collateral (thousands)|Figures in millions unless stated|Thousands of dollars|\
                  Collateral in thousands - 8 Jan 2027|Prices in cents per bushel|USDk|\
                  Collateral TEUR|Amounts x 1.000|Collateral (x1000)|Balances in USD as billions";
    for title in titles.split('|') {
        let text = format!("{title}\n{PORTFOLIOS}");
        assert_refused_until_skipped("portfolios.csv", &text, 1, "may state a scale or a currency");
    }
    let text = format!("Amounts in USD\n{}", common::POSITIONS);
    assert_error(import_file("positions.csv", &text), "may state a scale or a currency");
    let text = format!("{}\n{}", "a ".repeat(1 << 20), common::POSITIONS);
    assert_error(import_file("positions.csv", &text), "row 1 exceeds 4096 bytes");
}

#[test]
fn name_of_an_empty_column_is_checked_like_a_title() {
    for note in ["All amounts in thousands", "(USD millions)", "All amounts in EUR"] {
        let error = import_text("portfolios.csv", &PORTFOLIOS.replace("note", note), &[]);
        assert!(error.unwrap_err().contains("may state a scale or a currency"), "{note}");
    }
    let expected = "row 1: skipped the empty columns \"notional_eur\"".into();
    assert_skipped("portfolios.csv", &PORTFOLIOS.replace("note", "notional_eur"), &[], expected);
}

#[test]
fn refused_title_is_the_only_error() {
    let prices = format!("ES,60.25\n{PRICES}");
    let portfolios = b"portfolio,owner,collateral\n7,A,0.50\n9,A,1\n";
    let files = [("prices.csv", prices.as_bytes()), ("portfolios.csv", portfolios)];
    assert_error(common::import_files(&files), "the files have 1 error:\nprices.csv, row 1");
}

#[test]
fn verified_totals_row_is_skipped_and_reported() {
    let rows = "Total (USD),,3000,USD|Sum in USD,,3000,usd|Subtotal ($),,$3000,-|Total,,3000,All|\
                Sub-total USD,All firms,3000,N/A|Grand Total (2 records),,3000,,checked by J. K.|\
                Total Firm B,,3000,,1000|Total: 3000.00|Total rows: 2|Total of 2 rows: 3000";
    for row in rows.split('|') {
        let expected = format!("row 4: skipped the totals row {row:?}");
        assert_skipped("portfolios.csv", &format!("{PORTFOLIOS}{row}\n"), &[], expected);
    }
}

#[test]
fn any_other_footer_needs_skip_row() {
    for (rows, cause) in [
        ("Total,,9000|Total,,2", "but the rows sum to 3000;"),
        (
            "Total 8 Jan 2027:25|Total 8 Jan 2027: 25|Total: 9000.00|9000 total|Total,,,,,9000|\
             Total (5 records),,3000|Total fees: 12.50|Total Desk 7|Total,,,,9000|Total errors: 0",
            "but the rows sum to 3000 and the row count is 2",
        ),
        (
            "Total (in thousands),,3000|Total ($m),,3000|Total,,3000,EUR|Total: €3000|\
             Total (USD '000),,3000|Total (USD tis.),,3000|Total amounts are in thousands|\
             Total,,3000,TUSD|Total,,3000,,in millions|Total,,3000,,'000|Total,,3000,$000",
            "may state a scale or a currency",
        ),
        ("Total,,|Total amounts are unaudited", "has no sum of collateral and no row count"),
        ("End of report|TRL,2", "the row is cut short"),
        ("Total A,A,1000,USD,", "the row may be a total"),
        ("End of report,,,,", "collateral is empty"),
    ] {
        for row in rows.split('|') {
            assert_refused_until_skipped(
                "portfolios.csv",
                &format!("{PORTFOLIOS}{row}\n"),
                4,
                cause,
            );
        }
    }
}

#[test]
fn number_of_totals_rows_is_limited() {
    let text = format!("{PORTFOLIOS}{}", "Total,,3000\n".repeat(51));
    assert!(import_text("portfolios.csv", &text, &[]).unwrap_err().contains("over 50 totals rows"));
}

#[test]
fn skipped_row_has_no_effect_in_any_chunk() {
    const ROW_COUNT: u64 = 9_000;
    let (header, data) = PORTFOLIOS.split_once('\n').unwrap();
    let blank_rows = format!("{}\n", " ".repeat(999)).repeat(ROW_COUNT as usize);
    // The skipped rows have another header, currency and decimal mark, and an unclosed quote.
    let text = format!("{header}\n{header}\n8,A,\"1,5\",EUR,\"\n{blank_rows}{data}End");
    let book = import_text("prices.csv", PRICES, &[]).unwrap().0;
    for terminator in ["\n", "\r\n", "\r"] {
        let (text, rows) = (text.replace('\n', terminator), [1, 3, ROW_COUNT + 6]);
        let (actual, skipped_rows) = import_text("portfolios.csv", &text, &rows).unwrap();
        assert_eq!(actual, book);
        assert_eq!(skipped_rows[2..], ["portfolios.csv, row 9006: skipped the row \"End\""]);
    }
}

#[test]
fn skip_row_must_name_an_existing_row() {
    for row in [4, 5] {
        let error = import_text("prices.csv", &format!("{PRICES}\n"), &[row]).unwrap_err();
        assert!(error.contains(&format!("names row {row}, which is blank or absent")), "{error}");
    }
    for text in ["prices.csv", "prices.csv:0", "prices.csv:x", "price.csv:1"] {
        assert!(text.parse::<RowAddress>().unwrap_err().contains("expected"), "{text}");
    }
}
