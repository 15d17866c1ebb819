//! What a driver gives the worker, and what it does for it.

use selex_service::{
    Context, EarlyExecution, Service, abort_request, find_loss_failure, insert_unresolved_key,
    rebuild_key_index, run_request,
};
use selex_types::{
    BucketId, CertifiedResult, Digest, DiskSpace, Failure, FetchMessage, IndexChange, Object,
    ObjectEntry, ObjectId, ObjectPatch, ObjectVersion, Outcome, Plan, Sequence, SizeClass,
    SizeClasses, Task, TaskMode, WorkerAddress, WorkerCommand, WorkerEvent,
};

use super::{TentativeJob, TentativeOutput};
use crate::outcome_checksum::{OmittedWrites, compute_checksum};

#[derive(Clone, Debug)]
pub struct WorkerConfig {
    pub address: WorkerAddress,
    /// The number of executions that the driver runs at once.
    pub thread_count: usize,
    /// The capacity of the cache of object versions.
    pub cache_bytes: u64,
    /// The highest rate at which repair fetches objects. Must be positive.
    pub repair_bytes_per_second: u64,
}

impl WorkerConfig {
    pub const DEFAULT_REPAIR_BYTES_PER_SECOND: u64 = 200_000_000;
}

/// The other end of a [`FetchMessage`]. The worker sends requests only to [`Peer::Worker`], and
/// answers a request to the peer that sent it. The driver authenticates peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    Worker(WorkerAddress),
    /// A connection that the driver accepted from a worker or an administrator.
    Connection(u64),
}

pub type LoadedDatasets = std::sync::Arc<[std::sync::Arc<selex_types::Dataset>]>;

#[derive(Debug)]
pub enum Input {
    Command(WorkerCommand),
    Message {
        sender: Peer,
        message: FetchMessage,
    },
    /// The link to this worker failed, so its pending requests need not time out. Optional.
    Unreachable(WorkerAddress),
    Executed {
        output: ExecutionOutput,
        cpu_us: u32,
    },
    TentativeFinished {
        output: TentativeOutput,
        cpu_us: u32,
    },
    Loaded {
        id: LoadId,
        result: LoadResult,
    },
    /// The oldest unanswered [`Action::Store`] has finished.
    Stored(StoreResult),
    /// The scrubber has removed a damaged version of this object.
    Damaged(ObjectId),
    /// The versions of datasets that the driver now has in memory.
    Datasets(LoadedDatasets),
}

#[derive(Debug)]
pub enum Action {
    /// Send the event to the coordinator. The driver adds [`WorkerEvent::Counters`] itself.
    Report(WorkerEvent),
    Send {
        recipient: Peer,
        message: FetchMessage,
    },
    /// Queue the execution, then give [`Input::Executed`]. A free thread takes the one with the lowest
    /// [`Rank`](super::Rank). No two unanswered executions have the same rank.
    Execute(Box<Execution>),
    /// Queue the job among the executions, then give [`Input::TentativeFinished`].
    RunTentative(TentativeJob),
    /// Read the newest stored version of `key.object` that is at most `key.version`, then give
    /// [`Input::Loaded`]. Loads may run in any order, also relative to [`Action::Store`].
    Load {
        id: LoadId,
        key: ObjectVersion,
        purpose: LoadPurpose,
    },
    /// Run the operation after all earlier ones, then give [`Input::Stored`].
    Store(StoreOperation),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LoadId(pub u64);

/// Why a version is loaded, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadPurpose {
    /// A task or a checkpoint waits for it.
    Foreground,
    /// The same, but memory has another version as the base of a fetch.
    Refresh,
    /// A peer asked for it.
    Serving,
    Repair,
}

impl LoadPurpose {
    /// Returns whether an older version is of no use, so that it may be reported as absent.
    pub fn needs_exact_version(self) -> bool {
        matches!(self, Self::Refresh | Self::Serving)
    }
}

#[derive(Debug)]
pub enum LoadResult {
    Absent,
    /// The worker verifies `object` before it executes on it.
    Found {
        version: Sequence,
        object: Object,
    },
    /// The version failed the store's own checks, and the store has removed it.
    Damaged,
}

#[derive(Debug)]
pub enum StoreOperation {
    /// Answer [`StoreResult::Presence`].
    CheckPresence(Vec<ObjectEntry>),
    /// Store each version, unless it is already stored with the same digest.
    Write(Vec<VersionWrite>),
    /// Store each version whose unchanged pages are stored, and answer [`StoreResult::Patched`].
    Patch(Vec<(ObjectVersion, ObjectPatch)>),
    /// Make all stored versions durable.
    Sync,
    /// [`WorkerCommand::Prune`].
    Prune(Sequence),
    /// [`WorkerCommand::Release`].
    Release { bucket: BucketId, sequence: Sequence },
}

