//! Sends a request to a source, or defers it behind a marker or the source's window.

use selex_types::{FetchMessage, LocalTime, Object, ObjectVersion, WorkerAddress};

use super::{Acquisition, MARKER_VERSION, ObjectFetcher, Stage};
use crate::worker::sent_requests::{RequestKind, SentRequest};
use crate::worker::source_window::WaitingRequest;
use crate::worker::{Context, Peer};

impl ObjectFetcher {
    /// Sends the request that a marker has deferred, if that is `answered_marker_id`, or if `source`
    /// has nothing left to send for the object.
    pub(super) fn send_deferred_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        source: WorkerAddress,
        answered_marker_id: Option<u64>,
    ) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if let Some(&latest_id) = acquisition.fetch_ids.get(&source)
            && (answered_marker_id == Some(latest_id)
                || self.requests.is_obsolete_marker(latest_id))
        {
            let kind = acquisition.get_request_kind();
            self.replace_request(context, key, &mut acquisition, source, kind);
        }
        self.insert_acquisition(key, acquisition);
    }

    /// Returns the identifier and the version of a request for which the window of `source` has
    /// capacity. Call [`Self::resume_request`] for it.
    pub fn pop_waiting_request(&mut self, source: WorkerAddress) -> Option<(u64, ObjectVersion)> {
        let window = self.windows.get_mut(&source).filter(|window| window.has_capacity())?;
        loop {
            let WaitingRequest { fetch_id, is_requeued } = window.waiting.pop_front()?;
            let Some(&SentRequest { key, .. }) = self.requests.get(fetch_id) else { continue };
            if is_requeued || self.requests.iter_in_transit(key.object).next().is_none() {
                return Some((fetch_id, key));
            }
            // Only once, since the source that is sending the object may be faulty.
            window.waiting.push_back(WaitingRequest { fetch_id, is_requeued: true });
        }
    }

    /// Sends the waiting request `fetch_id`, if its version `is_needed` and has not arrived.
    pub fn resume_request(&mut self, context: &mut Context, fetch_id: u64, is_needed: bool) {
        let Some(&SentRequest { key, source, .. }) = self.requests.get(fetch_id) else { return };
        if !is_needed {
            self.cancel_acquisition(key);
        } else if let Some(mut acquisition) = self.take_acquisition(key) {
            // A later round may have replaced it, and keeps its position in the queue.
            let latest = acquisition.fetch_ids.get(&source).and_then(|&id| self.requests.get(id));
            if let Some(SentRequest { kind: RequestKind::Marker | RequestKind::Unsent, .. }) =
                latest
            {
                if self.find_sending_source(context.now, key.object, &acquisition).is_some() {
                    acquisition.asked.retain(|&other| other != source);
                    self.request_from_next_source(context, key, &mut acquisition);
                } else {
                    let kind = self.select_request_kind(context.now, key, &acquisition, source);
                    self.replace_request(context, key, &mut acquisition, source, kind);
                }
            }
            self.insert_acquisition(key, acquisition);
        }
        self.requests.remove_unsent(fetch_id);
    }

    /// Sends a request that continues the timeout of the latest one to `source`.
    fn replace_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
        kind: RequestKind,
    ) {
        let latest_id = acquisition.fetch_ids[&source];
        let deferred_id = self.send_request(context, key, acquisition, source, kind);
        if let Stage::Asking { fetch_id, .. } = &mut acquisition.stage
            && *fetch_id == latest_id
        {
            *fetch_id = deferred_id;
        }
    }

    pub(super) fn send_request_or_marker(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
    ) -> u64 {
        acquisition.asked.push(source);
        let is_repeat = (acquisition.fetch_ids.get(&source))
            .is_some_and(|&fetch_id| self.requests.get(fetch_id).is_some());
        let kind = match is_repeat {
            true => RequestKind::Marker,
            false => self.select_request_kind(context.now, key, acquisition, source),
        };
        self.send_request(context, key, acquisition, source, kind)
    }

    fn select_request_kind(
        &self,
        now: LocalTime,
        key: ObjectVersion,
        acquisition: &Acquisition,
        source: WorkerAddress,
    ) -> RequestKind {
        let is_busy =
            self.requests.find_oldest_in_transit(key.object, source).is_some_and(|oldest| {
                acquisition.base.is_none() || oldest.key == key || oldest.is_overdue(now)
            });
        if is_busy { RequestKind::Marker } else { acquisition.get_request_kind() }
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        acquisition: &mut Acquisition,
        source: WorkerAddress,
        mut kind: RequestKind,
    ) -> u64 {
        let fetch_id = self.allocate_fetch_id(context.now);
        let is_limited = match kind {
            RequestKind::Delta(_) => self.limits_deltas(source),
            _ => matches!(kind, RequestKind::Copy(_)),
        };
        if is_limited {
            let window = self.windows.entry(source).or_default();
            // This bounds the queue of a silent source.
            while window
                .waiting
                .pop_front_if(|first| self.requests.get(first.fetch_id).is_none())
                .is_some()
            {}
            kind = window.admit_request(fetch_id, kind, context.now);
        }
        acquisition.fetch_ids.insert(source, fetch_id);
        let (sent_at, is_repair) = (context.now, acquisition.is_repair);
        let expires_at = sent_at + self.get_timeout(acquisition);
        self.requests
            .insert(fetch_id, SentRequest { key, kind, source, sent_at, expires_at, is_repair });
        if kind == RequestKind::Unsent {
            return fetch_id;
        }
        let version = if kind == RequestKind::Marker { MARKER_VERSION } else { key.version };
        let key = ObjectVersion { version, ..key };
        let list_pages = |base: &Object| base.list_base_pages(key.object.is_table_node());
        let base = acquisition.base.as_ref().map(list_pages).unwrap_or_default();
        let digest = acquisition.digest;
        let request = FetchMessage::RequestWithDigest { fetch_id, key, digest, base };
        context.outbox.send(Peer::Worker(source), request);
        fetch_id
    }
}
