//! Calls a service under the engine's deterministic limits.

use std::panic::{AssertUnwindSafe, catch_unwind};

use selex_types::limits::{
    MAX_ACCESS_COUNT, MAX_PAYLOAD_BYTES, MAX_REPLY_BYTES, MAX_REQUEST_COST_US, MAX_TEXT_BYTES,
};
use selex_types::{
    Access, ClientId, Command, Failure, HistoryRecord, Object, ObjectId, Outcome, Plan,
    RequestResult, Revision, SizeClass, SizeClasses,
};

use crate::idempotency::execute_once;
use crate::{Context, ObjectView, Service};

/// Returns the service's plan for `payload` if it is within the limits, or why it is invalid.
pub fn plan_request(service: &dyn Service, payload: &[u8]) -> Result<Plan, String> {
    plan_request_for_revision(service, payload, Revision::CURRENT)
}

/// Like [`plan_request`], for a request that an earlier release may have ordered.
pub fn plan_request_for_revision(
    service: &dyn Service,
    payload: &[u8],
    revision: Revision,
) -> Result<Plan, String> {
    check_limit("payload size in bytes", payload.len(), MAX_PAYLOAD_BYTES)?;
    let plan = call_service(|| service.plan_for_revision(payload, revision))?;
    check_limit("object count", plan.accesses.len(), MAX_ACCESS_COUNT)?;
    check_limit("cost in microseconds", plan.cost_us as usize, MAX_REQUEST_COST_US as usize)?;
    check_limit("declared reply size in bytes", plan.max_reply_bytes as usize, MAX_REPLY_BYTES)?;
    for (index, &Access { object, .. }) in plan.accesses.iter().enumerate() {
        if plan.accesses[..index].iter().any(|earlier| earlier.object == object) {
            return Err(format!("the request names object {object} twice"));
        }
        if object.is_key_table() {
            return Err(format!("object {object} belongs to the engine"));
        }
        if object.is_companion()
            && !plan.accesses.iter().any(|parent| object.is_companion_of(parent.object))
        {
            return Err(format!("the request names companion {object} without its parent"));
        }
    }
    if plan.iter_writes().any(|object| object.is_shared())
        && plan.accesses.iter().any(|access| !access.object.is_shared())
    {
        return Err("a request that writes a shared object may name only shared objects".into());
    }
    Ok(plan)
}

/// Executes `payload` on `inputs`, one per access of `plan`. Returns the outcome, and the new
/// version of each declared write in the order of the accesses.
///
/// If `context` has an idempotency key, `plan` has been through [`crate::add_key_tables`].
pub fn run_request(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
) -> (Outcome, Vec<Object>) {
    let mut views = create_views(plan, inputs);
    let service_count = count_service_accesses(context, plan);
    let (objects, tables) = views.split_at_mut(service_count);
    let mut execute = || {
        let reply = call_service(|| service.execute(context, payload, objects))?;
        check_limit("reply size in bytes", reply.len(), plan.max_reply_bytes as usize)?;
        if objects.iter().zip(&plan.accesses).any(|(view, access)| view.id() != access.object) {
            return Err("the service reordered or replaced its object views".into());
        }
        Ok(reply.into())
    };
    let result =
        execute_once(service, context, payload, tables, || execute().map_err(Failure::Service));
    if result.is_err() {
        views.splice(..service_count, create_views(plan, &inputs[..service_count]));
    }
    create_outcome(context, result, plan, views)
}

/// Returns what [`run_request`] does if the request fails with `failure`, without executing it. So
/// a repeat of an idempotency key gets the key's result, and a new key retains `failure`.
pub fn abort_request(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
    failure: Failure,
) -> (Outcome, Vec<Object>) {
    let mut views = create_views(plan, inputs);
    let is_table_lost = matches!(failure, Failure::ObjectLost(object) if object.is_key_table());
    if is_table_lost || context.revision < Revision::R2 {
        return create_outcome(context, Err(failure), plan, views);
    }
    let tables = &mut views[count_service_accesses(context, plan)..];
    let result = match execute_once(service, context, payload, tables, || Err(failure.clone())) {
        // Only the result tells a replay that it must not execute the request.
        Err(Failure::IdempotencyKeyQuotaExceeded) if failure.is_from_execution() => Err(failure),
        result => result,
    };
    create_outcome(context, result, plan, views)
}

