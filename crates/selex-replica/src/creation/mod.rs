//! Creates cluster directories.

mod topology;

pub use topology::*;
