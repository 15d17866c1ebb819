//! Configuration of one replica's agreement.

use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{
    ClusterId, Digest, Height, Membership, Position, ReplicaId, SecretKey, Timestamp,
};

use crate::Error;

#[derive(Clone, Debug)]
pub struct Config {
    pub cluster: ClusterId,
    pub replica: ReplicaId,
    /// The replica follows without voting in an epoch whose membership has another key in its slot.
    pub key: SecretKey,
    /// Holds the log. Created if absent.
    pub directory: PathBuf,
    /// The last block that the application's stable checkpoint covers. Delivery starts after it.
    pub start: BlockId,
    /// The membership in force after `start`, and any later one that is known.
    pub memberships: Vec<Membership>,
    pub timeouts: Timeouts,
}

impl Config {
    pub(crate) fn compute_log_owner(&self) -> Digest {
        crate::log::compute_owner(self.cluster, self.replica, self.key.public_key())
    }

    pub(crate) fn validate(&self) -> Result<(), Error> {
        let Timeouts { view, max_view, .. } = self.timeouts;
        if view < Duration::from_millis(1) || max_view < view {
            let reason = format!("view timeout {view:?} is not within 1ms..={max_view:?}");
            return Err(Error::InvalidConfig(reason));
        }
        if self.memberships.iter().any(|membership| membership.get_member(self.replica).is_none()) {
            let reason = format!("the membership has no slot {}", self.replica);
            return Err(Error::InvalidConfig(reason));
        }
        Ok(())
    }
}

/// Names a block. At height 0, any digest and time that all replicas share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    pub height: Height,
    pub digest: Digest,
    pub time: Timestamp,
}

impl From<Position> for BlockId {
    fn from(position: Position) -> Self {
        Self { height: position.height, digest: position.block_digest, time: position.time }
    }
}

/// Local timing policy. Only liveness depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// How long a view may last beyond the block interval, before any backoff.
    pub view: Duration,
    /// How long a busy leader may send nothing, beyond the duration of a typical view.
    pub silent_leader: Duration,
    /// The limit of the view timeout's backoff, unless votes are measured to need more.
    pub max_view: Duration,
    /// The time between the empty blocks of an idle cluster.
    pub idle_block_interval: Duration,
    /// A replica is skipped as a leader if its votes, or the views that it leads, take this much
    /// longer than twice the median of the replicas.
    pub slow_leader: Duration,
    /// How long ordering must make no progress before a restarted replica votes in the view that it found.
    pub rejoin: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            view: Duration::from_millis(80),
            silent_leader: Duration::from_millis(20),
            max_view: Duration::from_secs(2),
            idle_block_interval: Duration::from_millis(200),
            slow_leader: Duration::from_millis(8),
            rejoin: Duration::from_secs(1),
        }
    }
}
