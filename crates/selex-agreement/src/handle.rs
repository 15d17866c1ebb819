//! The caller's side of a running agreement task.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selex_types::{
    ActivityRecorder, Height, Membership, ReplicaId, ReplicaSet, RequestBatch, Timestamp,
};
use tokio::sync::watch;

use crate::mailbox::Mailbox;
use crate::{BlockClockReading, BlockId};

/// Feeds and controls agreement. No method blocks.
#[derive(Clone)]
pub struct Handle {
    mailbox: Arc<Mailbox>,
    status: watch::Receiver<Status>,
    activities: ActivityRecorder,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The restart rule is satisfied, and this replica has every final block that it knows of.
    pub is_voting: bool,
    pub epoch: u64,
    pub view: u64,
    pub leader: Option<ReplicaId>,
    /// The highest block known to be final. It may not be delivered yet.
    pub finalized_height: Height,
    /// No peer has supplied a block that delivery needs: only [`Handle::skip_to`] can help.
    pub needs_checkpoint: bool,
    /// The replicas that are skipped as leaders.
    pub skipped_leaders: ReplicaSet,
    /// The peers that have recently voted for a proposal.
    pub voters: ReplicaSet,
    /// Absent until this replica has read the clocks of a quorum.
    pub block_clock: Option<BlockClockReading>,
    /// Frames that were malformed, invalid or over their sender's rate limit.
    pub rejected_frame_count: u64,
    /// The view timeout, with its backoff.
    pub view_timeout: Duration,
    /// The time from a proposal to its delivery, as the logs and links of a quorum currently permit.
    pub ordering_delay: Duration,
    /// The links to a quorum hold no frame that this replica sent before this block time.
    pub acknowledged_time: Timestamp,
    /// Views that this replica timed out since it started.
    pub timeout_count: u64,
    /// Proposals that this replica has rebuilt from batches, and those for which it lacked one.
    pub expanded_count: u64,
    pub missed_count: u64,
    /// Durable writes of the log since this replica started.
    pub sync_count: u64,
    /// The size of those writes.
    pub written_bytes: u64,
}

/// The calls of a [`Handle`], which describes each.
pub enum Command {
    Acknowledge(Height),
    Prune(Height),
    SkipTo(BlockId, Vec<Membership>),
    ScheduleMembership(Membership),
    SetBlockInterval(Duration),
    SetAvoidedLeaders(ReplicaSet),
    SetQuorumDelay(Duration),
    SetDraining(bool),
    SetEquivocating(bool),
    StartLogSegment,
}

impl Handle {
    pub(crate) fn new(
        mailbox: Arc<Mailbox>,
        status: watch::Receiver<Status>,
        activities: ActivityRecorder,
    ) -> Self {
        Self { mailbox, status, activities }
    }

    /// Accepts a message that `sender` passed to its [`Network`](crate::Network).
    pub fn receive_message(&self, sender: ReplicaId, message: Bytes) {
        self.mailbox.push_frame(sender, message);
    }

    /// Stores a batch that its entry replica has sent to all, so that proposals can refer to it. The
    /// caller limits their rate.
    pub fn add_batch(&self, batch: RequestBatch) {
        self.mailbox.push_batch(batch);
    }

    /// Reports that [`Application::propose`](crate::Application::propose) may now have a payload.
    /// Call it on every replica, not only on the leader. It is cheap enough for every request.
    pub fn notify_work(&self) {
        self.mailbox.notify_work();
    }

    /// Reports that the blocks up to `height` are applied. This replica proposes and votes at most
    /// `MEMBERSHIP_ACTIVATION_DELAY` blocks past it.
    pub fn acknowledge_blocks(&self, height: Height) {
        self.mailbox.push_command(Command::Acknowledge(height));
    }

    /// Discards the blocks up to `height`, which a stable checkpoint on the local disk covers.
    pub fn prune_blocks(&self, height: Height) {
        self.mailbox.push_command(Command::Prune(height));
    }

    /// Continues delivery after `block`, the end of a certified checkpoint, and acknowledges it.
    /// `memberships` is as in [`Config`](crate::Config).
    ///
    /// The call takes effect asynchronously: the application must ignore a delivered block that
    /// the checkpoint covers. No block is delivered twice.
    pub fn skip_to(&self, block: BlockId, memberships: Vec<Membership>) {
        self.mailbox.push_command(Command::SkipTo(block, memberships));
    }

    /// Schedules the next membership. Call it before acknowledging the block at
    /// `first_height - MEMBERSHIP_ACTIVATION_DELAY`.
    pub fn schedule_membership(&self, membership: Membership) {
        self.mailbox.push_command(Command::ScheduleMembership(membership));
    }

    /// Sets the minimum time between blocks. It is initially 4 ms.
    pub fn set_block_interval(&self, interval: Duration) {
        self.mailbox.push_command(Command::SetBlockInterval(interval));
    }

    /// Asks that `replicas` be skipped as leaders, as they are once f + 1 replicas ask.
    pub fn set_avoided_leaders(&self, replicas: ReplicaSet) {
        self.mailbox.push_command(Command::SetAvoidedLeaders(replicas));
    }

    /// While `is_draining` holds, this replica votes, but asks its peers to skip its terms.
    pub fn set_draining(&self, is_draining: bool) {
        self.mailbox.push_command(Command::SetDraining(is_draining));
    }

    /// Reports the ordering delay of the slowest replica that a quorum needs. It only affects how long
    /// a peer stays in [`Status::voters`].
    pub fn set_quorum_delay(&self, delay: Duration) {
        self.mailbox.push_command(Command::SetQuorumDelay(delay));
    }

    /// Fault injection: sends conflicting proposals and votes to different peers.
    pub fn set_equivocating(&self, is_equivocating: bool) {
        self.mailbox.push_command(Command::SetEquivocating(is_equivocating));
    }

    /// Writes the vote state to a new segment of the log, after damage to an earlier one.
    pub fn start_log_segment(&self) {
        self.mailbox.push_command(Command::StartLogSegment);
    }

    /// Ends the agreement task.
    pub fn stop(&self) {
        self.mailbox.request_stop();
    }

    /// Returns the durations of agreement's syncs and steps.
    pub fn get_activities(&self) -> &ActivityRecorder {
        &self.activities
    }

    pub fn get_status(&self) -> Status {
        *self.status.borrow()
    }
}
