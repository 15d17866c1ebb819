//! Compares direct calls with calls through a running gateway, on the sample state of `selex init`.
//!
//! Usage: `measure_overhead CLUSTER_DIRECTORY GATEWAY_ADDRESS`
//!
//! Latency is measured with an invalid request, which replicas answer without ordering it. It takes
//! the whole path but agreement, whose pacing would hide the difference.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use selex_client::{Client, ClientOptions, Identity};
use selex_margin::Operation;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const DURATION: Duration = Duration::from_secs(2);
const CONCURRENT_CALL_COUNT: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Direct,
    Gateway,
    GatewayWithKey,
}

struct Target {
    client: Client,
    identity: Identity,
    address: String,
}

impl Target {
    /// Calls in a closed loop, and returns each call's latency.
    async fn repeat_calls(&self, route: Route, is_valid: bool) -> anyhow::Result<Vec<Duration>> {
        let mut socket = TcpStream::connect(&self.address).await?;
        let (end, mut latencies) = (Instant::now() + DURATION, Vec::new());
        while Instant::now() < end {
            let operation = match is_valid {
                true => Operation::GetMargin { portfolio: rand::random_range(0..100) },
                false => Operation::GetGroupMargin { portfolios: Vec::new() },
            };
            let start = Instant::now();
            let is_accepted = match route {
                Route::Direct => self.client.call(&self.identity, operation.encode()).await.is_ok(),
                _ => {
                    post_operation(&mut socket, &operation, route == Route::GatewayWithKey).await?
                }
            };
            ensure!(is_accepted == is_valid, "unexpected outcome of {operation:?}");
            latencies.push(start.elapsed());
        }
        Ok(latencies)
    }
}

async fn post_operation(
    socket: &mut TcpStream,
    operation: &Operation,
    has_key: bool,
) -> anyhow::Result<bool> {
    let body = serde_json::to_string(operation)?;
    let key_header = if has_key { "Idempotency-Key" } else { "Unused-Key" };
    let request = format!(
        "POST /v1/call HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n\
         {key_header}: {}\r\nContent-Length: {}\r\n\r\n{body}",
        rand::random::<u128>(),
        body.len()
    );
    socket.write_all(request.as_bytes()).await?;
    let mut response = Vec::with_capacity(1024);
    while !response.ends_with(b"}") {
        ensure!(socket.read_buf(&mut response).await? > 0, "the gateway closed the connection");
    }
    Ok(response.starts_with(b"HTTP/1.1 200"))
}

fn get_median(mut latencies: Vec<Duration>) -> Duration {
    latencies.sort_unstable();
    latencies[latencies.len() / 2]
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let get_argument = |index| std::env::args().nth(index).context("expected two arguments");
    let directory = PathBuf::from(get_argument(1)?);
    let client = Client::open(&directory, ClientOptions::default())?;
    let identity = client.load_identity(&directory.join("clients/clearing-house-1.key"))?;
    let target = Target { client, identity, address: get_argument(2)? };
    for route in [Route::Direct, Route::Gateway, Route::GatewayWithKey] {
        let unordered_p50 = get_median(target.repeat_calls(route, false).await?);
        let callers = (0..CONCURRENT_CALL_COUNT).map(|_| target.repeat_calls(route, true));
        let start = Instant::now();
        let latencies = futures::future::try_join_all(callers).await?.concat();
        let rate = latencies.len() as f64 / start.elapsed().as_secs_f64();
        let p50 = get_median(latencies);
        println!(
            "{route:?}: unordered p50 {unordered_p50:.0?}; {rate:.0} requests/s at p50 {p50:.1?}"
        );
    }
    println!("{:?}", target.client.get_statistics());
    Ok(())
}
