//! Sends requests in the order of their numbers, for a session that has reached the reply quota.
//!
//! A reply is acknowledged only with all earlier ones. Any other order would fill the quota
//! with replies to later requests, and leave only the oldest request, which is exempt, to proceed.

use std::collections::btree_set::Range;
use std::time::Instant;

use selex_types::{Digest, RequestId, RequestNumber};

use super::{MIN_RETRY_DELAY, Tracker};
use crate::ResultSender;
use crate::identity::Attempt;

impl<S: ResultSender> Tracker<S> {
    /// Makes the session's later requests wait, since f + 1 replicas have refused
    /// this one for the quota.
    pub(super) fn handle_quota_refusal(&mut self, digest: Digest, now: Instant) {
        // They hold back the acknowledgements that free the quota.
        self.abandoned.release_all();
        self.modify_request(digest, now, |this, pending| {
            this.quota_queue.insert((pending.attempt.id, digest));
            pending.request.record_quota_refusal(now);
            if pending.request.can_acknowledge_more(&pending.attempt) {
                pending.retry_due_at = pending.retry_due_at.min(Some(now + MIN_RETRY_DELAY));
            }
        });
        self.acknowledge_drained_session(digest, now);
    }

    /// Only a request in a retired session frees that session's quota, and no further call may start.
    /// So the last queued request of the refused one's session moves there.
    fn acknowledge_drained_session(&mut self, refused_digest: Digest, now: Instant) {
        if let Some(refused) = self.pending.get(&refused_digest)
            && refused.request.select_drained_session(now)
            && let Some(&(_, digest)) = self.get_queued_range(refused.attempt.id).next_back()
        {
            self.modify_request(digest, now, |_, pending| pending.request.request_move());
        }
    }

    /// Queues a first submission or a due retry if an earlier request of its session is queued, and returns whether it did.
    pub(super) fn try_defer_attempt(&mut self, attempt: &Attempt) -> bool {
        let entry = (attempt.id, attempt.digest);
        let is_deferred = self.find_oldest_queued(entry.0).is_some_and(|oldest| oldest < entry);
        if is_deferred {
            self.quota_queue.insert(entry);
        }
        is_deferred
    }

    /// Sends the two oldest queued requests of the session in which a request has ended. The number
    /// in flight thus doubles with each round trip, until it reaches the free quota.
    pub(super) fn send_deferred_requests(&mut self, id: RequestId, digest: Digest, now: Instant) {
        self.quota_queue.remove(&(id, digest));
        let mut sent_count = 0;
        while sent_count < 2
            && let Some(entry) = self.find_oldest_queued(id)
        {
            self.quota_queue.remove(&entry);
            self.modify_or_remove_request(entry.1, now, |this, pending| {
                this.end_timed_out_calls(pending, now);
                if !pending.waiters.is_empty() {
                    this.send_retry(pending, now);
                    sent_count += 1;
                }
            });
        }
    }

    /// Searches the session of `id`.
    fn find_oldest_queued(&self, id: RequestId) -> Option<(RequestId, Digest)> {
        self.get_queued_range(id).next().copied()
    }

    /// Returns the queued requests of the session of `id`.
    fn get_queued_range(&self, id: RequestId) -> Range<'_, (RequestId, Digest)> {
        let start = (RequestId { number: RequestNumber(0), ..id }, Digest::ZERO);
        let end = (RequestId { number: RequestNumber(u64::MAX), ..id }, Digest([u8::MAX; 32]));
        self.quota_queue.range(start..=end)
    }
}
