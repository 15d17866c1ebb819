//! Which replicas are sent a new request.
//!
//! It goes to one entry replica, which forwards it to the others. Their replies come through that replica or
//! directly, to the reply address that this client has subscribed to. Once an entry replica has disconnected or failed a
//! [probe](super::silence), its requests *fall back* to another, at most f times each.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{
    AddressProof, ClientMessage, Digest, PublicKey, Quorums, ReplicaId, ReplicaSet, ReplyKey,
    ReplyOptions, ReplySubscription, encode,
};

use super::link::Link;
use super::{Tracker, update_timer};
use crate::ResultSender;
use crate::delays::{MAX_HEDGE_DELAY, MAX_RETRY_DELAY, MIN_HEDGE_DELAY, MIN_POLL_DELAY};
use crate::pending::Pending;

pub(super) struct EntrySelector {
    quorums: Quorums,
    /// It determines the reply address.
    secret: Digest,
    /// By replica. They derive from `secret`.
    reply_keys: Vec<ReplyKey>,
    options: ReplyOptions,
    /// The connected replicas that have confirmed the subscription.
    subscribed: ReplicaSet,
    /// The signing keys whose replies this client has asked for.
    keys: BTreeSet<PublicKey>,
    /// The number of keys that each subscribed replica has last confirmed.
    confirmed_key_counts: Vec<usize>,
    /// The entry replica is the first subscribed one from this slot on.
    first_slot: ReplicaId,
    /// The random bytes that have selected it.
    draw: Digest,
    /// The former entry replicas. None is drawn again until all others have been.
    replaced: ReplicaSet,
    /// The last f that have left a reply to polls, oldest first. They are not drawn.
    failed_relays: Vec<ReplicaId>,
    /// When each replica last sent a message.
    heard_at: Vec<Option<Instant>>,
    /// Each replica's shortest round trip on its present connection.
    round_trips: Vec<Option<Duration>>,
    /// The same for only those echoes that it cannot have invented.
    verified_round_trips: Vec<Option<Duration>>,
}

/// The state of a request that some replicas have only through an entry replica, if at all.
#[derive(Clone, Copy)]
pub(crate) struct Forwarding {
    /// The replicas that were sent the request.
    pub(super) recipients: ReplicaSet,
    pub(super) entries: ReplicaSet,
    pub(super) latest_entry: ReplicaId,
    /// Whether `latest_entry` has failed.
    needs_fallback: bool,
    /// The time from a submission until the request is overdue.
    delay: Duration,
    /// When to send a fallback or a probe.
    pub check_at: Option<Instant>,
    pub(super) is_overdue: bool,
    pub(super) probed: ReplicaSet,
    /// The polled replicas whose `UnknownRequest` shows a failure of `latest_entry`.
    pub(super) awaited: ReplicaSet,
}

impl EntrySelector {
    pub fn new(quorums: Quorums, secret: Digest) -> Self {
        let draw = Digest::of_value("selex entry replica", &secret);
        let first_slot = ReplicaId(draw.0[0] % quorums.replica_count as u8);
        Self {
            quorums,
            secret,
            reply_keys: derive_reply_keys(secret, quorums),
            options: ReplyOptions { is_relayed: true, distrusted: ReplicaSet::EMPTY },
            subscribed: ReplicaSet::EMPTY,
            keys: BTreeSet::new(),
            confirmed_key_counts: vec![0; quorums.replica_count],
            first_slot,
            draw,
            replaced: ReplicaSet::EMPTY,
            failed_relays: Vec::new(),
            heard_at: vec![None; quorums.replica_count],
            round_trips: vec![None; quorums.replica_count],
            verified_round_trips: vec![None; quorums.replica_count],
        }
    }

    pub fn get_entry(&self) -> Option<ReplicaId> {
        find_next_replica(self.subscribed, self.first_slot)
    }

    /// Returns the entry replica if it is among `candidates`, or else the next subscribed one, active if possible.
    pub fn select_entry(&self, candidates: ReplicaSet) -> Option<ReplicaId> {
        let find_entry =
            |replicas| find_next_replica(candidates.intersection(replicas), self.first_slot);
        find_entry(self.list_active()).or(find_entry(self.subscribed))
    }

    pub fn get_reply_key(&self, replica: ReplicaId) -> Option<ReplyKey> {
        self.reply_keys.get(replica.index()).copied()
    }

    /// Tells the `connected` replicas if `distrusted` has changed, and returns whether it has.
    pub fn set_distrusted(
        &mut self,
        distrusted: ReplicaSet,
        connected: ReplicaSet,
        link: &mut Link,
    ) -> bool {
        let has_changed = std::mem::replace(&mut self.options.distrusted, distrusted) != distrusted;
        if has_changed {
            link.push_without_marker(connected, self.encode_subscription(None, Vec::new()));
        }
        has_changed
    }

