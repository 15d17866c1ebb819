//! Which release's rules apply to a request.

use borsh::{BorshDeserialize, BorshSerialize};

/// The generation of a request's format. A request is executed again after a restart and in an
/// audit, possibly by a later release, which must then apply the rules that gave its outcome.
/// Replicas order only requests of [`Self::CURRENT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Revision {
    /// Release 0.1: no deadlines, idempotency keys or logic versions.
    R0,
    /// Retention counts in block time.
    R1,
    /// Retention counts in running time.
    R2,
    /// Release 0.4.
    R3,
    /// Release 0.5.
    R4,
}

impl Revision {
    pub const CURRENT: Self = Self::R4;
    pub const ALL: [Self; 5] = [Self::R0, Self::R1, Self::R2, Self::R3, Self::R4];

    /// Returns the format version of a replicated state whose newest request has this revision.
    pub const fn get_state_version(self) -> u16 {
        self as u16 + 2
    }
}
