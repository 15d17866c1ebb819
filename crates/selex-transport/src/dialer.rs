//! The attempts of a link to connect.

use std::time::Duration;

use selex_types::{Backoff, PublicKey};
use tokio::time::Instant;

use crate::{Connection, Endpoint, Purpose, TransportError};

const MIN_BACKOFF: Duration = Duration::from_millis(10);
pub(crate) const MAX_BACKOFF: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(crate) struct Dialer {
    endpoint: Endpoint,
    address: String,
    key: PublicKey,
    purpose: Purpose,
    backoff: Backoff,
    attempt_ended_at: Option<Instant>,
}

impl Dialer {
    pub fn new(endpoint: &Endpoint, address: &str, key: PublicKey, purpose: Purpose) -> Self {
        Self {
            endpoint: endpoint.clone(),
            address: address.to_owned(),
            key,
            purpose,
            backoff: Backoff::new(MIN_BACKOFF, MAX_BACKOFF),
            attempt_ended_at: None,
        }
    }

    /// Makes the next attempt, after a backoff. Call it when the previous one, or its connection, fails.
    pub async fn connect(&mut self) -> Result<Connection, TransportError> {
        if let Some(ended_at) = self.attempt_ended_at {
            if ended_at.elapsed() > MAX_BACKOFF {
                self.backoff.reset();
            }
            tokio::time::sleep(self.backoff.record_failure()).await;
        }
        let result = self.endpoint.connect(&self.address, self.key, self.purpose).await;
        self.attempt_ended_at = Some(Instant::now());
        result
    }
}
