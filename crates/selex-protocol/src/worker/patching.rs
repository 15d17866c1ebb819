//! Fetches the changed pages of a version whose base stays on disk.
//!
//! Each version gets one request. After a miss, a mismatch or a timeout, the caller starts an
//! acquisition, which tries every source.

use std::collections::BTreeMap;

use selex_types::{
    BasePage, Digest, FetchMessage, LocalTime, ObjectDelta, ObjectEntry, ObjectPatch,
    ObjectVersion, WorkerAddress, WorkerEvent,
};

use super::acquisition::ObjectFetcher;
use super::sent_requests::{RequestKind, SentRequest};
use super::{Context, Peer};

struct PatchRequest {
    entry: ObjectEntry,
    base: Vec<Digest>,
    source: WorkerAddress,
    sent_at: LocalTime,
    deadline: LocalTime,
}

#[derive(Default)]
pub struct PatchFetcher {
    /// By identifier, and so by age. Only the oldest can expire.
    requests: BTreeMap<u64, PatchRequest>,
}

impl PatchFetcher {
    /// Requests the pages of `entry` whose digests differ from `base`. Returns false without a source,
    /// or if the request must use the source's window.
    pub fn request_patch(
        &mut self,
        context: &mut Context,
        fetcher: &mut ObjectFetcher,
        entry: ObjectEntry,
        producers: &[WorkerAddress],
        base: Vec<Digest>,
    ) -> bool {
        let source = fetcher.sources_mut().find_source(context.now, entry.key(), producers, &[]);
        let source = source.filter(|&source| !fetcher.limits_deltas(source));
        source.map(|source| self.send_request(context, fetcher, source, entry, base)).is_some()
    }

    pub fn send_request(
        &mut self,
        context: &mut Context,
        fetcher: &mut ObjectFetcher,
        source: WorkerAddress,
        entry: ObjectEntry,
        base: Vec<Digest>,
    ) {
        let (key, now) = (entry.key(), context.now);
        let deadline = now + fetcher.sources_mut().get_ranking(true).get_timeout();
        let fetch_id = fetcher.allocate_fetch_id(now);
        let base_pages = BasePage::from_digests(&base);
        let digest = entry.digest;
        let request = FetchMessage::RequestWithDigest { fetch_id, key, digest, base: base_pages };
        context.outbox.send(Peer::Worker(source), request);
        self.requests
            .insert(fetch_id, PatchRequest { entry, base, source, sent_at: now, deadline });
    }

    pub fn has_request(&self, source: WorkerAddress, fetch_id: u64) -> bool {
        self.requests.get(&fetch_id).is_some_and(|request| request.source == source)
    }

    /// Returns the requested version, and its patch if the response is valid.
    pub fn verify_response(
        &mut self,
        context: &mut Context,
        fetcher: &mut ObjectFetcher,
        fetch_id: u64,
        delta: Option<ObjectDelta>,
    ) -> (ObjectVersion, Option<ObjectPatch>) {
        let PatchRequest { entry, base, source, sent_at, .. } =
            self.requests.remove(&fetch_id).expect("the request is pending");
        let Some(delta) = delta else { return (entry.key(), None) };
        let latency = context.now.duration_since(sent_at);
        fetcher.record_pages(source, delta.count_bytes(), latency, context.now);
        let sources = fetcher.sources_mut();
        let patch = ObjectPatch::verify(&base, delta, entry.digest);
        if let Some(patch) = &patch {
            sources.record_response(source, true, latency);
            context.outbox.counters.fetch_count += 1;
            context.outbox.counters.fetched_bytes += patch.count_changed_bytes() as u64;
        } else {
            sources.get_ranking(true).record_invalid_response(source, context.now);
            context.outbox.report_event(WorkerEvent::WrongBytes(source.replica));
        }
        (entry.key(), patch)
    }

    pub fn get_deadline(&self) -> Option<LocalTime> {
        self.requests.values().next().map(|oldest| oldest.deadline)
    }

    /// Removes a request whose timeout has passed, and returns it with its identifier.
    pub fn pop_expired(
        &mut self,
        now: LocalTime,
        fetcher: &mut ObjectFetcher,
    ) -> Option<(u64, SentRequest)> {
        let oldest = self.requests.first_entry().filter(|oldest| oldest.get().deadline <= now)?;
        let (fetch_id, PatchRequest { entry, source, sent_at, deadline, .. }) =
            oldest.remove_entry();
        fetcher.sources_mut().get_ranking(true).record_failure(source, now);
        let (key, kind) = (entry.key(), RequestKind::Delta(entry.digest));
        Some((
            fetch_id,
            SentRequest { key, kind, source, sent_at, expires_at: deadline, is_repair: true },
        ))
    }
}