/// Returns the failure of a request whose `lost_objects`, in the plan's order, no replica has.
pub fn find_loss_failure(
    context: &Context,
    lost_objects: impl Iterator<Item = ObjectId>,
) -> Option<Failure> {
    // A lost key table takes precedence, because it also makes the key's outcome unknown.
    let is_preferred =
        |object: &ObjectId| object.is_key_table() && context.revision >= Revision::R2;
    lost_objects.min_by_key(|object| !is_preferred(object)).map(Failure::ObjectLost)
}

/// Returns [`Service::describe_changes`] for a record of a successful write, one per client.
pub fn describe_changes(service: &dyn Service, record: &HistoryRecord) -> Vec<(ClientId, String)> {
    let (Command::Service(payload), Outcome { result: Ok(reply), write_digests, .. }) =
        (&record.request.body.command, &record.outcome)
    else {
        return Vec::new();
    };
    if write_digests.is_empty() {
        return Vec::new();
    }
    let mut changes =
        call_service(|| Ok(service.describe_changes(payload, reply))).unwrap_or_default();
    // A client resumes after a sequence number, so it must get all of a request's changes at once.
    changes.sort_by_key(|&(client, _)| client);
    changes.dedup_by_key(|&mut (client, _)| client);
    changes
}

/// Returns the number of accesses that precede the key tables.
fn count_service_accesses(context: &Context, plan: &Plan) -> usize {
    let find_table = |_| plan.accesses.iter().position(|access| access.object.is_key_table());
    context.idempotency_key.and_then(find_table).unwrap_or(plan.accesses.len())
}

fn create_views(plan: &Plan, inputs: &[Object]) -> Vec<ObjectView> {
    let pairs = plan.accesses.iter().zip(inputs);
    pairs.map(|(access, input)| ObjectView::new(*access, input.clone())).collect()
}

fn create_outcome(
    context: &Context,
    result: RequestResult,
    plan: &Plan,
    views: Vec<ObjectView>,
) -> (Outcome, Vec<Object>) {
    let mut size_classes = SizeClasses::default();
    // A failure must not depend on its inputs' sizes, since a lost input is given as empty.
    if result.is_ok() && context.revision >= Revision::R2 {
        let ordinary = views.iter().filter(|view| view.id().is_ordinary());
        size_classes.0.extend(ordinary.map(|view| SizeClass::from_byte_count(view.len())));
    }
    let written = views.into_iter().zip(&plan.accesses).filter(|(_, access)| access.is_write());
    let outputs: Vec<Object> = written.map(|(view, _)| view.into_object()).collect();
    let write_digests = outputs.iter().map(Object::digest).collect();
    (Outcome { result, write_digests, size_classes }, outputs)
}

/// Turns a panic into an error, and bounds an error's length. The engine passes a payload to a
/// service only through this, since a panic would otherwise end every replica that has the payload.
pub fn call_service<T>(call: impl FnOnce() -> Result<T, String>) -> Result<T, String> {
    // The panic's message is left out: it may differ between builds, and outcomes must not.
    let result = catch_unwind(AssertUnwindSafe(call));
    result.unwrap_or_else(|_| Err("the service panicked".into())).map_err(|mut message| {
        message.truncate(message.floor_char_boundary(MAX_TEXT_BYTES));
        message
    })
}

pub(crate) fn check_limit(quantity: &str, actual: usize, limit: usize) -> Result<(), String> {
    if actual > limit {
        return Err(format!("the request's {quantity} is {actual}; the limit is {limit}"));
    }
    Ok(())
}
