//! Which faults a process shows at the moment.

use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use selex_types::ReplicaSet;
use serde::{Deserialize, Serialize};

/// How long a slow replica delays each message.
pub const SLOW_MESSAGE_DELAY: Duration = Duration::from_millis(20);
/// How many times longer a slow replica's executions take.
pub const SLOW_EXECUTION_FACTOR: u32 = 5;
/// How long a slow relay delays a reply.
pub const SLOW_RELAY_DELAY: Duration = Duration::from_millis(100);
/// The most that the object store of a slow disk writes.
pub const SLOW_DISK_BYTES_PER_SECOND: f64 = 5e6;
/// How much longer each sync of that store takes.
pub const SLOW_DISK_SYNC_DELAY: Duration = Duration::from_millis(200);

/// The limit on the sites of a workload.
pub const MAX_SITE_COUNT: usize = 8;

/// A set of faults. The default is a correct replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Nothing is sent to these replicas or accepted from them.
    pub unreachable: ReplicaSet,
    /// Applies [`SLOW_EXECUTION_FACTOR`] and [`SLOW_MESSAGE_DELAY`].
    pub slow: bool,
    /// Replies, receipts and checkpoint votes are wrong, identically on all such replicas.
    pub wrong_result: bool,
    /// Receipts are right, but replies and their authenticators are wrong. No peer can detect that.
    pub wrong_reply: bool,
    /// Object bytes and state-sync data served to peers are wrong, or trickle.
    pub wrong_object: bool,
    /// Withholds a changing mix of replies, receipts, objects and checkpoint votes from a changing
    /// subset of peers, and votes in agreement as usual.
    pub withhold: bool,
    /// Sends conflicting proposals, votes, receipts and replies to different peers.
    pub equivocate: bool,
    /// Delays each reply that it relays by [`SLOW_RELAY_DELAY`].
    pub slow_relay: bool,
    /// Applies [`SLOW_DISK_BYTES_PER_SECOND`] and [`SLOW_DISK_SYNC_DELAY`].
    pub slow_disk: bool,
    /// The delay of each message to the replicas of a site, in microseconds.
    pub site_delays_us: [(ReplicaSet, u32); MAX_SITE_COUNT],
    /// The delay of each message to a client, in microseconds.
    pub client_delay_us: u32,
}

impl Faults {
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }
}

/// The faults of one process, shared by its threads. The default switch is disabled.
#[derive(Clone, Debug, Default)]
pub struct FaultSwitch {
    faults: Option<Arc<RwLock<Faults>>>,
    has_sleeping_executions: bool,
}

impl FaultSwitch {
    pub fn new(is_enabled: bool) -> Self {
        Self { faults: is_enabled.then(Arc::default), has_sleeping_executions: false }
    }

    /// Makes executions sleep for the rest of their declared cost, unless the switch is disabled.
    /// Workers on few cores then load a coordinator as those of a large cluster do. It only slows a
    /// real service, so turn it on for measurements alone. See journal/measuring-on-many-machines.md.
    pub fn with_sleeping_executions(self, is_requested: bool) -> Self {
        Self { has_sleeping_executions: is_requested && self.is_enabled(), ..self }
    }

    pub fn has_sleeping_executions(&self) -> bool {
        self.has_sleeping_executions
    }

    pub fn is_enabled(&self) -> bool {
        self.faults.is_some()
    }

    pub fn get_faults(&self) -> Faults {
        let Some(faults) = &self.faults else { return Faults::default() };
        *faults.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Has no effect on a disabled switch.
    pub fn set_faults(&self, faults: Faults) {
        if let Some(current) = &self.faults {
            *current.write().unwrap_or_else(PoisonError::into_inner) = faults;
        }
    }
}
