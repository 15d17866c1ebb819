//! Fetches the certified checkpoints with which an archiver follows the history.
//!
//! A checkpoint can be verified only from a membership at most f replacements away. So every replica
//! keeps one checkpoint of each epoch after the first, forever. A replica that lacks some fetches
//! them newest first, and verifies each with the membership of the next later one that it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::{
    CheckpointHeader, ClusterId, LocalTime, Membership, PeerMessage, PublicKey, Quorums, ReplicaId,
    ReplicaSet,
};

use super::index::HistoryIndex;
use super::inventories::{AbsenceDetector, PeerInventories};
use super::reading::{HistoryRead, Reader};
use super::sources::SourceSelector;
use crate::coordinator::{Action, CoordinatorConfig, Outbox};

/// A checkpoint from a peer.
#[derive(Debug)]
pub(super) struct FetchedCheckpoint {
    pub sender: ReplicaId,
    pub header: Box<CheckpointHeader>,
    /// It is for an epoch of which this replica has none.
    pub is_for_epoch: bool,
}

pub(super) struct CertificateFetcher {
    cluster: ClusterId,
    own_key: PublicKey,
    quorums: Quorums,
    sources: SourceSelector,
    /// The senders of the checkpoints that are being verified.
    verifying: ReplicaSet,
    absences: BTreeMap<u64, AbsenceDetector>,
    /// Epochs that ended before any checkpoint, or whose checkpoints an earlier release discarded.
    absent_epochs: BTreeSet<u64>,
    /// The peers whose checkpoint of an epoch failed verification. They count as lacking it, since
    /// after forced replacements no checkpoint of that epoch may have f + 1 trusted signers.
    failed_sources: BTreeMap<u64, ReplicaSet>,
}

impl CertificateFetcher {
    pub fn new(config: &CoordinatorConfig, quorums: Quorums, peers: ReplicaSet) -> Self {
        Self {
            cluster: config.cluster,
            own_key: config.key.public_key(),
            quorums,
            sources: SourceSelector::new(peers),
            verifying: ReplicaSet::EMPTY,
            absences: BTreeMap::new(),
            absent_epochs: BTreeSet::new(),
            failed_sources: BTreeMap::new(),
        }
    }

    /// Returns whether to keep this replica's own certified `header` for its epoch.
    ///
    /// A new member starts from the end of the previous epoch, and fetches the peers' earlier checkpoint
    /// instead. Its own may end at the same request as the next epoch's, which an archive then skips.
    pub fn is_epoch_checkpoint(&self, header: &CheckpointHeader) -> bool {
        let is_member = |membership: &Membership| membership.find_replica(self.own_key).is_some();
        let is_joining = !is_member(header.membership())
            && header.manifest.control.next_membership.as_ref().is_some_and(is_member);
        !is_joining && self.is_signed_in_own_epoch(header)
    }

    /// Returns whether `header` can stand for its epoch: no later member's vote is among its votes.
    fn is_signed_in_own_epoch(&self, header: &CheckpointHeader) -> bool {
        header.certificate.verify_root(self.cluster, header.membership()).is_ok()
    }

    /// Returns whether `index` has a checkpoint of every epoch up to `current_epoch` that has one.
    pub fn is_complete(&self, index: &HistoryIndex, current_epoch: u64) -> bool {
        index.has_epoch(current_epoch) && self.find_required_epoch(index).is_none()
    }