    fn encode_subscription(&self, proof: Option<AddressProof>, keys: Vec<PublicKey>) -> Bytes {
        encode(&ClientMessage::Subscribe(ReplySubscription { proof, keys, options: self.options }))
    }

    pub fn record_message(&mut self, replica: ReplicaId, now: Instant) {
        self.heard_at[replica.index()] = Some(now);
    }

    /// A replica's first confirmation is answered with the keys, if some were added since its proof was sent.
    pub fn record_subscription(&mut self, replica: ReplicaId, key_count: u32, link: &mut Link) {
        self.confirmed_key_counts[replica.index()] = key_count as usize;
        if !self.subscribed.contains(replica) {
            self.subscribed.insert(replica);
            self.replace_distant_entry(replica);
            self.send_subscriptions(ReplicaSet::single(replica), link);
        }
    }

    /// Asks for the replies to the requests that `key` signs. Returns `false` if it exceeds the limit on keys.
    fn subscribe_key(&mut self, key: PublicKey, link: &mut Link) -> bool {
        if self.keys.len() == ReplySubscription::MAX_KEY_COUNT {
            return self.keys.contains(&key);
        }
        if self.keys.insert(key) && !self.subscribed.is_empty() {
            link.push_without_marker(self.subscribed, self.encode_subscription(None, vec![key]));
        }
        true
    }

    pub fn remove_replica(&mut self, replica: ReplicaId) {
        self.replace_entry(ReplicaSet::single(replica));
        self.subscribed.remove(replica);
        self.round_trips[replica.index()] = None;
        self.verified_round_trips[replica.index()] = None;
    }

    /// Changes the address, since a former member could claim it at its successor.
    pub fn replace_secret(&mut self) {
        self.secret = Digest::of_value("selex next reply secret", &self.secret);
        self.reply_keys = derive_reply_keys(self.secret, self.quorums);
        self.subscribed = ReplicaSet::EMPTY;
    }

    /// Subscribes at those of `replicas` that have not confirmed the address and all keys.
    pub fn send_subscriptions(&self, replicas: ReplicaSet, link: &mut Link) {
        for replica in replicas.iter() {
            let is_subscribed = self.subscribed.contains(replica);
            if is_subscribed && self.confirmed_key_counts[replica.index()] >= self.keys.len() {
                continue;
            }
            let proof =
                (!is_subscribed).then(|| AddressProof::new(self.secret, self.quorums, replica));
            let frame = self.encode_subscription(proof, self.keys.iter().copied().collect());
            link.push_without_marker(ReplicaSet::single(replica), frame);
        }
    }

    /// Draws another entry replica if the present one is among `failed`. If all
    /// clients took the next slot, a rolling restart would gather them at one replica.
    pub fn replace_entry(&mut self, failed: ReplicaSet) {
        let Some(entry) = self.get_entry().filter(|&entry| failed.contains(entry)) else { return };
        self.draw = Digest::of_value("selex entry replica", &self.draw);
        // Without these 2f, a correct replica remains unless it is down.
        let avoided = self.options.distrusted.union(self.failed_relays.iter().copied().collect());
        let trusted = self.list_active().difference(avoided.union(failed));
        let active = if trusted.is_empty() { self.list_active() } else { trusted };
        let tried = self.replaced.union(failed);
        self.replaced = if active.difference(tried).is_empty() { failed } else { tried };
        let untried = active.difference(self.replaced);
        let near = untried.difference(self.list_distant());
        let candidates = if near.is_empty() { untried } else { near };
        let index = usize::from(self.draw.0[0]) % candidates.len().max(1);
        self.first_slot = candidates.iter().nth(index).unwrap_or(ReplicaId(entry.0 + 1));
    }

    pub fn record_failed_relay(&mut self, relay: ReplicaId) {
        self.failed_relays.retain(|&known| known != relay);
        self.failed_relays.push(relay);
        self.failed_relays
            .drain(..self.failed_relays.len().saturating_sub(self.quorums.max_faults()));
    }

    fn record_round_trip(&mut self, replica: ReplicaId, sample: Duration, is_verified: bool) {
        let record_sample = |round_trip: &mut Option<Duration>| {
            *round_trip = Some(round_trip.map_or(sample, |shortest| shortest.min(sample)));
        };
        record_sample(&mut self.round_trips[replica.index()]);
        if is_verified {
            record_sample(&mut self.verified_round_trips[replica.index()]);
        }
        self.replace_distant_entry(replica);
    }

