//! How a restored state differs from its backup, and the loading of one process's share of it.
//!
//! `restore` executes the archived requests once and saves the changed pages, one file per bucket. Each
//! machine then reads only its buckets' files of the backup and of the changes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use selex_dataset::DatasetFile;
use selex_filesystem::create_directories;
use selex_replica::StateLoader;
use selex_types::{
    BucketId, Digest, Manifest, Object, ObjectDelta, ObjectEntry, ObjectId, Sequence, SizeClass,
    get_bucket,
};

use crate::backup::{Backup, BucketReader};
use crate::datasets::get_dataset_path;
use crate::error::{OperationError, Result};
use crate::executor::VersionStore;
use crate::file::{ValueReader, ValueWriter};
use crate::restore::iter_object_ids;
use crate::{OmittedObject, RecoveredState};

/// The directory within a restored cluster's directory.
pub const CHANGES_DIRECTORY_NAME: &str = "changes";
const HEADER_FILE_NAME: &str = "changes.bin";
const HEADER_FORMAT: &str = "selex changes 1";
/// Has an [`ObjectDelta`] from the backup's version for each of the bucket's entries in the header.
const BUCKET_FORMAT: &str = "selex changed objects 1";

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    backup_root: Digest,
    /// The backup's manifest, with the restored state's sequence and rules and without partitions.
    manifest: Manifest,
    /// The changed objects of each bucket, in ascending order.
    entries: Vec<Vec<ObjectEntry>>,
    omitted_ids: BTreeSet<ObjectId>,
}

enum Source<'a> {
    Replay { versions: Option<&'a VersionStore>, replacements: HashMap<ObjectId, Object> },
    Directory(PathBuf),
}

/// The changes that lead from a backup to a restored state.
pub struct Changes<'a> {
    backup: &'a Backup,
    header: Header,
    source: Source<'a>,
    /// Has the datasets that the backup lacks.
    dataset_source: PathBuf,
    pub(crate) omitted_objects: Vec<OmittedObject>,
}

impl<'a> Changes<'a> {
    /// Returns the changes of `state` without `omitted_objects`, and with `replacements` as its last versions.
    pub(crate) fn from_state(
        state: &'a RecoveredState,
        omitted_objects: Vec<OmittedObject>,
        replacements: HashMap<ObjectId, Object>,
    ) -> Self {
        let (snapshot, sequence) = (&state.backup.checkpoint().snapshot, state.get_sequence());
        let mut omitted_ids = BTreeSet::from_iter(omitted_objects.iter().map(|it| it.object));
        // The remaining owner indexes would list an absent object, or look complete.
        if omitted_ids.iter().any(|id| id.is_ordinary() || id.is_owner_index()) {
            omitted_ids.extend(iter_object_ids(state).filter(|id| id.is_owner_index()));
        }
        let versions = state.versions.as_ref();
        let written = versions.into_iter().flat_map(VersionStore::list_newest_entries);
        let replaced = replacements.iter().map(|(&id, it)| ObjectEntry::new(id, sequence, it));
        let mut entries = vec![BTreeMap::new(); snapshot.bucket_count().into()];
        for entry in written.filter(|it| !omitted_ids.contains(&it.object)).chain(replaced) {
            let bucket = get_bucket(entry.object, snapshot.bucket_count());
            entries[bucket.index()].insert(entry.object, entry);
        }
        let mut manifest = Manifest { partitions: Vec::new(), ..snapshot.manifest().clone() };
        manifest.position.sequence = sequence;
        manifest.control.rules = state.replayer.get_rules().clone();
        let entries = entries.into_iter().map(|it| it.into_values().collect()).collect();
        Self {
            backup: &state.backup,
            header: Header { backup_root: snapshot.root(), manifest, entries, omitted_ids },
            source: Source::Replay { versions, replacements },
            dataset_source: state.archive_directory.clone().unwrap_or_default(),
            omitted_objects,
        }
    }

    /// Opens the changes that a restore of `backup` has saved. Only the state digest authenticates them.
    pub fn open(backup: &'a Backup, directory: &Path) -> Result<Self> {
        let mut file = ValueReader::open(&directory.join(HEADER_FILE_NAME), &[HEADER_FORMAT])?;
        let (header, snapshot): (Header, _) = (file.read_value()?, &backup.checkpoint().snapshot);
        file.check_end()?;
        if header.backup_root != snapshot.root()
            || header.entries.len() != usize::from(snapshot.bucket_count())
        {
            return Err(file.reject_file(format!(
                "it continues the backup with the root {}, but {} has the root {}",
                header.backup_root,
                backup.path().display(),
                snapshot.root()
            )));
        }
        let (source, dataset_source) = (Source::Directory(directory.into()), directory.into());
        Ok(Self { backup, header, source, dataset_source, omitted_objects: Vec::new() })
    }

    /// The last request that the restored state includes.
    pub fn get_sequence(&self) -> Sequence {
        self.header.manifest.position.sequence
    }

