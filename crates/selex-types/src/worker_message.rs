//! Messages between a coordinator and its workers, and between the workers of all replicas.
//!
//! A coordinator's link to a worker is reliable and ordered; when it breaks, the worker has left.
//! Links between workers may lose messages.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use smallvec::SmallVec;

use crate::codec::{deserialize_short_list, serialize_short_list};
use crate::{
    AttemptHistory, BucketId, Caller, ClusterId, Digest, Failure, LogicVersion, Membership,
    ObjectDelta, ObjectEntry, ObjectId, ObjectVersion, Outcome, Parameters, Plan, PublicKey,
    ReplicaId, ReplicaSet, Revision, SecretKey, Sequence, Signable, Signature, Signed, TaskMode,
    Timestamp, WorkerAddress, WorkerCounters, WorkerId,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkerInfo {
    pub id: WorkerId,
    /// The key with which the worker authenticates its links.
    pub key: PublicKey,
    /// `host:port` at which the worker serves fetches.
    pub address: String,
    pub thread_count: u16,
    /// Signs the fields above and the worker's replica with `key`. Without it, a faulty replica could
    /// claim correct workers, and have its own fetches charged to them or theirs to itself.
    pub proof: Signature,
    /// The newest version that the worker's build implements. Only its own coordinator uses it.
    pub max_logic_version: LogicVersion,
    /// The worker serves fetches, but owns no bucket while another can. Its coordinator sets this, and
    /// the worker's process repeats the value of its last [`Directory`] on each new link.
    pub is_draining: bool,
}

#[derive(BorshSerialize)]
struct WorkerStatement<'a> {
    worker: WorkerAddress,
    address: &'a str,
    thread_count: u16,
}

impl Signable for WorkerStatement<'_> {
    const DOMAIN: &'static str = "selex worker";
}

impl WorkerInfo {
    /// Describes the worker that holds `key`, with its proof.
    pub fn create_signed(
        cluster: ClusterId,
        key: &SecretKey,
        worker: WorkerAddress,
        address: &str,
        thread_count: u16,
        max_logic_version: LogicVersion,
    ) -> Self {
        let proof = key.sign(cluster, WorkerStatement { worker, address, thread_count }).signature;
        Self {
            id: worker.worker,
            key: key.public_key(),
            address: address.into(),
            thread_count,
            proof,
            max_logic_version,
            is_draining: false,
        }
    }

    /// Returns whether the holder of `key` has stated that it is this worker of `replica`.
    pub fn is_worker_of(&self, cluster: ClusterId, replica: ReplicaId) -> bool {
        let worker = WorkerAddress { replica, worker: self.id };
        let body =
            WorkerStatement { worker, address: &self.address, thread_count: self.thread_count };
        self.key.validate().is_ok()
            && Signed { body, signature: self.proof }.is_signed_by(cluster, self.key)
    }
}

/// Whom a worker fetches from and serves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Directory {
    /// The number of the revision in force. A worker that lacks it stops.
    pub revision: u8,
    pub parameters: Parameters,
    pub membership: Membership,
    /// The live workers of each replica, as that replica announced them.
    pub workers: Vec<Vec<WorkerInfo>>,
    /// Administrators' keys, which may fetch any object.
    pub administrator_keys: Vec<PublicKey>,
    pub demoted: ReplicaSet,
    pub suspected: ReplicaSet,
}

