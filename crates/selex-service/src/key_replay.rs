//! The rules for idempotency keys of the revisions before [`Revision::R4`]. Only a restart, an audit
//! and a restore execute such requests, which must keep their outcomes.
//!
//! [`Revision::R2`] and [`Revision::R3`] searched for the ways in which an earlier release may have
//! stored a call: other notations of its payload, and *aliases* of its key. An alias is the identity
//! and the shard of another digest, which the client put into the unused bytes of the key.

use std::iter::once;
use std::ops::Range;

use selex_types::limits::PAGE_BYTES;
use selex_types::{Failure, IdempotencyKey, get_encoded_length};

use crate::growing_table::merge_access;
use crate::idempotency::{Execution, KeyedRequest};
use crate::key_evidence::{Evidence, compute_fingerprint, decode_evidence};
use crate::key_slots::{
    Slot, find_scope, get_index_slot, get_scoped_slots, get_sharded_slot, retain_key_tables,
};
use crate::{
    Access, AccessMode, ClientId, Digest, ObjectId, Plan, RetentionTable, Revision, Timestamp,
    call_service,
};

/// Before [`Revision::R3`], a shared table without a success retains no failure beyond this size.
const MAX_SHARED_FAILURE_BYTES: usize = PAGE_BYTES / 2;
/// If each byte in this range of a key is one [`AliasKind`], it has an alias.
const ALIAS_MARKER: Range<usize> = 12..18;
/// If that range starts with this instead, the key has an [`AliasKind::Unnormalized`] alias, and the
/// rest of the range holds a *prefix alias*: the start and the last byte of an [`AliasKind::Quoted`] one.
const PREFIX_MARKER: [u8; 2] = [0xA7, 0x5C];
/// How many bytes of its identity a prefix alias has.
const PREFIX_BYTES: usize = 3;
const ALIAS_IDENTITY: Range<usize> = 18..30;
const ALIAS_SHARD_INDEX: usize = 30;
const SHARD_INDEX: usize = 31;

#[derive(Clone, Copy)]
enum AliasKind {
    /// The text with its quotes, as release 0.2 read it.
    Quoted = 0,
    /// The text without one pair of quotes and with its outer whitespace, as release 0.3 read it.
    Unnormalized = 1,
}

fn find_alias_of_kind(key: IdempotencyKey, kind: AliasKind) -> Option<IdempotencyKey> {
    let (Digest(bytes), mut alias) = (key.0, [u8::MAX; 32]);
    alias[..IdempotencyKey::IDENTITY_BYTES].copy_from_slice(&bytes[ALIAS_IDENTITY]);
    alias[SHARD_INDEX] = bytes[ALIAS_SHARD_INDEX];
    let has_alias = bytes[ALIAS_MARKER].iter().all(|&byte| byte == kind as u8);
    has_alias.then_some(IdempotencyKey(Digest(alias)))
}

fn find_alias(key: IdempotencyKey) -> Option<IdempotencyKey> {
    find_alias_of_kind(key, AliasKind::Quoted).or(find_alias_of_kind(key, AliasKind::Unnormalized))
}

/// Returns `key` with a readable alias, and its prefix alias.
fn split_prefix_alias(key: IdempotencyKey) -> (IdempotencyKey, Option<IdempotencyKey>) {
    let Digest(mut bytes) = key.0;
    let Some([prefix @ .., shard]) = bytes[ALIAS_MARKER].strip_prefix(&PREFIX_MARKER) else {
        return (key, None);
    };
    let mut alias = [0; 32];
    alias[..PREFIX_BYTES].copy_from_slice(prefix);
    alias[SHARD_INDEX] = *shard;
    bytes[ALIAS_MARKER].fill(AliasKind::Unnormalized as u8);
    (IdempotencyKey(Digest(bytes)), Some(IdempotencyKey(Digest(alias))))
}

/// The slots of one request's key.
pub(crate) struct ReplayedSlots {
    client: ClientId,
    key: IdempotencyKey,
    revision: Revision,
    /// Absent before [`Revision::R3`].
    index: Option<Slot>,
    /// Retains the result of a first use, unless `index` does.
    primary: Slot,
    /// Replaces `primary` under [`Revision::R2`] while the scope is absent.
    fallback: Option<Slot>,
    /// The `primary` and the `fallback` of the key's alias.
    alias_slots: [Option<Slot>; 2],
    prefix_alias: Option<IdempotencyKey>,
}

