//! A numbered request, and its latest signed attempt.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use selex_types::limits::IDEMPOTENCY_KEY_RETENTION;
use selex_types::timing::{GRACE_PERIOD, IDLE_TIMEOUT};
use selex_types::{
    CallProgress, ClientMessage, ClusterId, Command, Digest, IdempotencyKey, Request, RequestId,
    RequestNumber, RequestOptions, RequestPriority, RequestTerms, Timestamp, decode, encode,
};

use super::sends::Sends;
use super::session::{CallGuard, Session};
use super::{Identity, ReuseGuard};
use crate::delays::MIN_RETRY_DELAY;
use crate::tracker::FlowId;

/// By default, the longest time from signing an attempt to its deadline. A longer call signs further attempts,
/// so the cluster does little work for a caller that has gone.
pub(crate) const MAX_ATTEMPT_LIFETIME: Duration = Duration::from_secs(10);
/// The same after [`Identity::shorten_attempts`].
pub(crate) const SHORT_ATTEMPT_LIFETIME: Duration = Duration::from_secs(1);

/// A request with a number in its session. Sending it any number of times executes it at most once,
/// and gives the same reply. Only a read executes again, once replicas have discarded its reply.
///
/// Replicas retain its reply, and the later ones of its session, until every clone is dropped. They
/// count against the client's quota, so drop it when it is settled.
#[derive(Clone)]
pub struct PreparedRequest(Arc<Prepared>);

#[derive(Default)]
struct Prepared {
    /// `None` for a restored request.
    contents: Option<Contents>,
    /// No earlier attempt has a later deadline.
    attempt: Mutex<Option<Attempt>>,
    was_sent: AtomicBool,
    /// Whether it also stands for a later call with its idempotency key.
    is_reused: AtomicBool,
    max_reply_bytes: AtomicU32,
    first_called_at: OnceLock<Instant>,
    /// The cluster's time at the first attempt.
    first_signed_at: OnceLock<Timestamp>,
    /// Set if only the idempotency key prevents a second effect. No attempt has a later deadline.
    key_expiry: OnceLock<Timestamp>,
    /// Whether `key_expiry` has prevented an attempt.
    is_key_expired: AtomicBool,
    /// The same command in a new session, once that cannot give it a second effect.
    successor: OnceLock<PreparedRequest>,
    sends: Sends,
}

/// What attempts are signed from.
pub(super) struct Contents {
    pub identity: Identity,
    pub session: Arc<Session>,
    pub number: RequestNumber,
    pub options: RequestOptions,
    pub command: Command,
}

impl Drop for Contents {
    fn drop(&mut self) {
        self.session.release_number(self.number);
    }
}

/// A signed request, encoded as [`ClientMessage::Submit`].
#[derive(Clone)]
pub(crate) struct Attempt {
    pub id: RequestId,
    pub key: selex_types::PublicKey,
    pub digest: Digest,
    pub deadline: Timestamp,
    pub acknowledged: RequestNumber,
    frame: Bytes,
}

impl Attempt {
    fn new(request: Request) -> Self {
        Self {
            id: request.body.id,
            key: request.body.key,
            digest: request.compute_digest(),
            deadline: request.body.get_deadline().unwrap_or_default(),
            acknowledged: request.body.acknowledged,
            frame: encode(&ClientMessage::Submit(request, CallProgress::default())),
        }
    }

    pub fn encode_submission(&self, progress: CallProgress) -> Bytes {
        if progress == CallProgress::default() {
            return self.frame.clone();
        }
        let suffix = encode(&progress);
        [&self.frame[..self.frame.len() - suffix.len()], &suffix].concat().into()
    }

    pub fn encode_poll(&self) -> Bytes {
        let Self { id, digest: request_digest, deadline, .. } = *self;
        encode(&ClientMessage::Poll { id, request_digest, deadline })
    }
}

impl PreparedRequest {
    pub(super) fn new(contents: Contents) -> Self {
        Self(Arc::new(Prepared { contents: Some(contents), ..Prepared::default() }))
    }

