//! An owner, a role, a unit or a row that has two readings is refused with its cause.

mod common;

use common::{Book, assert_error, import_export, import_file, import_files};
use selex_margin::{ROLE_CLEARING_HOUSE, ROLE_FIRM};
use selex_types::ClientId;

const PORTFOLIOS: &str = "portfolio,owner,collateral\n7,GSI,2500\n9,NTC,1800\n";

fn import_clients(clients: &str, [first, second]: [&str; 2]) -> Result<Book, String> {
    let portfolios = PORTFOLIOS.replace("GSI", first).replace("NTC", second);
    import_files(&[("clients.csv", clients.as_bytes()), ("portfolios.csv", portfolios.as_bytes())])
}

fn list_owner_names(book: &Book) -> [&str; 2] {
    ["7", "9"].map(|name| &book.clients[&book.portfolios[name].owner].registration.name[..])
}

#[test]
fn only_a_standard_client_has_its_privileges_by_default() {
    for id in [0, 1, 2, 17] {
        let clients = format!("client,name\n{id},GSI\n100,NTC\n");
        assert_error(import_clients(&clients, ["GSI", "NTC"]), "identifier of the standard client");
    }
    let clients = "client,name,roles\n0,GSI,firm\n100,NTC,\n";
    assert_error(import_clients(clients, ["GSI", "NTC"]), "identifier of the standard client");
    let clients = "client,name,roles\n2,GSI,firm\n3,clearing-house-1,\n18,NTC,\n";
    let book = import_clients(clients, ["GSI", "NTC"]).unwrap();
    let settings = [2, 3, 18].map(|id| &book.clients[&ClientId(id)].registration);
    let expected = [(ROLE_FIRM, 1), (ROLE_CLEARING_HOUSE, 256), (ROLE_FIRM, 1)];
    assert_eq!(settings.map(|client| (client.roles, client.weight)), expected);
}

#[test]
fn numeric_owner_denotes_exactly_one_listed_client() {
    for name in ["101", "0101"] {
        let clients = format!("client,name\n100,{name}\n101,905\n");
        assert_error(import_clients(&clients, ["101", "905"]), "the name of one client and the");
    }
    let clients = "client,name\n100,904\n101,905\n";
    assert_eq!(list_owner_names(&import_clients(clients, ["905", "100"]).unwrap()), ["905", "904"]);
    assert_error(import_clients(clients, ["100", "110"]), "it has no row in clients.csv");
}

#[test]
fn owner_in_an_export_is_an_identifier_that_may_be_unregistered() {
    let files = [("clients.csv", &b"client,name\n100,'4711\n"[..])];
    let book = import_export(3, "logic_version = 1", &files).unwrap();
    assert_eq!(["7", "9"].map(|name| book.portfolios[name].owner.0), [4711, 100]);
    assert!(!book.clients.contains_key(&ClientId(4711)));
}

#[test]
fn cell_at_the_end_of_the_first_chunk_does_not_decide_the_decimal_mark() {
    const CHUNK_BYTES: usize = 4 << 20;
    let (start, end) = ("portfolio,owner,collateral (USD),note\n7,GSI,1,", "\n9,GSI,\"959,00");
    let note = "x".repeat(CHUNK_BYTES - start.len() - end.len());
    let book = import_files(&[
        ("portfolios.csv", format!("{start}{note}{end}0\",\n").as_bytes()),
        ("prices.csv", b"instrument,price,multiplier\n0,1,1\n1,1,1\n"),
    ]);
    assert_eq!(book.unwrap().portfolios["9"].collateral, 959_000.into());
}

#[test]
fn collateral_whose_point_may_mark_thousands_is_refused() {
    let import_collateral = |currency: &str| {
        let text =
            format!("portfolio,owner,collateral,ccy\n7,A,250.000,{currency}\n9,A,0,{currency}\n");
        let prices = b"instrument,price,multiplier\n0,1,1\n1,1,1\n";
        import_files(&[("portfolios.csv", text.as_bytes()), ("prices.csv", prices)])
    };
    assert_error(import_collateral("EUR"), "the point may mark thousands");
    assert_eq!(import_collateral("KWD").unwrap().portfolios["7"].collateral, 250.into());
}

