//! The readiness and metrics of an archiver or a continuous backup.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use selex_replica::{FaultSwitch, HealthReport, MonitoringServer};
use selex_types::Sequence;

use crate::error::Result;

#[derive(Clone)]
struct Progress {
    metric_prefix: &'static str,
    /// The process is not ready once it has not been up to date for this long.
    max_lag: Duration,
    sequence: Sequence,
    /// A time at which the files had every request, or else the start of the process.
    up_to_date_at: Instant,
    has_been_up_to_date: bool,
    file_count: u64,
    error_count: u64,
    last_error: Option<String>,
}

/// Records the steps of a process. Clones share the record.
#[derive(Clone)]
pub struct ProgressMonitor(Arc<Mutex<Progress>>);

impl ProgressMonitor {
    pub fn new(metric_prefix: &'static str, max_lag: Duration) -> Self {
        Self(Arc::new(Mutex::new(Progress {
            metric_prefix,
            max_lag,
            sequence: Sequence(0),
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

    /// Records that the files end at `sequence`.
    pub fn set_sequence(&self, sequence: Sequence) {
        self.0.lock().sequence = sequence;
    }

    pub fn record_file(&self) {
        let progress = &mut *self.0.lock();
        progress.file_count += 1;
        progress.last_error = None;
    }

    /// Records that the files have every request up to `time`.
    pub fn record_up_to_date(&self, time: Instant) {
        let progress = &mut *self.0.lock();
        progress.up_to_date_at = time;
        progress.has_been_up_to_date = true;
        progress.last_error = None;
    }

    pub fn record_error(&self, error: &impl std::fmt::Display) {
        let progress = &mut *self.0.lock();
        progress.error_count += 1;
        progress.last_error = Some(format!("{error:#}"));
    }
}

impl HealthReport for Progress {
    fn list_unready_reasons(&self) -> Vec<String> {
        let lag = self.up_to_date_at.elapsed();
        if self.has_been_up_to_date && lag <= self.max_lag {
            return Vec::new();
        }
        let reason = format!("behind for {} s, at request {}", lag.as_secs(), self.sequence);
        [reason].into_iter().chain(self.last_error.clone()).collect()
    }

    fn encode_metrics(&self) -> String {
        let mut registry = Registry::with_prefix(self.metric_prefix);
        for (name, help, value) in [
            ("ready", "1 if /readyz succeeds", self.list_unready_reasons().is_empty().into()),
            ("sequence", "The last saved request", self.sequence.0),
            (
                "lag_seconds",
                "The time since the files were up to date",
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
