//! The figures of each phase, fault and second.

use std::collections::BTreeMap;

use serde::Serialize;

use super::counters::CounterTotals;
use super::histograms::iter_longest_syncs_ms;
use super::{ActivityReport, CpuReport, Recovery, StageReport, WHOLE_RUN, Waits, compute_ratio};
use crate::recording::{
    Interval, MICROSECONDS_PER_S, Recording, RequestKind, RequestSample, RequestState,
    convert_to_s, convert_to_us,
};
use crate::workload::Fault;

/// A fault's steady state starts this long after its onset.
const FAULT_ONSET_S: f64 = 2.0;
/// A fault's effects are attributed to it until this long after its end.
const FAULT_AFTERMATH_S: f64 = 5.0;

#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseReport {
    pub start_s: f64,
    pub duration_s: f64,
    pub offered_per_s: f64,
    pub accepted_per_s: f64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub refused_share: f64,
    pub failed_share: f64,
    /// From the scheduled send time until the caller knows of a refusal, expiry or timeout.
    pub failure_p99_ms: f64,
    pub cold_p99_ms: f64,
    /// The p50 and the p99 of how late the load generator sent a request.
    pub send_delay_ms: [f64; 2],
    /// The p50 and the p99 from the actual send time until the first reply of an accepted request.
    pub first_reply_ms: [f64; 2],
    /// The same until the last of its f + 1 matching replies.
    pub last_reply_ms: [f64; 2],
    pub executions_per_request: f64,
    pub network_bytes_per_request: u64,
    pub disk_bytes_per_request: u64,
    pub fetched_bytes_per_request: u64,
    pub cpu_us_per_request: CpuReport,
    pub checkpoint_age_ms_max: u64,
    pub stage_ms: StageReport,
    pub activity_ms: ActivityReport,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    #[serde(flatten)]
    pub fault: Fault,
    /// False if the fault was left to whoever runs the cluster's processes.
    pub injected: bool,
    pub max_ms: f64,
    pub steady_p99_ms: f64,
    pub replayed_request_count: u64,
    pub escalated_request_count: u64,
    pub fetched_bytes: u64,
    pub disk_written_bytes: u64,
    /// Absent if the run ended first.
    pub rejoin_s: Option<f64>,
    pub repair_s: Option<f64>,
    /// The figures of the period that `steady_p99_ms` covers.
    pub steady: PhaseReport,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SecondReport {
    pub offered_count: u64,
    pub accepted_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub stored_request_count_max: u64,
    pub rss_bytes_max: u64,
    pub disk_bytes_max: u64,
    /// The highest block that any replica has applied.
    pub height: u64,
    pub stable_height: u64,
    pub demoted_count: usize,
    pub checkpoint_age_ms: u64,
    pub incomplete_bucket_count_max: u32,
    /// The longest sync of any replica's agreement log, as the upper bound of its histogram bucket.
    pub agreement_sync_ms_max: f64,
    /// The time that the hypervisor withheld from all cores of the worst load generator's machine.
    pub stolen_ms: u64,
}

fn iter_scheduled(
    recording: &Recording,
    interval: Interval,
) -> impl Iterator<Item = &RequestSample> + Clone {
    recording.requests.iter().filter(move |sample| interval.contains(sample.scheduled_us))
}

fn is_in_mix(sample: &&RequestSample) -> bool {
    sample.kind == RequestKind::Mix
}

fn iter_acceptance_times_us(recording: &Recording) -> impl Iterator<Item = u64> {
    let accepted =
        recording.requests.iter().filter(is_in_mix).filter(|sample| sample.is_accepted());
    accepted.map(RequestSample::get_end_us)
}

/// Iterates over each second's index and the stable checkpoint's greatest age in it. That age is the
/// median replica's, since a faulty or partitioned one may report any.
fn iter_checkpoint_ages_ms(
    recording: &Recording,
    interval: Interval,
) -> impl Iterator<Item = (usize, u64)> {
    let mut ages_by_second = BTreeMap::<usize, BTreeMap<_, u64>>::new();
    for sample in recording.statuses.iter().filter(|sample| interval.contains(sample.time_us)) {
        let ages_ms = ages_by_second.entry(get_second_index(sample.time_us)).or_default();
        let age_ms = ages_ms.entry(sample.status.replica).or_default();
        *age_ms = sample.status.progress.checkpoint_age_ms.unwrap_or(0).max(*age_ms);
    }
    ages_by_second.into_iter().map(|(index, ages_ms)| {
        let mut ages_ms = Vec::from_iter(ages_ms.into_values());
        ages_ms.sort_unstable();
        (index, ages_ms[ages_ms.len() / 2])
    })
}

