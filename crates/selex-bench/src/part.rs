//! The measurements of one load generator, and their merge with those of the others.

use std::path::Path;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use selex_filesystem::{WriteOptions, write_file};
use selex_types::since_wire_7::{decode_version_6, encode_version_6};
use selex_types::{Digest, Sequence, WallTime};

use crate::recording::Recording;
use crate::share::Share;

/// Its replicas' statuses have wire version 6, so that generators of two releases can share a run.
const MAGIC: [u8; 16] = *b"selex samples 4\n";

/// What all generators of one run have in common.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RunIdentity {
    pub workload_digest: Digest,
    pub start_time: WallTime,
    /// The last request that was ordered before the run.
    pub start_sequence: Sequence,
    pub roofline_per_s: f64,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub run: RunIdentity,
    pub share: Share,
    pub recording: Recording,
}

impl Part {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        selex_config::check_output_path(path)?;
        write_file(path, &encode_version_6(&(MAGIC, self)), WriteOptions::OUTPUT)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read_file = || -> anyhow::Result<Self> {
            let bytes = std::fs::read(path)?;
            let body =
                bytes.strip_prefix(&MAGIC).context("it is not a samples file of this release")?;
            Ok(decode_version_6(body)?)
        };
        read_file().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Fails unless `parts` has each share of one run exactly once.
    pub fn merge(mut parts: Vec<Self>) -> anyhow::Result<Self> {
        parts.sort_by_key(|part| part.share.index);
        let count = parts.len() as u32;
        let shares = Vec::from_iter(parts.iter().map(|part| part.share));
        ensure!(
            shares.iter().copied().eq((0..count).map(|index| Share { index, count })),
            "the histories are from generators {shares:?}; expected each generator exactly once"
        );
        let mut parts = parts.into_iter();
        let mut merged =
            Self { share: Share::WHOLE, ..parts.next().context("no history was given")? };
        for part in parts {
            ensure!(
                part.run == merged.run,
                "generator {} ran {:?}, but generator 0 ran {:?}",
                part.share.index,
                part.run,
                merged.run
            );
            merged.recording.add_requests_of(part.recording);
        }
        Ok(merged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recording::StatusSample;

    #[test]
    fn samples_have_the_status_format_of_release_0_5() {
        let run = RunIdentity {
            workload_digest: Digest([1; 32]),
            start_time: WallTime(2),
            start_sequence: Sequence(3),
            roofline_per_s: 4.0,
        };
        let statuses = vec![StatusSample { time_us: 5, status: Default::default() }];
        let recording = Recording { statuses, ..Default::default() };
        let part = Part { run, share: Share::WHOLE, recording };
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("share-0.samples");
        part.save(&path).unwrap();
        let expected = encode_version_6(&(*b"selex samples 4\n", &part));
        assert!(std::fs::read(&path).unwrap() == expected);
        assert_eq!(Part::load(&path).unwrap().recording.statuses[0].time_us, 5);
    }
}
