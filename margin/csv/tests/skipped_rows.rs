//! A title or a totals row is skipped only if the book means the same without it.

mod common;

use common::{Book, assert_error, import_file, import_files};

const POSITIONS: &str = "portfolio,instrument,quantity,price,trade_id\n7,0,10,99,A\n";
const PRICES: &str = "instrument,price,multiplier,currency\n0,1,1,USD\n1,1,1,USD\n";

fn import_totals_row(row: &str) -> Result<Book, String> {
    let text =
        format!("portfolio,owner,collateral,ccy,note\n7,A,1000,USD,\n9,B,2000,USD,\n{row}\n");
    import_files(&[("portfolios.csv", text.as_bytes()), ("prices.csv", PRICES.as_bytes())])
}

#[test]
fn data_above_the_header_is_refused_in_another_layout() {
    for rows in [
        "portfolio;instrument;quantity;price\n9;0;-1;99,5",
        "acct,qty,symbol\nP1,-1,I0",
        "acct\tqty\tsymbol\nP1\t-1\tI0",
        "P1,I0,-1",
        "P1|I0|-1",
        "P1,-1,I0\nP1,-2,I0",
        "P1, I0, -1\nP1, I0, -2",
    ] {
        let result = import_file("positions.csv", &format!("{rows}\n{POSITIONS}"));
        assert_error(result, "is above the header");
    }
    assert_error(import_file("prices.csv", &format!("ES,60.25\n{PRICES}")), "is above the header");
    let clients = "name;roles\nA;firm\nname,roles\nB,firm\n";
    assert_error(import_file("clients.csv", clients), "is above the header");
}

#[test]
fn title_with_a_date_or_a_labeled_number_is_skipped() {
    for title in [
        "As of Friday, January 8, 2027\nPrinted Saturday, January 9, 2027",
        "Business date,20270108\nRows,2\nVersion,3\nDesk:,4",
        "Report,End of day,Page,1,of,2\nAccount,4711\nRun ID,17",
        "Stichtag;20270108\nBestand;08.01.2027;Seite;1",
        "10 Main Street, New York, 10005",
        "HDR,EOD,20270108",
        "sep=,",
    ] {
        for (name, text) in [("positions.csv", POSITIONS), ("prices.csv", PRICES)] {
            let expected = import_file(name, text).unwrap();
            assert_eq!(import_file(name, &format!("{title}\n{text}")), Ok(expected), "{title}");
        }
    }
}

#[test]
fn totals_row_with_a_scale_or_another_currency_is_refused() {
    for row in [
        "Total (in thousands),,3000",
        "Total (USD '000),,3000",
        "Total ($m),,3000",
        "Total (USD tis.),,3000",
        "Total amounts are in thousands",
        "Total,,3000,TUSD",
        "Total,,3000,,in millions",
        "Total,,3000,,'000",
        "Total,,3000,$000",
    ] {
        assert_error(import_totals_row(row), "row 4: the totals row may state the unit");
    }
    for row in ["Total (EUR),,3000", "Total,,3000,EUR", "Total,,3000,PHP", "Total: €3000"] {
        assert_error(import_totals_row(row), "row 4: the totals row may state the currency");
    }
}

#[test]
fn total_outside_its_column_is_compared_with_the_sum() {
    for row in [
        "Total: 9000.00",
        "Total collateral = $9000",
        "9000 total",
        "Total: 9500 USD (2 portfolios)",
        "Total of all accounts: 9000.00",
        "Total,,,,,9000",
    ] {
        assert_error(import_totals_row(row), "but the rows sum to 3000");
    }
    assert_error(import_totals_row("Total: 2\nTotal,,2"), "but the rows sum to 3000");
}

#[test]
fn consistent_totals_row_is_skipped() {
    let rows = "Total (USD),,3000,USD|Sum in USD,,3000,usd|Subtotal ($),,$3000,-|Total,,3000,All|\
                Sub-total USD,All firms,3000,N/A|Total (2 portfolios),,3000,,checked by J. K.|\
                Total as of 8 Jan 2027,,3000|Total Firm B,,3000,,1000|Total: 3000.00|Total: 2|\
                Total firms: 1|Total: 1 page|Total HOUSE-01|Total 2027-01-08|Sum of collateral,,3000";
    for row in rows.split('|') {
        assert_eq!(import_totals_row(row), Ok(import_totals_row("").unwrap()), "{row}");
    }
}

/// Shows the open part of journal/integrators-2-data-above-the-header.md.
#[test]
#[should_panic(expected = "the row was skipped")]
fn single_reordered_row_above_the_header_is_refused() {
    let result = import_file("positions.csv", &format!("P1,-1,I0\n{POSITIONS}"));
    assert!(result.is_err(), "the row was skipped");
}

