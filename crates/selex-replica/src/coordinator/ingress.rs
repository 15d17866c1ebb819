//! Decodes one peer's coordinator messages, within limits on their rate and on queued bytes.

use std::sync::Arc;
use std::time::Duration;

use selex_protocol::PeerError;
use selex_types::{LocalTime, PeerMessage, RateLimiter, decode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A peer's messages are dropped while this many bytes of them wait for the driver.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// What a queued message counts for besides its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 512;
/// A peer may send 50,000 frames, 500 MB or 300,000 receipts per second, or a mix of these.
const FRAME_COST: Duration = Duration::from_micros(20);
const BYTE_COST: Duration = Duration::from_nanos(2);
const RECEIPT_COST: Duration = Duration::from_micros(3);
const BURST: Duration = Duration::from_millis(500);
/// How long a peer is ignored after a malformed message, which can cost far more than its size.
const BAN_DURATION: Duration = Duration::from_secs(1);
/// How long it is ignored after it has reached a limit, as a correct peer can.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(10);

pub(super) struct PeerIngress {
    queued_bytes: Arc<Semaphore>,
    rate: RateLimiter,
    ignored_until: LocalTime,
}

/// A message with the permit for its bytes, or the reason that it was dropped.
pub(super) type DecodedFrame = Result<(PeerMessage, OwnedSemaphorePermit), PeerError>;

impl PeerIngress {
    pub fn new() -> Self {
        Self {
            queued_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            rate: RateLimiter::new(BURST),
            ignored_until: LocalTime(0),
        }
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
        let byte_count = (bytes.len() + MESSAGE_OVERHEAD_BYTES) as u32;
        let permit = self.queued_bytes.clone().try_acquire_many_owned(byte_count).ok();
        let cost = FRAME_COST + BYTE_COST * bytes.len() as u32;
        let permit =
            permit.filter(|_| self.rate.try_charge(now, cost)).ok_or(PeerError::OverBudget)?;
        let message = decode(bytes).map_err(PeerError::Malformed)?;
        if let PeerMessage::Receipts(receipts) = &message {
            self.rate.charge_cost(now, RECEIPT_COST * receipts.len() as u32);
        }
        Ok((message, permit))
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{Heartbeat, encode};

    use super::*;

    #[test]
    fn malformed_frame_bans_its_sender_for_a_time() {
        let (mut ingress, now) = (PeerIngress::new(), LocalTime(1));
        let heartbeat = encode(&PeerMessage::Heartbeat(Heartbeat::default()));
        assert!(matches!(ingress.decode_frame(now, &[0xff]), Some(Err(PeerError::Malformed(_)))));
        assert!(ingress.decode_frame(now + BAN_DURATION / 2, &heartbeat).is_none());
        assert!(matches!(ingress.decode_frame(now + BAN_DURATION, &heartbeat), Some(Ok(_))));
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
