//! A model of the history store.

use std::collections::BTreeMap;
use std::convert::Infallible;

use rand::Rng;
use selex_protocol::coordinator::{HistoryRead, Input};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    HistoryEntry, HistoryItem, HistoryLocation, HistorySummary, HistoryWrite, HistoryWritten,
    OutcomeFingerprint, ReplicaId, StoredHistory, get_encoded_length,
};

use super::{NodeEvent, NodeId};
use crate::Cluster;

const FREE_BYTES: u64 = 1 << 40;

#[derive(Clone, Default)]
pub(crate) struct HistoryDisk {
    items: BTreeMap<HistoryLocation, HistoryItem>,
    fingerprints: Vec<OutcomeFingerprint>,
    /// Each write makes new segments.
    next_segment: u32,
    /// No write ends.
    is_stalled: bool,
    /// The items that were made unreadable. A replica cannot know that before it reads one.
    pub damaged_items: Vec<HistorySummary>,
}

impl HistoryDisk {
    pub fn open(&self) -> StoredHistory {
        let create_entry = |(&location, item): (_, &HistoryItem)| HistoryEntry {
            summary: item.summarize(),
            location,
        };
        let entries = self.items.iter().map(create_entry).collect();
        StoredHistory { entries, fingerprints: self.fingerprints.clone(), free_bytes: FREE_BYTES }
    }

    fn write(&mut self, write: HistoryWrite) -> HistoryWritten {
        if !write.removed_segments.is_empty() {
            self.items.retain(|location, _| !write.removed_segments.contains(&location.segment));
        }
        let is_obsolete = |entry: &OutcomeFingerprint| entry.sequence <= write.restart_sequence;
        self.fingerprints.drain(..self.fingerprints.iter().take_while(|e| is_obsolete(e)).count());
        self.fingerprints.extend(write.fingerprints);
        let mut entries = Vec::new();
        for items in [write.items, write.fetched_items, write.permanent_items] {
            self.next_segment += 1;
            for (offset, item) in (0..).zip(items) {
                let byte_count = get_encoded_length(&item) as u32;
                let location = HistoryLocation { segment: self.next_segment, offset, byte_count };
                entries.push(HistoryEntry { summary: item.summarize(), location });
                self.items.insert(location, item);
            }
        }
        HistoryWritten { entries, free_bytes: FREE_BYTES }
    }
}

impl Cluster {
    pub(super) fn start_history_write(&mut self, node: NodeId, write: HistoryWrite) {
        let delay = self.draw_delay(self.conditions.max_disk_delay);
        self.schedule_on_node(node, delay, NodeEvent::WriteHistory(write));
    }

    /// The write is durable a moment before the coordinator learns it.
    pub(super) fn finish_history_write(&mut self, node: NodeId, write: HistoryWrite) {
        if self.nodes[node].disks.history.is_stalled {
            return self.schedule_on_node(node, POLL_INTERVAL, NodeEvent::WriteHistory(write));
        }
        let written = self.nodes[node].disks.history.write(write);
        let delay = self.draw_delay(self.conditions.max_disk_delay);
        self.schedule_on_node(node, delay, NodeEvent::Input(Input::HistoryWritten(written)));
    }

    pub(super) fn read_history(&mut self, node: NodeId, read: HistoryRead) {
        let items = &self.nodes[node].disks.history.items;
        let Ok(output) =
            read.run(|location| Ok::<_, Infallible>(items.get(&location).cloned()), |_| true);
        let delay = self.draw_delay(self.conditions.max_disk_delay);
        self.schedule_on_node(node, delay, NodeEvent::Input(Input::HistoryRead(output)));
    }

    /// Stalls or resumes the history writes of all replicas. Their other stores are unaffected.
    pub fn set_history_stalled(&mut self, is_stalled: bool) {
        for &node in &self.members {
            self.nodes[node].disks.history.is_stalled = is_stalled;
        }
    }

    /// Makes one chunk of `replica`'s history unreadable.
    pub fn damage_history(&mut self, replica: ReplicaId) {
        let HistoryDisk { items, damaged_items, .. } =
            &mut self.nodes[self.members[replica.index()]].disks.history;
        let chunks = items.iter().filter(|(_, item)| matches!(item, HistoryItem::Chunk(_)));
        let locations: Vec<_> = chunks.map(|(&location, _)| location).collect();
        let item = items.remove(&locations[self.random.random_range(0..locations.len())]);
        damaged_items.extend(item.map(|item| item.summarize()));
    }
}