impl ReplayedSlots {
    /// Key tables in `plan` make no difference.
    pub fn new(plan: &Plan, client: ClientId, key: IdempotencyKey, revision: Revision) -> Self {
        let (key, prefix_alias) =
            if revision >= Revision::R3 { split_prefix_alias(key) } else { (key, None) };
        let index = (revision >= Revision::R3).then(|| get_index_slot(client, key));
        let is_shared_write = plan.iter_writes().any(ObjectId::is_shared);
        let is_sharded = is_shared_write || revision < Revision::R2;
        let (primary, fallback) = match is_sharded {
            true => (get_sharded_slot(client, key, is_shared_write), None),
            false => get_scoped_slots(find_scope(plan), client, key),
        };
        let alias = find_alias(key).filter(|_| revision >= Revision::R3 && !is_sharded);
        let alias = alias.map(|alias| get_scoped_slots(find_scope(plan), client, alias));
        let alias_slots = alias.map_or([None; 2], |(primary, fallback)| [Some(primary), fallback]);
        Self { client, key, revision, index, primary, fallback, alias_slots, prefix_alias }
    }

    /// Iterates over the slots in which an earlier use may be, in the order of their precedence.
    fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        // An earlier release may have executed a request for the alias and one for the key. Release
        // 0.3 stored a result under a quoted alias only for a text with further quotes.
        let (early_slots, late_slots) = match find_alias_of_kind(self.key, AliasKind::Unnormalized)
        {
            Some(_) => (self.alias_slots, [None; 2]),
            None => ([None; 2], self.alias_slots),
        };
        (early_slots.into_iter().flatten())
            .chain(self.iter_sharded_slots(find_alias(self.key)))
            .chain(self.iter_writable_slots())
            .chain(self.iter_sharded_slots(Some(self.key)))
            .chain(self.iter_sharded_slots(self.prefix_alias))
            .chain(self.index)
            .chain(late_slots.into_iter().flatten())
    }

    fn iter_sharded_slots(&self, key: Option<IdempotencyKey>) -> impl Iterator<Item = Slot> {
        key.filter(|_| self.revision >= Revision::R2).into_iter().flat_map(|key| {
            [self.primary.table.is_shared(), true]
                .map(|is_shared| get_sharded_slot(self.client, key, is_shared))
        })
    }

    /// Leaves out the index.
    fn iter_writable_slots(&self) -> impl Iterator<Item = Slot> {
        once(self.primary).chain(self.fallback)
    }

    /// See [`crate::add_key_tables`].
    pub fn add_tables(&self, plan: &mut Plan) {
        let table = self.primary.table;
        let writes_scope = plan.iter_writes().any(ObjectId::is_ordinary);
        let root = (table.is_table_node() && !writes_scope).then(|| table.get_root_node());
        let writes = match self.index {
            Some(index) => [writes_scope.then_some(table), Some(index.table)],
            None => [Some(table), root],
        };
        let writes = writes.into_iter().flatten();
        let reads = self.iter_slots().map(|slot| slot.to_access(AccessMode::Read));
        for access in writes.map(|object| Access { object, mode: AccessMode::Write }).chain(reads) {
            merge_access(&mut plan.accesses, access);
        }
    }

    /// See [`crate::restrict_to_key_tables`].
    pub fn restrict_plan(&self, plan: &mut Plan, is_scope_absent: bool) {
        let has_slot = |object| self.iter_slots().any(|slot| slot.table == object);
        if let Some(index) = self.index {
            return retain_key_tables(plan, index, has_slot);
        }
        plan.accesses.retain(|access| has_slot(access.object));
        if let Some(fallback) = self.fallback.filter(|_| is_scope_absent) {
            plan.accesses.retain(|access| access.object != self.primary.table);
            merge_access(&mut plan.accesses, fallback.to_access(AccessMode::Write));
        }
    }
}

