//! A file that has, or is to get, the bytes of one dataset. All operations block.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use selex_filesystem::{DeviceReader, lock_directory, sync_directory};
use selex_types::limits::DATASET_ALIGNMENT;
use selex_types::{Dataset, DatasetContent, DatasetVersion, Digest};

use crate::DatasetError;
use crate::hashing::{
    CHUNK_BYTES, are_digests_of, compute_root, count_chunks, get_chunk_range, hash_chunk,
    hash_whole_chunk,
};
use crate::space::{SpaceReservation, check_free_space};

const CHUNK_COUNT_PER_SYNC: usize = 16;

type Result<T> = std::result::Result<T, DatasetError>;

pub struct DatasetFile {
    path: PathBuf,
    content: DatasetContent,
    chunks: Mutex<Chunks>,
    /// The space for the missing chunks, from [`Self::reserve_space`] on.
    reservation: SpaceReservation,
}

struct Chunks {
    /// Verified against the dataset's digest.
    expected: Option<Arc<[Digest]>>,
    /// What the file had when each chunk was last read or written.
    actual: Vec<Option<Digest>>,
}

impl DatasetFile {
    /// Does not access `path`. Every chunk counts as missing until [`Self::verify_file`].
    pub fn new(path: PathBuf, content: DatasetContent) -> Self {
        let actual = vec![None; count_chunks(content.byte_count)];
        let chunks = Mutex::new(Chunks { expected: None, actual });
        Self { path, content, chunks, reservation: SpaceReservation::default() }
    }

