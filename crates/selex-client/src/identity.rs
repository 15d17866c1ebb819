//! A client's key, its sessions, and the requests that it signs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use aws_lc_rs::signature::Ed25519KeyPair;
use bytes::Bytes;
use parking_lot::Mutex;
use selex_types::limits::SESSION_WINDOW;
use selex_types::{
    AdminCommand, ClientId, ClientMessage, ClusterId, Command, Digest, PublicKey, Request,
    RequestBody, RequestId, RequestNumber, SecretKey, SessionId, Signable, Signature, Timestamp,
    encode,
};

/// Replicas evict idle sessions, and a request in an evicted session has an unknown outcome. So an
/// idle session is not used again.
const MAX_SESSION_IDLE_TIME: Duration = Duration::from_secs(20);
/// How often an acknowledgement is repeated while a request of its session is refused.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The last number of the window stays free for an acknowledgement.
const MAX_NUMBER_SPAN: u64 = SESSION_WINDOW - 1;
/// The low bits of a session identifier that come from the process identifier.
const PROCESS_BITS: u32 = 10;

/// A registered client with its key. Clones share one session.
#[derive(Clone)]
pub struct Identity {
    signer: Arc<Signer>,
    session: Arc<Mutex<Option<Arc<Session>>>>,
}

struct Signer {
    cluster: ClusterId,
    client: ClientId,
    /// It signs faster than [`SecretKey`], with the same result.
    key: Ed25519KeyPair,
    public_key: PublicKey,
}

struct Session {
    signer: Arc<Signer>,
    id: SessionId,
    numbers: Mutex<Numbers>,
}