/// Does what [`crate::idempotency::execute_once`] does, under the revision of `request`.
pub(crate) fn replay_request(
    request: &KeyedRequest,
    execute: impl FnOnce() -> Execution,
) -> Execution {
    let KeyedRequest { context, service_plan, inputs, key, .. } = *request;
    let slots = ReplayedSlots::new(service_plan, context.caller.client, key, context.revision);
    let find_output = |slot: Slot| Some((slot, inputs.find_output_index(slot.table)?));
    let written = slots.index.into_iter().chain(slots.iter_writable_slots()).find_map(find_output);
    let Some((slot, output_index)) = written else { return execute() };
    if let Some(failure) = find_earlier_use(request, &slots) {
        return request.create_failure(failure);
    }
    if let Some(index) = slots.index {
        return request.execute_and_retain(index, output_index, execute);
    }
    let (result, mut outputs) = execute();
    if result == Err(Failure::IdempotencyKeyQuotaExceeded) {
        return (result, outputs);
    }
    let table = &mut outputs[output_index];
    if result.is_err()
        && table.id().is_shared()
        && table.len() + get_encoded_length(&(request.fingerprint, context.sequence, &result))
            > MAX_SHARED_FAILURE_BYTES
    {
        if context.revision < Revision::R2 {
            return (result, outputs);
        }
        let is_failure = |(_, _, value)| decode_evidence(value).result.is_err();
        if RetentionTable::iter_entries(table, context.running_time).all(is_failure) {
            return request.create_failure(Failure::IdempotencyKeyQuotaExceeded);
        }
    }
    match request.insert_evidence(slot, table, &result) {
        Ok(()) => (result, outputs),
        Err(_) => request.create_failure(Failure::IdempotencyKeyQuotaExceeded),
    }
}

/// Returns the result of `request` if its key has been used, or may have been.
fn find_earlier_use(request: &KeyedRequest, slots: &ReplayedSlots) -> Option<Failure> {
    let KeyedRequest { context, payload, inputs, .. } = *request;
    let last_lost_sequence = match request.find_evidence(slots.iter_slots()) {
        Ok((slot, evidence)) => {
            let mismatch = find_mismatch(request, slots, slot.table, &evidence);
            return Some(mismatch.unwrap_or_else(|| request.repeat_result(slot, evidence)));
        }
        Err(sequence) => sequence,
    };
    // In a state without sessions, the stop for the upgrade counts against a legacy key's retention.
    let find_expired_use = |slot: Slot| {
        let table = request.create_view(slot);
        let value = slot.get_namespace().find_value(&table, slot.key, Timestamp(0))?;
        let Evidence { fingerprint, sequence, .. } = decode_evidence(&value);
        let is_same_operation = [request.fingerprint, compute_fingerprint(payload)]
            .iter()
            .any(|own| own[..] == fingerprint)
            || is_other_notation(request, &fingerprint);
        is_same_operation.then_some(sequence)
    };
    let expired_sequence = (slots.iter_slots())
        .filter(|slot| context.revision >= Revision::R3 && slot.table.is_legacy_key_table())
        .find_map(find_expired_use);
    // A prefix does not prove that the entry is this key's, so its result is not repeated.
    let find_use_by_prefix = |slot: Slot| {
        let (table, prefix) = (request.create_view(slot), &slot.key.0[..PREFIX_BYTES]);
        let time =
            if slot.table.is_legacy_key_table() { Timestamp(0) } else { context.running_time };
        let entry =
            RetentionTable::iter_entries(&table, time).find(|(key, ..)| key.0.starts_with(prefix));
        entry.map(|(.., value)| decode_evidence(value).sequence)
    };
    let prefix_sequence = (slots.iter_sharded_slots(slots.prefix_alias))
        .filter(|slot| inputs.contains_table(slot.table))
        .find_map(find_use_by_prefix);
    let sequence = last_lost_sequence.or(expired_sequence).or(prefix_sequence)?;
    Some(Failure::IdempotencyKeyUnresolved { sequence })
}

/// Returns the result of `request`, unless `evidence` from `table` is that of the same operation.
fn find_mismatch(
    request: &KeyedRequest,
    slots: &ReplayedSlots,
    table: ObjectId,
    &Evidence { ref fingerprint, sequence, .. }: &Evidence,
) -> Option<Failure> {
    let KeyedRequest { service, payload, service_plan, .. } = *request;
    if request.has_fingerprint(fingerprint) {
        return None;
    }
    let is_unindexed =
        slots.index.is_some_and(|index| !table.is_table_node() || !request.is_indexed(index));
    if is_unindexed && is_other_notation(request, fingerprint) {
        return None;
    }
    let may_be_same_operation = || match table.is_table_node() {
        true => call_service(|| Ok(service.has_ambiguous_earlier_form(payload))) == Ok(true),
        false => table.is_shared() == service_plan.iter_writes().any(ObjectId::is_shared),
    };
    Some(match is_unindexed && may_be_same_operation() {
        true => Failure::IdempotencyKeyUnresolved { sequence },
        false => Failure::IdempotencyKeyConflict { sequence },
    })
}

fn is_other_notation(request: &KeyedRequest, fingerprint: &[u8]) -> bool {
    let KeyedRequest { service, context, payload, .. } = *request;
    let notations = call_service(|| Ok(service.list_notations(context.caller.client, payload)));
    notations.iter().flatten().any(|notation| compute_fingerprint(notation) == fingerprint)
}
