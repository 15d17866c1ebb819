//! Answers fetches from memory or disk.
//!
//! Every request gets exactly one response or refusal. Served versions do not enter the cache, so a peer's
//! repair or a backup cannot evict anything. The requester verifies what it gets.

use selex_types::limits::{MAX_SHARED_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{BasePage, Digest, FetchMessage, FetchResource, Object, ObjectVersion, Sequence};

use super::{Context, LoadId, LoadPurpose, Outbox, Peer};
use crate::HashMap;

/// A peer with this many pending loads is told that the worker is too busy.
const MAX_LOAD_COUNT_PER_PEER: usize = 64;

pub struct Request {
    pub requester: Peer,
    pub fetch_id: u64,
    pub key: ObjectVersion,
    /// A copy with another digest counts as absent.
    pub digest: Option<Digest>,
    pub base: Vec<BasePage>,
}

impl Request {
    fn respond(self, outbox: &mut Outbox, object: Option<&Object>) {
        let delta = object.map(|object| object.compute_delta(&self.base));
        outbox.send(self.requester, FetchMessage::Response { fetch_id: self.fetch_id, delta });
    }
}

#[derive(Default)]
pub struct Server {
    loading: HashMap<LoadId, Vec<Request>>,
    load_counts: HashMap<Peer, usize>,
}

impl Server {
    pub fn handle_request(&mut self, context: &mut Context, request: Request) {
        let Context { memory, outbox, .. } = context;
        if let Some(object) = memory.peek_version(request.key, request.digest) {
            return request.respond(outbox, Some(object));
        }
        if request.base.len() > MAX_SHARED_OBJECT_BYTES / PAGE_BYTES {
            return request.respond(outbox, None);
        }
        let load_count = self.load_counts.get(&request.requester).copied().unwrap_or(0);
        if load_count >= MAX_LOAD_COUNT_PER_PEER {
            let (fetch_id, resource) = (request.fetch_id, FetchResource::Disk);
            return outbox.send(request.requester, FetchMessage::Busy { fetch_id, resource });
        }
        self.load_counts.insert(request.requester, load_count + 1);
        let id = outbox.start_load(request.key, LoadPurpose::Serving);
        self.loading.entry(id).or_default().push(request);
    }

    pub fn handle_load(
        &mut self,
        context: &mut Context,
        id: LoadId,
        found: Option<&(Sequence, Object)>,
    ) {
        for request in self.loading.remove(&id).unwrap_or_default() {
            if let Some(load_count @ 2..) = self.load_counts.remove(&request.requester) {
                self.load_counts.insert(request.requester, load_count - 1);
            }
            let exact = found.filter(|(version, object)| {
                *version == request.key.version
                    && request.digest.is_none_or(|digest| object.digest() == digest)
            });
            request.respond(&mut context.outbox, exact.map(|(_, object)| object));
        }
    }
}
