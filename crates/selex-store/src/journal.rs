//! A log of checksummed frames that is compacted incrementally.
//!
//! Later frames supersede earlier ones. When the log has grown to twice its live size, a *rewrite*
//! begins in a new file: the owner adds a part of its live state to each frame, and once it has
//! added all of it, the older files are removed. Each process appends to new files only, so a torn
//! tail is never overwritten and needs no repair.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::sync::Arc;

use crate::directory::{AppendFile, Directory};
use crate::error::{IoContext, Result};

const EXTENSION: &str = "journal";
/// The payload's length (8 bytes), its CRC-32, and the CRC-32 of those two fields.
pub(crate) const HEADER_BYTES: usize = 16;
/// The least growth that starts a rewrite, and the least that a frame adds to one.
const MIN_REWRITE_BYTES: u64 = if cfg!(test) { 1 << 10 } else { 256 << 10 };
/// Bytes rewritten per byte of changes. It bounds the log's growth during a rewrite.
const REWRITE_RATE: u64 = 2;

pub(crate) struct Journal {
    directory: Arc<Directory>,
    /// The number and the length of each file, oldest first.
    files: Vec<(u32, u64)>,
    active_file: Option<AppendFile>,
    /// During a rewrite, how many of `files` it replaces.
    replaced_file_count: Option<usize>,
}

impl Journal {
    pub fn open(directory: Arc<Directory>) -> Result<Self> {
        let files = directory.list_files(EXTENSION)?;
        Ok(Self { directory, files, active_file: None, replaced_file_count: None })
    }

    /// Passes each intact frame to `handle_frame`, oldest first. Returns how many frames were
    /// incomplete or damaged.
    pub fn replay_frames(&self, mut handle_frame: impl FnMut(&[u8])) -> Result<usize> {
        let mut skipped_count = 0;
        for &(number, length) in &self.files {
            let path = self.directory.get_file_path(number, EXTENSION);
            let file = File::open(&path).add_context("open", &path)?;
            // A killed process may have left frames that are readable but not yet durable.
            file.sync_data().add_context("sync", &path)?;
            skipped_count +=
                read_frames(file, length, &mut handle_frame).add_context("read", &path)?;
        }
        Ok(skipped_count)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.files.iter().map(|(_, length)| length).sum()
    }

    /// Appends one frame, atomically and durably.
    pub fn append_frame(&mut self, payload: &[u8]) -> Result<()> {
        let file = match &mut self.active_file {
            Some(file) => file,
            None => {
                let number = self.files.last().map_or(0, |(number, _)| number + 1);
                let file = self.directory.create_file(number, EXTENSION)?;
                self.files.push((number, 0));
                self.active_file.insert(file)
            }
        };
        file.append(&encode_header(payload.len() as u64, crc32fast::hash(payload)))?;
        file.append(payload)?;
        file.sync()?;
        let (_, length) = self.files.last_mut().expect("the active file is listed");
        *length += (HEADER_BYTES + payload.len()) as u64;
        Ok(())
    }

    /// Returns how many bytes of live state the next frame should add to its `change_bytes`, if a
    /// rewrite is in progress or due. The whole state takes `live_bytes`.
    pub fn plan_rewrite(&mut self, live_bytes: u64, change_bytes: u64) -> Option<u64> {
        if self.replaced_file_count.is_none() {
            if self.get_byte_count() < 2 * live_bytes + MIN_REWRITE_BYTES {
                return None;
            }
            self.begin_rewrite();
        }
        Some(MIN_REWRITE_BYTES.max(REWRITE_RATE * change_bytes))
    }

    pub fn begin_rewrite(&mut self) {
        self.active_file = None;
        self.replaced_file_count = Some(self.files.len());
    }

    /// Removes the files from before the rewrite, all of whose frames have been appended.
    pub fn finish_rewrite(&mut self) -> Result<()> {
        let mut replaced = self.files.drain(..self.replaced_file_count.take().unwrap_or(0));
        replaced.try_for_each(|(number, _)| self.directory.remove_file(number, EXTENSION))
    }
}

pub(crate) fn encode_header(length: u64, checksum: u32) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..8].copy_from_slice(&length.to_le_bytes());
    header[8..12].copy_from_slice(&checksum.to_le_bytes());
    let header_checksum = crc32fast::hash(&header[..12]);
    header[12..].copy_from_slice(&header_checksum.to_le_bytes());
    header
}

fn decode_header(header: [u8; HEADER_BYTES]) -> Option<(u64, u32)> {
    let (length, checksum, _): (u64, u32, u32) = borsh::from_slice(&header).ok()?;
    (encode_header(length, checksum) == header).then_some((length, checksum))
}

/// Skips a frame with a damaged payload, and stops at a damaged header or an incomplete frame.
fn read_frames(
    file: File,
    mut remaining_bytes: u64,
    handle_frame: &mut impl FnMut(&[u8]),
) -> io::Result<usize> {
    let mut reader = BufReader::new(file);
    let (mut header, mut payload) = ([0; HEADER_BYTES], Vec::new());
    let mut skipped_count = 0;
    while let Some(max_length) = remaining_bytes.checked_sub(HEADER_BYTES as u64) {
        reader.read_exact(&mut header)?;
        let fields = decode_header(header).filter(|&(length, _)| length <= max_length);
        let Some((length, checksum)) = fields else { break };
        payload.resize(length as usize, 0);
        reader.read_exact(&mut payload)?;
        if crc32fast::hash(&payload) == checksum {
            handle_frame(&payload);
        } else {
            skipped_count += 1;
        }
        remaining_bytes = max_length - length;
    }
    Ok(skipped_count + usize::from(remaining_bytes > 0))
}
