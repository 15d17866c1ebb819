//! Bytes as their difference from an earlier version: their length (4 bytes), then an LZ4 block whose
//! dictionary is that version. A page's diff first has the lengths of the common prefix and suffix
//! (2 bytes each), and covers only the bytes between them.

use lz4_flex::block::{
    compress_prepend_size_with_dict, decompress_size_prepended_with_dict, uncompressed_size,
};
use selex_types::count_common_prefix;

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

/// Most writes change one short range of a page, and LZ4 would hash all the rest of it twice.
pub(crate) fn compute_page_diff(base: &[u8], page: &[u8]) -> Vec<u8> {
    let prefix_bytes = count_common_prefix(base, page);
    let (base, page) = (&base[prefix_bytes..], &page[prefix_bytes..]);
    let words = base.as_rchunks::<16>().1.iter().rev().zip(page.as_rchunks::<16>().1.iter().rev());
    let suffix_bytes = 16 * words.take_while(|(left, right)| left == right).count();
    let [base, page] = [base, page].map(|bytes| &bytes[..bytes.len() - suffix_bytes]);
    let lengths = [prefix_bytes, suffix_bytes].map(|length| (length as u16).to_le_bytes());
    [lengths.as_flattened(), &compute_diff(base, page)].concat()
}

/// The caller verifies the result, as for [`apply_diff`].
pub(crate) fn apply_page_diff(base: &[u8], diff: &[u8]) -> Vec<u8> {
    let assemble_page = || {
        let (prefix_bytes, diff) = diff.split_first_chunk()?;
        let (suffix_bytes, diff) = diff.split_first_chunk()?;
        let (prefix, base) = base.split_at_checked(u16::from_le_bytes(*prefix_bytes).into())?;
        let (base, suffix) =
            base.split_at(base.len().checked_sub(u16::from_le_bytes(*suffix_bytes).into())?);
        Some([prefix, &apply_diff(base, diff), suffix].concat())
    };
    assemble_page().unwrap_or_default()
}
