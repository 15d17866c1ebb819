//! What the tests and the fuzz target share.

// Each test binary uses a different part of this module.
#![allow(dead_code)]

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;

use selex_margin::{MARKET_OBJECT, Margin, MarketData, MarketView, Portfolio, is_portfolio_object};
use selex_margin_csv::{CsvError, Import, ImportOptions, ImportedClient};
use selex_types::{ClientId, Object, ObjectId};

pub const POSITIONS: &str = "portfolio,instrument,quantity\n7,1,-5\n9,0,3\n7,0,1200\n";

/// The result of an import.
#[derive(Debug, PartialEq)]
pub struct Book {
    pub market: MarketData,
    /// By name.
    pub portfolios: BTreeMap<String, Portfolio>,
    pub margins: BTreeMap<String, Margin>,
    pub clients: BTreeMap<ClientId, ImportedClient>,
    pub totals: String,
    pub warnings: String,
    pub objects: BTreeMap<ObjectId, Object>,
    pub risk_arrays: Option<Vec<u8>>,
}

/// Returns `scenarios.csv` with a class for each name, whose shocks are `size` up and down.
pub fn format_scenarios(classes: &[(&str, &str)]) -> String {
    let header: String = (1..=16).map(|index| format!(",shock_{index}")).collect();
    let format_row =
        |(name, size): &(&str, &str)| format!("{name}{},-{size},{size}\n", ",0".repeat(14));
    format!("risk_class{header}\n{}", classes.iter().map(format_row).collect::<String>())
}

/// Imports a small valid book in minor units, in which `files` replace or add files.
pub fn import_files(files: &[(&str, &[u8])]) -> Result<Book, String> {
    Ok(import_with_options(files, ImportOptions::default())?.0)
}

/// Like [`import_files`], and also returns the lines that describe the skipped rows.
pub fn import_with_options(
    files: &[(&str, &[u8])],
    options: ImportOptions,
) -> Result<(Book, Vec<String>), String> {
    let scenarios = format_scenarios(&[("0", "16%")]);
    let defaults: [(&str, &[u8]); 4] = [
        ("prices.csv", b"instrument,price\n1,250\n0,100\n"),
        ("portfolios.csv", b"portfolio,owner,collateral\n9,100,0\n7,4711,5000\n8,100,1\n"),
        ("positions.csv", POSITIONS.as_bytes()),
        ("scenarios.csv", scenarios.as_bytes()),
    ];
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in defaults.iter().chain(files) {
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    read_book(directory.path(), options)
}

pub fn import_directory(directory: &Path) -> Result<Book, String> {
    Ok(read_book(directory, ImportOptions::default())?.0)
}

/// An error and a skipped row have the paths relative to `directory`.
fn read_book(directory: &Path, options: ImportOptions) -> Result<(Book, Vec<String>), String> {
    let (mut skipped_rows, mut risk_arrays) = (Vec::new(), None);
    let objects = Mutex::new(BTreeMap::new());
    let result =
        Import::read(directory, options, &std::env::temp_dir(), |_, _| Ok::<_, CsvError>(()));
    let result = result.and_then(|import| {
        let (clients, rules) = (import.clients.clone(), import.get_rules());
        skipped_rows = import.list_skipped_rows();
        risk_arrays = import.get_risk_arrays().map(|(_, bytes)| bytes.to_vec());
        let totals = import.write_objects(|id, object| {
            objects.lock().unwrap().insert(id, object.clone());
            Ok::<_, CsvError>(())
        })?;
        Ok((clients, rules, totals))
    });
    let prefix = format!("{}/", directory.display());
    let (clients, rules, totals) =
        result.map_err(|error| error.to_string().replace(&prefix, ""))?;
    let objects = objects.into_inner().unwrap();
    let view = MarketView::new(&objects[&MARKET_OBJECT]).unwrap();
    let view = view.with_risk_arrays(risk_arrays.as_deref()).unwrap();
    let (mut portfolios, mut margins) = (BTreeMap::new(), BTreeMap::new());
    for (&id, object) in objects.iter().filter(|(id, _)| is_portfolio_object(**id)) {
        let portfolio = Portfolio::decode(id, object, &view).unwrap();
        let margin = portfolio.compute_margin(&view, rules.logic_version.0);
        if !matches!(margin, Err(selex_margin::MarginError::MissingScenarios(_))) {
            margins.insert(portfolio.name.to_string(), margin.unwrap());
        }
        portfolios.insert(portfolio.name.to_string(), portfolio);
    }
    let market = MarketData::decode(&objects[&MARKET_OBJECT]).unwrap();
    let warnings = totals.warnings.format_lines().join("\n").replace(&prefix, "");
    let totals = totals.to_string();
    let book =
        Book { market, portfolios, margins, clients, totals, warnings, objects, risk_arrays };
    Ok((book, skipped_rows.iter().map(|line| line.replace(&prefix, "")).collect()))
}

#[track_caller]
pub fn assert_error(result: Result<Book, String>, expected: &str) {
    let error = result.unwrap_err();
    assert!(error.contains(expected), "no {expected:?} in {error}");
}

pub fn import_file(name: &str, text: &str) -> Result<Book, String> {
    import_files(&[(name, text.as_bytes())])
}

/// `fields` are the manifest's last lines.
pub fn import_export(version: u32, fields: &str, files: &[(&str, &[u8])]) -> Result<Book, String> {
    let root = "0".repeat(64);
    let manifest = format!(
        "format_version = {version}\nheight = 1\nsequence = 1\nroot = '{root}'\n\
         price_version = 0\n{fields}"
    );
    import_files(&[files, &[("manifest.toml", manifest.as_bytes())]].concat())
}
