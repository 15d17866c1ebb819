//! Clients' submissions and polls, and the replies to them.

use std::sync::Arc;

use selex_types::{
    Answer, ClientRecord, Command, Digest, Refusal, RequestBody, RequestId, Revision,
    ServerMessage, Timestamp,
};

use super::pool::PooledRequest;
use super::recent_reads::RecentReads;
use super::shedding::find_history_refusal;
use super::{Admission, PlannedBatch, PlannedRequest, SharedRequest, UnverifiedRequest};
use crate::coordinator::ConnectionId;
use crate::coordinator::exchange::{OrderingEvent, Subscription};
use crate::coordinator::ordering::{Context, Outbox};
use crate::coordinator::prefetching::handle_in_groups;
use crate::coordinator::state::check_key;
use crate::coordinator::state::session::{Disposition, classify_request, find_request};
use crate::coordinator::subscribers::Subscriber;

impl Admission {
    /// Returns the submitted requests whose signatures must be checked, and answers the others.
    /// One that is pooled or was ordered counts as a poll.
    pub fn filter_new_requests(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        requests: Vec<(ConnectionId, UnverifiedRequest)>,
    ) -> Vec<(ConnectionId, UnverifiedRequest)> {
        let mut new_requests = Vec::with_capacity(requests.len());
        handle_in_groups(
            self,
            requests,
            |this, group| {
                this.prefetch_admission(context, group.iter().map(|(_, request)| &*request.0))
            },
            |this, (connection, mut request)| {
                if this.screen_request(context, outbox, connection, &request.0) {
                    request.0.received_at = Some(context.now);
                    new_requests.push((connection, request));
                }
            },
        );
        new_requests
    }

