//! The rule for the first and last character of a name that a request or an import creates.
//!
//! Parsing a [`Name`] does not apply it, because earlier releases stored names that violate it.

use selex_types::{Revision, is_invisible_character, is_space_character};

use crate::revision::MarginRevision;
use crate::{MarginError, Name};

impl Name {
    /// Checks the value of `parameter` if the state does not have that name yet. A repeat of an
    /// applied request must be detected first.
    pub fn check_creation(
        &self,
        parameter: &'static str,
        revision: Revision,
    ) -> Result<(), MarginError> {
        match self {
            Self::Text(text) if revision.checks_new_names() => {
                check_visible_ends(parameter, text)?;
                match text.chars().next().filter(|&first| is_symbol_or_mark(first)) {
                    Some(first) => {
                        Err(MarginError::InvalidNameStart { parameter, code_point: first.into() })
                    }
                    None => Ok(()),
                }
            }
            _ => Ok(()),
        }
    }
}

/// Refuses a `text` that prints like the same text without its first or last character.
pub fn check_visible_ends(parameter: &'static str, text: &str) -> Result<(), MarginError> {
    for (position, character) in [("starts", text.chars().next()), ("ends", text.chars().last())] {
        if let Some(character) = character
            && (is_invisible_character(character) || is_space_character(character))
        {
            let code_point = character.into();
            return Err(MarginError::InvisibleNameEnd { parameter, position, code_point });
        }
    }
    Ok(())
}

/// Matches the blocks of punctuation, symbols and combining marks beyond ASCII that scripts share.
/// It is a fixed list for the same reason as [`is_invisible_character`].
fn is_symbol_or_mark(character: char) -> bool {
    matches!(
        u32::from(character),
        // Latin-1, and the combining diacritical marks.
        0xa1..=0xa9 | 0xab..=0xb1 | 0xb4 | 0xb6..=0xb8 | 0xbb | 0xbf | 0xd7 | 0xf7 | 0x300..=0x36f
            // Punctuation, currencies, arrows, operators, shapes and dingbats.
            | 0x2010..=0x205e | 0x20a0..=0x20ff | 0x2190..=0x245f | 0x2500..=0x2775
            | 0x2794..=0x2bff | 0x2e00..=0x2e7f
            // CJK punctuation, and the vertical, small and full-width forms.
            | 0x3001..=0x3004 | 0x3008..=0x3020 | 0x30fb | 0xfe10..=0xfe6f | 0xff01..=0xff0f
            | 0xff1a..=0xff20 | 0xff3b..=0xff40 | 0xff5b..=0xff65 | 0xffe0..=0xffef
            // The replacement characters, and emoji.
            | 0xfffc..=0xffff | 0x1f300..=0x1faff
    )
}
