//! Runs the coordinator and workers of a replica with real sockets, disks and threads.

pub use selex_faults::{FaultSwitch, Faults};
