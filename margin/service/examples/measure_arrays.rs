//! Times `get_margin` on the state of `workloads/risk_arrays.toml`, beside a plain read of as many
//! bytes of memory. The argument is the number of threads.

use std::collections::HashSet;
use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use selex_margin::*;
use selex_service::*;

const PORTFOLIO_COUNT: u64 = 200;
const SCENARIO_COUNT: u32 = 2_500;

/// Returns the mean seconds of `call` for one portfolio, while all threads call it.
fn time_calls(thread_count: u64, call: impl Fn(u64) + Sync) -> f64 {
    let (started_at, call) = (Instant::now(), &call);
    std::thread::scope(|scope| {
        for thread in 0..thread_count {
            let first = thread * PORTFOLIO_COUNT / thread_count;
            let indexes = first..first + PORTFOLIO_COUNT;
            scope.spawn(move || indexes.for_each(|index| call(index % PORTFOLIO_COUNT)));
        }
    });
    started_at.elapsed().as_secs_f64() / PORTFOLIO_COUNT as f64
}

fn main() {
    let thread_count = std::env::args().nth(1).map_or(1, |count| count.parse().unwrap());
    let generator = StateGenerator::new(StateDescription {
        seed: 1,
        firm_count: 1,
        firm_weight: 1,
        portfolio_count: PORTFOLIO_COUNT,
        instrument_count: 50_000,
        portfolio_bytes_mean: 40_000,
        portfolio_bytes_sigma: 0.25,
        scenario_count: SCENARIO_COUNT,
    });
    let generator = generator.unwrap();
    let bytes = generator.generate_risk_arrays().unwrap();
    let content = DatasetContent { digest: Digest([0; 32]), byte_count: bytes.len() as u64 };
    let version = DatasetVersion { number: 1, content };
    let dataset = Arc::new(Dataset { version, bytes: bytes.into() });
    let settings = generator.create_array_settings();
    let service = MarginService::new(settings).unwrap();
    let ids =
        generator.iter_object_ids().filter(|&id| id == MARKET_OBJECT || is_portfolio_object(id));
    let objects = Vec::from_iter(ids.flat_map(|id| generator.generate_object(id)));
    let market = MarketView::new(&objects[0]).unwrap();
    let position_counts = (0..).zip(&objects[1..]).map(|(id, object)| {
        let lots = Portfolio::decode(ObjectId(id), object, &market).unwrap().lots;
        HashSet::<u32>::from_iter(lots.iter().map(|lot| lot.instrument)).len()
    });
    let byte_count =
        position_counts.sum::<usize>() * 4 * SCENARIO_COUNT as usize / PORTFOLIO_COUNT as usize;

    let caller = Caller { client: ClientId(2), roles: ROLE_CLEARING_HOUSE };
    let logic_version = LogicVersion(RISK_ARRAYS_LOGIC_VERSION);
    let context = Context { logic_version, ..Context::new(Sequence(1), Timestamp(1), caller) };
    let margin_s = time_calls(thread_count, |index| {
        let payload = Operation::GetMargin { portfolio: index.into() }.encode();
        let portfolio = objects[1 + index as usize].clone();
        let inputs = [portfolio, objects[0].clone(), Object::from_dataset(dataset.clone())];
        let accesses = service.plan(&payload).unwrap().accesses.into_iter().zip(inputs);
        let mut views =
            Vec::from_iter(accesses.map(|(access, input)| ObjectView::new(access, input)));
        black_box(service.execute(&context, &payload, &mut views).unwrap());
    });
    let (memory, read_count) = (dataset.bytes.repeat(2), AtomicUsize::new(0));
    let read_s = time_calls(thread_count, |_| {
        // Threads that read the same range at once would share it in the processor's cache.
        let start =
            read_count.fetch_add(1, Ordering::Relaxed) * byte_count % (memory.len() - byte_count);
        let range = &memory[start..][..byte_count];
        // One byte of each cache line, so that only the memory limits the rate.
        black_box(range.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
    });
    println!(
        "A portfolio has {} MB of arrays, and declares {} us.",
        byte_count / 1_000_000,
        settings.array_cost_us
    );
    for (name, seconds) in [("get_margin", margin_s), ("sequential read", read_s)] {
        let rate = byte_count as f64 * thread_count as f64 / seconds / 1e9;
        println!("{name}: {:.2} ms, {rate:.1} GB/s on {thread_count} threads", seconds * 1e3);
    }
}
