//! The byte-bounded queue between senders and a connection's writer. It decides when to write.
//!
//! A write costs far more than a frame: a system call, a packet, its acknowledgement and a wake-up.
//! So a busy connection collects frames for a short time, while any other has no delay.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use selex_types::timing::GRACE_PERIOD;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::frame::MAX_SEGMENT_BYTES;
use crate::{SendError, TransportError};

/// After a burst, short writes are limited to one per interval (journal/write-pacing.md).
pub(crate) const WRITE_INTERVAL: Duration = Duration::from_millis(3);
pub(crate) const WRITE_BURST: Duration = WRITE_INTERVAL.saturating_mul(16);
/// This many bytes are written without delay.
pub(crate) const FULL_WRITE_BYTES: usize = 64 << 10;
const DEFERRAL_TIMEOUT: Duration = Duration::from_millis(10);
/// The memory that a queued frame takes besides its bytes.
const FRAME_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Leaves when the sending task yields, in one write with all that was queued until then.
    Urgent,
    /// The same, but it waits for up to 3 ms on a connection with over 333 writes per second.
    Immediate,
    /// Leaves with the next write, on [`FrameSender::flush`], or after about 10 ms. It
    /// keeps its order among urgent and immediate frames.
    Deferred,
    /// Leaves in fragments, between which the other frames pass.
    Bulk,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Overflow {
    Close,
    DropOldest,
}

/// Queues frames without blocking. Clones share the queue.
#[derive(Clone)]
pub struct FrameSender(Arc<SenderGuard>);

struct SenderGuard(Arc<Queue>);

impl Drop for SenderGuard {
    fn drop(&mut self) {
        self.0.update_and_wake(|state| {
            state.has_senders = false;
            state.schedule_write(Instant::now());
            true
        });
    }
}

impl FrameSender {
    pub(crate) fn new(limit: usize, overflow: Overflow) -> Self {
        let state = Mutex::new(State::new());
        let limit = limit.min(MAX_SEGMENT_BYTES);
        let queue = Queue { state, limit, overflow, drained: Notify::new(), closed: Notify::new() };
        Self(Arc::new(SenderGuard(Arc::new(queue))))
    }

    pub(crate) fn get_queue(&self) -> Arc<Queue> {
        self.0.0.clone()
    }

    /// Queues `frame`. If the queue is full, a lossy link drops its oldest frames, and a reliable
    /// connection closes.
    pub fn send(&self, frame: Bytes, priority: Priority) -> Result<(), SendError> {
        self.0.0.push_frame(frame, priority)
    }

    /// Makes the deferred frames immediate.
    pub fn flush(&self) {
        self.0.0.update_and_wake(|state| {
            !state.ordinary.frames.is_empty() && state.schedule_write(state.paced_write_at)
        });
    }

    /// Returns the bytes that wait in the queues, or for the socket to take them.
    pub fn get_queued_bytes(&self) -> usize {
        let state = self.0.0.state.lock();
        state.count_lane_bytes() + state.batch_bytes
    }

    pub fn is_closed(&self) -> bool {
        self.0.0.state.lock().is_closed
    }

    /// Waits until the queues are at most half full, or closed. A caller that waits before each
    /// frame of less than half the limit never overflows them.
    pub async fn wait_for_capacity(&self) {
        let queue = &self.0.0;
        loop {
            let drained = queue.drained.notified();
            if queue.state.lock().count_lane_bytes() <= queue.limit / 2 {
                return;
            }
            drained.await;
        }
    }
}

pub(crate) struct Queue {
    state: Mutex<State>,
    limit: usize,
    overflow: Overflow,
    drained: Notify,
    closed: Notify,
}

struct State {
    ordinary: Lane,
    bulk: Lane,
    /// The size of the batch that the writer is sending.
    batch_bytes: usize,
    /// When the frames in `ordinary` must be written.
    write_at: Option<Instant>,
    /// When the token bucket of writes has its next token.
    paced_write_at: Instant,
    has_senders: bool,
    is_closed: bool,
    writer: Option<Waker>,
    /// The deadline of the writer's timer. A frame that is due no earlier need not wake the writer.
    timer_deadline: Option<Instant>,
}

impl State {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            ordinary: Lane::default(),
            bulk: Lane::default(),
            batch_bytes: 0,
            write_at: None,
            paced_write_at: now - WRITE_BURST,
            has_senders: true,
            is_closed: false,
            writer: None,
            timer_deadline: None,
        }
    }

    /// Returns whether to wake the writer.
    fn schedule_write(&mut self, time: Instant) -> bool {
        self.write_at = Some(self.write_at.map_or(time, |earlier| earlier.min(time)));
        self.timer_deadline.is_none_or(|deadline| time < deadline)
    }

    fn count_lane_bytes(&self) -> usize {
        self.ordinary.byte_count + self.bulk.byte_count
    }
}

#[derive(Default)]
pub(crate) struct Lane {
    frames: VecDeque<(Bytes, Instant)>,
    pub byte_count: usize,
}

impl Lane {
    pub fn push_frame(&mut self, frame: Bytes, now: Instant) {
        self.byte_count += frame.len() + FRAME_OVERHEAD_BYTES;
        self.frames.push_back((frame, now));
    }

    pub fn pop_frame(&mut self) -> Option<Bytes> {
        let (frame, _) = self.frames.pop_front()?;
        self.byte_count -= frame.len() + FRAME_OVERHEAD_BYTES;
        Some(frame)
    }

    pub fn drop_old_frames(&mut self, now: Instant, limit: usize) {
        while self.frames.front().is_some_and(|&(_, queued_at)| {
            // Old frames are dropped, so a peer that returns gets current data first.
            self.byte_count > limit || now.duration_since(queued_at) > GRACE_PERIOD
        }) {
            self.pop_frame();
        }
    }
}

