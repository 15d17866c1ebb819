//! A peer's delta yields an error, or an object whose digest is that of its bytes.

#![no_main]

use std::sync::LazyLock;

use selex_fuzz::decode_canonical;
use selex_types::Object;
use selex_types::limits::PAGE_BYTES;

static BASE: LazyLock<Object> =
    LazyLock::new(|| Object::from_bytes(vec![1; 2 * PAGE_BYTES + 1].into()).unwrap());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(Ok(object)) = decode_canonical(bytes).map(|delta| BASE.apply_delta(delta)) {
        assert_eq!(object, Object::from_bytes(object.to_vec().into()).unwrap());
    }
});
