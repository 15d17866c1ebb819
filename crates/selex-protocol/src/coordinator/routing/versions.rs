//! The revision in force, and the versions that this replica's processes implement.

use selex_types::{CommonVersions, Revision, VersionStatus};

use crate::coordinator::{Action, Context, TrackingHalf};

impl Context {
    /// Returns the number of the revision in force.
    pub(in crate::coordinator) fn get_revision(&self) -> u8 {
        self.state.control.rules.revision as u8
    }

    pub(in crate::coordinator) fn find_common_versions(&self) -> CommonVersions {
        CommonVersions { logic: self.find_common_logic_version(), revision: Revision::NEWEST as u8 }
    }

    pub(in crate::coordinator) fn get_version_status(&self) -> VersionStatus {
        VersionStatus {
            revision: self.get_revision(),
            common_revision: self.find_common_versions().revision,
            ..Default::default()
        }
    }
}

impl TrackingHalf {
    /// Stops if this build lacks `revision`, and f + 1 peers have it in force. The activation may be
    /// before their checkpoint, which this build cannot read.
    pub(super) fn check_peer_revision(&mut self, revision: u8) {
        if self.context.peers.is_revision_confirmed(revision)
            && let Err(reason) = Revision::from_number(revision)
        {
            self.outbox.push(Action::Halt(reason));
        }
    }
}
