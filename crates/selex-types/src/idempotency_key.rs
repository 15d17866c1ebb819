//! The name that a caller gives to one intended effect.

use std::iter::successors;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// If each byte in this range of a key is one [`AliasKind`], it has an alias.
const ALIAS_MARKER: Range<usize> = 12..18;
/// If that range starts with this instead, the key has an [`AliasKind::Unnormalized`] alias, and the
/// rest of the range holds a *prefix alias*: the start and the last byte of an [`AliasKind::Quoted`] one.
const PREFIX_MARKER: [u8; 2] = [0xA7, 0x5C];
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
    /// How many bytes of its identity a prefix alias has.
    pub const PREFIX_BYTES: usize = 3;

    /// A `text` in double quotes, as the `Idempotency-Key` header has it, names the key inside them,
    /// which may be quoted again. Outer whitespace is no part of a key.
    pub fn from_text(text: &str) -> Self {
        let compute_key = |text: &str| Self(Digest::of_value("selex idempotency key", &text));
        let (normalized, unquoted) = (normalize_text(text), remove_quotes(text));
        let (key, unnormalized) = (compute_key(&normalized), unquoted.as_deref().unwrap_or(text));
        let add_unnormalized =
            || key.with_alias(compute_key(unnormalized), AliasKind::Unnormalized);
        match (normalized != unnormalized, unquoted.is_some()) {
            (true, true) => add_unnormalized().with_prefix_alias(compute_key(text)),
            (true, false) => add_unnormalized(),
            (false, true) => key.with_alias(compute_key(text), AliasKind::Quoted),
            (false, false) => key.without_prefix_marker(),
        }
    }

    /// Converts a key from a user. An empty one is an error, since it is usually an unset variable.
    pub fn parse(text: &str) -> Result<Self, String> {
        // Release 0.3 accepted a key that is empty only after further normalization.
        let normalized = Some(normalize_text(text)).filter(|normalized| !normalized.is_empty());
        match normalized.or_else(|| remove_quotes(text)).as_deref().unwrap_or(text).chars().count()
        {
            1..=255 => Ok(Self::from_text(text)),
            length => {
                Err(format!("the idempotency key has {length} characters; expected 1 to 255"))
            }
        }
    }

    /// Lists the texts of at most `max_length` characters that name the same key as `text` and have
    /// no padding: the key in each number of quotes, and encoded each number of times.
    pub fn list_equivalent_texts(text: &str, max_length: usize) -> Vec<String> {
        let is_short = |text: &String| text.chars().count() <= max_length;
        let encode_again =
            |text: &String| (!text.is_ascii()).then(|| text.bytes().map(char::from).collect());
        let add_quotes = |text: &String| {
            Some(format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")))
        };
        successors(Some(normalize_text(text)), encode_again)
            .take_while(is_short)
            .flat_map(|text| successors(Some(text), add_quotes).take_while(is_short))
            .collect()
    }

    /// Returns the number that selects the key's table.
    pub fn get_shard(self) -> u8 {
        self.0.0[SHARD_INDEX]
    }

    /// Returns another key under which a client's tables of fixed number may have this one's result.
    pub fn get_alias(self) -> Option<Self> {
        self.find_alias(AliasKind::Quoted).or(self.get_scoped_alias())
    }

    /// Returns another key under which release 0.3 stored the result of this very text.
    pub fn get_scoped_alias(self) -> Option<Self> {
        self.find_alias(AliasKind::Unnormalized)
    }

    /// Returns whether an earlier release read the key's text differently.
    pub fn has_alias(self) -> bool {
        self.split_prefix_alias().0.get_alias().is_some()
    }

    /// Returns the key with a readable alias, and its prefix alias. A text has one if releases 0.2 and
    /// 0.3 each read it in another way than this release, since two whole aliases do not fit a key.
    pub fn split_prefix_alias(self) -> (Self, Option<Self>) {
        let Digest(mut bytes) = self.0;
        let Some([prefix @ .., shard]) = bytes[ALIAS_MARKER].strip_prefix(&PREFIX_MARKER) else {
            return (self, None);
        };
        let mut alias = [0; 32];
        alias[..Self::PREFIX_BYTES].copy_from_slice(prefix);
        alias[SHARD_INDEX] = *shard;
        bytes[ALIAS_MARKER].fill(AliasKind::Unnormalized as u8);
        (Self(Digest(bytes)), Some(Self(Digest(alias))))
    }

    fn with_prefix_alias(self, alias: Self) -> Self {
        let (Digest(mut bytes), prefix) = (self.0, &alias.0.0[..Self::PREFIX_BYTES]);
        bytes[ALIAS_MARKER]
            .copy_from_slice(&[&PREFIX_MARKER, prefix, &[alias.get_shard()]].concat());
        Self(Digest(bytes))
    }

    /// Changes a digest that has [`PREFIX_MARKER`] by chance.
    fn without_prefix_marker(mut self) -> Self {
        if self.0.0[ALIAS_MARKER].starts_with(&PREFIX_MARKER) {
            self.0.0[ALIAS_MARKER.start] ^= 1;
        }
        self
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
/// whitespace, and its libraries may quote a text, and send either UTF-8 or Latin-1.
fn normalize_text(text: &str) -> String {
    let trimmed = text.trim_ascii();
    match remove_quotes(trimmed).or_else(|| decode_latin1_as_utf8(trimmed)) {
        Some(inner) => normalize_text(&inner),
        // HTTP can carry a blank key only in quotes, which preserve it.
        None if trimmed.is_empty() => text.into(),
        None => trimmed.into(),
    }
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
