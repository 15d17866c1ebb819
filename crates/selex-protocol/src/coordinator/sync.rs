//! Catching up from a peer's checkpoint certificate.
//!
//! A replica that stays behind a peer's stable checkpoint asks for the certificate. If it cannot
//! reach that checkpoint from what it believes, it downloads the tables that differ. Its own
//! progress continues meanwhile, so a peer that cannot serve what it claims stalls nothing.

use std::time::Duration;

use selex_types::{
    Certificate, FaultKind, Height, Manifest, PeerMessage, ReplicaId, ReplicaSet, SyncRequest,
    SyncResponse, Timestamp, get_encoded_length,
};

use super::history::History;
use super::job::Adoption;
use super::log::RequestLog;
use super::state::ReplicatedState;
use super::transfer::{Target, Transfer};
use super::{Action, AgreementCommand, Coordinator, Job};

const ASK_INTERVAL: Duration = Duration::from_millis(400);
const ASK_INTERVAL_WITHOUT_STATE: Duration = Duration::from_millis(100);
/// A transfer gives way to a newer checkpoint when f + 1 peers lack its own, or after this long
/// without progress. A shorter time would restart the transfer forever on a slow link.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_OVERHEAD_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct StateSync {
    /// When the replica fell behind, last advanced while behind, or last asked.
    waiting_since: Option<Timestamp>,
    asked: ReplicaSet,
    transfer: Option<Transfer>,
    /// The newest certified checkpoint past that of the transfer.
    candidate: Option<Target>,
    /// The height of the last checkpoint whose transfer completed.
    transferred_height: Height,
    adoption: Option<Adoption>,
}

impl StateSync {
    /// Abandons whatever a new stable checkpoint at `height` makes unnecessary.
    pub fn handle_progress(&mut self, height: Height) {
        self.waiting_since = None;
        self.transfer.take_if(|transfer| transfer.target.height() <= height);
        self.candidate = None;
    }

    pub fn finish_assembly(&mut self, adoption: Adoption) {
        self.adoption = Some(adoption);
    }

    pub fn take_adoption(&mut self) -> Option<Adoption> {
        self.adoption.take()
    }

    fn get_newest_height(&self) -> Height {
        let targets =
            self.candidate.iter().chain(self.transfer.iter().map(|transfer| &transfer.target));
        targets.map(Target::height).fold(self.transferred_height, Height::max)
    }
}

impl Coordinator {
    pub(super) fn handle_sync_request(&mut self, sender: ReplicaId, request: SyncRequest) {
        if self.has_state && self.peers.charge_budget(sender, REQUEST_OVERHEAD_BYTES) {
            let response = self.serve_sync(Some(sender), request);
            self.peers.charge_budget(sender, get_encoded_length(&response));
            self.outbox.send_to_peer(sender, PeerMessage::SyncResponse(response));
        }
    }

    pub(super) fn handle_sync_response(&mut self, sender: ReplicaId, response: SyncResponse) {
        match response {
            SyncResponse::Checkpoint { certificate, manifest }
                if self.sync.asked.contains(sender) =>
            {
                self.sync.asked.remove(sender);
                self.handle_certificate(certificate, *manifest);
            }
            SyncResponse::Checkpoint { .. } => {}
            SyncResponse::Chunk { id, bytes } => {
                if let Some(transfer) = &mut self.sync.transfer
                    && transfer
                        .handle_chunk(sender, id, bytes, self.clock, &mut self.outbox)
                        .is_err()
                {
                    self.health.record_fault(sender, FaultKind::WrongBytes, self.clock);
                }
            }
        }
        self.advance_transfer();
    }

    pub(super) fn advance_sync(&mut self) {
        let stable_height = self.checkpoints.get_stable_height();
        let ahead: ReplicaSet = (self.outbox.peers.iter())
            .filter(|&peer| self.peers.get_heartbeat(peer).stable_height > stable_height)
            .collect();
        let interval = if self.has_state { ASK_INTERVAL } else { ASK_INTERVAL_WITHOUT_STATE };
        if ahead.is_empty() {
            self.sync.waiting_since = None;
        } else if self.clock >= *self.sync.waiting_since.get_or_insert(self.clock) + interval {
            self.sync.waiting_since = Some(self.clock);
            self.sync.asked = self.sync.asked.union(ahead);
            let message = PeerMessage::SyncRequest(SyncRequest::Checkpoint);
            self.outbox.push(Action::SendToPeers { recipients: ahead, message, is_urgent: true });
        }
        self.advance_transfer();
    }

