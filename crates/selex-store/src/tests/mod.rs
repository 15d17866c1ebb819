//! These tests are inside the crate because they use its fault injection and its small segments.

mod checkpoints;
mod decoding;
pub(crate) mod disk;
mod history;
mod object_model;
mod objects;
