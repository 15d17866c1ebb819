//! One worker's consecutive final tasks, as references to their descriptors.
//!
//! The tracker adds only what its log knows. The thread of the worker or of its link then copies the
//! plans and looks up the stable checkpoint's digests, which divides that work by worker.

use std::sync::Arc;

use selex_types::{
    Location, ObjectVersion, Sequence, Snapshot, Task, TaskInput, TaskMode, WorkerAddress,
    WorkerCommand, prefetch,
};
use smallvec::SmallVec;

use crate::coordinator::descriptor::SharedDescriptor;
use crate::coordinator::prefetching::GROUP_LENGTH;

pub(super) type Sources = SmallVec<[WorkerAddress; 4]>;

pub(crate) struct TaskEntry {
    pub sequence: Sequence,
    pub descriptor: SharedDescriptor,
    pub mode: TaskMode,
    pub yield_count: u32,
    /// The [`Location::producers`] of the inputs in the stable checkpoint.
    pub sources: Sources,
}

/// Stands for one [`WorkerCommand::Execute`] per task.
pub struct TaskBatch {
    pub(crate) base: Arc<Snapshot>,
    pub(super) entries: Vec<TaskEntry>,
    /// One for each of the entries' inputs that is newer than `base`.
    pub(super) locations: Vec<Option<Location>>,
}

impl std::fmt::Debug for TaskBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} tasks", self.entries.len())
    }
}

impl TaskBatch {
    pub(crate) fn new(base: Arc<Snapshot>) -> Self {
        Self { base, entries: Vec::new(), locations: Vec::new() }
    }

    /// Appends the batch's commands to `commands`.
    pub fn append_commands(self, commands: &mut Vec<WorkerCommand>) {
        let Self { base, entries, locations } = self;
        let (mut locations, mut objects) = (locations.into_iter(), Vec::new());
        let is_stable = |key: &ObjectVersion| key.version <= base.position().sequence;
        commands.reserve(entries.len());
        for group in entries.chunks(GROUP_LENGTH) {
            group.iter().for_each(|entry| prefetch(&*entry.descriptor));
            group.iter().for_each(|entry| prefetch(&*entry.descriptor.request));
            let inputs = group.iter().flat_map(|entry| entry.descriptor.iter_inputs());
            objects.clear();
            objects.extend(inputs.filter(is_stable).map(|key| key.object));
            base.prefetch_objects(&objects);
            for TaskEntry { sequence, descriptor, mode, yield_count, sources } in group {
                let task = descriptor.define_task(*sequence).create_task(mode.clone());
                let mut task = task.expect("a request with executors is for the service");
                task.yield_count = *yield_count;
                set_locations(&mut task, |key| match is_stable(&key) {
                    true => Some(locate_stable_version(&base, key, sources.clone())),
                    false => locations.next().expect("each newer input has an element"),
                });
                commands.push(WorkerCommand::Execute(task));
            }
        }
    }
}

pub(super) fn set_locations(
    task: &mut Task,
    mut locate: impl FnMut(ObjectVersion) -> Option<Location>,
) {
    for (access, input) in task.plan.accesses.iter().zip(&mut task.inputs) {
        if let TaskInput::Version { version, location } = input {
            *location = locate(ObjectVersion { object: access.object, version: *version });
        }
    }
}

pub(super) fn locate_stable_version(
    base: &Snapshot,
    key: ObjectVersion,
    producers: Sources,
) -> Location {
    let entry = base.find_object(key.object).filter(|entry| entry.key() == key);
    let entry = entry.expect("an input that precedes the log is in the stable checkpoint");
    Location { digest: entry.digest, producers }
}
