//! A session: numbers and signs requests, and tracks which replies replicas must retain.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use aws_lc_rs::signature::Ed25519KeyPair;
use parking_lot::Mutex;
use selex_types::limits::SESSION_WINDOW;
use selex_types::{
    ClientId, ClusterId, Command, PublicKey, Request, RequestBody, RequestId, RequestNumber,
    SessionId, Signable, Signature, Timestamp,
};

/// Replicas evict idle sessions, and a request in an evicted session has an unknown outcome. So an
/// idle session is not used again.
const MAX_SESSION_IDLE_TIME: Duration = Duration::from_secs(20);
/// How often an acknowledgement is repeated while a request of its session is refused.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The last number of the window stays free for an acknowledgement.
pub(super) const MAX_NUMBER_SPAN: u64 = SESSION_WINDOW - 1;
/// The low bits of a session identifier that come from the process identifier.
const PROCESS_BITS: u32 = 10;

pub(super) struct Signer {
    pub cluster: ClusterId,
    pub client: ClientId,
    /// It signs faster than [`selex_types::SecretKey`], with the same result.
    pub key: Ed25519KeyPair,
    pub public_key: PublicKey,
}

pub(super) struct Session {
    signer: Arc<Signer>,
    id: SessionId,
    numbers: Mutex<Numbers>,
}

struct Numbers {
    next: u64,
    /// The numbers of the live [`super::PreparedRequest`] values.
    held: BTreeSet<u64>,
    /// The highest acknowledgement that was signed, and when.
    announced: u64,
    announced_at: Instant,
    last_used: Instant,
    is_expired: bool,
}

impl Numbers {
    fn get_lowest_held(&self) -> u64 {
        self.held.first().copied().unwrap_or(self.next)
    }

    fn is_usable(&self) -> bool {
        !self.is_expired
            && self.next - self.get_lowest_held() < MAX_NUMBER_SPAN
            && self.last_used.elapsed() < MAX_SESSION_IDLE_TIME
    }
}

impl Session {
    pub fn open(signer: Arc<Signer>) -> Arc<Self> {
        // Two machines may still choose the same identifier. With random numbers, replicas then
        // expire one side's requests, instead of merging two equal requests into one.
        let next = rand::random::<u64>() >> 2;
        let (held, last_used) = (BTreeSet::new(), Instant::now());
        let numbers = Numbers {
            next,
            held,
            announced: next,
            announced_at: last_used,
            last_used,
            is_expired: false,
        };
        Arc::new(Self { signer, id: generate_session_id(), numbers: Mutex::new(numbers) })
    }

    /// Returns the next number and the acknowledgement for it, unless a new session is needed.
    pub fn allocate_number(self: &Arc<Self>) -> Option<(Arc<Self>, u64, u64)> {
        let numbers = &mut *self.numbers.lock();
        numbers.is_usable().then(|| {
            let number = numbers.next;
            numbers.next += 1;
            numbers.held.insert(number);
            numbers.last_used = Instant::now();
            (numbers.announced, numbers.announced_at) =
                (numbers.get_lowest_held(), numbers.last_used);
            (self.clone(), number, numbers.announced)
        })
    }

    pub fn sign_command(&self, number: u64, acknowledged: u64, command: Command) -> Request {
        let Signer { cluster, client, key, public_key } = &*self.signer;
        let id = RequestId { client: *client, session: self.id, number: RequestNumber(number) };
        let acknowledged = RequestNumber(acknowledged);
        let body = RequestBody { id, key: *public_key, acknowledged, terms: None, command };
        let signature = key.sign(&body.compute_signed_digest(*cluster).0);
        let signature = signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes");
        Request { body, signature: Signature(signature) }
    }

    /// Signs the current acknowledgement, unless it is `acknowledged` or was signed recently.
    pub fn sign_acknowledgement(&self, acknowledged: RequestNumber) -> Option<Request> {
        let mut numbers = self.numbers.lock();
        let lowest = numbers.get_lowest_held();
        let is_recent = numbers.announced_at.elapsed() < ACKNOWLEDGEMENT_INTERVAL;
        if lowest == acknowledged.0 || (lowest == numbers.announced && is_recent) {
            return None;
        }
        (numbers.announced, numbers.announced_at) = (lowest, Instant::now());
        let unused_number = numbers.next;
        drop(numbers);
        Some(self.sign_command(unused_number, lowest, Command::Acknowledge))
    }

    pub fn release_number(&self, number: RequestNumber) {
        self.numbers.lock().held.remove(&number.0);
    }

    pub fn mark_expired(&self) {
        self.numbers.lock().is_expired = true;
    }
}

/// Returns about the current time in microseconds, unique among this machine's processes.
fn generate_session_id() -> SessionId {
    static NEXT_TICK: AtomicU64 = AtomicU64::new(0);
    NEXT_TICK.fetch_max(Timestamp::now().0 >> PROCESS_BITS, Ordering::Relaxed);
    let tick = NEXT_TICK.fetch_add(1, Ordering::Relaxed);
    SessionId((tick << PROCESS_BITS) | (u64::from(std::process::id()) % (1 << PROCESS_BITS)))
}
