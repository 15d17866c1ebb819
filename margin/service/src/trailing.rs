//! An optional field at the end of a reply, which takes no bytes if it is absent. So the replies of
//! earlier releases keep their encoding. No field may be present after one that is absent.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) fn write_trailing<T: BorshSerialize>(
    value: &Option<T>,
    writer: &mut impl Write,
) -> Result<()> {
    value.iter().try_for_each(|value| value.serialize(writer))
}

pub(crate) fn read_trailing<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Option<T>> {
    let mut first_byte = [0];
    if reader.read(&mut first_byte)? == 0 {
        return Ok(None);
    }
    T::deserialize_reader(&mut first_byte.chain(reader)).map(Some)
}