    /// Creates `directory` with the changes. The caller makes it durable.
    pub(crate) fn save_files(&self, directory: &Path) -> Result<()> {
        create_directories(directory).map_err(OperationError::from_io("create", directory))?;
        self.iter_buckets().try_for_each(|bucket| {
            let entries = &self.header.entries[bucket.index()];
            if entries.is_empty() {
                return Ok(());
            }
            let mut file = ValueWriter::create(&get_bucket_path(directory, bucket), BUCKET_FORMAT)?;
            for &entry in entries {
                file.write_value(&self.read_delta(entry, &mut None)?)?;
            }
            file.flush_buffer()
        })?;
        for version in self.header.manifest.control.rules.datasets.iter_active_versions() {
            if !self.backup.has_dataset(version.content) {
                let source = get_dataset_path(&self.dataset_source, version.content);
                let target = get_dataset_path(directory, version.content);
                DatasetFile::new(source, version.content).copy_to([target])?;
            }
        }
        let mut file = ValueWriter::create(&directory.join(HEADER_FILE_NAME), HEADER_FORMAT)?;
        file.write_value(&self.header)?;
        file.flush_buffer()
    }

    /// Gives `loader` the rules, the datasets and every object's digest, and the verified contents of
    /// those objects that it stores. `report_progress` receives the buckets done and their total.
    pub fn load_state(
        &self,
        loader: &mut StateLoader,
        report_progress: impl Fn(u64, u64) + Sync,
    ) -> Result<()> {
        let rules = &self.header.manifest.control.rules;
        loader.set_rules(rules.clone());
        loader.set_source_digest(Digest::of_value("selex changes", &self.header));
        for version in rules.datasets.iter_active_versions() {
            let path = self.backup.find_dataset_path(version.content, &self.dataset_source);
            loader.add_dataset(version, path)?;
        }
        let (done_count, total_count) = (AtomicU64::new(0), self.header.entries.len() as u64);
        self.iter_buckets().try_for_each(|bucket| {
            self.load_bucket(loader, bucket)?;
            report_progress(done_count.fetch_add(1, Ordering::Relaxed) + 1, total_count);
            Ok(())
        })
    }

    fn load_bucket(&self, loader: &StateLoader, bucket: BucketId) -> Result<()> {
        let (changed, is_stored) =
            (&self.header.entries[bucket.index()], loader.stores_bucket(bucket));
        let (mut reader, mut entries) = (self.backup.create_reader(bucket), changed.clone());
        for mut entry in self.backup.checkpoint().snapshot.iter_bucket(bucket) {
            if self.header.omitted_ids.contains(&entry.object)
                || changed.binary_search_by_key(&entry.object, |it| it.object).is_ok()
            {
                continue;
            }
            // Releases up to 0.2 recorded no sizes.
            let lacks_size = entry.object.has_size_class()
                && entry.size_class == SizeClass::UNKNOWN
                && entry.digest != Object::default().digest();
            if is_stored || lacks_size {
                let object = reader.read_object(entry)?;
                loader.store_object(entry.key(), &object)?;
                if lacks_size {
                    entry = ObjectEntry::new(entry.object, entry.version, &object);
                }
            }
            entries.push(entry);
        }
        let mut file = None;
        for &entry in changed.iter().filter(|_| is_stored) {
            let delta = self.read_delta(entry, &mut file)?;
            let object = apply_delta(self.backup, &mut reader, entry, delta)?.ok_or_else(|| {
                let cause = format!("the changes of object {} are damaged", entry.object);
                OperationError::invalid_file(&get_bucket_path(&self.dataset_source, bucket), cause)
            })?;
            loader.store_object(entry.key(), &object)?;
        }
        loader.add_entries(entries);
        Ok(())
    }

    /// `file` is the bucket's file once it is open, so a bucket's entries must be read in order.
    fn read_delta(
        &self,
        entry: ObjectEntry,
        file: &mut Option<ValueReader>,
    ) -> Result<ObjectDelta> {
        match (&self.source, file) {
            (Source::Replay { versions, replacements }, _) => match replacements.get(&entry.object)
            {
                Some(object) => Ok(object.compute_delta(&[])),
                None => versions.expect("a request wrote the entry").load_delta(entry.key()),
            },
            (Source::Directory(_), Some(file)) => file.read_value(),
            (Source::Directory(directory), file) => {
                let bucket = get_bucket(entry.object, self.header.entries.len() as u16);
                let path = get_bucket_path(directory, bucket);
                file.insert(ValueReader::open(&path, &[BUCKET_FORMAT])?).read_value()
            }
        }
    }

    fn iter_buckets(&self) -> impl ParallelIterator<Item = BucketId> {
        (0..self.header.entries.len() as u16).into_par_iter().map(BucketId)
    }
}

/// Returns the contents of `entry` if they are the result of `delta` on the version in `backup`.
pub(crate) fn apply_delta(
    backup: &Backup,
    reader: &mut BucketReader,
    entry: ObjectEntry,
    delta: ObjectDelta,
) -> Result<Option<Object>> {
    let base = backup.checkpoint().snapshot.find_object(entry.object);
    let base = base.filter(|_| delta.pages.contains(&None));
    let base = base.map(|base| reader.read_object(base)).transpose()?.unwrap_or_default();
    Ok(base.apply_delta(delta).ok().filter(|object| object.digest() == entry.digest))
}

fn get_bucket_path(directory: &Path, bucket: BucketId) -> PathBuf {
    directory.join(format!("{:05}.pages", bucket.0))
}