#[derive(Debug)]
pub struct VersionWrite {
    pub key: ObjectVersion,
    pub object: Object,
    /// Read the stored pages that the version uses, and write those again that are damaged.
    pub verifies_stored_pages: bool,
}

#[derive(Debug)]
pub enum StoreResult {
    /// One for each entry of [`StoreOperation::CheckPresence`].
    Presence(Vec<Presence>),
    /// For each version of [`StoreOperation::Patch`], whether it is now stored.
    Patched(Vec<bool>),
    /// The result of every other operation, with the space that is left after it.
    Done(DiskSpace),
}

/// What a store's index has of a version.
#[derive(Debug, PartialEq, Eq)]
pub enum Presence {
    /// The version, with the expected digest.
    Present,
    /// Only older versions. The newest has these page digests.
    Outdated(Vec<Digest>),
    /// A copy whose last read failed. It needs a replacement, but may be intact.
    Unreadable,
    Absent,
}

/// A task with its verified inputs.
#[derive(Debug)]
pub struct Execution {
    pub(super) task: Task,
    pub(super) inputs: Vec<Object>,
    /// The inputs that no replica has, with their digests. They are empty in `inputs`.
    pub(super) lost_inputs: Vec<(ObjectId, Digest)>,
}

/// What [`Execution::run`] produced.
#[derive(Debug)]
pub struct ExecutionOutput {
    pub(super) sequence: Sequence,
    pub(super) outcome: Outcome,
    pub(super) versions: Vec<(ObjectVersion, Object)>,
    /// The written objects that `versions` lacks.
    pub(super) omitted_objects: Vec<ObjectId>,
    /// See [`WorkerEvent::Executed`].
    pub(super) is_imposed: bool,
}

impl Execution {
    pub fn task(&self) -> &Task {
        &self.task
    }

    pub fn run(&self, service: &dyn Service) -> ExecutionOutput {
        let Task { ref payload, ref plan, .. } = self.task;
        let context = Context::from_task(&self.task);
        let failure = match &self.task.mode {
            TaskMode::Fail(failure) => match **failure {
                Failure::OutcomeLost => return self.lose_outputs(service, &context),
                // A lost table may have the key's first outcome, which an abort must not contradict.
                Failure::Aborted if self.may_lack_key(service, &context) => {
                    return self.skip_request(service, &context, IndexChange::Keep);
                }
                _ => Some(Failure::clone(failure)),
            },
            TaskMode::FailWithout(omitted) => {
                let failure = find_loss_failure(&context, omitted.iter().copied());
                Some(failure.expect("the mode names an input"))
            }
            &TaskMode::Skip(change) => {
                return self.skip_request(service, &context, change);
            }
            TaskMode::LoseAllOutputs => return self.create_lost_outputs(None),
            &TaskMode::Recover(result) => return self.recover_outputs(service, &context, result),
            TaskMode::RebuildUnchanged(outcome)
            | TaskMode::RebuildFailure(outcome)
            | TaskMode::RebuildSuccess(outcome) => {
                return self.rebuild_outputs(service, &context, Outcome::clone(outcome));
            }
            _ => self.task.rejection.as_deref().cloned(),
        };
        let (outcome, outputs) = match failure {
            Some(failure) => abort_request(service, &context, payload, plan, &self.inputs, failure),
            None => run_request(service, &context, payload, plan, &self.inputs),
        };
        if self.task.mode.is_imposed() {
            // A block can still replace a rejection, as it can the result of an execution.
            let is_imposed = !matches!(self.task.mode, TaskMode::FailWithout(_));
            return ExecutionOutput { is_imposed, ..self.omit_lost_outputs(outcome, outputs) };
        }
        self.create_output(outcome, outputs)
    }

    /// Returns what [`Self::run`] would, if `early` is an execution of this task that has seen nothing
    /// but what the inputs have.
    pub(super) fn validate_early_execution(
        &self,
        service: &dyn Service,
        early: &EarlyExecution,
    ) -> Option<ExecutionOutput> {
        let (Task { payload, plan, .. }, context) = (&self.task, Context::from_task(&self.task));
        let (outcome, outputs) = early.validate(service, &context, payload, plan, &self.inputs)?;
        Some(self.create_output(outcome, outputs))
    }

