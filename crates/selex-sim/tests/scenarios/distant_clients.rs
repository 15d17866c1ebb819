//! Clients whose link has a long round trip, and whose attempts last 1 s.

use selex_sim::{Operation, RequestHandle};

use crate::*;

fn start_distant_cluster(max_faults: usize, round_trip_ms: u32) -> Cluster {
    let mut cluster = start_cluster(max_faults);
    cluster.shorten_attempts(CLIENT);
    cluster.set_client_link_delay(round_trip_ms * MILLISECOND);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    cluster
}

pub(crate) fn send_reads(
    cluster: &mut Cluster,
    call_count: usize,
    interval: Duration,
    timeout: Duration,
) -> Vec<RequestHandle> {
    let send_read = |object| {
        let operation = Operation { cost_us: 100, ..Operation::read(object) };
        let request = cluster.prepare_operation(CLIENT, operation, Default::default());
        let handle = cluster.send_request(&request, timeout);
        cluster.run_for(interval);
        handle
    };
    (0..40).map(ObjectId).cycle().take(call_count).map(send_read).collect()
}

pub(crate) fn count_failures(cluster: &mut Cluster, handles: &[RequestHandle]) -> usize {
    handles.iter().filter(|&&handle| cluster.wait_for_answer(handle).get_error().is_some()).count()
}

#[test]
fn burst_succeeds_on_a_fast_distant_link() {
    for (round_trip_ms, timeout) in [(250, 2 * SECOND), (600, 5 * SECOND)] {
        let mut cluster = start_distant_cluster(3, round_trip_ms);
        let handles = send_reads(&mut cluster, 2000, Duration::ZERO, timeout);
        assert_eq!(count_failures(&mut cluster, &handles), 0, "{round_trip_ms} ms");
    }
}

#[test]
fn burst_succeeds_on_a_slow_distant_link() {
    for round_trip_ms in [0, 250, 600, 1000] {
        let mut cluster = start_distant_cluster(1, round_trip_ms);
        cluster.set_client_link_speed(125_000);
        let handles = send_reads(&mut cluster, 1000, Duration::ZERO, 50 * SECOND);
        let started_at = cluster.now();
        assert_eq!(count_failures(&mut cluster, &handles), 0, "{round_trip_ms} ms");
        // The transfer takes 6 s. A window beyond the link's capacity lets attempts expire on it.
        let duration = cluster.now().duration_since(started_at);
        assert!(duration < 12 * SECOND, "{duration:?} with {round_trip_ms} ms");
    }
}

#[test]
fn steady_calls_on_a_distant_link_outlast_a_pause_of_all_replicas() {
    let mut cluster = start_distant_cluster(3, 150);
    let mut handles = send_reads(&mut cluster, 1000, 2 * MILLISECOND, 5 * SECOND);
    cluster.get_replicas().iter().for_each(|replica| cluster.pause_replica(replica));
    handles.extend(send_reads(&mut cluster, 1500, 2 * MILLISECOND, 5 * SECOND));
    cluster.get_replicas().iter().for_each(|replica| cluster.resume_replica(replica));
    handles.extend(send_reads(&mut cluster, 1500, 2 * MILLISECOND, 5 * SECOND));
    assert_eq!(count_failures(&mut cluster, &handles), 0);
}

#[test]
fn steady_calls_succeed_if_the_round_trip_is_near_the_lifetime_of_an_attempt() {
    for round_trip_ms in [900, 995, 1000, 1060, 1500] {
        let mut cluster = start_distant_cluster(1, round_trip_ms);
        let handles = send_reads(&mut cluster, 250, 100 * MILLISECOND, 10 * SECOND);
        assert_eq!(count_failures(&mut cluster, &handles), 0, "{round_trip_ms} ms");
    }
}

