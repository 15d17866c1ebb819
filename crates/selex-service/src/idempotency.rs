//! Gives a request one outcome per idempotency key.
//!
//! A request with a key also writes one of its client's key tables, which retains the payload's
//! digest and the result. The tables are objects, so the evidence is ordered, checkpointed, backed up
//! and restored together with the effect, and its size costs a coordinator nothing.

use std::iter::once;

use selex_types::limits::{IDEMPOTENCY_KEY_RETENTION, MAX_KEYED_REPLY_BYTES, PAGE_BYTES};
use selex_types::{Failure, IdempotencyKey, RequestResult, decode, encode};

use crate::run::check_limit;
use crate::{
    Access, AccessMode, ClientId, Context, Digest, ObjectId, ObjectView, Plan, RetentionTable,
    Revision, Sequence, Service, call_service,
};

/// Every worker keeps shared objects in memory, so a client has few shared tables. It has 256 of
/// the others, because the requests of one table execute serially.
const SHARED_TABLE_COUNT: u8 = 8;
/// A client whose shared writes all fail must not fill every worker's memory with their errors.
const MAX_SHARED_FAILURE_BYTES: usize = PAGE_BYTES / 2;

/// The start of a payload's digest.
type Fingerprint = [u8; 16];
/// The payload, the position and the result of a key's first use.
type Evidence = (Fingerprint, Sequence, RequestResult);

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
    let get_table = |key: IdempotencyKey, is_shared| match is_shared {
        true => ObjectId::shared_key_table(client, key.get_shard() % SHARED_TABLE_COUNT),
        false => ObjectId::key_table(client, key.get_shard()),
    };
    let is_shared_write = plan.iter_writes().any(ObjectId::is_shared);
    plan.accesses.push(Access { object: get_table(key, is_shared_write), mode: AccessMode::Write });
    if revision >= Revision::R2 {
        // A shared write reads no other kind of table: all requests would wait for its fetch.
        let list_tables = |key| [get_table(key, is_shared_write), get_table(key, true)];
        for object in once(key).chain(key.get_alias()).flat_map(list_tables) {
            if plan.accesses.iter().all(|access| access.object != object) {
                plan.accesses.push(Access { object, mode: AccessMode::Read });
            }
        }
    }
    Ok(())
}

/// Repeats the result that the request's key has in `tables`, or else returns that of `execute` and
/// retains it in the first table. After an error, the caller discards the writes of `execute`, but
/// not those to `tables`.
pub(crate) fn execute_once(
    service: &dyn Service,
    context: &Context,
    payload: &[u8],
    tables: &mut [ObjectView],
    execute: impl FnOnce() -> RequestResult,
) -> RequestResult {
    let Some(key) = context.idempotency_key.filter(|_| !tables.is_empty()) else {
        return execute();
    };
    let canonical = (context.revision >= Revision::R2)
        .then(|| call_service(|| Ok(service.canonicalize_payload(payload))).ok().flatten())
        .flatten();
    let fingerprint = compute_fingerprint(canonical.as_deref().unwrap_or(payload));
    if let Some((first_fingerprint, sequence, result)) = find_evidence(context, key, tables) {
        // Evidence of `Revision::R1` has the fingerprint of the payload as it was sent.
        if first_fingerprint != fingerprint && first_fingerprint != compute_fingerprint(payload) {
            return Err(Failure::IdempotencyKeyConflict { sequence });
        }
        return Err(Failure::Repeated { sequence, reply: result? });
    }
    let evidence: Evidence = (fingerprint, context.sequence, execute());
    let (table, value, now) = (&mut tables[0], encode(&evidence), context.running_time);
    let (_, _, result) = evidence;
    if result.is_err()
        && table.id().is_shared()
        && table.len() + value.len() > MAX_SHARED_FAILURE_BYTES
    {
        if context.revision < Revision::R2 {
            return result;
        }
        let is_failure = |(_, _, value)| matches!(decode_evidence(value), (_, _, Err(_)));
        if RetentionTable::iter_entries(table, now).all(is_failure) {
            return Err(Failure::IdempotencyKeyQuotaExceeded);
        }
    }
    RetentionTable::insert_value(table, key, &value, now, IDEMPOTENCY_KEY_RETENTION)
        .map_err(|_| Failure::IdempotencyKeyQuotaExceeded)?;
    result
}

fn find_evidence(context: &Context, key: Digest, tables: &[ObjectView]) -> Option<Evidence> {
    let alias = IdempotencyKey(key).get_alias().filter(|_| context.revision >= Revision::R2);
    let find_value = |key| {
        tables.iter().find_map(|table| RetentionTable::find_value(table, key, context.running_time))
    };
    // `Revision::R1` may have executed a request for each of the two, and each keeps its result.
    let value = alias.and_then(|alias| find_value(alias.0)).or_else(|| find_value(key))?;
    Some(decode_evidence(&value))
}

fn decode_evidence(value: &[u8]) -> Evidence {
    decode(value).expect("only this module writes a key table")
}

fn compute_fingerprint(payload: &[u8]) -> Fingerprint {
    *Digest::of_bytes(payload).0.first_chunk().expect("a digest has 32 bytes")
}
