//! A book imports with the values that a person reads in it, or gets an error that names the cause.

mod common;

use std::fs;
use std::path::Path;

use common::{Book, format_scenarios, import_directory, import_export, import_files};
use selex_margin::{ROLE_FIRM, ROLE_REDUCE_ONLY};
use selex_types::{ClientId, SecretKey};

/// Imports `books/NAME`. `edit_file` gets each file's name and text, which is empty if it is absent.
fn import_book(name: &str, edit_file: impl Fn(&str, String) -> String) -> Result<Book, String> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/books").join(name);
    let directory = tempfile::tempdir().unwrap();
    for name in ["portfolios", "positions", "prices", "scenarios", "clients", "manifest"] {
        let file_name = format!("{name}.{}", if name == "manifest" { "toml" } else { "csv" });
        let text = edit_file(name, fs::read_to_string(source.join(&file_name)).unwrap_or_default());
        if !text.is_empty() {
            fs::write(directory.path().join(file_name.to_uppercase()), text).unwrap();
        }
    }
    import_directory(directory.path()).map_err(|error| error.replace(".CSV", ".csv"))
}

#[track_caller]
fn assert_errors(result: Result<Book, String>, expected: &[&str]) {
    let error = result.unwrap_err();
    let lines: Vec<_> = error.lines().skip(1).map(str::to_lowercase).collect();
    assert_eq!(lines.len(), expected.len(), "{error}");
    for (line, expected) in lines.iter().zip(expected) {
        assert!(line.contains(&expected.to_lowercase()), "no {expected:?} in {error}");
    }
}

fn remove_rows(text: &str, pattern: &str) -> String {
    text.split_inclusive('\n').filter(|row| !row.contains(pattern)).collect()
}

/// Returns the collateral, unrealized profit, requirement and excess.
fn get_amounts(book: &Book, portfolio: &str) -> [String; 4] {
    let margin = &book.margins[portfolio];
    [margin.collateral, margin.unrealized_profit, margin.requirement, margin.excess]
        .map(|amount| amount.to_string())
}

fn complete_real_book(name: &str, text: String) -> String {
    let classes = [("EQ_INDEX", "8%"), ("ENERGY", "1500bp"), ("RATES", "2.5 %"), ("FX", "400bp")];
    if name == "scenarios" { format_scenarios(&classes) } else { remove_rows(&text, "P5500") }
}

#[test]
fn real_book_needs_scenarios_and_a_risk_array_for_its_option() {
    assert_errors(
        import_book("real_book", |_, text| text),
        &["scenarios.csv: the file is missing"],
    );
    let keep_option =
        |name: &str, text| if name == "prices" { text } else { complete_real_book(name, text) };
    assert_errors(import_book("real_book", keep_option), &["option ESH7 P5500 needs a row"]);
}

#[test]
fn real_book_imports_its_names_decimals_and_multipliers() {
    let book = import_book("real_book", complete_real_book).unwrap();
    // 120 x 50 x 6012.25 x 8% + 300 x 1000 x 71.43 x 15%.
    let expected = ["25000000.00", "264000.00", "6100230.00", "19163770.00"];
    assert_eq!(get_amounts(&book, "GSI-HOUSE-01"), expected);
    // 500 x 1000 x 110.515625 x 2.5% = 1381445.3125.
    let expected = ["4000000.50", "7812.50", "1381445.32", "2626367.68"];
    assert_eq!(get_amounts(&book, "GSI-CLIENT-OMNI"), expected);
    assert_eq!(book.market.instruments[3].price.to_string(), "0.0064325");
    let portfolio = &book.portfolios["GSI-HOUSE-01"];
    assert_eq!(portfolio.lots[1].trade_id, "T20270108-000002".parse().ok());
    assert_eq!(book.clients[&portfolio.owner].registration.name, "GSI");
    assert_ne!(book.portfolios["MRX-HOUSE-01"].owner, portfolio.owner);
}

