//! Crashes, reuse and damage of the log.

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selex_types::{Digest, Height, Timestamp};

use super::{Disk, EpochRecord, FileDisk, Log};
use crate::block::BlockBody;
use crate::tests::disk::MemoryDisk;
use crate::wire::Origin;
use crate::{BlockId, Error};

const OWNER: Digest = Digest([1; 32]);

/// Returns the log, and the heights of its blocks above `pruned_height`.
fn recover_log(disk: &mut dyn Disk, pruned_height: u64) -> (Log, Vec<u64>) {
    let (log, blocks) = Log::recover(disk, OWNER, Height(pruned_height), rand::make_rng()).unwrap();
    if log.get_journal().get_epoch().is_none() {
        let genesis = BlockId { height: Height(0), digest: Digest::ZERO, time: Timestamp(0) };
        let origin = Origin { epoch: 0, genesis };
        log.get_journal().start_epoch(EpochRecord {
            origin,
            keys: vec![],
            closing_certificate: None,
        });
    }
    let mut heights: Vec<u64> = blocks.iter().map(|block| block.height.0).collect();
    heights.sort_unstable();
    (log, heights)
}

/// Logs a block and a section for `height`, and removes an older section.
fn append_view(log: &mut Log, height: u64, payload_bytes: usize) -> super::Write {
    let payload = vec![height as u8; payload_bytes].into();
    log.append_block(BlockBody {
        height: Height(height),
        time: Timestamp(0),
        parent: OWNER,
        payload,
    });
    log.get_journal().update_section(&height.to_be_bytes(), |contents| contents.push(height as u8));
    log.get_journal().remove_section(&height.wrapping_sub(3).to_be_bytes());
    log.request_write();
    log.start_write().unwrap()
}

async fn write_view(log: &mut Log, disk: &mut dyn Disk, height: u64, payload_bytes: usize) {
    disk.write(append_view(log, height, payload_bytes)).await.unwrap();
    log.complete_write();
}

/// Asserts that the journal is as the view of `height` left it.
fn assert_journal(log: &Log, height: u64) {
    let journal = log.get_journal();
    let read = |name: Vec<u8>| (name.clone(), journal.update_section(&name, |bytes| bytes.clone()));
    let actual: BTreeMap<_, _> = journal.list_sections().into_iter().map(read).collect();
    let views = height.saturating_sub(2).max(1)..=height;
    assert_eq!(actual, views.map(|view| (view.to_be_bytes().to_vec(), vec![view as u8])).collect());
}

#[tokio::test(start_paused = true)]
async fn write_torn_at_any_offset_is_all_or_nothing() {
    let mut outcomes = [0, 0];
    for torn_bytes in (0..200).chain((200..8192).step_by(61)) {
        let mut disk = MemoryDisk::default();
        let (mut log, _) = recover_log(&mut disk, 0);
        write_view(&mut log, &mut disk, 1, 10).await;
        drop(disk.write(append_view(&mut log, 2, 6000)));
        disk.finish_write(torn_bytes);
        let (mut log, heights) = recover_log(&mut disk, 0);
        let height = heights.len() as u64;
        assert_journal(&log, height);
        outcomes[heights.len() - 1] += 1;
        write_view(&mut log, &mut disk, height + 1, 10).await;
        assert_eq!(recover_log(&mut disk, 0).1, (1..=height + 1).collect::<Vec<_>>());
    }
    assert!(outcomes[0] > 0 && outcomes[1] > 0);
}

#[tokio::test(start_paused = true)]
async fn crashes_during_file_reuse_lose_no_durable_write() {
    let mut random = StdRng::seed_from_u64(1);
    let mut disk = MemoryDisk::default();
    let (mut log, _) = recover_log(&mut disk, 0);
    let (mut height, mut pruned_height) = (0, 0);
    for _ in 0..30 {
        for _ in 0..random.random_range(0..10) {
            height += 1;
            write_view(&mut log, &mut disk, height, random.random_range(0..2 << 20)).await;
            pruned_height = height.saturating_sub(8);
            log.prune_files(Height(pruned_height));
        }
        drop(disk.write(append_view(&mut log, height + 1, 3 << 20)));
        disk.finish_write(random.random_range(0..3 << 20));
        let heights;
        (log, heights) = recover_log(&mut disk, pruned_height);
        assert_eq!(heights, (pruned_height + 1..=height).collect::<Vec<_>>());
        assert_journal(&log, height);
    }
    assert!(disk.0.lock().files.0.len() <= 8);
}

#[tokio::test(start_paused = true)]
async fn damaged_batch_ends_its_segment() {
    let mut disk = MemoryDisk::default();
    let (mut log, _) = recover_log(&mut disk, 0);
    for height in 1..=4 {
        write_view(&mut log, &mut disk, height, 1000).await;
    }
    disk.0.lock().files.0[0][2 * 4096 + 500] ^= 1;
    let (log, heights) = recover_log(&mut disk, 0);
    assert_eq!(heights, [1, 2]);
    assert_journal(&log, 2);
}

