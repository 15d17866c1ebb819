//! Bandwidth, queues and CPU time: what makes one request's work delay another's.
//!
//! Each worker has one disk and one network interface, and each coordinator one interface. All are
//! first-in, first-out queues. The coordinators' CPU time and disks are not limited.

use std::time::Duration;

use selex_types::limits::PAGE_BYTES;
use selex_types::{ChangedPage, FetchMessage, ObjectDelta, Timestamp, WorkerAddress};

/// The bytes of a message besides its pages or page digests.
const MESSAGE_OVERHEAD_BYTES: u64 = 100;
const STALL_PERIOD_US: u64 = 5_000_000;

/// The speed of one worker's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpeed {
    /// The device's bandwidth, which reads and writes share.
    pub bytes_per_second: u64,
    /// A further limit on writes, which does not delay reads.
    pub write_bytes_per_second: u64,
    /// Added to each sync.
    pub sync_delay: Duration,
}

impl DiskSpeed {
    pub const UNLIMITED: Self = Self::new(u64::MAX);
    /// The benchmark's `slow_disk` fault.
    pub const SLOW_WRITES: Self = Self {
        write_bytes_per_second: 5_000_000,
        sync_delay: Duration::from_millis(200),
        ..Self::new(500_000_000)
    };

    pub const fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, write_bytes_per_second: u64::MAX, sync_delay: Duration::ZERO }
    }
}

/// The machines of a cluster.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The disk of each worker, unless [`crate::Cluster::set_disk_speed`] overrides it.
    pub disk: DiskSpeed,
    /// The bandwidth of each network interface, in each direction.
    pub link_bytes_per_second: u64,
    /// Half of the least round trip.
    pub one_way_delay: Duration,
    /// The bytes that one core loads, sends or receives per second, hashing included.
    pub cpu_bytes_per_second: u64,
    /// Each worker's traffic stops for between 40% and all of this every 5 s, at its own times.
    pub max_stall: Duration,
    /// Whether the initial objects start in the page cache, which holds everything once it is read.
    pub is_page_cache_warm: bool,
}

impl Hardware {
    pub const UNLIMITED: Self = Self {
        disk: DiskSpeed::UNLIMITED,
        link_bytes_per_second: u64::MAX,
        one_way_delay: Duration::ZERO,
        cpu_bytes_per_second: u64::MAX,
        max_stall: Duration::ZERO,
        is_page_cache_warm: true,
    };

    /// Returns the first time from `time` on at which the traffic of `worker` is not stalled.
    pub(crate) fn skip_stall(&self, worker: WorkerAddress, time: Timestamp) -> Timestamp {
        if self.max_stall.is_zero() {
            return time;
        }
        let index = worker.replica.index() as u64 * 256 + u64::from(worker.worker.0);
        let shifted_us = time.0 + scramble(index) % STALL_PERIOD_US;
        let percent = 40 + scramble(shifted_us / STALL_PERIOD_US + index) % 61;
        let stall_us = self.max_stall.as_micros() as u64 * percent / 100;
        time + Duration::from_micros(stall_us.saturating_sub(shifted_us % STALL_PERIOD_US))
    }
}

fn scramble(value: u64) -> u64 {
    value.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32
}

/// Totals since the cluster started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub execution_count: u64,
    /// Between coordinators, without those of the agreement, and between workers.
    pub message_count: u64,
    pub fetched_bytes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

/// A resource that does one piece of work at a time, in order of arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WorkQueue {
    idle_at: Timestamp,
}

impl WorkQueue {
    /// Queues work of `duration` that arrives at `arrival`, and returns when it finishes.
    pub fn enqueue_work(&mut self, arrival: Timestamp, duration: Duration) -> Timestamp {
        if duration.is_zero() {
            return arrival;
        }
        self.idle_at = arrival.max(self.idle_at) + duration;
        self.idle_at
    }

    /// Returns the time from `now` until the queued work has finished.
    pub fn get_delay(&self, now: Timestamp) -> Duration {
        self.idle_at.max(now).duration_since(now)
    }
}

pub(crate) fn compute_transfer_time(byte_count: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / bytes_per_second)
}

/// Every page counts as full, so that a write to a short last page costs as much as any other.
pub(crate) fn get_page_bytes(page_count: usize) -> u64 {
    (page_count * PAGE_BYTES) as u64
}

pub(crate) fn get_message_bytes(message: &FetchMessage) -> u64 {
    MESSAGE_OVERHEAD_BYTES
        + match message {
            FetchMessage::Request { base, .. } | FetchMessage::RequestWithDigest { base, .. } => {
                size_of_val(&base[..]) as u64
            }
            FetchMessage::Busy { .. } => 0,
            FetchMessage::Response { delta, .. } => {
                let get_bytes = |page: &ChangedPage| match page {
                    ChangedPage::Whole(_) | ChangedPage::Trimmed(_) => get_page_bytes(1),
                    ChangedPage::Appended { suffix, .. } => suffix.len() as u64,
                };
                delta.iter().flat_map(ObjectDelta::iter_changed_pages).map(get_bytes).sum()
            }
        }
}
