//! The name that a caller gives to one intended effect.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// Zeros in this range of a key indicate that it has an alias.
const ALIAS_MARKER: Range<usize> = 12..18;
const ALIAS_IDENTITY: Range<usize> = 18..30;
const ALIAS_SHARD_INDEX: usize = 30;
const SHARD_INDEX: usize = 31;

/// The digest of the text with which a caller names one intended effect.
///
/// Its first [`Self::IDENTITY_BYTES`] identify it, and its last byte selects its table. In the key
/// of a quoted text, the bytes between those hold an *alias*: the same parts of the digest of the
/// text with its quotes, under which a request of [`crate::Revision::R1`] stored its result.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IdempotencyKey(pub Digest);

impl IdempotencyKey {
    pub const IDENTITY_BYTES: usize = 12;

    /// A `text` in double quotes, as the `Idempotency-Key` header has it, names the key inside them.
    pub fn from_text(text: &str) -> Self {
        let compute_key = |text: &str| Self(Digest::of_value("selex idempotency key", &text));
        let verbatim = compute_key(text);
        remove_quotes(text).map_or(verbatim, |unquoted| compute_key(&unquoted).with_alias(verbatim))
    }

    /// Converts a key from a user. An empty one is an error, since it is usually an unset variable.
    pub fn parse(text: &str) -> Result<Self, String> {
        match remove_quotes(text).as_deref().unwrap_or(text).chars().count() {
            1..=255 => Ok(Self::from_text(text)),
            length => {
                Err(format!("the idempotency key has {length} characters; expected 1 to 255"))
            }
        }
    }

    /// Returns the number that selects the key's table.
    pub fn get_shard(self) -> u8 {
        self.0.0[SHARD_INDEX]
    }

    pub fn get_alias(self) -> Option<Self> {
        let (Digest(bytes), mut alias) = (self.0, [u8::MAX; 32]);
        alias[..Self::IDENTITY_BYTES].copy_from_slice(&bytes[ALIAS_IDENTITY]);
        alias[SHARD_INDEX] = bytes[ALIAS_SHARD_INDEX];
        bytes[ALIAS_MARKER].iter().all(|&byte| byte == 0).then_some(Self(Digest(alias)))
    }

    fn with_alias(self, alias: Self) -> Self {
        let Digest(mut bytes) = self.0;
        bytes[ALIAS_MARKER].fill(0);
        bytes[ALIAS_IDENTITY].copy_from_slice(&alias.0.0[..Self::IDENTITY_BYTES]);
        bytes[ALIAS_SHARD_INDEX] = alias.get_shard();
        Self(Digest(bytes))
    }
}

/// Returns the value of a string of RFC 8941, section 3.3.3, which may also have any character here.
fn remove_quotes(text: &str) -> Option<String> {
    let mut characters = text.strip_prefix('"')?.chars();
    let mut value = String::new();
    loop {
        match characters.next()? {
            '"' => return characters.next().is_none().then_some(value),
            '\\' => value.push(characters.next().filter(|next| matches!(next, '"' | '\\'))?),
            character => value.push(character),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_well_formed_string_loses_its_quotes() {
        assert_eq!(remove_quotes(r#""a \"é\" \\""#).unwrap(), r#"a "é" \"#);
        for text in ["a", "\"", "\"a", "a\"", r#""a"b""#, r#""a\""#, r#""a\n""#] {
            assert_eq!(remove_quotes(text), None, "{text}");
        }
    }

    #[test]
    fn length_excludes_the_quotes() {
        for (length, is_valid) in [(0, false), (1, true), (255, true), (256, false)] {
            let text = format!("\"{}\"", "k".repeat(length));
            assert_eq!(IdempotencyKey::parse(&text).is_ok(), is_valid, "{length}");
        }
    }
}
