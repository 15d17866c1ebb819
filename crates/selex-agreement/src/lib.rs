//! Byzantine fault-tolerant ordering of opaque payloads.
#![allow(dead_code)]

mod config;
mod error;
mod handle;
mod interface;

pub use config::{BlockId, Config, Timeouts};
pub use error::Error;
pub use handle::{Handle, Status};
pub use interface::{Application, Network, Urgency, Verdict};

/// The largest number of delivered blocks that are not acknowledged.
pub const DELIVERY_WINDOW: u64 = 256;

/// One replica's agreement, recovered from its log and ready to run.
pub struct Agreement {
    handle: Handle,
}

impl Agreement {
    /// Opens and replays the log. It blocks on the disk.
    pub fn open(_config: Config) -> Result<Self, Error> {
        let (_, status) = tokio::sync::watch::channel(Status::default());
        Ok(Self { handle: Handle::new(Default::default(), status) })
    }

    pub fn get_handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Runs as one task of any tokio runtime, until [`Handle::stop`] or an error.
    pub async fn run(
        self,
        _network: impl Network,
        _application: impl Application,
    ) -> Result<(), Error> {
        std::future::pending().await
    }
}
