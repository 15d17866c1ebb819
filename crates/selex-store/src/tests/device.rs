//! Stores whose page cache has bytes that the device lacks, as after a failed sync or damage.
//!
//! These tests mount a loop device. `.ci/run` runs them with `--ignored` where that is permitted.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use super::checkpoints::{create_genesis, create_successor};
use super::disk;
use super::history::create_write;
use super::objects::{BUCKET_COUNT, create_key, create_object};
use crate::{CheckpointStore, HistoryStore, JournalScrub, Loaded, ObjectStore};

/// An ext4 file system in an image. It is detached, so it ends with the process at the latest.
struct LoopFileSystem {
    root: File,
    directory: TempDir,
}

impl LoopFileSystem {
    fn mount_image() -> Self {
        Self::mount_with_options("loop")
    }

    fn mount_with_options(options: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let run_script = |script: &str| run_script(&directory, script);
        let script = format!(
            "mkdir root && mkfs.ext4 -q -b 4096 image 16M && mount -o {options} image root"
        );
        assert!(run_script(&script), "cannot mount an image with the options {options}");
        let root = File::open(directory.path().join("root")).unwrap();
        assert!(run_script("umount --lazy root"));
        Self { root, directory }
    }

    fn get_store_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}/store", self.root.as_raw_fd()).into()
    }

    /// Zeroes the start of the store's newest file with `extension`, on the device only.
    fn damage_file(&self, extension: &str) {
        let path = disk::list_files(&self.get_store_path(), extension).pop().unwrap();
        let contents = fs::read(&path).unwrap();
        let image_path = self.directory.path().join("image");
        let image = fs::read(&image_path).unwrap();
        let matches =
            Vec::from_iter(image.chunks(4096).map(|block| block.starts_with(&contents[..64])));
        let file = File::options().write(true).open(image_path).unwrap();
        // The file system's journal may have a copy of the file.
        for index in (1..matches.len()).filter(|&index| matches[index] && !matches[index - 1]) {
            file.write_all_at(&[0; 64], 4096 * index as u64).unwrap();
        }
    }
}

fn run_script(directory: &TempDir, script: &str) -> bool {
    let output = Command::new("sh").args(["-c", script]).current_dir(directory).output();
    output.unwrap().status.success()
}

fn open_objects(path: &Path) -> ObjectStore {
    ObjectStore::open(path, BUCKET_COUNT).unwrap()
}

fn create_objects(path: &Path) -> ObjectStore {
    let store = open_objects(path);
    store.write_version(create_key(7, 1), &create_object(&[77])).unwrap();
    store.sync().unwrap();
    store
}

#[test]
#[ignore = "mounts a loop device"]
fn object_store_starts_without_a_record_that_only_the_cache_has() {
    let file_system = LoopFileSystem::mount_image();
    let path = file_system.get_store_path();
    drop(create_objects(&path));
    file_system.damage_file("journal");
    assert_eq!(open_objects(&path).get_digests(&[create_key(7, 1)]), [None]);
}

/// With `data=journal`, ext4 accepts `O_DIRECT` and reads from the page cache.
#[test]
#[ignore = "mounts a loop device"]
fn start_and_scrub_read_the_device_on_a_file_system_without_direct_reads() {
    for is_scrub in [false, true] {
        let file_system = LoopFileSystem::mount_with_options("loop,data=journal");
        let path = file_system.get_store_path();
        let store = create_objects(&path);
        // That moves the data from the file system's journal to its blocks.
        let root = format!("/proc/{}/fd/{}", std::process::id(), file_system.root.as_raw_fd());
        assert!(run_script(
            &file_system.directory,
            &format!("fsfreeze -f {root} && fsfreeze -u {root}")
        ));
        if is_scrub {
            file_system.damage_file("pages");
            assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap().len(), 1);
        } else {
            drop(store);
            file_system.damage_file("journal");
            assert_eq!(open_objects(&path).get_digests(&[create_key(7, 1)]), [None]);
        }
    }
}

#[test]
#[ignore = "mounts a loop device"]
fn checkpoint_store_starts_without_a_save_that_only_the_cache_has() {
    let file_system = LoopFileSystem::mount_image();
    let open_checkpoints = || {
        let store = CheckpointStore::open(&file_system.get_store_path()).unwrap();
        (store.load().unwrap().map(|checkpoint| checkpoint.snapshot.root()), store)
    };
    let genesis = create_genesis(10);
    open_checkpoints().1.save(&genesis).unwrap();
    open_checkpoints().1.save(&create_successor(&genesis, &[1])).unwrap();
    file_system.damage_file("journal");
    assert_eq!(open_checkpoints().0, Some(genesis.snapshot.root()));
}

#[test]
#[ignore = "mounts a loop device"]
fn history_store_starts_without_an_item_that_only_the_cache_has() {
    let file_system = LoopFileSystem::mount_image();
    let path = file_system.get_store_path();
    HistoryStore::open(&path).unwrap().0.write(&create_write(0..1)).unwrap();
    file_system.damage_file("history");
    assert_eq!(HistoryStore::open(&path).unwrap().1.entries, []);
}

