//! Gives a request one outcome per idempotency key.
//!
//! A request with a key also writes the tables of [`crate::key_slots`], which retain the payload's
//! digest and the result. Tables are objects, so the evidence is ordered, checkpointed, backed up and
//! restored together with the effect, and its size costs a coordinator nothing.

use std::convert::identity;

use selex_types::limits::IDEMPOTENCY_KEY_RETENTION;
use selex_types::{Failure, IdempotencyKey, Outcome, RequestResult, decode, encode};

use crate::inputs::Inputs;
use crate::key_replay::replay_request;
use crate::key_slots::{
    Slot, accepts_replies, find_reply_slot, get_index_slot, iter_unindexed_slots,
};
use crate::{
    AccessMode, Context, Digest, Object, ObjectView, Plan, Revision, Sequence, Service, TableFull,
    TableLoss, call_service,
};

/// The start of a payload's digest.
pub(crate) type Fingerprint = [u8; 16];
/// The part of it that a key index has for a result that is elsewhere. It only decides between a
/// conflict and an unknown outcome, neither of which has an effect.
type ShortFingerprint = [u8; 8];
/// A request's result, and a view of each object that it writes.
pub(crate) type Execution = (RequestResult, Vec<ObjectView>);

/// The payload, the position and the result of a key's first use.
pub(crate) struct Evidence {
    /// A [`Fingerprint`] or a [`ShortFingerprint`].
    pub fingerprint: Vec<u8>,
    pub sequence: Sequence,
    pub result: RequestResult,
}

/// Repeats the result that the request's key has in `inputs`. Otherwise it returns the result of
/// `execute`, and its outputs with the evidence. `service_plan` is the plan without key tables.
pub(crate) fn execute_once(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    service_plan: &Plan,
    inputs: Inputs,
    execute: impl FnOnce() -> Execution,
) -> Execution {
    let Some(request) = KeyedRequest::new(service, context, payload, service_plan, inputs) else {
        return execute();
    };
    if !context.revision.has_exact_keys() {
        return replay_request(&request, execute);
    }
    let Some((index, output_index)) = request.find_index_output() else { return execute() };
    let slots = iter_unindexed_slots(service_plan, context.caller.client, request.key);
    let failure = match request.find_evidence(slots.chain([index])) {
        Ok((_, evidence)) if request.is_reserved_by(&evidence) => None,
        Ok((slot, evidence)) if request.has_fingerprint(&evidence.fingerprint) => {
            Some(request.repeat_result(slot, evidence))
        }
        Ok((slot, Evidence { sequence, .. })) => {
            // Releases 0.2 and 0.3 gave some notations of one operation different fingerprints.
            Some(match slot.table.is_table_node() && request.is_indexed(index) {
                true => Failure::IdempotencyKeyConflict { sequence },
                false => Failure::IdempotencyKeyUnresolved { sequence },
            })
        }
        Err(lost_sequence) => {
            lost_sequence.map(|sequence| Failure::IdempotencyKeyUnresolved { sequence })
        }
    };
    match failure {
        Some(failure) => request.create_failure(failure),
        None => request.execute_and_retain(index, output_index, execute),
    }
}

/// One execution of a request with an idempotency key.
pub(crate) struct KeyedRequest<'a> {
    pub service: &'a dyn Service,
    pub context: &'a Context,
    pub payload: &'a [u8],
    pub service_plan: &'a Plan,
    pub inputs: Inputs<'a>,
    pub key: IdempotencyKey,
    /// That of `payload` under the request's revision.
    pub fingerprint: Fingerprint,
}

impl<'a> KeyedRequest<'a> {
    fn new(
        service: &'a dyn Service,
        context: &'a Context,
        payload: &'a [u8],
        service_plan: &'a Plan,
        inputs: Inputs<'a>,
    ) -> Option<Self> {
        let key = IdempotencyKey(context.idempotency_key?);
        let fingerprint =
            compute_operation_fingerprint(service, context, payload, context.revision);
        Some(Self { service, context, payload, service_plan, inputs, key, fingerprint })
    }

    /// Returns the key's slot in the index and that node's index among the writes, if it is written.
    fn find_index_output(&self) -> Option<(Slot, usize)> {
        let slot = get_index_slot(self.context.caller.client, self.key);
        Some((slot, self.inputs.find_output_index(slot.table)?))
    }

    fn find_reply_slot(&self) -> Option<Slot> {
        find_reply_slot(self.service_plan, self.context.caller.client, self.key)
    }

    pub fn create_view(&self, slot: Slot) -> ObjectView {
        self.inputs.create_view(slot.to_access(AccessMode::Read))
    }

