//! What the fuzz targets share.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{decode, encode};

/// Decodes `bytes`, and panics if the value has a different encoding.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = decode(bytes).ok()?;
    assert_eq!(encode(&value), bytes, "{} has two encodings", std::any::type_name::<T>());
    Some(value)
}