    /// Wraps the last attempt that an earlier process signed, to learn the request's outcome. It
    /// keeps its deadline. If it was not ordered, the outcome is unknown: a call signs further
    /// attempts, also in other sessions, without notice to its caller.
    pub fn restore(request: Request) -> Self {
        let attempt = Mutex::new(Some(Attempt::new(request)));
        Self(Arc::new(Prepared { attempt, was_sent: true.into(), ..Prepared::default() }))
    }

    /// Declares a bound on the size of a read's reply, as its plan does. The client then sends only as many
    /// large reads at once as its link can answer without delaying other calls.
    pub fn with_max_reply_bytes(self, max_reply_bytes: u32) -> Self {
        if matches!(self.get_command(), Some(Command::Service(_))) {
            self.0.max_reply_bytes.store(max_reply_bytes, Ordering::Relaxed);
        }
        self
    }

    pub(crate) fn get_max_reply_bytes(&self) -> u32 {
        self.0.max_reply_bytes.load(Ordering::Relaxed)
    }

    /// Returns the latest signed attempt. There is none before the request is first sent.
    pub fn get_attempt(&self) -> Option<Request> {
        match decode(&self.get_current().get_encoded_attempt()?.frame) {
            Ok(ClientMessage::Submit(request, _)) => Some(request),
            _ => unreachable!("an attempt's frame is an encoded submission"),
        }
    }

    /// Signs an attempt that expires at most `lifetime` after `time`, the cluster's current time,
    /// unless the latest attempt lasts at least half as long.
    pub fn sign_attempt(&self, time: Timestamp, lifetime: Duration) {
        self.extend_attempt(time, lifetime.min(self.get_max_lifetime()));
    }

    /// Does what [`Self::sign_attempt`] does, unless the request was sent. Then only its tracker knows
    /// whether a new attempt would postpone a longer one.
    pub fn presign_attempt(&self, time: Timestamp, lifetime: Duration) {
        if !self.was_sent() {
            self.sign_attempt(time, lifetime);
        }
    }

    /// Returns the longest lifetime of an attempt on a fast link.
    pub(crate) fn get_max_lifetime(&self) -> Duration {
        let Some(Contents { session, .. }) = &self.0.contents else { return Duration::ZERO };
        let lifetime = *session.signer.max_attempt_lifetime.lock();
        match session.signer.is_key_accepted.load(Ordering::Relaxed) {
            true => lifetime,
            // The refusal of a key is final only once the attempt expires.
            false => lifetime.min(GRACE_PERIOD),
        }
    }

    /// Does what [`Self::sign_attempt`] does, without the identity's limit on `lifetime`.
    pub(crate) fn extend_attempt(&self, time: Timestamp, lifetime: Duration) {
        self.extend_attempt_beyond(MIN_RETRY_DELAY.max(lifetime / 2), time, lifetime);
    }

    /// Signs such an attempt if it outlasts the latest one by over `tolerance`.
    pub(crate) fn extend_attempt_beyond(
        &self,
        tolerance: Duration,
        time: Timestamp,
        lifetime: Duration,
    ) {
        let Some(contents) = &self.0.contents else { return };
        let mut latest = self.0.attempt.lock();
        // Block time lags, so even an attempt without a lifetime could be ordered.
        if lifetime.is_zero() || self.get_successor().is_some() {
            return;
        }
        if self.0.key_expiry.get().is_some_and(|&expiry| expiry < time + lifetime) {
            return self.0.is_key_expired.store(true, Ordering::Relaxed);
        }
        self.0.first_signed_at.get_or_init(|| time);
        if latest.as_ref().is_none_or(|attempt| attempt.deadline + tolerance < time + lifetime) {
            *latest = Some(contents.sign_attempt(time + lifetime, time));
        }
    }

