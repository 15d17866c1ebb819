//! Workers joining and leaving, and what replicas announce to each other about them.

use std::time::Duration;

use selex_types::{
    Directory, Heartbeat, Membership, PeerMessage, ReplicaId, WorkerCommand, WorkerId, WorkerInfo,
};

use super::Coordinator;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// How long after its start a replica waits for its expected workers before it assigns buckets.
const WORKER_GRACE: Duration = Duration::from_secs(5);

impl Coordinator {
    pub(super) fn handle_worker_joined(&mut self, info: WorkerInfo) {
        let worker = info.id;
        self.handle_worker_left(worker);
        self.workers.insert(info);
        self.holdings.add_worker(worker);
        self.handle_worker_change();
    }

    pub(super) fn handle_worker_left(&mut self, worker: WorkerId) {
        if self.workers.contains(worker) {
            self.workers.remove(worker);
            self.holdings.remove_worker(worker);
            self.handle_worker_change();
            self.reassign_tasks(worker);
        }
    }

    pub(super) fn handle_heartbeat(&mut self, sender: ReplicaId, heartbeat: Heartbeat) {
        // A peer that is starting, or that was silent, may have missed the last announcement.
        if !self.health.is_responsive(sender, self.clock) || !heartbeat.is_ready {
            self.next_announcement_at =
                self.next_announcement_at.min(self.clock + HEARTBEAT_INTERVAL);
        }
        self.peers.set_heartbeat(sender, heartbeat);
        if heartbeat.is_ready {
            self.health.record_ready(sender, self.clock);
        }
    }

    pub(super) fn handle_announcement(
        &mut self,
        sender: ReplicaId,
        membership: Membership,
        workers: Vec<WorkerInfo>,
    ) {
        self.peers.set_workers(sender, workers);
        if membership.epoch > self.config.membership.epoch
            && self.peers.vouch_for_membership(sender, &membership)
        {
            self.adopt_membership(membership);
        }
    }

    /// Sends the periodic messages to peers, and any change of the directory to the workers.
    pub(super) fn send_announcements(&mut self) {
        if !self.workers.has_owners() && self.workers.len() > 0 && self.can_assign_buckets() {
            self.handle_worker_change();
        }
        if self.clock >= self.next_heartbeat_at {
            self.next_heartbeat_at = self.clock + HEARTBEAT_INTERVAL;
            let heartbeat = Heartbeat {
                applied_height: self.state.position.height,
                stable_height: self.state.base.position().height,
                is_ready: self.is_ready() && self.workers.has_owners(),
            };
            self.outbox.broadcast(PeerMessage::Heartbeat(heartbeat), false);
            self.publish_directory();
        }
        if self.clock >= self.next_announcement_at {
            self.next_announcement_at = self.clock + ANNOUNCEMENT_INTERVAL;
            let (membership, workers) = (self.config.membership.clone(), self.workers.list_infos());
            self.outbox.broadcast(PeerMessage::Announcement { membership, workers }, false);
        }
    }

    fn can_assign_buckets(&self) -> bool {
        self.workers.has_owners()
            || self.workers.len() >= self.config.expected_worker_count
            || self.clock > self.started_at + WORKER_GRACE
    }

    fn handle_worker_change(&mut self) {
        if self.can_assign_buckets() {
            for bucket in self.workers.assign_buckets(&self.state.placement) {
                self.holdings.invalidate_bucket(bucket);
            }
        }
        self.peers.set_workers(self.config.replica, self.workers.list_infos());
        self.next_announcement_at = self.clock;
        self.directory = None;
        self.publish_directory();
    }

    fn publish_directory(&mut self) {
        let (demoted, suspected) = (self.state.control.get_demoted(), self.health.get_suspected());
        let administrator_keys = self.state.registry.get_administrator_keys();
        let is_current = self.directory.as_ref().is_some_and(|directory| {
            (directory.demoted, directory.suspected) == (demoted, suspected)
                && directory.membership.epoch == self.config.membership.epoch
                && directory.administrator_keys == administrator_keys
                && directory.workers.iter().eq(self.peers.iter_workers())
        });
        if is_current {
            return;
        }
        let directory = Box::new(Directory {
            parameters: self.config.parameters.clone(),
            membership: self.config.membership.clone(),
            workers: self.peers.iter_workers().cloned().collect(),
            administrator_keys: administrator_keys.to_vec(),
            demoted,
            suspected,
        });
        for worker in self.workers.iter_ids() {
            self.outbox.send_to_worker(worker, WorkerCommand::Directory(directory.clone()));
        }
        self.directory = Some(directory);
    }
}
