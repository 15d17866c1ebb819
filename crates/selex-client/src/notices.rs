//! What operators are told beside the health. `selex status` and the status page show the same list.

use selex_types::{Progress, ReplicaId, ReplicaSet, ReplicaStatus, Revision, VersionStatus};
use serde::{Deserialize, Serialize};

use crate::{ClusterStatus, ReplicaReport, ReplicaState, Stop};

/// The name of an archiver that attached before revision 5.
pub const UNNAMED_ARCHIVER: &str = "unnamed";
/// The alert `SelexClockDifference` has the same threshold.
const MAX_CLOCK_DIFFERENCE_S: u64 = 60;
/// The alert `SelexArchiverBehind` has the same threshold.
const WARNED_ARCHIVE_LAG_PERCENT: u8 = 25;

/// One condition of the cluster or of a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Notice {
    /// The condition with its current figures, unless the health or a replica's state has them.
    pub text: Option<String>,
    /// Whether an operator should look at it.
    pub is_warning: bool,
    /// A few words for the row of `source`.
    pub label: Option<String>,
    /// The replica whose own, unverified report has the condition.
    pub source: Option<ReplicaId>,
    /// Its changes, if those are events.
    #[serde(skip)]
    pub events: Option<NoticeEvents>,
}

/// The texts of a [`Notice`]'s events, which have no figure that changes by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeEvents {
    /// The event for its start, and whenever this text changes.
    pub start: String,
    /// The event for its end. It identifies the condition.
    pub end: String,
}

impl Notice {
    fn with_text(text: impl Into<String>) -> Self {
        Self { text: Some(text.into()), ..Self::default() }
    }

    fn with_warning(text: String) -> Self {
        Self { is_warning: true, ..Self::with_text(format!("WARNING: {text}.")) }
    }

    fn add_events(self, start: impl Into<String>, end: impl Into<String>) -> Self {
        Self { events: Some(NoticeEvents { start: start.into(), end: end.into() }), ..self }
    }
}

impl ClusterStatus {
    /// Returns all notices, those of the replicas first.
    pub fn list_notices(&self) -> Vec<Notice> {
        let errors = self.replicas.iter().filter_map(|report| report.error.as_ref());
        let mut notices = Vec::from_iter(errors.map(Notice::with_text));
        for report in &self.replicas {
            let Some(own) = &report.status else { continue };
            let source = Some(report.replica);
            let own_notices = list_warnings(report.replica, own).into_iter();
            let own_notices = own_notices.chain(self.list_drain_notices(report.replica, own));
            notices.extend(own_notices.map(|notice| Notice { source, ..notice }));
        }
        notices.extend(self.explain_repair().map(Notice::with_text));
        notices.extend(self.list_archiver_notices());
        notices.extend(self.list_cluster_notices());
        notices
    }

    fn list_drain_notices(&self, replica: ReplicaId, own: &ReplicaStatus) -> Vec<Notice> {
        let workers = own.draining_workers.iter().map(|&(id, _)| Stop::Worker(replica, id));
        let coordinator = own.is_draining.then(|| Stop::Replicas(ReplicaSet::single(replica)));
        let create_notice = |stop| {
            let (state, text) = match self.check_stop(stop) {
                Ok(()) => ("drained", format!("Drained: {stop}, which can be stopped.")),
                Err(cause) => (
                    "draining",
                    format!("Draining: {stop}, which must keep running, since {cause}."),
                ),
            };
            let label = match stop {
                Stop::Worker(_, worker) => Some(format!("worker {worker} {state}")),
                _ => None,
            };
            Notice { is_warning: true, label, ..Notice::with_text(text) }
                .add_events(format!("{stop} is {state}"), format!("the drain of {stop} has ended"))
        };
        workers.chain(coordinator).map(create_notice).collect()
    }

