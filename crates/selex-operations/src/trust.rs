//! Verifies a checkpoint against a trusted membership, which may be of another epoch.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_config::{ClusterConfig, ClusterDirectory, ConfigError};
use selex_types::{
    Certificate, CertificateError, ClusterId, Manifest, Membership, ReplicaSet, Sequence, Snapshot,
    SnapshotError, StableCheckpoint,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum TrustError {
    #[error("the manifest does not match its certificate's root")]
    RootMismatch,
    #[error(
        "{actual} votes of the certificate are signed by members of epoch {epoch} of cluster \
         {cluster}; {required} are required"
    )]
    TooFewTrustedVotes { actual: usize, required: usize, epoch: u64, cluster: ClusterId },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

/// A manifest with the certificate that is claimed for it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckpointHeader {
    pub certificate: Certificate,
    pub manifest: Manifest,
}

impl CheckpointHeader {
    pub fn from_checkpoint(checkpoint: &StableCheckpoint) -> Self {
        let certificate = Certificate::clone(&checkpoint.certificate);
        Self { certificate, manifest: checkpoint.snapshot.manifest().clone() }
    }

    /// Adds the tables, if they match the manifest.
    pub fn into_checkpoint(
        self,
        partitions: Vec<Bytes>,
    ) -> Result<StableCheckpoint, SnapshotError> {
        let snapshot = Arc::new(Snapshot::from_parts(self.manifest, partitions)?);
        Ok(StableCheckpoint { snapshot, certificate: Arc::new(self.certificate) })
    }

    /// Returns the cluster file as of this checkpoint.
    pub fn to_cluster_config(&self, id: ClusterId) -> ClusterConfig {
        let parameters = self.manifest.control.parameters.clone();
        ClusterConfig { id, parameters, membership: self.membership().clone() }
    }

    /// Checks that f + 1 members of `trusted` signed the manifest, so that a correct replica
    /// computed it, and that the certificate is complete under the manifest's own membership.
    /// `trusted` may therefore differ from that membership by f replacements.
    pub fn verify_trust(&self, cluster: ClusterId, trusted: &Membership) -> Result<(), TrustError> {
        let Self { certificate, manifest } = self;
        if manifest.compute_root() != certificate.root {
            return Err(TrustError::RootMismatch);
        }
        let required = trusted.quorums().weak();
        let mut signers = ReplicaSet::EMPTY;
        for vote in certificate.votes.iter().take(trusted.members.len()) {
            let member = trusted.get_member(vote.body.voter);
            if signers.len() < required
                && vote.body.root == certificate.root
                && member.is_some_and(|member| vote.is_signed_by(cluster, member.key))
            {
                signers.insert(vote.body.voter);
            }
        }
        if signers.len() < required {
            let (actual, epoch) = (signers.len(), trusted.epoch);
            return Err(TrustError::TooFewTrustedVotes { actual, required, epoch, cluster });
        }
        let verify_under = |membership| {
            certificate.verify(cluster, membership, manifest.control.parameters.bucket_count)
        };
        // The votes may have been cast after an ordered replacement took effect.
        let next_membership = manifest.control.next_membership.as_ref();
        Ok(verify_under(self.membership())
            .or_else(|error| next_membership.map_or(Err(error), verify_under))?)
    }

    pub fn membership(&self) -> &Membership {
        &self.manifest.control.membership
    }

    pub fn sequence(&self) -> Sequence {
        self.manifest.position.sequence
    }
}

/// Returns `trusted` if it is given. Otherwise returns the cluster file that a backup or an archive
/// in `directory` has, which suffices to detect damage but not forgery.
pub(crate) fn select_trusted_cluster(
    directory: &Path,
    trusted: Option<&ClusterConfig>,
) -> Result<ClusterConfig, ConfigError> {
    trusted.cloned().map_or_else(|| ClusterDirectory::new(directory).load_cluster(), Ok)
}
