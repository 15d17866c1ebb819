//! Variable-length integers, which keep payloads, replies and retained trades short.

use std::io::{Error, Read, Result, Write};

use borsh::BorshDeserialize;

/// Writes `value` in zigzag LEB128.
pub(crate) fn write_varint<T: Copy + Into<i128>>(value: &T, writer: &mut impl Write) -> Result<()> {
    let value: i128 = (*value).into();
    let mut remaining = ((value << 1) ^ (value >> 127)).cast_unsigned();
    while remaining >= 0x80 {
        writer.write_all(&[remaining as u8 | 0x80])?;
        remaining >>= 7;
    }
    writer.write_all(&[remaining as u8])
}

pub(crate) fn read_varint<T: TryFrom<i128>>(reader: &mut impl Read) -> Result<T> {
    let mut zigzag = 0u128;
    for shift in (0..u128::BITS).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        zigzag |= u128::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            let value = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
            return T::try_from(value).map_err(|_| Error::other("an integer is out of range"));
        }
    }
    Err(Error::other("an integer has more than 128 bits"))
}