    /// Asks the `connected` replicas for direct replies while the entry replica is in another site than the
    /// nearest one. A relayed reply would then cross sites twice.
    fn update_reply_route(&mut self, connected: ReplicaSet, link: &mut Link) {
        let round_trip = self.get_entry().and_then(|entry| self.round_trips[entry.index()]);
        let nearest = self.verified_round_trips.iter().flatten().min();
        let Some((round_trip, &nearest)) = round_trip.zip(nearest) else { return };
        let is_relayed = round_trip <= nearest + 2 * MIN_POLL_DELAY;
        if std::mem::replace(&mut self.options.is_relayed, is_relayed) != is_relayed {
            link.push_without_marker(connected, self.encode_subscription(None, Vec::new()));
        }
    }

    /// Replaces the entry replica if it is `replica` and distant, unless all near ones have failed.
    fn replace_distant_entry(&mut self, replica: ReplicaId) {
        if self.get_entry() != Some(replica) {
            return;
        }
        let distant = self.list_distant();
        if !self.list_active().difference(self.replaced.union(distant)).is_empty() {
            self.replace_entry(distant);
        }
    }

    /// Returns the replicas whose round trip is clearly above the median. As an entry replica, each would add
    /// that round trip to every call. The median of 2f + 1 is at least a correct replica's.
    fn list_distant(&self) -> ReplicaSet {
        let mut known = Vec::from_iter(self.round_trips.iter().flatten());
        if known.len() < self.quorums.strong() {
            return ReplicaSet::EMPTY;
        }
        known.sort_unstable();
        let limit = Some(*known[known.len() / 2] + MIN_POLL_DELAY);
        self.quorums
            .all()
            .iter()
            .filter(|replica| self.round_trips[replica.index()] > limit)
            .collect()
    }

    /// Returns the subscribed replicas, without those that were silent while f + 1 others were not.
    pub fn list_active(&self) -> ReplicaSet {
        let mut times = self.heard_at.clone();
        times.sort_unstable();
        let quorum_heard_at = times[times.len() - self.quorums.weak()];
        let is_active = |replica: &ReplicaId| {
            self.heard_at[replica.index()].map(|time| time + MIN_HEDGE_DELAY) >= quorum_heard_at
        };
        self.subscribed.iter().filter(is_active).collect()
    }
}

fn derive_reply_keys(secret: Digest, quorums: Quorums) -> Vec<ReplyKey> {
    let derive_key = |replica| AddressProof::new(secret, quorums, replica).derive_reply_key();
    quorums.all().iter().map(derive_key).collect()
}

fn find_next_replica(replicas: ReplicaSet, first: ReplicaId) -> Option<ReplicaId> {
    replicas.iter().find(|&replica| replica >= first).or(replicas.iter().next())
}

impl<S: ResultSender> Tracker<S> {
    /// Returns the replica that forwards new requests, once one has confirmed the subscription.
    pub fn get_entry_replica(&self) -> Option<ReplicaId> {
        self.entries.get_entry()
    }

    /// Sends a request that has just become pending. One that was sent before goes to all, since an
    /// entry replica does not forward what it already has.
    pub(super) fn send_first_submission(&mut self, pending: &mut Pending<S>, now: Instant) {
        pending.link_offset = self.link.get_offset();
        self.credits.record_submission(pending);
        self.downlink.open_request(pending, now);
        let entry = self.entries.get_entry().filter(|_| !pending.request.was_sent());
        self.send_to_entry(pending, entry, now);
    }

    /// Sends a request to all replicas, through `entry` if possible. That replica must not have it.
    pub(super) fn send_to_entry(
        &mut self,
        pending: &mut Pending<S>,
        entry: Option<ReplicaId>,
        now: Instant,
    ) {
        pending.poll_due_at = Some(now + self.get_silence_delay());
        // A low priority waits by design, which says nothing about its entry replica.
        let has_low_priority = pending.request.has_low_priority();
        let delay = if has_low_priority { REFRESH_INTERVAL } else { self.get_fallback_delay() };
        // In a slower cluster, a further hop makes short attempts expire. Sending the long ones to all too
        // would multiply the load of a cluster that is slow because of it.
        let lifetime = pending.expires_at.saturating_duration_since(now);
        let is_hop_short = self.clock.get_ordering_delay() < MAX_RETRY_DELAY.max(lifetime / 8);
        let has_subscription = self.entries.subscribe_key(pending.attempt.key, &mut self.link);
        let entry = entry.filter(|_| has_subscription && is_hop_short);
        let mut recipients = self.connected;
        if let Some(entry) = entry {
            let entries = ReplicaSet::single(entry);
            let frame = pending.encode_routed_submission(true, !pending.busy.is_empty(), now);
            self.link.push_frame(entries, frame, now);
            // A replica without the subscription could not reply.
            recipients = recipients.difference(self.entries.subscribed);
            let delay = delay.min(lifetime / 4) + self.link.round_trip.get_tentative_estimate();
            pending.forwarding = Some(Forwarding {
                recipients: recipients.union(entries),
                entries,
                latest_entry: entry,
                needs_fallback: false,
                delay,
                check_at: Some(now + delay),
                is_overdue: false,
                probed: ReplicaSet::EMPTY,
                awaited: ReplicaSet::EMPTY,
            });
        }
        if !recipients.is_empty() {
            let frame = match entry {
                Some(_) => pending.encode_routed_submission(false, false, now),
                None => pending.encode_submission(now),
            };
            self.link.push_frame(recipients, frame, now);
        }
    }

