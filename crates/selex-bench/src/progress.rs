//! What a run tells its user while it goes on.

use std::fmt::{Display, Formatter};

use selex_types::ReplicaId;

use crate::recording::{Interval, MICROSECONDS_PER_S, Recording};
use crate::report::{PhaseReport, Waits};
use crate::workload::Fault;

pub type ProgressHandler<'a> = &'a (dyn Fn(Progress) + Sync);

#[derive(Clone, Debug)]
pub enum Progress {
    /// A step of the run has begun.
    Stage(String),
    /// A second of the run has ended.
    Second(SecondProgress),
    /// A probe of the capacity search has ended.
    Probe(PhaseReport),
    /// Something failed, and the run continues.
    Error(String),
}

#[derive(Clone, Debug)]
pub struct SecondProgress {
    pub elapsed_s: u64,
    accepted_count: usize,
    p50_ms: f64,
    p99_ms: f64,
    outstanding_count: u64,
    faults: Vec<Fault>,
    demoted: Vec<ReplicaId>,
}

impl SecondProgress {
    /// Describes the requests that were accepted in the second before `elapsed_s`.
    pub(crate) fn compute(
        recording: &Recording,
        elapsed_s: u64,
        outstanding_count: u64,
        faults: Vec<Fault>,
    ) -> Self {
        let end_us = elapsed_s * MICROSECONDS_PER_S;
        let second = Interval { start_us: end_us - MICROSECONDS_PER_S, end_us };
        // Samples are appended as their requests end.
        let recent = recording.requests.iter().rev();
        let recent = recent.take_while(|sample| sample.get_end_us() >= second.start_us);
        let accepted = recent.filter(|s| s.is_accepted() && second.contains(s.get_end_us()));
        let waits = Waits::from_requests(accepted.clone());
        let statuses = recording.statuses.iter().rev();
        let statuses = statuses.take_while(|sample| sample.time_us >= second.start_us);
        let newest =
            statuses.map(|sample| &sample.status).max_by_key(|status| status.applied_height);
        Self {
            elapsed_s,
            accepted_count: accepted.count(),
            p50_ms: waits.get_quantile_ms(0.5),
            p99_ms: waits.get_quantile_ms(0.99),
            outstanding_count,
            faults,
            demoted: newest
                .iter()
                .flat_map(|status| &status.demoted)
                .map(|entry| entry.0)
                .collect(),
        }
    }
}

impl Display for Progress {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Stage(text) => write!(formatter, "{text}"),
            Self::Second(second) => write!(formatter, "{second}"),
            Self::Probe(report) => write!(formatter, "probe {report}"),
            Self::Error(text) => write!(formatter, "error: {text}"),
        }
    }
}

impl Display for SecondProgress {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        let Self { elapsed_s, accepted_count, p50_ms, p99_ms, outstanding_count, .. } = self;
        write!(
            formatter,
            "{elapsed_s:4} s {accepted_count:6} accepted  p50 {p50_ms:6.1} ms  p99 {p99_ms:6.1} ms \
             {outstanding_count:5} waiting"
        )?;
        self.faults.iter().try_for_each(|fault| write!(formatter, "  [{fault}]"))?;
        self.demoted.iter().try_for_each(|replica| write!(formatter, "  {replica} demoted"))
    }
}
