//! The memberships against which a backup or an archive is verified.

use std::path::Path;

use selex_config::{ClusterConfig, ClusterDirectory, ConfigError};
pub(crate) use selex_types::verify_trust;
use selex_types::{CheckpointHeader, ClusterId, Membership, TrustError};

/// The memberships that verify an archive's next file.
pub(crate) struct TrustAnchor {
    cluster: ClusterId,
    membership: Membership,
    /// It may take effect and be replaced again without any request, and thus any file, in between.
    next_membership: Option<Membership>,
}

impl TrustAnchor {
    pub fn from_config(config: &ClusterConfig) -> Self {
        Self { cluster: config.id, membership: config.membership.clone(), next_membership: None }
    }

    /// `header` has been verified.
    pub fn from_checkpoint(cluster: ClusterId, header: &CheckpointHeader) -> Self {
        let next_membership = header.manifest.control.next_membership.clone();
        Self { cluster, membership: header.membership().clone(), next_membership }
    }

    pub fn epoch(&self) -> u64 {
        self.membership.epoch
    }

    /// Returns whether `header` names a membership that is newer than this anchor's.
    pub fn is_older_than(&self, header: &CheckpointHeader) -> bool {
        let control = &header.manifest.control;
        (self.membership.epoch, self.next_membership.is_some())
            < (control.membership.epoch, control.next_membership.is_some())
    }

    pub fn verify_checkpoint(&self, header: &CheckpointHeader) -> Result<(), TrustError> {
        let verify_under = |membership| verify_trust(header, self.cluster, membership);
        verify_under(&self.membership)
            .or_else(|error| self.next_membership.as_ref().map_or(Err(error), verify_under))
    }
}

/// Returns the cluster file as of a checkpoint.
pub(crate) fn create_cluster_config(header: &CheckpointHeader, id: ClusterId) -> ClusterConfig {
    let parameters = header.manifest.control.parameters.clone();
    ClusterConfig {
        id,
        parameters,
        membership: header.membership().clone(),
        restored_from: Vec::new(),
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
