//! The history file.
//!
//! It has a magic string, a 16-bit format version, and frames: a 32-bit length and a Borsh value.
//! The first frame is the header and the others are records. An empty frame and the BLAKE3 digest
//! of all frames end the file, so a truncated or damaged history is never mistaken for a whole one.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use selex_filesystem::{PendingFile, WriteOptions};
use selex_types::Revision;

use crate::{Header, Record};

const MAGIC: [u8; 14] = *b"selex history\n";
/// The checker plans requests under the revision that clients sign, so each of those has its own version.
const FORMAT_VERSION: u16 = Revision::CURRENT as u16;
const BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot access the history {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{0} is not a selex history")]
    NotAHistory(PathBuf),
    #[error("{path} has format version {version}; this build supports version {FORMAT_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u16 },
    #[error("the history {0} is incomplete: its writer did not finish, or the file was truncated")]
    Incomplete(PathBuf),
    #[error("the history {path} is damaged: {cause}")]
    Damaged { path: PathBuf, cause: String },
    #[error(
        "{first} and {second} have different settings or initial states; check them separately"
    )]
    DifferentClusters { first: PathBuf, second: PathBuf },
    #[error("the header of the history is invalid: {0}")]
    InvalidHeader(String),
    #[error("no history was given")]
    NoFiles,
}

impl HistoryError {
    fn from_io(path: &Path, cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::UnexpectedEof => Self::Incomplete(path.into()),
            _ => Self::Io { path: path.into(), cause },
        }
    }
}

/// Appends records to a new history file through a buffer.
pub struct HistoryWriter {
    path: PathBuf,
    file: BufWriter<PendingFile>,
    hasher: blake3::Hasher,
}

impl HistoryWriter {
    /// Creates or replaces the file at `path`.
    pub fn create(path: &Path, header: &Header) -> Result<Self, HistoryError> {
        let file = PendingFile::create(path, WriteOptions::OUTPUT)
            .map_err(|cause| HistoryError::from_io(path, cause))?;
        let file = BufWriter::with_capacity(BUFFER_BYTES, file);
        let mut writer = Self { path: path.into(), file, hasher: blake3::Hasher::new() };
        writer.write_parts(&[&MAGIC, &FORMAT_VERSION.to_le_bytes()])?;
        writer.write_frame(header)?;
        Ok(writer)
    }

    pub fn write_record(&mut self, record: &Record) -> Result<(), HistoryError> {
        self.write_frame(record)
    }

    /// Ends the file. The checker refuses a history that was not finished.
    pub fn finish(mut self) -> Result<(), HistoryError> {
        let digest = self.hasher.finalize();
        self.write_parts(&[&0u32.to_le_bytes(), digest.as_bytes()])?;
        let file = self.file.into_inner().map_err(io::Error::from);
        file.and_then(PendingFile::commit).map_err(|cause| HistoryError::from_io(&self.path, cause))
    }

    fn write_frame(&mut self, value: &impl BorshSerialize) -> Result<(), HistoryError> {
        let frame = selex_types::encode(value);
        let length = u32::try_from(frame.len())
            .map_err(|_| HistoryError::from_io(&self.path, io::ErrorKind::FileTooLarge.into()))?;
        self.hasher.update(&frame);
        self.write_parts(&[&length.to_le_bytes(), &frame])
    }

    fn write_parts(&mut self, parts: &[&[u8]]) -> Result<(), HistoryError> {
        let result = parts.iter().try_for_each(|part| self.file.write_all(part));
        result.map_err(|cause| HistoryError::from_io(&self.path, cause))
    }
}

pub(crate) struct HistoryReader {
    path: PathBuf,
    file: BufReader<File>,
    offset: u64,
    frame: Vec<u8>,
    hasher: blake3::Hasher,
}

impl HistoryReader {
    pub fn open(path: &Path) -> Result<(Self, Header), HistoryError> {
        let file = File::open(path).map_err(|cause| HistoryError::from_io(path, cause))?;
        let (file, hasher) = (BufReader::with_capacity(BUFFER_BYTES, file), blake3::Hasher::new());
        let mut reader = Self { path: path.into(), file, offset: 0, frame: Vec::new(), hasher };
        if reader.read_array()? != MAGIC {
            return Err(HistoryError::NotAHistory(path.into()));
        }
        let version = u16::from_le_bytes(reader.read_array()?);
        if version != FORMAT_VERSION {
            return Err(HistoryError::UnsupportedVersion { path: path.into(), version });
        }
        let header = reader.read_frame()?.ok_or_else(|| reader.describe_damage("no header"))?;
        Ok((reader, header))
    }

    /// Returns the offset and the size of the last record that [`Self::read_record`] has returned.
    pub fn get_frame_extent(&self) -> (u64, u32) {
        (self.offset - self.frame.len() as u64, self.frame.len() as u32)
    }

    /// Reads again the record with that extent. Several threads may do so at once.
    pub fn read_record_at(&self, offset: u64, byte_count: u32) -> Result<Record, HistoryError> {
        let mut frame = vec![0; byte_count as usize];
        let result = self.file.get_ref().read_exact_at(&mut frame, offset);
        result.map_err(|cause| HistoryError::from_io(&self.path, cause))?;
        selex_types::decode(&frame).map_err(|error| self.describe_damage(error))
    }

    /// Returns the next record, or `None` once the file's digest has been verified.
    pub fn read_record(&mut self) -> Result<Option<Record>, HistoryError> {
        let record = self.read_frame()?;
        if record.is_none() && self.hasher.finalize() != self.read_array::<32>()? {
            return Err(self.describe_damage("its contents do not match its digest"));
        }
        Ok(record)
    }

    pub fn describe_damage(&self, cause: impl ToString) -> HistoryError {
        HistoryError::Damaged { path: self.path.clone(), cause: cause.to_string() }
    }

    fn read_frame<T: BorshDeserialize>(&mut self) -> Result<Option<T>, HistoryError> {
        let length = u32::from_le_bytes(self.read_array()?);
        if length == 0 {
            self.frame = Vec::new();
            return Ok(None);
        }
        // The buffer grows with the bytes that exist, not with a length that may be damaged.
        self.frame.clear();
        let result = self.file.by_ref().take(length.into()).read_to_end(&mut self.frame);
        if result.map_err(|cause| HistoryError::from_io(&self.path, cause))? < length as usize {
            return Err(HistoryError::Incomplete(self.path.clone()));
        }
        self.offset += u64::from(length);
        self.hasher.update(&self.frame);
        selex_types::decode(&self.frame).map(Some).map_err(|error| self.describe_damage(error))
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], HistoryError> {
        let mut bytes = [0; LENGTH];
        let result = self.file.read_exact(&mut bytes);
        result.map_err(|cause| HistoryError::from_io(&self.path, cause))?;
        self.offset += LENGTH as u64;
        Ok(bytes)
    }
}
