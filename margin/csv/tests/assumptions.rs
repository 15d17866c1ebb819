//! Nothing that changes a margin is guessed, and an export imports with whatever a cluster can hold.

mod common;

use common::{
    Book, POSITIONS, assert_error, format_scenarios, import_export, import_file, import_files,
};
use selex_margin::LotKind;

const NO_POSITIONS: (&str, &[u8]) = ("positions.csv", b"portfolio,instrument,quantity,price\n");

fn import_prices(columns: &str, row: &str) -> Result<Book, String> {
    let text = format!("instrument,price{columns}\n{row}\n");
    import_files(&[("prices.csv", text.as_bytes()), NO_POSITIONS])
}

#[test]
fn price_that_may_have_a_fraction_after_an_apostrophe_is_refused() {
    for price in ["110'165", "110\u{2019}165", "-110'165", "450'2", "'110'165"] {
        let expected = "may mark thousands or a fraction such as 32nds";
        assert_error(import_prices("", &format!("0,{price}")), expected);
        assert_error(import_prices(",price_floor", &format!("0,110,{price}")), expected);
        let positions = format!("portfolio,instrument,quantity,price\n7,0,1,{price}\n");
        assert_error(import_file("positions.csv", &positions), expected);
    }
    for (price, expected) in [("1'110'165", "1110165.00"), ("110'165.50", "110165.50")] {
        let book = import_prices(",multiplier,currency", &format!("0,{price},1'000,CHF")).unwrap();
        assert_eq!(book.market.instruments[0].price.to_string(), expected);
    }
}

#[test]
fn shock_needs_a_unit_unless_an_earlier_export_wrote_its_row() {
    let bare = format_scenarios(&[("0", "80")]);
    let mixed = bare.replace("-80", "-80%");
    let import_version = |version, text: &str| {
        import_export(version, "logic_version = 1", &[("scenarios.csv", text.as_bytes())])
    };
    for text in [&bare, &mixed] {
        assert_error(import_file("scenarios.csv", text), "80\"; it needs a unit");
        assert_error(import_version(3, text), "80\"; it needs a unit");
    }
    for version in [1, 2] {
        let classes = import_version(version, &bare).unwrap().market.risk_classes;
        assert_eq!(classes[0].shocks[14..], [-80, 80]);
        assert_error(import_version(version, &mixed), "shock_16 is \"80\"; it needs a unit");
    }
}

#[test]
fn instrument_that_may_be_a_future_needs_a_multiplier() {
    for (columns, row) in [
        ("", "ESH7,600000"),
        (",currency", "0,6000,USD"),
        (",type", "0,600000,FUT"),
        (",expiry", "0,600000,2127-03-19"),
        (",type,expiry", "ESH7,600000,equity,2127-03-19"),
        (",multiplier", "0,600000,"),
    ] {
        assert_error(import_prices(columns, row), "row 2: multiplier is empty");
    }
    for (columns, row) in [("", "0,15000"), (",type,currency", "IBM,150,Stock,USD")] {
        assert_eq!(import_prices(columns, row).unwrap().market.instruments[0].multiplier, 1.into());
    }
}

#[test]
fn empty_cell_is_not_a_price_a_profit_or_one_of_several_classes() {
    let positions = "portfolio,instrument,quantity,price\n7,0,1,\n";
    assert_error(import_file("positions.csv", positions), "price is empty");
    let portfolios = "portfolio,owner,collateral,settled_profit\n7,100,0,5\n9,100,0,\n";
    assert_error(import_file("portfolios.csv", portfolios), "row 3: settled_profit is empty");
    let scenarios = format_scenarios(&[("A", "9%"), ("B", "9%")]);
    assert_error(import_file("scenarios.csv", &scenarios), "risk_class is empty");
}

#[test]
fn every_default_is_reported() {
    let warnings = import_files(&[]).unwrap().warnings;
    for expected in ["a multiplier", "a price_floor", "class 0 has no price_band", "a price,"] {
        assert!(warnings.contains(expected), "no {expected:?} in {warnings}");
    }
    let scenarios = format!("price_band,{}", format_scenarios(&[("5%,0", "9%")]));
    let prices = b"instrument,price,multiplier,price_floor\n0,100,1,50\n";
    let files = [("scenarios.csv", scenarios.as_bytes()), ("prices.csv", prices), NO_POSITIONS];
    assert_eq!(import_files(&files).unwrap().warnings, "");
}