    /// A marker needs the entry replica's echo. One that withholds it is replaced, because a full
    /// window sends no request whose fallback would do that.
    pub(super) fn handle_echo(&mut self, replica: ReplicaId, marker: u64, now: Instant) {
        let is_downlink_loaded = self.downlink.may_delay_echoes();
        self.link.record_echo(replica, marker, is_downlink_loaded, now);
        self.expire_downlink_state(now);
        let sample = now - self.link.get_sending_time(marker);
        self.entries.record_round_trip(replica, sample, self.link.is_last_marker(marker));
        let is_overdue = |&entry: &ReplicaId| self.link.is_entry_overdue(entry, now);
        if let Some(entry) = self.entries.get_entry().filter(is_overdue) {
            self.entries.replace_entry(ReplicaSet::single(entry));
        }
        self.entries.update_reply_route(self.connected, &mut self.link);
        let entry = self.entries.get_entry();
        for (digest, round_trip) in self.link.complete_markers(entry, is_downlink_loaded, now) {
            if let Some(pending) = self.pending.get_mut(&digest) {
                pending.round_trip = round_trip;
            }
        }
    }

    /// Returns the time until a request is overdue, besides the link's round trip. Forwarding it takes less
    /// than the ordering delay.
    pub(super) fn get_fallback_delay(&self) -> Duration {
        (2 * self.typical_latency)
            .clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
            .max(self.clock.get_ordering_delay())
    }

    /// Sends the fallback or the probe of a request, if one is due.
    pub(super) fn check_forwarding(&mut self, pending: &mut Pending<S>, now: Instant) {
        let Some(mut forwarding) = pending.forwarding else { return };
        if forwarding.check_at.take_if(|time| *time <= now).is_none() {
            return;
        }
        if std::mem::take(&mut forwarding.needs_fallback) {
            self.send_fallback(pending, &mut forwarding, now);
        } else if pending.first_answer_at.is_none() {
            self.send_probe(pending, &mut forwarding, now);
        }
        pending.forwarding = Some(forwarding);
    }

    fn send_fallback(&mut self, pending: &Pending<S>, forwarding: &mut Forwarding, now: Instant) {
        let candidates = self.connected.difference(forwarding.recipients);
        if let Some(entry) = self.entries.select_entry(candidates) {
            let frame = pending.encode_routed_submission(true, true, now);
            self.link.push_frame(ReplicaSet::single(entry), frame, now);
            forwarding.entries.insert(entry);
            forwarding.recipients.insert(entry);
            (forwarding.latest_entry, forwarding.awaited) = (entry, ReplicaSet::EMPTY);
            (forwarding.check_at, forwarding.is_overdue) = (Some(now + forwarding.delay), false);
        }
    }

    /// Makes the fallbacks of the requests that depend on `failed` due, in the order of their submission.
    pub(super) fn start_fallbacks(&mut self, failed: ReplicaId) {
        for pending in self.pending.values_mut().filter(|it| it.first_answer_at.is_none()) {
            // One of f + 1 entry replicas is correct.
            if let Some(forwarding) = &mut pending.forwarding
                && forwarding.latest_entry == failed
                && forwarding.entries.len() < self.quorums.weak()
            {
                (forwarding.needs_fallback, forwarding.check_at) =
                    (true, Some(pending.submitted_at));
                update_timer(&mut self.timers, pending, self.quorums);
            }
        }
    }

    /// Sends a request to all other replicas if `replica` is its entry replica, which has not forwarded it.
    pub(super) fn bypass_entry(&mut self, replica: ReplicaId, digest: Digest, now: Instant) {
        let Some(pending) = self.pending.get_mut(&digest) else { return };
        let is_entry = |forwarding: &mut Forwarding| forwarding.entries.contains(replica);
        if let Some(Forwarding { recipients, entries, .. }) = pending.forwarding.take_if(is_entry) {
            self.entries.replace_entry(ReplicaSet::single(replica));
            let recipients = self.connected.difference(recipients);
            let frame = pending.encode_routed_submission(false, entries.len() > 1, now);
            self.link.push_frame(recipients, frame, now);
        }
    }
}
