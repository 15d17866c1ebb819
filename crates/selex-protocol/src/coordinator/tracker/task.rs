//! Everything that determines a task's outcome.

use selex_types::{Caller, LogicVersion, Revision, Sequence, Task, TaskInput, TaskMode, Timestamp};

use super::StoredRequest;
use crate::coordinator::SharedRequest;
use crate::coordinator::descriptor::RequestDescriptor;
use crate::coordinator::state::Inputs;

/// What the order adds to a request.
#[derive(Clone, PartialEq)]
pub(super) struct TaskParameters {
    pub sequence: Sequence,
    pub time: Timestamp,
    pub running_time: Timestamp,
    pub caller: Caller,
    pub logic_version: LogicVersion,
    pub revision: Revision,
    pub inputs: Inputs,
}

/// Equal definitions give equal tasks. Comparing them needs no copy of the payload or the plan.
#[derive(Clone)]
pub(super) struct TaskDefinition {
    pub request: SharedRequest,
    pub parameters: TaskParameters,
}

impl PartialEq for TaskDefinition {
    fn eq(&self, other: &Self) -> bool {
        let (left, right) = (&self.request, &other.request);
        self.parameters == other.parameters
            && left.key_use == right.key_use
            && (left.ptr_eq(right)
                || (&left.request.body, &left.plan, &left.rejection, &left.resolved_payload)
                    == (
                        &right.request.body,
                        &right.plan,
                        &right.rejection,
                        &right.resolved_payload,
                    ))
    }
}

impl TaskDefinition {
    /// Returns the task without locations, unless the request is not for the service.
    pub fn create_task(&self, mode: TaskMode) -> Option<Task> {
        let TaskParameters {
            sequence,
            time,
            running_time,
            caller,
            logic_version,
            revision,
            ref inputs,
        } = self.parameters;
        let body = &self.request.request.body;
        let payload = self.request.get_executed_payload()?;
        let create_input = |input: &Option<Sequence>| {
            input
                .map_or(TaskInput::Absent, |version| TaskInput::Version { version, location: None })
        };
        Some(Task {
            sequence,
            time,
            running_time,
            revision,
            caller,
            logic_version,
            idempotency_key: body.get_idempotency_key().map(|key| key.0),
            key_use: self.request.key_use,
            mode,
            yield_count: 0,
            rejection: self.request.rejection.clone(),
            payload: payload.clone(),
            plan: self.request.plan.clone(),
            inputs: inputs.iter().map(create_input).collect(),
        })
    }
}

impl StoredRequest {
    pub(super) fn define_task(&self) -> TaskDefinition {
        self.descriptor.define_task(self.sequence)
    }
}

impl RequestDescriptor {
    pub(super) fn define_task(&self, sequence: Sequence) -> TaskDefinition {
        let RequestDescriptor {
            block_time: time,
            running_time,
            caller,
            logic_version,
            revision,
            ..
        } = *self;
        let inputs = Inputs::from_slice(&self.assignment.inputs);
        let parameters = TaskParameters {
            sequence,
            time,
            running_time,
            caller,
            logic_version,
            revision,
            inputs,
        };
        TaskDefinition { request: self.request.clone(), parameters }
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{ClientId, Command, Failure, ObjectId, RequestNumber};

    use super::*;
    use crate::coordinator::PlannedRequest;
    use crate::coordinator::testing::create_planned_request;

    #[test]
    fn definitions_differ_if_any_field_of_their_tasks_does() {
        let request = create_planned_request(ClientId(1), RequestNumber(0), ObjectId(7));
        let parameters = TaskParameters {
            sequence: Sequence(1),
            time: Timestamp(0),
            running_time: Timestamp(0),
            caller: Caller { client: ClientId(1), roles: 0 },
            logic_version: LogicVersion::INITIAL,
            revision: Revision::CURRENT,
            inputs: Inputs::from_slice(&[None]),
        };
        let original = TaskDefinition { request: request.clone().into(), parameters };
        assert!(original == TaskDefinition { request: request.into(), ..original.clone() });
        let changes: [fn(&mut TaskParameters, &mut PlannedRequest); 10] = [
            |parameters, _| parameters.revision = Revision::NEWEST,
            |parameters, _| parameters.time.0 += 1,
            |parameters, _| parameters.running_time.0 += 1,
            |parameters, _| parameters.caller.roles += 1,
            |parameters, _| parameters.logic_version.0 += 1,
            |parameters, _| parameters.inputs[0] = Some(Sequence(0)),
            |_, request| request.request.body.command = Command::Service("other".into()),
            |_, request| request.resolved_payload = Some("other".into()),
            |_, request| request.plan.max_reply_bytes += 1,
            |_, request| request.rejection = Some(Failure::UnknownObject(ObjectId(7)).into()),
        ];
        for (index, change_field) in changes.into_iter().enumerate() {
            let mut changed = original.clone();
            change_field(&mut changed.parameters, changed.request.make_mut());
            assert!(changed != original, "change {index} is not detected");
        }
    }
}
