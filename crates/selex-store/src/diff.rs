//! Bytes as their difference from an earlier version: their length (4 bytes), then an LZ4 block whose
//! dictionary is that version.

use lz4_flex::block::{
    compress_prepend_size_with_dict, decompress_size_prepended_with_dict, uncompressed_size,
};

/// One byte of an LZ4 block stands for at most this many.
const MAX_EXPANSION: usize = 255;

pub(crate) fn compute_diff(base: &[u8], bytes: &[u8]) -> Vec<u8> {
    compress_prepend_size_with_dict(bytes, base)
}

/// The caller verifies the result. It is empty if `diff` is malformed, or does not fit `base`.
pub(crate) fn apply_diff(base: &[u8], diff: &[u8]) -> Vec<u8> {
    match uncompressed_size(diff) {
        Ok((byte_count, block)) if byte_count <= MAX_EXPANSION * block.len() => {
            decompress_size_prepended_with_dict(diff, base).unwrap_or_default()
        }
        _ => Vec::new(),
    }
}
