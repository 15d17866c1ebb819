//! Replies to clients: directly, or through their entry replicas (journal/relayed-replies.md).
//!
//! A replica that relays a reply has nothing to wait for but the certification. Each of the f + 1 receipts
//! has an authenticator, unless its sender has replied directly, lacks the subscriber or is faulty.

use selex_types::{
    Answer, Authenticator, RelayedReply, ReplicaId, ReplicaSet, ReplyOptions, Sequence,
    ServerMessage,
};

use super::log::Execution;
use super::{RequestTracker, StoredRequest};
use crate::coordinator::exchange::{ReplyTarget, Subscription};
use crate::coordinator::subscribers::Entry;
use crate::coordinator::{ConnectionId, Context, Outbox};

/// A larger reply fills its packets anyway. Sending it directly spreads it over the client's connections,
/// each of which has a limit on unsent bytes.
const MAX_RELAYED_REPLY_BYTES: usize = 4 << 10;

impl StoredRequest {
    /// Returns whether the certification gives a relay all that the client needs from the executors. An outcome
    /// that the order decides has no receipts, and of more than f + 1 executors, the first may be distrusted.
    fn is_reply_relayable(&self, context: &Context, distrusted: ReplicaSet) -> bool {
        let result = self.tally.get_trusted().map(|outcome| outcome.get_result_bytes());
        !self.executors.is_empty()
            && (self.executors.len() <= context.quorums.weak() || distrusted.is_empty())
            && result.is_some_and(|(Ok(bytes) | Err(bytes))| bytes.len() <= MAX_RELAYED_REPLY_BYTES)
    }

    fn create_answer(&self) -> Option<Answer> {
        let result = self.tally.get_trusted()?.share_result();
        Some(Answer::Ordered { sequence: self.sequence, result })
    }

    /// Keeps the first authenticator of each sender, if this replica is still to relay the reply.
    pub(super) fn add_authenticator(&mut self, sender: ReplicaId, authenticator: Authenticator) {
        if self.subscribers.0.iter().any(|subscriber| subscriber.entry == Entry::Own)
            && self.authenticators.iter().all(|&(known, _)| known != sender)
        {
            self.authenticators.push((sender, authenticator));
        }
    }

    fn list_certifiers(&self) -> ReplicaSet {
        self.tally.get_senders().difference(self.tally.find_wrong_senders())
    }

    /// Returns the replicas that reply in place of the `distrusted` executors. A `relay` adds its own answer.
    /// It forwards only the certifiers' authenticators, which after a hedge are not all executors'.
    fn find_replacements(
        &self,
        context: &Context,
        distrusted: ReplicaSet,
        relay: Option<ReplicaId>,
    ) -> ReplicaSet {
        let select_replacements = |senders: ReplicaSet| {
            if senders.intersection(distrusted).is_empty() {
                return ReplicaSet::EMPTY;
            }
            let repliers = senders.union(relay.into_iter().collect());
            let missing_count =
                context.quorums.weak().saturating_sub(repliers.difference(distrusted).len());
            let excluded = repliers.union(self.executors).union(distrusted);
            let candidates =
                context.quorums.all().difference(excluded.union(context.suspicion.faulty));
            context.select_substitutes(self.assignment.primary_bucket, candidates, missing_count)
        };
        let replacements = select_replacements(self.executors);
        match !distrusted.is_empty() && self.tally.is_certified() {
            true => replacements.union(select_replacements(self.list_certifiers())),
            false => replacements,
        }
    }
}

impl RequestTracker {
    /// Returns the number of clients that can get relayed replies.
    pub fn set_reply_target(
        &mut self,
        connection: ConnectionId,
        target: Option<ReplyTarget>,
    ) -> usize {
        match target.filter(|target| target.options != ReplyOptions::default()) {
            Some(target) => self.reply_targets.insert(connection, target),
            None => self.reply_targets.remove(&connection),
        };
        self.reply_targets.len()
    }

    /// Replies once the request has a result. One that has left the log has it in its slot, unless a
    /// state sync has dropped it. The client's next poll then finds it in the new state.
    pub fn add_subscriber(&mut self, outbox: &mut Outbox, subscription: Subscription) {
        let Subscription { subscriber, request_digest, sequence, result_slot } = subscription;
        let retained = result_slot.0.get().cloned();
        let answer = retained.map(|result| Answer::Ordered { sequence, result });
        if let Some(answer) = answer.or_else(|| self.log.get(sequence)?.create_answer()) {
            let message = ServerMessage::Reply { request_digest, answer };
            outbox.send_to_client(subscriber.connection, message);
        } else if let Some(stored) = self.log.get_mut(sequence) {
            stored.subscribers.add(subscriber);
        }
    }

