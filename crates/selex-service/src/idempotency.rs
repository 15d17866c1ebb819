//! Gives a request one outcome per idempotency key.
//!
//! A request with a key also writes the tables of [`crate::key_slots`], which retain the payload's
//! digest and the result. Tables are objects, so the evidence is ordered, checkpointed, backed up and
//! restored together with the effect, and its size costs a coordinator nothing.

use std::convert::identity;

use selex_types::limits::{IDEMPOTENCY_KEY_RETENTION, MAX_OBJECT_BYTES, PAGE_BYTES};
use selex_types::{Failure, IdempotencyKey, Outcome, RequestResult, decode, encode};

use crate::inputs::Inputs;
use crate::key_slots::{KeySlots, Slot};
use crate::{
    Access, AccessMode, ClientId, Context, Digest, Object, ObjectId, ObjectView, Plan,
    RetentionTable, Revision, Sequence, Service, TableFull, TableLoss, Timestamp, call_service,
};

/// Before [`Revision::R3`], a shared table without a success retains no failure beyond this size.
const MAX_SHARED_FAILURE_BYTES: usize = PAGE_BYTES / 2;
/// Beyond this size, the root of an object's table is reserved for the service's records. It
/// reaches that only while no stable checkpoint shows that it is full.
const MAX_SCOPE_NODE_BYTES: usize = MAX_OBJECT_BYTES / 4;

/// The start of a payload's digest.
type Fingerprint = [u8; 16];
/// The payload, the position and the result of a key's first use.
type Evidence = (Fingerprint, Sequence, RequestResult);

