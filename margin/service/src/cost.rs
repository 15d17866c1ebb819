//! The CPU time of requests, and the deterministic filler work that brings it to a target.

use std::hint::black_box;

use rustix::time::{ClockId, clock_gettime};
use selex_service::limits::MAX_REQUEST_COST_US;
use selex_service::{Digest, ObjectView};

use crate::{Operation, Settings};

// The real computation, as `examples/measure_operations.rs` measures it.
const PORTFOLIO_COST_NS: u64 = 4_000;
/// A record takes 3 to 6 ns in the processor's cache, and 11 to 14 ns outside it on a busy machine.
const RECORD_COST_NS: u64 = 8;
const TRADE_TABLE_COST_NS: u64 = 2_000;
const LISTED_LOT_COST_NS: u64 = 250;
/// A changed price, and a page of quotes that is copied and hashed again.
const PRICE_COST_NS: u64 = 200;
const QUOTE_PAGE_COST_NS: u64 = 4_000;
const QUOTES_PER_PAGE: u64 = 512;
/// An instrument when the whole market-data object is rewritten.
const INSTRUMENT_COST_NS: u64 = 80;
/// What one core reads from memory while all others do too, as `workloads/risk_arrays.toml` measures it.
const ARRAY_BYTES_PER_US: f64 = 3_600.0;
/// A leg, or one of the trades of `check_trades`.
const LEG_COST_NS: u64 = 2_000;
/// A payload does not tell a portfolio's size, so a plan assumes the usual 200 KB.
const ASSUMED_RECORD_COUNT: usize = 6_250;

const CALIBRATION_SAMPLE_COUNT: usize = 250;
const CALIBRATION_OUTLIER_COUNT: usize = 5;
const CALIBRATION_ITERATION_COUNT: u64 = 500_000;

/// Returns the cost that the plan of `operation` declares.
pub(crate) fn estimate_cost_us(operation: &Operation, settings: &Settings, payload: &[u8]) -> u32 {
    let (portfolios, instrument_count) = (operation.list_portfolios(), settings.instrument_count);
    let cost_ns = match operation {
        Operation::UpdatePrices { prices, .. } => {
            let price_count = prices.len() as u64;
            let page_count = price_count.min(u64::from(instrument_count).div_ceil(QUOTES_PER_PAGE));
            PORTFOLIO_COST_NS + price_count * PRICE_COST_NS + (page_count + 1) * QUOTE_PAGE_COST_NS
        }
        Operation::ListInstrument { .. }
        | Operation::ExpireInstruments { .. }
        | Operation::SetScenarios { .. }
        | Operation::StartSettlement { .. }
        | Operation::FinishSettlement { .. } => {
            5 * QUOTE_PAGE_COST_NS + u64::from(instrument_count) * INSTRUMENT_COST_NS
        }
        Operation::ListPortfolios { limit, .. } => {
            PORTFOLIO_COST_NS + u64::from(*limit) * LISTED_LOT_COST_NS
        }
        Operation::IndexPortfolios { portfolios, .. } => {
            PORTFOLIO_COST_NS + portfolios.len() as u64 * LISTED_LOT_COST_NS
        }
        _ if portfolios.is_empty() => 5 * QUOTE_PAGE_COST_NS,
        _ if settings.max_cost_us > 0 => {
            return Filler::new(settings, payload).get_target_us().max(1);
        }
        _ => {
            let array_ns = u64::from(settings.array_cost_us) * 1_000 * count_valuations(operation);
            let cost_ns =
                estimate_execution_ns(operation, portfolios.iter().map(|_| ASSUMED_RECORD_COUNT));
            (cost_ns + array_ns * portfolios.len() as u64)
                .min(u64::from(MAX_REQUEST_COST_US) * 1_000)
        }
    };
    cost_ns.div_ceil(1_000) as u32
}

/// Returns how often `operation` sums the risk arrays of each of its portfolios.
fn count_valuations(operation: &Operation) -> u64 {
    use Operation::*;
    u64::from(!matches!(operation, GetPositions { .. } | GetTrade { .. } | OpenPortfolio { .. }))
}

/// Returns [`Settings::array_cost_us`] for portfolios that have a mean of `position_count` instruments.
pub fn estimate_array_cost_us(position_count: f64, scenario_count: usize) -> u32 {
    (position_count * (scenario_count * size_of::<i32>()) as f64 / ARRAY_BYTES_PER_US).ceil() as u32
}

/// Returns the real computation of `operation` on portfolios with `record_counts`.
pub(crate) fn estimate_execution_ns(
    operation: &Operation,
    record_counts: impl Iterator<Item = usize>,
) -> u64 {
    let table_ns = if operation.get_trade_id().is_some() { TRADE_TABLE_COST_NS } else { 0 };
    let leg_count = match operation {
        Operation::CheckTrades { trades: legs, .. }
        | Operation::BookLegs { legs, .. }
        | Operation::ReserveLegs { legs, .. }
        | Operation::ClearLegs { legs, .. }
        | Operation::CorrectLegs { legs, .. } => legs.len(),
        _ => 0,
    };
    let estimate_portfolio_ns = |record_count: usize| {
        let listed_count = match *operation {
            Operation::GetPositions { limit, .. } => record_count.min(limit as usize),
            Operation::PortPortfolio { .. } | Operation::CloseOut { destination: Some(_), .. } => {
                record_count
            }
            _ => 0,
        };
        let lots_ns =
            record_count as u64 * RECORD_COST_NS + listed_count as u64 * LISTED_LOT_COST_NS;
        PORTFOLIO_COST_NS + table_ns + lots_ns + leg_count as u64 * LEG_COST_NS
    };
    record_counts.map(estimate_portfolio_ns).sum()
}

/// The filler work of one request. Release 0.1's replies depend on every detail of it.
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

    /// Does the work that remains after `spent_ns` of real computation, seeded by the payload and
    /// the input version of each of `objects` but the table nodes, which the order chooses.
    pub fn run_remaining_work(&self, objects: &[ObjectView], spent_ns: u64) -> u64 {
        let objects = objects.iter().filter(|object| !object.id().is_table_node());
        let inputs: Vec<Digest> = objects.map(ObjectView::input_digest).collect();
        let seed = Digest::of_value("selex margin filler", &(self.payload_digest, inputs));
        let remaining_ns = self.target_ns.saturating_sub(spent_ns);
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
