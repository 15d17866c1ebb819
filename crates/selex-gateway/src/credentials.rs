//! The gateway's key, which follows its file.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use selex_client::{ChangeFeed, Client, Identity, KeyProbe};
use selex_types::PublicKey;
use selex_types::timing::{GRACE_PERIOD, REFRESH_INTERVAL};
use tokio::sync::watch;

/// One key, and the connections that are authenticated with it. Most gateways never need those.
pub(crate) struct Credentials {
    client: Client,
    pub identity: Identity,
    feed: OnceLock<ChangeFeed>,
    probe: OnceLock<KeyProbe>,
}

impl Credentials {
    fn new(client: Client, identity: Identity) -> Arc<Self> {
        // A caller may disconnect long before its timeout, and must not leave its request queued.
        identity.shorten_attempts();
        Arc::new(Self { client, identity, feed: OnceLock::new(), probe: OnceLock::new() })
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.identity.get_public_key()
    }

    pub fn get_feed(&self) -> &ChangeFeed {
        self.feed.get_or_init(|| ChangeFeed::connect(&self.client, &self.identity))
    }

    /// See [`KeyProbe::check_key`].
    pub async fn check_key(&self) -> Option<bool> {
        let probe = self.probe.get_or_init(|| KeyProbe::connect(&self.client, &self.identity));
        probe.check_key(REFRESH_INTERVAL).await
    }
}

/// The key with which a new call is signed. A call keeps the one that it has started with.
#[derive(Clone)]
pub(crate) struct CurrentKey(watch::Receiver<Arc<Credentials>>);

impl CurrentKey {
    /// Starts with `identity`, and adopts each later key in `path` once the cluster accepts it. No call
    /// lasts longer than `call_timeout`.
    pub fn follow_file(
        client: Client,
        identity: Identity,
        path: PathBuf,
        call_timeout: Duration,
    ) -> Self {
        let (sender, receiver) = watch::channel(Credentials::new(client, identity));
        tokio::spawn(Reloader { path, call_timeout, sender, candidate: None }.reload_forever());
        Self(receiver)
    }

    pub fn get_credentials(&self) -> Arc<Credentials> {
        self.0.borrow().clone()
    }

    pub fn get_identity(&self) -> Identity {
        self.0.borrow().identity.clone()
    }

    /// Frees the reply quota that the key's last calls use.
    pub async fn close_sessions(self) {
        let credentials = self.get_credentials();
        credentials.client.close_sessions(&credentials.identity, GRACE_PERIOD).await;
    }
}

struct Reloader {
    path: PathBuf,
    call_timeout: Duration,
    sender: watch::Sender<Arc<Credentials>>,
    /// The file's key while the cluster has not accepted it. It keeps its connections between checks.
    candidate: Option<Arc<Credentials>>,
}

impl Reloader {
    /// It compares the contents, since a mounted secret changes by the rename of a parent directory.
    async fn reload_forever(mut self) {
        let mut logged_error = None;
        while !self.sender.is_closed() {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            let error = self.reload_key().await.err();
            if let Some(cause) = error.as_ref().filter(|_| error != logged_error) {
                let key = self.sender.borrow().get_public_key();
                tracing::warn!(%key, "keeping the current key: {cause}");
            }
            logged_error = error;
        }
    }

    async fn reload_key(&mut self) -> Result<(), String> {
        let (current, previous_candidate) = (self.sender.borrow().clone(), self.candidate.take());
        let (client, path) = (current.client.clone(), self.path.clone());
        let identity = tokio::task::spawn_blocking(move || client.load_identity(&path)).await;
        let identity = identity.map_err(|it| it.to_string())?.map_err(|it| it.to_string())?;
        let (path, key) = (self.path.display(), identity.get_public_key());
        let (expected, actual) = (current.identity.client_id(), identity.client_id());
        if actual != expected {
            return Err(format!(
                "{path} is for client {actual}; expected {expected}, or a restart of the gateway"
            ));
        }
        if key == current.get_public_key() {
            return Ok(());
        }
        let candidate = (previous_candidate.filter(|it| it.get_public_key() == key))
            .unwrap_or_else(|| Credentials::new(current.client.clone(), identity));
        if candidate.check_key().await != Some(true) {
            self.candidate = Some(candidate);
            return Err(format!(
                "the cluster has not accepted the key {key} of {path}; register it with `client add-key`"
            ));
        }
        self.sender.send_replace(candidate);
        let (timeout, former_key) = (self.call_timeout, current.get_public_key());
        tracing::info!(%key, %former_key, "reloaded the key; calls with the former one end within {timeout:?}");
        tokio::spawn(async move {
            tokio::time::sleep(timeout).await;
            current.client.close_sessions(&current.identity, timeout).await;
        });
        Ok(())
    }
}
