//! Links between replica instances, with loss, delay and partitions, and a monitor of votes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selex_types::{Digest, ReplicaId, ReplicaSet};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::engine::{Kind, Statement};
use crate::wire::{self, Channel, Header, Message};
use crate::{Handle, Network};

pub type SharedLinks = Arc<Mutex<Links>>;
type Rewrite = Box<dyn Fn(&mut Header, &mut Vec<Message>) + Send>;

pub struct Links {
    /// Indexed by instance. Several instances may share a slot.
    pub endpoints: Vec<Endpoint>,
    pub loss_probability: f64,
    pub random: StdRng,
    /// Descriptions of the conflicting votes of correct instances.
    pub conflicts: Vec<String>,
    queues: BTreeMap<(usize, usize), mpsc::UnboundedSender<(Instant, Bytes)>>,
    /// Keyed by instance, epoch, view and kind.
    votes: BTreeMap<(usize, u64, u64, Kind), Option<Digest>>,
}

#[derive(Default)]
pub struct Endpoint {
    pub slot: ReplicaId,
    pub handle: Option<Handle>,
    /// Instances reach each other only on the same side.
    pub side: u8,
    /// Applies to what this instance sends.
    pub delay: Duration,
    pub rewrite: Option<Rewrite>,
    /// Applies to what this instance receives.
    pub rewrite_received: Option<Rewrite>,
    /// Exempts this instance from the check for conflicting votes.
    pub is_faulty: bool,
    pub vote_count: usize,
}

pub struct Port {
    pub links: SharedLinks,
    pub instance: usize,
}

impl Links {
    pub fn new(seed: u64) -> Self {
        Self {
            endpoints: Vec::new(),
            loss_probability: 0.0,
            random: StdRng::seed_from_u64(seed),
            conflicts: Vec::new(),
            queues: BTreeMap::new(),
            votes: BTreeMap::new(),
        }
    }

    fn monitor_vote(&mut self, instance: usize, message: &Message) {
        let Message::Engine { epoch, channel: Channel::Vote, bytes } = message else { return };
        let vote = Statement::decode(bytes).unwrap();
        self.endpoints[instance].vote_count += 1;
        let key = |kind| (instance, *epoch, vote.view, kind);
        let is_conflict = *self.votes.entry(key(vote.kind)).or_insert(vote.digest) != vote.digest
            || [Kind::Nullify, Kind::Finalize]
                .iter()
                .all(|&kind| self.votes.contains_key(&key(kind)));
        if is_conflict && !self.endpoints[instance].is_faulty {
            self.conflicts.push(format!("instance {instance}: {vote:?}"));
        }
    }
}

impl Network for Port {
    fn send(&self, recipients: ReplicaSet, frame: Bytes) {
        let links = &mut *self.links.lock();
        let (_, messages) = wire::decode_frame(&frame).unwrap();
        messages.iter().for_each(|message| links.monitor_vote(self.instance, message));
        let sender = &links.endpoints[self.instance];
        let frame = rewrite_frame(frame, &sender.rewrite);
        for (instance, endpoint) in links.endpoints.iter().enumerate() {
            if recipients.contains(endpoint.slot)
                && endpoint.side == sender.side
                && !links.random.random_bool(links.loss_probability)
            {
                let jitter = Duration::from_millis(links.random.random_range(0..=1));
                let create_link = || spawn_link(self.links.clone(), sender.slot, instance);
                let queue =
                    links.queues.entry((self.instance, instance)).or_insert_with(create_link);
                let frame = rewrite_frame(frame.clone(), &endpoint.rewrite_received);
                queue.send((Instant::now() + sender.delay + jitter, frame)).unwrap();
            }
        }
    }
}

fn rewrite_frame(frame: Bytes, rewrite: &Option<Rewrite>) -> Bytes {
    let Some(rewrite) = rewrite else { return frame };
    let (mut header, mut messages) = wire::decode_frame(&frame).unwrap();
    rewrite(&mut header, &mut messages);
    wire::encode_frame(header, &messages)
}

/// Delivers frames in order, each no earlier than its arrival time.
fn spawn_link(
    links: SharedLinks,
    sender: ReplicaId,
    recipient: usize,
) -> mpsc::UnboundedSender<(Instant, Bytes)> {
    let (queue, mut frames) = mpsc::unbounded_channel();
    let links = Arc::downgrade(&links);
    tokio::spawn(async move {
        while let Some((arrival, frame)) = frames.recv().await {
            tokio::time::sleep_until(arrival).await;
            if let Some(links) = links.upgrade()
                && let Some(handle) = &links.lock().endpoints[recipient].handle
            {
                handle.receive_message(sender, frame);
            }
        }
    });
    queue
}