    /// Returns whether to verify `request`.
    fn screen_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        request: &PlannedRequest,
    ) -> bool {
        let (id, subscriber) = (request.request.body.id, Subscriber::from_poll(connection));
        if self.check_arrival(context, request).is_some()
            && !self.is_at_forbidden_limit(context, id.client)
        {
            return true;
        }
        if let Some(number) = self.find_repeated_arrival(request)
            && self.arrivals.try_subscribe(number, subscriber)
        {
            return false;
        }
        let client = find_new_request_client(context, &self.recent_reads, request);
        if !matches!(client, Err(Disposition::Duplicate(..))) {
            self.prepare_pool_lookup(context, id, request.digest);
        }
        if let Some(pooled) = self.pool.get_mut(request.digest) {
            pooled.subscribers.add(subscriber);
            return request.supersedes(&pooled.request) && client.is_ok();
        }
        let disposition = match client {
            Ok(record) => {
                let demand = self.compute_demand(context, record, request);
                let Some(refusal) = self.find_refusal(context, record, request, demand) else {
                    return true;
                };
                Disposition::Refused(refusal)
            }
            Err(disposition) => disposition,
        };
        count_refusal(outbox, request, &disposition);
        self.answer_when_ready(context, outbox, subscriber, request.digest, &disposition);
        false
    }

    /// `connections` has one element per request of `batch`.
    pub fn handle_submissions(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        batch: &PlannedBatch,
        connections: &[ConnectionId],
    ) {
        self.forwarder.prefetch_filters(connections);
        for (index, &connection) in connections.iter().enumerate() {
            self.prefetch_batch_group(context, batch, index);
            let Some(number) = self.try_add_arrival(context, batch, index, Some(connection)) else {
                self.handle_submission(context, outbox, connection, batch.share_request(index));
                continue;
            };
            outbox.notify_work();
            if batch.get_requests()[index].needs_forwarding() {
                self.forward_request(
                    context,
                    outbox,
                    connection,
                    batch.share_request(index),
                    Some(number),
                );
            }
        }
        self.send_batch(context, outbox);
    }

    fn handle_submission(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        request: SharedRequest,
    ) {
        let (digest, subscriber) = (request.digest, request.create_subscriber(connection));
        self.prepare_pool_lookup(context, request.request.body.id, digest);
        let client = find_new_request_client(context, &self.recent_reads, &request);
        // An attempt that replaces a pooled one must pass the checks of a first attempt.
        let pooled = match client {
            Ok(_) => self.pool.update_attempt(&request, context.block_clock),
            Err(_) => self.pool.get_mut(digest),
        };
        match (pooled, client) {
            (Some(pooled), _) => pooled.subscribers.add(subscriber),
            (None, Ok(record)) => {
                self.admit_request(context, outbox, Some(subscriber), record, request)
            }
            (None, Err(disposition)) => {
                count_refusal(outbox, &request, &disposition);
                self.answer_when_ready(context, outbox, subscriber, digest, &disposition);
            }
        }
    }

    /// Pools or refuses a new request of the client with `record`. `subscriber` is `None` if the request
    /// was forwarded, and its client is not subscribed here.
    pub(super) fn admit_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        subscriber: Option<Subscriber>,
        record: &ClientRecord,
        request: SharedRequest,
    ) {
        let (digest, demand) = (request.digest, self.compute_demand(context, record, &request));
        // The screening before the signature check did not count the other requests that awaited theirs.
        let refusal = (self.find_refusal(context, record, &request, demand))
            .or_else(|| self.charge_forbidden_request(context, record, &request));
        let disposition = Disposition::Refused(if let Some(refusal) = refusal {
            refusal
        } else {
            let pooled = self.pool.insert(request.clone(), demand, context.get_now());
            if let Some(subscriber) = subscriber {
                pooled.subscribers.add(subscriber);
                if request.needs_forwarding() {
                    self.forward_request(context, outbox, subscriber.connection, request, None);
                }
            }
            return outbox.notify_work();
        });
        count_refusal(outbox, &request, &disposition);
        if let Some(subscriber) = subscriber {
            self.answer_when_ready(context, outbox, subscriber, digest, &disposition);
        }
    }

    pub fn is_request_unknown(
        &self,
        context: &Context,
        (id, digest, deadline): (RequestId, Digest, Timestamp),
    ) -> bool {
        let disposition = find_polled_request(context, &self.recent_reads, (id, digest, deadline));
        matches!(disposition, Disposition::New)
            && self.pool.get(digest).is_none()
            && self.find_recent_arrival(id, digest).is_none()
    }

    pub fn handle_poll(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        connection: ConnectionId,
        (id, digest, deadline): (RequestId, Digest, Timestamp),
    ) {
        let disposition = find_polled_request(context, &self.recent_reads, (id, digest, deadline));
        let subscriber = Subscriber::from_poll(connection);
        let min_deadline = deadline.max(context.state.position.time);
        if !matches!(disposition, Disposition::Duplicate(..)) {
            if let Some((number, known)) = self.find_recent_arrival(id, digest)
                && known.get_deadline() >= min_deadline
                && self.arrivals.try_subscribe(number, subscriber)
            {
                return;
            }
            self.prepare_pool_lookup(context, id, digest);
        }
        if let Some(pooled) = self.pool.get_mut(digest)
            && pooled.request.get_deadline() >= min_deadline
        {
            return pooled.subscribers.add(subscriber);
        }
        self.answer_when_ready(context, outbox, subscriber, digest, &disposition);
    }

    /// Handles an attempt of a final block that got no sequence number. Another attempt stays
    /// pooled, or a faulty leader could remove it with an expired one.
    pub fn handle_skipped_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        request: &PlannedRequest,
        disposition: &Disposition,
    ) {
        self.pool_session_arrivals(context, request.request.body.id);
        self.sessions.invalidate_session(request.request.body.id);
        self.backlog.unmark_proposed(request.digest);
        self.backlog.apply_oldest(None);
        if self.is_pooled(request) {
            self.drop_request(outbox, request.digest, disposition);
        } else {
            self.pool.restore_request(request.digest);
        }
        if matches!(disposition, Disposition::Refused(Refusal::ReplyQuotaExceeded)) {
            self.drop_later_requests(outbox, request.request.body.id, disposition);
        }
    }

    /// Refuses the backlog that follows `id` in its session. Blocks would refuse it only at the rate
    /// of its executions, while the earlier requests that free the reply quota wait behind it.
    fn drop_later_requests(
        &mut self,
        outbox: &mut Outbox,
        id: RequestId,
        disposition: &Disposition,
    ) {
        for digest in self.pool.take_later_requests(id) {
            let pooled = self.pool.get(digest).expect("a listed request is pooled");
            if pooled.request.request.body.acknowledged <= id.number
                && !self.backlog.is_marked_proposed(digest)
            {
                self.drop_request(outbox, digest, disposition);
            }
        }
    }

    /// Refuses the pooled requests that need a checkpoint, like new ones. Status would report their
    /// wait as an outage. That includes proposed ones, whose block may never become final.
    pub(super) fn drop_requests_without_table_space(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.pool_all_arrivals(context);
        let digests: Vec<_> = (self.pool.iter())
            .filter(|pooled| {
                self.backlog.tables.needs_checkpoint(context, pooled.request.get_declared_plan())
            })
            .map(|pooled| pooled.request.digest)
            .collect();
        for digest in digests {
            self.drop_request(outbox, digest, &Disposition::Refused(Refusal::Throttled));
        }
    }

    /// Refuses the pooled requests that wait for a bucket without a holder, before the ordered ones leave
    /// the window. Each would otherwise be ordered too, and block all other objects that it writes.
    pub(super) fn drop_requests_without_holder(&mut self, context: &Context, outbox: &mut Outbox) {
        let blocked = &context.conditions.blocked;
        if blocked.is_empty() || Arc::ptr_eq(blocked, &self.blocked) {
            return;
        }
        self.blocked = blocked.clone();
        self.pool_all_arrivals(context);
        let digests: Vec<_> = (self.pool.iter().map(|pooled| &pooled.request))
            .filter(|it| blocked.blocks_plan(&context.state.placement, it.get_declared_plan()))
            .map(|request| request.digest)
            .collect();
        for digest in digests {
            self.drop_request(outbox, digest, &Disposition::Refused(Refusal::NoHolder));
        }
    }

    /// Refuses the pooled requests that the history limits, before voters abstain from their blocks.
    /// That includes proposed ones, whose block may never become final.
    pub(super) fn drop_requests_without_history_space(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if context.conditions.history.refused.is_empty() {
            return;
        }
        self.pool_all_arrivals(context);
        let requests = self.pool.iter().map(|pooled| &pooled.request);
        let refusals: Vec<_> = requests
            .filter_map(|request| Some((request.digest, find_history_refusal(context, request)?)))
            .collect();
        for (digest, refusal) in refusals {
            self.drop_request(outbox, digest, &Disposition::Refused(refusal));
        }
    }

    /// Removes the pooled requests whose deadlines the order has passed.
    pub(super) fn drop_expired_requests(&mut self, context: &Context, outbox: &mut Outbox) {
        for digest in self.pool.handle_timers(context.state.position.time) {
            let pooled = self.pool.get(digest).expect("a listed request is pooled");
            self.drop_request(
                outbox,
                digest,
                &find_pooled_request(context, &self.recent_reads, pooled),
            );
        }
    }

    /// Empties the backlog, and removes the pooled requests that an adopted checkpoint has settled.
    pub fn handle_installed_state(&mut self, context: &Context, outbox: &mut Outbox) {
        self.truncate_unapplied_blocks(0);
        self.forget_sessions(context);
        self.backlog = Default::default();
        // The log no longer has the reads that the checkpoint covers.
        self.recent_reads.clear_replies();
        let settled: Vec<_> = (self.pool.iter())
            .map(|pooled| {
                (pooled.request.digest, find_pooled_request(context, &self.recent_reads, pooled))
            })
            .filter(|(_, disposition)| !matches!(disposition, Disposition::New))
            .collect();
        for (digest, disposition) in settled {
            self.drop_request(outbox, digest, &disposition);
        }
    }

    /// Removes a request from the pool, and answers its subscribers.
    fn drop_request(&mut self, outbox: &mut Outbox, digest: Digest, disposition: &Disposition) {
        let pooled = self.pool.discard(digest).expect("the request is pooled");
        count_refusal(outbox, &pooled.request, disposition);
        for subscriber in pooled.subscribers.0 {
            self.answer_subscriber(outbox, subscriber, digest, disposition);
        }
    }

    fn answer_when_ready(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        subscriber: Subscriber,
        digest: Digest,
        disposition: &Disposition,
    ) {
        if matches!(disposition, Disposition::Refused(Refusal::Overloaded | Refusal::Throttled)) {
            self.refused_calls.add_subscriber(digest, subscriber, context.now);
        }
        let not_ready = Disposition::Refused(Refusal::NotReady);
        let disposition = if context.is_ready() { disposition } else { &not_ready };
        self.answer_subscriber(outbox, subscriber, digest, disposition);
    }

    pub(super) fn answer_subscriber(
        &mut self,
        outbox: &mut Outbox,
        subscriber: Subscriber,
        request_digest: Digest,
        disposition: &Disposition,
    ) {
        let message = match disposition {
            Disposition::New => {
                ServerMessage::Refusal { request_digest, reason: Refusal::UnknownRequest }
            }
            Disposition::Refused(reason) => {
                ServerMessage::Refusal { request_digest, reason: *reason }
            }
            Disposition::Answered(answer) => {
                ServerMessage::Reply { request_digest, answer: answer.clone() }
            }
            &Disposition::Duplicate(sequence, ref slot) => {
                let Some(result) = slot.0.get().cloned() else {
                    let result_slot = slot.clone();
                    let subscription =
                        Subscription { subscriber, request_digest, sequence, result_slot };
                    return outbox.send_to_tracking(OrderingEvent::Subscribed(subscription));
                };
                ServerMessage::Reply {
                    request_digest,
                    answer: Answer::Ordered { sequence, result },
                }
            }
        };
        outbox.send_to_client(subscriber.connection, message);
    }
}

