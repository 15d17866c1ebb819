//! The margin service's payloads, replies and settings, and its names and decimals as text.

#![no_main]

use selex_margin::{Decimal, Name, Operation, Reply, Settings};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(operation) = Operation::decode(bytes) {
        let _ = operation.validate();
    }
    let _ = Reply::decode(bytes);
    let _ = Settings::decode(bytes);
    let text = String::from_utf8_lossy(bytes);
    if let Ok(decimal) = text.parse::<Decimal>() {
        assert_eq!(decimal.to_string().parse(), Ok(decimal));
    }
    if let Ok(name) = text.parse::<Name>() {
        assert_eq!(name.to_string(), text);
    }
});