#[test]
fn success_has_control_totals_and_the_deficits() {
    let book = import_book("real_book", |name, text| match name {
        "positions" => complete_real_book(name, text) + "MRX-HOUSE-01,ESZ6,0,,\nTotal,,320,,\n",
        _ => complete_real_book(name, text).replace("25000000.00", "\"$5,000,000\""),
    });
    let totals = book.unwrap().totals;
    assert_eq!(
        totals.split_whitespace().collect::<Vec<_>>().join(" "),
        "Control totals, with amounts in USD: instruments 4 portfolios 3 lots 3 flat rows, skipped 1 \
         long quantity 620 short quantity 300 collateral 9900000.50 unrealized profit 271812.50 \
         requirement 7481675.32 Portfolios in deficit: 1, with an excess of -836230.00: \
         GSI-HOUSE-01 -836230.00"
    );
}

#[test]
fn one_run_reports_the_errors_of_all_files() {
    let result = import_book("real_book", |name, text| {
        let text = complete_real_book(name, text).replace("900000.00,USD", "n/a,EUR");
        let text = text.replace("2127-03-15,FX", "2127-03-15,FOREX").replace("-000002", "-000001");
        if name == "positions" { text + "GSI-HOUSE-02,ESH7,1.5,,\n" } else { text }
    });
    let expected = [
        "prices.csv, row 5: risk_class is \"FOREX\"; it has no row in scenarios.csv",
        "portfolios.csv, row 4: collateral is \"n/a\"",
        "portfolios.csv, row 4: currency is \"EUR\"; a book has one currency, and this one's is USD",
        "positions.csv, row 5: portfolio is \"GSI-HOUSE-02\"",
        "positions.csv, row 5: quantity is \"1.5\"",
        "positions.csv, row 5: price is empty",
        "positions.csv: portfolio GSI-HOUSE-01: several rows have the trade_id T20270108-000001",
    ];
    assert_errors(result, &expected);
}

#[test]
fn column_that_changes_a_position_is_applied_or_refused() {
    let import_position = |column: &str, value: &str| {
        let row = format!("portfolio,instrument,quantity,{column}\nMRX-HOUSE-01,ESH7,1,{value}\n");
        import_book("real_book", |name, text| match name {
            "positions" => row.clone(),
            _ => complete_real_book(name, text),
        })
    };
    for (column, same, other, cause) in [
        ("multiplier", "50.0", "5", "the instrument's multiplier in prices.csv is 50"),
        ("currency", "usd", "USd", "a book has one currency"),
        ("price", "$6012.25", "€6012.25", "a book has one currency"),
        ("type", "Future", "CALL", "whether it is an option"),
        ("strike", "0", "5500", "is an option"),
        ("expiry", "2127-03-19", "2127-06-17", "no such expiry"),
        ("haircut", "", "2%", "an unknown column"),
    ] {
        let book = import_position(column, same).unwrap();
        assert_eq!(get_amounts(&book, "MRX-HOUSE-01")[1..3], ["0.00", "24049.00"]);
        assert_errors(import_position(column, other), &[cause]);
    }
}

#[test]
fn decimals_need_a_currency() {
    let expected =
        ["scenarios.csv: the file is missing", "\"3,000,000.00\"; the files state no currency"];
    assert_errors(import_book("decimal_dollars", |_, text| text), &expected);
    let result = import_files(&[("prices.csv", b"instrument,price\n0,150.00\n1,5\n")]);
    assert_errors(result, &["price is \"150.00\"; the files state no currency"]);

    let book = import_book("decimal_dollars", |name, text| match name {
        "scenarios" => format_scenarios(&[("0", "10%")]),
        "prices" => "instrument,price,multiplier\n0,150.00,1\n".into(),
        _ => text.replace("collateral", "Collateral (USD)").replace("30061250", "150.00"),
    });
    assert_eq!(get_amounts(&book.unwrap(), "1"), ["3000000.00", "0.00", "750.00", "2999250.00"]);
}

