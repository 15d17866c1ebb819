use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::generator::tests::create_generator;
use crate::workload::tests::build_workload;

const RATE: f64 = 10_000.0;
const DURATION_S: u64 = 10;

fn generate_requests(overrides: &[&str]) -> Vec<ScheduledRequest> {
    let workload = build_workload(&[&["state.portfolio_count=1000"], overrides].concat());
    let schedule = ScheduledPhase {
        phase: workload.phases[0].clone(),
        interval: Interval { start_us: 0, end_us: DURATION_S * 1_000_000 },
        rate: RATE,
        seed: Digest::of_value("test", &workload.seed),
    };
    Traffic::new(&schedule, &*create_generator(&workload.describe_state()).unwrap()).collect()
}

fn decode_operation(request: &ScheduledRequest) -> (String, Vec<u64>) {
    selex_types::decode(&request.payload).unwrap()
}

fn get_share(requests: &[ScheduledRequest], condition: impl Fn(&ScheduledRequest) -> bool) -> f64 {
    requests.iter().filter(|request| condition(request)).count() as f64 / requests.len() as f64
}

/// Returns each portfolio with its share of the requests, the most popular first.
fn rank_portfolios(requests: &[ScheduledRequest]) -> Vec<(u64, f64)> {
    let mut shares = BTreeMap::new();
    for portfolio in requests.iter().flat_map(|r| decode_operation(r).1) {
        *shares.entry(portfolio).or_default() += 1.0 / requests.len() as f64;
    }
    let mut shares: Vec<(u64, f64)> = shares.into_iter().collect();
    shares.sort_by(|left, right| right.1.total_cmp(&left.1));
    shares
}

#[track_caller]
fn assert_close(actual: f64, expected: f64) {
    assert!((actual / expected - 1.0).abs() < 0.06, "{actual} differs from {expected}");
}

#[test]
fn seed_determines_the_requests() {
    assert_eq!(generate_requests(&[]), generate_requests(&[]));
    assert_ne!(generate_requests(&[]), generate_requests(&["seed=2"]));
}

#[test]
fn arrivals_are_poisson_and_price_updates_are_periodic() {
    let requests = generate_requests(&[]);
    assert!(requests.is_sorted_by_key(|request| request.scheduled_us));
    assert_close(requests.len() as f64, RATE * DURATION_S as f64);
    let gaps = requests.windows(2).map(|pair| pair[1].scheduled_us - pair[0].scheduled_us);
    let long_gap_count = gaps.filter(|&gap_us| gap_us as f64 > 2e6 / RATE).count();
    assert_close(long_gap_count as f64 / requests.len() as f64, f64::exp(-2.0));
    let updates = requests.iter().filter(|request| request.kind == RequestKind::SharedUpdate);
    assert_eq!(updates.count() as u64, 2 * DURATION_S);
}

#[test]
fn bursts_multiply_the_rate() {
    let overrides = ["phase.burst_factor=3", "phase.burst_ms=100", "phase.burst_period_ms=500"];
    let requests = generate_requests(&overrides);
    assert_close(requests.len() as f64, 1.4 * RATE * DURATION_S as f64);
    assert_close(get_share(&requests, |request| request.scheduled_us % 500_000 < 100_000), 3. / 7.);
}

#[test]
fn operations_follow_the_mix() {
    let requests = generate_requests(&["phase.duplicate_share=0.1"]);
    let get_operation_share = |condition: fn((String, Vec<u64>)) -> bool| {
        get_share(&requests, |request| condition(decode_operation(request)))
    };
    assert_close(get_operation_share(|(name, _)| name == "check_order"), 0.45);
    assert_close(get_operation_share(|(name, _)| name == "book_trade"), 0.30);
    assert_close(get_operation_share(|(_, objects)| objects.len() > 1), 0.15);
    assert_close(get_operation_share(|(_, objects)| objects.len() == 4), 0.01);
    assert_close(get_share(&requests, |request| request.duplicate_delay_us.is_some()), 0.1);
}

#[test]
fn popularity_follows_zipf() {
    let ranking = rank_portfolios(&generate_requests(&["phase.mix={ get_margin = 1 }"]));
    let total_weight: f64 = (1..=1000).map(|rank| f64::from(rank).powf(-0.9)).sum();
    assert_close(ranking[0].1, 1.0 / total_weight);
    assert_close(ranking[3].1, 4f64.powf(-0.9) / total_weight);
    let uniform = rank_portfolios(&generate_requests(&["phase.zipf_exponent=0"]));
    assert!(uniform.len() == 1000 && uniform[0].1 < 0.002);
}

#[test]
fn hot_portfolios_get_their_share_and_change_each_period() {
    let requests = generate_requests(&[
        "phase.mix={ get_margin = 1 }",
        "phase.zipf_exponent=0",
        "phase.hot_portfolio_count=2",
        "phase.hot_share=0.6",
        "phase.popularity_period_s=5",
    ]);
    assert_close(get_share(&requests, |request| request.names_hot_object), 0.6);
    let periods = requests.split_at(requests.partition_point(|r| r.scheduled_us < 5_000_000));
    let (first, second) = (rank_portfolios(periods.0), rank_portfolios(periods.1));
    assert_close(first[1].1, 0.3);
    assert!(first[..2].iter().all(|hot| second[..2].iter().all(|other| other.0 != hot.0)));
}

#[test]
fn objects_are_distinct_under_extreme_skew() {
    let overrides =
        ["state.portfolio_count=3", "phase.zipf_exponent=10", "phase.group_size_max=16"];
    for request in generate_requests(&overrides) {
        let objects = decode_operation(&request).1;
        assert_eq!(BTreeSet::from_iter(&objects).len(), objects.len());
        assert!(objects.iter().all(|&object| object < 3));
    }
}

#[test]
fn keyed_share_adds_distinct_keys_to_the_same_requests() {
    let mut requests = generate_requests(&["phase.keyed_share=0.3"]);
    let keys = Vec::from_iter(requests.iter_mut().filter_map(|r| r.idempotency_key.take()));
    assert_close(keys.len() as f64 / requests.len() as f64, 0.3);
    assert_eq!(BTreeSet::from_iter(&keys).len(), keys.len());
    assert_eq!(requests, generate_requests(&[]));
}

#[test]
fn firms_and_their_portfolios_each_follow_a_zipf_distribution() {
    let overrides = [
        "state.firm_count=30",
        "phase.firm_zipf_exponent=1",
        "phase.zipf_exponent=0.5",
        "phase.mix={get_margin=1}",
    ];
    let portfolios = rank_portfolios(&generate_requests(&overrides));
    assert_eq!((portfolios.len(), portfolios.iter().map(|entry| entry.0).max()), (1000, Some(999)));
    let (first_portfolio, first_share) = portfolios[0];
    let owned = portfolios.iter().filter(|entry| entry.0 % 30 == first_portfolio % 30);
    let get_first_share = |count: u32, exponent: f64| {
        1.0 / (1..=count).map(|rank| f64::from(rank).powf(-exponent)).sum::<f64>()
    };
    assert_close(owned.map(|entry| entry.1).sum(), get_first_share(30, 1.0));
    assert_close(first_share, get_first_share(30, 1.0) * get_first_share(34, 0.5));
}
