//! A session: numbers and signs requests, and tracks which replies replicas must retain.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use aws_lc_rs::signature::Ed25519KeyPair;
use parking_lot::Mutex;
use selex_types::limits::{SESSION_ID_OFFSET, SESSION_WINDOW};
use selex_types::{
    ClientId, ClusterId, Command, PublicKey, Request, RequestBody, RequestId, RequestNumber,
    RequestTerms, SessionId, Signable, Signature, Timestamp,
};

use crate::delays::MAX_RETRY_DELAY;

/// Replicas evict idle sessions, and a request in an evicted session has an unknown outcome. So an
/// idle session is not used again.
const MAX_SESSION_IDLE_TIME: Duration = Duration::from_secs(20);
/// A blocked session takes no further request once it retains this many replies without need.
const MAX_RELEASED_COUNT: u64 = 256;
/// The low bits of a session identifier, which hold [`Signer::tag`].
const TAG_BITS: u32 = 10;

pub(super) struct Signer {
    pub cluster: ClusterId,
    pub client: ClientId,
    /// It signs faster than [`selex_types::SecretKey`], with the same result.
    pub key: Ed25519KeyPair,
    pub public_key: PublicKey,
    /// Separates the sessions that different holders of the key open in the same millisecond.
    pub tag: u64,
    /// The least time part of the next session's identifier.
    pub next_tick: AtomicU64,
    /// Whether the cluster accepted the key when it last judged it.
    pub is_key_accepted: AtomicBool,
    /// Whether its last call ended in the client as overloaded. The next one is then signed only if it is sent.
    pub is_shedding: AtomicBool,
    /// The longest time from signing an attempt to its deadline.
    pub max_attempt_lifetime: Mutex<Duration>,
}

impl Signer {
    fn generate_session_id(&self, time: Timestamp) -> SessionId {
        self.next_tick.fetch_max(time.0 >> TAG_BITS, Ordering::Relaxed);
        let tick = self.next_tick.fetch_add(1, Ordering::Relaxed);
        SessionId(SESSION_ID_OFFSET.saturating_add(tick << TAG_BITS | (self.tag % (1 << TAG_BITS))))
    }
}

pub(super) struct Session {
    pub signer: Arc<Signer>,
    /// Chosen with the first signature, because it needs the cluster's time.
    id: OnceLock<SessionId>,
    numbers: Mutex<Numbers>,
}

/// The calls in progress of one request and its successors.
type CallCount = Arc<AtomicU32>;

/// See [`PreparedRequest::start_call`](crate::PreparedRequest::start_call).
pub struct CallGuard(CallCount);

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

struct Numbers {
    next: u64,
    /// The numbers of the live [`super::PreparedRequest`] values without a successor.
    held: BTreeMap<u64, CallCount>,
    /// The lowest held number, and when it was first seen without a call.
    blocker: Option<(u64, Instant)>,
    /// The number that blocked the session when the reply quota refused one of its requests.
    exhausting_number: Option<u64>,
    /// That of the latest attempt of any request.
    signed_acknowledgement: Option<u64>,
    /// When the last [`Command::Acknowledge`] was numbered.
    acknowledged_at: Option<Instant>,
    last_used: Instant,
    is_expired: bool,
}

impl Numbers {
    fn hold_next_number(&mut self) -> RequestNumber {
        self.held.insert(self.next, CallCount::default());
        self.next += 1;
        RequestNumber(self.next - 1)
    }

    fn get_lowest_held(&self) -> u64 {
        self.held.keys().next().copied().unwrap_or(self.next)
    }

    /// A session is *blocked* once its lowest held number has had no call in progress for longer than
    /// a retry takes. None of its later replies can then be acknowledged.
    fn check_blocked(&mut self, now: Instant) -> bool {
        self.blocker = match self.held.first_key_value() {
            Some((&number, call_count)) if call_count.load(Ordering::Relaxed) == 0 => {
                self.blocker.filter(|blocker| blocker.0 == number).or(Some((number, now)))
            }
            _ => None,
        };
        self.blocker.is_some_and(|(_, since)| since + MAX_RETRY_DELAY <= now)
    }

    fn is_exhausted(&self) -> bool {
        self.exhausting_number.is_some_and(|number| self.held.contains_key(&number))
    }

    fn is_open(&self, now: Instant) -> bool {
        !self.is_expired && now < self.last_used + MAX_SESSION_IDLE_TIME
    }
}

