//! Lengthens the attempts of a request that its link delivers too late.
//!
//! An outage or an overload expires attempts too, but must not lengthen them: a call that ends
//! early has to expire soon. So a renewed attempt is followed by a *probe*: a poll for a deadline long
//! past. A replica that has not pooled the attempt echoes that deadline at once, which measures the
//! round trip including the request's transfer.

use std::time::{Duration, Instant};

use selex_types::{Quorums, ReplicaId, ReplicaSet, Timestamp};

/// Replicas hold back an attempt whose deadline is a minute ahead.
pub(crate) const MAX_LIFETIME: Duration = Duration::from_secs(50);

#[derive(Default)]
pub(crate) struct LinkProbe {
    /// A replica has answered the current attempt in the second half of its lifetime, or later.
    is_due: bool,
    /// Most requests never send one.
    latest: Option<Box<Probe>>,
}

struct Probe {
    /// It counts the request's probes.
    deadline: Timestamp,
    sent_at: Instant,
    /// That of the attempt before the probe.
    lifetime: Duration,
    slow_replicas: ReplicaSet,
    /// What all probes so far have shown that an attempt needs.
    required_lifetime: Duration,
}

impl LinkProbe {
    pub fn record_late_response(&mut self) {
        self.is_due = true;
    }

    /// Returns the deadline to poll for after a new attempt with `lifetime`, if a probe is due.
    pub fn start_probe(&mut self, lifetime: Duration, now: Instant) -> Option<Timestamp> {
        std::mem::take(&mut self.is_due).then(|| {
            let deadline = Timestamp(self.latest.as_ref().map_or(1, |probe| probe.deadline.0 + 1));
            self.latest = Some(Box::new(Probe {
                deadline,
                sent_at: now,
                lifetime,
                slow_replicas: ReplicaSet::EMPTY,
                required_lifetime: self.extend_lifetime(Duration::ZERO),
            }));
            deadline
        })
    }

    /// Doubles the lifetime once f + 1 echoes have taken over half of it. It stays below the
    /// request's age, so that a caller can bound it.
    pub fn record_echo(
        &mut self,
        replica: ReplicaId,
        deadline: Timestamp,
        quorums: Quorums,
        submitted_at: Instant,
        now: Instant,
    ) {
        if let Some(probe) = &mut self.latest
            && probe.deadline == deadline
            && now > probe.sent_at + probe.lifetime / 2
            && probe.slow_replicas.insert(replica)
            && probe.slow_replicas.len() == quorums.weak()
        {
            let lifetime = 2 * probe.lifetime.max(now - probe.sent_at);
            probe.required_lifetime = lifetime.min(now - submitted_at).min(MAX_LIFETIME);
        }
    }

    pub fn extend_lifetime(&self, lifetime: Duration) -> Duration {
        self.latest.as_ref().map_or(lifetime, |probe| probe.required_lifetime.max(lifetime))
    }

    pub fn is_link_slow(&self) -> bool {
        !self.extend_lifetime(Duration::ZERO).is_zero()
    }
}
