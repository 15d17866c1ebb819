//! Verifies the coordinator's stores on request, and stops the process if one has been removed.

use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use selex_protocol::coordinator::{Input, ScrubEvent, ScrubRequest};
use selex_store::{CheckpointStore, HistoryStore, StoreError};
use selex_types::timing::REPEAT_INTERVAL;

use super::agreement::HandleSlot;
use super::events::{ControlEvent, EventSender};

pub(super) struct StoreScrubber {
    pub checkpoint_store: Arc<CheckpointStore>,
    pub history_store: Arc<HistoryStore>,
    pub agreement: HandleSlot,
    pub requests: Receiver<ScrubRequest>,
    pub events: EventSender,
}

impl StoreScrubber {
    /// Blocks until an error.
    pub fn serve_requests(self) -> anyhow::Result<ControlEvent> {
        // The request whose pass has ended, and waits for the replacement of a file of the log.
        let mut waiting_request = None;
        loop {
            match self.requests.recv_timeout(REPEAT_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {
                    self.checkpoint_store.verify_directory()?;
                    self.history_store.verify_directory()?;
                }
                request => waiting_request = self.scrub_stores(request?)?,
            }
            if let Some(request_number) = waiting_request.take_if(|_| self.is_log_readable()) {
                self.send_event(ScrubEvent::Finished { request_number });
            }
        }
    }

    fn is_log_readable(&self) -> bool {
        let agreement = self.agreement.get_with_log_scrubber();
        agreement.is_none_or(|(_, scrubber)| !scrubber.has_unreadable_files())
    }

    /// Returns the number of `request`, unless a later request has interrupted the pass.
    fn scrub_stores(&self, request: ScrubRequest) -> Result<Option<u64>, StoreError> {
        for is_damaged in
            [self.checkpoint_store.scrub_files()?, self.history_store.scrub_markers()?]
        {
            self.send_event(if is_damaged {
                ScrubEvent::FileRepaired
            } else {
                ScrubEvent::Advanced
            });
        }
        self.scrub_agreement_log();
        let mut reported_at = Instant::now();
        for entry in request.history_entries {
            if !self.requests.is_empty() {
                return Ok(None);
            }
            let item = self.history_store.scrub_item(entry.location)?;
            if item.is_none_or(|item| item.summarize() != entry.summary) {
                self.send_event(ScrubEvent::HistoryDamaged(entry));
            }
            if reported_at.elapsed() >= REPEAT_INTERVAL {
                reported_at = Instant::now();
                self.send_event(ScrubEvent::Advanced);
            }
        }
        Ok(Some(request.request_number))
    }

    fn scrub_agreement_log(&self) {
        let Some((handle, scrubber)) = self.agreement.get_with_log_scrubber() else { return };
        for path in scrubber.list_files() {
            if scrubber.scrub_file(&path) {
                tracing::warn!("{} is damaged; continuing in a new segment", path.display());
                handle.start_log_segment();
                self.send_event(ScrubEvent::LogDamaged);
            }
            self.send_event(ScrubEvent::Advanced);
        }
    }

    fn send_event(&self, event: ScrubEvent) {
        self.events.send_control_event(ControlEvent::Input(Input::Scrub(event)));
    }
}
