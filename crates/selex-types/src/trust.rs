//! Verifies a checkpoint against a trusted membership, which may be of another epoch.

use crate::{CertificateError, CheckpointHeader, ClusterId, Membership, ReplicaSet};

/// Why a checkpoint is not trusted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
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

/// Checks that f + 1 members of `trusted` signed the manifest, so that a correct replica
/// computed it, and that the certificate is complete under the manifest's own membership.
/// `trusted` may therefore differ from that membership by f replacements.
pub fn verify_trust(
    header: &CheckpointHeader,
    cluster: ClusterId,
    trusted: &Membership,
) -> Result<(), TrustError> {
    let CheckpointHeader { certificate, manifest } = header;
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
    let verify_under = |membership| certificate.verify_root(cluster, membership);
    // The votes may have been cast after an ordered replacement took effect.
    let next_membership = manifest.control.next_membership.as_ref();
    Ok(verify_under(header.membership())
        .or_else(|error| next_membership.map_or(Err(error), verify_under))?)
}
