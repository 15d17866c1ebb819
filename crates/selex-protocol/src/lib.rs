//! The state machines of a replica: one [`coordinator`] and its workers.
//!
//! Nothing here does I/O, reads a clock or starts a thread. Time is an argument and effects are
//! return values, so the production driver and the seeded simulation run the same code.

pub mod coordinator;
mod outcome_checksum;
mod peer_error;
mod tuning;
pub mod worker;

pub use peer_error::PeerError;
pub use tuning::Tuning;

/// Hash tables with a fixed seed, so that a simulation's seed reproduces its run.
pub(crate) type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// Hash tables whose keys a client chooses. Their seed is random, so they are never iterated over.
pub(crate) type RandomHashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;