impl Session {
    /// Two machines may choose the same identifier. With a random `first_number`, replicas then
    /// refuse one side's requests, instead of merging two equal requests into one.
    pub fn open(signer: Arc<Signer>, first_number: u64, now: Instant) -> Arc<Self> {
        let numbers = Numbers {
            next: first_number,
            held: BTreeMap::new(),
            blocker: None,
            exhausting_number: None,
            signed_acknowledgement: None,
            acknowledged_at: None,
            last_used: now,
            is_expired: false,
        };
        Arc::new(Self { signer, id: OnceLock::new(), numbers: Mutex::new(numbers) })
    }

    /// Returns the next number, unless a new session is needed.
    pub fn allocate_number(&self, now: Instant) -> Option<RequestNumber> {
        let numbers = &mut *self.numbers.lock();
        let unacknowledged_count = numbers.next - numbers.get_lowest_held();
        let released_count = unacknowledged_count - numbers.held.len() as u64;
        let is_usable = numbers.is_open(now)
            && unacknowledged_count < SESSION_WINDOW
            && !numbers.is_exhausted()
            && (!numbers.check_blocked(now) || released_count < MAX_RELEASED_COUNT);
        is_usable.then(|| {
            numbers.last_used = now;
            numbers.hold_next_number()
        })
    }

    /// Returns the number for a [`Command::Acknowledge`], if no request is held and replicas may retain
    /// several replies. A repeat gets one only after [`MAX_RETRY_DELAY`].
    pub fn allocate_acknowledgement(&self, now: Instant) -> Option<RequestNumber> {
        let numbers = &mut *self.numbers.lock();
        let is_due = match numbers.acknowledged_at {
            Some(time) => time + MAX_RETRY_DELAY <= now,
            None => numbers.signed_acknowledgement.is_some_and(|number| number + 1 < numbers.next),
        };
        (is_due && numbers.held.is_empty() && numbers.is_open(now)).then(|| {
            numbers.acknowledged_at = Some(now);
            numbers.hold_next_number()
        })
    }

    pub fn has_held_numbers(&self) -> bool {
        !self.numbers.lock().held.is_empty()
    }

    /// Returns `None` if `number` was released.
    pub fn start_call(&self, number: RequestNumber) -> Option<CallGuard> {
        let call_count = self.numbers.lock().held.get(&number.0)?.clone();
        call_count.fetch_add(1, Ordering::Relaxed);
        Some(CallGuard(call_count))
    }

    /// Releases `number`, and counts its calls for the newly allocated `new_number` of `new_session`.
    pub fn transfer_calls(
        &self,
        number: RequestNumber,
        new_session: &Self,
        new_number: RequestNumber,
    ) {
        let Some(call_count) = self.numbers.lock().held.remove(&number.0) else { return };
        new_session.numbers.lock().held.insert(new_number.0, call_count);
    }

    /// In a blocked session, waiting for the quota would not help.
    pub fn record_quota_refusal(&self, now: Instant) {
        let numbers = &mut *self.numbers.lock();
        if numbers.check_blocked(now) {
            numbers.exhausting_number = Some(numbers.get_lowest_held());
        }
    }

    /// Records that a block has had one of the session's requests at `time` or later.
    pub fn record_use(&self, time: Instant) {
        let numbers = &mut *self.numbers.lock();
        numbers.last_used = numbers.last_used.max(time);
    }

    pub fn is_exhausted(&self) -> bool {
        self.numbers.lock().is_exhausted()
    }

    /// Returns the lowest number whose reply is still needed.
    pub fn get_acknowledged(&self) -> RequestNumber {
        RequestNumber(self.numbers.lock().get_lowest_held())
    }

    /// `time` is the cluster's current time.
    pub fn sign_command(
        &self,
        number: RequestNumber,
        terms: RequestTerms,
        command: Command,
        time: Timestamp,
    ) -> Request {
        let Signer { cluster, client, key, public_key, .. } = &*self.signer;
        let session = *self.id.get_or_init(|| self.signer.generate_session_id(time));
        let acknowledged = {
            let numbers = &mut *self.numbers.lock();
            let lowest_held = numbers.get_lowest_held();
            *numbers.signed_acknowledgement.insert(lowest_held)
        };
        let body = RequestBody {
            id: RequestId { client: *client, session, number },
            key: *public_key,
            acknowledged: RequestNumber(acknowledged),
            terms: Some(terms),
            command,
        };
        let signature = key.sign(&body.encode_signed_message(*cluster).0);
        let signature = signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes");
        Request { body, signature: Signature(signature) }
    }

    pub fn release_number(&self, number: RequestNumber) {
        self.numbers.lock().held.remove(&number.0);
    }

    pub fn mark_expired(&self) {
        self.numbers.lock().is_expired = true;
    }
}