    fn create_output(&self, outcome: Outcome, outputs: Vec<Object>) -> ExecutionOutput {
        let Task { sequence, ref plan, .. } = self.task;
        let keys = plan.iter_writes().map(|object| ObjectVersion { object, version: sequence });
        ExecutionOutput {
            sequence,
            outcome,
            versions: keys.zip(outputs).collect(),
            omitted_objects: Vec::new(),
            is_imposed: false,
        }
    }

    /// Returns whether a key table is lost, and no other one has the reply to the request's key.
    fn may_lack_key(&self, service: &dyn Service, context: &Context) -> bool {
        if !context.revision.has_key_index()
            || !self.lost_inputs.iter().any(|(lost, _)| lost.is_key_table())
        {
            return false;
        }
        let Task { payload, plan, .. } = &self.task;
        let (outcome, _) =
            abort_request(service, context, payload, plan, &self.inputs, Failure::Aborted);
        !matches!(outcome.result, Err(Failure::Repeated { .. }))
    }

    /// See [`TaskMode::Skip`]. Only with [`IndexChange::MarkKey`] does the outcome depend on a loss.
    fn skip_request(
        &self,
        service: &dyn Service,
        context: &Context,
        change: IndexChange,
    ) -> ExecutionOutput {
        let (outcome, outputs) = keep_inputs(&self.task.plan, &self.inputs, Failure::InputLost);
        let ExecutionOutput { mut outcome, mut versions, .. } =
            self.omit_lost_outputs(outcome, outputs);
        let index = self.task.plan.iter_writes().position(ObjectId::is_key_index_node);
        if let Some(index) = index.filter(|_| change != IndexChange::Keep) {
            outcome.write_digests[index] = Digest::LOST;
            versions.retain(|(key, _)| !key.object.is_key_index_node());
            if change == IndexChange::MarkKey {
                let marked = self.lose_outputs(service, context);
                outcome.write_digests[index] = marked.outcome.write_digests[index];
                outcome.size_classes = marked.outcome.size_classes;
                versions.extend(marked.versions);
            }
        }
        self.create_imposed_output(outcome, versions)
    }

    /// An output with another digest contradicts `outcome`, as a wrong execution would.
    fn rebuild_outputs(
        &self,
        service: &dyn Service,
        context: &Context,
        mut outcome: Outcome,
    ) -> ExecutionOutput {
        let Task { sequence, ref payload, ref plan, .. } = self.task;
        let execution = match outcome.result.clone() {
            _ if matches!(self.task.mode, TaskMode::RebuildUnchanged(_)) => None,
            Err(Failure::InputLost) => None,
            Err(failure) => {
                Some(abort_request(service, context, payload, plan, &self.inputs, failure))
            }
            // The key of a success was new, as it is in an empty index.
            Ok(_) if self.lacks_only_key_index() => {
                Some(run_request(service, context, payload, plan, &self.inputs))
            }
            Ok(_) => None,
        };
        let mut outputs: Vec<_> = match execution {
            Some((_, outputs)) => outputs.into_iter().map(Some).collect(),
            None => plan.iter_writes().map(|_| None).collect(),
        };
        if let Some((index, node)) =
            rebuild_key_index(service, context, payload, plan, &self.inputs, &outcome)
        {
            outputs[index] = Some(node);
        }
        let writes = plan.accesses.iter().zip(&self.inputs).filter(|(access, _)| access.is_write());
        let mut versions = Vec::new();
        for (((access, input), output), digest) in
            writes.zip(outputs).zip(&mut outcome.write_digests)
        {
            let object = access.object;
            // A table that is lost by now may have had the key, so that nothing was inserted.
            let output = if input.digest() == *digest { Some(input.clone()) } else { output };
            if let Some(output) = output
                && *digest != Digest::LOST
                && self.lost_inputs.iter().all(|&(lost, _)| lost != object)
            {
                *digest = output.digest();
                versions.push((ObjectVersion { object, version: sequence }, output));
            }
        }
        self.create_imposed_output(outcome, versions)
    }

    fn lacks_only_key_index(&self) -> bool {
        self.lost_inputs.iter().all(|(lost, _)| lost.is_key_index_node())
    }

