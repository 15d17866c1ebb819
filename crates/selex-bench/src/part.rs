//! The measurements of one load generator, and their merge with those of the others.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::Path;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use selex_filesystem::{PendingFile, WriteOptions};
use selex_types::{Digest, Sequence, WallTime};

use crate::recording::Recording;
use crate::share::Share;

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
        let write_file = || {
            let mut file = BufWriter::new(PendingFile::create(path, WriteOptions::OUTPUT)?);
            (MAGIC, self).serialize(&mut file)?;
            file.into_inner()?.commit()
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read_file = || {
            let mut file = BufReader::new(File::open(path)?);
            let magic = <[u8; 16]>::deserialize_reader(&mut file)?;
            ensure!(magic == MAGIC, "it is not a samples file of this release");
            Ok(borsh::from_reader(&mut file)?)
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
