//! Calls a service under the engine's deterministic limits.

use std::panic::{AssertUnwindSafe, catch_unwind};

use selex_types::limits::{
    MAX_ACCESS_COUNT, MAX_PAYLOAD_BYTES, MAX_REPLY_BYTES, MAX_REQUEST_COST_US, MAX_TEXT_BYTES,
};
use selex_types::{Failure, Object, Outcome, Plan};

use crate::{Context, ObjectView, Service};

/// Returns the service's plan for `payload` if it is within the limits, or why it is invalid.
pub fn plan_request(service: &dyn Service, payload: &[u8]) -> Result<Plan, String> {
    check_limit("payload size in bytes", payload.len(), MAX_PAYLOAD_BYTES)?;
    let plan = call_service(|| service.plan(payload))?;
    check_limit("object count", plan.accesses.len(), MAX_ACCESS_COUNT)?;
    check_limit("cost in microseconds", plan.cost_us as usize, MAX_REQUEST_COST_US as usize)?;
    check_limit("declared reply size in bytes", plan.max_reply_bytes as usize, MAX_REPLY_BYTES)?;
    for (index, access) in plan.accesses.iter().enumerate() {
        if plan.accesses[..index].iter().any(|earlier| earlier.object == access.object) {
            return Err(format!("the request names object {} twice", access.object));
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
pub fn run_request(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
) -> (Outcome, Vec<Object>) {
    let create_views = || -> Vec<ObjectView> {
        let pairs = plan.accesses.iter().zip(inputs);
        pairs.map(|(access, input)| ObjectView::new(*access, input.clone())).collect()
    };
    let mut views = create_views();
    let result = call_service(|| service.execute(context, payload, &mut views)).and_then(|reply| {
        check_limit("reply size in bytes", reply.len(), plan.max_reply_bytes as usize)?;
        if !views.iter().map(ObjectView::id).eq(plan.accesses.iter().map(|access| access.object)) {
            return Err("the service reordered or replaced its object views".into());
        }
        Ok(reply)
    });
    if result.is_err() {
        views = create_views();
    }
    let written = views.into_iter().zip(&plan.accesses).filter(|(_, access)| access.is_write());
    let outputs: Vec<Object> = written.map(|(view, _)| view.into_object()).collect();
    let outcome = Outcome {
        result: result.map(Into::into).map_err(Failure::Service),
        write_digests: outputs.iter().map(Object::digest).collect(),
    };
    (outcome, outputs)
}

/// Turns a panic into an error, and bounds an error's length.
fn call_service<T>(call: impl FnOnce() -> Result<T, String>) -> Result<T, String> {
    // The panic's message is left out: it may differ between builds, and outcomes must not.
    let result = catch_unwind(AssertUnwindSafe(call));
    result.unwrap_or_else(|_| Err("the service panicked".into())).map_err(|mut message| {
        message.truncate(message.floor_char_boundary(MAX_TEXT_BYTES));
        message
    })
}

fn check_limit(quantity: &str, actual: usize, limit: usize) -> Result<(), String> {
    if actual > limit {
        return Err(format!("the request's {quantity} is {actual}; the limit is {limit}"));
    }
    Ok(())
}
