//! Open-loop load in the shape of the benchmark's workloads, and the figures of a run.

use std::time::Duration;

use rand::Rng;
use selex_protocol::Tuning;
use selex_types::{Access, AccessMode, ClientId, ObjectId, RequestOptions, RequestPriority};

use crate::{Cluster, DiskSpeed, Hardware, Operation, Options, RequestHandle, SHARED_OBJECT};

/// Requests that arrive at random times, whether or not earlier ones are answered.
#[derive(Clone, Debug)]
pub struct Load {
    pub requests_per_second: u32,
    /// Below 1. Objects with low identifiers are the popular ones.
    pub zipf_exponent: f64,
    pub cost_us: std::ops::RangeInclusive<u32>,
    /// The shares of writes to one object, writes to two, and reads of a group. The other requests
    /// read one object. Each also reads [`SHARED_OBJECT`], which is written twice a second.
    pub write_share: f64,
    pub transfer_share: f64,
    pub group_read_share: f64,
    pub max_group_size: usize,
    /// Whether the writes of [`SHARED_OBJECT`] are evenly spaced, instead of random.
    pub has_periodic_shared_writes: bool,
    /// When a caller gives up. [`Duration::MAX`] never passes.
    pub timeout: Duration,
    pub priority: RequestPriority,
    /// The only sender, in place of all clients.
    pub client: Option<ClientId>,
}

impl Load {
    /// Returns the mix of `workloads/slice.toml`.
    pub fn new(requests_per_second: u32) -> Self {
        Self {
            requests_per_second,
            zipf_exponent: 0.6,
            cost_us: 2000..=6000,
            write_share: 0.33,
            transfer_share: 0.12,
            group_read_share: 0.03,
            max_group_size: 4,
            has_periodic_shared_writes: false,
            timeout: Duration::MAX,
            priority: RequestPriority::Normal,
            client: None,
        }
    }
}

impl Options {
    /// Returns ten replicas with two 8-core workers each, divided by `divisor` (1, 2, 4 or 8) in
    /// cores, objects, memory and bandwidth. They can execute 10,000 / `divisor` requests a second.
    pub fn create_slice(divisor: u16) -> Self {
        let divide = |value: u64| value / u64::from(divisor);
        Self {
            object_count: divide(250_000),
            mean_object_bytes: Some(200_000),
            bucket_count: 1024 / divisor,
            worker_count: 2,
            thread_count: 8 / divisor,
            cache_bytes: divide(8_000_000_000),
            client_weights: vec![1; 64],
            queue_length: 20_000,
            hardware: Hardware {
                disk: DiskSpeed::new(divide(400_000_000)),
                link_bytes_per_second: divide(1_000_000_000),
                one_way_delay: Duration::from_millis(1),
                cpu_bytes_per_second: 1_000_000_000,
                max_stall: Duration::from_millis(100),
                is_page_cache_warm: true,
            },
            ..Self::new(3)
        }
    }

    /// Returns the machines of journal/time-profile-of-release-0.5.md, for [`Cluster::share_hosts`], with
    /// one worker of four cores per replica. 2,000 requests/s of 2.3 ms load it as those were loaded.
    pub fn create_separate_machines() -> Self {
        let mut options = Self {
            object_count: 20_000,
            mean_object_bytes: Some(100_000),
            bucket_count: 64,
            worker_count: 1,
            thread_count: 4,
            ..Self::create_slice(1)
        };
        options.hardware.one_way_delay = Duration::from_micros(2500);
        // Their clients shared connections, so replies are direct.
        options.tuning = Tuning { shares_cores_with_worker: false, ..Tuning::default() };
        options
    }

    /// Returns ten replicas that share 30 cores. They can execute 1,875 requests a second.
    pub fn create_one_machine() -> Self {
        Self {
            object_count: 20_000,
            mean_object_bytes: Some(200_000),
            bucket_count: 128,
            thread_count: 3,
            cache_bytes: 384 << 20,
            client_weights: vec![1; 64],
            queue_length: 20_000,
            hardware: Hardware {
                disk: DiskSpeed::new(100_000_000),
                cpu_bytes_per_second: 1_000_000_000,
                ..Hardware::UNLIMITED
            },
            ..Self::new(3)
        }
    }
}

/// What happened during one call of [`Cluster::run_load`].
#[derive(Clone, Debug)]
pub struct LoadReport {
    /// Answers that were accepted during the call, also to requests of earlier calls.
    pub accepted_per_second: f64,
    /// The latency of each of those answers, in ascending order.
    pub latencies: Vec<Duration>,
    /// Requests whose calls had not ended at the end.
    pub unanswered_count: usize,
    pub executions_per_request: f64,
    pub fetched_bytes_per_request: f64,
    /// Means over the replicas.
    pub fetched_bytes_per_second: f64,
    pub read_bytes_per_second: f64,
    pub written_bytes_per_second: f64,
    /// The greatest age that the latest stable checkpoint reached.
    pub max_checkpoint_age: Duration,
}

