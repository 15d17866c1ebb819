//! The unanswered requests of acquisitions. They outlive those, because late responses are what raises
//! the timeout, and can be the base of a later version.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::timing::OPERATION_TIMEOUT;
use selex_types::{Digest, LocalTime, ObjectId, ObjectVersion, ReplicaId, WorkerAddress, WorkerId};

pub(super) const RETAINED_REQUEST_COUNT: usize = 16_384;
/// A busy source on a fast link often misses a shorter timeout.
pub(super) const MIN_OVERDUE_AGE: Duration = Duration::from_millis(400);

/// With the expected digest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    Delta(Digest),
    Copy(Digest),
    Marker,
    /// A request that waits for its source's window.
    Unsent,
}

pub struct SentRequest {
    /// For a marker, the version whose request it defers.
    pub key: ObjectVersion,
    pub kind: RequestKind,
    pub source: WorkerAddress,
    pub sent_at: LocalTime,
    pub expires_at: LocalTime,
    pub is_repair: bool,
}

impl SentRequest {
    pub fn is_overdue(&self, now: LocalTime) -> bool {
        now >= self.expires_at.max(self.sent_at + MIN_OVERDUE_AGE)
    }
}

#[derive(Default)]
pub struct SentRequests {
    /// By identifier, and so by age.
    requests: BTreeMap<u64, SentRequest>,
    /// Those for deltas and copies, until their source answers a later request for their object.
    in_transit: BTreeSet<(ObjectId, WorkerAddress, u64)>,
}

impl SentRequests {
    pub fn insert(&mut self, fetch_id: u64, request: SentRequest) {
        if matches!(request.kind, RequestKind::Delta(_) | RequestKind::Copy(_)) {
            self.in_transit.insert((request.key.object, request.source, fetch_id));
        }
        self.requests.insert(fetch_id, request);
    }

    pub fn get(&self, fetch_id: u64) -> Option<&SentRequest> {
        self.requests.get(&fetch_id)
    }

    pub fn remove(&mut self, fetch_id: u64) -> SentRequest {
        let request = self.requests.remove(&fetch_id).expect("the request is unanswered");
        let [first, last] = [0, fetch_id].map(|id| (request.key.object, request.source, id));
        self.in_transit.extract_if(first..=last, |_| true).for_each(drop);
        request
    }

    /// Removes a request that was not sent, so earlier requests for its object stay in transit.
    pub fn remove_unsent(&mut self, fetch_id: u64) {
        self.requests.remove(&fetch_id);
    }

    pub fn remove_expired(&mut self, now: LocalTime) {
        while self.requests.len() > RETAINED_REQUEST_COUNT
            && let Some((&fetch_id, oldest)) = self.requests.first_key_value()
            && oldest.sent_at + OPERATION_TIMEOUT <= now
        {
            self.remove(fetch_id);
        }
    }

    pub fn list_fetch_ids(&self, source: WorkerAddress) -> Vec<u64> {
        let requests = self.requests.iter().filter(|(_, request)| request.source == source);
        requests.map(|(&fetch_id, _)| fetch_id).collect()
    }

    /// Returns the requests whose sources may be sending pages of `object`.
    pub fn iter_in_transit(&self, object: ObjectId) -> impl Iterator<Item = (u64, &SentRequest)> {
        let first_source = WorkerAddress { replica: ReplicaId(0), worker: WorkerId(0) };
        (self.in_transit.range((object, first_source, 0)..))
            .take_while(move |&&(other, ..)| other == object)
            .map(|&(.., fetch_id)| (fetch_id, &self.requests[&fetch_id]))
    }

    pub fn find_oldest_in_transit(
        &self,
        object: ObjectId,
        source: WorkerAddress,
    ) -> Option<&SentRequest> {
        let (.., fetch_id) =
            self.in_transit.range((object, source, 0)..=(object, source, u64::MAX)).next()?;
        self.get(*fetch_id)
    }

    /// Returns whether `fetch_id` is a marker whose source has no pages of its object in transit.
    pub fn is_obsolete_marker(&self, fetch_id: u64) -> bool {
        self.get(fetch_id).is_some_and(|request| {
            request.kind == RequestKind::Marker
                && self.find_oldest_in_transit(request.key.object, request.source).is_none()
        })
    }
}
