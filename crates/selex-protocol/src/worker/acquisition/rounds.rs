//! Advances an acquisition from one source to the next, and from one round to the next.

use std::time::Duration;

use selex_types::timing::{OPERATION_TIMEOUT, POLL_INTERVAL, PROGRESS_TIMEOUT};
use selex_types::{LocalTime, ObjectVersion, WorkerAddress};

use super::{Acquisition, ObjectFetcher, Progress, Stage};
use crate::worker::Context;
use crate::worker::sent_requests::{MIN_OVERDUE_AGE, RequestKind, SentRequest};
use crate::worker::source_window::SourceWindow;

/// A version is reported as unavailable after the usual timeouts of two sources, even within the first
/// round, but not before this time.
const MIN_UNAVAILABLE_TIMEOUT: Duration = Duration::from_millis(300);

impl ObjectFetcher {
    /// Like [`Sources::is_queued`]. An unsent request counts as queued while those before it do.
    pub(super) fn is_queued(&self, source: WorkerAddress, fetch_id: u64, now: LocalTime) -> bool {
        let sent_id = match self.requests.get(fetch_id) {
            Some(SentRequest { kind: RequestKind::Unsent, .. }) => {
                self.windows.get(&source).and_then(SourceWindow::get_last_fetch_id)
            }
            _ => Some(fetch_id),
        };
        sent_id.is_some_and(|sent_id| self.sources.is_queued(source, sent_id, now))
    }

    pub fn handle_timeouts(&mut self, context: &mut Context) {
        let now = context.now;
        self.requests.remove_expired(now);
        while let Some(&(_, key)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now)
        {
            let mut acquisition =
                self.take_acquisition(key).expect("a deadline has an acquisition");
            if acquisition.report_deadline.take_if(|deadline| *deadline <= now).is_some() {
                if acquisition.escalation.admit_report(now) {
                    self.progress.push_back(Progress::Unavailable(key));
                } else {
                    acquisition.report_deadline = Some(now + POLL_INTERVAL);
                }
            }
            if acquisition.stage_deadline.take_if(|deadline| *deadline <= now).is_some() {
                self.end_stage(context, key, &mut acquisition);
            }
            self.insert_acquisition(key, acquisition);
        }
    }

    /// After [`Progress::RetryDue`], returns whether a worker may still deliver `key`: one that the
    /// last round did not ask, one that was busy, or one at which the request is queued.
    pub fn has_remaining_sources(&mut self, now: LocalTime, key: ObjectVersion) -> bool {
        self.acquisitions.get_mut(&key).is_some_and(|acquisition| {
            acquisition.has_skipped_broadcast
                || !acquisition.asked.is_empty()
                || !acquisition.escalation.admit_report(now)
        })
    }

    /// Returns whether a source has yet to answer the acquisition of `key`.
    pub fn has_unanswered_request(&self, key: ObjectVersion) -> bool {
        let acquisition = self.acquisitions.get(&key).into_iter();
        let mut fetch_ids = acquisition.flat_map(|acquisition| acquisition.fetch_ids.values());
        fetch_ids.any(|&fetch_id| self.requests.get(fetch_id).is_some())
    }

    fn end_stage(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
    ) {
        match acquisition.stage {
            Stage::Asking { fetch_id, expires_at, .. }
                if self.is_refill_copy(context.now, acquisition)
                    && context.now < expires_at + OPERATION_TIMEOUT
                    && self.is_waiting_for_link(context.now, fetch_id) =>
            {
                acquisition.stage_deadline = Some(context.now + POLL_INTERVAL);
            }
            Stage::Asking { source, expires_at, .. } => {
                acquisition.round_deadline = Some(expires_at);
                self.sources.get_ranking(acquisition.is_repair).record_failure(source, context.now);
                acquisition.timeout.record_failure();
                self.request_from_next_source(context, key, acquisition);
            }
            Stage::Broadcasting => self.fail_round(context.now, key, acquisition),
            Stage::Loading(_) | Stage::Backoff => {
                let Acquisition { asked, fetch_ids, .. } = acquisition;
                asked.retain(|source| self.is_queued(*source, fetch_ids[source], context.now));
                acquisition.round_deadline =
                    (!asked.is_empty()).then(|| context.now + self.get_timeout(acquisition));
                self.progress.push_back(Progress::RetryDue(key));
            }
        }
    }

