//! Builds the proof of one result from an archive.

use std::path::Path;

use selex_types::{
    CertifiedSummary, CheckpointHeader, ProofRefusal, RecordProof, ResultProof, Sequence,
};

use super::Archive;
use super::history_file::HistoryReader;
use crate::error::{OperationError, Result};

impl Archive {
    /// Returns the proof of the request `sequence`, which the archive's trusted members verify.
    pub fn create_proof(&self, sequence: Sequence) -> Result<ResultProof> {
        let (first, last) = (self.base_sequence().next(), self.last_sequence());
        if !(first..=last).contains(&sequence) {
            let cause = format!("the archive has the requests from {first} to {last}");
            return Err(OperationError::NoProof { sequence, cause });
        }
        let path = &self.files[self.find_file_after(Sequence(sequence.0 - 1))].1;
        let mut reader = HistoryReader::open(path)?;
        let base = reader.position().sequence;
        if base >= sequence {
            return Err(OperationError::MissingRecords {
                first: sequence,
                last: base,
                path: path.clone(),
            });
        }
        let mut record: Option<(_, RecordProof)> = None;
        while let Some(link) = reader.read_encoded_link()? {
            match &mut record {
                Some((_, path)) => path.append_chunk(&link),
                None => record = RecordProof::create(&link, sequence),
            }
        }
        let checkpoint = CertifiedSummary::from_header(&reader.header.checkpoint);
        let Some(((record, record_path), checkpoint)) = record.zip(checkpoint) else {
            return Err(OperationError::NoProof {
                sequence,
                cause: ProofRefusal::EarlierRelease.to_string(),
            });
        };
        let (cluster, epoch_checkpoints) = (self.cluster(), self.list_epoch_checkpoints()?);
        let proof =
            ResultProof { cluster, record, path: record_path, checkpoint, epoch_checkpoints };
        let result = proof.verify(cluster, &self.config.membership);
        result.map_err(|error| OperationError::invalid_file(path, error))?;
        Ok(proof)
    }

    /// Returns the first checkpoint of each membership, and of each ordered replacement. Finding them
    /// reads only a logarithmic number of files.
    fn list_epoch_checkpoints(&self) -> Result<Vec<CertifiedSummary>> {
        let get_generation = |header: &CheckpointHeader| {
            let control = &header.manifest.control;
            (control.membership.epoch, control.next_membership.is_some(), control.rules.revision)
        };
        let (mut checkpoints, mut files) = (Vec::new(), &self.files[..]);
        while let Some((_, path)) = files.first() {
            let header = read_header(path)?;
            checkpoints.extend(CertifiedSummary::from_header(&header));
            let is_same =
                |other: CheckpointHeader| get_generation(&other) == get_generation(&header);
            let later = &files[1..];
            files =
                &later[later.partition_point(|(_, path)| read_header(path).is_ok_and(is_same))..];
        }
        Ok(checkpoints)
    }
}

pub(super) fn read_header(path: &Path) -> Result<CheckpointHeader> {
    Ok(HistoryReader::open(path)?.header.checkpoint)
}
