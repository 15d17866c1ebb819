//! Compares the replicas' reports, of which f may be false.
//!
//! A claim about another replica counts when f + 1 reports make it. A figure for the cluster is the
//! (f + 1)-th highest reported value, which some correct replica has reached.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selex_types::limits::MAX_ARCHIVER_COUNT;
use selex_types::{
    ArchiverEntry, BucketId, Demotion, DemotionEvent, FaultKind, Height, Outage, Quorums,
    ReplicaId, ReplicaSet, ReplicaStatus, Sequence, Timestamp, find_unrecovered_replicas,
};
use serde::Serialize;

use crate::QueryError;
use crate::stops::{count_faults, list_drained_replicas, list_faulty_replicas};

/// A replica whose stable checkpoint is older than the cluster's by this much, and which has not
/// applied the cluster's, is catching up whatever it claims. On a slow cluster, that is the age of the
/// previous checkpoint, so f + 1 replicas must also have missed its votes.
const MAX_CHECKPOINT_LAG: Duration = Duration::from_secs(5);

/// What the replicas' reports establish. A figure is `None` if too few reports support one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ClusterStatus {
    /// Whether requests are being accepted now.
    pub health: Health,
    /// f.
    pub max_fault_count: usize,
    /// The tolerated faults that are in use: `faulty_replica_count`, and the most other replicas that
    /// may lack one and the same bucket.
    pub faulty_count: usize,
    /// Replicas in a state for which [`ReplicaState::is_faulty`] holds, except those that only repair
    /// some buckets after a change of their workers.
    pub faulty_replica_count: usize,
    /// A lower bound of the holders of any bucket. It is f + 1 without a fault.
    pub min_holder_count: usize,
    /// The buckets that no running worker holds. Their requests are refused.
    pub buckets_without_holder: Vec<BucketId>,
    /// How many more replicas may fail, beside the drained ones, which may be stopped at any time.
    pub tolerated_fault_count: Option<usize>,
    /// f + 1 replicas report that blocks are being ordered.
    pub has_quorum: bool,
    /// The membership's epoch.
    pub epoch: Option<u64>,
    /// The last ordered block.
    #[serde(skip)]
    pub applied_height: Option<Height>,
    /// The last ordered request.
    pub applied_sequence: Option<Sequence>,
    /// The stable checkpoint's block.
    pub stable_height: Option<Height>,
    /// The stable checkpoint's last request.
    pub stable_sequence: Option<Sequence>,
    /// The stable checkpoint's block time.
    pub stable_time: Option<Timestamp>,
    /// The stable checkpoint's age.
    pub checkpoint_age_ms: Option<u64>,
    /// Requests that wait to be ordered or certified.
    pub waiting_request_count: Option<u64>,
    /// The age of the oldest ordered request without a certified outcome.
    pub oldest_request_age_ms: Option<u64>,
    /// The share of the recent replies that came after their caller's timeout.
    pub late_reply_percent: Option<u8>,
    /// Objects of which no replica has a copy.
    pub lost_object_count: Option<u64>,
    /// Clients whose requests are refused because they have used up their share of the history.
    pub over_share_client_count: Option<u32>,
    /// Whether the replicas keep records for an archiver.
    pub has_archiver: bool,
    /// The attached archivers, slowest first.
    pub archivers: Vec<ArchiverEntry>,
    /// The position of an archiver that attached before revision 5, and is not yet in `archivers`.
    pub unnamed_archived_sequence: Option<Sequence>,
    /// See [`selex_types::HistoryStatus::is_full`].
    pub is_history_full: bool,
    /// See [`selex_types::HistoryStatus::time_left_s`].
    pub history_time_left_s: Option<u64>,
    /// See [`selex_types::Rules::has_unresolved_earlier_calls`].
    pub has_unresolved_earlier_calls: bool,
    /// The latest demotions and restorations, oldest first.
    pub events: Vec<DemotionEvent>,
    /// The latest demotions for wrong results, oldest first. They outlast restarts and restores.
    pub wrong_results: Vec<Demotion>,
    /// One per replica, in order.
    pub replicas: Vec<ReplicaReport>,
}