    pub fn create_failure(&self, failure: Failure) -> Execution {
        (Err(failure), self.inputs.create_outputs())
    }

    /// Returns the first of `slots` that has evidence. The error is the last request whose evidence a
    /// restore may have omitted from them.
    pub fn find_evidence(
        &self,
        slots: impl Iterator<Item = Slot>,
    ) -> Result<(Slot, Evidence), Option<Sequence>> {
        let (now, mut lost_sequence) = (self.context.running_time, None);
        for slot in slots.filter(|slot| self.inputs.contains_table(slot.table)) {
            let table = self.create_view(slot);
            if let Some(value) = slot.get_namespace().find_value(&table, slot.key, now) {
                return Ok((slot, decode_evidence(&value)));
            }
            let losses = TableLoss::iter_losses(&table).filter(|loss| now < loss.key_expiry);
            lost_sequence = lost_sequence.max(losses.map(|loss| loss.sequence).max());
        }
        Err(lost_sequence)
    }

    pub fn is_indexed(&self, index: Slot) -> bool {
        self.find_evidence([index].into_iter()).is_ok()
    }

    /// Returns whether the payload has `fingerprint` under this revision or an earlier one.
    pub fn has_fingerprint(&self, fingerprint: &[u8]) -> bool {
        let Self { service, context, payload, .. } = *self;
        self.fingerprint.starts_with(fingerprint)
            || context.revision.iter_earlier().filter(|it| it.has_deadlines()).any(|revision| {
                compute_operation_fingerprint(service, context, payload, revision)
                    .starts_with(fingerprint)
            })
    }

    /// Returns whether `evidence` only reserves the key for this operation, which has no result yet.
    fn is_reserved_by(&self, evidence: &Evidence) -> bool {
        evidence.result == Err(Failure::IdempotencyKeyReserved)
            && self.has_fingerprint(&evidence.fingerprint)
    }

    /// Returns the result of a repeat of the operation whose `evidence` is in `slot`.
    pub fn repeat_result(
        &self,
        slot: Slot,
        Evidence { sequence, result, .. }: Evidence,
    ) -> Failure {
        // A reply in the index must not confirm a write whose object a restore has omitted.
        let has_loss = |slot: Slot| {
            TableLoss::iter_losses(&self.create_view(slot)).any(|loss| loss.sequence >= sequence)
        };
        if result.is_ok()
            && slot.table.is_key_index_node()
            && self.find_reply_slot().is_some_and(has_loss)
        {
            return Failure::IdempotencyKeyUnresolved { sequence };
        }
        result.map_or_else(identity, |reply| Failure::Repeated { sequence, reply })
    }

    /// Executes the first use of the key. The node of `index` is the output at `output_index`.
    pub fn execute_and_retain(
        &self,
        index: Slot,
        output_index: usize,
        execute: impl FnOnce() -> Execution,
    ) -> Execution {
        let Context { sequence, running_time, .. } = *self.context;
        // A refusal that precedes the execution is the same for an abort, and for its replay.
        let node = self.inputs.create_output(output_index);
        if !index.get_namespace().has_capacity(&node, index.key, running_time) {
            return self.create_failure(Failure::IdempotencyKeyQuotaExceeded);
        }
        let (result, mut outputs) = execute();
        if result.as_ref().is_err_and(|failure| self.leaves_key_unused(failure)) {
            return (result, outputs);
        }
        let mut value = self.encode_evidence(&result);
        if result.is_ok()
            && let Some(slot) = self.find_reply_slot()
            && let Some(scope_index) = self.inputs.find_output_index(slot.table)
            // Only the root takes replies. The depth of an object's table has no limit per client.
            && self.create_view(slot).ancestors.is_empty()
            && accepts_replies(&outputs[scope_index])
            && self.insert_evidence(slot, &mut outputs[scope_index], &value).is_ok()
        {
            // A repeat finds the scope's entry first, unless a restore has omitted that table.
            value = self.encode_evidence(&Err(Failure::IdempotencyKeyUnresolved { sequence }));
        }
        match self.insert_evidence(index, &mut outputs[output_index], &value) {
            Ok(()) => (result, outputs),
            Err(TableFull) => self.create_failure(Failure::IdempotencyKeyQuotaExceeded),
        }
    }

    fn leaves_key_unused(&self, failure: &Failure) -> bool {
        match failure {
            Failure::IdempotencyKeyQuotaExceeded
            | Failure::TableNodeFull(_)
            | Failure::EarlierCallsUnresolved => true,
            Failure::Service(error) => {
                let is_denial = || Ok(self.service.is_access_denial(self.context.caller, error));
                self.service_plan.iter_writes().next().is_none()
                    && call_service(is_denial) == Ok(true)
            }
            _ => false,
        }
    }

