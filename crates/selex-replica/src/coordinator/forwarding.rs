//! Paces the batches that this replica forwards, and decodes those of the other entry replicas.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Context;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use selex_protocol::PeerError;
use selex_protocol::coordinator::{UnverifiedRequest, decode_batch};
use selex_service::Service;
use selex_types::{LocalTime, RateLimiter, ReplicaId, RequestBatch};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Sleep;

use super::agreement::HandleSlot;
use super::events::EventSender;
use super::ingress::QueueLimit;
use super::verifier::Origin;

/// Each batch costs a write and a read on every link, so a busy entry replica sends this many per block.
const BATCHES_PER_BLOCK: u32 = 3;
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// At a low rate, no request waits for the interval.
const BATCH_BURST: Duration = Duration::from_millis(4);
/// A peer may forward 20,000 batches, 500,000 requests or 250 MB per second, or a mix of these.
const BATCH_COST: Duration = Duration::from_micros(50);
const REQUEST_COST: Duration = Duration::from_micros(2);
const BYTE_COST: Duration = Duration::from_nanos(4);
const BURST_COST: Duration = Duration::from_millis(100);
/// A peer's share of the queue for signature checks.
const MAX_UNVERIFIED_COUNT: usize = 2048;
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

    pub fn push_request(&mut self, request: UnverifiedRequest, origin: Origin) {
        self.requests.push((request, origin));
    }

    /// Returns the requests if their batch is due, and otherwise wakes `context` when it is.
    pub fn take_due_requests(&mut self, context: &mut Context) -> Vec<(UnverifiedRequest, Origin)> {
        let now = Instant::now();
        if !self.requests.is_empty() && self.requests.len() < super::verifier::BATCH_LENGTH {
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

/// The local time until which a peer's batches are ignored.
#[derive(Clone, Default)]
struct Ban(Arc<AtomicU64>);

impl Ban {
    fn start_ban(&self, entry: ReplicaId, cause: &dyn std::fmt::Display) {
        if !self.is_active() {
            tracing::warn!(%entry, %cause, "ignoring a replica's batches for {BAN_DURATION:?}");
            self.0.store((LocalTime::now() + BAN_DURATION).0, Ordering::Relaxed);
        }
    }

    fn is_active(&self) -> bool {
        LocalTime::now().0 < self.0.load(Ordering::Relaxed)
    }
}

/// A batch's share of its entry replica's budget. Dropping it returns the share.
pub(super) struct BatchPermit {
    entry: ReplicaId,
    ban: Ban,
    _permit: OwnedSemaphorePermit,
}

impl BatchPermit {
    pub fn ban_entry(&self, cause: &dyn std::fmt::Display) {
        self.ban.start_ban(self.entry, cause);
    }
}

/// Receives one peer's batches.
pub(super) struct BatchReceiver {
    entry: ReplicaId,
    limit: QueueLimit,
    ban: Ban,
    decoder: mpsc::UnboundedSender<(RequestBatch, OwnedSemaphorePermit)>,
}

impl BatchReceiver {
    /// Starts the task that decodes the batches, on the current runtime.
    pub fn start(entry: ReplicaId, service: Arc<dyn Service>, events: EventSender) -> Self {
        let ((decoder, batches), ban) = (mpsc::unbounded_channel(), Ban::default());
        tokio::spawn(decode_batches(batches, service, events, ban.clone()));
        Self { entry, limit: QueueLimit::new(), ban, decoder }
    }

    /// Agreement gets the batch at once, so that it has it before any proposal that follows.
    pub fn receive_batch(
        &mut self,
        bytes: &[u8],
        agreement: &HandleSlot,
        now: LocalTime,
    ) -> Result<(), PeerError> {
        if bytes.len() > RequestBatch::MAX_BYTES {
            self.ban.start_ban(self.entry, &format_args!("a batch has {} bytes", bytes.len()));
        }
        if !self.ban.is_active()
            && let Some(permit) = self.limit.acquire_permit(now, bytes.len()).transpose()?
        {
            // A slice would retain the link's whole buffer.
            let batch = RequestBatch::new(self.entry, Bytes::copy_from_slice(bytes));
            agreement.get().inspect(|handle| handle.add_batch(batch.clone()));
            drop(self.decoder.send((batch, permit)));
        }
        Ok(())
    }
}

async fn decode_batches(
    mut batches: mpsc::UnboundedReceiver<(RequestBatch, OwnedSemaphorePermit)>,
    service: Arc<dyn Service>,
    events: EventSender,
    ban: Ban,
) {
    let budget = Arc::new(Semaphore::new(MAX_UNVERIFIED_COUNT));
    let mut limiter = RateLimiter::new(BURST_COST);
    while let Some((batch, _queue_permit)) = batches.recv().await {
        if ban.is_active() {
            continue;
        }
        let (entry, byte_count) = (batch.get_id().entry, batch.get_bytes().len());
        let requests = match decode_batch(service.as_ref(), &batch) {
            Ok(requests) => requests,
            Err(error) => {
                ban.start_ban(entry, &error);
                continue;
            }
        };
        let cost =
            BATCH_COST + REQUEST_COST * requests.len() as u32 + BYTE_COST * byte_count as u32;
        while !limiter.try_charge(Instant::now(), cost) {
            tokio::time::sleep_until(limiter.get_ready_time(Instant::now()).into()).await;
        }
        // A large request counts as one per KiB, so that the budget also bounds memory.
        let count = requests.len().max(byte_count >> 10).clamp(1, MAX_UNVERIFIED_COUNT);
        let permit = budget.clone().acquire_many_owned(count as u32).await;
        let _permit = permit.expect("the semaphore is never closed");
        events.send_forwarded_requests(requests, BatchPermit { entry, ban: ban.clone(), _permit });
    }
}
