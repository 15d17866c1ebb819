//! A client's key, and the session in which it signs requests.

mod request;
mod reuse;
mod sends;
mod session;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use aws_lc_rs::signature::Ed25519KeyPair;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use selex_types::{
    AdminCommand, ClientId, ClusterId, Command, RequestNumber, RequestOptions, SecretKey,
};

use self::request::Contents;
pub use self::request::PreparedRequest;
pub(crate) use self::request::{Attempt, MAX_ATTEMPT_LIFETIME, SHORT_ATTEMPT_LIFETIME};
pub(crate) use self::reuse::ReuseGuard;
use self::reuse::ReuseIndex;
pub use self::session::CallGuard;
use self::session::{Session, Signer};
use crate::random::create_generator;

/// A registered client with its key. Clones share one session.
#[derive(Clone)]
pub struct Identity {
    signer: Arc<Signer>,
    /// For connections that need this client's authentication.
    secret_key: Arc<SecretKey>,
    sessions: Arc<Mutex<Sessions>>,
    reuse_index: Arc<ReuseIndex>,
}

struct Sessions {
    current: Option<Arc<Session>>,
    /// Earlier sessions, whose last replies no request has acknowledged.
    retired: VecDeque<Arc<Session>>,
    /// The same client in the cluster to which one of its requests has last moved.
    counterpart: Option<Identity>,
    /// Draws each session's first number.
    random: StdRng,
}

impl Sessions {
    fn allocate_number(
        &mut self,
        signer: &Arc<Signer>,
        now: Instant,
    ) -> (Arc<Session>, RequestNumber) {
        // One last request acknowledges a retired session's replies, which frees their quota.
        if let Some(session) = self.retired.pop_front() {
            if session.has_held_numbers() {
                self.retired.push_back(session);
            } else if let Some(number) = session.allocate_number(now) {
                return (session, number);
            }
        }
        loop {
            if let Some(session) = &self.current
                && let Some(number) = session.allocate_number(now)
            {
                return (session.clone(), number);
            }
            let session = Session::open(signer.clone(), self.random.random::<u64>() >> 2, now);
            self.retired.extend(self.current.replace(session));
        }
    }
}

impl Identity {
    /// Returns the identity of `client`, whose requests are signed with `key` and valid only in
    /// `cluster`.
    pub fn new(cluster: ClusterId, client: ClientId, key: SecretKey) -> Self {
        // The random start separates containers, and the process identifier forks. The odd stride
        // gives the identities of one process different tags too.
        static NEXT_TAG: LazyLock<AtomicU64> =
            LazyLock::new(|| AtomicU64::new(create_generator().random::<u32>().into()));
        let tag = u64::from(std::process::id()) + NEXT_TAG.fetch_add(389, Ordering::Relaxed);
        Self::with_random(cluster, client, key, tag, create_generator())
    }

    /// Returns an identity whose sessions and numbers follow from `seed`, for simulations.
    pub fn with_seed(cluster: ClusterId, client: ClientId, key: SecretKey, seed: u64) -> Self {
        Self::with_random(cluster, client, key, seed, StdRng::seed_from_u64(seed))
    }

    fn with_random(
        cluster: ClusterId,
        client: ClientId,
        key: SecretKey,
        tag: u64,
        random: StdRng,
    ) -> Self {
        let public_key = key.public_key();
        let secret_key = Arc::new(key);
        let key = Ed25519KeyPair::from_seed_unchecked(&secret_key.to_seed())
            .expect("any 32 bytes are an Ed25519 seed");
        let (next_tick, is_key_accepted, is_shedding) = Default::default();
        let signer = Signer {
            cluster,
            client,
            key,
            public_key,
            tag,
            next_tick,
            is_key_accepted,
            is_shedding,
            max_attempt_lifetime: Mutex::new(MAX_ATTEMPT_LIFETIME),
        };
        let sessions =
            Sessions { current: None, retired: VecDeque::new(), counterpart: None, random };
        Self {
            signer: Arc::new(signer),
            secret_key,
            sessions: Arc::new(Mutex::new(sessions)),
            reuse_index: Arc::default(),
        }
    }

    /// Returns the public half of the key with which requests are signed.
    pub fn get_public_key(&self) -> selex_types::PublicKey {
        self.signer.public_key
    }

    /// Makes the requests of all clones expire within 1 s, instead of 10 s, once their call is
    /// dropped. A call that takes longer signs its request again twice a second. Only if a request needs
    /// over 0.5 s to reach the replicas and return, or a block over 1 s to become final,
    /// it may last as long again as its call has.
    pub fn shorten_attempts(&self) {
        *self.signer.max_attempt_lifetime.lock() = SHORT_ATTEMPT_LIFETIME;
    }

    /// Returns the identity with the same client and key in another `cluster`.
    fn get_counterpart(&self, cluster: ClusterId) -> Self {
        let counterpart = &mut self.sessions.lock().counterpart;
        counterpart.take_if(|identity| identity.signer.cluster != cluster);
        let identity =
            counterpart.get_or_insert_with(|| Self::new(cluster, self.client_id(), self.get_key()));
        *identity.signer.max_attempt_lifetime.lock() = *self.signer.max_attempt_lifetime.lock();
        identity.clone()
    }

    /// Returns the key that signs its requests.
    pub fn get_key(&self) -> SecretKey {
        SecretKey::clone(&self.secret_key)
    }

    /// Returns the client's identifier in the cluster's registry.
    pub fn client_id(&self) -> ClientId {
        self.signer.client
    }

