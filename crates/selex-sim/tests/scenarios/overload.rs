//! Overload by callers that give up, and one client's effect on the others.

use std::ops::RangeInclusive;

use selex_client::{ClusterStatus, Health};
use selex_sim::{Load, Operation, RequestHandle};
use selex_types::{AdminCommand, Refusal, RequestOptions, RequestPriority, Stage};

use crate::*;

pub mod backlogs;
mod fetches;
mod short_timeouts;

/// Four replicas with four threads execute this many requests of 4 ms per second.
const ROOFLINE: u32 = 2000;
const GREEDY_CLIENT: ClientId = ClientId(5);

fn start_loaded_cluster() -> Cluster {
    start_loaded_cluster_with_seed(Options::new(1).seed)
}

fn start_loaded_cluster_with_seed(seed: u64) -> Cluster {
    // As with a clearing house, a few clients with a high weight send a fifth of the requests.
    let client_weights = (0..80).map(|client| if client < 64 { 1 } else { 256 }).collect();
    Cluster::start(Options {
        seed,
        object_count: 2000,
        thread_count: 4,
        worker_count: 1,
        cache_bytes: 1 << 30,
        client_weights,
        ..Options::new(1)
    })
}

fn create_load(share: f64) -> Load {
    Load {
        timeout: 2 * SECOND,
        zipf_exponent: 0.3,
        ..Load::new((f64::from(ROOFLINE) * share) as u32)
    }
}

/// The ends of the calls of one load.
#[derive(Debug)]
struct Figures {
    accepted_share: f64,
    p99: Duration,
    failure_p99: Option<Duration>,
}

fn get_p99(durations: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut durations: Vec<_> = durations.collect();
    durations.sort_unstable();
    durations.get(durations.len() * 99 / 100).copied()
}

/// Offers `load` for `duration`, and calls `add_traffic` each millisecond. Returns the calls of both.
fn offer_load(
    cluster: &mut Cluster,
    load: &Load,
    duration: Duration,
    mut add_traffic: impl FnMut(&mut Cluster) -> Vec<RequestHandle>,
) -> [Vec<RequestHandle>; 2] {
    let mut handles = [Vec::new(), Vec::new()];
    for step in 1..=duration.as_millis() as usize {
        while handles[0].len() < step * load.requests_per_second as usize / 1000 {
            handles[0].push(cluster.submit_load_request(load));
        }
        handles[1].extend(add_traffic(cluster));
        cluster.run_for(MILLISECOND);
    }
    handles
}

/// `accepted_share` is the share of the roofline that was accepted by `end`, over `duration`.
fn compute_figures(cluster: &Cluster, handles: &[RequestHandle], duration: Duration) -> Figures {
    let submissions = handles.iter().map(|&handle| cluster.get_submission(handle));
    let end = cluster.get_submission(handles[0]).sent_at + duration;
    let accepted = submissions.clone().filter_map(|submission| submission.accepted.as_ref());
    let accepted_count = accepted.filter(|(_, time)| *time <= end).count() as f64;
    Figures {
        accepted_share: accepted_count / duration.as_secs_f64() / f64::from(ROOFLINE),
        p99: get_p99(submissions.clone().filter_map(Submission::get_latency)).unwrap(),
        failure_p99: get_p99(submissions.filter_map(Submission::get_failure_latency)),
    }
}

fn measure_load(
    cluster: &mut Cluster,
    load: &Load,
    duration: Duration,
    add_traffic: impl FnMut(&mut Cluster) -> Vec<RequestHandle>,
) -> Figures {
    let [handles, _] = offer_load(cluster, load, duration, add_traffic);
    cluster.run_for(2 * SECOND);
    compute_figures(cluster, &handles, duration)
}

fn count_overloaded_replicas(cluster: &Cluster) -> u64 {
    cluster.sum_statuses(|status| status.progress.is_overloaded.into())
}

