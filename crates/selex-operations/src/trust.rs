//! Verifies a checkpoint against a trusted membership, which may be of another epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::{
    Certificate, CertificateError, ClusterId, Manifest, Membership, ReplicaSet, Sequence,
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
    /// Checks that f + 1 members of `trusted` signed the manifest, so that a correct replica
    /// computed it, and that the certificate is complete under the manifest's own membership.
    /// `trusted` may therefore differ from that membership by f replacements.
    pub fn verify(&self, cluster: ClusterId, trusted: &Membership) -> Result<(), TrustError> {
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
        Ok(certificate.verify(
            cluster,
            self.membership(),
            manifest.control.parameters.bucket_count,
        )?)
    }

    pub fn membership(&self) -> &Membership {
        &self.manifest.control.membership
    }

    pub fn sequence(&self) -> Sequence {
        self.manifest.position.sequence
    }
}