/// See journal/bugs/clients5-1-unequal-links-expire-every-attempt.md.
#[test]
fn calls_succeed_if_only_a_weak_quorum_is_near() {
    for seed in 0..4 {
        let near = ReplicaSet::all(2);
        let sites = vec![(ReplicaSet::all(4).difference(near), 1100 * MILLISECOND)];
        let mut cluster = Cluster::start(Options { seed, sites, ..Options::new(1) });
        cluster.shorten_attempts(CLIENT);
        cluster.run_for(10 * SECOND);
        let handles = send_reads(&mut cluster, 20, 500 * MILLISECOND, 30 * SECOND);
        assert_eq!(count_failures(&mut cluster, &handles), 0, "seed {seed}");
    }
}

/// See journal/bugs/clients5-3-relay-in-another-site.md.
#[test]
fn relaying_adds_no_delay_between_sites() {
    for local in ReplicaSet::all(4).iter() {
        let create_site = |replica| {
            (ReplicaSet::single(replica), u32::from(replica != local) * 100 * MILLISECOND)
        };
        let [relayed, direct] = [false, true].map(|has_direct_replies| {
            let sites = ReplicaSet::all(4).iter().map(create_site).collect();
            let mut cluster =
                Cluster::start(Options { sites, has_direct_replies, ..Options::new(1) });
            let handles = send_reads(&mut cluster, 220, 170 * MILLISECOND, 10 * SECOND);
            let get_latency = |&handle| cluster.wait_for_answer(handle).get_latency().unwrap();
            handles[20..].iter().map(get_latency).sum::<Duration>() / 200
        });
        assert!(relayed < direct + 15 * MILLISECOND, "{relayed:?}, {direct:?} beside {local}");
    }
}

#[test]
fn occasional_short_calls_succeed_after_the_first() {
    for (round_trip_ms, timeout_ms, interval_ms) in [(40, 100, 1700), (80, 200, 2800)] {
        let mut cluster = start_distant_cluster(1, round_trip_ms);
        let (interval, timeout) = (interval_ms * MILLISECOND, timeout_ms * MILLISECOND);
        let handles = send_reads(&mut cluster, 10, interval, timeout);
        assert_eq!(count_failures(&mut cluster, &handles[1..]), 0, "{round_trip_ms} ms");
    }
}

#[test]
fn first_short_call_succeeds_once_a_report_has_shown_the_distant_link() {
    for (round_trip_ms, timeout_ms) in [(40, 100), (80, 200), (180, 300)] {
        for idle_ms in (5500..11_000).step_by(700) {
            let mut cluster = start_distant_cluster(1, round_trip_ms);
            cluster.run_for(idle_ms * MILLISECOND);
            let handles = send_reads(&mut cluster, 1, SECOND, timeout_ms * MILLISECOND);
            let failure_count = count_failures(&mut cluster, &handles);
            assert_eq!(failure_count, 0, "{round_trip_ms} ms, idle for {idle_ms} ms");
        }
    }
}

/// Precedes the short call by calls with a long timeout, which let the reports become 0 to 5 s old.
fn assert_first_short_call_of_busy_client_succeeds(round_trip_ms: u32, timeout_ms: u32) {
    for call_count in 12..22 {
        let mut cluster = start_distant_cluster(1, round_trip_ms);
        let mut handles = send_reads(&mut cluster, call_count, 490 * MILLISECOND, 20 * SECOND);
        handles.extend(send_reads(&mut cluster, 1, SECOND, timeout_ms * MILLISECOND));
        assert_eq!(
            count_failures(&mut cluster, &handles),
            0,
            "the first call failed with {round_trip_ms} ms, after {call_count} longer ones"
        );
    }
}

#[test]
fn first_short_call_of_a_busy_client_succeeds_with_reports_of_any_age() {
    for (round_trip_ms, timeout_ms) in [(20, 135), (40, 160), (80, 200), (120, 250), (180, 300)] {
        assert_first_short_call_of_busy_client_succeeds(round_trip_ms, timeout_ms);
    }
}

/// The link becomes distant after the last report, and only an earlier call has used it since.
#[test]
fn first_short_call_of_an_idle_client_succeeds() {
    for idle_s in 1..=5 {
        let mut cluster = start_distant_cluster(1, 80);
        cluster.run_for(idle_s * SECOND);
        let handles = send_reads(&mut cluster, 1, SECOND, 200 * MILLISECOND);
        assert_eq!(count_failures(&mut cluster, &handles), 0, "the first call failed");
    }
}

