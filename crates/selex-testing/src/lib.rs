//! What the tests of several crates share.

mod allocation;
pub mod history;
mod property;
mod service;
mod task;

pub use allocation::{CountingAllocator, measure_peak_bytes};
pub use property::{Mutation, create_config, generate_mutation};
pub use service::IncrementService;
pub use task::create_increment_task;
