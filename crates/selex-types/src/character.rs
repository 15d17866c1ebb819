//! Classes of characters. They are fixed lists, because the Unicode tables differ between builds.
//! The outcomes of requests depend on them, so a list changes only with a new [`crate::Revision`].

/// Matches control characters, line separators, annotation marks, and Unicode's default-ignorable
/// characters, such as the bidirectional, zero-width and tag characters.
pub fn is_invisible_character(character: char) -> bool {
    matches!(
        u32::from(character),
        0..=0x1f | 0x7f..=0x9f | 0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5
            | 0x180b..=0x180f | 0x200b..=0x200f | 0x2028..=0x202e | 0x2060..=0x206f | 0x3164
            | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfffb | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    )
}

/// Matches Unicode's space separators, and the blank Braille pattern.
pub fn is_space_character(character: char) -> bool {
    matches!(
        u32::from(character),
        0x20 | 0xa0 | 0x1680 | 0x2000..=0x200a | 0x202f | 0x205f | 0x2800 | 0x3000
    )
}
