//! The 32-byte records in which a portfolio stores its lots.
//!
//! | Bytes | Field |
//! |---|---|
//! | 0..4 | the instrument's index |
//! | 4 | the kind: without a trade identifier, with a number, with a text, a continuation, a credit, or part of a subtotal |
//! | 5 | the price's scale |
//! | 6 | the length of a text |
//! | 7 | the [`LotKind`] in 3 bits, the leg count less 1 in 4 bits, and a flag for a [`LotCredit`] of 0 |
//! | 8..16 | the quantity |
//! | 16..24 | the price's mantissa |
//! | 24..32 | the number, or the start of the text |
//!
//! A continuation has more of the text in every byte but the kind. The lots of format 1 are valid
//! records, so converting a portfolio of release 0.1 rewrites only its summary.
//!
//! A cleared lot has its counterparty in bytes 24..32 of its last continuation, which is an
//! additional one unless the text leaves those bytes free.
//!
//! A lot with any other [`LotCredit`] ends with a record that has its value in bytes 8..16, and its
//! settlement count in bytes 16..20.
//!
//! A record of a [subtotal](super::shortcuts) has only an instrument and its position, as the quantity.

use std::iter::Peekable;

use selex_service::ObjectId;

use crate::{Decimal, Lot, LotCredit, LotKind, Name};

pub(crate) const RECORD_BYTES: usize = 32;
/// The most records of one lot, without those that its counterparty and its credit may add.
pub(crate) const MAX_LOT_RECORD_COUNT: usize = 3;
pub(super) const KIND_OFFSET: usize = 4;
pub(super) const KIND_WITHOUT_ID: u8 = 0;
const KIND_NUMBER: u8 = 1;
const KIND_TEXT: u8 = 2;
const KIND_CONTINUATION: u8 = 3;
const KIND_CREDIT: u8 = 4;
const KIND_SUBTOTAL: u8 = 5;
pub(super) const LOT_KIND_OFFSET: usize = 7;
const LOT_UNKNOWN: u8 = 0;
const LOT_BOOKED: u8 = 1;
const LOT_CLEARED: u8 = 2;
const LOT_CANCELLED: u8 = 3;
const LOT_MIGRATED: u8 = 4;
const LOT_KIND_MASK: u8 = 0x07;
const LEG_COUNT_SHIFT: u8 = 3;
const ZERO_CREDIT_FLAG: u8 = 0x80;
const COUNTERPARTY_OFFSET: usize = 24;
const ID_OFFSET: usize = 24;
const INLINE_TEXT_BYTES: usize = RECORD_BYTES - ID_OFFSET;

pub(crate) type Record = [u8; RECORD_BYTES];

#[inline]
pub(super) fn is_lot(record: &Record) -> bool {
    record[KIND_OFFSET] < KIND_CONTINUATION
}

#[inline]
pub(super) fn is_subtotal(record: &Record) -> bool {
    record[KIND_OFFSET] == KIND_SUBTOTAL
}

#[inline]
pub(super) fn has_position(record: &Record) -> bool {
    is_lot(record) || is_subtotal(record)
}

