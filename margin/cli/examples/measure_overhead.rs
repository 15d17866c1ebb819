//! Compares direct calls with calls through a running gateway, on the sample state of `selex init`.
//!
//! Usage: `measure_overhead CLUSTER_DIRECTORY GATEWAY_ADDRESS`. The gateway serves `clearing-house-0`.
//!
//! For latency, all routes are used at the same time and at random moments, so that they see the
//! same blocks. For throughput, each route runs alone in a closed loop.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use selex_client::{Client, ClientOptions, Identity};
use selex_margin::Operation;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const LATENCY_DURATION: Duration = Duration::from_secs(15);
const THROUGHPUT_DURATION: Duration = Duration::from_secs(3);
const ROUTES: [Route; 3] = [Route::Direct, Route::Gateway, Route::GatewayWithKey];
const CONCURRENT_CALL_COUNT: usize = 500;
const BATCH_LENGTH: usize = 200;
const CONCURRENT_BATCH_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Direct,
    Gateway,
    GatewayWithKey,
    GatewayBatch,
}

struct Target {
    client: Client,
    identity: Identity,
    address: String,
    token: String,
}

impl Target {
    /// Returns the latency of each call of `caller_count` callers.
    async fn run_callers(
        &self,
        route: Route,
        caller_count: usize,
        is_paced: bool,
    ) -> anyhow::Result<Vec<Duration>> {
        let callers = (0..caller_count).map(|_| self.repeat_calls(route, is_paced));
        Ok(futures::future::try_join_all(callers).await?.concat())
    }

    async fn repeat_calls(&self, route: Route, is_paced: bool) -> anyhow::Result<Vec<Duration>> {
        let mut socket = TcpStream::connect(&self.address).await?;
        let end = Instant::now() + if is_paced { LATENCY_DURATION } else { THROUGHPUT_DURATION };
        let mut latencies = Vec::new();
        while Instant::now() < end {
            if is_paced {
                tokio::time::sleep(Duration::from_millis(rand::random_range(0..100))).await;
            }
            let operation = create_operation();
            let start = Instant::now();
            match route {
                Route::Direct => drop(self.client.call(&self.identity, operation.encode()).await?),
                Route::GatewayBatch => post_batch(&mut socket, &self.token).await?,
                _ => {
                    let (body, has_key) = (json!(operation), route == Route::GatewayWithKey);
                    post_json(&mut socket, &self.token, "/v1/call", &body, has_key).await?;
                }
            }
            latencies.push(start.elapsed());
        }
        Ok(latencies)
    }
}

fn create_operation() -> Operation {
    Operation::GetMargin { portfolio: rand::random_range(0..100u64).into() }
}

async fn post_batch(socket: &mut TcpStream, token: &str) -> anyhow::Result<()> {
    let calls = Vec::from_iter((0..BATCH_LENGTH).map(|_| json!({"request": create_operation()})));
    let response = post_json(socket, token, "/v1/batch", &json!({"calls": calls}), false).await?;
    ensure!(response.matches(r#"{"status":200,"#).count() == BATCH_LENGTH, "{response}");
    Ok(())
}

async fn post_json(
    socket: &mut TcpStream,
    token: &str,
    path: &str,
    body: &Value,
    has_key: bool,
) -> anyhow::Result<String> {
    let body = body.to_string();
    let key_header = if has_key { "Idempotency-Key" } else { "Unused-Key" };
    let request = format!(
        "POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n\
         Authorization: Bearer {token}\r\n{key_header}: {}\r\nContent-Length: {}\r\n\r\n{body}",
        rand::random::<u128>(),
        body.len()
    );
    socket.write_all(request.as_bytes()).await?;
    let mut response = Vec::with_capacity(1024);
    let ending: &[u8] = if path == "/v1/batch" { b"}}]}" } else { b"}" };
    while !response.ends_with(ending) {
        ensure!(socket.read_buf(&mut response).await? > 0, "the gateway closed the connection");
    }
    let response = String::from_utf8(response)?;
    ensure!(response.starts_with("HTTP/1.1 200"), "{response}");
    Ok(response)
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
    let token = std::fs::read_to_string(directory.join("clients/clearing-house-0.token"))?;
    let target = Target { client, identity, address: get_argument(2)?, token: token.trim().into() };
    let runs = ROUTES.map(|route| target.run_callers(route, 20, true));
    for (route, latencies) in ROUTES.iter().zip(futures::future::try_join_all(runs).await?) {
        println!("{route:?}: {} calls, p50 {:.2?}", latencies.len(), get_median(latencies));
    }
    for route in ROUTES.into_iter().chain([Route::GatewayBatch]) {
        let (caller_count, length) = match route {
            Route::GatewayBatch => (CONCURRENT_BATCH_COUNT, BATCH_LENGTH),
            _ => (CONCURRENT_CALL_COUNT, 1),
        };
        let start = Instant::now();
        let call_count = length * target.run_callers(route, caller_count, false).await?.len();
        println!("{route:?}: {:.0} requests/s", call_count as f64 / start.elapsed().as_secs_f64());
    }
    println!("{:?}", target.client.get_statistics());
    Ok(())
}
