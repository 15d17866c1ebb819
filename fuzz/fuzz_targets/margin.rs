//! The margin service's payloads, replies, risk arrays and settings, and its names and decimals as text.

#![no_main]

use selex_fuzz::decode_padded;
use selex_margin::{Decimal, Name, Operation, Reply, RiskArrays, Settings};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(operation) = Operation::decode(bytes) {
        let _ = operation.validate();
    }
    let _ = Reply::decode(bytes);
    if let Some((_, used_bytes)) = decode_padded::<Reply>(bytes) {
        let _ = Reply::decode(&used_bytes);
    }
    if let Ok(arrays) = RiskArrays::new(&[b"selex risk arrays 1\n", bytes].concat()) {
        let _ = (arrays.check_index(), arrays.to_string());
    }
    let _ = Settings::decode(bytes);
    let text = String::from_utf8_lossy(bytes);
    if let Ok(decimal) = text.parse::<Decimal>() {
        assert_eq!(decimal.to_string().parse(), Ok(decimal));
    }
    if let Ok(name) = text.parse::<Name>() {
        assert_eq!(name.to_string(), text);
    }
});
