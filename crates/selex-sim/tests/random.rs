//! The quick set of random runs. The `selex-sim` binary runs more seeds.

use selex_sim::{AgreementKind, run_seed, run_seed_before_activation, run_seed_with_agreement};

const SEED_COUNT: u64 = 60;

#[test]
fn even_seeds_are_safe_and_live() {
    for seed in (0..SEED_COUNT).step_by(2) {
        run_seed(seed);
    }
}

#[test]
fn odd_seeds_are_safe_and_live() {
    for seed in (1..SEED_COUNT).step_by(2) {
        run_seed(seed);
    }
}

#[test]
fn seeds_are_safe_and_live_before_the_activation_of_the_newest_revision() {
    for seed in 0..SEED_COUNT / 2 {
        run_seed_before_activation(seed);
    }
}

#[test]
fn seed_reproduces_its_run() {
    for seed in 0..3 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
}

#[test]
fn seeds_are_safe_live_and_reproducible_over_the_production_agreement() {
    let run = |seed| run_seed_with_agreement(seed, AgreementKind::Simplex);
    let summaries = [0, 1, 2, 3, 6, 9].map(run);
    assert_eq!(run(0), summaries[0]);
}

/// In each, a replica joins after an epoch that ended before its first checkpoint.
#[test]
fn new_member_fetches_the_certificates_before_an_epoch_without_one() {
    for seed in [2_120_331, 2_158_242, 2_184_483] {
        run_seed_before_activation(seed);
        run_seed(seed);
    }
}

/// See journal/bugs/seeds-1-further-client-messages-after-a-recovery.md.
#[test]
#[should_panic(expected = "expected RequestCost")]
fn clients_send_no_further_messages_after_any_recovery() {
    for seed in [7_114_483, 7_112_894, 7_117_304, 7_118_110] {
        run_seed(seed);
    }
}