#[test]
fn decimal_point_is_not_assumed_in_a_book_with_decimal_commas() {
    let import_price = |cells: &str, portfolios: &str| {
        let prices = format!("instrument,price (EUR),multiplier\n0,{cells}\n1,1,1\n");
        import_files(&[
            ("prices.csv", prices.as_bytes()),
            ("portfolios.csv", portfolios.as_bytes()),
        ])
    };
    let commas = PORTFOLIOS.replace("2500", "\"2500,50\"");
    let semicolons = PORTFOLIOS.replace(',', ";").replace("2500", "2500,50");
    for (cells, portfolios) in
        [("\"99,125\",1", &commas), ("99,1.000", &commas), ("\"99,125\",1", &semicolons)]
    {
        assert_error(import_price(cells, portfolios), "may mark thousands or a fraction");
    }
    for (cells, portfolios, expected) in [
        ("\"99,125\",1", PORTFOLIOS, "99125.00"),
        ("99.125,1", &semicolons, "99.125"),
        ("99.125,0.5", &commas, "99.125"),
    ] {
        let book = import_price(cells, portfolios).unwrap();
        assert_eq!(book.market.instruments[0].price.to_string(), expected);
    }
    let prices = b"instrument,price (EUR),multiplier\n0,99.125,1\n1,1,1\n";
    let files = [("portfolios.csv", commas.as_bytes()), ("prices.csv", prices)];
    import_export(4, "logic_version = 1", &files).unwrap();
}

#[test]
fn column_name_with_a_minus_sign_is_refused() {
    let import_columns = |names: &str| {
        import_file("positions.csv", &format!("portfolio,instrument,{names}\n7,0,5,99\n"))
    };
    for name in ["quantity (-)", "qty [ - ]", "-quantity", "quantity-"] {
        assert_error(import_columns(&format!("{name},price")), "no header row has quantity");
    }
    assert_error(import_columns("quantity,price (-USD)"), "an unknown column");
    for names in ["quantity,trade-price", "quantity,Trade - Price"] {
        import_columns(names).unwrap();
    }
    import_file("prices.csv", "instrument,price - $,multiplier\n0,1,1\n1,1,1\n").unwrap();
}

#[test]
fn row_is_a_total_only_if_it_cannot_be_data() {
    let import_rows = |rows: &str| import_file("portfolios.csv", &format!("{PORTFOLIOS}{rows}\n"));
    for rows in
        ["Total collateral,All firms,4300", "Total,N/A,4300", "Subtotal,,4300\nGrand total:,,4300"]
    {
        assert_eq!(import_rows(rows), import_rows(""), "{rows}");
    }
    for rows in ["Total GSI,GSI,2500", "GSI Total,GSI,2500", "Total,GSI,4300", "ALL,GSI Total,2500"]
    {
        assert_error(import_rows(rows), "the row may be a total");
    }
    assert_error(import_rows("Total,,4300\nGrand total,,9900"), "but the rows sum to 4300");
    let text = "owner,portfolio,collateral\nGSI,7,5\nGSI,9,5\nGSI,Total,10\n";
    assert_error(import_file("portfolios.csv", text), "the row may be a total");
    let text =
        "note,portfolio,owner,collateral\n,7,A,5\n,9,B,5\nGrand total,2 accounts,2 firms,10\n";
    assert_error(import_file("portfolios.csv", text), "the row may be a total");
    assert_eq!(import_rows("'Total Return,GSI,1\nSUM-HOUSE,'Total,2").unwrap().portfolios.len(), 4);

    let text = format!("{PORTFOLIOS}Total Return,GSI,1\n");
    let book = import_export(3, "logic_version = 1", &[("portfolios.csv", text.as_bytes())]);
    assert_eq!(book.unwrap().portfolios.len(), 3);
}

#[test]
fn positions_in_a_stock_named_total_are_imported() {
    let book = import_files(&[
        ("prices.csv", b"type,symbol,price\nstock,FIRST,10\nstock,'TOTAL,50\n"),
        ("positions.csv", b"symbol,account,qty\nTOTAL,8,0\nTOTAL,7,900\nTOTAL,9,-900\n"),
    ]);
    let portfolios = book.unwrap().portfolios;
    let lots = portfolios.values().flat_map(|portfolio| &portfolio.lots);
    assert_eq!(lots.map(|lot| lot.quantity).collect::<Vec<_>>(), [900, -900]);
}

#[test]
fn only_an_export_has_cancelled_or_migrated_lots() {
    for kind in ["cancelled", "migrated"] {
        let text = format!("portfolio,instrument,quantity,trade_id,lot_kind\n7,0,5,T,{kind}\n");
        assert_error(import_file("positions.csv", &text), "only an export has such lots");
        import_export(3, "logic_version = 1", &[("positions.csv", text.as_bytes())]).unwrap();
    }
}

#[test]
fn column_is_descriptive_only_if_all_its_words_are() {
    let import_column = |name: &str| {
        // The rows of one instrument must agree in a column that describes it.
        let instrument = u8::from(name == "symbol_description");
        let text = format!("{name},portfolio,instrument,quantity\nA,7,0,5\nB,9,{instrument},5\n");
        import_file("positions.csv", &text)
    };
    for name in ["side_name", "status_description", "instrument_type_name", "currency_name", ""] {
        assert_error(import_column(name), "an unknown column");
    }
    assert_error(import_column("as_of_time"), "several dates");
    for name in [
        "Firm Name",
        "symbol_description",
        "trade_time",
        "trade_date_time",
        "notes",
        "user_name",
        "book_name",
        "transact_time",
    ] {
        import_column(name).unwrap();
    }
}

