//! A changed notation of a valid book imports to the same values, or is refused.

mod common;

use common::{Book, format_scenarios, import_with_options};
use rand::prelude::*;
use selex_margin_csv::ImportOptions;

const SEED_COUNT: u64 = 600;

#[derive(Clone)]
enum Value {
    Text(String),
    Integer(i64),
    Cents(i64),
}

#[derive(Clone)]
struct Table {
    /// The accepted names of each column.
    columns: Vec<&'static [&'static str]>,
    rows: Vec<Vec<Value>>,
    /// The index of the column that a totals row sums.
    total_index: usize,
}

fn create_text(text: &str) -> Value {
    Value::Text(text.into())
}

/// Returns the portfolios, the prices and the positions. Round numbers have the most readings.
fn generate_book(random: &mut StdRng) -> [Table; 3] {
    let mut draw_number =
        || random.random_range(1..40) * [1, 25, 100, 1_000].choose(random).unwrap();
    let (names, symbols) = (["GSI-1", "Smith, Jones", "9001"], ["ESH7", "ALL"]);
    let portfolios = names.into_iter().zip(["GSI", "GSI2", "Müller"]).map(|(name, owner)| {
        vec![create_text(name), create_text(owner), Value::Cents(draw_number() * 100_000)]
    });
    let portfolios = Table {
        columns: vec![&["portfolio", "Account ID"], &["owner", "Firm"], &["collateral"]],
        rows: portfolios.collect(),
        total_index: 2,
    };
    let prices = symbols.map(|symbol| {
        let (price, multiplier) = (Value::Cents(draw_number() * 50), Value::Integer(draw_number()));
        vec![create_text(symbol), price, multiplier, create_text("USD")]
    });
    let prices = Table {
        columns: vec![
            &["instrument", "Symbol"],
            &["price", "Price (USD)"],
            &["multiplier"],
            &["ccy"],
        ],
        rows: prices.into(),
        total_index: 1,
    };
    let positions = (0..6).map(|index| {
        let quantity = Value::Integer(draw_number() * [1, -1][index / 3]);
        let trade_id = create_text(["", "T1", "", "200", "T12", ""][index]);
        let price = Value::Cents(draw_number() * 50);
        vec![
            create_text(names[index % 3]),
            create_text(symbols[index % 2]),
            price,
            quantity,
            trade_id,
        ]
    });
    let positions = Table {
        columns: vec![
            &["portfolio"],
            &["instrument"],
            &["price"],
            &["quantity", "Qty"],
            &["trade_id"],
        ],
        rows: positions.collect(),
        total_index: 3,
    };
    [portfolios, prices, positions]
}

/// Makes the choices of one file. The first option of each is that of a clean file.
struct Notation<'a> {
    random: &'a mut StdRng,
    change_probability: f64,
}