    /// After a start of the whole cluster, the summary counts every replica as faulty.
    fn explain_repair(&self) -> Option<&'static str> {
        let is_repairing = |report: &ReplicaReport| {
            report.state == ReplicaState::Repairing
                && report.unrecovered_bucket_count.is_none()
                && !report.has_overdue_writes
        };
        self.replicas.iter().any(is_repairing).then_some(
            "A repairing replica counts as faulty until its disks are proven current. That is normal \
             after a start.",
        )
    }

    /// Returns one notice per attached archiver, with its position.
    pub fn list_archiver_notices(&self) -> impl Iterator<Item = Notice> {
        let unnamed = self.unnamed_archived_sequence.map(|it| (UNNAMED_ARCHIVER.to_owned(), it));
        let named = (self.archivers.iter())
            .map(|it| (format!("{} at {}", it.id, it.location), it.archived_sequence));
        unnamed.into_iter().chain(named).map(|(name, sequence)| {
            Notice::with_text(format!("Archiver {name} has the requests up to {sequence}."))
                .add_events(
                    format!("archiver {name} is attached"),
                    format!("archiver {name} is no longer attached"),
                )
        })
    }

    fn list_cluster_notices(&self) -> impl Iterator<Item = Notice> {
        let create_event = |start: &str, end| Notice::default().add_events(start, end);
        let create_warning =
            |start: &str, end| Notice { is_warning: true, ..create_event(start, end) };
        let lag_percent = self.get_confirmed_value(|status| status.history.archive_lag_percent);
        let lag = lag_percent.filter(|&it| it >= WARNED_ARCHIVE_LAG_PERCENT).map(|percent| {
            Notice::with_warning(format!(
                "an archiver's lag is {percent}% of the history's retention"
            ))
            .add_events("an archiver is behind", "no archiver is behind")
        });
        let refusals = self.over_share_client_count.filter(|&count| count > 0).map(|_| {
            create_warning(
                "clients are refused for exceeding their shares of the history",
                "no client exceeds its share of the history",
            )
        });
        let losses = (self.lost_object_count.filter(|&count| count > 0))
            .map(|count| create_warning(&format!("{count} objects are LOST"), "no object is lost"));
        let upgrade = (self.has_unresolved_earlier_calls)
            .then(|| create_warning("the upgrade is unfinished", "the upgrade is finished"));
        let versions =
            self.describe_versions().zip(self.find_revision()).map(|(text, revision)| {
                Notice::with_text(text).add_events(
                    format!("revision {revision} is in force"),
                    "the revision is unknown",
                )
            });
        let logic = self.get_confirmed_value(|status| status.logic_version).map(|version| {
            let start = format!("logic version {version} is in force");
            create_event(&start, "the logic version is unknown")
        });
        let epoch = self.epoch.map(|epoch| {
            create_event(&format!("membership epoch {epoch} is in force"), "the epoch is unknown")
        });
        let buckets = Vec::from_iter(self.buckets_without_holder.iter().map(ToString::to_string));
        let buckets = (!buckets.is_empty()).then(|| {
            let text = format!("Buckets without a holder: {}.", buckets.join(", "));
            Notice { is_warning: true, ..Notice::with_text(text) }
        });
        [lag, refusals, losses, upgrade, versions, logic, epoch, buckets].into_iter().flatten()
    }

    /// Returns the number of faulty replicas in words. Without a quorum, every replica that runs is
    /// stalled, whether or not it is the cause.
    pub fn describe_faulty_replicas(&self) -> String {
        let is_stalled = |report: &&ReplicaReport| report.state == ReplicaState::Stalled;
        match self.replicas.iter().filter(is_stalled).count() {
            count @ 1.. if !self.has_quorum => {
                format!("{}, beside {count} stalled", self.faulty_replica_count - count)
            }
            _ => self.faulty_replica_count.to_string(),
        }
    }

    /// Returns the epoch, the faults and the holders in two lines, if the reports establish them.
    pub fn describe_tolerance(&self) -> Option<String> {
        let (epoch, tolerated_count) = self.epoch.zip(self.tolerated_fault_count)?;
        Some(format!(
            "Epoch {epoch}. Faulty replicas: {}. Further faults tolerated: {tolerated_count} of {}.\n\
             Every bucket has at least {} of {} holders.",
            self.describe_faulty_replicas(),
            self.max_fault_count,
            self.min_holder_count,
            self.max_fault_count + 1
        ))
    }

    fn iter_versions(&self) -> impl Iterator<Item = &VersionStatus> {
        self.replicas.iter().filter_map(|report| Some(&report.status.as_ref()?.versions))
    }

    /// Returns the newest revision that f + 1 replicas report to be in force.
    pub fn find_revision(&self) -> Option<u8> {
        self.get_confirmed_value(|status| status.versions.revision)
    }

    /// Says which revision is in force, how far an upgrade is, and how old the clients are.
    pub fn describe_versions(&self) -> Option<String> {
        let revision = self.find_revision()?;
        let mut text = format!("Revision {revision} is in force.");
        let newest =
            self.iter_versions().map(|versions| versions.coordinator.max_revision).max()?;
        if newest > revision && newest <= Revision::CURRENT as u8 {
            text += &format!(" The next request puts revision {newest} in force.");
        } else if newest > revision {
            let count = self.iter_versions().filter(|it| it.common_revision >= newest).count();
            text += &match self.replicas.len() {
                total if count < total => {
                    format!(" {count} of {total} replicas implement revision {newest}.")
                }
                _ => format!(" All replicas are ready for `selex upgrade activate {newest}`."),
            };
        }
        if let Some(version) = self.iter_versions().filter_map(|it| it.oldest_client_version).min()
        {
            text += &format!(" The oldest connected client has wire version {version}.");
        }
        Some(text)
    }
}