    /// Numbers a request for the service. It is signed when it is sent.
    pub fn prepare_request(&self, payload: Bytes) -> PreparedRequest {
        self.prepare_request_with(payload, RequestOptions::default())
    }

    /// Numbers a request for the service that has an idempotency key or a low priority.
    pub fn prepare_request_with(&self, payload: Bytes, options: RequestOptions) -> PreparedRequest {
        self.prepare_command(Command::Service(payload), options, Instant::now())
    }

    /// Does what [`Self::prepare_command`] does, but may return a request with the same idempotency key,
    /// payload and priority that is in progress, or whose call ended without an outcome in the last 2 s.
    ///
    /// `payload` must be a write. The cluster may ignore a read's key, so a reused read could be stale.
    pub fn prepare_write(
        &self,
        payload: Bytes,
        options: RequestOptions,
        now: Instant,
    ) -> PreparedRequest {
        let command = Command::Service(payload);
        (self.reuse_index.reuse_request(&command, options))
            .unwrap_or_else(|| self.prepare_command(command, options, now))
    }

    /// Numbers an administrative command.
    pub fn prepare_admin_request(&self, command: AdminCommand) -> PreparedRequest {
        let command = Command::Admin(Box::new(command));
        self.prepare_command(command, RequestOptions::default(), Instant::now())
    }

    /// Ends all sessions, and numbers an acknowledgement for each that retains several unneeded replies.
    /// Later requests open a new session. [`crate::Client::close_sessions`] also sends these.
    pub fn close_sessions(&self, now: Instant) -> Vec<PreparedRequest> {
        let sessions = {
            let Sessions { current, retired, .. } = &mut *self.sessions.lock();
            retired.extend(current.take());
            let is_drained = |session: &Arc<Session>| !session.has_held_numbers();
            let (drained, held) = retired.drain(..).partition(is_drained);
            *retired = held;
            drained
        };
        self.prepare_acknowledgements(sessions.into(), now)
    }

    fn prepare_acknowledgements(
        &self,
        sessions: Vec<Arc<Session>>,
        now: Instant,
    ) -> Vec<PreparedRequest> {
        let prepare = |session: Arc<Session>| {
            let number = session.allocate_acknowledgement(now)?;
            let (options, command) = (RequestOptions::default(), Command::Acknowledge);
            let identity = self.clone();
            Some(PreparedRequest::new(Contents { identity, session, number, options, command }))
        };
        sessions.into_iter().filter_map(prepare).collect()
    }

    /// Numbers any command, on the caller's own clock.
    pub fn prepare_command(
        &self,
        command: Command,
        options: RequestOptions,
        now: Instant,
    ) -> PreparedRequest {
        let (session, number) = self.sessions.lock().allocate_number(&self.signer, now);
        PreparedRequest::new(Contents { identity: self.clone(), session, number, options, command })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selex_types::limits::SESSION_WINDOW;
    use selex_types::{RequestBody, Timestamp};

    use super::*;

    fn create_identity() -> Identity {
        Identity::new(ClusterId([0; 16]), ClientId(1), SecretKey::generate())
    }

    fn sign_body(request: &PreparedRequest) -> RequestBody {
        request.sign_attempt(Timestamp(1 << 40), Duration::from_secs(1));
        request.get_attempt().unwrap().body
    }

    #[test]
    fn held_request_holds_back_the_acknowledgement() {
        let identity = create_identity();
        let get_acknowledged = || sign_body(&identity.prepare_request(Bytes::new())).acknowledged;
        let held = identity.prepare_request(Bytes::new());
        let first = sign_body(&held).id.number;
        assert_eq!([get_acknowledged(), get_acknowledged()], [first, first]);
        drop(held);
        assert_eq!(get_acknowledged().0, first.0 + 3);
    }

    #[test]
    fn blocked_session_is_left_and_acknowledged_once_its_request_is_dropped() {
        let (identity, mut now) = (create_identity(), Instant::now());
        let held = identity.prepare_request(Bytes::new());
        let session = sign_body(&held).id.session;
        let mut sign_next_body = || {
            now += Duration::from_millis(1);
            let command = Command::Service(Bytes::new());
            sign_body(&identity.prepare_command(command, RequestOptions::default(), now))
        };
        let retained_count = (0..2000).filter(|_| sign_next_body().id.session == session).count();
        assert!(retained_count < 1000, "{retained_count}");
        drop(held);
        let [first, second] = [(); 2].map(|()| sign_next_body());
        assert_eq!((first.id.session, first.acknowledged), (session, first.id.number));
        assert_ne!(second.id.session, session);
    }

    #[test]
    fn call_in_progress_does_not_block_its_session() {
        let (identity, now) = (create_identity(), Instant::now());
        let held = identity.prepare_request(Bytes::new());
        let (session, _guard) = (sign_body(&held).id.session, held.start_call());
        for delay in (0..1000).map(Duration::from_millis) {
            let command = Command::Service(Bytes::new());
            let request = identity.prepare_command(command, RequestOptions::default(), now + delay);
            assert_eq!(sign_body(&request).id.session, session);
        }
    }

    #[test]
    fn full_window_opens_a_new_session() {
        let identity = create_identity();
        let get_next_session = || sign_body(&identity.prepare_request(Bytes::new())).id.session;
        let held = identity.prepare_request(Bytes::new());
        (2..SESSION_WINDOW).for_each(|_| drop(identity.prepare_request(Bytes::new())));
        assert_eq!(get_next_session(), sign_body(&held).id.session);
        assert!(get_next_session() > sign_body(&held).id.session);
    }
}
