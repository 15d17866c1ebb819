//! The margin service's payloads, replies, settings and objects.

#![no_main]

use selex_margin::{MarketData, Operation, Portfolio, Reply, Settings};
use selex_types::Object;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(operation) = Operation::decode(bytes) {
        operation.list_portfolios();
    }
    let _ = Reply::decode(bytes);
    let _ = Settings::decode(bytes);
    let object = Object::from_bytes(bytes.to_vec().into()).unwrap();
    let _ = MarketData::decode(&object);
    let _ = Portfolio::decode(&object);
});
