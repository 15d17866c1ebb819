//! Derives the tasks of stored blocks without a running coordinator.

use std::sync::Arc;

use selex_service::Service;
use selex_types::{Block, BlockPayload, Snapshot, Task, TaskMode};

use super::task::{TaskDefinition, TaskParameters};
use crate::coordinator::admission::{PlannedBlock, PlannedRequest, SharedRequest};
use crate::coordinator::state::ReplicatedState;

/// Returns the tasks that workers get for `blocks`, which form a chain after `snapshot`.
pub fn list_block_tasks(
    service: &dyn Service,
    snapshot: Arc<Snapshot>,
    blocks: &[Block],
) -> Result<Vec<Task>, String> {
    let mut state = ReplicatedState::decode(snapshot).map_err(|error| error.to_string())?;
    let mut tasks = Vec::new();
    for block in blocks {
        let BlockPayload { reports, requests, hints, start_nonces, abort_votes } =
            BlockPayload::decode(&block.payload).map_err(|error| error.to_string())?;
        let plan_request = |request| PlannedRequest::new(service, request).map(SharedRequest::from);
        let requests: Result<Vec<_>, _> = requests.into_iter().map(plan_request).collect();
        let requests = requests.map_err(|error| error.to_string())?;
        let planned = PlannedBlock {
            cost_us: requests.iter().map(|request| request.get_charged_cost_us()).sum(),
            time: block.time,
            payload: block.payload.clone(),
            proposed_at: None,
            copies: Vec::new(),
            requests,
            reports,
            hints,
            start_nonces,
            abort_votes,
        };
        // Reports and votes change no task.
        state.begin_block(block, planned.find_revision());
        state.apply_hints(&planned.hints, planned.cost_us);
        for mut request in planned.requests {
            let Ok(ordered) = state.apply_request(service, &mut request) else { continue };
            let Ok(assignment) = ordered.decision else { continue };
            let parameters = TaskParameters {
                sequence: ordered.sequence,
                time: block.time,
                running_time: ordered.running_time,
                caller: ordered.caller,
                logic_version: ordered.logic_version,
                revision: ordered.revision,
                inputs: assignment.inputs,
            };
            tasks.extend(TaskDefinition { request, parameters }.create_task(TaskMode::Execute));
        }
        state.end_block();
    }
    Ok(tasks)
}
