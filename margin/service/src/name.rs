//! The names of portfolios, instruments, risk classes, trades and orders.

use std::fmt::{self, Display};
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::{Digest, ObjectId};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::MarginError;
use crate::limits::{MAX_NAME_BYTES, MAX_PORTFOLIO_ID};
use crate::varint::{read_varint, write_varint};

/// An identifier that a user chose. Case matters, and the text `7` is the number 7.
///
/// In JSON it is an integer or a string.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Number(u64),
    /// Create it with [`str::parse`], which validates it.
    Text(Box<str>),
}

/// Returns the object of a portfolio: its number, or a hash of its text.
pub fn get_portfolio_object(portfolio: &Name) -> ObjectId {
    match portfolio {
        Name::Number(number) => ObjectId(*number),
        Name::Text(text) => {
            let digest = Digest::of_value("selex margin portfolio", &text.as_bytes());
            ObjectId(u64::from_le_bytes(digest.0.as_chunks().0[0]) & MAX_PORTFOLIO_ID)
        }
    }
}

/// Returns whether `object` is a portfolio, as opposed to market data or a table of trades.
pub fn is_portfolio_object(object: ObjectId) -> bool {
    object.0 <= MAX_PORTFOLIO_ID
}

impl Name {
    pub(crate) fn check_length(
        &self,
        parameter: &'static str,
        max_bytes: usize,
    ) -> Result<(), MarginError> {
        match self {
            Self::Text(text) if text.len() > max_bytes => {
                Err(MarginError::NameTooLong { parameter, byte_count: text.len(), max_bytes })
            }
            _ => Ok(()),
        }
    }
}

impl From<u64> for Name {
    fn from(number: u64) -> Self {
        Self::Number(number)
    }
}

impl FromStr for Name {
    type Err = MarginError;

    fn from_str(text: &str) -> Result<Self, MarginError> {
        // `007` is not the number 7: an identifier must come back as it was written.
        let is_canonical = text == "0" || !text.starts_with(['0', '+']);
        if is_canonical && let Ok(number) = text.parse() {
            return Ok(Self::Number(number));
        }
        if !(1..=MAX_NAME_BYTES).contains(&text.len())
            || !text.starts_with(|first: char| first.is_ascii_alphanumeric() || !first.is_ascii())
            || text.ends_with(' ')
            || text.contains(|character: char| character.is_control())
        {
            return Err(MarginError::InvalidName(text.chars().take(MAX_NAME_BYTES + 1).collect()));
        }
        Ok(Self::Text(text.into()))
    }
}

impl Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number) => Display::fmt(number, formatter),
            Self::Text(text) => Display::fmt(text, formatter),
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

/// The first byte is the length of a text, or 0 for a number.
impl BorshSerialize for Name {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Number(number) => {
                writer.write_all(&[0])?;
                write_varint(number, writer)
            }
            Self::Text(text) => {
                writer.write_all(&[text.len().try_into().unwrap_or(u8::MAX)])?;
                writer.write_all(text.as_bytes())
            }
        }
    }
}

impl BorshDeserialize for Name {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte_count = usize::from(u8::deserialize_reader(reader)?);
        if byte_count == 0 {
            return read_varint(reader).map(Self::Number);
        }
        let bytes = &mut [0; u8::MAX as usize][..byte_count];
        reader.read_exact(bytes)?;
        str::from_utf8(bytes).map_err(io::Error::other)?.parse().map_err(io::Error::other)
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Number(number) => serializer.serialize_u64(*number),
            Self::Text(text) => serializer.serialize_str(text),
        }
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(NameVisitor)
    }
}

struct NameVisitor;

impl de::Visitor<'_> for NameVisitor {
    type Value = Name;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a name in a string, or an integer that is not negative")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Name, E> {
        Ok(Name::Number(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Name, E> {
        text.parse().map_err(E::custom)
    }
}