impl Directory {
    pub fn find_worker(&self, address: WorkerAddress) -> Option<&WorkerInfo> {
        self.workers.get(address.replica.index())?.iter().find(|info| info.id == address.worker)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WorkerCommand {
    /// The first command on a link, and sent again when anything in it changes.
    Directory(Box<Directory>),
    /// Execute once every input is available, oldest task first, shared writes before others.
    /// A task for a sequence that is still pending is ignored.
    /// A speculation at that sequence is dropped.
    Execute(Task),
    /// Execute a task of a block that is not final, and report [`WorkerEvent::Speculated`] unless it
    /// is confirmed first. The driver may answer [`WorkerEvent::Declined`] instead. An earlier
    /// speculation at the sequence must have been cancelled.
    Speculate {
        id: SpeculationId,
        task: Task,
    },
    /// The speculations at these sequences equal the final tasks, so their outputs become versions.
    /// Each outcome is reported only once. A sequence without a speculation is ignored.
    Confirm(Vec<Sequence>),
    /// A task needs an output of this request, which is executed elsewhere. Predict it, until a
    /// [`Self::Resolve`] for that output. The request's tables are given as absent.
    Predict(Task),
    /// The digest of a version that a task was given without a location is now trusted.
    Resolve {
        key: ObjectVersion,
        location: Location,
    },
    /// Drop the task unless it is already running. A speculation is dropped with its outputs.
    Cancel(Sequence),
    /// If a thread is executing this request, treat its time limit as exceeded. The driver does that.
    Interrupt(Sequence),
    /// Answer [`WorkerEvent::Attempts`]. The driver does that.
    QueryAttempts(Task),
    /// Answer [`WorkerEvent::Pong`].
    Ping,
    /// Fetch `entry` from `source` only to verify it, and report [`WorkerEvent::WrongBytes`] on a mismatch.
    Probe {
        source: WorkerAddress,
        entry: ObjectEntry,
    },
    Persist(PersistJob),
    /// A checkpoint through `sequence` is stable and on disk. Tasks up to it are dropped, and
    /// outputs up to it need not stay in memory once no persist job needs them. `changes` has the
    /// checkpoint's versions that are newer than the previous stable checkpoint, in the buckets of
    /// earlier checkpoints' jobs (possibly spread over several commands): the jobs no longer need
    /// older versions of those objects.
    Stabilize {
        sequence: Sequence,
        changes: Vec<ObjectVersion>,
    },
    /// The maintainers have written a checkpoint through this sequence, so outputs up to it need not
    /// stay in memory.
    ReleaseOutputs(Sequence),
    /// Of each object's stored versions up to this sequence, delete all but the newest. That one
    /// stays even if it is outdated, as the base of a later fetch.
    Prune(Sequence),
    /// Delete from disk every version up to `sequence` of every object in `bucket`.
    Release {
        bucket: BucketId,
        sequence: Sequence,
    },
    /// Answer [`WorkerEvent::Absent`] without a copy, and [`WorkerEvent::Present`] with a verified one
    /// on disk. Any other copy gives no answer.
    FindVersion(VersionSearch),
    /// No replica has this version. Persist jobs and tasks with [`TaskMode::may_lack_input`] skip
    /// it. Other tasks that need it wait until they are cancelled.
    DeclareLost(ObjectVersion),
    /// A copy of this object has returned, so none of its versions counts as lost.
    ClearLoss(ObjectId),
    /// Verify every stored version now. The driver does that, and reports [`WorkerEvent::Scrubbed`].
    Scrub {
        request_number: u64,
    },
    /// Get and keep these versions of datasets. The driver does that, and reports [`WorkerEvent::Datasets`].
    Datasets(crate::DatasetAssignment),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Task {
    pub sequence: Sequence,
    pub time: Timestamp,
    pub running_time: Timestamp,
    /// See [`crate::Rules::get_request_revision`].
    pub revision: Revision,
    pub caller: Caller,
    pub logic_version: LogicVersion,
    pub idempotency_key: Option<Digest>,
    #[borsh(
        serialize_with = "crate::since_wire_7::serialize",
        deserialize_with = "crate::since_wire_7::deserialize"
    )]
    pub key_use: crate::KeyUse,
    pub mode: TaskMode,
    /// Once it is ready, the tasks of up to this many later requests start before it.
    pub yield_count: u32,
    /// The failure that the order decided for a request with an idempotency key. The task only
    /// retains it under that key, so `plan` has no other objects than the key tables.
    pub rejection: Option<Box<Failure>>,
    pub payload: Bytes,
    pub plan: Plan,
    /// One per access of `plan`.
    pub inputs: Vec<TaskInput>,
}

/// Distinguishes the speculations at one sequence. A coordinator counts from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpeculationId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TaskInput {
    /// The request creates the object, which starts empty. Or it is a dataset, which has no [`Location`].
    Absent,
    /// Without a `location`, the version comes from this worker's own execution of the request
    /// `version`, past or future, or after a [`WorkerCommand::Resolve`], whichever is first.
    Version { version: Sequence, location: Option<Location> },
}

/// The trusted digest of a version, and workers that probably have it in memory.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub digest: Digest,
    #[borsh(serialize_with = "serialize_short_list", deserialize_with = "deserialize_short_list")]
    pub producers: SmallVec<[WorkerAddress; 4]>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct PersistJobId(pub u64);

/// Why a worker puts versions on disk, in descending priority. Requests' inputs precede them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PersistPriority {
    /// A checkpoint's changes to a bucket of which this replica stores at least outdated copies.
    Maintainer,
    /// A checkpoint's changes to any other bucket that lacks holders.
    Substitute,
    /// What is missing of the stable checkpoint.
    Repair,
    /// The objects of which a standby has no copy. Any stored version counts as persisted.
    Standby,
}

impl PersistPriority {
    pub const ALL: [Self; 4] = [Self::Maintainer, Self::Substitute, Self::Repair, Self::Standby];
}

/// The argument of [`WorkerCommand::FindVersion`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionSearch {
    pub entry: ObjectEntry,
    /// An older version with the same digest counts, and is stored as `entry`. The empty object
    /// precedes every version, and is only cached.
    pub accepts_older_version: bool,
    /// Read and verify a stored copy of `entry`.
    pub verifies_copy: bool,
}

/// Put these versions durably on disk, fetching them if need be, then report [`WorkerEvent::Persisted`].
/// A version that a stable checkpoint has superseded counts as persisted. A job never fails: it is
/// tried until it completes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PersistJob {
    pub id: PersistJobId,
    pub priority: PersistPriority,
    /// The stored versions may be outdated copies, whose damage counts as no fault. Each page that
    /// the job reuses is therefore read and verified.
    pub verifies_stored_pages: bool,
    /// Each version with its [`Location::producers`].
    pub entries: Vec<(ObjectEntry, Vec<WorkerAddress>)>,
}

