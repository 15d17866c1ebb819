//! The coordinator.

mod interface;
mod verification;

pub use interface::*;
pub use verification::*;