#[test]
fn shock_that_may_be_in_percent_needs_its_unit() {
    let expected = ["scenarios.csv, row 2: shock_3 is \"3.00\"; it needs a unit"];
    assert_errors(import_book("percent_shocks", |_, text| text), &expected);
    assert_errors(
        import_book("percent_shocks", |_, text| text.replace(".00", "")),
        &["it needs a unit"],
    );
    let book = import_book("percent_shocks", |_, text| text.replace(".00", ".00%")).unwrap();
    assert_eq!(book.market.risk_classes[0].shocks[14..], [900, -900]);
    for name in ["shock_16 (%)", "shock_16_pct"] {
        let text = format_scenarios(&[("0", "9")]).replace("shock_16", name).replace("-9", "-9%");
        let book = import_files(&[("scenarios.csv", text.as_bytes())]).unwrap();
        assert_eq!(book.market.risk_classes[0].shocks[14..], [-900, 900]);
    }
}

#[test]
fn repeated_or_truncated_row_is_rejected() {
    let expected = ["positions.csv: portfolio 5: several rows have the trade_id 6"];
    assert_errors(import_book("duplicate_trade_id", |_, text| text), &expected);
    let expected = ["positions.csv, row 7: the file may be cut short: it ends after \"5\""];
    assert_errors(import_book("truncated_positions", |_, text| text), &expected);
}

#[test]
fn side_column_gives_the_sign() {
    let book = import_book("side_column", |_, text| text).unwrap();
    let quantities: Vec<_> = book.portfolios["5"].lots.iter().map(|lot| lot.quantity).collect();
    assert_eq!(quantities, [100, -100]);
}

#[test]
fn class_in_use_needs_scenarios() {
    let mut expected =
        vec!["prices.csv, row 7: risk_class is \"4\"", "owner is \"99999\"; it has no row"];
    expected.extend(["it is far from the market price"; 5]);
    let remove_manifest = |name: &str, text: String| match name {
        "manifest" => String::new(),
        "scenarios" => text
            .replace(",shock", "_bp,shock")
            .replace("class_bp", "class")
            .replace("shock_16", "shock_16_bp"),
        _ => text,
    };
    assert_errors(import_book("export_with_new_class", remove_manifest), &expected);
    let text = format_scenarios(&[("0", "900bp")]).replace("-900", "900bp");
    assert!(import_files(&[("scenarios.csv", text.as_bytes())]).unwrap_err().contains("scenarios"));
    let text = format_scenarios(&[("A", "900bp"), ("B", "500bp")]);
    let error = import_files(&[("scenarios.csv", text.as_bytes())]).unwrap_err();
    assert!(error.contains("row 2: risk_class is empty; it must select a class"), "{error}");
}

#[test]
fn misspelled_offset_group_is_rejected() {
    let import_groups = |first: &str, second: &str| {
        let text = format_scenarios(&[(first, "900bp"), (second, "900bp")]);
        import_files(&[
            ("scenarios.csv", format!("offset_group,{text}").as_bytes()),
            ("prices.csv", b"instrument,price,risk_class\n0,100,A\n1,250,B\n"),
        ])
    };
    let classes = import_groups("EQUITY,A", "EQUITY,B").unwrap().market.risk_classes;
    assert_eq!(classes[1].offset_group, "EQUITY".parse().ok());
    assert_errors(import_groups("EQUITY,A", "Equity,B"), &["group EQUITY;", "group Equity;"]);
}

#[test]
fn export_of_format_1_imports_whole_with_its_lots_marked_at_its_prices() {
    let book = import_book("export_with_new_class", |_, text| remove_rows(&text, ",5000000,"));
    let book = book.unwrap();
    assert_eq!(book.portfolios.values().map(|portfolio| portfolio.lots.len()).sum::<usize>(), 16);
    assert_eq!((book.portfolios.len(), book.market.price_version), (9, 6));
    assert!(book.margins.values().all(|margin| margin.unrealized_profit == 0.into()));
    // 500 x 11051563 x 2.62% = 144775475.3.
    assert_eq!(get_amounts(&book, "2"), ["400000000", "0", "144775476", "255224524"]);
    let lot = &book.portfolios["4"].lots[2];
    assert_eq!((lot.quantity, lot.price, &lot.trade_id), (1_000_000, 0.into(), &Some(900.into())));
    let marex = &book.clients[&book.portfolios["50"].owner];
    assert_eq!((&marex.registration.name[..], marex.created_object_count), ("Marex", 2));
    assert!(book.clients[&ClientId(101)].is_revoked);
}