#[test]
fn repeated_row_or_file_is_refused() {
    for (name, text, expected) in [
        ("positions.csv", POSITIONS, "portfolio 7: several rows have 1200 of 0 at 100;"),
        ("prices.csv", "instrument,price\n1,250\n0,100\n", "an earlier row has it too"),
        ("portfolios.csv", "portfolio,owner,collateral\n9,100,0\n7,100,0\n", "an earlier row"),
        ("scenarios.csv", &format_scenarios(&[("0", "9%")]), "an earlier row has it too"),
        ("clients.csv", "client,name\n4711,NTC\n100,GSI\n", "an earlier row has it too"),
    ] {
        assert!(import_file(name, text).is_ok(), "{name}");
        let last_row = text.lines().last().unwrap();
        assert_error(import_file(name, &format!("{text}{last_row}\n")), expected);
        assert_error(import_file(name, &text.repeat(2)), expected);
    }
}

#[test]
fn export_has_equal_lots_only_within_its_row_count() {
    let positions = POSITIONS.repeat(2);
    let import_with_count = |row_count: u32| {
        let fields = format!("logic_version = 1\n[row_counts]\n'positions.csv' = {row_count}");
        import_export(2, &fields, &[("positions.csv", positions.as_bytes())])
    };
    assert_error(import_with_count(3), "it has 6 rows, and the export wrote 3");
    assert_eq!(import_with_count(6).unwrap().portfolios["7"].lots.len(), 4);
}

#[test]
fn export_is_valued_under_its_logic_version() {
    let import_version =
        |version: u32| import_export(2, &format!("logic_version = {version}"), &[]);
    // (1200 x 100 - 5 x 250) x 16%, and a tenth more.
    for (version, expected) in [(0, 19_000), (1, 19_000), (2, 20_900)] {
        assert_eq!(import_version(version).unwrap().margins["7"].requirement, expected.into());
    }
    assert_error(import_version(1000), "logic_version is 1000; expected at most");
    assert_error(import_export(2, "", &[]), "logic_version is missing");
}

#[test]
fn expired_contract_is_refused() {
    let import_expiry =
        |expiry| import_prices(",multiplier,expiry", &format!("ES,6000,50,{expiry}"));
    for expiry in ["2020-12-18", "12/18/2020", "01/02/2020", "Dec 20"] {
        assert_error(import_expiry(expiry), "the contract has expired; remove the row");
    }
    assert_error(import_expiry("01/02/2127"), "is ambiguous; write it as YYYY-MM-DD");
    assert_error(import_expiry("44183"), "expiry is \"44183\"; expected a date");
    for expiry in ["2127-03-19", "19.03.2127", ""] {
        assert!(import_expiry(expiry).is_ok(), "{expiry}");
    }
}

#[test]
fn export_imports_with_two_legs_under_one_trade_id() {
    let positions = b"portfolio,instrument,quantity,price,trade_id\n7,0,5,99,42\n7,1,-2,251,42\n";
    for (version, kind) in [(1, LotKind::Migrated), (2, LotKind::Unknown)] {
        let book =
            import_export(version, "logic_version = 1", &[("positions.csv", positions)]).unwrap();
        let lots = book.portfolios["7"]
            .lots
            .iter()
            .map(|lot| (lot.quantity, lot.trade_id.clone(), lot.kind));
        assert!(lots.eq([5, -2].map(|quantity| (quantity, Some(42.into()), kind))), "{book:?}");
        assert_eq!(book.warnings.contains("several rows have the trade_id 42"), version == 1);
    }
}

#[test]
fn export_imports_with_shocks_in_one_direction_or_none() {
    let falls = format_scenarios(&[("0", "900")]).replace(",900", ",0");
    let book = import_export(1, "", &[("scenarios.csv", falls.as_bytes())]).unwrap();
    assert_eq!(book.margins["9"].requirement, 27.into());
    assert!(book.warnings.contains("scenarios.csv: risk class 0"), "{}", book.warnings);

    let zeros = format_scenarios(&[("0", "0")]);
    let book = import_export(1, "", &[("scenarios.csv", zeros.as_bytes())]).unwrap();
    assert_eq!((book.portfolios.len(), book.margins.len()), (3, 1));
    assert!(book.warnings.contains("portfolio 9 has no margin"), "{}", book.warnings);
}