#[test]
#[ignore = "mounts a loop device"]
fn durable_contents_of_a_file_are_those_on_the_device() {
    let file_system = LoopFileSystem::mount_image();
    drop(create_objects(&file_system.get_store_path()));
    file_system.damage_file("pages");
    let path = &disk::list_files(&file_system.get_store_path(), "pages")[0];
    let expected = [0, create_object(&[77]).to_vec()[64]];
    assert_eq!(selex_filesystem::read_durable_file(path).unwrap()[63..65], expected);
}

#[test]
#[ignore = "mounts a loop device"]
fn scrub_repairs_pages_and_journal_of_the_object_store_on_the_device() {
    for extension in ["pages", "journal"] {
        let file_system = LoopFileSystem::mount_image();
        let store = create_objects(&file_system.get_store_path());
        file_system.damage_file(extension);
        let damaged_objects = store.scrub_versions(&mut None, u64::MAX).unwrap();
        assert_eq!(damaged_objects.len(), usize::from(extension == "pages"));
        let is_damaged = store.scrub_journal(&mut JournalScrub::default(), u64::MAX).unwrap();
        assert_eq!(is_damaged, extension == "journal");
        // The repair of the bucket does this. It matters only if the kernel has evicted the page.
        store.write_version(create_key(7, 1), &create_object(&[77])).unwrap();
        store.sync().unwrap();
        drop(store);
        let store = open_objects(&file_system.get_store_path());
        assert_eq!(store.scrub_versions(&mut None, u64::MAX).unwrap(), []);
        assert!(matches!(store.load_version(create_key(7, 1)).unwrap(), Loaded::Found { .. }));
    }
}

#[test]
#[ignore = "mounts a loop device"]
fn scrub_rewrites_a_checkpoint_that_is_damaged_on_the_device() {
    let file_system = LoopFileSystem::mount_image();
    let (path, genesis) = (file_system.get_store_path(), create_genesis(10));
    let store = CheckpointStore::open(&path).unwrap();
    store.save(&genesis).unwrap();
    file_system.damage_file("journal");
    assert!(store.scrub_files().unwrap() && !store.scrub_files().unwrap());
    drop(store);
    let loaded = CheckpointStore::open(&path).unwrap().load().unwrap().unwrap();
    assert_eq!(loaded.snapshot.root(), genesis.snapshot.root());
}

#[test]
#[ignore = "mounts a loop device"]
fn scrub_finds_an_item_of_the_history_that_is_damaged_on_the_device() {
    let file_system = LoopFileSystem::mount_image();
    let (store, _) = HistoryStore::open(&file_system.get_store_path()).unwrap();
    let location = store.write(&create_write(0..1)).unwrap().entries[0].location;
    assert!(store.scrub_item(location).unwrap().is_some());
    file_system.damage_file("history");
    assert_eq!(store.scrub_item(location).unwrap(), None);
}

#[test]
#[ignore = "mounts a loop device"]
fn store_opens_after_a_failed_sync_on_a_thinly_provisioned_device() {
    let directory = tempfile::tempdir().unwrap();
    // The image is sparse after the file system's metadata, so only data writes need space in the pool.
    let is_mounted = run_script(
        &directory,
        "mkdir pool root && mount -t tmpfs -o size=16M,huge=never tmpfs pool \
         && mkfs.ext4 -q -b 4096 -N 100 -E packed_meta_blocks=1,lazy_itable_init=0 pool/image 32M \
         && count=$(dumpe2fs pool/image | sed -n 's/^  Free blocks: \\([0-9]*\\)-.*/\\1/p') \
         && fallocate --length $((count * 4096)) pool/image && mount -o loop pool/image root",
    );
    let handles = ["pool", "root"].map(|name| File::open(directory.path().join(name)).unwrap());
    run_script(&directory, "umount --lazy root; umount --lazy pool");
    assert!(is_mounted, "cannot mount an image in a tmpfs");
    let [filler_path, path] = handles
        .each_ref()
        .map(|handle| PathBuf::from(format!("/proc/self/fd/{}/data", handle.as_raw_fd())));
    let (store, genesis) = (CheckpointStore::open(&path).unwrap(), create_genesis(1000));
    store.save(&genesis).unwrap();
    fs::write(&filler_path, vec![1; 16 << 20]).unwrap_err();
    store.save(&create_successor(&genesis, &Vec::from_iter(0..1000))).unwrap_err();
    drop(store);
    fs::remove_file(filler_path).unwrap();
    let journal_path = &disk::list_files(&path, "journal")[0];
    // The chunk after the failed one was still dirty, so the zeros precede the end of the file.
    let contents = selex_filesystem::read_durable_file(journal_path).unwrap();
    assert!(contents.chunks(4096).any(|block| block == [0; 4096]));
    let loaded = CheckpointStore::open(&path).unwrap().load().unwrap().unwrap();
    assert_eq!(loaded.snapshot.root(), genesis.snapshot.root());
}
