//! Tests against mock replicas, which misbehave in ways that a real replica cannot be told to.

mod archive;
mod backup;
mod increments;
mod ledger;
mod mock_cluster;
mod slow_link;
mod superseding;
mod transfers;

use std::fs;
use std::path::Path;

/// Flips one bit, `offset_from_end` bytes before the end of the file.
fn flip_bit(path: &Path, offset_from_end: usize) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.iter_mut().nth_back(offset_from_end).unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}
