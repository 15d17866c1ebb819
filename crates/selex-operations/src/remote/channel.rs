//! Concurrent requests and responses over one reconnecting link.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use selex_transport::{Endpoint, FrameSender, Limits, Link, LinkEvent, Priority, Purpose};
use selex_types::PublicKey;
use selex_types::limits::MAX_FETCH_RESPONSE_BYTES;
use tokio::sync::oneshot;

const LIMITS: Limits = Limits::new(MAX_FETCH_RESPONSE_BYTES, 1 << 20);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

type PendingCalls<Response> = Mutex<HashMap<u64, oneshot::Sender<Response>>>;

/// Returns a frame's call identifier and response, or `None` if the frame is no response.
pub(super) type Parser<Response> = fn(&[u8]) -> Option<(u64, Response)>;

pub(super) struct Channel<Response> {
    sender: FrameSender,
    next_id: AtomicU64,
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
        tokio::spawn(dispatch_responses(link, pending.clone(), parse_response));
        Self { sender, next_id: AtomicU64::new(0), pending }
    }

    /// Returns `None` after a timeout or a disconnection.
    pub async fn send_request(
        &self,
        encode_request: impl FnOnce(u64) -> Bytes,
    ) -> Option<Response> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        {
            let mut pending = self.pending.lock();
            pending.retain(|_, sender| !sender.is_closed());
            pending.insert(id, sender);
        }
        self.sender.send(encode_request(id), Priority::Immediate).ok()?;
        tokio::time::timeout(RESPONSE_TIMEOUT, receiver).await.ok()?.ok()
    }
}

async fn dispatch_responses<Response>(
    mut link: Link,
    pending: Arc<PendingCalls<Response>>,
    parse_response: Parser<Response>,
) {
    while let Some(event) = link.receive().await {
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
