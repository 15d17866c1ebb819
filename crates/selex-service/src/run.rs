//! Calls a service under the engine's deterministic limits.

use std::borrow::Cow;
use std::panic::{AssertUnwindSafe, catch_unwind};

use selex_types::limits::{
    MAX_ACCESS_COUNT, MAX_PAYLOAD_BYTES, MAX_REPLY_BYTES, MAX_REQUEST_COST_US, MAX_TEXT_BYTES,
    PAGE_BYTES,
};
use selex_types::{
    Access, ClientId, Command, Failure, HistoryRecord, Object, ObjectId, Outcome, Plan,
    RequestResult, Revision, SizeClass, SizeClasses,
};

use crate::compaction::is_compaction;
use crate::idempotency::execute_once;
use crate::inputs::Inputs;
use crate::retention_table::{compact_node, merge_view};
use crate::{Context, ObjectView, Service, TableFull};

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
        if object.is_deepest_node() {
            let is_write = plan.accesses[index].is_write();
            let is_parent = |parent: &Access| {
                object.is_table_node_of(parent.object) && (parent.is_write() || !is_write)
            };
            if !plan.accesses.iter().any(is_parent) {
                let verb = if is_write { "writes" } else { "names" };
                return Err(format!("the request {verb} table {object} without its parent"));
            }
        } else if object.is_key_table() {
            return Err(format!("object {object} belongs to the engine"));
        }
        if object.is_dataset()
            && (plan.accesses[index].is_write() || object.get_dataset_number().is_some())
        {
            return Err(format!("the request writes dataset {object}, or chooses its version"));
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
/// If `context` has an idempotency key, `plan` has been through [`crate::add_key_tables`]. Without
/// [`crate::resolve_tables`] the results are the same, but nearly every table entry takes an object.
pub fn run_request(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
) -> (Outcome, Vec<Object>) {
    run_request_with(service, context, payload, plan, inputs, |views| {
        service.execute(context, payload, views)
    })
}

/// Does what [`run_request`] does, with `call` in place of [`Service::execute`].
pub(crate) fn run_request_with(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
    call: impl FnOnce(&mut [ObjectView]) -> Result<Vec<u8>, String>,
) -> (Outcome, Vec<Object>) {
    for (access, input) in plan.accesses.iter().zip(inputs) {
        let number = input.dataset().map(|dataset| dataset.version.number);
        assert_eq!(number, access.object.get_dataset_number(), "dataset of {}", access.object);
    }
    let inputs = Inputs::new(context, plan, inputs);
    if is_compaction(context, plan) {
        let mut node = inputs.create_output(0);
        compact_node(&mut node, context.running_time);
        return create_outcome(context, Ok(Default::default()), inputs, vec![node]);
    }
    let service_plan = recover_service_plan(service, context, payload, plan);
    let execute = || {
        let accesses = &service_plan.accesses;
        let mut views: Vec<_> = accesses.iter().map(|&access| inputs.create_view(access)).collect();
        let reply = call_service(|| call(&mut views))?;
        check_limit("reply size in bytes", reply.len(), plan.max_reply_bytes as usize)?;
        if views.iter().zip(accesses).any(|(view, access)| view.id() != access.object) {
            return Err("the service reordered or replaced its object views".into());
        }
        let mut outputs = inputs.create_outputs();
        for (view, access) in views.into_iter().zip(accesses).filter(|pair| pair.1.is_write()) {
            let index = inputs.find_output_index(access.object);
            let output = &mut outputs[index.expect("a task has the writes of its service's plan")];
            merge_view(output, view, context.running_time)
                .map_err(|TableFull| format!("table {} is full", access.object))?;
        }
        Ok((Ok(reply.into()), outputs))
    };
    let execute = || {
        execute().unwrap_or_else(|cause| {
            let failure = find_node_without_space(context, &service_plan, inputs)
                .map_or(Failure::Service(cause), Failure::TableNodeFull);
            (Err(failure), inputs.create_outputs())
        })
    };
    let (result, outputs) = execute_once(service, context, payload, &service_plan, inputs, execute);
    create_outcome(context, result, inputs, outputs)
}

/// Returns a table node that `service_plan` writes, that can get children, and that may be too large
/// for a request's insertions. The leader decides when it gets them, so a failure must not be final.
fn find_node_without_space(
    context: &Context,
    service_plan: &Plan,
    inputs: Inputs,
) -> Option<ObjectId> {
    if !context.revision.reports_full_table_nodes() {
        return None;
    }
    let tables = service_plan.iter_writes().filter(|object| object.is_object_table_node());
    tables.map(|table| inputs.resolve_id(table)).find(|&node| {
        let byte_count = inputs.find_object(node).map_or(0, Object::len);
        !node.is_deepest_node()
            && byte_count + MAX_ACCESS_COUNT * PAGE_BYTES > node.get_max_table_bytes()
    })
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
    let inputs = Inputs::new(context, plan, inputs);
    let fail = || (Err(failure.clone()), inputs.create_outputs());
    // A service's failure without an execution is that of `Service::authorize_creation`.
    let is_rejection = !failure.is_from_execution() || matches!(failure, Failure::Service(_));
    let is_table_lost = matches!(failure, Failure::ObjectLost(object) if object.is_key_table());
    let (result, outputs) = if is_table_lost || !context.revision.retains_keyed_rejections() {
        fail()
    } else {
        let service_plan = recover_service_plan(service, context, payload, plan);
        match execute_once(service, context, payload, &service_plan, inputs, fail) {
            // Under this revision, only the result tells a replay that it must not execute the request.
            (Err(Failure::IdempotencyKeyQuotaExceeded), _)
                if !is_rejection && !context.revision.has_key_index() =>
            {
                fail()
            }
            // An earlier release may have applied the operation with another text of the key.
            (
                Err(Failure::IdempotencyKeyConflict { .. } | Failure::IdempotencyKeyQuotaExceeded),
                _,
            ) if failure == Failure::EarlierCallsUnresolved => fail(),
            execution => execution,
        }
    };
    create_outcome(context, result, inputs, outputs)
}

/// Returns the failure of a request whose `lost_objects`, in the plan's order, no replica has.
pub fn find_loss_failure(
    context: &Context,
    lost_objects: impl Iterator<Item = ObjectId>,
) -> Option<Failure> {
    // A lost key table takes precedence, because it also makes the key's outcome unknown.
    let is_preferred =
        |object: &ObjectId| object.is_key_table() && context.revision.retains_keyed_rejections();
    lost_objects.min_by_key(|object| !is_preferred(object)).map(Failure::ObjectLost)
}

/// Returns the descriptions of a record of a successful write: one per client, or one without a client
/// that is for all of them. A write whose outcome is lost has no reply that names its owners, so all
/// clients get a description of that.
pub fn describe_changes(
    service: &dyn Service,
    record: &HistoryRecord,
) -> Vec<(Option<ClientId>, String)> {
    if record.outcome.result == Err(Failure::OutcomeLost)
        && record.outcome.has_lost_output()
        && record.get_revision().is_ok_and(Revision::reports_lost_outcomes)
    {
        let describe = || Ok(vec![(None, service.describe_lost_outcome())]);
        return call_service(describe).unwrap_or_default();
    }
    let (Command::Service(payload), Outcome { result: Ok(reply), write_digests, .. }, Ok(revision)) =
        (&record.request.body.command, &record.outcome, record.get_revision())
    else {
        return Vec::new();
    };
    if write_digests.is_empty() {
        return Vec::new();
    }
    let describe = || {
        let changes = service.describe_changes_for_revision(payload, reply, revision);
        Ok(if changes.is_empty() {
            Vec::from_iter(
                service.describe_shared_change(payload, reply, revision).map(|json| (None, json)),
            )
        } else {
            changes.into_iter().map(|(client, json)| (Some(client), json)).collect()
        })
    };
    let mut changes = call_service(describe).unwrap_or_default();
    // A client resumes after a sequence number, so it must get all of a request's changes at once.
    changes.sort_by_key(|&(client, _)| client);
    changes.dedup_by_key(|&mut (client, _)| client);
    changes
}

/// Returns `plan` as it was before the engine added, replaced or removed accesses for tables and datasets.
pub(crate) fn recover_service_plan<'a>(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &'a Plan,
) -> Cow<'a, Plan> {
    if is_compaction(context, plan) {
        return Cow::Borrowed(plan);
    }
    let is_resolved =
        |object: ObjectId| object.is_key_table() || object.get_dataset_number().is_some();
    if !plan.accesses.iter().any(|access| is_resolved(access.object)) {
        return Cow::Borrowed(plan);
    }
    let plan = service.plan_for_revision(payload, context.revision.get_signed_revision());
    Cow::Owned(plan.expect("every build can plan an ordered payload"))
}

fn create_outcome(
    context: &Context,
    result: RequestResult,
    inputs: Inputs,
    outputs: Vec<ObjectView>,
) -> (Outcome, Vec<Object>) {
    // A failure must not depend on its inputs' sizes, since a lost input is given as empty.
    let nodes = outputs.iter().filter(|view| view.id().is_table_node());
    let node_sizes = nodes.map(|node| if node.is_resized() { node.len() } else { 0 });
    let mut size_classes = SizeClasses(node_sizes.map(SizeClass::from_byte_count).collect());
    if result.is_ok() && context.revision.has_size_classes() {
        let mut written = outputs.iter();
        for (access, input) in inputs.plan.accesses.iter().zip(inputs.objects) {
            let output = access.is_write().then(|| written.next()).flatten();
            if access.object.is_ordinary() {
                let byte_count = output.map_or(input.len(), ObjectView::len);
                size_classes.0.push(SizeClass::from_byte_count(byte_count));
            }
        }
    }
    let outputs: Vec<Object> = outputs.into_iter().map(ObjectView::into_object).collect();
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