    /// Sends the direct replies to a request whose outcome has just become trusted, and keeps the
    /// subscribers whose reply is relayed.
    pub(super) fn send_replies(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        let (stored, own) = (&mut self.log[sequence], context.config.replica);
        let is_executor = stored.executors.is_empty() || stored.executors.contains(own);
        let is_substitute = !is_executor && stored.execution != Execution::NotStarted;
        let mut subscribers = std::mem::take(&mut stored.subscribers);
        subscribers.0.retain(|subscriber| {
            let target = self.reply_targets.get(&subscriber.connection);
            let ReplyOptions { is_relayed, distrusted } =
                target.map(|target| target.options).unwrap_or_default();
            let is_relayable = is_relayed && stored.is_reply_relayable(context, distrusted);
            let entry = if is_relayable { subscriber.entry } else { Entry::None };
            let relay = match entry {
                Entry::None => None,
                Entry::Peer(entry) => can_relay(context, entry).then_some(entry),
                Entry::Own => context.relays_replies.then_some(own),
            };
            let replacements = stored.find_replacements(context, distrusted, relay);
            stored.waiting_peers = stored.waiting_peers.union(replacements);
            // A substitute replies for a missing executor. Its peers may also count it as a replacement.
            let is_direct = replacements.contains(own)
                || (is_executor || is_substitute) && relay.is_none()
                || is_substitute && !distrusted.is_empty() && relay != Some(own);
            if (is_direct || subscriber.has_polled)
                && let Some(answer) = stored.create_answer()
            {
                let message =
                    ServerMessage::Reply { request_digest: stored.summary.digest, answer };
                outbox.send_to_client(subscriber.connection, message);
            }
            // The peers may act on an earlier heartbeat.
            relay.is_some() || entry == Entry::Own
        });
        stored.subscribers = subscribers;
    }

    /// Returns the replica that relays the reply to `stored`, and the authenticator for its receipt.
    /// Of several clients that have sent the same request, the others poll.
    pub(super) fn create_authenticator(
        &self,
        stored: &StoredRequest,
    ) -> Option<(ReplicaId, Authenticator)> {
        stored.subscribers.0.iter().find_map(|subscriber| {
            let Entry::Peer(relay) = subscriber.entry else { return None };
            let key = self.reply_targets.get(&subscriber.connection)?.key;
            let answer_digest = stored.create_answer()?.compute_digest();
            Some((relay, key.compute_authenticator(stored.summary.digest, answer_digest)))
        })
    }

    /// Sends the reply to a request that has just been certified, if this is its entry replica.
    pub(super) fn relay_reply(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sequence: Sequence,
    ) {
        let stored = &mut self.log[sequence];
        let subscribers = &mut stored.subscribers.0;
        let Some(index) = subscribers.iter().position(|it| it.entry == Entry::Own) else { return };
        let connection = subscribers.remove(index).connection;
        let is_expected = context.relays_replies || !stored.authenticators.is_empty();
        let Some(outcome) = stored.tally.get_trusted().filter(|_| is_expected) else { return };
        let certifiers = stored.list_certifiers();
        let mut authenticators = std::mem::take(&mut stored.authenticators);
        authenticators.retain(|&(sender, _)| certifiers.contains(sender));
        let (request_digest, result) = (stored.descriptor.summary.digest, outcome.share_result());
        let reply = RelayedReply { request_digest, sequence, result, certifiers, authenticators };
        outbox.send_to_client(connection, ServerMessage::RelayedReply(reply));
    }
}

fn can_relay(context: &Context, entry: ReplicaId) -> bool {
    context.peers.get_heartbeat(entry).relays_replies && !context.suspicion.faulty.contains(entry)
}

#[cfg(test)]
mod tests {
    use selex_types::{Digest, ResultSlot};

    use super::*;
    use crate::coordinator::subscribers::Subscriber;
    use crate::coordinator::testing::create_context;

    #[test]
    fn subscription_to_a_request_outside_the_log_is_ignored() {
        let (context, mut outbox) = (create_context(1), Outbox::default());
        let mut tracker = RequestTracker::new(&context, Vec::new());
        for sequence in [0, 1].map(Sequence) {
            let subscription = Subscription {
                subscriber: Subscriber::from_poll(ConnectionId(1)),
                request_digest: Digest::ZERO,
                sequence,
                result_slot: ResultSlot::default(),
            };
            tracker.add_subscriber(&mut outbox, subscription);
        }
        assert!(outbox.drain(context.now).is_empty());
    }
}
