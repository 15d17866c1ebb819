//! The versions that this replica's processes implement.

use selex_types::{CommonVersions, Revision};

use crate::coordinator::Context;

impl Context {
    pub(in crate::coordinator) fn find_common_versions(&self) -> CommonVersions {
        CommonVersions { logic: self.find_common_logic_version(), revision: Revision::NEWEST as u8 }
    }
}
