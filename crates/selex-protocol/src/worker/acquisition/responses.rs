//! Verifies responses, also those whose acquisition has ended.

use selex_types::{
    Digest, Object, ObjectDelta, ObjectVersion, Sequence, WorkerAddress, WorkerEvent,
};

use super::{MARKER_VERSION, MIN_LATE_DELTA_PAGE_COUNT, ObjectFetcher, Progress, Stage};
use crate::worker::sent_requests::{MIN_OVERDUE_AGE, RequestKind, SentRequest};
use crate::worker::{Context, LoadPurpose};

impl ObjectFetcher {
    /// Records that `source` has refused the request `fetch_id`. Then handle that as a miss.
    pub fn record_refusal(&mut self, source: WorkerAddress, fetch_id: u64) {
        let request = self.requests.get(fetch_id).filter(|request| request.source == source);
        if let Some(acquisition) = request.and_then(|it| self.acquisitions.get_mut(&it.key)) {
            acquisition.escalation.has_busy_source |= !self.sources.is_avoided(source);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        source: WorkerAddress,
        fetch_id: u64,
        delta: Option<ObjectDelta>,
    ) {
        if self
            .requests
            .get(fetch_id)
            .is_none_or(|request| request.source != source || request.kind == RequestKind::Unsent)
        {
            return;
        }
        let SentRequest { key, kind, sent_at, is_repair, .. } = self.requests.remove(fetch_id);
        let latency = context.now.duration_since(sent_at);
        self.sources.record_progress(source, fetch_id, context.now, latency);
        let byte_count = delta.as_ref().map_or(0, ObjectDelta::count_bytes);
        if delta.is_some() && kind != RequestKind::Marker {
            self.record_pages(source, byte_count, latency, context.now);
            if latency < MIN_OVERDUE_AGE {
                self.max_timely_id = self.max_timely_id.max(fetch_id);
            }
        }
        if let Some(window) = self.windows.get_mut(&source) {
            window.record_response(fetch_id, byte_count, &mut self.link, context.now);
        }
        if kind == RequestKind::Marker {
            return self.send_deferred_request(context, key, source, Some(fetch_id));
        }
        let Some(delta) = delta else {
            self.send_deferred_request(context, key, source, None);
            return self.handle_miss(context, key, fetch_id);
        };
        self.sources.record_response(source, is_repair, latency);
        let is_new_base = matches!(kind, RequestKind::Copy(_))
            || delta.pages.iter().flatten().count() >= MIN_LATE_DELTA_PAGE_COUNT;
        let Some(mut acquisition) = self.take_acquisition(key) else {
            if is_new_base {
                self.handle_late_delta(context, key, kind, delta, is_repair);
            }
            return;
        };
        acquisition.byte_count += byte_count;
        let object = acquisition.base.clone().unwrap_or_default().apply_delta(delta);
        if let Ok(Ok(verified)) =
            object.map(|object| acquisition.verify_object(key, object, Some(source)))
        {
            context.outbox.counters.fetch_count += 1;
            context.outbox.counters.fetched_bytes += byte_count as u64;
            if acquisition.producers.is_empty() {
                self.sources.record_delivery(key, source);
            }
            if is_new_base && let Progress::Verified { object, .. } = &verified {
                self.share_base(key, object.clone());
            }
            return self.finish_acquisition(verified);
        }
        // The client did not cause these bytes.
        acquisition.byte_count -= byte_count;
        if fetch_id >= acquisition.first_fetch_id || kind == RequestKind::Copy(acquisition.digest) {
            self.sources.get_ranking(is_repair).record_invalid_response(source, context.now);
            context.outbox.report_event(WorkerEvent::WrongBytes(source.replica));
        }
        self.insert_acquisition(key, acquisition);
        self.handle_miss(context, key, fetch_id);
    }

    /// Finds the base of a response whose acquisition has ended.
    fn handle_late_delta(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        kind: RequestKind,
        delta: ObjectDelta,
        is_repair: bool,
    ) {
        let (RequestKind::Copy(digest) | RequestKind::Delta(digest)) = kind else { return };
        let base = context.memory.find_base(key).map(|(_, base)| base.clone());
        if base.is_some() || kind == RequestKind::Copy(digest) {
            let object =
                self.apply_late_delta(context, key, digest, &base.unwrap_or_default(), delta);
            // If tasks end faster than a copy arrives, each of them would request another one.
            if let Some(object) = object.filter(|_| !is_repair) {
                context.memory.insert_cached(key, object);
            }
        } else {
            let id = context.outbox.start_load(key, LoadPurpose::Repair);
            self.late_deltas.insert(id, (digest, delta));
        }
    }

    pub(super) fn apply_late_delta(
        &mut self,
        context: &mut Context,
        key: ObjectVersion,
        digest: Digest,
        base: &Object,
        delta: ObjectDelta,
    ) -> Option<Object> {
        let byte_count = delta.count_bytes();
        let object = base.apply_delta(delta).ok().filter(|object| object.digest() == digest)?;
        context.outbox.counters.fetch_count += 1;
        context.outbox.counters.fetched_bytes += byte_count as u64;
        self.share_base(key, object.clone());
        Some(object)
    }

    fn handle_miss(&mut self, context: &mut Context, key: ObjectVersion, fetch_id: u64) {
        let Some(mut acquisition) = self.take_acquisition(key) else { return };
        if matches!(acquisition.stage, Stage::Asking { fetch_id: id, .. } if id == fetch_id) {
            self.request_from_next_source(context, key, &mut acquisition);
        }
        self.insert_acquisition(key, acquisition);
    }

    /// Makes a verified version the base of each acquisition of its object.
    fn share_base(&mut self, key: ObjectVersion, object: Object) {
        let [first, last] =
            [Sequence(0), MARKER_VERSION].map(|version| ObjectVersion { version, ..key });
        for (_, acquisition) in self.acquisitions.range_mut(first..=last) {
            acquisition.base = Some(object.clone());
            acquisition.first_fetch_id = self.next_fetch_id;
        }
        self.progress.push_back(Progress::NewBase(key, object));
    }

    /// Treats the requests to `source` as misses.
    pub fn handle_unreachable(&mut self, context: &mut Context, source: WorkerAddress) {
        self.windows.remove(&source);
        for fetch_id in self.requests.list_fetch_ids(source) {
            self.sources.get_ranking(false).record_failure(source, context.now);
            let key = self.requests.remove(fetch_id).key;
            self.handle_miss(context, key, fetch_id);
        }
        self.sources.clear_progress(source);
    }
}
