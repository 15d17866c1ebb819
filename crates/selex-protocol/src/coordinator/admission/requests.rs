//! Clients' submissions and polls, and the replies to them.

use std::sync::Arc;

use selex_types::{Answer, Digest, Refusal, RequestId, ServerMessage};

use super::pool::Subscribers;
use super::{Admission, PlannedRequest, UnverifiedRequest, VerifiedRequest};
use crate::coordinator::prefetching::handle_in_groups;
use crate::coordinator::state::session::{Disposition, classify_request, find_request};
use crate::coordinator::{ConnectionId, Context, Event, Outbox};

impl Admission {
    /// Returns the submitted requests whose signatures must be checked. One that is pooled or was
    /// ordered needs no second check, and counts as a poll.
    pub fn filter_new_requests(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        requests: Vec<UnverifiedRequest>,
    ) -> Vec<UnverifiedRequest> {
        let mut new_requests = Vec::with_capacity(requests.len());
        handle_in_groups(
            self,
            requests,
            |this, group| {
                _ = this.prefetch_sessions(context, group.iter().map(|request| &*request.0))
            },
            |this, request| {
                let (id, digest) = (request.0.request.body.id, request.0.digest);
                if this.pool.contains(digest)
                    || matches!(this.find_request(context, id, digest), Disposition::Duplicate(..))
                {
                    return this.handle_poll(context, outbox, connection, id, digest);
                }
                new_requests.push(request);
            },
        );
        new_requests
    }

    pub fn handle_submissions(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        submissions: Vec<(ConnectionId, VerifiedRequest)>,
    ) {
        handle_in_groups(
            self,
            submissions,
            |this, group| {
                _ = this.prefetch_clients(context, group.iter().map(|(_, request)| &*request.0))
            },
            |this, (connection, request)| {
                this.handle_submission(context, outbox, connection, request.0)
            },
        );
    }

    fn handle_submission(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        request: Arc<PlannedRequest>,
    ) {
        let digest = request.digest;
        if let Some(pooled) = self.pool.get_mut(digest) {
            return pooled.subscribers.add(connection, false);
        }
        let registry = &context.state.registry;
        let record = registry.get(request.request.body.id.client);
        // Before the first block, the order has no time.
        let time = context.state.position.time.max(context.block_clock);
        let disposition = match (classify_request(record, &request, time), record) {
            (Disposition::New, _) if !context.is_logic_version_supported(&request) => {
                Disposition::Refused(Refusal::UnsupportedLogicVersion)
            }
            (Disposition::New, Some(record)) => {
                let (weight, client_count) = (record.profile.weight, registry.get_client_count());
                if let Some(pooled) = self.pool.insert(request, weight, client_count, context.now) {
                    pooled.subscribers.add(connection, false);
                    return outbox.notify_work();
                }
                Disposition::Refused(Refusal::Overloaded)
            }
            (disposition, _) => disposition,
        };
        self.answer_when_ready(context, outbox, connection, false, digest, &disposition);
    }

    pub fn handle_poll(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        id: RequestId,
        digest: Digest,
    ) {
        match self.pool.get_mut(digest) {
            Some(pooled) => pooled.subscribers.add(connection, true),
            None => self.answer_when_ready(
                context,
                outbox,
                connection,
                true,
                digest,
                &self.find_request(context, id, digest),
            ),
        }
    }

    /// Answers the subscribers of a request that left the pool without a sequence number.
    pub fn answer_subscribers(
        &mut self,
        outbox: &mut Outbox,
        digest: Digest,
        subscribers: Subscribers,
        disposition: Disposition,
    ) {
        for (connection, has_polled) in subscribers.0 {
            self.answer_connection(outbox, connection, has_polled, digest, &disposition);
        }
    }

    /// Removes the pooled requests that an adopted checkpoint has settled.
    pub fn purge_pool(&mut self, context: &Context, outbox: &mut Outbox) {
        let dispositions = self.pool.iter().map(|pooled| {
            let request = &pooled.request;
            (request.digest, self.find_request(context, request.request.body.id, request.digest))
        });
        let settled: Vec<_> = dispositions
            .filter(|(_, disposition)| !matches!(disposition, Disposition::New))
            .collect();
        for (digest, disposition) in settled {
            if let Some(pooled) = self.pool.remove(digest) {
                self.answer_subscribers(outbox, digest, pooled.subscribers, disposition);
            }
        }
    }

    fn find_request(&self, context: &Context, id: RequestId, digest: Digest) -> Disposition {
        let record = context.state.registry.get(id.client);
        record.map_or(Disposition::New, |record| find_request(record, id, digest))
    }

    fn answer_when_ready(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        has_polled: bool,
        digest: Digest,
        disposition: &Disposition,
    ) {
        let not_ready = Disposition::Refused(Refusal::NotReady);
        let disposition = if context.is_ready() { disposition } else { &not_ready };
        self.answer_connection(outbox, connection, has_polled, digest, disposition);
    }

    fn answer_connection(
        &mut self,
        outbox: &mut Outbox,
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
                outbox.counters.refused_request_count +=
                    u64::from(*reason != Refusal::Unauthorized);
                ServerMessage::Refusal { request_digest, reason: *reason }
            }
            Disposition::Answered(answer) => {
                ServerMessage::Reply { request_digest, answer: answer.clone() }
            }
            &Disposition::Duplicate(sequence, ref slot) => {
                let Some(result) = slot.0.get().cloned() else {
                    return outbox.emit(Event::Subscribed { sequence, connection, has_polled });
                };
                ServerMessage::Reply {
                    request_digest,
                    answer: Answer::Ordered { sequence, result },
                }
            }
        };
        outbox.send_to_client(connection, message);
    }
}
