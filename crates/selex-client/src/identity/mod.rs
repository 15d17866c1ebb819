//! A client's key, and the session in which it signs requests.

mod request;
mod session;

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use bytes::Bytes;
use parking_lot::Mutex;
use selex_types::{AdminCommand, ClientId, ClusterId, Command, SecretKey};

pub use self::request::PreparedRequest;
use self::session::{Session, Signer};

/// A registered client with its key. Clones share one session.
#[derive(Clone)]
pub struct Identity {
    signer: Arc<Signer>,
    session: Arc<Mutex<Option<Arc<Session>>>>,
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

#[cfg(test)]
mod tests {
    use super::session::MAX_NUMBER_SPAN;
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
