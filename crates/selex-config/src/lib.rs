//! The files of a cluster directory.
//!
//! ```text
//! cluster.toml               public: all that a client needs besides its key
//! genesis.toml               public: lets a machine load its share of the initial state
//! membership.toml            the newest membership that a client has learned
//! clients/NAME.key           one client's identifier and private key
//! clients/NAME.token         the bearer token of that client's gateway
//! replica-R/replica.toml     settings of replica R's coordinator and embedded worker
//! replica-R/private.key
//! replica-R/membership.toml  a copy of the membership in data/, if this directory is writable
//! replica-R/data/
//! replica-R-worker-W/        worker.toml, private.key and data/ of a separate worker process
//! ```
//!
//! A machine needs `cluster.toml` and the directories of its own processes. A `data` directory
//! holds no key or setting, so it may be wiped.

mod cluster;
mod directory;
mod file;
mod genesis;
mod host;
mod key;
mod settings;
mod token;

pub use cluster::*;
pub use directory::*;
pub use file::{ConfigError, FORMAT_VERSION, read_toml};
pub use genesis::*;
pub use host::check_host;
pub use key::*;
pub use selex_types::ADMINISTRATOR_NAME;
pub use settings::*;
pub use token::provide_token;
