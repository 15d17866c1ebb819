//! Fault injection. Faults wrap a replica's outputs, so protocol code has no branch for them.

mod switch;

pub use switch::*;
