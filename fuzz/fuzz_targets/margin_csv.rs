//! Each file of an import, among valid others.

#![no_main]

#[path = "../../margin/csv/tests/common/mod.rs"]
mod common;

const FILE_NAMES: [&str; 9] = [
    "positions.csv",
    "portfolios.csv",
    "prices.csv",
    "clients.csv",
    "scenarios.csv",
    "risk_arrays.csv",
    "closed_lots.csv",
    "retained_trades.csv",
    "manifest.toml",
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for name in FILE_NAMES {
        let _ = common::import_files(&[(name, bytes)]);
    }
});
