//! Overload by calls whose timeouts are about as long as the admission window.

use super::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(100);
const WARMUP: Duration = Duration::from_millis(500);
const DURATION: Duration = Duration::from_millis(1500);

/// Ten replicas with two threads execute this many requests of 4 ms per second.
const CAPACITY: f64 = 1250.0;

fn create_long_load(share: f64) -> Load {
    Load { requests_per_second: (CAPACITY * share) as u32, ..create_load(share) }
}

fn create_short_load(share: f64) -> Load {
    Load { timeout: SHORT_TIMEOUT, ..create_long_load(share) }
}

fn get_cost_us(call: &Submission) -> f64 {
    let selex_types::Command::Service(payload) = &call.request.body.command else { unreachable!() };
    selex_types::decode::<(u64, Operation)>(payload).unwrap().1.cost_us.into()
}

/// Offers both loads, and returns the share of the capacity that each gets accepted after `warmup`,
/// and the share of all ordered requests whose calls failed.
fn measure_loads(loads: [Load; 2], warmup: Duration) -> ([f64; 2], f64) {
    let mut cluster = Cluster::start(Options {
        object_count: 2000,
        cache_bytes: 1 << 30,
        client_weights: vec![1; 1000],
        ..Options::new(3)
    });
    offer_load(&mut cluster, &create_short_load(0.2), SECOND, |_| vec![]);
    let (mut time_ms, mut sent_count) = (0, 0);
    let send_second_load = |cluster: &mut Cluster| {
        time_ms += 1;
        let due_count = time_ms * loads[1].requests_per_second / 1000;
        let indexes = std::mem::replace(&mut sent_count, due_count)..due_count;
        indexes.map(|_| cluster.submit_load_request(&loads[1])).collect()
    };
    let handles = offer_load(&mut cluster, &loads[0], warmup + DURATION, send_second_load);
    let start = cluster.get_submission(handles[0][0]).sent_at + warmup;
    cluster.run_for(2 * SECOND);
    let accepted_shares = handles.map(|handles| {
        let calls = handles.iter().map(|&handle| cluster.get_submission(handle));
        let accepted = calls.filter(|call| {
            matches!(call.result, Some((Ok(_), time)) if (start..start + DURATION).contains(&time))
        });
        // Cheap requests are refused less often, so a count would overstate the share.
        accepted.map(get_cost_us).sum::<f64>() / 4000.0 / DURATION.as_secs_f64() / CAPACITY
    });
    let failed = cluster.get_submissions().iter().filter(|call| call.get_error().is_some());
    let accepted_count = cluster.get_submissions().len() - failed.count();
    let ordered_count = cluster.get_status(ReplicaId(0)).applied_sequence.0;
    let late_share = 1.0 - accepted_count as f64 / ordered_count as f64;
    (accepted_shares, late_share)
}

fn check_overload(share: f64, timeout: Duration) {
    let loads = [Load { timeout, ..create_long_load(share) }, create_long_load(0.0)];
    let ([accepted_share, _], late_share) = measure_loads(loads, WARMUP);
    assert!(accepted_share > 0.85 && late_share < 0.02, "{accepted_share}, {late_share}");
}

#[test]
fn mild_overload_is_accepted_in_time() {
    check_overload(1.15, SHORT_TIMEOUT);
}

#[test]
fn threefold_overload_is_accepted_in_time() {
    check_overload(3.0, SHORT_TIMEOUT);
}

#[test]
fn tenfold_overload_is_accepted_in_time() {
    check_overload(10.0, SHORT_TIMEOUT);
}

#[test]
fn overload_with_timeouts_of_200_ms_is_accepted_in_time() {
    check_overload(3.0, 2 * SHORT_TIMEOUT);
}

#[test]
fn overload_with_long_timeouts_does_not_starve_short_ones() {
    let loads = [create_long_load(3.0), create_short_load(0.2)];
    let ([long_share, short_share], late_share) = measure_loads(loads, SECOND);
    assert!(
        short_share > 0.8 * 0.2 && long_share + short_share > 0.85,
        "{long_share}, {short_share}"
    );
    assert!(late_share < 0.02, "{late_share}");
}

#[test]
fn overload_with_short_timeouts_does_not_starve_long_ones() {
    let ([long_share, short_share], _) =
        measure_loads([create_long_load(0.2), create_short_load(3.0)], SECOND);
    assert!(
        long_share > 0.8 * 0.2 && long_share + short_share > 0.85,
        "{long_share}, {short_share}"
    );
}

#[test]
fn short_timeouts_give_a_greedy_client_no_larger_share() {
    let greedy = Load { client: Some(GREEDY_CLIENT), ..create_short_load(3.0) };
    let ([others_share, greedy_share], _) = measure_loads([create_long_load(1.5), greedy], SECOND);
    assert!(others_share > 0.8 && greedy_share < 0.1, "{others_share}, {greedy_share}");
}

#[test]
fn timeouts_that_no_reply_can_meet_cost_the_others_little_throughput() {
    let impossible =
        Load { client: Some(GREEDY_CLIENT), timeout: 15 * MILLISECOND, ..create_long_load(0.02) };
    let ([others_share, _], _) = measure_loads([create_long_load(1.5), impossible], SECOND);
    assert!(others_share > 0.85, "{others_share}");
}
