//! The file of one bucket in a backup: a log of pages and index blocks that is only appended to.
//!
//! An update appends the changed pages, and then a block that says where they are. The blocks count
//! only once the backup's checkpoint file lists them, so an interrupted update leaves only garbage.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::limits::{MAX_SHARED_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{
    BucketId, Digest, Object, ObjectEntry, ObjectId, Page, compute_object_digest, decode, encode,
};

use crate::error::{OperationError, Result};
use crate::file::BUFFER_BYTES;

pub(super) const DIRECTORY_NAME: &str = "objects";
/// A bucket with this many index blocks gets one that replaces them all.
const MAX_BLOCK_COUNT: usize = 16;

/// Bytes of a file, with their digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    pub digest: Digest,
    pub offset: u64,
    pub length: u32,
}

/// What the checkpoint file says of one bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BucketFile {
    /// It is empty if the bucket has no file.
    name: String,
    /// Oldest first. Each is a list of [`Record`]s.
    blocks: Vec<Extent>,
    /// The objects that no replica had.
    pub lost_objects: Vec<ObjectId>,
}

/// Each page of an object, or `None` for the page of its previous record.
type Record = (ObjectId, Vec<Option<Extent>>);

/// Where the pages of a bucket's objects are.
#[derive(Default)]
pub(super) struct BucketIndex {
    pub path: PathBuf,
    pub objects: BTreeMap<ObjectId, Vec<Extent>>,
}

impl BucketFile {
    pub fn get_path(&self, backup: &Path) -> PathBuf {
        backup.join(DIRECTORY_NAME).join(&self.name)
    }

    /// Returns the file's path and the length up to its last block, unless the bucket has no file.
    pub fn find_file(&self, backup: &Path) -> Option<(PathBuf, u64)> {
        let last = self.blocks.last()?;
        Some((self.get_path(backup), last.offset.saturating_add(last.length.into())))
    }

    pub fn has_valid_name(&self) -> bool {
        self.name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    }

    pub fn load_index(&self, backup: &Path) -> Result<BucketIndex> {
        let mut index = BucketIndex { path: self.get_path(backup), objects: BTreeMap::new() };
        if self.blocks.is_empty() {
            return Ok(index);
        }
        let file = index.open_file()?;
        for block in &self.blocks {
            let bytes = read_extents(&file, &index.path, &[*block])?;
            let is_intact = Digest::of_bytes(&bytes) == block.digest;
            let records = is_intact.then(|| decode::<Vec<Record>>(&bytes).ok()).flatten();
            let apply_record = |record| index.apply_record(record);
            if records.and_then(|records| records.into_iter().try_for_each(apply_record)).is_none()
            {
                let cause = format!("its index block at offset {} is damaged", block.offset);
                return Err(OperationError::invalid_file(&index.path, cause));
            }
        }
        self.lost_objects.iter().for_each(|object| drop(index.objects.remove(object)));
        Ok(index)
    }
}

impl BucketIndex {
    fn apply_record(&mut self, (object, pages): Record) -> Option<()> {
        let stored = self.objects.entry(object).or_default();
        let pages = pages.into_iter().enumerate();
        let pages = pages.map(|(index, page)| page.or_else(|| stored.get(index).copied()));
        *stored = pages.collect::<Option<_>>()?;
        Some(())
    }

    pub fn open_file(&self) -> Result<File> {
        File::open(&self.path).map_err(OperationError::from_io("open", &self.path))
    }

    /// Returns `None` if `object` is not stored.
    pub fn get_page_digests(&self, object: ObjectId) -> Option<Vec<Digest>> {
        Some(self.objects.get(&object)?.iter().map(|page| page.digest).collect())
    }

    /// Reads `entry` from the bucket's `file`, and verifies it.
    pub fn read_object(&self, file: &File, entry: ObjectEntry) -> Result<Object> {
        let object = self.read_contents(file, entry.object, entry.digest)?;
        object.ok_or_else(|| {
            let cause = format!("object {} does not match its certified digest", entry.object);
            OperationError::invalid_file(&self.path, cause)
        })
    }

