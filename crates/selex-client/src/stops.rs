//! Decides whether a process may stop. `drain`, `remove-worker`, `replace`, a forced activation and
//! `status` all use this decision.
//!
//! A replica that lacks objects, a version of a dataset or the history reports that it has not
//! recovered, so its state covers all three.

use std::collections::BTreeMap;
use std::fmt;

use selex_types::{BucketSet, ReplicaId, ReplicaSet, WorkerId};

use crate::{ClusterStatus, ReplicaReport};

/// The processes that an operator is about to stop. Their disks may then be erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Any processes of these replicas, each of which uses a tolerated fault.
    Replicas(ReplicaSet),
    /// One worker, which uses none, since the other workers of its replica have all its data.
    Worker(ReplicaId, WorkerId),
    /// The same for good, so that its disk may be erased at any later time.
    RemovedWorker(ReplicaId, WorkerId),
}

impl fmt::Display for Stop {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Replicas(replicas) => formatter.write_str(&name_replicas(*replicas)),
            Self::Worker(replica, worker) | Self::RemovedWorker(replica, worker) => {
                write!(formatter, "worker {worker} of replica {replica}")
            }
        }
    }
}

fn name_replicas(replicas: ReplicaSet) -> String {
    let numbers = Vec::from_iter(replicas.iter().map(|replica| replica.to_string()));
    format!("replica{} {}", if numbers.len() == 1 { "" } else { "s" }, numbers.join(", "))
}

fn describe_replicas(replicas: ReplicaSet, state: &str) -> String {
    let numbers = Vec::from_iter(replicas.iter().map(|replica| replica.0));
    if numbers.is_empty() { String::new() } else { format!("; replicas {numbers:?} are {state}") }
}

/// Why a [`Stop`] is not safe now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopRefusal {
    /// The stop would exceed the tolerated faults.
    #[error(
        "the cluster does not tolerate the stop of {} now{}{}",
        name_replicas(*.stopped),
        describe_replicas(*.faulty, "faulty"),
        describe_replicas(*.draining, "draining")
    )]
    NoTolerance {
        /// The argument of [`Stop::Replicas`].
        stopped: ReplicaSet,
        /// The other replicas that are faulty, at least for some buckets.
        faulty: ReplicaSet,
        /// The other replicas that may be stopped at any time.
        draining: ReplicaSet,
    },
    /// The worker's coordinator does not answer, or does not know all its workers yet.
    #[error("its coordinator has not reported on it")]
    Unknown,
    /// The worker runs, and owns buckets.
    #[error("it is not draining; a drain ends with --cancel, or when its process restarts")]
    NotDraining,
    /// The replica has no other worker, or only draining ones.
    #[error("no other worker can take its buckets")]
    NoSuccessor,
    /// The count is that of [`selex_types::ReplicaStatus::draining_workers`].
    #[error("{0} buckets or versions of datasets still need it")]
    HasData(usize),
    /// The other workers may lack data that this one has.
    #[error("its replica is repairing, and may lack data that it has")]
    Repairing,
    /// A removed worker could take buckets again until its coordinator closes its link.
    #[error("it is still connected, as a coordinator of release 0.5 leaves it; stop it first")]
    Connected,
}

impl ClusterStatus {
    /// Fails unless `stop` is safe, also if every drained process stops with it.
    pub fn check_stop(&self, stop: Stop) -> Result<(), StopRefusal> {
        match stop {
            Stop::Replicas(stopped) => self.check_replica_stop(stopped),
            Stop::Worker(replica, worker) => self.check_worker_stop(replica, worker, false),
            Stop::RemovedWorker(replica, worker) => self.check_worker_stop(replica, worker, true),
        }
    }

    fn check_replica_stop(&self, stopped: ReplicaSet) -> Result<(), StopRefusal> {
        let draining = list_draining_replicas(&self.replicas).difference(stopped);
        if count_faults(&self.replicas, stopped.union(draining)) <= self.max_fault_count {
            return Ok(());
        }
        let faulty = select_replicas(&self.replicas, |report| {
            report.state.is_faulty() && report.unrecovered_bucket_count != Some(0)
        });
        Err(StopRefusal::NoTolerance { stopped, faulty: faulty.difference(stopped), draining })
    }

