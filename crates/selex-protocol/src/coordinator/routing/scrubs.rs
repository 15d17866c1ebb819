//! The results of a scrub of the coordinator's own stores.

use crate::coordinator::{ScrubEvent, TrackingHalf};

impl TrackingHalf {
    pub(crate) fn handle_scrub_event(&mut self, event: ScrubEvent) {
        match event {
            ScrubEvent::Advanced => self.scrubs.record_progress(),
            ScrubEvent::FileRepaired => self.outbox.counters.damaged_file_count += 1,
            ScrubEvent::LogDamaged => {
                self.outbox.counters.damaged_file_count += 1;
                // The recovery ends with a stable checkpoint that covers the lost blocks.
                self.recovery.restart_recovery();
            }
            ScrubEvent::HistoryDamaged(entry) => {
                self.history.remove_damaged_entry(&mut self.outbox, entry)
            }
            ScrubEvent::Finished { request_number } => {
                self.scrubs.record_coordinator_pass(request_number)
            }
        }
    }
}
