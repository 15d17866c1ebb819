//! Predictors that are wrong, crash or hang.

use crate::cluster::{REPLICAS, TestCluster};
use crate::service::*;

const CHAIN_LENGTH: u64 = 40;

/// Runs two chains of increments on `build`, and returns the number of restarts.
fn run_chains(build: &str) -> usize {
    let mut cluster = TestCluster::start(1000);
    REPLICAS.iter().for_each(|&replica| cluster.install_build(replica, build));
    for first in [1, CHAIN_LENGTH + 1] {
        let results = cluster.call_concurrently([PREDICTED_INCREMENT, 0], CHAIN_LENGTH as usize);
        let mut sums = Vec::from_iter(results.into_iter().map(Result::unwrap));
        sums.sort_unstable();
        assert_eq!(sums, Vec::from_iter(first..first + CHAIN_LENGTH));
    }
    if build == HANGING_PREDICTOR_BUILD {
        cluster.supervise_until(build, |cluster| cluster.restart_count > 0);
        let sum = cluster.call([PREDICTED_INCREMENT, 0], crate::cluster::TIMEOUT).unwrap();
        assert_eq!(sum, 2 * CHAIN_LENGTH + 1);
    }
    cluster.restart_count
}

pub fn wrong_predictions_change_no_result() {
    assert_eq!(run_chains(WRONG_PREDICTOR_BUILD), 0);
}

pub fn predictor_that_crashes_or_hangs_ends_each_replica_at_most_once_and_aborts_nothing() {
    for build in [CRASHING_PREDICTOR_BUILD, HANGING_PREDICTOR_BUILD] {
        assert!((1..=REPLICAS.len()).contains(&run_chains(build)), "{build}");
    }
}

pub fn crash_on_a_wrong_prediction_is_not_blamed_on_the_request() {
    assert!((1..=REPLICAS.len()).contains(&run_chains(POISONING_PREDICTOR_BUILD)));
}
