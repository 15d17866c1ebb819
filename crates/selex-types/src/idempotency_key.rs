//! The name that a caller gives to one intended effect.

use std::ops::Range;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// The empty string of RFC 8941, which releases 0.1 and 0.2 accepted as a key of two characters.
const EMPTY_QUOTES: &str = "\"\"";
/// These bytes are no part of a key's identity or shard. A reserved key has [`u8::MAX`] in each.
const RESERVATION_MARKER: Range<usize> = 12..31;

/// The digest of the text with which a caller names one intended effect.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IdempotencyKey(pub Digest);

/// The start of the digest of a payload's canonical form.
pub type Fingerprint = [u8; 16];

/// What the order knows about a request with an idempotency key, from [`crate::Revision::R5`] on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyUse {
    /// The signing key lacks a role of its client, so it must not decide the outcome for a key with that role.
    pub has_fewer_roles: bool,
    /// That of the signed payload, if the order has resolved the clients that it names.
    pub signed_fingerprint: Option<Fingerprint>,
}

impl IdempotencyKey {
    /// The length of [`Self::get_identity`].
    pub const IDENTITY_BYTES: usize = 12;

    /// A `text` in double quotes, as the `Idempotency-Key` header has it, names the key inside them,
    /// which may be quoted again. Outer whitespace is no part of a key.
    pub fn from_text(text: &str) -> Self {
        Self::from_exact_text(&normalize_text(text))
    }

    fn from_exact_text(text: &str) -> Self {
        Self(Digest::of_value("selex idempotency key", &text))
    }

    /// Converts a key from a user. An empty one is an error, since it is usually an unset variable.
    /// The cluster rejects `""`, because only it knows whether an earlier release may have applied it.
    pub fn parse(text: &str) -> Result<Self, String> {
        if text == EMPTY_QUOTES {
            return Ok(Self::from_exact_text(text));
        }
        // Release 0.3 accepted a key that is empty only after further normalization.
        let normalized = Some(normalize_text(text)).filter(|normalized| !normalized.is_empty());
        match normalized.or_else(|| remove_quotes(text)).as_deref().unwrap_or(text).chars().count()
        {
            1..=255 => Ok(Self::from_text(text)),
            length => Err(Self::describe_invalid_length(length)),
        }
    }

    /// Refuses the key that [`Self::parse`] returns for `""`.
    pub fn validate(self) -> Result<(), String> {
        static EMPTY_KEY: LazyLock<IdempotencyKey> =
            LazyLock::new(|| IdempotencyKey::from_exact_text(EMPTY_QUOTES));
        if self == *EMPTY_KEY { Err(Self::describe_invalid_length(0)) } else { Ok(()) }
    }

    fn describe_invalid_length(length: usize) -> String {
        format!("the idempotency key has {length} characters; expected 1 to 255")
    }

    /// Returns the same key for the request that follows [`crate::Failure::IdempotencyKeyReserved`], which
    /// may create objects. A false mark can only use up the object quota of its own client.
    pub fn mark_reserved(mut self) -> Self {
        self.0.0[RESERVATION_MARKER].fill(u8::MAX);
        self
    }

    pub fn is_marked_reserved(self) -> bool {
        self == self.mark_reserved()
    }

    /// Returns the bytes by which keys are compared.
    pub fn get_identity(&self) -> &[u8] {
        &self.0.0[..Self::IDENTITY_BYTES]
    }

    /// Returns the number that selected the key's table in releases 0.2 and 0.3.
    pub fn get_shard(self) -> u8 {
        self.0.0[31]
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
            let result = IdempotencyKey::parse(&text).and_then(IdempotencyKey::validate);
            assert_eq!(result.is_ok(), is_valid, "{length}");
        }
    }
}
