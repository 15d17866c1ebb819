//! Gives a request one outcome per idempotency key.
//!
//! A request with a key also writes the tables of [`crate::key_slots`], which retain the payload's
//! digest and the result. Tables are objects, so the evidence is ordered, checkpointed, backed up and
//! restored together with the effect, and its size costs a coordinator nothing.

use std::convert::identity;

use selex_types::limits::IDEMPOTENCY_KEY_RETENTION;
use selex_types::{Failure, Fingerprint, IdempotencyKey, Outcome, RequestResult};

use crate::disclosure::{authorize_result, has_roles};
use crate::inputs::Inputs;
use crate::key_evidence::{Evidence, Sender, compute_fingerprint, decode_value, encode_value};
use crate::key_replay::replay_request;
use crate::key_slots::{
    Slot, accepts_replies, find_reply_slot, get_index_slot, iter_unindexed_slots,
};
use crate::{
    AccessMode, Caller, ClientId, Context, Object, ObjectView, Plan, Revision, Sequence, Service,
    TableFull, TableLoss, call_service,
};

/// A request's result, and a view of each object that it writes.
pub(crate) type Execution = (RequestResult, Vec<ObjectView>);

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
        Ok((slot, evidence)) => Some(request.answer_from_evidence(slot, index, evidence)),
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
        let fingerprint = compute_operation_fingerprint(
            service,
            context.caller.client,
            payload,
            context.revision,
        );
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
            if let Some(evidence) = self.select_evidence(slot, &table) {
                return Ok((slot, evidence));
            }
            let losses = TableLoss::iter_losses(&table).filter(|loss| now < loss.key_expiry);
            lost_sequence = lost_sequence.max(losses.map(|loss| loss.sequence).max());
        }
        Err(lost_sequence)
    }

    /// Iterates over the evidence for `slot` in `table`, newest first.
    fn iter_evidence(&self, slot: Slot, table: &ObjectView) -> impl Iterator<Item = Evidence> {
        let values = slot.get_namespace().iter_values(table, slot.key, self.context.running_time);
        let value_count = if self.context.revision.authorizes_repeats() { usize::MAX } else { 1 };
        values.take(value_count).flat_map(|value| decode_value(value).into_iter().rev())
    }

    /// Returns the newest evidence that binds this request, if possible of the same operation.
    fn select_evidence(&self, slot: Slot, table: &ObjectView) -> Option<Evidence> {
        let binding = self.iter_evidence(slot, table).filter(|it| self.is_bound_by(it));
        binding.reduce(|newer, older| {
            let is_same = |it: &Evidence| self.has_fingerprint(&it.fingerprint);
            if !is_same(&newer) && is_same(&older) { older } else { newer }
        })
    }

    /// Lists, oldest first, the evidence that a request which executes must preserve.
    fn list_other_uses(&self, slot: Slot, table: &ObjectView) -> Vec<Evidence> {
        if !self.context.revision.authorizes_repeats() {
            return Vec::new();
        }
        let uses = self.iter_evidence(slot, table).filter(|it| !self.is_reserved_by(it));
        let mut uses = Vec::from_iter(uses);
        uses.reverse();
        uses
    }

    /// A key without one of the caller's roles binds it only by the same operation. If it was denied that,
    /// it binds only a caller that may be the same key, after its client has gained a role.
    fn is_bound_by(&self, evidence: &Evidence) -> bool {
        let Some(roles) = evidence.get_limited_roles() else { return true };
        let sender = Caller { roles, ..self.context.caller };
        let is_denied = || match &evidence.result {
            Err(Failure::Service(error)) => self.lacks_role(sender) || self.is_access_denial(error),
            Err(failure) => !failure.is_from_execution() && self.lacks_role(sender),
            Ok(_) => false,
        };
        let may_be_sender = self.context.key_use.has_fewer_roles
            && has_roles(self.service, self.context.caller, roles);
        has_roles(self.service, sender, self.context.caller.roles)
            || self.has_fingerprint(&evidence.fingerprint) && (may_be_sender || !is_denied())
    }

    /// Returns whether `caller` could not send the operation even without its restrictions.
    fn lacks_role(&self, caller: Caller) -> bool {
        let caller =
            Caller { roles: caller.roles & !self.service.get_restriction_roles(), ..caller };
        call_service(|| self.service.authorize(caller, self.payload)).is_err()
    }

    fn is_access_denial(&self, error: &str) -> bool {
        call_service(|| Ok(self.service.is_access_denial(self.context.caller, error))) == Ok(true)
    }

    /// Returns the outcome of a request whose key has `evidence` in `slot`. `index` is the key's slot in the index.
    fn answer_from_evidence(&self, slot: Slot, index: Slot, evidence: Evidence) -> Failure {
        let (Context { caller, key_use, .. }, sequence) = (*self.context, evidence.sequence);
        // A conflict would let such a key test guesses of another key's operation.
        let is_hidden = key_use.has_fewer_roles
            && evidence.sender.is_none_or(|sender| !has_roles(self.service, caller, sender.roles))
            && self.lacks_role(caller);
        let failure = if self.has_fingerprint(&evidence.fingerprint) {
            self.repeat_result(slot, evidence)
        } else if slot.table.is_table_node() && self.is_indexed(index) {
            Failure::IdempotencyKeyConflict { sequence }
        } else {
            // Releases 0.2 and 0.3 gave some notations of one operation different fingerprints.
            Failure::IdempotencyKeyUnresolved { sequence }
        };
        match is_hidden && !matches!(failure, Failure::Repeated { .. }) {
            true => Failure::IdempotencyKeyUnresolved { sequence },
            false => failure,
        }
    }

    pub fn is_indexed(&self, index: Slot) -> bool {
        self.find_evidence([index].into_iter()).is_ok()
    }

    /// Returns whether the payload has `fingerprint` under this revision or an earlier one.
    pub fn has_fingerprint(&self, fingerprint: &[u8]) -> bool {
        let Self { service, context, payload, .. } = *self;
        self.fingerprint.starts_with(fingerprint)
            || context.key_use.signed_fingerprint.is_some_and(|it| it.starts_with(fingerprint))
            || context.revision.iter_earlier().filter(|it| it.has_deadlines()).any(|revision| {
                compute_operation_fingerprint(service, context.caller.client, payload, revision)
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
        Evidence { sequence, result, sender, .. }: Evidence,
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
        let Self { service, context, payload, .. } = *self;
        let authorize =
            |reply, roles| authorize_result(service, context.caller, payload, reply, roles);
        let refusal = match &result {
            _ if !context.revision.authorizes_repeats() => None,
            Ok(reply) => (authorize(Some(reply), None).err())
                .map(|_| Failure::IdempotencyKeyUnresolved { sequence }),
            // The service cannot tell whose data an error has.
            Err(Failure::Service(_)) => {
                let unknown_roles = context.key_use.has_fewer_roles.then_some(u32::MAX);
                let roles = sender.map(|sender| sender.roles).or(unknown_roles);
                authorize(None, roles).err().map(Failure::Service)
            }
            Err(_) => None,
        };
        if let Some(refusal) = refusal {
            return refusal;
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
        let mut indexed_result = result.clone();
        if result.is_ok()
            // A lookup ends at the scope's table, so the uses by keys with different roles must all be in the index.
            && !self.context.key_use.has_fewer_roles
            && self.list_other_uses(index, &self.create_view(index)).is_empty()
            && let Some(slot) = self.find_reply_slot()
            && let Some(scope_index) = self.inputs.find_output_index(slot.table)
            // Only the root takes replies. The depth of an object's table has no limit per client.
            && self.create_view(slot).ancestors.is_empty()
            && accepts_replies(&outputs[scope_index])
            && self.insert_evidence(slot, &mut outputs[scope_index], &result).is_ok()
        {
            // A repeat finds the scope's entry first, unless a restore has omitted that table.
            indexed_result = Err(Failure::IdempotencyKeyUnresolved { sequence });
        }
        match self.insert_evidence(index, &mut outputs[output_index], &indexed_result) {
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
                self.service_plan.iter_writes().next().is_none() && self.is_access_denial(error)
            }
            _ => false,
        }
    }

    /// Stores `result` in `table`, after the other uses of the key there.
    pub fn insert_evidence(
        &self,
        slot: Slot,
        table: &mut ObjectView,
        result: &RequestResult,
    ) -> Result<(), TableFull> {
        let Context { sequence, revision, running_time: now, caller, key_use, .. } = *self.context;
        let sender = Sender { roles: caller.roles, has_fewer_roles: key_use.has_fewer_roles };
        let evidence = Evidence {
            fingerprint: self.fingerprint.into(),
            sequence,
            result: result.clone(),
            sender: revision.authorizes_repeats().then_some(sender),
        };
        let earlier = self.list_other_uses(slot, table);
        let value = encode_value(&earlier, &evidence, revision).ok_or(TableFull)?;
        slot.get_namespace().insert_value(table, slot.key, &value, now, IDEMPOTENCY_KEY_RETENTION)
    }

    /// Returns the written node of `index` with `result` as the key's evidence, unless it has a result.
    fn insert_new_key(&self, index: Slot, output_index: usize, result: &RequestResult) -> Object {
        let mut node = self.inputs.create_output(output_index);
        if self.select_evidence(index, &node).is_none_or(|it| self.is_reserved_by(&it)) {
            // If the node is full, the request's execution has refused the key too.
            _ = self.insert_evidence(index, &mut node, result);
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

/// Returns the fingerprint by which an idempotency key of `client` retains `payload` under `revision`.
pub fn compute_operation_fingerprint(
    service: &dyn Service,
    client: ClientId,
    payload: &[u8],
    revision: Revision,
) -> Fingerprint {
    let canonicalize = || {
        call_service(|| Ok(service.canonicalize_for_revision(client, payload, revision))).ok()?
    };
    let canonical = (revision.has_canonical_payloads()).then(canonicalize).flatten();
    compute_fingerprint(canonical.as_deref().unwrap_or(payload))
}
