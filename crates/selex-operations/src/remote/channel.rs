//! Concurrent requests and responses over one reconnecting link.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use selex_transport::{Endpoint, FrameSender, Limits, Link, LinkEvent, Priority, Purpose};
use selex_types::PublicKey;
use selex_types::limits::MAX_FETCH_RESPONSE_BYTES;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

const LIMITS: Limits = Limits::new(MAX_FETCH_RESPONSE_BYTES, 16 << 20);
/// It counts only while the link delivers no data.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A shorter read is a heartbeat or a refusal, and no progress of a transfer.
const MIN_PROGRESS_BYTES: u64 = 1 << 10;
/// How long unverified bytes can postpone a timeout. The largest object then needs 170 kbit/s.
const MAX_TRANSFER_TIME: Duration = Duration::from_mins(20);
const CHECKS_PER_TIMEOUT: u32 = 8;

/// Returns the output of `future`, or `None` once `get_received_bytes` is constant for `idle_timeout`.
pub(super) async fn run_with_idle_timeout<T>(
    idle_timeout: Duration,
    get_received_bytes: impl Fn() -> u64,
    future: impl Future<Output = T>,
) -> Option<T> {
    let (mut future, started_at) = (pin!(future), Instant::now());
    let mut idle_count = 0;
    while idle_count < CHECKS_PER_TIMEOUT {
        let earlier_bytes = get_received_bytes();
        if let Ok(output) = timeout(idle_timeout / CHECKS_PER_TIMEOUT, &mut future).await {
            return Some(output);
        }
        let has_progress =
            get_received_bytes() != earlier_bytes && started_at.elapsed() < MAX_TRANSFER_TIME;
        idle_count = if has_progress { 0 } else { idle_count + 1 };
    }
    None
}

type PendingCalls<Response> = Mutex<HashMap<u64, oneshot::Sender<Response>>>;

/// Removes a call when it ends or is cancelled.
struct PendingCall<'a, Response> {
    pending: &'a PendingCalls<Response>,
    id: u64,
}

impl<Response> Drop for PendingCall<'_, Response> {
    fn drop(&mut self) {
        self.pending.lock().remove(&self.id);
    }
}

/// Returns a frame's call identifier and response, or `None` if the frame is no response.
pub(super) type Parser<Response> = fn(&[u8]) -> Option<(u64, Response)>;

pub(super) struct Channel<Response> {
    sender: FrameSender,
    next_id: AtomicU64,
    received_bytes: Arc<AtomicU64>,
    pending: Arc<PendingCalls<Response>>,
}

impl<Response: Send + 'static> Channel<Response> {
    pub fn dial(
        endpoint: &Endpoint,
        (address, key): (&str, PublicKey),
        purpose: Purpose,
        parse_response: Parser<Response>,
    ) -> Self {
        let (sender, link) = Link::dial(endpoint, address, key, purpose, LIMITS);
        let pending = Arc::<PendingCalls<Response>>::default();
        let received_bytes = Arc::<AtomicU64>::default();
        tokio::spawn(dispatch_responses(
            link,
            pending.clone(),
            received_bytes.clone(),
            parse_response,
        ));
        Self { sender, next_id: AtomicU64::new(0), received_bytes, pending }
    }

    /// Returns the bytes of data so far, including those of incomplete responses.
    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }

    /// Returns `None` after a timeout or a disconnection.
    pub async fn send_request(
        &self,
        encode_request: impl FnOnce(u64) -> Bytes,
    ) -> Option<Response> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.pending.lock().insert(id, sender);
        let _call = PendingCall { pending: &self.pending, id };
        self.sender.send(encode_request(id), Priority::Immediate).ok()?;
        run_with_idle_timeout(RESPONSE_TIMEOUT, || self.get_received_bytes(), receiver).await?.ok()
    }
}

async fn dispatch_responses<Response>(
    mut link: Link,
    pending: Arc<PendingCalls<Response>>,
    received_bytes: Arc<AtomicU64>,
    parse_response: Parser<Response>,
) {
    let mut poll_event = |context: &mut std::task::Context| {
        let event = link.poll_next_unpin(context);
        if let byte_count @ MIN_PROGRESS_BYTES.. = link.take_received_bytes() {
            received_bytes.fetch_add(byte_count, Ordering::Relaxed);
        }
        event
    };
    while let Some(event) = poll_fn(&mut poll_event).await {
        match event {
            LinkEvent::Frame(frame) => {
                if let Some((id, response)) = parse_response(&frame)
                    && let Some(sender) = pending.lock().remove(&id)
                {
                    drop(sender.send(response));
                }
            }
            LinkEvent::Disconnected(_) => pending.lock().clear(),
            LinkEvent::Connected => {}
        }
    }
}