#[test]
fn firms_are_imported_by_name_and_public_key() {
    let key = SecretKey::generate().public_key();
    let import_clients = |rows: &str, owner: &str| {
        let clients =
            format!("name,roles,public_key,client\n{}NTC,,,100\n", rows.replace('\n', ",\n"));
        let portfolios = format!("portfolio,owner,collateral\n7,{owner},0\n9,100,0\n");
        import_files(&[
            ("clients.csv", clients.as_bytes()),
            ("portfolios.csv", portfolios.as_bytes()),
        ])
    };
    let book = import_clients(&format!("GSI,firm reduce_only,{key}\n"), "GSI").unwrap();
    assert_eq!(["7", "9"].map(|name| book.portfolios[name].owner.0), [101, 100]);
    let firm = &book.clients[&ClientId(101)];
    assert_eq!(
        (firm.public_key, firm.registration.roles),
        (Some(key), ROLE_FIRM | ROLE_REDUCE_ONLY)
    );
    for (rows, owner, cause) in [
        (format!("GSI,,{key}\n"), "GS1", "owner is \"GS1\"; it has no row in clients.csv"),
        (format!("GSI,,{key}\nMRX,,{key}\n"), "GSI", "an earlier row has it too"),
        ("GSI,,abc\n".into(), "GSI", "expected the 64 hexadecimal digits"),
        ("GSI,trader,\n".into(), "GSI", "the roles are firm"),
        ("prices,,\n".into(), "101", "it is the name of the standard client 1"),
        (String::new(), "2", "owner is \"2\"; it has no row in clients.csv"),
    ] {
        assert_errors(import_clients(&rows, owner), &[cause]);
    }
    let result =
        import_files(&[("portfolios.csv", b"portfolio,owner,collateral\n7,2,0\n9,100,0\n")]);
    assert_errors(result, &["owner is \"2\"; the clearing house's clients"]);
}

#[test]
fn only_an_export_may_have_a_name_with_an_invisible_end() {
    let scenarios = format_scenarios(&[("0", "16%"), ("NAME", "5%")]);
    let grouped_scenarios =
        format!("note,offset_group,{}", format_scenarios(&[("a,NAME,0", "5%")]));
    for (file_name, template) in [
        (
            "prices.csv",
            "instrument,price,risk_class,multiplier\n1,250,0,1\n0,100,0,1\nNAME,5,0,1\n",
        ),
        ("portfolios.csv", "portfolio,owner,collateral\n9,100,0\n7,100,5\nNAME,100,1\n"),
        ("portfolios.csv", "portfolio,owner,collateral\n9,X1,0\n7,NAME,5\n"),
        ("clients.csv", "name,client\nX1,100\nNAME,4711\n"),
        ("positions.csv", "portfolio,instrument,quantity,trade_id\n7,1,5,X1\n7,1,5,NAME\n"),
        ("scenarios.csv", &scenarios),
        ("scenarios.csv", &grouped_scenarios),
    ] {
        for (name, expected) in
            [("\u{feff}X1", "starts with U+FEFF"), ("X1\u{a0}", "ends with U+00A0")]
        {
            let text = template.replace("NAME", name);
            let prices: &[u8] = b"instrument,price,risk_class\n1,250,0\n0,100,0\n";
            let files = [("prices.csv", prices), (file_name, text.as_bytes())];
            import_export(1, "", &files).unwrap();
            assert_errors(import_files(&files), &[expected]);
        }
    }
}
