//! The fingerprints of recent outcomes, in frames that are never synced.
//!
//! They survive the end of a process, which is when the service's logic can change.

use std::sync::Arc;

use selex_types::{OutcomeFingerprint, Sequence, decode};

use crate::directory::{AppendFile, Directory, WriteMode};
use crate::error::Result;
use crate::frame::{append_frame, replay_file};

const EXTENSION: &str = "fingerprints";
const FILE_BYTES: u64 = if cfg!(test) { 1 << 10 } else { 4 << 20 };

pub(crate) struct FingerprintLog {
    directory: Arc<Directory>,
    /// The number and the highest sequence number of each file, oldest first.
    files: Vec<(u32, Sequence)>,
    active_file: Option<AppendFile>,
}

impl FingerprintLog {
    pub fn open(directory: Arc<Directory>) -> Result<(Self, Vec<OutcomeFingerprint>)> {
        let (mut files, mut fingerprints) = (Vec::new(), Vec::new());
        for (number, length) in directory.list_files(EXTENSION)? {
            let start = fingerprints.len();
            replay_file(&directory.get_file_path(number, EXTENSION), length, |_, payload| {
                fingerprints.extend(decode_frame(payload));
            })?;
            files.push((number, find_last_sequence(&fingerprints[start..])));
        }
        Ok((Self { directory, files, active_file: None }, fingerprints))
    }

    /// Appends `fingerprints`. When it begins a file, it removes those that end by `restart_sequence`.
    pub fn append(
        &mut self,
        fingerprints: &[OutcomeFingerprint],
        restart_sequence: Sequence,
    ) -> Result<()> {
        if fingerprints.is_empty() {
            return Ok(());
        }
        self.active_file.take_if(|file| file.get_length() >= FILE_BYTES);
        let file = match &mut self.active_file {
            Some(file) => file,
            None => {
                let next_number = self.files.last().map_or(0, |(number, _)| number + 1);
                for (number, _) in self.files.extract_if(.., |(_, last)| *last <= restart_sequence)
                {
                    self.directory.remove_file(number, EXTENSION)?;
                }
                self.files.push((next_number, Sequence(0)));
                self.active_file.insert(self.directory.create_file(
                    next_number,
                    EXTENSION,
                    WriteMode::Uncached,
                )?)
            }
        };
        append_frame(file, &fingerprints)?;
        let (_, last) = self.files.last_mut().expect("the active file is listed");
        *last = find_last_sequence(fingerprints).max(*last);
        Ok(())
    }
}

/// An entry of release 0.3 or earlier is one field shorter, so no payload has both formats.
fn decode_frame(payload: &[u8]) -> Vec<OutcomeFingerprint> {
    decode(payload).unwrap_or_else(|_| {
        let entries: Vec<(Sequence, u32)> = decode(payload).unwrap_or_default();
        let convert_entry =
            |(sequence, checksum)| OutcomeFingerprint { sequence, checksum, is_success: None };
        entries.into_iter().map(convert_entry).collect()
    })
}

fn find_last_sequence(fingerprints: &[OutcomeFingerprint]) -> Sequence {
    fingerprints.iter().map(|fingerprint| fingerprint.sequence).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_of_an_earlier_release_keeps_its_checksums() {
        let entries = vec![(Sequence(1), 7u32), (Sequence(2), 0)];
        let decoded = decode_frame(&selex_types::encode(&entries));
        let fields = decoded.iter().map(|entry| (entry.sequence, entry.checksum, entry.is_success));
        assert_eq!(Vec::from_iter(fields), [(Sequence(1), 7, None), (Sequence(2), 0, None)]);
    }
}
