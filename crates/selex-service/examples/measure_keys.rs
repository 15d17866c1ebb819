//! Measures the time and the bytes of an idempotency key while one object's table grows, in memory.
//!
//! `cargo run --release -p selex-service --example measure_keys -- [REPLY_BYTES]`

use std::collections::HashMap;
use std::error::Error;
use std::time::Instant;

use selex_service::limits::TABLE_NODE_BYTES;
use selex_service::*;
use selex_types::IdempotencyKey;

const EARLIER_KEY_COUNTS: [u64; 6] = [0, 1_000, 3_000, 100_000, 1_000_000, 3_000_000];
const SAMPLE_COUNT: u64 = 1_000;

/// Only replies, so that the key is nearly all of a request's cost.
struct ReplyService {
    reply_bytes: u32,
}

impl Service for ReplyService {
    fn plan(&self, _: &[u8]) -> Result<Plan, String> {
        let accesses = vec![Access { object: ObjectId(1), mode: AccessMode::Write }];
        Ok(Plan { accesses, cost_us: 1, max_reply_bytes: self.reply_bytes })
    }

    fn execute(&self, _: &Context, _: &[u8], _: &mut [ObjectView]) -> Result<Vec<u8>, String> {
        Ok(vec![1; self.reply_bytes as usize])
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let reply_bytes = std::env::args().nth(1).map_or(Ok(100), |text| text.parse())?;
    let (service, mut objects) = (ReplyService { reply_bytes }, HashMap::new());
    let mut key_count = 0;
    println!("earlier keys  µs per key  bytes per key  nodes");
    for earlier_count in EARLIER_KEY_COUNTS {
        let mut call = |number| call_with_key(&service, &mut objects, number);
        (key_count..earlier_count).try_for_each(&mut call)?;
        key_count = earlier_count + SAMPLE_COUNT;
        let start = Instant::now();
        (earlier_count..key_count).try_for_each(call)?;
        let time_us = start.elapsed().as_secs_f64() * 1e6 / SAMPLE_COUNT as f64;
        let key_bytes = objects.values().map(Object::len).sum::<usize>() as u64 / key_count;
        println!("{earlier_count:12} {time_us:11.1} {key_bytes:14} {:6}", objects.len() - 1);
    }
    Ok(())
}

fn call_with_key(
    service: &ReplyService,
    objects: &mut HashMap<ObjectId, Object>,
    number: u64,
) -> Result<(), Box<dyn Error>> {
    let (caller, payload) = (Caller { client: ClientId(1), roles: 0 }, number.to_le_bytes());
    let key = Digest::of_bytes(&payload);
    let context = Context {
        idempotency_key: Some(key),
        ..Context::new(Sequence(number), Timestamp(0), caller)
    };
    let mut plan = plan_request(service, &payload)?;
    add_key_tables(&mut plan, caller.client, IdempotencyKey(key), context.revision)?;
    let is_full = |node| objects.get(&node).is_some_and(|node| node.len() >= TABLE_NODE_BYTES);
    resolve_tables(&mut plan, |object| objects.contains_key(&object), is_full);
    let inputs = plan.accesses.iter().map(|access| objects.get(&access.object).cloned());
    let inputs: Vec<Object> = inputs.map(Option::unwrap_or_default).collect();
    let (outcome, outputs) = run_request(service, &context, &payload, &plan, &inputs);
    outcome.result?;
    objects.extend(plan.iter_writes().zip(outputs));
    Ok(())
}
