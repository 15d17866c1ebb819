//! The operator's totals detect what a file cannot show, and the operator confirms implausible prices.

mod common;

use common::{
    Book, POSITIONS, assert_error, format_scenarios, import_export, import_files,
    import_with_options,
};
use selex_margin_csv::{ExpectedTotal, ImportOptions};

fn import_with_totals(name: &str, text: &str, totals: &str) -> Result<Book, String> {
    let expected_totals = totals.split(' ').map(|total| total.parse().unwrap()).collect();
    let options = ImportOptions { expected_totals, ..ImportOptions::default() };
    Ok(import_with_options(&[(name, text.as_bytes())], options)?.0)
}

#[test]
fn control_totals_detect_a_file_that_is_truncated_between_rows() {
    let totals = "positions.csv:rows=3 Positions.csv:qty=1,198.0 prices.csv:price=350";
    let text = format!("Open positions\n{POSITIONS}Total,,1198\n");
    assert_eq!(import_with_totals("positions.csv", &text, totals), import_files(&[]));
    let truncated = POSITIONS.strip_suffix("7,0,1200\n").unwrap();
    assert_eq!(
        import_with_totals("positions.csv", truncated, totals).unwrap_err(),
        "the files have 2 errors:\n\
         positions.csv: --control-total has rows=3, but the file has 2 data rows\n\
         positions.csv: --control-total has quantity=1198.0, but the column's values, as written, \
         sum to -2"
    );
}

#[test]
fn control_total_detects_a_scale_in_any_language() {
    let text =
        "Summat tuhansina\nportfolio,owner,collateral,settled_profit\n7,A,25,1\n9,A,18,(3)\n";
    let import_totals = |totals| import_with_totals("portfolios.csv", text, totals);
    assert_error(import_totals("portfolios.csv:collateral=43000"), "as written, sum to 43");
    import_totals("portfolios.csv:collateral=43 portfolios.csv:settled_profit=-2").unwrap();
}

#[test]
fn control_total_that_cannot_be_verified_is_refused() {
    for (totals, expected) in [
        ("positions.csv:price=0", "the file has no such column"),
        ("clients.csv:rows=0", "clients.csv: the file is missing"),
    ] {
        assert_error(import_with_totals("positions.csv", POSITIONS, totals), expected);
    }
    for text in [
        "rows=3",
        "prices.csv:rows",
        "price.csv:rows=3",
        "prices.csv:ccy=3",
        "prices.csv:price=1,5",
    ] {
        assert!(text.parse::<ExpectedTotal>().unwrap_err().contains("expected"), "{text}");
    }
}

#[test]
fn lot_price_far_from_the_market_needs_confirmation_except_in_an_export() {
    // The market price is 100.
    for price in [5_005, 190, 134, 66, 55, 0, -100] {
        let text = format!("portfolio,instrument,quantity,price\n7,0,-1,{price}\n");
        let files = [("positions.csv", text.as_bytes())];
        let expected = format!("row 2: price is \"{price}\"; it is far from the market price 100");
        assert_error(import_files(&files), &expected);
        let options = ImportOptions { are_lot_prices_confirmed: true, ..ImportOptions::default() };
        let (book, _) = import_with_options(&files, options).unwrap();
        assert_eq!(book.margins["7"].unrealized_profit, (price - 100).into());
        for version in 1..=4 {
            import_export(version, "logic_version = 1", &files).unwrap();
        }
    }
}

#[test]
fn plausible_lot_prices_follow_the_price_floor_and_a_wide_band() {
    for (market_price, band, valid_prices, invalid_price) in
        [(600, "1%", [401, 799], 801), (600, "80%", [121, 1_079], 1_081), (0, "1%", [-99, 99], 101)]
    {
        let scenarios = format!("price_band,{}", format_scenarios(&[(&format!("{band},0"), "9%")]));
        let prices = format!("instrument,price,price_floor\n0,{market_price},300\n");
        let import_price = |price: i32| {
            let positions = format!("portfolio,instrument,quantity,price\n7,0,1,{price}\n");
            import_files(&[
                ("scenarios.csv", scenarios.as_bytes()),
                ("prices.csv", prices.as_bytes()),
                ("positions.csv", positions.as_bytes()),
            ])
        };
        valid_prices.into_iter().for_each(|price| _ = import_price(price).unwrap());
        assert_error(import_price(invalid_price), "pass --confirm-lot-prices");
    }
}

#[test]
fn stated_profit_and_equity_must_agree_with_the_lots() {
    let import_amounts = |amounts: &str| {
        let portfolios =
            format!("portfolio,owner,collateral,unrealized_profit,equity\n7,100,5000,{amounts}\n");
        let positions = b"portfolio,instrument,quantity,price\n7,0,30,110\n";
        import_files(&[("portfolios.csv", portfolios.as_bytes()), ("positions.csv", positions)])
    };
    import_amounts("-300,4700").unwrap();
    import_amounts(",4699").unwrap();
    assert_error(
        import_amounts("-900,"),
        "unrealized_profit is -900, but its collateral and its lots",
    );
    assert_error(import_amounts("-300,4100"), "equity is 4100");
}
