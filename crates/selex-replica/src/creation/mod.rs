//! Creates cluster directories and loads their initial state.

mod builder;
mod loader;
mod ports;
mod staging;
mod topology;

pub use builder::ClusterBuilder;
pub use loader::StateLoader;
pub use ports::allocate_ports;
pub use staging::StagingDirectory;
pub use topology::*;

pub(crate) use loader::find_data_directories;