/// Whether the cluster accepts requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "state", content = "cause")]
pub enum Health {
    /// Requests are being accepted.
    Serving,
    /// Requests are being accepted, but some are refused or wait long.
    Overloaded,
    /// Requests are being accepted, except those for some objects.
    PartialOutage(PartialOutage),
    /// No request, or only some, can be accepted.
    Outage(Outage),
    /// Too few replicas answer for a call to be sent. The cluster may be down, or only this observer may be cut off.
    Unknown,
}

/// Why the requests for some objects get no reply. The first that applies is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum PartialOutage {
    /// Every maintainer of a bucket is down or lacks a worker, and no replica has a complete copy.
    #[error(
        "no running worker holds some objects, so requests for them are refused; start the workers and replicas that are down"
    )]
    NoHolder,
    /// See [`selex_types::Progress::has_overdue_request`].
    #[error("an ordered request has not finished within 10 s, and later ones for its objects wait")]
    OverdueRequest,
    /// See [`selex_types::HistoryStatus::is_full`].
    #[error("the history is full, so all requests but administrators' commands are refused")]
    HistoryFull,
}

impl Health {
    /// Returns whether some requests are known to be accepted now.
    pub fn is_serving(self) -> bool {
        matches!(self, Self::Serving | Self::Overloaded | Self::PartialOutage(_))
    }
}

/// One replica's state, as the reports establish it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ReplicaReport {
    /// The replica.
    pub replica: ReplicaId,
    /// Its state.
    pub state: ReplicaState,
    /// Why the replica is demoted, also if its state is a worse one.
    pub demotion: Option<FaultKind>,
    /// It votes for checkpoints, but has not confirmed their writes to its object disks for 10 s.
    pub has_overdue_writes: bool,
    /// The replica's own, unverified report.
    pub status: Option<ReplicaStatus>,
    /// The buckets that it may lack, if it is repairing nothing else. It is faulty only for those.
    pub unrecovered_bucket_count: Option<usize>,
    /// Why there is no report.
    pub error: Option<String>,
}

/// The first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It did not answer.
    Unreachable,
    /// Its checkpoint root differs from that of f + 1 replicas at the same height.
    Diverged,
    /// It runs, but applies no blocks: it is cut off from its peers, or the cluster is down.
    Stalled,
    /// It does not vote or answer yet.
    CatchingUp,
    /// Its votes do not reach f + 1 replicas that order blocks.
    NotVoting,
    /// Its coordinator runs, but no worker is connected to it, or one lacks the logic version in force.
    NoWorker,
    /// It votes, but maintains no objects.
    Demoted,
    /// It does not yet hold its objects, the history and the certificates of a stable checkpoint from
    /// after its latest start.
    Repairing,
    /// It takes no new work, since it is about to stop. Its disks are current.
    Draining,
    /// It works, but f + 1 replicas do not wait for it.
    Suspected,
    /// None of the above. Its disks are current, so other replicas may lose theirs.
    Healthy,
}

impl ReplicaState {
    /// Returns whether the replica may use up one of the f tolerated faults, at least for some buckets.
    pub fn is_faulty(self) -> bool {
        !matches!(self, Self::Healthy | Self::Suspected | Self::Draining)
    }
}

