use std::time::Duration;

use selex_types::{Activity, FaultKind, ReplicaId, ReplicaStatus, Sequence, Timestamp};

use super::*;
use crate::recording::{
    GeneratorSample, RequestSample, ResourceSample, StatusSample, convert_to_us,
};
use crate::workload::tests::build_workload;
use crate::workload::{Fault, InjectedFault};

fn create_request(scheduled_s: f64, wait_ms: u32) -> RequestSample {
    RequestSample {
        kind: RequestKind::Mix,
        scheduled_us: convert_to_us(scheduled_s),
        send_delay_us: 0,
        wait_us: wait_ms * 1000,
        quorum_wait_us: 0,
        state: RequestState::Accepted,
        was_refused: false,
        names_hot_object: false,
        has_late_reply: false,
    }
}

fn create_status(time_s: f64, replica: u8, edit: impl FnOnce(&mut ReplicaStatus)) -> StatusSample {
    let replica = ReplicaId(replica);
    let mut status =
        ReplicaStatus { replica, is_voting: true, is_ready: true, ..Default::default() };
    edit(&mut status);
    StatusSample { time_us: convert_to_us(time_s), status }
}

/// Reports on one phase of 20 s, in which replica 1 is paused from 5 s to 10 s.
fn compute_report(requests: Vec<RequestSample>, statuses: Vec<StatusSample>) -> Report {
    let replicas = vec![ReplicaId(1)];
    let fault = Fault {
        kind: InjectedFault::Pause,
        replicas,
        workers: Vec::new(),
        at_s: 5.0,
        duration_s: 5.0,
    };
    let run = RunDescription {
        workload: build_workload(&[]),
        execution: ExecutionMode::Selective,
        replica_count: 4,
        is_pinned: false,
        roofline_per_s: 1875.0,
    };
    let phases = vec![Interval { start_us: 0, end_us: convert_to_us(20.0) }];
    Report::compute(
        &run,
        &Recording {
            phases,
            requests,
            statuses,
            faults: vec![(fault, true)],
            ..Recording::default()
        },
    )
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let requests = (1..=1000).map(|wait_ms| RequestSample {
        names_hot_object: wait_ms > 100,
        was_refused: wait_ms > 750,
        ..create_request(1.0, wait_ms)
    });
    let phase = &compute_report(requests.collect(), vec![]).phases[0];
    assert_eq!([phase.p50_ms, phase.p99_ms, phase.p999_ms, phase.max_ms], [500., 990., 999., 1e3]);
    assert_eq!((phase.mean_ms, phase.cold_p99_ms, phase.refused_share), (500.5, 99.0, 0.25));
}

#[test]
fn waits_count_by_send_time_and_throughput_by_acceptance_time() {
    let report = compute_report(
        vec![
            create_request(0.5, 10),
            create_request(19.5, 2000),
            RequestSample { state: RequestState::Unanswered, ..create_request(3.0, 9000) },
            RequestSample { kind: RequestKind::SharedUpdate, ..create_request(4.0, 1) },
            RequestSample { kind: RequestKind::Duplicate, ..create_request(4.0, 1) },
        ],
        vec![],
    );
    assert_eq!((report.sent_count, report.accepted_count, report.unanswered_count), (5, 4, 1));
    let phase = &report.phases[0];
    assert_eq!((phase.offered_per_s, phase.accepted_per_s, phase.max_ms), (0.15, 0.05, 9000.0));
    assert_eq!((report.seconds[19].max_ms, report.seconds[19].accepted_count), (2000.0, 0));
    assert_eq!((report.seconds.len(), report.seconds[21].accepted_count), (22, 1));
    assert!(report.ensure_success().is_err());
}

#[test]
fn failed_requests_have_their_own_percentile_and_are_not_unanswered() {
    let failed = RequestSample { state: RequestState::Failed, ..create_request(1.0, 2000) };
    let report = compute_report(vec![create_request(1.0, 10), failed], vec![]);
    assert_eq!((report.accepted_count, report.failed_count, report.unanswered_count), (1, 1, 0));
    let phase = &report.phases[0];
    assert_eq!((phase.max_ms, phase.failure_p99_ms, phase.failed_share), (10.0, 2000.0, 0.5));
    report.ensure_success().unwrap();
}