impl PhaseReport {
    pub(crate) fn compute(recording: &Recording, phase: Interval) -> Self {
        let scheduled = iter_scheduled(recording, phase);
        let offered = scheduled.clone().filter(is_in_mix);
        let offered_count = offered.clone().count() as u64;
        let has_failed = |sample: &&RequestSample| sample.state == RequestState::Failed;
        let failed_count = offered.clone().filter(has_failed).count() as u64;
        let failures = Waits::from_durations(
            scheduled.clone().filter(has_failed).map(|sample| sample.wait_us),
        );
        let refused_count = offered.filter(|sample| sample.was_refused).count() as u64;
        let accepted = iter_acceptance_times_us(recording).filter(|&time| phase.contains(time));
        let accepted_count = accepted.count() as u64;
        let counters = CounterTotals::compute(&recording.statuses, phase, None);
        let get_per_request = |name| compute_ratio(counters.get_total(name), accepted_count);
        let get_bytes_per_request =
            |name| compute_ratio(counters.get_combined_total(name), accepted_count) as u64;
        let compute_percentiles_ms = |get_duration_us: fn(&RequestSample) -> u32| {
            let samples = scheduled.clone().filter(is_in_mix).filter(|sample| sample.is_accepted());
            Waits::from_durations(samples.map(get_duration_us)).get_p50_and_p99_ms()
        };
        let checkpoint_ages_ms =
            iter_checkpoint_ages_ms(recording, phase).map(|(_, age_ms)| age_ms);
        let waits = Waits::from_requests(scheduled.clone());
        let cold =
            Waits::from_requests(scheduled.clone().filter(|sample| !sample.names_hot_object));
        let duration_s = phase.get_duration_s().max(1e-6);
        Self {
            start_s: convert_to_s(phase.start_us),
            duration_s,
            offered_per_s: offered_count as f64 / duration_s,
            accepted_per_s: accepted_count as f64 / duration_s,
            mean_ms: waits.get_mean_ms(),
            p50_ms: waits.get_quantile_ms(0.5),
            p99_ms: waits.get_quantile_ms(0.99),
            p999_ms: waits.get_quantile_ms(0.999),
            max_ms: waits.get_max_ms(),
            refused_share: compute_ratio(refused_count, offered_count),
            failed_share: compute_ratio(failed_count, offered_count),
            failure_p99_ms: failures.get_quantile_ms(0.99),
            activity_ms: ActivityReport::compute(&recording.statuses, phase),
            stage_ms: StageReport::compute(&recording.statuses, phase),
            cold_p99_ms: cold.get_quantile_ms(0.99),
            send_delay_ms: compute_percentiles_ms(|sample| sample.send_delay_us),
            first_reply_ms: compute_percentiles_ms(RequestSample::get_first_reply_us),
            last_reply_ms: compute_percentiles_ms(RequestSample::get_last_reply_us),
            executions_per_request: get_per_request("execution_count"),
            network_bytes_per_request: get_bytes_per_request("network_sent_bytes"),
            disk_bytes_per_request: get_bytes_per_request("disk_written_bytes"),
            cpu_us_per_request: CpuReport::compute(recording, phase, accepted_count),
            fetched_bytes_per_request: get_per_request("worker_fetched_bytes") as u64,
            checkpoint_age_ms_max: checkpoint_ages_ms.max().unwrap_or(0),
        }
    }
}

