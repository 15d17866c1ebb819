//! What the peers say that they store, and what follows from it although f of them may lie.

use std::collections::BTreeMap;

use selex_types::limits::MAX_FORMER_DATASET_COUNT;
use selex_types::timing::{PROGRESS_TIMEOUT, STALL_TIMEOUT};
use selex_types::{
    HistoryInventory, HistoryRefusals, LocalTime, Quorums, ReplicaId, ReplicaSet, Sequence,
};

pub(super) struct PeerInventories {
    quorums: Quorums,
    /// Each with the time of its arrival.
    inventories: BTreeMap<ReplicaId, (LocalTime, HistoryInventory)>,
    has_reached_quorum: bool,
}

impl PeerInventories {
    pub fn new(quorums: Quorums) -> Self {
        Self { quorums, inventories: BTreeMap::new(), has_reached_quorum: false }
    }

    pub fn insert(&mut self, peer: ReplicaId, mut inventory: HistoryInventory, now: LocalTime) {
        inventory.missing_datasets.truncate(MAX_FORMER_DATASET_COUNT);
        self.inventories.insert(peer, (now, inventory));
        self.has_reached_quorum |= self.inventories.len() + 1 >= self.quorums.strong();
    }

    /// A peer that was refilling and then fell silent must not count as lacking records forever.
    pub fn remove_expired(&mut self, now: LocalTime) {
        self.inventories.retain(|_, (received_at, _)| now <= *received_at + PROGRESS_TIMEOUT);
    }

    /// Returns whether there have been inventories of 2f peers since this replica started.
    pub fn has_reached_quorum(&self) -> bool {
        self.has_reached_quorum
    }

    pub fn find_peers(&self, predicate: impl Fn(&HistoryInventory) -> bool) -> ReplicaSet {
        let matches = self.inventories.iter().filter(|(_, (_, inventory))| predicate(inventory));
        matches.map(|(&peer, _)| peer).collect()
    }

    /// Returns whether 2f + 1 replicas know of no archiver, given this one's `own_sequence`. Only 2f
    /// can have missed one or deny it.
    pub fn is_archiver_detached(&self, own_sequence: Option<Sequence>) -> bool {
        let claimed = own_sequence.or_else(|| self.iter_archived_sequences().min());
        // Release 0.5 also reports no position once it has released an unarchived record for space.
        let peers = self.find_peers(|peer| {
            peer.archived_sequence.is_none()
                && (peer.denies_archiver
                    || claimed.is_none_or(|last| peer.first.0.saturating_sub(1) <= last.0))
        });
        peers.len() + usize::from(own_sequence.is_none()) >= self.quorums.strong()
    }

    /// Returns whether no attached archiver can be before `base`. One of any 2f peers knows its position.
    pub fn is_every_position_from(&self, base: Sequence) -> bool {
        self.is_archiver_detached(None)
            || (self.inventories.len() + 1 >= self.quorums.strong()
                && self.iter_archived_sequences().all(|last| base <= last))
    }

    fn iter_archived_sequences(&self) -> impl Iterator<Item = Sequence> {
        self.inventories.values().filter_map(|(_, inventory)| inventory.archived_sequence)
    }

    /// Returns whether 2f peers lack the version `number`. Its activation left 2f + 1 copies, so f faults,
    /// of which this replica's loss is one, cannot cause that.
    pub fn is_dataset_absent(&self, number: u32) -> bool {
        let peers = self.find_peers(|peer| peer.missing_datasets.contains(&number));
        peers.len() + 1 >= self.quorums.strong()
    }

    /// Returns whether 2f + 1 peers know of an archiver.
    pub fn is_attachment_confirmed(&self) -> bool {
        self.find_peers(|peer| peer.archived_sequence.is_some()).len() >= self.quorums.strong()
    }

    /// Returns the refusals of f + 1 replicas, and those of 2f + 1. Unless this one `has_archiver`,
    /// the refusals for an archiver's sake are outdated.
    pub fn find_refusals(&self, own: &HistoryRefusals, has_archiver: bool) -> [HistoryRefusals; 2] {
        let peers = self.inventories.values().map(|(_, inventory)| inventory);
        let peers = peers.filter(|peer| has_archiver || peer.archived_sequence.is_none());
        let reports = peers.map(|peer| &peer.refusals).chain([own]);
        [self.quorums.weak(), self.quorums.strong()]
            .map(|min_count| HistoryRefusals::find_common(reports.clone(), min_count))
    }

    /// Returns whether f + 1 peers have the records after `base` through `last`, and the space to keep
    /// them for an archiver. Every peer knows an archiver that `is_replicated`.
    pub fn is_kept_by_correct_peer(
        &self,
        base: Sequence,
        last: Sequence,
        is_replicated: bool,
    ) -> bool {
        let peers = self.find_peers(|peer| {
            (is_replicated || peer.archived_sequence.is_some())
                && !peer.is_overflowing
                && peer.first <= base.next()
                && last <= peer.last
        });
        peers.len() >= self.quorums.weak()
    }

    /// Returns the origin of the cluster's history, if f + 1 peers know it.
    pub fn find_origin_sequence(&self) -> Option<Sequence> {
        self.find_confirmed_value(|inventory| inventory.origin_sequence)
    }

    fn find_confirmed_value<T: Copy + Eq>(
        &self,
        get_value: impl Fn(&HistoryInventory) -> Option<T>,
    ) -> Option<T> {
        let mut values =
            self.inventories.values().filter_map(|(_, inventory)| get_value(inventory));
        values.find(|&value| {
            self.find_peers(|peer| get_value(peer) == Some(value)).len() >= self.quorums.weak()
        })
    }

    /// Returns the highest position of an archiver that f + 1 peers confirm.
    pub fn get_archived_sequence(&self) -> Option<Sequence> {
        let mut sequences = Vec::from_iter(self.iter_archived_sequences());
        sequences.sort_unstable();
        sequences.into_iter().nth_back(self.quorums.weak() - 1)
    }
}

/// Decides that the cluster does not retain an item that this replica lacks.
///
/// 2f + 1 replicas synced each certified record. If 2f + 1 lack it, then f + 1 are in both sets, so
/// a correct replica has released it. Liars can neither cause that conclusion nor prevent it.
#[derive(Default)]
pub(super) struct AbsenceDetector {
    lacked_by_quorum_since: Option<LocalTime>,
}

impl AbsenceDetector {
    /// Returns whether the item is absent, given the peers that lack it at `now`.
    pub fn check_absence(&mut self, quorums: Quorums, lacking: ReplicaSet, now: LocalTime) -> bool {
        let lacking_count = lacking.len() + 1;
        if lacking_count < quorums.strong() {
            self.lacked_by_quorum_since = None;
            return false;
        }
        lacking_count == quorums.replica_count
            || now >= *self.lacked_by_quorum_since.get_or_insert(now) + STALL_TIMEOUT
    }
}