    fn read_contents(&self, file: &File, id: ObjectId, digest: Digest) -> Result<Option<Object>> {
        let count_bytes =
            |pages: &[Extent]| pages.iter().map(|it| it.length as usize).sum::<usize>();
        let pages = self.objects.get(&id).filter(|it| count_bytes(it) <= MAX_SHARED_OBJECT_BYTES);
        let Some(pages) = pages else { return Ok(None) };
        let object = Object::from_bytes(read_extents(file, &self.path, pages)?.into()).ok();
        Ok(object.filter(|object| object.digest() == digest))
    }

    /// Iterates over the stored objects, each with its contents unless they are damaged or unreadable.
    fn iter_contents(&self) -> Result<impl Iterator<Item = (ObjectId, Option<Object>)>> {
        let file = (!self.objects.is_empty()).then(|| self.open_file()).transpose()?;
        Ok(self.objects.keys().map(move |&id| {
            let digest = compute_object_digest(&self.get_page_digests(id).unwrap_or_default());
            (id, file.as_ref().and_then(|file| self.read_contents(file, id, digest).ok()?))
        }))
    }

    /// Returns the size that a new file with the objects would have.
    fn count_live_bytes(&self) -> u64 {
        let pages = self.objects.values().flatten();
        let page_bytes: u64 = pages.map(|page| u64::from(page.length) + 45).sum();
        page_bytes + 12 * self.objects.len() as u64
    }
}

/// Returns the bytes of `extents`, with one read for each run of neighbors.
fn read_extents(file: &File, path: &Path, extents: &[Extent]) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(extents.iter().map(|it| it.length as usize).sum());
    let are_neighbors = |left: &Extent, right: &Extent| {
        left.offset.checked_add(left.length.into()) == Some(right.offset)
    };
    for run in extents.chunk_by(are_neighbors) {
        let start = bytes.len();
        bytes.resize(start + run.iter().map(|it| it.length as usize).sum::<usize>(), 0);
        file.read_exact_at(&mut bytes[start..], run[0].offset).map_err(|error| {
            match error.kind() {
                io::ErrorKind::UnexpectedEof => {
                    OperationError::invalid_file(path, "it is truncated")
                }
                _ => OperationError::from_io("read", path)(error),
            }
        })?;
    }
    Ok(bytes)
}

/// Updates one bucket.
pub(super) struct BucketWriter {
    state: BucketFile,
    pub index: BucketIndex,
    /// It is opened by the first write, and locked, since a cancelled update may still be writing.
    file: Option<BufWriter<File>>,
    file_bytes: u64,
    records: Vec<Record>,
    pub written_bytes: u64,
    /// Whether any stored data was damaged, and is therefore not in `index`.
    pub has_found_damage: bool,
}

impl BucketWriter {
    /// Continues the file of `state`, or copies its objects to a new one if it has too much garbage.
    /// Both that and `verifies_objects` read all objects.
    pub fn open(
        backup: &Path,
        bucket: BucketId,
        state: BucketFile,
        verifies_objects: bool,
    ) -> Result<Self> {
        // A random name never collides with the file of an abandoned update.
        let name = format!("{:05}-{:016x}", bucket.0, RandomState::new().hash_one(bucket));
        let new_state = BucketFile { name, ..BucketFile::default() };
        let index = BucketIndex { path: new_state.get_path(backup), objects: BTreeMap::new() };
        let mut writer = Self::new(new_state, index);
        let Ok(mut index) = state.load_index(backup) else {
            return Ok(Self { has_found_damage: true, ..writer });
        };
        if state.blocks.is_empty() {
            return Ok(writer);
        }
        let metadata =
            index.path.metadata().map_err(OperationError::from_io("read", &index.path))?;
        if metadata.len() > compute_max_file_bytes(bucket, index.count_live_bytes()) {
            for (id, object) in index.iter_contents()? {
                match object {
                    Some(object) => writer.append_object(id, object.pages().iter().map(Some))?,
                    None => writer.has_found_damage = true,
                }
            }
            return Ok(writer);
        }
        let mut damaged_ids = Vec::new();
        if verifies_objects {
            let contents = index.iter_contents()?;
            damaged_ids.extend(contents.filter_map(|(id, object)| object.is_none().then_some(id)));
        }
        damaged_ids.iter().for_each(|id| drop(index.objects.remove(id)));
        Ok(Self { has_found_damage: !damaged_ids.is_empty(), ..Self::new(state, index) })
    }