/// What the writer sends next.
#[derive(Default)]
pub(crate) struct Batch {
    pub frames: Vec<Bytes>,
    /// The unsent rest of a bulk frame.
    pub bulk_frame: Option<Bytes>,
}

pub(crate) enum QueueStatus {
    Ready,
    /// The writer is woken by a frame, and must poll again at the deadline.
    Waiting(Option<Instant>),
    /// The senders are gone and all their frames were taken.
    Finished,
}

impl Queue {
    fn push_frame(&self, frame: Bytes, priority: Priority) -> Result<(), SendError> {
        let (byte_count, limit) = (frame.len() + FRAME_OVERHEAD_BYTES, self.limit);
        if byte_count > limit {
            if self.overflow == Overflow::Close {
                self.close();
            }
            return Err(SendError::FrameTooLarge { byte_count, limit });
        }
        let now = Instant::now();
        let mut is_queued = false;
        self.update_and_wake(|state| {
            let lane =
                if priority == Priority::Bulk { &mut state.bulk } else { &mut state.ordinary };
            if self.overflow == Overflow::DropOldest {
                lane.drop_old_frames(now, limit - byte_count);
            }
            is_queued = !state.is_closed && lane.byte_count + byte_count <= limit;
            if is_queued {
                lane.push_frame(frame, now);
            }
            let is_short = lane.byte_count < FULL_WRITE_BYTES.min(limit / 2);
            state.is_closed = !is_queued;
            match priority {
                Priority::Immediate if is_short => state.schedule_write(state.paced_write_at),
                Priority::Deferred if is_short => state.schedule_write(now + DEFERRAL_TIMEOUT),
                _ => {
                    state.schedule_write(now);
                    true
                }
            }
        });
        if !is_queued {
            self.close();
            return Err(SendError::Closed);
        }
        Ok(())
    }

    /// Wakes the writer if `update` returns true.
    fn update_and_wake(&self, update: impl FnOnce(&mut State) -> bool) {
        let mut state = self.state.lock();
        let writer = if update(&mut state) { state.writer.take() } else { None };
        drop(state);
        if let Some(writer) = writer {
            writer.wake();
        }
    }

    pub fn has_senders(&self) -> bool {
        self.state.lock().has_senders
    }

    /// Discards the queued frames and refuses new ones.
    pub fn close(&self) {
        *self.state.lock() = State { is_closed: true, ..State::new() };
        self.drained.notify_waiters();
        self.closed.notify_one();
    }

    /// Returns when a sender has overflowed a reliable queue.
    pub async fn wait_for_overflow(&self) -> TransportError {
        self.closed.notified().await;
        TransportError::QueueOverflow { limit: self.limit }
    }

    /// Fills `batch` with about `max_bytes` of the frames that are due. `timer_deadline` is that of
    /// the writer's timer, if it is still pending.
    pub fn take_batch(
        &self,
        batch: &mut Batch,
        max_bytes: usize,
        timer_deadline: Option<Instant>,
        writer: &Waker,
    ) -> QueueStatus {
        let state = &mut *self.state.lock();
        let now = Instant::now();
        if self.overflow == Overflow::DropOldest {
            state.ordinary.drop_old_frames(now, self.limit);
            state.bulk.drop_old_frames(now, self.limit);
        }
        let previous_bytes = state.count_lane_bytes();
        if batch.bulk_frame.is_none() {
            batch.bulk_frame = state.bulk.pop_frame();
        }
        if state.write_at.is_some_and(|time| time <= now) || batch.bulk_frame.is_some() {
            let remaining_bytes = state.ordinary.byte_count.saturating_sub(max_bytes);
            while state.ordinary.byte_count > remaining_bytes {
                batch.frames.extend(state.ordinary.pop_frame());
            }
            state.write_at = (!state.ordinary.frames.is_empty()).then_some(now);
        }
        state.batch_bytes = batch.frames.iter().chain(&batch.bulk_frame).map(Bytes::len).sum();
        if previous_bytes > self.limit / 2 {
            self.drained.notify_waiters();
        }
        if !batch.frames.is_empty() || batch.bulk_frame.is_some() {
            state.paced_write_at =
                state.paced_write_at.clamp(now - WRITE_BURST, now) + WRITE_INTERVAL;
            return QueueStatus::Ready;
        }
        if !state.has_senders {
            return QueueStatus::Finished;
        }
        state.writer = Some(writer.clone());
        state.timer_deadline = [timer_deadline, state.write_at].into_iter().flatten().min();
        QueueStatus::Waiting(state.timer_deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of writes for 10,000 frames in one second.
    async fn count_writes(priority: Priority, frame_bytes: usize) -> usize {
        let (sender, frame) =
            (FrameSender::new(1 << 20, Overflow::Close), Bytes::from(vec![0; frame_bytes]));
        let mut write_count = 0;
        for _ in 0..10_000 {
            sender.send(frame.clone(), priority).unwrap();
            let status =
                sender.get_queue().take_batch(&mut Batch::default(), 1 << 20, None, Waker::noop());
            write_count += usize::from(matches!(status, QueueStatus::Ready));
            tokio::time::advance(Duration::from_micros(100)).await;
        }
        write_count
    }

    #[tokio::test(start_paused = true)]
    async fn only_short_writes_without_an_urgent_frame_are_paced() {
        assert_eq!(count_writes(Priority::Immediate, 100).await, 350);
        assert_eq!(count_writes(Priority::Deferred, 100).await, 99);
        assert_eq!(count_writes(Priority::Urgent, 100).await, 10_000);
        assert_eq!(count_writes(Priority::Immediate, FULL_WRITE_BYTES).await, 10_000);
    }
}
