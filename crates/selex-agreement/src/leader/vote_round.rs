//! How long a quorum needs for one round of votes, including its log writes and links.
//!
//! A sample is the time from a view's notarization to its finalization, or that of the votes which end a
//! term. The leader has no part in either.

use std::time::Instant;

use super::recent_durations::RecentDurations;
use crate::engine::get_term;
use crate::wire::Position;

#[derive(Default)]
pub struct VoteRound {
    /// The view that is being measured, and when it was notarized. An outage thus spans one sample.
    measured: Option<(Position, Instant)>,
    pub durations: RecentDurations,
}

impl VoteRound {
    pub fn record_notarization(&mut self, position: Position, now: Instant) {
        // Only a later term can finalize the last views of one that was nullified.
        let get_epoch_and_term = |position: Position| (position.epoch, get_term(position.view));
        self.measured
            .take_if(|(measured, _)| get_epoch_and_term(*measured) != get_epoch_and_term(position));
        self.measured.get_or_insert((position, now));
    }

    pub fn record_finalization(&mut self, finalized: Position, now: Instant) {
        if let Some((position, notarized_at)) =
            self.measured.take_if(|(position, _)| *position <= finalized)
            && position.epoch == finalized.epoch
        {
            self.durations.record_sample(now - notarized_at);
        }
    }
}