#[test]
fn export_imports_with_a_counterparty_that_a_restore_omitted() {
    let text = "portfolio,instrument,quantity,trade_id,lot_kind,counterparty\n7,0,5,T,cleared,39\n";
    assert_error(import_file("positions.csv", text), "it has no row in portfolios.csv");
    let book = import_export(3, "logic_version = 1", &[("positions.csv", text.as_bytes())]);
    let expected = LotKind::Cleared(selex_types::ObjectId(39));
    assert_eq!(book.unwrap().portfolios["7"].lots[0].kind, expected);
}

#[test]
fn export_without_its_manifest_is_refused() {
    for (name, text) in [
        ("closed_lots.csv", "portfolio,instrument,quantity\n"),
        ("Retained_Trades.csv", "key,instrument,quantity,price,state\n"),
        ("prices.csv", "instrument,price,sort_index\n1,250,0\n0,100,1\n"),
    ] {
        assert_error(import_file(name, text), "manifest.toml: the file is missing");
        import_export(5, "logic_version = 2", &[(name, text.as_bytes())]).unwrap();
    }
    let portfolios = "portfolio,owner,collateral,requirement\n9,100,0,53\n7,100,0,20900\n";
    let warnings = import_file("portfolios.csv", portfolios).unwrap().warnings;
    assert!(warnings.contains("the requirement column is not read"), "{warnings}");
}

#[test]
fn earlier_export_of_logic_version_3_without_arrays_may_omit_a_tail_count() {
    let directory = tempfile::tempdir().unwrap();
    let root = "0".repeat(64);
    for (format, logic, expected) in [(4, 3, true), (4, 2, false), (5, 3, false)] {
        let manifest = format!(
            "format_version = {format}\nheight = 1\nsequence = 1\nroot = '{root}'\n\
             price_version = 0\nlogic_version = {logic}"
        );
        std::fs::write(directory.path().join("manifest.toml"), manifest).unwrap();
        let omissions = selex_margin_csv::Omissions::read(directory.path()).unwrap().unwrap();
        assert_eq!(omissions.tail_count, expected, "format {format}, logic version {logic}");
    }
}

#[test]
fn side_column_is_not_taken_for_a_description() {
    let import_side = |name| {
        let text = format!("{name},portfolio,instrument,quantity\nShort,7,0,5\n");
        import_file("positions.csv", &text)
    };
    for name in ["Long/Short Description", "long_short_name", "Trade Short/Long Note"] {
        assert_error(import_side(name), "an unknown column may change the row's meaning");
    }
    for name in ["# side", "#B/S", "# Long/Short Description", "# Buy/Sell Indicator"] {
        assert_error(import_side(name), "may mark the header as a comment");
    }
    for name in ["short_name", "#unused_side", "#", "# venue"] {
        import_side(name).unwrap();
    }
    let text = "portfolio,instrument,quantity,side,long_short_name\n7,0,5,S,Short\n";
    assert_eq!(import_file("positions.csv", text).unwrap().portfolios["7"].lots[0].quantity, -5);
}

#[test]
fn multiplier_whose_point_may_mark_thousands_is_refused() {
    for multiplier in ["1.000", "10.000", "1.125"] {
        let result = import_prices(",multiplier", &format!("0,38500,{multiplier}"));
        assert_error(result, "the point may mark thousands or a fraction");
    }
    let result = import_prices(",multiplier,currency", "0,38500,1.000 EUR,EUR");
    assert_error(result, "the point may mark thousands or a fraction");
    for row in ["0,38500,1.1250,USD", "0,38500,0.001,USD", "0,38500,1e-3,USD", "0,385.5,1.000,USD"]
    {
        import_prices(",multiplier,currency", row).unwrap();
    }
    let prices = b"instrument,price,multiplier\n0,38500,1.125\n";
    import_export(5, "logic_version = 1", &[("prices.csv", prices), NO_POSITIONS]).unwrap();
}
