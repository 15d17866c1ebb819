//! Runs one host's watchers for `benchmarks/interference.py`. They follow their changes, pause, and
//! resume together. It prints one JSON line per watcher.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use clap::Parser;
use selex_client::{ChangeFeed, Client, ClientOptions, WatchError};
use selex_margin::get_firm_client;
use selex_types::Sequence;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

/// A watcher has caught up once the oldest request that it lacks was certified at most this long ago.
const MAX_LAG: Duration = Duration::from_secs(2);
/// As in `selex watch`.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

static ARGUMENTS: LazyLock<Arguments> = LazyLock::new(Arguments::parse);
/// The last certified request over time.
static CERTIFIED_SAMPLES: Mutex<Vec<(Sequence, Instant)>> = Mutex::new(Vec::new());

/// Times count from the program's start.
#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    /// The loopback address from which to connect.
    #[arg(long)]
    source_address: Ipv4Addr,
    #[arg(long)]
    first_firm: u32,
    #[arg(long)]
    firm_count: u32,
    /// The watchers pause at evenly spaced times from the first to the last.
    #[arg(long)]
    first_pause_s: f64,
    #[arg(long)]
    last_pause_s: f64,
    #[arg(long)]
    resume_s: f64,
    #[arg(long)]
    end_s: f64,
}

/// Replaces libc's `connect` to bind `source_address` first. Each process thus stands for another
/// host, as firms have their own. A replica accepts 1,024 connections per host.
///
/// # Safety
/// The arguments must be valid for connect(2).
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: i32, address: *const libc::sockaddr, length: u32) -> i32 {
    let source = libc::sockaddr_in {
        sin_family: libc::AF_INET as u16,
        sin_port: 0,
        sin_addr: libc::in_addr { s_addr: ARGUMENTS.source_address.to_bits().to_be() },
        sin_zero: [0; 8],
    };
    // SAFETY: `source` outlives the call that reads it, and the caller vouches for the rest.
    unsafe {
        match libc::bind(socket, (&raw const source).cast(), size_of_val(&source) as u32) {
            0 => libc::syscall(libc::SYS_connect, socket, address, length) as i32,
            error => error,
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let (start, Arguments { cluster, first_firm, firm_count, .. }) = (Instant::now(), &*ARGUMENTS);
    let client = Client::open(cluster, ClientOptions::default())?;
    let connect_feed = |index| -> anyhow::Result<ChangeFeed> {
        let path =
            cluster.join(format!("clients/firm-{}.key", get_firm_client(first_firm + index)));
        Ok(ChangeFeed::connect(&client, &client.load_identity(&path)?))
    };
    let sampler = connect_feed(0)?;
    tokio::spawn(async move {
        loop {
            if let Ok(sequence) = sampler.fetch_position(RETRY_TIMEOUT).await {
                CERTIFIED_SAMPLES.lock().unwrap().push((sequence, Instant::now()));
            }
            sleep(Duration::from_millis(200)).await;
        }
    });
    let mut watchers = Vec::new();
    for index in 0..*firm_count {
        watchers.push(tokio::spawn(run_watcher(connect_feed(index)?, index, start)));
        sleep(Duration::from_millis(5)).await;
    }
    for watcher in watchers {
        println!("{}", watcher.await??);
    }
    Ok(())
}

fn compute_lag(position: Sequence) -> Duration {
    let samples = CERTIFIED_SAMPLES.lock().unwrap();
    let first_missing = samples.iter().find(|(sequence, _)| *sequence > position);
    first_missing.map_or(Duration::ZERO, |(_, certified_at)| certified_at.elapsed())
}

async fn run_watcher(feed: ChangeFeed, index: u32, start: Instant) -> anyhow::Result<Value> {
    let Arguments { firm_count, first_pause_s, last_pause_s, resume_s, end_s, .. } = *ARGUMENTS;
    let share = f64::from(index) / f64::from(firm_count);
    let [pause_at, resume_at, end] =
        [first_pause_s + share * (last_pause_s - first_pause_s), resume_s, end_s]
            .map(|time_s| start + Duration::from_secs_f64(time_s));
    let mut position = feed.fetch_position(RETRY_TIMEOUT).await?;
    let (mut timeout, mut change_count, mut catch_up_s) = (FETCH_TIMEOUT, 0, None);
    while Instant::now() < end {
        if Instant::now() >= pause_at {
            sleep_until(resume_at).await;
        }
        let batch = match feed.fetch_changes(position, timeout.min(end - Instant::now())).await {
            Err(WatchError::Timeout(_)) => {
                timeout = RETRY_TIMEOUT;
                continue;
            }
            result => result?,
        };
        (position, timeout) = (batch.through, FETCH_TIMEOUT);
        change_count += batch.changes.len();
        if Instant::now() > resume_at && compute_lag(position) <= MAX_LAG {
            catch_up_s.get_or_insert(resume_at.elapsed().as_secs_f64());
        }
    }
    Ok(json!({
        "change_count": change_count,
        "catch_up_s": catch_up_s,
        "final_lag_s": compute_lag(position).as_secs_f64(),
    }))
}
