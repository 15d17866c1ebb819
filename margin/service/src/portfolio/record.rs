//! The 32-byte records in which a portfolio stores its lots.
//!
//! | Bytes | Field |
//! |---|---|
//! | 0..4 | the instrument's index |
//! | 4 | the kind: without a trade identifier, with a number, with a text, or a continuation |
//! | 5 | the price's scale |
//! | 6 | the length of a text |
//! | 8..16 | the quantity |
//! | 16..24 | the price's mantissa |
//! | 24..32 | the number, or the start of the text |
//!
//! A continuation has more of the text in every byte but the kind. The lots of format 1 are valid
//! records, so converting a portfolio of release 0.1 rewrites only its summary.

use crate::{Decimal, Lot, Name};

pub(crate) const RECORD_BYTES: usize = 32;
/// The most records of one lot.
pub(crate) const MAX_LOT_RECORD_COUNT: usize = 3;
pub(super) const KIND_OFFSET: usize = 4;
pub(super) const KIND_WITHOUT_ID: u8 = 0;
const KIND_NUMBER: u8 = 1;
const KIND_TEXT: u8 = 2;
const KIND_CONTINUATION: u8 = 3;
const ID_OFFSET: usize = 24;
const INLINE_TEXT_BYTES: usize = RECORD_BYTES - ID_OFFSET;

pub(crate) type Record = [u8; RECORD_BYTES];

#[inline]
pub(super) fn is_lot(record: &Record) -> bool {
    record[KIND_OFFSET] != KIND_CONTINUATION
}

#[inline]
pub(super) fn has_trade_id(record: &Record) -> bool {
    matches!(record[KIND_OFFSET], KIND_NUMBER | KIND_TEXT)
}

/// Returns the instrument and the quantity.
#[inline]
pub(super) fn get_position(record: &Record) -> (u32, i64) {
    (u32::from_le_bytes(record.as_chunks().0[0]), i64::from_le_bytes(record.as_chunks().0[1]))
}

/// Returns whether two lots' first records agree in all that they have of a trade identifier.
#[inline]
pub(super) fn has_same_id_prefix(left: &Record, right: &Record) -> bool {
    left[ID_OFFSET..] == right[ID_OFFSET..] && left[KIND_OFFSET] == right[KIND_OFFSET]
}

/// Appends the records of a valid `lot`.
#[inline(always)]
pub(super) fn append_lot(records: &mut Vec<Record>, lot: &Lot) {
    let price = lot.price.normalize();
    let mut record = Record::default();
    record[..KIND_OFFSET].copy_from_slice(&lot.instrument.to_le_bytes());
    record[5] = price.get_scale();
    record[8..16].copy_from_slice(&lot.quantity.to_le_bytes());
    record[16..ID_OFFSET].copy_from_slice(&(price.get_mantissa() as i64).to_le_bytes());
    let mut remaining_text: &[u8] = &[];
    match &lot.trade_id {
        None => {}
        Some(Name::Number(number)) => {
            record[KIND_OFFSET] = KIND_NUMBER;
            record[ID_OFFSET..].copy_from_slice(&number.to_le_bytes());
        }
        Some(Name::Text(text)) => {
            let (start, remainder) = text.as_bytes().split_at(text.len().min(INLINE_TEXT_BYTES));
            record[KIND_OFFSET] = KIND_TEXT;
            record[6] = text.len() as u8;
            record[ID_OFFSET..][..start.len()].copy_from_slice(start);
            remaining_text = remainder;
        }
    }
    records.push(record);
    for part in remaining_text.chunks(RECORD_BYTES - 1) {
        let mut record = Record::default();
        record[0] = KIND_CONTINUATION;
        record[1..=part.len()].copy_from_slice(part);
        record.swap(0, KIND_OFFSET);
        records.push(record);
    }
}

/// Decodes the lot of `record`, taking its continuations from `following`.
#[inline]
pub(super) fn decode_lot<'a>(record: &Record, following: impl Iterator<Item = &'a Record>) -> Lot {
    let (instrument, quantity) = get_position(record);
    let words = record.as_chunks().0;
    let trade_id = match record[KIND_OFFSET] {
        KIND_NUMBER => Some(Name::Number(u64::from_le_bytes(words[3]))),
        KIND_TEXT => {
            let byte_count = usize::from(record[6]);
            let part_count =
                byte_count.saturating_sub(INLINE_TEXT_BYTES).div_ceil(RECORD_BYTES - 1);
            let mut bytes = Vec::with_capacity(INLINE_TEXT_BYTES + part_count * RECORD_BYTES);
            bytes.extend_from_slice(&words[3]);
            for mut part in following.take(part_count).copied() {
                part.swap(0, KIND_OFFSET);
                bytes.extend_from_slice(&part[1..]);
            }
            bytes.truncate(byte_count);
            Some(Name::Text(String::from_utf8_lossy(&bytes).into()))
        }
        _ => None,
    };
    let price = Decimal::new(i64::from_le_bytes(words[2]).into(), record[5]);
    Lot { instrument, quantity, price, trade_id }
}
