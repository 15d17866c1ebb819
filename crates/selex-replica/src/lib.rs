//! Runs the coordinator and workers of a replica with real sockets, disks and threads.

mod creation;
mod layout;
mod supervisor;
pub mod worker;

pub use creation::*;
pub use selex_faults::{FaultSwitch, Faults};
pub use supervisor::*;