    fn new(state: BucketFile, index: BucketIndex) -> Self {
        let (file, records) = Default::default();
        Self {
            state,
            index,
            file,
            file_bytes: 0,
            records,
            written_bytes: 0,
            has_found_damage: false,
        }
    }

    /// Appends a version of `id`. `None` is the page that `index` has at that position.
    pub fn append_object<'a>(
        &mut self,
        id: ObjectId,
        pages: impl Iterator<Item = Option<&'a Page>>,
    ) -> Result<()> {
        let mut append_page = |page: &Page| self.append_bytes(page.bytes(), page.digest());
        let pages = pages.map(|page| page.map(&mut append_page).transpose());
        let record = (id, pages.collect::<Result<_>>()?);
        self.index.apply_record(Record::clone(&record)).expect("the index has the other pages");
        self.records.push(record);
        Ok(())
    }

    fn append_bytes(&mut self, bytes: &[u8], digest: Digest) -> Result<Extent> {
        let result = self.open_file().and_then(|file| file.write_all(bytes));
        result.map_err(OperationError::from_io("write", &self.index.path))?;
        let length = bytes.len().try_into().expect("an index block has less than 4 GiB");
        let extent = Extent { digest, offset: self.file_bytes, length };
        self.file_bytes += u64::from(length);
        self.written_bytes += u64::from(length);
        Ok(extent)
    }

    fn open_file(&mut self) -> io::Result<&mut BufWriter<File>> {
        if self.file.is_none() {
            let path = &self.index.path;
            let is_new = self.state.blocks.is_empty();
            let mut file = File::options().write(true).create_new(is_new).mode(0o600).open(path)?;
            selex_filesystem::inherit_owner(&file, path)?;
            file.lock()?;
            self.file_bytes = file.seek(SeekFrom::End(0))?;
            self.file = Some(BufWriter::with_capacity(BUFFER_BYTES, file));
        }
        Ok(self.file.as_mut().expect("the file is open"))
    }

    /// Makes the appended objects durable, and returns the bucket's new state.
    pub fn finish(&mut self, lost_objects: Vec<ObjectId>) -> Result<BucketFile> {
        if !self.records.is_empty() {
            let is_merge = self.state.blocks.len() >= MAX_BLOCK_COUNT;
            if is_merge {
                let objects = std::mem::take(&mut self.index.objects).into_iter();
                let create_record =
                    |(id, pages): (_, Vec<_>)| (id, pages.into_iter().map(Some).collect());
                self.records = objects.map(create_record).collect();
            }
            let bytes = encode(&self.records);
            let block = self.append_bytes(&bytes, Digest::of_bytes(&bytes))?;
            let file = self.file.as_mut().expect("a block was appended");
            let result = file.flush().and_then(|()| file.get_ref().sync_data());
            result.map_err(OperationError::from_io("write", &self.index.path))?;
            if is_merge {
                self.state.blocks.clear();
            }
            self.state.blocks.push(block);
        }
        let name = if self.state.blocks.is_empty() { "" } else { &self.state.name };
        Ok(BucketFile { name: name.into(), blocks: self.state.blocks.clone(), lost_objects })
    }
}

/// Returns 1.5 to 2 times `live_bytes`. It varies by bucket, so that no update copies all of them.
fn compute_max_file_bytes(bucket: BucketId, live_bytes: u64) -> u64 {
    live_bytes * (96 + u64::from(bucket.0 % 32)) / 64 + PAGE_BYTES as u64
}