    /// Replaces the replica's state with a checkpoint from peers, which is now on disk.
    pub(super) fn adopt_checkpoint(&mut self, adoption: Adoption) {
        let Adoption { checkpoint, changes, client_tables } = adoption;
        let (position, demoted) =
            (checkpoint.snapshot.position(), self.state.control.get_demoted());
        tracing::info!(height = %position.height, "adopting the peers' stable checkpoint");
        let running = self.log.iter().filter(|stored| stored.is_running());
        let running: Vec<_> = running.map(|stored| stored.sequence).collect();
        running.into_iter().for_each(|sequence| self.cancel_execution(sequence));
        let log = std::mem::replace(
            &mut self.log,
            RequestLog::new(position.sequence, self.quorums.replica_count),
        );
        self.outbox.push(Action::RunJob(Job::drop_value(log)));
        let is_skipping = !self.has_state || self.state.position.height < position.height;
        self.state = ReplicatedState::new(checkpoint.snapshot.clone(), client_tables);
        self.checkpoints.reset(checkpoint.clone());
        self.retention.history = History::default();
        self.has_state = true;
        self.counters.state_sync_count += 1;

        self.update_membership();
        if is_skipping {
            self.is_caught_up = false;
            let memberships = self.list_memberships();
            self.outbox.send_to_agreement(AgreementCommand::SkipTo { position, memberships });
        }
        self.handle_standing_changes(demoted);
        self.handle_new_stable_checkpoint(checkpoint, changes);
        self.purge_pool();
        for block in std::mem::take(&mut self.blocks) {
            if block.height > position.height {
                self.apply_block(block, true);
            }
        }
    }

    fn handle_certificate(&mut self, certificate: Certificate, manifest: Manifest) {
        let height = certificate.height;
        if height <= self.checkpoints.get_stable_height().max(self.sync.get_newest_height())
            || !self.is_certified(&certificate, &manifest)
        {
            return;
        }
        if let Some(index) = self.checkpoints.find_round(&certificate) {
            self.checkpoints.rounds[index].certificate.get_or_insert(certificate);
        } else if self.is_about_to_build(&manifest) {
            certificate.votes.into_iter().for_each(|vote| self.checkpoints.votes.insert(vote));
        } else {
            self.sync.candidate = Some(Target { certificate, manifest });
        }
    }

    /// A certificate is signed by the members of its checkpoint's epoch, of whom some may have been
    /// replaced since. Votes of f + 1 present members show that the manifest names them truthfully.
    fn is_certified(&self, certificate: &Certificate, manifest: &Manifest) -> bool {
        let (config, signers) = (&self.config, &manifest.control.membership);
        let voters: ReplicaSet = certificate.votes.iter().map(|vote| vote.body.voter).collect();
        let known_voters = voters.intersection(config.membership.find_common_replicas(signers));
        signers.quorums() == self.quorums
            && known_voters.len() >= self.quorums.weak()
            && (manifest.position.height, manifest.compute_root())
                == (certificate.height, certificate.root)
            && certificate.verify(config.cluster, signers, config.parameters.bucket_count).is_ok()
    }

    fn is_about_to_build(&self, manifest: &Manifest) -> bool {
        let position = manifest.position;
        let mut covered =
            self.log.iter_open().take_while(|stored| stored.sequence <= position.sequence);
        self.checkpoints.latest.position().height < position.height
            && position.height <= self.state.position.height
            && covered.all(|stored| stored.tally.get_believed().is_some())
    }

    fn advance_transfer(&mut self) {
        let sync = &mut self.sync;
        let is_replaceable = sync.transfer.as_ref().is_none_or(|transfer| {
            transfer.lacking.len() >= self.quorums.weak()
                || self.clock > transfer.progressed_at + STALL_TIMEOUT
        });
        // A completed transfer is adopted first: the replica can probably go on from there.
        let is_adopting = sync.transferred_height > self.checkpoints.get_stable_height();
        if is_replaceable
            && !is_adopting
            && let Some(target) = sync.candidate.take()
        {
            let (previous, local) = (sync.transfer.take(), &self.checkpoints.latest);
            let find_local = |index: usize, info| {
                let is_local = local.manifest().partitions.get(index) == Some(&info);
                let local_partition = is_local.then(|| local.partitions()[index].clone());
                local_partition.or_else(|| previous.as_ref()?.find_partition(index, info))
            };
            sync.transfer = Some(Transfer::new(target, self.outbox.peers, self.clock, find_local));
        }
        if let Some(transfer) = &mut sync.transfer {
            transfer.request_chunks(self.clock, &mut self.outbox);
        }
        if let Some(transfer) = sync.transfer.take_if(|transfer| transfer.is_complete()) {
            let (Target { certificate, manifest }, partitions) = transfer.into_parts();
            sync.transferred_height = certificate.height;
            let stable_sequence = self.state.base.position().sequence;
            let job = Job::assemble_snapshot(certificate, manifest, partitions, stable_sequence);
            self.outbox.push(Action::RunJob(job));
        }
    }
}