/// The free space on a worker's disk, relative to a reserve that grows with its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum DiskSpace {
    Sufficient,
    /// Less than twice the reserve. No outdated copies are added.
    Low,
    /// Less than the reserve. Outdated copies are deleted, and no lease keeps superseded versions.
    Critical,
    /// Too little for a window of writes. Versions are written one at a time, since only new
    /// checkpoints let a replica delete more.
    Full,
    /// Too little for the largest object. No version is written.
    Exhausted,
}

/// What a task took in its worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionUsage {
    /// From the task's arrival until it had all inputs.
    pub input_wait_us: u32,
    /// From then until its end, less `cpu_us`.
    pub queue_wait_us: u32,
    /// The thread's CPU time.
    pub cpu_us: u32,
    /// The bytes that were loaded or fetched for it.
    pub acquired_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WorkerEvent {
    Executed {
        sequence: Sequence,
        outcome: Outcome,
        usage: ExecutionUsage,
        /// The task had [`TaskMode::is_imposed`], and was no rejection, which a block can still replace.
        is_imposed: bool,
    },
    /// A speculative task has finished. `id` is the default if it was cancelled while it ran.
    Speculated {
        id: SpeculationId,
        sequence: Sequence,
        outcome: Outcome,
        usage: ExecutionUsage,
    },
    /// The worker has ignored this speculation, and needs [`WorkerCommand::Execute`] for its task.
    Declined {
        id: SpeculationId,
        sequence: Sequence,
    },
    /// No source delivered this version. The worker keeps trying, and also takes the output of a
    /// later execution of the version's request.
    Unavailable(ObjectVersion),
    /// The same for a version that only persist jobs need, or that is on the disk of a slow source.
    UnavailableForJobs(ObjectVersion),
    Pong,
    Persisted(Vec<PersistJobId>),
    /// The task is dropped because of its earlier attempts.
    Refused {
        sequence: Sequence,
        history: AttemptHistory,
    },
    /// The answer to [`WorkerCommand::QueryAttempts`].
    Attempts {
        sequence: Sequence,
        history: AttemptHistory,
    },
    /// The outputs that must stay in memory now take this much of their limit.
    OutputMemory {
        percent: u16,
    },
    /// Sent after the first change to the store, and then whenever the value changes.
    DiskSpace(DiskSpace),
    /// Whether workers of f + 1 other replicas are connected to this one's fetch address. It is sent
    /// at each change, and true is the initial value.
    Reachable(bool),
    /// Checkpoints supersede versions that are still queued on the worker's link. It is sent at each
    /// such checkpoint.
    Congested,
    /// What the worker's build implements. It answers each [`WorkerCommand::Directory`].
    Versions(crate::SupportedVersions),
    /// A stored version of this object was damaged and has been removed.
    Damaged(ObjectId),
    /// A worker of this replica served bytes that do not match their digest.
    WrongBytes(ReplicaId),
    Counters(WorkerCounters),
    /// The durations of the worker's steps since the previous such event.
    StepDurations(Box<crate::DurationHistogram>),
    /// The version of a [`WorkerCommand::FindVersion`] is neither in memory nor on disk.
    Absent(VersionSearch),
    /// It is empty, or the worker has read and verified a stored copy, whichever search has asked.
    Present(ObjectVersion),
    /// Every stored version has been verified in the last `duration_us`, after the request of this
    /// number, or 0.
    Scrubbed {
        duration_us: u64,
        request_number: u64,
    },
    /// A requested scrub has made progress.
    ScrubAdvanced,
    /// All versions of datasets that the worker keeps. It is sent at each change.
    Datasets(Vec<crate::DatasetProgress>),
    /// A [`WorkerCommand::Directory`] has changed the [`WorkerInfo::is_draining`] that the process keeps.
    Draining(bool),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FetchMessage {
    /// `base` has the pages of the requester's older version, if any.
    Request {
        fetch_id: u64,
        key: ObjectVersion,
        #[borsh(
            deserialize_with = "crate::deserialize_list::<{ crate::limits::MAX_PAGE_COUNT }, _>"
        )]
        base: Vec<crate::BasePage>,
    },
    /// `delta` is `None` if the sender does not have the version.
    Response { fetch_id: u64, delta: Option<ObjectDelta> },
    /// In place of a response: the requester has used up its share of `resource`. The sender may have
    /// the version. It is as long as the response without a delta that replaces it in wire version 6.
    Busy { fetch_id: u64, resource: FetchResource },
    /// Like `Request`, which replaces it in wire version 6, but a copy with another digest counts as
    /// absent. A correct worker has one if a loss has replaced the outcome that produced it.
    RequestWithDigest {
        fetch_id: u64,
        key: ObjectVersion,
        digest: Digest,
        #[borsh(
            deserialize_with = "crate::deserialize_list::<{ crate::limits::MAX_PAGE_COUNT }, _>"
        )]
        base: Vec<crate::BasePage>,
    },
}

impl FetchMessage {
    pub fn is_request(&self) -> bool {
        matches!(self, Self::Request { .. } | Self::RequestWithDigest { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FetchResource {
    Disk,
    Link,
}
