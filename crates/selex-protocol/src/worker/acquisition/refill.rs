//! Avoids duplicate copies while they queue on this worker's link.

use selex_types::timing::GRACE_PERIOD;
use selex_types::{LocalTime, ObjectId, ObjectVersion, WorkerAddress};

use super::{Acquisition, ObjectFetcher};
use crate::worker::sent_requests::SentRequest;
use crate::worker::source_window::SourceWindow;

impl ObjectFetcher {
    pub fn record_repair_state(&mut self, now: LocalTime, is_fetching: bool) {
        if is_fetching {
            self.refilling_until = now + GRACE_PERIOD;
        }
    }

    /// Returns whether `acquisition` needs a copy during a refill.
    pub(super) fn is_refill_copy(&self, now: LocalTime, acquisition: &Acquisition) -> bool {
        acquisition.base.is_none() && now < self.refilling_until
    }

    /// Returns whether the request `fetch_id` probably waits for this worker's link, so that asking
    /// another source would only add a duplicate to that queue.
    pub(super) fn is_waiting_for_link(&self, now: LocalTime, fetch_id: u64) -> bool {
        self.requests.get(fetch_id).is_some_and(|request| {
            self.max_timely_id < fetch_id
                && !self.sources.is_avoided(request.source)
                && now < request.sent_at.max(self.delivered_at) + GRACE_PERIOD
        })
    }

    /// Returns whether a copy that only a task needs waits once, because a refill fills the link. Other
    /// replicas usually execute that task meanwhile, and a stable checkpoint cancels it.
    pub(super) fn must_yield_to_refill(
        &self,
        now: LocalTime,
        key: ObjectVersion,
        acquisition: &Acquisition,
    ) -> bool {
        let is_overdue = |fetch_id| {
            self.requests.get(fetch_id).is_some_and(|request| request.is_overdue(now))
                && self.is_waiting_for_link(now, fetch_id)
        };
        self.is_refill_copy(now, acquisition)
            && key.object.is_ordinary()
            && !(acquisition.waits_for_queued_copies || acquisition.has_yielded)
            && self.windows.values().filter_map(SourceWindow::get_first_fetch_id).any(is_overdue)
    }

    /// If the acquisition of `key` finds no base, it skips each source while a copy of another
    /// version of the object is queued there. A faulty source thereby delays only requests to itself.
    pub fn wait_for_queued_copies(&mut self, key: ObjectVersion) {
        if let Some(acquisition) = self.acquisitions.get_mut(&key) {
            acquisition.waits_for_queued_copies = true;
        }
    }

    /// Treats the queued requests for copies of other versions as requests of `acquisition`.
    pub(super) fn adopt_queued_copies(
        &self,
        now: LocalTime,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
    ) {
        for (fetch_id, request) in self.requests.iter_in_transit(key.object) {
            let SentRequest { key: copied_key, source, .. } = *request;
            // The oldest version's acquisition repeats a lost request on behalf of the later ones.
            let is_awaited = copied_key < key
                && (self.acquisitions.get(&copied_key))
                    .is_some_and(|older| older.fetch_ids.get(&source) == Some(&fetch_id));
            let is_queued = copied_key != key && self.sources.is_queued(source, fetch_id, now);
            if (is_awaited || is_queued) && !acquisition.asked.contains(&source) {
                acquisition.asked.push(source);
                acquisition.fetch_ids.insert(source, fetch_id);
            }
        }
    }

    /// During a refill, returns a source that is probably sending the base that `acquisition` lacks, and
    /// that it has not asked.
    pub(super) fn find_sending_source(
        &self,
        now: LocalTime,
        object: ObjectId,
        acquisition: &Acquisition,
    ) -> Option<WorkerAddress> {
        if !self.is_refill_copy(now, acquisition) {
            return None;
        }
        let (_, request) = self.requests.iter_in_transit(object).find(|&(fetch_id, request)| {
            !acquisition.asked.contains(&request.source) && self.is_waiting_for_link(now, fetch_id)
        })?;
        Some(request.source)
    }
}
