//! A client's key, its sessions, and the requests that it signs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use selex_types::limits::SESSION_WINDOW;
use selex_types::{
    AdminCommand, ClientId, ClientMessage, ClusterId, Command, Digest, PublicKey, Request,
    RequestBody, RequestId, RequestNumber, SecretKey, SessionId, Timestamp, encode,
};

/// Replicas evict idle sessions, and a request in an evicted session has an unknown outcome. So an
/// idle session is not used again.
const MAX_SESSION_IDLE_TIME: Duration = Duration::from_secs(20);
/// The low bits of a session identifier that come from the process identifier.
const PROCESS_BITS: u32 = 10;

/// A registered client with its key. Clones share one session.
#[derive(Clone)]
pub struct Identity(Arc<Signer>);

struct Signer {
    cluster: ClusterId,
    client: ClientId,
    key: SecretKey,
    public_key: PublicKey,
    session: Mutex<Option<Arc<Session>>>,
}

struct Session {
    id: SessionId,
    numbers: Mutex<Numbers>,
}

struct Numbers {
    next: u64,
    /// The numbers of the live [`PreparedRequest`] values.
    held: BTreeSet<u64>,
    /// The `acknowledged` of the newest request.
    announced: u64,
    last_used: Instant,
    is_expired: bool,
}

impl Numbers {
    fn get_lowest_held(&self) -> u64 {
        self.held.first().copied().unwrap_or(self.next)
    }

    fn is_usable(&self) -> bool {
        !self.is_expired
            && self.next - self.get_lowest_held() < SESSION_WINDOW
            && self.last_used.elapsed() < MAX_SESSION_IDLE_TIME
    }
}

impl Session {
    fn open() -> Arc<Self> {
        // Two machines may still choose the same identifier. With random numbers, replicas then
        // expire one side's requests, instead of merging two equal requests into one.
        let next = rand::random::<u64>() >> 2;
        let (held, last_used) = (BTreeSet::new(), Instant::now());
        let numbers = Numbers { next, held, announced: next, last_used, is_expired: false };
        Arc::new(Self { id: generate_session_id(), numbers: Mutex::new(numbers) })
    }

    /// Returns the next number and the acknowledgement for it, unless a new session is needed.
    fn allocate_number(self: &Arc<Self>) -> Option<(Arc<Self>, u64, u64)> {
        let numbers = &mut *self.numbers.lock();
        numbers.is_usable().then(|| {
            let number = numbers.next;
            numbers.next += 1;
            numbers.held.insert(number);
            numbers.announced = numbers.get_lowest_held();
            numbers.last_used = Instant::now();
            (self.clone(), number, numbers.announced)
        })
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
        Self(Arc::new(Signer { cluster, client, key, public_key, session: Mutex::default() }))
    }

    pub fn client_id(&self) -> ClientId {
        self.0.client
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
        let mut current = self.0.session.lock();
        let (session, number, acknowledged) = loop {
            match current.as_ref().and_then(Session::allocate_number) {
                Some(allocation) => break allocation,
                None => *current = Some(Session::open()),
            }
        };
        drop(current);
        let Signer { cluster, client, key, public_key, .. } = &*self.0;
        let id = RequestId { client: *client, session: session.id, number: RequestNumber(number) };
        let acknowledged = RequestNumber(acknowledged);
        let body = RequestBody { id, key: *public_key, acknowledged, command };
        PreparedRequest::new(key.sign(*cluster, body), Some(session))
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
        for _ in 1..SESSION_WINDOW {
            assert_eq!(identity.prepare_request(Bytes::new()).id().session, held.id().session);
        }
        assert!(identity.prepare_request(Bytes::new()).id().session > held.id().session);
    }
}
