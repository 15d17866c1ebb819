//! The codec of a field that wire version 7 adds to an unsigned message:
//!
//! ```
//! use selex_types::since_wire_7;
//!
//! #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
//! struct Message {
//!     #[borsh(serialize_with = "since_wire_7::serialize", deserialize_with = "since_wire_7::deserialize")]
//!     new_field: u32,
//! }
//! ```
//!
//! A peer of version 6 does not get the field, and its messages have the field's default.

use std::cell::Cell;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{DecodeError, decode, encode};

thread_local! {
    /// Borsh passes no context to the codec of a nested field.
    static IS_VERSION_6: Cell<bool> = const { Cell::new(false) };
}

pub fn serialize(value: &impl BorshSerialize, writer: &mut impl io::Write) -> io::Result<()> {
    if IS_VERSION_6.get() { Ok(()) } else { value.serialize(writer) }
}

pub fn deserialize<T: BorshDeserialize + Default>(reader: &mut impl io::Read) -> io::Result<T> {
    if IS_VERSION_6.get() { Ok(T::default()) } else { T::deserialize_reader(reader) }
}

/// Encodes `message` without the fields that version 7 adds.
pub fn encode_version_6(message: &impl BorshSerialize) -> Bytes {
    let _scope = Version6Scope::enter();
    encode(message)
}

/// Decodes what [`encode_version_6`] returns.
pub fn decode_version_6<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    let _scope = Version6Scope::enter();
    decode(bytes)
}

struct Version6Scope;

impl Version6Scope {
    fn enter() -> Self {
        IS_VERSION_6.set(true);
        Self
    }
}

impl Drop for Version6Scope {
    fn drop(&mut self) {
        IS_VERSION_6.set(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
    struct Message {
        #[borsh(serialize_with = "serialize", deserialize_with = "deserialize")]
        new_field: Vec<u8>,
        old_field: u16,
    }

    #[test]
    fn only_version_6_omits_a_nested_field() {
        let messages = vec![Message { new_field: vec![1], old_field: 2 }];
        let old_bytes = encode_version_6(&messages);
        assert_eq!(old_bytes, encode(&vec![2u16]));
        let expected = vec![Message { new_field: Vec::new(), old_field: 2 }];
        assert_eq!(decode_version_6(&old_bytes), Ok(expected));
        assert_eq!(decode(&encode(&messages)), Ok(messages));
    }
}
