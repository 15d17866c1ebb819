//! Measures the generator's speed and the CPU time of `execute` on the standard traffic mix.
//!
//! `cargo run --release -p selex-margin --example measure_cost`

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use selex_margin::{
    MARKET_OBJECT, MarginError, MarginService, ROLE_CLEARING_HOUSE, ROLE_FIRM, Reply, ReplyBody,
    Settings, StateDescription, StateGenerator, Status, TrafficKind,
};
use selex_service::{Caller, Context, Object, ObjectId, ObjectView, Sequence, Service, Timestamp};

const INSTRUMENT_COUNT: u32 = 20_000;

fn main() -> Result<(), MarginError> {
    for (bytes_mean, portfolio_count, min_ms, max_ms, request_count) in
        [(200_000, 2_000, 2.0, 6.0, 1_000), (1_000, 200_000, 0.05, 0.15, 20_000)]
    {
        let generator = StateGenerator::new(StateDescription {
            seed: 1,
            firm_count: 3_000,
            firm_weight: 1,
            portfolio_count,
            instrument_count: INSTRUMENT_COUNT,
            portfolio_bytes_mean: bytes_mean,
            portfolio_bytes_sigma: 0.8,
            scenario_count: 0,
        })?;
        let portfolios = measure_generation(&generator);
        let calibrated = Settings::calibrate(min_ms, max_ms, INSTRUMENT_COUNT)?;
        for settings in [Settings::without_filler(INSTRUMENT_COUNT), calibrated] {
            println!("  {settings:?}");
            let service = MarginService::new(settings)?;
            measure_execution(&service, &generator, &portfolios, request_count);
        }
    }
    Ok(())
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn measure_generation(generator: &StateGenerator) -> Vec<Object> {
    let generate_objects = || {
        let ids = (0..generator.description().portfolio_count).map(ObjectId);
        ids.filter_map(|id| generator.generate_object(id))
    };
    let start = read_cpu_time();
    let sizes: Vec<usize> = generate_objects().map(|object| object.len()).collect();
    let byte_count = sizes.iter().sum::<usize>() as f64;
    let rate = byte_count / (read_cpu_time() - start).as_secs_f64() / 1e9;
    let mean = byte_count / sizes.len() as f64;
    println!("portfolios of {mean:.0} bytes: generated and hashed at {rate:.2} GB/s");
    generate_objects().collect()
}

fn choose_kind(nonce: u64, portfolio_count: u64) -> TrafficKind {
    let get_portfolio = |index: u64| (nonce * 7_919 + index * 613) % portfolio_count;
    let first = get_portfolio(0);
    match nonce % 100 {
        0..45 => TrafficKind::CheckOrder(first),
        45..52 => TrafficKind::GetMargin(first),
        52..82 => TrafficKind::BookTrade(first),
        82..85 => TrafficKind::AdjustCollateral(first),
        85..97 => TrafficKind::TransferPosition { source: first, destination: get_portfolio(1) },
        _ => TrafficKind::GetGroupMargin((0..3).map(get_portfolio).collect()),
    }
}

fn measure_execution(
    service: &MarginService,
    generator: &StateGenerator,
    portfolios: &[Object],
    request_count: u32,
) {
    let market = generator.generate_object(MARKET_OBJECT).expect("the market data exists");
    let (mut cpu_time, mut planned_time) = (Duration::ZERO, Duration::ZERO);
    let mut statuses = Vec::new();
    for nonce in 0..u64::from(request_count) {
        let kind = choose_kind(nonce, portfolios.len() as u64);
        let (client, operation) = generator.generate_operation(kind, nonce);
        let payload = operation.encode_with_nonce(nonce);
        let plan = service.plan(&payload).expect("generated operations are valid");
        let views = plan.accesses.iter().map(|&access| {
            let object = match access.object {
                MARKET_OBJECT => Some(&market),
                object => portfolios.get(object.0 as usize),
            };
            ObjectView::new(access, object.cloned().unwrap_or_default())
        });
        let mut views: Vec<ObjectView> = views.collect();
        let caller = Caller { client, roles: ROLE_FIRM | ROLE_CLEARING_HOUSE };
        let context = Context::new(Sequence(1), Timestamp(0), caller);
        let start = read_cpu_time();
        let reply = service.execute(&context, &payload, &mut views).expect("the request succeeds");
        cpu_time += read_cpu_time() - start;
        planned_time += Duration::from_micros(plan.cost_us.into());
        if let ReplyBody::BookTrade { status, .. } | ReplyBody::TransferPosition { status, .. } =
            Reply::decode(&reply).expect("the reply is valid").body
        {
            statuses.push(status);
        }
    }
    let applied_count = statuses.iter().filter(|&&status| status == Status::Applied).count();
    println!(
        "    mean CPU time {:.2?}, planned {:.2?}; {}% of trades and transfers applied",
        cpu_time / request_count,
        planned_time / request_count,
        applied_count * 100 / statuses.len()
    );
}
