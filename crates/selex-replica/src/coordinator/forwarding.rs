//! Paces the batches that this replica forwards, and limits those of the other entry replicas.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Context;
use std::time::{Duration, Instant};

use futures::FutureExt;
use selex_protocol::PeerError;
use selex_protocol::coordinator::UnverifiedRequest;
use selex_types::{LocalTime, RateLimit, RateLimiter, ReplicaId, RequestBatch};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Sleep;

use super::agreement::HandleSlot;
use super::batch_codec::{BatchDecoder, BatchError};
use super::events::EventSender;
use super::ingress::QueueLimit;
use super::verifier::Origin;

/// Each batch costs a write and a read on every link, so a busy entry replica sends this many per block.
const BATCHES_PER_BLOCK: u32 = 3;
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// This many requests do not wait for the interval.
const FULL_BATCH_LENGTH: usize = 256;
/// At a low rate, no request waits for the interval.
const BATCH_BURST: Duration = Duration::from_millis(4);
/// Its messages are forwarded batches, and its items their requests.
const PEER_LIMIT: RateLimit = RateLimit {
    messages_per_s: 20_000,
    items_per_s: 500_000,
    bytes_per_s: 250_000_000,
    burst_ms: 100,
};
/// A request that was pooled or ordered already counts as this many toward a second limit of that rate.
const REDUNDANCY_FACTOR: u32 = 10;
/// A peer's share of the queue for signature checks.
const MAX_UNVERIFIED_COUNT: usize = 2048;
// The largest batch fits into that share, since each request has a key and a signature.
const _: () = assert!(RequestBatch::MAX_BYTES / 128 < MAX_UNVERIFIED_COUNT);
/// How long a peer's batches are ignored after a malformed one or a wrong signature. A correct entry
/// replica sends neither.
const BAN_DURATION: Duration = Duration::from_secs(10);

/// The requests that wait for this replica's next batch, and then for their signature check.
pub(super) struct EntryQueue {
    requests: Vec<(UnverifiedRequest, Origin)>,
    limiter: RateLimiter<Instant>,
    interval: Duration,
    timer: Pin<Box<Sleep>>,
}

impl EntryQueue {
    pub fn new() -> Self {
        Self {
            requests: Vec::new(),
            limiter: RateLimiter::new(BATCH_BURST),
            interval: MIN_BATCH_INTERVAL,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    pub fn set_block_interval(&mut self, interval: Duration) {
        self.interval = (interval / BATCHES_PER_BLOCK).max(MIN_BATCH_INTERVAL);
    }

    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    pub fn push_request(&mut self, request: UnverifiedRequest, origin: Origin) {
        self.requests.push((request, origin));
    }

    /// Returns the requests if their batch is due, and otherwise wakes `context` when it is.
    pub fn take_due_requests(&mut self, context: &mut Context) -> Vec<(UnverifiedRequest, Origin)> {
        let now = Instant::now();
        if !self.requests.is_empty() && self.requests.len() < FULL_BATCH_LENGTH {
            let ready_at = self.limiter.get_ready_time(now);
            if ready_at > now {
                if self.timer.deadline() != ready_at.into() {
                    self.timer.as_mut().reset(ready_at.into());
                }
                if self.timer.poll_unpin(context).is_pending() {
                    return Vec::new();
                }
            }
            self.limiter.charge_cost(now, self.interval);
        }
        std::mem::take(&mut self.requests)
    }
}

/// Decides whether one peer's batches are verified.
struct EntryState {
    banned_until: Instant,
    redundant_requests: RateLimiter<Instant>,
}

#[derive(Clone)]
pub(super) struct EntryGuard(ReplicaId, Arc<Mutex<EntryState>>);

impl EntryGuard {
    fn new(entry: ReplicaId) -> Self {
        let redundant_requests = PEER_LIMIT.create_limiter();
        let state = EntryState { banned_until: Instant::now(), redundant_requests };
        Self(entry, Arc::new(Mutex::new(state)))
    }

    pub fn start_ban(&self, cause: &dyn std::fmt::Display) {
        if !self.is_banned() {
            tracing::warn!(entry = %self.0, %cause, "ignoring a replica's batches for {BAN_DURATION:?}");
            self.lock_state().banned_until = Instant::now() + BAN_DURATION;
        }
    }

    pub fn is_banned(&self) -> bool {
        Instant::now() < self.lock_state().banned_until
    }

    /// Batches beyond this limit are skipped and not delayed, which would make further requests redundant.
    pub fn charge_redundant_requests(&self, request_count: usize) {
        let cost = PEER_LIMIT.compute_cost(0, request_count, 0) * REDUNDANCY_FACTOR;
        self.lock_state().redundant_requests.charge_cost(Instant::now(), cost);
    }

    fn is_skipped(&self) -> bool {
        self.is_banned() || !self.lock_state().redundant_requests.has_capacity(Instant::now())
    }

    fn lock_state(&self) -> MutexGuard<'_, EntryState> {
        self.1.lock().expect("no holder of the lock panics")
    }
}

/// A batch's share of its entry replica's budget. Dropping it returns the share.
pub(super) struct BatchPermit {
    pub entry: EntryGuard,
    _permit: OwnedSemaphorePermit,
}

#[derive(Debug)]
pub(super) enum DroppedBatch {
    /// See [`BatchError::Gap`].
    NeedsReset,
    Refused(PeerError),
}

/// Receives one peer's batches.
pub(super) struct BatchReceiver {
    entry: ReplicaId,
    decoder: BatchDecoder,
    limit: QueueLimit,
    guard: EntryGuard,
    pacer: mpsc::UnboundedSender<(RequestBatch, OwnedSemaphorePermit)>,
}

impl BatchReceiver {
    /// Starts the task that paces the batches. On the `runtime` of the links it needs no wake-up.
    pub fn start(entry: ReplicaId, runtime: &Handle, events: EventSender) -> Self {
        let ((pacer, batches), guard) = (mpsc::unbounded_channel(), EntryGuard::new(entry));
        runtime.spawn(pace_batches(batches, events, guard.clone()));
        Self { entry, decoder: BatchDecoder::default(), limit: QueueLimit::new(), guard, pacer }
    }

