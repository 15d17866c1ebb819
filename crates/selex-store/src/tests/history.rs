use std::path::Path;

use selex_types::{
    ChunkRange, Digest, HistoryChunk, HistoryEntry, HistoryItem, HistoryPosition, HistoryWrite,
    OutcomeFingerprint, Sequence, StoredHistory, Timestamp,
};

use super::disk;
use crate::{HistoryStore, StoreError};

const SEGMENT_BYTES: u32 = 4096;

fn create_item(number: u64) -> HistoryItem {
    let [base, end] = [number, number + 1]
        .map(|sequence| HistoryPosition { sequence: Sequence(sequence), digest: Digest::ZERO });
    let range = ChunkRange { base, end, time: Timestamp(number) };
    HistoryItem::Chunk(HistoryChunk { range, records: vec![number as u8; 1000].into() })
}

pub fn create_write(numbers: std::ops::Range<u64>) -> HistoryWrite {
    let items = numbers.map(create_item).collect();
    HistoryWrite { items, segment_bytes: SEGMENT_BYTES, ..HistoryWrite::default() }
}

fn read_items(store: &HistoryStore, entries: &[HistoryEntry]) -> Vec<Option<HistoryItem>> {
    entries.iter().map(|entry| store.read_item(entry.location).unwrap()).collect()
}

fn reopen_entries(directory: &Path) -> Vec<HistoryEntry> {
    HistoryStore::open(directory).unwrap().1.entries
}

#[test]
fn written_items_survive_a_power_loss_at_any_point_of_the_next_write() {
    for free_bytes in (0..7000).step_by(331) {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = HistoryStore::open(directory.path()).unwrap();
        let written = store.write(&create_write(0..10)).unwrap().entries;
        disk::set_limits(free_bytes, usize::MAX);
        let error = store.write(&create_write(10..20)).unwrap_err();
        assert!(matches!(error, StoreError::DiskFull { .. }), "{error}");
        drop(store);
        disk::simulate_power_loss(directory.path(), free_bytes as u64 / 2);

        let (store, StoredHistory { entries, .. }) = HistoryStore::open(directory.path()).unwrap();
        assert_eq!(entries[..10], written);
        let expected: Vec<_> = (0..entries.len() as u64).map(create_item).map(Some).collect();
        assert_eq!(read_items(&store, &entries), expected);
        let later = store.write(&create_write(20..21)).unwrap().entries;
        drop(store);
        assert_eq!(reopen_entries(directory.path()), [entries, later].concat());
    }
}

#[test]
fn damaged_item_reads_as_absent_and_damaged_index_is_rebuilt() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = HistoryStore::open(directory.path()).unwrap();
    let mut entries = store.write(&create_write(0..8)).unwrap().entries;
    let segment = &disk::list_files(directory.path(), "history")[0];
    disk::flip_bit(segment, u64::from(entries[1].location.offset) + 500);
    drop(store);
    let (store, stored) = HistoryStore::open(directory.path()).unwrap();
    assert_eq!(stored.entries, entries, "the segment is not read");
    let expected: Vec<_> = (0..8).map(|index| (index != 1).then(|| create_item(index))).collect();
    assert_eq!(read_items(&store, &entries), expected);
    drop(store);

    disk::flip_bit(&disk::list_files(directory.path(), "index")[0], 20);
    entries.remove(1);
    assert_eq!(reopen_entries(directory.path()), entries);
}

#[test]
fn fetched_items_have_their_own_segment_which_is_removable_while_active() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = HistoryStore::open(directory.path()).unwrap();
    let write = HistoryWrite { fetched_items: vec![create_item(0)], ..create_write(5..6) };
    let [own, fetched] = store.write(&write).unwrap().entries[..] else { panic!("two entries") };
    let removed_segments = vec![fetched.location.segment];
    let write = HistoryWrite { removed_segments, items: Vec::new(), ..write };
    let refetched = store.write(&write).unwrap().entries[0];
    let expected = [Some(create_item(5)), None, Some(create_item(0))];
    assert_eq!(read_items(&store, &[own, fetched, refetched]), expected);
    drop(store);
    assert_eq!(reopen_entries(directory.path()), [own, refetched]);
}

#[test]
fn store_opens_and_frees_space_on_a_full_disk() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = HistoryStore::open(directory.path()).unwrap();
    let written = store.write(&create_write(0..6)).unwrap().entries;
    drop(store);
    disk::set_limits(0, usize::MAX);
    let (store, StoredHistory { entries, .. }) = HistoryStore::open(directory.path()).unwrap();
    assert_eq!(entries, written);
    store.write(&HistoryWrite { removed_segments: vec![0], ..create_write(0..0) }).unwrap();
    assert_eq!(disk::list_files(directory.path(), "history").len(), 1);
}

