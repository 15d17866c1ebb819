//! What lets a trade skip most of a portfolio's lots, so that its cost does not grow with them
//! (journal/position-subtotals.md).
//!
//! A *subtotal* is a run of records among the lots, with each instrument's position in all earlier open
//! lots. The margin needs only the latest subtotal and the lots after it. A *retention mark* says that the
//! trade table has the identifiers of all later lots, which a search for a duplicate therefore skips.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_service::Timestamp;

use super::record::{self, Record};
use crate::limits::TRADE_RETENTION;

/// The records between two subtotals, besides [`INTERVAL_FACTOR`] times the length of the first.
const MIN_INTERVAL_RECORD_COUNT: usize = 1024;
/// So subtotals add at most a third to the lots of a portfolio that trades the same instruments.
const INTERVAL_FACTOR: usize = 3;
const RETENTION_MARK_INTERVAL: Duration = Duration::from_secs(3_600);

/// The default is that of a portfolio without a subtotal.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shortcuts {
    /// The first record of the latest subtotal.
    subtotal_index: u32,
    /// The number of records from which a write appends the next one.
    next_subtotal_index: u32,
    /// Oldest first. The records from the index on are retained until at least the running time.
    retention_marks: Vec<(u32, Timestamp)>,
}

impl Shortcuts {
    pub fn get_subtotal_index(&self) -> usize {
        self.subtotal_index as usize
    }

    /// Returns the record from which all lots' identifiers are in the trade table at `now`.
    pub fn find_retained_index(&self, now: Timestamp) -> Option<usize> {
        let mark = self.retention_marks.iter().find(|&&(_, expiry)| now < expiry)?;
        Some(mark.0 as usize)
    }

    /// An imported portfolio needs none until its trades outnumber its `imported_count` records.
    pub fn is_subtotal_due(&self, record_count: usize, imported_count: usize) -> bool {
        record_count
            >= match self.next_subtotal_index {
                0 => 2 * imported_count + MIN_INTERVAL_RECORD_COUNT,
                index => index as usize,
            }
    }

    /// Records a subtotal that has the records at `indexes`, and was written at the running time `now`.
    pub fn add_subtotal(&mut self, indexes: std::ops::Range<usize>, now: Timestamp) {
        let interval = MIN_INTERVAL_RECORD_COUNT + INTERVAL_FACTOR * indexes.len();
        self.subtotal_index = indexes.start as u32;
        self.next_subtotal_index = (indexes.end + interval) as u32;
        self.retention_marks.retain(|&(_, expiry)| now < expiry);
        let expiry = now + TRADE_RETENTION;
        if self.retention_marks.last().is_none_or(|mark| mark.1 + RETENTION_MARK_INTERVAL <= expiry)
        {
            self.retention_marks.push((indexes.end as u32, expiry));
        }
    }

    /// Makes the next subtotal wait until netting has made space for it.
    pub fn postpone_subtotal(&mut self) {
        self.next_subtotal_index = u32::MAX;
    }

    /// Follows a netting of `records`, whose output has no subtotal. It has the newest lots that keep
    /// their identifiers at the end of `netted_indexes`, and no other identifiers there.
    pub fn adjust_to_netting(
        &mut self,
        records: &[Record],
        netted_indexes: std::ops::Range<usize>,
    ) {
        (self.subtotal_index, self.next_subtotal_index) = (0, 0);
        for (index, _) in &mut self.retention_marks {
            let later = records[*index as usize..].iter().filter(|it| !record::is_subtotal(it));
            *index =
                netted_indexes.end.saturating_sub(later.count()).max(netted_indexes.start) as u32;
        }
    }
}
