//! Measures a trade's time, hashing included, as the trades of one portfolio accumulate.
//!
//! `cargo run --release -p selex-margin --example measure_growth [-- --without-subtotals]`

use std::collections::HashMap;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use selex_margin::*;
use selex_service::limits::TABLE_NODE_BYTES;
use selex_service::{
    Caller, Context, Object, ObjectId, Revision, Sequence, Timestamp, plan_request, resolve_tables,
    run_request,
};

const TRADES_PER_COLUMN: u64 = 15_000;
const COLUMN_COUNT: u64 = 8;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let has_subtotals = std::env::args().all(|argument| argument != "--without-subtotals");
    let revision = if has_subtotals { Revision::CURRENT } else { Revision::R3 };
    println!("mean µs per trade, for each further {TRADES_PER_COLUMN} trades");
    for instrument_count in [3, 20_000] {
        let times_us = measure_trades(instrument_count, revision)?;
        println!("{instrument_count:5} instruments: {times_us:5?}");
    }
    Ok(())
}

fn measure_trades(
    instrument_count: u32,
    revision: Revision,
) -> Result<Vec<u128>, Box<dyn std::error::Error>> {
    let generator = StateGenerator::new(StateDescription {
        seed: 1,
        firm_count: 1,
        firm_weight: 1,
        portfolio_count: 1,
        instrument_count,
        portfolio_bytes_mean: 200_000,
        portfolio_bytes_sigma: 0.0,
        scenario_count: 0,
    })?;
    let service = MarginService::new(Settings::without_filler(instrument_count))?;
    let create_entry = |id| Some((id, generator.generate_object(id)?));
    let mut objects: HashMap<ObjectId, Object> =
        generator.iter_object_ids().filter_map(create_entry).collect();
    let mut totals = vec![Duration::ZERO; COLUMN_COUNT as usize];
    for number in 0..COLUMN_COUNT * TRADES_PER_COLUMN {
        let kind = TrafficKind::BookSizedTrade { portfolio: 0, is_oversized: false };
        let (client, operation) = generator.generate_operation(kind, number);
        let caller = Caller { client, roles: ROLE_FIRM | ROLE_TRADE_SOURCE };
        let context = Context { revision, ..Context::new(Sequence(number), Timestamp(1), caller) };
        let payload = operation.encode();
        let mut plan = plan_request(&service, &payload)?;
        let is_full = |id| objects.get(&id).is_some_and(|node| node.len() >= TABLE_NODE_BYTES);
        resolve_tables(&mut plan, |id| objects.contains_key(&id), is_full);
        let inputs = plan.accesses.iter().map(|access| objects.get(&access.object).cloned());
        let inputs = Vec::from_iter(inputs.map(Option::unwrap_or_default));
        let start = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))?;
        let (outcome, outputs) = run_request(&service, &context, &payload, &plan, &inputs);
        totals[(number / TRADES_PER_COLUMN) as usize] +=
            Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))? - start;
        outcome.result.map_err(|failure| failure.to_string())?;
        objects.extend(plan.iter_writes().zip(outputs));
    }
    Ok(totals.iter().map(|total| total.as_micros() / u128::from(TRADES_PER_COLUMN)).collect())
}