    /// Signs the latest attempt again if it can acknowledge more replies now. Without that, a burst
    /// that exceeds the reply quota would be refused until its attempts expire.
    pub(crate) fn update_acknowledgement(&self, time: Timestamp) {
        if let (Some(contents), Some(attempt)) = (&self.0.contents, &mut *self.0.attempt.lock())
            && self.can_acknowledge_more(attempt)
        {
            *attempt = contents.sign_attempt(attempt.deadline, time);
        }
    }

    /// Returns whether a new attempt would acknowledge more replies than `attempt`.
    pub(crate) fn can_acknowledge_more(&self, attempt: &Attempt) -> bool {
        let contents = self.0.contents.as_ref().filter(|_| self.get_successor().is_none());
        contents.is_some_and(|contents| attempt.acknowledged < contents.session.get_acknowledged())
    }

    pub(crate) fn get_encoded_attempt(&self) -> Option<Attempt> {
        self.0.attempt.lock().clone()
    }

    pub(crate) fn record_call(&self, started_at: Instant) {
        self.0.first_called_at.get_or_init(|| started_at);
    }

    /// Returns what a submission at `now` reports, for a call whose timeout is at `ends_at`.
    pub(crate) fn record_submission(&self, now: Instant, ends_at: Instant) -> CallProgress {
        let convert_to_ms =
            |duration: Duration| duration.as_millis().try_into().unwrap_or(u16::MAX);
        let wait = now - *self.0.first_called_at.get_or_init(|| now);
        CallProgress {
            wait_ms: convert_to_ms(wait),
            remaining_ms: convert_to_ms(ends_at - now).max(1),
            needs_forwarding: false,
            is_retry: self.0.was_sent.swap(true, Ordering::Relaxed),
        }
    }

    /// Replicas answer a repeat of an ordered request even when they are overloaded.
    pub(crate) fn was_sent(&self) -> bool {
        self.0.was_sent.load(Ordering::Relaxed)
    }

    /// Returns `None` for an administrative command, a barrier and a restored request.
    pub(crate) fn get_flow(&self, timeout: Duration) -> Option<FlowId> {
        let Contents { session, options, command, .. } = self.0.contents.as_ref()?;
        matches!(command, Command::Service(_))
            .then(|| FlowId::for_calls(session.signer.client, options.priority, timeout))
    }

    pub(crate) fn has_idempotency_key(&self) -> bool {
        self.get_options().is_some_and(|options| options.idempotency_key.is_some())
    }

    pub(crate) fn has_low_priority(&self) -> bool {
        self.get_options().is_some_and(|options| options.priority == RequestPriority::Low)
    }

    fn get_options(&self) -> Option<RequestOptions> {
        let options = self.0.contents.as_ref().map(|contents| contents.options);
        options.or_else(|| Some(self.get_attempt()?.body.get_options()))
    }

    /// Lets calls with the same idempotency key reuse the request while the guard exists.
    pub(crate) fn allow_reuse(&self) -> Option<Arc<ReuseGuard>> {
        let Contents { identity, options, .. } = self.0.contents.as_ref()?;
        Some(identity.reuse_index.insert_request(options.idempotency_key?, self.clone()))
    }

    /// Returns whether the request stands for a new call with `command` and `options` from now on.
    pub(super) fn try_reuse_for(&self, command: &Command, options: RequestOptions) -> bool {
        let is_equal =
            |contents: &Contents| contents.options == options && contents.command == *command;
        let is_reusable = self.0.contents.as_ref().is_some_and(is_equal) && self.is_renewable();
        self.0.is_reused.fetch_or(is_reusable, Ordering::Relaxed);
        is_reusable
    }

    pub(crate) fn is_reused(&self) -> bool {
        self.0.is_reused.load(Ordering::Relaxed)
    }

    /// Returns whether its signatures are valid in `cluster`.
    pub(crate) fn is_for_cluster(&self, cluster: ClusterId) -> bool {
        match &self.0.contents {
            Some(contents) => contents.session.signer.cluster == cluster,
            None => (self.get_attempt())
                .is_some_and(|attempt| attempt.is_signed_by(cluster, attempt.body.key)),
        }
    }