#[test]
fn counters_are_summed_across_restarts() {
    let create_sample = |time_s, replica, started_at, execution_count| {
        create_status(time_s, replica, |status| {
            status.started_at = Timestamp(started_at);
            status.counters.execution_count = execution_count;
            status.counters.execution_cpu_us = execution_count * 4000;
        })
    };
    let statuses = vec![
        create_sample(0.0, 0, 1, 100),
        create_sample(0.0, 1, 1, 0),
        create_sample(1.0, 0, 1, 103),
        create_sample(1.0, 1, 1, 1),
        create_sample(2.0, 1, 2, 4),
    ];
    let report = compute_report(vec![create_request(0.5, 10); 2], statuses);
    assert_eq!((report.executions_per_request, report.measured_cost_ms), (4.0, 4.0));
}

#[test]
fn fault_covers_requests_in_flight_at_its_onset() {
    let waits = [(1.0, 900), (4.9, 700), (6.0, 300), (8.0, 40), (14.0, 500), (15.5, 800)];
    let requests = waits.map(|(scheduled_s, wait_ms)| create_request(scheduled_s, wait_ms));
    let fault = &compute_report(requests.into(), vec![]).faults[0];
    assert_eq!((fault.max_ms, fault.steady_p99_ms), (700.0, 40.0));
    assert_eq!((fault.rejoin_s, fault.repair_s), (None, None));
}

#[test]
fn replica_rejoins_once_caught_up_and_is_repaired_once_restored() {
    let catch_up = |status: &mut ReplicaStatus| status.applied_sequence = Sequence(500);
    let statuses = vec![
        create_status(9.9, 0, catch_up),
        create_status(10.1, 1, |_| {}),
        create_status(11.0, 1, |status| {
            catch_up(status);
            status.demoted.push((ReplicaId(1), FaultKind::Silent));
        }),
        create_status(12.0, 1, |status| {
            catch_up(status);
            status.incomplete_bucket_count = 1;
        }),
        create_status(13.0, 1, catch_up),
    ];
    let fault = &compute_report(vec![], statuses).faults[0];
    assert_eq!((fault.rejoin_s, fault.repair_s), (Some(1.0), Some(3.0)));
}

#[test]
fn report_without_requests_is_saved_with_its_plots() {
    let directory = tempfile::tempdir().unwrap();
    let mut report = compute_report(vec![], vec![]);
    report.capacity = Some(Capacity::default());
    report.save(&directory.path().join("empty.json")).unwrap();
    for name in ["empty.json", "empty.timeline.svg", "empty.load.svg"] {
        let text = std::fs::read_to_string(directory.path().join(name)).unwrap();
        assert!(!text.is_empty() && !text.contains("NaN"), "{name}");
    }
}

#[test]
fn reply_times_start_at_the_actual_send_time() {
    let request =
        RequestSample { send_delay_us: 1000, quorum_wait_us: 12_000, ..create_request(8.0, 40) };
    let report = compute_report(vec![request], vec![]);
    for period in [&report.phases[0], &report.faults[0].steady] {
        let times_ms = [period.send_delay_ms, period.first_reply_ms, period.last_reply_ms];
        assert_eq!(times_ms, [[1.0; 2], [27.0; 2], [39.0; 2]]);
    }
}

#[test]
fn fault_period_has_only_its_own_fetches_and_steps() {
    let create_sample = |time_s, fetched_bytes, steps_ms: &[u64]| {
        create_status(time_s, 0, |status| {
            status.worker_counters.fetched_bytes = fetched_bytes;
            for &step_ms in steps_ms {
                let duration = std::time::Duration::from_millis(step_ms);
                status.activities.record_duration(selex_types::Activity::WorkerStep, duration);
            }
        })
    };
    let statuses = vec![
        create_sample(0.0, 0, &[]),
        create_sample(2.0, 100, &[30]),
        create_sample(9.0, 1000, &[30, 5]),
    ];
    let report = compute_report(vec![create_request(1.0, 10), create_request(8.0, 10)], statuses);
    let steady = &report.faults[0].steady;
    assert_eq!((report.fetched_bytes_per_request, steady.fetched_bytes_per_request), (500, 900));
    let longest_steps_ms = [&report.activity_ms, &steady.activity_ms]
        .map(|activities| serde_json::to_value(activities).unwrap()["worker_step"][2].as_f64());
    assert_eq!(longest_steps_ms, [Some(32.0), Some(6.0)]);
}

