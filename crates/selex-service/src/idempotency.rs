//! Gives a request one outcome per idempotency key.
//!
//! A request with a key also writes a table, which retains the payload's digest and the result. It
//! is the growing table of the request's *scope*: the first ordinary object that it writes, or else
//! reads. Tables are objects, so the evidence is ordered, checkpointed, backed up and restored
//! together with the effect, and its size costs a coordinator nothing.

use std::convert::identity;
use std::iter::once;

use selex_types::limits::{IDEMPOTENCY_KEY_RETENTION, MAX_KEYED_REPLY_BYTES, PAGE_BYTES};
use selex_types::{Failure, IdempotencyKey, RequestResult, decode, encode};

use crate::growing_table::merge_access;
use crate::inputs::Inputs;
use crate::retention_table::Namespace;
use crate::run::check_limit;
use crate::{
    Access, AccessMode, ClientId, Context, Digest, ObjectId, ObjectView, Plan, RetentionTable,
    Revision, Sequence, Service, TableFull, call_service,
};

/// Every worker keeps shared objects in memory, so a client has few tables for its shared writes.
const SHARED_TABLE_COUNT: u8 = 8;
/// A client whose shared writes all fail must not fill every worker's memory with their errors.
const MAX_SHARED_FAILURE_BYTES: usize = PAGE_BYTES / 2;

/// The start of a payload's digest.
type Fingerprint = [u8; 16];
/// The payload, the position and the result of a key's first use.
type Evidence = (Fingerprint, Sequence, RequestResult);

/// Where evidence may be.
#[derive(Clone, Copy)]
struct Slot {
    table: ObjectId,
    key: Digest,
}

impl Slot {
    fn get_namespace(self) -> Namespace {
        if self.table.is_table_node() { Namespace::IdempotencyKeys } else { Namespace::Default }
    }
}

fn find_scope(plan: &Plan) -> Option<ObjectId> {
    plan.iter_writes()
        .filter(|object| object.is_ordinary())
        .chain(plan.iter_ordinary_objects())
        .next()
}

/// The slots of one request's key.
struct KeySlots {
    client: ClientId,
    key: IdempotencyKey,
    revision: Revision,
    /// Retains the result of a first use.
    primary: Slot,
    /// Replaces `primary` while the scope is absent, so that absent objects get no tables.
    fallback: Option<Slot>,
    /// The `primary` and the `fallback` of [`IdempotencyKey::get_scoped_alias`].
    alias_slots: [Option<Slot>; 2],
}

impl KeySlots {
    /// Key tables in `plan` make no difference.
    fn new(plan: &Plan, client: ClientId, key: IdempotencyKey, revision: Revision) -> Self {
        let is_shared_write = plan.iter_writes().any(ObjectId::is_shared);
        if is_shared_write || revision < Revision::R2 {
            let primary = get_sharded_slot(client, key, is_shared_write);
            return Self { client, key, revision, primary, fallback: None, alias_slots: [None; 2] };
        }
        let (scope, identity) = (find_scope(plan), &key.0.0[..IdempotencyKey::IDENTITY_BYTES]);
        let digest = Digest::of_value("selex scoped key", &(client, scope, identity));
        let create_slot = |table| Slot { table, key: digest };
        let client_table =
            ObjectId::client_table(client, scope.unwrap_or(ObjectId::shared(0)), digest);
        let primary =
            create_slot(scope.map_or(client_table, |scope| ObjectId::table(scope, digest)));
        let fallback = scope.map(|_| create_slot(client_table));
        let alias = key.get_scoped_alias().map(|alias| Self::new(plan, client, alias, revision));
        let alias_slots = alias.map_or([None; 2], |slots| [Some(slots.primary), slots.fallback]);
        Self { client, key, revision, primary, fallback, alias_slots }
    }

    /// Iterates over the slots in which an earlier use may be, in the order of their precedence.
    fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        // A shared write reads only shared tables: all requests would wait for the fetch of another.
        let iter_sharded_slots = |key: Option<IdempotencyKey>| {
            key.filter(|_| self.revision >= Revision::R2).into_iter().flat_map(|key| {
                [self.primary.table.is_shared(), true]
                    .map(|is_shared| get_sharded_slot(self.client, key, is_shared))
            })
        };
        // An earlier release may have executed a request for the alias and one for the key.
        (self.alias_slots.into_iter().flatten())
            .chain(iter_sharded_slots(self.key.get_alias()))
            .chain(self.iter_writable_slots())
            .chain(iter_sharded_slots(Some(self.key)))
    }

    fn iter_writable_slots(&self) -> impl Iterator<Item = Slot> {
        once(self.primary).chain(self.fallback)
    }
}