pub(super) fn create_subtotal((instrument, position): (u32, i64)) -> Record {
    let mut record = Record::default();
    record[..KIND_OFFSET].copy_from_slice(&instrument.to_le_bytes());
    record[KIND_OFFSET] = KIND_SUBTOTAL;
    record[8..16].copy_from_slice(&position.to_le_bytes());
    record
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

/// Returns whether `record` has the text of `expected`, a continuation without a counterparty.
#[inline]
pub(super) fn has_same_text(record: &Record, expected: &Record) -> bool {
    record[..COUNTERPARTY_OFFSET] == expected[..COUNTERPARTY_OFFSET]
        && (has_counterparty_space(expected) || record == expected)
}

/// A text has no byte of 0.
#[inline]
fn has_counterparty_space(record: &Record) -> bool {
    !is_lot(record) && record[COUNTERPARTY_OFFSET] == 0
}

fn create_continuation(text: &[u8]) -> Record {
    let mut record = Record::default();
    record[0] = KIND_CONTINUATION;
    record[1..=text.len()].copy_from_slice(text);
    record.swap(0, KIND_OFFSET);
    record
}

/// Returns the byte at [`LOT_KIND_OFFSET`] of a cancelled lot.
pub(super) fn encode_cancelled_kind(leg_count: u8) -> u8 {
    LOT_CANCELLED | (leg_count - 1) << LEG_COUNT_SHIFT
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
    let kind = if lot.trade_id.is_some() { lot.kind } else { LotKind::Unknown };
    record[LOT_KIND_OFFSET] = match kind {
        LotKind::Unknown => LOT_UNKNOWN,
        LotKind::Booked => LOT_BOOKED,
        LotKind::Cleared(_) => LOT_CLEARED,
        LotKind::Cancelled => LOT_CANCELLED,
        LotKind::Migrated => LOT_MIGRATED,
    } | (lot.leg_count - 1) << LEG_COUNT_SHIFT;
    let credit = lot.credit.filter(|credit| credit.contract_value != 0);
    if credit != lot.credit {
        record[LOT_KIND_OFFSET] |= ZERO_CREDIT_FLAG;
    }
    records.push(record);
    for part in remaining_text.chunks(RECORD_BYTES - 1) {
        records.push(create_continuation(part));
    }
    if let LotKind::Cleared(counterparty) = kind {
        let last = records.pop_if(|last| has_counterparty_space(last));
        let mut last = last.unwrap_or_else(|| create_continuation(&[]));
        last[COUNTERPARTY_OFFSET..].copy_from_slice(&counterparty.0.to_le_bytes());
        records.push(last);
    }
    if let Some(credit) = credit {
        let mut record = Record::default();
        record[KIND_OFFSET] = KIND_CREDIT;
        record[8..16].copy_from_slice(&credit.contract_value.to_le_bytes());
        record[16..20].copy_from_slice(&credit.settlement_count.to_le_bytes());
        records.push(record);
    }
}

/// Decodes the lot of `record`, taking its continuations from `following`.
#[inline]
pub(super) fn decode_lot<'a>(
    record: &Record,
    following: &mut Peekable<impl Iterator<Item = &'a Record>>,
) -> Lot {
    let (instrument, quantity) = get_position(record);
    let words = record.as_chunks().0;
    let price = Decimal::new(i64::from_le_bytes(words[2]).into(), record[5]);
    if !has_trade_id(record) {
        return Lot::new(instrument, quantity, price, None);
    }
    let mut text = [0; MAX_LOT_RECORD_COUNT * RECORD_BYTES + INLINE_TEXT_BYTES];
    let (inline_text, remaining_text) = text.split_at_mut(INLINE_TEXT_BYTES);
    inline_text.copy_from_slice(&words[3]);
    let mut last_word = [0; 8];
    let continuations = std::iter::from_fn(|| {
        following.next_if(|next| next[KIND_OFFSET] == KIND_CONTINUATION).copied()
    });
    for (part, mut continuation) in
        remaining_text.chunks_exact_mut(RECORD_BYTES - 1).zip(continuations)
    {
        continuation.swap(0, KIND_OFFSET);
        part.copy_from_slice(&continuation[1..]);
        last_word.copy_from_slice(&continuation[COUNTERPARTY_OFFSET..]);
    }
    let trade_id = Some(match record[KIND_OFFSET] {
        KIND_NUMBER => Name::Number(u64::from_le_bytes(words[3])),
        _ => Name::Text(String::from_utf8_lossy(&text[..record[6].into()]).into()),
    });
    let kind = match record[LOT_KIND_OFFSET] & LOT_KIND_MASK {
        LOT_BOOKED => LotKind::Booked,
        LOT_CLEARED => LotKind::Cleared(ObjectId(u64::from_le_bytes(last_word))),
        LOT_CANCELLED => LotKind::Cancelled,
        LOT_MIGRATED => LotKind::Migrated,
        _ => LotKind::Unknown,
    };
    let credit =
        following.next_if(|next| next[KIND_OFFSET] == KIND_CREDIT).map(|record| LotCredit {
            contract_value: i64::from_le_bytes(record.as_chunks().0[1]),
            settlement_count: u32::from_le_bytes(record.as_chunks().0[4]),
        });
    let has_zero_credit = record[LOT_KIND_OFFSET] & ZERO_CREDIT_FLAG != 0;
    let credit = credit.or(has_zero_credit.then_some(LotCredit::ZERO));
    let leg_count = 1 + ((record[LOT_KIND_OFFSET] & !ZERO_CREDIT_FLAG) >> LEG_COUNT_SHIFT);
    Lot { instrument, quantity, price, trade_id, kind, credit, leg_count }
}
