//! Clients' submissions and polls, and the replies to them.

use std::sync::Arc;

use selex_types::{Answer, Digest, Refusal, RequestId, ServerMessage, Timestamp};

use super::pool::Subscribers;
use super::state::session::{Disposition, classify_request, find_request};
use super::{ConnectionId, Coordinator, PlannedRequest, UnverifiedRequest, VerifiedRequest};

impl Coordinator {
    /// Returns the submitted requests whose signatures must be checked. One that is pooled or was
    /// ordered needs no second check, and counts as a poll.
    pub fn filter_new_requests(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        requests: Vec<UnverifiedRequest>,
    ) -> Vec<UnverifiedRequest> {
        self.advance_clock(now);
        let mut new_requests = Vec::with_capacity(requests.len());
        self.handle_in_groups(
            requests,
            |this, group| _ = this.prefetch_sessions(group.iter().map(|request| &*request.0)),
            |this, request| {
                let (id, digest) = (request.0.request.body.id, request.0.digest);
                if this.pool.contains(digest)
                    || matches!(this.find_request(id, digest), Disposition::Duplicate(..))
                {
                    return this.handle_poll(connection, id, digest);
                }
                new_requests.push(request);
            },
        );
        new_requests
    }

    pub(super) fn handle_submissions(&mut self, submissions: Vec<(ConnectionId, VerifiedRequest)>) {
        self.handle_in_groups(
            submissions,
            |this, group| _ = this.prefetch_clients(group.iter().map(|(_, request)| &*request.0)),
            |this, (connection, request)| this.handle_submission(connection, request.0),
        );
    }

    fn handle_submission(&mut self, connection: ConnectionId, request: Arc<PlannedRequest>) {
        let digest = request.digest;
        if let Some(pooled) = self.pool.get_mut(digest) {
            return pooled.subscribers.add(connection, false);
        }
        let registry = &self.state.registry;
        let record = registry.get(request.request.body.id.client);
        // Before the first block, the order has no time.
        let time = self.state.position.time.max(self.wall_time);
        let disposition = match (classify_request(record, &request, time), record) {
            (Disposition::New, Some(record)) => {
                let (weight, client_count) = (record.profile.weight, registry.get_client_count());
                if let Some(pooled) = self.pool.insert(request, weight, client_count, self.clock) {
                    pooled.subscribers.add(connection, false);
                    return self.outbox.notify_work();
                }
                Disposition::Refused(Refusal::Overloaded)
            }
            (disposition, _) => disposition,
        };
        self.answer_when_ready(connection, false, digest, &disposition);
    }

    pub(super) fn handle_poll(&mut self, connection: ConnectionId, id: RequestId, digest: Digest) {
        match self.pool.get_mut(digest) {
            Some(pooled) => pooled.subscribers.add(connection, true),
            None => {
                self.answer_when_ready(connection, true, digest, &self.find_request(id, digest))
            }
        }
    }

    /// Answers the subscribers of a request that left the pool without a sequence number.
    pub(super) fn answer_subscribers(
        &mut self,
        digest: Digest,
        subscribers: Subscribers,
        disposition: Disposition,
    ) {
        for (connection, has_polled) in subscribers.0 {
            self.answer_connection(connection, has_polled, digest, &disposition);
        }
    }

    /// Removes the pooled requests that an adopted checkpoint has settled.
    pub(super) fn purge_pool(&mut self) {
        let dispositions = self.pool.iter().map(|pooled| {
            let request = &pooled.request;
            (request.digest, self.find_request(request.request.body.id, request.digest))
        });
        let settled: Vec<_> = dispositions
            .filter(|(_, disposition)| !matches!(disposition, Disposition::New))
            .collect();
        for (digest, disposition) in settled {
            if let Some(pooled) = self.pool.remove(digest) {
                self.answer_subscribers(digest, pooled.subscribers, disposition);
            }
        }
    }

    fn find_request(&self, id: RequestId, digest: Digest) -> Disposition {
        let record = self.state.registry.get(id.client);
        record.map_or(Disposition::New, |record| find_request(record, id, digest))
    }

    fn answer_when_ready(
        &mut self,
        connection: ConnectionId,
        has_polled: bool,
        digest: Digest,
        disposition: &Disposition,
    ) {
        let not_ready = Disposition::Refused(Refusal::NotReady);
        let disposition = if self.is_ready() { disposition } else { &not_ready };
        self.answer_connection(connection, has_polled, digest, disposition);
    }

    fn answer_connection(
        &mut self,
        connection: ConnectionId,
        has_polled: bool,
        request_digest: Digest,
        disposition: &Disposition,
    ) {
        let message = match disposition {
            Disposition::New => {
                ServerMessage::Refusal { request_digest, reason: Refusal::UnknownRequest }
            }
            Disposition::Refused(reason) => {
                self.counters.refused_request_count += u64::from(*reason != Refusal::Unauthorized);
                ServerMessage::Refusal { request_digest, reason: *reason }
            }
            Disposition::Answered(answer) => {
                ServerMessage::Reply { request_digest, answer: answer.clone() }
            }
            &Disposition::Duplicate(sequence, ref slot) => {
                let Some(result) = slot.0.get().cloned() else {
                    return self.log[sequence].subscribers.add(connection, has_polled);
                };
                ServerMessage::Reply {
                    request_digest,
                    answer: Answer::Ordered { sequence, result },
                }
            }
        };
        self.outbox.send_to_client(connection, message);
    }
}
