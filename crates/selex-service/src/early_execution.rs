//! Calls a service before a request's inputs are known (journal/value-speculation.md).
//!
//! Tables retain replies, so nobody can predict their bytes. An early execution therefore sees each
//! table as empty, and its lookups and insertions are recorded. It replaces the execution on the real
//! inputs if the other objects have the digests that it saw, and those calls have the same results.

use std::sync::Mutex;
use std::time::Duration;

use selex_types::{Access, AccessMode, IdempotencyKey, Outcome};

use crate::inputs::Inputs;
use crate::key_slots::get_index_slot;
use crate::retention_table::Namespace;
use crate::run::{recover_service_plan, run_request_with};
use crate::{
    Context, Digest, Object, ObjectId, ObjectView, Plan, Service, Timestamp, call_service,
};

/// What a service has done with a table whose contents are unknown.
#[derive(Debug)]
pub(crate) enum TableCall {
    /// A lookup, which found nothing.
    Find { namespace: Namespace, key: Digest, now: Timestamp },
    /// An insertion, which succeeded.
    Insert {
        namespace: Namespace,
        key: Digest,
        value: Vec<u8>,
        now: Timestamp,
        retention: Duration,
    },
    /// Any other read, whose result is wrong.
    ReadBytes,
}

impl TableCall {
    /// Repeats the call on `table`, and returns whether its result is the same.
    fn repeat_on(&self, table: &mut ObjectView) -> bool {
        match *self {
            Self::Find { namespace, key, now } => {
                namespace.iter_values(table, key, now).next().is_none()
            }
            Self::Insert { namespace, key, ref value, now, retention } => {
                table.is_writable()
                    && namespace.insert_value(table, key, value, now, retention).is_ok()
            }
            Self::ReadBytes => false,
        }
    }
}

#[derive(Debug)]
enum ObjectUse {
    Table(Vec<TableCall>),
    Object { id: ObjectId, input_digest: Digest, output: Option<Object> },
}

/// The result of [`Service::execute`] on inputs that may be wrong.
#[derive(Debug)]
pub struct EarlyExecution {
    result: Result<Vec<u8>, String>,
    /// One per access of the service's plan.
    uses: Vec<ObjectUse>,
}

impl EarlyExecution {
    /// Executes `payload` on `inputs`, one per access of `plan`, of which it ignores the tables.
    pub fn run(
        service: &dyn Service,
        context: &Context,
        payload: &[u8],
        plan: &Plan,
        inputs: &[Object],
    ) -> Option<Self> {
        Self::record_call(service, context, payload, Inputs::new(context, plan, inputs), |views| {
            service.execute(context, payload, views)
        })
    }

    /// Returns `None` if `call` has reordered or replaced its views.
    fn record_call(
        service: &dyn Service,
        context: &Context,
        payload: &[u8],
        inputs: Inputs,
        call: impl FnOnce(&mut [ObjectView]) -> Result<Vec<u8>, String>,
    ) -> Option<Self> {
        let accesses = &recover_service_plan(service, context, payload, inputs.plan).accesses;
        let create_view = |&access: &Access| {
            if !access.object.is_key_table() {
                return inputs.create_view(access);
            }
            let mut view = ObjectView::new(access, Object::default());
            view.table_calls = Some(Mutex::default());
            view
        };
        let mut views = Vec::from_iter(accesses.iter().map(create_view));
        let result = call_service(|| call(&mut views));
        let uses = views.into_iter().zip(accesses).map(|(view, access)| {
            let id = Some(view.id()).filter(|&id| id == access.object)?;
            if id.is_key_table() {
                return Some(ObjectUse::Table(view.table_calls?.into_inner().ok()?));
            }
            let input_digest = inputs.create_view(*access).input_digest();
            let output = match result {
                _ if !access.is_write() => None,
                Ok(_) => Some(view.into_object()),
                Err(_) => Some(inputs.create_view(*access).into_object()),
            };
            Some(ObjectUse::Object { id, input_digest, output })
        });
        let uses = uses.collect::<Option<_>>()?;
        Some(Self { result, uses })
    }

    /// Iterates over the written objects other than tables.
    pub fn iter_outputs(&self) -> impl Iterator<Item = (ObjectId, &Object)> {
        self.uses.iter().filter_map(|object_use| match object_use {
            ObjectUse::Object { id, output, .. } => Some((*id, output.as_ref()?)),
            ObjectUse::Table(_) => None,
        })
    }

    /// Returns what [`crate::run_request`] does for the same request on `inputs`, without executing
    /// it. Returns `None` if the service would see anything else in `inputs` than it has seen.
    pub fn validate(
        &self,
        service: &dyn Service,
        context: &Context,
        payload: &[u8],
        plan: &Plan,
        inputs: &[Object],
    ) -> Option<(Outcome, Vec<Object>)> {
        let mut is_valid = true;
        let execution = run_request_with(service, context, payload, plan, inputs, |views| {
            is_valid = self.uses.iter().zip(views).all(|(object_use, view)| match object_use {
                ObjectUse::Table(calls) => calls.iter().all(|call| call.repeat_on(view)),
                ObjectUse::Object { input_digest, output, .. } => {
                    let has_same_input = view.input_digest() == *input_digest;
                    output.iter().for_each(|output| view.replace_contents(output.clone()));
                    has_same_input
                }
            });
            if is_valid { self.result.clone() } else { Err(String::new()) }
        });
        is_valid.then_some(execution)
    }
}

/// Returns whether `node`, a version of the key index node `id`, lists the idempotency key of `context`.
/// The service is not called for such a request, so it must get no early execution either: that may
/// be the repeat of a call that was aborted because it crashes the service.
pub fn is_key_listed(context: &Context, id: ObjectId, node: &Object) -> bool {
    context.idempotency_key.is_some_and(|key| {
        let slot = get_index_slot(context.caller.client, IdempotencyKey(key));
        let access = Access { object: id, mode: AccessMode::Read };
        let view = ObjectView::for_revision(access, node.clone(), context.revision);
        slot.get_namespace().iter_values(&view, slot.key, context.running_time).next().is_some()
    })
}

/// Returns the objects other than tables that [`Service::predict_writes`] expects `payload` to write,
/// given `inputs` as for [`EarlyExecution::run`].
pub fn predict_outputs(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
) -> Option<Vec<(ObjectId, Object)>> {
    let inputs = Inputs::new(context, plan, inputs);
    let prediction = EarlyExecution::record_call(service, context, payload, inputs, |views| {
        service.predict_writes(context, payload, views).then(Vec::new).ok_or_else(String::new)
    });
    let prediction = prediction.filter(|prediction| prediction.result.is_ok())?;
    Some(prediction.iter_outputs().map(|(id, output)| (id, output.clone())).collect())
}
