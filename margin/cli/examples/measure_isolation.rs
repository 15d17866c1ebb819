//! Measures what one client that sends as much as it can does to the other firms' latency.
//!
//! ```sh
//! selex init --cluster isolation --workload workloads/isolation.toml && selex up --cluster isolation &
//! cargo run --release -p selex --example measure_isolation -- isolation
//! ```

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use futures::future::join_all;
use selex_client::{CallError, Client, ClientOptions, Identity, Rejection};
use selex_margin::{Name, Operation, PriceUpdate, get_firm_client};
use selex_types::{RequestOptions, RequestPriority};
use tokio::time::{Instant, sleep_until, timeout_at};

/// As in `workloads/isolation.toml`. Firm `index` owns the portfolios `index + k * FIRM_COUNT`.
const FIRM_COUNT: u64 = 20;
const OWNED_PORTFOLIO_COUNT: u64 = 16;
const PRICE_COUNT: u64 = 5000;

#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    /// The other firms' requests per second.
    #[arg(long, default_value_t = 400)]
    rate: u32,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    /// Runs only the cases whose names contain this text.
    #[arg(long, default_value = "")]
    filter: String,
}

/// Callers that each repeat one payload.
struct Case {
    name: &'static str,
    key_name: &'static str,
    payload: Bytes,
    caller_count: usize,
    /// The least time between the starts of one caller's calls.
    interval: Duration,
    priority: RequestPriority,
}

fn list_cases() -> Vec<Case> {
    let portfolios = (0..OWNED_PORTFOLIO_COUNT).map(|index| Name::from(index * FIRM_COUNT));
    let group = Operation::GetGroupMargin { portfolios: portfolios.collect() }.encode();
    let listing = Operation::GetPositions { portfolio: 0.into(), offset: 0, limit: 2000 }.encode();
    let prices = (0..PRICE_COUNT)
        .map(|instrument| PriceUpdate { instrument: instrument.into(), price: 10_000.into() });
    let update = Operation::UpdatePrices { prices: prices.collect(), confirm: true }.encode();
    let create_case = |name, payload: &Bytes, caller_count| Case {
        name,
        key_name: "firm-100",
        payload: payload.clone(),
        caller_count,
        interval: Duration::ZERO,
        priority: RequestPriority::Normal,
    };
    vec![
        create_case("alone", &group, 0),
        create_case("group reads", &group, 100),
        create_case("group reads", &group, 2000),
        Case { key_name: "clearing-house-2", ..create_case("high weight", &group, 2000) },
        Case { priority: RequestPriority::Low, ..create_case("low priority", &group, 2000) },
        create_case("listings", &listing, 30),
        create_case("listings", &listing, 100),
        create_case("forbidden updates", &update, 1000),
        Case {
            key_name: "prices",
            interval: Duration::from_millis(100),
            ..create_case("100 updates/s", &update, 10)
        },
        create_case("alone again", &group, 0),
    ]
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let open_client = || Client::open(&arguments.cluster, ClientOptions::default());
    let client = open_client()?;
    let load_firm = |index| {
        let name = format!("firm-{}", get_firm_client(index as u32));
        load_identity(&client, &arguments.cluster, &name)
    };
    let firms = (1..FIRM_COUNT).map(load_firm).collect::<anyhow::Result<Vec<_>>>()?;
    let duration = Duration::from_secs(arguments.duration_s);
    measure_latencies(&client, &firms, arguments.rate, duration).await?;
    for case in list_cases().iter().filter(|case| case.name.contains(&arguments.filter)) {
        let greedy_client = open_client()?;
        let identity = load_identity(&greedy_client, &arguments.cluster, case.key_name)?;
        let end = Instant::now() + duration;
        let callers = (0..case.caller_count).map(|_| {
            let call = repeat_call(greedy_client.clone(), identity.clone(), case, end);
            tokio::spawn(call)
        });
        let callers: Vec<_> = callers.collect();
        let latencies = measure_latencies(&client, &firms, arguments.rate, duration).await?;
        let answer_count = join_all(callers).await.into_iter().sum::<Result<u64, _>>()?;
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!(
            "{:<18}{:>5} callers {:>6}/s; others: p50 {p50:.1?}, p99 {p99:.1?}",
            case.name,
            case.caller_count,
            answer_count / arguments.duration_s
        );
        // The requests that the callers left behind are ordered within their attempts' lifetime.
        let request = identity.prepare_request_with(
            Operation::GetMarket {}.encode(),
            RequestOptions { priority: RequestPriority::Low, idempotency_key: None },
        );
        greedy_client.send_request(&request, Duration::MAX).await?;
    }
    Ok(())
}

fn load_identity(client: &Client, cluster: &Path, name: &str) -> anyhow::Result<Identity> {
    Ok(client.load_identity(&cluster.join("clients").join(format!("{name}.key")))?)
}

/// Returns how many calls were ordered before `end`.
fn repeat_call(
    client: Client,
    identity: Identity,
    case: &Case,
    end: Instant,
) -> impl Future<Output = u64> + use<> {
    let (payload, interval) = (case.payload.clone(), case.interval);
    let options = RequestOptions { priority: case.priority, idempotency_key: None };
    async move {
        let (mut answer_count, mut next_call_at) = (0, Instant::now());
        while next_call_at < end {
            next_call_at = Instant::now() + interval;
            let result = timeout_at(end, client.call_with(&identity, payload.clone(), options));
            if let Ok(Ok(_) | Err(CallError::Rejected(Rejection::Failed { .. }))) = result.await {
                answer_count += 1;
            }
            sleep_until(next_call_at).await;
        }
        answer_count
    }
}

/// Reads the firms' margins at `rate`, in an open loop. Returns the sorted latencies.
async fn measure_latencies(
    client: &Client,
    firms: &[Identity],
    rate: u32,
    duration: Duration,
) -> anyhow::Result<Vec<Duration>> {
    let (start, mut calls) = (Instant::now(), Vec::new());
    for index in 0..duration.as_secs() * u64::from(rate) {
        sleep_until(start + Duration::from_secs(index) / rate).await;
        let (round, firm) = (index / firms.len() as u64, index % firms.len() as u64);
        let portfolio = (firm + 1 + round % OWNED_PORTFOLIO_COUNT * FIRM_COUNT).into();
        let (client, identity) = (client.clone(), firms[firm as usize].clone());
        calls.push(tokio::spawn(async move {
            let sent_at = Instant::now();
            let result = client.call(&identity, Operation::GetMargin { portfolio }.encode()).await;
            result.map(|_| sent_at.elapsed())
        }));
    }
    let mut latencies = Vec::new();
    for call in calls {
        latencies.push(call.await??);
    }
    latencies.sort_unstable();
    Ok(latencies)
}
