//! Decodes one peer's coordinator messages, within limits on their rate and on queued bytes.
//! The size of the queue, and the ban after a malformed message, are those of its agreement messages.

use std::sync::Arc;
use std::time::Duration;

use selex_agreement::{BAN_DURATION, PEER_QUEUE_BYTES};
use selex_protocol::PeerError;
use selex_types::{
    Digest, LocalTime, Manifest, PeerMessage, RateLimit, RateLimiter, SyncResponse, decode,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a queued message counts for besides its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 512;
/// The bytes of a message's lists that count as one item. Decoding them is slower than copying them.
const BYTES_PER_ITEM: usize = 16;
/// [`count_items`] defines its items.
const PEER_LIMIT: RateLimit = RateLimit {
    messages_per_s: 50_000,
    items_per_s: 1_000_000,
    bytes_per_s: 500_000_000,
    burst_ms: 500,
};
// One peer may execute all of 200,000 requests/s, and send receipts of 250 bytes in 30,000 frames.
const _: () = assert!(PEER_LIMIT.compute_cost(30_000, 200_000, 200_000 * 250).as_secs() < 1);
/// How long it is ignored after it has reached a limit, as a correct peer can.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(10);

/// Bounds one peer's bytes between its socket and the driver.
pub(super) struct QueueLimit {
    queued_bytes: Arc<Semaphore>,
    ignored_until: LocalTime,
}

impl QueueLimit {
    pub fn new() -> Self {
        Self {
            queued_bytes: Arc::new(Semaphore::new(PEER_QUEUE_BYTES)),
            ignored_until: LocalTime(0),
        }
    }

    /// Returns `None` while the peer is ignored after an error.
    pub fn acquire_permit(
        &mut self,
        now: LocalTime,
        frame_bytes: usize,
    ) -> Option<Result<OwnedSemaphorePermit, PeerError>> {
        let byte_count = (frame_bytes + MESSAGE_OVERHEAD_BYTES) as u32;
        (now >= self.ignored_until).then(|| {
            self.queued_bytes.clone().try_acquire_many_owned(byte_count).map_err(|_| {
                self.ignored_until = now + OVERLOAD_PAUSE;
                PeerError::OverBudget
            })
        })
    }
}

pub(super) struct PeerIngress {
    rate: RateLimiter,
    ignored_until: LocalTime,
}

/// A message, or the reason that it was dropped.
type DecodedFrame = Result<PeerMessage, PeerError>;

impl PeerIngress {
    pub fn new() -> Self {
        Self { rate: PEER_LIMIT.create_limiter(), ignored_until: LocalTime(0) }
    }

    /// Returns `None` while the peer is ignored, which also bounds the rate of errors.
    pub fn decode_frame(&mut self, now: LocalTime, bytes: &[u8]) -> Option<DecodedFrame> {
        (now >= self.ignored_until).then(|| {
            self.admit_message(now, bytes).inspect_err(|error| {
                let is_overload = *error == PeerError::OverBudget;
                self.ignored_until = now + if is_overload { OVERLOAD_PAUSE } else { BAN_DURATION };
            })
        })
    }

    fn admit_message(&mut self, now: LocalTime, bytes: &[u8]) -> DecodedFrame {
        if !self.rate.try_charge(now, PEER_LIMIT.compute_cost(1, 0, bytes.len())) {
            return Err(PeerError::OverBudget);
        }
        let message = decode(bytes).map_err(PeerError::Malformed)?;
        if let PeerMessage::Receipts(batch) = &message {
            batch.validate().map_err(PeerError::Malformed)?;
        }
        let item_count = count_items(&message, bytes.len());
        self.rate.charge_cost(now, PEER_LIMIT.compute_cost(0, item_count, 0));
        Ok(message)
    }
}

/// Returns the work of decoding `message` from `byte_count` bytes, beyond copying them.
fn count_items(message: &PeerMessage, byte_count: usize) -> usize {
    let count_digest_bytes = |manifest: &Manifest| manifest.partitions.len() * size_of::<Digest>();
    let copied_bytes = match message {
        PeerMessage::Receipts(batch) => return batch.get_receipt_count() as usize,
        PeerMessage::HistoryResponse { chunks, .. } => {
            chunks.iter().map(|chunk| chunk.records.len()).sum()
        }
        PeerMessage::SyncResponse(SyncResponse::Chunk { bytes: Some(bytes), .. }) => bytes.len(),
        PeerMessage::SyncResponse(SyncResponse::Checkpoint { manifest, .. }) => {
            count_digest_bytes(manifest)
        }
        PeerMessage::HistoryCheckpoint(header) => count_digest_bytes(&header.manifest),
        _ => 0,
    };
    // The cost of a message covers a short one.
    (byte_count - copied_bytes).saturating_sub(MESSAGE_OVERHEAD_BYTES) / BYTES_PER_ITEM
}

#[cfg(test)]
mod tests {
    use selex_types::{ChunkId, Heartbeat, Height, HistoryInventory, decode_prefix, encode};

    use super::*;

    #[test]
    fn message_with_many_entries_costs_more_than_one_with_as_many_bulk_bytes() {
        let count_admitted = |message: PeerMessage| {
            let (mut ingress, frame) = (PeerIngress::new(), encode(&message));
            (0..)
                .take_while(|_| {
                    matches!(ingress.decode_frame(LocalTime(1 << 40), &frame), Some(Ok(_)))
                })
                .count()
        };
        let mut inventory: HistoryInventory = decode_prefix(&mut &[0; 1024][..]).unwrap();
        inventory.epochs.extend(0..HistoryInventory::MAX_EPOCH_COUNT as u64);
        let id = ChunkId { height: Height(1), partition: 0, offset: 0 };
        let chunk = SyncResponse::Chunk { id, bytes: Some(encode(&inventory)) };
        assert!(count_admitted(PeerMessage::HistoryInventory(inventory)) < 100);
        assert!(count_admitted(PeerMessage::SyncResponse(chunk)) > 1000);
    }

    #[test]
    fn full_queue_refuses_frames_until_a_permit_is_released() {
        let (mut limit, now) = (QueueLimit::new(), LocalTime(1));
        let permit = limit.acquire_permit(now, PEER_QUEUE_BYTES - MESSAGE_OVERHEAD_BYTES);
        assert!(matches!(limit.acquire_permit(now, 0), Some(Err(PeerError::OverBudget))));
        drop(permit);
        assert!(limit.acquire_permit(now, 0).is_none());
        assert!(matches!(limit.acquire_permit(now + OVERLOAD_PAUSE, 0), Some(Ok(_))));
    }

    #[test]
    fn malformed_frame_bans_its_sender_for_a_time() {
        let (mut ingress, now) = (PeerIngress::new(), LocalTime(1));
        let heartbeat = encode(&PeerMessage::Heartbeat(Heartbeat::default()));
        assert!(matches!(ingress.decode_frame(now, &[0xff]), Some(Err(PeerError::Malformed(_)))));
        assert!(ingress.decode_frame(now + BAN_DURATION / 2, &heartbeat).is_none());
        assert!(matches!(ingress.decode_frame(now + BAN_DURATION, &heartbeat), Some(Ok(_))));
    }

    #[test]
    fn batch_with_a_missing_receipt_is_malformed() {
        let mut frame = encode(&PeerMessage::Receipts([].into_iter().collect())).to_vec();
        assert!(matches!(PeerIngress::new().decode_frame(LocalTime(1), &frame), Some(Ok(_))));
        // The count of receipts follows the message's tag.
        frame[1] = 1;
        let result = PeerIngress::new().decode_frame(LocalTime(1), &frame);
        assert!(matches!(result, Some(Err(PeerError::Malformed(_)))));
    }

    #[test]
    fn flood_is_cut_to_the_permitted_rate() {
        let mut ingress = PeerIngress::new();
        let heartbeat = encode(&PeerMessage::Heartbeat(Heartbeat::default()));
        let results = (0..1_000_000).filter_map(|time_us| {
            ingress.decode_frame(LocalTime(time_us), &heartbeat).map(|result| result.is_ok())
        });
        let (admitted, rejected): (Vec<_>, Vec<_>) = results.partition(|&is_admitted| is_admitted);
        assert!((70_000..=76_000).contains(&admitted.len()), "{} admitted", admitted.len());
        assert!((1..=100).contains(&rejected.len()), "{} errors", rejected.len());
    }
}
