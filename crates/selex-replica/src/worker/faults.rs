//! Applies injected faults to fetch traffic. Without faults, messages pass unchanged.

use std::time::Duration;

use bytes::Bytes;
use selex_faults::{Delivery, FaultContext, FaultSwitch};
use selex_transport::Priority;
use selex_types::{FetchMessage, ObjectDelta, ReplicaId, WallTime, encode};

use super::fetch_frames::FrameBuilder;

#[derive(Clone)]
pub struct FaultInjector {
    switch: FaultSwitch,
    replica: ReplicaId,
}

impl FaultInjector {
    pub fn new(switch: FaultSwitch, replica: ReplicaId) -> Self {
        Self { switch, replica }
    }

    /// Whether messages from `sender` (`None` for an administrator) are dropped.
    pub fn is_partitioned_from(&self, sender: Option<ReplicaId>) -> bool {
        self.switch.get_faults().get_link_delay(sender).is_none()
    }

    /// Treats a chunk of a dataset like a page of an object. Returns it with its delay.
    pub fn rewrite_chunk(&self, recipient: Option<ReplicaId>, chunk: Bytes) -> (Bytes, Duration) {
        let (faults, delta) = (
            self.switch.get_faults(),
            ObjectDelta { pages: vec![Some(selex_types::ChangedPage::Whole(chunk))] },
        );
        let context = FaultContext { faults, sender: self.replica, now: WallTime::now() };
        let message = FetchMessage::Response { fetch_id: 0, delta: Some(delta) };
        match context.rewrite_fetch_message(recipient, message) {
            Some(Delivery {
                message: FetchMessage::Response { delta: Some(delta), .. },
                delay,
            }) => {
                let chunk = delta.iter_changed_pages().next().map(|page| page.get_bytes().clone());
                (chunk.unwrap_or_default(), delay)
            }
            _ => (Bytes::new(), Duration::MAX),
        }
    }

    /// Adds `message` to the next frame of `link`.
    pub fn send_message(
        &self,
        link: &mut FrameBuilder,
        recipient: Option<ReplicaId>,
        message: FetchMessage,
    ) {
        let faults = self.switch.get_faults();
        if faults.is_empty() {
            return link.push(&message);
        }
        let context = FaultContext { faults, sender: self.replica, now: WallTime::now() };
        match context.rewrite_fetch_message(recipient, message) {
            Some(Delivery { message, delay }) if delay.is_zero() => link.push(&message),
            Some(Delivery { message, delay }) => {
                let sender = link.sender.clone();
                tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    _ = sender.send(encode(&message), Priority::Immediate);
                });
            }
            None => {}
        }
    }
}