struct Numbers {
    next: u64,
    /// The numbers of the live [`PreparedRequest`] values.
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
    fn open(signer: Arc<Signer>) -> Arc<Self> {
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
    fn allocate_number(self: &Arc<Self>) -> Option<(Arc<Self>, u64, u64)> {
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

    fn sign_command(&self, number: u64, acknowledged: u64, command: Command) -> Request {
        let Signer { cluster, client, key, public_key } = &*self.signer;
        let id = RequestId { client: *client, session: self.id, number: RequestNumber(number) };
        let acknowledged = RequestNumber(acknowledged);
        let body = RequestBody { id, key: *public_key, acknowledged, command };
        let signature = key.sign(&body.compute_signed_digest(*cluster).0);
        let signature = signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes");
        Request { body, signature: Signature(signature) }
    }
}

/// Returns about the current time in microseconds, unique among this machine's processes.
fn generate_session_id() -> SessionId {
    static NEXT_TICK: AtomicU64 = AtomicU64::new(0);
    NEXT_TICK.fetch_max(Timestamp::now().0 >> PROCESS_BITS, Ordering::Relaxed);
    let tick = NEXT_TICK.fetch_add(1, Ordering::Relaxed);
    SessionId((tick << PROCESS_BITS) | (u64::from(std::process::id()) % (1 << PROCESS_BITS)))
}

impl Identity {
    pub fn new(cluster: ClusterId, client: ClientId, key: SecretKey) -> Self {
        let public_key = key.public_key();
        let key = Ed25519KeyPair::from_seed_unchecked(&key.to_seed())
            .expect("any 32 bytes are an Ed25519 seed");
        Self {
            signer: Arc::new(Signer { cluster, client, key, public_key }),
            session: Arc::default(),
        }
    }

    pub fn client_id(&self) -> ClientId {
        self.signer.client
    }

    /// Numbers and signs a request for the service.
    pub fn prepare_request(&self, payload: Bytes) -> PreparedRequest {
        self.prepare_command(Command::Service(payload))
    }

    /// Numbers and signs an administrative command.
    pub fn prepare_admin_request(&self, command: AdminCommand) -> PreparedRequest {
        self.prepare_command(Command::Admin(Box::new(command)))
    }

    fn prepare_command(&self, command: Command) -> PreparedRequest {
        let mut current = self.session.lock();
        let (session, number, acknowledged) = loop {
            match current.as_ref().and_then(Session::allocate_number) {
                Some(allocation) => break allocation,
                None => *current = Some(Session::open(self.signer.clone())),
            }
        };
        drop(current);
        PreparedRequest::new(session.sign_command(number, acknowledged, command), Some(session))
    }
}

/// A signed request. Sending it any number of times executes it at most once, and gives the same
/// answer.
///
/// Replicas retain its reply, and those of all later requests of the session, until every clone is
/// dropped. Retained replies count against the client's quota, so drop it when it is settled.
#[derive(Clone)]
pub struct PreparedRequest(Arc<Prepared>);

struct Prepared {
    request: Request,
    digest: Digest,
    submit_frame: Bytes,
    session: Option<Arc<Session>>,
}

impl Drop for Prepared {
    fn drop(&mut self) {
        if let Some(session) = &self.session {
            session.numbers.lock().held.remove(&self.request.body.id.number.0);
        }
    }
}

impl PreparedRequest {
    fn new(request: Request, session: Option<Arc<Session>>) -> Self {
        let submit_frame = encode(&ClientMessage::Submit(request.clone()));
        Self(Arc::new(Prepared {
            digest: request.compute_digest(),
            request,
            submit_frame,
            session,
        }))
    }

    /// Wraps a request that an earlier process prepared and stored, to learn its outcome.
    pub fn restore(request: Request) -> Self {
        Self::new(request, None)
    }

    pub fn request(&self) -> &Request {
        &self.0.request
    }

    pub fn id(&self) -> RequestId {
        self.0.request.body.id
    }

    pub fn digest(&self) -> Digest {
        self.0.digest
    }

    pub(crate) fn submit_frame(&self) -> &Bytes {
        &self.0.submit_frame
    }

    /// Returns a frame that frees the replies which the session has dropped since this request was
    /// signed. Without it, a burst that exceeds the reply quota would be refused forever.
    pub(crate) fn prepare_acknowledgement(&self) -> Option<Bytes> {
        let session = self.0.session.as_ref()?;
        let mut numbers = session.numbers.lock();
        let lowest = numbers.get_lowest_held();
        let is_recent = numbers.announced_at.elapsed() < ACKNOWLEDGEMENT_INTERVAL;
        if lowest == self.request().body.acknowledged.0
            || (lowest == numbers.announced && is_recent)
        {
            return None;
        }
        (numbers.announced, numbers.announced_at) = (lowest, Instant::now());
        let unused_number = numbers.next;
        drop(numbers);
        let request = session.sign_command(unused_number, lowest, Command::Acknowledge);
        Some(encode(&ClientMessage::Submit(request)))
    }

    /// Makes the identity's later requests use a new session.
    pub(crate) fn expire_session(&self) {
        if let Some(session) = &self.0.session {
            session.numbers.lock().is_expired = true;
        }
    }
}

impl std::fmt::Debug for PreparedRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("PreparedRequest").field(&self.id()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_identity() -> Identity {
        Identity::new(ClusterId([0; 16]), ClientId(1), SecretKey::generate())
    }

    #[test]
    fn held_request_holds_back_the_acknowledgement() {
        let identity = create_identity();
        let get_acknowledged =
            || identity.prepare_request(Bytes::new()).request().body.acknowledged;
        let held = identity.prepare_request(Bytes::new());
        let first = held.id().number;
        assert_eq!([get_acknowledged(), get_acknowledged()], [first, first]);
        drop(held);
        assert_eq!(get_acknowledged().0, first.0 + 3);
    }

    #[test]
    fn full_window_opens_a_new_session() {
        let identity = create_identity();
        let held = identity.prepare_request(Bytes::new());
        for _ in 1..MAX_NUMBER_SPAN {
            assert_eq!(identity.prepare_request(Bytes::new()).id().session, held.id().session);
        }
        assert!(identity.prepare_request(Bytes::new()).id().session > held.id().session);
    }
}