#[test]
fn overload_is_refused_quickly_and_wastes_no_capacity() {
    for (share, duration) in [(3.0, 6 * SECOND), (10.0, 2 * SECOND)] {
        let mut cluster = start_loaded_cluster();
        let [overload, _] = offer_load(&mut cluster, &create_load(share), duration, |_| vec![]);
        assert_eq!(count_overloaded_replicas(&cluster), 4);
        offer_load(&mut cluster, &create_load(0.5), 2 * SECOND, |_| vec![]);
        let after = measure_load(&mut cluster, &create_load(0.5), SECOND, |_| vec![]);
        let during = compute_figures(&cluster, &overload, duration);
        let errors = cluster.get_submissions().iter().filter_map(Submission::get_error);
        assert_eq!(errors.filter(|error| error.is_final()).count(), 0, "pooled requests expired");
        assert!(during.accepted_share > 0.9, "{during:?}");
        assert!(during.failure_p99 < Some(250 * MILLISECOND), "{during:?}");
        assert!(after.p99 < 50 * MILLISECOND && after.failure_p99.is_none(), "{after:?}");
        assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
    }
}

#[test]
fn greedy_client_at_most_doubles_the_latency_of_the_others() {
    let wide_read = Operation::new(selex_types::AccessMode::Read, (100..116).map(ObjectId));
    let costly_operations = [
        Operation { cost_us: 6000, ..Operation::read(ObjectId(1999)) },
        Operation { cost_us: 100_000, ..wide_read.clone() },
        Operation { cost_us: 100, undeclared_cost_us: 20_000, ..wide_read },
        Operation {
            cost_us: 6000,
            is_forbidden: true,
            ..Operation::write(selex_sim::SHARED_OBJECT)
        },
    ];
    for operation in costly_operations {
        let mut cluster = start_loaded_cluster();
        let load = Load { client: Some(CLIENT), ..create_load(0.1) };
        let alone = measure_load(&mut cluster, &load, 2 * SECOND, |_| vec![]);
        let send_greedily = |cluster: &mut Cluster| {
            (0..2).map(|_| cluster.submit_operation(GREEDY_CLIENT, operation.clone())).collect()
        };
        offer_load(&mut cluster, &load, SECOND, send_greedily);
        let shared = measure_load(&mut cluster, &load, 2 * SECOND, send_greedily);
        assert!(shared.failure_p99.is_none(), "{shared:?}");
        assert!(shared.p99 < 2 * alone.p99, "{operation:?}: {alone:?}, then {shared:?}");
        assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
    }
}

#[test]
fn low_priority_requests_use_the_spare_capacity_and_delay_no_others() {
    let mut cluster = start_loaded_cluster();
    let bulk = Load {
        client: Some(GREEDY_CLIENT),
        priority: RequestPriority::Low,
        timeout: Duration::MAX,
        ..create_load(1.0)
    };
    let send_bulk =
        |cluster: &mut Cluster| (0..2).map(|_| cluster.submit_load_request(&bulk)).collect();
    offer_load(&mut cluster, &create_load(0.5), SECOND, |_| vec![]);
    let handles = offer_load(&mut cluster, &create_load(0.5), 3 * SECOND, send_bulk);
    cluster.run_for(SECOND);
    let [live, bulk] = handles.map(|handles| compute_figures(&cluster, &handles, 3 * SECOND));
    assert!(live.p99 < 50 * MILLISECOND && live.failure_p99.is_none(), "{live:?}");
    assert!(bulk.accepted_share > 0.8 * 0.5, "{bulk:?}");
}

/// Returns traffic that keeps 1,024 requests with a low priority in flight, one object after another.
fn create_sweep(
    create_operation: fn(ObjectId) -> Operation,
) -> impl FnMut(&mut Cluster) -> Vec<RequestHandle> {
    let (mut pending, mut objects) = (Vec::new(), (1..2000).cycle().map(ObjectId));
    move |cluster| {
        pending.retain(|&handle| cluster.get_submission(handle).accepted.is_none());
        let submit = |object| {
            let operation = Operation { cost_us: 4000, ..create_operation(object) };
            let options = RequestOptions { priority: RequestPriority::Low, ..Default::default() };
            let request = cluster.prepare_operation(GREEDY_CLIENT, operation, options);
            cluster.send_request(&request, Duration::MAX)
        };
        let handles: Vec<_> = objects.by_ref().take(1024 - pending.len()).map(submit).collect();
        pending.extend(&handles);
        handles
    }
}