impl ReplicaReport {
    /// Returns the state in words, with the reason for a demotion.
    pub fn describe_state(&self) -> String {
        let state = match self.state {
            ReplicaState::Unreachable => "unreachable",
            ReplicaState::Diverged => "diverged",
            ReplicaState::CatchingUp => "catching up",
            ReplicaState::Stalled => "stalled",
            ReplicaState::NotVoting => "not voting",
            ReplicaState::NoWorker => "no worker",
            ReplicaState::Demoted => "demoted",
            ReplicaState::Repairing if self.unrecovered_bucket_count == Some(0) => "rebalancing",
            ReplicaState::Repairing => "repairing",
            ReplicaState::Draining => "draining",
            ReplicaState::Suspected => "suspected",
            ReplicaState::Healthy => "healthy",
        };
        let state = match self.has_overdue_writes {
            true => format!("{state}, writes overdue"),
            false => state.to_owned(),
        };
        let Some(reason) = self.demotion else { return state };
        match self.state {
            ReplicaState::Demoted if !self.has_overdue_writes => format!("demoted ({reason})"),
            ReplicaState::Demoted => format!("demoted ({reason}), writes overdue"),
            // It was silent while it was down, and is restored once its repair ends.
            ReplicaState::Repairing if reason == FaultKind::Silent => state,
            _ => format!("{state}, demoted ({reason})"),
        }
    }
}

impl ClusterStatus {
    /// Compares `results`, which has one entry per replica, in order.
    pub fn compare_reports(results: Vec<Result<ReplicaStatus, QueryError>>) -> Self {
        let quorums = Quorums { replica_count: results.len() };
        let recoveries: Vec<_> = (quorums.all().iter().zip(&results))
            .filter_map(|(id, result)| Some((id, result.as_ref().ok()?.recovery)))
            .collect();
        let unrecovered = find_unrecovered_replicas(&recoveries);
        let reports =
            Reports { statuses: results.iter().flatten().collect(), quorums, unrecovered };
        let replicas: Vec<_> = quorums
            .all()
            .iter()
            .zip(&results)
            .map(|(id, result)| reports.evaluate_replica(id, result))
            .collect();
        let faulty_replica_count = list_faulty_replicas(&replicas).len();
        let faulty_count = count_faults(&replicas, ReplicaSet::EMPTY);
        let buckets_without_holder = reports.list_buckets_without_holder();
        let health = reports.evaluate_health(&buckets_without_holder);
        let tolerated_fault_count = match health {
            Health::Unknown => None,
            Health::Outage(_) | Health::PartialOutage(PartialOutage::NoHolder) => Some(0),
            _ => {
                let used_count = count_faults(&replicas, list_drained_replicas(&replicas));
                Some(quorums.max_faults().saturating_sub(used_count))
            }
        };
        Self {
            health,
            max_fault_count: quorums.max_faults(),
            faulty_count,
            faulty_replica_count,
            min_holder_count: match buckets_without_holder.is_empty() {
                true => quorums.weak().saturating_sub(faulty_count),
                false => 0,
            },
            buckets_without_holder,
            tolerated_fault_count,
            has_quorum: reports.is_confirmed(is_ordering),
            epoch: reports.get_confirmed_value(|status| status.epoch),
            applied_height: reports.get_confirmed_value(|status| status.applied_height),
            applied_sequence: reports.get_confirmed_value(|status| status.applied_sequence),
            stable_height: reports.get_confirmed_value(|status| status.stable_height),
            stable_sequence: reports.get_confirmed_value(|status| status.stable_sequence),
            stable_time: reports.get_confirmed_value(|status| status.stable_time),
            checkpoint_age_ms: reports
                .get_confirmed_value(|status| status.progress.checkpoint_age_ms)
                .flatten(),
            waiting_request_count: reports.get_confirmed_value(|status| {
                status.pooled_request_count.saturating_add(status.uncertified_request_count)
            }),
            oldest_request_age_ms: reports
                .get_confirmed_value(|status| status.progress.oldest_request_age_ms),
            late_reply_percent: reports
                .get_confirmed_value(|status| status.progress.late_reply_percent),
            lost_object_count: reports.count_lost_objects(),
            over_share_client_count: reports
                .get_confirmed_value(|status| status.history.over_share_client_count),
            has_archiver: reports.is_confirmed(|status| status.history.archived_sequence.is_some()),
            archivers: reports.list_archivers(),
            unnamed_archived_sequence: reports
                .get_confirmed_value(|status| status.history.unnamed_archived_sequence)
                .flatten(),
            is_history_full: reports.is_confirmed(|status| status.history.is_full),
            history_time_left_s: reports
                .get_confirmed_value(|status| status.history.time_left_s.map(Reverse))
                .flatten()
                .map(|time_s| time_s.0),
            has_unresolved_earlier_calls: reports
                .is_confirmed(|status| status.has_unresolved_earlier_calls),
            events: reports.list_events(),
            wrong_results: reports.list_wrong_results(),
            replicas,
        }
    }