    pub fn encode_evidence(&self, result: &RequestResult) -> bytes::Bytes {
        let Context { sequence, revision, .. } = *self.context;
        match revision.has_exact_keys()
            && *result == Err(Failure::IdempotencyKeyUnresolved { sequence })
        {
            // Nearly every entry of a key index has this form, and most executors must fetch it.
            true => encode(&(
                self.fingerprint
                    .first_chunk::<{ size_of::<ShortFingerprint>() }>()
                    .expect("it is shorter"),
                sequence,
            )),
            false => encode(&(self.fingerprint, sequence, result)),
        }
    }

    pub fn insert_evidence(
        &self,
        slot: Slot,
        table: &mut ObjectView,
        value: &[u8],
    ) -> Result<(), TableFull> {
        let now = self.context.running_time;
        slot.get_namespace().insert_value(table, slot.key, value, now, IDEMPOTENCY_KEY_RETENTION)
    }

    /// Returns the written node of `index` with `result` as the key's evidence, unless it has a result.
    fn insert_new_key(&self, index: Slot, output_index: usize, result: &RequestResult) -> Object {
        let mut node = self.inputs.create_output(output_index);
        let value = index.get_namespace().find_value(&node, index.key, self.context.running_time);
        if value.is_none_or(|value| self.is_reserved_by(&decode_evidence(&value))) {
            // If the node is full, the request's execution has refused the key too.
            _ = self.insert_evidence(index, &mut node, &self.encode_evidence(result));
        }
        node.into_object()
    }
}

/// Returns the node of the key index that a request with [`Failure::OutcomeLost`] writes, with the key
/// listed as used, after its index among the writes. Losing the node like the other outputs would lose
/// the outcome of each later request that has a key in it, and their objects.
pub fn insert_unresolved_key(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
) -> Option<(usize, Object)> {
    let inputs = Inputs::new(context, plan, inputs);
    let request = KeyedRequest::new(service, context, payload, plan, inputs)?;
    let (index, output_index) = request.find_index_output()?;
    let result = Err(Failure::IdempotencyKeyUnresolved { sequence: context.sequence });
    Some((output_index, request.insert_new_key(index, output_index, &result)))
}

/// Returns the node of the key index that a request with `outcome` has written, after its index among
/// the writes. Of `inputs`, only that node's previous version is used.
pub fn rebuild_key_index(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    plan: &Plan,
    inputs: &[Object],
    outcome: &Outcome,
) -> Option<(usize, Object)> {
    let inputs = Inputs::new(context, plan, inputs);
    let request = KeyedRequest::new(service, context, payload, plan, inputs)?;
    let (index, output_index) = request.find_index_output()?;
    // The other inputs decided which entry the request inserted, if any. The digest shows it.
    let unresolved = Err(Failure::IdempotencyKeyUnresolved { sequence: context.sequence });
    let mut candidates = [&unresolved, &outcome.result]
        .into_iter()
        .map(|result| request.insert_new_key(index, output_index, result));
    let expected_digest = outcome.write_digests[output_index];
    let inserted = candidates.find(|candidate| candidate.digest() == expected_digest);
    let get_unchanged_node = || inputs.create_output(output_index).into_object();
    Some((output_index, inserted.unwrap_or_else(get_unchanged_node)))
}

fn compute_operation_fingerprint(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    revision: Revision,
) -> Fingerprint {
    let client = context.caller.client;
    let canonicalize = || {
        call_service(|| Ok(service.canonicalize_for_revision(client, payload, revision))).ok()?
    };
    let canonical = (revision.has_canonical_payloads()).then(canonicalize).flatten();
    compute_fingerprint(canonical.as_deref().unwrap_or(payload))
}

pub(crate) fn decode_evidence(value: &[u8]) -> Evidence {
    if value.len() == size_of::<(ShortFingerprint, Sequence)>() {
        let (fingerprint, sequence): (ShortFingerprint, _) =
            decode(value).expect("the length fits");
        let result = Err(Failure::IdempotencyKeyUnresolved { sequence });
        return Evidence { fingerprint: fingerprint.into(), sequence, result };
    }
    let (fingerprint, sequence, result): (Fingerprint, _, _) =
        decode(value).expect("only this crate writes a key table");
    Evidence { fingerprint: fingerprint.into(), sequence, result }
}

pub(crate) fn compute_fingerprint(payload: &[u8]) -> Fingerprint {
    *Digest::of_bytes(payload).0.first_chunk().expect("a digest has 32 bytes")
}
