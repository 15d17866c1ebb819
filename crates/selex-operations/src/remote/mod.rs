//! Reading from a running cluster in which up to f replicas lie or stall.

mod channel;
mod checkpoint;
mod cluster;
mod hedging;
mod history;
mod lease;
mod reader;

use std::time::Duration;

pub use cluster::RemoteCluster;
pub(crate) use history::{HistoryDownloader, NextCheckpoints, RecordSink};
pub use reader::CheckpointReader;

/// How long a partition or an object may take before another replica is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The pause after all replicas have been tried.
const RETRY_DELAY: Duration = Duration::from_millis(50);
