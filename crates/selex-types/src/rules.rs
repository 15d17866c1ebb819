//! The replicated parameters that release 0.1 had as constants, and the logic version.
//!
//! Each feeds the checkpoint root. As replicated state, they are the same on every replica whatever
//! its build's defaults, so a release can change a default without breaking a rolling upgrade.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::LogicVersion;

/// The part of [`crate::ControlState`] that state version 3 added.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    /// The version of the service's logic under which the next request executes.
    pub logic_version: LogicVersion,
    /// A checkpoint is cut early after this many bytes of blocks.
    pub checkpoint_interval_bytes: u64,
}

impl Rules {
    /// The rules of a state of version 2, which does not store them. They never change.
    pub const UNVERSIONED: Self =
        Self { logic_version: LogicVersion::UNVERSIONED, checkpoint_interval_bytes: 32 << 20 };
}

/// The rules of a new cluster.
impl Default for Rules {
    fn default() -> Self {
        Self { logic_version: LogicVersion::INITIAL, ..Self::UNVERSIONED }
    }
}
