//! An archiver's readiness and metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use selex_replica::{FaultSwitch, HealthReport, MonitoringServer};
use selex_types::Sequence;

use crate::error::{OperationError, Result};

/// An archiver that has not been up to date for this long is not ready.
const MAX_LAG: Duration = Duration::from_secs(30);

#[derive(Clone)]
struct Progress {
    sequence: Sequence,
    /// When the archive last had every certified request, or else when the archiver started.
    up_to_date_at: Instant,
    has_been_up_to_date: bool,
    file_count: u64,
    error_count: u64,
    last_error: Option<String>,
}

/// Records an archiver's steps. Clones share the record.
#[derive(Clone)]
pub struct ArchiverMonitor(Arc<Mutex<Progress>>);

impl ArchiverMonitor {
    /// Starts with an archive that ends at `sequence`.
    pub fn new(sequence: Sequence) -> Self {
        Self(Arc::new(Mutex::new(Progress {
            sequence,
            up_to_date_at: Instant::now(),
            has_been_up_to_date: false,
            file_count: 0,
            error_count: 0,
            last_error: None,
        })))
    }

    /// Serves `/livez`, `/readyz` and `/metrics` at `address` if there is one, until the runtime ends.
    pub async fn serve_endpoints(&self, address: &Option<String>) -> Result<()> {
        let monitor = self.clone();
        let get_report = move || std::future::ready(Some(monitor.0.lock().clone()));
        if let Some(server) = MonitoringServer::bind(address, &None).await? {
            server.start(FaultSwitch::default(), get_report);
        }
        Ok(())
    }

    /// Records a result of [`super::Archiver::archive_records`], after which the archive ends at
    /// `sequence`.
    pub fn record_step(&self, result: &Result<bool, OperationError>, sequence: Sequence) {
        let progress = &mut *self.0.lock();
        progress.sequence = sequence;
        progress.last_error = result.as_ref().err().map(ToString::to_string);
        match result {
            Ok(true) => progress.file_count += 1,
            Ok(false) => {
                (progress.up_to_date_at, progress.has_been_up_to_date) = (Instant::now(), true)
            }
            Err(_) => progress.error_count += 1,
        }
    }
}

impl HealthReport for Progress {
    fn list_unready_reasons(&self) -> Vec<String> {
        let lag = self.up_to_date_at.elapsed();
        if self.has_been_up_to_date && lag <= MAX_LAG {
            return Vec::new();
        }
        let reason = format!("behind for {} s, at request {}", lag.as_secs(), self.sequence);
        [reason].into_iter().chain(self.last_error.clone()).collect()
    }

    fn encode_metrics(&self) -> String {
        let mut registry = Registry::with_prefix("selex_archiver");
        for (name, help, value) in [
            ("ready", "1 if /readyz succeeds", self.list_unready_reasons().is_empty().into()),
            ("sequence", "The last archived request", self.sequence.0),
            (
                "lag_seconds",
                "The time since the archive was up to date",
                self.up_to_date_at.elapsed().as_secs(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        registry.register("files", "Files written", ConstCounter::new(self.file_count));
        registry.register("errors", "Steps that failed", ConstCounter::new(self.error_count));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("encoding to a string cannot fail");
        text
    }
}
