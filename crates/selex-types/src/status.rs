//! A replica's report on itself. A faulty replica may lie, so readers compare reports.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BucketId, Digest, FaultKind, Height, HistoryStatus, LogicVersion, ObjectId, ReplicaId,
    ReplicaSet, Sequence, StageHistograms, Timestamp,
};

#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ReplicaStatus {
    pub replica: ReplicaId,
    /// When this process started. Counters restart with it.
    pub started_at: Timestamp,
    pub epoch: u64,
    /// The version of the service's logic that is in force.
    pub logic_version: LogicVersion,
    /// The newest version that the coordinator's build implements.
    pub max_logic_version: LogicVersion,
    pub versions: crate::VersionStatus,
    /// See [`crate::Rules::has_unresolved_earlier_calls`].
    pub has_unresolved_earlier_calls: bool,
    /// No client's name is a number other than its identifier.
    #[borsh(
        serialize_with = "crate::since_wire_7::serialize",
        deserialize_with = "crate::since_wire_7::deserialize"
    )]
    #[serde(skip)]
    pub are_numbers_unambiguous: bool,
    pub datasets: Vec<crate::DatasetEntry>,
    /// For each version in `datasets`, the progress of the worker that has the least.
    pub dataset_progress: Vec<crate::DatasetProgress>,
    /// One for each staged version that may be activated.
    #[serde(skip)]
    pub dataset_statements: Vec<crate::Signed<crate::DatasetStatement>>,
    #[borsh(
        serialize_with = "crate::since_wire_7::serialize",
        deserialize_with = "crate::since_wire_7::deserialize"
    )]
    #[serde(default)]
    pub archivers: Vec<crate::ArchiverEntry>,
    pub is_voting: bool,
    /// The replica has caught up and answers clients.
    pub is_ready: bool,
    /// Whether requests are being served.
    pub progress: crate::Progress,
    pub applied_height: Height,
    pub applied_sequence: Sequence,
    pub stable_height: Height,
    pub stable_sequence: Sequence,
    pub stable_root: Digest,
    pub stable_time: Timestamp,
    /// The last request of the latest certified checkpoint, which is not older than the stable one.
    pub certified_sequence: Sequence,
    /// The work that no stable checkpoint covers. Admission stops at 100.
    pub checkpoint_backlog_percent: u32,
    pub scrub: ScrubStatus,
    /// Objects of which no replica has a copy, and the first few of them.
    pub lost_object_count: u64,
    pub lost_objects: Vec<ObjectId>,
    /// The parts of `lost_object_count`. A replica may know only the losses in the buckets that it maintains.
    #[serde(skip)]
    pub lost_counts_by_bucket: BTreeMap<BucketId, u64>,
    /// The first few requests that have ended a process of this replica, and have no outcome yet.
    pub interrupted_requests: Vec<Sequence>,
    /// Those of `interrupted_requests` of which this replica has never had a result.
    pub unanswered_requests: Vec<Sequence>,
    pub demoted: Vec<(ReplicaId, FaultKind)>,
    /// See [`crate::Rules::get_demotions`].
    pub wrong_results: Vec<crate::Demotion>,
    pub suspected: ReplicaSet,
    /// Buckets that the replica must repair before it holds all its objects.
    pub incomplete_bucket_count: u32,
    /// Buckets that the replica does not maintain, or may have lost with a worker, and has no complete copy of.
    #[serde(skip)]
    pub absent_buckets: crate::BucketSet,
    pub recovery: crate::RecoveryStatus,
    /// The buckets of which the replica may lack versions that it has claimed. `None` if it may lack
    /// anything, as after a start.
    #[serde(skip)]
    pub unrecovered_buckets: Option<crate::BucketSet>,
    /// The coordinator takes no new work.
    pub is_draining: bool,
    /// Each draining worker, with the number of buckets for which a vote may still count on it, plus
    /// that of the versions of datasets which another worker lacks.
    pub draining_workers: Vec<(crate::WorkerId, u32)>,
    /// Replicas that have not recovered from a start, or whose checkpoint votes do not show all their
    /// buckets as complete.
    pub repairing: ReplicaSet,
    /// Peers that have voted for checkpoints for 10 s without claiming the changes of their own buckets.
    #[borsh(
        serialize_with = "crate::since_wire_7::serialize",
        deserialize_with = "crate::since_wire_7::deserialize"
    )]
    #[serde(default)]
    pub overdue_writers: ReplicaSet,
    /// Ordered requests that no stable checkpoint covers.
    pub stored_request_count: u64,
    pub uncertified_request_count: u64,
    pub pooled_request_count: u64,
    pub worker_count: u16,
    /// A worker has so little disk space that it writes checkpoints slowly, or not at all.
    pub has_full_disk: bool,
    /// The workers to whose address fewer than f + 1 other replicas are connected.
    pub unreachable_workers: Vec<crate::WorkerId>,
    pub history: HistoryStatus,
    pub counters: CoordinatorCounters,
    /// The sum over the replica's workers.
    pub worker_counters: WorkerCounters,
    /// The time that requests spent in each stage.
    pub stages: StageHistograms,
    /// The durations of agreement's syncs, and of each thread's steps.
    pub activities: crate::ActivityHistograms,
    /// Input from peers that was dropped.
    pub peer_errors: Vec<PeerErrorCount>,
}

