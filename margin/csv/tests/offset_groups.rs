//! Classes offset each other only as the file means it.

mod common;

use common::*;

const PRICES: (&str, &[u8]) = ("prices.csv", b"instrument,price,risk_class\n0,100,A\n1,250,B\n");

/// Each row has a class, its group and its first shocks, which are padded with bare zeros.
fn format_groups(rows: &[&str]) -> String {
    let header = format_scenarios(&[]).replace("risk_class", "risk_class,offset_group");
    let pad_row = |row: &&str| format!("{row}{}\n", ",0".repeat(18 - row.split(',').count()));
    header + &String::from_iter(rows.iter().map(pad_row))
}

fn import_groups(rows: &[&str]) -> Result<Book, String> {
    import_files(&[("scenarios.csv", format_groups(rows).as_bytes()), PRICES])
}

#[test]
fn filler_is_not_an_offset_group() {
    let format_rows = |group| ["A", "B"].map(|class| format!("{class},{group},-9%,9%"));
    let import_group = |group| import_groups(&format_rows(group).each_ref().map(String::as_str));
    for filler in ["NA", "0", "0.0", "none", "NONE", "Null", "n.a."] {
        assert_error(import_group(filler), "it may mean no group");
    }
    let book = import_group("'NA").unwrap();
    assert_eq!(book.market.risk_classes[0].offset_group, "NA".parse().ok());
    let expected = "A, B offset each other in the offset_group keine";
    assert!(import_group("keine").unwrap().warnings.contains(expected));
    let book = import_groups(&["A,EQ,-9%,9%", "B,EQ,-9%,9%", "C,,-9%,9%"]).unwrap();
    assert!(!book.warnings.contains("offset"), "{}", book.warnings);
    let text = format_groups(&["A,NA,-9%,9%", "B,NA,-9%,9%"]);
    import_export(4, "logic_version = 1", &[("scenarios.csv", text.as_bytes()), PRICES]).unwrap();
}

#[test]
fn warning_names_every_offset_group() {
    let rows = Vec::from_iter(
        ('A'..='T').enumerate().map(|(index, class)| format!("{class},G{},-9%,9%", index / 2)),
    );
    let warnings =
        import_groups(&Vec::from_iter(rows.iter().map(String::as_str))).unwrap().warnings;
    assert!(
        (0..10).all(|index| warnings.contains(&format!("offset_group G{index};"))),
        "{warnings}"
    );
}

#[test]
fn classes_of_an_offset_group_have_the_same_number_of_scenarios() {
    let rows = ["A,EQ,-8%,8%", "B,EQ,-8%,-4%,4%,8%"];
    let expected = "class A has 2 scenarios, but another of the offset_group EQ has 4";
    assert_error(import_groups(&rows), expected);
    assert!(import_groups(&["A,EQ,-8%,8%,0%,0bp", rows[1]]).unwrap().warnings.contains(expected));
    import_groups(&["A,,-8%,8%", "B,,-8%,-4%,4%,8%"]).unwrap();
    let text = format_groups(&rows);
    import_export(4, "logic_version = 1", &[("scenarios.csv", text.as_bytes()), PRICES]).unwrap();
}