    /// Returns what the history's size limit causes now or soon, and the remedy.
    fn describe_history(&self) -> Option<String> {
        let client_count = self.over_share_client_count.unwrap_or(0);
        let minutes = self.history_time_left_s.map(|time_s| time_s.div_ceil(60));
        let refusal = (client_count > 0).then(|| {
            format!(
                "Clients refused for exceeding their shares of the history: {client_count}. The \
                 replicas' logs name them."
            )
        });
        if !self.has_archiver {
            let remedy = "Raise a legitimate client's weight, or start `selex archive`.";
            return refusal.map(|refusal| format!("{refusal} {remedy}")).or_else(|| {
                // Once the history is full, its reach is a property of the cluster, and no news.
                let minutes = minutes.filter(|minutes| (2..=60).contains(minutes))?;
                Some(format!(
                    "In about {minutes} min, the history starts to release records before their \
                     retention ends. To keep them, start `selex archive`."
                ))
            });
        }
        let effect = if self.is_history_full {
            "Its missing records fill the history.".into()
        } else {
            let forecast = minutes.map(|minutes| {
                format!("At the recent rate, all clients are refused in about {minutes} min.")
            });
            refusal
                .into_iter()
                .chain(forecast)
                .reduce(|first, second| format!("{first} {second}"))?
        };
        Some(format!(
            "THE ARCHIVER IS BEHIND. {effect} Start `selex archive`, or run `selex archive --detach`."
        ))
    }

    /// Returns the (f + 1)-th highest of the reported values.
    pub(crate) fn get_confirmed_value<T: Ord>(
        &self,
        get_value: impl Fn(&ReplicaStatus) -> T,
    ) -> Option<T> {
        let statuses = self.replicas.iter().filter_map(|report| report.status.as_ref());
        select_confirmed_value(statuses.map(get_value), self.max_fault_count)
    }

    /// Returns a sentence, after a space, for each condition that some replicas have.
    fn describe_replica_conditions(&self) -> String {
        let describe = |condition, advice, has_condition: fn(&ReplicaReport) -> bool| {
            let reports = self.replicas.iter().filter(|report| has_condition(report));
            let replicas = Vec::from_iter(reports.map(|report| report.replica.to_string()));
            (!replicas.is_empty())
                .then(|| format!(" Replicas {condition}: {}.{advice}", replicas.join(", ")))
        };
        let sentences = [
            describe("whose checkpoint writes are overdue", " Check their workers' disks.", |it| {
                it.has_overdue_writes
            }),
            describe("that lack a worker", "", |report| {
                (report.status.as_ref())
                    .is_some_and(|own| own.worker_count < own.progress.expected_worker_count)
            }),
            describe("with a draining process", "", |report| {
                (report.status.as_ref())
                    .is_some_and(|own| own.is_draining || !own.draining_workers.is_empty())
            }),
        ];
        sentences.into_iter().flatten().collect()
    }

