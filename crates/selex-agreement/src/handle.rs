//! The caller's side of a running agreement task.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use selex_types::{Height, Membership, ReplicaId, ReplicaSet};
use tokio::sync::{Notify, watch};

use crate::BlockId;

/// Bytes of unprocessed messages per peer. Beyond it, the oldest are dropped.
const PEER_QUEUE_BYTES: usize = 16 << 20;
/// What a queued message counts beyond its length, so that small ones are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 4 << 10;

/// Feeds and controls agreement. No method blocks.
#[derive(Clone)]
pub struct Handle {
    mailbox: Arc<Mailbox>,
    status: watch::Receiver<Status>,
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
    /// The view timeout, with its backoff.
    pub view_timeout: Duration,
    /// Views that this replica timed out since it started.
    pub timeout_count: u64,
    /// Durable writes of the log since this replica started.
    pub sync_count: u64,
}

pub(crate) enum Command {
    Acknowledge(Height),
    Prune(Height),
    SkipTo(BlockId, Vec<Membership>),
    ScheduleMembership(Membership),
    SetBlockInterval(Duration),
    SetAvoidedLeaders(ReplicaSet),
    SetEquivocating(bool),
    Stop,
}

impl Handle {
    pub(crate) fn new(mailbox: Arc<Mailbox>, status: watch::Receiver<Status>) -> Self {
        Self { mailbox, status }
    }

    /// Accepts a message that `sender` passed to its [`Network`](crate::Network).
    pub fn receive(&self, sender: ReplicaId, message: Bytes) {
        self.mailbox.lock().queues.entry(sender).or_default().push(message);
        self.mailbox.wakeup.notify_one();
    }

    /// Reports that [`Application::propose`](crate::Application::propose) may now have a payload.
    /// Call it on every replica, not only on the leader. It is cheap enough for every request.
    pub fn notify_work(&self) {
        let was_notified = std::mem::replace(&mut self.mailbox.lock().has_work, true);
        if !was_notified {
            self.mailbox.wakeup.notify_one();
        }
    }

    /// Reports that the blocks up to `height` are applied. This replica proposes and votes at most
    /// `MEMBERSHIP_ACTIVATION_DELAY` blocks past it.
    pub fn acknowledge(&self, height: Height) {
        self.submit(Command::Acknowledge(height));
    }

    /// Discards the blocks up to `height`, which a stable checkpoint on the local disk covers.
    pub fn prune(&self, height: Height) {
        self.submit(Command::Prune(height));
    }

    /// Continues delivery after `block`, the end of a certified checkpoint, and acknowledges it.
    /// `memberships` is as in [`Config`](crate::Config).
    ///
    /// The call takes effect asynchronously: the application must ignore a delivered block that
    /// the checkpoint covers. No block is delivered twice.
    pub fn skip_to(&self, block: BlockId, memberships: Vec<Membership>) {
        self.submit(Command::SkipTo(block, memberships));
    }

    /// Schedules the next membership. Call it before acknowledging the block at
    /// `first_height - MEMBERSHIP_ACTIVATION_DELAY`.
    pub fn schedule_membership(&self, membership: Membership) {
        self.submit(Command::ScheduleMembership(membership));
    }

    /// Sets the minimum time between blocks. It is initially 4 ms.
    pub fn set_block_interval(&self, interval: Duration) {
        self.submit(Command::SetBlockInterval(interval));
    }

    /// Asks that `replicas` be skipped as leaders, as they are once f + 1 replicas ask.
    pub fn set_avoided_leaders(&self, replicas: ReplicaSet) {
        self.submit(Command::SetAvoidedLeaders(replicas));
    }

    /// Fault injection: sends conflicting proposals and votes to different peers.
    pub fn set_equivocating(&self, is_equivocating: bool) {
        self.submit(Command::SetEquivocating(is_equivocating));
    }

    /// Ends the agreement task.
    pub fn stop(&self) {
        self.submit(Command::Stop);
    }

    pub fn get_status(&self) -> Status {
        *self.status.borrow()
    }

    fn submit(&self, command: Command) {
        self.mailbox.lock().commands.push(command);
        self.mailbox.wakeup.notify_one();
    }
}

/// The inputs that wait for the agreement task.
#[derive(Default)]
pub(crate) struct Mailbox {
    inputs: Mutex<Inputs>,
    pub wakeup: Notify,
}

#[derive(Default)]
pub(crate) struct Inputs {
    pub commands: Vec<Command>,
    pub queues: BTreeMap<ReplicaId, PeerQueue>,
    pub has_work: bool,
}

#[derive(Default)]
pub(crate) struct PeerQueue {
    messages: VecDeque<Bytes>,
    byte_count: usize,
}

impl Mailbox {
    pub fn lock(&self) -> MutexGuard<'_, Inputs> {
        self.inputs.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl PeerQueue {
    fn push(&mut self, message: Bytes) {
        self.byte_count += message.len() + MESSAGE_OVERHEAD_BYTES;
        self.messages.push_back(message);
        while self.byte_count > PEER_QUEUE_BYTES {
            self.pop();
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        let message = self.messages.pop_front()?;
        self.byte_count -= message.len() + MESSAGE_OVERHEAD_BYTES;
        Some(message)
    }
}