#[test]
fn title_with_a_key_and_a_number_is_skipped() {
    let titles = "RecordCount,1|ReportID,4711|SeqNo,42|Generated,20270108183005|Seite;1|\
                  Timestamp,1799379946|Confidence level,99%|Branch,100|Acct #,4711|Records: 1,204|\
                  Total market value: $1,234,567.89|HDR,20270108,000001";
    let import_texts = |positions: &str, prices: &str| {
        import_files(&[("positions.csv", positions.as_bytes()), ("prices.csv", prices.as_bytes())])
    };
    for title in titles.split('|') {
        let result = import_texts(&format!("{title}\n{POSITIONS}"), &format!("{title}\n{PRICES}"));
        assert_eq!(result, Ok(import_texts(POSITIONS, PRICES).unwrap()), "{title}");
    }
}

#[test]
fn data_that_resembles_a_title_is_refused() {
    for row in ["HDR,60", "CrudeOil,60", "TSE:720,250", "CME: ES1,100", "FrontMonth,60.25"] {
        assert_error(import_file("prices.csv", &format!("{row}\n{PRICES}")), "is above the header");
    }
    for row in ["HouseAccount,I0,5", "P1,FrontMonth,5", "Branch,0,5", "P1,I0,000001"] {
        let result = import_file("positions.csv", &format!("{row}\n{POSITIONS}"));
        assert_error(result, "is above the header");
    }
}

#[test]
fn date_or_other_measure_in_a_footer_is_not_the_sum() {
    let import_footer = |row: &str| import_file("positions.csv", &format!("{POSITIONS}{row}\n"));
    let rows = "Total for 8 January 2027,,,|Total as of January 8 2027|Total 8-Jan-27|\
                Total as of 2027-01-08 18:30:00,,,|Total at 18:30|Total market value: 990.00|\
                Total errors: 0|Total rejected records: 0|Total: 0 rows rejected|Total accounts: 3";
    for row in rows.split('|') {
        assert_eq!(import_footer(row), Ok(import_footer("").unwrap()), "{row}");
    }
    let rows = "Total for January: 2027|Total January 9000|Total at 18:30: 9000|\
                Total market value: 990.00|Total: 9000 (0 errors)|Total: 9000 errors: 0|\
                Total of all accounts: 9000|Total of all firms: 9000|Total of 2 rows: 9000";
    for row in rows.split('|') {
        assert_error(import_totals_row(row), "but the rows sum to 3000");
    }
}

#[test]
fn qualified_totals_label_is_compared_with_the_sum() {
    for label in
        ["Total USD equivalent", "Total net USD", "Grand Total (USD)", "Grand Total (2 records)"]
    {
        let expected = import_totals_row("").unwrap();
        assert_eq!(import_totals_row(&format!("{label},,3000")), Ok(expected), "{label}");
        assert_error(import_totals_row(&format!("{label},,9000")), "but the rows sum to 3000");
    }
    assert_error(import_totals_row("Grand Total (EUR),,3000"), "may state the currency");
    assert_error(import_totals_row("Grand Total ($m),,3000"), "may state the unit");
    assert!(import_totals_row("Grand Total (USD),A,3000,USD,").is_err());
}

#[test]
fn stated_row_count_is_compared_with_the_rows() {
    let rows = "Total rows: #|Total records: #|Total: # rows|Total number of records: #|\
                Total record count: #|Total accounts: #|Grand Total (# records),,3000|\
                Total (# portfolios),,3000|Total of # rows: 3000|Total: 3000 rows: #";
    for row in rows.split('|') {
        let expected = import_totals_row("").unwrap();
        assert_eq!(import_totals_row(&row.replace('#', "2")), Ok(expected), "{row}");
        assert_error(import_totals_row(&row.replace('#', "5")), "the row count is 2");
    }
    assert_error(import_totals_row("Total rows: 3000"), "the row count is 2");
    assert!(import_totals_row("Sum of rows: 3000").is_ok());
}

/// Shows an open part of journal/starts-4-ordinary-titles-and-footers.md.
#[test]
#[should_panic(expected = "is above the header")]
fn title_with_an_unknown_key_is_skipped() {
    import_file("prices.csv", &format!("Filiale,100\n{PRICES}")).unwrap();
}

/// Shows an open part of journal/starts-4-ordinary-titles-and-footers.md.
#[test]
#[should_panic(expected = "but the rows sum to")]
fn footer_with_an_unknown_measure_is_skipped() {
    import_totals_row("Total fees: 12.50").unwrap();
}

/// Shows an open part of journal/starts-4-ordinary-titles-and-footers.md.
#[test]
#[should_panic(expected = "add a currency column")]
fn refused_title_causes_no_currency_error() {
    let prices = format!("ES,60.25\n{PRICES}");
    let portfolios = b"portfolio,owner,collateral\n7,A,0.50\n9,A,1\n";
    let files = [("prices.csv", prices.as_bytes()), ("portfolios.csv", portfolios)];
    let error = import_files(&files).unwrap_err();
    assert!(!error.contains("currency"), "{error}");
}
