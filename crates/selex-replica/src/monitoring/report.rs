//! A process's readiness and metrics at one moment.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use selex_protocol::coordinator::TrafficReport;
use selex_types::{
    HistoryStatus, PeerErrorCount, ReplicaSet, ReplicaStatus, Timestamp, WorkerCounters,
};

use super::histograms::HistogramFamily;

const MAX_FORECAST_S: u64 = 365 * 24 * 3600;

/// A metric's name, description and value.
type Sample = (&'static str, &'static str, u64);

pub(crate) struct Report {
    /// Empty if the process is ready.
    pub unready_reasons: Vec<String>,
    gauges: Vec<Sample>,
    counters: Vec<Sample>,
    worker_counters: WorkerCounters,
    peer_errors: Vec<PeerErrorCount>,
    histograms: Vec<(&'static str, &'static str, HistogramFamily)>,
    traffic: TrafficReport,
}

impl Report {
    /// `failure` is why the worker is not connected to its coordinator.
    pub fn for_worker(failure: Option<String>, worker_counters: WorkerCounters) -> Self {
        let unready_reasons = failure.into_iter().collect();
        Self {
            unready_reasons,
            gauges: Vec::new(),
            counters: Vec::new(),
            worker_counters,
            peer_errors: Vec::new(),
            histograms: Vec::new(),
            traffic: TrafficReport::default(),
        }
    }

    pub fn for_coordinator(
        status: &ReplicaStatus,
        traffic: TrafficReport,
        agreement: selex_agreement::Status,
        connected_peers: ReplicaSet,
        client_count: usize,
    ) -> Self {
        let mut gauges = list_status_gauges(status);
        gauges.extend([
            ("connected_peers", "Other replicas with a connection.", connected_peers.len() as u64),
            ("client_connections", "Open client connections.", client_count as u64),
            ("agreement_view", "Agreement's current view.", agreement.view),
        ]);
        gauges.extend(list_progress_gauges(status));
        gauges.extend(list_history_gauges(&status.history));
        let mut counters = status.counters.list_counters();
        counters.extend([
            ("agreement_timeout_count", "Views that timed out.", agreement.timeout_count),
            (
                "agreement_rejected_frame_count",
                "Frames that were invalid or over a rate limit.",
                agreement.rejected_frame_count,
            ),
            ("agreement_sync_count", "Durable writes of the agreement log.", agreement.sync_count),
        ]);
        let unready_reasons = list_unready_reasons(status, connected_peers.len());
        Self {
            unready_reasons,
            gauges,
            counters,
            worker_counters: status.worker_counters,
            peer_errors: status.peer_errors.clone(),
            histograms: list_histograms(status),
            traffic,
        }
    }

    pub fn encode_metrics(&self) -> String {
        let mut root = Registry::default();
        register_process_metrics(&mut root);
        let registry = root.sub_registry_with_prefix("selex");
        let is_ready = self.unready_reasons.is_empty();
        let readiness = ("ready", "1 if /readyz succeeds.", is_ready.into());
        for &(name, help, value) in self.gauges.iter().chain([&readiness]) {
            registry.register(name, help.trim_end_matches('.'), ConstGauge::new(value));
        }
        register_counters(registry, &self.counters);
        let peer_errors = Family::<_, Counter>::default();
        for PeerErrorCount { peer, kind, count } in &self.peer_errors {
            let labels = [("peer", peer.to_string()), ("kind", kind.clone())];
            peer_errors.get_or_create(&labels).inc_by(*count);
        }
        registry.register("peer_error", "Input from peers that was dropped", peer_errors);
        for (name, help, family) in &self.histograms {
            registry.register(*name, *help, family.clone());
        }
        register_traffic(registry, &self.traffic);
        let worker_registry = registry.sub_registry_with_prefix("worker");
        register_counters(worker_registry, &self.worker_counters.list_counters());
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &root)
            .expect("encoding to a string cannot fail");
        text
    }
}

/// Registers the process metrics that have conventional Prometheus names.
fn register_process_metrics(registry: &mut Registry) {
    let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) else {
        return;
    };
    let cpu_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    registry.register("process_cpu_seconds", "User and system CPU time", ConstCounter::new(cpu_s));
    let resident_bytes = ConstGauge::new(stat.rss * procfs::page_size());
    registry.register("process_resident_memory_bytes", "Resident memory", resident_bytes);
}

fn register_counters(registry: &mut Registry, counters: &[Sample]) {
    for &(name, help, value) in counters {
        // The encoder appends `_total` to the name, and a period to the description.
        let (name, help) = (name.trim_end_matches("_count"), help.trim_end_matches('.'));
        match name.strip_suffix("_us") {
            Some(name) => {
                let seconds = ConstCounter::new(value as f64 / 1e6);
                registry.register(format!("{name}_seconds"), help, seconds);
            }
            None => registry.register(name, help, ConstCounter::new(value)),
        }
    }
}

fn list_status_gauges(status: &ReplicaStatus) -> Vec<Sample> {
    let to_seconds = |time: Timestamp| time.0 / 1_000_000;
    let is_demoted = status.demoted.iter().any(|&(replica, _)| replica == status.replica);
    vec![
        ("start_time_seconds", "When the process started.", to_seconds(status.started_at)),
        ("epoch", "The membership's epoch.", status.epoch),
        ("voting", "1 if the replica votes in agreement.", status.is_voting.into()),
        ("demoted", "1 if this replica is demoted.", is_demoted.into()),
        ("applied_height", "The last applied block.", status.applied_height.0),
        ("applied_sequence", "The last ordered request.", status.applied_sequence.0),
        ("stable_height", "The stable checkpoint's block.", status.stable_height.0),
        ("stable_sequence", "The stable checkpoint's last request.", status.stable_sequence.0),
        ("stable_time_seconds", "The stable checkpoint's time.", to_seconds(status.stable_time)),
        ("demoted_replicas", "Replicas that are demoted.", status.demoted.len() as u64),
        ("suspected_replicas", "Replicas that this one suspects.", status.suspected.len() as u64),
        ("repairing_replicas", "Replicas that may lack data.", status.repairing.len() as u64),
        ("incomplete_buckets", "Buckets left to repair.", status.incomplete_bucket_count.into()),
        ("stored_requests", "Ordered requests after the checkpoint.", status.stored_request_count),
        ("uncertified_requests", "Requests without an outcome.", status.uncertified_request_count),
        ("pooled_requests", "Requests that wait to be ordered.", status.pooled_request_count),
        ("workers", "Connected workers.", status.worker_count.into()),
    ]
}

