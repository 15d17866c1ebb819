//! Reading from a running cluster in which up to f replicas lie or stall.

mod channel;
mod checkpoint;
mod cluster;
mod hedging;
mod history;
mod lease;
mod reader;
mod window;

use std::time::Duration;

pub use cluster::RemoteCluster;
pub(crate) use history::{HistoryDownloader, NextCheckpoints, RecordSink};
pub use lease::wait_for_lease_releases;
pub use reader::CheckpointReader;

/// The least time without bytes of a partition or an object before another replica is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