#[test]
fn row_that_an_unquoted_delimiter_may_have_shifted_is_refused() {
    let header = "portfolio,instrument,quantity,trade_id";
    for rows in ["\n7,0,1,200,\n9,0,5,\n", "\n7,0,1,200,\n", ",\n9,0,5,\n7,0,1,200,\n"] {
        assert_error(import_file("positions.csv", &format!("{header}{rows}")), "too many fields");
    }
    let text = "portfolio,collateral,owner,note\n7,5,Smith,\n9,5,Smith, Jones,\n";
    assert_error(import_file("portfolios.csv", text), "too many fields");
    for rows in [",\n7,0,1,200,\n9,0,5,,\n", "\n7,0,1,A,\n9,0,5,,\n", ",\n7,0,1,A,\n9,0,5,\n"] {
        import_file("positions.csv", &format!("{header}{rows}")).unwrap();
    }
}

#[test]
fn quoted_field_that_contains_rows_is_refused() {
    let header = "portfolio,instrument,quantity,note";
    for text in [
        format!("{header}\n7,0,1,\"block trade\n7,0,2,\n7,0,3,\"late\"\n7,0,4,\n"),
        format!("{header}\n7,0,1,late\n7,0,2,\"\n7,0,3,\"\n7,0,4,\n"),
        format!("\"Page 1\n{header}\n7,0,1,\n\"Page 2\n{header}\n7,0,2,\n"),
    ] {
        assert_error(import_file("positions.csv", &text), "unclosed quote");
    }
}

#[test]
fn last_value_without_a_line_break_is_refused() {
    for (name, text) in [
        ("portfolios.csv", "portfolio,collateral,owner\n7,5,GSI\n9,5,GSI"),
        ("portfolios.csv", "portfolio,collateral,owner\n7,5,GSI\n9,5,GSI (UK)"),
        ("positions.csv", "portfolio,instrument,quantity,trade_id\n7,0,5,"),
    ] {
        assert_error(import_file(name, text), "may be cut short");
    }
}

#[test]
fn invalid_text_is_never_replaced() {
    let (start, end) = PORTFOLIOS.split_once('S').unwrap();
    let utf8 = [b"\xef\xbb\xbf", start.as_bytes(), b"\xfc", end.as_bytes()].concat();
    assert_error(import_files(&[("portfolios.csv", &utf8)]), "it is not UTF-8");
    let units = [0xfeff].into_iter().chain(start.encode_utf16()).chain([0xd800]);
    let utf16: Vec<_> = units.chain(end.encode_utf16()).flat_map(u16::to_le_bytes).collect();
    assert_error(import_files(&[("portfolios.csv", &utf16)]), "the replacement character");
}

#[test]
fn every_statement_of_a_unit_is_checked() {
    let note = "x".repeat(3 << 20);
    let text = format!("portfolio,owner,collateral,note\n7,A,1,{note}\n9,A,2,{note}\nTotal,,$3,\n");
    assert_error(import_file("portfolios.csv", &text), "only later rows state the currency USD");
    let text = "portfolio,owner,collateral,settled_profit\n7,A,1,150.00\n9,A,2,0\n";
    assert_error(import_file("portfolios.csv", text), "the files state no currency");
    let book = import_files(&[
        ("prices.csv", b"instrument,price (USD),multiplier\n0,1,1\n1,1,1\n"),
        ("portfolios.csv", b"portfolio,owner,collateral (EUR)\n7,A,$1.00\n9,A,$2.00\n"),
    ]);
    assert_error(book, "a book has one currency");
}

#[test]
fn expiry_that_may_start_with_a_two_digit_year_is_refused() {
    for expiry in ["241211", "210312", "24-01-31"] {
        let text = format!("instrument,price,multiplier,expiry\n0,1,1,{expiry}\n1,1,1,\n");
        assert_error(import_file("prices.csv", &text), "row 2: expiry is");
    }
}

#[test]
fn errors_of_the_service_are_reported_by_kind() {
    let rows = "7,0,2000000000000,1\n".repeat(5);
    let text = format!("portfolio,instrument,quantity,price\n{rows}7,0,1,9000000000000\n");
    assert_error(import_file("positions.csv", &text), "row 7: price is 9000000000000");
}

#[test]
fn last_name_needs_no_line_break_unless_it_starts_a_longer_one() {
    let import_last_name = |name| {
        let positions = format!("quantity,instrument,portfolio\n5,0,{name}");
        let portfolios = PORTFOLIOS.replace('9', "79");
        import_files(&[
            ("positions.csv", positions.as_bytes()),
            ("portfolios.csv", portfolios.as_bytes()),
        ])
    };
    assert_eq!(import_last_name("79").unwrap().portfolios["79"].lots.len(), 1);
    assert_error(import_last_name("7"), "may be cut short");
}