/// Repeats the result that the request's key has in `inputs`. Otherwise it returns the result of
/// `execute`, and its outputs with the evidence. `service_plan` is the plan without key tables.
pub(crate) fn execute_once(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    service_plan: &Plan,
    inputs: Inputs,
    execute: impl FnOnce() -> (RequestResult, Vec<ObjectView>),
) -> (RequestResult, Vec<ObjectView>) {
    let Some(key) = context.idempotency_key.map(IdempotencyKey) else { return execute() };
    let client = context.caller.client;
    let slots = KeySlots::new(service_plan, client, key, context.revision);
    let find_output = |slot: Slot| Some((slot, inputs.find_output_index(slot.table)?));
    let mut writable_slots =
        slots.index.into_iter().chain(slots.iter_writable_slots()).filter_map(find_output);
    let Some((slot, output_index)) = writable_slots.next() else { return execute() };
    let fail = |failure| (Err(failure), inputs.create_outputs());
    let now = context.running_time;
    let compute_canonical_fingerprint =
        |revision| compute_operation_fingerprint(service, client, payload, revision);
    let fingerprint = compute_canonical_fingerprint(context.revision);
    let create_view =
        |slot: Slot| inputs.create_view(Access { object: slot.table, mode: AccessMode::Read });
    let is_other_notation = |first_fingerprint: Fingerprint| {
        let notations =
            call_service(|| Ok(service.list_notations(client, payload))).unwrap_or_default();
        notations.iter().any(|notation| compute_fingerprint(notation) == first_fingerprint)
    };
    let mut last_lost_sequence = None;
    let find_value = |slot: Slot| {
        let table = create_view(slot);
        let losses = TableLoss::iter_losses(&table).filter(|loss| now < loss.key_expiry);
        last_lost_sequence = last_lost_sequence.max(losses.map(|loss| loss.sequence).max());
        Some((slot.table, slot.get_namespace().find_value(&table, slot.key, now)?))
    };
    if let Some((table, value)) =
        slots.iter_slots().filter(|slot| inputs.contains_table(slot.table)).find_map(find_value)
    {
        let (first_fingerprint, sequence, result) = decode_evidence(&value);
        // Evidence has the fingerprint under the revision of the key's first use.
        let earlier_revisions =
            [Revision::R1, Revision::R2].into_iter().filter(|&it| it < context.revision);
        let mut fingerprints = std::iter::once(fingerprint)
            .chain(earlier_revisions.map(compute_canonical_fingerprint));
        if !fingerprints.any(|fingerprint| fingerprint == first_fingerprint) {
            let is_indexed = |index: Slot| {
                index.get_namespace().find_value(&create_view(index), index.key, now).is_some()
            };
            let is_ambiguous =
                || call_service(|| Ok(service.has_ambiguous_earlier_form(payload))) == Ok(true);
            let is_from_earlier_revision =
                slots.index.is_some_and(|index| !table.is_table_node() || !is_indexed(index));
            let may_be_same_operation = || match table.is_table_node() {
                true => is_ambiguous(),
                false => table.is_shared() == service_plan.iter_writes().any(ObjectId::is_shared),
            };
            if !is_from_earlier_revision || !is_other_notation(first_fingerprint) {
                return fail(match is_from_earlier_revision && may_be_same_operation() {
                    true => Failure::IdempotencyKeyUnresolved { sequence },
                    false => Failure::IdempotencyKeyConflict { sequence },
                });
            }
        }
        // A reply in the index must not confirm a write whose object a restore has omitted.
        let is_scope_omitted = || {
            let has_loss = |slot: Slot| {
                TableLoss::iter_losses(&create_view(slot)).any(|loss| loss.sequence >= sequence)
            };
            service_plan.iter_writes().any(ObjectId::is_ordinary)
                && slots.iter_writable_slots().take(1).any(has_loss)
        };
        if result.is_ok() && table.is_key_index_node() && is_scope_omitted() {
            return fail(Failure::IdempotencyKeyUnresolved { sequence });
        }
        return fail(result.map_or_else(identity, |reply| Failure::Repeated { sequence, reply }));
    }
    // In a state without sessions, the stop for the upgrade counts against a legacy key's retention.
    // The order supplies such tables only for one retention after the upgrade.
    let find_expired_use = |slot: Slot| {
        let value = slot.get_namespace().find_value(&create_view(slot), slot.key, Timestamp(0))?;
        let (first_fingerprint, sequence, _) = decode_evidence(&value);
        let is_same_operation = [fingerprint, compute_fingerprint(payload)]
            .contains(&first_fingerprint)
            || is_other_notation(first_fingerprint);
        is_same_operation.then_some(sequence)
    };
    let has_legacy_table = context.revision >= Revision::R3
        && inputs.plan.accesses.iter().any(|access| access.object.is_legacy_key_table());
    let expired_sequence = has_legacy_table.then(|| {
        slots
            .iter_slots()
            .filter(|slot| slot.table.is_legacy_key_table())
            .find_map(find_expired_use)
    });
    // A prefix does not prove that the entry is this key's, so its result is not repeated.
    let find_use_by_prefix = |slot: Slot| {
        let (table, prefix) = (create_view(slot), &slot.key.0[..IdempotencyKey::PREFIX_BYTES]);
        let time = if slot.table.is_legacy_key_table() { Timestamp(0) } else { now };
        let mut entries = RetentionTable::iter_entries(&table, time);
        entries
            .find(|(key, ..)| key.0.starts_with(prefix))
            .map(|(.., value)| decode_evidence(value).1)
    };
    let prefix_sequence = (slots.iter_prefix_slots())
        .filter(|slot| inputs.contains_table(slot.table))
        .find_map(find_use_by_prefix);
    if let Some(sequence) = last_lost_sequence.or(expired_sequence.flatten()).or(prefix_sequence) {
        return fail(Failure::IdempotencyKeyUnresolved { sequence });
    }
    // A refusal that precedes the execution is the same for an abort, and for its replay.
    if IndexNode::find(context, inputs).is_some_and(|node| !node.has_capacity(now)) {
        return fail(Failure::IdempotencyKeyQuotaExceeded);
    }
    let (result, mut outputs) = execute();
    let is_denial =
        |error| call_service(|| Ok(service.is_access_denial(context.caller, error))) == Ok(true);
    let is_denied_read = context.revision >= Revision::R3
        && matches!(&result, Err(Failure::Service(error)) if is_denial(error))
        && service_plan.iter_writes().next().is_none();
    if is_denied_read
        || matches!(result, Err(Failure::IdempotencyKeyQuotaExceeded | Failure::TableNodeFull(_)))
    {
        return (result, outputs);
    }
    let encode_evidence = |result: &RequestResult| encode(&(fingerprint, context.sequence, result));
    let insert_value = |slot: Slot, table: &mut ObjectView, value: &[u8]| {
        slot.get_namespace().insert_value(table, slot.key, value, now, IDEMPOTENCY_KEY_RETENTION)
    };
    let mut value = encode_evidence(&result);
    if result.is_ok()
        && let Some((scope_slot, scope_index)) = slots.index.and_then(|_| writable_slots.next())
        // Only the root takes replies. The depth of an object's table has no limit per client.
        && create_view(scope_slot).ancestors.is_empty()
        && outputs[scope_index].len() < MAX_SCOPE_NODE_BYTES
        && insert_value(scope_slot, &mut outputs[scope_index], &value).is_ok()
    {
        // A repeat finds the scope's entry first, unless a restore has omitted that table.
        value =
            encode_evidence(&Err(Failure::IdempotencyKeyUnresolved { sequence: context.sequence }));
    }
    let table = &mut outputs[output_index];
    if result.is_err()
        && table.id().is_shared()
        && table.len() + value.len() > MAX_SHARED_FAILURE_BYTES
    {
        if context.revision < Revision::R2 {
            return (result, outputs);
        }
        let is_failure = |(_, _, value)| matches!(decode_evidence(value), (_, _, Err(_)));
        if RetentionTable::iter_entries(table, now).all(is_failure) {
            return fail(Failure::IdempotencyKeyQuotaExceeded);
        }
    }
    match insert_value(slot, table, &value) {
        Ok(()) => (result, outputs),
        Err(TableFull) => fail(Failure::IdempotencyKeyQuotaExceeded),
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
    let node = IndexNode::find(context, Inputs { plan, objects: inputs })?;
    let result = Err(Failure::IdempotencyKeyUnresolved { sequence: context.sequence });
    Some((node.output_index, node.insert_new_key(service, context, payload, &result)))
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
    let node = IndexNode::find(context, Inputs { plan, objects: inputs })?;
    // The other inputs decided which entry the request inserted, if any. The digest shows it.
    let unresolved = Err(Failure::IdempotencyKeyUnresolved { sequence: context.sequence });
    let mut candidates = [&unresolved, &outcome.result]
        .into_iter()
        .map(|result| node.insert_new_key(service, context, payload, result));
    let expected_digest = outcome.write_digests[node.output_index];
    let inserted = candidates.find(|candidate| candidate.digest() == expected_digest);
    Some((node.output_index, inserted.unwrap_or_else(|| node.create_view().into_object())))
}

/// The node of the key index that a request writes.
struct IndexNode<'a> {
    inputs: Inputs<'a>,
    slot: Slot,
    output_index: usize,
}