    /// Returns the health and the remaining tolerance in one sentence.
    pub fn describe_health(&self) -> String {
        let (replica_count, faulty_count) = (self.replicas.len(), self.faulty_replica_count);
        let cause = match self.faulty_count > faulty_count {
            true => "Some buckets have lost a holder".into(),
            false => format!("{faulty_count} of {replica_count} replicas are faulty"),
        };
        let faults = match self.tolerated_fault_count {
            _ if self.faulty_count == 0 => format!("All {replica_count} replicas are working."),
            Some(0) => format!("{cause}, and no further fault is tolerated."),
            _ => format!("{cause}, which is tolerated."),
        };
        let faults = faults + &self.describe_replica_conditions();
        let faults = match self.lost_object_count {
            Some(count @ 1..) => {
                format!("{count} objects are LOST, and requests that name them fail. {faults}")
            }
            _ => faults,
        };
        let faults = match self.describe_history() {
            Some(history) => format!("{history} {faults}"),
            None => faults,
        };
        let faults = match self.has_unresolved_earlier_calls {
            true => format!(
                "THE UPGRADE IS UNFINISHED, so calls with a new idempotency key have no effect. Once \
                 callers have resolved their calls from before it, run `selex finish-upgrade`. {faults}"
            ),
            false => faults,
        };
        match self.health {
            Health::Serving => format!("Serving. {faults}"),
            Health::Overloaded => match self.late_reply_percent {
                Some(percent @ 1..) => format!(
                    "Overloaded: requests are refused or wait long, and {percent}% of the replies come \
                     after their callers' timeouts. {faults}"
                ),
                _ => format!(
                    "Serving, but overloaded: some requests are refused or wait long. {faults}"
                ),
            },
            Health::PartialOutage(outage) => format!("PARTIAL OUTAGE: {outage}. {faults}"),
            Health::Outage(outage) => format!("OUTAGE: {outage}."),
            Health::Unknown => {
                let count = self.replicas.iter().filter(|report| report.status.is_some()).count();
                format!(
                    "UNKNOWN: {count} of {replica_count} replicas answer, and too few of them serve requests. \
                     The cluster is down, or this machine cannot reach it."
                )
            }
        }
    }
}

fn select_confirmed_value<T: Ord>(
    values: impl Iterator<Item = T>,
    max_fault_count: usize,
) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(max_fault_count)
}

fn is_ordering(status: &ReplicaStatus) -> bool {
    status.progress.outage != Some(Outage::NotOrdering)
}

struct Reports<'a> {
    statuses: Vec<&'a ReplicaStatus>,
    quorums: Quorums,
    unrecovered: ReplicaSet,
}

