//! The quick set of random runs. The `selex-sim` binary runs more seeds.

use selex_sim::run_seed;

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
fn seed_reproduces_its_run() {
    for seed in 0..3 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
}
