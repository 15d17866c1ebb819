//! Deterministic filler work, which brings a request's CPU time to its target cost.

use std::hint::black_box;

use rustix::time::{ClockId, clock_gettime};
use selex_service::{Digest, ObjectView};

use crate::Settings;

/// The estimate of the real computation: a fixed part, and a part per lot of a valued portfolio.
const BASE_COST_NS: u64 = 2_800;
const LOT_COST_NS: u64 = 4;

const CALIBRATION_SAMPLE_COUNT: usize = 250;
const CALIBRATION_OUTLIER_COUNT: usize = 5;
const CALIBRATION_ITERATION_COUNT: u64 = 500_000;

/// The filler work of one request.
pub(crate) struct Filler {
    payload_digest: Digest,
    target_ns: u64,
    iterations_per_ms: u64,
}

impl Filler {
    /// Derives the target from a hash of `payload`, so it is uniform over the cost range for
    /// distinct payloads and known before ordering.
    pub fn new(settings: &Settings, payload: &[u8]) -> Self {
        let payload_digest = Digest::of_bytes(payload);
        let [min_ns, max_ns] =
            [settings.min_cost_us, settings.max_cost_us].map(|cost| u64::from(cost) * 1000);
        let target_ns = min_ns + get_first_word(payload_digest) % (max_ns - min_ns + 1);
        Self { payload_digest, target_ns, iterations_per_ms: settings.iterations_per_ms }
    }

    pub fn get_target_us(&self) -> u32 {
        ((self.target_ns + 500) / 1000) as u32
    }

    /// Does the work that remains after valuing `lot_count` lots, seeded by the payload and the
    /// input version of each of `objects`.
    pub fn run_remaining_work(&self, objects: &[ObjectView], lot_count: usize) -> u64 {
        let inputs: Vec<Digest> = objects.iter().map(ObjectView::input_digest).collect();
        let seed = Digest::of_value("selex margin filler", &(self.payload_digest, inputs));
        let remaining_ns =
            self.target_ns.saturating_sub(BASE_COST_NS + LOT_COST_NS * lot_count as u64);
        run_iterations(get_first_word(seed), remaining_ns * self.iterations_per_ms / 1_000_000)
    }
}

fn get_first_word(digest: Digest) -> u64 {
    u64::from_le_bytes(digest.0.as_chunks().0[0])
}

/// Each iteration needs the previous one's result and mixes operations of different algebraic
/// groups, so there is no closed form. The chain is bound by instruction latency and leaves most
/// execution ports idle, so a sibling hardware thread barely changes its speed.
#[inline(never)]
fn run_iterations(seed: u64, iteration_count: u64) -> u64 {
    let mut state = seed;
    for index in 0..iteration_count {
        state = (state ^ (state >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        state = (state ^ (state >> 32)).wrapping_mul(0x94d0_49bb_1331_11eb).wrapping_add(index);
    }
    state
}

/// Measures filler iterations per millisecond of this thread's CPU time, which preemption on a busy
/// machine does not distort. Only the few slowest samples are dropped: ordinary interrupts slow
/// requests too, so a median would overestimate the rate.
pub fn calibrate_iterations_per_ms() -> u64 {
    let mut samples_ns = [0; CALIBRATION_SAMPLE_COUNT];
    for sample_ns in &mut samples_ns {
        let start_ns = read_thread_cpu_ns();
        black_box(run_iterations(black_box(start_ns), black_box(CALIBRATION_ITERATION_COUNT)));
        *sample_ns = read_thread_cpu_ns() - start_ns;
    }
    samples_ns.sort_unstable();
    let samples_ns = &samples_ns[..CALIBRATION_SAMPLE_COUNT - CALIBRATION_OUTLIER_COUNT];
    let iteration_count = CALIBRATION_ITERATION_COUNT * samples_ns.len() as u64;
    iteration_count * 1_000_000 / samples_ns.iter().sum::<u64>().max(1)
}

fn read_thread_cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