    /// Counts as a call of the request and its successors while the guard exists. Hold one while a result
    /// travels to another thread, or a delay there makes the identity leave the request's session.
    pub fn start_call(&self) -> Option<CallGuard> {
        let contents = self.get_current().0.contents.as_ref()?;
        contents.session.start_call(contents.number)
    }

    pub(crate) fn get_sends(&self) -> &Sends {
        &self.0.sends
    }

    /// Records that f + 1 replicas have refused the request for the reply quota.
    pub(crate) fn record_quota_refusal(&self, now: Instant) {
        if let Some(contents) = &self.0.contents {
            contents.session.record_use(now);
            contents.session.record_quota_refusal(now);
        }
    }

    /// Records that the request was ordered at `time` or later.
    pub(crate) fn record_ordering(&self, time: Instant) {
        if let Some(contents) = &self.0.contents {
            contents.session.record_use(time);
        }
    }

    /// Returns how far its number is ahead of what its session can acknowledge now.
    pub(crate) fn measure_lead(&self) -> u64 {
        self.0.contents.as_ref().map_or(0, |Contents { number, session, .. }| {
            number.0.saturating_sub(session.get_acknowledged().0)
        })
    }

    /// Numbers an acknowledgement for each session that the identity has left, and that needs one.
    pub(crate) fn prepare_retired_acknowledgements(&self, now: Instant) -> Vec<Self> {
        let Some(Contents { identity, .. }) = &self.0.contents else { return Vec::new() };
        let retired = Vec::from_iter(identity.sessions.lock().retired.iter().cloned());
        identity.prepare_acknowledgements(retired, now)
    }

    /// Returns whether only another session can get the request ordered.
    pub(crate) fn must_move(&self) -> bool {
        self.0.contents.as_ref().is_some_and(|contents| contents.session.is_exhausted())
    }

    /// Returns whether a call may sign a further attempt.
    pub(crate) fn is_renewable(&self) -> bool {
        !self.is_restored()
            && !self.must_move()
            && !self.is_key_expired()
            && self.get_successor().is_none()
    }

    /// Returns whether a predecessor may have had an effect that the idempotency key no longer shows.
    pub(crate) fn is_key_expired(&self) -> bool {
        self.0.is_key_expired.load(Ordering::Relaxed)
    }

    /// Lets successors be ordered only while the cluster retains this request's use of its key.
    /// Retention counts in running time, which never advances faster than block time. The margin
    /// covers the error in the cluster's time at the first attempt.
    pub(crate) fn limit_to_key_retention(&self) {
        if let Some(&time) = self.0.first_signed_at.get() {
            self.0.key_expiry.get_or_init(|| time + (IDEMPOTENCY_KEY_RETENTION - IDLE_TIMEOUT));
        }
    }

    pub(crate) fn get_first_signing_time(&self) -> Option<Timestamp> {
        self.0.first_signed_at.get().copied()
    }

    pub(crate) fn is_restored(&self) -> bool {
        self.0.contents.is_none()
    }

    /// Returns the command, unless the request was restored.
    pub(crate) fn get_command(&self) -> Option<&Command> {
        self.0.contents.as_ref().map(|contents| &contents.command)
    }

    /// Records the cluster's judgement of the identity's key.
    pub(crate) fn set_key_accepted(&self, is_accepted: bool) {
        if let Some(contents) = &self.0.contents {
            contents.session.signer.is_key_accepted.store(is_accepted, Ordering::Relaxed);
        }
    }

    /// Records whether the client has ended a call of the request as overloaded, without sending it.
    pub(crate) fn set_shedding(&self, is_shedding: bool) {
        // A store would take the cache line from the threads that sign.
        if let Some(contents) =
            self.0.contents.as_ref().filter(|_| is_shedding != self.is_shedding())
        {
            contents.session.signer.is_shedding.store(is_shedding, Ordering::Relaxed);
        }
    }

    pub(crate) fn is_shedding(&self) -> bool {
        self.0
            .contents
            .as_ref()
            .is_some_and(|contents| contents.session.signer.is_shedding.load(Ordering::Relaxed))
    }

