use std::collections::BTreeSet;

use super::*;
use crate::generator::tests::create_generator;

const PEAK: &str = include_str!("../../../../workloads/peak.toml");
const SOAK: &str = include_str!("../../../../workloads/soak.toml");
const THREE_DOWN: &str = include_str!("../../../../workloads/three_down.toml");

fn parse_with(text: &str, overrides: &[&str]) -> Result<Workload, WorkloadError> {
    let overrides: Vec<Override> = overrides.iter().map(|text| text.parse().unwrap()).collect();
    Workload::parse(text, &overrides, create_generator)
}

/// Returns `workloads/peak.toml` with `overrides` applied.
pub(crate) fn build_workload(overrides: &[&str]) -> Workload {
    parse_with(PEAK, overrides).unwrap()
}

#[test]
fn unknown_key_is_reported_with_its_line() {
    let error = parse_with(&PEAK.replace("zipf_exponent", "zipf"), &[]).unwrap_err().to_string();
    assert!(error.contains("unknown field `zipf`") && error.contains("line 19"), "{error}");
}

#[test]
fn invalid_value_is_reported_with_its_key() {
    for (entry, expected) in [
        ("phase.load=-1", "phase.0.load is -1.0"),
        ("phase.zipf_exponent=nan", "phase.0.zipf_exponent is NaN"),
        ("phase.hot_share=0.5", "phase.0.hot_portfolio_count is 0"),
        ("phase.keyed_share=1.5", "phase.0.keyed_share is 1.5"),
        ("phase.burst_ms=1001", "phase.0.burst_ms is 1001.0"),
        ("phase.group_size_max=17", "phase.0.group_size_max is 17"),
        ("phase.mix={}", "at least one value above 0"),
        ("phase.mix.sell=1", r#"phase.0.mix is "sell""#),
        ("phase=[]", "at least one phase"),
        ("cost.max_ms=1", "cost.max_ms is 1.0"),
        ("phase.timeout_ms=0", "phase.0.timeout_ms is 0.0"),
        ("state.portfolio_count=-1", "invalid [state]: portfolio_count"),
        ("state.portfolio_count=1", "has only 1 objects"),
        ("fault.0.at_s=71", "fault.0.at_s is 71.0"),
        ("fault.0.replicas=[1, 1]", "distinct replicas"),
        ("fault.0.kind=melt", "unknown variant `melt`"),
        ("fault.2.kind=kill", "index 2 is not less than 2"),
    ] {
        let error = parse_with(THREE_DOWN, &[entry]).unwrap_err().to_string();
        assert!(error.contains(expected), "{entry}: {error}");
    }
}

#[test]
fn phase_needs_exactly_one_of_load_and_rate() {
    for replacement in ["", "load = 1\nrate = 1"] {
        let error = parse_with(&PEAK.replace("load = 0.75", replacement), &[]).unwrap_err();
        assert!(error.to_string().contains("exactly one"), "{error}");
    }
}

#[test]
fn override_selects_one_element_or_all() {
    let overrides = ["fault.0.kind=wrong_result", "fault.duration_s=3", "phase.rate=10"];
    let workload = parse_with(THREE_DOWN, &overrides).unwrap();
    let faults = workload.faults.iter().map(|fault| (fault.kind.to_string(), fault.duration_s));
    assert_eq!(Vec::from_iter(faults), [("wrong_result".into(), 3.0), ("kill".into(), 3.0)]);
    assert_eq!((workload.phases[0].load, workload.phases[0].rate), (None, Some(10.0)));
}

#[test]
fn fault_on_a_missing_replica_is_an_error() {
    let error = parse_with(THREE_DOWN, &[]).unwrap().list_faults(4).unwrap_err();
    assert!(error.to_string().contains("fault.1.replicas is 9"), "{error}");
}

#[test]
fn random_faults_cover_every_kind_and_wipe_every_replica() {
    for seed in 0..20 {
        let faults = build_workload(&[
            &format!("seed={seed}"),
            "phase.duration_s=1800",
            "random_faults={ period_s = 60, duration_s = 20 }",
        ]);
        let faults = faults.list_faults(10).unwrap();
        assert_eq!(faults.len(), 30);
        assert!(faults.iter().all(|fault| (1..=3).contains(&fault.replicas.len())));
        assert!(faults.windows(2).all(|pair| pair[0].get_end_s() < pair[1].at_s));
        assert!(InjectedFault::ALL.iter().all(|&kind| faults.iter().any(|f| f.kind == kind)));
        let wipes = faults.iter().filter(|fault| fault.kind == InjectedFault::Wipe);
        assert_eq!(BTreeSet::from_iter(wipes.flat_map(|fault| &fault.replicas)).len(), 10);
    }
}

#[test]
fn soak_has_a_replica_that_runs_for_50_minutes_without_a_restart() {
    let faults = parse_with(SOAK, &[]).unwrap().list_faults(4).unwrap();
    let has_long_uptime = |replica| {
        let kills =
            faults.iter().filter(|f| f.kind.kills_processes() && f.replicas[0].0 == replica);
        let times_s = [vec![0.0], kills.map(|fault| fault.at_s).collect(), vec![3600.0]].concat();
        times_s.windows(2).any(|pair| pair[1] - pair[0] > 51.0 * 60.0)
    };
    assert!((0..4).any(has_long_uptime));
}