#[test]
fn sweep_of_an_idle_cluster_uses_its_capacity_and_is_no_overload() {
    let mut cluster = start_loaded_cluster();
    let [_, handles] =
        offer_load(&mut cluster, &create_load(0.0), 3 * SECOND, create_sweep(Operation::read));
    let sweep = compute_figures(&cluster, &handles, 3 * SECOND);
    assert_eq!(count_overloaded_replicas(&cluster), 0);
    assert!(sweep.accepted_share > 0.8, "{sweep:?}");
}

#[test]
fn live_requests_pass_the_tasks_of_a_sweep() {
    for create_operation in [Operation::read, Operation::write] {
        let (mut cluster, load) = (start_loaded_cluster(), create_load(0.5));
        let alone = measure_load(&mut cluster, &load, 2 * SECOND, |_| vec![]);
        let handles = offer_load(&mut cluster, &load, 3 * SECOND, create_sweep(create_operation));
        let [live, sweep] = handles.map(|handles| compute_figures(&cluster, &handles, 3 * SECOND));
        // Executions are not preempted, and each takes 4 ms.
        assert!(live.p99 < alone.p99 + 8 * MILLISECOND, "{alone:?}, then {live:?}");
        assert!(sweep.accepted_share > 0.8 * 0.5, "{sweep:?}");
        assert_eq!(count_overloaded_replicas(&cluster), 0);
        assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
    }
}

#[test]
fn ordered_tasks_of_a_sweep_finish_during_an_overload() {
    let mut cluster = start_loaded_cluster();
    offer_load(&mut cluster, &create_load(0.0), SECOND, create_sweep(Operation::write));
    offer_load(&mut cluster, &create_load(3.0), 2 * SECOND, |cluster| {
        let age_ms = cluster.sum_statuses(|status| status.progress.oldest_request_age_ms) / 4;
        assert!(age_ms < 500, "{age_ms}");
        vec![]
    });
    assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
}

#[test]
fn sweep_and_live_requests_finish_while_an_executor_is_paused() {
    let (mut cluster, mut sweep) = (start_loaded_cluster(), create_sweep(Operation::write));
    let [mut handles, _] = offer_load(&mut cluster, &create_load(0.3), SECOND, &mut sweep);
    cluster.pause_replica(ReplicaId(2));
    let [later_handles, _] = offer_load(&mut cluster, &create_load(0.3), 2 * SECOND, &mut sweep);
    handles.extend(later_handles);
    cluster.wait_for_all_answers();
    let live = compute_figures(&cluster, &handles, 3 * SECOND);
    assert!(live.p99 < 200 * MILLISECOND && live.failure_p99.is_none(), "{live:?}");
}

#[test]
fn administrator_suspends_a_client_at_once_under_overload() {
    let mut cluster = start_loaded_cluster();
    let load = Load { timeout: Duration::MAX, ..create_load(3.0) };
    offer_load(&mut cluster, &load, SECOND, |_| vec![]);
    let command = AdminCommand::RevokeClient { client: GREEDY_CLIENT };
    let handle = cluster.submit_admin(ADMINISTRATOR, command);
    offer_load(&mut cluster, &load, 100 * MILLISECOND, |_| vec![]);
    assert!(cluster.get_submission(handle).get_result().is_ok());
}

#[test]
fn client_with_a_hot_object_gets_its_other_requests_accepted_promptly() {
    let mut cluster = start_loaded_cluster();
    let load = Load { client: Some(GREEDY_CLIENT), zipf_exponent: 2.0, ..create_load(0.02) };
    let hot_write = Operation { cost_us: 4000, ..Operation::write(ObjectId(1999)) };
    let mut time_ms = 0;
    let mut add_traffic = |cluster: &mut Cluster| {
        time_ms += 1;
        if time_ms % 3 == 0 {
            cluster.submit_operation(GREEDY_CLIENT, hot_write.clone());
        } else if time_ms % 10 == 0 {
            cluster.submit_operation(CLIENT, Operation::read(OBJECT));
        }
        vec![]
    };
    offer_load(&mut cluster, &load, SECOND, |_| vec![]);
    offer_load(&mut cluster, &load, 5 * SECOND, &mut add_traffic);
    let figures = measure_load(&mut cluster, &load, 3 * SECOND, &mut add_traffic);
    assert!(figures.p99 < 50 * MILLISECOND && figures.failure_p99.is_none(), "{figures:?}");
}

