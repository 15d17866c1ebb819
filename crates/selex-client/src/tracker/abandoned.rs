//! Retains the keyed requests whose callers got no outcome, so that their repeats can reuse them.
//!
//! Nothing is signed or sent for a retained request. It only holds its number, so replicas retain its reply.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use selex_types::timing::GRACE_PERIOD;

use crate::identity::{CallGuard, ReuseGuard};
use crate::pending::Pending;

const MAX_REQUEST_COUNT: usize = 8192;

/// Oldest first.
#[derive(Default)]
pub(super) struct AbandonedRequests(VecDeque<AbandonedRequest>);

struct AbandonedRequest {
    release_at: Instant,
    _reuse_guard: Arc<ReuseGuard>,
    /// The retention is bounded, so the identity need not leave the session.
    _call_guard: Option<CallGuard>,
}

impl AbandonedRequests {
    /// Ignores a request without an idempotency key.
    pub fn retain_request<S>(&mut self, pending: &Pending<S>, now: Instant) {
        let Some(reuse_guard) = pending.reuse_guard.clone() else { return };
        if self.0.len() == MAX_REQUEST_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(AbandonedRequest {
            // A later repeat is a new request. The session's acknowledgement lags by up to this time.
            release_at: now + GRACE_PERIOD,
            _reuse_guard: reuse_guard,
            _call_guard: pending.request.start_call(),
        });
    }

    /// Returns when to call [`Self::release_expired`].
    pub fn get_release_time(&self) -> Option<Instant> {
        self.0.front().map(|request| request.release_at)
    }

    pub fn release_expired(&mut self, now: Instant) {
        while self.0.pop_front_if(|request| request.release_at <= now).is_some() {}
    }

    pub fn release_all(&mut self) {
        self.0.clear();
    }
}
