//! Objects and client tables that change in small steps, through compaction, power losses and damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use selex_types::limits::PAGE_BYTES;
use selex_types::{
    Certificate, Digest, Object, ObjectVersion, Position, Sequence, StableCheckpoint,
};
use tempfile::{TempDir, tempdir};

use super::checkpoints::create_genesis;
use super::disk;
use super::objects::{create_key, create_object, open_store};
use crate::diff::{apply_diff, apply_page_diff, compute_diff, compute_page_diff};
use crate::{CheckpointStore, Loaded, ObjectStore, StoreError};

const OBJECT_COUNT: usize = 6;

type Model = BTreeMap<ObjectVersion, Object>;

/// Replaces up to 300 bytes by up to 300 others, which are random or zeros.
fn edit_bytes(bytes: &mut Vec<u8>, random: &mut StdRng) {
    let start = random.random_range(0..=bytes.len());
    let end = bytes.len().min(start + random.random_range(0..300));
    let mut inserted = vec![0; random.random_range(0..300)];
    if random.random_bool(0.8) {
        random.fill(&mut inserted[..]);
    }
    bytes.splice(start..end, inserted);
}

#[test]
fn diff_restores_bytes_of_any_size_and_tolerates_a_wrong_base() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let max_byte_count = 1 << random.random_range(0..18);
        let mut base = vec![0; random.random_range(0..=max_byte_count)];
        (0..random.random_range(0..100)).for_each(|_| edit_bytes(&mut base, &mut random));
        let mut bytes = base.clone();
        (0..random.random_range(0..4)).for_each(|_| edit_bytes(&mut bytes, &mut random));
        let diff = compute_diff(&base, &bytes);
        assert!(apply_diff(&base, &diff) == bytes, "the base has {} bytes", base.len());
        let wrong_base = &base[..random.random_range(0..=base.len())];
        assert!(apply_diff(wrong_base, &diff).len() <= bytes.len());
        if base.len().max(bytes.len()) <= PAGE_BYTES {
            let diff = compute_page_diff(&base, &bytes);
            assert!(apply_page_diff(&base, &diff) == bytes, "the base has {} bytes", base.len());
            assert!(apply_page_diff(wrong_base, &diff).len() <= bytes.len());
        }
    }
}

/// Returns the versions of `model` that `store` lists, after it has verified their bytes.
fn read_versions(store: &ObjectStore, model: &Model) -> Model {
    let mut versions = model.clone();
    versions.retain(|&key, _| store.get_digests(&[key])[0].is_some());
    for (&key, object) in &versions {
        let expected = Loaded::Found { version: key.version, object: object.clone() };
        assert!(store.load_version(key).unwrap() == expected, "{key:?} is listed but not intact");
    }
    versions
}

struct Run {
    directory: TempDir,
    random: StdRng,
    contents: Vec<Vec<u8>>,
    last_version: u64,
    current: Model,
    /// The versions of `current` that a sync has covered.
    durable: Model,
    /// The size of the changed pages, without diffs.
    changed_bytes: u64,
}

impl Run {
    fn apply_step(&mut self, store: &ObjectStore) -> Result<(), StoreError> {
        match self.random.random_range(0..100) {
            0..70 => self.write_version(store)?,
            70..82 => {
                let sequence = Sequence(self.last_version.saturating_sub(10));
                let keys = self.durable.keys().filter(|key| key.version <= sequence);
                let newest = BTreeMap::from_iter(keys.map(|&key| (key.object, key)));
                for model in [&mut self.current, &mut self.durable] {
                    model.retain(|key, _| newest.get(&key.object).is_none_or(|kept| key >= kept));
                }
                store.prune_older_versions(&Vec::from_iter(newest.into_values()))?
            }
            82..98 => self.sync_store(store)?,
            98 => self.damage_and_repair_store(store)?,
            _ => disk::set_limits(
                self.random.random_range(0..30_000),
                self.random.random_range(0..6),
            ),
        }
        Ok(())
    }

    fn write_version(&mut self, store: &ObjectStore) -> Result<(), StoreError> {
        let index = self.random.random_range(0..OBJECT_COUNT);
        let bytes = &mut self.contents[index];
        let start = self.random.random_range(0..bytes.len() / PAGE_BYTES) * PAGE_BYTES;
        let mut page = bytes[start..][..PAGE_BYTES].to_vec();
        edit_bytes(&mut page, &mut self.random);
        page.resize(PAGE_BYTES, 0);
        bytes[start..][..PAGE_BYTES].copy_from_slice(&page);
        self.last_version += 1;
        self.changed_bytes += PAGE_BYTES as u64;
        let key = create_key(index as u64, self.last_version);
        self.current.insert(key, Object::from_bytes(bytes.clone().into()).unwrap());
        store.write_version(key, &self.current[&key])
    }

