//! A replica's object versions, checkpoints and history on disk.
//!
//! Every call blocks, and may come from any thread. After a failed write or sync, a store refuses
//! further changes, because the state of its unsynced data is unknown; opening it again recovers
//! everything that was synced.
//!
//! # The object and checkpoint stores
//!
//! All integers are little-endian, and structures use the Borsh encoding. Each directory is locked
//! while it is open, and has a `FORMAT` file: `selex objects 3` or `selex checkpoints 4`. The first
//! start raises the number of an earlier release, which then refuses the store.
//!
//! | File | Contents |
//! |---|---|
//! | `CLUSTER` | The cluster's identifier. A process refuses a store, also the history store, that has data of another cluster. On a full disk, a store of an earlier release gets this file at a later start |
//! | `ADOPTED` | Object store only: its newest version when it first got a `CLUSTER` file, which releases up to 0.3 did not write. A version up to it supersedes an older one only once a checkpoint has confirmed its digest |
//! | `LOADING` | `selex load` has not finished, so the next one discards the store's data. A start removes the file |
//! | `N.pages` | Object store only: a segment of up to 32 MiB of raw pages and diffs |
//! | `N.journal` | Frames: the payload's length (8 bytes), its CRC-32, the CRC-32 of those two fields, and the payload |
//!
//! Files are only appended to, and only by the process that created them. When a journal has twice
//! its live size, each later frame also carries a part of the live state, and the older files are
//! removed once all of it has been rewritten. A running replica writes each file to the device 512
//! KiB at a time, and frees a removed file 8 MiB at a time, so that the agreement log's syncs wait
//! little. Journals and the history leave the page cache as they are written.
//!
//! **Objects.** A frame is a series of records. A record replaces the earlier ones of its object,
//! and lists each stored version: its sequence number, and each page's digest, segment, offset and
//! length. Short records add a version by its changed pages, or remove the oldest versions.
//! Versions share their unchanged pages. A changed page is stored as a *diff* from the last whole
//! copy of that page, if that copy is in the page cache and the diff has at most a quarter of the
//! page's size. A diff is the page's length and an LZ4 block with the copy as its dictionary, so
//! loading such a page takes two reads. A sync makes the pages durable, then the records, and then
//! removes the segments that nothing refers to. Pruning deletes a superseded version only if the
//! store has a newer one, so each object keeps a base for later fetches.
//!
//! A load reads neighboring pages in one call, without readahead. The worker's protocol thread runs
//! short loads that the page cache can answer, and disk threads run the others.
//!
//! **Checkpoints.** The store has the latest stable checkpoint. The partitions of a checkpoint are
//! a base table and a delta table for each bucket, then 256 client tables. An object table is a
//! sorted array of 48-byte rows: the object, its version (7 bytes), its size class (1 byte, 0 if
//! unknown) and its digest. A frame is one save: the certificate, the manifest, the changed rows of
//! the object tables, and a diff of each changed client table. A row is not written again when it
//! moves from a delta table to a base table. Loading replays the frames and verifies the result
//! against the certificate's root. Partitions and the history's records are hashed with SHA-256,
//! and all else with BLAKE3.
//!
//! # The history store
//!
//! A coordinator's `history/` has the format `selex history store 2`. Its files use the journal's
//! frames, and are only appended to.
//!
//! | File | Contents |
//! |---|---|
//! | `N.history` | A segment of about 1/64 of the size limit. A frame is a chunk of up to 1 MiB of records with the running hash before and after it, a certificate with its manifest, the archiver's position, or metadata: the sequence number of the cluster's restore, and the count of the epochs' certificates |
//! | `N.index` | Where a closed segment's frames are, so that a start does not read it. It is rebuilt if it is missing or damaged, or the segment is truncated. A frame with a wrong checksum is removed from it |
//! | `N.fingerprints` | A CRC-32 of each certified outcome since the stable checkpoint, and whether it is a success (not up to release 0.3), written within about 20 ms and not synced. A restarted replica stops if it reaches another outcome |
//!
//! A frame that is damaged or unreadable counts as missing. It stays on disk until it is replaced
//! or expires, and the replica retries one such frame each second. A chunk is served only once the
//! running hash links it to a certified checkpoint. A certificate is stored every 32 MiB, and
//! expires with its records. The next one replaces one that is damaged. One certificate of each
//! membership epoch after the first is in a separate segment, and never expires. The index in
//! memory takes about 130 bytes per chunk.
//!
//! # The crash log
//!
//! A worker appends and syncs an entry of 8 bytes for each crash, timeout or retry of a task. An
//! entry is a truncated digest of the task, with the event in its lowest 3 bits. An entry for a
//! prediction or an early execution has a fixed prefix instead. The file has no header: an entry of
//! version 1 is recognized by its digest, which covers only a part of the task. Version 3 has its
//! own codes for a crash, because one of an earlier version may stand for an abort.
//! `running-requests` has one unsynced entry per execution thread.
//!
//! `abort-votes` is replaced atomically. It has a version, a checksum that covers the cluster's
//! identifier, the unanswered requests, the one from which all are unanswered after a crash, and
//! the deadline of each vote for an abort or a lost input. Version 1 also listed lost objects.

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
