//! Gives a request one effect per idempotency key.
//!
//! A request with a key also writes one of its client's key tables, which retains the payload's
//! digest and the result. The tables are objects, so the evidence is ordered, checkpointed, backed up
//! and restored together with the effect, and its size costs a coordinator nothing.

use selex_types::limits::{IDEMPOTENCY_KEY_RETENTION, MAX_KEYED_REPLY_BYTES, PAGE_BYTES};
use selex_types::{Failure, RequestResult, decode, encode};

use crate::run::{check_limit, convert_result};
use crate::{
    Access, AccessMode, ClientId, Context, Digest, ObjectId, ObjectView, Plan, RetentionTable,
    Sequence,
};

/// Every worker keeps shared objects in memory, so a client has few shared tables. It has 256 of
/// the others, because the requests of one table execute serially.
const SHARED_TABLE_COUNT: u8 = 8;

/// The start of the payload's digest, the first use of the key, and its result.
type Evidence = ([u8; 16], Sequence, RequestResult);

/// Extends the plan of a request that `client` sends with the idempotency key `key`.
///
/// A read whose reply is too large to retain has no effect to repeat, and ignores the key.
pub fn add_key_table(plan: &mut Plan, client: ClientId, key: Digest) -> Result<(), String> {
    let reply_bytes = plan.max_reply_bytes as usize;
    if reply_bytes > MAX_KEYED_REPLY_BYTES && plan.iter_writes().next().is_none() {
        return Ok(());
    }
    check_limit("reply size in bytes with an idempotency key", reply_bytes, MAX_KEYED_REPLY_BYTES)?;
    // A table sorts by a key's first bytes, so the last one selects the shard.
    let [.., shard] = key.0;
    let object = if plan.iter_writes().any(ObjectId::is_shared) {
        ObjectId::shared_key_table(client, shard % SHARED_TABLE_COUNT)
    } else {
        ObjectId::key_table(client, shard)
    };
    plan.accesses.push(Access { object, mode: AccessMode::Write });
    Ok(())
}

/// Repeats the result that `key` has in `object`, or else returns and retains that of `execute`.
/// After an error, the caller discards the writes of `execute`, but not those to `object`.
pub(crate) fn execute_once(
    object: &mut ObjectView,
    key: Digest,
    context: &Context,
    payload: &[u8],
    execute: impl FnOnce() -> Result<Vec<u8>, String>,
) -> RequestResult {
    let fingerprint = *Digest::of_bytes(payload).0.first_chunk().expect("a digest has 32 bytes");
    if let Some(value) = RetentionTable::find_value(object, key, context.running_time) {
        let (first_fingerprint, sequence, result): Evidence =
            decode(&value).expect("only this function writes a key table");
        if first_fingerprint != fingerprint {
            return Err(Failure::IdempotencyKeyConflict { sequence });
        }
        return Err(Failure::Repeated { sequence, reply: result? });
    }
    let evidence: Evidence = (fingerprint, context.sequence, convert_result(execute()));
    let value = encode(&evidence);
    let (_, _, result) = evidence;
    // A client whose shared writes all fail must not fill every worker's memory with their errors.
    if result.is_err() && object.id().is_shared() && object.len() + value.len() > PAGE_BYTES / 2 {
        return result;
    }
    RetentionTable::insert_value(
        object,
        key,
        &value,
        context.running_time,
        IDEMPOTENCY_KEY_RETENTION,
    )
    .map_err(|_| Failure::IdempotencyKeyQuotaExceeded)?;
    result
}
