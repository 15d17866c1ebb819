//! All of a portfolio except its lots. It follows them in the object, so that a write changes only
//! the last pages.
//!
//! The encoded summary is padded to whole records, and ends with the format version and its padded
//! length, of 4 bytes each. Format 3 has an extension before the padding. A summary whose extension
//! is empty has format 2, so requests of revision 1 write the bytes that they always did.
//! Format 4 likewise has a second extension, which only revision 3 fills, and format 5 a third.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::{ClientId, ObjectView, Timestamp};

use super::record::{RECORD_BYTES, Record};
use super::settlement::SettlementRecord;
use super::shortcuts::Shortcuts;
use crate::error::check_version;
use crate::limits::NETTING_RECORD_COUNT;
use crate::risk::{Funds, ReservationLimits, ReservationOrigin};
use crate::{MarginError, Name};

const FORMAT: &str = "portfolio";
const BASE_FORMAT_VERSION: u32 = 2;
const EXTENDED_FORMAT_VERSION: u32 = 3;
const SECOND_EXTENSION_FORMAT_VERSION: u32 = 4;
const SHORTCUTS_FORMAT_VERSION: u32 = 5;
const FOOTER_BYTES: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    pub name: Name,
    pub owner: ClientId,
    /// How often the pending credit has been paid out or ported.
    pub settlement_count: u32,
    /// The first records, whose positions were closed out or ported. They remain until netting.
    pub closed_record_count: u32,
    /// The first records, which came from an import or from release 0.1. No trade table has their
    /// identifiers, so netting keeps those that have one until `imported_expiry`.
    pub imported_record_count: u32,
    /// 0 until the first write, because an import has no block time.
    pub imported_expiry: Timestamp,
    /// The number of records at which a write nets them.
    pub netting_record_count: u32,
    pub funds: Funds,
    #[borsh(skip)]
    pub settlement: SettlementRecord,
    #[borsh(skip)]
    pub shortcuts: Shortcuts,
}

/// The `#[borsh(skip)]` fields of a summary.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Extension {
    /// Those of the newest reservations. Older ones have none.
    reservation_origins: Vec<ReservationOrigin>,
    settlement: SettlementRecord,
}

#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct SecondExtension {
    /// Those of the newest reservations.
    reservation_limits: Vec<ReservationLimits>,
    earlier_reports: Vec<(u32, i128)>,
}

/// A summary as it was found in an object.
pub(super) struct StoredSummary {
    pub summary: Summary,
    pub record_count: usize,
    /// Format 1 has no cost basis. The reader derives it from the marks.
    pub has_format_1: bool,
}

impl Summary {
    pub fn new(name: Name, owner: ClientId, funds: Funds, imported_record_count: usize) -> Self {
        Self {
            name,
            owner,
            settlement_count: 0,
            closed_record_count: 0,
            imported_record_count: imported_record_count as u32,
            imported_expiry: Timestamp(0),
            netting_record_count: NETTING_RECORD_COUNT as u32,
            funds,
            settlement: SettlementRecord::default(),
            shortcuts: Shortcuts::default(),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(4 * RECORD_BYTES);
        selex_types::append_encoded(&mut bytes, self);
        let (extension, mut version) = (self.get_extension(), BASE_FORMAT_VERSION);
        let second = self.get_second_extension();
        if self.shortcuts != Shortcuts::default() {
            selex_types::append_encoded(&mut bytes, &(extension, second, &self.shortcuts));
            version = SHORTCUTS_FORMAT_VERSION;
        } else if second != SecondExtension::default() {
            selex_types::append_encoded(&mut bytes, &(extension, second));
            version = SECOND_EXTENSION_FORMAT_VERSION;
        } else if extension != Extension::default() {
            selex_types::append_encoded(&mut bytes, &extension);
            version = EXTENDED_FORMAT_VERSION;
        }
        let byte_count = (bytes.len() + FOOTER_BYTES).next_multiple_of(RECORD_BYTES);
        bytes.resize(byte_count - FOOTER_BYTES, 0);
        selex_types::append_encoded(&mut bytes, &(version, byte_count as u32));
        bytes
    }

    fn get_extension(&self) -> Extension {
        let origins = self.funds.reservations.iter().filter_map(|reservation| reservation.origin);
        Extension { reservation_origins: origins.collect(), settlement: self.settlement.clone() }
    }

    fn set_extension(&mut self, extension: Extension) {
        self.settlement = extension.settlement;
        let origins = extension.reservation_origins.into_iter().rev();
        for (reservation, origin) in self.funds.reservations.iter_mut().rev().zip(origins) {
            reservation.origin = Some(origin);
        }
    }

    fn get_second_extension(&self) -> SecondExtension {
        let limits = self.funds.reservations.iter().filter_map(|reservation| reservation.limits);
        SecondExtension {
            reservation_limits: limits.collect(),
            earlier_reports: self.settlement.earlier_reports.clone(),
        }
    }

    fn set_second_extension(&mut self, extension: SecondExtension) {
        self.settlement.earlier_reports = extension.earlier_reports;
        let limits = extension.reservation_limits.into_iter().rev();
        for (reservation, limits) in self.funds.reservations.iter_mut().rev().zip(limits) {
            reservation.limits = Some(limits);
        }
    }

    pub(super) fn read(object: &ObjectView) -> Result<StoredSummary, MarginError> {
        let invalid = || MarginError::InvalidObject { format: FORMAT, byte_count: object.len() };
        if object.is_empty() || !object.len().is_multiple_of(RECORD_BYTES) {
            return Err(invalid());
        }
        let mut last = Record::default();
        object.read_at(object.len() - RECORD_BYTES, &mut last);
        let [version, byte_count] =
            [6, 7].map(|index| u32::from_le_bytes(last.as_chunks().0[index]));
        if version == 1 {
            // Format 1 ends with four words: 0, the owner, the collateral and the version.
            let [owner, collateral] =
                [1, 2].map(|index| i64::from_le_bytes(last.as_chunks().0[index]));
            let funds = Funds { collateral: collateral.into(), ..Funds::default() };
            let record_count = object.len() / RECORD_BYTES - 1;
            let (name, owner) = (Name::Number(object.id().0), ClientId(owner as u32));
            let summary = Self::new(name, owner, funds, record_count);
            return Ok(StoredSummary { summary, record_count, has_format_1: true });
        }
        if !(BASE_FORMAT_VERSION..SHORTCUTS_FORMAT_VERSION).contains(&version) {
            check_version(FORMAT, version, SHORTCUTS_FORMAT_VERSION)?;
        }
        let offset = object.len().checked_sub(byte_count as usize).ok_or_else(invalid)?;
        let mut bytes = vec![0; byte_count as usize];
        object.read_at(offset, &mut bytes);
        let mut remaining = &bytes[..];
        let mut summary = Self::deserialize(&mut remaining).map_err(|_| invalid())?;
        if version >= EXTENDED_FORMAT_VERSION {
            summary.set_extension(Extension::deserialize(&mut remaining).map_err(|_| invalid())?);
        }
        if version >= SECOND_EXTENSION_FORMAT_VERSION {
            let extension = SecondExtension::deserialize(&mut remaining).map_err(|_| invalid())?;
            summary.set_second_extension(extension);
        }
        if version >= SHORTCUTS_FORMAT_VERSION {
            summary.shortcuts = Shortcuts::deserialize(&mut remaining).map_err(|_| invalid())?;
        }
        Ok(StoredSummary { summary, record_count: offset / RECORD_BYTES, has_format_1: false })
    }
}