    fn check_worker_stop(
        &self,
        replica: ReplicaId,
        worker: WorkerId,
        is_removed: bool,
    ) -> Result<(), StopRefusal> {
        let own = self.replicas.get(replica.index()).and_then(|report| report.status.as_ref());
        let own = own.ok_or(StopRefusal::Unknown)?;
        let connected_count = usize::from(own.worker_count);
        let unrecovered_count = own.unrecovered_buckets.as_ref().map(BucketSet::count_members);
        match own.draining_workers.iter().find(|(id, _)| *id == worker) {
            Some(_) if connected_count <= own.draining_workers.len() => {
                Err(StopRefusal::NoSuccessor)
            }
            Some(_) if is_removed => Err(StopRefusal::Connected),
            Some(&(_, count @ 1..)) => Err(StopRefusal::HasData(count as usize)),
            // A coordinator of release 0.5 reports a missing dataset only in this way.
            Some(_) => unrecovered_count.map(drop).ok_or(StopRefusal::Repairing),
            None if own.versions.workers.iter().any(|(id, _)| *id == worker) => {
                Err(StopRefusal::NotDraining)
            }
            None if own.versions.workers.len() < connected_count => Err(StopRefusal::Unknown),
            // The worker has left, and the replica's recovery covers what it held.
            None if connected_count == 0 => Err(StopRefusal::NoSuccessor),
            None if unrecovered_count == Some(0) => Ok(()),
            None => Err(StopRefusal::Repairing),
        }
    }
}

fn select_replicas(
    reports: &[ReplicaReport],
    is_selected: impl Fn(&ReplicaReport) -> bool,
) -> ReplicaSet {
    reports.iter().filter(|report| is_selected(report)).map(|report| report.replica).collect()
}

/// Returns the replicas whose coordinator, or each of whose connected workers, may stop at any time.
fn list_draining_replicas(reports: &[ReplicaReport]) -> ReplicaSet {
    select_replicas(reports, |report| {
        report.status.as_ref().is_some_and(|own| {
            own.is_draining || (1..=own.draining_workers.len()).contains(&own.worker_count.into())
        })
    })
}

/// Like [`list_draining_replicas`], without those whose draining workers hold data, and so must keep running.
pub(crate) fn list_drained_replicas(reports: &[ReplicaReport]) -> ReplicaSet {
    let relying_on_workers = select_replicas(reports, |report| {
        report.status.as_ref().is_some_and(|own| {
            !own.is_draining && own.draining_workers.iter().any(|&(_, count)| count > 0)
        })
    });
    list_draining_replicas(reports).difference(relying_on_workers)
}

/// Returns the replicas that are faulty for all buckets.
pub(crate) fn list_faulty_replicas(reports: &[ReplicaReport]) -> ReplicaSet {
    select_replicas(reports, |report| {
        report.state.is_faulty() && report.unrecovered_bucket_count.is_none()
    })
}

/// Counts the tolerated faults in use once `stopped` have stopped: one for each of those and each faulty
/// replica, and the most other replicas that may lack one and the same bucket.
pub(crate) fn count_faults(reports: &[ReplicaReport], stopped: ReplicaSet) -> usize {
    let absent = list_faulty_replicas(reports).union(stopped);
    let partial = reports.iter().filter(|it| it.state.is_faulty() && !absent.contains(it.replica));
    let sets = partial.filter_map(|report| report.status.as_ref()?.unrecovered_buckets.as_ref());
    let mut counts = BTreeMap::<_, usize>::new();
    sets.flat_map(BucketSet::iter).for_each(|bucket| *counts.entry(bucket).or_default() += 1);
    absent.len() + counts.into_values().max().unwrap_or(0)
}