#[test]
fn checkpoint_age_ignores_a_partitioned_replica() {
    let statuses = [(0, 900), (1, 50_000), (2, 1100)].map(|(replica, age_ms)| {
        create_status(3.5, replica, |status| status.progress.checkpoint_age_ms = Some(age_ms))
    });
    let report = compute_report(vec![], statuses.into());
    assert_eq!(report.phases[0].checkpoint_age_ms_max, 1100);
    assert_eq!(report.seconds[3].checkpoint_age_ms, 1100);
}

#[test]
fn each_whole_minute_has_its_own_waits_resources_and_state_growth() {
    let create_resources = |(time_s, rss_bytes)| ResourceSample {
        time_us: convert_to_us(time_s),
        rss_bytes,
        cpu_us_by_thread: [("worker".into(), 500_000)].into(),
        ..ResourceSample::default()
    };
    let create_sample = |(time_s, sequence)| {
        create_status(time_s, 0, |status| status.applied_sequence = Sequence(sequence))
    };
    let minutes = MinuteReport::compute_all(&Recording {
        phases: vec![Interval { start_us: 0, end_us: convert_to_us(130.0) }],
        requests: vec![create_request(1.0, 10), create_request(61.0, 30)],
        resources: [(1.0, 7), (59.0, 5), (61.0, 6)].map(create_resources).into(),
        statuses: [(59.0, 300), (119.0, 600)].map(create_sample).into(),
        ..Recording::default()
    });
    let figures = minutes.into_iter().map(|mut minute| {
        minute.set_state_growth(&[(Sequence(256), 1), (Sequence(512), 2), (Sequence(768), 3)]);
        (minute.traffic.p99_ms, minute.cpu_s, minute.rss_bytes_max, minute.state_growth_bytes)
    });
    assert_eq!(Vec::from_iter(figures), [(10.0, 1.0, 7, 1), (30.0, 0.5, 6, 2)]);
}

#[test]
fn cpu_time_counts_with_the_share_of_its_period_in_the_phase() {
    let create_resources = |(time_us, replica)| ResourceSample {
        time_us,
        period_us: 1000,
        replica: ReplicaId(replica),
        coordinator_cpu_us: 100 * u64::from(replica + 1),
        worker_cpu_us: 20,
        ..ResourceSample::default()
    };
    let recording = Recording {
        resources: [1000, 2000, 3000]
            .into_iter()
            .flat_map(|us| [(us, 0), (us, 1)])
            .map(create_resources)
            .collect(),
        generator_samples: vec![GeneratorSample {
            time_us: 2000,
            period_us: 1000,
            cpu_us: 70,
            stolen_us: 0,
        }],
        ..Recording::default()
    };
    let report = CpuReport::compute(&recording, Interval { start_us: 500, end_us: 2000 }, 2);
    assert_eq!([report.coordinator, report.workers, report.generator], [112.5, 15.0, 35.0]);
}

#[test]
fn each_second_has_its_longest_sync_and_its_stolen_time() {
    let create_sample = |(time_s, syncs_ms): (f64, &[u64])| {
        create_status(time_s, 0, |status| {
            for &sync_ms in syncs_ms {
                let duration = Duration::from_millis(sync_ms);
                status.activities.record_duration(Activity::AgreementSync, duration);
            }
        })
    };
    let syncs: [(f64, &[u64]); 3] = [(0.5, &[]), (1.5, &[1, 120]), (2.5, &[1, 120, 2])];
    let seconds = SecondReport::compute_all(&Recording {
        phases: vec![Interval { start_us: 0, end_us: convert_to_us(3.0) }],
        statuses: syncs.map(create_sample).into(),
        generator_samples: vec![GeneratorSample {
            time_us: 1_999_999,
            stolen_us: 30_000,
            ..Default::default()
        }],
        ..Recording::default()
    });
    let figures = seconds.iter().map(|second| (second.agreement_sync_ms_max, second.stolen_ms));
    assert_eq!(Vec::from_iter(figures), [(0.0, 0), (128.0, 30), (2.0, 0)]);
}
