//! Verifies a checkpoint against a trusted membership, which may be of another epoch.

use std::path::Path;

use selex_config::{ClusterConfig, ClusterDirectory, ConfigError};
use selex_types::{CertificateError, CheckpointHeader, ClusterId, Membership, ReplicaSet};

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

/// Returns the cluster file as of a checkpoint.
pub(crate) fn create_cluster_config(header: &CheckpointHeader, id: ClusterId) -> ClusterConfig {
    let parameters = header.manifest.control.parameters.clone();
    ClusterConfig { id, parameters, membership: header.membership().clone() }
}

/// Checks that f + 1 members of `trusted` signed the manifest, so that a correct replica
/// computed it, and that the certificate is complete under the manifest's own membership.
/// `trusted` may therefore differ from that membership by f replacements.
pub(crate) fn verify_trust(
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

/// Returns `trusted` if it is given. Otherwise returns the cluster file that a backup or an archive
/// in `directory` has, which suffices to detect damage but not forgery.
pub(crate) fn select_trusted_cluster(
    directory: &Path,
    trusted: Option<&ClusterConfig>,
) -> Result<ClusterConfig, ConfigError> {
    trusted.cloned().map_or_else(|| ClusterDirectory::new(directory).load_cluster(), Ok)
}