impl LoadReport {
    /// Returns the latency that `percent` of the accepted answers did not exceed.
    pub fn get_latency(&self, percent: usize) -> Duration {
        let index = (self.latencies.len() * percent).div_ceil(100).saturating_sub(1);
        self.latencies.get(index).copied().unwrap_or(Duration::MAX)
    }
}

impl std::fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.latencies.is_empty() {
            return write!(formatter, "0/s, {} unanswered", self.unanswered_count);
        }
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.get_latency(percent).as_millis());
        write!(
            formatter,
            "{:.0}/s, p50 {p50} ms, p99 {p99} ms, max {max} ms, {} unanswered, {:.2} executions, \
             {:.0} KB fetched; MB/s per replica: {:.1} fetched, {:.1} read, {:.1} written; \
             checkpoint age {:.1} s",
            self.accepted_per_second,
            self.unanswered_count,
            self.executions_per_request,
            self.fetched_bytes_per_request / 1e3,
            self.fetched_bytes_per_second / 1e6,
            self.read_bytes_per_second / 1e6,
            self.written_bytes_per_second / 1e6,
            self.max_checkpoint_age.as_secs_f64(),
        )
    }
}

impl Cluster {
    /// Offers `load` for `duration`. It does not wait for the last answers.
    pub fn run_load(&mut self, load: &Load, duration: Duration) -> LoadReport {
        let (start, initial_usage) = (self.now(), self.usage);
        let (end, mut max_checkpoint_age) = (start + duration, Duration::ZERO);
        while self.now() < end {
            self.submit_load_request(load);
            let gap_s = -(1.0 - self.random.random::<f64>()).ln();
            let gap = Duration::from_secs_f64(gap_s / f64::from(load.requests_per_second));
            self.run_for(gap.min(end.duration_since(self.now())));
            let checkpoint_time = self.get_stable_snapshot().position().time.max(self.started_at);
            max_checkpoint_age = max_checkpoint_age.max(self.now().duration_since(checkpoint_time));
        }

        let submissions = self.get_submissions().iter();
        let mut latencies: Vec<Duration> = (submissions.clone())
            .filter_map(|submission| {
                submission.get_latency().filter(|&latency| submission.sent_at + latency > start)
            })
            .collect();
        latencies.sort_unstable();
        let replica_seconds = duration.as_secs_f64() * self.options.replica_count() as f64;
        let (usage, accepted_count) = (self.usage, latencies.len() as f64);
        let compute_rate = |bytes: u64, initial: u64| (bytes - initial) as f64 / replica_seconds;
        LoadReport {
            accepted_per_second: accepted_count / duration.as_secs_f64(),
            latencies,
            unanswered_count: submissions.filter(|sent| sent.result.is_none()).count(),
            executions_per_request: (usage.execution_count - initial_usage.execution_count) as f64
                / accepted_count,
            fetched_bytes_per_request: (usage.fetched_bytes - initial_usage.fetched_bytes) as f64
                / accepted_count,
            fetched_bytes_per_second: compute_rate(
                usage.fetched_bytes,
                initial_usage.fetched_bytes,
            ),
            read_bytes_per_second: compute_rate(usage.read_bytes, initial_usage.read_bytes),
            written_bytes_per_second: compute_rate(
                usage.written_bytes,
                initial_usage.written_bytes,
            ),
            max_checkpoint_age,
        }
    }

    /// Sends one request of `load`.
    pub fn submit_load_request(&mut self, load: &Load) -> RequestHandle {
        let client_count = self.options.client_weights.len() as u32;
        let client = load.client.unwrap_or(ClientId(self.random.random_range(0..client_count)));
        let operation = self.draw_load_operation(load);
        let options = RequestOptions { priority: load.priority, idempotency_key: None };
        let request = self.prepare_operation(client, operation, options);
        self.send_request(&request, load.timeout)
    }

    fn draw_load_operation(&mut self, load: &Load) -> Operation {
        let cost_us = self.random.random_range(load.cost_us.clone());
        let rate = load.requests_per_second.max(20);
        let is_shared_write = match load.has_periodic_shared_writes {
            true => self.get_submissions().len().is_multiple_of(rate as usize / 2),
            false => self.random.random_ratio(2, rate),
        };
        if is_shared_write {
            return Operation { cost_us, ..Operation::write(SHARED_OBJECT) };
        }
        let kind: f64 = self.random.random();
        let (mode, object_count) = if kind < load.write_share {
            (AccessMode::Write, 1)
        } else if kind < load.write_share + load.transfer_share {
            (AccessMode::Write, 2)
        } else if kind < load.write_share + load.transfer_share + load.group_read_share {
            (AccessMode::Read, self.random.random_range(2..=load.max_group_size))
        } else {
            (AccessMode::Read, 1)
        };
        let draw_object = |_| {
            let fraction = self.random.random::<f64>().powf(1.0 / (1.0 - load.zipf_exponent));
            ObjectId((fraction * self.options.object_count as f64) as u64)
        };
        let objects: std::collections::BTreeSet<_> = (0..object_count).map(draw_object).collect();
        let mut operation = Operation { cost_us, ..Operation::new(mode, objects) };
        operation.accesses.push(Access { object: SHARED_OBJECT, mode: AccessMode::Read });
        operation
    }
}