fn list_histograms(status: &ReplicaStatus) -> Vec<(&'static str, &'static str, HistogramFamily)> {
    let stages = HistogramFamily { label: "stage", histograms: status.stages.to_vec() };
    let activities = HistogramFamily { label: "activity", histograms: status.activities.to_vec() };
    vec![
        ("request_stage_seconds", "Time that requests spent in each stage", stages),
        ("activity_seconds", "Durations of log syncs, and of each thread's steps", activities),
    ]
}

fn register_traffic(registry: &mut Registry, traffic: &TrafficReport) {
    let [rates, ages] = [(); 2].map(|()| Family::<_, Gauge<f64, AtomicU64>>::default());
    for (client, rate) in &traffic.client_rates {
        rates.get_or_create(&[("client", client.to_string())]).set(*rate);
    }
    for (name, age) in &traffic.shared_data_ages {
        ages.get_or_create(&[("name", name.to_string())]).set(age.as_secs_f64());
    }
    registry.register(
        "client_requests_per_second",
        "Ordered requests of the busiest clients",
        rates,
    );
    registry.register("shared_data_age_seconds", "The time since its last update", ages);
}

fn list_progress_gauges(status: &ReplicaStatus) -> Vec<Sample> {
    let progress = &status.progress;
    let checkpoint_age_s = progress.checkpoint_age_ms.unwrap_or(0) / 1000;
    let mut gauges = vec![
        (
            "serving",
            "1 if this replica sees requests being accepted.",
            progress.outage.is_none().into(),
        ),
        (
            "overloaded",
            "1 if requests are refused, or wait long to be ordered.",
            progress.is_overloaded.into(),
        ),
        (
            "max_faults",
            "How many faulty replicas the cluster tolerates.",
            progress.max_fault_count.into(),
        ),
        (
            "faulty_replicas",
            "Replicas that are demoted, may lack data or send no votes.",
            status.list_faulty_replicas().len() as u64,
        ),
        (
            "oldest_request_age_seconds",
            "The age of the oldest uncertified request.",
            progress.oldest_request_age_ms / 1000,
        ),
        ("checkpoint_age_seconds", "The stable checkpoint's age by block time.", checkpoint_age_s),
        (
            "expected_workers",
            "Workers in the replica's settings.",
            progress.expected_worker_count.into(),
        ),
        (
            "logic_version",
            "The version of the service's logic in force.",
            status.logic_version.0.into(),
        ),
        (
            "checkpoint_backlog_percent",
            "Work past the stable checkpoint; admission stops at 100.",
            status.checkpoint_backlog_percent.into(),
        ),
        (
            "clock_difference_seconds",
            "How far block time is from the system clock.",
            progress.clock_difference_s,
        ),
        ("lost_objects", "Objects of which no replica has a copy.", status.lost_object_count),
        (
            "interrupted_requests",
            "Requests that crashed or hung the service, and have no outcome yet.",
            status.interrupted_requests.len() as u64,
        ),
    ];
    let help = "The time within which every stored object was read and verified.";
    gauges
        .extend(progress.verification_age_s.map(|age_s| ("verification_age_seconds", help, age_s)));
    gauges
}

fn list_history_gauges(history: &HistoryStatus) -> Vec<Sample> {
    let HistoryStatus { archived_sequence, archive_lag_percent, over_share_client_count, .. } =
        *history;
    vec![
        ("history_bytes", "The history's size on disk.", history.byte_count),
        ("history_max_bytes", "The history's size limit.", history.max_bytes),
        ("history_first_sequence", "Where the complete history begins.", history.first_sequence.0),
        ("history_retained_seconds", "The age of that request.", history.retained_s),
        ("archiver_attached", "1 if an archiver follows.", archived_sequence.is_some().into()),
        (
            "archive_lag_percent",
            "The retention used by the archiver's lag.",
            archive_lag_percent.into(),
        ),
        ("history_refused_clients", "Clients over their share.", over_share_client_count.into()),
        ("history_full", "1 if unarchived records stop all clients.", history.is_full.into()),
        (
            "history_time_left_seconds",
            "The forecast until clients are stopped or, without an archiver, records go early.",
            history.time_left_s.unwrap_or(u64::MAX).min(MAX_FORECAST_S),
        ),
    ]
}

fn list_unready_reasons(status: &ReplicaStatus, connected_peer_count: usize) -> Vec<String> {
    let mut reasons = Vec::new();
    if !status.is_voting {
        reasons.push(format!("not voting; {connected_peer_count} peers are connected"));
    }
    if !status.is_ready {
        reasons.push(format!("catching up from height {}", status.applied_height));
    }
    if status.worker_count == 0 {
        reasons.push("no worker is connected".into());
    }
    let cause =
        status.progress.unconfirmed_epoch.map(selex_types::Progress::describe_unconfirmed_epoch);
    reasons.extend(cause.or_else(|| status.progress.outage.map(|outage| outage.to_string())));
    reasons
}