/// How often a replica dropped one peer's input for one reason.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PeerErrorCount {
    /// The sender.
    pub peer: ReplicaId,
    /// The reason, such as `invalid_signature`.
    pub kind: String,
    /// The total since the coordinator started.
    pub count: u64,
}

/// The verification of a replica's stored objects.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ScrubStatus {
    /// Every object was read and verified after this block time. It is unknown until each worker has
    /// finished a pass since it started.
    pub verified_at: Option<Timestamp>,
    /// The last [`crate::Query::Scrub`] that the coordinator and all workers have finished.
    pub finished_request_number: u64,
    /// Increases while a requested scrub makes progress.
    pub progress_count: u64,
}

macro_rules! define_counters {
    ($(#[$documentation:meta])* $name:ident { $(#[doc = $help:literal] $field:ident,)* }) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name {
            $(#[doc = $help] pub $field: u64,)*
        }

        impl $name {
            /// Returns each counter's name, description and value.
            pub fn list_counters(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($field), $help.trim(), self.$field),)*]
            }
        }

        impl std::ops::AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                $(self.$field = self.$field.saturating_add(other.$field);)*
            }
        }
    };
}

define_counters! {
    /// Totals since the coordinator started.
    CoordinatorCounters {
        /// Requests that were given a sequence number.
        ordered_request_count,
        /// Ordered requests whose objects have different maintainers.
        cross_object_request_count,
        /// Ordered requests that write a shared object.
        shared_write_count,
        /// Executions on this replica, except those of shared writes.
        execution_count,
        /// CPU time of those executions.
        execution_cpu_us,
        /// Executions started as a substitute for another executor.
        escalated_request_count,
        /// Executions started because another executor was late, though not overdue.
        hedged_request_count,
        /// Executions started because another worker of this replica was silent.
        backup_task_count,
        /// Executions started before their block was final.
        speculated_request_count,
        /// Those of them that did not match the final block.
        discarded_speculation_count,
        /// Executions started only to rebuild an input.
        replayed_request_count,
        /// Requests whose outcome was certified.
        certified_request_count,
        /// Total time from ordering to certification.
        certification_wait_us,
        /// Certified requests with a normal priority that this replica had pooled.
        timed_call_count,
        /// Their total time from the call to certification, including the wait that clients report.
        call_wait_us,
        /// Pooled requests that were certified within their caller's timeout.
        timely_reply_count,
        /// Pooled requests that were certified after their caller's timeout.
        late_reply_count,
        /// Receipts that contradicted a certified outcome.
        wrong_receipt_count,
        /// Requests whose first submission was refused, other than for its key.
        refused_request_count,
        /// Requests that crashed or hung the service in an earlier process of this replica.
        crashed_request_count,
        /// Demotions of any replica.
        demotion_count,
        /// Checkpoints that became stable.
        stable_checkpoint_count,
        /// Checkpoints that were adopted from peers.
        state_sync_count,
        /// Bytes of history that were fetched from peers to fill a gap.
        fetched_history_bytes,
        /// Parts of the history on disk that were found damaged.
        damaged_history_count,
        /// Other files of the coordinator, such as the agreement log, that a scrub found damaged.
        damaged_file_count,
        /// Bytes that the coordinator sent on all links.
        network_sent_bytes,
        /// Bytes written to the agreement log, the checkpoint store and the history.
        disk_written_bytes,
    }
}

define_counters! {
    /// Totals since a worker started.
    WorkerCounters {
        /// Object versions fetched from other workers.
        fetch_count,
        /// Page bytes fetched from other workers.
        fetched_bytes,
        /// Object versions found in memory.
        cache_hit_count,
        /// Object versions read from disk.
        disk_read_count,
        /// Stored object versions that were found damaged.
        damaged_object_count,
        /// Damaged journal or marker files of the object store that the scrubber rewrote.
        damaged_file_count,
        /// Messages from other workers that were malformed or unsolicited.
        rejected_fetch_message_count,
        /// Executions started on predicted inputs.
        early_execution_count,
        /// Those of them whose result was not used.
        discarded_early_execution_count,
        /// Executions that slept for their declared cost, under `--sleeping-executions`.
        sleeping_execution_count,
        /// Bytes sent to other workers.
        network_sent_bytes,
        /// Bytes written to the object store.
        disk_written_bytes,
    }
}
