//! The file of a coordinator's [`AbortVoteState`]: a format version, a checksum and the state.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, ensure};
use selex_filesystem::{read_durable_file, replace_durable_file};
use selex_types::{AbortVoteState, ClusterId, Digest, ObjectId, Sequence, decode, encode};

use crate::layout::ABORT_VOTES_FILE;

const FORMAT_VERSION: u32 = 2;

#[derive(Clone)]
pub(super) struct VoteFile {
    path: PathBuf,
    cluster: ClusterId,
    /// Whether the final state is saved. The lock serializes the writes.
    is_final: Arc<Mutex<bool>>,
}

impl VoteFile {
    /// A damaged file, or one of another cluster, counts as empty, as after the loss of the disk.
    pub fn open(
        data_directory: &Path,
        cluster: ClusterId,
    ) -> anyhow::Result<(Self, AbortVoteState)> {
        let file =
            Self { path: data_directory.join(ABORT_VOTES_FILE), cluster, is_final: Arc::default() };
        let path = file.path.display();
        let bytes = match read_durable_file(&file.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok((file, AbortVoteState::default()));
            }
            result => result.with_context(|| format!("cannot read {path}"))?,
        };
        let state = match decode::<(u32, Digest, Vec<u8>)>(&bytes) {
            Ok((version, checksum, payload))
                if checksum == file.compute_checksum(version, &payload) =>
            {
                ensure!(
                    version <= FORMAT_VERSION,
                    "{path} has the format version {version}; this release reads up to {FORMAT_VERSION}"
                );
                let state = match version {
                    // The state is followed by a list of lost objects, which is no longer needed.
                    1 => decode::<(_, Vec<(ObjectId, Digest, Sequence)>)>(&payload)
                        .map(|pair| pair.0),
                    _ => decode(&payload),
                };
                state.with_context(|| format!("cannot decode {path}"))?
            }
            _ => {
                tracing::warn!("ignoring {path}, which is damaged or belongs to another cluster");
                AbortVoteState::default()
            }
        };
        // After a failed sync of the directory, the device may still have the previous file.
        file.save_state(&state)?;
        Ok((file, state))
    }

    /// It writes nothing after [`Self::save_final_state`], whose state is newer.
    pub fn save_state(&self, state: &AbortVoteState) -> anyhow::Result<()> {
        let is_final = self.is_final.lock().expect("no write panics");
        if *is_final { Ok(()) } else { self.write_state(state) }
    }

    pub fn save_final_state(&self, state: &AbortVoteState) -> anyhow::Result<()> {
        let mut is_final = self.is_final.lock().expect("no write panics");
        *is_final = true;
        self.write_state(state)
    }

    fn write_state(&self, state: &AbortVoteState) -> anyhow::Result<()> {
        let payload = encode(state);
        let checksum = self.compute_checksum(FORMAT_VERSION, &payload);
        replace_durable_file(&self.path, &encode(&(FORMAT_VERSION, checksum, &payload[..])))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn compute_checksum(&self, version: u32, payload: &[u8]) -> Digest {
        Digest::of_value("selex abort votes", &(self.cluster, version, payload))
    }
}

/// Returns whether release 0.4 was the last to start on `data_directory`. Each start rewrites the file.
pub(crate) fn has_votes_of_release_0_4(data_directory: &Path) -> anyhow::Result<bool> {
    let path = data_directory.join(ABORT_VOTES_FILE);
    match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        bytes => Ok(bytes
            .with_context(|| format!("cannot read {}", path.display()))?
            .starts_with(&encode(&1u32))),
    }
}

#[cfg(test)]
mod tests {
    use selex_types::Timestamp;

    use super::*;

    #[test]
    fn only_an_intact_file_of_the_same_cluster_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |id| VoteFile::open(directory.path(), ClusterId([id; _])).unwrap();
        let deadlines = [(Sequence(7), Timestamp(9))].into();
        let state = AbortVoteState {
            unanswered: [Sequence(7)].into(),
            deadlines,
            loss_deadlines: [(Sequence(6), Timestamp(9))].into(),
            first_unanswered: Some(Sequence(8)),
        };
        let (file, _) = open_file(1);
        file.save_state(&state).unwrap();
        let bytes = std::fs::read(&file.path).unwrap();
        assert_eq!(open_file(1).1, state);
        assert_eq!(open_file(2).1, AbortVoteState::default());
        let payload = encode(&(&state, vec![(ObjectId(3), Digest::ZERO, Sequence(5))]));
        let version_1 = encode(&(1u32, file.compute_checksum(1, &payload), &payload[..]));
        std::fs::write(&file.path, version_1).unwrap();
        assert_eq!(open_file(1).1, state);
        for offset in (0..bytes.len()).step_by(11) {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            std::fs::write(&file.path, damaged).unwrap();
            assert_eq!(open_file(1).1, AbortVoteState::default(), "offset {offset}");
        }
    }
}