#[test]
fn stall_below_the_capacity_causes_no_refusal() {
    assert_stall_causes_no_refusal(Options::new(1).seed, 1500 * MILLISECOND);
}

/// See journal/bugs/entry-2-refusal-after-a-stall.md. Few seeds show it with the longer timeout.
#[test]
#[should_panic(expected = "refusals after the stall")]
fn stall_below_the_capacity_causes_no_refusal_with_any_seed() {
    for timeout in [1300 * MILLISECOND, 1500 * MILLISECOND] {
        (30..330).for_each(|seed| assert_stall_causes_no_refusal(seed, timeout));
    }
}

fn assert_stall_causes_no_refusal(seed: u64, timeout: Duration) {
    let mut cluster = start_loaded_cluster_with_seed(seed);
    let load = Load { timeout, ..create_load(0.15) };
    let busy_load = Load { client: Some(GREEDY_CLIENT), ..load.clone() };
    let mut time_ms = 0;
    let mut add_traffic = |cluster: &mut Cluster| {
        time_ms += 1;
        for replica in [ReplicaId(0), ReplicaId(1)] {
            match time_ms {
                1000 => cluster.pause_replica(replica),
                1400 => cluster.resume_replica(replica),
                _ => {}
            }
        }
        Vec::from_iter((time_ms % 3 == 0).then(|| cluster.submit_load_request(&busy_load)))
    };
    let handles = offer_load(&mut cluster, &load, 3 * SECOND, &mut add_traffic).concat();
    cluster.run_for(2 * SECOND);
    let figures = compute_figures(&cluster, &handles, 3 * SECOND);
    let refusal_count = cluster.sum_statuses(|status| status.counters.refused_request_count);
    assert!(refusal_count == 0, "{refusal_count} refusals after the stall with seed {seed}");
    assert!(figures.p99 < 600 * MILLISECOND && figures.failure_p99.is_none(), "{figures:?}");
}

#[test]
fn refusals_of_unsigned_requests_do_not_make_the_status_overloaded() {
    for (lifetime, is_forbidden) in
        [(3600 * SECOND, false), (SECOND, true), (Duration::ZERO, false)]
    {
        let mut cluster = start_cluster(1);
        cluster.run_for(6 * SECOND);
        for _ in 0..20 {
            let command =
                cluster.create_command(Operation { is_forbidden, ..Operation::read(OBJECT) });
            let mut request = cluster.create_request(CLIENT, command);
            request.body.terms.as_mut().unwrap().deadline = cluster.now() + lifetime;
            request.signature = selex_types::Signature([0; 64]);
            cluster.submit_request(request);
        }
        cluster.run_for(SECOND);
        assert_eq!(count_overloaded_replicas(&cluster), 0, "{lifetime:?}");
    }
}

#[test]
fn flooding_client_with_a_high_weight_uses_the_spare_capacity_with_a_short_queue() {
    let mut cluster = start_loaded_cluster();
    let load = Load { client: Some(CLIENT), ..create_load(0.02) };
    let flood = Load { client: Some(ClientId(79)), ..create_load(1.5) };
    let send_flood =
        |cluster: &mut Cluster| (0..3).map(|_| cluster.submit_load_request(&flood)).collect();
    let handles = offer_load(&mut cluster, &load, 4 * SECOND, send_flood);
    cluster.run_for(2 * SECOND);
    let [light, heavy] = handles.map(|handles| compute_figures(&cluster, &handles, 4 * SECOND));
    assert!(light.p99 < 50 * MILLISECOND && light.failure_p99.is_none(), "{light:?}");
    assert!(light.accepted_share + heavy.accepted_share > 0.9, "{light:?}, {heavy:?}");
}

#[test]
fn mild_overload_by_equal_clients_starves_none_of_them() {
    let mut cluster = start_loaded_cluster();
    let load = Load { timeout: Duration::MAX, ..create_load(1.1) };
    offer_load(&mut cluster, &load, 6 * SECOND, |_| vec![]);
    offer_load(
        &mut cluster,
        &Load { requests_per_second: ROOFLINE / 2, ..load },
        3 * SECOND,
        |_| vec![],
    );
    cluster.wait_for_all_answers();
    let max_latency = cluster.get_submissions().iter().filter_map(Submission::get_latency).max();
    assert!(max_latency < Some(3 * SECOND), "{max_latency:?}");
}

