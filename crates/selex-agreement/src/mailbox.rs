//! The inputs that wait for the agreement task, bounded per peer.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use selex_types::{ReplicaId, RequestBatch};
use tokio::sync::Notify;

use crate::handle::Command;

/// Bytes of unprocessed frames per peer. Beyond it, the oldest are dropped.
pub const PEER_QUEUE_BYTES: usize = 16 << 20;
/// Bytes of one peer's frames that are processed in one step, so that no peer starves the others.
const PEER_STEP_BYTES: usize = 256 << 10;
/// What a frame counts beyond its length, so that small ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Mailbox {
    state: Mutex<State>,
    wakeup: Notify,
}

#[derive(Default)]
struct State {
    commands: Vec<Command>,
    batches: Vec<RequestBatch>,
    queues: BTreeMap<ReplicaId, PeerQueue>,
    has_work: bool,
    is_waiting_for_work: bool,
    has_backlog: bool,
    is_stopped: bool,
}

pub struct Inputs {
    pub commands: Vec<Command>,
    pub frames: Vec<(ReplicaId, Bytes)>,
    pub has_work: bool,
    pub is_stopped: bool,
}

#[derive(Default)]
struct PeerQueue {
    frames: VecDeque<Bytes>,
    byte_count: usize,
}

impl Mailbox {
    pub fn push_frame(&self, sender: ReplicaId, frame: Bytes) {
        self.state.lock().queues.entry(sender).or_default().push(frame);
        self.wakeup.notify_one();
    }

    /// It wakes no one, since a batch matters only for a later proposal.
    pub fn push_batch(&self, batch: RequestBatch) {
        self.state.lock().batches.push(batch);
    }

    pub fn take_batches(&self) -> Vec<RequestBatch> {
        std::mem::take(&mut self.state.lock().batches)
    }

    pub fn push_command(&self, command: Command) {
        self.state.lock().commands.push(command);
        self.wakeup.notify_one();
    }

    pub fn request_stop(&self) {
        self.state.lock().is_stopped = true;
        self.wakeup.notify_one();
    }

    /// Wakes the task only if it has asked for that.
    pub fn notify_work(&self) {
        let mut state = self.state.lock();
        state.has_work = true;
        if std::mem::take(&mut state.is_waiting_for_work) {
            self.wakeup.notify_one();
        }
    }

    pub fn request_work_wakeup(&self) {
        let mut state = self.state.lock();
        state.is_waiting_for_work = true;
        if state.has_work {
            self.wakeup.notify_one();
        }
    }

    pub async fn wait_for_input(&self) {
        if self.state.lock().has_backlog {
            // The other tasks of the runtime get a turn between steps.
            tokio::task::yield_now().await;
        } else {
            self.wakeup.notified().await;
        }
    }

    pub fn take_inputs(&self) -> Inputs {
        let mut state = self.state.lock();
        let mut frames = Vec::new();
        for (&sender, queue) in &mut state.queues {
            let remaining_bytes = queue.byte_count.saturating_sub(PEER_STEP_BYTES);
            while queue.byte_count > remaining_bytes {
                frames.extend(queue.pop().map(|frame| (sender, frame)));
            }
        }
        state.has_backlog = state.queues.values().any(|queue| queue.byte_count > 0);
        Inputs {
            commands: std::mem::take(&mut state.commands),
            frames,
            has_work: std::mem::take(&mut state.has_work),
            is_stopped: state.is_stopped,
        }
    }
}

impl PeerQueue {
    fn push(&mut self, frame: Bytes) {
        self.byte_count += frame.len() + FRAME_OVERHEAD_BYTES;
        self.frames.push_back(frame);
        while self.byte_count > PEER_QUEUE_BYTES {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<Bytes> {
        let frame = self.frames.pop_front()?;
        self.byte_count -= frame.len() + FRAME_OVERHEAD_BYTES;
        Some(frame)
    }
}
