//! The faults of a workload: listed ones, and ones drawn from its seed.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use selex_config::ProcessId;
use selex_types::{ReplicaId, WorkerId};
use serde::{Deserialize, Serialize};

use super::validation::Section;
use super::{Workload, WorkloadError};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: InjectedFault,
    pub replicas: Vec<ReplicaId>,
    /// If there are any, the fault affects only these separate workers of each replica.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub workers: Vec<WorkerId>,
    pub at_s: f64,
    pub duration_s: f64,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum InjectedFault {
    Pause,
    Kill,
    Wipe,
    Rollback,
    Partition,
    Slow,
    WrongResult,
    WrongObject,
    Withhold,
    Equivocate,
    SlowDisk,
    Stall,
    WrongReply,
    SlowRelay,
}

/// One fault in every period, on 1 to f replicas. Kinds are drawn without replacement, and wipes
/// are added until they reach every replica.
#[derive(
    Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    pub period_s: f64,
    pub duration_s: f64,
}

impl Fault {
    pub fn get_end_s(&self) -> f64 {
        self.at_s + self.duration_s
    }

    pub(crate) fn affects_process(&self, process: ProcessId) -> bool {
        let is_named = |&worker: &WorkerId| ProcessId::worker(process.replica, worker) == process;
        self.replicas.contains(&process.replica)
            && (self.workers.is_empty() || self.workers.iter().any(is_named))
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let replicas = Vec::from_iter(self.replicas.iter().map(ToString::to_string));
        write!(formatter, "{} of ", self.kind)?;
        if !self.workers.is_empty() {
            let workers = Vec::from_iter(self.workers.iter().map(ToString::to_string));
            write!(formatter, "worker {} of ", workers.join(","))?;
        }
        write!(formatter, "replica {}", replicas.join(","))
    }
}

impl InjectedFault {
    pub const ALL: [Self; 14] = [
        Self::Pause,
        Self::Kill,
        Self::Wipe,
        Self::Rollback,
        Self::Partition,
        Self::Slow,
        Self::WrongResult,
        Self::WrongObject,
        Self::Withhold,
        Self::Equivocate,
        Self::SlowDisk,
        Self::Stall,
        Self::WrongReply,
        Self::SlowRelay,
    ];
}

impl std::fmt::Display for InjectedFault {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl Workload {
    /// Returns the listed faults, then the random ones, for a cluster of `replica_count`.
    pub fn list_faults(&self, replica_count: usize) -> Result<Vec<Fault>, WorkloadError> {
        for (index, fault) in self.faults.iter().enumerate() {
            let highest = fault.replicas.iter().map(|replica| replica.index()).max().unwrap_or(0);
            let expected = format!("replicas below {replica_count}, the size of the cluster");
            let section = Section(format!("fault.{index}"));
            section.check_value(highest < replica_count, "replicas", highest, expected)?;
        }
        let mut faults = self.faults.clone();
        if let Some(random) = self.random_faults {
            faults.extend(random.draw_faults(self.seed, self.get_duration_s(), replica_count));
        }
        Ok(faults)
    }
}

impl RandomFaults {
    fn draw_faults(self, seed: u64, run_duration_s: f64, replica_count: usize) -> Vec<Fault> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let fault_limit = (replica_count.saturating_sub(1) / 3).max(1);
        let period_count = (run_duration_s / self.period_s) as usize;
        let mut replicas: Vec<_> = (0..replica_count as u8).map(ReplicaId).collect();
        replicas.shuffle(&mut random);
        let mut draws: Vec<_> =
            replicas.chunks(fault_limit).map(|ids| (InjectedFault::Wipe, ids.to_vec())).collect();
        while draws.len() < period_count {
            let mut kinds = InjectedFault::ALL;
            kinds.shuffle(&mut random);
            for kind in kinds {
                replicas.shuffle(&mut random);
                draws.push((kind, replicas[..random.random_range(1..=fault_limit)].to_vec()));
            }
        }
        draws.truncate(period_count);
        draws.shuffle(&mut random);
        // Most of each period is left after its fault, for recovery.
        let offset_s = (self.period_s - self.duration_s) / 4.0;
        let schedule_fault = |(index, (kind, replicas))| Fault {
            kind,
            replicas,
            workers: Vec::new(),
            at_s: index as f64 * self.period_s + offset_s,
            duration_s: self.duration_s,
        };
        draws.into_iter().enumerate().map(schedule_fault).collect()
    }
}