#[test]
fn statistics_cover_the_whole_wait_and_count_a_refused_request_once() {
    let mut cluster = start_loaded_cluster();
    let load = Load { timeout: 60 * SECOND, ..create_load(10.0) };
    let [handles, _] = offer_load(&mut cluster, &load, SECOND, |_| vec![]);
    cluster.wait_for_all_answers();
    let submissions = handles.iter().map(|&handle| cluster.get_submission(handle));
    let expected_wait: Duration = submissions.clone().filter_map(Submission::get_latency).sum();
    let sum_stage_s = |stage| {
        cluster.sum_statuses(|status| status.stages.get_histogram(stage).get_sum().as_secs()) as f64
    };
    let shares =
        [Stage::Client, Stage::Pool].map(|stage| sum_stage_s(stage) / expected_wait.as_secs_f64());
    assert!(shares[0] > 0.2 && (0.9..1.1).contains(&(shares[0] + shares[1])), "{shares:?}");

    let (mut refusal_count, mut refusing_count) = (0, 0);
    for submission in submissions {
        let refusals =
            submission.refusals.iter().filter(|(_, reason)| *reason != Refusal::UnknownRequest);
        refusal_count += refusals.clone().count() as u64;
        refusing_count += ReplicaSet::from_iter(refusals.map(|&(replica, _)| replica)).len() as u64;
    }
    let actual_count = cluster.sum_statuses(|status| status.counters.refused_request_count);
    assert!(refusal_count > refusing_count, "no retry was refused");
    assert!(
        (refusing_count / 2..=refusing_count).contains(&actual_count),
        "{actual_count} of {refusing_count}"
    );
}

#[test]
fn every_replica_that_pooled_a_call_counts_its_wait_across_an_outage() {
    let mut cluster = start_loaded_cluster();
    cluster.run_for(SECOND);
    let paused_replicas = [ReplicaId(2), ReplicaId(3)];
    paused_replicas.into_iter().for_each(|replica| cluster.pause_replica(replica));
    let load = Load { timeout: 60 * SECOND, ..Load::new(20) };
    let [handles, _] = offer_load(&mut cluster, &load, 6 * SECOND, |_| vec![]);
    paused_replicas.into_iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.wait_for_all_answers();
    let waits = handles.iter().map(|&handle| cluster.get_submission(handle).get_latency().unwrap());
    let expected_us = (waits.sum::<Duration>() / handles.len() as u32).as_micros() as f64;
    for replica in [ReplicaId(0), ReplicaId(1)] {
        let counters = cluster.get_status(replica).counters;
        let actual_us = counters.call_wait_us as f64 / counters.timed_call_count as f64;
        assert!((0.9..1.1).contains(&(actual_us / expected_us)), "{actual_us} of {expected_us}");
    }
}

/// Returns how many of 2,000 calls with a timeout of 50 s get no result through a link of 1 Mbit/s.
fn count_failures_on_limited_link(batch_size: usize) -> usize {
    let mut cluster = start_cluster(1);
    cluster.set_client_link_speed(125_000);
    for _ in 0..2000 / batch_size {
        for object in (0..40).map(ObjectId).cycle().take(batch_size) {
            let request =
                cluster.prepare_operation(CLIENT, Operation::write(object), Default::default());
            cluster.send_request(&request, 50 * SECOND);
        }
        while cluster.get_submissions().iter().any(|submission| submission.result.is_none()) {
            cluster.run_for(50 * MILLISECOND);
        }
    }
    cluster.get_submissions().iter().filter_map(Submission::get_error).count()
}

#[test]
fn burst_of_calls_succeeds_on_a_limited_client_link() {
    assert_eq!(count_failures_on_limited_link(50), 0);
    let failure_count = count_failures_on_limited_link(2000);
    assert!(failure_count == 0, "{failure_count} calls of the burst got no result");
}