impl FaultReport {
    pub(super) fn compute(recording: &Recording, fault: &Fault, injected: bool) -> Self {
        let create_interval = |start_s, end_s| Interval {
            start_us: convert_to_us(start_s),
            end_us: convert_to_us(end_s),
        };
        let affected = create_interval(fault.at_s, fault.get_end_s() + FAULT_AFTERMATH_S);
        let steady = create_interval(fault.at_s + FAULT_ONSET_S, fault.get_end_s());
        // Requests that were in flight at the onset are the first that a fault delays.
        let overlapping = recording.requests.iter().filter(|sample| {
            sample.scheduled_us < affected.end_us && sample.get_end_us() >= affected.start_us
        });
        let counters = CounterTotals::compute(&recording.statuses, affected, None);
        let Recovery { rejoin_s, repair_s } = Recovery::compute(fault, &recording.statuses);
        let steady = PhaseReport::compute(recording, steady);
        Self {
            fault: fault.clone(),
            injected,
            max_ms: Waits::from_requests(overlapping).get_max_ms(),
            steady_p99_ms: steady.p99_ms,
            replayed_request_count: counters.get_total("replayed_request_count"),
            escalated_request_count: counters.get_total("escalated_request_count"),
            fetched_bytes: counters.get_total("worker_fetched_bytes"),
            disk_written_bytes: counters.get_combined_total("disk_written_bytes"),
            rejoin_s,
            repair_s,
            steady,
        }
    }
}

fn get_second_index(time_us: u64) -> usize {
    (time_us / MICROSECONDS_PER_S) as usize
}

impl SecondReport {
    /// Returns one entry for each second until the last phase has ended and its last request was
    /// accepted.
    pub(super) fn compute_all(recording: &Recording) -> Vec<Self> {
        let last_phase_us = recording.phases.last().map(|phase| phase.end_us.saturating_sub(1));
        let last_us = iter_acceptance_times_us(recording).chain(last_phase_us).max();
        let mut seconds = vec![Self::default(); last_us.map_or(0, |us| get_second_index(us) + 1)];
        Self::add_requests(&mut seconds, recording);
        for sample in &recording.statuses {
            let Some(second) = seconds.get_mut(get_second_index(sample.time_us)) else { continue };
            let status = &sample.status;
            second.stored_request_count_max =
                second.stored_request_count_max.max(status.stored_request_count);
            second.height = second.height.max(status.applied_height.0);
            second.stable_height = second.stable_height.max(status.stable_height.0);
            second.demoted_count = second.demoted_count.max(status.demoted.len());
            second.incomplete_bucket_count_max =
                second.incomplete_bucket_count_max.max(status.incomplete_bucket_count);
        }
        for (index, age_ms) in iter_checkpoint_ages_ms(recording, WHOLE_RUN) {
            let Some(second) = seconds.get_mut(index) else { continue };
            second.checkpoint_age_ms = age_ms;
        }
        for (time_us, sync_ms) in iter_longest_syncs_ms(&recording.statuses) {
            let Some(second) = seconds.get_mut(get_second_index(time_us)) else { continue };
            second.agreement_sync_ms_max = second.agreement_sync_ms_max.max(sync_ms);
        }
        for sample in &recording.generator_samples {
            let Some(second) = seconds.get_mut(get_second_index(sample.time_us)) else { continue };
            second.stolen_ms = second.stolen_ms.max(sample.stolen_us / 1000);
        }
        for sample in &recording.resources {
            let Some(second) = seconds.get_mut(get_second_index(sample.time_us)) else { continue };
            second.rss_bytes_max = second.rss_bytes_max.max(sample.rss_bytes);
            second.disk_bytes_max = second.disk_bytes_max.max(sample.disk_bytes);
        }
        seconds
    }

    fn add_requests(seconds: &mut [Self], recording: &Recording) {
        for time_us in iter_acceptance_times_us(recording) {
            seconds[get_second_index(time_us)].accepted_count += 1;
        }
        let mut requests_by_second = BTreeMap::<usize, Vec<&RequestSample>>::new();
        for sample in &recording.requests {
            requests_by_second
                .entry(get_second_index(sample.scheduled_us))
                .or_default()
                .push(sample);
        }
        for (index, requests) in requests_by_second {
            let Some(second) = seconds.get_mut(index) else { continue };
            second.offered_count = requests.iter().copied().filter(is_in_mix).count() as u64;
            let waits = Waits::from_requests(requests);
            second.p50_ms = waits.get_quantile_ms(0.5);
            second.p99_ms = waits.get_quantile_ms(0.99);
            second.max_ms = waits.get_max_ms();
        }
    }
}