    /// Numbers the command again in a new session, since the cluster refuses this one. The request
    /// must have an idempotency key, or be proven never to take effect.
    pub(crate) fn renumber_request(&self, now: Instant) {
        self.expire_session();
        self.create_successor(Identity::clone, now);
    }

    /// Numbers the command again, since the request was ordered, had no effect and used no
    /// idempotency key.
    pub(crate) fn renumber_with_unused_key(&self, now: Instant) {
        self.create_successor(Identity::clone, now);
    }

    /// Numbers the command again, since the request has only reserved its idempotency key.
    pub(crate) fn renumber_with_reserved_key(&self, now: Instant) {
        let mark_key = |options: RequestOptions| {
            let idempotency_key = options.idempotency_key.map(IdempotencyKey::mark_reserved);
            RequestOptions { idempotency_key, ..options }
        };
        self.create_successor_with(&self.0.attempt.lock(), Identity::clone, mark_key, now);
    }

    /// Numbers the command again and returns true, unless an attempt was signed with a later deadline
    /// than the one that is proven to have expired.
    pub(crate) fn try_renumber_after(&self, deadline: Option<Timestamp>, now: Instant) -> bool {
        let latest = self.0.attempt.lock();
        let is_expired = latest.as_ref().map(|attempt| attempt.deadline) <= deadline;
        if is_expired {
            self.create_successor_with(&latest, Identity::clone, std::convert::identity, now);
        }
        is_expired
    }

    /// Numbers a command with an idempotency key again in `cluster`.
    pub(crate) fn move_to_cluster(&self, cluster: ClusterId, now: Instant) {
        self.limit_to_key_retention();
        self.create_successor(|identity| identity.get_counterpart(cluster), now);
    }

    fn create_successor(&self, get_identity: impl FnOnce(&Identity) -> Identity, now: Instant) {
        self.create_successor_with(
            &self.0.attempt.lock(),
            get_identity,
            std::convert::identity,
            now,
        );
    }

    /// Releases this request's number: its caller keeps it until the successor ends, which may need
    /// the session's reply quota. `_attempt_guard` prevents an attempt that would acknowledge itself.
    fn create_successor_with(
        &self,
        _attempt_guard: &MutexGuard<Option<Attempt>>,
        get_identity: impl FnOnce(&Identity) -> Identity,
        change_options: impl FnOnce(RequestOptions) -> RequestOptions,
        now: Instant,
    ) {
        if let Some(Contents { identity, session, number, options, command }) = &self.0.contents {
            self.0.successor.get_or_init(|| {
                let successor = get_identity(identity).prepare_command(
                    command.clone(),
                    change_options(*options),
                    now,
                );
                if let Some(&expiry) = self.0.key_expiry.get() {
                    successor.0.key_expiry.get_or_init(|| expiry);
                }
                let contents = successor.0.contents.as_ref().expect("it was just numbered");
                session.transfer_calls(*number, &contents.session, contents.number);
                successor.with_max_reply_bytes(self.get_max_reply_bytes())
            });
        }
    }

    /// Returns the request that stands for this one since its command was last numbered again.
    pub fn get_current(&self) -> &Self {
        self.get_successor().map_or(self, Self::get_current)
    }

    pub(crate) fn get_successor(&self) -> Option<&Self> {
        self.0.successor.get()
    }

    /// Makes the identity's later requests use a new session.
    pub(crate) fn expire_session(&self) {
        if let Some(contents) = &self.0.contents {
            contents.session.mark_expired();
        }
    }
}

impl Contents {
    fn sign_attempt(&self, deadline: Timestamp, time: Timestamp) -> Attempt {
        let terms = RequestTerms::new(deadline, self.options);
        Attempt::new(self.session.sign_command(self.number, terms, self.command.clone(), time))
    }
}

impl std::fmt::Debug for PreparedRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let id = self.get_encoded_attempt().map(|attempt| attempt.id);
        formatter.debug_tuple("PreparedRequest").field(&id).finish()
    }
}