impl Reports<'_> {
    fn count_claims(&self, claim: impl Fn(&ReplicaStatus) -> bool) -> usize {
        self.statuses.iter().filter(|status| claim(status)).count()
    }

    fn is_confirmed(&self, claim: impl Fn(&ReplicaStatus) -> bool) -> bool {
        self.count_claims(claim) >= self.quorums.weak()
    }

    fn get_confirmed_value<T: Ord>(&self, get_value: impl Fn(&ReplicaStatus) -> T) -> Option<T> {
        select_confirmed_value(
            self.statuses.iter().map(|it| get_value(it)),
            self.quorums.max_faults(),
        )
    }

    /// Only a bucket's maintainers are sure to find its losses, so each bucket is confirmed alone.
    fn count_lost_objects(&self) -> Option<u64> {
        let buckets = self.statuses.iter().flat_map(|status| status.lost_counts_by_bucket.keys());
        let counts = buckets.collect::<BTreeSet<_>>().into_iter().filter_map(|bucket| {
            self.get_confirmed_value(|status| status.lost_counts_by_bucket.get(bucket).copied())?
        });
        let total = self.get_confirmed_value(|status| status.lost_object_count)?;
        Some(counts.fold(0, u64::saturating_add).max(total))
    }

    /// One correct replica that sees progress proves it. One that sees none may itself be cut off,
    /// so an outage is reported only if progress is not.
    fn evaluate_health(&self, buckets_without_holder: &[BucketId]) -> Health {
        if self.is_confirmed(|status| status.progress.outage.is_none()) {
            // A client sends no call without the block times of 2f + 1 voting replicas. One that
            // applies blocks also stops voting for moments, whenever it has to fetch one.
            let is_available = |status: &ReplicaStatus| status.is_voting || is_ordering(status);
            if self.count_claims(is_available) < self.quorums.strong() {
                return Health::Unknown;
            }
            if !buckets_without_holder.is_empty() {
                return Health::PartialOutage(PartialOutage::NoHolder);
            }
            if self.is_confirmed(|status| status.history.is_full) {
                return Health::PartialOutage(PartialOutage::HistoryFull);
            }
            if self.is_confirmed(|status| status.progress.has_overdue_request) {
                return Health::PartialOutage(PartialOutage::OverdueRequest);
            }
            let is_overloaded = self.is_confirmed(|status| status.progress.is_overloaded);
            return if is_overloaded { Health::Overloaded } else { Health::Serving };
        }
        let outages = self.statuses.iter().filter_map(|status| status.progress.outage);
        let count_reports =
            |outage| self.count_claims(|status| status.progress.outage == Some(outage));
        match outages.clone().max_by_key(|&outage| count_reports(outage)) {
            Some(outage) if outages.count() >= self.quorums.weak() => Health::Outage(outage),
            _ => Health::Unknown,
        }
    }

    /// A liar can deny only its own copy. One that claims a false copy leaves an overdue request.
    fn list_buckets_without_holder(&self) -> Vec<BucketId> {
        // A replica that only this observer does not reach may hold any bucket.
        let is_hidden = |replica| {
            self.count_claims(|status| status.replica == replica) == 0
                && self.is_confirmed(|status| status.progress.voters.contains(replica))
        };
        if self.statuses.len() < self.quorums.strong() || self.quorums.all().iter().any(is_hidden) {
            return Vec::new();
        }
        let is_absent = |&bucket: &BucketId| {
            self.statuses.iter().all(|status| status.absent_buckets.contains(bucket))
        };
        self.statuses[0].absent_buckets.iter().filter(is_absent).collect()
    }

    fn list_archivers(&self) -> Vec<ArchiverEntry> {
        let entries =
            self.statuses.iter().flat_map(|it| it.archivers.iter().take(MAX_ARCHIVER_COUNT));
        let names = BTreeSet::from_iter(entries.map(|entry| (entry.id, &entry.location)));
        let archivers = names.into_iter().filter_map(|(id, location)| {
            let (archived_sequence, current_sequence) = self.get_confirmed_value(|status| {
                let mut entries = status.archivers.iter().take(MAX_ARCHIVER_COUNT);
                let entry = entries.find(|it| it.id == id).filter(|it| it.location == *location)?;
                Some((entry.archived_sequence, entry.current_sequence))
            })??;
            Some(ArchiverEntry {
                id,
                location: location.clone(),
                archived_sequence,
                current_sequence,
            })
        });
        let mut archivers = Vec::from_iter(archivers);
        archivers.sort_by_key(|entry| entry.archived_sequence);
        archivers
    }

    fn list_wrong_results(&self) -> Vec<Demotion> {
        let mut counts = BTreeMap::<&Demotion, usize>::new();
        let demotions = self.statuses.iter().flat_map(|it| BTreeSet::from_iter(&it.wrong_results));
        demotions.for_each(|demotion| *counts.entry(demotion).or_default() += 1);
        counts.retain(|_, count| *count >= self.quorums.weak());
        counts.into_keys().cloned().collect()
    }

    fn list_events(&self) -> Vec<DemotionEvent> {
        let get_events = |status: &'_ ReplicaStatus| {
            status.progress.demotion_events.iter().copied().take(DemotionEvent::MAX_COUNT).collect()
        };
        let lists: Vec<Vec<DemotionEvent>> =
            self.statuses.iter().map(|status| get_events(status)).collect();
        let mut events = lists.concat();
        events.retain(|event| {
            lists.iter().filter(|list| list.contains(event)).count() >= self.quorums.weak()
        });
        events.sort_by_key(|event| (event.time, event.replica, event.fault.is_some()));
        events.dedup();
        events
    }

    fn evaluate_replica(
        &self,
        replica: ReplicaId,
        result: &Result<ReplicaStatus, QueryError>,
    ) -> ReplicaReport {
        let demotion = self.find_demotion(replica);
        let is_repairing = self.unrecovered.contains(replica)
            || self.is_confirmed(|other| other.repairing.contains(replica));
        let has_lied = matches!(demotion, Some(FaultKind::WrongOutcome | FaultKind::WrongBytes));
        let state = match result {
            Err(_) => ReplicaState::Unreachable,
            Ok(own) if self.is_diverged(own) => ReplicaState::Diverged,
            Ok(own) if !is_ordering(own) && (own.is_ready || !self.is_confirmed(is_ordering)) => {
                ReplicaState::Stalled
            }
            Ok(own) if !own.is_ready || !own.is_voting || self.is_lagging(replica, own) => {
                ReplicaState::CatchingUp
            }
            Ok(_) if self.count_missed_voters(replica) >= self.quorums.weak() => {
                ReplicaState::NotVoting
            }
            Ok(own) if own.worker_count == 0 || own.max_logic_version < own.logic_version => {
                ReplicaState::NoWorker
            }
            Ok(_) if is_repairing && !has_lied => ReplicaState::Repairing,
            Ok(_) if demotion.is_some() => ReplicaState::Demoted,
            Ok(own) if own.is_draining => ReplicaState::Draining,
            Ok(_) if self.is_confirmed(|other| other.suspected.contains(replica)) => {
                ReplicaState::Suspected
            }
            Ok(_) => ReplicaState::Healthy,
        };
        let (status, error) = (result.clone().ok(), result.as_ref().err().map(ToString::to_string));
        let has_overdue_writes = self.is_confirmed(|other| other.overdue_writers.contains(replica));
        // A replica that withholds its claims would otherwise decide for which buckets it is faulty.
        let unrecovered_bucket_count = (status.as_ref())
            .filter(|_| {
                state == ReplicaState::Repairing && demotion.is_none() && !has_overdue_writes
            })
            .and_then(|own| Some(own.unrecovered_buckets.as_ref()?.count_members()));
        ReplicaReport {
            replica,
            state,
            demotion,
            has_overdue_writes,
            status,
            unrecovered_bucket_count,
            error,
        }
    }

    /// Counts the other replicas that order blocks, and get no votes from `replica`.
    fn count_missed_voters(&self, replica: ReplicaId) -> usize {
        self.count_claims(|other| {
            other.replica != replica
                && is_ordering(other)
                && !other.progress.voters.contains(replica)
        })
    }

    fn find_demotion(&self, replica: ReplicaId) -> Option<FaultKind> {
        let find_kind = |status: &ReplicaStatus| {
            status.demoted.iter().find(|(demoted, _)| *demoted == replica).map(|&(_, kind)| kind)
        };
        let mut kinds = self.statuses.iter().filter_map(|status| find_kind(status));
        kinds.find(|&kind| self.is_confirmed(|status| find_kind(status) == Some(kind)))
    }

    fn is_diverged(&self, own: &ReplicaStatus) -> bool {
        let get_checkpoint = |status: &ReplicaStatus| (status.stable_height, status.stable_root);
        self.statuses.iter().any(|other| {
            other.stable_height == own.stable_height
                && other.stable_root != own.stable_root
                && self.is_confirmed(|status| get_checkpoint(status) == get_checkpoint(other))
        })
    }

    fn is_lagging(&self, replica: ReplicaId, own: &ReplicaStatus) -> bool {
        let stable_time = self.get_confirmed_value(|status| status.stable_time);
        stable_time.is_some_and(|time| time.duration_since(own.stable_time) > MAX_CHECKPOINT_LAG)
            && Some(own.applied_height) < self.get_confirmed_value(|status| status.stable_height)
            && self.is_confirmed(|other| other.repairing.contains(replica))
    }
}
