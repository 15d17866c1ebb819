//! The encoding of a margin that earlier releases always had in a reply, and that may now be absent.

use std::io::{ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Margin;
use crate::trailing::read_trailing;

/// A margin starts with the scale of a decimal, which is smaller.
const ABSENT: u8 = u8::MAX;

pub(crate) fn write_margin(margin: &Option<Margin>, writer: &mut impl Write) -> Result<()> {
    match margin {
        Some(margin) => margin.serialize(writer),
        None => ABSENT.serialize(writer),
    }
}

pub(crate) fn read_margin(reader: &mut impl Read) -> Result<Option<Margin>> {
    read_trailing_margin(reader)?.ok_or(ErrorKind::UnexpectedEof.into())
}

/// The outer option is that of a [trailing field](crate::trailing).
pub(crate) fn write_trailing_margin(
    margin: &Option<Option<Margin>>,
    writer: &mut impl Write,
) -> Result<()> {
    margin.iter().try_for_each(|margin| write_margin(margin, writer))
}

pub(crate) fn read_trailing_margin(reader: &mut impl Read) -> Result<Option<Option<Margin>>> {
    Ok(match read_trailing::<u8>(reader)? {
        None => None,
        Some(ABSENT) => Some(None),
        Some(first_byte) => {
            Some(Some(Margin::deserialize_reader(&mut [first_byte].chain(reader))?))
        }
    })
}