#[test]
fn limited_client_link_stays_useful_in_a_lasting_overload() {
    // The link carries about 160 calls per second, and is offered 500.
    for timeout in [2 * SECOND, 10 * SECOND] {
        let mut cluster = start_cluster(1);
        cluster.set_client_link_speed(125_000);
        for object in (0..40).map(ObjectId).cycle().take(10_000) {
            let request =
                cluster.prepare_operation(CLIENT, Operation::write(object), Default::default());
            cluster.send_request(&request, timeout);
            cluster.run_for(2 * MILLISECOND);
        }
        let submissions = cluster.get_submissions().iter();
        let accepted_count =
            submissions.filter(|call| matches!(call.result, Some((Ok(_), _)))).count();
        assert!(accepted_count > 20 * 120, "{accepted_count} calls with {timeout:?} in 20 s");
    }
}

/// See journal/bugs/K19-keyed-retries-in-an-overload.md. A lack of CPU time appears as an execution that takes longer than admission
/// estimates. The call is repeated as an HTTP caller does, with timeouts that grow by 0.5 s.
#[test]
fn repeats_of_a_keyed_call_whose_answer_is_late_are_not_ordered() {
    let mut cluster = start_cluster(1);
    cluster.shorten_attempts(CLIENT);
    let operation = Operation { undeclared_cost_us: 900_000, ..Operation::write(OBJECT) };
    let command = cluster.create_command(operation);
    let idempotency_key = Some(selex_types::IdempotencyKey::from_text("deposit"));
    let is_accepted = (1..=8).any(|call_count| {
        let options = RequestOptions { idempotency_key, ..Default::default() };
        let request = cluster.prepare_command(CLIENT, command.clone(), options);
        let handle = cluster.send_request(&request, call_count * SECOND / 2);
        cluster.wait_for_answer(handle).get_error().is_none()
    });
    assert!(is_accepted);
    cluster.wait_for_checkpoint();
    let ordered_count = cluster.get_stable_snapshot().position().sequence.0;
    assert!(ordered_count == 1, "{ordered_count} requests were ordered for one key");
}

/// Offers `share` of the capacity for 8 s, in requests of `cost_us` with a timeout of 100 ms. Returns the
/// status, and the percentage of the last 5 s's ordered requests whose callers got no reply.
fn offer_short_calls(share: f64, cost_us: RangeInclusive<u32>) -> (ClusterStatus, u8) {
    let mut cluster = start_loaded_cluster();
    let load = create_load(share * 8000.0 / f64::from(cost_us.start() + cost_us.end()));
    // Every request waits for the shared writes before it, so two in a row could exceed the timeout.
    let load =
        Load { timeout: 100 * MILLISECOND, cost_us, has_periodic_shared_writes: true, ..load };
    offer_load(&mut cluster, &load, 3 * SECOND, |_| vec![]);
    let earlier_sequence = cluster.get_status(ReplicaId(0)).applied_sequence;
    let [handles, _] = offer_load(&mut cluster, &load, 5 * SECOND, |_| vec![]);
    let status = cluster.get_cluster_status();
    let ordered_count = status.applied_sequence.unwrap().0 - earlier_sequence.0;
    cluster.wait_for_all_answers();
    let submissions = handles.iter().map(|&handle| cluster.get_submission(handle));
    let accepted_count = submissions.filter_map(Submission::get_latency).count() as u64;
    (status, (100 * ordered_count.saturating_sub(accepted_count) / ordered_count) as u8)
}

#[test]
fn status_reports_the_share_of_replies_that_came_after_their_timeouts() {
    for (share, cost_us, expected_health) in [
        (0.5, 40_000..=40_000, Health::Serving),
        (1.15, 30_000..=100_000, Health::Overloaded),
        (0.5, 100_000..=100_000, Health::Overloaded),
    ] {
        let (status, expected_percent) = offer_short_calls(share, cost_us.clone());
        let actual_percent = status.late_reply_percent.unwrap();
        assert_eq!(status.health, expected_health, "{cost_us:?} us");
        assert!(
            actual_percent.abs_diff(expected_percent) <= 10,
            "{actual_percent}%; expected {expected_percent}%"
        );
    }
}

#[test]
fn refusals_of_calls_with_short_timeouts_are_overload() {
    let (status, _) = offer_short_calls(1.15, 20_000..=20_000);
    assert_eq!((status.health, status.late_reply_percent), (Health::Overloaded, Some(0)));
}
