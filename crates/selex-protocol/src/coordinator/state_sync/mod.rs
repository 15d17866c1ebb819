//! Catching up from a peer's checkpoint certificate.
//!
//! A replica that stays behind a peer's stable checkpoint asks for the certificate. If it cannot
//! reach that checkpoint from the outcomes that it knows, it downloads the tables that differ. Its own
//! progress continues meanwhile, so a peer that cannot serve what it claims stalls nothing.

mod transfer;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use selex_types::{
    Certificate, ChunkId, FaultKind, Height, LocalTime, Manifest, PeerMessage, ReplicaId,
    ReplicaSet, Snapshot, SyncRequest,
};

use super::job::PreparedCheckpoint;
use super::{Action, Context, Job, Observation, Outbox};
use crate::PeerError;
pub(super) use transfer::Target;
use transfer::Transfer;

const REQUEST_INTERVAL: Duration = Duration::from_millis(400);
/// An unanswered request is repeated only after this long. A manifest can take longer than
/// `REQUEST_INTERVAL` on a slow link, where repeats would delay all other messages without limit.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

/// A peer keeps a checkpoint for this long after a request for it. So a transfer gives way to a newer
/// checkpoint after this long without progress, or when f + 1 peers lack its own.
pub(super) const SNAPSHOT_LEASE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StateSync {
    /// When the replica fell behind, last advanced while behind, or last asked.
    waiting_since: Option<LocalTime>,
    /// The peers whose response is outstanding, each with the time of its request.
    requested_at: BTreeMap<ReplicaId, LocalTime>,
    transfer: Option<Transfer>,
    /// The newest certified checkpoint past that of the transfer.
    candidate: Option<Target>,
    /// The height of the last checkpoint whose transfer completed.
    transferred_height: Height,
    fetched: Option<PreparedCheckpoint>,
}

impl StateSync {
    /// Abandons whatever a new stable checkpoint at `height` makes unnecessary.
    pub fn handle_progress(&mut self, height: Height) {
        self.waiting_since = None;
        self.transfer.take_if(|transfer| transfer.target.height() <= height);
        self.candidate = None;
    }

    /// Makes `target` the checkpoint of the next transfer.
    pub fn set_candidate(&mut self, target: Target) {
        self.candidate = Some(target);
    }

    pub fn finish_assembly(&mut self, fetched: PreparedCheckpoint) {
        self.fetched = Some(fetched);
    }

    pub fn take_fetched(&mut self) -> Option<PreparedCheckpoint> {
        self.fetched.take()
    }

    fn get_newest_height(&self) -> Height {
        let targets =
            self.candidate.iter().chain(self.transfer.iter().map(|transfer| &transfer.target));
        targets.map(Target::height).fold(self.transferred_height, Height::max)
    }

    /// Asks the peers that have stayed ahead of this replica for their stable checkpoints.
    pub fn request_certificates(&mut self, context: &Context, outbox: &mut Outbox) {
        let stable_height = context.state.base.position().height;
        let ahead: ReplicaSet = (context.get_peer_ids().iter())
            .filter(|&peer| context.peers.get_heartbeat(peer).stable_height > stable_height)
            .collect();

        if ahead.is_empty() {
            self.waiting_since = None;
        } else if context.now >= *self.waiting_since.get_or_insert(context.now) + REQUEST_INTERVAL {
            self.waiting_since = Some(context.now);
            let is_due = |peer: &ReplicaId| {
                context.peers.get_heartbeat(*peer).stable_height > self.get_newest_height()
                    && (self.requested_at.get(peer))
                        .is_none_or(|&time| context.now >= time + RESPONSE_TIMEOUT)
            };
            let recipients: ReplicaSet = ahead.iter().filter(is_due).collect();
            self.requested_at.extend(recipients.iter().map(|peer| (peer, context.now)));
            let message = PeerMessage::SyncRequest(SyncRequest::Checkpoint);
            outbox.push(Action::SendToPeers { recipients, message, is_urgent: true });
        }
    }

    /// A certificate is signed by the members of its checkpoint's epoch, of whom some may have been
    /// replaced since. Votes of f + 1 present members show that the manifest names them truthfully.
    fn is_certified(
        &self,
        context: &Context,
        certificate: &Certificate,
        manifest: &Manifest,
    ) -> bool {
        let (config, signers) = (&context.config, &manifest.control.membership);
        let voters: ReplicaSet = certificate.votes.iter().map(|vote| vote.body.voter).collect();
        let known_voters = voters.intersection(config.membership.find_common_replicas(signers));
        signers.quorums() == context.quorums
            && known_voters.len() >= context.quorums.weak()
            && (manifest.position.height, manifest.compute_root())
                == (certificate.height, certificate.root)
            && certificate.verify(config.cluster, signers, config.parameters.bucket_count).is_ok()
    }

    /// Starts, continues or finishes the transfer. Partitions that `local` has are not downloaded.
    pub fn advance_transfer(&mut self, context: &Context, outbox: &mut Outbox, local: &Snapshot) {
        let is_replaceable = self.transfer.as_ref().is_none_or(|transfer| {
            transfer.lacking.len() >= context.quorums.weak()
                || context.now > transfer.progressed_at + SNAPSHOT_LEASE
        });
        // A completed transfer is installed first: the replica can probably go on from there.
        let is_installing = self.transferred_height > context.state.base.position().height;
        if is_replaceable
            && !is_installing
            && let Some(target) = self.candidate.take()
        {
            let previous = self.transfer.take();
            let find_local = |index: usize, info| {
                let is_local = local.manifest().partitions.get(index) == Some(&info);
                let local_partition = is_local.then(|| local.partitions()[index].clone());
                local_partition.or_else(|| previous.as_ref()?.find_partition(index, info))
            };
            self.transfer =
                Some(Transfer::new(target, context.get_peer_ids(), context.now, find_local));
        }
        if let Some(transfer) = &mut self.transfer {
            transfer.request_chunks(context.now, outbox);
        }
        if let Some(transfer) = self.transfer.take_if(|transfer| transfer.is_complete()) {
            let (Target { certificate, manifest }, partitions) = transfer.into_parts();
            self.transferred_height = certificate.height;
            let stable_sequence = context.state.base.position().sequence;
            let job = Job::assemble_snapshot(certificate, manifest, partitions, stable_sequence);
            outbox.push(Action::RunJob(job));
        }
    }

    /// Returns a peer's checkpoint if it was asked for, is certified, and is newer than any known.
    pub fn verify_checkpoint(
        &mut self,
        context: &Context,
        sender: ReplicaId,
        certificate: Certificate,
        manifest: Manifest,
    ) -> Result<Option<Target>, PeerError> {
        let was_asked = self.requested_at.remove(&sender).is_some();
        let known_height = context.state.base.position().height.max(self.get_newest_height());
        if !was_asked || certificate.height <= known_height {
            return Ok(None);
        }
        if !self.is_certified(context, &certificate, &manifest) {
            return Err(PeerError::InvalidCertificate);
        }
        Ok(Some(Target { certificate, manifest }))
    }

    pub fn handle_chunk(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        sender: ReplicaId,
        id: ChunkId,
        bytes: Option<Bytes>,
    ) {
        if let Some(transfer) = &mut self.transfer
            && transfer.handle_chunk(sender, id, bytes, context.now, outbox).is_err()
        {
            outbox.reject_input(sender, PeerError::WrongBytes);
            outbox.observe(sender, Observation::Fault(FaultKind::WrongBytes));
        }
    }
}
