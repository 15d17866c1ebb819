//! Heartbeats and announcements for the peers, and the directory for the workers.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{
    Directory, Heartbeat, LocalTime, PeerMessage, RecoveryStatus, ReplicaId, StartNonce,
    WorkerCommand,
};

use super::{Context, Outbox};

/// How often a coordinator sends a heartbeat to its peers, and a worker to its coordinator.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Announcer {
    next_heartbeat_at: LocalTime,
    next_announcement_at: LocalTime,
    /// When each peer's last heartbeat arrived, and its nonce.
    last_heartbeats: BTreeMap<ReplicaId, (LocalTime, Option<StartNonce>)>,
    /// What the workers were last told.
    directory: Option<Box<Directory>>,
}

impl Announcer {
    /// Repeats the announcement soon if `peer` may have missed it, because it has started or was silent.
    /// For a peer that only lags, repeats would lengthen the queue of its link.
    pub fn record_heartbeat(&mut self, context: &Context, peer: ReplicaId, heartbeat: &Heartbeat) {
        let previous = self.last_heartbeats.insert(peer, (context.now, heartbeat.start_nonce));
        if previous.is_none_or(|(received_at, nonce)| {
            context.now >= received_at + context.config.tuning.suspicion_silence
                || (heartbeat.start_nonce.is_some() && heartbeat.start_nonce != nonce)
        }) {
            self.next_announcement_at =
                self.next_announcement_at.min(context.now + HEARTBEAT_INTERVAL);
        }
    }

    /// Tells the workers now, and the peers at the next tick, that this replica's workers changed.
    pub fn announce_workers(&mut self, context: &Context, outbox: &mut Outbox) {
        self.next_announcement_at = context.now;
        self.directory = None;
        self.publish_directory(context, outbox);
    }

    /// Sends the periodic messages to peers, and any change of the directory to the workers.
    pub fn send_announcements(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        recovery: RecoveryStatus,
        start_nonce: Option<StartNonce>,
        ordering_delay: Duration,
    ) {
        if context.now >= self.next_heartbeat_at {
            self.next_heartbeat_at = context.now + HEARTBEAT_INTERVAL;
            let heartbeat = Heartbeat {
                revision: context.get_revision(),
                applied_height: context.state.position.height,
                stable_height: context.state.base.position().height,
                maintained_sequence: context.maintained_sequence,
                is_ready: context.is_ready() && context.workers.has_owners(),
                declines_tasks: context.declines_tasks(),
                load_us: context.mean_load_us,
                ordering_delay_ms: ordering_delay.as_millis() as u32,
                recovery,
                start_nonce,
                sent_at_us: context.now.0,
                echo_us: 0,
                relays_replies: context.relays_replies,
            };
            outbox.broadcast_heartbeat(heartbeat);
            self.publish_directory(context, outbox);
        }
        if context.now >= self.next_announcement_at {
            self.next_announcement_at = context.now + REFRESH_INTERVAL;
            let (membership, workers) =
                (context.config.membership.clone(), context.workers.list_infos());
            outbox.broadcast(PeerMessage::Announcement { membership, workers }, false);
        }
    }

    fn publish_directory(&mut self, context: &Context, outbox: &mut Outbox) {
        let (demoted, suspected) =
            (context.state.control.get_demoted(), context.suspicion.suspected);
        let administrator_keys = context.administrator_keys.as_slice();
        let is_current = self.directory.as_ref().is_some_and(|directory| {
            (directory.demoted, directory.suspected) == (demoted, suspected)
                && directory.revision == context.get_revision()
                && directory.membership.epoch == context.config.membership.epoch
                && directory.administrator_keys == administrator_keys
                && directory.workers.iter().eq(context.peers.iter_workers())
        });
        if is_current {
            return;
        }
        let directory = Box::new(Directory {
            revision: context.get_revision(),
            parameters: context.config.parameters.clone(),
            membership: context.config.membership.clone(),
            workers: context.peers.iter_workers().cloned().collect(),
            administrator_keys: administrator_keys.to_vec(),
            demoted,
            suspected,
        });
        for worker in context.workers.iter_ids() {
            outbox.send_to_worker(worker, WorkerCommand::Directory(directory.clone()));
        }
        self.directory = Some(directory);
    }
}
