//! Catching up from a peer's checkpoint certificate.
//!
//! A replica that stays behind a peer's stable checkpoint asks for the certificate. If it cannot
//! reach that checkpoint from the outcomes that it knows, it downloads the tables that differ. Its own
//! progress continues meanwhile, so a peer that cannot serve what it claims stalls nothing.
//!
//! A faulty peer can have certificates that no other peer has. So each peer's checkpoint is a
//! candidate, and a peer whose transfer has failed waits until the others have had their turn.
//!
//! An install applies all later blocks again, and the replica still lacks the receipts that it has missed
//! for those. So after one install it waits for a checkpoint that covers them, as long as checkpoints advance.

mod transfer;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use selex_types::timing::{GRACE_PERIOD, STALL_TIMEOUT};
use selex_types::{
    Certificate, ChunkId, Digest, FaultKind, Height, LocalTime, Manifest, PeerMessage, ReplicaId,
    ReplicaSet, Snapshot, SyncRequest,
};

use super::job::PreparedCheckpoint;
use super::{Action, Context, Job, Observation, Outbox};
use crate::PeerError;
pub(super) use transfer::Target;
use transfer::Transfer;

const REQUEST_INTERVAL: Duration = Duration::from_millis(400);
/// From this share of its limit on stored requests, a replica installs any checkpoint.
const MAX_WAITING_BACKLOG: f64 = 0.5;

#[derive(Default)]
pub(super) struct StateSync {
    /// When the replica fell behind, last advanced while behind, or last asked.
    waiting_since: Option<LocalTime>,
    /// The peers whose response is outstanding, each with the time of its request.
    requested_at: BTreeMap<ReplicaId, LocalTime>,
    transfer: Option<Transfer>,
    /// Each peer's latest checkpoint that needs a transfer.
    candidates: BTreeMap<ReplicaId, Target>,
    /// When the first candidate since the last progress arrived.
    first_candidate_at: Option<LocalTime>,
    /// How many transfers of each peer's checkpoints have started since the last progress.
    transfer_counts: BTreeMap<ReplicaId, u64>,
    /// The root that each peer has last offered, with the epoch in which it did.
    offered_roots: BTreeMap<ReplicaId, (u64, Digest)>,
    /// The height of the last checkpoint whose transfer completed.
    transferred_height: Height,
    /// The peers' applied height when this replica first found itself behind. It may have missed the receipts
    /// up to there. A stable checkpoint of its own resets it.
    missed_height: Option<Height>,
    /// When the highest candidate arrived.
    highest_candidate_at: LocalTime,
    fetched: Option<PreparedCheckpoint>,
}

impl StateSync {
    /// Abandons whatever a new stable checkpoint at `height` makes unnecessary.
    pub fn handle_progress(&mut self, height: Height) {
        self.waiting_since = None;
        self.missed_height.take_if(|_| height != self.transferred_height);
        self.transfer.take_if(|transfer| transfer.target.height() <= height);
        self.candidates.clear();
        self.first_candidate_at = None;
        self.transfer_counts.clear();
    }

    /// Makes `target`, which `peer` has offered, a candidate for the next transfer.
    pub fn set_candidate(&mut self, peer: ReplicaId, target: Target, now: LocalTime) {
        self.first_candidate_at.get_or_insert(now);
        if self.candidates.values().all(|known| known.height() < target.height()) {
            self.highest_candidate_at = now;
        }
        self.candidates.insert(peer, target);
    }

    pub fn finish_assembly(&mut self, fetched: PreparedCheckpoint) {
        self.fetched = Some(fetched);
    }

    pub fn take_fetched(&mut self) -> Option<PreparedCheckpoint> {
        self.fetched.take()
    }

    /// Returns the height up to which a checkpoint of `peer` is of no use.
    fn get_known_height(&self, peer: ReplicaId) -> Height {
        let candidate = self.candidates.get(&peer).map(Target::height);
        candidate.into_iter().fold(self.transferred_height, Height::max)
    }

    /// Asks the peers that have stayed ahead of this replica for their stable checkpoints.
    pub fn request_certificates(&mut self, context: &Context, outbox: &mut Outbox) {
        let stable_height = context.state.base.position().height;
        let ahead: ReplicaSet = (context.get_peer_ids().iter())
            .filter(|&peer| context.peers.get_heartbeat(peer).stable_height > stable_height)
            .collect();
        if ahead.len() >= context.quorums.weak() {
            self.missed_height.get_or_insert(context.peers.get_quorum_height());
        }
        if ahead.is_empty() {
            self.waiting_since = None;
        } else if context.now >= *self.waiting_since.get_or_insert(context.now) + REQUEST_INTERVAL {
            self.waiting_since = Some(context.now);
            let is_due = |peer: &ReplicaId| {
                context.peers.get_heartbeat(*peer).stable_height > self.get_known_height(*peer)
                    && (self.requested_at.get(peer))
                        .is_none_or(|&time| context.now >= time + GRACE_PERIOD)
            };
            let recipients: ReplicaSet = ahead.iter().filter(is_due).collect();
            self.requested_at.extend(recipients.iter().map(|peer| (peer, context.now)));
            let message = PeerMessage::SyncRequest(SyncRequest::Checkpoint);
            outbox.push(Action::SendToPeers { recipients, message, is_urgent: true });
        }
    }

