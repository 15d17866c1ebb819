//! The name that a caller gives to one intended effect.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// If each byte in this range of a key is one [`AliasKind`], it has an alias.
const ALIAS_MARKER: Range<usize> = 12..18;
const ALIAS_IDENTITY: Range<usize> = 18..30;
const ALIAS_SHARD_INDEX: usize = 30;
const SHARD_INDEX: usize = 31;

#[derive(Clone, Copy)]
enum AliasKind {
    /// The text with its quotes, as release 0.2 read it.
    Quoted = 0,
    /// The text before [`normalize_text`], as releases 0.2 and 0.3 read it.
    Unnormalized = 1,
}

/// The digest of the text with which a caller names one intended effect.
///
/// Its first [`Self::IDENTITY_BYTES`] identify it, and its last byte selects its table. If an
/// earlier release read the text differently, the bytes between those hold an *alias*: the same
/// parts of the digest under which that release stored its result.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IdempotencyKey(pub Digest);

impl IdempotencyKey {
    pub const IDENTITY_BYTES: usize = 12;

    /// A `text` in double quotes, as the `Idempotency-Key` header has it, names the key inside them.
    /// Outer whitespace is no part of a key.
    pub fn from_text(text: &str) -> Self {
        let compute_key = |text: &str| Self(Digest::of_value("selex idempotency key", &text));
        let (normalized, unquoted) = (normalize_text(text), remove_quotes(text));
        let (key, unnormalized) = (compute_key(&normalized), unquoted.as_deref().unwrap_or(text));
        if normalized != unnormalized {
            key.with_alias(compute_key(unnormalized), AliasKind::Unnormalized)
        } else if unquoted.is_some() {
            key.with_alias(compute_key(text), AliasKind::Quoted)
        } else {
            key
        }
    }

    /// Converts a key from a user. An empty one is an error, since it is usually an unset variable.
    pub fn parse(text: &str) -> Result<Self, String> {
        match normalize_text(text).chars().count() {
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

    /// Returns another key under which a client's tables of fixed number may have this one's result.
    pub fn get_alias(self) -> Option<Self> {
        self.find_alias(AliasKind::Quoted).or(self.get_scoped_alias())
    }

    /// Returns another key under which a growing table may have this one's result.
    pub fn get_scoped_alias(self) -> Option<Self> {
        self.find_alias(AliasKind::Unnormalized)
    }

    fn find_alias(self, kind: AliasKind) -> Option<Self> {
        let (Digest(bytes), mut alias) = (self.0, [u8::MAX; 32]);
        alias[..Self::IDENTITY_BYTES].copy_from_slice(&bytes[ALIAS_IDENTITY]);
        alias[SHARD_INDEX] = bytes[ALIAS_SHARD_INDEX];
        bytes[ALIAS_MARKER].iter().all(|&byte| byte == kind as u8).then_some(Self(Digest(alias)))
    }

    fn with_alias(self, alias: Self, kind: AliasKind) -> Self {
        let Digest(mut bytes) = self.0;
        bytes[ALIAS_MARKER].fill(kind as u8);
        bytes[ALIAS_IDENTITY].copy_from_slice(&alias.0.0[..Self::IDENTITY_BYTES]);
        bytes[ALIAS_SHARD_INDEX] = alias.get_shard();
        Self(Digest(bytes))
    }
}

/// Returns one text for all those that an HTTP header cannot distinguish. HTTP removes outer
/// whitespace, and its libraries send either UTF-8 or Latin-1.
fn normalize_text(text: &str) -> String {
    let unquote = |text: &str| remove_quotes(text).unwrap_or_else(|| text.into());
    let mut normalized = unquote(text.trim_ascii()).trim_ascii().to_owned();
    while let Some(decoded) = decode_latin1_as_utf8(&normalized) {
        normalized = decoded;
    }
    // HTTP can carry a blank key only in quotes, which preserve it.
    if normalized.is_empty() { unquote(text) } else { normalized }
}

/// Returns the other text whose UTF-8 encoding is the Latin-1 encoding of `text`.
fn decode_latin1_as_utf8(text: &str) -> Option<String> {
    let bytes: Option<Vec<u8>> = text.chars().map(|character| character.try_into().ok()).collect();
    String::from_utf8(bytes?).ok().filter(|decoded| decoded != text)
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