/// Counts a request once, however often its client retries it.
fn count_refusal(outbox: &mut Outbox, request: &PlannedRequest, disposition: &Disposition) {
    let is_refused =
        matches!(disposition, Disposition::Refused(reason) if *reason != Refusal::Unauthorized);
    outbox.refused_request_count += u64::from(is_refused && !request.call_progress.is_retry);
}

/// Returns the client of a request that could be ordered now, or else the request's disposition.
pub(super) fn find_new_request_client<'a>(
    context: &'a Context,
    reads: &RecentReads,
    request: &PlannedRequest,
) -> Result<&'a ClientRecord, Disposition> {
    let (body, state) = (&request.request.body, &context.state);
    if let Some(disposition) = reads.find_disposition(request.digest, context.now) {
        return Err(disposition);
    }
    if body.get_revision() != Revision::CURRENT {
        let deadline = request.get_deadline();
        return Err(find_ordered_request(context, reads, body.id, request.digest, deadline));
    }
    let (record, time) = (state.registry.get(body.id.client), state.position.time);
    let rules = &state.control.rules.sessions;
    match (classify_request(rules, record, request, time, time.max(context.block_clock)), record) {
        (Disposition::New, _) if !context.is_logic_version_supported(request) => {
            Err(Disposition::Refused(Refusal::UnsupportedLogicVersion))
        }
        (Disposition::New, Some(record)) if is_applied_acknowledgement(record, body) => {
            Err(Disposition::Answered(Answer::Acknowledged))
        }
        (Disposition::New, Some(record)) => Ok(record),
        (disposition, _) => Err(disposition),
    }
}