    fn sync_store(&mut self, store: &ObjectStore) -> Result<(), StoreError> {
        store.sync()?;
        self.durable = self.current.clone();
        Ok(())
    }

    /// Flips a bit of a segment. The writes before the scrub may take the damaged page as their base.
    fn damage_and_repair_store(&mut self, store: &ObjectStore) -> Result<(), StoreError> {
        disk::clear_limits();
        self.sync_store(store)?;
        let paths = disk::list_files(self.directory.path(), "pages");
        let Some(path) = paths.get(self.random.random_range(0..=paths.len())) else {
            return Ok(());
        };
        if let length @ 1.. = disk::get_length(path) {
            disk::flip_bit(path, self.random.random_range(0..length));
        }
        (0..10).try_for_each(|_| self.write_version(store))?;
        let damaged_objects = store.scrub_versions(&mut None, u64::MAX)?;
        let intact = read_versions(store, &self.current);
        for (&key, object) in self.current.iter().filter(|(key, _)| !intact.contains_key(key)) {
            assert_eq!(damaged_objects, [key.object]);
            store.write_version(key, object)?;
        }
        assert_eq!(store.scrub_versions(&mut None, u64::MAX)?, []);
        self.sync_store(store)
    }
}

#[test]
fn synced_diffs_survive_compaction_power_losses_and_the_repair_of_a_damaged_base() {
    for seed in 0..4 {
        let create_contents = |index| create_object(&[0, 1, 2][..=index % 3]).to_vec();
        let mut run = Run {
            directory: tempdir().unwrap(),
            random: StdRng::seed_from_u64(seed),
            contents: (0..OBJECT_COUNT).map(create_contents).collect(),
            last_version: 0,
            current: Model::new(),
            durable: Model::new(),
            changed_bytes: 0,
        };
        let (mut store, mut written_bytes) = (open_store(&run.directory), 0);
        for _ in 0..3000 {
            match run.apply_step(&store) {
                Ok(()) if run.random.random_ratio(199, 200) => continue,
                Ok(()) | Err(StoreError::DiskFull { .. }) => {}
                Err(error) => panic!("seed {seed}: {error}"),
            }
            written_bytes += store.get_statistics().written_bytes;
            drop(store);
            disk::simulate_power_loss(run.directory.path(), run.random.random_range(0..2000));
            store = open_store(&run.directory);
            run.current = read_versions(&store, &run.current);
            let lost_key = run.durable.keys().find(|key| !run.current.contains_key(key));
            assert_eq!(lost_key, None, "seed {seed}");
            run.durable = run.current.clone();
        }
        disk::clear_limits();
        assert!(read_versions(&store, &run.current) == run.current, "seed {seed}");
        // Whole pages would exceed the first bound, and a store without compaction the second.
        assert!(written_bytes < run.changed_bytes / 2, "seed {seed}: {written_bytes} bytes");
        assert!(store.get_statistics().disk_bytes < 80 * PAGE_BYTES as u64, "seed {seed}");
    }
}

/// Returns the next checkpoint, in which a few client tables have small changes.
fn edit_client_tables(previous: &StableCheckpoint, random: &mut StdRng) -> StableCheckpoint {
    let snapshot = &previous.snapshot;
    let tables = &snapshot.partitions()[snapshot.manifest().count_object_tables()..];
    let changed_tables = [random.random_range(0..3), 255].map(|index| {
        let mut bytes = tables[index].to_vec();
        edit_bytes(&mut bytes, random);
        (index, bytes.into())
    });
    let height = snapshot.position().height.next();
    let (position, control) = (Position { height, ..snapshot.position() }, snapshot.control());
    let snapshot =
        snapshot.create_successor(position, Digest::ZERO, control.clone(), [], changed_tables);
    let certificate = Certificate { height, root: snapshot.root(), votes: Vec::new() };
    StableCheckpoint { snapshot: Arc::new(snapshot), certificate: Arc::new(certificate) }
}

#[test]
fn client_table_diffs_survive_journal_rewrites_and_torn_saves() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let mut store = CheckpointStore::open(directory.path()).unwrap();
    let mut saved = create_genesis(40);
    store.save(&saved).unwrap();
    for _ in 0..600 {
        let next = edit_client_tables(&saved, &mut random);
        if random.random_ratio(1, 20) {
            disk::set_limits(random.random_range(0..3000), random.random_range(0..2));
        }
        let result = store.save(&next);
        disk::clear_limits();
        if result.is_err() {
            drop(store);
            disk::simulate_power_loss(directory.path(), random.random_range(0..3000));
            store = CheckpointStore::open(directory.path()).unwrap();
        }
        let loaded = store.load().unwrap().unwrap();
        let root = loaded.snapshot.root();
        assert!(root == next.snapshot.root() || (result.is_err() && root == saved.snapshot.root()));
        saved = loaded;
    }
}
