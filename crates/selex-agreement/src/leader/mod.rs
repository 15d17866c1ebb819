//! When a leader proposes, when it is replaced, and who is skipped.
//!
//! All of this is local policy on unsigned claims: it decides only when this replica votes to
//! nullify a view, which is always safe.

mod pacemaker;
mod recent_durations;
mod suspicion;
mod view_timeout;
mod vote_round;
mod write_latency;

pub use self::pacemaker::Pacemaker;
pub use self::suspicion::Suspicion;
