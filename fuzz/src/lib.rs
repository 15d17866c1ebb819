//! What the fuzz targets share.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{decode, decode_prefix, encode};

/// The zeros after an input. They complete most values, whose exact length a fuzzer rarely finds.
const PADDING_BYTES: usize = 2048;

/// Decodes `bytes`, or else the start of `bytes` and padding. Also returns the bytes that the value has used.
pub fn decode_padded<T: BorshDeserialize>(bytes: &[u8]) -> Option<(T, Vec<u8>)> {
    if let Ok(value) = decode(bytes) {
        return Some((value, bytes.to_vec()));
    }
    let padded = [bytes, &[0; PADDING_BYTES]].concat();
    let mut remaining = &padded[..];
    let value = decode_prefix(&mut remaining).ok()?;
    Some((value, padded[..padded.len() - remaining.len()].to_vec()))
}

/// Like [`decode_padded`], and panics if the value has a different encoding.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (value, used_bytes) = decode_padded(bytes)?;
    assert_eq!(encode(&value), used_bytes, "{} has two encodings", std::any::type_name::<T>());
    Some(value)
}