/// Returns the slot in one of the client's tables of fixed number.
fn get_sharded_slot(client: ClientId, key: IdempotencyKey, is_shared: bool) -> Slot {
    let table = match is_shared {
        true => ObjectId::shared_key_table(client, key.get_shard() % SHARED_TABLE_COUNT),
        false => ObjectId::key_table(client, key.get_shard()),
    };
    Slot { table, key: key.0 }
}

/// Extends the plan of a request that `client` sends with `key`: by the table that retains its
/// result, and then by the other tables in which an earlier use of the key may be.
///
/// A read whose reply is too large to retain has no effect to repeat, and ignores the key.
pub fn add_key_tables(
    plan: &mut Plan,
    client: ClientId,
    key: IdempotencyKey,
    revision: Revision,
) -> Result<(), String> {
    let reply_bytes = plan.max_reply_bytes as usize;
    if reply_bytes > MAX_KEYED_REPLY_BYTES && plan.iter_writes().next().is_none() {
        return Ok(());
    }
    check_limit("reply size in bytes with an idempotency key", reply_bytes, MAX_KEYED_REPLY_BYTES)?;
    let slots = KeySlots::new(plan, client, key, revision);
    let table = slots.primary.table;
    // The requests that insert into one table are serial. Admission sees that only if their plans
    // write a common object.
    let needs_root = table.is_table_node() && !plan.iter_writes().any(ObjectId::is_ordinary);
    let writes = once(table).chain(needs_root.then(|| table.get_root_node()));
    let reads =
        slots.iter_slots().map(|slot| Access { object: slot.table, mode: AccessMode::Read });
    for access in writes.map(|object| Access { object, mode: AccessMode::Write }).chain(reads) {
        merge_access(&mut plan.accesses, access);
    }
    Ok(())
}

/// Reduces a `plan` from [`add_key_tables`] to what retains a failure that the order has decided.
/// It is empty if the request ignores its key, as a read of an absent object does.
pub fn restrict_to_key_tables(
    plan: &mut Plan,
    client: ClientId,
    key: IdempotencyKey,
    exists: impl Fn(ObjectId) -> bool,
) {
    let slots = KeySlots::new(plan, client, key, Revision::CURRENT);
    let fallback = slots.fallback.filter(|_| !find_scope(plan).is_some_and(exists));
    if fallback.is_some() && plan.iter_writes().all(ObjectId::is_key_table) {
        return plan.accesses.clear();
    }
    plan.accesses.retain(|access| slots.iter_slots().any(|slot| slot.table == access.object));
    if let Some(Slot { table, .. }) = fallback {
        plan.accesses.retain(|access| access.object != slots.primary.table);
        merge_access(&mut plan.accesses, Access { object: table, mode: AccessMode::Write });
    }
}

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
    let slots = KeySlots::new(service_plan, context.caller.client, key, context.revision);
    let find_output = |slot: Slot| Some((slot, inputs.find_output_index(slot.table)?));
    let Some((slot, output_index)) = slots.iter_writable_slots().find_map(find_output) else {
        return execute();
    };
    let fail = |failure| (Err(failure), inputs.create_outputs());
    let now = context.running_time;
    let canonical = (context.revision >= Revision::R2)
        .then(|| call_service(|| Ok(service.canonicalize_payload(payload))).ok().flatten())
        .flatten();
    let fingerprint = compute_fingerprint(canonical.as_deref().unwrap_or(payload));
    let find_value = |slot: Slot| {
        let table = inputs.create_view(Access { object: slot.table, mode: AccessMode::Read });
        slot.get_namespace().find_value(&table, slot.key, now)
    };
    if let Some(value) =
        slots.iter_slots().filter(|slot| inputs.contains_table(slot.table)).find_map(find_value)
    {
        let (first_fingerprint, sequence, result) = decode_evidence(&value);
        // Evidence of `Revision::R1` has the fingerprint of the payload as it was sent.
        if first_fingerprint != fingerprint && first_fingerprint != compute_fingerprint(payload) {
            return fail(Failure::IdempotencyKeyConflict { sequence });
        }
        return fail(result.map_or_else(identity, |reply| Failure::Repeated { sequence, reply }));
    }
    let (result, mut outputs) = execute();
    let (table, value) =
        (&mut outputs[output_index], encode(&(fingerprint, context.sequence, &result)));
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
    match slot.get_namespace().insert_value(table, slot.key, &value, now, IDEMPOTENCY_KEY_RETENTION)
    {
        Ok(()) => (result, outputs),
        Err(TableFull) => fail(Failure::IdempotencyKeyQuotaExceeded),
    }
}

fn decode_evidence(value: &[u8]) -> Evidence {
    decode(value).expect("only this module writes a key table")
}

fn compute_fingerprint(payload: &[u8]) -> Fingerprint {
    *Digest::of_bytes(payload).0.first_chunk().expect("a digest has 32 bytes")
}
