//! Chooses the tables that a request reads and writes for its idempotency key.
//!
//! The client's *key index* lists every key, whichever objects its request named. The reply of a
//! successful write is in the growing table of its *scope*, the first ordinary object that it writes,
//! while that table has only its root. This keeps the index small. Every other result is in the index,
//! so a request that the service rejects adds nothing to an object's table.
//!
//! Revisions before [`Revision::R3`] have no index. Their tables are still read.

use std::iter::once;

use selex_types::IdempotencyKey;
use selex_types::limits::MAX_KEYED_REPLY_BYTES;

use crate::growing_table::merge_access;
use crate::retention_table::Namespace;
use crate::run::check_limit;
use crate::{Access, AccessMode, ClientId, Digest, ObjectId, Plan, Revision};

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
}

fn find_scope(plan: &Plan) -> Option<ObjectId> {
    plan.iter_writes()
        .filter(|object| object.is_ordinary())
        .chain(plan.iter_ordinary_objects())
        .next()
}

/// The slots of one request's key.
pub(crate) struct KeySlots {
    client: ClientId,
    key: IdempotencyKey,
    revision: Revision,
    /// Absent before [`Revision::R3`].
    pub index: Option<Slot>,
    /// Retains the result of a first use, unless `index` does.
    primary: Slot,
    /// Replaces `primary` under [`Revision::R2`] while the scope is absent.
    fallback: Option<Slot>,
    /// The `primary` and the `fallback` of [`IdempotencyKey::get_alias`].
    alias_slots: [Option<Slot>; 2],
    /// See [`IdempotencyKey::split_prefix_alias`].
    prefix_alias: Option<IdempotencyKey>,
}

impl KeySlots {
    /// Key tables in `plan` make no difference.
    pub fn new(plan: &Plan, client: ClientId, key: IdempotencyKey, revision: Revision) -> Self {
        let (key, prefix_alias) =
            if revision >= Revision::R3 { key.split_prefix_alias() } else { (key, None) };
        let is_shared_write = plan.iter_writes().any(ObjectId::is_shared);
        let identity = &key.0.0[..IdempotencyKey::IDENTITY_BYTES];
        let index = (revision >= Revision::R3).then(|| {
            let digest = Digest::of_value("selex indexed key", &(client, identity));
            Slot { table: ObjectId::key_index(client, digest), key: digest }
        });
        if is_shared_write || revision < Revision::R2 {
            let primary = get_sharded_slot(client, key, is_shared_write);
            return Self {
                client,
                key,
                revision,
                index,
                primary,
                fallback: None,
                alias_slots: [None; 2],
                prefix_alias,
            };
        }
        let scope = find_scope(plan);
        let digest = Digest::of_value("selex scoped key", &(client, scope, identity));
        let create_slot = |table| Slot { table, key: digest };
        let client_table =
            ObjectId::client_table(client, scope.unwrap_or(ObjectId::shared(0)), digest);
        let primary =
            create_slot(scope.map_or(client_table, |scope| ObjectId::table(scope, digest)));
        let fallback = scope.map(|_| create_slot(client_table));
        let alias = key.get_alias().filter(|_| revision >= Revision::R3);
        let alias = alias.map(|alias| Self::new(plan, client, alias, Revision::R2));
        let alias_slots = alias.map_or([None; 2], |slots| [Some(slots.primary), slots.fallback]);
        Self { client, key, revision, index, primary, fallback, alias_slots, prefix_alias }
    }

    /// Iterates over the slots in which an earlier use may be, in the order of their precedence.
    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        // An earlier release may have executed a request for the alias and one for the key. Release
        // 0.3 stored a result under a quoted alias only for a text with further quotes.
        let (early_slots, late_slots) = match self.key.get_scoped_alias() {
            Some(_) => (self.alias_slots, [None; 2]),
            None => ([None; 2], self.alias_slots),
        };
        (early_slots.into_iter().flatten())
            .chain(self.iter_sharded_slots(self.key.get_alias()))
            .chain(self.iter_writable_slots())
            .chain(self.iter_sharded_slots(Some(self.key)))
            .chain(self.iter_prefix_slots())
            .chain(self.index)
            .chain(late_slots.into_iter().flatten())
    }

    /// Iterates over the slots of whose key only [`IdempotencyKey::PREFIX_BYTES`] are known.
    pub fn iter_prefix_slots(&self) -> impl Iterator<Item = Slot> {
        self.iter_sharded_slots(self.prefix_alias)
    }

    fn iter_sharded_slots(&self, key: Option<IdempotencyKey>) -> impl Iterator<Item = Slot> {
        key.filter(|_| self.revision >= Revision::R2).into_iter().flat_map(|key| {
            [self.primary.table.is_shared(), true]
                .map(|is_shared| get_sharded_slot(self.client, key, is_shared))
        })
    }

    /// Leaves out the index.
    pub fn iter_writable_slots(&self) -> impl Iterator<Item = Slot> {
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

/// Extends the plan of a request that `client` sends with `key`: by the tables that retain its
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
    let writes_scope = plan.iter_writes().any(ObjectId::is_ordinary);
    let writes = match slots.index {
        Some(index) => [writes_scope.then_some(table), Some(index.table)],
        None => {
            [Some(table), (table.is_table_node() && !writes_scope).then(|| table.get_root_node())]
        }
    };
    let writes = writes.into_iter().flatten();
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
    revision: Revision,
    exists: impl Fn(ObjectId) -> bool,
) {
    let slots = KeySlots::new(plan, client, key, revision);
    let fallback = slots.fallback.filter(|_| !find_scope(plan).is_some_and(exists));
    if fallback.is_some() && plan.iter_writes().all(ObjectId::is_key_table) {
        return plan.accesses.clear();
    }
    plan.accesses.retain(|access| slots.iter_slots().any(|slot| slot.table == access.object));
    if let Some(index) = slots.index {
        let other_accesses = plan.accesses.iter_mut().filter(|access| access.object != index.table);
        other_accesses.for_each(|access| access.mode = AccessMode::Read);
    } else if let Some(Slot { table, .. }) = fallback {
        plan.accesses.retain(|access| access.object != slots.primary.table);
        merge_access(&mut plan.accesses, Access { object: table, mode: AccessMode::Write });
    }
}
