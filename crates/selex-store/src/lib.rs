//! A replica's object versions, checkpoints and history on disk. `docs/storage.md` has the formats.
//!
//! Every call blocks, and may come from any thread. After a failed write or sync, a store refuses
//! further changes, because the state of its unsynced data is unknown; opening it again recovers
//! everything that was synced.

mod checkpoints;
mod diff;
mod directory;
mod error;
mod fingerprints;
mod frame;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod history;
mod journal;
mod objects;
#[cfg(test)]
mod tests;

pub use checkpoints::CheckpointStore;
pub use directory::LoadMarker;
pub use error::StoreError;
pub use history::HistoryStore;
pub use objects::{BulkLoader, JournalScrub, Loaded, ObjectStore, StoreStatistics};