/// It takes no number of its session, so any replica can replay it.
fn is_applied_acknowledgement(record: &ClientRecord, body: &RequestBody) -> bool {
    body.command == Command::Acknowledge
        && record
            .sessions
            .get(body.id.session)
            .is_some_and(|it| it.acknowledged >= body.acknowledged)
}

fn find_ordered_request(
    context: &Context,
    reads: &RecentReads,
    id: RequestId,
    digest: Digest,
    deadline: Timestamp,
) -> Disposition {
    if let Some(disposition) = reads.find_disposition(digest, context.now) {
        return disposition;
    }
    let record = context.state.registry.get(id.client);
    // A request of release 0.1 has no deadline, so any remaining block of that release can order it.
    let may_be_in_legacy_block = deadline == Timestamp::default()
        && !context.state.control.rules.revision.has_deadlines()
        && !context.has_applied_start_nonce;
    match find_request(record, id, digest, Some(deadline), context.state.position.time) {
        Disposition::Answered(Answer::Expired { .. }) if may_be_in_legacy_block => {
            Disposition::Refused(Refusal::NotReady)
        }
        disposition => disposition,
    }
}

/// A poll names no key, and the sessions say nothing about the request of a read-only one. So if they would end
/// the request of a client with such a key, the client must submit it.
fn find_polled_request(
    context: &Context,
    reads: &RecentReads,
    (id, digest, deadline): (RequestId, Digest, Timestamp),
) -> Disposition {
    match find_ordered_request(context, reads, id, digest, deadline) {
        Disposition::Answered(Answer::Acknowledged | Answer::SessionExpired)
            if context.state.registry.has_any_read_only_key(id.client) =>
        {
            Disposition::New
        }
        disposition => disposition,
    }
}

fn find_pooled_request(
    context: &Context,
    reads: &RecentReads,
    pooled: &PooledRequest,
) -> Disposition {
    let (request, id) = (&pooled.request, pooled.request.request.body.id);
    if check_key(context.state.registry.get(id.client), request).0.is_none() {
        let (deadline, time) = (Some(request.get_deadline()), context.state.position.time);
        return find_request(None, id, request.digest, deadline, time);
    }
    find_ordered_request(context, reads, id, request.digest, request.get_deadline())
}

#[cfg(test)]
mod tests {
    use selex_types::{ClientId, LogicVersion, ObjectId, RequestNumber};

    use super::*;
    use crate::coordinator::state::ReplicatedState;
    use crate::coordinator::testing::{create_context, create_planned_request};

    #[test]
    fn legacy_request_expires_only_after_the_last_legacy_block() {
        let request = create_planned_request(ClientId(1), RequestNumber(1), ObjectId(1));
        let is_expired = |revision, has_applied_start_nonce| {
            let tracking = create_context(1);
            let state = ReplicatedState::decode(tracking.state.base).unwrap();
            let mut context =
                Context::new(tracking.config, LogicVersion::INITIAL, state, tracking.started_at);
            context.has_applied_start_nonce = has_applied_start_nonce;
            context.state.control.rules.revision = revision;
            context.state.position.time = context.block_clock;
            let result = find_new_request_client(&context, &RecentReads::default(), &request);
            matches!(result, Err(Disposition::Answered(Answer::Expired { .. })))
        };
        assert!(!is_expired(Revision::R0, false));
        assert!(is_expired(Revision::R0, true));
        assert!(is_expired(Revision::R1, false));
    }
}
