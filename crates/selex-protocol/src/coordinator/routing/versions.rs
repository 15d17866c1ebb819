//! The revision in force, and the versions that this replica's processes implement.

use selex_types::{CommonVersions, Revision, VersionStatus};

use crate::coordinator::{Action, Context, TrackingHalf};

impl Context {
    /// Returns the number of the revision in force.
    pub(in crate::coordinator) fn get_revision(&self) -> u8 {
        self.state.control.rules.revision as u8
    }

    pub(in crate::coordinator) fn find_common_versions(&self) -> CommonVersions {
        // The build of a worker that is not connected is unknown.
        let in_force = self.get_revision().max(Revision::CURRENT as u8);
        let versions = self.config.expected_workers.iter().map(|&id| self.workers.get_versions(id));
        let revisions = versions.map(|versions| versions.map_or(in_force, |it| it.max_revision));
        let revision = revisions.fold(Revision::NEWEST as u8, Ord::min);
        CommonVersions { logic: self.find_common_logic_version(), revision }
    }

    pub(in crate::coordinator) fn get_version_status(&self) -> VersionStatus {
        VersionStatus {
            revision: self.get_revision(),
            common_revision: self.find_common_versions().revision,
            workers: (self.workers.iter_ids())
                .filter_map(|id| Some((id, self.workers.get_versions(id)?)))
                .collect(),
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

#[cfg(test)]
mod tests {
    use selex_types::{SupportedVersions, WorkerId};

    use super::*;
    use crate::coordinator::testing::create_context;

    #[test]
    fn oldest_worker_limits_the_common_revision() {
        let mut context = create_context(2);
        context.workers.set_versions(WorkerId(0), SupportedVersions::BUILD);
        context.workers.set_versions(WorkerId(1), SupportedVersions::BUILD);
        assert_eq!(context.find_common_versions().revision, Revision::NEWEST as u8);
        let older = SupportedVersions { max_revision: 3, ..SupportedVersions::BUILD };
        context.workers.set_versions(WorkerId(1), older);
        assert_eq!(context.find_common_versions().revision, 3);
    }
}
