//! Looks a task's idempotency key up before its early execution.
//!
//! The requests of a chain often write the same node of a key index. Waiting for that input would
//! make them serial. But a request adds only its own key, so the lookup follows a pending version
//! back through the requests that produce it, to a version that is in memory.

use selex_service::{Context, is_key_listed};
use selex_types::{ObjectId, ObjectVersion, Sequence, Task, TaskInput};

use super::memory::Memory;

/// Returns whether an earlier request may have used the key of `task`, or `None` while that is unknown.
/// `find_task` returns the unfinished request at a sequence number.
pub fn is_key_used<'a>(
    memory: &Memory,
    task: &'a Task,
    find_task: impl Fn(Sequence) -> Option<&'a Task>,
) -> Option<bool> {
    let objects = task.plan.accesses.iter().map(|access| access.object);
    for node in objects.filter(|object| object.is_key_index_node()) {
        let mut reader = task;
        while let TaskInput::Version { version, location } = find_input(reader, node)? {
            let key = ObjectVersion { object: node, version: *version };
            let digest = location.as_ref().map(|location| location.digest);
            if let Some(object) = memory.peek_version(key, digest) {
                if is_key_listed(&Context::from_task(task), node, object) {
                    return Some(true);
                }
                break;
            }
            reader = find_task(*version)?;
            if reader.idempotency_key == task.idempotency_key {
                return Some(true);
            }
        }
    }
    Some(false)
}

fn find_input(task: &Task, object: ObjectId) -> Option<&TaskInput> {
    task.inputs.get(task.plan.accesses.iter().position(|access| access.object == object)?)
}