    /// Requests the checkpoint of the newest missing epoch, or finds out that there is none.
    pub fn request_checkpoint(
        &mut self,
        outbox: &mut Outbox,
        (index, inventories): (&HistoryIndex, &PeerInventories),
        has_kept_certificates: bool,
        now: LocalTime,
    ) {
        let get_failed = |epoch| self.failed_sources.get(&epoch).copied().unwrap_or_default();
        let find_holders = |epoch| {
            inventories
                .find_peers(|peer| peer.epochs.contains(&epoch))
                .difference(get_failed(epoch))
        };
        let required = self.find_required_epoch(index);
        if let Some(epoch) = required {
            let lacking = inventories.find_peers(|inventory| inventory.lacks_epoch(epoch));
            let lacking = lacking.union(get_failed(epoch));
            // Replicas that have lost certificates cannot tell whether a silent one has this one.
            let intact = inventories.find_peers(|inventory| inventory.has_kept_certificates);
            let witness_count =
                lacking.intersection(intact).len() + usize::from(has_kept_certificates);
            let is_witnessed = witness_count >= self.quorums.weak()
                || lacking.len() + 1 == self.quorums.replica_count;
            let absence = self.absences.entry(epoch).or_default();
            if absence.check_absence(self.quorums, lacking, now) && is_witnessed {
                tracing::warn!(
                    epoch,
                    ?lacking,
                    "continuing without a certificate of an epoch, which these peers lack too"
                );
                self.absent_epochs.insert(epoch);
            }
        }
        let find_offered =
            || self.iter_missing_epochs(index).find(|&e| !find_holders(e).is_empty());
        if let Some(epoch) = required.or_else(find_offered)
            && let Some(peer) =
                self.sources.select_source(find_holders(epoch).difference(self.verifying), now)
        {
            outbox.send_to_peer(peer, PeerMessage::EpochCheckpointRequest { epoch });
        }
    }

    /// Starts to verify a peer's checkpoint if its epoch is missing, or else if `is_due`.
    pub fn handle_checkpoint(
        &mut self,
        outbox: &mut Outbox,
        (index, latest): (&HistoryIndex, &CheckpointHeader),
        (sender, header): (ReplicaId, Box<CheckpointHeader>),
        is_due: bool,
    ) {
        let epoch = header.membership().epoch;
        let is_for_epoch = self.sources.accept_response(sender) && !index.has_epoch(epoch);
        let is_verifiable = epoch <= latest.membership().epoch
            && header.sequence() <= latest.sequence()
            && (is_for_epoch || self.find_required_epoch(index).is_none());
        if (is_for_epoch || is_due) && is_verifiable && self.verifying.insert(sender) {
            let trusted_entry = index.find_epoch_checkpoint_from(epoch);
            let reader = Reader::Verifier {
                cluster: self.cluster,
                trusted: trusted_entry.is_none().then(|| latest.membership().clone()),
                fetched: FetchedCheckpoint { sender, header, is_for_epoch },
            };
            let entries = trusted_entry.into_iter().collect();
            outbox.push(Action::ReadHistory(HistoryRead { entries, reader }));
        }
    }

    /// Returns whether to store `fetched`, given whether f + 1 trusted members have signed it.
    pub fn finish_verification(
        &mut self,
        fetched: &FetchedCheckpoint,
        is_trusted: bool,
        now: LocalTime,
    ) -> bool {
        self.verifying.remove(fetched.sender);
        if !fetched.is_for_epoch {
            return is_trusted;
        }
        let is_valid = is_trusted && self.is_signed_in_own_epoch(&fetched.header);
        if is_valid {
            self.sources.record_success(fetched.sender, Duration::ZERO, now);
            // Earlier epochs are now verified with a closer membership.
            self.failed_sources.clear();
        } else if !is_trusted {
            let epoch = fetched.header.membership().epoch;
            self.failed_sources.entry(epoch).or_default().insert(fetched.sender);
        }
        is_valid
    }

    fn find_required_epoch(&self, index: &HistoryIndex) -> Option<u64> {
        self.iter_missing_epochs(index).find(|epoch| !self.absent_epochs.contains(epoch))
    }

    /// Iterates over the missing epochs that a stored one can verify, newest first.
    ///
    /// An absent epoch adds no distance. Its new member stayed demoted, so it and the next replacement
    /// changed at most f members together, unless that was forced.
    fn iter_missing_epochs(&self, index: &HistoryIndex) -> impl Iterator<Item = u64> {
        let max_distance = self.quorums.weak() - 1;
        let stored = index.iter_epochs().rev();
        let verifiable = stored.flat_map(move |end| {
            let epochs = (0..end).rev();
            let mut present = epochs.clone().filter(|epoch| !self.absent_epochs.contains(epoch));
            let first =
                max_distance.checked_sub(1).map_or(end, |index| present.nth(index).unwrap_or(0));
            epochs.take_while(move |&epoch| epoch >= first)
        });
        verifiable.filter(|&epoch| !index.has_epoch(epoch))
    }
}
