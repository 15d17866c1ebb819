//! The canonical encoding of messages and stored state. Callers bound the input's size.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {type_name} of {byte_count} bytes: {cause}")]
pub struct DecodeError {
    pub type_name: &'static str,
    pub byte_count: usize,
    pub cause: String,
}

impl DecodeError {
    pub(crate) fn new<T>(byte_count: usize, error: io::Error) -> Self {
        Self { type_name: std::any::type_name::<T>(), byte_count, cause: error.to_string() }
    }
}

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Bytes {
    let mut bytes = Vec::with_capacity(get_encoded_length(value));
    append_encoded(&mut bytes, value);
    bytes.into()
}

/// Calls `use_bytes` with the encoding of `value`. A short one needs no allocation.
pub(crate) fn with_encoding<T: BorshSerialize + ?Sized, R>(
    value: &T,
    use_bytes: impl FnOnce(&[u8]) -> R,
) -> R {
    let mut buffer = [0; 512];
    match buffer.get_mut(..get_encoded_length(value)) {
        Some(bytes) => {
            value.serialize(&mut &mut *bytes).expect("the buffer has the encoding's length");
            use_bytes(bytes)
        }
        None => use_bytes(&encode(value)),
    }
}

/// The encoding of a value, which takes that value's place in a larger encoding.
pub struct EncodedValue<'a>(pub &'a [u8]);

impl BorshSerialize for EncodedValue<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

pub fn append_encoded<T: BorshSerialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    value.serialize(bytes).expect("encoding to memory cannot fail");
}

pub fn get_encoded_length<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("counting encoded bytes cannot fail")
}

/// Decodes one value that fills `bytes` exactly.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError::new::<T>(bytes.len(), error))
}

/// Decodes the value at the start of `bytes`, and removes it from them.
pub fn decode_prefix<T: BorshDeserialize>(bytes: &mut &[u8]) -> Result<T, DecodeError> {
    let byte_count = bytes.len();
    T::deserialize(bytes).map_err(|error| DecodeError::new::<T>(byte_count, error))
}

/// Encodes a list of at most 255 items, with a length of one byte.
pub(crate) fn serialize_short_list<T: BorshSerialize>(
    items: &[T],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    u8::try_from(items.len()).map_err(io::Error::other)?.serialize(writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))
}

pub(crate) fn deserialize_short_list<T: BorshDeserialize, L: FromIterator<T>>(
    reader: &mut impl io::Read,
) -> io::Result<L> {
    (0..u8::deserialize_reader(reader)?).map(|_| T::deserialize_reader(reader)).collect()
}

/// Decodes a `Vec` of at most `LIMIT` items. It refuses a longer one before it reads any item.
pub fn deserialize_list<const LIMIT: usize, T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > LIMIT {
        let item_type = std::any::type_name::<T>();
        let cause = format!("a list has {count} items of {item_type}; the limit is {LIMIT}");
        return Err(io::Error::other(cause));
    }
    (0..count).map(|_| T::deserialize_reader(reader)).collect()
}

/// Like [`deserialize_list`], for a set, whose items must ascend.
pub(crate) fn deserialize_set<const LIMIT: usize, T: BorshDeserialize + Ord>(
    reader: &mut impl io::Read,
) -> io::Result<BTreeSet<T>> {
    let items = deserialize_list::<LIMIT, T>(reader)?;
    if !items.is_sorted_by(|left, right| left < right) {
        let item_type = std::any::type_name::<T>();
        return Err(io::Error::other(format!("a set of {item_type} is not in ascending order")));
    }
    Ok(items.into_iter().collect())
}