    /// Hashes a user's file. `report_progress` receives the bytes done and their total.
    pub fn hash_source(path: &Path, mut report_progress: impl FnMut(u64, u64)) -> Result<Self> {
        let mut file = File::open(path).map_err(DatasetError::from_io("open", path))?;
        let metadata = file.metadata().map_err(DatasetError::from_io("read", path))?;
        let byte_count = metadata.len();
        let check = match metadata.is_file() {
            true => DatasetContent::check_size(byte_count),
            false => Err("it is not a regular file".into()),
        };
        check.map_err(|cause| DatasetError::InvalidSize { path: path.into(), cause })?;
        let (mut digests, mut buffer) = (Vec::new(), vec![0; CHUNK_BYTES]);
        while let Some(range) = get_chunk_range(byte_count, digests.len()) {
            let chunk = &mut buffer[..range.len()];
            file.read_exact(chunk).map_err(DatasetError::from_io("read", path))?;
            digests.push(hash_chunk(byte_count, digests.len(), chunk));
            report_progress(range.end as u64, byte_count);
        }
        let content = DatasetContent { digest: compute_root(&digests), byte_count };
        let actual = digests.iter().copied().map(Some).collect();
        let chunks = Mutex::new(Chunks { expected: Some(digests.into()), actual });
        Ok(Self { path: path.into(), content, chunks, reservation: SpaceReservation::default() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn content(&self) -> DatasetContent {
        self.content
    }

    /// Syncs the file, reads it from the device, and returns whether it is complete.
    pub fn verify_file(&self) -> Result<bool> {
        self.read_chunks(self.open_synced(), |_| {})
    }

    fn open_synced(&self) -> io::Result<DeviceReader> {
        let reader = DeviceReader::open_synced(&self.path)?;
        sync_directory(&self.path.with_file_name(".")).map(|()| reader)
    }

    /// Does what [`Self::verify_file`] does, and returns the bytes of a complete file.
    pub fn load_bytes(&self) -> Result<Option<Bytes>> {
        self.load_from(self.open_synced())
    }

    fn load_from(&self, reader: io::Result<impl Read>) -> Result<Option<Bytes>> {
        let (mut buffer, byte_count) = (Vec::<u8>::new(), self.content.byte_count as usize);
        let reservation = buffer.try_reserve_exact(byte_count + DATASET_ALIGNMENT);
        reservation.map_err(io::Error::other).map_err(DatasetError::from_io("load", &self.path))?;
        let offset = buffer.as_ptr().addr().wrapping_neg() % DATASET_ALIGNMENT;
        buffer.resize(offset, 0);
        let is_complete = self.read_chunks(reader, |chunk| buffer.extend_from_slice(chunk))?;
        Ok(is_complete.then(|| Bytes::from_owner(LargeBuffer(buffer)).slice(offset..)))
    }

    fn read_chunks(
        &self,
        reader: io::Result<impl Read>,
        mut handle_chunk: impl FnMut(&[u8]),
    ) -> Result<bool> {
        let (byte_count, mut digests) = (self.content.byte_count, Vec::new());
        let result = reader.and_then(|mut reader| {
            let mut buffer = vec![0; CHUNK_BYTES];
            while let Some(range) = get_chunk_range(byte_count, digests.len()) {
                let chunk = &mut buffer[..range.len()];
                reader.read_exact(chunk)?;
                digests.push(hash_chunk(byte_count, digests.len(), chunk));
                handle_chunk(chunk);
            }
            Ok(())
        });
        let is_complete = result.is_ok() && compute_root(&digests) == self.content.digest;
        let chunks = &mut *self.chunks.lock();
        for (index, actual) in chunks.actual.iter_mut().enumerate() {
            *actual = digests.get(index).copied();
        }
        if is_complete {
            chunks.expected = Some(digests.into());
        }
        match result {
            Err(error)
                if !matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
                ) =>
            {
                Err(DatasetError::from_io("read", &self.path)(error))
            }
            _ => Ok(is_complete),
        }
    }

    pub fn get_chunk_digests(&self) -> Option<Arc<[Digest]>> {
        self.chunks.lock().expected.clone()
    }

    /// Verifies `chunk_digests`, and reserves the disk space. Returns the indexes of the chunks to write.
    pub fn begin_transfer(&self, chunk_digests: Arc<[Digest]>) -> Result<Vec<u32>> {
        if !are_digests_of(self.content, &chunk_digests) {
            return Err(DatasetError::WrongBytes);
        }
        self.chunks.lock().expected = Some(chunk_digests);
        self.reserve_space()
    }

    /// Reserves the disk space for the missing chunks, and returns their indexes.
    pub fn reserve_space(&self) -> Result<Vec<u32>> {
        let missing = self.list_missing_chunks();
        if !missing.is_empty() {
            let result = self.prepare_directory((missing.len() * CHUNK_BYTES) as u64);
            result.map_err(DatasetError::from_io("write", &self.path))?;
        }
        Ok(missing)
    }

    fn prepare_directory(&self, byte_count: u64) -> io::Result<()> {
        let directory = self.path.parent().unwrap_or(&self.path);
        if !directory.exists() {
            lock_directory(directory)?;
        }
        self.reservation.reserve_bytes(directory, byte_count)
    }

    pub fn list_missing_chunks(&self) -> Vec<u32> {
        let Chunks { expected, actual } = &*self.chunks.lock();
        let is_missing = |&index: &usize| {
            expected.as_ref().is_none_or(|expected| Some(expected[index]) != actual[index])
        };
        (0..actual.len()).filter(is_missing).map(|index| index as u32).collect()
    }

    /// Returns about how many bytes need no transfer.
    pub fn count_received_bytes(&self) -> u64 {
        let missing_bytes = self.list_missing_chunks().len() * CHUNK_BYTES;
        self.content.byte_count.saturating_sub(missing_bytes as u64)
    }

    /// Returns the digest of `chunk` if it is the dataset's chunk `index`.
    fn verify_chunk(&self, index: usize, chunk: &[u8]) -> Option<Digest> {
        let actual = hash_whole_chunk(self.content.byte_count, index, chunk)?;
        (actual == self.get_chunk_digests()?[index]).then_some(actual)
    }

    /// Verifies and writes `chunk`, after [`Self::begin_transfer`]. It is not synced.
    pub fn write_chunk(&self, index: u32, chunk: &[u8]) -> Result<()> {
        let index = index as usize;
        let digest = self.verify_chunk(index, chunk).ok_or(DatasetError::WrongBytes)?;
        let mut options = File::options();
        options.write(true).create(true).truncate(false).mode(0o600);
        let result = options.open(&self.path).and_then(|file| {
            selex_filesystem::inherit_owner(&file, &self.path)?;
            check_free_space(&self.path, CHUNK_BYTES as u64)?;
            file.write_all_at(chunk, (index * CHUNK_BYTES) as u64)?;
            // A burst of dirty pages would delay the syncs of the logs on the same disk.
            if (index + 1).is_multiple_of(CHUNK_COUNT_PER_SYNC) { file.sync_data() } else { Ok(()) }
        });
        result.map_err(DatasetError::from_io("write", &self.path))?;
        if self.chunks.lock().actual[index].replace(digest) != Some(digest) {
            self.reservation.release_bytes(CHUNK_BYTES as u64);
        }
        Ok(())
    }

    /// Reads and verifies a chunk.
    pub fn read_chunk(&self, index: u32) -> Result<Bytes> {
        let range = get_chunk_range(self.content.byte_count, index as usize).unwrap_or_default();
        let (mut chunk, offset) = (vec![0; range.len()], range.start as u64);
        let result = File::open(&self.path).and_then(|file| file.read_exact_at(&mut chunk, offset));
        match result {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                Err(DatasetError::from_io("read", &self.path)(error))
            }
            Ok(()) if self.verify_chunk(index as usize, &chunk).is_some() => Ok(chunk.into()),
            _ => Err(self.create_damage_error()),
        }
    }

    /// Fails unless the file is complete. It syncs nothing, so the file system may be read-only.
    pub fn require_complete(&self) -> Result<()> {
        let is_complete = self.read_chunks(File::open(&self.path), |_| {})?;
        is_complete.then_some(()).ok_or_else(|| self.create_damage_error())
    }

    /// Verifies this file, and copies it durably to each of `paths`.
    pub fn copy_to(&self, paths: impl IntoIterator<Item = PathBuf>) -> Result<()> {
        self.require_complete()?;
        let digests = self.get_chunk_digests().expect("a complete file has its digests");
        paths.into_iter().try_for_each(|path| {
            let copy = Self::new(path, self.content);
            for index in copy.begin_transfer(digests.clone())? {
                copy.write_chunk(index, &self.read_chunk(index)?)?;
            }
            copy.verify_file()?.then_some(()).ok_or_else(|| copy.create_damage_error())
        })
    }

    fn create_damage_error(&self) -> DatasetError {
        DatasetError::DamagedFile { path: self.path.clone(), expected: self.content }
    }
}

/// Reads `version` from `path` into memory, and verifies it. It syncs nothing.
pub fn load_dataset(path: PathBuf, version: DatasetVersion) -> Result<Arc<Dataset>> {
    let file = DatasetFile::new(path, version.content);
    let bytes = file.load_from(File::open(&file.path))?;
    let bytes = bytes.ok_or_else(|| file.create_damage_error())?;
    Ok(Arc::new(Dataset { version, bytes }))
}

/// Frees its memory on a new thread, since the last reader may be one that requests wait for.
struct LargeBuffer(Vec<u8>);

impl AsRef<[u8]> for LargeBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for LargeBuffer {
    fn drop(&mut self) {
        let buffer = std::mem::take(&mut self.0);
        // Without a thread, the closure and its buffer are dropped here.
        drop(std::thread::Builder::new().spawn(move || drop(buffer)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_source(directory: &Path, byte_count: usize) -> (DatasetFile, Vec<u8>) {
        let mut bytes = vec![0; byte_count];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        std::fs::write(directory.join("source"), &bytes).unwrap();
        (DatasetFile::hash_source(&directory.join("source"), |_, _| {}).unwrap(), bytes)
    }

    #[test]
    fn digest_is_the_blake3_hash_and_loaded_bytes_are_aligned() {
        let directory = tempfile::tempdir().unwrap();
        for byte_count in [1, CHUNK_BYTES, CHUNK_BYTES + 1, 4 * CHUNK_BYTES, 7 * CHUNK_BYTES - 5] {
            let (source, bytes) = create_source(directory.path(), byte_count);
            assert_eq!(source.content.digest.0, *blake3::hash(&bytes).as_bytes());
            let loaded = source.load_bytes().unwrap().unwrap();
            assert!(loaded == bytes && loaded.as_ptr().addr() % DATASET_ALIGNMENT == 0);
        }
    }

    #[test]
    fn transfer_does_not_begin_in_the_space_that_another_one_needs() {
        let directory = tempfile::tempdir().unwrap();
        let statistics = rustix::fs::statvfs(directory.path()).unwrap();
        let byte_count = statistics.f_bavail * statistics.f_frsize / 3 * 2;
        let digests: Arc<[Digest]> = vec![Digest::ZERO; count_chunks(byte_count)].into();
        let content = DatasetContent { digest: compute_root(&digests), byte_count };
        let [first, second] =
            ["first", "second"].map(|name| DatasetFile::new(directory.path().join(name), content));
        for _ in 0..2 {
            first.begin_transfer(digests.clone()).unwrap();
            let error = second.begin_transfer(digests.clone()).map(drop).unwrap_err();
            assert!(error.to_string().contains("free bytes"), "{error}");
        }
        drop(first);
        second.begin_transfer(digests).unwrap();
    }

    #[test]
    fn source_is_read_from_a_file_system_that_cannot_sync() {
        // Like squashfs, procfs fails each sync.
        let (path, directory) =
            (Path::new("/proc/sys/kernel/ostype"), tempfile::tempdir().unwrap());
        let digest = Digest(*blake3::hash(b"Linux\n").as_bytes());
        let content = DatasetContent { digest, byte_count: 6 };
        DatasetFile::new(path.into(), content).copy_to([directory.path().join("copy")]).unwrap();
        let dataset = load_dataset(path.into(), DatasetVersion { number: 1, content }).unwrap();
        assert_eq!(dataset.bytes, "Linux\n");
    }

    #[test]
    fn damaged_file_needs_only_the_chunks_that_differ_and_takes_no_wrong_one() {
        let directory = tempfile::tempdir().unwrap();
        let (source, mut bytes) = create_source(directory.path(), 5 * CHUNK_BYTES + 9);
        let digests = source.get_chunk_digests().unwrap();
        bytes[CHUNK_BYTES] ^= 1;
        let copy = DatasetFile::new(directory.path().join("copy"), source.content);
        std::fs::write(copy.path(), &bytes[..4 * CHUNK_BYTES + 7]).unwrap();
        assert!(copy.load_bytes().unwrap().is_none());
        for wrong in [Vec::new(), digests[1..].to_vec(), vec![digests[0]; digests.len()]] {
            assert!(matches!(copy.begin_transfer(wrong.into()), Err(DatasetError::WrongBytes)));
        }
        assert_eq!(copy.begin_transfer(digests).unwrap(), [1, 4, 5]);
        assert!(matches!(copy.read_chunk(1), Err(DatasetError::DamagedFile { .. })));
        let first_chunk = source.read_chunk(0).unwrap();
        for (index, chunk) in [(1, &first_chunk[..]), (5, &first_chunk), (1, &[]), (u32::MAX, &[])]
        {
            assert!(matches!(copy.write_chunk(index, chunk), Err(DatasetError::WrongBytes)));
        }
        for index in [1, 4, 5] {
            copy.write_chunk(index, &source.read_chunk(index).unwrap()).unwrap();
        }
        assert!(copy.verify_file().unwrap());
    }
}
