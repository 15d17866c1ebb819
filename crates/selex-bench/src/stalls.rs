//! The fault `stall`: each process stops briefly, at the times of its own Poisson process.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use selex_config::ProcessId;

const STALL_DURATION_S: f64 = 0.06;
const MEAN_PERIOD_S: f64 = 5.0;

pub struct Stalls {
    random: ChaCha8Rng,
    processes: BTreeMap<ProcessId, Schedule>,
}

#[derive(Clone, Copy)]
enum Schedule {
    RunningUntil(f64),
    StoppedUntil(f64),
}

impl Stalls {
    pub fn new(seed: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), processes: BTreeMap::new() }
    }

    /// Returns whether `process` should be stopped at `time_s`, which must not decrease. A stall
    /// lasts from the call that first reports it, so a late call never shortens or skips one.
    pub fn is_stalled(&mut self, process: ProcessId, time_s: f64) -> bool {
        let schedule = match self.processes.get(&process) {
            Some(&Schedule::RunningUntil(end_s)) if end_s <= time_s => {
                Schedule::StoppedUntil(time_s + STALL_DURATION_S)
            }
            Some(&Schedule::StoppedUntil(end_s)) if end_s <= time_s => self.draw_schedule(time_s),
            Some(&schedule) => schedule,
            None => self.draw_schedule(time_s),
        };
        self.processes.insert(process, schedule);
        matches!(schedule, Schedule::StoppedUntil(_))
    }

    fn draw_schedule(&mut self, time_s: f64) -> Schedule {
        let mean_gap_s = MEAN_PERIOD_S - STALL_DURATION_S;
        Schedule::RunningUntil(time_s + mean_gap_s * self.random.sample::<f64, _>(Exp1))
    }
}

#[cfg(test)]
mod tests {
    use selex_types::ReplicaId;

    use super::*;

    #[test]
    fn processes_stall_independently_for_their_share_of_the_time() {
        let mut stalls = Stalls::new(1);
        let processes = [0, 1].map(|index| ProcessId { replica: ReplicaId(index), worker: None });
        let mut step_counts = [0_u32; 3];
        for time_ms in 0..5_000_000 {
            let time_s = f64::from(time_ms) / 1e3;
            let stalled = processes.iter().filter(|&&process| stalls.is_stalled(process, time_s));
            step_counts[stalled.count()] += 1;
        }
        // Each process is stopped for 1.2% of the steps, and both for the square of that.
        assert!((110_000..130_000).contains(&step_counts[1]), "{step_counts:?}");
        assert!(step_counts[2] < 2_000, "{step_counts:?}");
    }
}