#[test]
fn first_call_with_a_timeout_of_50_ms_succeeds() {
    for idle_ms in (6000..7000).step_by(200) {
        let mut cluster = start_distant_cluster(1, 20);
        cluster.run_for(idle_ms * MILLISECOND);
        let handles = send_reads(&mut cluster, 1, SECOND, 50 * MILLISECOND);
        assert_eq!(count_failures(&mut cluster, &handles), 0, "the first call failed");
    }
}

#[test]
fn first_call_of_a_busy_client_succeeds_with_a_timeout_of_100_ms() {
    assert_first_short_call_of_busy_client_succeeds(40, 100);
}

#[test]
fn first_call_of_a_busy_client_succeeds_with_two_round_trips_and_30_ms() {
    for round_trip_ms in [10, 20, 40, 60, 80, 120] {
        assert_first_short_call_of_busy_client_succeeds(round_trip_ms, 2 * round_trip_ms + 30);
    }
}

/// Shows the open bug in journal/bugs/relay-1-first-short-call-of-a-busy-client.md.
#[test]
#[should_panic(expected = "the first call failed")]
fn first_call_of_a_busy_client_succeeds_with_less_than_two_round_trips() {
    assert_first_short_call_of_busy_client_succeeds(80, 145);
}

/// Bounds the limit above within the supported range, also if the link has only just become distant.
#[test]
fn first_call_succeeds_with_a_timeout_of_100_ms_plus_three_round_trips() {
    for round_trip_ms in [0, 10, 20, 40, 80, 150, 220, 300] {
        for idle_ms in (0..7000).step_by(450) {
            let mut cluster = start_distant_cluster(1, round_trip_ms);
            cluster.run_for(idle_ms * MILLISECOND);
            let timeout = (100 + 3 * round_trip_ms) * MILLISECOND;
            let handles = send_reads(&mut cluster, 1, SECOND, timeout);
            let failure_count = count_failures(&mut cluster, &handles);
            assert_eq!(failure_count, 0, "{round_trip_ms} ms, idle for {idle_ms} ms");
        }
    }
}

#[test]
fn attempts_are_short_again_after_an_idle_link_has_become_fast() {
    assert_short_attempts_after(6 * SECOND);
}

#[test]
fn attempts_are_short_as_soon_as_a_link_has_become_fast() {
    assert_short_attempts_after(Duration::ZERO);
}

/// An outage begins `fast_period` after a slow link has become fast.
fn assert_short_attempts_after(fast_period: Duration) {
    let mut cluster = start_distant_cluster(1, 1400);
    for _ in 0..2 {
        let handles = send_reads(&mut cluster, 80, Duration::ZERO, 30 * SECOND);
        assert_eq!(count_failures(&mut cluster, &handles), 0);
    }
    cluster.set_client_link_delay(Duration::ZERO);
    cluster.run_for(fast_period);
    cluster.get_replicas().iter().for_each(|replica| cluster.pause_replica(replica));
    let handle = send_reads(&mut cluster, 1, Duration::ZERO, 30 * SECOND)[0];
    assert_attempts_stay_short(&mut cluster, handle, 9 * SECOND);
    cluster.get_replicas().iter().for_each(|replica| cluster.resume_replica(replica));
    assert_eq!(count_failures(&mut cluster, &[handle]), 0);
}

pub(crate) fn assert_attempts_stay_short(
    cluster: &mut Cluster,
    handle: RequestHandle,
    duration: Duration,
) {
    for _ in 0..duration.as_millis() / 100 {
        cluster.run_for(100 * MILLISECOND);
        let deadline = cluster.get_submission(handle).request.body.get_deadline().unwrap();
        let lifetime = deadline.duration_since(cluster.now());
        assert!(lifetime <= 1100 * MILLISECOND, "the attempt lasts {lifetime:?}");
    }
}
