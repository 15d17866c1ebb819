//! What the tests and the fuzz target share.

use std::collections::BTreeMap;
use std::sync::Mutex;

use selex_margin::Portfolio;
use selex_margin_csv::{CsvError, Import};

pub const POSITIONS: &str = "portfolio,instrument,quantity\n7,1,-5\n9,0,3\n7,0,1200\n";

/// Imports a small valid state in which `files` replace or add files.
pub fn import_files(files: &[(&str, &[u8])]) -> Result<BTreeMap<u64, Portfolio>, String> {
    let directory = tempfile::tempdir().unwrap();
    let defaults: [(&str, &[u8]); 3] = [
        ("prices.csv", b"instrument,price\n1,250\n0,100\n"),
        ("portfolios.csv", b"portfolio,owner,collateral\n9,100,0\n7,4711,5000\n8,100,1\n"),
        ("positions.csv", POSITIONS.as_bytes()),
    ];
    for (name, bytes) in defaults.iter().chain(files) {
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    let portfolios = Mutex::new(BTreeMap::new());
    let result = Import::open(directory.path()).and_then(|import| {
        let sorted = import.sort_positions(directory.path(), |_| Ok::<_, CsvError>(()))?;
        sorted.read_portfolios(|id, portfolio| {
            portfolios.lock().unwrap().insert(id, portfolio);
            Ok(())
        })
    });
    let prefix = format!("{}/", directory.path().display());
    result.map_err(|error| error.to_string().replace(&prefix, ""))?;
    Ok(portfolios.into_inner().unwrap())
}