impl<'a> IndexNode<'a> {
    fn find(context: &Context, inputs: Inputs<'a>) -> Option<Self> {
        let key = IdempotencyKey(context.idempotency_key?);
        let slot = KeySlots::new(inputs.plan, context.caller.client, key, context.revision).index?;
        Some(Self { inputs, slot, output_index: inputs.find_output_index(slot.table)? })
    }

    fn create_view(&self) -> ObjectView {
        self.inputs.create_outputs().swap_remove(self.output_index)
    }

    /// Returns whether the node can take the key with the longest evidence.
    fn has_capacity(&self, now: Timestamp) -> bool {
        self.slot.get_namespace().has_capacity(&self.create_view(), self.slot.key, now)
    }

    /// Returns the node with `result` as the key's evidence, unless the node has the key.
    fn insert_new_key(
        &self,
        service: &dyn Service,
        context: &Context,
        payload: &[u8],
        result: &RequestResult,
    ) -> Object {
        let (Slot { key, .. }, namespace) = (self.slot, self.slot.get_namespace());
        let (mut node, now) = (self.create_view(), context.running_time);
        if namespace.find_value(&node, key, now).is_none() {
            let fingerprint = compute_operation_fingerprint(
                service,
                context.caller.client,
                payload,
                context.revision,
            );
            let value = encode(&(fingerprint, context.sequence, result));
            // If the node is full, the request's execution has refused the key too.
            _ = namespace.insert_value(&mut node, key, &value, now, IDEMPOTENCY_KEY_RETENTION);
        }
        node.into_object()
    }
}

fn compute_operation_fingerprint(
    service: &dyn Service,
    client: ClientId,
    payload: &[u8],
    revision: Revision,
) -> Fingerprint {
    let canonicalize = || {
        call_service(|| Ok(service.canonicalize_for_revision(client, payload, revision))).ok()?
    };
    let canonical = (revision >= Revision::R2).then(canonicalize).flatten();
    compute_fingerprint(canonical.as_deref().unwrap_or(payload))
}

fn decode_evidence(value: &[u8]) -> Evidence {
    decode(value).expect("only this module writes a key table")
}

fn compute_fingerprint(payload: &[u8]) -> Fingerprint {
    *Digest::of_bytes(payload).0.first_chunk().expect("a digest has 32 bytes")
}
