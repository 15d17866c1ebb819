//! The coordinator's handlers, by source of input. They call components and keep no state.

mod blocks;
mod checkpoints;
mod history;
mod peers;
mod scrubs;
mod versions;
mod workers;
