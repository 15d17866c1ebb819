//! Files of Borsh values after a line that names their format.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::{OperationError, Result};

pub(crate) const BUFFER_BYTES: usize = 1 << 20;
const MAX_FORMAT_LINE_BYTES: u64 = 64;

pub(crate) struct ValueWriter {
    path: PathBuf,
    file: BufWriter<File>,
}

impl ValueWriter {
    /// Creates or truncates a file that only its owner may read.
    pub fn create(path: &Path, format: &str) -> Result<Self> {
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
        let file =
            file.and_then(|file| selex_filesystem::inherit_owner(&file, path).map(|()| file));
        let file = file.map_err(OperationError::from_io("create", path))?;
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, file);
        writeln!(file, "{format}").map_err(OperationError::from_io("write", path))?;
        Ok(Self { path: path.into(), file })
    }

    pub fn write_value(&mut self, value: &impl BorshSerialize) -> Result<()> {
        value.serialize(&mut self.file).map_err(OperationError::from_io("write", &self.path))
    }

    /// Writes the buffered bytes, without a sync.
    pub fn flush_buffer(&mut self) -> Result<()> {
        self.file.flush().map_err(OperationError::from_io("write", &self.path))
    }

    /// Makes the file's contents durable.
    pub fn finish(mut self) -> Result<()> {
        let result = self.file.flush().and_then(|()| self.file.get_ref().sync_data());
        result.map_err(OperationError::from_io("write", &self.path))
    }
}

pub(crate) struct ValueReader {
    pub has_current_format: bool,
    path: PathBuf,
    file: BufReader<File>,
}

impl ValueReader {
    /// Opens a file that has one of `formats`, of which the first is the current one.
    pub fn open(path: &Path, formats: &[&str]) -> Result<Self> {
        let file = File::open(path).map_err(OperationError::from_io("open", path))?;
        let mut file = BufReader::new(file);
        let mut line = Vec::new();
        let result = (&mut file).take(MAX_FORMAT_LINE_BYTES).read_until(b'\n', &mut line);
        result.map_err(OperationError::from_io("read", path))?;
        let format = String::from_utf8_lossy(line.trim_ascii());
        if !formats.contains(&&*format) {
            let cause = format!("its format is {format:?}; this release reads {:?}", formats[0]);
            return Err(OperationError::invalid_file(path, cause));
        }
        Ok(Self { has_current_format: format == formats[0], path: path.into(), file })
    }

    pub fn read_value<T: BorshDeserialize>(&mut self) -> Result<T> {
        T::deserialize_reader(&mut self.file).map_err(|error| self.convert_error(error))
    }

    /// Fails if any byte is left, since nothing would authenticate it.
    pub fn check_end(&mut self) -> Result<()> {
        match self.file.fill_buf().map(<[u8]>::is_empty) {
            Ok(true) => Ok(()),
            Ok(false) => Err(self.reject_file("it has bytes after its certified contents")),
            Err(error) => Err(self.convert_error(error)),
        }
    }

    /// Returns the offset of the next byte, and then skips `byte_count` bytes.
    pub fn skip_bytes(&mut self, byte_count: u32) -> Result<u64> {
        let offset = self.file.stream_position();
        let result =
            offset.and_then(|offset| self.file.seek_relative(byte_count.into()).map(|()| offset));
        result.map_err(|error| self.convert_error(error))
    }

    pub fn reject_file(&self, cause: impl ToString) -> OperationError {
        OperationError::invalid_file(&self.path, cause)
    }

    fn convert_error(&self, error: io::Error) -> OperationError {
        match error.raw_os_error() {
            Some(_) => OperationError::from_io("read", &self.path)(error),
            None => self.reject_file(format!("it is truncated or damaged ({error})")),
        }
    }
}

pub(crate) fn list_entries(directory: &Path) -> Result<Vec<PathBuf>> {
    let paths =
        std::fs::read_dir(directory).and_then(|entries| entries.map(|e| Ok(e?.path())).collect());
    paths.map_err(OperationError::from_io("list", directory))
}

/// Lists the files with `extension`, in order.
pub(crate) fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let mut paths = list_entries(directory)?;
    paths.retain(|path| path.extension() == Some(extension.as_ref()));
    paths.sort();
    Ok(paths)
}
