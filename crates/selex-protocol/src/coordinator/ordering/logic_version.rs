//! Keeps the order within what the replicas' builds implement: logic versions and revisions.
//!
//! A new version comes into force only with the votes of 2f + 1 replicas that implement it, so a
//! mistyped version stops no one. A payload waits for its version, so that during a rolling upgrade
//! no client can make the upgraded replicas order something that the others cannot plan.

use selex_types::{AdminCommand, Command, LogicVersion, Revision};

use super::Context;
use crate::coordinator::PlannedRequest;

impl Context {
    /// Returns whether the logic versions and the revisions let this replica propose or vote for `request`.
    pub(crate) fn is_logic_version_supported(&self, request: &PlannedRequest) -> bool {
        let revision = self.state.control.rules.get_request_revision(Revision::CURRENT);
        if self.has_state && request.required_revision > revision {
            return false;
        }
        let body = &request.request.body;
        let is_administrator = || {
            let record = self.state.registry.get(body.id.client);
            record.is_some_and(|record| record.profile.is_administrator)
        };
        // Another client's command fails without an effect, and must not split the voters.
        if let Command::Admin(command) = &body.command {
            let common = self.conditions.common_versions;
            let is_supported = match **command {
                AdminCommand::SetLogicVersion { version } => version <= common.logic,
                AdminCommand::SetRevision { revision } => revision <= common.revision,
                _ => true,
            };
            return is_supported || !is_administrator();
        }
        let in_force = self.state.control.rules.logic_version.max(LogicVersion::INITIAL);
        !self.has_state || request.required_logic_version <= in_force
    }

    /// Returns why this replica must stop if its build lacks the version in force.
    pub(super) fn check_logic_version(&self) -> Result<(), String> {
        self.state.control.rules.logic_version.check_implemented(self.max_logic_version)
    }
}