#[test]
fn fingerprints_are_kept_until_the_restart_sequence_passes_them() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = HistoryStore::open(directory.path()).unwrap();
    let create_fingerprint = |number: u32| OutcomeFingerprint {
        sequence: Sequence(number.into()),
        checksum: !number,
        is_success: Some(true),
    };
    for number in 1..=1000 {
        let fingerprints = vec![create_fingerprint(number)];
        let restart_sequence = Sequence(number.saturating_sub(100).into());
        store
            .write(&HistoryWrite { fingerprints, restart_sequence, ..create_write(0..0) })
            .unwrap();
    }
    drop(store);
    let (_, StoredHistory { fingerprints, .. }) = HistoryStore::open(directory.path()).unwrap();
    assert!(fingerprints.ends_with(&(901..=1000).map(create_fingerprint).collect::<Vec<_>>()));
    assert!(fingerprints.len() < 200, "{} are left", fingerprints.len());
}

#[test]
fn items_beyond_the_end_of_a_truncated_segment_are_not_listed() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = HistoryStore::open(directory.path()).unwrap();
    let entries = store.write(&create_write(0..8)).unwrap().entries;
    drop(store);
    let segment = &disk::list_files(directory.path(), "history")[0];
    disk::truncate_file(segment, u64::from(entries[3].location.offset) - 1);
    assert_eq!(reopen_entries(directory.path()), [&entries[..2], &entries[4..]].concat());
}

#[test]
fn next_start_lists_all_but_the_item_that_was_found_damaged() {
    // Items 4 to 7 are in a closed segment, and 8 to 10 in an active one.
    for damaged_index in [5, 9] {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = HistoryStore::open(directory.path()).unwrap();
        let mut entries = store.write(&create_write(0..11)).unwrap().entries;
        let location = entries.remove(damaged_index).location;
        let segment = &disk::list_files(directory.path(), "history")[location.segment as usize];
        disk::flip_bit(segment, location.offset.into());
        assert_eq!(store.read_item(location).unwrap(), None);
        entries.extend(store.write(&create_write(11..12)).unwrap().entries);
        drop(store);
        disk::simulate_power_loss(directory.path(), 0);
        assert_eq!(reopen_entries(directory.path()), entries);
    }
}

#[test]
fn unreadable_segment_without_an_index_fails_the_start_and_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let written = HistoryStore::open(directory.path()).unwrap().0.write(&create_write(0..2));
    disk::set_read_errors(".history", usize::MAX);
    assert!(matches!(HistoryStore::open(directory.path()), Err(StoreError::Io { .. })));
    disk::set_read_errors("", 0);
    assert_eq!(reopen_entries(directory.path()), written.unwrap().entries);
}

#[test]
fn next_start_lists_an_unreadable_item_before_its_replacement() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = HistoryStore::open(directory.path()).unwrap();
    let write_fetched = |number| {
        let write = HistoryWrite { fetched_items: vec![create_item(number)], ..create_write(0..0) };
        store.write(&write).unwrap().entries[0]
    };
    let earlier = write_fetched(0);
    let original = store.write(&create_write(1..2)).unwrap().entries[0];
    disk::set_read_errors("1.history", usize::MAX);
    assert_eq!(store.read_item(original.location).unwrap(), None);
    let replacement = write_fetched(1);
    drop(store);
    let (store, stored) = HistoryStore::open(directory.path()).unwrap();
    disk::set_read_errors("", 0);
    assert_eq!(stored.entries, [earlier, original, replacement]);
    assert_eq!(store.read_item(original.location).unwrap(), Some(create_item(1)));
}

#[test]
fn item_is_lost_only_if_its_bytes_are_wrong_or_missing() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = HistoryStore::open(directory.path()).unwrap();
    let location = store.write(&create_write(0..1)).unwrap().entries[0].location;
    let path = disk::list_files(directory.path(), "history").remove(0);
    assert!(!store.is_item_lost(location));
    disk::flip_bit(&path, u64::from(location.offset) + 500);
    assert!(store.is_item_lost(location));
    disk::truncate_file(&path, 100);
    assert!(store.is_item_lost(location));
    std::fs::remove_file(&path).unwrap();
    assert!(store.is_item_lost(location));
    // Reading a directory fails with another error.
    std::fs::create_dir(&path).unwrap();
    assert!(!store.is_item_lost(location));
}

#[test]
fn unreadable_index_is_rebuilt_only_from_an_intact_segment() {
    let directory = tempfile::tempdir().unwrap();
    let written = HistoryStore::open(directory.path()).unwrap().0.write(&create_write(0..4));
    let entries = written.unwrap().entries;
    disk::set_read_errors(".index", usize::MAX);
    assert_eq!(reopen_entries(directory.path()), entries);
    disk::flip_bit(&disk::list_files(directory.path(), "history")[0], 0);
    assert!(matches!(HistoryStore::open(directory.path()), Err(StoreError::Io { .. })));
    disk::set_read_errors("", 0);
    assert_eq!(reopen_entries(directory.path()), entries);
}