#[tokio::test]
async fn files_survive_reopening_and_belong_to_one_owner_and_process() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("replica/log");
    let mut disk = FileDisk::open(&path).unwrap();
    assert!(matches!(FileDisk::open(&path), Err(Error::DirectoryLocked { .. })));
    let (mut log, _) = recover_log(&mut disk, 0);
    for height in 1..=5 {
        write_view(&mut log, &mut disk, height, 3 << 20).await;
    }
    drop(disk);
    let mut disk = FileDisk::open(&path).unwrap();
    let (log, heights) = recover_log(&mut disk, 1);
    assert_eq!(heights, [2, 3, 4, 5]);
    assert_journal(&log, 5);
    let foreign = Log::recover(&mut disk, Digest::ZERO, Height(0), rand::make_rng());
    assert!(matches!(foreign, Err(Error::ForeignLog)));
}

#[tokio::test]
async fn failed_write_names_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(directory.path()).unwrap();
    let (mut log, _) = recover_log(&mut disk, 0);
    fs::create_dir(directory.path().join("segment-0")).unwrap();
    let error = disk.write(append_view(&mut log, 1, 10)).await.unwrap_err();
    assert!(error.to_string().contains("segment-0"), "{error}");
}

#[tokio::test]
async fn writes_after_a_start_without_the_first_file_survive_the_next_start() {
    let directory = tempfile::tempdir().unwrap();
    for height in 1..=3 {
        if height == 3 {
            fs::remove_file(directory.path().join("segment-0")).unwrap();
        }
        let mut disk = FileDisk::open(directory.path()).unwrap();
        let (mut log, _) = recover_log(&mut disk, 0);
        write_view(&mut log, &mut disk, height, 10).await;
    }
    let (log, heights) = recover_log(&mut FileDisk::open(directory.path()).unwrap(), 0);
    assert_eq!(heights, [2, 3]);
    assert_journal(&log, 3);
}

#[tokio::test]
async fn write_to_a_removed_file_fails() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(directory.path()).unwrap();
    let (mut log, _) = recover_log(&mut disk, 0);
    write_view(&mut log, &mut disk, 1, 10).await;
    fs::remove_file(directory.path().join("segment-0")).unwrap();
    let error = disk.write(append_view(&mut log, 2, 10)).await.unwrap_err();
    assert!(error.to_string().contains("segment-0"), "{error}");
}

#[tokio::test]
async fn scrub_finds_a_damaged_batch_and_the_next_segment_has_the_journal() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(directory.path()).unwrap();
    let (mut log, _) = recover_log(&mut disk, 0);
    for height in 1..=3 {
        write_view(&mut log, &mut disk, height, 1000).await;
    }
    let (scrubber, path) = (disk.get_scrubber(), directory.path().join("segment-0"));
    assert!(scrubber.list_files().contains(&path) && !scrubber.scrub_file(&path));
    let mut bytes = fs::read(&path).unwrap();
    bytes[4096 + 500] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(scrubber.scrub_file(&path));
    log.request_segment();
    write_view(&mut log, &mut disk, 4, 10).await;
    assert!(!scrubber.list_files().iter().any(|path| scrubber.scrub_file(path)));
    drop(disk);
    let (log, heights) = recover_log(&mut FileDisk::open(directory.path()).unwrap(), 0);
    assert_eq!(heights, [1, 4]);
    assert_journal(&log, 4);
}

#[tokio::test]
async fn unreadable_file_is_replaced_once_it_holds_nothing_of_use() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [0, 1, 2].map(|index| directory.path().join(format!("segment-{index}")));
    paths.iter().for_each(|path| fs::write(path, []).unwrap());
    let mut disk = FileDisk::open(directory.path()).unwrap();
    let (mut log, _) = recover_log(&mut disk, 0);
    write_view(&mut log, &mut disk, 1, 10).await;
    let scrubber = disk.get_scrubber();
    for path in &paths {
        // Each read of a link to itself fails.
        fs::remove_file(path).unwrap();
        std::os::unix::fs::symlink(path, path).unwrap();
        assert!(scrubber.scrub_file(path), "{}", path.display());
    }
    log.request_segment();
    write_view(&mut log, &mut disk, 2, 10).await;
    assert_eq!(paths.each_ref().map(|path| path.is_symlink()), [true, false, false]);
    assert!(scrubber.has_unreadable_files());
    log.prune_files(Height(1));
    write_view(&mut log, &mut disk, 3, 10).await;
    assert!(!scrubber.has_unreadable_files());
    drop(disk);
    let (log, heights) = recover_log(&mut FileDisk::open(directory.path()).unwrap(), 1);
    assert_eq!(heights, [2, 3]);
    assert_journal(&log, 3);
}