fn list_warnings(replica: ReplicaId, own: &ReplicaStatus) -> Vec<Notice> {
    let create_warning = |text, label: &str, end| {
        Notice { label: Some(label.into()), ..Notice::with_warning(text) }
            .add_events(format!("replica {replica}: {label}"), format!("replica {replica}: {end}"))
    };
    let Progress { clock_difference_s, unconfirmed_epoch, expected_worker_count, .. } =
        own.progress;
    let clock = (clock_difference_s > MAX_CLOCK_DIFFERENCE_S).then(|| {
        let text = format!(
            "block time differs from the system clock of replica {replica} by {clock_difference_s} s"
        );
        create_warning(text, "wrong clock", "its clock agrees with block time")
    });
    let epoch = unconfirmed_epoch.map(|epoch| {
        let text = format!("on replica {replica}, {}", Progress::describe_unconfirmed_epoch(epoch));
        create_warning(text, "unconfirmed epoch", "it waits for no epoch")
    });
    let disk = own.has_full_disk.then(|| {
        let text =
            format!("a worker's disk of replica {replica} is full, which delays checkpoints");
        create_warning(text, "full disk", "no disk is full")
    });
    let workers = (own.worker_count < expected_worker_count).then(|| {
        let label = format!("{} of {expected_worker_count} workers connected", own.worker_count);
        create_warning(format!("replica {replica} has {label}"), &label, "no worker is missing")
    });
    let address = own.unreachable_workers.first().map(|worker| {
        let text = format!("peers cannot connect to worker {worker} of replica {replica}");
        let label = format!("worker {worker} unreachable for peers");
        create_warning(text, &label, "peers reach its connected workers")
    });
    [clock, epoch, disk, workers, address].into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use selex_types::{Outage, WorkerId};

    use super::*;
    use crate::QueryError;

    #[test]
    fn only_a_repairing_replica_is_explained() {
        let mut status = ClusterStatus::compare_reports(vec![Ok(ReplicaStatus::default()); 4]);
        status.replicas.iter_mut().for_each(|report| report.state = ReplicaState::Healthy);
        assert_eq!(status.explain_repair(), None);
        status.replicas[1].state = ReplicaState::Repairing;
        status.replicas[1].unrecovered_bucket_count = None;
        assert!(status.explain_repair().unwrap().contains("normal after a start"));
        // A replica that only moves buckets between its workers is not faulty.
        status.replicas[1].unrecovered_bucket_count = Some(0);
        assert_eq!(status.explain_repair(), None);
    }

    #[test]
    fn clock_warning_names_only_replicas_beyond_the_threshold() {
        let reports = [0, 60, 61, 0].map(|difference_s| {
            let mut status = ReplicaStatus::default();
            status.progress.clock_difference_s = difference_s;
            Ok(status)
        });
        let mut notices = ClusterStatus::compare_reports(reports.into()).list_notices();
        notices.retain(|notice| notice.is_warning);
        assert_eq!(
            Vec::from_iter(notices.into_iter().filter_map(|notice| notice.text)),
            ["WARNING: block time differs from the system clock of replica 2 by 61 s."]
        );
    }

    #[test]
    fn headline_names_missing_workers_drains_and_refusals() {
        let mut report = ReplicaStatus { worker_count: 1, ..Default::default() };
        (report.progress.is_overloaded, report.progress.late_reply_percent) = (true, 3);
        let mut reports = vec![report; 4];
        reports[1].progress.expected_worker_count = 2;
        reports[2].draining_workers.push((WorkerId(0), 7));
        let headline =
            ClusterStatus::compare_reports(reports.into_iter().map(Ok).collect()).describe_health();
        for expected in ["refused", "3%", "lack a worker: 1.", "draining process: 2."] {
            assert!(headline.contains(expected), "{headline}");
        }
    }

    #[test]
    fn survivors_of_an_outage_are_not_called_faulty() {
        let mut stalled = ReplicaStatus::default();
        stalled.progress.outage = Some(Outage::NotOrdering);
        let error = QueryError::Timeout { replica: ReplicaId(2), timeout: Duration::ZERO };
        let status =
            ClusterStatus::compare_reports([vec![Ok(stalled); 2], vec![Err(error); 2]].concat());
        assert_eq!(status.describe_faulty_replicas(), "2, beside 2 stalled");
    }

    #[test]
    fn summary_follows_an_upgrade_and_ignores_one_false_revision() {
        let describe = |replicas: [(u8, u8); 4]| {
            let reports = replicas.map(|(revision, max_revision)| {
                let mut status = ReplicaStatus::default();
                status.versions.coordinator.max_revision = max_revision;
                (status.versions.revision, status.versions.common_revision) =
                    (revision, max_revision);
                Ok(status)
            });
            ClusterStatus::compare_reports(reports.into()).describe_versions().unwrap()
        };
        assert_eq!(
            describe([(9, 4), (4, 5), (4, 5), (4, 4)]),
            "Revision 4 is in force. 2 of 4 replicas implement revision 5."
        );
        assert!(describe([(4, 5); 4]).ends_with("ready for `selex upgrade activate 5`."));
        assert_eq!(describe([(5, 5); 4]), "Revision 5 is in force.");
        assert_eq!(
            describe([(3, 4); 4]),
            "Revision 3 is in force. The next request puts revision 4 in force."
        );
    }
}