    /// Agreement gets the batch at once, so that it has it before any proposal that follows.
    pub fn receive_batch(
        &mut self,
        frame: &[u8],
        agreement: &HandleSlot,
        now: LocalTime,
    ) -> Result<(), DroppedBatch> {
        if self.guard.is_banned() {
            return Ok(());
        }
        let bytes = match self.decoder.decode_batch(frame) {
            Ok(bytes) => bytes,
            Err(BatchError::Gap) => return Err(DroppedBatch::NeedsReset),
            Err(BatchError::Malformed) => {
                self.guard.start_ban(&format_args!(
                    "a batch of {} bytes is malformed or too large",
                    frame.len()
                ));
                return Ok(());
            }
        };
        if let Some(permit) = self.limit.acquire_permit(now, bytes.len()) {
            let permit = permit.map_err(DroppedBatch::Refused)?;
            let batch = RequestBatch::new(self.entry, bytes.into());
            agreement.get().inspect(|handle| handle.add_batch(batch.clone()));
            drop(self.pacer.send((batch, permit)));
        }
        Ok(())
    }
}

async fn pace_batches(
    mut batches: mpsc::UnboundedReceiver<(RequestBatch, OwnedSemaphorePermit)>,
    events: EventSender,
    guard: EntryGuard,
) {
    let budget = Arc::new(Semaphore::new(MAX_UNVERIFIED_COUNT));
    let mut limiter = PEER_LIMIT.create_limiter();
    while let Some((batch, _queue_permit)) = batches.recv().await {
        if guard.is_skipped() {
            continue;
        }
        let byte_count = batch.get_bytes().len();
        let request_count = batch.get_request_count().min(MAX_UNVERIFIED_COUNT);
        let cost = PEER_LIMIT.compute_cost(1, request_count, byte_count);
        while !limiter.try_charge(Instant::now(), cost) {
            tokio::time::sleep_until(limiter.get_ready_time(Instant::now()).into()).await;
        }
        // A large request counts as one per KiB, so that the budget also bounds memory.
        let count = request_count.max(byte_count >> 10).max(1);
        let permit = budget.clone().acquire_many_owned(count as u32).await;
        let _permit = permit.expect("the semaphore is never closed");
        events.send_forwarded_batch(batch, BatchPermit { entry: guard.clone(), _permit });
    }
}

#[cfg(test)]
mod tests {
    use super::super::batch_codec::BatchEncoder;
    use super::super::events::create_queues;
    use super::*;

    #[tokio::test]
    async fn batches_are_delayed_beyond_their_rate_and_skipped_after_redundant_requests() {
        let (events, mut inbox, _) = create_queues(std::sync::mpsc::channel().1);
        let mut receiver = BatchReceiver::start(ReplicaId(1), &Handle::current(), events);
        let mut frame = Vec::new();
        BatchEncoder::default()
            .encode_batch(&RequestBatch::new(ReplicaId(1), vec![0; 4].into()), &mut frame);
        let mut send_batch =
            || receiver.receive_batch(&frame, &HandleSlot::default(), LocalTime(1)).unwrap();
        let (started_at, batch_count) = (Instant::now(), 4000);
        (0..batch_count).for_each(|_| send_batch());
        for _ in 1..batch_count {
            inbox.forwarded.recv().await.unwrap();
        }
        let (_, permit) = inbox.forwarded.recv().await.unwrap();
        assert!(
            started_at.elapsed()
                >= PEER_LIMIT.compute_cost(batch_count as usize - 1, 0, 0)
                    - Duration::from_millis(PEER_LIMIT.burst_ms)
        );

        permit.entry.charge_redundant_requests(10_000_000);
        send_batch();
        drop(receiver);
        assert!(inbox.forwarded.recv().await.is_none());
    }
}