    /// Returns whether a source that is not avoided has yet to answer `acquisition`.
    fn has_slow_source(&self, acquisition: &Acquisition) -> bool {
        acquisition.fetch_ids.iter().any(|(&source, &fetch_id)| {
            self.requests.get(fetch_id).is_some() && !self.sources.is_avoided(source)
        })
    }

    /// Responses may have changed the ranking's timeout since `acquisition` started.
    pub(super) fn get_timeout(&mut self, acquisition: &Acquisition) -> Duration {
        let timeout = self.sources.get_ranking(acquisition.is_repair).get_timeout();
        timeout.max(acquisition.timeout.get_delay())
    }

    pub(super) fn request_from_next_source(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
    ) {
        let now = context.now;
        let is_first_round = acquisition.is_first_round();
        if is_first_round && acquisition.asked.is_empty() && !acquisition.is_repair {
            let timeout = 2 * self.sources.get_ranking(false).get_timeout();
            acquisition.report_deadline =
                Some(now + timeout.clamp(MIN_UNAVAILABLE_TIMEOUT, PROGRESS_TIMEOUT));
        }
        let mut deadline = now + self.get_timeout(acquisition);
        let Acquisition { producers, asked, .. } = &*acquisition;
        let sending = self.find_sending_source(now, key.object, acquisition);
        if let Some(source) =
            sending.or_else(|| self.sources.find_source(now, key, producers, asked))
        {
            let fetch_id = self.send_request_or_marker(context, key, acquisition, source);
            acquisition.stage = Stage::Asking { fetch_id, source, expires_at: deadline };
            // These sources are probably down, so their long timeouts run concurrently.
            if self.sources.is_avoided(source) {
                deadline = deadline.min(now + MIN_OVERDUE_AGE);
            }
        } else {
            let remaining = self.sources.list_remaining_workers(asked);
            let has_slow_source = self.has_slow_source(acquisition);
            // What repair cannot find has usually been superseded and pruned everywhere.
            let is_probably_pruned =
                acquisition.is_repair && is_first_round && self.sources.is_searched(key);
            let is_broadcast_useful = !remaining.is_empty() && !is_probably_pruned;
            let is_broadcast =
                is_broadcast_useful && acquisition.escalation.admit_broadcast(now, has_slow_source);
            acquisition.has_skipped_broadcast = !is_broadcast && !remaining.is_empty();
            if is_broadcast {
                if acquisition.is_repair {
                    self.sources.record_search(key);
                }
                for source in remaining {
                    self.send_request_or_marker(context, key, acquisition, source);
                }
            } else if !(is_broadcast_useful && has_slow_source) {
                match acquisition.round_deadline.filter(|&round_deadline| round_deadline > now) {
                    Some(round_deadline) => deadline = deadline.min(round_deadline),
                    None => return self.fail_round(now, key, acquisition),
                }
            }
            acquisition.stage = Stage::Broadcasting;
        }
        acquisition.stage_deadline = Some(deadline);
    }

    fn fail_round(&mut self, now: LocalTime, key: ObjectVersion, acquisition: &mut Acquisition) {
        let backoff = acquisition.round_backoff.record_failure();
        acquisition.stage = Stage::Backoff;
        acquisition.stage_deadline = Some(now + backoff);
        if acquisition.escalation.admit_report(now) {
            acquisition.report_deadline = None;
            self.progress.push_back(Progress::Unavailable(key));
        }
    }
}