    /// The written node of the key index is lost even if only its ancestor was, without which no request
    /// can use it. So the outcome does not depend on which nodes this replica lacks.
    fn recover_outputs(
        &self,
        service: &dyn Service,
        context: &Context,
        result: CertifiedResult,
    ) -> ExecutionOutput {
        let Task { ref payload, ref plan, .. } = self.task;
        let (mut outcome, outputs) = match result {
            CertifiedResult::Success { checksum } => {
                let execution = (self.lacks_only_key_index())
                    .then(|| run_request(service, context, payload, plan, &self.inputs));
                let is_certified = |(outcome, _): &(Outcome, _)| {
                    let encoded = selex_types::EncodedOutcome::from(outcome);
                    outcome.result.is_ok()
                        && compute_checksum(&OmittedWrites::new(plan), encoded.as_slice())
                            == checksum
                };
                match execution.filter(is_certified) {
                    Some(execution) => execution,
                    None if context.revision.orders_index_losses() => {
                        return self.create_lost_outputs(None);
                    }
                    None => return self.lose_outputs(service, context),
                }
            }
            CertifiedResult::Failure => {
                keep_inputs(&self.task.plan, &self.inputs, Failure::OutcomeLost)
            }
        };
        let nodes = plan.iter_writes().filter(|object| object.is_table_node());
        for (node, size_class) in nodes.zip(&mut outcome.size_classes.0) {
            if node.is_key_index_node() {
                *size_class = SizeClass::UNKNOWN;
            }
        }
        let ExecutionOutput { mut outcome, mut versions, .. } =
            self.omit_lost_outputs(outcome, outputs);
        versions.retain(|(key, _)| !key.object.is_key_index_node());
        for (object, digest) in plan.iter_writes().zip(&mut outcome.write_digests) {
            if object.is_key_index_node() {
                *digest = Digest::LOST;
            }
        }
        self.create_imposed_output(outcome, versions)
    }

    fn create_imposed_output(
        &self,
        outcome: Outcome,
        versions: Vec<(ObjectVersion, Object)>,
    ) -> ExecutionOutput {
        let Task { sequence, ref plan, .. } = self.task;
        let is_omitted = |&object: &ObjectId| versions.iter().all(|(key, _)| key.object != object);
        let omitted_objects = plan.iter_writes().filter(is_omitted).collect();
        ExecutionOutput { sequence, outcome, versions, omitted_objects, is_imposed: true }
    }

    /// Only the key index gets a new version with bytes.
    fn lose_outputs(&self, service: &dyn Service, context: &Context) -> ExecutionOutput {
        let Task { payload, plan, .. } = &self.task;
        self.create_lost_outputs(insert_unresolved_key(
            service,
            context,
            payload,
            plan,
            &self.inputs,
        ))
    }

    /// `marked_node` is the result of [`insert_unresolved_key`].
    fn create_lost_outputs(&self, marked_node: Option<(usize, Object)>) -> ExecutionOutput {
        let Task { sequence, ref plan, .. } = self.task;
        let (writes, mut versions) = (Vec::from_iter(plan.iter_writes()), Vec::new());
        let mut write_digests = vec![Digest::LOST; writes.len()];
        if let Some((index, node)) = marked_node
            && self.lost_inputs.iter().all(|&(lost, _)| lost != writes[index])
        {
            write_digests[index] = node.digest();
            versions.push((ObjectVersion { object: writes[index], version: sequence }, node));
        }
        let get_size_class = |&node: &ObjectId| {
            let version = versions.iter().find(|(key, _)| key.object == node);
            SizeClass::from_byte_count(version.map_or(0, |(_, bytes)| bytes.len()))
        };
        let nodes = writes.iter().filter(|object| object.is_table_node() && !versions.is_empty());
        let size_classes = SizeClasses(nodes.map(get_size_class).collect());
        let outcome = Outcome { result: Err(Failure::OutcomeLost), write_digests, size_classes };
        self.create_imposed_output(outcome, versions)
    }

    /// A lost object keeps its digest, and has no output.
    fn omit_lost_outputs(&self, mut outcome: Outcome, outputs: Vec<Object>) -> ExecutionOutput {
        let Task { sequence, ref plan, .. } = self.task;
        let mut versions = Vec::new();
        for ((object, output), digest) in
            plan.iter_writes().zip(outputs).zip(&mut outcome.write_digests)
        {
            match self.lost_inputs.iter().find(|(lost, _)| *lost == object) {
                Some((_, lost_digest)) => *digest = *lost_digest,
                None => versions.push((ObjectVersion { object, version: sequence }, output)),
            }
        }
        self.create_imposed_output(outcome, versions)
    }
}

/// Returns an outcome with `failure` whose outputs are the `inputs` that `plan` writes, key tables included.
pub fn keep_inputs(plan: &Plan, inputs: &[Object], failure: Failure) -> (Outcome, Vec<Object>) {
    let writes = plan.accesses.iter().zip(inputs).filter(|(access, _)| access.is_write());
    let outputs: Vec<_> = writes.map(|(_, input)| input.clone()).collect();
    let write_digests = outputs.iter().map(Object::digest).collect();
    (Outcome { write_digests, ..Outcome::from_result(Err(failure)) }, outputs)
}
