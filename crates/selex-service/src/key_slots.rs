//! Chooses the tables that a request reads and writes for its idempotency key.
//!
//! The client's *key index* lists every key, whichever objects its request named. The reply of a
//! successful write is in the growing table of its *scope*, the first ordinary object that it writes,
//! while that table is small. This keeps the index of a quiet client small. Every other result is in the index,
//! so a request that the service rejects adds nothing to an object's table.
//!
//! Revisions before [`Revision::R3`] have no index. Their keys are *unindexed*, and the order adds
//! their tables to a plan only until those keys have expired.

use selex_types::IdempotencyKey;
use selex_types::limits::{MAX_KEYED_REPLY_BYTES, MAX_OBJECT_BYTES, PAGE_BYTES};

use crate::growing_table::merge_access;
use crate::key_replay::ReplayedSlots;
use crate::retention_table::Namespace;
use crate::run::check_limit;
use crate::{Access, AccessMode, ClientId, Digest, ObjectId, ObjectView, Plan, Revision};

/// The number of a client's [`ObjectId::shared_key_table`] objects.
const SHARED_TABLE_COUNT: u8 = 8;

/// Where evidence may be.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub table: ObjectId,
    pub key: Digest,
}

impl Slot {
    pub fn get_namespace(self) -> Namespace {
        if self.table.is_table_node() { Namespace::IdempotencyKeys } else { Namespace::Default }
    }

    pub fn to_access(self, mode: AccessMode) -> Access {
        Access { object: self.table, mode }
    }
}

/// Returns the first ordinary object that `plan` writes, or else the first that it reads.
pub(crate) fn find_scope(plan: &Plan) -> Option<ObjectId> {
    plan.iter_writes()
        .filter(|object| object.is_ordinary())
        .chain(plan.iter_ordinary_objects())
        .next()
}

pub(crate) fn get_index_slot(client: ClientId, key: IdempotencyKey) -> Slot {
    let digest = Digest::of_value("selex indexed key", &(client, key.get_identity()));
    Slot { table: ObjectId::key_index(client, digest), key: digest }
}

/// Returns the slot that takes the reply of a successful write, if `plan` writes an ordinary object.
pub(crate) fn find_reply_slot(plan: &Plan, client: ClientId, key: IdempotencyKey) -> Option<Slot> {
    let scope = plan.iter_writes().find(|object| object.is_ordinary())?;
    Some(get_scoped_slots(Some(scope), client, key).0)
}

/// Returns whether `root`, the only node of an object's table, is small enough to take a reply. Each
/// write loads that node, whereas the key index spreads its entries over many.
pub(crate) fn accepts_replies(root: &ObjectView) -> bool {
    match root.revision.limits_replies_to_one_page() {
        true => root.len() < PAGE_BYTES * 3 / 4,
        false => root.len() < MAX_OBJECT_BYTES / 4,
    }
}

/// Returns the slot in the table of `scope`, and the one that replaced it under [`Revision::R2`] while
/// `scope` was absent.
pub(crate) fn get_scoped_slots(
    scope: Option<ObjectId>,
    client: ClientId,
    key: IdempotencyKey,
) -> (Slot, Option<Slot>) {
    let digest = Digest::of_value("selex scoped key", &(client, scope, key.get_identity()));
    let create_slot = |table| Slot { table, key: digest };
    let client_table = ObjectId::client_table(client, scope.unwrap_or(ObjectId::shared(0)), digest);
    let table = scope.map_or(client_table, |scope| ObjectId::table(scope, digest));
    (create_slot(table), scope.map(|_| create_slot(client_table)))
}

/// Returns the slot in one of the client's tables of fixed number.
pub(crate) fn get_sharded_slot(client: ClientId, key: IdempotencyKey, is_shared: bool) -> Slot {
    let table = match is_shared {
        true => ObjectId::shared_key_table(client, key.get_shard() % SHARED_TABLE_COUNT),
        false => ObjectId::key_table(client, key.get_shard()),
    };
    Slot { table, key: key.0 }
}

/// Iterates over the slots outside the index in which any revision has stored the result of a request
/// with `plan` and exactly `key`. [`find_reply_slot`] gives the first, if any.
pub(crate) fn iter_unindexed_slots(
    plan: &Plan,
    client: ClientId,
    key: IdempotencyKey,
) -> impl Iterator<Item = Slot> + use<> {
    let slots = (!plan.iter_writes().any(ObjectId::is_shared)).then(|| {
        let (primary, fallback) = get_scoped_slots(find_scope(plan), client, key);
        [Some(primary), fallback, Some(get_sharded_slot(client, key, false))]
    });
    slots.into_iter().flatten().flatten().chain([get_sharded_slot(client, key, true)])
}

/// Extends the plan of a request that `client` sends with `key` by the tables that retain its result.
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
    if !revision.has_exact_keys() {
        ReplayedSlots::new(plan, client, key, revision).add_tables(plan);
        return Ok(());
    }
    for slot in find_reply_slot(plan, client, key).into_iter().chain([get_index_slot(client, key)])
    {
        merge_access(&mut plan.accesses, slot.to_access(AccessMode::Write));
    }
    Ok(())
}

/// Extends a `plan` from [`add_key_tables`] by reads of the tables in which releases 0.2 and 0.3
/// stored `key`.
pub fn add_unindexed_key_tables(plan: &mut Plan, client: ClientId, key: IdempotencyKey) {
    for slot in iter_unindexed_slots(plan, client, key) {
        merge_access(&mut plan.accesses, slot.to_access(AccessMode::Read));
    }
}

/// Reduces a `plan` from [`add_key_tables`] to what retains a failure that the order has decided.
/// It is empty if the request ignores its key, as a read of an absent object does.
pub fn restrict_to_key_tables(
    plan: &mut Plan,
    client: ClientId,
    key: IdempotencyKey,
    revision: Revision,
    exists: impl Fn(ObjectId) -> bool,
) {
    let is_scope_absent = find_scope(plan).is_some_and(|scope| !exists(scope));
    if is_scope_absent && plan.iter_writes().all(ObjectId::is_key_table) {
        return plan.accesses.clear();
    }
    if !revision.has_exact_keys() {
        let slots = ReplayedSlots::new(plan, client, key, revision);
        return slots.restrict_plan(plan, is_scope_absent);
    }
    let index = get_index_slot(client, key);
    let tables = Vec::from_iter(iter_unindexed_slots(plan, client, key).map(|slot| slot.table));
    retain_key_tables(plan, index, |object| tables.contains(&object));
}

/// Reduces `plan` to its write of `index`, and to reads of its objects for which `is_read` holds.
pub(crate) fn retain_key_tables(plan: &mut Plan, index: Slot, is_read: impl Fn(ObjectId) -> bool) {
    plan.accesses.retain(|access| access.object == index.table || is_read(access.object));
    let other_accesses = plan.accesses.iter_mut().filter(|access| access.object != index.table);
    other_accesses.for_each(|access| access.mode = AccessMode::Read);
}
