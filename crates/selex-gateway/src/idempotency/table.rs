//! The idempotency keys in memory. A key leaves only when its retention has passed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_client::PreparedRequest;
use selex_types::{Digest, Request, Timestamp, get_encoded_length};

use super::log::Durability;
use crate::response::JsonResponse;

/// The memory of an entry besides its encoding.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// All that is known about one key. In the log, a later record replaces an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    pub key: Digest,
    pub payload_digest: Digest,
    pub created_at: Timestamp,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Progress {
    Prepared(Box<Request>),
    Settled(JsonResponse),
}

pub(super) struct Entry {
    pub record: Record,
    /// Present while a task pursues the request.
    pub running: Option<Box<(PreparedRequest, Durability)>>,
}

impl Entry {
    fn get_charged_bytes(&self) -> usize {
        get_encoded_length(&self.record) + ENTRY_OVERHEAD_BYTES
    }
}

pub(super) struct Table {
    retention: Duration,
    /// A hash table of millions of entries would stall all calls while it grows.
    entries: BTreeMap<Digest, Entry>,
    creation_order: VecDeque<(Timestamp, Digest)>,
    byte_count: usize,
}

impl Table {
    pub fn new(retention: Duration) -> Self {
        Self { retention, entries: BTreeMap::new(), creation_order: VecDeque::new(), byte_count: 0 }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_entry(&self, key: Digest) -> Option<&Entry> {
        self.entries.get(&key)
    }

    pub fn insert_record(&mut self, record: Record) -> &mut Entry {
        if !self.has_entry(record.key, record.created_at) {
            self.creation_order.push_back((record.created_at, record.key));
        }
        self.remove_entry(record.key);
        let entry = Entry { record, running: None };
        self.byte_count += entry.get_charged_bytes();
        self.entries.entry(entry.record.key).or_insert(entry)
    }

    /// Replaces the entry of `record`, unless that has expired.
    pub fn update_record(&mut self, record: Record) {
        if self.has_entry(record.key, record.created_at) {
            self.insert_record(record);
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        let retention = self.retention;
        let is_expired = |(created_at, _): &mut (_, _)| now.duration_since(*created_at) > retention;
        while let Some((created_at, key)) = self.creation_order.pop_front_if(is_expired) {
            if self.has_entry(key, created_at) {
                self.remove_entry(key);
            }
        }
    }

    /// Applies a record from the log. A late record of an expired use of a key must not replace a
    /// newer use.
    pub fn recover_record(&mut self, record: Record, now: Timestamp) {
        let is_current = |entry: &Entry| entry.record.created_at <= record.created_at;
        if now.duration_since(record.created_at) <= self.retention
            && self.get_entry(record.key).is_none_or(is_current)
        {
            self.insert_record(record);
        }
    }

    fn has_entry(&self, key: Digest, created_at: Timestamp) -> bool {
        self.get_entry(key).is_some_and(|entry| entry.record.created_at == created_at)
    }

    fn remove_entry(&mut self, key: Digest) {
        self.byte_count -= self.entries.remove(&key).map_or(0, |entry| entry.get_charged_bytes());
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_record(key: u8, created_at_us: u64) -> Record {
        let progress = Progress::Settled(JsonResponse { status: 200, body: "{}".into() });
        let created_at = Timestamp(created_at_us);
        Record { key: Digest([key; 32]), payload_digest: Digest::ZERO, created_at, progress }
    }

    #[test]
    fn key_leaves_only_after_its_retention() {
        let mut table = Table::new(Duration::from_micros(10));
        table.insert_record(create_record(1, 100));
        table.update_record(create_record(1, 100));
        table.remove_expired(Timestamp(110));
        assert!(table.get_entry(Digest([1; 32])).is_some());
        table.remove_expired(Timestamp(111));
        table.update_record(create_record(1, 100));
        assert_eq!(table.byte_count(), 0);
    }

    #[test]
    fn recovery_keeps_the_newest_use_of_a_key() {
        let mut table = Table::new(Duration::from_micros(100));
        for created_at_us in [100, 120, 100] {
            table.recover_record(create_record(1, created_at_us), Timestamp(130));
        }
        table.remove_expired(Timestamp(210));
        assert_eq!(table.get_entry(Digest([1; 32])).unwrap().record, create_record(1, 120));
    }
}
