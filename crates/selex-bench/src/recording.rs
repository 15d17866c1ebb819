//! Everything that a run measures. The report is a function of these values alone.
//!
//! All times are microseconds since the start of the run.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use selex_config::ProcessId;
use selex_types::{ReplicaId, ReplicaStatus, RequestId, Sequence};

use crate::capacity::Capacity;
use crate::workload::Fault;

pub const MICROSECONDS_PER_S: u64 = 1_000_000;

pub fn convert_to_us(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

pub fn convert_to_s(microseconds: u64) -> f64 {
    microseconds as f64 / 1e6
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Recording {
    pub phases: Vec<Interval>,
    pub requests: Vec<RequestSample>,
    /// In order of time. A replica that does not answer has no sample.
    pub statuses: Vec<StatusSample>,
    pub resources: Vec<ResourceSample>,
    pub generator_samples: Vec<GeneratorSample>,
    /// The clients with their own connection to each replica. It is 1 if all share them.
    pub connected_client_count: u64,
    /// Requests whose reply the client had to poll for.
    pub polled_count: u64,
    /// Replies that contradicted the accepted one.
    pub wrong_answer_count: u64,
    /// Each scheduled fault, and whether it was injected rather than left to the operator.
    pub faults: Vec<(Fault, bool)>,
    pub capacity: Option<Capacity>,
    /// The highest sequence number that was accepted.
    pub last_sequence: Sequence,
    /// The accepted requests that took a sequence number.
    pub ordered_count: u64,
    /// The failed requests that were signed, and so may have taken effect.
    pub failed_ids: Vec<RequestId>,
    /// Failures that are not wrong answers, such as a process that exited by itself.
    pub errors: Vec<String>,
}

impl Recording {
    /// Adds what another generator of the same run recorded. Only the first observes the replicas.
    pub fn add_requests_of(&mut self, other: Self) {
        self.requests.extend(other.requests);
        self.failed_ids.extend(other.failed_ids);
        self.errors.extend(other.errors);
        self.generator_samples.extend(other.generator_samples);
        self.connected_client_count += other.connected_client_count;
        self.ordered_count += other.ordered_count;
        self.polled_count += other.polled_count;
        self.wrong_answer_count += other.wrong_answer_count;
        self.last_sequence = self.last_sequence.max(other.last_sequence);
    }
}

/// The half-open range from `start_us` to `end_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

impl Interval {
    pub fn contains(self, time_us: u64) -> bool {
        (self.start_us..self.end_us).contains(&time_us)
    }

    pub fn get_duration_s(self) -> f64 {
        convert_to_s(self.end_us.saturating_sub(self.start_us))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestKind {
    /// An operation of the phase's mix. Only these count as throughput.
    Mix,
    SharedUpdate,
    /// A request that was sent again after it was accepted.
    Duplicate,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RequestSample {
    pub kind: RequestKind,
    pub scheduled_us: u64,
    /// How late the generator sent the request. This is part of `wait_us`.
    pub send_delay_us: u32,
    /// From the scheduled send time until acceptance or failure, or until the run gave up.
    pub wait_us: u32,
    /// From the first reply until the acceptance. This is part of `wait_us`.
    pub quorum_wait_us: u32,
    pub state: RequestState,
    pub was_refused: bool,
    pub names_hot_object: bool,
    /// It has failed only because its reply arrived after its timeout.
    pub has_late_reply: bool,
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestState {
    Accepted,
    /// It had a timeout, and was refused, expired, or had no accepted reply within it.
    Failed,
    Unanswered,
}

impl RequestSample {
    pub fn is_accepted(&self) -> bool {
        self.state == RequestState::Accepted
    }

    /// Returns the time from the actual send time until the acceptance.
    pub fn get_last_reply_us(&self) -> u32 {
        self.wait_us.saturating_sub(self.send_delay_us)
    }

    pub fn get_first_reply_us(&self) -> u32 {
        self.get_last_reply_us().saturating_sub(self.quorum_wait_us)
    }

    pub fn get_end_us(&self) -> u64 {
        self.scheduled_us + u64::from(self.wait_us)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StatusSample {
    pub time_us: u64,
    pub status: ReplicaStatus,
}

/// What the operating system reports about the processes of one running replica.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ResourceSample {
    pub time_us: u64,
    /// The time since the previous sample.
    pub period_us: u64,
    pub replica: ReplicaId,
    pub rss_bytes: u64,
    pub disk_bytes: u64,
    /// CPU time since the previous sample. That of an embedded worker is the coordinator's.
    pub coordinator_cpu_us: u64,
    pub worker_cpu_us: u64,
    /// CPU time since the previous sample, by thread name without its index. For a replica that
    /// something else runs, it is by the role of the process instead.
    pub cpu_us_by_thread: BTreeMap<String, u64>,
}

impl ResourceSample {
    pub fn add_cpu_time(&mut self, process: ProcessId, thread_name: &str, cpu_us: u64) {
        *self.cpu_us_by_thread.entry(thread_name.into()).or_default() += cpu_us;
        match process.worker {
            Some(_) => self.worker_cpu_us += cpu_us,
            None => self.coordinator_cpu_us += cpu_us,
        }
    }
}

/// What the operating system reports about one load generator, for the `period_us` until `time_us`.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct GeneratorSample {
    pub time_us: u64,
    pub period_us: u64,
    pub cpu_us: u64,
    /// How long the hypervisor withheld the cores of the generator's machine, summed over all.
    pub stolen_us: u64,
}
