//! Tasks for the tests of workers.

use selex_types::{
    Access, AccessMode, Caller, ClientId, LogicVersion, ObjectId, Plan, Revision, Sequence, Task,
    TaskInput, Timestamp,
};

/// Returns a task that makes [`crate::IncrementService`] increment `object`, creating it if `input`
/// is absent.
pub fn create_increment_task(
    sequence: u64,
    object: ObjectId,
    input: TaskInput,
    cost_us: u32,
) -> Task {
    let accesses = vec![Access { object, mode: AccessMode::Create }];
    Task {
        yield_count: 0,
        sequence: Sequence(sequence),
        time: Timestamp(0),
        caller: Caller { client: ClientId(0), roles: 0 },
        logic_version: LogicVersion::INITIAL,
        running_time: Timestamp(0),
        revision: Revision::NEWEST,
        idempotency_key: None,
        key_use: Default::default(),
        mode: Default::default(),
        rejection: None,
        payload: Default::default(),
        plan: Plan { accesses, cost_us, max_reply_bytes: 0 },
        inputs: vec![input],
    }
}
