//! These tests are inside the crate because they use its fault injection and its small segments.

mod checkpoints;
mod decoding;
mod device;
mod diff_model;
mod diffs;
pub(crate) mod disk;
mod history;
mod markers;
mod object_model;
mod objects;