impl Notation<'_> {
    fn choose_option<T: Copy>(&mut self, options: &[T]) -> T {
        let is_changed = self.random.random_bool(self.change_probability);
        if is_changed { *options.choose(self.random).unwrap() } else { options[0] }
    }

    fn add_totals_row(&mut self, table: &mut Table) {
        let label = self.choose_option(&["", "Total", "Grand total:", "Total GSI", "GSI Subtotal"]);
        if label.is_empty() {
            return;
        }
        let rows = &table.rows[..self.choose_option(&[table.rows.len(), 1])];
        let mut row = rows[0].clone();
        if self.choose_option(&[true, false]) {
            row.fill(create_text(""));
        }
        row[0] = create_text(label);
        let values = rows.iter().map(|row| row[table.total_index].clone());
        let sum = values.reduce(|sum, value| match (sum, value) {
            (Value::Integer(sum), Value::Integer(value)) => Value::Integer(sum + value),
            (Value::Cents(sum), Value::Cents(value)) => Value::Cents(sum + value),
            _ => unreachable!("a column has one type"),
        });
        row[table.total_index] = sum.unwrap();
        table.rows.push(row);
    }

    /// Moves the signs of the quantities to a column, and adds notes.
    fn add_columns(&mut self, table: &mut Table) {
        if table.columns[table.total_index][0] == "quantity" && self.choose_option(&[false, true]) {
            table.columns.push(&["side", "side_name", "B/S"]);
            for row in &mut table.rows {
                let Value::Integer(quantity) = row[table.total_index] else { unreachable!() };
                row[table.total_index] = Value::Integer(quantity.abs());
                row.push(create_text(if quantity < 0 { "Sell" } else { "Buy" }));
            }
        }
        if self.choose_option(&[false, true]) {
            table.columns.push(&["note", "Firm Name"]);
            for row in &mut table.rows {
                row.push(create_text(
                    self.choose_option(&["", "late", "\"", "a, b", "a\nb", "Total"]),
                ));
            }
        }
    }

    fn format_table(&mut self, mut table: Table) -> Vec<u8> {
        self.add_columns(&mut table);
        self.add_totals_row(&mut table);
        let delimiter = self.choose_option(&[",", ";", "\t", "|"]);
        let (separator, mark) =
            self.choose_option(&[("", "."), (",", "."), (".", ","), (" ", ","), ("", ",")]);
        let (minus_prefix, minus_suffix) = self.choose_option(&[("-", ""), ("(", ")"), ("", "-")]);
        let symbol = self.choose_option(&["", "$"]);
        let [has_zero_cents, has_quotes] = [(); 2].map(|()| self.choose_option(&[true, false]));
        // In a file with commas as delimiters, `1.950` alone is the documented notation of 1.95.
        let has_zero_cents = has_zero_cents || (delimiter, separator) == (",", ".");
        let titles = [("", 1), ("End of day\n\n", 1), ("USD '000\n", 1_000), ("in $k\n", 1_000)];
        let has_amounts = table.columns[table.total_index][0] == "collateral";
        let (title, divisor) = self.choose_option(&titles[..if has_amounts { 4 } else { 2 }]);
        let format_number = |number: i64, symbol: &str, fraction: &str| {
            let mut digits = number.abs().to_string();
            for index in (1..digits.len()).rev().skip(2).step_by(3) {
                digits.insert_str(index, separator);
            }
            let (prefix, suffix) = if number < 0 { (minus_prefix, minus_suffix) } else { ("", "") };
            format!("{prefix}{symbol}{digits}{fraction}{suffix}")
        };
        let format_value = |value: &Value| match *value {
            Value::Text(ref text) => text.clone(),
            Value::Integer(number) => format_number(number, "", ""),
            Value::Cents(cents) => {
                let fraction = format!("{mark}{:02}", cents / divisor % 100);
                let has_fraction = has_zero_cents || !fraction.ends_with("00");
                format_number(
                    cents / divisor / 100,
                    symbol,
                    if has_fraction { &fraction } else { "" },
                )
            }
        };
        let header =
            table.columns.iter().map(|names| self.choose_option(names).to_owned()).collect();
        let mut rows: Vec<Vec<String>> = vec![header];
        rows.extend(table.rows.iter().map(|row| row.iter().map(format_value).collect()));
        let mut indexes: Vec<_> = (0..table.columns.len()).collect();
        if self.choose_option(&[false, true]) {
            indexes.shuffle(self.random);
        }
        let padding = self.choose_option(&["", delimiter]);
        let mut text = title.to_owned();
        for row in rows {
            let cells = indexes.iter().map(|&index| match &row[index] {
                cell if has_quotes && (cell.contains(delimiter) || cell.contains(['"', '\n'])) => {
                    format!("\"{}\"", cell.replace('"', "\"\""))
                }
                cell => cell.clone(),
            });
            text += &format!("{}{padding}\n", cells.collect::<Vec<_>>().join(delimiter));
        }
        (0..self.choose_option(&[0, 0, 0, 1, 2, 3])).for_each(|_| _ = text.pop());
        let text = text.replace('\n', self.choose_option(&["\n", "\r\n", "\r"]));
        match self.choose_option(&["UTF-8", "UTF-8 with a mark", "UTF-16"]) {
            "UTF-8" => text.into(),
            "UTF-16" => {
                format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
            }
            _ => format!("\u{feff}{text}").into(),
        }
    }
}

/// Also returns the files' text.
fn import_notation(seed: u64, change_probability: f64) -> (Result<Book, String>, String) {
    let random = &mut StdRng::seed_from_u64(seed);
    let (tables, mut index) = (generate_book(random), 0);
    // Only one file changes, since a refusal of any file hides a misreading of another.
    let files = tables.map(|table| {
        index += 1;
        let change_probability =
            if (seed + index).is_multiple_of(3) { change_probability } else { 0.0 };
        Notation { random, change_probability }.format_table(table)
    });
    // The lots' prices are unrelated to the market's.
    let options = ImportOptions { are_lot_prices_confirmed: true, ..ImportOptions::default() };
    let result = import_with_options(
        &[
            ("portfolios.csv", &files[0]),
            ("prices.csv", &files[1]),
            ("positions.csv", &files[2]),
            ("scenarios.csv", format_scenarios(&[("A", "8%")]).as_bytes()),
        ],
        options,
    );
    (result.map(|(book, _)| book), String::from_utf8_lossy(&files.concat()).replace('\0', ""))
}

#[test]
fn changed_notation_imports_to_the_same_values_or_is_refused() {
    let mut imported_count = 0;
    for seed in 0..SEED_COUNT {
        if let (Ok(actual), text) = import_notation(seed, 0.6) {
            let expected = import_notation(seed, 0.0).0.unwrap();
            assert!(
                actual == expected,
                "seed {seed}:\n{text}\n{}\n{}",
                actual.totals,
                expected.totals
            );
            imported_count += 1;
        }
    }
    assert!(imported_count > SEED_COUNT / 3, "only {imported_count} notations were imported");
}
