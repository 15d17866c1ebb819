//! Fault injection. Faults wrap a replica's outputs, so protocol code has no branch for them.
//!
//! A [`FaultSwitch`] holds the current [`Faults`] of a process. The `rewrite_*` functions are pure,
//! so real processes and the seeded simulation share them. Conflicting proposals and agreement
//! votes need agreement's own encoding, so agreement produces those.

mod corruption;
mod rewrite;
mod switch;

pub use rewrite::*;
pub use switch::*;
