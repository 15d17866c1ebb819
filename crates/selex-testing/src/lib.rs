//! What the tests of several crates share.

mod property;
mod service;

pub use property::{Mutation, create_config, generate_mutation};
pub use service::IncrementService;
