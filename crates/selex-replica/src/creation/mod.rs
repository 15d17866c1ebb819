//! Creates cluster directories and loads their initial state.

mod builder;
mod loader;
mod staging;
mod topology;

pub use builder::ClusterBuilder;
pub use loader::StateLoader;
pub use staging::StagingDirectory;
pub use topology::*;
