//! Compares the replicas' reports, of which f may be false.
//!
//! A claim about another replica counts when f + 1 reports make it. A figure for the cluster is the
//! (f + 1)-th highest reported value, which some correct replica has reached.

use std::time::Duration;

use selex_types::{FaultKind, Height, Quorums, ReplicaId, ReplicaStatus, Sequence, Timestamp};
use serde::Serialize;

use crate::QueryError;

/// A replica whose stable checkpoint is older than the cluster's by this much, and which has not
/// applied the cluster's, is catching up whatever it claims.
const MAX_CHECKPOINT_LAG: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ClusterStatus {
    /// f.
    pub max_fault_count: usize,
    /// Replicas in a state for which [`ReplicaState::is_faulty`] holds.
    pub faulty_count: usize,
    /// How many more replicas may fail.
    pub tolerated_fault_count: usize,
    /// 2f + 1 replicas report that they vote.
    pub has_quorum: bool,
    pub epoch: u64,
    pub applied_sequence: Sequence,
    pub stable_height: Height,
    pub stable_sequence: Sequence,
    pub stable_time: Timestamp,
    pub replicas: Vec<ReplicaReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ReplicaReport {
    pub replica: ReplicaId,
    pub state: ReplicaState,
    /// Why the replica is demoted, also if its state is a worse one.
    pub demotion: Option<FaultKind>,
    /// The replica's own, unverified report.
    pub status: Option<ReplicaStatus>,
    /// Why there is no report.
    pub error: Option<String>,
}

/// The first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Unreachable,
    /// Its checkpoint root differs from that of f + 1 replicas at the same height.
    Diverged,
    CatchingUp,
    Demoted,
    /// It does not hold all of its objects yet.
    Repairing,
    /// It works, but f + 1 replicas do not wait for it.
    Suspected,
    Healthy,
}

impl ReplicaState {
    /// Returns whether the replica uses up one of the f tolerated faults.
    pub fn is_faulty(self) -> bool {
        !matches!(self, Self::Healthy | Self::Suspected)
    }
}

impl ReplicaReport {
    /// Returns the state in words, with the reason for a demotion.
    pub fn describe_state(&self) -> String {
        let state = match self.state {
            ReplicaState::Unreachable => "unreachable",
            ReplicaState::Diverged => "diverged",
            ReplicaState::CatchingUp => "catching up",
            ReplicaState::Demoted => "demoted",
            ReplicaState::Repairing => "repairing",
            ReplicaState::Suspected => "suspected",
            ReplicaState::Healthy => "healthy",
        };
        let reason = match self.demotion {
            None => return state.to_owned(),
            Some(FaultKind::Silent) => "silent",
            Some(FaultKind::LateReceipts) => "late receipts",
            Some(FaultKind::WrongOutcome) => "wrong results",
            Some(FaultKind::WrongBytes) => "wrong object bytes",
            Some(FaultKind::MissingCheckpointVotes) => "missing checkpoint votes",
        };
        match self.state {
            ReplicaState::Demoted => format!("demoted ({reason})"),
            _ => format!("{state}, demoted ({reason})"),
        }
    }
}

impl ClusterStatus {
    /// Compares `results`, which has one entry per replica, in order.
    pub fn compare_reports(results: Vec<Result<ReplicaStatus, QueryError>>) -> Self {
        let quorums = Quorums { replica_count: results.len() };
        let reports = Reports { statuses: results.iter().flatten().collect(), quorums };
        let replicas: Vec<_> = quorums
            .all()
            .iter()
            .zip(&results)
            .map(|(id, result)| reports.evaluate_replica(id, result))
            .collect();
        let faulty_count = replicas.iter().filter(|report| report.state.is_faulty()).count();
        Self {
            max_fault_count: quorums.max_faults(),
            faulty_count,
            tolerated_fault_count: quorums.max_faults().saturating_sub(faulty_count),
            has_quorum: reports.count_claims(|status| status.is_voting) >= quorums.strong(),
            epoch: reports.get_vouched_value(|status| status.epoch),
            applied_sequence: reports.get_vouched_value(|status| status.applied_sequence),
            stable_height: reports.get_vouched_value(|status| status.stable_height),
            stable_sequence: reports.get_vouched_value(|status| status.stable_sequence),
            stable_time: reports.get_vouched_value(|status| status.stable_time),
            replicas,
        }
    }
}

struct Reports<'a> {
    statuses: Vec<&'a ReplicaStatus>,
    quorums: Quorums,
}

impl Reports<'_> {
    fn count_claims(&self, claim: impl Fn(&ReplicaStatus) -> bool) -> usize {
        self.statuses.iter().filter(|status| claim(status)).count()
    }

    fn is_vouched(&self, claim: impl Fn(&ReplicaStatus) -> bool) -> bool {
        self.count_claims(claim) >= self.quorums.weak()
    }

    fn get_vouched_value<T: Ord + Default>(&self, get_value: impl Fn(&ReplicaStatus) -> T) -> T {
        let mut values: Vec<_> = self.statuses.iter().map(|status| get_value(status)).collect();
        values.sort_unstable();
        values.into_iter().nth_back(self.quorums.max_faults()).unwrap_or_default()
    }

    fn evaluate_replica(
        &self,
        replica: ReplicaId,
        result: &Result<ReplicaStatus, QueryError>,
    ) -> ReplicaReport {
        let demotion = self.find_demotion(replica);
        let state = match result {
            Err(_) => ReplicaState::Unreachable,
            Ok(own) if self.is_diverged(own) => ReplicaState::Diverged,
            Ok(own) if !own.is_ready || !own.is_voting || self.is_lagging(own) => {
                ReplicaState::CatchingUp
            }
            Ok(_) if demotion.is_some() => ReplicaState::Demoted,
            Ok(own)
                if own.incomplete_bucket_count > 0
                    || self.is_vouched(|other| other.repairing.contains(replica)) =>
            {
                ReplicaState::Repairing
            }
            Ok(_) if self.is_vouched(|other| other.suspected.contains(replica)) => {
                ReplicaState::Suspected
            }
            Ok(_) => ReplicaState::Healthy,
        };
        let (status, error) = (result.clone().ok(), result.as_ref().err().map(ToString::to_string));
        ReplicaReport { replica, state, demotion, status, error }
    }

    fn find_demotion(&self, replica: ReplicaId) -> Option<FaultKind> {
        let find_kind = |status: &ReplicaStatus| {
            status.demoted.iter().find(|(demoted, _)| *demoted == replica).map(|&(_, kind)| kind)
        };
        let mut kinds = self.statuses.iter().filter_map(|status| find_kind(status));
        kinds.find(|&kind| self.is_vouched(|status| find_kind(status) == Some(kind)))
    }

    fn is_diverged(&self, own: &ReplicaStatus) -> bool {
        let get_checkpoint = |status: &ReplicaStatus| (status.stable_height, status.stable_root);
        self.statuses.iter().any(|other| {
            other.stable_height == own.stable_height
                && other.stable_root != own.stable_root
                && self.is_vouched(|status| get_checkpoint(status) == get_checkpoint(other))
        })
    }

    fn is_lagging(&self, own: &ReplicaStatus) -> bool {
        let stable_time = self.get_vouched_value(|status| status.stable_time);
        stable_time.duration_since(own.stable_time) > MAX_CHECKPOINT_LAG
            && own.applied_height < self.get_vouched_value(|status| status.stable_height)
    }
}
