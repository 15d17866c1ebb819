//! Looks a task's idempotency key up before its early execution.
//!
//! The requests of a chain often write the same node of a key index. Waiting for that input would
//! make them serial. But a request adds only its own key, so the lookup follows a pending version
//! back through the requests that produce it, to a version that is in memory.

use selex_service::{Context, is_key_listed};
use selex_types::{ObjectId, ObjectVersion, Sequence, Task, TaskInput};

use super::memory::Memory;

/// Returns whether an earlier request may have used the key of `task`, or else the version that is missing.
/// `find_task` returns the unfinished request at a sequence number.
pub fn is_key_used<'a>(
    memory: &Memory,
    task: &'a Task,
    find_task: impl Fn(Sequence) -> Option<&'a Task>,
) -> Result<bool, ObjectVersion> {
    let objects = task.plan.accesses.iter().map(|access| access.object);
    for node in objects.filter(|object| object.is_key_index_node()) {
        let mut input = find_input(task, node).expect("the task reads the node");
        while let TaskInput::Version { version, location } = input {
            let key = ObjectVersion { object: node, version: *version };
            let digest = location.as_ref().map(|location| location.digest);
            if let Some(object) = memory.peek_version(key, digest) {
                if is_key_listed(&Context::from_task(task), node, object) {
                    return Ok(true);
                }
                break;
            }
            let producer = find_task(*version).ok_or(key)?;
            if producer.idempotency_key == task.idempotency_key {
                return Ok(true);
            }
            input = find_input(producer, node).ok_or(key)?;
        }
    }
    Ok(false)
}

fn find_input(task: &Task, object: ObjectId) -> Option<&TaskInput> {
    task.inputs.get(task.plan.accesses.iter().position(|access| access.object == object)?)
}
