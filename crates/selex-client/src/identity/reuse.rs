//! Lets the repeat of a keyed call reuse the unresolved request of an earlier call.
//!
//! A new request for each repeat would be ordered and executed too. That adds load just when answers
//! are late. The same request is ordered at most once, and its reply answers all its calls.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use selex_types::{Command, IdempotencyKey, RequestOptions};

use super::PreparedRequest;

/// An identity's latest unresolved request for each idempotency key.
#[derive(Default)]
pub(super) struct ReuseIndex(Mutex<BTreeMap<IdempotencyKey, Weak<ReuseGuard>>>);

/// Keeps a request in its identity's [`ReuseIndex`], and so its reply unacknowledged.
pub(crate) struct ReuseGuard {
    index: Arc<ReuseIndex>,
    key: IdempotencyKey,
    request: PreparedRequest,
}

impl ReuseIndex {
    pub fn insert_request(
        self: &Arc<Self>,
        key: IdempotencyKey,
        request: PreparedRequest,
    ) -> Arc<ReuseGuard> {
        let guard = Arc::new(ReuseGuard { index: self.clone(), key, request });
        self.0.lock().insert(key, Arc::downgrade(&guard));
        guard
    }

    /// Returns the unresolved request with this `command` and these `options`, which include its key.
    pub fn reuse_request(
        &self,
        command: &Command,
        options: RequestOptions,
    ) -> Option<PreparedRequest> {
        let key = options.idempotency_key?;
        let guard = self.0.lock().get(&key)?.upgrade()?;
        guard.request.try_reuse_for(command, options).then(|| guard.request.clone())
    }
}

impl Drop for ReuseGuard {
    fn drop(&mut self) {
        let mut guards = self.index.0.lock();
        // A later guard may have replaced this one.
        if guards.get(&self.key).is_some_and(|guard| guard.strong_count() == 0) {
            guards.remove(&self.key);
        }
    }
}