    /// A certificate is signed by the members of its checkpoint's epoch, of whom some may have been
    /// replaced since. The manifest names them truthfully if this replica has built it, or f + 1
    /// present members have voted for it or offer it.
    fn is_certified(
        &self,
        context: &Context,
        certificate: &Certificate,
        manifest: &Manifest,
        is_built: bool,
    ) -> bool {
        let (config, signers) = (&context.config, &manifest.control.membership);
        let voters: ReplicaSet = certificate.votes.iter().map(|vote| vote.body.voter).collect();
        let known_voters = voters.intersection(config.membership.find_common_replicas(signers));
        let offer = (config.membership.epoch, certificate.root);
        let offerers = self.offered_roots.iter().filter(|(_, offered)| **offered == offer);
        let witnesses = known_voters.union(offerers.map(|(&peer, _)| peer).collect());
        signers.quorums() == context.quorums
            && (is_built || witnesses.len() >= context.quorums.weak())
            && (manifest.position.height, manifest.compute_root())
                == (certificate.height, certificate.root)
            && certificate.verify(config.cluster, signers, config.parameters.bucket_count).is_ok()
    }

    /// Starts, continues or finishes the transfer. Partitions that `local` has are not downloaded.
    pub fn advance_transfer(&mut self, context: &Context, outbox: &mut Outbox, local: &Snapshot) {
        let is_replaceable = self.transfer.as_ref().is_none_or(|transfer| {
            transfer.lacking.len() >= context.quorums.weak()
                || context.now > transfer.progressed_at + STALL_TIMEOUT
        });
        // A completed transfer is installed first: the replica can probably go on from there.
        let is_installing = self.transferred_height > context.state.base.position().height;
        // On a slow cluster, the checkpoint's blocks may only be waiting for this replica's log write.
        let block_wait = context.quorum_delay.saturating_sub(REQUEST_INTERVAL);
        let is_awaiting_blocks = context.is_ready()
            && self.first_candidate_at.is_some_and(|time| context.now < time + block_wait);
        if is_replaceable
            && !is_installing
            && !is_awaiting_blocks
            && let Some(target) = self.select_candidate(context, local)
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

    /// Returns the newest other checkpoint of the peers that have had the fewest transfers.
    fn select_candidate(&mut self, context: &Context, local: &Snapshot) -> Option<Target> {
        // This replica may have discarded a checkpoint that it has built. It needs that one only if no
        // later one becomes stable.
        let timeout = GRACE_PERIOD + context.quorum_delay;
        let is_overdue = self.first_candidate_at.is_some_and(|time| context.now > time + timeout);
        let known = if is_overdue { &*context.state.base } else { local };
        let current_height = self.transfer.as_ref().map(|transfer| transfer.target.height());
        // The next checkpoint may need this replica's vote.
        let may_wait = self.transferred_height == context.state.base.position().height
            && context.now < self.highest_candidate_at + STALL_TIMEOUT
            && context.checkpoint_backlog < MAX_WAITING_BACKLOG;
        let is_premature = |height| {
            may_wait && Some(height) < self.missed_height && height <= context.state.position.height
        };
        let others = self.candidates.iter().filter(|(_, target)| {
            Some(target.height()) != current_height
                && target.height() > known.position().height
                && !is_premature(target.height())
        });
        let (&peer, target) = others.min_by_key(|(peer, target)| {
            (self.transfer_counts.get(peer), Reverse(target.height()))
        })?;
        *self.transfer_counts.entry(peer).or_default() += 1;
        Some(target.clone())
    }

    /// Returns a peer's checkpoint if it was asked for, is certified, and is newer than its last one.
    /// `is_built` says that this replica has a pending checkpoint with the same root.
    pub fn verify_checkpoint(
        &mut self,
        context: &Context,
        sender: ReplicaId,
        certificate: Certificate,
        manifest: Manifest,
        is_built: bool,
    ) -> Result<Option<Target>, PeerError> {
        let was_asked = self.requested_at.remove(&sender).is_some();
        let known_height = context.state.base.position().height.max(self.get_known_height(sender));
        if !was_asked || certificate.height <= known_height {
            return Ok(None);
        }
        self.offered_roots.insert(sender, (context.config.membership.epoch, certificate.root));
        if !self.is_certified(context, &certificate, &manifest, is_built) {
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

#[cfg(test)]
mod tests {
    use selex_types::{BucketSet, CheckpointVote, Position, SecretKey};

    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn offers_of_present_members_stand_in_for_the_votes_of_replaced_ones() {
        let mut context = create_context(1);
        let (base, height) = (&context.state.base, Height(9));
        let position = Position { height, ..base.position() };
        let snapshot =
            base.create_successor(position, Digest::ZERO, base.control().clone(), [], []);
        let (root, mut buckets) = (snapshot.root(), BucketSet::default());
        context.state.placement.iter_buckets().for_each(|bucket| _ = buckets.insert(bucket));
        let sign_vote = |index| {
            let (voter, holds_changes, holds_all) =
                (ReplicaId(index), buckets.clone(), buckets.clone());
            let vote = CheckpointVote { voter, height, root, holds_changes, holds_all };
            SecretKey::from_seed([index; 32]).sign(context.config.cluster, vote)
        };
        let certificate = Certificate { height, root, votes: (0..7).map(sign_vote).collect() };
        for member in &mut context.config.membership.members[..4] {
            member.key = SecretKey::generate().public_key();
        }
        let mut sync = StateSync::default();
        let is_accepted = |(sender, is_built)| {
            let (sender, manifest) = (ReplicaId(sender), snapshot.manifest().clone());
            sync.requested_at.insert(sender, context.now);
            let result =
                sync.verify_checkpoint(&context, sender, certificate.clone(), manifest, is_built);
            matches!(result, Ok(Some(_)))
        };
        // Replicas 4 to 6 have voted, so only the offer of replica 7 adds a witness.
        let offers = [(4, false), (5, false), (5, true), (7, false)];
        assert_eq!(offers.map(is_accepted), [false, false, true, true]);
    }
}
